//! The extra rules of a seal whose payer's key is frozen. They apply from format version 9 on.
//!
//! A thief can still sign batches of the sealed generation, so a signature alone makes no candidate. A member
//! reports the digests of its locks that the seal lacks, which are its **claims**, and so **denies** every other
//! batch that the seal lacks. A quorum includes an honest endorser of every certified header. A batch that a quorum
//! denies therefore has no certificate, and a report is complete once all of its claims are denied.
//!
//! A denial is final. Otherwise one member could deny a batch while its locks execute, and claim it again before the block
//! ends. The batch would be neither taken nor denied, and the seal would time out.
//!
//! Silent members can leave a batch with too few claims and too few denials. It may have a certificate, and a seal
//! that waited for them would let one payer stall a handover. So it becomes a candidate after [`DENIAL_BLOCK_COUNT`].

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{ClaimReport, Reservation};
use kupari_types::{AccountId, Batch, Committee, Digest, MemberSet};

use crate::seal::{merge_candidates, select_descendants};
use crate::{Contract, ContractState};

/// The number of blocks, after a quorum has reported, in which the other members can still deny a batch.
pub const DENIAL_BLOCK_COUNT: u64 = 16;

/// What the seal of a frozen key has collected besides its candidates.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrozenSeal {
    /// By sender, the claims that all of its reports share, unless it has a complete one.
    claims: BTreeMap<AccountId, Vec<Digest>>,
    /// The first block with a quorum of reports, complete or not.
    quorum_height: Option<u64>,
    /// The candidates and the reservation that every submitted batch would yield. They count if no quorum reports.
    submitted_batches: Vec<Arc<Batch>>,
    submitted_reservation: Option<Reservation>,
}

impl FrozenSeal {
    /// Returns the senders of complete reports, which are `reporters`, and of the others whose claims match `predicate`.
    fn select_senders(
        &self,
        reporters: &MemberSet,
        predicate: impl Fn(&[Digest]) -> bool,
    ) -> MemberSet {
        let mut senders = reporters.clone();
        for (&sender, _) in self.claims.iter().filter(|(_, claims)| predicate(claims)) {
            senders.insert(sender);
        }
        senders
    }

    fn is_denied(&self, committee: &Committee, reporters: &MemberSet, digest: &Digest) -> bool {
        committee.has_quorum(&self.select_senders(reporters, |claims| !claims.contains(digest)))
    }

    /// Returns whether so many members claim `digest` that the others are no quorum.
    fn is_undeniable(&self, committee: &Committee, digest: &Digest) -> bool {
        let claimants = self.select_senders(&MemberSet::default(), |it| it.contains(digest));
        committee.count_members(&claimants) > committee.member_count() - committee.quorum_size()
    }
}

impl Contract {
    /// Counts the `reports` of `sender`. Returns whether the state changed.
    pub(crate) fn add_claim_reports(&mut self, sender: AccountId, reports: &[ClaimReport]) -> bool {
        let mut has_changed = false;
        for &ClaimReport { payer, generation, ref claims } in reports {
            let account = &self.state.accounts[payer];
            if claims.is_empty() {
                has_changed |= self.add_reports(sender, &[(payer, generation)]);
            } else if self.state.governance.is_sealing_frozen_key(payer)
                && self.membership.committee.contains(sender)
                && account.generation == generation
                && account.seal.as_ref().is_some_and(|seal| !seal.reporters.contains(sender))
            {
                let frozen = self.state.frozen_seals.entry(payer).or_default();
                let earlier_count = frozen.claims.get(&sender).map(Vec::len);
                let kept_claims = frozen.claims.entry(sender).or_insert_with(|| claims.clone());
                kept_claims.retain(|claim| claims.contains(claim));
                has_changed |= earlier_count != Some(kept_claims.len());
            }
        }
        has_changed
    }

