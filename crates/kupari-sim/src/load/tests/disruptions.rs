//! Finality while a leader vanishes, and while the links of a site are congested.

use super::*;

#[test]
fn new_leaders_of_the_busiest_payer_and_payee_catch_up_mostly_by_one_urgent_update() {
    let (config, shape) = (Config::create_fault_free(0, MEMBER_COUNT), create_shape(&[11, 10, 10]));
    let payee = start_load(shape.clone()).workload.payees_by_rank[0];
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
        assert!(2 * other_bytes < urgent_bytes, "{updates:?}");
    }
    let finality = simulation.compute_finality(|payment| payment.scheduled_ms + 500 >= start_ms);
    assert!(finality.max_ms < 1_500, "{finality}");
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
