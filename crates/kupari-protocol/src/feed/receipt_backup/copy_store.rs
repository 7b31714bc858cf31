//! Stores other payers' encrypted receipts and segments in the history, within a quota, and returns them.

use std::collections::VecDeque;
use std::io;

use kupari_types::ledger::AccountStatus;
use kupari_types::{AccountId, FairShare, Membership, ShareLimits};

use super::invoice_lists::INVOICE_LIST_PAYEE;
use super::segment::SEGMENT_BYTES;
use super::{QUEUE_PAYEE, get_copy_count};
use crate::chain::pacemaker::Pacemaker;
use crate::feed::record::FeedRecord;
use crate::history::ReceiptCopy;
use crate::history::receipt_copies::read_copies;
use crate::message::{CopyPage, EncryptedSegment, FeedMessage, MAX_COPY_COUNT};
use crate::payments::failure_backup::iter_successors;
use crate::state::{Committed, MemberState};
use crate::step::Step;

/// A copy counts as at least this size, which bounds their number. A receipt is larger.
const MIN_COPY_BYTES: usize = 256;
/// The other members together accept this multiple of the copies that a payer may send. The margin is for those
/// that are dishonest or offline, and for the surplus copies after a timeout.
const CAPACITY_FACTOR: u64 = 3;
/// An answer ends with the page at which it reaches this size.
const ANSWER_BYTES: usize = 1 << 20;
/// The number of successors that store all saved batches of a payer.
const SEGMENT_HOLDER_COUNT: usize = 3;
/// A segment costs at least this fraction of a quota, which bounds their number. A payer sends 86,400 small ones a day.
const MAX_DAILY_SEGMENT_COUNT: u64 = 1 << 18;
/// Exceeds the interval between bundles, so that a segment needs no sync of its own under load.
const SEGMENT_SYNC_DELAY_MS: u64 = 1_000;
/// In copies. Each costs a history entry and an index key, however small it is.
const STORE_LIMITS: ShareLimits = ShareLimits {
    reserved_per_second: 4_000,
    reserved_burst: MAX_COPY_COUNT as u64,
    spare_per_second: 4_000,
};

/// Returns what `copies` cost of a quota.
pub(super) fn count_quota_bytes(copies: &[ReceiptCopy]) -> usize {
    copies.iter().map(|copy| copy.ciphertext.len().max(MIN_COPY_BYTES)).sum()
}

/// Returns what each of `member_count` members accepts from a payer that sends `copy_count` copies of `payer_quota_bytes`.
fn compute_holder_quota(payer_quota_bytes: u64, copy_count: usize, member_count: usize) -> u64 {
    let holder_count = member_count.saturating_sub(1).max(1);
    CAPACITY_FACTOR * payer_quota_bytes * copy_count.max(1) as u64 / holder_count as u64
}

pub(crate) struct CopyStore {
    stored_counts: FairShare,
    /// The `store_count` that must be committed first, the payer and its nonce.
    pending_acks: VecDeque<(u64, AccountId, u64)>,
}

impl CopyStore {
    pub fn new(step: &Step) -> Self {
        let stored_counts = FairShare::new(STORE_LIMITS, step.membership.registry.account_count());
        Self { stored_counts, pending_acks: VecDeque::new() }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.stored_counts.add_accounts(account_count);
    }

    /// Refuses the request if `payer` has used up its quota or its rate. The payer then turns to other members.
    pub fn store_copies(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        payer: AccountId,
        nonce: u64,
        mut copies: Vec<ReceiptCopy>,
    ) {
        let (quotas, now_ms) =
            (&step.state().receipt_copies().payer_quotas, step.get_timestamp_ms());
        let mut quota = quotas.get(&payer).copied().unwrap_or_default();
        let is_valid = |it: &ReceiptCopy| {
            [QUEUE_PAYEE, INVOICE_LIST_PAYEE].contains(&it.payee)
                || it.payee != payer && step.membership.registry.is_payee(it.payee)
        };
        if !step.is_version_9_active()
            || step.is_backlogged()
            || copies.is_empty()
            || !copies.iter().all(is_valid)
        {
            return;
        } else if !quota.has_share(now_ms, 0)
            || !self.stored_counts.try_acquire(step.now_ms(), payer, copies.len() as u64)
        {
            return step.send(payer, FeedMessage::ReceiptCopiesRefusal(nonce));
        }
        // A segment has these lists, and a later entry under the same index key would hide its other ones.
        let segment_end = step.state().receipt_copies().segment_ends.get(&payer).map(|it| it.0);
        copies.retain(|it| it.payee != INVOICE_LIST_PAYEE || Some(it.next_sequence) > segment_end);
        let member_count = step.membership.committee.member_count();
        let quota_bytes = compute_holder_quota(
            step.tuning.receipt_quota_bytes,
            get_copy_count(step),
            member_count,
        );
        quota.charge_bytes(now_ms, count_quota_bytes(&copies), quota_bytes);
        let delay_ms = pacemaker.get_shared_sync_delay_ms(step.now_ms());
        step.record_within(FeedRecord::StoreReceiptCopies { payer, copies, quota }, delay_ms);
        self.pending_acks.push_back((step.state().receipt_copies().store_count, payer, nonce));
    }

