//! Decides when a node submits checkpoints, locks and fraud proofs.
//!
//! All are harmless however stale, so every node runs a watcher on its own committed state, with
//! no leader, sibling or quorum. The watcher keeps nothing durable and never learns whether a
//! submission arrived: it repeats until a [`LedgerView`] shows the effect.

mod differences;
mod ledger_heads;
mod lock_schedule;
mod restore_base;
mod stall;
#[cfg(test)]
mod tests;
mod transactions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_contract::Limits;
use kupari_types::ledger::{FraudProof, LedgerView, MAX_CLAIM_COUNT, ReplicaId, Transaction};
use kupari_types::{
    AccountId, CutEntry, Digest, Generation, HeadIndexes, Membership, Parameters, Time,
};

use crate::safety::MAX_CLAIMED_SEAL_COUNT;

use self::differences::{Differences, Outflows};
pub use self::ledger_heads::{LedgerHeads, MissingHeads};
use self::lock_schedule::LockSubmission;
pub use self::restore_base::RestoreBase;
pub use self::stall::{LedgerLinkEvent, SettlementStall};
pub(crate) use self::transactions::create_whole_checkpoints;
pub use self::transactions::{
    SettlementState, create_checkpoint, create_lock_submission, iter_fraud_proofs,
    join_light_submissions,
};

/// A checkpoint is stale if it lacks what this node had saved this many views before it. Under
/// load every checkpoint lacks something newer, and answering that would never end.
const STALENESS_GRACE_VIEWS: usize = 2;
/// The least number of blocks before a checkpoint is repeated.
const RETRY_BLOCKS: u64 = 2;
/// In this many last blocks of its window, an urgent task does not wait for the node's turn.
const URGENT_BLOCKS: u64 = 2;
/// The last tier for which a challenge is urgent: 16 nodes. A late answer loses nothing, so a
/// window that is too short for all tiers must not make every node submit at once.
const MAX_URGENT_CHALLENGE_TIER: u64 = 2;
const MIN_BLOCKS_BETWEEN_CHALLENGES: u64 = 8;
/// Each stagger tier has this many times the nodes of all earlier ones together.
const TIER_GROWTH: u64 = 4;
const MAX_PROOFS_PER_BLOCK: usize = 16;
/// A checkpoint is included within this many blocks of becoming due. That exceeds the stagger plus
/// the inclusion bound at 300 members.
pub(crate) const STALL_BLOCK_COUNT: u64 = 20;
/// A block has room for the heads of about this many light accounts.
const LIGHT_HEADS_PER_BLOCK: usize = 8_192;
/// Locks up to this size do not wait for the node's turn. They fit its share of the seal lane.
const MAX_UNSTAGGERED_LOCK_BYTES: usize = 6 << 10;

/// What the watcher waits for, as of the latest view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SettlementStatus {
    /// The end of the current settlement interval, in milliseconds since the Unix epoch.
    pub next_settlement_ms: Option<u64>,
    /// The block since which the ledger lacks a checkpoint that this node would submit.
    pub due_since_height: Option<u64>,
    /// The block after which this node submits a checkpoint, unless another makes it unnecessary.
    pub next_submission_height: Option<u64>,
    /// The block after which this node last submitted a checkpoint.
    pub last_submission_height: Option<u64>,
    /// The block that ends the earliest challenge or closing window that needs an answer.
    pub deadline_height: Option<u64>,
    /// The number of payers with saved payments that are not in the ledger's accepted cut.
    pub uncovered_payer_count: u16,
    /// The number of fraud proofs submitted after the latest view, because it did not show them.
    pub unresolved_proof_count: u16,
    /// The latest block that accepted a checkpoint, or 0.
    pub checkpoint_height: u64,
    /// The number of members that are slashed, or against which this node holds evidence.
    pub conflict_count: u16,
}

/// A reason to submit a checkpoint.
struct Task {
    /// The task is done once the accepted cut has these.
    outflows: Outflows,
    /// The block after which the first node submits.
    start_height: u64,
    /// The block after which this node submits.
    due_height: u64,
    /// The block that ends the task's window.
    deadline_height: Option<u64>,
    /// See [`URGENT_BLOCKS`].
    is_urgent: bool,
}

#[derive(Clone, Copy)]
enum Reason {
    Interval,
    Request,
    Challenge,
    Seal,
    Handover,
}

