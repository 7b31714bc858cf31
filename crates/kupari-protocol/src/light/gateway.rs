//! What a member does for light accounts: it forwards their batches and queries, tells them of certificates and
//! payments, feeds its archive, and answers for its own payments to them.
//!
//! The node's caller drops a message for a light account that is not connected.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use kupari_types::{AccountId, Batch, CertifiedHeader, RateLimit};

use super::archive_router::ArchiveRouter;
use super::late_details::LateDetails;
use super::message::{
    EncryptedPage, LightMessage, MAX_PAGE_LENGTH, Query, QueryReply, QuerySubject, ReplyBody,
    ReturnQuery, StoreRequest,
};
use super::receiver::Receiver;
use super::returns::ReturnFetcher;
use super::subscribers::Subscribers;
use super::upload::encrypt_receipts;
use crate::Effect;
use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::apply::CutChange;
use crate::chain::recent::AppliedBatch;
use crate::chain::rules::validate_batch;
use crate::feed::backfill::create_receipt_page;
use crate::history::catch_damage;
use crate::message::{AggregationMessage, ChainMessage, Direction, ReceiptQuery};
use crate::safety::Validation;
use crate::state::Committed;
use crate::step::Step;

/// Enough for every payee of several full batches.
const MAX_QUEUED_QUERY_COUNT: usize = 32_768;
/// The history reads of one step.
const STEP_QUERY_COUNT: usize = 16;
/// The microseconds for answers from the history, so that light accounts cannot keep the member from endorsing.
const ANSWER_LIMIT: RateLimit = RateLimit::new(500_000, 20_000);
/// The retries that also go to a backup aggregator, unless no subscriber's batch has been certified for
/// [`SILENCE_MS`]. Under overload every batch is retried, and each further aggregator would add bundles.
const BACKUP_LIMIT: RateLimit = RateLimit::new(2, 2);
const SILENCE_MS: u64 = 900;
const ANSWER_COST_US: u64 = 70;
const RECEIPT_COST_US: u64 = 30;
/// The least time between two certificates that the gateway verifies and broadcasts for light nodes.
const SHOW_INTERVAL_MS: u64 = 50;
/// The time for which the gateway waits before such a broadcast. Usually it is only behind, and catches up meanwhile.
const SHOW_DELAY_MS: u64 = 2_000;
const MAX_SHOWN_COUNT: usize = 4;

pub(crate) struct Gateway {
    /// The queries for the member's own payments, as the member that forwarded each and its payee. Oldest first.
    query_order: VecDeque<(AccountId, AccountId)>,
    /// The `from_sequence` of each. A retry replaces it, and keeps its position.
    queries: BTreeMap<(AccountId, AccountId), u64>,
    answer_limit: RateLimit,
    subscribers: Subscribers,
    /// When a batch of a subscriber was last certified.
    certified_ms: Option<u64>,
    backup_limit: RateLimit,
    /// Fetches the payments of light accounts to this member.
    receiver: Receiver,
    late_details: LateDetails,
    pub archives: ArchiveRouter,
    pub returns: ReturnFetcher,
    next_show_ms: u64,
    /// Verified certificates that the cut lacked, each with the time of its broadcast. Oldest first.
    shown_certificates: VecDeque<(u64, Box<CertifiedHeader>)>,
}

fn send_to_light_node(step: &mut Step, to: AccountId, message: LightMessage) {
    if step.tuning.is_gateway {
        step.effects.push(Effect::SendPeer { to, message: message.into() });
    }
}

impl Gateway {
    pub fn new(step: &Step) -> Self {
        Self {
            query_order: VecDeque::new(),
            queries: BTreeMap::new(),
            answer_limit: ANSWER_LIMIT,
            subscribers: Subscribers::default(),
            certified_ms: None,
            backup_limit: BACKUP_LIMIT,
            receiver: Receiver::new(step),
            late_details: LateDetails::default(),
            archives: ArchiveRouter::default(),
            returns: ReturnFetcher::default(),
            next_show_ms: 0,
            shown_certificates: VecDeque::new(),
        }
    }

