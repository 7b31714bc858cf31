//! 99 of 300 members flood one leader with each type of message. Work is counted, not timed.

use std::collections::BTreeSet;
use std::io::{self, Read};

use borsh::BorshDeserialize;
use kupari_types::encoding::encode;
use kupari_types::testing::TestNetwork;
use kupari_types::{
    Batch, Certificate, Cut, Digest, Domain, Head, MerkleTree, Remittance, RemittanceSet,
};

use super::*;
use crate::Effect;
use crate::chain::Chain;
use crate::chain::apply::apply_certified;
use crate::chain::rules::VALIDATED_COUNT;
use crate::history::MemoryHistory;
use crate::message::*;
use crate::message::{AggregationMessage, CatchUpMessage, ChainMessage, FeedMessage};
use crate::state::{Committed, MemberState};
use crate::step::Step;
use crate::step::StepOptions;
use crate::step::peers::VERIFICATION_LIMITS;

const MEMBER_COUNT: usize = 300;
const FLOODER_COUNT: usize = 99;
/// The messages that each flooder sends in the one second of a flood.
const REPEAT_COUNT: u64 = 20;

struct Fixture {
    network: TestNetwork,
    /// One certified skip of each flooder.
    applied: Vec<(Arc<Batch>, Arc<Head>)>,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::new(MEMBER_COUNT, 0);
        let create_skip = |payer| {
            let batch = Arc::new(network.create_batch(&Cut::new(&network.membership), payer, &[]));
            (batch.clone(), network.certify(&batch, &[payer]))
        };
        Self {
            applied: (1..=FLOODER_COUNT as u32).map(AccountId).map(create_skip).collect(),
            network,
        }
    }

    /// Returns member 0, the flooders and an honest member. It expects none of them to aggregate.
    fn start_leader(&self) -> (Leader, Vec<AccountId>, AccountId) {
        let Step { membership, member, tuning, now, rng, .. } =
            Step::from_test_network(&self.network);
        let state = MemberState::new(&membership, member);
        let options =
            StepOptions { membership, member, tuning, state, uncommitted_entries: &[], rng, now };
        let mut leader = Leader::new(options, self.network.keys[0].clone(), Default::default(), 1);
        leader.chain = Chain::from_test_step(&leader.step);
        let mut peers = Vec::from_iter(self.network.membership.registry.accounts().skip(1));
        peers.iter().for_each(|&peer| leader.step.peers.set_connected(peer, true));
        _ = apply_certified(&mut leader.step, &mut leader.chain, Vec::new(), self.applied.clone())
            .unwrap();
        peers.retain(|&peer| !leader.aggregation.ranking.is_expected(&leader.step, peer));
        (leader, peers[..FLOODER_COUNT].to_vec(), peers[peers.len() - 1])
    }

    /// Returns a bundle that is ahead of the cut, and more certificates of it than a flood may check.
    fn create_unusable_certificates(&self) -> Vec<PeerMessage> {
        let (membership, payer) = (&self.network.membership, AccountId(200));
        let mut cut = Cut::new(membership);
        self.network.pay(&mut cut, payer, &[]);
        let batch = self.network.create_batch(&cut, payer, &[]);
        let sum_shares = |signers: &[AccountId]| {
            self.network.certify(&batch, signers).certified.certificate.clone()
        };
        let members = Vec::from_iter(membership.registry.accounts());
        let (base_signers, others) = members.split_at(membership.committee.quorum_size());
        let base = sum_shares(base_signers);
        let shares =
            Vec::from_iter(others.iter().map(|&signer| (signer, sum_shares(&[signer]).aggregate)));
        let bundle = PeerMessage::Aggregation(AggregationMessage::Bundle(Arc::new(Bundle {
            batches: vec![batch.clone().into()],
        })));
        let mut messages = Vec::new();
        for (first, second) in shares[..40]
            .iter()
            .flat_map(|first| shares[50..].iter().map(move |second| (first, second)))
        {
            let signers = base.signers.iter().chain([first.0, second.0]).collect();
            let aggregate = membership.registry.verifier().aggregate_endorsements(&[
                base.aggregate,
                first.1,
                second.1,
            ]);
            let certificate = Arc::new(Certificate::new(base.root, signers, aggregate.unwrap()));
            messages.extend([
                bundle.clone(),
                PeerMessage::Aggregation(AggregationMessage::Certificate {
                    certificate,
                    time_ms: 0,
                }),
            ]);
        }
        messages
    }

    /// Returns a message of every type: a costly one, or else one with zeros in every field.
    fn create_messages(&self) -> Vec<PeerMessage> {
        let (batches, heads): (Vec<_>, Vec<_>) = self.applied.iter().cloned().unzip();
        let fresh_batches = (100..250).map(|payer| {
            self.network.create_batch(&Cut::new(&self.network.membership), AccountId(payer), &[])
        });
        let bundle = Arc::new(Bundle { batches: fresh_batches.map(Arc::new).collect() });
        let (indexes, remittance) = (vec![0; MEMBER_COUNT], Remittance::default());
        let proofs =
            RemittanceSet::new(&[0; 16], [(AccountId(0), 1, &remittance); 1_000]).into_proofs();
        let shard_bytes = vec![0u8; 1_000];
        let tree = MerkleTree::new(vec![Digest::compute(Domain::BundleShard, &shard_bytes); 16]);
        let root = tree.root();
        let shard = Shard { root, proof: tree.create_proof(0), bytes: shard_bytes.into() };
        let layout = ShardLayout { root, payload_bytes: 8_000, data_count: 8, total_count: 16 };
        let task = RelayTask {
            shards: vec![shard.clone()],
            recipients: self.network.membership.registry.accounts().collect(),
            signature: None,
        };
        let report = LinkReport {
            distances: vec![Distance::default(); MEMBER_COUNT],
            broadcast_delay_ms: 0,
            quality: LinkQuality::Good,
        };
        let mut messages = vec![
            PeerMessage::Aggregation(AggregationMessage::Submit(bundle.batches[0].clone())),
            PeerMessage::Feed(FeedMessage::Remittances {
                index: 2,
                proof: proofs.last().unwrap().1,
            }),
            PeerMessage::Aggregation(AggregationMessage::Bundle(bundle.clone())),
            PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle)),
            PeerMessage::Aggregation(AggregationMessage::BundleNotice(
                BundleNotice { root, digest: root, layout, sequence: 0 }.into(),
                Some(task.into()),
            )),
            PeerMessage::Aggregation(AggregationMessage::Shard(shard)),
            PeerMessage::Chain(ChainMessage::Certified(heads[0].certified.clone().into())),
            PeerMessage::Chain(ChainMessage::Announce(
                self.network.membership.registry.accounts().map(|payer| (payer, 9)).collect(),
            )),
            PeerMessage::CatchUp(CatchUpMessage::CutRequest(CutRequest {
                indexes: indexes.clone().into(),
                scope: CutScope::Full,
                view_height: None,
            })),
            PeerMessage::CatchUp(CatchUpMessage::LockQuery {
                nonce: 0,
                indexes: indexes.into(),
                failure_end: Default::default(),
            }),
            PeerMessage::CatchUp(CatchUpMessage::Audit(Arc::new(
                batches.iter().map(|batch| batch.signed().clone()).collect(),
            ))),
            PeerMessage::Aggregation(AggregationMessage::LinkReport {
                report: report.into(),
                nonce: Some(0),
            }),
        ];
        let tags = BTreeSet::from_iter(messages.iter().map(|message| encode(message)[0]));
        let create_zeroed =
            |tag: u8| PeerMessage::deserialize_reader(&mut [tag].chain(io::repeat(0))).ok();
        messages.extend((0..=u8::MAX).filter(|tag| !tags.contains(tag)).filter_map(create_zeroed));
        messages
    }

    /// Returns messages that are invalid, but ban nobody because another roster would explain them.
    fn create_messages_for_another_roster(&self) -> Vec<PeerMessage> {
        let (payer, unknown) = (AccountId(200), AccountId(MEMBER_COUNT as u32 + 1));
        let mut cut = Cut::new(&self.network.membership);
        let mut header = self.network.create_batch(&cut, payer, &[]).header().clone();
        header.payer = unknown;
        let of_unknown_payer = self.network.sign_batch(header);
        cut.add_accounts(unknown.index() + 1, &Digest::default());
        self.network.pay(&mut cut, payer, &[]);
        let to_unknown_payee = Arc::new(self.network.pay(&mut cut, payer, &[(unknown, 1)]));
        let members = [unknown].into_iter().collect();
        let group = CollectorGroup { collectors: [None; 2], members };
        let plan = CollectorPlan { groups: vec![group], is_delegated: false };
        let request = CutRequest {
            indexes: vec![0; MEMBER_COUNT + 1].into(),
            scope: CutScope::Full,
            view_height: None,
        };
        vec![
            CatchUpMessage::CutRequest(request).into(),
            CatchUpMessage::Audit(vec![of_unknown_payer.signed().clone(); 100].into()).into(),
            AggregationMessage::Submit(of_unknown_payer.into()).into(),
            AggregationMessage::Submit(to_unknown_payee.clone()).into(),
            AggregationMessage::Bundle(Bundle { batches: vec![to_unknown_payee] }.into()).into(),
            AggregationMessage::Collectors(plan.into()).into(),
            ChainMessage::Announce(vec![(unknown, 1)]).into(),
        ]
    }

    /// Has the flooders send `sequences` in turn for a second. Checks what that costs, and that an
    /// honest member is served meanwhile.
    fn assert_flood_is_bounded<'a>(
        &self,
        sequences: impl Iterator<Item = &'a [PeerMessage]> + Clone,
    ) {
        let (mut leader, flooders, honest_peer) = self.start_leader();
        let name = sequences.clone().flatten().last().unwrap().get_traffic().name;
        let mut cut = Cut::new(&self.network.membership);
        let bundle = Bundle { batches: vec![self.network.pay(&mut cut, honest_peer, &[]).into()] };
        let certificate = cut.get_head(honest_peer).unwrap().certified.certificate.clone();
        let request = CutRequest {
            indexes: vec![0; MEMBER_COUNT].into(),
            scope: CutScope::Full,
            view_height: None,
        };
        let mut sequences = sequences.cycle();
        VALIDATED_COUNT.set(0);
        for round in 0..REPEAT_COUNT {
            for (&flooder, sequence) in flooders.iter().zip(&mut sequences) {
                sequence
                    .iter()
                    .for_each(|message| leader.handle_peer_message(flooder, message.clone()));
            }
            if round == REPEAT_COUNT / 2 {
                leader.handle_peer_message(
                    honest_peer,
                    PeerMessage::Aggregation(AggregationMessage::Bundle(bundle.clone().into())),
                );
                leader.handle_peer_message(
                    honest_peer,
                    PeerMessage::CatchUp(CatchUpMessage::CutRequest(request.clone())),
                );
            }
            run_steps(&mut leader, 1_000 / REPEAT_COUNT);
        }
        assert!(leader.step.state().get_lock(honest_peer).is_some(), "{name}");
        leader.handle_peer_message(
            honest_peer,
            PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms: 0 }),
        );
        run_verifications(&mut leader);
        assert_eq!(leader.step.state().cut().get_index(honest_peer), 1, "{name}");

        let (mut sent_bytes, mut is_answered) = (0, false);
        for effect in leader.drain_effects() {
            if let Effect::SendPeer { to, message } = effect {
                sent_bytes += get_encoded_size(&message);
                is_answered |= to == honest_peer
                    && matches!(message, PeerMessage::CatchUp(CatchUpMessage::CutReply(_)));
            }
        }
        let (pairing_count, validated_count) =
            (leader.chain.verifier.pairing_count(), VALIDATED_COUNT.get());
        println!(
            "{name}: {pairing_count} pairings, {validated_count} validations, {sent_bytes} bytes sent"
        );
        let reserved_us = VERIFICATION_LIMITS.reserved_burst
            + VERIFICATION_LIMITS.reserved_per_second / MEMBER_COUNT as u64
            + PAIRING_COST_US;
        let max_cost_us =
            2 * VERIFICATION_LIMITS.spare_per_second + FLOODER_COUNT as u64 * reserved_us;
        assert!(pairing_count * PAIRING_COST_US <= max_cost_us, "{name}");
        assert!(is_answered && validated_count <= 2_500 && sent_bytes <= 64 << 20, "{name}");
    }
}

