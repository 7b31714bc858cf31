//! Keeps what a new head replaces, for audits and for receipts that are completed later.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_types::{
    Batch, CertifiedRows, CutEntry, Digest, MAX_LOCKED_HEADERS, PaymentProof, SignedHeader,
};

use crate::chain::Chain;
use crate::chain::recent::{AppliedBatch, RecentBatches};
use crate::chain::record::ChainRecord;
use crate::history::forgotten::{UncertifiedReceipt, get_certified_index};
use crate::history::{HistoryBody, HistoryRecord};
use crate::message::Direction::{Incoming, Outgoing};
use crate::step::Step;

/// Keeps those of the `earlier_locks` that a step has released, unless it applied them as the batches
/// with `applied_digests`. A skip is never evidence.
pub(crate) fn keep_released_locks(
    step: &mut Step,
    mut earlier_locks: Vec<Arc<Batch>>,
    applied_digests: &BTreeSet<Digest>,
) {
    earlier_locks.retain(|lock| {
        let chain = step.state().get_locked_chain(lock.header().payer);
        !lock.header().is_skip()
            && !applied_digests.contains(lock.digest())
            && chain.find_prefix(lock.digest()).is_none()
    });
    for lock in &earlier_locks {
        if lock.payments().iter_payee(step.member).next().is_some() {
            step.record(HistoryRecord::AppendHistory(HistoryBody::ReleasedLock(
                lock.signed().clone(),
            )));
        }
    }
    keep_headers(step, earlier_locks.iter().map(|lock| lock.signed().clone()).collect());
}

/// Keeps the heads that pay the member and that `entries` are about to replace, unless an entry is the
/// child of its head. Nothing else shows that the entry is on the same branch. Also keeps the remittances
/// that are stored for the children of the replaced heads.
pub(crate) fn keep_replaced_heads(step: &mut Step, entries: &[CutEntry]) {
    let (state, cut) = (step.state(), step.state().cut());
    let replaced = entries.iter().filter_map(|entry| {
        let (payer, head) = (entry.payer(), cut.get_head(entry.payer())?);
        let is_kept = head.header().has_payments()
            && (head.header().first_sequence + 1..=head.header().next_sequence())
                .contains(&state.get_coverage(Incoming, payer).next_sequence)
            && entry.head.header().previous != *cut.get_head_digest(payer);
        is_kept.then(|| head.to_signed())
    });
    keep_headers(step, replaced.collect());
    keep_stored_remittances(step, entries);
    keep_seals(step, entries);
    keep_forgotten_descendant(step, entries);
}

/// Keeps the seals among `entries` that execute batches. A payee that is offline now will need them
/// as certificates, and the payer's next header replaces them in every cut.
fn keep_seals(step: &mut Step, entries: &[CutEntry]) {
    for entry in entries.iter().filter(|entry| entry.head.header().is_seal()) {
        if get_certified_index(&entry.head) > step.state().cut().get_index(entry.payer()) {
            step.record(HistoryRecord::AppendHistory(HistoryBody::Seal(entry.head.clone())));
        }
    }
}

/// Keeps the last window of the `recent` batches of each member whose seal is among `entries`. A payee that was
/// paused merges that seal too, and so skips them.
pub(super) fn keep_rows_below_seals(step: &mut Step, recent: &RecentBatches, entries: &[CutEntry]) {
    let seals = entries.iter().filter(|entry| entry.head.header().is_seal());
    for payer in seals.map(CutEntry::payer).filter(|payer| !payer.is_light()) {
        let cut = step.state().cut();
        let mut digest = *cut.get_head_digest(payer);
        let chain = recent.iter_from(payer, 0).rev().take(MAX_LOCKED_HEADERS).take_while(|it| {
            std::mem::replace(&mut digest, it.batch.header().previous) == *it.batch.digest()
        });
        let batches = chain.map(|applied| (&applied.head, applied.batch.as_ref()));
        for rows in CertifiedRows::from_descending_chain(batches, cut.get_totals(payer)) {
            keep_rows(step, rows);
        }
    }
}

/// Keeps the valid ones of the `sealed_rows` that the ledger has sent, for the payees that never saw those batches.
pub(super) fn keep_sealed_rows(step: &mut Step, chain: &mut Chain, sealed_rows: &[CertifiedRows]) {
    for rows in sealed_rows.iter().filter(|rows| rows.verify(&mut chain.verifier)) {
        keep_rows(step, rows.clone());
    }
}

