//! The seal, which ends a generation of one payer's chain. It serves a payer whose locks have
//! split, closing and slashing alike.
//!
//! Members that see a seal start stop endorsing the generation, submit their heads and locks, and
//! report once a view shows those. A quorum of reports includes an honest endorser of every
//! certified header, so the ledger then holds every certified payment, even one whose certificate
//! is hidden. It cannot tell which candidates are certified, so it executes them all. If they fork,
//! the payer has committed fraud, and the ledger reserves enough for whichever branch is certified.
//!
//! Without a quorum the seal ends with the closing window. That assumes that one honest endorser of
//! each certified header reaches the ledger within the window.
//!
//! `frozen_seal.rs` narrows the candidates of a payer whose key is frozen.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{FraudProof, LightLocks, Reservation, SealView};
use kupari_types::{
    AccountId, Batch, CertifiedRows, Cut, CutEntry, Generation, Head, MAX_GENERATION, MemberSet,
};

use crate::{Contract, ExecutionError};

/// The least number of blocks between the starts of two seals that a payer requests.
pub(crate) const REQUEST_INTERVAL_BLOCKS: u64 = 8;

/// A seal that is under way.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seal {
    pub(crate) start_height: u64,
    pub(crate) reporters: MemberSet,
    /// The valid, funded batches above the accepted head, without a skip. Empty after a fork.
    pub(crate) candidates: Vec<Arc<Batch>>,
}

impl Seal {
    pub(crate) fn new(start_height: u64) -> Self {
        Self { start_height, reporters: MemberSet::default(), candidates: Vec::new() }
    }

    pub(crate) fn create_view(&self, outflow_limit: u128) -> SealView {
        SealView {
            start_height: self.start_height,
            reporters: self.reporters.clone(),
            candidates: self.candidates.iter().map(|batch| *batch.digest()).collect(),
            outflow_limit,
        }
    }

    /// Drops the candidates that the new accepted head of `payer` decides.
    pub(crate) fn handle_new_head(&mut self, accepted: &Cut, payer: AccountId) {
        self.candidates = select_descendants(&self.candidates, accepted, payer).to_vec();
    }
}

impl Contract {
    /// Starts sealing `generation`, unless that has happened. Returns whether it did.
    pub(crate) fn request_seal(
        &mut self,
        payer: AccountId,
        generation: Generation,
    ) -> Result<bool, ExecutionError> {
        let is_being_sealed =
            generation.checked_add(1) == Some(self.state.accounts[payer].generation);
        if is_being_sealed && self.start_seal_window(payer) {
            return Ok(true);
        }
        let (height, account) = (self.state.height, &mut self.state.accounts[payer]);
        if generation < account.generation || !account.is_active() || account.seal.is_some() {
            return Ok(false);
        }
        // Closing needs one more generation.
        if generation > account.generation || generation == MAX_GENERATION - 1 {
            return Err(ExecutionError::UnsealableGeneration(generation));
        }
        if height < account.next_request_height {
            return Err(ExecutionError::EarlySealRequest(account.next_request_height));
        }
        if payer.is_light() {
            return Ok(self.state.light.queue_seal(payer, false));
        }
        account.next_request_height = height + REQUEST_INTERVAL_BLOCKS;
        account.start_seal(height);
        Ok(true)
    }

    /// Merges `head`, and adds `batches` to the candidates as far as they are valid and funded.
    /// Returns whether the state changed.
    pub(crate) fn add_locks(
        &mut self,
        sender: AccountId,
        payer: AccountId,
        head: Option<&CutEntry>,
        batches: &[Arc<Batch>],
    ) -> Result<bool, ExecutionError> {
        if self.state.accounts[payer].seal.is_none() {
            return Ok(false);
        }
        let has_advanced = self.merge_checkpoint(head.map_or(&[], std::slice::from_ref))?;
        let batches = self.select_valid_batches(payer, batches);
        let (batches, has_kept) = self.filter_frozen_batches(sender, payer, batches);
        let account = &mut self.state.accounts[payer];
        let seal = account.seal.as_mut().expect("only the end of a block ends a seal");
        let (has_added, proof) =
            merge_candidates(&mut seal.candidates, &mut account.reservation, batches);
        if let Some(proof) = proof {
            self.slash_offenders(&proof, Some(sender));
        }
        Ok(has_advanced || has_kept || has_added)
    }

