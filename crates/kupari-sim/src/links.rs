//! Links between members that have distance, bandwidth and loss.
//!
//! Each host runs the nodes' own [`SendScheduler`]. Its frames pass through a model of a TCP
//! `connection`, and through the `bottlenecks` that the network's `shape` puts on their path.

mod bottlenecks;
mod connection;
mod shape;

use std::collections::{BTreeMap, BTreeSet};

use kupari_protocol::scheduler::{
    Class, Frame, PingTiming, SendCountersByType, SendScheduler, TICK_MS, Traffic,
};
use rand::{RngExt, SeedableRng};

use self::bottlenecks::Bottlenecks;
use self::connection::{Connection, PACKET_BYTES};
pub use self::shape::NetworkPreset;
pub(crate) use self::shape::NetworkShape;
pub(crate) use self::shape::Path;
use crate::SimulationRng;
use crate::host::HostId;
use crate::queue::EventQueue;

/// How often a node passes its round trips to the protocol.
const MEASUREMENT_INTERVAL_MS: u64 = 500;

pub(crate) enum LinkOutput<Payload> {
    Message {
        from: HostId,
        to: HostId,
        payload: Payload,
    },
    /// The round trips that `host` has measured, by remote host.
    RoundTrips {
        host: HostId,
        round_trips_ms: Vec<(HostId, u32)>,
    },
    /// A connection has opened, or has timed out, which lost the messages on it. It is then dialed again,
    /// unless one end is isolated.
    Reconnected([HostId; 2]),
}

enum LinkEvent<Payload> {
    Tick(HostId),
    Dial([HostId; 2]),
    Unblock { from: HostId, to: HostId },
    Arrive { from: HostId, to: HostId, connection_id: u64, frame: Frame<Payload> },
}

struct HostLinks<Payload> {
    machine: usize,
    scheduler: SendScheduler<HostId, Payload>,
    /// By remote host. Both directions have the same id.
    connections: BTreeMap<HostId, (u64, Connection<Payload>)>,
}

pub(crate) struct Links<Payload> {
    /// May be changed at any time, except for the number of machines.
    pub shape: NetworkShape,
    /// The TCP segments that have been sent, without acknowledgements.
    pub segment_count: u64,
    /// The frames between these hosts and the others are lost.
    pub isolated_hosts: BTreeSet<HostId>,
    hosts: Vec<HostLinks<Payload>>,
    bottlenecks: Bottlenecks,
    events: EventQueue<LinkEvent<Payload>>,
    connection_count: u64,
    rng: SimulationRng,
}

impl<Payload: Clone + PartialEq> Links<Payload> {
    /// Creates unconnected hosts at time 0. `host_members` has each one's member index.
    pub fn new(shape: NetworkShape, host_members: &[usize], seed: u64) -> Self {
        let (mut rng, mut events) = (SimulationRng::seed_from_u64(seed), EventQueue::new());
        let timing = PingTiming::for_peers(host_members.iter().max().map_or(0, |last| last + 1));
        let create_host = |(host, &member_index)| {
            events.schedule(rng.random_range(0..TICK_MS), LinkEvent::Tick(host));
            HostLinks {
                machine: shape.get_machine_index(member_index),
                scheduler: SendScheduler::new(timing, rng.random()),
                connections: BTreeMap::new(),
            }
        };
        let hosts = host_members.iter().enumerate().map(create_host).collect();
        let bottlenecks = Bottlenecks::default();
        Self {
            shape,
            segment_count: 0,
            isolated_hosts: BTreeSet::new(),
            hosts,
            bottlenecks,
            events,
            connection_count: 0,
            rng,
        }
    }

    /// Adds an unconnected host for the member with its index, on a network of `member_count` members.
    pub fn add_host(&mut self, member_count: usize) {
        self.events.schedule(self.rng.random_range(0..TICK_MS), LinkEvent::Tick(self.hosts.len()));
        self.hosts.push(HostLinks {
            machine: self.shape.get_machine_index(self.hosts.len()),
            scheduler: SendScheduler::new(PingTiming::for_peers(member_count), self.rng.random()),
            connections: BTreeMap::new(),
        });
    }

    pub fn now_ms(&self) -> u64 {
        self.events.now_ms()
    }

    pub fn is_connected(&self, first: HostId, second: HostId) -> bool {
        self.hosts[first].connections.contains_key(&second)
    }

    /// Opens a connection, in place of any earlier one.
    pub fn connect_hosts(&mut self, first: HostId, second: HostId) {
        self.connection_count += 1;
        for (from, to) in [(first, second), (second, first)] {
            self.hosts[from].connections.insert(to, (self.connection_count, Connection::new()));
            self.hosts[from].scheduler.open_link(self.events.now_ms(), to);
            self.flush_host(from);
        }
    }

