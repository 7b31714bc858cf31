//! Aggregators that are late, silent, selective or flooding.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kupari_protocol::message::{AggregationMessage, CatchUpMessage};
use kupari_protocol::{PeerMessage, rank_aggregators};
use kupari_types::{AccountId, Batch, PaymentList};

use super::{BYZANTINE, create_config, start_network};
use crate::byzantine::Behavior;
use crate::faults::FaultKind;
use crate::report::Outcome;
use crate::simulation::{START_UNIX_MS, Simulation, create_membership};

#[test]
fn second_bundle_of_a_batch_arrives_after_its_payer_has_moved_on() -> Outcome {
    let (payer, payee) = (AccountId(1), AccountId(2));
    for (recent_bytes, is_endorsed_again) in [(1 << 20, true), (0, false)] {
        let mut config = create_config(4, 1);
        config.tuning.recent_bytes = recent_bytes;
        let mut simulation = start_network(config)?;
        simulation.certify_publicly(&[])?;
        for _ in 0..3 {
            simulation.pay_and_wait(payer, payee)?;
        }
        let mut seen = simulation.adversary.observations.batches.iter();
        let old =
            seen.find(|batch| (batch.header().payer, batch.header().index) == (payer, 2)).cloned();
        let cut = simulation.checker.chains.cut().clone();
        let new = simulation.create_batch(&cut, BYZANTINE, &[(payee, 1)]);
        let honest_members: Vec<_> = simulation.iter_honest_members().collect();
        let both =
            simulation.propose_bundle(BYZANTINE, vec![new.clone(), old.unwrap()], &honest_members);
        simulation.run_for(500)?;
        assert_eq!(simulation.create_certificate(&both).is_some(), is_endorsed_again);
        // Either way the batch that shared the bundle is not lost.
        let alone = simulation.propose_bundle(BYZANTINE, vec![new], &honest_members);
        simulation.run_for(500)?;
        simulation.reveal_certificate(&alone, &honest_members)?;
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn locked_header_with_other_payments_does_not_get_an_honest_aggregator_banned() -> Outcome {
    let aggregator = AccountId(1);
    let mut simulation = start_network(create_config(4, 1))?;
    simulation.certify_publicly(&[])?;
    let locked = simulation.propose_next_batch(&[(aggregator, 5)], &[aggregator])?;
    let forged =
        Batch::new(locked.batches[0].signed().clone(), PaymentList::new([(aggregator, 6)]));
    simulation.send_as_member(
        BYZANTINE,
        &[aggregator],
        PeerMessage::Aggregation(AggregationMessage::Submit(forged.into())),
    );
    simulation.finish()
}

#[test]
fn payments_continue_when_the_first_four_aggregators_cheat_and_the_other_byzantine_members_flood()
-> Outcome {
    let mut config = create_config(19, 0);
    // The ranking never rotates.
    config.tuning.rotation_ms = 2 * START_UNIX_MS;
    let membership = create_membership(&config);
    let ranking = rank_aggregators(&membership);
    let (first_four, flooders) = (
        [Behavior::Silence, Behavior::Stall, Behavior::Censor, Behavior::Withhold],
        [Behavior::Flood; 2],
    );
    for (member, behavior) in ranking.iter().zip(first_four.into_iter().chain(flooders)) {
        config.members[member.index()].behaviors = vec![behavior];
    }
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    let mut simulation = start_network(config)?;
    let honest_members: Vec<_> = simulation.iter_honest_members().collect();
    for _ in 0..3 {
        for &payer in &honest_members {
            simulation.groups[payer.index()].client.add_payment(ranking[0], 1);
        }
        simulation.run_for(6_000)?;
        let clients = honest_members.iter().map(|member| &simulation.groups[member.index()].client);
        assert!(
            clients
                .flat_map(|client| &client.payments)
                .all(|payment| payment.get_saved_sequence().is_some())
        );
    }
    simulation.finish()
}

/// Has every member pay every 50 ms for `duration_ms`. Returns the senders of the certificates,
/// without consecutive repeats. Submissions that `is_lost` selects are dropped.
fn list_aggregators_under_load(
    simulation: &mut Simulation,
    duration_ms: u64,
    is_lost: fn(AccountId) -> bool,
) -> Outcome<Vec<AccountId>> {
    let aggregators = Rc::new(RefCell::new(Vec::new()));
    let senders = aggregators.clone();
    simulation.set_filter(move |from, _, message| {
        if matches!(message, PeerMessage::Aggregation(AggregationMessage::Certificate { .. })) {
            senders.borrow_mut().push(from);
        }
        !(matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_)))
            && is_lost(from))
    });
    for _ in 0..duration_ms / 50 {
        for group in 0..simulation.config.members.len() {
            let payee = AccountId(group as u32 ^ 1);
            let index = simulation.groups[group].client.add_payment(payee, 1);
            simulation.submit_payments(group, &[index]);
        }
        simulation.run_for(50)?;
    }
    let mut aggregators = aggregators.take();
    aggregators.dedup();
    Ok(aggregators)
}

