//! Finds a node that gets far less CPU time than a sibling, or whose process keeps stalling.
//!
//! Each node measures itself once per second, and sends the result to its siblings. On an overloaded
//! machine a leader's delays exceed a follower's, so the better node must be healthy in absolute terms
//! too. Nodes that share such a machine therefore keep their roles.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Time;
use kupari_types::ledger::ReplicaId;

use super::{Replica, Sibling};

/// The number of samples that a comparison uses.
pub(super) const SAMPLE_COUNT: usize = 5;
/// A node is starved only if this many of its samples show it.
const STARVED_SAMPLE_COUNT: usize = 3;
/// A node whose latest sample is older may be stalled.
const MAX_SAMPLE_AGE_MS: u64 = 2_000;
/// The least mean delay of a starved node. A busy machine that keeps up has about 1 ms.
const STARVED_DELAY_US: u64 = 5_000;
/// The mean delay of a starved node is at least this many times the sibling's.
const DELAY_FACTOR: u64 = 4;
/// Numbers of samples, each with the greatest mean CPU time that is available on a saturated machine.
/// Higher limits cause handovers that cost more than they save. See `journal/decisions/starved-nodes.md`.
const SATURATION_LIMITS: [(usize, u64); 2] = [(STARVED_SAMPLE_COUNT, 200), (SAMPLE_COUNT, 300)];
/// The least CPU time that the sibling of a node on such a machine has in addition.
const MIN_GAIN_MILLICORES: u64 = 400;
/// A process that is blocked for most of a sample uses less CPU time than this.
const BLOCKED_MILLICORES: u32 = 300;
/// The least idle time of a machine with spare CPU time.
const SPARE_MILLICORES: u32 = 500;
/// The least idle time per core of a machine with spare CPU time.
const SPARE_MILLICORES_PER_CORE: u32 = 200;
/// The greatest mean delay of a reliable node without spare CPU time.
const MAX_RELIABLE_DELAY_US: u64 = 2_000;
/// The least delay that counts as a stall.
const MIN_STALL_MS: u32 = 250;
/// A shorter stall causes no exclusion by itself, because the follower still answers within the election timeout.
const MIN_LONG_STALL_MS: u32 = 750;
/// For how long after a stall a node counts as unreliable.
const STALL_MEMORY_MS: u64 = 30_000;
/// For how long a node that has handed over relieves no starved sibling. It doubles each time.
const MIN_COOLDOWN_MS: u64 = 30_000;
const MAX_COOLDOWN_MS: u64 = 960_000;
/// For how long a pair's node must run without a severe stall after its second exclusion. It doubles with each further one.
const MIN_PROBATION_MS: u64 = 4_000;
const MAX_PROBATION_MS: u64 = 32_000;
/// The exclusions of a node are forgotten after this long without a severe stall.
const EXCLUSION_MEMORY_MS: u64 = 120_000;

/// What a process has measured during one second or, after a stall, during a longer time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CpuSample {
    /// The mean lateness of a thread that only waits for a timer. It includes the time that a
    /// hypervisor steals or a CPU quota withholds.
    pub mean_delay_us: u32,
    /// The greatest lateness of that thread.
    pub max_delay_ms: u32,
    /// The CPU time that the process has used, in milliseconds per second.
    pub used_millicores: u32,
    /// The idle time of the cores that it may use, in the same unit, if the system publishes that.
    pub idle_millicores: Option<u32>,
    /// The number of those cores.
    pub core_count: u16,
}

impl CpuSample {
    fn has_spare_cpu(&self) -> bool {
        let min_millicores = SPARE_MILLICORES_PER_CORE * u32::from(self.core_count);
        self.idle_millicores >= Some(min_millicores.max(SPARE_MILLICORES))
    }

    fn has_stall(&self) -> bool {
        self.max_delay_ms >= MIN_STALL_MS
    }
}

/// What a node tells its siblings after each [`CpuSample`].
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct CpuReport {
    sample: CpuSample,
    /// The sender has lately handed over for lack of CPU time.
    is_in_cooldown: bool,
}

/// The latest reports of one process.
#[derive(Debug, Default)]
pub(super) struct CpuHistory {
    /// Newest first.
    samples: VecDeque<CpuSample>,
    is_in_cooldown: bool,
    reported_ms: u64,
    stalled_ms: Option<u64>,
    /// The time of the latest stall that can cause an exclusion: a long one, or one of many.
    severe_stall_ms: Option<u64>,
    /// How often this node has begun to write without that process.
    exclusion_count: u32,
}

