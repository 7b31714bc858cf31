//! The followers of selected members in a load simulation, and their takeover from a leader whose machine
//! has vanished.
//!
//! A follower uses no modelled core and no bandwidth, and its disk has no delay. It has passive links, so the
//! other members reach it half a round trip after it begins to lead.

use std::collections::VecDeque;

use kupari_protocol::api::{PaymentRequest, QueueRequest, Request};
use kupari_protocol::history::MemoryHistory;
use kupari_protocol::{Effect, Input, Node, NodeOptions, SiblingMessage};
use kupari_types::AccountId;
use kupari_types::ledger::{HeightAnswer, ReplicaId};
use rand::RngExt;

use super::{LoadSimulation, create_time};
use crate::crypto::{RecordingSigner, take_operation_counts};

/// The time in which a probe finds that a machine has vanished.
const PROBE_DURATION_MS: u64 = 200;
/// After a failure, the client repeats the calls of this time before it.
const UNCONFIRMED_CALL_MS: u64 = 500;

struct Follower {
    replica: ReplicaId,
    node: Node<MemoryHistory>,
    inbox: Vec<Input>,
    write_count: u64,
    /// When its probe of the failed leader ends.
    probe_end_ms: Option<u64>,
}

/// The nodes of a member other than the one that has its links.
#[derive(Default)]
pub(super) struct Siblings {
    followers: Vec<Follower>,
    leader_replica: ReplicaId,
    pub has_leader_failed: bool,
    /// When the latest takeover happened.
    takeover_ms: Option<u64>,
    /// The calls that the client would repeat, each with its time.
    calls: VecDeque<(u64, Vec<PaymentRequest>)>,
}

impl Siblings {
    /// Passes a copy of `input` to each follower.
    pub fn copy_input(&mut self, input: &Input) {
        self.followers.iter_mut().for_each(|follower| follower.inbox.push(input.clone()));
    }

    pub fn note_call(&mut self, now_ms: u64, payments: &[PaymentRequest]) {
        if self.followers.len() > 1 {
            let is_confirmed = |call: &mut (u64, _)| {
                !self.has_leader_failed && call.0 + UNCONFIRMED_CALL_MS < now_ms
            };
            while self.calls.pop_front_if(is_confirmed).is_some() {}
            self.calls.push_back((now_ms, payments.to_vec()));
        }
    }

    /// Delivers a message of the leader.
    pub fn send_message(&mut self, to: ReplicaId, message: SiblingMessage) {
        let from = self.leader_replica;
        if let Some(follower) = self.followers.iter_mut().find(|it| it.replica == to) {
            follower.inbox.push(Input::SiblingMessage { from, message });
        }
    }
}

impl LoadSimulation {
    /// Gives the member at `index`, which has not run yet, three connected nodes.
    pub(super) fn create_trio(&mut self, index: usize) {
        let (member, replicas) = (AccountId(index as u32), vec![0, 1, 2]);
        let mut followers = Vec::from_iter(replicas.iter().map(|&replica| {
            let (seed, tuning) = (self.rng.random(), self.tuning.clone());
            let options = NodeOptions { member, replica, replicas: replicas.clone(), seed, tuning };
            let (signer, (log, history)) = (RecordingSigner::new(member), Default::default());
            let node =
                Node::new(options, self.membership.clone(), signer, log, history, create_time(0));
            let others = replicas.iter().copied().filter(|&other| other != replica);
            let inbox = others.map(|replica| Input::SiblingLink { replica, is_connected: true });
            let node = node.expect("an empty disk is valid");
            Follower { replica, node, inbox: inbox.collect(), write_count: 0, probe_end_ms: None }
        }));
        let (Follower { node, inbox, .. }, member) =
            (followers.remove(0), &mut self.members[index]);
        (member.node, member.inbox, member.siblings.followers) = (node, inbox, followers);
    }