fn run_verifications(leader: &mut Leader) {
    while let Some(verdict) = crate::chain::preverifier::run_verification(&mut leader.step) {
        leader.handle_verdict(verdict);
    }
}

/// Runs the roles that do work for peers, once per 5 ms.
fn run_steps(leader: &mut Leader, duration_ms: u64) {
    let (state, mut history) = (leader.step.state().clone(), MemoryHistory::default());
    for _ in 0..duration_ms / 5 {
        leader.step.now.monotonic_ms += 5;
        run_verifications(leader);
        leader
            .run_jobs(&mut Committed { state: &state, applied_index: 0, history: &mut history })
            .unwrap();
        let step = &mut leader.step;
        leader.aggregation.advance_rounds(step, &mut leader.chain);
        leader.feed.inboxes.advance(
            step,
            &mut leader.chain.fetch_queue,
            &mut leader.feed.backfill,
            true,
        );
        leader.catch_up.cut_sync.advance(
            step,
            &mut leader.chain,
            &mut leader.aggregation.pacemaker,
            &leader.aggregation.ranking.topology,
        );
    }
}

#[test]
fn flood_of_any_type_costs_bounded_work_and_displaces_no_honest_member() {
    let fixture = Fixture::new();
    for message in
        [fixture.create_messages(), fixture.create_messages_for_another_roster()].concat()
    {
        fixture.assert_flood_is_bounded([message].chunks(1));
    }
    fixture.assert_flood_is_bounded(fixture.create_unusable_certificates().chunks(2));
}

