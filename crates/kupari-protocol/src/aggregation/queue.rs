//! The batches that wait for an aggregator's bundle, as one chain per payer.
//!
//! A lock belongs to the payer's chain, not to an aggregator. So a payer's part of a bundle repeats every
//! uncertified ancestor that this aggregator has not sent, even one that it only knows as its own lock. A parent
//! that another aggregator has locked at some members then never blocks the bundle.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::ledger::{LIGHT_WINDOW, MAX_LIGHT_ROW_COUNT};
use kupari_types::{
    AccountId, Batch, FairShare, MAX_LOCKED_HEADERS, MAX_LOCKED_PAYMENTS, ShareLimits,
};

use super::aggregator::BUNDLE_BYTE_LIMITS;
use crate::chain::Chain;
use crate::chain::message::bundle::MAX_BUNDLE_BATCHES;
use crate::chain::rules::{Validation, validate_chain};
use crate::message::MAX_BUNDLE_BYTES;
use crate::safety::is_linked_chain;
use crate::step::Step;

/// How long a batch waits for its ancestors, its funds or its block.
const SUBMISSION_LIFETIME_MS: u64 = 20_000;

/// The bytes of light accounts' batches that are bundled, by the member that forwards them. The sum is the
/// rate of about 15,000 small batches per second.
const LIGHT_BYTE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 2 << 20,
    reserved_burst: 8 << 10,
    spare_per_second: 3 << 20,
};
/// Beyond this many queued light payers, a member gets only its equal share of as many more.
const MAX_LIGHT_PAYER_COUNT: usize = 8_192;

struct Submission {
    batch: Arc<Batch>,
    /// The member that has submitted it.
    from: AccountId,
    received_ms: u64,
    /// Whether the batch is in a bundle that may still be certified. It stays as the parent of later ones.
    is_sent: bool,
}

/// The part of a payer's chain that a bundle can take.
struct ReadyChain {
    /// Consecutive, and not empty. A bundle may take any prefix.
    batches: Vec<Arc<Batch>>,
    /// When the first of its waiting submissions arrived.
    received_ms: u64,
    /// The member that has submitted that one.
    from: AccountId,
}

pub(crate) struct SubmissionQueue {
    /// By payer and index: at most one window of batches per payer, with verified signatures.
    chains: BTreeMap<AccountId, BTreeMap<u64, Submission>>,
    /// By payer.
    bundle_bytes: FairShare,
    light_bytes: FairShare,
    /// By member, the light payers that it has added to `chains`, as counted at the latest bundle and since.
    light_payer_counts: Vec<usize>,
    /// Caches [`Self::is_empty`]. Each step asks that, and `chains` may have thousands of sent batches.
    is_empty: OnceCell<bool>,
}

impl SubmissionQueue {
    pub fn new(member_count: usize) -> Self {
        let bundle_bytes = FairShare::new(BUNDLE_BYTE_LIMITS, member_count);
        let (light_bytes, light_payer_counts) =
            (FairShare::new(LIGHT_BYTE_LIMITS, member_count), vec![0; member_count]);
        let is_empty = OnceCell::new();
        Self { chains: BTreeMap::new(), bundle_bytes, light_bytes, light_payer_counts, is_empty }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.bundle_bytes.add_accounts(account_count);
        self.light_bytes.add_accounts(account_count);
        self.light_payer_counts.resize(account_count, 0);
    }

    /// Returns whether no batch waits for a bundle.
    pub fn is_empty(&self) -> bool {
        let mut submissions = self.chains.values().flat_map(BTreeMap::values);
        *self.is_empty.get_or_init(|| submissions.all(|queued| queued.is_sent))
    }

    pub fn remove_chain(&mut self, payer: AccountId) {
        self.is_empty.take();
        self.chains.remove(&payer);
    }

    pub fn count_waiting_payers(&self) -> usize {
        self.chains.values().filter(|chain| chain.values().any(|queued| !queued.is_sent)).count()
    }

    /// Returns whether `batch` waits, or is in a bundle that is not late.
    pub fn contains(&self, batch: &Batch) -> bool {
        let queued =
            self.chains.get(&batch.header().payer).and_then(|it| it.get(&batch.header().index));
        queued.is_some_and(|queued| queued.batch.digest() == batch.digest())
    }

