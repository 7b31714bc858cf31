//! The inputs that every role reads, and the outputs that leave the node.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::crypto::Signature;
use kupari_types::{AccountId, Header, Membership, Time};
use rand::RngExt;
use rand::rngs::StdRng;

use super::gate::{Action, Gate};
use super::interval_clock::IntervalClock;
use super::invalid::InvalidData;
use super::peers::Peers;
use crate::api::{RequestError, Response};
use crate::history::{HistoryEntry, HistoryRecord};
use crate::message::PeerMessage;
use crate::node_io::Origin;
use crate::safety::AncestorPermit;
use crate::state::{MemberState, Record, WorkingState};
use crate::step::stage_times::StageTimes;
use crate::{Effect, Tuning};

/// The number of uncommitted log entries at which the leader takes no new work.
const MAX_BACKLOG: usize = 64;

/// What a new leader starts from.
pub(crate) struct StepOptions<'a> {
    pub membership: Arc<Membership>,
    pub member: AccountId,
    pub tuning: Tuning,
    /// The state after the whole log, including its uncommitted entries.
    pub state: MemberState,
    /// What those entries add to the history.
    pub uncommitted_entries: &'a [HistoryEntry],
    pub rng: StdRng,
    pub now: Time,
}

/// No role communicates with another through this type: a role takes whatever else it reads as a
/// parameter, and returns what it produces.
pub(crate) struct Step {
    pub membership: Arc<Membership>,
    pub member: AccountId,
    pub tuning: Tuning,
    pub now: Time,
    pub clock: IntervalClock,
    pub working: WorkingState,
    pub gate: Gate,
    /// The secrets of the member's node keys, oldest first.
    pub secrets: Vec<kupari_types::Digest>,

    pub peers: Peers,

    pub rng: StdRng,

    pub effects: Vec<Effect>,
    /// Messages from this member to itself. They take the same path as any peer's.
    pub loopback: VecDeque<PeerMessage>,

    pub deadline_ms: u64,
    pub stage_times: StageTimes,
}

impl Step {
    pub fn new(options: StepOptions<'_>, gate: Gate) -> Self {
        let StepOptions { membership, member, tuning, state, uncommitted_entries, mut rng, now } =
            options;
        Self {
            clock: IntervalClock::new(&membership, member, rng.random(), now),

            peers: Peers::new(&membership, member),
            working: WorkingState::new(state, uncommitted_entries, gate.derive_secret()),
            secrets: gate.list_secrets(),
            effects: Vec::new(),
            loopback: VecDeque::new(),

            deadline_ms: 0,
            stage_times: StageTimes::default(),
            membership,
            member,
            tuning,
            now,
            gate,
            rng,
        }
    }

    pub fn state(&self) -> &MemberState {
        self.working.state()
    }

    /// Returns whether the observed view lists the key of this node as the member's current one.
    pub fn has_current_key(&self) -> bool {
        self.membership.roster().find_key_version(self.member) == Some(self.gate.key_version())
    }

    /// Returns whether the member has replaced a node key without its secrets. The view may precede that.
    pub fn has_lost_secrets(&self) -> bool {
        let earlier_count =
            kupari_types::MAX_WRAPPED_SECRET_COUNT.min(self.gate.key_version() as usize);
        self.secrets.len() <= earlier_count
            || self.membership.registry.has_lost_secrets(self.member)
    }

    pub fn chain_version(&self) -> u64 {
        self.working.chain_version()
    }

    pub fn cut_version(&self) -> u64 {
        self.working.cut_version()
    }

    pub fn now_ms(&self) -> u64 {
        self.now.monotonic_ms
    }

    /// Returns the Unix time for records and answers.
    pub fn get_timestamp_ms(&self) -> u64 {
        self.clock.get_timestamp_ms(self.now)
    }

    /// Sends the clock's queries, and dates the events that have waited for its first answers.
    pub fn advance_clock(&mut self) {
        let is_reachable = |peer| self.peers.is_reachable(peer, self.now.monotonic_ms);
        let deadline_ms = self.clock.advance(self.now, is_reachable, &mut self.effects);
        self.wake_at(deadline_ms);
        if self.gate.is_awaiting_timestamp && !self.clock.is_timestamp_provisional(self.now) {
            let time_ms = self.get_timestamp_ms();
            self.working.apply(time_ms, HistoryRecord::SetTime(time_ms).into(), drop);
            self.gate.set_timestamp(time_ms);
        }
    }

    /// Returns whether `deadline_ms` has passed. If not, the leader is advanced again by then.
    pub fn poll_deadline(&mut self, deadline_ms: u64) -> bool {
        let is_due = deadline_ms <= self.now_ms();
        if !is_due {
            self.wake_at(deadline_ms);
        }
        is_due
    }

    /// Has the leader advanced again by `deadline_ms`.
    pub fn wake_at(&mut self, deadline_ms: u64) {
        self.deadline_ms = self.deadline_ms.min(deadline_ms);
    }

