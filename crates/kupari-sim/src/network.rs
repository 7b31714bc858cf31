//! Connections between nodes, and the loss, duplication and delay of their messages.

mod shaped;

use std::collections::BTreeMap;

use kupari_protocol::{Input, MAX_PEER_MESSAGE_BYTES, PeerMessage, SiblingMessage};
use kupari_types::AccountId;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::ReplicaId;
use rand::RngExt;

pub(crate) use self::shaped::Envelope;
use crate::Config;
use crate::config::NetworkConfig;
use crate::host::{HostId, ProcessId};
use crate::report::{Outcome, require};
use crate::simulation::{Event, Simulation};

const MAX_LONG_DELAY_MS: u64 = 4_000;
const PROBE_TIMEOUT_MS: u64 = 200;
const MEAN_LINK_DETECTION_MS: u64 = 15;

/// Decides, from the sender and the receiver, whether a peer message is delivered.
pub(crate) type MessageFilter = Box<dyn FnMut(AccountId, AccountId, &PeerMessage) -> bool>;
type SiblingFilter = fn(&SiblingMessage) -> bool;
type SiblingObserver = Box<dyn FnMut(&SiblingMessage)>;

pub(crate) struct Network {
    pub config: NetworkConfig,
    pub partitions: BTreeMap<u64, Partition>,
    pub filter: Option<MessageFilter>,
    /// Decides whether a message between siblings is delivered.
    pub sibling_filter: SiblingFilter,
    /// Lets a scenario see what siblings send each other.
    pub sibling_observer: Option<SiblingObserver>,
    /// If the run has a network shape, peer messages cross these links before anything else happens to them.
    shaped_links: Option<crate::links::Links<Envelope>>,
    is_refresh_scheduled: bool,
}

/// Drops the messages from one side to the other.
pub(crate) struct Partition {
    /// By host.
    pub is_inside: Vec<bool>,
    /// Sorted. They reach both sides.
    pub exempt_hosts: Vec<HostId>,
    pub blocks_inbound: bool,
    pub blocks_outbound: bool,
    /// Whether the nodes see their connections close. Otherwise messages just vanish.
    pub is_detected: bool,
}

/// The far end of a connection. A new leadership of the same process is a new connection.
type Endpoint = (ProcessId, Option<u64>);

/// The connections that a process has been told about.
#[derive(Default)]
pub(crate) struct Links {
    peers: BTreeMap<AccountId, Endpoint>,
    siblings: BTreeMap<ReplicaId, Endpoint>,
}

/// Replaces `links` by `current`, and returns each changed key with whether it is connected.
fn update_links<K: Ord + Copy>(
    links: &mut BTreeMap<K, Endpoint>,
    current: BTreeMap<K, Endpoint>,
) -> Vec<(K, bool)> {
    let closed = links.keys().filter(|key| !current.contains_key(key)).map(|&key| (key, false));
    let opened = current.iter().filter(|(key, endpoint)| links.get(key) != Some(endpoint));
    let changes = closed.chain(opened.map(|(&key, _)| (key, true))).collect();
    *links = current;
    changes
}

impl Partition {
    fn separates(&self, first: HostId, second: HostId) -> bool {
        self.is_inside[first] != self.is_inside[second]
            && [first, second].iter().all(|host| self.exempt_hosts.binary_search(host).is_err())
    }

    fn blocks(&self, from: HostId, to: HostId) -> bool {
        let is_blocked =
            if self.is_inside[from] { self.blocks_outbound } else { self.blocks_inbound };
        is_blocked && self.separates(from, to)
    }
}

impl Network {
    pub fn new(config: &Config) -> Self {
        Self {
            config: config.network.clone(),
            partitions: BTreeMap::new(),
            filter: None,
            sibling_filter: |_| true,
            sibling_observer: None,
            shaped_links: None,
            is_refresh_scheduled: false,
        }
    }

    pub fn can_connect(&self, first: HostId, second: HostId) -> bool {
        let mut detected = self.partitions.values().filter(|partition| partition.is_detected);
        !detected.any(|partition| partition.separates(first, second))
    }
}

