//! A member's nodes, the links between them and the ledger, on a simulated clock.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kupari_replication::{
    Config, CpuReport, Install, Message, Output, Payload, Position, Replica, StoredLog, Timeouts,
};
use kupari_types::Time;
use kupari_types::ledger::WriterRecord;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::checker::{Checker, get_last_position};
use crate::node::{Node, Process, decode_state};
use crate::witnesses::Witnesses;

pub const STEP_MS: u64 = 5;
pub const PROBE_TIMEOUT_MS: u64 = 200;
/// The number of delays in one CPU sample.
const TIMER_WAKEUP_COUNT: u32 = 20;
pub const BLOCK_MS: u64 = 2_000;
/// Five entries of this size exceed the tail that a leader keeps in memory.
pub const LARGE_ENTRY_BYTES: usize = 300_000;
static ENTRY_DATA: [u8; LARGE_ENTRY_BYTES] = [0; LARGE_ENTRY_BYTES];

#[derive(Clone, Debug)]
pub enum Packet {
    Message(Box<Message>),
    CpuReport(CpuReport),
    SnapshotRequest,
    /// The end of a probe that the sender's machine has not answered.
    ProbeTimeout,
    /// With the last position of the leader's log.
    Install(Install, Position),
}

/// How unreliable the links and disks are. The default has no faults and minimal delays.
#[derive(Default)]
pub struct Conditions {
    pub loss_probability: f64,
    pub duplicate_probability: f64,
    /// The probability of a delay that outlasts elections and restarts.
    pub long_delay_probability: f64,
    pub max_delay_ms: u64,
    pub max_write_ms: u64,
}

#[derive(Default)]
pub struct Ledger {
    pub record: WriterRecord,
    pub swap_count: u64,
    pub is_down: bool,
    height: u64,
    /// Each has the expected and the new record.
    pub transactions: Vec<(WriterRecord, WriterRecord)>,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    /// The node list with which nodes start.
    pub replicas: Vec<u8>,
    pub ledger: Ledger,
    pub witnesses: Witnesses,
    pub conditions: Conditions,
    /// The (sender, recipient) pairs that lose every message.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// The (sender, recipient) pairs whose messages wait.
    pub held_links: BTreeSet<(usize, usize)>,
    /// The nodes whose machines answer no probe.
    pub unreachable_nodes: BTreeSet<usize>,
    pub checker: Checker,
    pub rng: StdRng,
    pub now_ms: u64,
    pub packet_count: u64,
    pub write_count: u64,
    pub install_count: u64,
    pub reset_count: u64,
    pub handover_count: u64,
    /// Keyed by arrival time and packet number.
    packets: BTreeMap<(u64, u64), (usize, usize, Packet)>,
}

impl Cluster {
    /// Starts `node_count` nodes with empty disks.
    pub fn new(node_count: usize, seed: u64) -> Self {
        let mut cluster = Self {
            nodes: (0..node_count).map(|_| Node::default()).collect(),
            replicas: (0..node_count as u8).collect(),
            ledger: Ledger::default(),
            witnesses: Witnesses::default(),
            conditions: Conditions::default(),
            cut_links: BTreeSet::new(),
            held_links: BTreeSet::new(),
            unreachable_nodes: BTreeSet::new(),
            checker: Checker::default(),
            rng: StdRng::seed_from_u64(seed),
            now_ms: 0,
            packet_count: 0,
            write_count: 0,
            install_count: 0,
            reset_count: 0,
            handover_count: 0,
            packets: BTreeMap::new(),
        };
        (0..node_count).for_each(|node| cluster.restart(node));
        cluster
    }

    /// Returns a cluster in which node 0 leads and all nodes are in sync.
    pub fn start(node_count: usize) -> Self {
        let mut cluster = Self::new(node_count, 0);
        assert_eq!(cluster.wait_for_sync(1_000), 0);
        cluster
    }

    pub fn get_time(&self, node: usize) -> Time {
        let unix_ms = 1_800_000_000_000 + self.now_ms + self.nodes[node].clock_offset_ms;
        Time { monotonic_ms: self.now_ms, unix_ms }
    }

    pub fn get_process(&mut self, node: usize) -> &mut Process {
        self.nodes[node].process.as_mut().unwrap()
    }

    pub fn get_replica(&self, node: usize) -> &Replica {
        &self.nodes[node].process.as_ref().unwrap().replica
    }

