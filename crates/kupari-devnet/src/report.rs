//! The figures of a benchmark run.

mod groups;

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use self::groups::GroupSamples;
pub use self::groups::{GroupReport, MemberGroup};
use crate::history::History;
use crate::outcome::Outcomes;
use crate::{NodeId, RecoveryTimes, RemoteReport, Verdict, check_history};

pub(crate) const WINDOW_US: u64 = 10_000_000;
/// An outage that begins this long after a payment was scheduled does not excuse its delay.
const LATE_US: u64 = 2_000_000;
/// The finality of a payment that is refused or never arrives.
const INFINITE_US: u64 = u64::MAX;

/// Percentiles of finality in milliseconds. JSON has no infinity, so [`f64::MAX`] stands for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub struct Percentiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub max: f64,
}

/// What the processes used while the load was offered.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Resources {
    /// The mean number of cores that the nodes and the ledger used.
    pub cpu_cores: f64,
    /// The mean number of cores that the benchmark itself used.
    pub bench_cpu_cores: f64,
    /// The peak of the summed resident memory of the nodes and the ledger. A shared page, such as
    /// one of the executable, counts once per process.
    pub peak_memory_bytes: u64,
    /// The largest peak resident memory of one node.
    pub peak_node_memory_bytes: u64,
    /// The median over nodes of their peak resident memory.
    pub median_node_memory_bytes: u64,
    /// The space allocated to all data directories after the run.
    pub disk_bytes: u64,
    /// The nodes that exited without a devnet command since `devnet up`.
    pub unexpected_exits: Vec<NodeId>,
}

/// The result of a run. `internals/benchmark.md` defines the fields.
#[derive(Clone, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the manual defines the fields")]
pub struct Report {
    pub submitted_count: u64,
    pub saved_count: u64,
    pub refused_count: u64,
    pub unfinished_count: u64,
    pub unfunded_count: u64,
    pub violation_count: u64,
    pub saved_per_second: f64,
    pub finality_ms: Percentiles,
    pub worst_window_p99_ms: f64,
    pub worst_payer_p99_ms: f64,
    pub worst_payer: usize,
    pub worst_payer_window_p99_ms: f64,
    pub window_p99_ms: Vec<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<GroupReport>,
    pub offline_count: u64,
    pub offline_unfinished_count: u64,
    pub offline_finality_ms: Percentiles,
    #[serde(flatten)]
    pub resources: Resources,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recovery: Option<RecoveryTimes>,
    #[serde(flatten)]
    pub remote: Option<RemoteReport>,
    pub is_settlement_checked: bool,
    pub violations: Verdict,
}

impl Report {
    /// Checks `history` and computes its statistics.
    pub fn new(history: &History, resources: Resources) -> Self {
        Self::with_groups(history, resources, &[])
    }

    /// Like [`Report::new`], and also computes the finality of each of `groups`.
    pub fn with_groups(history: &History, resources: Resources, groups: &[MemberGroup]) -> Self {
        let payments = history.workload.payments();
        let mut report =
            Self { submitted_count: payments.len() as u64, resources, ..Self::default() };
        report.set_verdict(check_history(history), history.is_settled);
        let duration_us = history.workload.get_duration().as_micros() as u64;
        // A last window of less than a second joins the one before it.
        let window_count = duration_us.saturating_sub(1_000_000) / WINDOW_US + 1;
        let mut windows = vec![Vec::new(); window_count as usize];
        let mut payers = vec![Vec::new(); history.members.len()];
        let mut group_samples = GroupSamples::new(groups, history.members.len());
        let (mut offline, mut end_us) = (Vec::new(), duration_us.max(1));
        let outcomes = Outcomes::new(history);
        let mut payer_windows = std::collections::BTreeMap::<_, Vec<_>>::new();
        for (index, (payment, outcome)) in payments.iter().zip(&outcomes.payments).enumerate() {
            match outcome.arrival_us {
                Some(_) => report.saved_count += 1,
                None if outcome.is_failed() => report.refused_count += 1,
                None => report.unfinished_count += 1,
            }
            if outcomes.is_unfunded(index) {
                report.unfunded_count += 1;
                continue;
            }
            let time_us = outcome.arrival_us.unwrap_or(INFINITE_US);
            let parties =
                [payment.payer, payment.payee].map(|party| &history.members[usize::from(party)]);
            let outages = parties.iter().flat_map(|member| &member.outages);
            if let Some(return_us) = find_return(outages, payment.offset_us..time_us) {
                report.offline_count += 1;
                report.offline_unfinished_count += u64::from(outcome.arrival_us.is_none());
                if return_us != u64::MAX {
                    offline.push(measure_finality(return_us, outcome.arrival_us));
                }
            } else {
                let finality_us = measure_finality(payment.offset_us, outcome.arrival_us);
                let window = (payment.offset_us / WINDOW_US).min(window_count - 1);
                windows[window as usize].push(finality_us);
                payers[usize::from(payment.payer)].push(finality_us);
                payer_windows.entry((payment.payer, window)).or_default().push(finality_us);
                group_samples.add_payment(payment.payer, payment.payee, finality_us);
            }
            end_us = end_us.max(outcome.arrival_us.unwrap_or(0));
        }
        report.saved_per_second = (report.saved_count as f64 * 1e7 / end_us as f64).round() / 10.0;
        report.offline_finality_ms = Percentiles::new(&mut offline);
        report.window_p99_ms =
            windows.iter_mut().map(|window| Percentiles::new(window).p99).collect();
        report.worst_window_p99_ms = report.window_p99_ms.iter().copied().fold(0.0, f64::max);
        let payer_p99s = payers.into_iter().map(|mut it| Percentiles::new(&mut it).p99).enumerate();
        (report.worst_payer, report.worst_payer_p99_ms) =
            payer_p99s.max_by(|left, right| left.1.total_cmp(&right.1)).unwrap_or_default();
        let window_p99s = payer_windows.values_mut().map(|window| Percentiles::new(window).p99);
        report.worst_payer_window_p99_ms = window_p99s.fold(0.0, f64::max);
        report.finality_ms = Percentiles::new(&mut windows.concat());
        report.groups = group_samples.into_reports();
        report
    }

