//! Light accounts, which pay and are paid through members, but follow no bundle and endorse nothing.
//!
//! A light node is a [`Node`](crate::Node) with one replica, whose member is a light account. Its cut has
//! its own chain, and of each payer only the highest total to it that a receipt or the ledger has proved.
//! Its only peer is a gateway, which is any member, and which it trusts for nothing.

pub(crate) mod archive;
mod archive_router;
mod certificates;
pub(crate) mod failures;
pub(crate) mod gateway;
pub(crate) mod homes;
mod imports;
mod index_ranges;
mod late_details;
pub(crate) mod message;
pub(crate) mod own_chain;
pub(crate) mod payer;
pub(crate) mod receiver;
pub(crate) mod record;
mod refill;
mod replay;
mod returns;
pub(crate) mod state;
mod subscribers;
pub(crate) mod uplink;
pub(crate) mod upload;

use std::io;
use std::sync::Arc;

use kupari_types::ledger::{LedgerView, LightView};
use kupari_types::{AccountId, CertifiedHeader, CutEntry, SignedHeader};

use self::certificates::CertificateWatcher;
use self::imports::ReceiptImporter;
use self::late_details::LateDetails;
use self::message::{LightMessage, ReplyBody, StoreAck};
use self::own_chain::OwnChain;
use self::payer::LightPayer;
use self::receiver::Receiver;
use self::record::LightNodeRecord;
use self::refill::Refiller;
use self::returns::ReturnServer;
use self::uplink::Uplink;
use crate::chain::Chain;
use crate::chain::membership::follow_roster;
use crate::chain::record::ChainRecord;
use crate::message::Direction::Incoming;
use crate::payments::batch_builder::BatchBuilder;
use crate::state::Committed;
use crate::step::Step;

/// The roles of a light node.
#[derive(Default)]
pub(crate) struct LightRoles {
    pub uplink: Uplink,
    pub own_chain: OwnChain,
    pub payer: LightPayer,
    pub receiver: Receiver,
    late_details: LateDetails,
    importer: ReceiptImporter,
    certificates: CertificateWatcher,
    refiller: Refiller,
    returns: ReturnServer,
    next_view_request_ms: u64,
}

impl LightRoles {
    pub fn new(step: &Step) -> Self {
        Self { payer: LightPayer::new(step), receiver: Receiver::new(step), ..Self::default() }
    }

    /// Takes a `view` that the ledger has signed for a nonce of this process.
    pub fn handle_view(&mut self, step: &mut Step, chain: &mut Chain, view: &LightView) {
        let (observed, expanded) =
            (step.state().ledger(), LedgerView::from_light_view(&step.membership, view));
        // A view with more members is for the next leader.
        if view.height < observed.height || expanded.accounts.len() != observed.accounts.len() {
            return;
        }
        if expanded.governance.roster != observed.governance.roster {
            // A head of the new epoch may have been ignored.
            self.uplink.request_status();
        }
        if !expanded.has_same_state(observed) {
            step.record(ChainRecord::ObserveView(Arc::new(expanded)));
            follow_roster(step, chain);
        } else if view.height > observed.height {
            step.record_lazily(ChainRecord::ObserveUnchangedView(expanded.get_stamp()));
        }
        self.receiver.handle_accepted_totals(step, view);
        self.certificates.handle_view(step, &mut self.uplink, view);
        record_settled_sequences(step, view);
        record_closed_accounts(step, view);
        self.own_chain.handle_accepted_head(step, view.head.clone());
    }

    /// Takes a message of the member `from`.
    pub fn handle_message(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        from: AccountId,
        message: LightMessage,
    ) {
        if self.uplink.gateway() != Some(from) {
            return;
        }
        if needs_later_view(step, &message) {
            self.uplink.request_view(step);
        }
        let is_valid = match message {
            LightMessage::Status { head, incoming } => {
                self.uplink.handle_status();
                self.certificates.handle_status(step, &self.uplink, &incoming);
                for (payer, total) in incoming {
                    self.receiver.handle_notice(step, payer, total);
                }
                self.own_chain.handle_gateway_head(step, chain, head)
            }
            LightMessage::Certified(head) => {
                self.own_chain.handle_certified(step, chain, &mut self.uplink, head)
            }
            LightMessage::Notice { payer, total } => {
                self.receiver.handle_notice(step, payer, total);
                true
            }
            LightMessage::Reply(reply) => {
                match reply.body {
                    ReplyBody::Receipts(page) => {
                        self.late_details.handle_page(step, chain, reply.source, &page);
                        self.receiver.handle_page(step, chain, reply.source, page)
                    }
                    ReplyBody::Chain(items) => {
                        self.own_chain.replayer.handle_page(step, chain, reply.source, items)
                    }
                    ReplyBody::Stored(ack) => self.handle_ack(step, reply.source, ack),
                }
                true
            }
            LightMessage::ReturnQuery(query) => {
                self.returns.handle_query(step, query);
                true
            }
            _ => false,
        };
        if !is_valid {
            self.uplink.change_gateway(step);
        }
    }