/// The history of format version 8 has no entry for `rows`.
fn keep_rows(step: &mut Step, rows: CertifiedRows) {
    if step.is_version_9_active() {
        step.record(HistoryRecord::AppendHistory(HistoryBody::CertifiedRows(rows.into())));
    }
}

/// Keeps what a payee may need to complete its receipts: the rows of the `applied` batches that the member has
/// forgotten, and the heads below a payer's new head or seal of those and of the batches that a seal executed.
pub(crate) fn keep_ancestor_heads(step: &mut Step, applied: &[AppliedBatch]) {
    for AppliedBatch { head, batch } in applied.iter().filter(|it| it.head.header().has_payments())
    {
        let (state, payer) = (step.state(), head.header().payer);
        let is_forgotten =
            payer == step.member && state.recovery().is_some() && state.sum_uncovered(Outgoing) > 0;
        let last_index = state.cut().get_head(payer).map_or(0, |last| get_certified_index(last));
        if is_forgotten && let Some(rows) = CertifiedRows::new(head.clone(), batch) {
            keep_rows(step, rows);
        }
        if head.header().index == last_index {
            continue;
        }
        if is_forgotten {
            step.record(HistoryRecord::AppendHistory(HistoryBody::ForgottenHead(head.clone())));
        }
        if head.is_from_ledger() && head.has_descendants() {
            step.record(HistoryRecord::AppendHistory(HistoryBody::Seal(head.clone())));
        }
    }
}

pub(crate) fn keep_headers(step: &mut Step, headers: Vec<SignedHeader>) {
    let (released, member_count) =
        (step.state().released_headers(), step.membership.registry.account_count());
    for (serial, signed) in released.list_evictions(member_count, &headers) {
        step.record(HistoryRecord::AppendHistory(HistoryBody::EvictedHeader(serial, signed)));
    }
    if !headers.is_empty() {
        step.record(ChainRecord::KeepReleasedHeaders(headers));
    }
}

/// Keeps the stored remittances that merging `entries` is about to drop, with their locked payments.
///
/// The history is permanent, so it takes only valid remittances, and only of locks whose amounts the entry has paid.
/// Any other lock is not below the entry: it either stays locked with its remittances, or is void.
fn keep_stored_remittances(step: &mut Step, entries: &[CutEntry]) {
    for entry in entries {
        let (locks, mut has_receipt) =
            (step.state().get_locked_chain(entry.payer()).batches.clone(), false);
        let total = step.state().cut().get_totals(entry.payer()).get(step.member);
        let mut paid_amount = entry.totals.get(step.member).saturating_sub(total);
        for lock in &locks {
            let mut amounts = lock.payments().iter_payee(step.member).map(|row| row.amount);
            let Some(rest) = amounts.try_fold(paid_amount, u64::checked_sub) else { break };
            paid_amount = rest;
            let key = (lock.header().payer, lock.header().index);
            if let Some(proof) = step.state().stored_remittances().get(&key)
                && let Some(payments) = create_payment_proof(step, lock)
                && payments.matches_remittances(lock.header(), step.member, proof)
            {
                let (header, remittances) = (lock.header().clone(), proof.clone());
                let receipt = Box::new(UncertifiedReceipt { header, payments, remittances });
                step.record(HistoryRecord::AppendHistory(HistoryBody::UncertifiedReceipt(receipt)));
                has_receipt = true;
            }
        }
        // The certificate that turns up later may be that of a descendant.
        if has_receipt && locks.len() > 1 {
            let headers = locks.iter().map(|lock| lock.signed().clone()).collect();
            step.record(HistoryRecord::AppendHistory(HistoryBody::LockedChain(headers)));
        }
    }
}

/// Keeps the member's own head among `entries`, if it has no payments but may certify forgotten ones below it.
fn keep_forgotten_descendant(step: &mut Step, entries: &[CutEntry]) {
    let state = step.state();
    if let Some(CutEntry { head, .. }) = entries.iter().find(|entry| entry.payer() == step.member)
        && state.recovery().is_some()
        && !head.header().has_payments()
        && !head.header().is_seal()
        && head.header().outflow > state.cut().get_outflow(step.member)
    {
        step.record(HistoryRecord::AppendHistory(HistoryBody::ForgottenHead(head.clone())));
    }
}

fn create_payment_proof(step: &Step, lock: &Batch) -> Option<PaymentProof> {
    // This derives the totals of a lock from a snapshot.
    step.state().get_locked_tip(lock.header().payer);
    PaymentProof::from_batch(lock, step.member)
}
