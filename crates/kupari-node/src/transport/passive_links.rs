//! Keeps a follower connected to the other members' leaders, if those are far.
//!
//! A handshake takes three round trips, and a new leader needs one with a quorum before it can pay. So the
//! followers of a member that is far from a quorum make theirs in advance. Such a link carries almost
//! nothing: it is opened slowly, pinged seldom, and checked when its node begins to need it.

use std::net::SocketAddr;
use std::time::Duration;

use super::endpoint::EndpointState;
use super::{Endpoint, Transport};

/// With a shorter round trip to a quorum, handshakes take little of a failover's time.
const MIN_FAR_ROUND_TRIP_MS: u64 = 20;
/// Followers spread their dials over this time for each member, so that handshakes delay no payment.
const DIAL_PERIOD_PER_MEMBER: Duration = Duration::from_secs(1);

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
        self.peers.scheduler.update(|scheduler, _| {
            for link in &state.links {
                scheduler.set_passive(link.id, !is_active || !link.may_send);
            }
        });
    }

    /// Returns how much later than otherwise the node dials `endpoint`.
    pub(super) fn draw_passive_delay(&self, endpoint: Endpoint) -> Duration {
        let is_urgent = matches!(endpoint, Endpoint::Sibling(_))
            || self.connector.handshaker.lock_policy().is_active();
        let period = std::env::var("F_DIAL").map_or(DIAL_PERIOD_PER_MEMBER, |it| Duration::from_millis(it.parse().unwrap())) * self.addresses.len() as u32;
        if is_urgent { Duration::ZERO } else { period.mul_f64(rand::random()) }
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
