//! Measures how much CPU time the machine has to spare for a turn as aggregator.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader};

const SAMPLE_INTERVAL_MS: u64 = 1_000;
/// The number of intervals that one result covers.
const INTERVAL_COUNT: usize = 2;

/// The cumulative times of all cores, in clock ticks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct CpuTimes {
    pub idle: u64,
    /// It includes the time that a hypervisor has stolen.
    total: u64,
}

/// Parses the first line of `/proc/stat`.
fn parse_cpu_times(line: &str) -> Option<CpuTimes> {
    parse_cpu_fields(line.strip_prefix("cpu ")?)
}

/// Parses the times in a line of `/proc/stat`: user, nice, system, idle, iowait, irq, softirq and steal.
pub(super) fn parse_cpu_fields(fields: &str) -> Option<CpuTimes> {
    let fields = fields.split_whitespace().take(8);
    let ticks: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    Some(CpuTimes { idle: ticks.get(3..5)?.iter().sum(), total: ticks.iter().sum() })
}

fn read_cpu_times() -> Option<CpuTimes> {
    let file = File::open("/proc/stat").ok()?;
    parse_cpu_times(&BufReader::new(file).lines().next()?.ok()?)
}

#[derive(Default)]
pub(super) struct IdleCpuMeter {
    /// Oldest first.
    samples: VecDeque<CpuTimes>,
    next_sample_ms: u64,
}

impl IdleCpuMeter {
    /// Returns a result once per interval, unless the system does not publish its CPU times.
    pub fn poll_idle_percent(&mut self, now_ms: u64) -> Option<u8> {
        if now_ms < self.next_sample_ms {
            return None;
        }
        self.next_sample_ms = now_ms + SAMPLE_INTERVAL_MS;
        self.add_sample(read_cpu_times()?)
    }

    fn add_sample(&mut self, latest: CpuTimes) -> Option<u8> {
        self.samples.push_back(latest);
        let is_complete = self.samples.len() > INTERVAL_COUNT;
        let oldest = self.samples.pop_front_if(|_| is_complete)?;
        let idle = latest.idle.checked_sub(oldest.idle)?;
        let percent = (100 * idle).checked_div(latest.total.checked_sub(oldest.total)?)?;
        Some(percent.min(100) as u8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_not_idle_and_waiting_for_a_disk_is() {
        let mut meter = IdleCpuMeter::default();
        let lines = [
            "cpu  0 0 0 0 0 0 0 0 0 0",
            "cpu  10 0 10 30 10 0 0 40 7 0",
            "cpu  20 0 20 60 20 0 0 80 9 0",
            "cpu  20 0 20 160 20 0 0 80 9 0",
        ];
        let results = lines.map(|line| meter.add_sample(parse_cpu_times(line).unwrap()));
        assert_eq!(results, [None, None, Some(40), Some(70)]);
        assert_eq!(
            ["cpu  1 2 3", "cpu0 1 2 3 4 5", "cpu  1 x 3 4 5"].map(parse_cpu_times),
            [None; 3]
        );
    }
}