    /// Runs a step of each follower of the member at `index` that has work.
    pub(super) fn run_followers(&mut self, index: usize) {
        let (now_ms, now) = (self.now_ms, create_time(self.now_ms));
        for position in 0..self.members[index].siblings.followers.len() {
            let siblings = &mut self.members[index].siblings;
            let follower = &mut siblings.followers[position];
            if follower.probe_end_ms.take_if(|end_ms| *end_ms <= now_ms).is_some() {
                follower.inbox.push(Input::SiblingUnreachable(siblings.leader_replica));
            }
            if follower.inbox.is_empty() && follower.node.get_deadline_ms() > now_ms {
                continue;
            }
            let _span = tracing::info_span!("at", ms = now_ms, follower_of = index).entered();
            let Follower { node, inbox, .. } = follower;
            let result = inbox.drain(..).try_for_each(|input| node.handle(now, input));
            result.and_then(|()| node.advance(now)).expect("a history in memory cannot fail");
            take_operation_counts();
            while let Some(effect) =
                self.members[index].siblings.followers[position].node.poll_effect()
            {
                if matches!(effect, Effect::SetLeading(true)) {
                    return self.promote_follower(index, position);
                }
                self.perform_follower_effect(index, position, effect);
            }
        }
    }

    fn perform_follower_effect(&mut self, index: usize, position: usize, effect: Effect) {
        let member = &mut self.members[index];
        let Siblings { followers, leader_replica, has_leader_failed, .. } = &mut member.siblings;
        let follower = &mut followers[position];
        match effect {
            Effect::SendSibling { to, message } => {
                let input = Input::SiblingMessage { from: follower.replica, message };
                match followers.iter_mut().find(|it| it.replica == to) {
                    Some(receiver) => receiver.inbox.push(input),
                    None => member.inbox.extend((to == *leader_replica).then_some(input)),
                }
            }
            Effect::Write(_) => {
                follower.write_count += 1;
                follower.inbox.push(Input::WritesCompleted { count: follower.write_count });
            }
            Effect::StoreWitnessTable(_) => follower.inbox.push(Input::WitnessTableStored),
            Effect::RunTask(task) => follower.inbox.push(Input::TaskCompleted(task.run())),
            Effect::QueryLedgerHeight { nonce } | Effect::QueryConfirmedLedgerHeight { nonce } => {
                let height = self.ledger.view().height;
                follower.inbox.push(Input::LedgerHeight(HeightAnswer { nonce, height }));
            }
            Effect::ProbeSibling(_) if *has_leader_failed => {
                follower.probe_end_ms = Some(self.now_ms + PROBE_DURATION_MS);
            }
            _ => {}
        }
    }

    /// Gives the links and the clients of the member at `index` to the follower at `position`.
    fn promote_follower(&mut self, index: usize, position: usize) {
        let member = &mut self.members[index];
        assert!(member.siblings.has_leader_failed, "member {index} has two leaders");
        let Follower { replica, node, inbox, write_count, .. } =
            member.siblings.followers.remove(position);
        (member.node, member.inbox, member.deadline_ms) = (node, inbox, 0);
        (member.write_count, member.syncing_count) = (write_count, write_count);
        member.feed_request_id = None;
        let siblings = &mut member.siblings;
        (siblings.leader_replica, siblings.has_leader_failed) = (replica, false);
        siblings.takeover_ms = Some(self.now_ms);
        let payments = siblings.calls.drain(..).flat_map(|(_, payments)| payments).collect();
        self.send_request(index, Request::Queue(QueueRequest::Submit { payments, wait_ms: 0 }));
        for peer in (0..self.members.len()).filter(|&peer| peer != index) {
            self.links.connect_hosts(index, peer);
            let input = Input::PeerLink { member: AccountId(index as u32), is_connected: true };
            self.delayed_inputs.schedule(self.get_round_trip_ms(index, peer) / 2, (peer, input));
        }
    }

    /// Returns whether a message that arrives now was sent to the failed leader of the member at `to`.
    pub(super) fn is_sent_to_failed_leader(&self, from: usize, to: usize) -> bool {
        let takeover_ms = self.members[to].siblings.takeover_ms;
        takeover_ms.is_some_and(|ms| self.now_ms + 1 < ms + self.get_round_trip_ms(from, to))
    }

    fn get_round_trip_ms(&self, first: usize, second: usize) -> u64 {
        let shape = &self.links.shape;
        shape.paths[shape.get_site(first)][shape.get_site(second)].round_trip_ms
    }
}
