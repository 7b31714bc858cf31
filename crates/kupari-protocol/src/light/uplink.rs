//! A light node's one link, and when it gives that up for another gateway.

use kupari_types::AccountId;

use super::message::LightMessage;
use crate::Effect;
use crate::step::Step;

/// A notice may be lost, so the node asks again after this time.
const STATUS_INTERVAL_MS: u64 = 20_000;
const STATUS_TIMEOUT_MS: u64 = 5_000;
/// The node keeps a gateway for at least this long, because a handshake is expensive for both.
const MIN_LINK_MS: u64 = 2_000;
/// The least time between two early requests for the ledger's view.
const VIEW_REQUEST_INTERVAL_MS: u64 = 2_000;

#[derive(Default)]
pub(crate) struct Uplink {
    gateway: Option<AccountId>,
    connected_ms: u64,
    next_query_ms: u64,
    answer_deadline_ms: Option<u64>,
    next_view_request_ms: u64,
}

impl Uplink {
    pub fn gateway(&self) -> Option<AccountId> {
        self.gateway
    }

    /// Returns the monotonic time at which the link opened.
    pub fn connected_ms(&self) -> u64 {
        self.connected_ms
    }

    pub fn handle_link(&mut self, now_ms: u64, member: AccountId, is_connected: bool) {
        if is_connected || self.gateway == Some(member) {
            let gateway = is_connected.then_some(member);
            *self = Self { gateway, connected_ms: now_ms, ..Self::default() };
        }
    }

    pub(super) fn handle_status(&mut self) {
        self.answer_deadline_ms = None;
    }

    /// Asks for the gateway's status in this step, unless a query is outstanding.
    pub(super) fn request_status(&mut self) {
        self.next_query_ms = 0;
    }

    /// Asks for the ledger's view before the next poll, because the gateway seems to know a later one.
    pub(super) fn request_view(&mut self, step: &mut Step) {
        if self.next_view_request_ms <= step.now_ms() {
            self.next_view_request_ms = step.now_ms() + VIEW_REQUEST_INTERVAL_MS;
            step.effects.push(Effect::QueryLedgerHeight { nonce: 0 });
        }
    }

    pub(super) fn send_message(&self, step: &mut Step, message: LightMessage) {
        self.gateway.into_iter().for_each(|gateway| step.send(gateway, message.clone()));
    }

    pub(super) fn change_gateway(&mut self, step: &mut Step) {
        if self.connected_ms + MIN_LINK_MS <= step.now_ms() && self.gateway.take().is_some() {
            step.effects.push(Effect::ChangeGateway);
        }
    }

    pub(super) fn advance(&mut self, step: &mut Step) {
        match self.answer_deadline_ms {
            _ if self.gateway.is_none() => {}
            Some(deadline_ms) if step.poll_deadline(deadline_ms) => self.change_gateway(step),
            None if step.poll_deadline(self.next_query_ms) => {
                self.next_query_ms = step.schedule(STATUS_INTERVAL_MS);
                self.answer_deadline_ms = Some(step.schedule(STATUS_TIMEOUT_MS));
                let head_index = step.state().cut().get_index(step.member);
                self.send_message(step, LightMessage::StatusQuery { head_index });
            }
            _ => {}
        }
    }
}
