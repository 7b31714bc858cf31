//! The messages that a Byzantine member makes up, and its record of what honest members endorse.

use std::sync::Arc;

use kupari_node::Setup;
use kupari_protocol::PeerMessage;
use kupari_protocol::api::{FundsPolicy, PaymentOptions, PaymentRequest, QueueRequest, Request};
use kupari_protocol::message::{
    AggregationMessage, Bundle, CatchUpMessage, CutRequest, CutScope, Direction, FeedMessage,
    ReceiptQuery,
};
use kupari_sim::{Behavior, Spoiler};
use kupari_types::{AccountId, Batch, Cut, Digest, MemberSet, PaymentList, Remittance, Time};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::links::Links;
use crate::plan::Plan;

const TICK_MS: u64 = 50;
const PAYMENT_INTERVAL_MS: u64 = 1_000;
const PROPOSAL_INTERVAL_MS: u64 = 2_000;
/// More than all deposits of a devnet.
const OVERDRAFT_AMOUNT: u64 = u64::MAX / 2;
/// Requests go to the honest aggregators of this many turns, from the current one.
const REQUEST_TARGET_COUNT: usize = 2;

/// A bundle of one of the member's own batches, with the honest members that endorsed it.
struct Proposal {
    bundle: Arc<Bundle>,
    root: Digest,
    endorsers: MemberSet,
}

pub(super) struct Attacker {
    setup: Arc<Setup>,
    /// The Byzantine member that this one pays.
    payee: AccountId,
    honest_members: Vec<AccountId>,
    bundle_rate: u32,
    request_rate: u32,
    next_tick_ms: u64,
    next_payment_ms: u64,
    next_proposal_ms: u64,
    /// An overdraft, or two conflicting payments.
    proposals: Vec<Proposal>,
    /// The latest batch that a core of this member signed.
    own_batch: Option<Arc<Batch>>,
    /// On the Unix clock.
    spoiler: Spoiler,
}

impl Attacker {
    pub fn new(setup: Arc<Setup>, plan: &Plan) -> Self {
        let coalition = plan.get_coalition();
        let later_members = coalition.iter().filter(|&member| member > setup.member);
        let payee = later_members.chain(coalition.iter()).next().unwrap_or(setup.member);
        let behaviors = &plan.behaviors[&(setup.member.0 as u16)];
        // A core's payment would conflict with the proposals.
        let has_proposals = [Behavior::Equivocate, Behavior::Overdraw, Behavior::SpoilBundles]
            .iter()
            .any(|it| behaviors.contains(it));
        Self {
            payee,
            honest_members: setup
                .membership
                .registry
                .accounts()
                .filter(|&member| !coalition.contains(member))
                .collect(),
            bundle_rate: plan.bundle_rate,
            request_rate: plan.request_rate,
            next_tick_ms: 0,
            next_payment_ms: if has_proposals { u64::MAX } else { 0 },
            next_proposal_ms: 0,
            proposals: Vec::new(),
            own_batch: None,
            spoiler: Spoiler::new(rand::random_range(plan.load_start_ms..=plan.get_load_end_ms())),
            setup,
        }
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.next_tick_ms.max(TICK_MS)
    }

    /// Returns whether each core should get a payment now.
    pub fn take_payment_turn(&mut self, now: Time) -> bool {
        take_turn(&mut self.next_payment_ms, now, PAYMENT_INTERVAL_MS)
    }

    pub fn create_payment_request(&self) -> Request {
        let id = rand::random::<u64>().to_string();
        let on_insufficient_funds = FundsPolicy::Refuse;
        let payment = PaymentRequest {
            remittance: Remittance::new(id, String::new()),
            payee: self.payee,
            amount: 1,
            options: PaymentOptions { on_insufficient_funds, ..PaymentOptions::default() }.into(),
        };
        Request::Queue(QueueRequest::Submit { payments: vec![payment], wait_ms: 0 })
    }

