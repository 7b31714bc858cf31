//! The figures of a soak test.

use std::fmt;
use std::path::Path;

use kupari_files::write_json;
use serde::Serialize;

use super::Plan;
use super::progress::{SAMPLES_PER_MINUTE, Sample, format_samples};
use super::survivor::{Checkpoint, SurvivorReport};
use crate::disk_usage::DiskUsage;
use crate::history::History;
use crate::outcome::Outcomes;
use crate::report::{WINDOW_US, format_ms, measure_finality};
use crate::{Devnet, Percentiles, RecoveryTimes, Report};

const WINDOWS_PER_PERIOD: usize = 30;

/// A checkpoint during the load.
#[derive(Clone, Debug, Serialize)]
pub struct AutomaticCheckpoint {
    pub time_s: u64,
    #[serde(flatten)]
    pub checkpoint: Checkpoint,
}

/// The result of a soak test, as far as it has come. `internals/benchmark.md` defines the fields.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the manual defines the fields")]
pub struct SoakReport {
    pub plan: Plan,
    pub bench: Report,
    pub saved_count: usize,
    pub exact_balance_count: usize,
    pub finality_ms: Percentiles,
    pub window_finality_ms: Vec<Percentiles>,
    pub period_finality_ms: Vec<Percentiles>,
    pub automatic_checkpoints: Vec<AutomaticCheckpoint>,
    pub returns: Vec<RecoveryTimes>,
    pub survivor: Option<SurvivorReport>,
    pub disk: DiskUsage,
    pub samples: Vec<Sample>,
}

impl SoakReport {
    pub(super) fn new(
        devnet: &Devnet,
        plan: Plan,
        bench: Report,
        history: &History,
        samples: Vec<Sample>,
        automatic_checkpoints: Vec<AutomaticCheckpoint>,
    ) -> Self {
        let outcomes = Outcomes::new(history);
        let absent_members = plan.list_absent_members();
        let mut windows = vec![Vec::new(); bench.window_p99_ms.len()];
        for (payment, outcome) in history.workload.payments().iter().zip(&outcomes.payments) {
            if ![payment.payer, payment.payee].iter().any(|party| absent_members.contains(party)) {
                let index = ((payment.offset_us / WINDOW_US) as usize).min(windows.len() - 1);
                windows[index].push(measure_finality(payment.offset_us, outcome.arrival_us));
            }
        }
        let balances =
            (0..history.members.len()).filter_map(|member| outcomes.get_expected_balance(member));
        let periods = windows.chunks(WINDOWS_PER_PERIOD);
        Self {
            saved_count: outcomes.payments.iter().filter(|outcome| outcome.is_saved()).count(),
            exact_balance_count: balances.filter(|range| range.start() == range.end()).count(),
            finality_ms: Percentiles::new(&mut windows.concat()),
            period_finality_ms: periods
                .map(|period| Percentiles::new(&mut period.concat()))
                .collect(),
            window_finality_ms: windows.iter_mut().map(|window| Percentiles::new(window)).collect(),
            returns: Vec::new(),
            survivor: None,
            disk: DiskUsage::measure(devnet),
            plan,
            bench,
            samples,
            automatic_checkpoints,
        }
    }

    /// Replaces `report.json` and `report.txt` in `directory`.
    pub(super) fn save(&self, directory: &Path) -> anyhow::Result<()> {
        write_json(&directory.join("report.json"), self)?;
        Ok(std::fs::write(directory.join("report.txt"), self.to_string())?)
    }
}

impl fmt::Display for SoakReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Resources by minute")?;
        for minute in self.samples.chunks(SAMPLES_PER_MINUTE) {
            writeln!(formatter, "{}", format_samples(minute))?;
        }
        writeln!(formatter, "\nFinality between members that are never absent")?;
        let periods = self.window_finality_ms.chunks(WINDOWS_PER_PERIOD);
        for ((windows, period), index) in periods.zip(&self.period_finality_ms).zip(0..) {
            let worst = format_ms(windows.iter().map(|window| window.p99).fold(0.0, f64::max));
            writeln!(formatter, "from {:>2} min {period}; worst window's p99 {worst}", 5 * index)?;
        }
        writeln!(formatter, "whole run   {}", self.finality_ms)?;
        for AutomaticCheckpoint { time_s, checkpoint } in &self.automatic_checkpoints {
            // From the window in which the sender's turn began to the one after the block.
            let windows =
                self.window_finality_ms.iter().skip((*time_s as usize / 10).saturating_sub(3));
            let p99s: Vec<_> = windows.take(5).map(|window| format_ms(window.p99)).collect();
            writeln!(formatter, "at {time_s} s, {checkpoint}; windows' p99 {}", p99s.join(", "))?;
        }
        writeln!(formatter, "\nAll members\n{}", self.bench)?;
        writeln!(formatter, "roles       {}", self.plan)?;
        writeln!(formatter, "saved       {}, including those to offline payees", self.saved_count)?;
        writeln!(formatter, "disk        {}", self.disk)?;
        for times in &self.returns {
            writeln!(formatter, "return      {times}")?;
        }
        self.survivor.iter().try_for_each(|survivor| survivor.fmt(formatter))?;
        if self.bench.is_settlement_checked && self.bench.violation_count == 0 {
            let count = self.exact_balance_count;
            writeln!(
                formatter,
                "balances    the ledger equals the clients' sums for {count} members"
            )?;
        }
        Ok(())
    }
}
