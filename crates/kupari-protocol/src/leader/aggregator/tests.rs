use kupari_types::MAX_BATCH_PAYMENTS;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::leader::apply::apply_certified;

#[test]
fn payers_that_fill_batches_get_a_fixed_rate_and_do_not_delay_another() {
    let (network, honest_payer) = (TestNetwork::new(300, 1 << 20), MemberId(100));
    let mut context = Context::from_test_network(&network);
    let mut aggregator = Aggregator::new(&context);
    for payer in (1..=honest_payer.0).map(MemberId) {
        let skip = Arc::new(network.create_batch(context.state().cut(), payer, &[]));
        let head = network.certify(&skip, &[payer]);
        apply_certified(&mut context, Vec::new(), vec![(skip, head)]).unwrap();
        let payment_count = if payer == honest_payer { 100 } else { MAX_BATCH_PAYMENTS };
        let batch = network.create_batch(
            context.state().cut(),
            payer,
            &vec![(MemberId(299), 1); payment_count],
        );
        aggregator.enqueue_batch(&mut context, payer, batch.into());
    }
    let max_bytes = BUNDLE_BYTE_LIMITS.spare_per_second as usize * 11 / 10;
    for second in 0..3 {
        context.now.monotonic_ms = 1_000 * second;
        let bundle = Bundle { batches: aggregator.take_batches(&mut context, false, usize::MAX) };
        assert!((max_bytes / 2..max_bytes).contains(&bundle.estimate_size()));
        assert_eq!(bundle.find_batch(honest_payer).is_some(), second == 0);
        assert!(aggregator.take_batches(&mut context, false, usize::MAX).is_empty());
        assert_eq!(aggregator.stalled_at_version, None);
    }
}

#[test]
fn batch_with_a_self_payment_is_invalid() {
    let (network, payer) = (TestNetwork::new(4, 10), MemberId(1));
    let mut context = Context::from_test_network(&network);
    let batch = Arc::new(network.pay(
        &mut context.state().cut().clone(),
        payer,
        &[(MemberId(2), 1), (payer, 1)],
    ));
    assert!(Aggregator::new(&context).handle_submit(&mut context, payer, batch.clone()).is_err());
    let (mut endorser, bundle) = (crate::leader::Endorser::new(4), Bundle { batches: vec![batch] });
    assert!(endorser.handle_bundle(&context, payer, bundle.into(), 0).is_err());
}
