//! Structure-aware fuzzing of the real handlers: one dishonest member acts on a small simulated network.
//!
//! A case is a list of actions, such as signing a batch that may be malformed, or sending one in any of the ways
//! in which a batch can travel. Every check of the simulator applies, and the honest disks must replay and settle
//! at the end. The example `fuzz_peers` mutates cases under the guidance of edge coverage.

mod batches;
mod keys;
mod messages;
mod traffic;
mod transactions;

use std::collections::BTreeSet;
use std::num::ParseIntError;
use std::str::FromStr;
use std::sync::Arc;
use std::{fmt, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_protocol::message::{Bundle, FeedMessage};
use kupari_protocol::{Input, PeerMessage};
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::mutate_bytes;
use kupari_types::{AccountId, Batch};
use rand::{Rng, RngExt, SeedableRng};

use self::batches::SignedBatch;
use self::traffic::SharedTraffic;
use crate::byzantine::Behavior;
use crate::config::choose;
use crate::faults::FaultKind::{CrashMember, CrashNode, CutSiblingLinks, LoseAllDisks, LoseDisk};
use crate::report::Outcome;
use crate::simulation::Simulation;
use crate::{Check, Config, Report, SimulationRng, Violation};

const DISHONEST: AccountId = AccountId(0);
const MAX_ACTION_COUNT: usize = 120;
/// The bits of an action that select its kind. All of its bits seed its choices.
const KIND_MASK: u64 = 0xff;
/// Values at which arithmetic, indexes and generations go wrong.
const EXTREME_VALUES: [u64; 10] =
    [0, 1, 2, 7, 0xfffe, 0x1_0000, 1 << 40, 1 << 63, u64::MAX - 1, u64::MAX];

type Action = fn(&mut Attacker) -> Outcome;

/// The kinds of a case's actions, with their weights. Two bits of its `network_seed` select one of these.
const PROFILES: [&[(Action, usize)]; 4] =
    [&PAYMENT_ACTIONS, &LEDGER_ACTIONS, &PAYMENT_ACTIONS, &RECOVERY_ACTIONS];
const RECOVERY_PROFILE_INDEX: usize = 3;

const LEDGER_ACTIONS: [(Action, usize); 10] = [
    (Attacker::submit_chain_transaction, 8),
    (Attacker::submit_account_transaction, 4),
    (Attacker::submit_owner_request, 3),
    (Attacker::submit_generated_transactions, 3),
    (Attacker::certify_next_batch, 4),
    (Attacker::send_bundle, 2),
    (Attacker::replace_key, 1),
    (Attacker::start_payments, 2),
    (Attacker::change_muting, 1),
    (Attacker::pass_time, 2),
];

/// Makes the honest members back up, recover and hand over, so that those messages exist to be mutated.
const RECOVERY_ACTIONS: [(Action, usize); 10] = [
    (Attacker::replay_message, 10),
    (Attacker::send_generated_messages, 3),
    (Attacker::inject_fault, 3),
    (Attacker::cancel_payment, 2),
    (Attacker::start_payments, 3),
    (Attacker::submit_account_transaction, 1),
    (Attacker::replace_key, 1),
    (Attacker::send_details, 1),
    (Attacker::change_muting, 1),
    (Attacker::pass_time, 3),
];

const PAYMENT_ACTIONS: [(Action, usize); 17] = [
    (Attacker::pass_time, 3),
    (Attacker::certify_next_batch, 3),
    (Attacker::send_conflicting_batch, 3),
    (Attacker::submit_batch, 1),
    (Attacker::send_bundle, 3),
    (Attacker::send_shard, 3),
    (Attacker::send_copy, 2),
    (Attacker::send_certificate, 3),
    (Attacker::send_round_message, 3),
    (Attacker::send_cut, 2),
    (Attacker::send_details, 2),
    (Attacker::replay_message, 5),
    (Attacker::change_muting, 1),
    (Attacker::submit_chain_transaction, 1),
    (Attacker::start_payments, 2),
    (Attacker::restart_member, 1),
    (Attacker::replace_key, 1),
];

fn get_profile_index(network_seed: u64) -> usize {
    (network_seed >> 8) as usize % PROFILES.len()
}

/// A network and the actions of its dishonest member. Its text form lists these numbers in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FuzzCase {
    network_seed: u64,
    actions: Vec<u64>,
}