impl Simulation {
    pub fn schedule_link_refresh(&mut self) {
        if !std::mem::replace(&mut self.network.is_refresh_scheduled, true) {
            self.schedule_with_jitter(MEAN_LINK_DETECTION_MS, Event::RefreshLinks);
        }
    }

    /// Returns whether the running nodes on `first` and `second` each hold the key that the other expects.
    pub fn can_authenticate(&self, first: HostId, second: HostId) -> bool {
        let has_expected_key = |local: HostId, remote: HostId| {
            let ([local, remote], member) =
                ([local, remote].map(|it| &self.hosts[it]), self.hosts[remote].member);
            let Some((process, remote_process)) =
                local.process.as_ref().zip(remote.process.as_ref())
            else {
                return true;
            };
            let expected = match local.member == member {
                true => Some(process.key_version),
                // The transport refuses an account that the node does not know.
                false => {
                    (process.node.membership().roster().find_key_version(member)).filter(|_| {
                        member.index() < process.node.membership().registry.account_count()
                    })
                }
            };
            expected == Some(remote_process.key_version)
        };
        has_expected_key(first, second) && has_expected_key(second, first)
    }

    /// Tells every process which of its connections opened or closed.
    pub fn refresh_links(&mut self) {
        self.network.is_refresh_scheduled = false;
        let processes = || self.hosts.iter().filter_map(|host| host.process.as_ref());
        let running: Vec<Endpoint> =
            processes().map(|process| (process.id, process.leading_since_ms)).collect();
        let mut leaders: Vec<_> = running.iter().filter(|(_, since)| since.is_some()).collect();
        // A member's latest leader replaces the connections of its earlier ones.
        leaders.sort_by_key(|(_, leading_since_ms)| leading_since_ms);
        for &(id, leading_since_ms) in &running {
            let host = &self.hosts[id.host];
            let is_reachable = |other: HostId| {
                self.network.can_connect(id.host, other) && self.can_authenticate(id.host, other)
            };
            let siblings = self.groups[host.group].hosts.iter().filter_map(|&sibling| {
                let process = self.hosts[sibling].process.as_ref()?;
                (sibling != id.host && is_reachable(sibling))
                    .then_some((self.hosts[sibling].replica, (process.id, None)))
            });
            let is_standby = host.process.as_ref().is_some_and(|process| process.is_standby);
            let mut peers = BTreeMap::new();
            for &&endpoint in leaders.iter().filter(|_| leading_since_ms.is_some() || is_standby) {
                let peer = &self.hosts[endpoint.0.host];
                // Even members keep their connection to the first of two twins.
                let prefers_other_twin = host.member.0.is_multiple_of(2)
                    == (peer.group != peer.member.index())
                    && peers.get(&peer.member).is_some_and(|(known, _): &Endpoint| {
                        self.hosts[known.host].group != peer.group
                    });
                if peer.member != host.member
                    && is_reachable(endpoint.0.host)
                    && !prefers_other_twin
                {
                    peers.insert(peer.member, endpoint);
                }
            }
            let siblings = siblings.collect();
            let stopped_inputs: Vec<_> = (self.groups[host.group].hosts.iter())
                .filter(|&&sibling| self.hosts[sibling].process.is_none() && is_reachable(sibling))
                .map(|&sibling| Input::SiblingStopped(self.hosts[sibling].replica))
                .collect();
            let links = &mut self.hosts[id.host].process.as_mut().expect("it is running").links;
            let sibling_inputs = (update_links(&mut links.siblings, siblings).into_iter())
                .map(|(replica, is_connected)| Input::SiblingLink { replica, is_connected });
            let peer_inputs = (update_links(&mut links.peers, peers).into_iter())
                .map(|(member, is_connected)| Input::PeerLink { member, is_connected });
            sibling_inputs
                .chain(stopped_inputs)
                .chain(peer_inputs)
                .for_each(|input| self.deliver_input(id, input));
        }
    }