    pub fn schedule_connection(&mut self, delay_ms: u64, hosts: [HostId; 2]) {
        self.events.schedule(delay_ms, LinkEvent::Dial(hosts));
    }

    fn is_interrupted(&self, first: HostId, second: HostId) -> bool {
        self.isolated_hosts.contains(&first) != self.isolated_hosts.contains(&second)
    }

    pub fn disconnect_hosts(&mut self, first: HostId, second: HostId) {
        for (from, to) in [(first, second), (second, first)] {
            self.hosts[from].connections.remove(&to);
            self.hosts[from].scheduler.close_link(to);
        }
    }

    /// Sends a message of `byte_count` at the time that [`Self::poll_output`] has reached.
    pub fn send_message(
        &mut self,
        [from, to]: [HostId; 2],
        traffic: Traffic,
        byte_count: usize,
        payload: Payload,
    ) {
        self.hosts[from].scheduler.enqueue(self.events.now_ms(), to, traffic, byte_count, payload);
        self.flush_host(from);
    }

    /// Takes bandwidth from the machine of `host`, as its clients and siblings do.
    pub fn occupy_uplink(&mut self, host: HostId, byte_count: usize) {
        let machine = self.hosts[host].machine;
        self.bottlenecks.occupy_uplink(self.events.now_ms(), &self.shape, machine, byte_count);
    }

    /// Sends `byte_count` of the log of `host` to each of its followers, of which even hosts have two
    /// and odd ones one. Returns the time that the first copy to arrive waits in queues.
    pub fn replicate_bytes(&mut self, host: HostId, byte_count: usize) -> u64 {
        let Some(stride) = self.shape.follower_stride else { return 0 };
        let (machine, now_ms) = (self.hosts[host].machine, self.events.now_ms());
        let delays_ms = (1..=2 - host % 2).map(|replica| {
            let machines = [machine, (machine + replica * stride) % self.shape.machines.len()];
            self.bottlenecks.occupy_path(now_ms, &self.shape, machines, byte_count)
        });
        delays_ms.min().unwrap_or(0)
    }

    /// Returns the bytes that wait in the scheduler and the sockets of `host`.
    pub fn count_backlog_bytes(&self, host: HostId) -> usize {
        let HostLinks { scheduler, connections, .. } = &self.hosts[host];
        let socket_bytes =
            connections.values().map(|(_, connection)| connection.count_unsent_bytes());
        socket_bytes.chain(Class::ALL.map(|class| scheduler.count_queued_bytes(class))).sum()
    }

    /// Returns what each host has sent since the previous call.
    pub fn take_counters(&mut self) -> impl Iterator<Item = SendCountersByType> {
        self.hosts.iter_mut().map(|host| host.scheduler.take_counters())
    }

    /// Advances toward `end_ms`, and returns the next output on the way.
    pub fn poll_output(&mut self, end_ms: u64) -> Option<LinkOutput<Payload>> {
        loop {
            let output = match self.events.pop_until(end_ms)? {
                LinkEvent::Tick(host) => self.handle_tick(host),
                LinkEvent::Dial([first, second]) => {
                    match self.is_interrupted(first, second) {
                        true => self.disconnect_hosts(first, second),
                        false => self.connect_hosts(first, second),
                    }
                    Some(LinkOutput::Reconnected([first, second]))
                }
                LinkEvent::Arrive { from, to, .. } if self.is_interrupted(from, to) => None,
                LinkEvent::Unblock { from, to } => {
                    self.flush_connection(from, to);
                    None
                }
                LinkEvent::Arrive { from, to, connection_id, frame } => {
                    let current_id = self.hosts[to].connections.get(&from).map(|(id, _)| *id);
                    let frame = Some(frame).filter(|_| current_id == Some(connection_id));
                    frame.and_then(|frame| self.receive_frame(from, to, frame))
                }
            };
            if output.is_some() {
                return output;
            }
        }
    }

