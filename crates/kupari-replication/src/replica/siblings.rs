//! Sends messages to the siblings, and passes theirs to the rules that they concern.

use kupari_types::Time;
use kupari_types::ledger::ReplicaId;

use super::fitness::Comparison;
use super::starvation::CpuHistory;
use super::{Output, Replica, Role, Sibling};
use crate::Message;
use crate::message::{Body, NodeState};

/// Parts of one message replace a voter's heartbeats or acknowledgements for at most this many election
/// timeouts. Writes wait for that message, and a quorum without the slow link may exist.
const PARTIAL_MESSAGE_TIMEOUT_FACTOR: u64 = 3;

impl Replica {
    /// Handles a message from any run of the node `from`.
    pub fn handle_message(&mut self, now: Time, from: ReplicaId, message: Message) {
        self.update_clocks(now);
        let Message { sender, recipient_boot_id, replicas, record, fitness, body, .. } = message;
        let (own_fitness, now_ms) = (self.get_fitness(), self.clock.get_ms());
        self.end_silence(from, sender.boot_id);
        let is_delay_explained = self.is_only_stalled_node(from);
        let Some(sibling) = self.siblings.get_mut(&from) else { return };
        sibling.has_different_replicas = replicas != self.config.replicas;
        if sibling.has_different_replicas {
            return;
        }
        // Two followers exchange nothing, so the gap before a first pre-vote means nothing.
        let is_periodic =
            sibling.pre_vote.is_some() || matches!(body, Body::Append(_) | Body::Ack(_));
        if is_periodic
            && !is_delay_explained
            && sibling.boot_id == Some(sender.boot_id)
            && !sibling.is_link_closed
        {
            self.overload.record_gap(now_ms - sibling.heard_ms, now_ms, &mut self.config.timeouts);
        }
        (sibling.heard_ms, sibling.last_message_ms) = (now_ms, now_ms);
        (sibling.is_link_closed, sibling.is_stopped) = (false, false);
        sibling.is_learner = !sender.is_voter;
        sibling.is_history_partial = sender.is_history_partial;
        sibling.is_requeueing = message.is_requeueing;
        sibling.is_unfilled = sibling.is_learner && (sender.is_restored || sender.last.index == 0);
        let is_new_boot = sibling.boot_id.replace(sender.boot_id) != Some(sender.boot_id);
        if is_new_boot || matches!(body, Body::Append(_) | Body::Ack(_)) {
            sibling.pre_vote = None;
        }
        if is_new_boot {
            (sibling.comparison, sibling.cpu_history) =
                (Comparison::default(), CpuHistory::default());
        }
        sibling.comparison.update(own_fitness, fitness, &self.config.timeouts, now_ms);
        sibling.relayed_request = message.relayed_request;
        if message.needs_standby {
            self.health.standby_until_ms = now_ms + self.config.timeouts.impairment_ms;
        }

        // The body is validated under the sender's record or a higher one.
        self.learn_record(record);
        self.handle_ledger_relay(from, message.ledger_relay);
        self.check_sibling_ballot(&sender);
        self.observe_term(sender.promised);
        self.discard_uncommitted_entries(&sender);
        if is_new_boot {
            self.restart_progress(from);
        }

        let is_for_this_boot = recipient_boot_id == Some(self.boot_id);
        match body {
            Body::Refusal => {}
            Body::PreVote { hears_recipient } => {
                self.handle_pre_vote(from, sender, hears_recipient && is_for_this_boot);
            }
            _ if !is_for_this_boot => self.send(from, Body::Refusal),
            Body::VoteRequest { term } => self.handle_vote_request(from, term),
            Body::Vote => self.handle_vote(from, sender),
            Body::Append(append) => self.handle_append(from, sender.promised, append),
            Body::Ack(ack) => self.handle_ack(from, sender, ack),
            Body::RecoveryVoteRequest { ballot } => {
                self.handle_recovery_vote_request(from, sender, ballot)
            }
            Body::RecoveryVote => self.handle_recovery_vote(from, sender),
            Body::WitnessQuorum(quorum) => self.record_witness_quorum(quorum),
            Body::Handover { successor } if sender.promised == self.promised => {
                self.await_successor(successor);
            }
            Body::Handover { .. } => {}
        }
    }