#[test]
fn message_above_the_size_of_its_type_bans_its_sender() {
    let fixture = Fixture::new();
    let (mut leader, flooders, _) = fixture.start_leader();
    let mut certified = fixture.applied[0].1.certified.clone();
    certified.proof.siblings = vec![Digest::default(); 1_000];
    leader.handle_peer_message(
        flooders[0],
        PeerMessage::Chain(ChainMessage::Certified(certified.into())),
    );
    assert_eq!(Vec::from_iter(leader.iter_banned_members()), [flooders[0]]);
}

#[test]
fn forwarded_batches_do_not_use_up_the_allowance_of_their_sender() {
    let fixture = Fixture::new();
    let (mut leader, _, honest_peer) = fixture.start_leader();
    let mut cut = Cut::new(&fixture.network.membership);
    let forwarded = Arc::new(fixture.network.create_batch(&cut, AccountId(150), &[]));
    for _ in 0..10_000 {
        leader.handle_peer_message(
            honest_peer,
            PeerMessage::Aggregation(AggregationMessage::Submit(forwarded.clone())),
        );
    }
    let bundle = Bundle { batches: vec![fixture.network.pay(&mut cut, honest_peer, &[]).into()] };
    let certificate = cut.get_head(honest_peer).unwrap().certified.certificate.clone();
    leader.handle_peer_message(
        honest_peer,
        PeerMessage::Aggregation(AggregationMessage::Bundle(bundle.into())),
    );
    leader.handle_peer_message(
        honest_peer,
        PeerMessage::Aggregation(AggregationMessage::Certificate { certificate, time_ms: 0 }),
    );
    run_verifications(&mut leader);
    assert_eq!(leader.step.state().cut().get_index(honest_peer), 1);
}
