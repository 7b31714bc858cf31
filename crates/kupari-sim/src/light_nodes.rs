//! Real light nodes for the light accounts that do not cheat, with their links, disks and faults.

mod archives;
mod client;
mod faults;

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_contract::IncomingIndex;
use kupari_protocol::history::MemoryHistory;
use kupari_protocol::message::LightMessage;
use kupari_protocol::{Effect, Input, Node, NodeOptions, PeerMessage, Tuning};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{MAX_LIGHT_ROW_COUNT, TimeAnswer};
use kupari_types::{AccountId, Time};
use rand::RngExt;
use rand::seq::IteratorRandom;

use self::archives::Archive;
pub(crate) use self::client::{LightClient, Reader};
use crate::crypto::RecordingSigner;
use crate::disk::{Disk, DiskImage};
use crate::host::{HostId, ProcessId};
use crate::light::is_hostile;
use crate::report::{Outcome, require, violation};
use crate::simulation::{Event, START_UNIX_MS, Simulation};

const TICK_MS: u64 = 100;
const MAX_IDLE_STEP_COUNT: u32 = 1_000;

/// An index into [`LightNodes::machines`].
pub(crate) type MachineId = usize;
/// May change a message between a light node and the given gateway. Returns whether it is delivered.
type LinkFilter = Box<dyn FnMut(AccountId, &mut LightMessage) -> bool>;

pub(crate) enum LightEvent {
    Tick,
    Wake(MachineId),
    /// For the process with this serial number.
    Deliver(MachineId, u64, Box<Input>),
    /// Sent on the link with this serial number.
    ToLightNode(MachineId, u64, Box<LightMessage>),
    /// This many writes of the process with this serial number become durable.
    SyncDisk(MachineId, u64, usize),
    SyncArchive(ProcessId),
}

#[derive(Default)]
pub(crate) struct LightNodes {
    pub machines: Vec<Machine>,
    pub clients: BTreeMap<AccountId, LightClient>,
    pub archives: BTreeMap<HostId, Archive>,
    pub filter: Option<LinkFilter>,
    /// Whether clients and faults act at random. A scenario scripts them instead.
    pub is_random: bool,
    incoming: IncomingIndex,
    next_serial: u64,
}

/// One copy of a light account's disk, and the process on it.
pub(crate) struct Machine {
    pub account: AccountId,
    pub disk: Disk,
    pub process: Option<LightProcess>,
    /// The process neither starts nor runs before this time.
    pub resume_ms: u64,
    pub clock_offset_ms: u64,
    /// The only gateway that it dials, if any.
    pub gateway: Option<AccountId>,
    backup: Option<DiskImage>,
}

pub(crate) struct LightProcess {
    serial: u64,
    node: Node<MemoryHistory>,
    link: Option<Link>,
    pub reader: Reader,
    started_ms: u64,
    wake_ms: Option<u64>,
    inbox: Vec<Input>,
    idle_step_count: u32,
    completed_write_count: u64,
    is_syncing: bool,
    /// What the process started from, and each of its steps in a scenario. They reproduce its memory.
    #[cfg_attr(not(test), expect(dead_code, reason = "only scenarios clone a process"))]
    origin: (NodeOptions, DiskImage, Time),
    steps: Vec<(Time, Vec<Input>)>,
}

struct Link {
    serial: u64,
    gateway: ProcessId,
    leading_since_ms: Option<u64>,
    /// When the latest message arrives, at the gateway and at the light node. A link keeps their order.
    arrival_ms: [u64; 2],
}

impl LightProcess {
    fn run_step(&mut self, now: Time, inputs: Vec<Input>) -> std::io::Result<Vec<Effect>> {
        inputs.into_iter().try_for_each(|input| self.node.handle(now, input))?;
        self.node.advance(now)?;
        Ok(std::iter::from_fn(|| self.node.poll_effect()).collect())
    }
}

impl Simulation {
    /// Returns whether a real node acts for the light `account`, instead of a script.
    pub fn has_light_node(&self, account: AccountId) -> bool {
        self.config.has_light_nodes && account.is_light() && !is_hostile(account)
    }

    fn schedule_light_event(&mut self, delay_ms: u64, event: LightEvent) {
        self.queue.schedule(delay_ms, Event::LightNode(event));
    }

