mod collectors;
mod disruptions;

mod membership;
mod saturation;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use kupari_protocol::message::{
    AggregationMessage, CatchUpMessage, ChainMessage, CutUpdate, Distance, LinkQuality,
};

use super::runs::{LOAD_KBIT_S_PER_MEMBER, RATE_PER_MEMBER};
use super::*;
use crate::Scenario;
use crate::links::Path;

const MEMBER_COUNT: usize = 31;
const LOAD_KBIT_S: u64 = LOAD_KBIT_S_PER_MEMBER * MEMBER_COUNT as u64;

/// Returns sites of `sizes` members in member order, with 80 ms between them.
fn create_shape(sizes: &[usize]) -> NetworkShape {
    let sites: Vec<_> =
        sizes.iter().enumerate().flat_map(|(site, &size)| vec![site; size]).collect();
    assert_eq!(sites.len(), MEMBER_COUNT);
    NetworkShape::new(&sites, |_, _| Path { round_trip_ms: 80, ..Path::default() })
}

fn start_load(shape: NetworkShape) -> LoadSimulation {
    let mut simulation = LoadSimulation::start(Config::create_fault_free(0, MEMBER_COUNT), shape);
    simulation.rate = RATE_PER_MEMBER * MEMBER_COUNT as u64;
    simulation
}

impl LoadSimulation {
    /// Runs for `duration_ms`, and returns the distinct values that `select` gives for the messages.
    fn collect_messages<T: Ord + 'static>(
        &mut self,
        duration_ms: u64,
        select: impl Fn(usize, usize, &PeerMessage) -> Option<T> + 'static,
    ) -> BTreeSet<T> {
        let values = Rc::new(RefCell::new(BTreeSet::new()));
        let collected = values.clone();
        self.rewriter = Some(Box::new(move |from, to, message| {
            collected.borrow_mut().extend(select(from, to, &message));
            Some(message)
        }));
        self.run_for(duration_ms);
        self.rewriter = None;
        values.take()
    }

    /// Returns the finality of the selected payments of the next `duration_ms`.
    fn measure_finality(
        &mut self,
        duration_ms: u64,
        is_selected: impl Fn(&Payment) -> bool,
    ) -> Finality {
        let start_ms = self.now_ms;
        self.run_for(duration_ms);
        let finality = self
            .compute_finality(|payment| payment.scheduled_ms >= start_ms && is_selected(payment));
        assert!(finality.payment_count >= 20, "{finality}");
        finality
    }
}

#[test]
fn relays_and_turns_follow_links_that_change_under_load() {
    let mut simulation = start_load(create_shape(&[MEMBER_COUNT]));
    let mut shape = create_shape(&[12, 9, 5, 5]);
    for (far_site, site) in
        [2, 3].into_iter().flat_map(|far_site| (0..far_site).map(move |site| (far_site, site)))
    {
        shape.paths[site][far_site].round_trip_ms = 200;
        shape.paths[far_site][site].round_trip_ms = 200;
    }
    simulation.links.shape = shape.clone();
    simulation.run_for(10_000);
    let observed = simulation.collect_messages(50_000, move |from, to, message| match message {
        PeerMessage::Aggregation(AggregationMessage::Shard(_)) => {
            Some(("shard stays in its site", shape.get_site(from) == shape.get_site(to)))
        }
        PeerMessage::Aggregation(AggregationMessage::BundleNotice(..)) => {
            Some(("aggregator is near", shape.get_site(from) < 2))
        }
        _ => None,
    });
    assert_eq!(observed, [("aggregator is near", true), ("shard stays in its site", true)].into());
}

