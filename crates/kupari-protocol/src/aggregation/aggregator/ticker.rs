//! When an aggregator sends its next bundle.

use std::collections::BTreeMap;

use kupari_types::AccountId;

use crate::aggregation::ranking::Ranking;
use crate::chain::pacemaker::ticks::TickReport;
use crate::chain::pacemaker::{BUSY_PAYER_COUNT, PLAN_LIFETIME_MS, Pacemaker, TICKING_PAYER_COUNT};
use crate::step::Step;

/// How soon batches that could not be bundled are tried again at first. The delay doubles up to a quarter of a timeout.
const MIN_RETRY_DELAY_MS: u64 = 5;
/// The time between a payer's reports while bundles show that the aggregator works.
const REPORT_INTERVAL_MS: u64 = 2_000;
/// The same for a payer that misses its ticks. If all do, the aggregator is overloaded, and each report adds to that.
const MISSED_REPORT_INTERVAL_MS: u64 = 500;
/// A successor spreads its first reports over this time.
const INHERITED_PHASE_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Ticker {
    /// Set while batches wait.
    tick_ms: Option<u64>,
    /// The time and the number of payers of the latest bundle.
    previous: Option<(u64, usize)>,
    /// Payers extrapolate it, so it changes rarely.
    interval_ms: u64,
    interval_changed_ms: u64,
    /// Nonzero while the waiting batches have been found not ready.
    retry_delay_ms: u64,
    last_arrival_ms: u64,
    /// No tick precedes this, because its bundle would compete with another for shared cores.
    earliest_ms: u64,
    /// When the first of the waiting batches arrived.
    waiting_since_ms: u64,
    /// Fixed once batches wait for the rest of their wave, so that other aggregators' certificates
    /// cannot keep postponing the bundle.
    wave_deadline_ms: Option<u64>,
    /// The payers that were waiting when that was fixed. They have missed the previous bundle.
    early_payer_count: usize,
    /// By payer: when it was last told the phase of the current interval.
    reported_ms: BTreeMap<AccountId, u64>,
    /// When the ticks began to continue those of another aggregator, unless the interval has changed since.
    inherited_ms: Option<u64>,
    /// Whether `tick_ms` follows from a wave, and so is void once the waves end.
    is_wave_tick: bool,
}

impl Ticker {
    pub fn cancel_tick(&mut self) {
        (self.tick_ms, self.retry_delay_ms, self.wave_deadline_ms) = (None, 0, None);
    }

    /// Sets the time of the tick for the waiting batches. `is_idle` says that no round is in flight.
    pub fn schedule_tick(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        ranking: &Ranking,
        is_idle: bool,
        has_new_batch: bool,
        count_payers: impl FnOnce() -> usize,
    ) {
        let now_ms = step.now_ms();
        if has_new_batch && self.retry_delay_ms > 0 {
            self.cancel_tick();
        }
        if self.tick_ms.is_none() {
            self.waiting_since_ms = now_ms;
        }
        if has_new_batch {
            self.last_arrival_ms = now_ms;
        }
        if let Some(wave) = pacemaker.get_wave(now_ms)
            && self.retry_delay_ms == 0
            && ranking.select_aggregator(step) == step.member
        {
            self.update_interval(now_ms, pacemaker);
            self.earliest_ms = 0;
            let previous_ms = self.previous.map_or(0, |(previous_ms, _)| previous_ms);
            self.tick_ms = Some(if is_idle {
                let payer_count = count_payers();
                let deadline_ms = *self.wave_deadline_ms.get_or_insert_with(|| {
                    self.early_payer_count = payer_count;
                    wave.get_deadline_ms()
                });
                let launch_ms = wave.get_launch_time_ms(
                    payer_count,
                    self.early_payer_count,
                    self.last_arrival_ms,
                );
                launch_ms.min(deadline_ms).max(previous_ms + pacemaker.get_idle_interval_ms())
            } else {
                previous_ms + pacemaker.get_timeout_ms()
            });
            self.is_wave_tick = true;
            return;
        }
        if std::mem::take(&mut self.is_wave_tick) || self.tick_ms.is_none() {
            self.wave_deadline_ms = None;
            // Payers that are leaving would take a new interval with them.
            if !self.is_bundling(now_ms) || ranking.find_own_resignation(step).is_none() {
                self.update_interval(now_ms, pacemaker);
            }
            self.tick_ms = Some(self.find_tick_ms(step, pacemaker, ranking));
        }
        let overlap_delay_ms = if is_idle { 0 } else { pacemaker.get_overlap_delay_ms() };
        let previous = self.previous.filter(|_| overlap_delay_ms > 0);
        self.earliest_ms = previous.map_or(0, |(previous_ms, _)| previous_ms + overlap_delay_ms);
        if let Some(wave) = pacemaker.get_shared_wave(now_ms)
            && self.retry_delay_ms == 0
            && ranking.is_likely_primary(step, step.member)
        {
            // The next aggregator gets batches before it has applied the certificate that starts its turn. The previous
            // one keeps a few late batches, which their payers have moved to the next.
            let previous =
                self.previous.filter(|&(_, payer_count)| 4 * count_payers() < payer_count);
            let leftover_ms = previous.map_or(0, |(time_ms, _)| time_ms + 2 * wave.get_cycle_ms());
            let certificate_ms = self.waiting_since_ms + wave.get_cycle_ms() / 2;
            self.earliest_ms = self.earliest_ms.max(leftover_ms).max(certificate_ms);
        }
        if let Some((previous_ms, payer_count)) = self.previous
            && is_idle
            && payer_count < TICKING_PAYER_COUNT
            && self.retry_delay_ms == 0
            && !pacemaker.is_ticking(now_ms)
            && ranking.select_aggregator(step) == step.member
        {
            self.tick_ms =
                self.tick_ms.min(Some(now_ms.max(previous_ms + pacemaker.get_idle_interval_ms())));
        }
    }

