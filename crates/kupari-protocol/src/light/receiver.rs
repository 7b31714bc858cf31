//! Fetches the receipts of incoming payments of which one party is a light account.
//!
//! A member answers from its history, and a light payer's home gateways from their archives. The same queries
//! serve a live payment, an absence and a lost disk. A receipt proves the payer's total before and after it, and
//! enters the feed only if it starts at the feed's total. So a source can delay a payment, but can neither
//! omit, repeat nor reorder one.

use std::collections::BTreeMap;

use kupari_types::ledger::LightView;
use kupari_types::{AccountId, Receipt};

use super::homes::list_sources;
use super::message::{EncryptedPage, LightMessage, Query, QuerySubject};
use super::record::LightNodeRecord;
use super::uplink::Uplink;
use super::upload::decrypt_receipts;
use crate::api::MissingRange;
use crate::chain::Chain;
use crate::feed::record::FeedRecord;
use crate::message::Direction::Incoming;
use crate::step::Step;

const QUERY_TIMEOUT_MS: u64 = 1_000;
/// The delay after a useless answer, whose source may not have the certificate yet. It doubles with each.
const RETRY_DELAY_MS: u64 = 20;
const MAX_ACTIVE_QUERY_COUNT: usize = 1_024;
/// A scan visits every fetch, so the next one waits a millisecond for each this many.
const FETCHES_PER_SCAN_MS: usize = 512;
/// The queries of one fetch whose answers are still taken after their timeouts.
const MAX_LATE_QUERY_COUNT: usize = 8;
/// A light node tries another gateway after this many queries in a row without progress.
const GATEWAY_ATTEMPT_COUNT: u32 = 12;
/// How long a new notice delays a refusal for lack of funds.
const RECEIVING_MS: u64 = 2_000;

#[derive(Default)]
struct Fetch {
    /// The highest total that anybody has claimed.
    claimed_total: u64,
    /// By total, the sequence numbers below which proven payments without details add up to it.
    gap_ends: BTreeMap<u64, u64>,
    /// Where the latest page has ended, if it was the source's claim that it has nothing before.
    scanned_sequence: u64,
    /// The source and the `from_sequence` of the outstanding query.
    source: Option<(AccountId, u64)>,
    /// The same for the queries that have timed out. Under overload every answer is late.
    late_queries: Vec<(AccountId, u64)>,
    source_index: usize,
    query_ms: u64,
    /// The queries since the latest progress, and the time that they have been given.
    attempt_count: u32,
    stalled_ms: u64,
    sent_ms: u64,
}

#[derive(Default)]
pub(crate) struct Receiver {
    fetches: BTreeMap<AccountId, Fetch>,
    next_scan_ms: u64,
    earliest_scan_ms: u64,
    noticed_ms: Option<u64>,
}

fn get_feed_total(step: &Step, payer: AccountId) -> u64 {
    step.state().get_coverage(Incoming, payer).total
}

fn get_proven_total(step: &Step, payer: AccountId) -> u64 {
    step.state().cut().get_totals(payer).get(step.member)
}

impl Receiver {
    pub fn new(step: &Step) -> Self {
        let mut receiver = Self::default();
        for payer in step.state().cut().iter_payers() {
            receiver.handle_new_head(step, payer);
        }
        receiver
    }

    /// Notes that the cut's total of `payer` may have grown.
    pub fn handle_new_head(&mut self, step: &Step, payer: AccountId) {
        if payer.is_light() || step.member.is_light() {
            self.handle_notice(step, payer, get_proven_total(step, payer));
        }
    }

    pub(super) fn handle_notice(&mut self, step: &Step, payer: AccountId, total: u64) {
        let registry = &step.membership.registry;
        // An account that was opened since the latest view has no key yet. Its receipts wait for that.
        if payer == step.member
            || !registry.is_valid_id(payer)
            || !payer.is_light() && payer.index() >= step.state().account_count()
            || total <= get_feed_total(step, payer)
        {
            return;
        }
        let fetch = self.fetches.entry(payer).or_default();
        if total > fetch.claimed_total {
            fetch.claimed_total = total;
            (self.next_scan_ms, self.noticed_ms) = (0, Some(step.now_ms()));
        }
    }

    pub(super) fn handle_accepted_totals(&mut self, step: &mut Step, view: &LightView) {
        for &(payer, total, next_sequence) in &view.incoming {
            let is_certificate_accepted = (step.state().unaccepted_certificates().get(&payer))
                .is_some_and(|(certified_total, _)| *certified_total <= total);
            if total > get_proven_total(step, payer) || is_certificate_accepted {
                step.record(LightNodeRecord::RaiseTotal(payer, total, None));
            }
            self.handle_notice(step, payer, total);
            if let Some(fetch) = self.fetches.get_mut(&payer) {
                fetch.add_gap_end(total, next_sequence);
            }
        }
    }

    /// Returns the number of payers whose receipts are outstanding.
    pub fn count_fetches(&self) -> usize {
        self.fetches.len()
    }