impl CpuHistory {
    fn add_report(&mut self, report: CpuReport, now_ms: u64) {
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(report.sample);
        (self.is_in_cooldown, self.reported_ms) = (report.is_in_cooldown, now_ms);
        if report.sample.has_stall() {
            self.stalled_ms = Some(now_ms);
        }
        if report.sample.max_delay_ms >= MIN_LONG_STALL_MS
            || report.sample.has_stall() && self.is_stalling()
        {
            self.severe_stall_ms = Some(now_ms);
        } else if !self.has_severe_stall_within(EXCLUSION_MEMORY_MS, now_ms) {
            self.exclusion_count = 0;
        }
    }

    pub fn count_exclusion(&mut self) {
        self.exclusion_count += 1;
    }

    fn has_stalled_within(&self, duration_ms: u64, now_ms: u64) -> bool {
        self.stalled_ms.is_some_and(|stalled_ms| now_ms - stalled_ms < duration_ms)
    }

    fn has_severe_stall_within(&self, duration_ms: u64, now_ms: u64) -> bool {
        self.severe_stall_ms.is_some_and(|stall_ms| now_ms - stall_ms < duration_ms)
    }

    fn is_current(&self, now_ms: u64) -> bool {
        !self.samples.is_empty() && now_ms - self.reported_ms <= MAX_SAMPLE_AGE_MS
    }

    fn get_mean_delay_us(&self) -> u64 {
        let delays_us = self.samples.iter().map(|sample| u64::from(sample.mean_delay_us));
        delays_us.sum::<u64>() / self.samples.len().max(1) as u64
    }

    /// Returns the mean of the used and the idle CPU time in the latest `sample_count` samples.
    pub fn get_available_millicores(&self, sample_count: usize) -> Option<u64> {
        let samples = self.samples.iter().take(sample_count);
        let get_millicores = |sample: &CpuSample| {
            Some(u64::from(sample.idle_millicores?) + u64::from(sample.used_millicores))
        };
        Some(samples.map(get_millicores).sum::<Option<u64>>()? / sample_count as u64)
    }

    fn has_spare_cpu(&self, now_ms: u64) -> bool {
        self.is_current(now_ms) && self.samples.iter().all(CpuSample::has_spare_cpu)
    }

    /// Returns whether this process would probably not stall in any role.
    fn is_reliable(&self, now_ms: u64) -> bool {
        self.is_current(now_ms)
            && !self.has_stalled_within(STALL_MEMORY_MS, now_ms)
            && (self.has_spare_cpu(now_ms) || self.get_mean_delay_us() <= MAX_RELIABLE_DELAY_US)
    }

    fn is_stalling(&self) -> bool {
        self.samples.iter().filter(|sample| sample.has_stall()).count() >= STARVED_SAMPLE_COUNT
    }

    /// Returns whether this process has had far less CPU time than `other`, which could take its work.
    /// It compares the better samples of the one with all samples of the other, so a load that
    /// both nodes see does not count, even in the second in which only one has reported it.
    fn is_starved(&self, other: &Self, now_ms: u64) -> bool {
        if other.is_in_cooldown || self.samples.len().min(other.samples.len()) < SAMPLE_COUNT {
            return false;
        }
        let other_delay_us = other.get_mean_delay_us();
        let threshold_us = STARVED_DELAY_US.max(DELAY_FACTOR * other_delay_us);
        let delayed = self.samples.iter().filter(|it| u64::from(it.mean_delay_us) >= threshold_us);
        let is_delayed = delayed.count() >= STARVED_SAMPLE_COUNT;

        // The scheduler prefers a thread that mostly sleeps, so the delay hides a long run queue.
        let other_millicores = other.get_available_millicores(SAMPLE_COUNT);
        let is_saturated =
            !self.samples.iter().take(STARVED_SAMPLE_COUNT).any(CpuSample::has_spare_cpu)
                && SATURATION_LIMITS.iter().any(|&(sample_count, max_millicores)| {
                    self.get_available_millicores(sample_count).is_some_and(|own| {
                        own <= max_millicores && other_millicores >= Some(own + MIN_GAIN_MILLICORES)
                    })
                });
        self.is_stalling() && other.is_reliable(now_ms)
            || other.has_spare_cpu(now_ms)
                && (is_delayed || is_saturated && other_delay_us < STARVED_DELAY_US)
    }
}

/// This node's own measurements, and its handovers for lack of CPU time.
#[derive(Debug, Default)]
pub(super) struct Starvation {
    history: CpuHistory,
    /// The longest gap between two steps since the latest sample, among those that were late.
    late_step_ms: u64,
    /// The number of consecutive samples after which this node was starved.
    starved_count: u64,
    cooldown_ms: u64,
    cooldown_end_ms: u64,
}