    /// Keeps the valid chain `batches` of `payer` from `sender`, if the key of `payer` is frozen. Returns the prefix that
    /// becomes candidates, and whether the state changed.
    pub(crate) fn filter_frozen_batches<'a>(
        &mut self,
        sender: AccountId,
        payer: AccountId,
        batches: &'a [Arc<Batch>],
    ) -> (&'a [Arc<Batch>], bool) {
        let ContractState { height, accounts, accepted, governance, frozen_seals, .. } =
            &mut self.state;
        let seal = accounts[payer].seal.as_ref();
        let is_filtered = governance.is_sealing_frozen_key(payer) && !batches.is_empty();
        let Some(seal) = seal.filter(|_| is_filtered) else { return (batches, false) };
        let (frozen, committee) =
            (frozen_seals.entry(payer).or_default(), &self.membership.committee);
        let is_due = frozen.quorum_height.is_some_and(|it| it + DENIAL_BLOCK_COUNT <= *height);
        let last_index = batches.iter().rposition(|batch| {
            frozen.is_undeniable(committee, batch.digest())
                || is_due && !frozen.is_denied(committee, &seal.reporters, batch.digest())
        });
        let FrozenSeal { submitted_batches, submitted_reservation, .. } = frozen;
        *submitted_batches = select_descendants(submitted_batches, accepted, payer).to_vec();
        submitted_reservation.take_if(|it| it.index <= accepted.get_index(payer));
        let (has_changed, proof) =
            merge_candidates(submitted_batches, submitted_reservation, batches);
        if let Some(proof) = proof {
            self.slash_offenders(&proof, Some(sender));
        }
        (&batches[..last_index.map_or(0, |index| index + 1)], has_changed)
    }

    /// Completes the reports whose claims are all denied.
    pub(crate) fn advance_frozen_seals(&mut self) {
        let ContractState { height, accounts, frozen_seals, .. } = &mut self.state;
        let committee = &self.membership.committee;
        for (&payer, frozen) in frozen_seals {
            let Some(seal) = &mut accounts[payer].seal else { continue };
            frozen.claims.retain(|&sender, _| !seal.reporters.contains(sender));
            let senders = frozen.select_senders(&seal.reporters, |_| true);
            if !committee.has_quorum(&senders) {
                continue;
            }
            frozen.quorum_height.get_or_insert(*height);
            // One pass over the claims, because each member may send different ones.
            let mut claimants = BTreeMap::<Digest, MemberSet>::new();
            for (&sender, claims) in &frozen.claims {
                claims.iter().for_each(|&it| _ = claimants.entry(it).or_default().insert(sender));
            }
            let max_claim_count = committee.count_members(&senders) - committee.quorum_size();
            let is_denied = |digest| committee.count_members(&claimants[digest]) <= max_claim_count;
            for (&sender, _) in frozen.claims.iter().filter(|(_, it)| it.iter().all(is_denied)) {
                seal.reporters.insert(sender);
            }
        }
    }

    /// Takes the end of the seal of `payer`. Without a quorum of reports, one honest endorser's submission must suffice.
    pub(crate) fn finish_frozen_seal(&mut self, payer: AccountId) {
        let ContractState { accounts, accepted, frozen_seals, .. } = &mut self.state;
        let Some(frozen) = frozen_seals.remove(&payer) else { return };
        let (account, committee) = (&mut accounts[payer], &self.membership.committee);
        let Some(seal) = account.seal.as_mut().filter(|it| !committee.has_quorum(&it.reporters))
        else {
            return;
        };
        let batches = select_descendants(&frozen.submitted_batches, accepted, payer);
        let (_, proof) = merge_candidates(&mut seal.candidates, &mut account.reservation, batches);
        if let Some(submitted) =
            frozen.submitted_reservation.filter(|it| it.index > accepted.get_index(payer))
        {
            let reservation = account.reservation.get_or_insert(submitted);
            reservation.index = reservation.index.max(submitted.index);
            reservation.outflow = reservation.outflow.max(submitted.outflow);
            seal.candidates.drain(..).for_each(|batch| reservation.extend(batch.header()));
        }
        if let Some(proof) = proof {
            self.slash_offenders(&proof, None);
        }
    }
}
