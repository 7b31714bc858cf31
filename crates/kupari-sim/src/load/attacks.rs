//! Byzantine members under load. They run real nodes, and pay only each other.

use std::collections::BTreeMap;

use kupari_protocol::api::{PaymentRequest, QueueRequest, Request};
use kupari_protocol::message::AggregationMessage;
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_types::{AccountId, MemberSet, Remittance};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::LoadSimulation;
use crate::byzantine::{
    Behavior, Corrupter, Observations, RelayBypass, Scenario, Spoiler, is_censored, iter_turns,
};
use crate::crypto::{RecordingSigner, shift_endorsement};
use crate::queue::EventQueue;
use crate::simulation::START_UNIX_MS;

/// Each Byzantine member acts once in this time, and pays and floods every few times.
const ACTION_INTERVAL_MS: u64 = 100;
const CONNECTION_PHASE_MS: u64 = 21_000;
const READY_TIMEOUT_MS: u64 = 40_000;
const MAX_CLOCK_ERROR_MS: i64 = 100;
const MAX_OBSERVATION_COUNT: usize = 1_024;
pub(super) const HOSTILE_ID_PREFIX: &str = "hostile-";

pub(super) struct LoadAdversary {
    behaviors: BTreeMap<usize, Vec<Behavior>>,
    coalition: MemberSet,
    /// In the order of the aggregator ranking.
    ranking: Vec<AccountId>,
    spoilers: BTreeMap<usize, Spoiler>,
    observations: Observations,
    relay_bypass: RelayBypass,
    /// With their senders and recipients.
    delayed_messages: EventQueue<([usize; 2], PeerMessage)>,
    /// The messages that each behavior made up, changed, delayed or dropped.
    pub attack_counts: BTreeMap<Behavior, u64>,
}

impl LoadSimulation {
    /// Makes f members Byzantine for the next `duration_ms`.
    pub(super) fn start_attack(&mut self, scenario: Scenario, duration_ms: u64) {
        let ranking = rank_aggregators(&self.membership);
        let byzantine_count =
            scenario.get_byzantine_count(self.membership.committee.fault_tolerance());
        let get_site = |member: AccountId| self.links.shape.get_site(member.index());
        let mut members =
            scenario.select_members(self.list_in_turn_order(&ranking), get_site, &mut self.rng);
        members.truncate(byzantine_count);
        tracing::info!(?members, "these members are Byzantine");
        let behaviors = members
            .iter()
            .enumerate()
            .map(|(rank, it)| (it.index(), scenario.list_behaviors(rank)));
        let behaviors = BTreeMap::from_iter(behaviors);
        let spoilers = behaviors.iter().filter(|(_, it)| it.contains(&Behavior::SpoilBundles));
        let create_spoiler = |(&index, _)| {
            (index, Spoiler::new(self.now_ms + self.rng.random_range(0..duration_ms)))
        };
        let spoilers = spoilers.map(create_spoiler).collect();
        if matches!(scenario, Scenario::ClockErrors | Scenario::Combined) {
            for member in &mut self.members {
                member.clock_error_ms =
                    self.rng.random_range(-MAX_CLOCK_ERROR_MS..=MAX_CLOCK_ERROR_MS);
            }
        }
        self.workload.exclude_members(members.iter().map(|member| member.index()));
        self.adversary = Some(LoadAdversary {
            behaviors,
            coalition: members.into_iter().collect(),
            ranking,
            spoilers,
            observations: Observations::default(),
            relay_bypass: RelayBypass::default(),
            delayed_messages: EventQueue::new(),
            attack_counts: BTreeMap::new(),
        });
    }

    /// Connects the members of a new network one by one, during `scenario`. Returns the time from the last
    /// connection until every honest member has opened its chain, or `None` after [`READY_TIMEOUT_MS`].
    pub(super) fn start_under_attack(&mut self, scenario: Scenario) -> Option<u64> {
        self.start_attack(scenario, READY_TIMEOUT_MS);
        let member_count = self.members.len();
        for last_index in 0..member_count {
            self.set_connectivity(|_, second| second <= last_index);
            self.run_for(CONNECTION_PHASE_MS / member_count as u64);
        }
        let (start_ms, coalition) = (self.now_ms, self.adversary.as_ref()?.coalition.clone());
        while self.now_ms < start_ms + READY_TIMEOUT_MS {
            if (0..).map(AccountId).zip(&self.members).all(|(id, member)| {
                coalition.contains(id) || member.node.get_committed_state().cut().get_index(id) > 0
            }) {
                return Some(self.now_ms - start_ms);
            }
            self.run_for(ACTION_INTERVAL_MS);
        }
        None
    }

    fn list_in_turn_order(&self, ranking: &[AccountId]) -> Vec<AccountId> {
        iter_turns(ranking, START_UNIX_MS + self.now_ms).collect()
    }