    fn find_tick_ms(&mut self, step: &Step, pacemaker: &Pacemaker, ranking: &Ranking) -> u64 {
        let now_ms = step.now_ms();
        let is_selected = ranking.select_aggregator(step) == step.member;
        // Anybody can submit to any member, and each bundle costs all members.
        if !is_selected && !ranking.is_expected(step, step.member) {
            return now_ms + pacemaker.get_timeout_ms();
        }
        let next_ms = self.previous.map(|(previous_ms, _)| previous_ms + self.interval_ms);
        match next_ms.filter(|&next_ms| now_ms <= next_ms) {
            Some(next_ms) => next_ms,
            None if is_selected && !pacemaker.is_ticking(now_ms) => now_ms,
            // Payers keep their phase when the turn changes.
            None if pacemaker.is_ticking(now_ms)
                && ranking.is_likely_primary(step, step.member) =>
            {
                if !self.is_bundling(now_ms) {
                    self.inherited_ms = Some(now_ms);
                }
                pacemaker.find_next_tick_ms(now_ms, self.interval_ms)
            }
            None => now_ms + pacemaker.get_gathering_delay_ms(),
        }
    }

    fn is_bundling(&self, now_ms: u64) -> bool {
        self.previous.is_some_and(|(time_ms, _)| now_ms < time_ms + 2 * self.interval_ms)
    }

    /// Returns whether the latest bundle is recent and had many payers.
    pub fn is_busy(&self, now_ms: u64) -> bool {
        self.is_bundling(now_ms) && self.previous.is_some_and(|it| it.1 >= BUSY_PAYER_COUNT)
    }

    fn update_interval(&mut self, now_ms: u64, pacemaker: &Pacemaker) {
        let (old_ms, new_ms) = (self.interval_ms, pacemaker.get_interval_ms());
        // Each change costs the payers their phase, and a successor would not need this one.
        if new_ms > old_ms && self.is_bundling(now_ms) && pacemaker.is_aggregator_slow(now_ms) {
            return;
        }
        let is_expired = now_ms >= self.interval_changed_ms + PLAN_LIFETIME_MS;
        let tolerance_ms = if new_ms == pacemaker.get_base_interval_ms() { 2 } else { old_ms / 8 };
        // The start and the end of an overload must not wait.
        if 2 * new_ms.max(old_ms) > 3 * new_ms.min(old_ms)
            || is_expired && new_ms.abs_diff(old_ms) > tolerance_ms
        {
            (self.interval_ms, self.interval_changed_ms, self.inherited_ms) =
                (new_ms, now_ms, None);
            self.reported_ms.clear();
        }
    }

    /// Returns the answer to a batch of `payer`, unless it knows the phase and can see that the aggregator works.
    pub fn poll_report(&mut self, now_ms: u64, payer: AccountId) -> Option<TickReport> {
        let wait_ms = self.tick_ms.map_or(0, |tick_ms| tick_ms.saturating_sub(now_ms));
        let is_starting = self.inherited_ms.is_some_and(|ms| now_ms < ms + self.interval_ms);
        let informed_until_ms = match wait_ms < self.interval_ms * 2 / 3 {
            true => {
                let delay_ms = u64::from(payer.0) * 619 % INHERITED_PHASE_MS;
                let reported_ms = self.reported_ms.get(&payer).map(|ms| ms + REPORT_INTERVAL_MS);
                reported_ms.max(self.inherited_ms.map(|ms| ms + delay_ms))
            }
            false => self.reported_ms.get(&payer).map(|ms| ms + MISSED_REPORT_INTERVAL_MS),
        };
        if (is_starting || self.is_bundling(now_ms)) && Some(now_ms) < informed_until_ms {
            return None;
        }
        self.reported_ms.insert(payer, now_ms);
        let [wait_ms, interval_ms] =
            [wait_ms, self.interval_ms].map(|ms| u16::try_from(ms).unwrap_or(u16::MAX));
        Some(TickReport { received_ms: now_ms as u32, wait_ms, interval_ms })
    }

    pub fn poll_tick(&self, step: &mut Step) -> bool {
        self.tick_ms.is_some_and(|tick_ms| step.poll_deadline(tick_ms.max(self.earliest_ms)))
    }

    /// Notes that the tick has bundled the batches of `payer_count` payers.
    pub fn finish_tick(&mut self, step: &mut Step, pacemaker: &Pacemaker, payer_count: usize) {
        let now_ms = step.now_ms();
        if payer_count == 0 {
            self.retry_delay_ms = (2 * self.retry_delay_ms)
                .min(pacemaker.get_timeout_ms() / 4)
                .max(MIN_RETRY_DELAY_MS);
            self.tick_ms = Some(step.schedule(self.retry_delay_ms));
            return;
        }
        // A late step does not shift the later ticks, at which the payers aim. It counts as the nearest one.
        let has_phase = payer_count >= TICKING_PAYER_COUNT && pacemaker.get_wave(now_ms).is_none();
        let (tick_ms, interval_ms) = (self.tick_ms.unwrap_or(now_ms), self.interval_ms.max(1));
        let skipped_count = (now_ms - tick_ms + interval_ms / 2) / interval_ms;
        let previous_ms = match has_phase || skipped_count == 0 {
            true => tick_ms + skipped_count * interval_ms,
            false => now_ms,
        };
        self.previous = Some((previous_ms, payer_count));
        self.cancel_tick();
    }
}