    /// Stores `segment` if it continues the copy of the batches of `payer`, and answers with the end of that copy.
    ///
    /// A copy only grows, and never beyond the payer's chain. So a thief of its key neither replaces a segment, nor
    /// keeps the batches after the freeze out. The answer need not be durable: a new leader has new links, on which the payer asks again.
    pub fn append_segment(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        payer: AccountId,
        segment: Option<EncryptedSegment>,
    ) {
        // Without an answer the payer sends no further segment, which an overloaded link needs.
        if !step.is_version_9_active() || pacemaker.is_overloaded() {
            return;
        }
        let (state, now_ms) = (step.state(), step.get_timestamp_ms());
        let (mut end_sequence, mut quota) =
            state.receipt_copies().segment_ends.get(&payer).copied().unwrap_or_default();
        if let Some(EncryptedSegment { first_sequence, next_sequence, ciphertext, invoice_lists }) =
            segment
            && first_sequence == end_sequence
            && first_sequence < next_sequence
            && next_sequence <= state.cut().get_next_sequence(payer)
            && state.ledger().get_account(payer).status != AccountStatus::Closed
            && iter_segment_holders(&step.membership, payer).any(|holder| holder == step.member)
            && quota.has_share(now_ms, 0)
            && !step.is_backlogged()
            && self.stored_counts.try_acquire(step.now_ms(), payer, 2)
        {
            let parts = [(payer, ciphertext)]
                .into_iter()
                .chain(invoice_lists.map(|it| (INVOICE_LIST_PAYEE, it)));
            let copies = Vec::from_iter(parts.map(|(payee, ciphertext)| ReceiptCopy {
                payee,
                next_sequence,
                ciphertext,
            }));
            let quota_bytes = step.tuning.receipt_quota_bytes;
            let min_bytes = (quota_bytes / MAX_DAILY_SEGMENT_COUNT) as usize;
            quota.charge_bytes(now_ms, count_quota_bytes(&copies).max(min_bytes), quota_bytes);
            let record = FeedRecord::AppendSegment { payer, copies, quota };
            let is_sync_due = pacemaker.get_shared_sync_delay_ms(step.now_ms()) > 0;
            let delay_ms = if is_sync_due { SEGMENT_SYNC_DELAY_MS } else { 0 };
            step.record_by(record.into(), step.now_ms() + delay_ms);
            end_sequence = next_sequence;
        }
        step.send(payer, FeedMessage::SegmentAck(end_sequence));
    }

    pub fn advance(&mut self, step: &mut Step, committed: &MemberState) {
        let store_count = committed.receipt_copies().store_count;
        while let Some((_, payer, nonce)) = self.pending_acks.pop_front_if(|it| it.0 <= store_count)
        {
            step.send(payer, FeedMessage::ReceiptCopiesAck(nonce));
        }
    }
}

/// Iterates over the members that store the segments of `payer`.
pub(super) fn iter_segment_holders(
    membership: &Membership,
    payer: AccountId,
) -> impl Iterator<Item = AccountId> {
    iter_successors(membership, payer).take(SEGMENT_HOLDER_COUNT)
}

