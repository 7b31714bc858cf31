//! Payments under load, while aggregators and whole networks crash.

use std::time::Duration;

use kupari_devnet::{
    Action, BenchOptions, CallMode, DevnetOptions, Load, WorkloadKind, WorkloadOptions,
    generate_faults,
};

use crate::harness::{Cluster, create_options};

#[tokio::test]
async fn single_and_bulk_calls_are_saved_once_and_settle_in_repeated_runs() {
    let cluster = Cluster::start(4).await;
    for call_mode in [CallMode::Single, CallMode::Bulk, CallMode::Repeated] {
        let options = BenchOptions { call_mode, ..BenchOptions::new(300, Duration::from_secs(1)) };
        let report = cluster.run_checked_bench(&options).await;
        assert_eq!((report.saved_count, report.is_settlement_checked), (300, true));
    }
}

#[tokio::test]
async fn chains_on_thin_deposits_complete() {
    let cluster = Cluster::start_with(&DevnetOptions { deposit: 5_000, ..create_options(4) }).await;
    let (rate, duration) = (50, Duration::from_secs(2));
    let load =
        Load::Generated(WorkloadOptions { kind: WorkloadKind::Chains, rate, duration, seed: 1 });
    let report = cluster
        .run_checked_bench(&BenchOptions { load, ..BenchOptions::new(rate, duration) })
        .await;
    assert_eq!(report.saved_count, report.submitted_count);
}

#[tokio::test]
async fn killing_the_aggregators_and_then_every_process_loses_and_repeats_nothing() {
    let cluster = Cluster::start(7).await;
    let faults = vec![
        (1_000, Action::KillAggregators { count: None }),
        (3_000, Action::KillAll),
        (3_500, Action::RestartAll),
    ];
    cluster.run_faults(Duration::from_secs(6), faults).await;
}

#[tokio::test]
async fn payments_continue_while_the_aggregators_stay_down() {
    let cluster = Cluster::start(7).await;
    let mut options = BenchOptions::new(200, Duration::from_secs(3));
    let action = Action::KillAggregators { count: Some(2) };
    options.faults.push(kupari_devnet::Fault { at_ms: 1_000, action });
    let report = cluster.run_checked_bench(&options).await;
    assert!(report.offline_unfinished_count > 0);
    assert_eq!(report.saved_count + report.offline_unfinished_count, report.submitted_count);
}

#[tokio::test]
async fn random_faults_lose_and_repeat_nothing() {
    let cluster = Cluster::start(4).await;
    let duration = Duration::from_secs(20);
    let faults = generate_faults(1, &cluster.list_replica_counts(), duration);
    cluster
        .run_faults(duration, faults.into_iter().map(|fault| (fault.at_ms, fault.action)).collect())
        .await;
}