    pub fn handle_light_event(&mut self, event: LightEvent) -> Outcome {
        match event {
            LightEvent::Tick => {
                self.schedule_light_event(TICK_MS, LightEvent::Tick);
                for machine in 0..self.light_nodes.machines.len() {
                    self.inject_light_fault(machine);
                    self.supervise_machine(machine)?;
                    self.run_light_client(machine)?;
                }
            }
            LightEvent::Wake(machine) => self.wake_machine(machine)?,
            LightEvent::Deliver(machine, serial, input) => {
                if self.find_light_process(machine).is_some_and(|it| it.serial == serial) {
                    self.deliver_light_input(machine, *input);
                }
            }
            LightEvent::ToLightNode(machine, serial, message) => {
                let link = self.find_light_process(machine).and_then(|it| it.link.as_ref());
                if let Some(host) = link.filter(|it| it.serial == serial).map(|it| it.gateway.host)
                {
                    let (from, message) = (self.hosts[host].member, (*message).into());
                    self.deliver_light_input(machine, Input::PeerMessage { from, message });
                }
            }
            LightEvent::SyncDisk(machine, serial, write_count) => {
                let Machine { disk, process, .. } = &mut self.light_nodes.machines[machine];
                if let Some(process) = process.as_mut().filter(|it| it.serial == serial) {
                    disk.sync_writes(write_count);
                    process.is_syncing = false;
                    process.completed_write_count += write_count as u64;
                    let count = process.completed_write_count;
                    self.deliver_light_input(machine, Input::WritesCompleted { count });
                }
            }
            LightEvent::SyncArchive(id) => self.sync_archive(id),
        }
        Ok(())
    }

    pub fn find_light_process(&mut self, machine: MachineId) -> Option<&mut LightProcess> {
        self.light_nodes.machines[machine].process.as_mut()
    }

    /// Gives each new account a machine, and every process the latest view.
    pub fn send_light_views(&mut self) {
        if !self.config.has_light_nodes {
            return;
        }
        self.light_nodes.incoming.update(self.ledger.server.contract().accepted_cut());
        for account in (0..self.ledger.view().light.count()).map(AccountId::from_light_index) {
            if self.has_light_node(account) && !self.light_nodes.clients.contains_key(&account) {
                self.light_nodes.clients.insert(account, LightClient::default());
                self.add_machine(account, DiskImage::default());
            }
        }
        (0..self.light_nodes.machines.len()).for_each(|machine| self.send_light_view(machine));
    }

    fn send_light_view(&mut self, machine: MachineId) {
        let (Machine { account, process, .. }, view) =
            (&self.light_nodes.machines[machine], self.ledger.view());
        if let Some(process) = process.as_ref().filter(|_| !self.ledger.is_down)
            && let Some(light_view) = self.light_nodes.incoming.create_light_view(view, *account, 0)
        {
            process.node.membership().registry.light().insert_all(&view.light);
            self.deliver_light_input(machine, Input::LightView(Arc::new(light_view)));
        }
    }

    /// Adds a machine whose process starts at the next tick.
    pub fn add_machine(&mut self, account: AccountId, image: DiskImage) -> MachineId {
        let mut disk = Disk::default();
        disk.durable = image;
        let (process, resume_ms, clock_offset_ms, gateway, backup) = Default::default();
        let machine =
            Machine { account, disk, process, resume_ms, clock_offset_ms, gateway, backup };
        self.light_nodes.machines.push(machine);
        self.light_nodes.machines.len() - 1
    }

    fn read_light_clocks(&self, machine: MachineId, started_ms: u64) -> Time {
        let (now_ms, machine) = (self.queue.now_ms(), &self.light_nodes.machines[machine]);
        let unix_ms = START_UNIX_MS + now_ms + machine.clock_offset_ms;
        Time { monotonic_ms: now_ms - started_ms, unix_ms }
    }

    fn create_light_process(
        &mut self,
        origin: (NodeOptions, DiskImage, Time),
    ) -> Outcome<LightProcess> {
        let (options, DiskImage { log, history, .. }, now) = origin.clone();
        let membership = Arc::new(self.membership.to_genesis().with_empty_directory());
        membership.registry.light().insert_all(&self.ledger.view().light);
        let signer = RecordingSigner::new(options.member);
        let node = Node::new(options, membership, signer, log, history, now)
            .map_err(|error| violation!(NodeContract, "a light node cannot start: {error}"))?;
        self.light_nodes.next_serial += 1;
        Ok(LightProcess {
            serial: self.light_nodes.next_serial,
            node,
            link: None,
            reader: Reader::default(),
            started_ms: self.queue.now_ms(),
            wake_ms: None,
            inbox: Vec::new(),
            idle_step_count: 0,
            completed_write_count: 0,
            is_syncing: false,
            origin,
            steps: Vec::new(),
        })
    }