    /// Iterates over the nodes that are neither crashed nor paused.
    pub fn iter_running(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len())
            .filter(|&node| self.nodes[node].process.is_some() && !self.nodes[node].is_paused)
    }

    pub fn iter_leaders(&self) -> impl Iterator<Item = usize> {
        self.iter_running().filter(|&node| self.get_replica(node).get_leading_term().is_some())
    }

    /// Stops `node` without closing its links, and drops its unsynced writes.
    pub fn crash(&mut self, node: usize) {
        self.nodes[node].process = None;
        self.nodes[node].is_paused = false;
    }

    /// Tells the other nodes that their links to `node` closed.
    pub fn close_links(&mut self, node: usize) {
        for other in self.iter_running().collect::<Vec<_>>() {
            let now = self.get_time(other);
            self.get_process(other).replica.handle_link(now, node as u8, false);
            self.get_process(other).has_input = true;
        }
    }

    /// Tells the other nodes that `node` refuses connections.
    pub fn report_stopped(&mut self, node: usize) {
        self.close_links(node);
        for other in self.iter_running().collect::<Vec<_>>() {
            self.get_process(other).replica.note_stopped_sibling(node as u8);
        }
    }

    pub fn restart(&mut self, node: usize) {
        self.crash(node);
        let config = Config {
            replica: node as u8,
            replicas: self.replicas.clone(),
            lost_replica_count: self.nodes.len() - self.replicas.len(),
            seed: self.rng.random(),
            timeouts: Timeouts::default(),
        };
        self.nodes[node].process =
            Some(Process::new(config, &self.nodes[node].disk, self.get_time(node)));
    }

    pub fn restart_with_disk(&mut self, node: usize, disk: StoredLog) {
        self.checker.record_disk_replacement(node, &disk);
        self.nodes[node].disk = disk;
        self.restart(node);
    }

    /// Cuts the links between `node` and its siblings, in both directions.
    pub fn isolate(&mut self, node: usize) {
        self.cut_links
            .extend((0..self.nodes.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    /// Runs until a message whose debug form contains `text` is in flight, and takes it off the link.
    pub fn intercept_packet(&mut self, from: usize, to: usize, text: &str) -> Packet {
        let find_key = |cluster: &Self| {
            let mut packets =
                cluster.packets.iter().filter(|(_, packet)| (packet.0, packet.1) == (from, to));
            packets
                .find(|(_, packet)| format!("{:?}", packet.2).contains(text))
                .map(|(&key, _)| key)
        };
        self.wait_until(1_000, |cluster| find_key(cluster).is_some());
        self.packets.remove(&find_key(self).unwrap()).unwrap().2
    }

    /// Appends an entry of `byte_count` bytes on `leader`.
    pub fn append(&mut self, leader: usize, byte_count: usize) -> Position {
        let process = self.get_process(leader);
        let index = process.replica.append(Bytes::from_static(&ENTRY_DATA[..byte_count]));
        let position = process.get_position(index);
        self.check_leadership(leader);
        position
    }

    /// Appends an entry on `leader` and waits until it is committed.
    pub fn commit(&mut self, leader: usize, byte_count: usize) -> Position {
        let position = self.append(leader, byte_count);
        self.wait_until(1_000, |cluster| cluster.checker.is_committed(position));
        position
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms + timeout_ms;
        while !condition(self) {
            let iter_statuses =
                || self.iter_running().map(|node| (node, self.get_replica(node).get_status()));
            assert!(
                self.now_ms < deadline_ms,
                "timeout of {timeout_ms} ms: {:?}",
                Vec::from_iter(iter_statuses())
            );
            self.run_step();
        }
    }

    /// Returns the leader that has committed its whole log and can commit more.
    pub fn find_ready_leader(&self) -> Option<usize> {
        self.iter_leaders().find(|&node| {
            let replica = self.get_replica(node);
            replica.get_committed_index() == replica.get_last_index()
                && replica.get_status().waiting_on.is_none()
        })
    }

    /// Waits until `node` leads and has committed its whole log.
    #[track_caller]
    pub fn wait_for_leader(&mut self, node: usize, timeout_ms: u64) {
        self.wait_until(timeout_ms, |cluster| cluster.find_ready_leader() == Some(node));
    }

    /// Waits until all running nodes are voters and have applied a leader's log. Returns it.
    #[track_caller]
    pub fn wait_for_sync(&mut self, timeout_ms: u64) -> usize {
        self.wait_until(timeout_ms, |cluster| {
            let Some(leader) = cluster.find_ready_leader() else { return false };
            let get_applied = |node: usize| cluster.nodes[node].process.as_ref().unwrap().applied;
            cluster.get_replica(leader).get_status().in_sync_count == cluster.iter_running().count()
                && cluster.iter_running().all(|node| {
                    cluster.get_replica(node).get_status().is_voter
                        && get_applied(node) == get_applied(leader)
                })
        });
        self.find_ready_leader().unwrap()
    }

    pub fn run_step(&mut self) {
        self.now_ms += STEP_MS;
        if self.now_ms.is_multiple_of(BLOCK_MS) && !self.ledger.is_down {
            self.ledger.height += 1;
            for (expected, record) in self.ledger.transactions.drain(..) {
                if self.ledger.record == expected {
                    self.ledger.record = record;
                    self.ledger.swap_count += 1;
                }
            }
        }
        self.deliver_witness_exchanges();
        let is_waiting =
            |from, to: usize| self.nodes[to].is_paused || self.held_links.contains(&(from, to));
        let arrivals: Vec<_> = (self.packets.range(..(self.now_ms + 1, 0)))
            .filter_map(|(&key, &(from, to, _))| (!is_waiting(from, to)).then_some(key))
            .collect();
        for key in arrivals {
            let (from, to, packet) = self.packets.remove(&key).unwrap();
            if self.nodes[to].process.is_some() && !self.cut_links.contains(&(from, to)) {
                self.deliver_packet(from, to, packet);
            }
        }
        for node in self.iter_running().collect::<Vec<_>>() {
            self.read_ledger(node);
            self.sample_cpu(node);
            self.complete_writes(node);
            self.advance_process(node);
            self.call_witnesses(node);
        }
    }

    /// Returns when the copies of a message that is sent now arrive. There may be none or two.
    pub fn draw_arrival_times(&mut self) -> Vec<u64> {
        let (conditions, rng) = (&self.conditions, &mut self.rng);
        if rng.random_bool(conditions.loss_probability) {
            return Vec::new();
        }
        let copy_count = 1 + u8::from(rng.random_bool(conditions.duplicate_probability));
        let draw_time = |_| {
            let is_long = rng.random_bool(conditions.long_delay_probability);
            self.now_ms
                + rng.random_range(0..=if is_long { 8_000 } else { conditions.max_delay_ms })
        };
        (0..copy_count).map(draw_time).collect()
    }

    fn send_packet(&mut self, from: usize, to: usize, packet: Packet) {
        for arrival_ms in self.draw_arrival_times() {
            self.packet_count += 1;
            self.packets.insert((arrival_ms, self.packet_count), (from, to, packet.clone()));
        }
    }

    pub fn deliver_packet(&mut self, from: usize, to: usize, packet: Packet) {
        let now = self.get_time(to);
        let process = self.nodes[to].process.as_mut().unwrap();
        process.has_input = true;
        match packet {
            Packet::Message(message) => {
                process.has_recovery_vote |= process.replica.get_witness_request().is_some()
                    && process.replica.get_leader().is_none()
                    && format!("{message:?}").contains("body: RecoveryVote }");
                process.replica.handle_message(now, from as u8, *message);
            }
            Packet::CpuReport(report) => process.replica.handle_cpu_report(now, from as u8, report),
            Packet::ProbeTimeout => process.replica.handle_unanswered_probe(now, from as u8),
            Packet::SnapshotRequest => {
                if let Some(install) =
                    process.replica.create_install(from as u8, process.encode_state())
                {
                    let last = process.get_position(process.replica.get_last_index());
                    self.send_packet(to, from, Packet::Install(install, last));
                }
            }
            Packet::Install(install, last) if process.replica.can_install(&install) => {
                let state = decode_state(&install.snapshot.state);
                assert_eq!(state, install.snapshot.position);
                if self.checker.is_in_log(process.applied, state) {
                    process.replica.install(now, install);
                    process.applied = state;
                    self.install_count += 1;
                } else {
                    // Only a timeline that a recovery abandoned justifies erasing a disk.
                    assert!(!self.checker.is_in_log(process.applied, last), "the snapshot is old");
                    self.checker.record_disk_replacement(to, &StoredLog::default());
                    process.replica.reset();
                    process.applied = Position::default();
                    self.reset_count += 1;
                }
            }
            Packet::Install(..) => {}
        }
        self.check_leadership(to);
    }

    fn read_ledger(&mut self, node: usize) {
        let now = self.get_time(node);
        let Node { process: Some(process), is_ledger_cut: false, .. } = &mut self.nodes[node]
        else {
            return;
        };
        if !self.ledger.is_down && process.ledger_height != Some(self.ledger.height) {
            process.ledger_height = Some(self.ledger.height);
            process.replica.handle_ledger_block(now, self.ledger.height, self.ledger.record);
            process.has_input = true;
        }
    }

    fn sample_cpu(&mut self, node: usize) {
        let now = self.get_time(node);
        let Node { process: Some(process), cpu_sample, .. } = &mut self.nodes[node] else { return };
        let gap_ms = self.now_ms - std::mem::replace(&mut process.stepped_ms, self.now_ms);
        process.max_pause_ms = process.max_pause_ms.max(gap_ms.saturating_sub(STEP_MS));
        let Some(mut sample) = cpu_sample.filter(|_| self.now_ms >= process.sampled_ms + 1_000)
        else {
            return;
        };
        let pause_ms = std::mem::take(&mut process.max_pause_ms) as u32;
        sample.max_delay_ms += pause_ms;
        sample.mean_delay_us += 1_000 * pause_ms / TIMER_WAKEUP_COUNT;
        (process.sampled_ms, process.has_input) = (self.now_ms, true);
        let report = process.replica.handle_cpu_sample(now, sample);
        for sibling in (0..self.nodes.len()).filter(|&other| other != node) {
            self.send_packet(node, sibling, Packet::CpuReport(report));
        }
    }

    fn complete_writes(&mut self, node: usize) {
        let Node { disk, process: Some(process), is_disk_stalled: false, .. } =
            &mut self.nodes[node]
        else {
            return;
        };
        while process.unsynced_writes.front().is_some_and(|&(due_ms, _)| due_ms <= self.now_ms) {
            disk.apply(process.unsynced_writes.pop_front().unwrap().1);
            self.checker.record_durable(node, disk);
            process.completed_write_count += 1;
            process.replica.handle_writes_completed(process.completed_write_count);
            process.has_input = true;
        }
        self.check_leadership(node);
    }

    fn advance_process(&mut self, node: usize) {
        let now = self.get_time(node);
        let has_uplink = self.has_uplink(node);
        let is_ledger_stalled = self.ledger.is_down || self.nodes[node].is_ledger_cut;
        let process = self.nodes[node].process.as_mut().unwrap();
        process.replica.set_uplink(has_uplink);
        process.replica.set_ledger_stalled(is_ledger_stalled);
        if !std::mem::take(&mut process.has_input)
            && now.monotonic_ms < process.replica.get_deadline_ms()
        {
            return;
        }
        process.replica.advance(now);
        self.check_leadership(node);

        let process = self.nodes[node].process.as_mut().unwrap();
        process.apply_committed(&self.checker);
        if process.replica.needs_snapshot() && self.now_ms >= process.next_snapshot_request_ms {
            process.next_snapshot_request_ms = self.now_ms + 300;
            let leader = process.replica.get_leader().unwrap();
            self.send_packet(node, leader.into(), Packet::SnapshotRequest);
        }
        while let Some(output) = self.get_process(node).replica.poll_output() {
            match output {
                Output::Send { to, message } => {
                    self.send_packet(node, to.into(), Packet::Message(message))
                }
                Output::Write(write) => {
                    self.write_count += 1;
                    let due_ms = self.now_ms
                        + self.nodes[node].extra_write_ms
                        + self.rng.random_range(0..=self.conditions.max_write_ms);
                    self.get_process(node).unsynced_writes.push_back((due_ms, write));
                }
                Output::SwapWriterRecord { .. } if self.nodes[node].is_ledger_cut => {}
                Output::SwapWriterRecord { expected, record } => {
                    self.ledger.transactions.push((expected, record))
                }
                Output::ProbeSibling(replica)
                    if self.unreachable_nodes.contains(&replica.into()) =>
                {
                    self.packet_count += 1;
                    let key = (self.now_ms + PROBE_TIMEOUT_MS, self.packet_count);
                    self.packets.insert(key, (replica.into(), node, Packet::ProbeTimeout));
                }
                Output::ProbeSibling(_) => {}
                Output::Handover { .. } => self.handover_count += 1,
            }
        }
    }

    fn check_leadership(&mut self, node: usize) {
        let process = self.nodes[node].process.as_mut().unwrap();
        let term_count = self.checker.term_count;
        let committed = process.observe_leadership(&mut self.checker);
        let is_new_term = self.checker.term_count > term_count;
        if committed.is_none() && !is_new_term {
            return;
        }
        let is_sole_writer = process.replica.get_status().is_sole_writer;
        let last_entry = process.replica.get_entry(process.replica.get_last_index());
        let is_joint = std::mem::take(&mut process.has_recovery_vote);
        if is_sole_writer
            && is_new_term
            && !is_joint
            && last_entry.is_some_and(|entry| {
                matches!(entry.payload, Payload::BeginTerm { is_recovery: true, .. })
            })
        {
            self.checker.record_sole_writer_recovery(node);
        }
        let Some(position) = committed else { return };
        let is_named = self.witnesses.get_highest_record().get_sole_writer() == Some(node as u8);
        let quorum_size =
            if self.replicas.len() == 1 || (is_sole_writer && is_named) { 1 } else { 2 };
        let disks: Vec<_> = self.nodes.iter().map(|node| get_last_position(&node.disk)).collect();
        self.checker.check_commit(position, quorum_size, &disks);
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.fence_leadership(position.term);
        }
    }
}
