//! Finality while a leader or a site vanishes, and while the links of a site are congested.

use kupari_protocol::rank_aggregators;

use super::*;

#[test]
fn new_leaders_of_the_busiest_payer_and_payee_catch_up_mostly_by_one_urgent_update() {
    std::thread::scope(|scope| {
        (0..4).for_each(|seed| drop(scope.spawn(move || check_takeovers(seed))))
    });
}

fn check_takeovers(seed: u64) {
    let (config, shape) =
        (Config::create_fault_free(seed, MEMBER_COUNT), create_shape(&[11, 10, 10]));
    let payees = LoadSimulation::new(config.clone(), shape.clone()).workload.payees_by_rank;
    let payee = payees.into_iter().find(|&payee| payee != 0).unwrap();
    let mut simulation = LoadSimulation::start_with_trios(config, shape, &[0, payee]);
    simulation.rate = RATE_PER_MEMBER * MEMBER_COUNT as u64;
    simulation.run_for(3_000);
    let start_ms = simulation.now_ms;
    for index in [0, payee] {
        simulation.members[index].siblings.has_leader_failed = true;
    }
    let updates = simulation.collect_messages(4_000, |from, to, message| match message {
        PeerMessage::CatchUp(CatchUpMessage::CutReply(update)) => {
            Some((to, update.is_urgent, get_encoded_size(update), from))
        }
        _ => None,
    });
    for index in [0, payee] {
        let [urgent_bytes, other_bytes] = [true, false].map(|is_urgent| {
            let selected = updates.iter().filter(|it| (it.0, it.1) == (index, is_urgent));
            selected.map(|it| it.2).sum::<usize>()
        });
        assert!(2 * other_bytes < urgent_bytes, "seed {seed}: {updates:?}");
    }
    let finality = simulation.compute_finality(|payment| payment.scheduled_ms + 500 >= start_ms);
    assert!(finality.max_ms < 1_500, "seed {seed}: {finality}");
}

#[test]
fn congested_site_signals_within_two_seconds_and_gives_up_its_relay_duty() {
    let mut simulation = start_load(create_shape(&[11, 10, 10]));
    let select_signaller = |from, _, message: &PeerMessage| {
        matches!(message, PeerMessage::Aggregation(AggregationMessage::Congested)).then_some(from)
    };
    assert_eq!(simulation.collect_messages(5_000, select_signaller), BTreeSet::new());
    let start_ms = simulation.now_ms;
    for machine in &mut simulation.links.shape.machines[21..] {
        machine.kbit_s = 6 * LOAD_KBIT_S;
    }
    let signallers = simulation.collect_messages(2_000, select_signaller);
    assert!(signallers.len() > 5 && signallers.first() >= Some(&21), "{signallers:?}");
    simulation.run_for(1_000);
    let relays = simulation.collect_messages(5_000, |from, _, message| {
        matches!(message, PeerMessage::Aggregation(AggregationMessage::Shard(_))).then_some(from)
    });
    assert!(relays.last().is_some_and(|&relay| relay < 21), "{relays:?}");
    let finality = simulation.compute_finality(|payment| payment.scheduled_ms >= start_ms);
    assert!(finality.p99_ms < 2_000, "{finality}");
}

#[test]
fn site_that_returns_in_its_turn_aggregates_only_once_it_is_current() {
    let mut simulation = start_load(create_shape(&[11, 10, 10]));
    let (order, rotation_ms) =
        (rank_aggregators(&simulation.membership), simulation.tuning.rotation_ms);
    let get_turn_owner =
        |ms: u64| order[((START_UNIX_MS + ms) / rotation_ms) as usize % MEMBER_COUNT].index();
    let mut turn_starts_ms = (3..).map(|turn| turn * rotation_ms);
    let return_ms = turn_starts_ms.find(|&ms| get_turn_owner(ms) >= 21).unwrap();
    simulation.rate = 0;
    simulation.run_for(return_ms - 12_000 - simulation.now_ms);
    simulation.rate = RATE_PER_MEMBER * MEMBER_COUNT as u64;
    simulation.run_for(2_000);
    let site = simulation.start_outage(10);
    simulation.run_for(10_000);
    simulation.end_outage();
    let select_aggregator = |from, to, message: &PeerMessage| match message {
        PeerMessage::Aggregation(AggregationMessage::Submit(_)) if from < 21 => Some(to),
        _ => None,
    };
    let aggregators = simulation.collect_messages(7_000, select_aggregator);
    assert!(aggregators.is_disjoint(&site), "{aggregators:?}");
    let reporters = simulation.collect_messages(6_000, |from, _, message| match message {
        PeerMessage::Aggregation(AggregationMessage::LinkReport { report, .. }) => {
            (report.quality == LinkQuality::Good).then_some(from)
        }
        _ => None,
    });
    assert!(reporters.is_superset(&site), "{reporters:?}");
    simulation.run_for(1_000);
    let recovered = simulation.measure_finality(2_000, |_| true);
    assert!(recovered.p50_ms < 250, "{recovered}");
}

#[test]
fn slow_machines_that_a_quorum_needs_do_not_cause_a_retry_storm() {
    let measure_p99_ms = |seed| {
        let config = Config::create_fault_free(seed, MEMBER_COUNT);
        let mut simulation = LoadSimulation::start(config, create_shape(&[11, 10, 10]));
        simulation.members.iter_mut().for_each(|member| member.slowdown_factor = 4);
        simulation.set_uneven_cpu();
        simulation.rate = RATE_PER_MEMBER * MEMBER_COUNT as u64;
        simulation.run_for(3_000);
        let (start_ms, site) = (simulation.now_ms, simulation.start_outage(10));
        simulation.run_for(10_000);
        simulation.end_outage();
        simulation.run_for(10_000);
        simulation.compute_finality_without(&site, start_ms, 17_000).p99_ms
    };
    let mut p99s_ms = std::thread::scope(|scope| {
        [0, 1, 2, 3, 4]
            .map(|seed| scope.spawn(move || measure_p99_ms(seed)))
            .map(|it| it.join().unwrap())
    });
    p99s_ms.sort_unstable();
    assert!(p99s_ms[2] < 2_000 && p99s_ms[4] < 4_000, "{p99s_ms:?}");
}