/// Members 1 to 10 are Byzantine, and share a site with member 0 alone. They report being near to
/// everybody, relay nothing, answer no request usefully, and announce heads that do not exist.
#[test]
fn member_whose_near_peers_all_lie_and_withhold_keeps_paying_and_receiving() {
    for is_silent in [false, true] {
        let mut simulation = start_load(create_shape(&[11, 10, 10]));
        simulation.rewriter = Some(Box::new(move |from, _, message| match message {
            _ if !(1..=10).contains(&from) => Some(message),
            PeerMessage::Aggregation(AggregationMessage::Shard(_)) => {
                Some(PeerMessage::Chain(ChainMessage::Announce(vec![(AccountId(0), u64::MAX)])))
            }
            PeerMessage::Aggregation(
                AggregationMessage::RelayedBundle(_)
                | AggregationMessage::RelayedNotice(_)
                | AggregationMessage::RepairShards { .. },
            ) => None,
            PeerMessage::CatchUp(CatchUpMessage::CutReply(_)) => (!is_silent)
                .then(|| PeerMessage::CatchUp(CatchUpMessage::CutReply(CutUpdate::default()))),
            PeerMessage::Aggregation(AggregationMessage::LinkReport { mut report, nonce }) => {
                std::sync::Arc::make_mut(&mut report).distances.fill(Distance::from_ms(1));
                Some(PeerMessage::Aggregation(AggregationMessage::LinkReport { report, nonce }))
            }
            _ => Some(message),
        }));
        let finality =
            simulation.measure_finality(25_000, |payment| payment.payer == 0 || payment.payee == 0);
        assert!(finality.p50_ms < 600 && finality.p99_ms < 2_500, "{finality}");
    }
}

#[test]
fn member_on_too_thin_a_link_pays_slowly_delays_nobody_and_recovers() {
    let mut simulation = start_load(create_shape(&[11, 10, 10]));
    // It gets 1% of the payments. The receipts of a busy payee would not fit the link either.
    let thin_member =
        *simulation.workload.payees_by_rank.iter().rfind(|&&member| member >= 20).unwrap();
    let involves_member =
        |payment: &Payment| payment.payer == thin_member || payment.payee == thin_member;
    let select_quality = move |from, _, message: &PeerMessage| match message {
        PeerMessage::Aggregation(AggregationMessage::LinkReport { report, .. })
            if from == thin_member =>
        {
            Some(report.quality)
        }
        _ => None,
    };
    let (start_ms, normal_kbit_s) = (simulation.now_ms, simulation.links.shape.machines[0].kbit_s);
    // With parity, packet headers and pings, following the bundles takes 3.7 times their rate.
    simulation.links.shape.machines[thin_member].kbit_s = 2 * LOAD_KBIT_S;
    assert!(simulation.collect_messages(20_000, select_quality).contains(&LinkQuality::Overloaded));
    let own = simulation.measure_finality(30_000, involves_member);
    let others = simulation
        .compute_finality(|payment| payment.scheduled_ms >= start_ms && !involves_member(payment));
    assert!(own.max_ms < 15_000 && others.p99_ms < 600, "own: {own}; others: {others}");

    simulation.links.shape.machines[thin_member].kbit_s = normal_kbit_s;
    simulation.run_for(5_000);
    let recovered = simulation.measure_finality(5_000, involves_member);
    assert!(recovered.max_ms < 700, "{recovered}");
}

#[test]
fn false_signals_of_congestion_slow_payments_by_a_bounded_time_and_expire() {
    let mut simulation = start_load(create_shape(&[11, 10, 10]));
    simulation.run_for(2_000);
    for from in 1..=10 {
        simulation.send_message(from, 0..MEMBER_COUNT, &AggregationMessage::Congested.into());
    }
    let slowed = simulation.measure_finality(10_000, |_| true);
    assert!(slowed.p50_ms > 300 && slowed.p99_ms < 1_200, "{slowed}");
    simulation.run_for(12_000);
    let recovered = simulation.measure_finality(3_000, |_| true);
    assert!(recovered.p50_ms < 300, "{recovered}");
}

/// Returns the highest p99 of any payer during 8 s of `scenario`.
fn measure_worst_payer_ms(mut simulation: LoadSimulation, scenario: Scenario) -> u64 {
    let (start_ms, duration_ms) = (simulation.now_ms, 8_000);
    simulation.start_attack(scenario, duration_ms);
    simulation.run_for(duration_ms);
    simulation.rate = 0;
    simulation.run_for(3_000);
    let counts = &simulation.adversary.as_ref().expect("the attack has started").attack_counts;
    assert!(counts.get(&scenario.list_behaviors(0)[0]) > Some(&0), "{scenario:?}: {counts:?}");
    simulation.workload.find_worst_payer_window(simulation.now_ms, start_ms, duration_ms).0
}

