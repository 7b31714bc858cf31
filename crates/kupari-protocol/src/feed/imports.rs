//! Gets the payments of imported receipts into the cut and the feed.
//!
//! A receipt may hold the only copy of its certificate and of its remittances. So it stays in the
//! member's state until neither is needed, and every leader resumes the work from there.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{
    AccountId, CertificateVerifier, HeaderBody, Receipt, RemittanceProof, get_generation,
};

use super::backfill::import_late_details;
use super::incoming::Inboxes;
use crate::api::RequestError;
use crate::feed::record::FeedRecord;
use crate::feed::state::imports::get_import_key;
use crate::history::catch_damage;
use crate::history::query::contradicts_remittances;
use crate::message::ChainMessage;
use crate::message::Direction::Incoming;
use crate::state::Committed;
use crate::state::MemberState;
use crate::step::Step;

/// The number and the encoded size of the kept receipts, beyond which an import is turned away.
const MAX_RECEIPT_COUNT: usize = 4_096;
const MAX_RECEIPT_BYTES: usize = 16 << 20;
const SCAN_INTERVAL_MS: u64 = 100;
/// The most receipts that one scan looks up in the history.
const MAX_LOOKUPS_PER_SCAN: usize = 32;
/// The delay between broadcasts of a certificate doubles this often, from one gossip interval.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// What this leader has done for one receipt.
#[derive(Default)]
struct Progress {
    backoff_exponent: u32,
    next_broadcast_ms: u64,
    has_passed_remittances: bool,
}

#[derive(Default)]
pub(crate) struct Importer {
    /// By [`get_import_key`].
    progress: BTreeMap<(AccountId, u64), Progress>,
    next_scan_ms: u64,
}

/// Verifies a client's `receipt`, and compares it with the history.
pub(crate) fn check_receipt(
    step: &mut Step,
    verifier: &mut CertificateVerifier,
    committed: &mut Committed<'_>,
    receipt: &Receipt,
) -> io::Result<Result<(), RequestError>> {
    if receipt.certified.certificate.epoch > verifier.membership().epoch()
        || !step.membership.registry.is_payer(receipt.payer())
    {
        let reason = "a ledger block with the payer and the committee of this receipt";
        return Ok(Err(RequestError::NotReady(reason.to_owned())));
    }
    if let Err(reason) = verify_receipt(step, verifier, receipt) {
        return Ok(Err(RequestError::InvalidReceipt(reason)));
    }
    // A dishonest payer could give a batch of an earlier release two sets of remittances.
    if contradicts_remittances(committed.history, receipt)? {
        let reason = "the member has received this payment with another id or other texts";
        return Ok(Err(RequestError::InvalidReceipt(reason.to_owned())));
    }
    Ok(Ok(()))
}

/// Records a `receipt` that passed [`check_receipt`], unless its payments and details are in the feed.
pub(crate) fn keep_receipt(
    step: &mut Step,
    committed: &mut Committed<'_>,
    receipt: &Receipt,
) -> io::Result<Result<(), RequestError>> {
    if step.state().has_reported_receipt(receipt) && import_late_details(step, committed, receipt)?
    {
        return Ok(Ok(()));
    }
    let receipts = step.state().imported_receipts();
    let count_remittances =
        |receipt: &Receipt| receipt.remittances.as_ref().map(RemittanceProof::payment_count);
    let kept = receipts.get(&get_import_key(receipt));
    if kept.is_none_or(|kept| count_remittances(kept) < count_remittances(receipt)) {
        if receipts.len() >= MAX_RECEIPT_COUNT
            || get_encoded_size(&(receipts, receipt)) > MAX_RECEIPT_BYTES
        {
            return Ok(Err(RequestError::Overloaded));
        }
        step.record(FeedRecord::KeepReceipt(Arc::new(receipt.clone())));
    }
    Ok(Ok(()))
}

fn verify_receipt(
    step: &mut Step,
    verifier: &mut CertificateVerifier,
    receipt: &Receipt,
) -> Result<(), String> {
    receipt.verify(verifier).map_err(|error| error.to_string())?;
    if receipt.payee != step.member {
        Err("the payee is another member".to_owned())
    } else if is_omitted_by_seal(step.state(), receipt) {
        Err("the ledger has sealed the payer's chain without this payment".to_owned())
    } else {
        Ok(())
    }
}

/// Returns the index of the last header in the cut that `payer` signed itself.
fn get_last_signed_index(state: &MemberState, payer: AccountId) -> u64 {
    match state.cut().get_head(payer).map(|head| &head.header().body) {
        Some(&HeaderBody::Seal { previous_index }) => previous_index,
        _ => state.cut().get_index(payer),
    }
}

/// Returns whether the cut shows that a seal has timed out without the batch of `receipt`.
fn is_omitted_by_seal(state: &MemberState, receipt: &Receipt) -> bool {
    let (header, payer) = (&receipt.certified.header, receipt.payer());
    let exceeds_total = receipt.get_sequences().start
        >= state.get_coverage(Incoming, payer).next_sequence
        && receipt.compute_amount() > state.get_uncovered_amount(Incoming, payer).into();
    header.generation() < get_generation(state.cut().get_index(payer))
        && (header.index > get_last_signed_index(state, payer) || exceeds_total)
}