    /// Sends a node's `message`, which a Byzantine sender may alter for each recipient.
    pub fn send_to_peers(
        &mut self,
        sender: HostId,
        recipients: impl IntoIterator<Item = AccountId>,
        message: PeerMessage,
    ) -> Outcome {
        let bytes = encode(&message);
        let from = self.hosts[sender].member;
        require!(
            bytes.len() <= MAX_PEER_MESSAGE_BYTES,
            NodeContract,
            "member {from} sent a message of {} bytes",
            bytes.len()
        );
        self.record_trace(&bytes);
        // Recipients share one decoded copy, which keeps 300 members within memory.
        let message: PeerMessage = decode(&bytes).expect("a node's own message decodes");
        for to in recipients {
            if let Some((message, delay_ms)) = self.corrupt_message(from, to, message.clone()) {
                self.send_on_link(sender, to, message, delay_ms);
            }
        }
        Ok(())
    }

    /// Sends `message` if `sender` has a connection to `to`.
    pub fn send_on_link(
        &mut self,
        sender: HostId,
        to: AccountId,
        message: PeerMessage,
        delay_ms: u64,
    ) {
        if message.is_for_all_nodes() {
            return self.send_to_all_nodes(sender, to, message, delay_ms);
        }
        let (from, process) = (self.hosts[sender].member, self.hosts[sender].process.as_ref());
        let Some(&(receiver, _)) = process.and_then(|process| process.links.peers.get(&to)) else {
            return;
        };
        tracing::debug!(%from, %to, ?message);
        if self.network.filter.as_mut().is_none_or(|filter| filter(from, to, &message))
            && !self.is_censored(from, to, &message)
        {
            self.send_envelope(sender, Envelope { receiver, message, delay_ms });
        }
    }

    pub fn send_to_sibling(&mut self, sender: HostId, to: ReplicaId, message: &SiblingMessage) {
        let (from, process) = (self.hosts[sender].replica, self.hosts[sender].process.as_ref());
        let Some(&(receiver, _)) = process.and_then(|process| process.links.siblings.get(&to))
        else {
            return;
        };
        if !(self.network.sibling_filter)(message) {
            return;
        }
        let bytes = encode(message);
        self.record_trace(&bytes);
        self.network.sibling_observer.iter_mut().for_each(|observe| observe(message));
        self.transmit(sender, receiver, 0, || Input::SiblingMessage {
            from,
            message: decode(&bytes).expect("a node's own message decodes"),
        });
    }

    /// A probe fails across a partition, and sometimes on a network that loses packets.
    pub fn probe_sibling(&mut self, id: ProcessId, replica: ReplicaId) {
        let sibling = self.groups[self.hosts[id.host].group].hosts[usize::from(replica)];
        let is_blocked = |partition: &Partition| {
            partition.blocks(id.host, sibling) || partition.blocks(sibling, id.host)
        };
        let loss_probability = self.network.config.loss_probability;
        if self.network.partitions.values().any(is_blocked)
            || loss_probability > 0.0 && self.rng.random_bool(loss_probability)
        {
            self.report.increment("unanswered probe");
            let input = Input::SiblingUnreachable(replica).into();
            self.queue.schedule(PROBE_TIMEOUT_MS, Event::Deliver(id, input));
        }
    }

    pub fn transmit(
        &mut self,
        sender: HostId,
        receiver: ProcessId,
        extra_delay_ms: u64,
        create_input: impl Fn() -> Input,
    ) {
        let config = &self.network.config;
        if self.network.partitions.values().any(|partition| partition.blocks(sender, receiver.host))
            || self.rng.random_bool(config.loss_probability)
        {
            return;
        }
        for _ in 0..=u8::from(self.rng.random_bool(config.duplication_probability)) {
            let is_long = self.rng.random_bool(config.long_delay_probability);
            let max_delay_ms = if is_long { MAX_LONG_DELAY_MS } else { config.max_delay_ms };
            let delay_ms = extra_delay_ms + self.rng.random_range(1..=max_delay_ms);
            self.queue.schedule(delay_ms, Event::Deliver(receiver, create_input().into()));
        }
    }
}