fn start_single_node_network(member_count: usize, rotation_ms: u64) -> Outcome<Simulation> {
    let mut config = create_config(member_count, 0);
    config.tuning.rotation_ms = rotation_ms;
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    start_network(config)
}

#[test]
fn payers_with_skewed_clocks_share_one_rotating_aggregator() -> Outcome {
    let mut simulation = start_single_node_network(10, 10_000)?;
    simulation.config.fault_kinds = vec![FaultKind::SkewClock];
    for (host, step) in simulation.hosts.iter_mut().zip(-5..) {
        host.clock_offset_ms = step * 4_700;
    }
    let aggregators = list_aggregators_under_load(&mut simulation, 21_000, |_| false)?;
    // Two or three turns end, and each can leave a last bundle for the previous aggregator.
    assert!((2..=10).contains(&aggregators.len()), "{aggregators:?}");
    simulation.finish()
}

#[test]
fn payers_that_timed_out_return_to_the_aggregator_that_serves_the_others() -> Outcome {
    let mut simulation = start_single_node_network(10, 2 * START_UNIX_MS)?;
    list_aggregators_under_load(&mut simulation, 600, |payer| payer.0 % 2 == 1)?;
    list_aggregators_under_load(&mut simulation, 1_000, |_| false)?;
    let aggregators = list_aggregators_under_load(&mut simulation, 1_000, |_| false)?;
    assert_eq!(aggregators, rank_aggregators(&simulation.membership)[..1]);
    simulation.finish()
}

#[test]
fn proven_double_spender_aborts_no_shared_bundle() -> Outcome {
    assert_batch_with_conflicting_header_is_excluded(&[(AccountId(1), 2)])
}

#[test]
fn batch_whose_conflicting_header_is_a_skip_aborts_no_shared_bundle() -> Outcome {
    assert_batch_with_conflicting_header_is_excluded(&[])
}

