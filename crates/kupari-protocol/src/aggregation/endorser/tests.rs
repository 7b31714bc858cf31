use kupari_types::legacy::MAX_BATCH_PAYMENTS;
use kupari_types::testing::TestNetwork;
use kupari_types::{Batch, Cut, MemberSet};

use super::*;
use crate::Effect;
use crate::chain::apply::apply_certified;
use crate::chain::rules::VALIDATED_COUNT;
use crate::message::{ChainMessage, PeerMessage};

const MEMBER_COUNT: usize = 31;
const DEPOSIT: u64 = 100_000;

/// The endorser of member 0, which is connected to no other member and so expects none.
struct Fixture {
    network: TestNetwork,
    step: Step,
    chain: Chain,
    pacemaker: Pacemaker,
    ranking: Ranking,
    endorser: Endorser,
}

impl Fixture {
    fn new(member_count: usize) -> Self {
        let network = TestNetwork::new(member_count, DEPOSIT);
        let step = Step::from_test_network(&network);
        let (ranking, endorser) = (Ranking::new(&network.membership), Endorser::new(member_count));
        let chain = Chain::from_test_step(&step);
        let pacemaker = Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        Self { network, step, chain, pacemaker, ranking, endorser }
    }

    fn create_batch(&self, payer: u32, payments: &[(AccountId, u64)]) -> Arc<Batch> {
        self.network.create_batch(self.step.state().cut(), AccountId(payer), payments).into()
    }

    /// Certifies and applies the next batch of `payer`.
    fn apply_batch(&mut self, payer: u32, payments: &[(AccountId, u64)]) -> Arc<Batch> {
        let batch = self.create_batch(payer, payments);
        let head = self.network.certify(&batch, &[AccountId(0)]);
        assert!(
            apply_certified(
                &mut self.step,
                &mut self.chain,
                Vec::new(),
                vec![(batch.clone(), head)]
            )
            .is_ok()
        );
        assert!(self.step.is_applied(&batch));
        batch
    }

    fn receive_bundle(&mut self, aggregator: u32, batches: Vec<Arc<Batch>>) {
        let (bundle, now_ms) = (Arc::new(Bundle { batches }), self.step.now_ms());
        let (bundle, aggregator) =
            (WellFormedBundle::new(&self.step, bundle).unwrap(), AccountId(aggregator));
        self.endorser.handle_bundle(&self.step, &self.pacemaker, aggregator, bundle, now_ms);
    }

    /// Advances the endorser once per millisecond. Returns the number of batches that it validated.
    fn count_validated_batches(&mut self, duration_ms: u64) -> usize {
        VALIDATED_COUNT.set(0);
        for _ in 0..duration_ms {
            self.step.now.monotonic_ms += 1;
            if let Some(verdict) = crate::chain::preverifier::run_verification(&mut self.step) {
                self.chain.preverifier.handle_verdict(&mut self.chain.verifier, verdict);
            }
            self.endorser.advance(&mut self.step, &mut self.chain, &self.pacemaker, &self.ranking);
        }
        VALIDATED_COUNT.get()
    }
}

#[test]
fn unverified_certificate_of_applied_batches_is_ignored() {
    let (network, payer) = (TestNetwork::new(4, 0), AccountId(1));
    let (mut step, mut endorser) = (Step::from_test_network(&network), Endorser::new(4));
    let chain = &mut Chain::from_test_step(&step);
    let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
    let mut cut = Cut::new(&network.membership);
    let bundle = Arc::new(Bundle { batches: vec![network.pay(&mut cut, payer, &[]).into()] });
    let valid = cut.get_head(payer).unwrap().certified.certificate.clone();
    let forged = Arc::new(Certificate { signers: MemberSet::default(), ..*valid });
    for (certificate, is_expected) in [(valid, true), (forged, false)] {
        let bundle = WellFormedBundle::new(&step, bundle.clone()).unwrap();
        endorser.handle_bundle(&step, pacemaker, payer, bundle, 0);
        let result = endorser.handle_certificate(&mut step, chain, payer, &certificate, None);
        assert!(result.is_ok_and(|certified| certified.is_some() == is_expected));
    }
}

#[test]
fn bundles_ahead_of_the_cut_are_validated_once_and_paced() {
    let mut fixture = Fixture::new(MEMBER_COUNT);
    for payer in [1, 2, 20] {
        fixture.apply_batch(payer, &[]);
    }
    // The last batch of each bundle lacks its predecessor or its funds.
    let mut later_cut = fixture.step.state().cut().clone();
    fixture.network.pay(&mut later_cut, AccountId(21), &[]);
    let second_skip = Arc::new(fixture.network.create_batch(&later_cut, AccountId(21), &[]));
    let overdraft = fixture.create_batch(20, &[(AccountId(1), DEPOSIT + 1)]);
    let skips: Vec<_> = (3..12).map(|payer| fixture.create_batch(payer, &[])).collect();
    for (aggregator, last) in (20..30).zip([second_skip, overdraft].iter().cycle()) {
        fixture.receive_bundle(aggregator, skips.iter().chain([last]).cloned().collect());
    }
    for _ in 0..20 {
        fixture.apply_batch(1, &[]);
        assert_eq!(fixture.count_validated_batches(100), 0);
    }
    fixture.apply_batch(21, &[]);
    fixture.apply_batch(2, &[(AccountId(20), 1)]);
    let turn_ms = fixture.pacemaker.get_interval_ms() / 3;
    assert_eq!(fixture.count_validated_batches(turn_ms), 10);
    assert_eq!(fixture.count_validated_batches(1_000), 90);
    assert!(fixture.step.state().get_lock(AccountId(20)).is_some());
}

