//! One bundle in flight, and what its refusals mean for the payers in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, Batch, Digest, MemberSet};

use crate::aggregation::shares::ShareCollector;
use crate::chain::Chain;
use crate::chain::fetch_queue::FetchReason;
use crate::chain::pacemaker::Pacemaker;
use crate::message::{Bundle, Objection};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_order};

/// How long a payer whose batch aborted a bundle is bundled apart.
pub(super) const ISOLATION_MS: u64 = 60_000;

pub(super) struct BundleRound {
    pub bundle: Arc<Bundle>,
    pub root: Digest,
    pub started_ms: u64,
    /// When the next shared bundle stops waiting for this one. `None` once it has.
    pub blocks_until_ms: Option<u64>,
    pub shares: ShareCollector,
    refusers: MemberSet,
    objection_counts: BTreeMap<AccountId, usize>,
    /// By member, the payers whose batches it last said that it cannot endorse.
    objected_payers: BTreeMap<AccountId, MemberSet>,
    /// The payers that became suspects when the round was late.
    pub suspected_payers: MemberSet,
    /// Whether a payer in the bundle has been isolated since it was sent.
    pub is_refused: bool,
}

impl BundleRound {
    pub fn new(
        step: &Step,
        bundle: Arc<Bundle>,
        root: Digest,
        blocks_until_ms: Option<u64>,
        shares: ShareCollector,
    ) -> Self {
        Self {
            bundle,
            root,
            started_ms: step.now_ms(),
            blocks_until_ms,
            shares,
            refusers: MemberSet::default(),
            objection_counts: BTreeMap::new(),
            objected_payers: BTreeMap::new(),
            suspected_payers: MemberSet::default(),
            is_refused: false,
        }
    }

    /// Notes that `from` cannot endorse the batches of `payers`, whatever the reason.
    pub fn note_objection(&mut self, from: AccountId, payers: impl Iterator<Item = AccountId>) {
        let payers = payers.filter(|&payer| self.bundle.find_batch(payer).is_some());
        self.objected_payers.insert(from, payers.collect());
    }

    /// Iterates over the members that have objected and not endorsed, with the payers that they named.
    pub fn iter_objections(&self) -> impl Iterator<Item = (AccountId, &MemberSet)> {
        let objections = self.objected_payers.iter().map(|(&member, payers)| (member, payers));
        objections.filter(|&(member, _)| !self.shares.has_share(member))
    }

    /// Counts the `objections` of one member, and isolates the payers at fault in
    /// `isolated_until_ms`, which is indexed by payer.
    pub fn handle_refusal(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        pacemaker: &Pacemaker,
        from: AccountId,
        objections: Vec<Objection>,
        isolated_until_ms: &mut [u64],
    ) -> Result<(), InvalidData> {
        check_payer_order(step, objections.iter().map(|objection| objection.payer))?;
        if !self.refusers.insert(from) {
            return Ok(());
        }
        self.note_objection(from, objections.iter().map(|objection| objection.payer));
        for Objection { payer, conflict } in objections {
            let batches = self.bundle.find_chain(payer);
            let is_conflicting = |batch: &&Arc<Batch>| {
                conflict.as_ref().is_some_and(|other| other.header.conflicts_with(batch.header()))
            };
            let batch = batches.iter().find(is_conflicting).or(batches.first());
            let batch = batch.ok_or(InvalidData("objection to no batch"))?;
            let count = self.objection_counts.entry(payer).or_default();
            *count += 1;
            let until_ms = &mut isolated_until_ms[payer.index()];
            if step.is_applied(batch) || step.now_ms() < *until_ms {
                self.is_refused = true;
                continue;
            }
            if let Some(conflict) = &conflict {
                if !conflict.header.conflicts_with(batch.header())
                    || !conflict.verify(&step.membership)
                {
                    return Err(InvalidData("false conflict"));
                }
                chain.check_double_spend(step, batch.signed(), conflict);
            } else {
                chain
                    .fetch_queue
                    .push(from, FetchReason::Heads(vec![(payer, batch.header().index)]));
            }
            // Without evidence, an objection counts once an honest member must have made it, or if
            // the payer has failed to end an abstention.
            let block_height = step.state().cut().get_block_height(payer);
            if conflict.is_some()
                || chain.named_blocks.is_outdated(block_height)
                || *count > step.membership.committee.fault_tolerance()
            {
                tracing::debug!(
                    payer = payer.0,
                    is_conflict = conflict.is_some(),
                    "isolating a payer"
                );
                *until_ms = step.now_ms() + ISOLATION_MS;
                self.is_refused = true;
            }
        }
        // While a quorum is still possible, the round gets its usual time: otherwise one Byzantine member
        // could double the number of bundles with evidence against an accomplice.
        let membership = &step.membership;
        let may_endorse = |&member: &AccountId| {
            !self.refusers.contains(member) && step.peers.is_reachable(member, step.now_ms())
        };
        let is_hopeless = membership.committee.members().filter(may_endorse).count()
            < membership.committee.quorum_size();
        if let Some(blocks_until_ms) = self.blocks_until_ms.as_mut().filter(|_| self.is_refused) {
            let grace_ms = if is_hopeless { 0 } else { 2 * pacemaker.get_round_ms() };
            *blocks_until_ms = (*blocks_until_ms).min(self.started_ms + grace_ms);
        }
        Ok(())
    }
}
