//! Measures finality under a steady load, on [`Links`] with distance, bandwidth and loss.
//!
//! Each member is one real [`Node`] with a client. Only selected members have followers, and no promise is checked,
//! which lets 300 members run at thousands of payments per second. Computation takes the time
//! that `cpu` models.

mod attacks;
mod cpu;
mod followers;
mod membership;
mod outage;
mod runs;
#[cfg(test)]
mod tests;
mod traffic;
mod workload;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_contract::{Contract, MemoryLedger};
use kupari_protocol::api::{
    Cursor, EventBody, EventStart, FeedRequest, QueueRequest, Request, Response,
};
use kupari_protocol::history::MemoryHistory;
use kupari_protocol::{Effect, Input, Node, NodeOptions, PeerMessage, Tuning};
use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::HeightAnswer;
use kupari_types::{AccountId, Membership, Time};
use rand::{RngExt, SeedableRng};

use self::attacks::{HOSTILE_ID_PREFIX, LoadAdversary};
use self::cpu::{Cores, OwnCore, SYNC_US, compute_step_us};
use self::followers::Siblings;
pub use self::runs::{LoadOptions, check_recovery, measure_load};
use self::traffic::TrafficSample;
use self::workload::{Finality, Payment, Workload};
use crate::crypto::{RecordingSigner, get_ledger_keys, take_operation_counts};
use crate::links::{LinkOutput, Links, NetworkShape};
use crate::queue::EventQueue;
use crate::simulation::{START_UNIX_MS, create_membership};
use crate::{Config, SimulationRng};

const CLIENT_INTERVAL_MS: u64 = 5;
const CPU_SAMPLE_INTERVAL_MS: u64 = 1_000;
/// The time after which a client repeats a submission that failed.
const RETRY_DELAY_MS: u64 = 50;
/// A sync with a sibling, on the machines of `journal/measurements/many-machines-figures.md`.
const SYNC_MS: std::ops::RangeInclusive<u64> = 8..=18;
/// The headers of a message to a follower.
const APPEND_OVERHEAD_BYTES: usize = 350;
/// What the API sends for one payment, at the payer and at the payee.
const PAYER_API_BYTES: usize = 650;
const PAYEE_API_BYTES: usize = 300;

/// Returns what a member sends instead of a message. Takes the sender and the receiver.
type MessageRewriter = Box<dyn FnMut(usize, usize, PeerMessage) -> Option<PeerMessage>>;

struct Member {
    node: Node<MemoryHistory>,
    siblings: Siblings,
    inbox: Vec<Input>,
    deadline_ms: u64,
    write_count: u64,
    syncing_count: u64,
    /// When the latest write reaches a follower.
    replicated_ms: u64,
    sync_end_ms: u64,
    /// Whether a step waits for a core or runs on one.
    is_scheduled: bool,
    clock_error_ms: i64,
    /// How many times longer its steps and tasks take than those of the modelled machine.
    slowdown_factor: u64,
    /// Without one, its jobs run on the shared cores.
    own_core: Option<OwnCore>,
    cursor: Cursor,
    /// The id of the open call for events.
    feed_request_id: Option<u64>,
}

impl Member {
    fn new(
        membership: &Arc<Membership>,
        member: AccountId,
        seed: [u8; 32],
        tuning: &Tuning,
        now_ms: u64,
    ) -> Self {
        let tuning = tuning.clone();
        let options = NodeOptions { member, replica: 0, replicas: vec![0], seed, tuning };
        let (signer, (log, history)) = (RecordingSigner::new(member), Default::default());
        let node =
            Node::new(options, membership.clone(), signer, log, history, create_time(now_ms));
        Self {
            node: node.expect("an empty disk is valid"),
            siblings: Siblings::default(),
            inbox: Vec::new(),
            deadline_ms: 0,
            write_count: 0,
            syncing_count: 0,
            replicated_ms: 0,
            sync_end_ms: 0,
            is_scheduled: false,
            clock_error_ms: 0,
            slowdown_factor: 1,
            own_core: None,
            cursor: Cursor::default(),
            feed_request_id: None,
        }
    }