/// See the [module documentation](self).
pub struct Watcher {
    membership: Arc<Membership>,
    member: AccountId,
    replica: ReplicaId,
    /// The height of the latest view. The genesis view is not from the ledger, and is ignored.
    height: u64,
    /// The outflows at the latest views, oldest first.
    recent_outflows: VecDeque<Outflows>,
    /// The latest settlement interval whose start was handled.
    interval_index: Option<u64>,
    checkpoint_height: u64,
    /// Whether the previous view had a new checkpoint.
    had_new_checkpoint: bool,
    /// No challenge is due before this block.
    next_challenge_height: u64,
    /// Indexed by [`Reason`].
    tasks: [Option<Task>; 5],
    /// By payer, the indexes that finish the task of [`Reason::Handover`].
    handover_indexes: Vec<(AccountId, u64)>,
    /// The block that headers had to name at the latest view, because a handover stalls.
    liveness_height: Option<u64>,
    is_requested: bool,
    deadline_ms: u64,
    status: SettlementStatus,
    heads: LedgerHeads,
    /// Whether an update has arrived since the state was compared with `heads`.
    is_comparison_due: bool,
    differences: Differences,
    /// The blocks that a checkpoint of every account takes.
    checkpoint_block_count: u64,
    head_request: Option<HeadIndexes>,
    /// The unresolved proofs that `heads` gave, by payer. They outlast the head.
    found_proofs: BTreeMap<AccountId, FraudProof>,
    /// As of the latest comparison that lacked no head. No task waits for these payers.
    unsettleable_payers: BTreeSet<AccountId>,
    /// For each seal that lacks a head or locks, the block since which it does.
    missing_lock_heights: BTreeMap<AccountId, u64>,
    /// The block since which a proof is unresolved.
    missing_proof_height: Option<u64>,
}

impl Watcher {
    /// Creates the watcher of one node.
    pub fn new(membership: Arc<Membership>, member: AccountId, replica: ReplicaId) -> Self {
        Self {
            membership,
            member,
            replica,
            height: 0,
            recent_outflows: VecDeque::new(),
            interval_index: None,
            checkpoint_height: 0,
            had_new_checkpoint: false,
            next_challenge_height: 0,
            tasks: Default::default(),
            handover_indexes: Vec::new(),
            liveness_height: None,
            is_requested: false,
            deadline_ms: u64::MAX,
            status: SettlementStatus::default(),
            heads: LedgerHeads::default(),
            is_comparison_due: false,
            differences: Differences::default(),
            checkpoint_block_count: 1,
            head_request: None,
            found_proofs: BTreeMap::new(),
            unsettleable_payers: BTreeSet::new(),
            missing_lock_heights: BTreeMap::new(),
            missing_proof_height: None,
        }
    }

    /// Takes the `membership` of the view that the next call of [`Watcher::advance`] gets.
    pub fn set_membership(&mut self, membership: &Arc<Membership>) {
        self.membership = membership.clone();
    }

    /// Returns the payers whose heads the ledger cannot accept.
    pub fn unsettleable_payers(&self) -> &BTreeSet<AccountId> {
        &self.unsettleable_payers
    }

    /// Takes the accepted heads of a ledger update, whoever asked for them.
    pub fn handle_heads(&mut self, entries: &[CutEntry]) {
        self.heads.insert_entries(entries);
        self.is_comparison_due |= !entries.is_empty();
    }

    /// Iterates over the fetched heads of the unsettleable payers, which the member must store.
    pub fn iter_accepted_heads(&self) -> impl Iterator<Item = &CutEntry> {
        self.unsettleable_payers.iter().filter_map(|payer| self.heads.entries.get(payer))
    }

    /// Returns the indexes above which the watcher needs the accepted heads, by payer.
    pub fn take_head_request(&mut self) -> Option<HeadIndexes> {
        self.head_request.take()
    }

    /// Returns whether the latest view lacks anything that this node submits.
    pub fn has_pending_submission(&self) -> bool {
        self.tasks.iter().any(Option::is_some)
            || self.missing_proof_height.is_some()
            || !self.missing_lock_heights.is_empty()
    }