impl FuzzCase {
    /// Returns a random case.
    pub fn generate(rng: &mut impl Rng) -> Self {
        let action_count = rng.random_range(1..=MAX_ACTION_COUNT / 3);
        Self {
            network_seed: rng.random(),
            actions: (0..action_count).map(|_| rng.random()).collect(),
        }
    }

    /// Returns a copy with a few actions added, removed, redrawn or taken from `other`.
    pub fn mutate(&self, other: &Self, rng: &mut impl Rng) -> Self {
        let Self { mut network_seed, mut actions } = self.clone();
        for _ in 0..rng.random_range(1..=4) {
            let index = rng.random_range(0..=actions.len());
            match (rng.random_range(0..12), actions.get(index).copied()) {
                (0, _) => network_seed = rng.random(),
                (1, _) => {
                    let start = rng.random_range(0..=other.actions.len());
                    actions.splice(index..index, other.actions[start..].iter().take(8).copied());
                }
                (2 | 3, Some(_)) => _ = actions.remove(index),
                (4..=6, Some(action)) => {
                    actions[index] = rng.random::<u64>() & !KIND_MASK | action & KIND_MASK
                }
                (7, Some(action)) => _ = actions.splice(index..index, iter::repeat_n(action, 3)),
                (8 | 9, _) => actions.insert(index, rng.random()),
                _ => actions.extend((0..4).map(|_| rng.random::<u64>())),
            }
        }
        actions.truncate(MAX_ACTION_COUNT);
        Self { network_seed, actions }
    }

    /// Returns the case without each action whose removal keeps `is_failing` true.
    pub fn minimize(mut self, is_failing: impl Fn(&Self) -> bool) -> Self {
        for index in (0..self.actions.len()).rev() {
            let mut shorter = self.clone();
            shorter.actions.remove(index);
            if is_failing(&shorter) {
                self = shorter;
            }
        }
        self
    }

    /// Runs the case.
    ///
    /// # Panics
    ///
    /// If the code under test does.
    pub fn run(&self) -> Result<Report, Violation> {
        Ok(self.run_attacker()?.simulation.report)
    }

    fn run_attacker(&self) -> Outcome<Attacker> {
        let mut attacker = Attacker::start_network(self.network_seed)?;
        let profile = PROFILES[get_profile_index(self.network_seed)];
        match attacker.run_actions(profile, &self.actions, self.network_seed.is_multiple_of(16)) {
            // A receipt of format 2 does not show that its payer has left out an earlier one.
            Err(Violation { check: Check::Feed, .. }) if attacker.has_sent_legacy_page => {}
            outcome => outcome?,
        }
        Ok(attacker)
    }
}

impl fmt::Display for FuzzCase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}", self.network_seed)?;
        self.actions.iter().try_for_each(|action| write!(formatter, ",{action:x}"))
    }
}

impl FromStr for FuzzCase {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let numbers = text.split(',').map(|number| u64::from_str_radix(number, 16));
        let mut actions = numbers.collect::<Result<Vec<_>, _>>()?;
        Ok(Self { network_seed: actions.remove(0), actions })
    }
}

/// The first bytes of what the dishonest member has sent.
#[derive(Default)]
struct SentTags {
    messages: BTreeSet<u8>,
    transactions: BTreeSet<u8>,
}

struct Attacker {
    simulation: Simulation,
    /// Decides the choices of the current action.
    rng: SimulationRng,
    /// Whether most of its headers have format 2.
    prefers_legacy: bool,
    /// Oldest first, valid or not.
    batches: Vec<SignedBatch>,
    /// The result of the next [`Self::choose_batch`].
    next_batch: Option<Arc<Batch>>,
    bundles: Vec<Arc<Bundle>>,
    traffic: SharedTraffic,
    /// When the members that are cut off from the ledger reach it again.
    reconnection_ms: u64,
    has_sent_legacy_page: bool,
    sent_tags: SentTags,
}