    /// Starts the process if it is due, and replaces its link if that has ended.
    fn supervise_machine(&mut self, id: MachineId) -> Outcome {
        let (machine, now_ms) = (&self.light_nodes.machines[id], self.queue.now_ms());
        if now_ms < machine.resume_ms {
            return Ok(());
        }
        let Some(process) = &machine.process else {
            let max_batch_payments = self.config.tuning.max_batch_payments.min(MAX_LIGHT_ROW_COUNT);
            let tuning = Tuning { max_batch_payments, ..self.config.tuning.clone() };
            let (member, image, seed) =
                (machine.account, machine.disk.durable.clone(), self.rng.random());
            let options = NodeOptions { member, replica: 0, replicas: vec![0], seed, tuning };
            let origin = (options, image, self.read_light_clocks(id, now_ms));
            self.light_nodes.machines[id].process = Some(self.create_light_process(origin)?);
            self.send_light_view(id);
            self.schedule_light_wake(id, 0);
            return Ok(());
        };
        let is_open = |link: &Link| {
            let gateway = self.hosts[link.gateway.host].process.as_ref();
            gateway.is_some_and(|it| {
                (it.id, it.leading_since_ms) == (link.gateway, link.leading_since_ms)
            })
        };
        match &process.link {
            Some(link) if is_open(link) => {}
            Some(_) => self.close_light_link(id),
            None => self.dial_gateway(id),
        }
        self.schedule_light_wake(id, 0);
        Ok(())
    }

    fn dial_gateway(&mut self, machine: MachineId) {
        let only_gateway = self.light_nodes.machines[machine].gateway;
        let hosts =
            self.hosts.iter().filter(|it| only_gateway.is_none_or(|only| only == it.member));
        let leaders = hosts.filter_map(|host| {
            let process = host.process.as_ref().filter(|it| it.leading_since_ms.is_some())?;
            Some((host.member, process.id, process.leading_since_ms))
        });
        if let Some((member, gateway, leading_since_ms)) = leaders.choose(&mut self.rng) {
            self.light_nodes.next_serial += 1;
            let serial = self.light_nodes.next_serial;
            let link = Link { serial, gateway, leading_since_ms, arrival_ms: [0; 2] };
            self.find_light_process(machine).expect("the process runs").link = Some(link);
            self.deliver_light_input(machine, Input::PeerLink { member, is_connected: true });
        }
    }

    pub fn close_light_link(&mut self, machine: MachineId) {
        if let Some(link) = self.find_light_process(machine).and_then(|it| it.link.take()) {
            let member = self.hosts[link.gateway.host].member;
            self.deliver_light_input(machine, Input::PeerLink { member, is_connected: false });
        }
    }

    pub fn deliver_light_input(&mut self, machine: MachineId, input: Input) {
        self.find_light_process(machine).into_iter().for_each(|it| it.inbox.push(input.clone()));
        let delay_ms = self.rng.random_range(0..=2);
        self.schedule_light_wake(machine, delay_ms);
    }

    fn schedule_light_wake(&mut self, id: MachineId, delay_ms: u64) {
        let (machine, wake_ms) =
            (&mut self.light_nodes.machines[id], self.queue.now_ms() + delay_ms);
        if let Some(process) = machine.process.as_mut().filter(|_| machine.resume_ms <= wake_ms)
            && process.wake_ms.is_none_or(|scheduled_ms| wake_ms < scheduled_ms)
        {
            process.wake_ms = Some(wake_ms);
            self.schedule_light_event(delay_ms, LightEvent::Wake(id));
        }
    }