    pub(crate) fn set_verdict(&mut self, verdict: Verdict, is_settlement_checked: bool) {
        self.violation_count = verdict.values().map(|violations| violations.count).sum();
        (self.violations, self.is_settlement_checked) = (verdict, is_settlement_checked);
    }
}

/// Returns the end of the last of `outages` that overlaps a payment's `lifetime`, unless the
/// payment was late before the first of them began.
fn find_return<'a>(
    outages: impl Iterator<Item = &'a Range<u64>>,
    lifetime: Range<u64>,
) -> Option<u64> {
    let overlaps =
        outages.filter(|outage| outage.start < lifetime.end && lifetime.start < outage.end);
    let span = overlaps
        .cloned()
        .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))?;
    (span.start < lifetime.start + LATE_US).then_some(span.end)
}

pub(crate) fn measure_finality(start_us: u64, arrival_us: Option<u64>) -> u64 {
    arrival_us.map_or(INFINITE_US, |time_us| time_us.saturating_sub(start_us))
}

impl Percentiles {
    /// Computes exact nearest-rank percentiles, which are 0 without samples.
    pub(crate) fn new(samples_us: &mut [u64]) -> Self {
        samples_us.sort_unstable();
        let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| {
            let rank = (samples_us.len() * percent).div_ceil(100);
            match rank.checked_sub(1).map_or(0, |index| samples_us[index]) {
                INFINITE_US => f64::MAX,
                sample_us => sample_us as f64 / 1e3,
            }
        });
        Self { p50, p90, p99, max }
    }
}

pub(crate) fn format_ms(value: f64) -> String {
    if value == f64::MAX { "infinite".to_owned() } else { format!("{value:.0} ms") }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p90, p99, max] = [self.p50, self.p90, self.p99, self.max].map(format_ms);
        write!(formatter, "p50 {p50}, p90 {p90}, p99 {p99}, max {max}")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { submitted_count, saved_count, refused_count, unfinished_count, .. } = self;
        let mut write_row = |name: &str, text: String| writeln!(formatter, "{name:<12}{text}");
        write_row(
            "payments",
            format!(
                "{submitted_count} submitted, {saved_count} saved, {refused_count} refused, \
             {unfinished_count} unfinished ({} unfunded)",
                self.unfunded_count
            ),
        )?;
        write_row("throughput", format!("{:.0} saved/s", self.saved_per_second))?;
        write_row("finality", self.finality_ms.to_string())?;
        let [window, payer, both] =
            [self.worst_window_p99_ms, self.worst_payer_p99_ms, self.worst_payer_window_p99_ms]
                .map(format_ms);
        write_row(
            "worst p99",
            format!(
                "{window} in a 10 s window, {payer} for payer {}, {both} for a payer in a window",
                self.worst_payer
            ),
        )?;
        self.groups.iter().try_for_each(|group| write_row("group", group.to_string()))?;
        if self.offline_count > 0 {
            write_row(
                "offline",
                format!(
                    "{} payments, {} unfinished; from the return: {}",
                    self.offline_count, self.offline_unfinished_count, self.offline_finality_ms
                ),
            )?;
        }
        if let Some(recovery) = &self.recovery {
            write_row("recovery", recovery.to_string())?;
        }
        if let Some(remote) = &self.remote {
            write_row("workers", remote.to_string())?;
        }
        let Resources { cpu_cores, bench_cpu_cores, .. } = self.resources;
        write_row(
            "cpu",
            format!("{cpu_cores:.1} cores, and {bench_cpu_cores:.1} for the benchmark"),
        )?;
        let [total, median, largest, disk] = [
            self.resources.peak_memory_bytes,
            self.resources.median_node_memory_bytes,
            self.resources.peak_node_memory_bytes,
            self.resources.disk_bytes,
        ]
        .map(|byte_count| byte_count / 1_000_000);
        write_row(
            "memory",
            format!("{total} MB; per node {median} MB median, {largest} MB largest"),
        )?;
        write_row("disk", format!("{disk} MB"))?;
        for node in &self.resources.unexpected_exits {
            write_row("warning", format!("node {node} exited without a devnet command"))?;
        }
        let scope = if self.is_settlement_checked { "including" } else { "not including" };
        write_row("violations", format!("{}, {scope} settlement", self.violation_count))?;
        for (kind, violations) in &self.violations {
            writeln!(formatter, "  {kind:?}: {}", violations.count)?;
            violations
                .examples
                .iter()
                .try_for_each(|example| writeln!(formatter, "    {example}"))?;
        }
        Ok(())
    }
}