impl Attacker {
    fn start_network(seed: u64) -> Outcome<Self> {
        let mut rng = SimulationRng::seed_from_u64(seed);
        let member_count = choose(&mut rng, &[4, 4, 4, 5]);
        // A member can lose its disks beside the dishonest one only if f is at least 2.
        let has_recoveries = get_profile_index(seed) == RECOVERY_PROFILE_INDEX;
        let mut config =
            Config::create_fault_free(seed, if has_recoveries { 7 } else { member_count });
        config.members.iter_mut().for_each(|member| member.node_count = 1);
        // A follower decodes every record.
        config.members[1].node_count = choose(&mut rng, &[1, 2, 3]);
        // The simulator does nothing for this behavior, so the member's node is honest unless it is muted.
        config.members[DISHONEST.index()].behaviors = vec![Behavior::FloodRequests];
        let tuning = &mut config.tuning;
        tuning.ban_ms = 1;
        tuning.snapshot_log_bytes = choose(&mut rng, &[1, tuning.snapshot_log_bytes]);
        tuning.recent_bytes = choose(&mut rng, &[0, tuning.recent_bytes, tuning.recent_bytes]);
        tuning.max_direct_bytes = choose(&mut rng, &[0, tuning.max_direct_bytes]);
        tuning.rotation_ms = choose(&mut rng, &[1_000, tuning.rotation_ms]);
        tuning.finish_delay_ms = choose(&mut rng, &[200, tuning.finish_delay_ms]);
        tuning.details_timeout_ms = choose(&mut rng, &[1_000, tuning.details_timeout_ms]);
        let mut simulation = Simulation::new(config)?;
        let traffic = SharedTraffic::attach(&mut simulation);
        simulation.run_for(1_200)?;
        let (batches, next_batch, bundles, reconnection_ms, has_sent_legacy_page) =
            Default::default();
        Ok(Self {
            simulation,
            prefers_legacy: rng.random(),
            rng,
            batches,
            next_batch,
            bundles,
            traffic,
            reconnection_ms,
            has_sent_legacy_page,
            sent_tags: SentTags::default(),
        })
    }

    /// Checking for progress takes several times as long as the rest.
    fn run_actions(
        &mut self,
        profile: &[(Action, usize)],
        actions: &[u64],
        checks_progress: bool,
    ) -> Outcome {
        let kinds = profile.iter().flat_map(|&(action, weight)| iter::repeat_n(action, weight));
        let kinds = Vec::from_iter(kinds);
        for &action in actions {
            self.rng = SimulationRng::seed_from_u64(action);
            kinds[(action & KIND_MASK) as usize % kinds.len()](self)?;
            if self.simulation.queue.now_ms() >= self.reconnection_ms {
                self.simulation.ledger.disconnected_hosts.clear();
            }
        }
        self.simulation.run_for(1_500)?;
        self.check_contract()?;
        let simulation = &mut self.simulation;
        (0..simulation.hosts.len()).try_for_each(|host| simulation.check_lone_settlement(host))?;
        if checks_progress { simulation.finish() } else { Ok(()) }
    }

    fn choose<T: Clone>(&mut self, options: &[T]) -> T {
        choose(&mut self.rng, options)
    }

    /// Returns the index of one of `length` items. The latest are the likeliest.
    fn choose_recent(&mut self, length: usize) -> Option<usize> {
        let max_age = self.choose(&[1, 1, 2, 4, usize::MAX]).min(length);
        (length > 0).then(|| length - self.rng.random_range(1..=max_age))
    }

    fn choose_honest_member(&mut self) -> AccountId {
        AccountId(self.rng.random_range(1..self.simulation.config.members.len() as u32))
    }

    /// Returns an honest member, or sometimes the dishonest one, the ledger or an unknown account.
    fn choose_account(&mut self) -> AccountId {
        let ledger = self.simulation.membership.config.ledger_payee();
        let others = [DISHONEST, ledger, AccountId(9), AccountId::ISSUER, AccountId::FIRST_LIGHT];
        if self.rng.random_ratio(1, 8) { self.choose(&others) } else { self.choose_honest_member() }
    }

    fn choose_recipients(&mut self) -> Vec<AccountId> {
        let (share, members) =
            (self.choose(&[1.0, 1.0, 0.6]), self.simulation.iter_honest_members());
        members.filter(|_| self.rng.random_bool(share)).collect()
    }

    /// Returns one of the member's own batches, or sometimes one that an honest member has sent it.
    fn choose_batch(&mut self) -> Arc<Batch> {
        if let Some(batch) = self.next_batch.take() {
            return batch;
        }
        if self.rng.random_ratio(1, 6)
            && let Some(index) =
                self.choose_recent(self.simulation.adversary.observations.batches.len())
        {
            return self.simulation.adversary.observations.batches[index].clone();
        }
        match self.choose_recent(self.batches.len()).filter(|_| self.rng.random_ratio(1, 3)) {
            Some(index) => self.batches[index].batch.clone(),
            None => self.sign_next_batch(0.4),
        }
    }