    /// Returns what `view` has lacked for `max_block_count` blocks, or can never take. Locks count
    /// after half the closing window at the latest.
    pub fn find_stall(&self, view: &LedgerView, max_block_count: u64) -> Option<SettlementStall> {
        let window = self.get_parameters().closing_window_blocks;
        let get_age = |height| view.height.saturating_sub(height);
        let overdue_seals = (self.missing_lock_heights.iter())
            .filter(|&(_, &height)| get_age(height) >= max_block_count.min(window / 2))
            .filter_map(|(&payer, _)| {
                Some((view.get_account(payer).seal.as_ref()?.start_height, payer))
            });
        let is_overdue = |&height: &u64| get_age(height) >= max_block_count;
        if let Some((start_height, payer)) = overdue_seals.min() {
            Some(SettlementStall::MissingLocks {
                payer: self.membership.registry.get_name(payer).to_owned(),
                deadline_height: start_height.saturating_add(window),
            })
        } else if let Some(height) = self.get_status().due_since_height.filter(is_overdue) {
            Some(SettlementStall::Overdue(height))
        } else if let Some(height) = self.missing_proof_height.filter(is_overdue) {
            Some(SettlementStall::MissingProof(height))
        } else {
            SettlementStall::from_unsettleable_payers(&self.membership, &self.unsettleable_payers)
        }
    }

    /// Makes the next [`Watcher::advance`] submit a checkpoint, if `state` is ahead of the ledger.
    pub fn request_settlement(&mut self) {
        self.is_requested = true;
        self.deadline_ms = 0;
    }

    /// Returns the [`Time::monotonic_ms`] at which to call [`Watcher::advance`], or `u64::MAX`.
    pub fn get_deadline_ms(&self) -> u64 {
        self.deadline_ms
    }

    /// Returns what the watcher waits for.
    pub fn get_status(&self) -> SettlementStatus {
        let tasks = || self.tasks.iter().flatten();
        SettlementStatus {
            due_since_height: tasks().map(|task| task.start_height).min(),
            next_submission_height: tasks().map(|task| task.due_height).min(),
            deadline_height: tasks().filter_map(|task| task.deadline_height).min(),
            checkpoint_height: self.checkpoint_height,
            ..self.status
        }
    }

    /// Returns the transactions to submit. Without a new view or a deadline this is three
    /// comparisons.
    pub fn advance(
        &mut self,
        now: Time,
        state: &impl SettlementState,
        view: &LedgerView,
    ) -> Vec<Transaction> {
        let mut transactions = Vec::new();
        let is_new_view = view.height > self.height;
        if std::mem::take(&mut self.is_comparison_due) || is_new_view {
            self.compare_heads(state, view);
        }
        if is_new_view {
            self.update_tasks(state, view);
            self.update_deadline(now);
            transactions.extend(self.submit_proofs(state, view));
            transactions.extend(self.submit_locks(state, view));
        }
        if now.monotonic_ms >= self.deadline_ms {
            transactions.extend(self.submit_checkpoint(state, view));
        }
        transactions
    }

    fn compare_heads(&mut self, state: &impl SettlementState, view: &LedgerView) {
        self.found_proofs.extend(self.heads.iter_conflicts(state));
        self.found_proofs.retain(|_, proof| !proof.is_resolved(view));
        self.differences.update(state.cut(), view);
        match self.heads.select_unsettleable_payers(state.cut(), view, &self.differences) {
            Ok(payers) => {
                if payers.is_empty() {
                    self.heads.remove_reached_heads(state.cut(), view);
                }
                self.unsettleable_payers = payers
            }
            Err(missing) => self.head_request = Some(missing.list_head_indexes(state.cut(), view)),
        }
    }

    fn submit_proofs(
        &mut self,
        state: &impl SettlementState,
        view: &LedgerView,
    ) -> Vec<Transaction> {
        let found = self.found_proofs.values().cloned().map(Transaction::SubmitFraudProof);
        let proofs =
            Vec::from_iter(iter_fraud_proofs(state, view).chain(found).take(MAX_PROOFS_PER_BLOCK));
        self.status.unresolved_proof_count = proofs.len() as u16;
        self.status.conflict_count =
            self.count_offenders(state, view).try_into().unwrap_or(u16::MAX);
        self.missing_proof_height =
            (!proofs.is_empty()).then(|| self.missing_proof_height.unwrap_or(view.height));
        proofs
    }

