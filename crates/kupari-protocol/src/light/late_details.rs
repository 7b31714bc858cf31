//! Fetches the ids and texts of incoming payments that the feed has reported as a sum, if one party is a light account.
//!
//! A source may return at any time, so each such payer is asked again with a growing delay. The details get events
//! that credit nothing. A hole closes only as far as consecutive totals show that no receipt is missing.

use std::collections::BTreeMap;
use std::io;

use kupari_types::{AccountId, Receipt};

use super::homes::HOME_COUNT;
use super::message::EncryptedPage;
use super::receiver::{create_receipt_query, send_query};
use super::uplink::Uplink;
use super::upload::decrypt_receipts;
use crate::chain::Chain;
use crate::feed::record::FeedRecord;
use crate::history::catch_damage;
use crate::history::query::{find_total_before, select_new_details};
use crate::message::Direction::Incoming;
use crate::state::Committed;
use crate::step::Step;

const SCAN_INTERVAL_MS: u64 = 1_000;
/// Doubles after every [`HOME_COUNT`] attempts, up to [`MAX_BACKOFF_EXPONENT`] times.
const RETRY_DELAY_MS: u64 = 2_000;
const MAX_BACKOFF_EXPONENT: usize = 8;
/// A light node tries another gateway after about this many retries, because its gateway may drop them.
const GATEWAY_ATTEMPT_COUNT: usize = 3;
const MAX_QUERIES_PER_SCAN: usize = 16;

/// The reading of one payer's hole from one source.
#[derive(Default)]
struct Pass {
    attempt_count: usize,
    due_ms: u64,
    /// The source and the `from_sequence` of the outstanding query.
    query: Option<(AccountId, u64)>,
    /// Where the next query continues the pass, if it has not ended.
    next_sequence: Option<u64>,
}

#[derive(Default)]
pub(super) struct LateDetails {
    passes: BTreeMap<AccountId, Pass>,
    /// By payer, verified receipts that wait until the history has every earlier record of details.
    pages: BTreeMap<AccountId, Vec<Receipt>>,
    next_scan_ms: u64,
}

impl LateDetails {
    pub fn handle_page(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        source: AccountId,
        page: &EncryptedPage,
    ) {
        let (payer, from_sequence) = (page.payer, page.from_sequence);
        let Some(pass) = self.passes.get_mut(&payer) else { return };
        let query = pass.query.take_if(|query| *query == (source, from_sequence));
        let Some((_, hole_end)) = query.and(step.state().get_coverage(Incoming, payer).hole) else {
            return;
        };
        let (mut receipts, mut next_sequence) = (Vec::new(), from_sequence);
        for receipt in decrypt_receipts(step, payer, page.receipts.clone()) {
            let sequences = receipt.get_sequences();
            if [receipt.payer(), receipt.payee] != [payer, step.member]
                || sequences.end <= next_sequence
                || sequences.start >= hole_end
                || receipt.verify(&mut chain.verifier).is_err()
            {
                break;
            }
            next_sequence = sequences.end;
            receipts.extend(receipt.remittances.is_some().then_some(receipt));
        }
        // A member's history is scanned in pages, some of which have nothing for this payee.
        if page.receipts.is_empty() && !payer.is_light() {
            next_sequence = page.next_sequence;
        }
        if from_sequence < next_sequence && next_sequence < hole_end {
            (pass.next_sequence, pass.due_ms) = (Some(next_sequence), 0);
        }
        self.pages.extend((!receipts.is_empty()).then_some((payer, receipts)));
    }