    fn handle_tick(&mut self, host: HostId) -> Option<LinkOutput<Payload>> {
        let now_ms = self.events.now_ms();
        self.events.schedule(TICK_MS, LinkEvent::Tick(host));
        let mut dead_links = self.hosts[host].scheduler.handle_tick(now_ms);
        self.flush_host(host);
        for remote in Vec::from_iter(dead_links.extract_if(.., |it| self.is_interrupted(host, *it)))
        {
            self.schedule_connection(0, [host, remote]);
        }
        // The scheduler reports the other dead links again at the next tick.
        if let Some(&remote) = dead_links.first() {
            self.connect_hosts(host, remote);
            return Some(LinkOutput::Reconnected([host, remote]));
        }
        let HostLinks { scheduler, connections, .. } = &self.hosts[host];
        let get_round_trip = |&remote: &HostId| {
            Some((remote, scheduler.get_round_trip(remote)?.recent_min_ms as u32))
        };
        (now_ms % MEASUREMENT_INTERVAL_MS < TICK_MS).then(|| LinkOutput::RoundTrips {
            host,
            round_trips_ms: connections.keys().filter_map(get_round_trip).collect(),
        })
    }

    fn receive_frame(
        &mut self,
        from: HostId,
        to: HostId,
        frame: Frame<Payload>,
    ) -> Option<LinkOutput<Payload>> {
        let scheduler = &mut self.hosts[to].scheduler;
        match frame {
            Frame::Chunk { payload, range, message_bytes, .. } => {
                scheduler.handle_chunk(from);
                return (range.end == message_bytes).then_some(LinkOutput::Message {
                    from,
                    to,
                    payload,
                });
            }
            Frame::Ping(token) => scheduler.handle_ping(from, token),
            Frame::Ack(token) => {
                scheduler.handle_ack(self.events.now_ms(), from, token, Default::default())
            }
        }
        self.flush_host(to);
        None
    }

    fn flush_host(&mut self, host: HostId) {
        while let Some(remote) = self.hosts[host].scheduler.pop_ready_link() {
            self.flush_connection(host, remote);
        }
    }

    /// Sends frames until none is left or the connection blocks.
    fn flush_connection(&mut self, from: HostId, to: HostId) {
        let now_ms = self.events.now_ms();
        let machines = [from, to].map(|host| self.hosts[host].machine);
        let [from_site, to_site] = machines.map(|machine| self.shape.machines[machine].site);
        let path = &self.shape.paths[from_site][to_site];
        let HostLinks { scheduler, connections, .. } = &mut self.hosts[from];
        let Some(&mut (connection_id, ref mut connection)) = connections.get_mut(&to) else {
            return;
        };
        loop {
            connection.fill_socket(|| scheduler.poll_frame(now_ms, to));
            if now_ms < connection.blocked_until_ms {
                return;
            }
            let enqueue_bytes = |byte_count: usize| {
                self.segment_count += byte_count.div_ceil(PACKET_BYTES) as u64;
                self.bottlenecks.enqueue_bytes(now_ms, &self.shape, machines, byte_count)
            };
            let sent = connection.transmit_frame(now_ms, path, &mut self.rng, enqueue_bytes);
            let Some((frame, arrival_ms)) = sent else { break };
            self.events.schedule(
                arrival_ms - now_ms,
                LinkEvent::Arrive { from, to, connection_id, frame },
            );
        }
        if now_ms < connection.blocked_until_ms {
            self.events
                .schedule(connection.blocked_until_ms - now_ms, LinkEvent::Unblock { from, to });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when each of `message_count` messages of `byte_count` arrives over `path`.
    fn list_arrivals_ms(path: Path, message_count: usize, byte_count: usize) -> Vec<u64> {
        let mut links = Links::new(NetworkShape::new(&[0, 1], |_, _| path), &[0, 1], 0);
        links.connect_hosts(0, 1);
        for index in 0..message_count {
            links.send_message([0, 1], Traffic::ORDERED, byte_count, index);
        }
        let mut arrivals_ms = Vec::new();
        while let Some(output) = links.poll_output(60_000) {
            if let LinkOutput::Message { payload, .. } = output {
                assert_eq!(payload, arrivals_ms.len());
                arrivals_ms.push(links.now_ms());
            }
        }
        assert_eq!(arrivals_ms.len(), message_count);
        arrivals_ms
    }

    #[test]
    fn transfer_time_follows_distance_bandwidth_and_loss() {
        let path = Path { round_trip_ms: 80, ..Path::default() };
        assert_eq!(list_arrivals_ms(path, 1, 100), [40]);
        // 10 MB and 4% of headers take 8.3 s at 10 Mbit/s.
        let thin_path = Path { machine_kbit_s: Some(10_000), ..path };
        let last_ms = list_arrivals_ms(thin_path, 10, 1_000_000)[9];
        assert!((8_300..9_300).contains(&last_ms), "{last_ms} ms");
        let arrivals_ms = list_arrivals_ms(Path { loss_probability: 0.1, ..path }, 100, 100);
        assert_eq!(arrivals_ms[99], 40 + 80 + 200);
    }
}