    /// Returns whether the receipts of an account that was opened after the latest view are outstanding.
    pub(super) fn has_unknown_payer(&self, step: &Step) -> bool {
        self.fetches.last_key_value().is_some_and(|(&it, _)| !step.membership.registry.is_payer(it))
    }

    /// Returns whether a payment that was announced a moment ago has no receipt yet.
    pub(super) fn is_receiving(&self, step: &mut Step) -> bool {
        !self.fetches.is_empty()
            && self.noticed_ms.is_some_and(|time_ms| !step.poll_deadline(time_ms + RECEIVING_MS))
    }

    pub fn handle_page(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        source: AccountId,
        EncryptedPage { payer, from_sequence, receipts, next_sequence }: EncryptedPage,
    ) {
        let Some(fetch) = self.fetches.get_mut(&payer) else { return };
        let is_late = fetch.source != Some((source, from_sequence));
        let is_answered = |query: &mut _| *query == (source, from_sequence);
        if is_late && fetch.late_queries.extract_if(.., is_answered).next().is_none() {
            return;
        }
        let first_total = get_feed_total(step, payer);
        let is_empty = receipts.is_empty();
        for receipt in decrypt_receipts(step, payer, receipts) {
            if [receipt.payer(), receipt.payee] != [payer, step.member]
                || fetch.apply_receipt(step, chain, receipt).is_none()
            {
                break;
            }
        }
        let has_progress = get_feed_total(step, payer) > first_total;
        if is_late && !has_progress {
            return;
        }
        // A member's history is scanned in pages, some of which have nothing for this payee.
        let is_scanning = is_empty && !payer.is_light() && next_sequence > from_sequence;
        (fetch.source, self.next_scan_ms) = (None, 0);
        fetch.scanned_sequence = if is_scanning { next_sequence } else { 0 };
        if has_progress {
            (fetch.attempt_count, fetch.stalled_ms, fetch.query_ms) = (0, 0, 0);
        } else if is_scanning {
            (fetch.attempt_count, fetch.query_ms) = (fetch.attempt_count.saturating_sub(1), 0);
        } else {
            let delay_ms = RETRY_DELAY_MS << fetch.attempt_count.min(6);
            fetch.query_ms = step.now_ms() + delay_ms.min(QUERY_TIMEOUT_MS);
        }
    }

    /// Takes a `receipt` that a client has imported into a light node.
    pub(super) fn handle_import(&mut self, step: &mut Step, chain: &mut Chain, receipt: Receipt) {
        let payer = receipt.payer();
        self.fetches.entry(payer).or_default().apply_receipt(step, chain, receipt);
        self.next_scan_ms = 0;
    }

    /// `uplink` is that of a light node. A member asks the sources itself.
    pub fn advance(&mut self, step: &mut Step, mut uplink: Option<&mut Uplink>) {
        if self.fetches.is_empty()
            || uplink.as_ref().is_some_and(|uplink| uplink.gateway().is_none())
            || !step.poll_deadline(self.next_scan_ms.max(self.earliest_scan_ms))
        {
            return;
        }
        self.earliest_scan_ms = step.now_ms() + (self.fetches.len() / FETCHES_PER_SCAN_MS) as u64;
        self.fetches.retain(|&payer, fetch| {
            if fetch.stalled_ms >= step.tuning.details_timeout_ms {
                fetch.report_gap(step, payer);
            }
            get_feed_total(step, payer) < fetch.claimed_total
        });
        let now_ms = step.now_ms();
        let is_active = |fetch: &&Fetch| fetch.source.is_some() && now_ms < fetch.query_ms;
        let active_count = self.fetches.values().filter(is_active).count();
        let mut due = Vec::from_iter(self.fetches.iter_mut().filter(|it| it.1.query_ms <= now_ms));
        due.sort_by_key(|(_, fetch)| fetch.query_ms);
        let mut is_gateway_suspect = false;
        for (&payer, fetch) in
            due.into_iter().take(MAX_ACTIVE_QUERY_COUNT.saturating_sub(active_count))
        {
            let query = fetch.create_query(step, payer);
            send_query(step, uplink.as_deref(), query);
            is_gateway_suspect |= fetch.attempt_count.is_multiple_of(GATEWAY_ATTEMPT_COUNT);
        }
        if let Some(uplink) = uplink.as_mut().filter(|_| is_gateway_suspect) {
            uplink.change_gateway(step);
        }
        let deadlines = self.fetches.values().map(|fetch| fetch.query_ms);
        self.next_scan_ms = deadlines.filter(|&it| it > now_ms).min().unwrap_or(u64::MAX);
        step.wake_at(self.next_scan_ms);
    }
}