    /// Returns the time `delay_ms` from now, and has the leader advanced again by then.
    pub fn schedule(&mut self, delay_ms: u64) -> u64 {
        let deadline_ms = self.now_ms().saturating_add(delay_ms);
        self.wake_at(deadline_ms);
        deadline_ms
    }

    /// Applies `record` to the working state, and replicates it at once.
    pub fn record(&mut self, record: impl Into<Record>) {
        self.record_by(record.into(), 0);
    }

    /// Like [`Step::record`], but lets the record wait to share a sync with later ones.
    pub fn record_lazily(&mut self, record: impl Into<Record>) {
        self.record_by(record.into(), self.get_lazy_deadline_ms());
    }

    /// Like [`Step::record_lazily`], for at most `delay_ms`.
    pub fn record_within(&mut self, record: impl Into<Record>, delay_ms: u64) {
        self.record_by(record.into(), self.get_lazy_deadline_ms().min(self.now_ms() + delay_ms));
    }

    pub fn get_lazy_deadline_ms(&self) -> u64 {
        self.now_ms() + self.tuning.accept_delay_ms
    }

    /// Like [`Step::record_lazily`], until `deadline_ms`.
    pub fn record_by(&mut self, record: Record, deadline_ms: u64) {
        let time_ms = self.get_timestamp_ms();
        let has_event = self
            .working
            .apply(time_ms, record, |record| self.gate.push_record(record, deadline_ms));
        self.gate.is_awaiting_timestamp |=
            has_event && self.clock.is_timestamp_provisional(self.now);
    }

    /// Performs `action` as soon as every record so far is committed.
    pub fn after_commit(&mut self, action: Action) {
        self.gate.push_action(action, 0);
    }

    /// Returns whether the member's nodes are too far behind the working state for new work.
    pub fn is_backlogged(&self) -> bool {
        self.gate.get_backlog() >= MAX_BACKLOG
    }

    /// A light account is no peer, so it gets nothing.
    pub fn send(&mut self, to: AccountId, message: impl Into<PeerMessage>) {
        let message = message.into();
        if to == self.member {
            self.loopback.push_back(message);
            self.wake_at(0);
        } else if !to.is_light() {
            self.effects.push(Effect::SendPeer { to, message });
        }
    }

    pub fn respond(&mut self, origin: Origin, result: Result<Response, RequestError>) {
        self.effects.push(origin.create_response(result));
    }

    /// Sends `message` to every member, this one included.
    pub fn broadcast(&mut self, message: impl Into<PeerMessage>) {
        let message = message.into();
        self.effects.push(Effect::Broadcast(message.clone()));
        self.send(self.member, message);
    }

    /// Ignores `peer` for a while, unless another roster explains the message that was dropped for `reason`.
    pub fn ban(&mut self, peer: AccountId, reason: &str) {
        if InvalidData::depends_on_roster(reason) || self.now_ms() < self.peers.bans_start_ms {
            let peer = self.membership.registry.get_name(peer);
            return tracing::debug!(peer, reason, "dropped a message");
        }
        tracing::warn!(
            peer = self.membership.registry.get_name(peer),
            reason,
            "ignoring a faulty member"
        );
        self.peers.ban(peer, self.now.monotonic_ms + self.tuning.ban_ms);
    }

    /// Returns the signatures of the pending headers below `certified`, if that is a pending one too.
    pub fn sign_ancestors(&self, certified: &Header) -> Vec<Signature> {
        let pending = self.working.iter_pending_headers();
        let permits = AncestorPermit::list_permits(pending, certified).into_iter();
        permits.map(|permit| self.gate.sign_ancestor(&self.membership, permit).signature).collect()
    }

    pub fn list_reachable_peers(&self) -> Vec<AccountId> {
        let (membership, epoch) = (&self.membership, self.membership.epoch());
        let peers = membership.registry.accounts().filter(|&member| member != self.member);
        let peers = peers.filter(|&peer| membership.is_endorser(epoch, peer));
        peers.filter(|&peer| self.peers.is_reachable(peer, self.now_ms())).collect()
    }

    pub fn has_quorum_connected(&self) -> bool {
        self.peers.connected_count() >= self.membership.committee.quorum_size()
    }
}

#[cfg(test)]
impl Step {
    /// Returns the step of member 0 of `network` at genesis.
    pub fn from_test_network(network: &kupari_types::testing::TestNetwork) -> Self {
        let (membership, member) = (network.membership.clone(), AccountId(0));
        let (state, rng) =
            (MemberState::new(&membership, member), rand::SeedableRng::from_seed([0; 32]));
        let (tuning, now) = Default::default();
        let seed =
            StepOptions { membership, member, tuning, state, uncommitted_entries: &[], rng, now };
        let mut step = Self::new(seed, Gate::new(network.keys[0].clone(), 1));
        step.clock.trust_system_clock();
        step
    }

    /// Changes the state as a restart of all nodes with intact disks does.
    pub fn begin_test_recovery(&mut self) {
        self.working.begin_test_recovery();
    }
}
