//! The time series of a soak test: one sample per 10 s, appended to a file as it is taken.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use serde::Serialize;
use tokio::time::sleep_until;

use super::Plan;
use crate::Percentiles;
use crate::bench::monitor::{Monitor, Usage};
use crate::bench::session::Session;
use crate::disk_usage::DiskUsage;
use crate::history::{Origin, Status};
use crate::report::format_ms;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Every this many samples, the disk is measured and a progress line is logged.
pub(super) const SAMPLES_PER_MINUTE: usize = 6;

/// The state at the end of one interval.
#[derive(Clone, Debug, Serialize)]
pub struct Sample {
    pub time_s: u64,
    /// The `payment.saved` events that the payers' clients have seen so far.
    pub saved_count: u64,
    /// The `payment.received` events that each returning member's client has seen so far.
    pub returning_received_counts: Vec<usize>,
    /// Of the payments that arrived in the interval, between members that are never absent.
    pub finality_ms: Percentiles,
    /// The mean over the interval, of the nodes and the ledger.
    pub cpu_cores: f64,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskUsage>,
}

pub(super) struct Progress {
    file: File,
    pub samples: Vec<Sample>,
}

impl Progress {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let create_file = || {
            path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
            File::create_new(path)
        };
        let file = create_file().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file, samples: Vec::new() })
    }

    /// Takes samples until it is cancelled.
    pub async fn record_samples(&mut self, session: &Session, monitor: &Monitor, plan: &Plan) {
        let mut scanner = Scanner {
            absent_members: plan.list_absent_members(),
            positions: vec![[0; 2]; session.devnet.account_count()],
            saved_count: 0,
        };
        for number in 1.. {
            let time = SAMPLE_INTERVAL * number;
            sleep_until(session.start + time).await;
            let finality_ms = scanner.scan_new_records(session);
            let usage = monitor.get_usage();
            let previous = self.samples.last().map(|sample| sample.usage).unwrap_or_default();
            let get_count = |&member: &u16| scanner.positions[usize::from(member)][1];
            let is_minute = (number as usize).is_multiple_of(SAMPLES_PER_MINUTE);
            let sample = Sample {
                time_s: time.as_secs(),
                saved_count: scanner.saved_count,
                returning_received_counts: plan.returning_members.iter().map(get_count).collect(),
                finality_ms,
                cpu_cores: usage.compute_cores_since(&previous),
                usage,
                disk: is_minute.then(|| DiskUsage::measure(&session.devnet)),
            };
            if let Err(error) = writeln!(self.file, "{}", serde_json::json!(sample)) {
                tracing::warn!(%error, "cannot append a sample");
            }
            self.samples.push(sample);
            if is_minute {
                let minute = &self.samples[self.samples.len() - SAMPLES_PER_MINUTE..];
                tracing::info!("{}", format_samples(minute));
            }
        }
    }
}

/// Summarizes consecutive `samples`, of which there is at least one, in one line.
pub(super) fn format_samples(samples: &[Sample]) -> String {
    let Sample { time_s, saved_count, returning_received_counts, usage, disk, .. } =
        &samples[samples.len() - 1];
    let p99 = format_ms(samples.iter().map(|sample| sample.finality_ms.p99).fold(0.0, f64::max));
    let cores = samples.iter().map(|sample| sample.cpu_cores).sum::<f64>() / samples.len() as f64;
    let [median, largest, bench] =
        [usage.median_node_memory_bytes, usage.largest_node_memory_bytes, usage.bench_memory_bytes]
            .map(|byte_count| byte_count as f64 / 1e6);
    format!(
        "{time_s:>4} s: {saved_count} saved, worst p99 {p99}, {cores:.1} cores; node memory \
         {median:.1} MB median, {largest:.1} MB largest ({}); benchmark {bench:.0} MB; disk {}; \
         returning members received {returning_received_counts:?}",
        usage.largest_node.map(|node| node.to_string()).unwrap_or_default(),
        disk.map_or("not measured".to_owned(), |disk| disk.to_string())
    )
}

/// Reads each record of the history once.
struct Scanner {
    absent_members: Vec<u16>,
    /// By member: the numbers of observations and arrivals that were read.
    positions: Vec<[usize; 2]>,
    saved_count: u64,
}

impl Scanner {
    /// Returns the finality of the new arrivals. Locks the history for one member at a time, so
    /// that the clients are not delayed.
    fn scan_new_records(&mut self, session: &Session) -> Percentiles {
        let mut samples_us = Vec::new();
        for (position, payee) in self.positions.iter_mut().zip(0..) {
            let history = session.lock_history();
            let member = &history.members[usize::from(payee)];
            let observations = member.observations[position[0]..].iter();
            let events = observations.filter(|observation| observation.requested_ms == 0);
            self.saved_count +=
                events.filter(|observation| Status::is_saved(observation.status)).count() as u64;
            if !self.absent_members.contains(&payee) {
                for arrival in &member.arrivals[position[1]..] {
                    if let Origin::Workload(index) = arrival.origin
                        && !self.absent_members.contains(&arrival.payer)
                    {
                        let offset_us = session.workload.payments()[index as usize].offset_us;
                        samples_us.push(arrival.time_us.saturating_sub(offset_us));
                    }
                }
            }
            *position = [member.observations.len(), member.arrivals.len()];
        }
        Percentiles::new(&mut samples_us)
    }
}