impl Importer {
    pub fn advance(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
        inboxes: &mut Inboxes,
    ) -> io::Result<()> {
        if step.state().imported_receipts().is_empty() || !step.poll_deadline(self.next_scan_ms) {
            return Ok(());
        }
        self.next_scan_ms = step.schedule(SCAN_INTERVAL_MS);
        let keys = step.state().imported_receipts().keys();
        let payers = BTreeSet::from_iter(keys.map(|&(payer, _)| payer));
        self.broadcast_certificate(step, &payers);
        payers.iter().for_each(|&payer| self.deliver_receipts(step, inboxes, payer));
        self.drop_finished_receipts(step, committed)
    }

    /// Shows everybody the certificate that has been due for longest. Its endorsers hold the bundled batch and
    /// its ancestors, among them that of the receipt. They apply them and announce that.
    fn broadcast_certificate(&mut self, step: &mut Step, payers: &BTreeSet<AccountId>) {
        // A payer's latest certificate goes first, because it usually makes the others unnecessary.
        let (state, get_index) = (step.state(), |it: &Receipt| it.certified.header.index);
        let mut unapplied = Vec::from_iter(payers.iter().flat_map(|&payer| {
            let receipts = state.iter_imported_receipts(payer).rev();
            receipts.take_while(move |receipt| get_index(receipt) > state.cut().get_index(payer))
        }));
        unapplied.dedup_by(|next, receipt| next.certified == receipt.certified);
        let earliest = unapplied.into_iter().min_by_key(|receipt| {
            self.progress.get(&get_import_key(receipt)).map(|progress| progress.next_broadcast_ms)
        });
        let Some(receipt) = earliest else { return };
        let progress = self.progress.entry(get_import_key(receipt)).or_default();
        if progress.next_broadcast_ms <= step.now_ms() {
            progress.next_broadcast_ms =
                step.now_ms() + (step.tuning.gossip_ms << progress.backoff_exponent);
            if step.has_quorum_connected() {
                progress.backoff_exponent = MAX_BACKOFF_EXPONENT.min(progress.backoff_exponent + 1);
            }
            step.broadcast(ChainMessage::Certified(Box::new(
                receipt.certified.clone().into_bundled(),
            )));
        }
    }

    /// Delivers the applied receipts of `payer` if they are all that its feed lacks, or prove that they are next.
    /// Otherwise only `inboxes` knows whether an earlier payment is missing, so it gets their remittances.
    fn deliver_receipts(&mut self, step: &mut Step, inboxes: &mut Inboxes, payer: AccountId) {
        let state = step.state();
        let last_index = get_last_signed_index(state, payer);
        let (mut deliverable, mut amount) = (Vec::new(), 0);
        let mut next_sequence = state.get_coverage(Incoming, payer).next_sequence;
        for receipt in state.iter_imported_receipts(payer) {
            let header = &receipt.certified.header;
            let is_due = header.index <= last_index && !state.has_reported_receipt(receipt);
            let Some(proof) = receipt.remittances.as_ref().filter(|_| is_due) else { continue };
            let progress = self.progress.entry(get_import_key(receipt)).or_default();
            if !receipt.is_partial()
                && !std::mem::replace(&mut progress.has_passed_remittances, true)
            {
                inboxes.handle_remittances(step, payer, header.index, proof.clone(), 0);
            }
            // The cut does not show whether an earlier seal has omitted a batch. The ledger
            // certifies only a batch that it has executed.
            let is_in_chain = header.generation() == get_generation(last_index)
                || receipt.certified.certificate.ledger_signature.is_some();
            // Receipts of one row may overlap.
            let parts = is_in_chain.then(|| Receipt::clone(receipt).skip_payments(next_sequence));
            for part in parts.into_iter().flatten() {
                if part.get_sequences().start >= next_sequence {
                    next_sequence = part.get_sequences().end;
                    amount += part.compute_amount();
                    deliverable.push(part);
                }
            }
        }
        let is_complete = amount == u128::from(state.get_uncovered_amount(Incoming, payer));
        for receipt in deliverable {
            if !is_complete && !step.state().is_next_receipt(&receipt) {
                break;
            }
            step.record(FeedRecord::Deliver(receipt));
        }
    }

    /// Drops the receipts that have nothing left to add, after adding any details that the feed lacks.
    fn drop_finished_receipts(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        let state = step.state();
        let finished = state.imported_receipts().values().filter(|receipt| {
            state.has_reported_receipt(receipt) || is_omitted_by_seal(state, receipt)
        });
        for receipt in Vec::from_iter(finished.take(MAX_LOOKUPS_PER_SCAN).cloned()) {
            let (payer, position) = get_import_key(&receipt);
            if is_omitted_by_seal(step.state(), &receipt) {
                let payer = step.membership.registry.get_name(payer);
                tracing::error!(
                    payer,
                    index = receipt.certified.header.index,
                    "a seal has omitted the batch of an imported receipt"
                );
            } else {
                match catch_damage(import_late_details(step, committed, &receipt))? {
                    Ok(true) => {}
                    Ok(false) => break,
                    // A scan after the repair finishes this receipt.
                    Err(_) => continue,
                }
            }
            self.progress.remove(&(payer, position));
            step.record_lazily(FeedRecord::DropReceipt(payer, position));
        }
        Ok(())
    }
}
