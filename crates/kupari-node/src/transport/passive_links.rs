//! Keeps a follower connected to the other members' leaders, if those are far.
//!
//! A handshake takes three round trips, and a new leader needs one with a quorum before it can pay. So the
//! followers of a member that is far from a quorum make theirs in advance. Such a link carries almost
//! nothing: it is opened slowly under load, pinged seldom, and checked when its node begins to need it.
//!
//! Only the follower dials such a link, and only some time after its own leader has reached that node. So it dials
//! nobody during an outage, and its handshakes follow those of the leaders.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::Instant;

use super::endpoint::EndpointState;
use super::limits::PEER_LIMITS;
use super::pacing::DialRole;
use super::{Endpoint, NodeId, TIMER_INTERVAL, Transport};

/// With a shorter round trip to a quorum, handshakes take little of a failover's time.
const MIN_FAR_ROUND_TRIP_MS: u64 = 20;
/// The members that a follower dials in each tick of the transport. Under load, handshakes must delay no payment.
const IDLE_DIAL_COUNT: usize = 12;
const LOADED_DIAL_COUNT: usize = 1;
/// A follower that gets this much from its siblings in one tick is under load.
const MIN_LOADED_BYTES: usize = 16 << 10;
/// A dial waits for one to three times this, per member. All followers learn of a new leader at once, while that is
/// busy with its takeover.
const DIAL_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);
/// The further delay after an attempt.
const RETRY_DELAY: Duration = Duration::from_secs(4);

/// The leaders that a follower has yet to dial.
#[derive(Default)]
pub(super) struct PassiveDials {
    due_times: HashMap<NodeId, Instant>,
    /// What has arrived from siblings since the previous tick.
    pub sibling_bytes: usize,
}

impl Transport {
    /// Notes when every quorum of this leader has a far member. The member keeps that result while it runs.
    pub(super) fn measure_quorum_distance(&mut self) {
        let policy = self.connector.handshaker.lock_policy();
        if !policy.is_leading || policy.is_far_from_quorum || policy.slowdown > 1 {
            return;
        }
        drop(policy);
        let membership = self.connector.handshaker.membership.get();
        let mut round_trips = self.list_round_trips();
        round_trips.retain(|&(member, _)| membership.committee.contains(member));
        // Round trips on loopback are long only if the machine lacks cores, which more links would worsen.
        let is_local = |member_index: usize| {
            let first = self.addresses.get(member_index).and_then(|addresses| addresses.first());
            first
                .and_then(|it| it.as_str().parse::<SocketAddr>().ok())
                .is_some_and(|it| it.ip().is_loopback())
        };
        let far = round_trips.iter().filter(|(member, round_trip)| {
            round_trip.min_ms >= MIN_FAR_ROUND_TRIP_MS && !is_local(member.index())
        });
        let committee = &membership.committee;
        if far.count() > committee.member_count() - committee.quorum_size() {
            self.update_role(|policy| policy.is_far_from_quorum = true);
            self.leader_hints.is_unsent = true;
        }
    }

    /// Tells the scheduler which links of a peer's `state` carry no payments.
    pub(super) fn mark_passive_links(&self, state: &EndpointState) {
        let is_active = self.connector.handshaker.lock_policy().is_active();
        // The link to a leader that has vanished never says that it stopped leading.
        let leader = state.get_sending_link().map(|link| link.remote);
        self.peers.scheduler.update(|scheduler, _| {
            for link in &state.links {
                let is_used = is_active && link.may_send && Some(link.remote) == leader;
                scheduler.set_passive(link.id, !is_used);
            }
        });
    }

    /// Starts the dials of one tick, if this node keeps passive links.
    pub(super) fn start_passive_dials(&mut self, now: Instant) {
        let is_loaded = std::mem::take(&mut self.passive_dials.sibling_bytes) >= MIN_LOADED_BYTES;
        let earlier_times = std::mem::take(&mut self.passive_dials.due_times);
        let handshaker = &self.connector.handshaker;
        let policy = handshaker.lock_policy();
        if policy.is_active() || !policy.admits_peers() {
            return;
        }
        drop(policy);
        let min_delay = DIAL_DELAY_PER_MEMBER * self.addresses.len() as u32;
        let draw_due_time = || now + min_delay.mul_f64(rand::random_range(1.0..3.0));
        let mut due_dials = Vec::new();
        for remote in self.leader_hints.list_reached_leaders() {
            let state = self.endpoints.get(&Endpoint::Peer(remote.member));
            let addresses = self.addresses.get(remote.member.index());
            if !state.is_some_and(|state| state.has_link(remote))
                && handshaker.admit_node(remote).is_ok()
                && !self.former_members.contains(remote.member)
                && let Some(address) = addresses.and_then(|it| it.get(usize::from(remote.replica)))
            {
                let due_time = earlier_times.get(&remote).copied().unwrap_or_else(draw_due_time);
                self.passive_dials.due_times.insert(remote, due_time);
                due_dials.extend((due_time <= now).then_some((remote, address)));
            }
        }
        due_dials.shuffle(&mut rand::rng());
        due_dials.truncate(if is_loaded { LOADED_DIAL_COUNT } else { IDLE_DIAL_COUNT });
        for (remote, address) in due_dials {
            self.passive_dials.due_times.insert(remote, draw_due_time() + RETRY_DELAY);
            let state = (self.endpoints.entry(Endpoint::Peer(remote.member)))
                .or_insert_with(|| EndpointState::new(&PEER_LIMITS));
            if state.dialers.iter().all(|(_, dialer)| dialer.is_finished()) {
                let start = now + TIMER_INTERVAL.mul_f64(rand::random());
                let dialer =
                    self.connector.spawn_dialer(remote, address.clone(), start, DialRole::Passive);
                state.dialers = vec![(remote, dialer)];
            }
        }
    }

    /// Pings the links that keep out another process of their node, which has probably restarted.
    pub(super) fn ping_contested_links(&mut self) {
        let nodes =
            std::mem::take(&mut self.connector.handshaker.lock_policy().identities.contested_nodes);
        for node in nodes {
            let state = self.endpoints.get(&Endpoint::Peer(node.member));
            for link in
                state.into_iter().flat_map(|state| &state.links).filter(|it| it.remote == node)
            {
                self.peers.scheduler.update(|scheduler, _| scheduler.request_ping(link.id));
            }
        }
    }
}