    fn handle_ack(&mut self, step: &Step, source: AccountId, ack: StoreAck) {
        if ack.verify(step, source) {
            self.payer.handle_ack(step, source, &ack);
            self.refiller.handle_ack(step, source, ack);
        }
    }

    pub fn handle_signed(
        &mut self,
        step: &mut Step,
        batch_builder: &mut BatchBuilder,
        signed: SignedHeader,
    ) {
        self.payer.handle_signed(step, batch_builder, &self.uplink, signed);
        self.payer.get_request().into_iter().for_each(|it| self.refiller.note_submission(it));
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        batch_builder: &mut BatchBuilder,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        self.uplink.advance(step);
        self.importer.advance(step, chain, &mut self.receiver, committed)?;
        self.receiver.advance(step, Some(&mut self.uplink));
        self.late_details.advance(step, committed, Some(&mut self.uplink))?;
        self.own_chain.advance(step, &mut self.uplink, &self.payer, batch_builder);
        self.refiller.advance(step, &mut self.uplink, committed)?;
        if step.state().recovery().is_some() {
            return Ok(());
        }
        self.returns.advance(step, &self.uplink, committed)?;
        // A refusal for lack of funds waits for the receipts that a gateway has just announced.
        if !self.receiver.is_receiving(step) {
            batch_builder.fail_payments(step);
        }
        let is_certified = self.own_chain.is_pending_batch_certified();
        self.payer.advance(
            step,
            chain,
            &mut self.uplink,
            batch_builder,
            committed,
            is_certified,
        )?;
        self.request_view(step);
        Ok(())
    }

    /// With many accounts, a node polls the ledger rarely. It follows each block while one may end a wait, by a
    /// deposit, the end of a seal or a new payer's key.
    fn request_view(&mut self, step: &mut Step) {
        let outbox = step.state().outbox();
        let is_waiting = outbox.pending().is_empty() && !outbox.queue().is_empty()
            || self.payer.find_blocker(step).is_some()
            || self.receiver.has_unknown_payer(step);
        if is_waiting && step.poll_deadline(self.next_view_request_ms) {
            let interval_ms = step.membership.config.genesis().parameters.block_interval_ms;
            self.next_view_request_ms = step.schedule(interval_ms);
            step.effects.push(crate::Effect::QueryLedgerHeight { nonce: 0 });
        }
    }
}

/// Returns whether `message` names an epoch or a payer that the observed view lacks.
fn needs_later_view(step: &Step, message: &LightMessage) -> bool {
    let is_unknown = |certified: &CertifiedHeader| {
        certified.certificate.epoch > step.membership.epoch()
            || !step.membership.registry.is_payer(certified.header.payer)
    };
    match message {
        LightMessage::Certified(head)
        | LightMessage::Status { head: Some(CutEntry { head, .. }), .. } => {
            is_unknown(&head.certified)
        }
        LightMessage::Notice { payer, .. } => !step.membership.registry.is_payer(*payer),
        LightMessage::Reply(reply) => match &reply.body {
            ReplyBody::Receipts(page) => page.receipts.iter().any(|it| is_unknown(&it.0.certified)),
            _ => false,
        },
        _ => false,
    }
}

/// Records a payer's progress only while the account has an unsettled payment from it.
fn record_settled_sequences(step: &mut Step, view: &LightView) {
    for (&(payer, total, _), &sequence) in view.incoming.iter().zip(&view.settled_sequences) {
        let (known_sequence, coverage) =
            (step.state().get_settled_sequence(payer), step.state().get_coverage(Incoming, payer));
        let has_unsettled = known_sequence < coverage.next_sequence || coverage.total < total;
        if has_unsettled && known_sequence < sequence {
            step.record_lazily(LightNodeRecord::SetSettledSequence(payer, sequence));
        }
    }
}

fn record_closed_accounts(step: &mut Step, view: &LightView) {
    let known = step.state().closed_light_accounts();
    if !known.iter().eq(&view.closed_light_accounts) {
        let closed = view.closed_light_accounts.iter().copied().collect();
        let changed = known.symmetric_difference(&closed).copied().collect();
        step.record(LightNodeRecord::ToggleClosedAccounts(changed));
    }
}
