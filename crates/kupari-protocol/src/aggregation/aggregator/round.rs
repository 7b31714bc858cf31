//! One bundle in flight, and the objections to its payers.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::{AccountId, AccountSet, Digest, MemberSet, SignedHeader};

use crate::aggregation::shares::ShareCollector;
use crate::chain::Chain;
use crate::chain::fetch_queue::FetchReason;
use crate::message::{Bundle, Objection};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_order};

/// How a round's bundle follows from one that the endorsers hold.
#[derive(Clone)]
pub(super) struct Origin {
    pub root: Digest,
    /// The omitted payers, each with the header that its batch conflicts with, if one is known.
    pub omitted: BTreeMap<AccountId, Option<SignedHeader>>,
    pub reduction_count: usize,
}

pub(super) struct BundleRound {
    pub bundle: Arc<Bundle>,
    pub root: Digest,
    pub origin: Origin,
    pub started_ms: u64,
    /// When the round is late. `None` once it is, or has been reduced. Late shares still complete it.
    pub deadline_ms: Option<u64>,
    pub shares: ShareCollector,
    /// The payers whose heads this aggregator has certified, and so has shown to everybody. A deferral
    /// of one of them is false, or ends with a repair.
    vouched_payers: AccountSet,
    /// Those of them that a member has refused without a proof or a likely reason.
    pub doubted_payers: AccountSet,
    /// By member, the payers whose batches it has said that it cannot endorse.
    objected_payers: BTreeMap<AccountId, AccountSet>,
    refusers: MemberSet,
    refusal_counts: BTreeMap<AccountId, usize>,
    /// The payers against which an honest member must have an objection.
    pub proven_payers: BTreeMap<AccountId, Option<SignedHeader>>,
    /// The payers that became suspects when the round was late.
    pub suspected_payers: AccountSet,
}

impl BundleRound {
    /// `certified_indexes` has, by payer, the highest index in a certificate of this aggregator.
    pub fn new(
        step: &Step,
        bundle: Arc<Bundle>,
        origin: Option<Origin>,
        deadline_ms: u64,
        certified_indexes: &BTreeMap<AccountId, u64>,
    ) -> Self {
        let root = bundle.build_tree().root();
        let payers = bundle.iter_chains().map(|batches| batches[0].header().payer);
        let is_vouched = |payer: &AccountId| {
            certified_indexes
                .get(payer)
                .is_some_and(|&index| index >= step.state().cut().get_index(*payer))
        };
        let vouched_payers = payers.filter(is_vouched).collect();
        Self {
            bundle,
            root,
            origin: origin.unwrap_or(Origin { root, omitted: BTreeMap::new(), reduction_count: 0 }),
            started_ms: step.now_ms(),
            deadline_ms: Some(deadline_ms),
            shares: ShareCollector::default(),
            vouched_payers,
            doubted_payers: AccountSet::default(),
            objected_payers: BTreeMap::new(),
            refusers: MemberSet::default(),
            refusal_counts: BTreeMap::new(),
            proven_payers: BTreeMap::new(),
            suspected_payers: AccountSet::default(),
        }
    }

    /// Notes that `from` cannot endorse the batches of `payers`, whatever the reason.
    fn note_objection(&mut self, from: AccountId, payers: impl Iterator<Item = AccountId>) {
        let objected = self.objected_payers.entry(from).or_default();
        for payer in payers.filter(|&payer| self.bundle.find_batch(payer).is_some()) {
            objected.insert(payer);
        }
    }

    /// Notes that `from` lacks what the batches of `payers` need.
    pub fn note_deferral(&mut self, from: AccountId, payers: &AccountSet) {
        let payers = Vec::from_iter(payers.iter().filter(|&it| !self.vouched_payers.contains(it)));
        self.note_objection(from, payers.into_iter());
    }

    /// Iterates over the members that have objected and not endorsed, with the payers that they named.
    pub fn iter_objections(&self) -> impl Iterator<Item = (AccountId, &AccountSet)> {
        let objections = self.objected_payers.iter().map(|(&member, payers)| (member, payers));
        objections.filter(|&(member, _)| !self.shares.has_share(member))
    }

    /// Returns whether objections stand between the shares so far and a quorum.
    pub fn is_blocked_by_objections(&self, step: &Step) -> bool {
        let (share_count, quorum_size) =
            (self.shares.get_share_count(), step.membership.committee.quorum_size());
        let counts = |(_, payers): &(AccountId, &AccountSet)| {
            !payers.is_empty() || !self.proven_payers.is_empty()
        };
        share_count < quorum_size
            && share_count + self.objected_payers.len() >= quorum_size
            && share_count + self.iter_objections().filter(counts).count() >= quorum_size
    }

    /// Takes the proofs that have arrived since a payer's refusal was doubted: a later head, or a seal.
    pub fn prove_doubted_payers(&mut self, step: &Step) {
        for batch in self.doubted_payers.iter().filter_map(|payer| self.bundle.find_batch(payer)) {
            let header = batch.header();
            if step.is_applied(batch)
                || step.state().ledger().get_account(header.payer).generation > header.generation()
            {
                self.proven_payers.entry(header.payer).or_default();
            }
        }
    }

    /// Counts the `objections` of one member, and checks their proofs.
    pub fn handle_refusal(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        objections: Vec<Objection>,
    ) -> Result<(), InvalidData> {
        check_payer_order(step, objections.iter().map(|objection| objection.payer))?;
        if !self.refusers.insert(from) {
            return Ok(());
        }
        // A member may abstain on an idle light account, and on a payer that has yet to name the requested block.
        let is_doubtful = |payer: &AccountId| {
            self.vouched_payers.contains(*payer)
                && !payer.is_light()
                && chain.named_blocks.get_target_height()
                    <= step.state().cut().get_block_height(*payer)
        };
        let (doubted, credible): (Vec<_>, Vec<_>) =
            objections.iter().map(|objection| objection.payer).partition(is_doubtful);
        doubted.into_iter().for_each(|payer| _ = self.doubted_payers.insert(payer));
        self.note_objection(from, credible.into_iter());
        for Objection { payer, conflict } in objections {
            let batch =
                self.bundle.find_batch(payer).ok_or(InvalidData("objection to no batch"))?;
            let count = self.refusal_counts.entry(payer).or_default();
            *count += 1;
            if self.proven_payers.get(&payer).is_some_and(Option::is_some) {
                continue;
            }
            if let Some(conflict) = &conflict {
                let other = self.bundle.find_conflicting_batch(&conflict.header);
                let other = other.filter(|other| other.header().payer == payer);
                let other = other.ok_or(InvalidData("false conflict"))?;
                if !conflict.verify(&step.membership) {
                    return Err(InvalidData::UNKNOWN_KEY);
                }
                chain.check_double_spend(step, other.signed(), conflict);
            } else if !step.is_applied(batch) {
                let heads = vec![(payer, batch.header().index)];
                chain.fetch_queue.push(from, FetchReason::Heads(heads));
            }
            // A later certified head and a seal are proof too, as is an abstention that the payer
            // has failed to end.
            let (cut, account) = (step.state().cut(), step.state().ledger().get_account(payer));
            // An idle light account signs no header, so it ends an abstention only with its next batch.
            let block_height = match payer.is_light() {
                true => batch.header().block_height,
                false => cut.get_block_height(payer),
            };
            if conflict.is_some()
                || step.is_applied(batch)
                || account.generation > batch.header().generation()
                || chain.named_blocks.is_outdated(block_height)
                || *count > step.membership.committee.fault_tolerance()
            {
                self.proven_payers.insert(payer, conflict);
            }
        }
        Ok(())
    }
}