    /// Edits `bytes` at random, or overwrites a field with an extreme value.
    fn mutate_bytes(&mut self, bytes: &mut Vec<u8>) {
        if bytes.is_empty() || self.rng.random() {
            return mutate_bytes(bytes, &mut self.rng);
        }
        // Counts, indexes and ids are more frequent at the start of an encoding than later.
        let end = self.choose(&[2, 48, usize::MAX]).min(bytes.len());
        let (start, width) = (self.rng.random_range(0..end), self.choose(&[2, 4, 8, 8]));
        let value = self.choose(&EXTREME_VALUES).to_le_bytes();
        bytes[start..].iter_mut().zip(&value[..width]).for_each(|(byte, new)| *byte = *new);
    }

    /// Returns what a receiver decodes from the encoding of `value`, which is mutated with `probability`.
    fn transmit_value<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        value: &T,
        probability: f64,
    ) -> Option<T> {
        let mut bytes = encode(value);
        if self.rng.random_bool(probability) {
            self.mutate_bytes(&mut bytes);
        }
        decode(&bytes).ok()
    }

    fn send_message(&mut self, recipients: &[AccountId], message: impl Into<PeerMessage>) {
        let Some(message) = self.transmit_value(&message.into(), 0.05) else { return };
        if let PeerMessage::Feed(FeedMessage::ReceiptPage(page)) = &message {
            self.has_sent_legacy_page |=
                page.receipts.iter().any(|receipt| receipt.certified.header.is_legacy());
        }
        self.sent_tags.messages.insert(encode(&message)[0]);
        // The member has a link with each of its keys, whichever one its node uses.
        let simulation = &mut self.simulation;
        simulation.checker.observe_message(&message);
        for &to in recipients {
            let process =
                simulation.find_leader(to).and_then(|it| simulation.hosts[it].process.as_ref());
            if let Some(id) = process.map(|process| process.id).filter(|_| to != DISHONEST) {
                tracing::debug!(%to, ?message, "injecting");
                simulation.deliver_input(
                    id,
                    Input::PeerMessage { from: DISHONEST, message: message.clone() },
                );
            }
        }
    }

    fn pass_time(&mut self) -> Outcome {
        let duration_ms = self.choose(&[5, 30, 30, 150, 150, 1_100, 3_000]);
        self.simulation.run_for(duration_ms)
    }

    /// Has a member's client pay. The dishonest member's own node then signs too.
    fn start_payments(&mut self) -> Outcome {
        let member_count = self.simulation.config.members.len() as u32;
        let payer = self.rng.random_range(0..member_count);
        let payee = AccountId((payer + self.rng.random_range(1..member_count)) % member_count);
        let (count, group) = (self.choose(&[1, 3]), payer as usize);
        let client = &mut self.simulation.groups[group].client;
        let indexes = Vec::from_iter((0..count).map(|_| client.add_payment(payee, 1)));
        self.simulation.submit_payments(group, &indexes);
        let duration_ms = self.choose(&[8, 20, 100]);
        self.simulation.run_for(duration_ms)
    }

    /// Has a member's client cancel a payment that exceeds its funds, whose id the member then backs up.
    fn cancel_payment(&mut self) -> Outcome {
        let member_count = self.simulation.config.members.len();
        let group = self.rng.random_range(0..member_count);
        let payee = AccountId(((group + 1) % member_count) as u32);
        let index = self.simulation.groups[group].client.add_payment(payee, 1_500);
        self.simulation.submit_payments(group, &[index]);
        self.simulation.run_for(100)?;
        self.simulation.cancel_payment(group, index);
        self.simulation.run_for(100)
    }

    /// Stops a node or a member for a while, or takes disks as far as the fault model allows.
    fn inject_fault(&mut self) -> Outcome {
        let kinds = [CrashNode, CrashMember, CutSiblingLinks, LoseDisk, LoseAllDisks];
        let (kind, host) =
            (self.choose(&kinds), self.rng.random_range(0..self.simulation.hosts.len()));
        self.simulation.inject_fault(kind, host);
        self.simulation.run_for(600)
    }

    /// Restarts all nodes of an honest member, which then replays its log and asks for lock reports.
    fn restart_member(&mut self) -> Outcome {
        let (member, downtime_ms) = (self.choose_honest_member(), self.choose(&[0, 300]));
        let hosts = self.simulation.groups[member.index()].hosts.clone();
        hosts.iter().for_each(|&host| self.simulation.crash_process(host));
        self.simulation.run_for(downtime_ms)?;
        hosts.iter().try_for_each(|&host| self.simulation.start_process(host))?;
        let duration_ms = self.choose(&[40, 600]);
        self.simulation.run_for(duration_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use kupari_types::ledger::Transaction;

    use super::*;

    /// Returns the tags of `T` that are not in `sent_tags`. After a known tag, the decoder reads on or succeeds.
    fn list_missing_tags<T: BorshDeserialize>(sent_tags: &BTreeSet<u8>) -> Vec<u8> {
        let is_known = |&tag: &u8| {
            let mut reader = &[tag, 0][..];
            let mut bytes = io::Read::chain(&mut reader, io::Read::take(io::repeat(0), 1 << 10));
            T::deserialize_reader(&mut bytes).is_ok() || reader.is_empty()
        };
        (0..=u8::MAX).filter(|tag| !sent_tags.contains(tag)).filter(is_known).collect()
    }

    /// Minimized cases that made a log unreadable, overflowed the trie of totals, indexed beyond packed
    /// payments, made a missing range overlap an earlier event, and had details above the sum of their row.
    /// A change to the actions gives them another meaning.
    const STORED_CASES: [&str; 5] = [
        "133637df51dc6822,6e704210f312fa9f,db89718eeb857acb",
        "7d592c872f0fc081,c42d0249461f21f3,f568d0c5823a4f34",
        "a9bfe38c3b34e6e7,ddf4a24268e3e59f,ecff462cfb9701ca",
        "1263b6d8dfea24c4,c6c20f04382ef751,e2f628d232e4bda3,1f429606fdabe8d6,2120b9368b489c47,\
         7a8360218c411b55,4380b45dbb0389c7,d85824bdbcafe1b0,1e77328ec4d4718,313aa95971c7f7eb,\
         9a61dbcc84523f4a,4b288e2f3c82758a,b693a7abb52e1caa,76fd55ac1970d532,3f8520cea28cfae8,\
         183d6c718ee90eaf,e264ff24fbd4a8d4,1ac485c2e2f5d61e,12b3c7c3b9be6979,22883efbdaec5810,\
         9d5d68e8c62929f,3b5e37f1ed54f9dd,5e725104cb019d05,d85824bdbcafe1b0,1e77328ec4d4718,\
         9a61dbcc84523f4a,1b38883080a36de8",
        "46ef1f70cdcbedb6,f1401662301b5ad4,7424526653ea9690,dc59267ee97f4f7d,351e4d5ad7d95a90,\
         bef7059b0f357b67,8078973c851ef789,1c915ce0bec93602,85e1600f1c93ce45,a9028d94f76c2e14,\
         52bb655aef93784c,c64cf4b4af4e8c5d,a3367044c4a6a08b",
    ];

    #[test]
    fn fuzz_handlers_with_a_dishonest_member() {
        let (mut rng, mut total) = (SimulationRng::seed_from_u64(1), Report::default());
        let mut tags = SentTags::default();
        let stored_cases = STORED_CASES.map(|text| text.parse().unwrap());
        for case in stored_cases.into_iter().chain((0..150).map(|_| FuzzCase::generate(&mut rng))) {
            assert_eq!(case.to_string().parse(), Ok(case.clone()));
            let result = std::panic::catch_unwind(|| case.run_attacker());
            let result = result.unwrap_or_else(|_| panic!("case {case} has panicked"));
            let mut attacker = result.unwrap_or_else(|it| panic!("case {case}: {it}"));
            total.merge_counts(&attacker.simulation.report);
            tags.messages.append(&mut attacker.sent_tags.messages);
            tags.transactions.append(&mut attacker.sent_tags.transactions);
        }
        assert_eq!(list_missing_tags::<PeerMessage>(&tags.messages), [0; 0]);
        assert_eq!(list_missing_tags::<Transaction>(&tags.transactions), [0; 0]);
        for name in ["certified format 2", "certified format 3", "replay", "replaced key"] {
            assert!(total.counts[&*format!("fuzz: {name}")] > 20, "{name}");
        }
    }
}