/// Returns the query for the receipts of `payer` that goes to its source number `source_index`.
pub(super) fn create_receipt_query(
    step: &Step,
    payer: AccountId,
    source_index: usize,
    from_sequence: u64,
) -> Query {
    let (source, node_offset) = match payer.is_light() {
        true => {
            let sources = list_sources(&step.membership, payer, step.member.index());
            sources[source_index % sources.len()]
        }
        false => (payer, 0),
    };
    let subject = QuerySubject::Receipts { payer, from_sequence };
    Query { source, node_offset, requester: step.member, subject }
}

/// `uplink` is that of a light node. A member asks the source itself.
pub(super) fn send_query(step: &mut Step, uplink: Option<&Uplink>, query: Query) {
    match uplink {
        Some(uplink) => uplink.send_message(step, LightMessage::Query(query)),
        None => step.send(query.source, LightMessage::Query(query)),
    }
}

impl Fetch {
    fn get_from_sequence(&self, step: &Step, payer: AccountId) -> u64 {
        self.scanned_sequence.max(step.state().get_coverage(Incoming, payer).next_sequence)
    }

    /// Keeps the two lowest gap ends and the highest, so that the map stays small.
    fn add_gap_end(&mut self, total: u64, next_sequence: u64) {
        self.gap_ends.entry(total).or_insert(next_sequence);
        if let Some(&total) = self.gap_ends.keys().rev().skip(1).rev().nth(2) {
            self.gap_ends.remove(&total);
        }
    }

    fn create_query(&mut self, step: &mut Step, payer: AccountId) -> Query {
        if self.attempt_count > 0 {
            self.source_index += 1;
            // Time without a gateway, or behind other queries, does not count.
            self.stalled_ms += (step.now_ms() - self.sent_ms).min(QUERY_TIMEOUT_MS);
        }
        let from_sequence = self.get_from_sequence(step, payer);
        let query = create_receipt_query(step, payer, self.source_index, from_sequence);
        self.late_queries.truncate(MAX_LATE_QUERY_COUNT - 1);
        self.late_queries.splice(..0, self.source);
        (self.source, self.sent_ms) = (Some((query.source, from_sequence)), step.now_ms());
        self.query_ms = step.now_ms() + QUERY_TIMEOUT_MS;
        self.attempt_count += 1;
        query
    }

    /// Returns `None` if the rest of the page is of no use.
    fn apply_receipt(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        mut receipt: Receipt,
    ) -> Option<()> {
        let payer = receipt.payer();
        if receipt.verify(&mut chain.verifier).is_err() {
            receipt.remittances.take()?;
            receipt.verify(&mut chain.verifier).ok()?;
        }
        let (total_before, sequences) = (receipt.get_total_before()?, receipt.get_sequences());
        let total = total_before.checked_add(receipt.compute_amount().try_into().ok()?)?;
        let (governance, certificate) =
            (&step.state().ledger().governance, &receipt.certified.certificate);
        // A member spends only what its cut has. The keys of an expired epoch prove nothing new.
        if step.member.is_light()
            && total > get_proven_total(step, payer)
            && (certificate.ledger_signature.is_some()
                || governance.accepts_certificate(payer, certificate))
        {
            let certified = Some(Box::new(receipt.certified.clone()));
            step.record(LightNodeRecord::RaiseTotal(payer, total, certified));
        }
        (total <= get_proven_total(step, payer)).then_some(())?;
        self.claimed_total = self.claimed_total.max(total);
        let feed_total = get_feed_total(step, payer);
        if total_before > feed_total {
            self.add_gap_end(total_before, sequences.start);
            return None;
        } else if total_before == feed_total && receipt.remittances.is_some() {
            step.record(FeedRecord::Deliver(receipt));
        } else if total > feed_total && receipt.remittances.is_some() {
            // An imported receipt has delivered the first payments of this row.
            let next_sequence = step.state().get_coverage(Incoming, payer).next_sequence;
            for payment in receipt.select_payments(|sequence| sequence >= next_sequence) {
                (payment.get_total_before()? == get_feed_total(step, payer)).then_some(())?;
                step.record(FeedRecord::Deliver(payment));
            }
        } else if total > feed_total {
            self.add_gap_end(total, sequences.end);
            return None;
        }
        Some(())
    }

    /// Reports the payments up to the nearest proven total as a sum, or else drops the unproven claim.
    fn report_gap(&mut self, step: &mut Step, payer: AccountId) {
        let coverage = *step.state().get_coverage(Incoming, payer);
        self.gap_ends.retain(|&total, _| total > coverage.total);
        (self.attempt_count, self.stalled_ms, self.query_ms) = (0, 0, 0);
        match self.gap_ends.pop_first() {
            // A member's inbox reports its gaps.
            Some((total, next_sequence)) if step.member.is_light() => {
                let first_sequence = coverage.next_sequence.max(1);
                let range = MissingRange {
                    counterparty: payer,
                    first_sequence,
                    last_sequence: next_sequence.saturating_sub(1).max(first_sequence),
                    amount: total - coverage.total,
                };
                step.record(FeedRecord::ReportRange(Incoming, range));
            }
            _ => self.claimed_total = get_proven_total(step, payer),
        }
    }
}