    pub fn handle_cut_change(&mut self, step: &mut Step, change: &CutChange) {
        for AppliedBatch { batch, head } in &change.light_batches {
            let payer = batch.header().payer;
            if self.subscribers.contains(payer) {
                self.certified_ms = Some(step.now_ms());
            }
            if payer.is_light() {
                send_to_light_node(step, payer, LightMessage::Certified(head.clone()));
            }
            for payee in batch.payments().iter().map(|row| row.payee) {
                if payee == step.member {
                    self.receiver.handle_new_head(step, payer);
                } else if payee.is_light() && step.tuning.is_gateway {
                    let total = step.state().cut().get_totals(payer).get(payee);
                    self.subscribers.raise_total(payer, payee, total);
                    send_to_light_node(step, payee, LightMessage::Notice { payer, total });
                }
            }
        }
        for &payer in &change.merged_payers {
            for (payee, total) in self.subscribers.merge_payer(step.state().cut(), payer) {
                send_to_light_node(step, payee, LightMessage::Notice { payer, total });
            }
        }
        for &payer in change.merged_payers.iter().filter(|payer| payer.is_light()) {
            self.receiver.handle_new_head(step, payer);
            if let Some(head) = step.state().cut().get_head(payer).cloned() {
                send_to_light_node(step, payer, LightMessage::Certified(head));
            }
        }
    }

    /// Takes a message of the light node of `account`.
    pub fn handle_light_message(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        ranking: &Ranking,
        account: AccountId,
        message: LightMessage,
    ) {
        match message {
            LightMessage::StatusQuery { head_index } => {
                let cut = step.state().cut();
                let head = cut.get_entry(account).filter(|it| it.head.header().index > head_index);
                let incoming = self.subscribers.list_totals(step.now_ms(), cut, account);
                send_to_light_node(step, account, LightMessage::Status { head, incoming });
            }
            LightMessage::Submit { request, archives, is_retry } if request.payer == account => {
                // The texts leave first, so that a crash of this node rarely separates them from the batch.
                forward_store_request(step, &request, archives);
                let batch = request.items.first().map(|item| &item.upload.batch);
                if let Some(batch) = batch.filter(|batch| batch.header().payer == account) {
                    let now_ms = step.now_ms();
                    let is_silent = self.certified_ms.is_none_or(|it| it + SILENCE_MS <= now_ms);
                    let needs_backup =
                        is_retry && (is_silent || self.backup_limit.try_acquire(now_ms));
                    forward_batch(step, chain, ranking, batch, needs_backup)
                }
            }
            LightMessage::Store { request, archives } if request.payer == account => {
                forward_store_request(step, &request, archives)
            }
            LightMessage::Return { payer, payee, .. }
                if payee == account && step.membership.registry.contains(payer) =>
            {
                step.send(payer, message)
            }
            LightMessage::ShowCertificate(certified) => {
                self.show_certificate(step, chain, certified)
            }
            LightMessage::Query(query)
                if query.requester == account
                    && step.membership.registry.contains(query.source) =>
            {
                step.send(query.source, LightMessage::Query(query))
            }
            _ => {}
        }
    }

    /// Queues the broadcast of a valid certificate that the cut lacks. Its endorsers then apply their locks, and announce that.
    fn show_certificate(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        certified: Box<CertifiedHeader>,
    ) {
        let (payer, index) = (certified.header.payer, certified.header.index);
        if step.membership.registry.is_payer(payer)
            && index > step.state().cut().get_index(payer)
            && self.next_show_ms <= step.now_ms()
            && self.shown_certificates.len() < MAX_SHOWN_COUNT
            && self.shown_certificates.iter().all(|(_, shown)| shown.header.payer != payer)
        {
            self.next_show_ms = step.now_ms() + SHOW_INTERVAL_MS;
            if chain.verifier.verify_header(&certified).is_ok() {
                self.shown_certificates.push_back((step.schedule(SHOW_DELAY_MS), certified));
            }
        }
    }

    fn broadcast_shown_certificates(&mut self, step: &mut Step) {
        while let Some((_, certified)) =
            self.shown_certificates.pop_front_if(|(due_ms, _)| step.poll_deadline(*due_ms))
        {
            if certified.header.index > step.state().cut().get_index(certified.header.payer) {
                step.broadcast(ChainMessage::Certified(certified));
            }
        }
    }

