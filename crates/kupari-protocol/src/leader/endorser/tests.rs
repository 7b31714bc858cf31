use kupari_types::testing::TestNetwork;
use kupari_types::{Cut, MemberSet};

use super::*;
use crate::Effect;
use crate::leader::apply::apply_certified;
use crate::leader::rules::VALIDATED_COUNT;

const MEMBER_COUNT: usize = 31;
const DEPOSIT: u64 = 1_000;

/// The endorser of member 0, which is connected to no other member and so expects none.
struct Fixture {
    network: TestNetwork,
    context: Context,
    ranking: Ranking,
    endorser: Endorser,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::new(MEMBER_COUNT, DEPOSIT);
        let context = Context::from_test_network(&network);
        let (ranking, endorser) = (Ranking::new(&network.committee), Endorser::new(MEMBER_COUNT));
        Self { network, context, ranking, endorser }
    }

    fn create_batch(&self, payer: u16, payments: &[(MemberId, u64)]) -> Arc<Batch> {
        self.network.create_batch(self.context.state().cut(), MemberId(payer), payments).into()
    }

    /// Certifies and applies the next batch of `payer`.
    fn apply_batch(&mut self, payer: u16, payments: &[(MemberId, u64)]) -> Arc<Batch> {
        let batch = self.create_batch(payer, payments);
        let head = self.network.certify(&batch, &[MemberId(0)]);
        assert!(
            apply_certified(&mut self.context, Vec::new(), vec![(batch.clone(), head)]).is_ok()
        );
        assert!(self.context.is_applied(&batch));
        batch
    }

    fn receive_bundle(&mut self, aggregator: u16, batches: Vec<Arc<Batch>>) {
        let (bundle, now_ms) = (Arc::new(Bundle { batches }), self.context.now_ms());
        let result =
            self.endorser.handle_bundle(&self.context, MemberId(aggregator), bundle, now_ms);
        assert!(result.is_ok());
    }

    /// Advances the endorser once per millisecond. Returns the number of batches that it validated.
    fn count_validated_batches(&mut self, duration_ms: u64) -> usize {
        VALIDATED_COUNT.set(0);
        for _ in 0..duration_ms {
            self.context.now.monotonic_ms += 1;
            self.endorser.advance(&mut self.context, &self.ranking);
        }
        VALIDATED_COUNT.get()
    }
}

#[test]
fn unverified_certificate_of_applied_batches_is_ignored() {
    let (network, payer) = (TestNetwork::new(4, 0), MemberId(1));
    let (mut context, mut endorser) = (Context::from_test_network(&network), Endorser::new(4));
    let mut cut = Cut::new(&network.committee);
    let bundle = Arc::new(Bundle { batches: vec![network.pay(&mut cut, payer, &[]).into()] });
    let valid = cut.get_head(payer).unwrap().certified.certificate.clone();
    let forged = Arc::new(Certificate { signers: MemberSet::default(), ..*valid });
    for (certificate, is_expected) in [(valid, true), (forged, false)] {
        assert!(endorser.handle_bundle(&context, payer, bundle.clone(), 0).is_ok());
        let result = endorser.handle_certificate(&mut context, payer, &certificate);
        assert!(result.is_ok_and(|certified| certified.is_some() == is_expected));
    }
}

#[test]
fn bundles_ahead_of_the_cut_are_validated_once_and_paced() {
    let mut fixture = Fixture::new();
    for payer in [1, 2, 20] {
        fixture.apply_batch(payer, &[]);
    }
    // The last batch of each bundle lacks its predecessor or its funds.
    let mut later_cut = fixture.context.state().cut().clone();
    fixture.network.pay(&mut later_cut, MemberId(21), &[]);
    let second_skip = Arc::new(fixture.network.create_batch(&later_cut, MemberId(21), &[]));
    let overdraft = fixture.create_batch(20, &[(MemberId(1), DEPOSIT + 1)]);
    let skips: Vec<_> = (3..12).map(|payer| fixture.create_batch(payer, &[])).collect();
    for (aggregator, last) in (20..30).zip([second_skip, overdraft].iter().cycle()) {
        fixture.receive_bundle(aggregator, skips.iter().chain([last]).cloned().collect());
    }
    for _ in 0..20 {
        fixture.apply_batch(1, &[]);
        assert_eq!(fixture.count_validated_batches(100), 0);
    }
    fixture.apply_batch(21, &[]);
    fixture.apply_batch(2, &[(MemberId(20), 1)]);
    let turn_ms = fixture.context.cadence.get_interval_ms() / 3;
    assert_eq!(fixture.count_validated_batches(turn_ms), 10);
    assert_eq!(fixture.count_validated_batches(1_000), 90);
    assert!(fixture.context.state().get_lock(MemberId(20)).is_some());
}

#[test]
fn unexpected_bundle_of_applied_batches_is_answered_with_their_heads() {
    let mut fixture = Fixture::new();
    let (applied, fresh) = (fixture.apply_batch(1, &[]), fixture.create_batch(2, &[]));
    fixture.receive_bundle(20, vec![applied.clone()]);
    fixture.receive_bundle(21, vec![applied, fresh]);
    fixture.count_validated_batches(100);
    assert!(matches!(
        fixture.context.effects.as_slice(),
        [Effect::SendPeer { to: MemberId(20), message: PeerMessage::Announce(heads) }]
            if *heads == [(MemberId(1), 1)]
    ));
    assert!(fixture.context.state().get_lock(MemberId(2)).is_some());
}
