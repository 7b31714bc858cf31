//! A Byzantine member as a process: the real core on the real transport, with falsified messages.
//!
//! It keeps its state in memory, serves no clients and submits nothing to the ledger. It pays only
//! other Byzantine members, so the balances of the honest ones follow from the benchmark alone.

mod attacks;
mod links;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kupari_client::LedgerClient;
use kupari_files::{read_json, write_json};
use kupari_node::Setup;
use kupari_node::clock::Clock;
use kupari_node::ledger_link::LedgerLink;
use kupari_node::transport::{Endpoint, Event};
use kupari_protocol::history::MemoryHistory;
use kupari_protocol::watcher::RestoreBase;
use kupari_protocol::{Effect, Input, Node, NodeOptions};
use kupari_sim::{Behavior, RelayBypass, is_censored};
use kupari_types::encoding::decode;
use kupari_types::ledger::{LedgerView, ObservedView};
use tokio::time::{Instant, sleep_until};

use self::attacks::Attacker;
use self::links::Links;
use crate::evidence::ATTACK_LOG_FILE;
use crate::plan::{PLAN_FILE, Plan};

const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// A protocol core whose writes complete at once.
struct Core {
    node: Node<MemoryHistory>,
    write_count: u64,
}

struct Member {
    /// None if the member is silent, and two if it runs twins.
    cores: Vec<Core>,
    links: Links,
    ledger: LedgerLink,
    attacker: Attacker,
    relay_bypass: RelayBypass,
    clock: Clock,
}

/// Plays the member of the devnet node that `config_file` describes, until it is killed.
#[tokio::main(flavor = "current_thread")]
pub async fn run_member(config_file: &Path) -> Result<()> {
    let setup = Arc::new(Setup::load(config_file)?);
    let plan: Plan = read_json(&setup.config.genesis_file.with_file_name(PLAN_FILE))?;
    let mut member = Member::start(&setup, &plan)?;
    let mut log_timer = tokio::time::interval(LOG_INTERVAL);
    loop {
        let deadline = member.advance()?;
        tokio::select! {
            event = member.links.transport.receive_event() => member.handle_event(event)?,
            Some(input) = member.ledger.inputs.recv() => member.handle_input(|| input.clone())?,
            Some(reply) = member.ledger.restore_base_requests.recv() => {
                // A silent member follows no block after a seal.
                if let Some(core) = member.cores.first() {
                    drop(reply.send(RestoreBase::new(core.node.get_committed_state())));
                }
            }
            _ = log_timer.tick() => {
                let (path, log) = (config_file.with_file_name(ATTACK_LOG_FILE), member.links.log.clone());
                tokio::task::spawn_blocking(move || write_json(&path, &log));
                let round_trips = member.links.transport.list_round_trips().into_iter();
                let input = Input::RoundTrips(round_trips.map(|(peer, round_trip)| (peer, round_trip.recent_min_ms as u32)).collect());
                member.handle_input(|| input.clone())?;
            }
            () = sleep_until(deadline) => {}
        }
        while let Some(event) = member.links.transport.try_receive_event() {
            member.handle_event(event)?;
        }
    }
}

impl Member {
    fn start(setup: &Arc<Setup>, plan: &Plan) -> Result<Self> {
        let behaviors =
            plan.behaviors.get(&(setup.member.0 as u16)).context("the member is honest")?;
        let links = Links::start(setup, plan, behaviors.clone())?;
        let core_count = match behaviors {
            _ if links.has_behavior(Behavior::Silence) => 0,
            _ if links.has_behavior(Behavior::Twins) => 2,
            _ => 1,
        };
        let clock = Clock::start();
        let create_core = |_| {
            let (member, seed, tuning) = (setup.member, rand::random(), setup.config.get_tuning());
            let options = NodeOptions { member, replica: 0, replicas: vec![0], seed, tuning };
            let (membership, keys) = (setup.membership.clone(), setup.keys.clone());
            let (log, history) = Default::default();
            let node = Node::new(options, membership, keys, log, history, clock.read_time())?;
            Ok(Core { node, write_count: 0 })
        };
        let cores = (0..core_count).map(create_core).collect::<Result<_>>()?;
        let client = LedgerClient::new(&setup.config.ledger_url, setup.membership.clone())?;
        let ledger = LedgerLink::start(client.with_keys(setup.keys.clone()), setup.clone(), 0);
        let view = LedgerView::from_genesis(&setup.membership).into();
        ledger.set_observed_view(ObservedView { view, signature: None });
        Ok(Self {
            cores,
            links,
            ledger,
            attacker: Attacker::new(setup.clone(), plan),
            relay_bypass: RelayBypass::default(),
            clock,
        })
    }