    /// Returns whether the parent of `batch` waits or has been sent.
    pub fn has_parent(&self, batch: &Batch) -> bool {
        let mut submissions =
            self.chains.get(&batch.header().payer).into_iter().flat_map(BTreeMap::values);
        submissions.any(|queued| *queued.batch.digest() == batch.header().previous)
    }

    /// Queues `batch`, whose signature is valid. Returns whether it now waits and did not before.
    pub fn insert_batch(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        batch: Arc<Batch>,
    ) -> bool {
        let (payer, index) = (batch.header().payer, batch.header().index);
        if self.contains(&batch) || payer.is_light() && !self.admit_light_batch(from, &batch) {
            return false;
        }
        self.is_empty.take();
        let submissions = self.chains.entry(payer).or_default();
        submissions.retain(|_, queued| !step.is_applied(&queued.batch));
        if let Some(queued) = submissions.get(&index)
            && queued.batch.digest() != batch.digest()
        {
            chain.check_double_spend(step, queued.batch.signed(), batch.signed());
            // Only the payer may replace its queued batch.
            if from != payer && !queued.is_sent {
                return false;
            }
            submissions.split_off(&index);
        }
        submissions
            .insert(index, Submission { batch, from, received_ms: step.now_ms(), is_sent: false });
        let window = if payer.is_light() { LIGHT_WINDOW } else { MAX_LOCKED_HEADERS };
        while submissions.len() > window
            || submissions
                .values()
                .map(|queued| queued.batch.payments().iter().len())
                .sum::<usize>()
                > MAX_LOCKED_PAYMENTS
        {
            submissions.pop_last();
        }
        let is_queued = submissions.contains_key(&index);
        self.is_empty = if is_queued { false.into() } else { OnceCell::new() };
        is_queued
    }

    /// Returns whether the queue has room for `batch` of a light account, which `from` has forwarded.
    fn admit_light_batch(&mut self, from: AccountId, batch: &Batch) -> bool {
        let is_new = !self.chains.contains_key(&batch.header().payer);
        let share = MAX_LIGHT_PAYER_COUNT / self.light_payer_counts.len();
        let count = &mut self.light_payer_counts[from.index()];
        let has_room = !is_new || self.chains.len() < MAX_LIGHT_PAYER_COUNT || *count < share;
        let is_admitted = has_room && batch.payments().iter().len() <= MAX_LIGHT_ROW_COUNT;
        *count += usize::from(is_new && is_admitted);
        is_admitted
    }

    /// Takes the endorsable batches of the payers that have waited longest, as far as they fit a bundle
    /// and their payers' allowances. Members go first, and light accounts use that of the member that forwarded them.
    /// At most `max_light_count` of the batches are theirs.
    pub fn take_batches(
        &mut self,
        step: &Step,
        chain: &Chain,
        mut max_light_count: usize,
        is_excluded: impl Fn(AccountId) -> bool,
    ) -> Vec<Arc<Batch>> {
        self.is_empty.take();
        let is_omitted =
            |payer: AccountId| payer.is_light() && max_light_count == 0 || is_excluded(payer);
        let mut ready = self.list_ready_chains(step, chain, is_omitted);
        ready.sort_by_key(|ready| (ready.batches[0].header().payer.is_light(), ready.received_ms));
        let (mut taken, mut byte_count) = (Vec::new(), 0);
        for ReadyChain { batches, from, .. } in ready {
            for batch in batches {
                let (payer, batch_bytes) = (batch.header().payer, batch.estimate_size());
                let (allowances, owner) = match payer.is_light() {
                    true => (&mut self.light_bytes, from),
                    false => (&mut self.bundle_bytes, payer),
                };
                if taken.len() == MAX_BUNDLE_BATCHES
                    || payer.is_light() && max_light_count == 0
                    || byte_count + batch_bytes > MAX_BUNDLE_BYTES
                    || !allowances.try_acquire(step.now_ms(), owner, batch_bytes as u64)
                {
                    break;
                }
                byte_count += batch_bytes;
                max_light_count -= usize::from(payer.is_light());
                taken.push(batch);
            }
        }
        taken.sort_by_key(|batch| batch.header().payer);
        self.mark_sent(step, &taken);
        taken
    }

