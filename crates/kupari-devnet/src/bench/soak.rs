//! The soak test: a long load with members offline, the return of some, and a settlement by one node.
//!
//! Every stage writes its results before the next begins, so a late failure loses none.

mod plan;
mod progress;
mod report;
mod survivor;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::ids::GENERATED_ID_PREFIX;
use super::monitor::Monitor;
use super::session::Session;
use super::{BenchOptions, Load, run_session};
use crate::recovery_times::{
    Timeline, compute_recovery_times, wait_for_feed, wait_until_endorsing,
};
use crate::{Devnet, check_history};
use plan::Plan;
pub use plan::SoakOptions;
use progress::Progress;
pub use report::SoakReport;

/// Runs the soak test on a fresh `devnet`, and leaves only the ledger and one node running.
/// Writes `samples.jsonl`, `report.json` and `report.txt` into `output_directory`.
pub async fn run_soak(
    devnet: &Devnet,
    options: &SoakOptions,
    output_directory: &Path,
) -> anyhow::Result<SoakReport> {
    ensure!(devnet.options().layout.is_none(), "the soak test needs a devnet on one host");
    let (plan, workload) = Plan::create(options, &devnet.list_replica_counts())?;
    tracing::info!("{plan}");
    let id_prefix = format!("{GENERATED_ID_PREFIX}{:010x}-", options.seed);
    let bench_options = BenchOptions {
        load: Load::Trace { workload: Arc::new(workload), id_prefix },
        should_settle: false,
        ..BenchOptions::new(options.rate, options.get_load_duration())
    };
    let mut progress = Progress::create(&output_directory.join("samples.jsonl"))?;
    let mut checkpoints = Vec::new();
    let control_load = async |session: &Session, monitor: &Monitor| {
        let read_stale_cut = async {
            // The survivor is left with at least `absence` of payments to settle.
            sleep_until(session.start + options.return_duration).await;
            survivor::read_cut(devnet, plan.byzantine).await
        };
        let scenario =
            async { tokio::join!(apply_outages(session, monitor, options, &plan), read_stale_cut) };
        let record_checkpoints = async {
            let mut height = 0;
            loop {
                let checkpoint = survivor::wait_for_checkpoint(devnet, height).await;
                let time_s = session.start.elapsed().as_secs();
                tracing::info!("at {time_s} s: {checkpoint}");
                height = checkpoint.height;
                checkpoints.push(report::AutomaticCheckpoint { time_s, checkpoint });
            }
        };
        tokio::select! {
            (timelines, stale_cut) = scenario => Ok((timelines?, stale_cut)),
            () = progress.record_samples(session, monitor, &plan) => unreachable!("it never returns"),
            () = record_checkpoints => unreachable!("it never returns"),
        }
    };
    let (bench, mut history, (timelines, stale_cut)) =
        run_session(devnet, &bench_options, control_load).await?;

    let mut report = SoakReport::new(devnet, plan, bench, &history, progress.samples, checkpoints);
    report.save(output_directory)?;
    for (&member, timeline) in report.plan.returning_members.iter().zip(&timelines) {
        report.returns.push(compute_recovery_times(devnet, &history, member, timeline).await);
    }
    report.save(output_directory)?;

    let stale_cut = stale_cut.context("cannot read the cheater's cut")?;
    report.survivor =
        Some(survivor::attack_survivor(devnet, &report.plan, &stale_cut, &history).await?);
    report.save(output_directory)?;
    (history.final_accounts, history.is_settled) = (devnet.ledger().get_accounts().await?, true);
    report.bench.set_verdict(check_history(&history), history.is_settled);
    report.save(output_directory)?;
    Ok(report)
}

/// Kills the absent members and restarts the returning ones, whose timelines it returns once the
/// load has ended. A member that fails to return is a result, not an error.
async fn apply_outages(
    session: &Session,
    monitor: &Monitor,
    options: &SoakOptions,
    plan: &Plan,
) -> anyhow::Result<Vec<Timeline>> {
    let devnet = &session.devnet;
    let kill_members = async |members: &[u16]| {
        let nodes: Vec<_> =
            members.iter().flat_map(|&member| devnet.list_member_nodes(member)).collect();
        let time_us = session.get_time_us();
        devnet.kill(&nodes)?;
        monitor.sample(time_us).await;
        anyhow::Ok(())
    };
    sleep_until(session.start + options.warmup).await;
    kill_members(&plan.list_absent_members()).await?;
    let kill_us = session.get_time_us();
    tokio::time::sleep(options.absence).await;

    let load_end = session.start + options.get_load_duration();
    let deadline = load_end.max(Instant::now() + options.catch_up_timeout);
    let return_member = async |member: u16| {
        let origin_us = session.get_time_us();
        let mut timeline =
            Timeline { kill_us, origin_us, endorsing_us: u64::MAX, missed_until_us: origin_us };
        let catch_up = async {
            devnet.restart(&devnet.list_member_nodes(member)).await?;
            wait_until_endorsing(devnet, member).await?;
            timeline.endorsing_us = session.get_time_us();
            let duration = Duration::from_micros(timeline.endorsing_us - origin_us);
            tracing::info!("member {member} endorses {duration:.1?} after its restart");
            sleep_until(load_end).await;
            wait_for_feed(devnet, member).await
        };
        // The grace period lets a member that is ready at the end of the load say so.
        let result = timeout_at(deadline + plan::QUIET_PERIOD, catch_up).await;
        if let Err(error) = result.context("catch_up_timeout has passed").flatten() {
            // Otherwise the drain would wait for it without a limit.
            tracing::warn!("killing member {member}, which has not caught up: {error:#}");
            kill_members(&[member]).await?;
        }
        anyhow::Ok(timeline)
    };
    let measure_cores = async {
        sleep_until(load_end).await;
        monitor.finish_cpu_measurement(session.get_time_us()).await;
    };
    let returns = join_all(plan.returning_members.iter().map(|&member| return_member(member)));
    tokio::join!(returns, measure_cores).0.into_iter().collect()
}
