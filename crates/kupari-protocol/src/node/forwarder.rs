//! Passes a follower's client requests to the leader, so that every node gives the same answers.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::ledger::ReplicaId;

use crate::api::{COMMIT_TIMEOUT_MS, Request, RequestError, RequestId, Response};
use crate::node_io::{Effect, ForwardToken, SiblingMessage};

const MAX_FORWARDED_REQUESTS: usize = 20_000;
const EXPIRY_CHECK_INTERVAL_MS: u64 = 1_000;

pub(super) struct Forwarder {
    boot_id: u64,
    /// The node that has every open request.
    leader: Option<ReplicaId>,
    deadlines_ms: BTreeMap<RequestId, u64>,
    next_check_ms: u64,
}

impl Forwarder {
    pub fn new(boot_id: u64) -> Self {
        Self { boot_id, leader: None, deadlines_ms: BTreeMap::new(), next_check_ms: 0 }
    }

    pub fn has_open_calls(&self) -> bool {
        !self.deadlines_ms.is_empty()
    }

    pub fn get_deadline_ms(&self) -> u64 {
        if self.deadlines_ms.is_empty() { u64::MAX } else { self.next_check_ms }
    }

    /// Fails the open requests if `leader` is not the node that has them.
    pub fn set_leader(&mut self, leader: Option<ReplicaId>, effects: &mut VecDeque<Effect>) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.fail_requests(u64::MAX, RequestError::create_leader_change, effects);
        }
    }

    pub fn forward(
        &mut self,
        now_ms: u64,
        leader: ReplicaId,
        id: RequestId,
        request: Request,
    ) -> Effect {
        if self.deadlines_ms.len() >= MAX_FORWARDED_REQUESTS {
            return Effect::Respond { id, result: Err(RequestError::Overloaded) };
        }
        self.deadlines_ms.insert(id, now_ms + request.get_wait_ms() + COMMIT_TIMEOUT_MS);
        let token = ForwardToken { boot_id: self.boot_id, id };
        Effect::SendSibling { to: leader, message: SiblingMessage::Request { token, request } }
    }

    /// Tells the leader that nobody waits for the answers to `ids`. It still answers each.
    pub fn abandon_requests(&self, ids: Vec<RequestId>) -> Option<Effect> {
        let tokens = ids.into_iter().map(|id| ForwardToken { boot_id: self.boot_id, id }).collect();
        Some(Effect::SendSibling {
            to: self.leader?,
            message: SiblingMessage::RequestsAbandoned(tokens),
        })
    }

    pub fn handle_response(
        &mut self,
        token: ForwardToken,
        result: Result<Response, RequestError>,
    ) -> Option<Effect> {
        let is_open =
            token.boot_id == self.boot_id && self.deadlines_ms.remove(&token.id).is_some();
        is_open.then_some(Effect::Respond { id: token.id, result })
    }

    pub fn advance(&mut self, now_ms: u64, effects: &mut VecDeque<Effect>) {
        if now_ms >= self.next_check_ms {
            self.next_check_ms = now_ms + EXPIRY_CHECK_INTERVAL_MS;
            self.fail_requests(now_ms, RequestError::create_leader_timeout, effects);
        }
    }

    fn fail_requests(
        &mut self,
        due_by_ms: u64,
        create_error: fn() -> RequestError,
        effects: &mut VecDeque<Effect>,
    ) {
        let due = self.deadlines_ms.extract_if(.., |_, deadline_ms| *deadline_ms <= due_by_ms);
        effects.extend(due.map(|(id, _)| Effect::Respond { id, result: Err(create_error()) }));
    }
}