    /// Handles a hint that part of a large message has arrived from `replica`. Its heartbeats or
    /// acknowledgements wait behind that message, so the hint replaces them. Returns whether one was due.
    pub fn handle_partial_message(&mut self, now: Time, replica: ReplicaId) -> bool {
        self.update_clocks(now);
        let (now_ms, is_excluded) = (self.clock.get_ms(), self.is_excluded(replica));
        let is_catching_up = !self.is_voter || self.needs_snapshot();
        let Some(sibling) = self.siblings.get_mut(&replica) else { return false };
        if !self.clock.has_elapsed(sibling.heard_ms, self.config.timeouts.heartbeat_ms) {
            return false;
        }
        sibling.heard_ms = now_ms;
        let timeout_ms = PARTIAL_MESSAGE_TIMEOUT_FACTOR * self.config.timeouts.election_ms;
        let is_overdue = self.clock.has_elapsed(sibling.last_message_ms, timeout_ms);
        match &mut self.role {
            Role::Follower { leader, heard_ms }
                if *leader == replica && (is_catching_up || !is_overdue) =>
            {
                *heard_ms = now_ms;
                self.follower.is_ack_due = true;
            }
            Role::Leader(leadership) => {
                if let Some(progress) = leadership.followers.get_mut(&replica)
                    && let Some((state, received_ms)) = &mut progress.last_ack
                {
                    let is_counted = state.is_voter && !is_excluded
                        || leadership.partner_boot_id == Some(state.boot_id);
                    if !is_counted || !is_overdue {
                        *received_ms = now_ms;
                    }
                    if is_counted && !is_overdue {
                        leadership.voter_heard_ms = now_ms;
                    }
                }
            }
            _ => {}
        }
        true
    }

    /// Handles a hint about the connection to `replica`. It saves waiting for a timeout.
    pub fn handle_link(&mut self, now: Time, replica: ReplicaId, is_connected: bool) {
        self.update_clocks(now);
        let Some(sibling) = self.siblings.get_mut(&replica) else { return };
        if is_connected {
            self.next_broadcast_ms = 0;
            return;
        }
        sibling.is_link_closed = true;
        sibling.pre_vote = None;
        if self.get_leader() == Some(replica) {
            self.become_leaderless();
        }
    }

    /// Drops the comparisons that no recent measurement supports. A slow disk may be what silenced a
    /// sole writer's sibling, which must therefore still show that it keeps up before it joins.
    pub(super) fn forget_silent_siblings(&mut self) {
        let is_sole_writer = self.is_sole_writer();
        for sibling in self.siblings.values_mut() {
            if self.clock.has_elapsed(sibling.heard_ms, self.config.timeouts.election_ms) {
                sibling.comparison.reset(is_sole_writer);
            }
        }
    }

    pub(super) fn is_reachable(&self, sibling: &Sibling) -> bool {
        sibling.boot_id.is_some()
            && !sibling.is_link_closed
            && !self.clock.has_elapsed(sibling.heard_ms, self.config.timeouts.election_ms)
    }

    pub(super) fn get_node_state(&self) -> NodeState {
        NodeState {
            boot_id: self.boot_id,
            promised: self.promised,
            last: self.log.get_last_position(),
            is_voter: self.is_current_voter(),
            exclusion: self.exclusion,
            is_restored: self.is_log_restored(),
            is_history_partial: self.is_history_partial,
        }
    }

    pub(super) fn send(&mut self, to: ReplicaId, body: Body) {
        let relayed_call = self.get_own_call().filter(|_| self.is_uplink_overdue());
        let message = Message {
            sender: self.get_node_state(),
            recipient_boot_id: self.siblings[&to].boot_id,
            replicas: self.config.replicas.clone(),
            record: self.register.highest,
            fitness: self.get_fitness(),
            needs_standby: self.needs_standby(),
            is_requeueing: self.is_requeueing || self.is_log_outranked,
            relayed_request: relayed_call.map(|call| call.request),
            ledger_relay: self.create_ledger_relay(to),
            body,
        };
        self.outputs.push_back(Output::Send { to, message: Box::new(message) });
    }
}
