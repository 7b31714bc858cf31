//! Opens and closes the transport's links, and chooses the one that sends.

use std::io;
use std::time::Duration;

use kupari_protocol::scheduler::SendScheduler;
use kupari_types::{AccountId, MemberSet};
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::{debug, info};

use super::endpoint::EndpointState;
use super::handshake::Connection;
use super::hello::Refusal;
use super::leader_hints::SECONDARY_DIAL_DELAY_PER_MEMBER;
use super::link::{Link, LinkId};
use super::pacing::DialRole;
use super::{Endpoint, Event, NodeId, TICKS_PER_WAKEUP, Transport};

impl Transport {
    pub(super) fn open_link(&mut self, connection: Connection) {
        let (remote, handshaker) = (connection.remote, &self.connector.handshaker);
        // The policy may have changed during the handshake.
        if handshaker.admit_node(remote).is_err()
            || handshaker.find_key(remote) != Ok(connection.remote_key)
        {
            return;
        }
        let process_id = connection.remote_process.id;
        let Some(process) = handshaker.lock_policy().identities.register_link(remote, process_id)
        else {
            return;
        };
        let is_leading = handshaker.lock_policy().is_leading;
        let has_role_changed = is_leading != connection.local_process.is_leading;
        let endpoint = self.get_endpoint(remote);
        self.next_link_id += 1;
        let link = if let Endpoint::Sibling(replica) = endpoint {
            info!(replica, "sibling connected");
            let address = connection.stream.get_ref().0.get_ref().peer_addr();
            self.sibling_addresses.extend(address.map(|it| (replica, it.ip().to_canonical())));
            let (mut link, driver) =
                self.siblings.open_link(self.next_link_id, connection, process);
            self.sibling_drivers.push(Box::pin(driver));
            link.may_send = true;
            self.leader_hints.is_unsent = true;
            link
        } else {
            debug!(?remote, "peer connected");
            let (link, driver) = self.peers.open_link(self.next_link_id, connection, process);
            tokio::spawn(driver);
            if has_role_changed && link.announce_role(is_leading).is_err() {
                return;
            }
            link
        };
        self.update_links(endpoint, |state| state.add_link(link));
    }

    pub(super) fn close_link(&mut self, endpoint: Endpoint, id: LinkId, error: &io::Error) {
        self.update_links(endpoint, |state| match (state.remove_link(id), endpoint) {
            (None, _) => {}
            (Some(_), Endpoint::Sibling(replica)) => info!(replica, %error, "sibling disconnected"),
            (Some(link), _) => debug!(remote = ?link.remote, %error, "peer disconnected"),
        });
    }

    /// Applies `update` to the links of `endpoint`, then reports and repairs what it changed.
    pub(super) fn update_links(
        &mut self,
        endpoint: Endpoint,
        update: impl FnOnce(&mut EndpointState),
    ) {
        let limits = endpoint.get_limits();
        let state = self.endpoints.entry(endpoint).or_insert_with(|| EndpointState::new(limits));
        let get_sending_id = |state: &EndpointState| state.get_sending_link().map(|link| link.id);
        let (previous_id, previous_count) = (get_sending_id(state), state.links.len());
        let was_stalled = state.get_sending_link().is_some_and(Link::is_stalled);
        update(state);
        let sending_id = get_sending_id(state);
        if let (Endpoint::Peer(_), Some(link)) = (endpoint, state.get_sending_link()) {
            self.leader_hints.set_leader(link.remote);
        }
        if sending_id != previous_id {
            self.leader_hints.is_unsent = true;
            let is_connected = state.get_sending_link().is_some_and(|link| !link.is_stalled());
            if is_connected || !was_stalled {
                self.link_events.push_back(Event::Link { endpoint, is_connected });
            }
        }
        if sending_id.is_none() && (previous_id.is_some() || state.links.len() < previous_count) {
            let delay = state.take_redial_delay();
            // The leader has probably changed, so all nodes are dialed together.
            self.restart_dialers(endpoint, delay, Duration::ZERO);
        }
        if let Endpoint::Peer(_) = endpoint {
            self.mark_passive_links(&self.endpoints[&endpoint]);
        }
    }

    pub(super) fn handle_tick(&mut self) {
        let now = Instant::now();
        self.poll_stalled_links();
        if self.overload.handle_tick(now) {
            (0..TICKS_PER_WAKEUP).for_each(|_| self.close_dead_links());
        }
        self.connector.handshaker.lock_policy().slowdown = self.overload.get_slowdown();
        self.connector.retry_budget.set_quorum(self.has_quorum_of_links());
        self.ping_contested_links();
        self.measure_quorum_distance();
        self.start_passive_dials(now);
        self.send_leader_hints();
        if self.linger_deadline.is_some_and(|deadline| deadline <= now) {
            self.apply_policy();
        }
    }

    fn has_quorum_of_links(&self) -> bool {
        let peers =
            self.endpoints.iter().filter(|(endpoint, _)| matches!(endpoint, Endpoint::Peer(_)));
        let links = peers.filter_map(|(_, state)| state.get_sending_link());
        let quorum_size = self.connector.handshaker.membership.get().committee.quorum_size();
        1 + links.filter(|link| !link.is_stalled()).count() >= quorum_size
    }

    /// Passes a tick to the schedulers, and closes the links that they report.
    fn close_dead_links(&mut self) {
        let groups = [&self.siblings, &self.peers];
        let dead_ids =
            groups.map(|group| group.scheduler.update(SendScheduler::handle_tick)).concat();
        let error = io::Error::new(io::ErrorKind::TimedOut, "no answer to a ping");
        for id in dead_ids {
            let has_link = |state: &EndpointState| state.links.iter().any(|link| link.id == id);
            if let Some((&endpoint, _)) = self.endpoints.iter().find(|(_, state)| has_link(state)) {
                self.close_link(endpoint, id, &error);
            }
        }
    }

