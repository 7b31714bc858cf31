//! What a member does for light accounts: it forwards their batches and queries, tells them of certificates and
//! payments, feeds its archive, and answers for its own payments to them.
//!
//! It keeps nothing per account. The node's caller drops a message for a light account that is not connected.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use kupari_types::{AccountId, Batch};

use super::archive::ArchiveTask;
use super::homes::{is_home, list_homes};
use super::message::{
    ChainItem, EncryptedPage, LightMessage, MAX_PAGE_LENGTH, Query, QueryReply, QuerySubject,
    ReplyBody, Upload,
};
use super::receiver::Receiver;
use super::upload::encrypt_receipts;
use crate::Effect;

use crate::aggregation::ranking::Ranking;
use crate::chain::Chain;
use crate::chain::apply::CutChange;
use crate::chain::recent::AppliedBatch;
use crate::chain::rules::validate_batch;
use crate::feed::backfill::create_receipt_page;
use crate::history::catch_damage;
use crate::message::{AggregationMessage, Direction, ReceiptQuery};
use crate::safety::Validation;
use crate::state::Committed;
use crate::step::Step;

/// Enough for every payee of several full batches.
const MAX_QUEUED_QUERY_COUNT: usize = 32_768;
/// The history reads of one step.
const STEP_QUERY_COUNT: usize = 32;

pub(crate) struct Gateway {
    /// The queries for the member's own payments, each with the member that forwarded it.
    queries: VecDeque<(AccountId, AccountId, u64)>,
    /// Fetches the payments of light accounts to this member.
    receiver: Receiver,
}

fn send_to_light_node(step: &mut Step, to: AccountId, message: LightMessage) {
    if step.tuning.is_gateway {
        step.effects.push(Effect::SendPeer { to, message: message.into() });
    }
}

impl Gateway {
    pub fn new(step: &Step) -> Self {
        Self { queries: VecDeque::new(), receiver: Receiver::new(step) }
    }

    pub fn handle_cut_change(&mut self, step: &mut Step, change: &CutChange) {
        for AppliedBatch { batch, head } in &change.light_batches {
            let payer = batch.header().payer;
            if payer.is_light() {
                if is_home(&step.membership, payer, step.member) {
                    let item = ChainItem::Head(head.clone());
                    step.effects.push(Effect::Archive(ArchiveTask::Store(item)));
                }
                send_to_light_node(step, payer, LightMessage::Certified(head.clone()));
            }
            for payee in batch.payments().iter().map(|row| row.payee) {
                if payee == step.member {
                    self.receiver.handle_new_head(step, payer);
                } else if payee.is_light() && step.tuning.is_gateway {
                    let total = step.state().cut().get_totals(payer).get(payee);
                    send_to_light_node(step, payee, LightMessage::Notice { payer, total });
                }
            }
        }
        for &payer in change.merged_payers.iter().filter(|payer| payer.is_light()) {
            self.receiver.handle_new_head(step, payer);
            let Some(entry) = step.state().cut().get_entry(payer) else { continue };
            send_to_light_node(step, payer, LightMessage::Certified(entry.head.clone()));
            if is_home(&step.membership, payer, step.member) {
                let item = match entry.head.header().is_seal() {
                    true => ChainItem::Seal(entry),
                    false => ChainItem::Head(entry.head),
                };
                step.effects.push(Effect::Archive(ArchiveTask::Store(item)));
            }
        }
    }

    /// Takes a message of the light node of `account`.
    pub fn handle_light_message(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        ranking: &Ranking,
        account: AccountId,
        message: LightMessage,
    ) {
        match message {
            LightMessage::StatusQuery { head_index } => {
                let cut = step.state().cut();
                let head = cut.get_entry(account).filter(|it| it.head.header().index > head_index);
                let payers = cut.iter_payers().take_while(|_| cut.get_inflow(account) > 0);
                let totals = payers.map(|payer| (payer, cut.get_totals(payer).get(account)));
                let incoming = totals.filter(|&(_, total)| total > 0).collect();
                send_to_light_node(step, account, LightMessage::Status { head, incoming });
            }
            LightMessage::Submit { upload, is_retry } if upload.batch.header().payer == account => {
                forward_batch(step, chain, ranking, upload, is_retry)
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

    /// Takes a message of the member `from`, which may be this one.
    pub fn handle_member_message(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        message: LightMessage,
    ) {
        match message {
            LightMessage::Archive(upload)
                if is_home(&step.membership, upload.batch.header().payer, step.member) =>
            {
                step.effects.push(Effect::Archive(ArchiveTask::Store(ChainItem::Upload(upload))))
            }
            LightMessage::Query(query) if query.source == step.member => match query.subject {
                QuerySubject::Receipts { payer, from_sequence } if payer == step.member => {
                    if query.requester.is_light() && self.queries.len() < MAX_QUEUED_QUERY_COUNT {
                        self.queries.push_back((from, query.requester, from_sequence));
                    }
                }
                _ => step.effects.push(Effect::Archive(ArchiveTask::Answer { from, query })),
            },
            LightMessage::Reply(reply) if reply.source == from => match reply.body {
                ReplyBody::Receipts(page) if reply.requester == step.member => {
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
        self.receiver.advance(step, None);
        for (from, payee, from_sequence) in
            self.queries.drain(..self.queries.len().min(STEP_QUERY_COUNT))
        {
            let query = ReceiptQuery { direction: Direction::Incoming, from_sequence };
            let Ok(mut page) = catch_damage(create_receipt_page(committed, payee, query))? else {
                continue;
            };
            page.receipts.truncate(MAX_PAGE_LENGTH);
            let (payer, receipts) = (step.member, encrypt_receipts(step, payee, page.receipts));
            let page = EncryptedPage { payer, receipts, next_sequence: page.next_sequence };
            let reply =
                QueryReply { source: payer, requester: payee, body: ReplyBody::Receipts(page) };
            step.send(from, LightMessage::Reply(reply));
        }
        if !self.queries.is_empty() {
            step.wake_at(0);
        }
        Ok(())
    }
}

/// An aggregator bans a member that forwards an invalid batch. One that this member cannot judge yet is retried.
fn is_forwardable(step: &Step, chain: &Chain, batch: &Arc<Batch>) -> bool {
    batch.has_valid_payees()
        && matches!(validate_batch(step, chain, batch), Validation::Fresh | Validation::Known)
        && batch.signed().verify(&step.membership)
}

/// Sends a batch that this member could endorse to an aggregator, and its texts to the payer's archives.
fn forward_batch(
    step: &mut Step,
    chain: &Chain,
    ranking: &Ranking,
    upload: Arc<Upload>,
    is_retry: bool,
) {
    let (batch, payer) = (&upload.batch, upload.batch.header().payer);
    if let Some(head) = step.state().cut().get_head(payer).filter(|_| step.is_applied(batch)) {
        send_to_light_node(step, payer, LightMessage::Certified(head.clone()));
    } else if is_forwardable(step, chain, batch) {
        // A member that pays nothing does not learn that its aggregator is silent.
        let backup = is_retry.then(|| ranking.get_slot_owner(step, ranking.get_time_ms(step)));
        for aggregator in backup.into_iter().chain([ranking.select_aggregator(step)]) {
            step.send(aggregator, AggregationMessage::Submit(batch.clone()));
        }
    } else {
        return;
    }
    for home in list_homes(&step.membership, payer) {
        step.send(home, LightMessage::Archive(upload.clone()));
    }
}

impl Query {
    pub(super) fn create_reply(&self, body: ReplyBody) -> QueryReply {
        QueryReply { source: self.source, requester: self.requester, body }
    }
}