    /// Records each time that the twins sign different headers at one index.
    pub fn observe_own_message(&mut self, links: &mut Links, message: &PeerMessage) {
        if links.has_behavior(Behavior::FillSlots)
            && matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_)))
        {
            let targets = self.honest_members.sample(&mut links.rng, Behavior::FILLED_SLOT_COUNT);
            links.send_unchanged(targets.copied(), message);
            links.log.record_attack(Behavior::FillSlots);
        }
        if let PeerMessage::Aggregation(AggregationMessage::Submit(batch)) = message
            && batch.header().payer == self.setup.member
            && let Some(previous) = self.own_batch.replace(batch.clone())
            && previous.header().conflicts_with(batch.header())
            && links.has_behavior(Behavior::Twins)
        {
            links.log.record_attack(Behavior::Twins);
        }
    }

    /// Records an honest member's endorsement of an overdraft, or of both conflicting payments.
    pub fn observe_message(&mut self, links: &mut Links, from: AccountId, message: &PeerMessage) {
        if let PeerMessage::Aggregation(AggregationMessage::Endorse { root, .. }) = message
            && links.is_honest(from)
            && let Some(proposal) =
                self.proposals.iter_mut().find(|proposal| proposal.root == *root)
            && proposal.endorsers.insert(from)
        {
            match self.proposals.iter().all(|proposal| proposal.endorsers.contains(from)) {
                true => links.log.unsafe_endorsement_count += 1,
                false => links.log.branch_endorsement_count += 1,
            }
        }
    }

    pub fn advance(&mut self, now: Time, cut: &Cut, links: &mut Links) {
        if !take_turn(&mut self.next_tick_ms, now, TICK_MS) {
            return;
        }
        // A chain opens with a skip, which the core gets certified.
        if cut.get_index(self.setup.member) > 0
            && take_turn(&mut self.next_proposal_ms, now, PROPOSAL_INTERVAL_MS)
        {
            if links.has_behavior(Behavior::Equivocate) {
                self.propose_payments(cut, links, Behavior::Equivocate, &[1, 2]);
            } else if links.has_behavior(Behavior::Overdraw) {
                self.propose_payments(cut, links, Behavior::Overdraw, &[OVERDRAFT_AMOUNT]);
            }
        }
        if links.has_behavior(Behavior::SpoilBundles) {
            let honest_members = Vec::from_iter(links.iter_honest_turns(now.unix_ms));
            let Setup { membership, member, keys, .. } = &*self.setup;
            let (chain, signer) = ((membership.as_ref(), cut), (*member, keys.as_ref() as _));
            for (to, message) in self.spoiler.poll_messages(
                now.unix_ms,
                chain,
                signer,
                &honest_members,
                &mut links.rng,
            ) {
                links.send_unchanged([to], &message);
                links.log.record_attack(Behavior::SpoilBundles);
            }
        }
        if links.has_behavior(Behavior::Flood) {
            for _ in 0..sample_count(links, self.bundle_rate) {
                self.propose_seen_batches(links);
            }
        }
        if links.has_behavior(Behavior::FloodRequests) {
            for _ in 0..sample_count(links, self.request_rate) {
                self.send_request(now, links);
            }
        }
    }

    /// Signs a payment of each of `amounts` at one index, once. Each call asks every honest member
    /// to endorse another of them than the last time, and than its neighbor.
    fn propose_payments(&mut self, cut: &Cut, links: &mut Links, name: Behavior, amounts: &[u64]) {
        let Setup { membership, member, keys, .. } = &*self.setup;
        let create_proposal = |&amount: &u64| {
            let payments = PaymentList::new([(self.payee, amount)]);
            let header = cut.create_payment_header(*member, &payments, Digest::default())?;
            let batch = Batch::new(header.sign(membership, keys.as_ref()), payments);
            let bundle = Arc::new(Bundle { batches: vec![batch.into()] });
            let root = bundle.build_tree().root();
            Some(Proposal { bundle, root, endorsers: MemberSet::default() })
        };
        if self.proposals.is_empty() {
            self.proposals = amounts.iter().filter_map(create_proposal).collect();
        }
        for (index, proposal) in self.proposals.iter().enumerate() {
            let audience = self.honest_members.iter().skip(index).step_by(amounts.len());
            links.send_unchanged(
                audience.copied(),
                &PeerMessage::Aggregation(AggregationMessage::Bundle(proposal.bundle.clone())),
            );
            links.log.record_attack(name);
        }
        self.proposals.reverse();
    }

    /// Sends a new, valid bundle of batches that honest members signed lately.
    fn propose_seen_batches(&self, links: &mut Links) {
        if let Some(bundle) =
            links.observations.sample_bundle(self.honest_members.len(), &mut links.rng)
        {
            let message = AggregationMessage::Bundle(bundle).into();
            links.send_unchanged(self.honest_members.iter().copied(), &message);
            links.log.record_attack(Behavior::Flood);
        }
    }

    /// Sends a small request with a large or costly answer to a member that payers depend on.
    fn send_request(&self, now: Time, links: &mut Links) {
        let member_count = self.setup.membership.registry.account_count();
        let query = ReceiptQuery { direction: Direction::Incoming, from_sequence: 0 };
        let batch = links.observations.batches.choose(&mut links.rng).cloned();
        let request = match links.rng.random_range(0..4) {
            0 => PeerMessage::CatchUp(CatchUpMessage::CutRequest(CutRequest {
                view_height: Some(0),
                indexes: vec![0; member_count].into(),
                scope: CutScope::Full,
            })),
            1 => PeerMessage::CatchUp(CatchUpMessage::LockQuery {
                nonce: links.rng.random(),
                indexes: vec![0; member_count].into(),
                failure_end: Default::default(),
            }),
            2 => PeerMessage::Feed(FeedMessage::ReceiptQuery(query)),
            _ => {
                let Some(batch) = batch else { return };
                AggregationMessage::Submit(batch).into()
            }
        };
        let index = links.rng.random_range(0..REQUEST_TARGET_COUNT);
        let target = links.iter_honest_turns(now.unix_ms).nth(index);
        links.send_unchanged(target, &request);
        links.log.record_attack(Behavior::FloodRequests);
    }
}

/// Returns whether `due_ms` has passed, and if so moves it to `interval_ms` from now.
fn take_turn(due_ms: &mut u64, now: Time, interval_ms: u64) -> bool {
    let is_due = *due_ms <= now.monotonic_ms;
    if is_due {
        *due_ms = now.monotonic_ms + interval_ms;
    }
    is_due
}

/// Returns the number of events in one tick, for a mean of `rate` per second.
fn sample_count(links: &mut Links, rate: u32) -> u64 {
    (u64::from(rate) * TICK_MS + links.rng.random_range(0..1_000)) / 1_000
}
