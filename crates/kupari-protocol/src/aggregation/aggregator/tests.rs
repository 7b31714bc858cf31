use kupari_types::crypto::Signer;
use kupari_types::legacy::MAX_BATCH_PAYMENTS;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::Effect;
use crate::aggregation::shares::CHECK_COUNT;
use crate::chain::apply::apply_certified;

#[test]
fn payers_that_fill_batches_get_a_fixed_rate_and_do_not_delay_another() {
    // The largest batches have format 2.
    let (network, honest_payer) =
        (TestNetwork::new(300, 1 << 20).with_legacy_headers(), AccountId(100));
    let mut step = Step::from_test_network(&network);
    let chain = &mut Chain::from_test_step(&step);
    let mut queue = SubmissionQueue::new(300);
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
        queue.insert_batch(&mut step, chain, payer, batch.into());
    }
    let max_bytes = BUNDLE_BYTE_LIMITS.spare_per_second as usize * 11 / 10;
    for second in 0..3 {
        step.now.monotonic_ms = 1_000 * second;
        let bundle = Bundle { batches: queue.take_batches(&step, chain, 0, |_| false) };
        assert!((max_bytes / 2..max_bytes).contains(&bundle.estimate_size()));
        assert_eq!(bundle.find_batch(honest_payer).is_some(), second == 0);
        assert!(queue.take_batches(&step, chain, 0, |_| false).is_empty());
    }
}

#[test]
fn batch_with_a_self_payment_is_invalid() {
    let (network, payer) = (TestNetwork::new(4, 10), AccountId(1));
    let mut step = Step::from_test_network(&network);
    let chain = &mut Chain::from_test_step(&step);
    let batch = Arc::new(network.pay(
        &mut step.state().cut().clone(),
        payer,
        &[(AccountId(2), 1), (payer, 1)],
    ));
    assert!(
        Aggregator::new(&step).handle_submit(&mut step, chain, payer, batch.clone(), true).is_err()
    );
    let bundle = Bundle { batches: vec![batch] };
    assert!(crate::aggregation::well_formed::WellFormedBundle::new(&step, bundle.into()).is_err());
}

#[test]
fn unproven_objection_reduces_a_bundle_only_once_it_has_blocked_the_quorum_for_a_round() {
    let network = TestNetwork::new(4, 10);
    let [own_payer, objector, blocking_payer, signer] = [0, 1, 2, 3].map(AccountId);
    let mut step = Step::from_test_network(&network);
    let (pacemaker, mut aggregator) = (Pacemaker::new(&step.tuning, 4), Aggregator::new(&step));
    let create_skip = |payer| Arc::new(network.create_batch(step.state().cut(), payer, &[]));
    let batches = Vec::from([own_payer, blocking_payer].map(create_skip));
    aggregator.start_round(&mut step, &pacemaker, Bundle { batches }.into(), None);
    let root = aggregator.rounds[0].root;
    aggregator.handle_deferral(objector, &root, &AccountSet::from_iter([blocking_payer]));
    let ranking = Ranking::new(&network.membership);
    for member in [own_payer, signer] {
        aggregator.handle_endorsement(&mut step, &ranking, member, &root, 0, Endorsement([0; 48]));
    }
    for expected_count in [1, 2] {
        aggregator.advance_round(&mut step, &pacemaker, 0);
        assert_eq!(aggregator.rounds.len(), expected_count);
        step.now.monotonic_ms += pacemaker.get_round_ms();
    }
    assert_eq!(aggregator.rounds[1].bundle.batches, aggregator.rounds[0].bundle.batches[..1]);
    assert!(aggregator.suspects.is_excluded(blocking_payer, step.now_ms()));
}

#[test]
fn false_refusal_of_a_payer_with_a_certified_head_excludes_it_only_after_a_second_failed_round() {
    let network = TestNetwork::new(4, 10);
    let [own_payer, objector, payer, signer] = [0, 1, 2, 3].map(AccountId);
    let mut step = Step::from_test_network(&network);
    let (pacemaker, mut aggregator) = (Pacemaker::new(&step.tuning, 4), Aggregator::new(&step));
    let (chain, ranking) = (&mut Chain::from_test_step(&step), Ranking::new(&network.membership));
    let batches = vec![Arc::new(network.create_batch(step.state().cut(), payer, &[]))];
    aggregator.certified_indexes.insert(payer, 0);
    for expected in [false, true] {
        aggregator.start_round(
            &mut step,
            &pacemaker,
            Bundle { batches: batches.clone() }.into(),
            None,
        );
        let (root, objections) =
            (aggregator.rounds[0].root, vec![Objection { payer, conflict: None }]);
        aggregator.handle_refusal(&mut step, chain, objector, &root, objections).unwrap();
        for member in [own_payer, signer] {
            aggregator.handle_endorsement(
                &mut step,
                &ranking,
                member,
                &root,
                0,
                Endorsement([0; 48]),
            );
        }
        step.now.monotonic_ms += pacemaker.get_timeout_ms();
        aggregator.advance_round(&mut step, &pacemaker, 0);
        assert_eq!(aggregator.suspects.is_excluded(payer, step.now_ms()), expected);
    }
}