/// Runs each of `scenarios` on a thread of its own.
fn assert_worst_payers_within_two_seconds(scenarios: &[Scenario]) {
    std::thread::scope(|scope| {
        for &scenario in scenarios {
            scope.spawn(move || {
                let p99_ms =
                    measure_worst_payer_ms(start_load(create_shape(&[11, 10, 10])), scenario);
                assert!(p99_ms < 2_000, "p99_ms is {p99_ms} in {scenario:?}");
            });
        }
    });
}

#[test]
fn crashed_aggregators_cost_every_payer_less_than_a_second() {
    let simulation = start_load(create_shape(&[11, 10, 10]));
    let p99_ms = measure_worst_payer_ms(simulation, Scenario::Crash);
    assert!(p99_ms < 1_000, "p99_ms is {p99_ms}");
}

#[test]
fn bad_aggregators_and_invalid_shares_cost_every_payer_less_than_two_seconds() {
    use Scenario::{Censor, Crash, Delay, InvalidShares, Stall};
    assert_worst_payers_within_two_seconds(&[Crash, Stall, Delay, Censor, InvalidShares]);
}

#[test]
fn attacks_that_need_repair_cost_every_payer_less_than_two_seconds() {
    use Scenario::{
        ClockErrors, Combined, Equivocators, FalseObjections, Flood, HalfLocks, HiddenParents,
        Minority,
    };
    let scenarios = [
        HalfLocks,
        ClockErrors,
        Combined,
        Flood,
        Minority,
        HiddenParents,
        FalseObjections,
        Equivocators,
    ];
    assert_worst_payers_within_two_seconds(&scenarios);
}

#[test]
fn pipelined_network_does_not_wait_for_certificates_and_an_idle_one_not_for_a_tick() {
    let mut simulation = start_load(create_shape(&[11, 10, 10]));
    simulation.run_for(2_000);
    let loaded = simulation.measure_finality(6_000, |_| true);
    assert!(loaded.p50_ms < 250 && loaded.p99_ms < 400, "{loaded}");
    simulation.rate = 0;
    simulation.run_for(2_000);
    simulation.rate = 1;
    // Four one-way trips and three syncs.
    let idle = simulation.measure_finality(25_000, |_| true);
    assert!(idle.max_ms < 4 * 40 + 3 * SYNC_MS.end() + 30, "{idle}");
}

#[test]
fn finality_is_steady_when_all_members_share_one_core() {
    let mut simulation = start_load(create_shape(&[MEMBER_COUNT]));
    simulation.set_core_count(1);
    simulation.run_for(3_000);
    let p99s_ms = [(); 4].map(|()| simulation.measure_finality(3_000, |_| true).p99_ms);
    assert!(p99s_ms.iter().all(|&p99_ms| p99_ms < 1_000), "{p99s_ms:?}");
}

#[test]
fn copies_and_saving_share_the_syncs_of_locks_batches_and_receipts() {
    let mut simulation = start_load(create_shape(&[11, 10, 10]));
    let write_counts = [0, 3].map(|offline_count| {
        let offline = simulation.start_outage(offline_count);
        simulation.run_for(10_000);
        let count_writes = |simulation: &LoadSimulation| {
            let online = (0..MEMBER_COUNT).filter(|index| !offline.contains(index));
            online.map(|index| simulation.members[index].write_count).sum::<u64>()
        };
        let first_count = count_writes(&simulation);
        simulation.run_for(5_000);
        (count_writes(&simulation) - first_count) / (MEMBER_COUNT - offline_count) as u64
    });
    // A member has a lock in each of the 50 bundles, and a batch and a certificate in most.
    assert!(write_counts.iter().all(|&count| count < 136), "{write_counts:?}");
}