    fn push_to_all_nodes(&mut self, input: Input) {
        self.siblings.copy_input(&input);
        self.inbox.push(input);
    }
}

/// Work of the member with this index.
enum Job {
    Step(usize),
    Sync(usize),
}

struct LoadSimulation {
    /// Payments per second.
    rate: u64,
    rewriter: Option<MessageRewriter>,
    adversary: Option<LoadAdversary>,
    links: Links<PeerMessage>,
    /// A member's index is also its host's.
    members: Vec<Member>,
    membership: Arc<Membership>,
    ledger: MemoryLedger,
    block_interval_ms: u64,
    /// A block reaches each member after a random time of up to this.
    max_block_delay_ms: u64,
    tuning: Tuning,
    /// The open calls that submit payments, by id.
    submissions: BTreeMap<u64, Request>,
    failed_submission_count: u64,
    workload: Workload,
    traffic: TrafficSample,
    delayed_inputs: EventQueue<(usize, Input)>,
    cores: Cores<Job>,
    /// The effects of the steps that are running, by member.
    running_steps: EventQueue<(usize, Vec<Effect>)>,
    request_count: u64,
    now_ms: u64,
    rng: SimulationRng,
}

impl LoadSimulation {
    /// Starts the members, and runs without load until they have opened their chains and measured
    /// their links.
    fn start(config: Config, shape: NetworkShape) -> Self {
        Self::start_with_trios(config, shape, &[])
    }

    /// Like [`Self::start`], and the members at `trio_indexes` have two followers each.
    fn start_with_trios(config: Config, shape: NetworkShape, trio_indexes: &[usize]) -> Self {
        let mut simulation = Self::new(config, shape);
        trio_indexes.iter().for_each(|&index| simulation.create_trio(index));
        simulation.run_for(2_000);
        simulation.set_connectivity(|_, _| true);
        simulation.run_for(12_000);
        simulation
    }

    /// Creates members that have no connections.
    fn new(mut config: Config, shape: NetworkShape) -> Self {
        let (seed, member_count) = (config.seed, config.members.len());
        config.members.iter_mut().for_each(|member| member.deposit = 1 << 40);
        config.parameters.block_interval_ms = 5_000;
        config.parameters.settlement_interval_ms = 3_600_000;
        // Bundles of the same size are relayed at any member count.
        config.tuning.max_direct_bytes = config.tuning.max_direct_bytes * member_count / 300;
        let (membership, mut rng) =
            (create_membership(&config), SimulationRng::seed_from_u64(seed));
        let create_member =
            |member| Member::new(&membership, member, rng.random(), &config.tuning, 0);
        let view = crate::ledger::create_first_view(&membership, &config);
        let contract = Contract::from_view(membership.clone(), get_ledger_keys(), &view, vec![]);
        Self {
            rate: 0,
            rewriter: None,
            adversary: None,
            members: membership.registry.accounts().map(create_member).collect(),
            links: Links::new(shape, &Vec::from_iter(0..member_count), rng.random()),
            ledger: MemoryLedger::from_contract(membership.clone(), contract),
            membership,
            block_interval_ms: config.parameters.block_interval_ms,
            max_block_delay_ms: 0,
            tuning: config.tuning.clone(),
            submissions: BTreeMap::new(),
            failed_submission_count: 0,
            workload: Workload::new(member_count, rng.random()),
            traffic: TrafficSample::default(),
            delayed_inputs: EventQueue::new(),
            cores: Cores::new(member_count),
            running_steps: EventQueue::new(),
            request_count: 0,
            now_ms: 0,
            rng,
        }
    }

