//! Fetches the details of saved payments from the other party to them.
//!
//! A payee asks after it merged a cut or missed a remittance. A payer asks after it lost its disks,
//! to get its payment ids back. Receipts verify themselves, and the certified totals show whether
//! any is missing, so a counterparty can withhold its own payments' details and nothing more.

use std::collections::BTreeMap;
use std::io;

use kupari_types::{MemberId, MemberSet, Receipt};

use super::Committed;
use super::context::Context;
use super::fetch_queue::FetchReason;
use super::invalid::InvalidData;
use super::page_check::VerifiedPage;
use crate::api::{Failure, MissingRange};
use crate::history::query::read_receipts;
use crate::message::Direction::{self, Incoming, Outgoing};
use crate::message::{PeerMessage, ReceiptPage, ReceiptQuery};
use crate::state::Record;

/// A remittance that is merely slower than its certificate arrives within this time.
const FIRST_QUERY_DELAY_MS: u64 = 100;
/// The delay after an answer that had nothing new. It doubles up to `QUERY_TIMEOUT_MS`.
const EMPTY_PAGE_DELAY_MS: u64 = 100;
const QUERY_TIMEOUT_MS: u64 = 3_000;
/// The queries that may be active at once. It bounds the memory of the pages that wait for their
/// turn, and keeps that wait below `QUERY_TIMEOUT_MS`.
const MAX_ACTIVE_QUERIES: usize = 64;
/// How long an unanswered query counts as active, so that silent peers do not hold up the others.
const ACTIVE_QUERY_MS: u64 = 500;

struct Fetch {
    /// The counterparty has no receipt between the coverage and this sequence number.
    scanned_sequence: u64,
    /// When a page last raised `scanned_sequence`.
    scanned_ms: u64,
    /// For outgoing payments: the end of the part of the chain that the member has lost.
    lost_until_sequence: u64,
    outstanding: Option<ReceiptQuery>,
    /// When the next query is due, or the outstanding one is repeated.
    query_ms: u64,
    /// Until when the outstanding query counts toward `MAX_ACTIVE_QUERIES`.
    active_until_ms: u64,
    empty_page_count: u32,
    /// The position at which the fetch last made progress, and when.
    progress: (u64, u64),
}

#[derive(Default)]
pub(super) struct Backfill {
    fetches: BTreeMap<(Direction, MemberId), Fetch>,
    /// The member's head index when its outgoing coverage was last compared with the cut.
    checked_index: Option<u64>,
    /// Payers that were asked for the details in a hole of their feed.
    hole_queries: MemberSet,
    next_hole_scan_ms: u64,
}

impl Backfill {
    /// Keeps fetching from `payer` until its feed is complete. Returns since when that has stalled.
    pub fn require_incoming(&mut self, context: &mut Context, payer: MemberId) -> u64 {
        let covered_sequence = context.state().get_coverage(Incoming, payer).next_sequence;
        let fetch = self.get_fetch(context, Incoming, payer);
        let position = fetch.scanned_sequence.max(covered_sequence);
        if position > fetch.progress.0 {
            fetch.progress = (position, context.now_ms());
        }
        fetch.progress.1
    }

    /// Returns when the pages of `payer` last advanced, unless they have passed `sequence`.
    pub fn get_approach_ms(&self, payer: MemberId, sequence: u64) -> Option<u64> {
        let fetch = self.fetches.get(&(Incoming, payer))?;
        (fetch.scanned_sequence <= sequence).then_some(fetch.scanned_ms)
    }

    fn get_fetch(
        &mut self,
        context: &mut Context,
        direction: Direction,
        peer: MemberId,
    ) -> &mut Fetch {
        self.fetches.entry((direction, peer)).or_insert_with(|| Fetch {
            scanned_sequence: 0,
            scanned_ms: 0,
            lost_until_sequence: context.state().cut().get_next_sequence(context.member),
            outstanding: None,
            query_ms: context.schedule(FIRST_QUERY_DELAY_MS),
            active_until_ms: 0,
            empty_page_count: 0,
            progress: (0, context.now_ms()),
        })
    }