/// The aggregator locks one batch of [`BYZANTINE`], and the others lock one with `conflicting header_payments`.
fn assert_batch_with_conflicting_header_is_excluded(
    conflicting_payments: &[(AccountId, u64)],
) -> Outcome {
    let mut config = create_config(10, 1);
    config.tuning.rotation_ms = 2 * START_UNIX_MS;
    // The ledger slashes nobody while the test runs.
    config.parameters.block_interval_ms = 10_000;
    let mut simulation = start_network(config)?;
    let honest_members: Vec<_> = simulation.iter_honest_members().collect();
    let aggregator = rank_aggregators(&simulation.membership)[0];
    simulation.certify_publicly(&[])?;
    let first = simulation.propose_next_batch(&[(aggregator, 1)], &[aggregator])?;
    simulation.propose_next_batch(conflicting_payments, &honest_members)?;
    let largest_count = Rc::new(Cell::new(0));
    let count = largest_count.clone();
    simulation.set_filter(move |from, _, message| {
        if let PeerMessage::Aggregation(AggregationMessage::Bundle(bundle)) = message
            && from == aggregator
            && bundle.find_batch(BYZANTINE).is_some()
        {
            count.update(|count| count.max(bundle.batches.len()));
        }
        true
    });
    for step in 0..40 {
        simulation.submit_payment_from_each(&honest_members);
        if step == 20 {
            let message =
                PeerMessage::Aggregation(AggregationMessage::Submit(first.batches[0].clone()));
            simulation.send_as_member(BYZANTINE, &[aggregator], message);
        }
        simulation.run_for(10)?;
    }
    assert_eq!(largest_count.get(), 0);
    Ok(())
}

/// Every honest member is needed for a quorum, and one of them never gets the parent of a valid batch.
#[test]
fn batch_that_one_needed_member_cannot_endorse_is_omitted() -> Outcome {
    // Without any objection, only the payers' own bundles get through.
    for (max_direct_bytes, has_deferrals, timeout_ms) in
        [(1 << 20, true, 2_000), (0, true, 2_000), (1 << 20, false, 10_000)]
    {
        let mut config = create_config(16, 5);
        (config.tuning.rotation_ms, config.tuning.max_direct_bytes) =
            (2 * START_UNIX_MS, max_direct_bytes);
        config.parameters.settlement_interval_ms = 2 * START_UNIX_MS;
        config.members.iter_mut().for_each(|member| member.node_count = 1);
        let mut simulation = start_network(config)?;
        let mut payers = rank_aggregators(&simulation.membership);
        payers.retain(|&payer| simulation.iter_honest_members().any(|member| member == payer));
        let opening = simulation.propose_next_batch(&[], &payers)?;
        simulation.reveal_certificate(&opening, &payers)?;
        let laggard = payers.pop().expect("there are honest members");
        simulation.set_filter(move |_, to, message| match message {
            PeerMessage::CatchUp(CatchUpMessage::CutReply(_))
            | PeerMessage::Aggregation(AggregationMessage::Submit(_)) => to != laggard,
            PeerMessage::Aggregation(AggregationMessage::Defer { .. }) => has_deferrals,
            _ => true,
        });
        let parent = simulation.propose_next_batch(&[], &payers)?;
        simulation.reveal_certificate(&parent, &payers)?;
        let batch =
            simulation.create_batch(&simulation.checker.chains.cut().clone(), BYZANTINE, &[]);
        for step in 0..timeout_ms / 10 {
            simulation.send_as_member(
                BYZANTINE,
                &payers,
                PeerMessage::Aggregation(AggregationMessage::Submit(batch.clone())),
            );
            simulation.run_for(10)?;
            if step == 10 {
                simulation.submit_payment_from_each(&payers);
            }
        }
        let payments =
            payers.iter().flat_map(|payer| &simulation.groups[payer.index()].client.payments);
        let saved_count = payments.filter_map(|payment| payment.get_saved_sequence()).count();
        assert_eq!(
            saved_count,
            payers.len(),
            "max_direct_bytes {max_direct_bytes}, has_deferrals {has_deferrals}"
        );
    }
    Ok(())
}

impl Simulation {
    /// Has `payers` pay every `step_ms`. Returns how often the chain of the first stands still for 250 ms,
    /// which is less than any timeout.
    fn count_stalls(
        &mut self,
        payers: &[AccountId],
        step_count: u64,
        step_ms: u64,
    ) -> Outcome<usize> {
        let mut indexes = Vec::new();
        for _ in 0..step_count {
            self.submit_payment_from_each(payers);
            self.run_for(step_ms)?;
            indexes.push(self.get_certified_index(payers[0]));
        }
        Ok(indexes.chunk_by(u64::eq).filter(|run| run.len() as u64 * step_ms >= 250).count())
    }
}