    fn submit_locks(
        &mut self,
        state: &impl SettlementState,
        view: &LedgerView,
    ) -> Vec<Transaction> {
        let delay_blocks = self.compute_tier().min(self.get_parameters().closing_window_blocks / 2);
        let earlier_heights = std::mem::take(&mut self.missing_lock_heights);
        let (mut submissions, mut light_submissions, mut reports) =
            (Vec::new(), Vec::new(), Vec::new());
        for (payer, account) in view.iter_sealing_accounts() {
            let Some(seal) = &account.seal else { continue };
            reports.push((payer, account.generation));
            let Some(transaction) = create_lock_submission(state, view, &self.heads, payer) else {
                continue;
            };
            let missing_height = earlier_heights.get(&payer).copied().unwrap_or(view.height);
            self.missing_lock_heights.insert(payer, missing_height.max(seal.start_height));
            if payer.is_light() {
                let is_unfunded = transactions::is_unfunded(state, view, &self.heads, payer);
                let is_due = view.height >= seal.start_height + delay_blocks;
                light_submissions
                    .extend(is_due.then_some(((is_unfunded, seal.start_height), transaction)));
                continue;
            }
            let byte_count = Limits::compute_signed_size(&transaction);
            if payer == self.member
                || view.height >= seal.start_height + delay_blocks
                || byte_count <= MAX_UNSTAGGERED_LOCK_BYTES
            {
                submissions.push(LockSubmission {
                    transaction,
                    byte_count,
                    start_height: seal.start_height,
                    is_unfunded: transactions::is_unfunded(state, view, &self.heads, payer),
                });
            }
        }
        let report_bytes = compute_max_report_bytes(view, reports);
        // A member's nodes choose alike, and the ledger counts equal transactions once.
        let seed = view.height << u16::BITS | u64::from(self.member.0);
        let limits = Limits::from_membership(&self.membership);
        let mut selection =
            lock_schedule::select_submissions(submissions, &limits, report_bytes, seed);
        light_submissions.sort_by_key(|&(rank, _)| rank);
        let mut light_submissions = light_submissions.into_iter().map(|(_, it)| it).collect();
        selection.extend(join_light_submissions(&self.membership, &mut light_submissions));
        selection
    }

    fn update_tasks(&mut self, state: &impl SettlementState, view: &LedgerView) {
        self.height = view.height;
        self.checkpoint_block_count = 1 + (view.light.count() / LIGHT_HEADS_PER_BLOCK) as u64;
        let outflows = self.differences.outflows.clone();
        let uncovered_count = self.differences.iter_uncovered_payers(&outflows, view).count();
        self.status.uncovered_payer_count = uncovered_count.try_into().unwrap_or(u16::MAX);
        self.remove_finished_tasks(view);
        self.watch_interval(state, &outflows, view);
        self.watch_checkpoints(&outflows, view);
        self.watch_seals(state, &outflows, view);
        self.watch_handover(state, &outflows, view);
        if self.recent_outflows.len()
            >= STALENESS_GRACE_VIEWS * self.checkpoint_block_count as usize
        {
            self.recent_outflows.pop_front();
        }
        self.recent_outflows.push_back(outflows);
    }

    fn remove_finished_tasks(&mut self, view: &LedgerView) {
        for reason in [Reason::Interval, Reason::Request, Reason::Challenge] {
            if self.tasks[reason as usize]
                .as_ref()
                .is_some_and(|it| self.is_covered(&it.outflows, view))
            {
                self.tasks[reason as usize] = None;
            }
        }
    }

    /// Intervals follow the ledger's clock, so all nodes see each one start in the same block, and
    /// the first block after an outage starts one.
    fn watch_interval(
        &mut self,
        state: &impl SettlementState,
        outflows: &Outflows,
        view: &LedgerView,
    ) {
        let Parameters { block_interval_ms, settlement_interval_ms, .. } = self.get_parameters();
        let index = view.time_ms / settlement_interval_ms;
        self.status.next_settlement_ms = Some((index + 1).saturating_mul(settlement_interval_ms));
        // An unfinished task keeps its turn. The new interval is handled after it.
        if self.tasks[Reason::Interval as usize].is_some() {
            return;
        }
        let has_started = match self.interval_index.replace(index) {
            Some(previous_index) => previous_index != index,
            // The node may have stopped before this interval's checkpoint was included: its log
            // ends too early, or the latest checkpoint precedes the interval.
            None => {
                let to_ms = |block_count: u64| block_count.saturating_mul(block_interval_ms);
                let start_ms = index * settlement_interval_ms;
                let inclusion_ms = start_ms.saturating_add(to_ms(STALL_BLOCK_COUNT));
                (1..inclusion_ms).contains(&state.get_observed_time_ms())
                    || to_ms(view.height - view.checkpoint_height) > view.time_ms - start_ms
            }
        };
        if has_started && !self.is_covered(outflows, view) {
            self.tasks[Reason::Interval as usize] = Some(self.create_task(outflows, view.height));
        }
    }