    /// `uplink` is that of a light node.
    pub fn advance(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
        uplink: Option<&mut Uplink>,
    ) -> io::Result<()> {
        while let Some(entry) = self.pages.first_entry()
            && step.state().import_count() == committed.state.import_count()
            && let [hole, committed_hole] = [step.state(), committed.state]
                .map(|it| it.get_coverage(Incoming, *entry.key()).hole)
            && hole == committed_hole
        {
            let (payer, receipts) = entry.remove_entry();
            // The next pass repeats a page that fails.
            _ = catch_damage(record_details(step, committed, payer, receipts))?;
        }
        // Without a hole, nothing wakes the node for a scan.
        if step.now_ms() >= self.next_scan_ms
            && uplink.as_ref().is_none_or(|it| it.gateway().is_some())
        {
            self.next_scan_ms = step.now_ms() + SCAN_INTERVAL_MS;
            self.send_queries(step, uplink);
        }
        if let Some(due_ms) = self.passes.values().map(|pass| pass.due_ms).min() {
            step.wake_at(due_ms.max(self.next_scan_ms).max(step.now_ms() + 1));
        }
        Ok(())
    }

    fn send_queries(&mut self, step: &mut Step, uplink: Option<&mut Uplink>) {
        let (state, now_ms) = (step.state(), step.now_ms());
        let payers = state.feed.gaps.keys().filter_map(|&(direction, payer)| {
            (direction == Incoming && (payer.is_light() || step.member.is_light())).then_some(payer)
        });
        let holes = BTreeMap::from_iter(
            payers.filter_map(|it| Some((it, state.get_coverage(Incoming, it).hole?.0))),
        );
        self.passes.retain(|payer, _| holes.contains_key(payer));
        holes.keys().for_each(|&payer| _ = self.passes.entry(payer).or_default());
        let mut due = Vec::from_iter(self.passes.iter_mut().filter(|it| it.1.due_ms <= now_ms));
        due.sort_by_key(|(_, pass)| pass.due_ms);
        let mut min_link_ms = u64::MAX;
        for (&payer, pass) in due.into_iter().take(MAX_QUERIES_PER_SCAN) {
            let is_retry = pass.next_sequence.is_none();
            pass.attempt_count += usize::from(is_retry);
            let from_sequence = pass.next_sequence.take().unwrap_or(0).max(holes[&payer]);
            let query = create_receipt_query(step, payer, pass.attempt_count - 1, from_sequence);
            let exponent = (pass.attempt_count / HOME_COUNT).min(MAX_BACKOFF_EXPONENT);
            pass.due_ms = now_ms + (RETRY_DELAY_MS << exponent);
            pass.query = Some((query.source, from_sequence));
            send_query(step, uplink.as_deref(), query);
            if is_retry && pass.attempt_count > GATEWAY_ATTEMPT_COUNT {
                let retry_ms = GATEWAY_ATTEMPT_COUNT as u64 * (RETRY_DELAY_MS << exponent);
                min_link_ms = min_link_ms.min(retry_ms);
            }
        }
        if let Some(uplink) = uplink.filter(|it| now_ms - it.connected_ms() >= min_link_ms) {
            uplink.change_gateway(step);
        }
    }
}

/// Records the details in the verified `receipts` of `payer` that the history lacks, and narrows the hole.
fn record_details(
    step: &mut Step,
    committed: &mut Committed<'_>,
    payer: AccountId,
    receipts: Vec<Receipt>,
) -> io::Result<()> {
    let hole = step.state().get_coverage(Incoming, payer).hole;
    let Some(((start, end), gap)) = hole.zip(step.state().get_gap(Incoming, payer)) else {
        return Ok(());
    };
    let (mut total, mut next_sequence) =
        (find_total_before(committed.history, payer, start)?, start);
    let mut new_receipts = Vec::new();
    for receipt in receipts {
        if let Some(total_before) = receipt.get_total_before().filter(|&before| before <= total) {
            total = total.max(total_before.saturating_add(receipt.compute_amount() as u64));
            next_sequence = next_sequence.max(receipt.get_sequences().end);
        }
        new_receipts.extend(select_new_details(committed.history, receipt, start..end)?);
    }
    new_receipts.into_iter().for_each(|receipt| step.record(FeedRecord::ImportDetails(receipt)));
    let next_sequence = if total >= gap.total { end } else { next_sequence };
    if next_sequence > start {
        step.record(FeedRecord::DeliverLate { payer, receipts: Vec::new(), next_sequence });
    }
    Ok(())
}