    /// Like [`Contract::add_locks`] for each of `submissions`. One with an invalid head has no effect.
    pub(crate) fn add_light_locks(
        &mut self,
        sender: AccountId,
        submissions: &[LightLocks],
    ) -> bool {
        submissions.iter().fold(false, |has_changed, LightLocks { payer, head, batches }| {
            self.add_locks(sender, *payer, head.as_ref(), batches) == Ok(true) || has_changed
        })
    }

    /// Returns the part of the chain `batches` that honest members could have endorsed above the
    /// accepted head, up to its first skip.
    fn select_valid_batches<'a>(
        &self,
        payer: AccountId,
        batches: &'a [Arc<Batch>],
    ) -> &'a [Arc<Batch>] {
        let (accepted, account) = (&self.state.accepted, &self.state.accounts[payer]);
        let batches = select_descendants(batches, accepted, payer);
        let outflow_limit = account.compute_outflow_limit(accepted.get_inflow(payer));
        let mut tip = accepted.get_tip(payer);
        let (config, light) = (&self.membership.config, &self.state.light.views);
        let valid = batches.iter().take_while(|batch| {
            !batch.header().is_skip()
                && batch.has_valid_payees()
                && batch.header().outflow <= outflow_limit
                && batch.signed().verify(&self.membership)
                && light.has_payees(batch.payments())
                && tip.check_extension(batch).map(|next| tip = next).is_ok()
                && light
                    .get(payer)
                    .is_none_or(|it| it.record.allows_header(config, batch.header(), tip.totals()))
        });
        &batches[..valid.count()]
    }

    /// Counts the `reports` of `sender`. Returns whether one was new.
    pub(crate) fn add_reports(
        &mut self,
        sender: AccountId,
        reports: &[(AccountId, Generation)],
    ) -> bool {
        let mut has_changed = false;
        for &(payer, generation) in reports {
            let account = &self.state.accounts[payer];
            if account.generation == generation && account.seal.is_some() {
                let seal = self.state.accounts[payer].seal.as_mut();
                has_changed |= seal.is_some_and(|seal| seal.reporters.insert(sender));
            }
        }
        has_changed
    }

    /// Ends the seals that have enough reports, or whose closing window ends in this block.
    pub(crate) fn finish_seals(&mut self) {
        self.advance_frozen_seals();
        let (membership, height) = (self.membership.clone(), self.state.height);
        let window = membership.config.genesis().parameters.closing_window_blocks;
        let light = self.state.light.views.clone();
        for payer in membership.registry.accounts().chain(light.iter_sealing()) {
            let Some(seal) = &self.state.accounts[payer].seal else { continue };
            // A block that a restore has missed may have ended this seal, and any single member may
            // have saved its payments.
            let required_count = match self.state.lineage.has_restore_at(seal.start_height + 1) {
                true => membership.committee.member_count(),
                false => membership.committee.quorum_size(),
            };
            let has_deadline = !self.state.governance.demanded_seals.contains(&payer);
            if membership.committee.count_members(&seal.reporters) >= required_count
                || has_deadline && seal.start_height.saturating_add(window) <= height
            {
                self.finish_seal(payer);
            }
        }
    }

    fn finish_seal(&mut self, payer: AccountId) {
        self.finish_frozen_seal(payer);
        let (entry, state) = (self.create_seal_entry(payer), &mut self.state);
        let account = &mut state.accounts[payer];
        let candidates = account.seal.take().map_or_else(Vec::new, |seal| seal.candidates);
        account.finish_closing(state.height);
        state.governance.demanded_seals.remove(&payer);
        if account.reservation.is_some() {
            let first_epoch = state.governance.roster.get_first_live_epoch();
            state.governance.claim_epochs.entry(payer).or_insert(first_epoch);
        }
        let Some(entry) = entry else { return };
        if entry.head.header().outflow > state.accepted.get_outflow(payer) {
            state.checkpoint_height = state.height;
        }
        state.accepted.merge_entry(&entry);
        // A light account's payees get their receipts from archives.
        if state.governance.upgrade.is_version_9_active()
            && !payer.is_light()
            && !candidates.is_empty()
        {
            let heads = entry.head.certify_ancestors(candidates.iter().map(|it| it.signed()));
            let rows = (heads.into_iter().zip(&candidates))
                .filter_map(|(head, batch)| CertifiedRows::new(head.into(), batch));
            state.sealed_rows.0.insert(payer, rows.collect());
        }
    }

    /// The ledger may have the only copy of an executed batch, whose payees need its rows. Members copy
    /// them together with the seal, so they are kept while it is the accepted head, for at most a closing window.
    pub(crate) fn expire_sealed_rows(&mut self) {
        let window = self.membership.config.genesis().parameters.closing_window_blocks;
        let (accepted, height) = (&self.state.accepted, self.state.height);
        self.state.sealed_rows.0.retain(|&payer, _| {
            accepted.get_head(payer).is_some_and(|head| head.header().is_seal())
                && height < accepted.get_block_height(payer).saturating_add(window)
        });
    }

    /// Returns the outcome of the seal of `payer` if it ends in this block. A fork has none.
    fn create_seal_entry(&self, payer: AccountId) -> Option<CutEntry> {
        let account = &self.state.accounts[payer];
        let seal = account.seal.as_ref().filter(|_| account.reservation.is_none())?;
        let candidates = seal.candidates.iter().map(Arc::as_ref);
        let tip = self.state.accepted.get_tip(payer).append_checked(candidates);
        let sign_header = |header| Head::sign_seal(&self.membership, self.signer.as_ref(), header);
        Some(tip.create_seal_entry(account.generation, self.state.height, sign_header))
    }
}