    fn watch_checkpoints(&mut self, outflows: &Outflows, view: &LedgerView) {
        let window = self.get_parameters().challenge_window_blocks;
        let deadline_height = view.checkpoint_height.saturating_add(window);
        let is_new = view.checkpoint_height > self.checkpoint_height;
        self.checkpoint_height = view.checkpoint_height;
        let was_new = std::mem::replace(&mut self.had_new_checkpoint, is_new);
        let expected = if is_new {
            self.recent_outflows.front().unwrap_or(outflows).clone()
        } else if was_new && self.recent_outflows.back() == Some(outflows) {
            // Payments have stopped, so an answer will be complete and needs no grace.
            outflows.clone()
        } else {
            return;
        };
        if view.height < deadline_height
            && self.tasks[Reason::Challenge as usize].is_none()
            && !self.is_covered(&expected, view)
        {
            // A Byzantine member that posts a stale checkpoint in every block gets two answers per window.
            let start_height = view.height.max(self.next_challenge_height);
            self.next_challenge_height =
                start_height.saturating_add(MIN_BLOCKS_BETWEEN_CHALLENGES.max(window / 2));
            self.tasks[Reason::Challenge as usize] = Some(Task {
                deadline_height: Some(deadline_height),
                is_urgent: start_height == view.height
                    && self.compute_tier() <= MAX_URGENT_CHALLENGE_TIER,
                ..self.create_task(&expected, start_height)
            });
        }
    }

    fn watch_seals(
        &mut self,
        state: &impl SettlementState,
        outflows: &Outflows,
        view: &LedgerView,
    ) {
        let deadline_height = (view.iter_sealing_accounts().map(|(payer, _)| payer))
            .filter(|&payer| transactions::needs_checkpoint(state, view, &self.heads, payer))
            .filter_map(|payer| view.get_account(payer).seal.as_ref())
            .map(|seal| {
                seal.start_height.saturating_add(self.get_parameters().closing_window_blocks)
            })
            .min();
        let earlier_task = self.tasks[Reason::Seal as usize].take();
        self.tasks[Reason::Seal as usize] = deadline_height.map(|_| Task {
            deadline_height,
            is_urgent: true,
            ..earlier_task.unwrap_or_else(|| self.create_task(outflows, view.height))
        });
    }

    /// Reports and demands wait for indexes, so during a handover a header without payments needs a
    /// checkpoint too. Each finished task starts the next. While a handover waits, one checkpoint for each
    /// named block shows the ledger that a quorum still certifies.
    fn watch_handover(
        &mut self,
        state: &impl SettlementState,
        outflows: &Outflows,
        view: &LedgerView,
    ) {
        let governance = &view.governance;
        let has_stopped = governance.roster.is_joint() && view.height > governance.epoch_height;
        let is_reached = |indexes: &[(AccountId, u64)]| {
            indexes.iter().all(|&(payer, index)| {
                index <= view.get_account(payer).accepted_index
                    || self.unsettleable_payers.contains(&payer)
            })
        };
        let liveness_height = governance.find_liveness_height(&self.membership, view.height);
        if (has_stopped || liveness_height.is_some()) && !is_reached(&self.handover_indexes) {
            return;
        }
        let is_due = has_stopped || liveness_height > self.liveness_height;
        let payers = self.differences.iter_payers().take_while(|_| is_due);
        let indexes = Vec::from_iter(payers.map(|payer| (payer, state.cut().get_index(payer))));
        self.tasks[Reason::Handover as usize] =
            (!is_reached(&indexes)).then(|| self.create_task(outflows, view.height));
        (self.handover_indexes, self.liveness_height) = (indexes, liveness_height);
    }