    /// Takes `membership` if it has new key changes, closes the links of those keys, and dials their replacements.
    pub fn close_frozen_links(&mut self, membership: &std::sync::Arc<kupari_types::Membership>) {
        let latest = &self.connector.handshaker.membership;
        let known_count = latest.get().roster().key_changes().len();
        let Some(changes @ [_, ..]) = membership.roster().key_changes().get(known_count..) else {
            return;
        };
        self.add_accounts(membership.registry.account_count());
        self.connector.handshaker.membership.update(membership);
        for change in changes {
            self.close_peer_links(change.account, &io::Error::other(Refusal::FrozenKey));
            self.forwarding.remove_pair(change.account);
        }
        self.restart_all_dialers();
    }

    /// Takes `former_members`, and closes the links for which [`Transport::is_restricted_peer`] changes.
    pub fn set_former_members(&mut self, former_members: MemberSet) {
        if former_members == self.former_members {
            return;
        }
        let accounts = self.connector.handshaker.membership.get().registry.accounts();
        let previous = Vec::from_iter(accounts.map(|peer| (peer, self.is_restricted_peer(peer))));
        self.former_members = former_members;
        let error = io::Error::other("the set of former members has changed");
        for (peer, was_restricted) in previous {
            if self.is_restricted_peer(peer) != was_restricted {
                self.close_peer_links(peer, &error);
            }
        }
        self.restart_all_dialers();
    }

    fn close_peer_links(&mut self, peer: AccountId, error: &io::Error) {
        let endpoint = Endpoint::Peer(peer);
        let links = self.endpoints.get(&endpoint).into_iter().flat_map(|state| &state.links);
        for id in Vec::from_iter(links.map(|link| link.id)) {
            self.close_link(endpoint, id, error);
        }
    }

    /// Closes the links that are no longer admitted, and restarts all dialers.
    pub(super) fn apply_policy(&mut self) {
        self.linger_deadline = None;
        let handshaker = self.connector.handshaker.clone();
        let links = self.endpoints.values().flat_map(|state| &state.links);
        let refused_links: Vec<_> = links
            .filter_map(|link| {
                Some((link.remote, link.id, handshaker.admit_node(link.remote).err()?))
            })
            .collect();
        for (remote, id, refusal) in refused_links {
            self.close_link(self.get_endpoint(remote), id, &io::Error::other(refusal));
        }
        self.restart_all_dialers();
    }

    pub(super) fn restart_all_dialers(&mut self) {
        let handshaker = self.connector.handshaker.clone();
        let local = handshaker.local;
        let siblings = (0..handshaker.replica_count).filter(|&replica| replica != local.replica);
        let peers = handshaker
            .membership
            .get()
            .registry
            .accounts()
            .filter(|&member| member != local.member);
        let secondary_delay = SECONDARY_DIAL_DELAY_PER_MEMBER * self.addresses.len() as u32;
        for endpoint in siblings.map(Endpoint::Sibling).chain(peers.map(Endpoint::Peer)) {
            self.restart_dialers(endpoint, Duration::ZERO, secondary_delay);
        }
    }

    /// If `endpoint` has no link that sends, dials its other admitted nodes: its presumed leader after `delay`, and
    /// the others `secondary_delay` later. A follower dials other members only for its passive links.
    fn restart_dialers(&mut self, endpoint: Endpoint, delay: Duration, secondary_delay: Duration) {
        let (limits, start) = (endpoint.get_limits(), Instant::now() + delay);
        let state = self.endpoints.entry(endpoint).or_insert_with(|| EndpointState::new(limits));
        if state.get_sending_link().is_some() {
            return;
        }
        let handshaker = &self.connector.handshaker;
        let member = match endpoint {
            Endpoint::Peer(member) => member,
            Endpoint::Sibling(_) => handshaker.local.member,
        };
        let is_dialed =
            handshaker.lock_policy().is_active() && !self.former_members.contains(member);
        let is_target = |remote: NodeId| match endpoint {
            Endpoint::Peer(_) => is_dialed && !state.has_link(remote),
            Endpoint::Sibling(replica) => remote.replica == replica,
        };
        let mut targets: Vec<_> =
            std::iter::zip(0.., self.addresses.get(member.index()).into_iter().flatten())
                .map(|(replica, address)| (NodeId { member, replica }, address))
                .filter(|&(remote, _)| is_target(remote) && handshaker.admit_node(remote).is_ok())
                .collect();
        let leader = self.leader_hints.find_leader(member);
        targets.sort_by_key(|(remote, _)| Some(remote.replica) != leader);
        let (refusal_sender, refusals) = watch::channel(());
        let mut first_role = Some(DialRole::Primary(refusal_sender));
        let dialers = targets.into_iter().map(|(remote, address)| {
            if let Endpoint::Sibling(replica) = endpoint {
                let published = self.published_siblings.get(usize::from(replica));
                let addresses = (address.clone(), published.filter(|it| *it != address).cloned());
                return (remote, self.connector.spawn_sibling_dialer(remote, addresses, start));
            }
            let role = first_role.take().unwrap_or_else(|| DialRole::Secondary {
                refusals: refusals.clone(),
                start: start + secondary_delay,
            });
            (remote, self.connector.spawn_dialer(remote, address.clone(), start, role))
        });
        state.dialers = dialers.collect();
    }
}