/// Adds the chain `batches` to `candidates`, or after a fork to `reservation`. Both chains start at the accepted head.
/// Returns whether anything changed, and the proof of a new fork.
pub(crate) fn merge_candidates(
    candidates: &mut Vec<Arc<Batch>>,
    reservation: &mut Option<Reservation>,
    batches: &[Arc<Batch>],
) -> (bool, Option<FraudProof>) {
    let Some(last) = batches.last() else { return (false, None) };
    if let Some(reservation) = reservation {
        let was_covered = reservation.covers(last.header());
        reservation.extend(last.header());
        return (!was_covered, None);
    }
    let mut pairs = candidates.iter().zip(batches);
    let Some((known, new)) = pairs.find(|(known, new)| known.digest() != new.digest()) else {
        let new_batches = batches.get(candidates.len()..).unwrap_or_default();
        candidates.extend_from_slice(new_batches);
        return (!new_batches.is_empty(), None);
    };
    let proof = FraudProof::DoubleSpend(Box::new([known, new].map(|batch| batch.signed().clone())));
    let reservation = reservation.insert(Reservation::default());
    for batch in std::mem::take(candidates).iter().chain(batches) {
        reservation.extend(batch.header());
    }
    (true, Some(proof))
}

/// Returns the part of the chain `batches` that is above the head of `payer` in `cut`, or nothing
/// if the chain does not pass through that head.
pub(crate) fn select_descendants<'a>(
    batches: &'a [Arc<Batch>],
    cut: &Cut,
    payer: AccountId,
) -> &'a [Arc<Batch>] {
    let is_child = |batch: &Arc<Batch>| batch.header().previous == *cut.get_head_digest(payer);
    &batches[batches.iter().position(is_child).unwrap_or(batches.len())..]
}