    fn wake_machine(&mut self, id: MachineId) -> Outcome {
        let (now_ms, is_random) = (self.queue.now_ms(), self.light_nodes.is_random);
        let Machine { account, resume_ms, .. } = self.light_nodes.machines[id];
        let process = self.find_light_process(id);
        let Some(process) = process.filter(|it| it.wake_ms == Some(now_ms)) else { return Ok(()) };
        process.wake_ms = None;
        if now_ms < resume_ms {
            return Ok(());
        }
        let started_ms = process.started_ms;
        let now = self.read_light_clocks(id, started_ms);
        let _span = tracing::info_span!("light_node", %account, id).entered();
        let process = self.find_light_process(id).expect("found above");
        let inputs = std::mem::take(&mut process.inbox);
        let has_input = !inputs.is_empty();
        process.steps.extend((!is_random).then(|| (now, inputs.clone())));
        let effects = (process.run_step(now, inputs))
            .map_err(|error| violation!(NodeContract, "light node {account} failed: {error}"))?;
        let delay_ms = process.node.get_deadline_ms().saturating_sub(now.monotonic_ms);
        process.idle_step_count =
            if has_input || delay_ms > 0 { 0 } else { process.idle_step_count + 1 };
        require!(
            process.idle_step_count < MAX_IDLE_STEP_COUNT,
            NodeContract,
            "light node {account} is in a busy loop"
        );
        let process = self.light_nodes.machines[id].process.as_ref().expect("found above");
        for (header, requests) in process.node.iter_pending_batches() {
            self.checker.chains.observe_details(header, requests.map(|it| (it.payee, it.amount)));
        }
        self.schedule_light_wake(id, delay_ms.min(u32::MAX.into()));
        effects.into_iter().try_for_each(|effect| self.perform_light_effect(id, effect))?;
        let Machine { disk, process, .. } = &mut self.light_nodes.machines[id];
        let (process, write_count) =
            (process.as_mut().expect("found above"), disk.get_unsynced_count());
        if write_count > 0 && !std::mem::replace(&mut process.is_syncing, true) {
            let event = LightEvent::SyncDisk(id, process.serial, write_count);
            let delay_ms = self.rng.random_range(1..=self.config.max_sync_ms);
            self.schedule_light_event(delay_ms, event);
        }
        Ok(())
    }

    fn perform_light_effect(&mut self, id: MachineId, effect: Effect) -> Outcome {
        let Machine { account, disk, process, .. } = &mut self.light_nodes.machines[id];
        let (account, process) = (*account, process.as_mut().expect("the process has just run"));
        match effect {
            Effect::Write(write) => disk.push_write(write, process.node.history_mut()),
            Effect::SendPeer { message: PeerMessage::Light(message), .. } => {
                self.send_on_light_link(id, message, true)
            }
            Effect::ChangeGateway => self.close_light_link(id),
            Effect::Respond { id: request_id, result } => {
                self.handle_light_response(id, request_id, result)?
            }
            Effect::SubmitTransaction(transaction) => self.submit_as_member(account, transaction),
            Effect::QueryLedgerTime { nonce } if !self.ledger.is_down => {
                let serial = process.serial;
                let input =
                    Input::LedgerTime(TimeAnswer { nonce, unix_ms: self.read_ledger_clock() });
                self.schedule_light_event(1, LightEvent::Deliver(id, serial, input.into()));
            }
            Effect::QueryLedgerHeight { .. } => self.send_light_view(id),
            Effect::RunTask(task) => self.deliver_light_input(id, Input::TaskCompleted(task.run())),
            _ => {}
        }
        Ok(())
    }

    /// Sends a `message` of the node on `host` to every copy of `account` that is connected to it.
    pub fn send_to_light_nodes(&mut self, host: HostId, account: AccountId, message: PeerMessage) {
        let PeerMessage::Light(message) = message else { return };
        for id in 0..self.light_nodes.machines.len() {
            let machine = &self.light_nodes.machines[id];
            let link = machine.process.as_ref().and_then(|process| process.link.as_ref());
            if machine.account == account && link.is_some_and(|link| link.gateway.host == host) {
                self.send_on_light_link(id, message.clone(), false);
            }
        }
    }

    fn send_on_light_link(&mut self, id: MachineId, message: LightMessage, is_to_gateway: bool) {
        let link = self.find_light_process(id).and_then(|process| process.link.as_ref());
        let Some(&Link { serial, gateway, .. }) = link else { return };
        let (member, account) =
            (self.hosts[gateway.host].member, self.light_nodes.machines[id].account);
        let mut message = decode(&encode(&message)).expect("a node's own message decodes");
        tracing::debug!(%member, %account, is_to_gateway, ?message);
        let is_delivered = match &mut self.light_nodes.filter {
            Some(filter) => filter(member, &mut message),
            None => self.checker.is_honest(member) || self.corrupt_light_message(&mut message),
        };
        if !is_delivered {
            return;
        }
        let now_ms = self.queue.now_ms();
        let arrival_ms = now_ms + self.rng.random_range(1..=self.config.network.max_delay_ms);
        let link = self.find_light_process(id).and_then(|process| process.link.as_mut());
        let latest_ms = &mut link.expect("found above").arrival_ms[usize::from(is_to_gateway)];
        *latest_ms = arrival_ms.max(*latest_ms);
        let delay_ms = *latest_ms - now_ms;
        if is_to_gateway {
            let input = Input::PeerMessage { from: account, message: message.into() };
            self.queue.schedule(delay_ms, Event::Deliver(gateway, input.into()));
        } else {
            self.schedule_light_event(
                delay_ms,
                LightEvent::ToLightNode(id, serial, message.into()),
            );
        }
    }
}