    fn set_core_count(&mut self, core_count: usize) {
        let run_queue = std::mem::take(&mut self.cores.run_queue);
        self.cores = Cores::new(core_count);
        self.cores.run_queue = run_queue;
    }

    /// Opens and closes connections, so that exactly the pairs that `can_connect` selects have one.
    fn set_connectivity(&mut self, can_connect: impl Fn(usize, usize) -> bool) {
        for second in 0..self.members.len() {
            for first in 0..second {
                match (self.links.is_connected(first, second), can_connect(first, second)) {
                    (false, true) => self.links.connect_hosts(first, second),
                    (true, false) => self.links.disconnect_hosts(first, second),
                    _ => continue,
                }
                self.report_link([first, second]);
            }
        }
    }

    fn report_link(&mut self, [first, second]: [usize; 2]) {
        let is_connected = self.links.is_connected(first, second);
        for (local, remote) in [(first, second), (second, first)] {
            let member = AccountId(remote as u32);
            let core = self.members[local].own_core.as_mut().filter(|_| is_connected);
            core.into_iter().for_each(OwnCore::note_new_link);
            self.members[local].push_to_all_nodes(Input::PeerLink { member, is_connected });
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for now_ms in self.now_ms..self.now_ms + duration_ms {
            self.deliver_inputs();
            if now_ms.is_multiple_of(self.block_interval_ms) {
                self.publish_block();
            }
            if now_ms.is_multiple_of(CLIENT_INTERVAL_MS) {
                self.run_clients();
            }
            if now_ms.is_multiple_of(CPU_SAMPLE_INTERVAL_MS) {
                for Member { own_core, inbox, .. } in &mut self.members {
                    let sample =
                        own_core.as_mut().map(|it| it.take_idle_percent(CPU_SAMPLE_INTERVAL_MS));
                    inbox.extend(sample.map(Input::IdleCpu));
                }
            }
            self.run_adversary();
            self.run_members();
            self.now_ms += 1;
        }
    }

    fn deliver_inputs(&mut self) {
        while let Some((index, input)) = self.delayed_inputs.pop_until(self.now_ms) {
            match input {
                Input::LedgerUpdate(_) => self.members[index].push_to_all_nodes(input),
                _ => self.members[index].inbox.push(input),
            }
        }
        while let Some(output) = self.links.poll_output(self.now_ms) {
            match output {
                LinkOutput::Message { from, to, .. } if self.is_sent_to_failed_leader(from, to) => {
                }
                LinkOutput::Message { from, to, payload: message } => {
                    let from = AccountId(from as u32);
                    if let Some(core) = &mut self.members[to].own_core {
                        core.note_received_bytes(get_encoded_size(&message));
                    }
                    self.members[to].inbox.push(Input::PeerMessage { from, message });
                }
                LinkOutput::RoundTrips { host, round_trips_ms } => {
                    let by_peer =
                        round_trips_ms.into_iter().map(|(peer, ms)| (AccountId(peer as u32), ms));
                    self.members[host].push_to_all_nodes(Input::RoundTrips(by_peer.collect()));
                }
                LinkOutput::Reconnected(hosts) => self.report_link(hosts),
            }
        }
    }

    fn run_clients(&mut self) {
        for (payer, payments) in
            self.workload.create_payments(self.now_ms, CLIENT_INTERVAL_MS, self.rate)
        {
            self.members[payer].siblings.note_call(self.now_ms, &payments);
            self.links.occupy_uplink(payer, payments.len() * PAYER_API_BYTES);
            let request = Request::Queue(QueueRequest::Submit { payments, wait_ms: 0 });
            let id = self.send_request(payer, request.clone());
            self.submissions.insert(id, request);
        }
        for index in 0..self.members.len() {
            if self.members[index].feed_request_id.is_none() {
                let after = EventStart::Cursor(self.members[index].cursor);
                let request =
                    Request::Feed(FeedRequest::GetEvents { after, limit: 1_000, wait_ms: 10_000 });
                self.members[index].feed_request_id = Some(self.send_request(index, request));
            }
        }
    }

    fn send_request(&mut self, index: usize, request: Request) -> u64 {
        self.request_count += 1;
        self.members[index].inbox.push(Input::Request { id: self.request_count, request });
        self.request_count
    }

    /// Runs the jobs that start within this millisecond.
    fn run_members(&mut self) {
        self.finish_steps();
        for index in 0..self.members.len() {
            self.run_followers(index);
            self.schedule_jobs(index);
        }
        while let Some(job) = self.cores.pop_job(self.now_ms) {
            match job {
                Job::Step(index) => self.start_step(index),
                Job::Sync(index) => self.start_sync(index),
            }
            self.finish_steps();
        }
    }

    fn schedule_jobs(&mut self, index: usize) {
        let member = &mut self.members[index];
        if member.siblings.has_leader_failed {
            return member.inbox.clear();
        }
        if !member.is_scheduled && (!member.inbox.is_empty() || member.deadline_ms <= self.now_ms) {
            member.is_scheduled = true;
            self.cores.run_queue.push_back(Job::Step(index));
        }
        if member.write_count > member.syncing_count && self.now_ms >= member.sync_end_ms {
            (member.syncing_count, member.sync_end_ms) = (member.write_count, u64::MAX);
            self.cores.run_queue.push_back(Job::Sync(index));
        }
    }

    fn start_step(&mut self, index: usize) {
        let _span = tracing::info_span!("at", ms = self.now_ms, member = index).entered();
        let (member, mut now) = (&mut self.members[index], create_time(self.now_ms));
        now.unix_ms = now.unix_ms.saturating_add_signed(member.clock_error_ms);
        let input_count = member.inbox.len();
        let result = member.inbox.drain(..).try_for_each(|input| member.node.handle(now, input));
        result.and_then(|()| member.node.advance(now)).expect("a history in memory cannot fail");
        member.deadline_ms = member.node.get_deadline_ms();
        let effects = Vec::from_iter(std::iter::from_fn(|| member.node.poll_effect()));
        let count_messages = |effect: &Effect| match effect {
            Effect::Broadcast(_) => self.members.len(),
            _ => 1,
        };
        let message_count = input_count + effects.iter().map(count_messages).sum::<usize>();
        let cost_us = compute_step_us(take_operation_counts(), message_count)
            * self.members[index].slowdown_factor;
        let end_ms = self.occupy_core(index, cost_us);
        self.running_steps.schedule(end_ms - self.now_ms, (index, effects));
    }

    /// Runs a job of the member at `index`. Returns the millisecond in which it ends.
    fn occupy_core(&mut self, index: usize, cost_us: u64) -> u64 {
        let Member { own_core, slowdown_factor, .. } = &mut self.members[index];
        let Some(core) = own_core else { return self.cores.occupy_core(self.now_ms, cost_us) };
        self.cores.used_us += cost_us;
        core.run_job(self.now_ms, cost_us, *slowdown_factor)
    }

    fn finish_steps(&mut self) {
        while let Some((index, effects)) = self.running_steps.pop_until(self.now_ms) {
            let _span = tracing::info_span!("at", ms = self.now_ms, member = index).entered();
            self.members[index].is_scheduled = false;
            effects.into_iter().for_each(|effect| self.perform_effect(index, effect));
            self.schedule_jobs(index);
        }
    }

    fn start_sync(&mut self, index: usize) {
        self.occupy_core(index, SYNC_US);
        let member = &mut self.members[index];
        let (count, delay_ms) = (member.syncing_count, self.rng.random_range(SYNC_MS));
        let delay_ms = delay_ms + member.replicated_ms.saturating_sub(self.now_ms);
        member.sync_end_ms = self.now_ms + delay_ms;
        self.delayed_inputs.schedule(delay_ms, (index, Input::WritesCompleted { count }));
    }

    fn perform_effect(&mut self, index: usize, effect: Effect) {
        let member = &mut self.members[index];
        match effect {
            Effect::SendPeer { to, message } => self.send_message(index, [to.index()], &message),
            Effect::Broadcast(message) => {
                self.traffic.note_broadcast(index, &message);
                self.send_message(index, 0..self.members.len(), &message);
            }
            Effect::QueryLedgerHeight { nonce } | Effect::QueryConfirmedLedgerHeight { nonce } => {
                let height = self.ledger.view().height;
                member.inbox.push(Input::LedgerHeight(HeightAnswer { nonce, height }));
            }
            Effect::Write(write) => {
                member.write_count += 1;
                if let kupari_replication::Write::Append { entries, .. } = write {
                    let byte_count = get_encoded_size(&entries) + APPEND_OVERHEAD_BYTES;
                    self.traffic.note_log_entry(byte_count);
                    member.replicated_ms =
                        self.now_ms + self.links.replicate_bytes(index, byte_count);
                }
            }
            Effect::SendSibling { to, message } => member.siblings.send_message(to, message),
            Effect::RunTask(task) => {
                let input = Input::TaskCompleted(task.run());
                let cost_us = compute_step_us(take_operation_counts(), 1) * member.slowdown_factor;
                let end_ms = self.occupy_core(index, cost_us);
                self.delayed_inputs.schedule(end_ms - self.now_ms, (index, input));
            }
            Effect::Respond { id, result } => {
                member.feed_request_id.take_if(|feed_id| *feed_id == id);
                if let Some(request) = self.submissions.remove(&id).filter(|_| result.is_err()) {
                    self.failed_submission_count += 1;
                    self.submissions.insert(id, request.clone());
                    return (self.delayed_inputs)
                        .schedule(RETRY_DELAY_MS, (index, Input::Request { id, request }));
                }
                let Ok(Response::Events { events, .. }) = result else { return };
                for event in events {
                    member.cursor = event.cursor;
                    if let EventBody::Received { remittance: Some(remittance), .. } = event.body
                        && !remittance.id.starts_with(HOSTILE_ID_PREFIX)
                    {
                        self.workload.record_event(self.now_ms, &remittance);
                        self.links.occupy_uplink(index, PAYEE_API_BYTES);
                    }
                }
            }
            Effect::SubmitTransaction(transaction) => self.submit_transaction(index, transaction),
            Effect::FetchLedgerHeads(head_indexes) => self.send_heads(index, &head_indexes),
            Effect::StoreWitnessTable(_) => member.inbox.push(Input::WitnessTableStored),
            _ => {}
        }
    }

    fn send_message(
        &mut self,
        from: usize,
        recipients: impl IntoIterator<Item = usize>,
        message: &PeerMessage,
    ) {
        self.observe_message(from, message);
        self.traffic.note_message(from, message);
        let original_bytes = get_encoded_size(message);
        for to in recipients {
            if self.rewriter.is_none() && self.adversary.is_none() {
                self.links.send_message(
                    [from, to],
                    message.get_traffic(),
                    original_bytes,
                    message.clone(),
                );
                continue;
            }
            let sent = match &mut self.rewriter {
                Some(rewrite) => rewrite(from, to, message.clone()),
                None => self.apply_attacks([from, to], message.clone()),
            };
            sent.into_iter().for_each(|sent| self.transmit_message([from, to], sent));
        }
    }

    fn transmit_message(&mut self, hosts: [usize; 2], message: PeerMessage) {
        self.links.send_message(hosts, message.get_traffic(), get_encoded_size(&message), message);
    }

    fn compute_finality(&self, is_selected: impl Fn(&Payment) -> bool) -> Finality {
        self.workload.compute_finality(self.now_ms, is_selected)
    }
}

fn create_time(monotonic_ms: u64) -> Time {
    Time { monotonic_ms, unix_ms: START_UNIX_MS + monotonic_ms }
}
