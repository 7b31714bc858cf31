//! What all roles of the leader share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use kupari_types::{Batch, CertificateVerifier, Committee, MemberId, Time};
use rand::rngs::StdRng;

use super::gate::{Action, Gate};
use super::peers::Peers;
use super::wall_clock::WallClock;
use crate::aggregation::pacemaker::Cadence;
use crate::aggregation::topology::Topology;
use crate::api::{RequestError, Response};
use crate::catch_up::abstention::NamedBlocks;
use crate::chain::conflicts::Conflicts;
use crate::chain::fetch_queue::FetchQueue;
use crate::chain::recent::RecentBatches;
use crate::chain::record::ChainRecord;
use crate::chain::view_age::ViewAge;
use crate::failover::SessionTag;
use crate::feed::incoming::IncomingBatch;
use crate::history::HistoryRecord;
use crate::message::{Bundle, PeerMessage};
use crate::node_io::Origin;
use crate::payments::failure_backup::{FailureBackup, FailureKey};
use crate::payments::id_registry::IdRegistry;
use crate::payments::record::PaymentsRecord;
use crate::safety::Voter;
use crate::state::{HistorySink, MemberState, Record};
use crate::{Effect, Tuning};

/// The number of uncommitted log entries at which the leader takes no new work.
const MAX_BACKLOG: usize = 64;

pub(crate) struct Context {
    pub committee: Arc<Committee>,
    pub member: MemberId,
    pub tuning: Tuning,
    pub now: Time,
    pub clock: WallClock,
    pub view_age: ViewAge,
    /// Includes records that are not committed yet. Nothing that rests on it leaves the node,
    /// except through the gate or as data that verifies itself.
    state: MemberState,
    pub gate: Gate,
    pub ids: IdRegistry,
    pub failure_backup: FailureBackup,
    pub failure_key: FailureKey,
    pub cadence: Cadence,
    pub peers: Peers,
    pub topology: Topology,
    pub recent: RecentBatches,
    pub conflicts: Conflicts,
    pub named_blocks: NamedBlocks,
    pub fetch_queue: FetchQueue,
    pub verifier: CertificateVerifier,
    pub rng: StdRng,
    pub session_tag: SessionTag,
    pub effects: Vec<Effect>,
    /// Messages from this member to itself. They take the same path as any peer's.
    pub loopback: VecDeque<PeerMessage>,
    /// The aggregator's new bundles, until the relay role sends them.
    pub outgoing_bundles: Vec<Arc<Bundle>>,
    /// Newly applied batches that pay this member, until the feed takes them.
    pub incoming_batches: Vec<IncomingBatch>,
    /// Payers whose heads moved without their batches, until the feed takes them.
    pub merged_payers: Vec<MemberId>,
    /// A payer with a certified header that is not on the chain of its head, until the head gossip takes it.
    pub diverged_payer: Option<MemberId>,
    /// By payer, the highest index of a verified head that lacks a payment of the cut, and so is never merged.
    pub refused_indexes: BTreeMap<MemberId, u64>,
    /// Set when recovery releases queued payments that it held, until the batch builder takes note.
    pub is_queue_unblocked: bool,
    /// Grows whenever the cut or the ledger view changes.
    cut_version: u64,
    pub deadline_ms: u64,
}

impl Context {
    pub fn new(options: crate::leader::LeaderOptions, gate: Gate) -> Self {
        let crate::leader::LeaderOptions { committee, member, tuning, state, ids, rng, now } =
            options;
        Self {
            cadence: Cadence::new(&tuning, committee.member_count()),
            clock: WallClock::new(&committee, state.time_ms()),
            view_age: ViewAge::default(),
            peers: Peers::new(&committee, member),
            topology: Topology::new(committee.member_count()),
            recent: RecentBatches::new(committee.member_count(), tuning.recent_bytes),
            named_blocks: NamedBlocks::default(),
            conflicts: Conflicts::new(committee.member_count()),
            fetch_queue: FetchQueue::default(),
            // Enough for the certificates of every head, and of the bundles of several minutes.
            verifier: CertificateVerifier::new(committee.clone(), 3_500),
            ids,
            failure_backup: FailureBackup::new(&committee, state.get_failure_log(member)),
            failure_key: FailureKey(gate.derive_secret()),
            session_tag: SessionTag::default(),
            effects: Vec::new(),
            loopback: VecDeque::new(),
            outgoing_bundles: Vec::new(),
            incoming_batches: Vec::new(),
            merged_payers: Vec::new(),
            diverged_payer: None,
            refused_indexes: BTreeMap::new(),
            is_queue_unblocked: false,
            cut_version: 0,
            deadline_ms: 0,
            committee,
            member,
            tuning,
            now,
            state,
            gate,
            rng,
        }
    }

    pub fn state(&self) -> &MemberState {
        &self.state
    }

    pub fn cut_version(&self) -> u64 {
        self.cut_version
    }