impl Starvation {
    pub fn record_late_step(&mut self, gap_ms: u64) {
        self.late_step_ms = self.late_step_ms.max(gap_ms);
    }

    pub fn start_cooldown(&mut self, now_ms: u64) {
        let is_repeated = now_ms < self.cooldown_end_ms + MAX_COOLDOWN_MS;
        let doubled_ms = if is_repeated { 2 * self.cooldown_ms } else { 0 };
        self.cooldown_ms = doubled_ms.clamp(MIN_COOLDOWN_MS, MAX_COOLDOWN_MS);
        self.cooldown_end_ms = now_ms + self.cooldown_ms;
    }
}

impl Replica {
    /// Handles this process's latest `sample`. Returns the report that the caller should send to each
    /// sibling. Without samples or reports, no node counts as starved or stalling.
    pub fn handle_cpu_sample(&mut self, now: Time, mut sample: CpuSample) -> CpuReport {
        self.update_clocks(now);
        let (now_ms, own) = (self.clock.get_ms(), &mut self.starvation);
        // A late step of a process that neither computed nor lacked a core was blocked, as by its disk.
        let late_step_ms = u32::try_from(std::mem::take(&mut own.late_step_ms)).unwrap_or(u32::MAX);
        if sample.has_spare_cpu() && sample.used_millicores < BLOCKED_MILLICORES {
            sample.max_delay_ms = sample.max_delay_ms.max(late_step_ms);
        }
        let report = CpuReport { sample, is_in_cooldown: now_ms < own.cooldown_end_ms };
        own.history.add_report(report, now_ms);
        let is_starved = (self.siblings.values())
            .any(|sibling| own.history.is_starved(&sibling.cpu_history, now_ms));
        own.starved_count = if is_starved { own.starved_count + 1 } else { 0 };
        self.compare_cpu_histories();
        report
    }

    /// Handles the result of [`handle_cpu_sample`](Self::handle_cpu_sample) on the node `from`.
    pub fn handle_cpu_report(&mut self, now: Time, from: ReplicaId, report: CpuReport) {
        self.update_clocks(now);
        if let Some(sibling) = self.siblings.get_mut(&from) {
            sibling.cpu_history.add_report(report, self.clock.get_ms());
            self.compare_cpu_histories();
        }
    }

    fn compare_cpu_histories(&mut self) {
        let (now_ms, own) = (self.clock.get_ms(), &self.starvation);
        // The leaders on one machine leave at different times, so that each sees the effect of the earlier ones.
        let is_due = own.history.is_stalling() || own.starved_count > self.boot_id % 3;
        for Sibling { comparison, cpu_history, .. } in self.siblings.values_mut() {
            comparison.set_starvation(
                is_due && own.history.is_starved(cpu_history, now_ms),
                cpu_history.is_starved(&own.history, now_ms),
            );
        }
    }

    /// Returns whether the late messages of `replica` are explained by stalls that no other node has.
    pub(super) fn is_only_stalled_node(&self, replica: ReplicaId) -> bool {
        let now_ms = self.clock.get_ms();
        self.starvation.history.is_reliable(now_ms)
            && self.siblings.iter().all(|(&other, sibling)| {
                sibling.cpu_history.has_stalled_within(STALL_MEMORY_MS, now_ms)
                    == (other == replica)
            })
    }

    /// Returns whether this node's machine is clearly not overloaded.
    pub(super) fn has_spare_cpu(&self) -> bool {
        let (now_ms, history) = (self.clock.get_ms(), &self.starvation.history);
        history.is_reliable(now_ms) && history.has_spare_cpu(now_ms)
    }

    /// Returns whether a pair's writes should not wait for `sibling`, which stalls in most seconds.
    pub(super) fn is_sibling_stalling(&self, sibling: &Sibling) -> bool {
        self.starvation.history.is_reliable(self.clock.get_ms())
            && sibling.cpu_history.is_stalling()
    }

    /// Returns whether a pair's `sibling` must run for longer without a severe stall before it joins.
    pub(super) fn is_on_probation(&self, sibling: &Sibling) -> bool {
        let (now_ms, history) = (self.clock.get_ms(), &sibling.cpu_history);
        let probation_ms = (history.exclusion_count.checked_sub(2))
            .map(|exponent| (MIN_PROBATION_MS << exponent.min(16)).min(MAX_PROBATION_MS));
        self.is_sibling_stalling(sibling)
            || self.starvation.history.is_reliable(now_ms)
                && history.severe_stall_ms.is_some()
                && probation_ms.is_some_and(|probation_ms| {
                    !history.is_current(now_ms)
                        || history.has_severe_stall_within(probation_ms, now_ms)
                })
    }
}