    /// Returns what is sent now instead of `message`.
    pub(super) fn apply_attacks(
        &mut self,
        [from, to]: [usize; 2],
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        let Some(adversary) = &mut self.adversary else { return Some(message) };
        let [sender, recipient] = [from, to].map(|index| AccountId(index as u32));
        let mut record_attack =
            |behavior| *adversary.attack_counts.entry(behavior).or_default() += 1;
        let Some(behaviors) = adversary.behaviors.get(&from) else {
            let Some(behaviors) = adversary.behaviors.get(&to) else { return Some(message) };
            if behaviors.contains(&Behavior::Censor) && is_censored(sender, &message) {
                record_attack(Behavior::Censor);
                return None;
            }
            return Some(message);
        };
        if adversary.coalition.contains(recipient) && !behaviors.contains(&Behavior::Silence) {
            return Some(message);
        }
        let mut corrupter = Corrupter {
            sender,
            recipient,
            honest_primary: iter_turns(&adversary.ranking, START_UNIX_MS + self.now_ms)
                .find(|&member| !adversary.coalition.contains(member)),
            behaviors,
            coalition: &adversary.coalition,
            observations: &adversary.observations,
            detectable_probability: 1.0,
            max_cancelling_root_byte: u8::MAX,
            shift_endorsement: &shift_endorsement,
            record_attack: &mut record_attack,
            rng: &mut self.rng,
        };
        let (message, delay_ms) = corrupter.corrupt_message(message)?;
        if delay_ms == 0 {
            return Some(message);
        }
        adversary.delayed_messages.schedule(delay_ms, ([from, to], message));
        None
    }

    /// Keeps the batches that any member submits, as the coalition learns them from bundles.
    pub(super) fn observe_message(&mut self, from: usize, message: &PeerMessage) {
        let Some(adversary) = &mut self.adversary else { return };
        if let Some(behaviors) = adversary.behaviors.get(&from)
            && let Some(bundle) =
                adversary.relay_bypass.find_bundle(&self.members[from].node, behaviors, message)
        {
            let peers = (0..self.members.len()).filter(|&to| to != from);
            return self.send_message(from, peers, &bundle);
        }
        let PeerMessage::Aggregation(AggregationMessage::Submit(batch)) = message else { return };
        adversary.observations.add_message(message);
        adversary.observations.truncate(MAX_OBSERVATION_COUNT);
        if adversary.behaviors.get(&from).is_some_and(|it| it.contains(&Behavior::FillSlots)) {
            *adversary.attack_counts.entry(Behavior::FillSlots).or_default() += 1;
            let targets = Vec::from_iter(
                adversary.ranking.sample(&mut self.rng, Behavior::FILLED_SLOT_COUNT).copied(),
            );
            for target in targets.into_iter().filter(|target| target.index() != from) {
                self.transmit_message(
                    [from, target.index()],
                    AggregationMessage::Submit(batch.clone()).into(),
                );
            }
        }
    }

    pub(super) fn run_adversary(&mut self) {
        let Some(mut adversary) = self.adversary.take() else { return };
        while let Some((hosts, message)) = adversary.delayed_messages.pop_until(self.now_ms) {
            self.transmit_message(hosts, message);
        }
        let (now_ms, action_count) = (self.now_ms, self.now_ms / ACTION_INTERVAL_MS);
        let members = adversary.behaviors.iter();
        for (&index, behaviors) in members
            .filter(|&(&index, _)| (now_ms + index as u64).is_multiple_of(ACTION_INTERVAL_MS))
        {
            let (member, action_count) = (AccountId(index as u32), action_count + index as u64);
            let mut honest_members = self.list_in_turn_order(&adversary.ranking);
            honest_members.retain(|&it| !adversary.coalition.contains(it));
            let mut messages = Vec::new();
            if let Some(spoiler) = adversary.spoilers.get_mut(&index) {
                let (cut, signer) = (
                    self.members[index].node.get_committed_state().cut(),
                    RecordingSigner::new(member),
                );
                messages = spoiler.poll_messages(
                    now_ms,
                    (&self.membership, cut),
                    (member, signer.as_ref()),
                    &honest_members,
                    &mut self.rng,
                );
                *adversary.attack_counts.entry(Behavior::SpoilBundles).or_default() +=
                    messages.len() as u64;
            } else if action_count.is_multiple_of(10)
                && self.rate > 0
                && !behaviors.contains(&Behavior::Silence)
            {
                let payee =
                    adversary.coalition.iter().find(|&payee| payee != member).unwrap_or(member);
                let remittance =
                    Remittance::new(format!("{HOSTILE_ID_PREFIX}{now_ms}"), String::new());
                let payments = vec![PaymentRequest {
                    remittance,
                    payee,
                    amount: 1,
                    options: Default::default(),
                }];
                self.send_request(
                    index,
                    Request::Queue(QueueRequest::Submit { payments, wait_ms: 0 }),
                );
            }
            if behaviors.contains(&Behavior::Flood)
                && action_count.is_multiple_of(5)
                && let Some(bundle) =
                    adversary.observations.sample_bundle(honest_members.len(), &mut self.rng)
            {
                *adversary.attack_counts.entry(Behavior::Flood).or_default() += 1;
                messages.extend(
                    honest_members
                        .iter()
                        .map(|&to| (to, AggregationMessage::Bundle(bundle.clone()).into())),
                );
            }
            for (to, message) in messages {
                self.transmit_message([index, to.index()], message);
            }
        }
        self.adversary = Some(adversary);
    }
}
