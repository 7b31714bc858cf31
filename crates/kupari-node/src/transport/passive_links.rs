//! Keeps a follower connected to the other members' leaders, if those are far.
//!
//! A handshake takes three round trips, and a new leader needs one with a quorum before it can pay. So the
//! followers of a member that is far from a quorum make theirs in advance. Such a link carries almost
//! nothing: it is opened slowly under load, pinged seldom, and checked when its node begins to need it.

use std::net::SocketAddr;

use kupari_types::AccountId;
use rand::seq::SliceRandom;

use super::endpoint::EndpointState;
use super::{Endpoint, TIMER_INTERVAL, Transport};

/// With a shorter round trip to a quorum, handshakes take little of a failover's time.
const MIN_FAR_ROUND_TRIP_MS: u64 = 20;
/// The members that a follower dials in each tick of the transport. Under load, handshakes must delay no payment.
const IDLE_DIAL_COUNT: usize = 12;
const LOADED_DIAL_COUNT: usize = 1;
/// A follower that gets this much from its siblings in one tick is under load.
const MIN_LOADED_BYTES: usize = 16 << 10;

/// The members that a follower has yet to dial.
#[derive(Default)]
pub(super) struct PassiveDials {
    members: Vec<AccountId>,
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

    /// Queues the dial of `endpoint` and returns true, if its link would be passive.
    pub(super) fn queue_passive_dial(&mut self, endpoint: Endpoint) -> bool {
        let Endpoint::Peer(member) = endpoint else { return false };
        let policy = self.connector.handshaker.lock_policy();
        let is_passive = policy.admits_peers() && !policy.is_active();
        if is_passive && !self.passive_dials.members.contains(&member) {
            self.passive_dials.members.push(member);
        }
        is_passive
    }

    /// Starts the queued dials of one tick.
    pub(super) fn start_passive_dials(&mut self) {
        let PassiveDials { members, sibling_bytes } = &mut self.passive_dials;
        let is_loaded = std::mem::take(sibling_bytes) >= MIN_LOADED_BYTES;
        let count = if is_loaded { LOADED_DIAL_COUNT } else { IDLE_DIAL_COUNT };
        // A node that has become active has dialed every member.
        if self.connector.handshaker.lock_policy().is_active() {
            members.clear();
        }
        members.shuffle(&mut rand::rng());
        for member in members.split_off(members.len().saturating_sub(count)) {
            let offset = TIMER_INTERVAL.mul_f64(rand::random());
            self.start_dialers(Endpoint::Peer(member), |hints, remote| {
                offset + hints.get_dial_delay(remote)
            });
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