    fn create_task(&self, outflows: &Outflows, start_height: u64) -> Task {
        let due_height =
            start_height.saturating_add(self.compute_tier() * self.checkpoint_block_count);
        Task {
            outflows: outflows.clone(),
            start_height,
            due_height,
            deadline_height: None,
            is_urgent: false,
        }
    }

    /// A node whose turn has come waits half a block. Its cut then has what the other nodes had
    /// when they saw this view, so its checkpoint finishes their tasks too.
    fn update_deadline(&mut self, now: Time) {
        let tasks = || self.tasks.iter().flatten();
        let is_ending =
            |deadline| (self.height + 1..=self.height + URGENT_BLOCKS).contains(&deadline);
        if self.is_requested
            || tasks().any(|task| task.is_urgent && task.deadline_height.is_some_and(is_ending))
        {
            self.deadline_ms = 0;
        } else if tasks().any(|task| task.due_height <= self.height) {
            let delay_ms = self.get_parameters().block_interval_ms / 2;
            self.deadline_ms = self.deadline_ms.min(now.monotonic_ms.saturating_add(delay_ms));
        } else {
            self.deadline_ms = u64::MAX;
        }
    }

    fn submit_checkpoint(
        &mut self,
        state: &impl SettlementState,
        view: &LedgerView,
    ) -> Vec<Transaction> {
        self.deadline_ms = u64::MAX;
        self.compare_heads(state, view);
        let checkpoint =
            create_checkpoint(&self.membership, state, view, &self.unsettleable_payers);
        if std::mem::take(&mut self.is_requested) && !checkpoint.is_empty() {
            let task = self.create_task(&self.differences.outflows, view.height);
            self.tasks[Reason::Request as usize] = Some(task);
        }
        let retry_height =
            view.height + (RETRY_BLOCKS + self.compute_tier()) * self.checkpoint_block_count;
        self.tasks.iter_mut().flatten().for_each(|task| task.due_height = retry_height);
        if !checkpoint.is_empty() {
            self.status.last_submission_height = Some(view.height);
        }
        checkpoint
    }

    /// Returns the number of blocks for which this node lets others go first.
    ///
    /// Nodes are ranked in an order that rotates with the interval, and the tiers have 1, 3, 12,
    /// 48, ... nodes. So the usual task takes one checkpoint, and the last of 900 nodes waits for
    /// only 5 blocks.
    fn compute_tier(&self) -> u64 {
        let member_count = self.membership.registry.account_count() as u64;
        let first_member = self.interval_index.unwrap_or(0) % member_count;
        let member_rank = (u64::from(self.member.0) + member_count - first_member) % member_count;
        let rank = u64::from(self.replica) * member_count + member_rank;
        rank.checked_ilog(TIER_GROWTH).map_or(0, |exponent| u64::from(exponent) + 1)
    }

    fn is_covered(&self, outflows: &Outflows, view: &LedgerView) -> bool {
        (self.differences.iter_uncovered_payers(outflows, view))
            .all(|payer| self.unsettleable_payers.contains(&payer))
    }

    fn count_offenders(&self, state: &impl SettlementState, view: &LedgerView) -> usize {
        let proofs = state.iter_evidence().chain(self.found_proofs.values());
        let mut accused = BTreeSet::from_iter(proofs.flat_map(|proof| proof.get_offenders()));
        accused.retain(|&account| !view.get_account(account).is_slashed);
        let slashed_count = view.accounts.iter().filter(|account| account.is_slashed).count();
        accused.len() + slashed_count + view.light.slashed_count()
    }

    fn get_parameters(&self) -> Parameters {
        self.membership.config.genesis().parameters
    }
}

/// Bounds the size of the member's report on `seals`, which are all those of `view`.
fn compute_max_report_bytes(view: &LedgerView, seals: Vec<(AccountId, Generation)>) -> usize {
    let frozen = seals.iter().filter(|&&(payer, _)| view.governance.is_sealing_frozen_key(payer));
    let claim_bytes = match frozen.take(MAX_CLAIMED_SEAL_COUNT).count() {
        0 => 0,
        count => count * MAX_CLAIM_COUNT * size_of::<Digest>() + seals.len() * size_of::<u32>(),
    };
    Limits::compute_signed_size(&Transaction::ReportSeals(seals)) + claim_bytes
}