#[test]
fn unexpected_bundle_of_applied_batches_is_answered_with_their_heads() {
    let mut fixture = Fixture::new(MEMBER_COUNT);
    let (applied, fresh) = (fixture.apply_batch(1, &[]), fixture.create_batch(2, &[]));
    fixture.receive_bundle(20, vec![applied.clone()]);
    fixture.receive_bundle(21, vec![applied, fresh]);
    fixture.count_validated_batches(100);
    assert!(matches!(
        fixture.step.effects.as_slice(),
        [Effect::SendPeer { to: AccountId(20), message: PeerMessage::Chain(ChainMessage::Announce(heads)) }]
            if *heads == [(AccountId(1), 1)]
    ));
    assert!(fixture.step.state().get_lock(AccountId(2)).is_some());
}

/// Returns an endorser that is connected to 300 members, and 100 of them that it does not expect.
fn create_connected_fixture() -> (Fixture, Vec<u32>) {
    let mut fixture = Fixture::new(300);
    (1..300).for_each(|member| fixture.step.peers.set_connected(AccountId(member), true));
    let is_unexpected =
        |&member: &u32| !fixture.ranking.is_expected(&fixture.step, AccountId(member));
    let members = (1..299).filter(is_unexpected).take(100).collect();
    (fixture, members)
}

#[test]
fn bundles_that_wait_ahead_of_the_cut_evict_no_bundle_of_an_honest_aggregator() {
    let (mut fixture, members) = create_connected_fixture();
    // The largest batches have format 2.
    fixture.network.has_legacy_headers = true;
    let (&unexpected, flooders) = members.split_last().unwrap();
    let selected = fixture.ranking.select_aggregator(&fixture.step).0;
    let mut batches = Vec::from_iter((1..=20).map(|payer| {
        fixture.apply_batch(payer, &[]);
        fixture.create_batch(payer, &[(AccountId(299), 1); MAX_BATCH_PAYMENTS])
    }));
    let filler = fixture.create_batch(1, &[(AccountId(299), 1); 28_180]);
    for (&flooder, index) in flooders.iter().flat_map(|flooder| [flooder; 3]).zip(1_000..) {
        let mut signed = filler.signed().clone();
        signed.header.index = index;
        fixture.receive_bundle(flooder, vec![Batch::new(signed, filler.payments().clone()).into()]);
    }
    fixture.receive_bundle(unexpected, batches.split_off(19));
    fixture.receive_bundle(selected, batches);
    assert_eq!(fixture.count_validated_batches(100), 20);
    assert!((1..=20).all(|payer| fixture.step.state().get_lock(AccountId(payer)).is_some()));
    assert!(
        fixture.endorser.bundles.iter().map(|held| held.byte_count).sum::<usize>()
            <= MAX_HELD_BYTES
    );
}

#[test]
fn flooders_get_a_fixed_rate_and_a_payer_that_collects_its_own_quorum_passes_them() {
    for payment_count in [1, 25_000] {
        let (mut fixture, members) = create_connected_fixture();
        let (&payer, flooders) = members.split_last().unwrap();
        let batches = Vec::from_iter(flooders.iter().map(|&flooder| {
            fixture.apply_batch(flooder, &[]);
            fixture.create_batch(flooder, &vec![(AccountId(299), 1); payment_count])
        }));
        let mut validated_count = 0;
        for _ in 0..3 {
            for (&flooder, bundle) in flooders.iter().zip(batches.chunks(3).cycle()) {
                fixture.receive_bundle(flooder, bundle.to_vec());
            }
            validated_count += fixture.count_validated_batches(1_000);
        }
        let validated_bytes = (validated_count * batches[0].estimate_size()) as u64;
        assert!(validated_bytes < 5 * BUNDLE_BYTE_LIMITS.spare_per_second, "{validated_bytes}");
        fixture.receive_bundle(payer, vec![fixture.create_batch(payer, &[])]);
        fixture.count_validated_batches(1_000);
        assert!(fixture.step.state().get_lock(AccountId(payer)).is_some(), "{payment_count}");
    }
}

#[test]
fn bundle_of_an_unexpected_aggregator_causes_no_request_before_the_deferral_delay() {
    let mut fixture = Fixture::new(MEMBER_COUNT);
    let (payer, mut cut) = (AccountId(1), fixture.step.state().cut().clone());
    fixture.network.pay(&mut cut, payer, &[]);
    let batch = fixture.network.create_batch(&cut, payer, &[(AccountId(2), 1)]);
    fixture.receive_bundle(3, vec![batch.into()]);
    fixture.count_validated_batches(fixture.pacemaker.get_deferral_delay_ms() - 1);
    assert_eq!(fixture.chain.fetch_queue.front(), None);
    fixture.count_validated_batches(1);
    assert_eq!(fixture.chain.fetch_queue.front(), Some(AccountId(3)));
}