#[test]
fn submission_without_its_parent_causes_no_request_once_the_cut_has_that() {
    let (network, payer) = (TestNetwork::new(4, 10), AccountId(1));
    let mut step = Step::from_test_network(&network);
    let (chain, mut cut) = (&mut Chain::from_test_step(&step), step.state().cut().clone());
    network.pay(&mut cut, payer, &[]);
    let batch = Arc::new(network.create_batch(&cut, payer, &[(AccountId(2), 1)]));
    Aggregator::new(&step).handle_submit(&mut step, chain, payer, batch, true).unwrap();
    for (cut, expected) in [(step.state().cut(), Some(payer)), (&cut, None)] {
        chain.fetch_queue.remove_obsolete(cut, |_| true);
        assert_eq!(chain.fetch_queue.front(), expected);
    }
}

#[test]
fn standby_forwards_a_lone_batch_and_bundles_it_only_once_that_is_overdue() {
    let (network, payer, primary) = (TestNetwork::new(31, 10), AccountId(1), AccountId(2));
    let mut step = Step::from_test_network(&network);
    let (chain, mut ranking) =
        (&mut Chain::from_test_step(&step), Ranking::new(&network.membership));
    let (mut pacemaker, mut aggregator) =
        (Pacemaker::new(&step.tuning, 31), Aggregator::new(&step));
    let members = AccountSet::from_iter(network.membership.registry.accounts());
    members.iter().for_each(|member| step.peers.set_connected(member, true));
    while ranking.select_aggregator(&step) != primary {
        step.now.unix_ms += step.tuning.rotation_ms;
    }
    let batch = Arc::new(network.create_batch(step.state().cut(), payer, &[]));
    aggregator.queue.insert_batch(&mut step, chain, payer, batch.clone());
    let mut advance_until_bundle = |step: &mut Step, duration_ms| {
        (0..duration_ms).find_map(|_| {
            step.now.monotonic_ms += 1;
            ranking.handle_certificate(step, primary, &members);
            pacemaker.handle_certificate(step.now_ms(), members.len(), true);
            aggregator.ticker.schedule_tick(step, &pacemaker, &ranking, true, false, || 1);
            Some(aggregator.take_shared_batches(step, chain, &pacemaker, &ranking))
                .filter(|it| !it.is_empty())
        })
    };
    let submission = PeerMessage::from(AggregationMessage::Submit(batch.clone()));
    let count_forwarded = |step: &Step| {
        let is_forwarded = |effect: &&Effect| matches!(effect, Effect::SendPeer { to, message } if *to == primary && *message == submission);
        step.effects.iter().filter(is_forwarded).count()
    };
    while count_forwarded(&step) == 0 {
        assert_eq!(advance_until_bundle(&mut step, 1), None);
    }
    assert_eq!(advance_until_bundle(&mut step, 200), None);
    assert_eq!(advance_until_bundle(&mut step, 1_000), Some(vec![batch]));
    assert_eq!(count_forwarded(&step), 1);
}

#[test]
fn rounds_in_flight_share_one_search_for_invalid_shares() {
    let count_checks = |round_count: u32| {
        let network = TestNetwork::new(31, 10);
        let mut step = Step::from_test_network(&network);
        let (pacemaker, mut aggregator) =
            (Pacemaker::new(&step.tuning, 31), Aggregator::new(&step));
        let (membership, ranking) = (&network.membership, Ranking::new(&network.membership));
        for payer in (0..round_count).map(AccountId) {
            let batches = vec![Arc::new(network.create_batch(step.state().cut(), payer, &[]))];
            aggregator.start_round(&mut step, &pacemaker, Bundle { batches }.into(), None);
            let root = aggregator.rounds[payer.index()].root;
            let message = Certificate::get_endorsed_message(membership, &root);
            for member in membership.registry.accounts() {
                let signed = if member.0 % 3 == 1 { &root } else { &message };
                let share = network.keys[member.index()].endorse(signed);
                aggregator.handle_endorsement(&mut step, &ranking, member, &root, 0, share);
            }
        }
        CHECK_COUNT.set(0);
        while !aggregator.rounds.is_empty() {
            aggregator.collect_shares(&mut step, &ranking, &Relay::default());
        }
        CHECK_COUNT.get()
    };
    assert!(count_checks(8) < 2 * count_checks(1));
}