    /// Returns what a bundle can take of each payer, and drops the batches that will never be endorsable.
    fn list_ready_chains(
        &mut self,
        step: &Step,
        chain: &Chain,
        is_excluded: impl Fn(AccountId) -> bool,
    ) -> Vec<ReadyChain> {
        let mut ready = Vec::new();
        self.light_payer_counts.fill(0);
        self.chains.retain(|&payer, submissions| {
            submissions.retain(|_, queued| !step.is_applied(&queued.batch));
            if is_excluded(payer) {
                submissions.retain(|_, queued| {
                    step.now_ms() < queued.received_ms + SUBMISSION_LIFETIME_MS
                });
            } else if submissions.values().any(|queued| !queued.is_sent) {
                ready.extend(find_ready_chain(step, chain, payer, submissions));
            }
            if let Some(first) = submissions.values().next().filter(|_| payer.is_light()) {
                self.light_payer_counts[first.from.index()] += 1;
            }
            !submissions.is_empty()
        });
        ready
    }

    /// Notes that `batches` are in a bundle, so that later bundles do not repeat them.
    fn mark_sent(&mut self, step: &Step, batches: &[Arc<Batch>]) {
        for batch in batches {
            let submissions = self.chains.entry(batch.header().payer).or_default();
            let from = submissions.values().next().map_or(step.member, |first| first.from);
            let sent = Submission {
                batch: batch.clone(),
                from,
                received_ms: step.now_ms(),
                is_sent: true,
            };
            submissions.insert(batch.header().index, sent);
        }
    }

    /// Makes the sent `batches` wait for a bundle again.
    pub fn requeue_batches(&mut self, batches: &[Arc<Batch>]) {
        self.is_empty.take();
        for batch in batches {
            if let Some(sent) = self.find_sent(batch) {
                sent.is_sent = false;
            }
        }
    }

    /// Forgets that `batches` were sent, because their bundle is late. A descendant's bundle repeats them.
    pub fn forget_sent(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches {
            if self.find_sent(batch).is_some() {
                let submissions = self.chains.entry(batch.header().payer).or_default();
                submissions.remove(&batch.header().index);
            }
        }
    }

    fn find_sent(&mut self, batch: &Batch) -> Option<&mut Submission> {
        let queued = self.chains.get_mut(&batch.header().payer)?.get_mut(&batch.header().index)?;
        (queued.is_sent && queued.batch.digest() == batch.digest()).then_some(queued)
    }
}

/// Returns the valid chain from the first unsent batch above the head to the last waiting one.
fn find_ready_chain(
    step: &Step,
    chain: &Chain,
    payer: AccountId,
    submissions: &mut BTreeMap<u64, Submission>,
) -> Option<ReadyChain> {
    let first_index = step.state().cut().get_index(payer) + 1;
    let locks = &step.state().get_locked_chain(payer).batches;
    let mut batches = Vec::from_iter((0..MAX_LOCKED_HEADERS).map_while(|depth| {
        let queued = submissions.get(&(first_index + depth as u64));
        queued.map(|queued| &queued.batch).or(locks.get(depth)).cloned()
    }));
    while !is_linked_chain(&batches) {
        batches.pop();
    }
    let validation = validate_chain(step, chain, &batches);
    let end_index = first_index + validation.valid_count as u64;
    let may_become_valid = validation.obstacle.is_none_or(|it| it == Validation::Behind);
    submissions.retain(|&index, queued| {
        index < end_index
            || may_become_valid && step.now_ms() < queued.received_ms + SUBMISSION_LIFETIME_MS
    });
    let mut waiting = submissions.range(..end_index).filter(|(_, queued)| !queued.is_sent);
    let (received_ms, from) =
        waiting.clone().map(|(_, queued)| (queued.received_ms, queued.from)).min()?;
    let (&last_index, _) = waiting.next_back()?;
    let is_sent = |batch: &Arc<Batch>| {
        submissions.get(&batch.header().index).is_some_and(|queued| queued.is_sent)
    };
    batches.truncate((last_index + 1 - first_index) as usize);
    batches.drain(..batches.iter().take_while(|batch| is_sent(batch)).count());
    Some(ReadyChain { batches, received_ms, from })
}