    pub fn now_ms(&self) -> u64 {
        self.now.monotonic_ms
    }

    /// Returns the Unix time for records and answers.
    pub fn get_timestamp_ms(&self) -> u64 {
        self.clock.get_timestamp_ms(self.now)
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

    /// Like [`Context::record`], but lets the record wait to share a sync with later ones.
    pub fn record_lazily(&mut self, record: impl Into<Record>) {
        self.record_by(record.into(), self.get_lazy_deadline_ms());
    }

    pub fn get_lazy_deadline_ms(&self) -> u64 {
        self.now_ms() + self.tuning.accept_delay_ms
    }

    fn record_by(&mut self, record: Record, deadline_ms: u64) {
        if matches!(
            record,
            Record::Chain(
                ChainRecord::CertifyLocks { .. }
                    | ChainRecord::Advance { .. }
                    | ChainRecord::ObserveView(_)
                    | ChainRecord::ObserveUnchangedView(_)
            )
        ) {
            self.cut_version += 1;
        }
        let time_ms = self.get_timestamp_ms();
        let time = Some(HistoryRecord::SetTime(time_ms).into());
        let mut failed_ids = Vec::new();
        let mut records =
            time.filter(|_| self.state.time_ms() != time_ms).into_iter().chain([record]);
        // A failure and its fingerprint are in one log entry.
        while let Some(record) = records
            .next()
            .or_else(|| failed_ids.pop().map(|id| PaymentsRecord::LogFailedId(id).into()))
        {
            let mut note_entry = |entry: &_| {
                self.ids.note_recorded(entry);
                failed_ids.extend(self.failure_key.find_failed_id(entry));
            };
            self.state.apply(&record, &mut HistorySink::Preview(&mut note_entry));
            self.gate.push_record(record.shorten(&self.state), deadline_ms);
        }
    }

    /// Performs `action` as soon as every record so far is committed.
    pub fn after_commit(&mut self, action: Action) {
        self.gate.push_action(action, 0);
    }

    /// Returns whether the member's nodes are too far behind the working state for new work.
    pub fn is_backlogged(&self) -> bool {
        self.gate.get_backlog() >= MAX_BACKLOG
    }

    pub fn send(&mut self, to: MemberId, message: impl Into<PeerMessage>) {
        let message = message.into();
        if to == self.member {
            self.loopback.push_back(message);
            self.wake_at(0);
        } else {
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

    /// Ignores `peer` for a while, because it sent something that no honest member sends.
    pub fn ban(&mut self, peer: MemberId, reason: &str) {
        tracing::warn!(peer = self.committee.get_name(peer), reason, "ignoring a faulty member");
        self.peers.ban(peer, self.now.monotonic_ms + self.tuning.ban_ms);
    }

    /// Returns whether the cut has reached the index of `batch`, whose payer is a member.
    pub fn is_applied(&self, batch: &Batch) -> bool {
        batch.header().index <= self.state.cut().get_index(batch.header().payer)
    }

    /// Returns why the member endorses nothing at present, if so.
    pub fn get_endorsement_blocker(&self) -> Option<&'static str> {
        self.get_voter().get_blocker()
    }

    pub fn get_voter(&self) -> Voter<'_> {
        let view_age_ms = self.view_age.compute_age_ms(
            &self.committee,
            self.state.ledger().height,
            self.now_ms(),
        );
        self.state.get_voter(&self.committee, view_age_ms)
    }

    pub fn list_reachable_peers(&self) -> Vec<MemberId> {
        let peers = self.committee.members().filter(|&member| member != self.member);
        peers.filter(|&peer| self.peers.is_reachable(peer, self.now_ms())).collect()
    }

    pub fn has_quorum_connected(&self) -> bool {
        self.peers.connected_count() >= self.committee.quorum_size()
    }
}

#[cfg(test)]
impl Context {
    /// Returns the context of member 0 of `network` at genesis. Its view does not age.
    pub fn from_test_network(network: &kupari_types::testing::TestNetwork) -> Self {
        let (committee, member) = (network.committee.clone(), MemberId(0));
        let (state, rng) =
            (MemberState::new(&committee, member), rand::SeedableRng::from_seed([0; 32]));
        let (tuning, now) = Default::default();
        let ids = IdRegistry::new(state.outbox(), &[]);
        let seed = crate::leader::LeaderOptions { committee, member, tuning, state, ids, rng, now };
        let mut context = Self::new(seed, Gate::new(network.keys[0].clone(), 1));
        context.view_age.own_bound =
            Some(crate::leader::HeightBound::from_answer(&network.committee, 0, u64::MAX));
        context
    }

    /// Changes the state as a restart of all nodes with intact disks does.
    pub fn begin_test_recovery(&mut self) {
        let payload =
            kupari_replication::Payload::BeginTerm { is_recovery: true, is_restored: false };
        self.state.apply_payload(&payload, &mut HistorySink::Collect(&mut Vec::new())).unwrap();
    }
}
