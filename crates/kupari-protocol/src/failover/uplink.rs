//! Measures whether this node exchanges messages with a quorum of members.
//!
//! Links take seconds to notice that they are dead. So when nothing arrives, or its own batch gets no
//! certificate, the node pings one member per tick, and more while none answers. It counts ticks, not
//! time, so that its own pauses are not held against its uplink.

use std::collections::{BTreeSet, VecDeque};

use kupari_types::ledger::ReplicaId;
use kupari_types::{AccountId, Membership};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::create_send;
use crate::Effect;
use crate::message::FailoverMessage;

/// Just under the heartbeat interval, so that heartbeats cause the ticks and the deadline seldom passes.
const TICK_MS: u64 = 180;
/// The uplink is lost once no ping has been answered for this many ticks.
const MAX_SILENT_TICKS: u32 = 6;
/// The ticks without any message before a ping. An idle leader gets one every second.
const MAX_QUIET_TICKS: u32 = 6;
/// The ticks for which one batch may be pending before a ping.
const MAX_PENDING_TICKS: u32 = 4;
/// While more than f members answer, a missing quorum is probably the others' failure. Their
/// surviving nodes get this many ticks to connect.
const MAX_MINORITY_TICKS: u32 = 12;
/// While the quorum needs the members without a connected leader, those that have not answered are
/// pinged at doubling intervals. After this many ticks, all are asked again.
const STANDBY_PERIOD_TICKS: u32 = 128;
/// A node without a quorum stops counting as connecting after this many ticks without a further member.
const MAX_CONNECTING_TICKS: u32 = 28;

#[derive(Default)]
pub(crate) struct UplinkMonitor {
    /// The other members to whose leaders this node has links.
    pub connected: BTreeSet<AccountId>,
    /// The members whose links were open before the measurement began, and have yet to carry an answer.
    unconfirmed: BTreeSet<AccountId>,
    /// The other members of which a standby node has answered.
    answered: BTreeSet<AccountId>,
    has_had_quorum: bool,
    /// The largest size of `connected` at any tick, and the ticks since it grew.
    peak_connected_count: usize,
    ticks_since_peak: u32,
    /// Whether any other message has arrived since the last tick.
    pub has_traffic: bool,
    quiet_tick_count: u32,
    pending_index: Option<u64>,
    pending_tick_count: u32,
    has_pong: bool,
    silent_tick_count: u32,
    /// The ticks since the connected leaders were last a quorum.
    leaderless_tick_count: u32,
    /// The ticks for which the latest quorum still counts.
    grace_tick_count: u32,
    next_tick_ms: Option<u64>,
}

impl UplinkMonitor {
    pub fn add_connected(&mut self, member: AccountId) {
        self.connected.insert(member);
        self.answered.remove(&member);
        self.unconfirmed.remove(&member);
    }

    /// Pings all connected members if the measurement is about to begin, and counts each only once it has answered. A
    /// follower's passive links may be dead, and it would then take over from a leader whose uplink is no worse.
    pub fn confirm_passive_links(&mut self, replica: ReplicaId, effects: &mut VecDeque<Effect>) {
        if self.next_tick_ms.is_none() {
            self.unconfirmed = self.connected.clone();
            let create_ping = |&to| create_send(to, FailoverMessage::Ping(replica));
            effects.extend(self.unconfirmed.iter().map(create_ping));
        }
    }

    /// Returns whether the number of connected members is still growing toward a first quorum.
    pub fn is_connecting(&self) -> bool {
        !self.has_had_quorum
            && !self.connected.is_empty()
            && self.ticks_since_peak < MAX_CONNECTING_TICKS
    }

    /// Takes the index of the member's own batch that awaits a certificate, if any.
    pub fn set_pending_index(&mut self, index: Option<u64>) {
        if std::mem::replace(&mut self.pending_index, index) != index {
            self.pending_tick_count = 0;
        }
    }

    pub fn handle_pong(&mut self, from: AccountId) {
        (self.has_pong, self.silent_tick_count) = (true, 0);
        self.unconfirmed.remove(&from);
        if !self.connected.contains(&from) {
            self.answered.insert(from);
        }
    }

    /// Ends the measurement, because the node has no links to other members.
    pub fn stop(&mut self) {
        if self.next_tick_ms.is_some() {
            *self = Self { connected: std::mem::take(&mut self.connected), ..Self::default() };
        }
    }

    /// Sends the pings that are due, and returns whether the node has an uplink.
    pub fn advance(
        &mut self,
        now_ms: u64,
        membership: &Membership,
        (member, replica): (AccountId, ReplicaId),
        rng: &mut StdRng,
        effects: &mut VecDeque<Effect>,
    ) -> bool {
        let leader_count = 1 + self.connected.len();
        if self.next_tick_ms.is_none_or(|tick_ms| tick_ms <= now_ms) {
            self.next_tick_ms = Some(now_ms + TICK_MS);
            self.ticks_since_peak = self.ticks_since_peak.saturating_add(1);
            if self.connected.len() > self.peak_connected_count {
                (self.peak_connected_count, self.ticks_since_peak) = (self.connected.len(), 0);
            }
            let has_traffic = std::mem::take(&mut self.has_traffic);
            self.quiet_tick_count = if has_traffic { 0 } else { self.quiet_tick_count + 1 };
            self.pending_tick_count += u32::from(self.pending_index.is_some());
            let mut pinged = Vec::new();
            if !self.has_pong
                || self.silent_tick_count > 0
                || self.quiet_tick_count >= MAX_QUIET_TICKS
                || self.pending_tick_count >= MAX_PENDING_TICKS
            {
                (self.quiet_tick_count, self.pending_tick_count) = (0, 0);
                let ping_count = 1 << (self.silent_tick_count % MAX_SILENT_TICKS);
                pinged = self.connected.iter().copied().sample(rng, ping_count);
                self.silent_tick_count = (self.silent_tick_count + 1).min(MAX_SILENT_TICKS);
            }
            self.grace_tick_count = self.grace_tick_count.saturating_sub(1);
            if leader_count >= membership.committee.quorum_size() {
                (self.leaderless_tick_count, self.answered) = Default::default();
            } else if self.has_had_quorum {
                let phase = self.leaderless_tick_count % STANDBY_PERIOD_TICKS;
                self.answered.retain(|_| phase > 0);
                if phase.is_power_of_two() && phase > 1 {
                    let is_reached = |other| {
                        other == member
                            || self.connected.contains(&other)
                            || self.answered.contains(&other)
                    };
                    pinged
                        .extend(membership.committee.members().filter(|&other| !is_reached(other)));
                }
                self.leaderless_tick_count += 1;
            }
            effects.extend(
                pinged.into_iter().map(|to| create_send(to, FailoverMessage::Ping(replica))),
            );
        }
        let reached_count = self.count_reached_members();
        if reached_count >= membership.committee.quorum_size() {
            (self.grace_tick_count, self.has_had_quorum) = (MAX_MINORITY_TICKS, true);
        } else if reached_count <= membership.committee.fault_tolerance() {
            self.grace_tick_count = 0;
        }
        self.has_pong && self.grace_tick_count > 0 && self.silent_tick_count < MAX_SILENT_TICKS
    }

    /// Returns the number of members, this one included, of which the node reaches any node.
    pub fn count_reached_members(&self) -> usize {
        let unconfirmed_count = self.unconfirmed.intersection(&self.connected).count();
        1 + self.connected.len() - unconfirmed_count + self.answered.len()
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.next_tick_ms.map_or(u64::MAX, |tick_ms| tick_ms + TICK_MS / 2)
    }
}