    /// Makes the queries to `peer` due, but behind the older ones: peers that keep reconnecting
    /// could otherwise occupy all of `MAX_ACTIVE_QUERIES`.
    pub fn handle_connected(&mut self, context: &Context, peer: MemberId) {
        for direction in [Incoming, Outgoing] {
            let fetch = self.fetches.entry((direction, peer));
            fetch.and_modify(|fetch| fetch.query_ms = fetch.query_ms.min(context.now_ms()));
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.find_lost_payments(context);
        let state = context.state();
        self.fetches
            .retain(|&(direction, peer), _| state.get_uncovered_amount(direction, peer) > 0);
        self.send_queries(context);
        if context.poll_deadline(self.next_hole_scan_ms) {
            self.next_hole_scan_ms = context.schedule(context.tuning.details_timeout_ms / 4);
            self.hole_queries = MemberSet::default();
            context.committee.members().for_each(|payer| self.query_hole(context, payer));
        }
    }

    /// Sends the queries that have been due for longest, up to `MAX_ACTIVE_QUERIES`.
    fn send_queries(&mut self, context: &mut Context) {
        let (mut due, mut active_count) = (Vec::new(), 0);
        for (&key, fetch) in &mut self.fetches {
            if context.poll_deadline(fetch.query_ms) {
                due.push((key, fetch));
            } else if !context.poll_deadline(fetch.active_until_ms) {
                active_count += 1;
            }
        }
        due.sort_by_key(|(_, fetch)| fetch.query_ms);
        due.truncate(MAX_ACTIVE_QUERIES.saturating_sub(active_count));
        for ((direction, peer), fetch) in due {
            let covered_sequence = context.state().get_coverage(direction, peer).next_sequence;
            let from_sequence = fetch.scanned_sequence.max(covered_sequence);
            let query = *fetch.outstanding.insert(ReceiptQuery { direction, from_sequence });
            fetch.query_ms = context.schedule(QUERY_TIMEOUT_MS);
            fetch.active_until_ms = context.schedule(ACTIVE_QUERY_MS);
            context.send(peer, PeerMessage::ReceiptQuery(query));
        }
    }

    /// Starts a fetch for each payee that the member's chain pays more than its history shows.
    fn find_lost_payments(&mut self, context: &mut Context) {
        let index = Some(context.state().cut().get_index(context.member));
        if context.state().recovery().is_some()
            || std::mem::replace(&mut self.checked_index, index) == index
        {
            return;
        }
        for payee in context.committee.members() {
            if context.state().get_uncovered_amount(Outgoing, payee) > 0 {
                self.get_fetch(context, Outgoing, payee);
            }
        }
        // The ledger sees only the sum of the withdrawals.
        let ledger = context.committee.ledger_payee();
        if context.state().get_uncovered_amount(Outgoing, ledger) > 0 {
            finish_outgoing(
                context,
                ledger,
                context.state().cut().get_next_sequence(context.member),
            );
        }
    }

    fn query_hole(&mut self, context: &mut Context, payer: MemberId) {
        if let Some((from_sequence, _)) = context.state().get_coverage(Incoming, payer).hole {
            self.hole_queries.insert(payer);
            let query = ReceiptQuery { direction: Incoming, from_sequence };
            context.send(payer, PeerMessage::ReceiptQuery(query));
        }
    }

    /// Returns whether an arriving page is of use. If so, its query stays active while it waits.
    pub fn admit_page(&mut self, context: &Context, peer: MemberId, query: ReceiptQuery) -> bool {
        if let Some(fetch) = self.fetches.get_mut(&(query.direction, peer))
            && fetch.outstanding == Some(query)
        {
            fetch.active_until_ms = fetch.query_ms;
        }
        self.is_expected(context, peer, query)
    }

    /// Returns whether a page that answers `query` from `peer` is of use.
    pub fn is_expected(&self, context: &Context, peer: MemberId, query: ReceiptQuery) -> bool {
        let hole = context.state().get_coverage(Incoming, peer).hole;
        self.fetches.get(&(query.direction, peer)).is_some_and(|it| it.outstanding == Some(query))
            || self.hole_queries.contains(peer)
                && query.direction == Incoming
                && hole.is_some_and(|(start, _)| start == query.from_sequence)
    }

    pub fn handle_page(
        &mut self,
        context: &mut Context,
        peer: MemberId,
        page: VerifiedPage,
    ) -> Result<(), InvalidData> {
        let mut page = page.into_page();
        if !self.is_expected(context, peer, page.query) {
            return Ok(());
        }
        trim_page(context, peer, &mut page)?;
        let ReceiptPage { query, receipts, next_sequence } = page;
        let fetch = self.fetches.get_mut(&(query.direction, peer));
        let Some(fetch) = fetch.filter(|fetch| fetch.outstanding == Some(query)) else {
            self.fill_hole(context, peer, receipts, next_sequence);
            return Ok(());
        };
        for receipt in receipts {
            let state = context.state();
            let covered_sequence = state.get_coverage(query.direction, peer).next_sequence;
            if receipt.certified.header.first_sequence >= covered_sequence
                && receipt.compute_amount()
                    <= state.get_uncovered_amount(query.direction, peer).into()
            {
                context.record(Record::Deliver(receipt));
            }
        }
        (fetch.outstanding, fetch.active_until_ms) = (None, 0);
        if next_sequence > fetch.scanned_sequence {
            (fetch.scanned_sequence, fetch.scanned_ms) = (next_sequence, context.now_ms());
        }
        fetch.query_ms = if next_sequence > query.from_sequence {
            fetch.empty_page_count = 0;
            context.now_ms()
        } else {
            fetch.empty_page_count = (fetch.empty_page_count + 1).min(8);
            context
                .schedule(QUERY_TIMEOUT_MS.min(EMPTY_PAGE_DELAY_MS << (fetch.empty_page_count - 1)))
        };
        let is_complete = context.state().get_uncovered_amount(query.direction, peer) == 0;
        if query.direction == Outgoing
            && (is_complete || next_sequence >= fetch.lost_until_sequence)
        {
            finish_outgoing(context, peer, fetch.lost_until_sequence);
            self.fetches.remove(&(Outgoing, peer));
        }
        Ok(())
    }

    fn fill_hole(
        &mut self,
        context: &mut Context,
        payer: MemberId,
        mut receipts: Vec<Receipt>,
        next_sequence: u64,
    ) {
        let hole = context.state().get_coverage(Incoming, payer).hole;
        let Some((start, end)) = hole.filter(|&(start, _)| next_sequence > start) else { return };
        receipts.retain(|receipt| {
            receipt.remittances.is_some()
                && (start..end).contains(&receipt.certified.header.first_sequence)
        });
        context.record_lazily(Record::DeliverLate { payer, receipts, next_sequence });
        self.query_hole(context, payer);
    }
}

/// Checks that `page` is about the right pair, and trims it to the part that the cut covers.
fn trim_page(
    context: &mut Context,
    peer: MemberId,
    page: &mut ReceiptPage,
) -> Result<(), InvalidData> {
    let [payer, payee] = context.state().get_pair(page.query.direction, peer);
    if page.receipts.iter().any(|receipt| [receipt.payer(), receipt.payee] != [payer, payee]) {
        return Err(InvalidData("receipt of another pair of members"));
    }
    let cut = context.state().cut();
    page.next_sequence = page.next_sequence.min(cut.get_next_sequence(payer));
    let (head_index, get_index) = (cut.get_index(payer), |it: &Receipt| it.certified.header.index);
    if let Some(later) = page.receipts.extract_if(.., |it| get_index(it) > head_index).last() {
        context.fetch_queue.push(peer, FetchReason::Heads(vec![(payer, get_index(&later))]));
    }
    Ok(())
}

/// Ends the recovery of the payments to `payee`. If some of them remain without an id, a queued
/// payment may be one of them, and is refused rather than paid a second time.
fn finish_outgoing(context: &mut Context, payee: MemberId, end_sequence: u64) {
    let amount = context.state().get_uncovered_amount(Outgoing, payee);
    if amount > 0 {
        let coverage = context.state().get_coverage(Outgoing, payee);
        let last_sequence = end_sequence.max(coverage.next_sequence) - 1;
        let first_sequence = coverage.get_first_unaccounted_sequence();
        let range = MissingRange { counterparty: payee, first_sequence, last_sequence, amount };
        context.record(Record::ReportMissing(Outgoing, range));
    }
    let state = context.state();
    let queue = state.outbox().queue().iter();
    let suspects = queue
        .filter(|(_, it)| it.request.payee == payee && state.is_possible_duplicate(&it.request));
    for queue_index in suspects.map(|(&queue_index, _)| queue_index).collect::<Vec<_>>() {
        context.record(Record::Fail(queue_index, Failure::PossibleDuplicate));
    }
    context.is_queue_unblocked = true;
    context.wake_at(0);
}

/// Answers `peer` from the committed history.
pub(super) fn create_receipt_page(
    committed: &mut Committed<'_>,
    peer: MemberId,
    query: ReceiptQuery,
) -> io::Result<ReceiptPage> {
    let direction = match query.direction {
        Incoming => Outgoing,
        Outgoing => Incoming,
    };
    let state = committed.state;
    let pair = state.get_pair(direction, peer);
    let (receipts, page_end) = read_receipts(committed.history, pair, query.from_sequence)?;
    // The member may still be fetching these very payments itself.
    let known_end = match state.get_uncovered_amount(direction, peer) {
        0 => state.cut().get_next_sequence(pair[0]),
        _ => state.get_coverage(direction, peer).next_sequence,
    };
    let next_sequence = page_end.unwrap_or(u64::MAX).min(known_end);
    Ok(ReceiptPage { query, receipts, next_sequence })
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn reconnecting_peers_do_not_starve_a_query() {
        let mut context = Context::from_test_network(&TestNetwork::new(MAX_ACTIVE_QUERIES + 2, 0));
        let (mut backfill, payers) =
            (Backfill::default(), Vec::from_iter(context.committee.members()));
        let [_, reconnecting_payers @ .., last_payer] = &payers[..] else { unreachable!() };
        for &payer in &payers[1..] {
            backfill.require_incoming(&mut context, payer);
        }
        for is_expected in [false, true] {
            context.now.monotonic_ms += FIRST_QUERY_DELAY_MS;
            reconnecting_payers.iter().for_each(|&it| backfill.handle_connected(&context, it));
            backfill.send_queries(&mut context);
            let is_queried = backfill.fetches[&(Incoming, *last_payer)].outstanding.is_some();
            assert_eq!(is_queried, is_expected);
        }
    }
}
