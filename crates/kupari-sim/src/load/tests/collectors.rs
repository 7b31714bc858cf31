//! Aggregators that leave their shares to collectors, and slow machines in either role.

use kupari_types::crypto::Endorsement;

use super::*;

/// Enough for an aggregator to delegate.
const DELEGATING_MEMBER_COUNT: usize = 45;
/// With it, a member takes longer than an interval for its own part of a bundle.
const SLOWDOWN_FACTOR: u64 = 25;

/// Returns a loaded network of three sites, at the start of a turn, with its aggregator and collectors.
fn start_turn() -> (LoadSimulation, usize, Vec<[usize; 2]>) {
    let sites = Vec::from_iter((0..DELEGATING_MEMBER_COUNT).map(|member| member % 3));
    let shape = NetworkShape::new(&sites, |_, _| Path { round_trip_ms: 80, ..Path::default() });
    let mut simulation = LoadSimulation::start(Config::create_fault_free(0, sites.len()), shape);
    simulation.rate = 20 * DELEGATING_MEMBER_COUNT as u64;
    let duration_ms = 10_500 - create_time(simulation.now_ms).unix_ms % 10_000;
    let plans = simulation.collect_messages(duration_ms, |from, _, message| {
        let PeerMessage::Aggregation(AggregationMessage::Collectors(plan)) = message else {
            return None;
        };
        assert!(plan.is_delegated, "{plan:?}");
        let pairs = plan.groups.iter().map(|group| group.collectors.map(|it| it.unwrap().index()));
        Some((from, Vec::from_iter(pairs)))
    });
    let aggregators = list_aggregators(&mut simulation, 300);
    let (aggregator, collectors) =
        plans.into_iter().find(|(member, _)| aggregators == [*member].into()).unwrap();
    (simulation, aggregator, collectors)
}

fn list_aggregators(simulation: &mut LoadSimulation, duration_ms: u64) -> BTreeSet<usize> {
    simulation.collect_messages(duration_ms, |_, to, message| {
        matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_))).then_some(to)
    })
}

#[test]
fn shares_stay_in_their_site_and_bypass_the_aggregator() {
    let (mut simulation, _, collectors) = start_turn();
    let routes = simulation.collect_messages(2_000, |from, to, message| {
        matches!(message, PeerMessage::Aggregation(AggregationMessage::Endorse { .. }))
            .then_some((from % 3, to))
    });
    assert_eq!(routes, collectors.concat().into_iter().map(|it| (it % 3, it)).collect());
}

#[test]
fn one_slow_collector_in_each_site_delays_no_other_member() {
    let (mut simulation, _, collectors) = start_turn();
    let slow_members = Vec::from_iter(collectors.iter().map(|pair| pair[0]));
    slow_members
        .iter()
        .for_each(|&member| simulation.members[member].slowdown_factor = SLOWDOWN_FACTOR);
    let finality = simulation.measure_finality(4_000, |payment| {
        !slow_members.contains(&payment.payer) && !slow_members.contains(&payment.payee)
    });
    assert!(finality.p99_ms < 350, "{finality}");
}

#[test]
fn collectors_that_withhold_or_falsify_everything_cost_less_than_a_second() {
    for (site_count, is_silent) in [(1, true), (3, true), (2, false)] {
        let (mut simulation, _, collectors) = start_turn();
        let faulty_members = collectors[..site_count].concat();
        let is_faulty = move |member| faulty_members.contains(&member);
        let is_sender_faulty = is_faulty.clone();
        simulation.rewriter = Some(Box::new(move |from, _, mut message| {
            match &mut message {
                _ if !is_sender_faulty(from) => {}
                PeerMessage::Aggregation(AggregationMessage::PartialSum(sum)) if !is_silent => {
                    Arc::make_mut(sum).sum = Endorsement([7; 48]);
                }
                PeerMessage::Aggregation(
                    AggregationMessage::PartialSum(_)
                    | AggregationMessage::CollectedCertificate { .. },
                ) => return None,
                _ => {}
            }
            Some(message)
        }));
        let finality =
            simulation.measure_finality(4_000, |it| !is_faulty(it.payer) && !is_faulty(it.payee));
        assert!(finality.max_ms < 1_000, "site_count {site_count}: {finality}");
    }
}

#[test]
fn slow_aggregator_resigns() {
    let (mut simulation, aggregator, _) = start_turn();
    simulation.members[aggregator].slowdown_factor = SLOWDOWN_FACTOR;
    assert_eq!(list_resignations(&mut simulation, 5_000), [aggregator].into());
    let finality =
        simulation.measure_finality(3_000, |it| it.payer != aggregator && it.payee != aggregator);
    assert!(finality.p99_ms < 350, "{finality}");
}

/// Returns the members that resign within `duration_ms`.
fn list_resignations(simulation: &mut LoadSimulation, duration_ms: u64) -> BTreeSet<usize> {
    simulation.collect_messages(duration_ms, |from, _, message| {
        matches!(
            message,
            PeerMessage::Aggregation(
                AggregationMessage::Resign | AggregationMessage::ResignUntil { .. }
            )
        )
        .then_some(from)
    })
}

#[test]
fn members_without_idle_cpu_decline_at_most_two_turns_ahead() {
    let (mut simulation, aggregator, _) = start_turn();
    let mut resigned = BTreeSet::new();
    for _ in 0..5 {
        simulation.members.iter_mut().for_each(|member| member.inbox.push(Input::IdleCpu(5)));
        resigned.append(&mut list_resignations(&mut simulation, 200));
    }
    assert!(resigned.len() == 2 && !resigned.contains(&aggregator), "{resigned:?}");
    let finality = simulation.measure_finality(9_500, |_| true);
    assert!(finality.p99_ms < 350, "{finality}");
    let successors = list_aggregators(&mut simulation, 300);
    assert!(successors.len() == 1 && successors.is_disjoint(&resigned), "{successors:?}");
    assert!(!successors.contains(&aggregator));
}

#[test]
fn members_without_idle_cpu_neither_relay_nor_collect_in_the_next_turn() {
    let (mut simulation, ..) = start_turn();
    let busy_members = BTreeSet::from_iter(0..9);
    // The first turn ends, and the next one is under way.
    for _ in 0..10 {
        busy_members.iter().for_each(|&it| simulation.members[it].inbox.push(Input::IdleCpu(5)));
        simulation.run_for(1_000);
    }
    let senders = simulation.collect_messages(1_000, |from, _, message| match message {
        PeerMessage::Aggregation(AggregationMessage::PartialSum(_)) => Some(("collector", from)),
        PeerMessage::Aggregation(AggregationMessage::Shard(_)) => Some(("relay", from)),
        _ => None,
    });
    assert!(
        senders.len() > 12 && senders.iter().all(|it| !busy_members.contains(&it.1)),
        "{senders:?}"
    );
}