fn is_submission(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_)))
}

/// The first aggregator ignores one payer, and keeps certifying the others' batches.
#[test]
fn censored_payer_returns_to_the_aggregator_once() -> Outcome {
    let mut simulation = start_single_node_network(40, 2 * START_UNIX_MS)?;
    let mut ranking = rank_aggregators(&simulation.membership);
    let (censor, payer) = (ranking[0], ranking[5]);
    simulation.set_filter(move |from, to, message| {
        (from, to) != (payer, censor) || !is_submission(message)
    });
    ranking.rotate_left(5);
    assert_eq!(simulation.count_stalls(&ranking, 400, 10)?, 2);
    simulation.finish()
}

/// The next four members in the ranking are offline, and the one after them is silent. So that one is the
/// first choice for five turns in a row.
#[test]
fn silent_aggregator_is_not_retried_in_every_turn() -> Outcome {
    let mut simulation = start_single_node_network(20, 1_000)?;
    let ranking = rank_aggregators(&simulation.membership);
    let turn = ((START_UNIX_MS + simulation.queue.now_ms()) / 1_000) as usize;
    let next_members = Vec::from_iter(ranking.iter().copied().cycle().skip(turn % 20).take(7));
    let (silent, payer) = (next_members[5], next_members[6]);
    next_members[1..5].iter().for_each(|&member| simulation.crash_member(member));
    simulation.set_filter(move |_, to, message| to != silent || !is_submission(message));
    assert_eq!(simulation.count_stalls(&[payer, next_members[0]], 140, 50)?, 1);
    Ok(())
}

/// The first three aggregators are silent. Most payers have found a substitute when the others start.
#[test]
fn late_payers_converge_on_the_aggregator_that_serves_the_others() -> Outcome {
    let mut simulation = start_single_node_network(40, 2 * START_UNIX_MS)?;
    let ranking = rank_aggregators(&simulation.membership);
    let (silent_members, aggregators) = (ranking[..3].to_vec(), Rc::new(RefCell::new(Vec::new())));
    let senders = aggregators.clone();
    simulation.set_filter(move |from, to, message| {
        if matches!(message, PeerMessage::Aggregation(AggregationMessage::Certificate { .. })) {
            senders.borrow_mut().push(from);
        }
        !(silent_members.contains(&to) && is_submission(message))
    });
    // The fourth in the ranking does not pay, so no timeout tells it that the first three are silent.
    for (payers, step_count) in [(&ranking[4..30], 80), (&ranking[4..], 80)] {
        aggregators.take();
        for _ in 0..step_count {
            simulation.submit_payment_from_each(payers);
            simulation.run_for(50)?;
        }
    }
    let mut aggregators = aggregators.take();
    assert!(aggregators.len() / 39 > 20, "only {} certificates in 4 s", aggregators.len() / 39);
    aggregators.dedup();
    assert_eq!(aggregators.len(), 1, "{aggregators:?}");
    simulation.finish()
}

/// The first nine of 28 members ignore every batch, so the next primary does not help.
#[test]
fn nine_bad_aggregators_in_a_row_cost_no_payment_more_than_two_timeouts() -> Outcome {
    let mut simulation = start_single_node_network(28, 2 * START_UNIX_MS)?;
    let mut silent_members = rank_aggregators(&simulation.membership);
    let payers = silent_members.split_off(9);
    simulation.set_filter(move |_, to, message| {
        !(silent_members.contains(&to) && is_submission(message))
    });
    for payment_count in 1..=10 {
        simulation.submit_payment_from_each(&payers);
        simulation.run_for(2 * simulation.config.tuning.min_hedge_ms)?;
        for &payer in &payers {
            assert_eq!(simulation.checker.chains.get_payments(payer).len(), payment_count);
        }
    }
    simulation.finish()
}
