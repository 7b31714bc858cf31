use super::*;

#[test]
fn admission_and_departure_fail_no_call_and_cost_no_payer_a_skip() {
    let shape = NetworkShape::new(&[0, 1, 2], |_, _| Path { round_trip_ms: 80, ..Path::default() });
    let mut simulation = LoadSimulation::start(Config::create_fault_free(0, 10), shape);
    (simulation.rate, simulation.block_interval_ms) = (300, 1_000);
    let mut changes = simulation.plan_membership_changes(1);
    let normal = simulation.measure_finality(3_000, |_| true);
    simulation.failed_submission_count = 0;
    while changes.finished_count < 2 {
        assert!(simulation.now_ms < 60_000, "{:?}", simulation.ledger.view().governance);
        simulation.advance_membership_changes(&mut changes);
        let skips = simulation.collect_messages(1_000, |from, _, message| match message {
            PeerMessage::Aggregation(AggregationMessage::Submit(batch)) => {
                (batch.header().is_skip() && batch.header().payer.0 < 9).then_some(from)
            }
            _ => None,
        });
        assert_eq!(skips, BTreeSet::new());
    }
    simulation.run_for(1_000);
    simulation.rate = 0;
    simulation.run_for(2_000);
    let finality = simulation.compute_finality(|_| true);
    assert_eq!((simulation.failed_submission_count, finality.unfinished_count), (0, 0));
    assert!(finality.max_ms < 2 * normal.max_ms, "{finality}, but {normal} before");
}