    fn handle_input(&mut self, create_input: impl Fn() -> Input) -> Result<()> {
        let now = self.clock.read_time();
        Ok(self.cores.iter_mut().try_for_each(|core| core.node.handle(now, create_input()))?)
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        let (from, message) = match event {
            Event::Link { endpoint: Endpoint::Peer(member), is_connected } => {
                return self.handle_input(|| Input::PeerLink { member, is_connected });
            }
            Event::Message { from: Endpoint::Peer(from), bytes } => (from, decode(&bytes)?),
            _ => return Ok(()),
        };
        self.attacker.observe_message(&mut self.links, from, &message);
        if self.cores.is_empty() {
            self.links.log.record_attack(Behavior::Silence);
        } else if self.links.has_behavior(Behavior::Censor) && is_censored(from, &message) {
            self.links.log.record_attack(Behavior::Censor);
        } else {
            self.links.observe_message(from, &message);
            self.handle_input(|| Input::PeerMessage { from, message: message.clone() })?;
        }
        Ok(())
    }

    /// Lets the cores and the attacker act. Returns when to call it again.
    fn advance(&mut self) -> Result<Instant> {
        let now = self.clock.read_time();
        if self.attacker.take_payment_turn(now) {
            for core in &mut self.cores {
                let request = self.attacker.create_payment_request();
                core.node.handle(now, Input::Request { id: 0, request })?;
            }
        }
        // A silent member has no core, and its attacker never ticks.
        let idle_deadline_ms = now.monotonic_ms + LOG_INTERVAL.as_millis() as u64;
        let mut deadline_ms =
            if self.cores.is_empty() { idle_deadline_ms } else { self.attacker.get_deadline_ms() };
        for core in &mut self.cores {
            core.node.advance(now)?;
            let earlier_write_count = core.write_count;
            while let Some(effect) = core.node.poll_effect() {
                let (recipient, message) = match effect {
                    Effect::SendPeer { to, message } => (Some(to), message),
                    Effect::Broadcast(message) => (None, message),
                    Effect::Write(_) => {
                        core.write_count += 1;
                        continue;
                    }
                    // A core hears only of the links that open after it began to lead.
                    Effect::SetLeading(is_leading) => {
                        self.links.transport.set_leading(is_leading);
                        continue;
                    }
                    Effect::FetchLedgerHeads(head_indexes) => {
                        self.ledger.fetch_heads(head_indexes);
                        continue;
                    }
                    Effect::QueryLedgerHeight { nonce }
                    | Effect::QueryConfirmedLedgerHeight { nonce } => {
                        self.ledger.query_height(nonce, false);
                        continue;
                    }
                    Effect::QueryLedgerTime { nonce } => {
                        self.ledger.query_time(nonce);
                        continue;
                    }
                    Effect::RunTask(task) => {
                        core.node.handle(now, Input::TaskCompleted(task.run()))?;
                        deadline_ms = 0;
                        continue;
                    }
                    _ => continue,
                };
                if let Some(bundle) =
                    self.relay_bypass.find_bundle(&core.node, &self.links.behaviors, &message)
                {
                    self.links.send_corrupted(None, bundle);
                }
                self.attacker.observe_own_message(&mut self.links, &message);
                self.links.send_corrupted(recipient, message);
            }
            if core.write_count > earlier_write_count {
                core.node.handle(now, Input::WritesCompleted { count: core.write_count })?;
                deadline_ms = 0;
            }
            deadline_ms = deadline_ms.min(core.node.get_deadline_ms());
        }
        if let Some(core) = self.cores.first() {
            self.attacker.advance(now, core.node.get_committed_state().cut(), &mut self.links);
        }
        let deadline = self.clock.to_instant(deadline_ms);
        Ok(self.links.send_delayed_frames().map_or(deadline, |due| due.min(deadline)))
    }
}
