//! Measures how much CPU time this process can get, for the comparison with its siblings.
//!
//! It has a thread of its own, so that a long step of the core is no delay.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::{Duration, Instant};

use kupari_replication::CpuSample;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

use super::idle_cpu::parse_cpu_fields;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// No multiple of a scheduler tick, with which the timer would otherwise stay in phase.
const TIMER_INTERVAL: Duration = Duration::from_micros(47_300);

/// Starts a thread that sends one sample per [`SAMPLE_INTERVAL`] until the result is dropped.
pub(super) fn start_cpu_meter() -> io::Result<Receiver<CpuSample>> {
    let (sender, receiver) = channel();
    thread::Builder::new().name("cpu-meter".to_owned()).spawn(move || {
        let mut counters = Counters::read();
        while sender.send(measure_sample(&mut counters)).is_ok() {}
    })?;
    Ok(receiver)
}

/// Cumulative times.
struct Counters {
    time: Instant,
    used: Duration,
    /// Of the cores in this thread's affinity.
    idle: Option<Duration>,
    core_count: u16,
}

impl Counters {
    fn read() -> Self {
        let used = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        let cores = sched_getaffinity(None).unwrap_or_default();
        let (idle, core_count) = (read_idle_time(&cores), cores.count() as u16);
        Self { time: Instant::now(), used, idle, core_count }
    }
}

/// Measures from `counters` until an interval has passed, and updates them.
fn measure_sample(counters: &mut Counters) -> CpuSample {
    let (mut wakeup_time, mut wakeup_count) = (counters.time, 0);
    let (mut total_delay, mut max_delay) = (Duration::ZERO, Duration::ZERO);
    while wakeup_time - counters.time < SAMPLE_INTERVAL {
        thread::sleep(TIMER_INTERVAL);
        let previous_time = std::mem::replace(&mut wakeup_time, Instant::now());
        let delay = (wakeup_time - previous_time).saturating_sub(TIMER_INTERVAL);
        (total_delay, max_delay) = (total_delay + delay, max_delay.max(delay));
        wakeup_count += 1;
    }
    let start = std::mem::replace(counters, Counters::read());
    let elapsed = counters.time - start.time;
    let to_millicores = |time: Duration| (1_000.0 * time.div_duration_f64(elapsed)) as u32;
    let idle = counters.idle.zip(start.idle).and_then(|(end, start)| end.checked_sub(start));
    CpuSample {
        mean_delay_us: (total_delay / wakeup_count).as_micros().try_into().unwrap_or(u32::MAX),
        max_delay_ms: max_delay.as_millis().try_into().unwrap_or(u32::MAX),
        used_millicores: to_millicores(counters.used.saturating_sub(start.used)),
        idle_millicores: idle.map(to_millicores),
        core_count: counters.core_count,
    }
}

fn read_idle_time(cores: &CpuSet) -> Option<Duration> {
    let lines = BufReader::new(File::open("/proc/stat").ok()?).lines().map_while(Result::ok);
    let ticks = sum_idle_ticks(lines, cores)?;
    Some(Duration::from_millis(1_000 * ticks / rustix::param::clock_ticks_per_second()))
}

/// Returns the idle time of `cores` in the `lines` of `/proc/stat`, unless none of them has a line.
fn sum_idle_ticks(lines: impl Iterator<Item = String>, cores: &CpuSet) -> Option<u64> {
    let parse_idle_ticks = |line: String| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        Some(parse_cpu_fields(fields)?.idle)
    };
    let lines = lines.take_while(|line| line.starts_with("cpu"));
    lines.filter_map(parse_idle_ticks).reduce(u64::saturating_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_covers_only_the_cores_in_the_affinity() {
        let text = "cpu  0 0 0 111 222 0 0 0\ncpu0 0 0 0 1 2 0 0 9\ncpu1 0 0 0 10 20 0 0 9\n\
                    cpu2 0 0 0 100 200 0 0 9\nintr 5 5 5 5 5";
        let results = [&[0, 2][..], &[1], &[3]].map(|cores| {
            let mut set = CpuSet::new();
            cores.iter().for_each(|&core| set.set(core));
            sum_idle_ticks(text.lines().map(str::to_owned), &set)
        });
        assert_eq!(results, [Some(303), Some(30), None]);
    }
}