    /// Takes a message of the member `from`, which may be this one.
    pub fn handle_member_message(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        message: LightMessage,
    ) {
        match message {
            LightMessage::Archive(request) => self.archives.store_items(step, from, request),
            LightMessage::Query(query) if query.source == step.member => match query.subject {
                QuerySubject::Receipts { payer, from_sequence } if payer == step.member => {
                    if query.requester.is_light()
                        && self.queries.len() < MAX_QUEUED_QUERY_COUNT
                        && self.queries.insert((from, query.requester), from_sequence).is_none()
                    {
                        self.query_order.push_back((from, query.requester));
                    }
                }
                _ => self.archives.answer_query(step, from, query),
            },
            LightMessage::ReturnQuery(query) if query.payer == from => {
                for &(payee, from_sequence) in &query.payees {
                    if self.subscribers.contains(payee)
                        && step.state().cut().get_totals(from).get(payee) > 0
                    {
                        let query = ReturnQuery { payees: vec![(payee, from_sequence)], ..query };
                        send_to_light_node(step, payee, LightMessage::ReturnQuery(query));
                    }
                }
            }
            LightMessage::Reply(reply) if reply.source == from => match reply.body {
                ReplyBody::Receipts(page) if reply.requester == step.member => {
                    self.late_details.handle_page(step, chain, from, &page);
                    self.receiver.handle_page(step, chain, from, page)
                }
                _ if reply.requester.is_light() => {
                    send_to_light_node(step, reply.requester, LightMessage::Reply(reply))
                }
                _ => {}
            },
            _ => {}
        }
    }

    pub fn advance(&mut self, step: &mut Step, committed: &mut Committed<'_>) -> io::Result<()> {
        self.archives.flush_tasks(step);
        self.broadcast_shown_certificates(step);
        self.receiver.advance(step, None);
        self.late_details.advance(step, committed, None)?;
        self.subscribers.remove_expired(step.now_ms());
        for _ in 0..STEP_QUERY_COUNT {
            let is_due = |_: &mut _| step.poll_deadline(self.answer_limit.get_ready_ms());
            let Some((from, payee)) = self.query_order.pop_front_if(is_due) else { return Ok(()) };
            let from_sequence = self.queries.remove(&(from, payee)).expect("both have each query");
            let query = ReceiptQuery { direction: Direction::Incoming, from_sequence };
            let Ok(mut page) = catch_damage(create_receipt_page(committed, payee, query))? else {
                continue;
            };
            let cost_us = ANSWER_COST_US + RECEIPT_COST_US * page.receipts.len() as u64;
            self.answer_limit.charge_units(step.now_ms(), cost_us);
            page.receipts.truncate(MAX_PAGE_LENGTH);
            let (payer, receipts) = (step.member, encrypt_receipts(step, payee, page.receipts));
            let page =
                EncryptedPage { payer, from_sequence, receipts, next_sequence: page.next_sequence };
            let reply =
                QueryReply { source: payer, requester: payee, body: ReplyBody::Receipts(page) };
            step.send(from, LightMessage::Reply(reply));
        }
        step.wake_at(0);
        Ok(())
    }
}

/// An aggregator bans a member that forwards an invalid batch. One that this member cannot judge yet is retried.
fn is_forwardable(step: &Step, chain: &Chain, batch: &Arc<Batch>) -> bool {
    batch.has_valid_payees()
        && matches!(validate_batch(step, chain, batch), Validation::Fresh | Validation::Known)
        && batch.signed().verify(&step.membership)
}

fn forward_store_request(
    step: &mut Step,
    request: &Arc<StoreRequest>,
    mut members: Vec<AccountId>,
) {
    members.sort_unstable();
    members.dedup();
    members.retain(|&member| step.membership.committee.contains(member));
    members.into_iter().for_each(|it| step.send(it, LightMessage::Archive(request.clone())));
}

/// Sends a batch that this member could endorse to an aggregator.
fn forward_batch(
    step: &mut Step,
    chain: &Chain,
    ranking: &Ranking,
    batch: &Arc<Batch>,
    needs_backup: bool,
) {
    let payer = batch.header().payer;
    if let Some(head) = step.state().cut().get_head(payer).filter(|_| step.is_applied(batch)) {
        send_to_light_node(step, payer, LightMessage::Certified(head.clone()));
    } else if is_forwardable(step, chain, batch) {
        // A member that pays nothing does not learn that its aggregator is silent.
        let backup = needs_backup.then(|| ranking.get_slot_owner(step, ranking.get_time_ms(step)));
        for aggregator in backup.into_iter().chain([ranking.select_aggregator(step)]) {
            step.send(aggregator, AggregationMessage::Submit(batch.clone()));
        }
    }
}

impl Query {
    pub(super) fn create_reply(&self, body: ReplyBody) -> QueryReply {
        QueryReply { source: self.source, requester: self.requester, body }
    }
}