/// Answers the `query` of `payer`. Its payees share the answer's size, and each page has a whole copy.
pub(crate) fn create_copy_pages(
    working: &MemberState,
    committed: &mut Committed<'_>,
    payer: AccountId,
    query: &[(AccountId, u64)],
) -> io::Result<Vec<CopyPage>> {
    let stored = committed.state.receipt_copies();
    let page_bytes = ANSWER_BYTES / query.len().max(1);
    let (mut pages, mut byte_count) = (Vec::new(), 0);
    for &(payee, from_sequence) in query {
        // The payer expands a page of segments to receipts in one step.
        let page_bytes = if payee == payer { SEGMENT_BYTES } else { page_bytes };
        let is_segment_part = payee == payer || payee == INVOICE_LIST_PAYEE;
        // A page would omit a segment that this member has acknowledged. The payer asks again.
        if is_segment_part
            && stored.segment_ends.get(&payer) != working.receipt_copies().segment_ends.get(&payer)
        {
            continue;
        }
        let has_copies = is_segment_part && stored.segment_ends.contains_key(&payer)
            || payee != payer && stored.payer_quotas.contains_key(&payer);
        let limits = [page_bytes, (page_bytes / MIN_COPY_BYTES).clamp(1, MAX_COPY_COUNT)];
        let copies = match has_copies {
            true => read_copies(committed.history, [payer, payee], from_sequence, limits)?,
            false => Vec::new(),
        };
        byte_count += count_quota_bytes(&copies);
        pages.push(CopyPage { payee, from_sequence, copies });
        if byte_count >= ANSWER_BYTES {
            break;
        }
    }
    Ok(pages)
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Cut, MAX_SKIPPED_SEQUENCES};

    use super::*;
    use crate::Tuning;
    use crate::chain::Chain;
    use crate::chain::apply::apply_certified;

    #[test]
    fn flood_of_empty_copies_is_stored_at_a_fixed_rate_and_displaces_no_other_payer() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        step.activate_version_9();
        let (mut store, pacemaker) = (CopyStore::new(&step), Pacemaker::new(&step.tuning, 4));
        let [flooder, honest_payer] = [AccountId(1), AccountId(2)];
        let copy = ReceiptCopy { payee: AccountId(3), next_sequence: 1, ciphertext: "".into() };
        for nonce in 0..100 {
            step.now.monotonic_ms += 10;
            for (payer, count) in [(flooder, MAX_COPY_COUNT), (honest_payer, 1)] {
                store.store_copies(&mut step, &pacemaker, payer, nonce, vec![copy.clone(); count]);
            }
        }
        let count_stored = |payer| store.pending_acks.iter().filter(|it| it.1 == payer).count();
        assert_eq!(count_stored(honest_payer), 100);
        assert!(count_stored(flooder) <= 12, "{}", count_stored(flooder));
    }

    #[test]
    fn flood_of_empty_segments_is_limited_in_rate_and_in_number() {
        let (network, payer) = (TestNetwork::new(4, 0), AccountId(3));
        let (mut step, mut cut) =
            (Step::from_test_network(&network), Cut::new(&network.membership));
        step.activate_version_9();
        network.pay(&mut cut, payer, &[]);
        let skip =
            network.sign_batch(cut.create_skip_header(payer, MAX_SKIPPED_SEQUENCES, [1; 16]));
        cut.apply_batch(&skip, network.certify(&skip, &[payer]));
        let (chain, entries) = (&mut Chain::from_test_step(&step), cut.get_entry(payer));
        _ = apply_certified(&mut step, chain, Vec::from_iter(entries), Vec::new()).unwrap();
        let (mut store, pacemaker) = (CopyStore::new(&step), Pacemaker::new(&step.tuning, 4));
        let get_copy = |step: &Step| {
            step.state().receipt_copies().segment_ends.get(&payer).copied().unwrap_or_default()
        };
        for index in 0..100_000 {
            step.now.monotonic_ms = index / 50;
            let (first_sequence, ciphertext) = (get_copy(&step).0, "".into());
            let next_sequence = first_sequence + 1;
            let segment =
                EncryptedSegment { first_sequence, next_sequence, ciphertext, invoice_lists: None };
            store.append_segment(&mut step, &pacemaker, payer, Some(segment));
        }
        let (stored_count, quota) = get_copy(&step);
        assert!((3_000..8_000).contains(&stored_count), "{stored_count} segments in 2 s");
        assert!(!quota.has_share(step.get_timestamp_ms(), 99), "they cost under 1% of the quota");
    }

    #[test]
    fn holders_of_300_accept_62_mib_each_and_an_hour_of_20_offline_firms_together() {
        let quota_bytes = compute_holder_quota(Tuning::default().receipt_quota_bytes, 3, 300);
        assert!(quota_bytes <= 62 << 20);
        // One payer makes all 6,000 payments/s, each with a receipt of its own, and 99 members store nothing.
        let copy_bytes = 3 * (6_000 * 20 / 300) * 3_600 * 1_024;
        assert!((299 - 99 - 20) * quota_bytes >= 2 * copy_bytes);
    }
}
