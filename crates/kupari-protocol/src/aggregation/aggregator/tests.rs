use kupari_types::Certificate;
use kupari_types::crypto::Signer;
use kupari_types::legacy::MAX_BATCH_PAYMENTS;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::chain::apply::apply_certified;

#[test]
fn payers_that_fill_batches_get_a_fixed_rate_and_do_not_delay_another() {
    // The largest batches have format 2.
    let (network, honest_payer) =
        (TestNetwork::new(300, 1 << 20).with_legacy_headers(), AccountId(100));
    let mut step = Step::from_test_network(&network);
    let chain = &mut Chain::from_test_step(&step);
    let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
    let mut aggregator = Aggregator::new(&step);
    for payer in (1..=honest_payer.0).map(AccountId) {
        let skip = Arc::new(network.create_batch(step.state().cut(), payer, &[]));
        let head = network.certify(&skip, &[payer]);
        _ = apply_certified(&mut step, chain, Vec::new(), vec![(skip, head)]).unwrap();
        let payment_count = if payer == honest_payer { 100 } else { MAX_BATCH_PAYMENTS };
        let batch = network.create_batch(
            step.state().cut(),
            payer,
            &vec![(AccountId(299), 1); payment_count],
        );
        aggregator.enqueue_batch(&mut step, chain, payer, batch.into());
    }
    let max_bytes = BUNDLE_BYTE_LIMITS.spare_per_second as usize * 11 / 10;
    for second in 0..3 {
        step.now.monotonic_ms = 1_000 * second;
        let bundle = Bundle {
            batches: aggregator.take_batches(&mut step, chain, pacemaker, false, usize::MAX),
        };
        assert!((max_bytes / 2..max_bytes).contains(&bundle.estimate_size()));
        assert_eq!(bundle.find_batch(honest_payer).is_some(), second == 0);
        assert!(aggregator.take_batches(&mut step, chain, pacemaker, false, usize::MAX).is_empty());
        assert_eq!(aggregator.stalled_at_version, None);
    }
}

#[test]
fn batch_with_a_self_payment_is_invalid() {
    let (network, payer) = (TestNetwork::new(4, 10), AccountId(1));
    let mut step = Step::from_test_network(&network);
    let chain = &mut Chain::from_test_step(&step);
    let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
    let batch = Arc::new(network.pay(
        &mut step.state().cut().clone(),
        payer,
        &[(AccountId(2), 1), (payer, 1)],
    ));
    assert!(Aggregator::new(&step).handle_submit(&mut step, chain, payer, batch.clone()).is_err());
    let (mut endorser, bundle) =
        (crate::aggregation::endorser::Endorser::new(4), Bundle { batches: vec![batch] });
    assert!(endorser.handle_bundle(&step, pacemaker, payer, bundle.into(), 0).is_err());
}

#[test]
fn certified_round_between_two_failed_rounds_does_not_prevent_isolation() {
    let network = TestNetwork::new(4, 10);
    let [own_payer, objector, blocking_payer, certified_payer] = [0, 1, 2, 3].map(AccountId);
    let (ranking, relay) = (Ranking::new(&network.membership), Relay::default());
    // The certified round is an isolated one, or a shared one.
    for blocks_until_ms in [None, Some(0)] {
        let mut step = Step::from_test_network(&network);
        let pacemaker = &mut Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        let mut aggregator = Aggregator::new(&step);
        let create_skip = |payer| Arc::new(network.create_batch(step.state().cut(), payer, &[]));
        let failing_batches = Vec::from([own_payer, blocking_payer].map(create_skip));
        let certified_batches = vec![create_skip(certified_payer)];
        let fail_round = |aggregator: &mut Aggregator, step: &mut Step| {
            aggregator.start_round(step, failing_batches.clone(), Some(0));
            let root = aggregator.rounds.last().unwrap().root;
            aggregator.handle_deferral(objector, &root, &MemberSet::from_iter([blocking_payer]));
            aggregator.expire_rounds(step, pacemaker, &relay);
        };
        fail_round(&mut aggregator, &mut step);
        assert_eq!(aggregator.isolated_own_digest, None);

        aggregator.start_round(&mut step, certified_batches, blocks_until_ms);
        let root = aggregator.rounds.last().unwrap().root;
        let message = Certificate::get_endorsed_message(&network.membership, &root);
        for signer in [own_payer, blocking_payer, certified_payer] {
            let endorsement = network.keys[signer.index()].endorse(&message);
            aggregator.handle_endorsement(&step, signer, &root, 0, endorsement);
        }
        aggregator.collect_shares(&mut step, &ranking, &relay);
        assert!(aggregator.rounds.iter().all(|round| round.root != root));

        fail_round(&mut aggregator, &mut step);
        assert_eq!(aggregator.isolated_own_digest, Some(*failing_batches[0].digest()));
        assert!(aggregator.suspects.is_isolated(blocking_payer, step.now_ms()));
    }
}
