//! The timers of the data plane, and the estimates from which they follow.
//!
//! An aggregator bundles on a timer, with several rounds in flight, and payers build their batches just
//! in time for it. Every member derives the interval and the timeouts from its own measurements, so none
//! needs tuning for distance or load.
//!
//! # Why the interval settles under overload
//!
//! The interval is twice the time by which a round exceeds 1.5 times its distance. It ignores less, because each change
//! costs the payers their phase. When bundles come faster
//! than cores or links can take them, that part grows. Once the interval exceeds the work for one bundle,
//! rounds stop overlapping and it no longer grows.
//!
//! Rounds show an overload only after the aggregator's packets have queued. So [large bundles](load) lengthen the interval at once.
//!
//! If the members are near and a round is mostly work, a second one in flight only queues, and a timer costs each payer a sync of
//! its own. The network then runs in [waves](wave).

mod aggregators;
pub(crate) mod backoff;
mod load;
pub(crate) mod ticks;
pub(crate) mod wave;

use kupari_types::AccountId;

use self::aggregators::RecentAggregators;
use self::backoff::{Attendance, Backoff, CONTENDED_AGGREGATOR_COUNT};
use self::load::LoadLevel;
use self::wave::Wave;
use crate::Tuning;
use crate::message::Bundle;

/// A bundle of this many payers means that another follows at the next tick.
pub(crate) const TICKING_PAYER_COUNT: usize = 4;
/// The aggregator of a bundle of this many payers has no time to spare.
pub(crate) const BUSY_PAYER_COUNT: usize = 16;
/// The backup slots of this many payers overload two-core machines.
const STORM_PAYER_COUNT: usize = 128;
/// Over distance, a shorter interval saves little of the latency, and adds headers to every bundle.
const DISTANT_INTERVAL_MS: u64 = 100;
/// The least interval and timeout while many members' links are congested. A round then often waits for a
/// retransmission, and retries would add to the load.
const CONGESTED_INTERVAL_MS: u64 = 400;
const CONGESTED_TIMEOUT_MS: u64 = 1_600;
const MAX_INTERVAL_MS: u64 = 1_000;
/// How long an aggregator keeps its interval and its collectors, because payers and endorsers rely on them.
pub(crate) const PLAN_LIFETIME_MS: u64 = 1_000;
/// A longer round comes from an outage or a stalling aggregator, and says nothing of the network.
const MAX_ROUND_MS: u64 = 800;
/// The least timeout of a member that learns of certificates only from its peers' cuts, seconds late.
const OVERLOADED_TIMEOUT_MS: u64 = 3_000;
const MAX_OVERLOADED_TIMEOUT_MS: u64 = 15_000;
/// The lengths of a backup slot are the powers of two between these.
pub(crate) const MIN_SLOT_MS: u64 = 100;
pub(crate) const MAX_SLOT_MS: u64 = 1_600;
/// Short enough for a payer to be back within 5 s of the end of an outage.
const MAX_RETRY_DELAY_MS: u64 = 4_000;
/// Further apart, members share no cores. A slow aggregator alone would then wait for a wave, and its payers time out.
const MAX_WAVE_DISTANCE_MS: u64 = 40;
/// Without a round for this long, earlier ones no longer lengthen the timeouts.
const ROUND_LIFETIME_MS: u64 = 5_000;
/// What a round takes beyond the distance and the commits: relaying, signing and verifying.
const ROUND_SLACK_MS: u64 = 25;

/// A moving average that rises faster than it falls, because a timeout that fires on a loaded network
/// adds to the load.
#[derive(Clone, Copy, Default)]
struct Estimate {
    value_us: u64,
}

impl Estimate {
    fn from_sample(sample_ms: u64) -> Self {
        Self { value_us: sample_ms.min(MAX_ROUND_MS) * 1_000 }
    }

    fn add_sample(&mut self, sample_ms: u64) {
        let sample_us = sample_ms.min(MAX_ROUND_MS) * 1_000;
        // Long rounds are few, so each must count for more.
        let falling_weight = (MAX_ROUND_MS / self.get_ms().max(1)).clamp(2, 8);
        let weight = if sample_us > self.value_us { falling_weight.min(3) } else { falling_weight };
        self.value_us = (self.value_us * (weight - 1) + sample_us) / weight;
    }

    fn get_ms(self) -> u64 {
        self.value_us.div_ceil(1_000)
    }
}

/// The round trips within which this member reaches others.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTrips {
    /// To a quorum, at present.
    pub quorum_ms: u64,
    /// To a quorum, without queueing delay.
    pub base_quorum_ms: u64,
    /// The same if some near members do not answer.
    pub base_spare_quorum_ms: u64,
}

/// What a member knows about congested sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CongestionLevel {
    None,
    /// Only members that may all be Byzantine say so. That lengthens the interval.
    Reported,
    /// The member's own site is congested, or more than f members are. That also lengthens its timeouts, and closes
    /// its window.
    Confirmed,
}

pub(crate) struct Pacemaker {
    min_timeout_ms: u64,
    min_interval_ms: u64,
    /// The time from a bundle to its certificate.
    round: Estimate,
    aggregators: RecentAggregators,
    load: LoadLevel,
    /// The time in which this member's nodes commit a record.
    commit: Estimate,
    round_trips: RoundTrips,
    ticking_until_ms: u64,
    /// When the latest certified bundle left its aggregator.
    tick_ms: u64,
    busy_until_ms: u64,
    /// The number of payers in the latest large bundles. It falls slowly.
    busy_payer_count: usize,
    serving_until_ms: u64,
    round_expiry_ms: u64,
    wave: Wave,
    /// Whether the member's link is too slow for it to see the pace.
    is_overloaded: bool,
    /// Whether the member sees no certificates, because its new leader is catching up.
    is_behind: bool,
    /// The same because it has just regained its quorum.
    is_rejoining: bool,
    congestion: CongestionLevel,
    backoff: Backoff,
    /// The time that the latest cut took to arrive.
    update_ms: u64,
}

impl Pacemaker {
    pub fn new(tuning: &Tuning, member_count: usize) -> Self {
        let min_interval_us = tuning.bundle_interval_us_per_member * member_count as u64;
        Self {
            min_timeout_ms: tuning.min_hedge_ms,
            min_interval_ms: min_interval_us.div_ceil(1_000),
            round: Estimate { value_us: 2 * min_interval_us },
            aggregators: RecentAggregators::default(),
            load: LoadLevel::default(),
            commit: Estimate::default(),
            round_trips: RoundTrips::default(),
            ticking_until_ms: 0,
            tick_ms: 0,
            busy_until_ms: 0,
            busy_payer_count: 0,
            serving_until_ms: 0,
            round_expiry_ms: u64::MAX,
            wave: Wave::default(),
            is_overloaded: false,
            is_behind: false,
            is_rejoining: false,
            congestion: CongestionLevel::None,
            backoff: Backoff::default(),
            update_ms: 0,
        }
    }

    /// Returns the time from a bundle to its certificate.
    ///
    /// An aggregator could lengthen its rounds, and with them the timeouts that are meant to catch it.
    /// So they count only as far as the member's own measurements or the previous aggregators confirm.
    pub fn get_round_ms(&self) -> u64 {
        let confirmed_ms =
            self.aggregators.find_best_previous_ms().unwrap_or(2 * self.min_interval_ms);
        self.round.get_ms().min(self.get_local_round_ms().max(confirmed_ms * 3 / 2))
    }

    /// Returns the round that the member's own measurements explain.
    fn get_local_round_ms(&self) -> u64 {
        self.round_trips.quorum_ms
            + 3 * self.commit.get_ms()
            + ROUND_SLACK_MS
            + self.get_sharing_ms()
    }

    /// Forgets old slow rounds, such as those of the network's start. A silent aggregator would never correct them.
    pub fn expire_round(&mut self, now_ms: u64) {
        if now_ms >= self.round_expiry_ms {
            self.round_expiry_ms = now_ms + ROUND_LIFETIME_MS;
            self.round.value_us = self.round.value_us.min(self.get_local_round_ms() * 1_000);
        }
    }

    /// Returns how long members may wait for each other's work, because they are near enough to share cores.
    /// An idle network's rounds do not show it, and retries at the start of a load would multiply that load.
    fn get_sharing_ms(&self) -> u64 {
        (3 * self.min_interval_ms).saturating_sub(4 * self.round_trips.base_quorum_ms)
    }

    pub fn handle_round(&mut self, aggregator: AccountId, duration_ms: u64) {
        if self.aggregators.is_empty() {
            self.round = Estimate::from_sample(duration_ms);
        }
        self.round.add_sample(duration_ms);
        let (distance_ms, is_heavy) = (self.get_distance_ms(), self.load.is_heavy());
        self.aggregators.add_round(aggregator, duration_ms, distance_ms, is_heavy);
    }

    /// Takes a bundle that this member has just sent as the aggregator, or a certified one of another.
    pub fn handle_bundle(&mut self, bundle: &Bundle) {
        self.load.add_payload(load::estimate_payload_bytes(bundle));
    }

    pub fn handle_commit(&mut self, duration_ms: u64) {
        self.commit.add_sample(duration_ms);
    }

    pub fn set_round_trips(&mut self, round_trips: RoundTrips) {
        self.round_trips = round_trips;
    }

    /// Returns whether the round trip to a quorum has little queueing delay. No f members can prevent that.
    pub fn is_link_clear(&self) -> bool {
        self.round_trips.quorum_ms <= self.round_trips.base_quorum_ms * 5 / 4 + ROUND_SLACK_MS
    }

    /// Returns the part of a round that distance explains.
    fn get_distance_ms(&self) -> u64 {
        let RoundTrips { base_quorum_ms, base_spare_quorum_ms, .. } = self.round_trips;
        // Byzantine members can make the second as long as they like.
        base_spare_quorum_ms.clamp(base_quorum_ms, 3 * base_quorum_ms)
    }

    fn is_round_mostly_work(&self) -> bool {
        let distance_ms = self.get_distance_ms();
        distance_ms <= MAX_WAVE_DISTANCE_MS && self.get_round_ms() > 3 * distance_ms
    }

    /// Returns the least time between two batches of a payer, or two bundles, that are in flight together.
    ///
    /// Waves begin only with the first large certificate. Until then, near members would sign a batch per tick.
    pub fn get_overlap_delay_ms(&self) -> u64 {
        let is_measured = self.round_trips.base_quorum_ms > 0;
        if is_measured && self.is_round_mostly_work() { 4 * self.get_sharing_ms() } else { 0 }
    }

    /// Returns the latest wave, if many payers are active and pipelining gains little. An overloaded
    /// member sees the certificates too late to follow it.
    pub fn get_wave(&self, now_ms: u64) -> Option<&Wave> {
        (self.is_round_mostly_work() && !self.is_overloaded && now_ms < self.busy_until_ms)
            .then_some(&self.wave)
    }

    /// Returns the latest wave, if the members are near enough to share cores.
    pub fn get_shared_wave(&self, now_ms: u64) -> Option<&Wave> {
        self.get_wave(now_ms).filter(|_| self.get_overlap_delay_ms() > 0)
    }

    /// Returns the time between an aggregator's bundles under load.
    pub fn get_interval_ms(&self) -> u64 {
        let [overload_ms, unconfirmed_ms] = [self.get_round_ms(), self.round.get_ms()]
            .map(|round_ms| self.compute_overload_interval_ms(round_ms));
        let congested_ms =
            if self.congestion == CongestionLevel::None { 0 } else { CONGESTED_INTERVAL_MS };
        let backoff_ms = self.backoff.get_interval_ms(unconfirmed_ms);
        overload_ms
            .max(congested_ms)
            .max(backoff_ms)
            .min(MAX_INTERVAL_MS)
            .max(self.get_base_interval_ms())
    }

    fn compute_overload_interval_ms(&self, round_ms: u64) -> u64 {
        2 * round_ms.saturating_sub(self.get_distance_ms() * 3 / 2)
    }

    /// Returns the interval without an overload or congestion.
    pub fn get_base_interval_ms(&self) -> u64 {
        let distant_ms = DISTANT_INTERVAL_MS.min(self.round_trips.base_quorum_ms * 5 / 4);
        self.min_interval_ms.max(distant_ms * self.load.get_interval_percent() / 100)
    }

    /// Returns the least time between bundles, which applies if the previous one is small and certified.
    pub fn get_idle_interval_ms(&self) -> u64 {
        self.get_interval_ms().min(2 * self.min_interval_ms)
    }

    /// Returns how long an aggregator waits for the other payers that are moving to it.
    pub fn get_gathering_delay_ms(&self) -> u64 {
        self.get_interval_ms() / 2
    }

    /// Returns how long a batch or a bundle may be uncertified before its aggregator has failed. A batch may
    /// miss a tick, and its bundle may need a reduction.
    pub fn get_timeout_ms(&self) -> u64 {
        let path_ms = self.round_trips.quorum_ms + 3 * self.get_round_ms();
        (self.get_min_timeout_ms() + 4 * self.get_sharing_ms())
            .max(2 * self.get_interval_ms() + path_ms)
    }

    /// Returns how long an aggregator that has a batch may send nothing before it has failed.
    pub fn get_silence_timeout_ms(&self) -> u64 {
        let path_ms = self.round_trips.quorum_ms + 2 * self.get_round_ms();
        (self.get_min_timeout_ms() * 3 / 4 + 3 * self.get_sharing_ms())
            .max(self.get_interval_ms() + path_ms)
    }

    /// Returns how long an aggregator may leave a late payer's window unanswered. In a wave it sends no answer.
    pub fn get_answer_timeout_ms(&self, now_ms: u64) -> u64 {
        match self.get_wave(now_ms) {
            Some(_) => self.get_timeout_ms(),
            None => self.get_silence_timeout_ms() * 2 / 3,
        }
    }

    fn get_min_timeout_ms(&self) -> u64 {
        // A certificate can miss one update, and the batch waits behind another on the same link.
        let overloaded_ms =
            (3 * self.update_ms).clamp(OVERLOADED_TIMEOUT_MS, MAX_OVERLOADED_TIMEOUT_MS);
        if self.is_overloaded {
            overloaded_ms
        } else if self.is_congested() || self.is_behind {
            CONGESTED_TIMEOUT_MS.max(self.min_timeout_ms)
        } else {
            self.get_backoff_timeout_ms().max(self.min_timeout_ms)
        }
    }

    /// Returns the least timeout while this member or the quorum is likelier to be slow than an aggregator, and otherwise 0.
    pub fn get_backoff_timeout_ms(&self) -> u64 {
        let is_slow = self.is_rejoining || self.is_quorum_minimal();
        if is_slow { CONGESTED_TIMEOUT_MS } else { 0 }
    }

    /// Follows the `attendance`, and the number of aggregators that have lately certified bundles.
    pub fn update_backoff(&mut self, now_ms: u64, attendance: Attendance, aggregator_count: usize) {
        // Near members run in waves, which need no backoff.
        let is_loaded = self.is_loaded_over_distance(now_ms);
        let is_contended = aggregator_count >= CONTENDED_AGGREGATOR_COUNT
            && self.compute_overload_interval_ms(self.round.get_ms()) > self.get_base_interval_ms();
        self.backoff.update(is_loaded, attendance, is_contended);
    }

    /// Like [`Self::is_pipelining_over_distance`], and also for some seconds without a certificate.
    pub fn is_loaded_over_distance(&self, now_ms: u64) -> bool {
        self.busy_payer_count > 0
            && now_ms < self.busy_until_ms + 2 * ROUND_LIFETIME_MS
            && self.get_distance_ms() > MAX_WAVE_DISTANCE_MS
    }

    /// Returns whether many members have vanished or are rejoining, under load.
    pub fn has_absent_members(&self) -> bool {
        self.backoff.has_absent_members()
    }

    pub fn is_backing_off(&self) -> bool {
        self.backoff.is_active()
    }

    /// Returns whether a quorum needs nearly all members that are present, under load.
    pub fn is_quorum_minimal(&self) -> bool {
        self.backoff.is_quorum_minimal()
    }

    pub fn is_rejoining(&self) -> bool {
        self.is_rejoining
    }

    pub fn set_rejoining(&mut self, is_rejoining: bool) {
        self.is_rejoining = is_rejoining;
    }

    /// Returns whether delays come from busy cores, so that a test of the links would only add to them.
    pub fn is_cpu_bound(&self, now_ms: u64) -> bool {
        self.get_wave(now_ms).is_some() || self.is_rejoining || self.is_backing_off()
    }

    /// Returns the length of a backup slot for a batch that has been late for `late_ms`. It doubles with
    /// every timeout, so that retries cannot sustain an overload.
    pub fn get_slot_ms(&self, late_ms: u64) -> u64 {
        if self.is_overloaded && late_ms > 0 {
            return MAX_SLOT_MS;
        }
        let slot_count = self
            .get_interval_ms()
            .max(self.round_trips.quorum_ms + self.get_sharing_ms())
            .div_ceil(MIN_SLOT_MS);
        let doubling_count = (late_ms / self.get_timeout_ms()).min(8);
        ((MIN_SLOT_MS * slot_count.next_power_of_two()) << doubling_count).min(MAX_SLOT_MS)
    }

    /// Returns how long a late payer relies on its next primary alone. If all payers of a large network use slots,
    /// those bundles keep every member late, so the delay grows with the payers of the latest large bundle.
    pub fn get_first_slot_delay_ms(&self, now_ms: u64) -> u64 {
        let is_recent = now_ms < self.busy_until_ms + 2 * self.get_timeout_ms();
        let payer_count = if is_recent { self.busy_payer_count.min(STORM_PAYER_COUNT) } else { 0 };
        self.get_timeout_ms() * payer_count as u64 / STORM_PAYER_COUNT as u64
    }

    /// Returns the additional time for a further primary, if a batch had been late for `late_ms` when it got it.
    pub fn get_retry_backoff_ms(&self, late_ms: u64) -> u64 {
        (late_ms / 2).min(MAX_RETRY_DELAY_MS.saturating_sub(self.get_timeout_ms()))
    }

    /// Returns how long a late payer that has tried `attempt_count` times waits before it collects its own quorum.
    pub fn get_solo_round_delay_ms(&self, attempt_count: u32) -> u64 {
        let timeout_ms = self.get_timeout_ms();
        ((2 * timeout_ms) << attempt_count.min(4)).min(MAX_RETRY_DELAY_MS.max(2 * timeout_ms))
    }

    /// Returns how long a bundle may be ahead of the cut before its aggregator is told which batches are.
    pub fn get_deferral_delay_ms(&self) -> u64 {
        self.get_timeout_ms() / 2
    }

    pub fn is_congested(&self) -> bool {
        self.congestion() == CongestionLevel::Confirmed
    }

    pub fn congestion(&self) -> CongestionLevel {
        self.congestion
    }

    pub fn set_congestion(&mut self, level: CongestionLevel) {
        if std::mem::replace(&mut self.congestion, level) != level {
            tracing::debug!(?level, "the congestion has changed");
        }
    }

    pub fn set_behind(&mut self, is_behind: bool) {
        self.is_behind = is_behind;
    }

    pub fn round_trips(&self) -> RoundTrips {
        self.round_trips
    }

    pub fn min_interval_ms(&self) -> u64 {
        self.min_interval_ms
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool, update_ms: u64) {
        (self.is_overloaded, self.update_ms) = (is_overloaded, update_ms);
    }

    /// Notes a certified bundle of `payer_count` payers.
    pub fn handle_certificate(&mut self, now_ms: u64, payer_count: usize, is_primary: bool) {
        self.round_expiry_ms = now_ms + ROUND_LIFETIME_MS;
        if payer_count >= TICKING_PAYER_COUNT {
            self.ticking_until_ms = now_ms + 3 * self.get_interval_ms();
        }
        if payer_count >= BUSY_PAYER_COUNT {
            self.busy_until_ms = now_ms + self.get_timeout_ms();
            self.busy_payer_count = payer_count.max(self.busy_payer_count * 15 / 16);
            self.serving_until_ms = match self.get_wave(now_ms) {
                Some(_) => self.busy_until_ms,
                None => now_ms + self.get_silence_timeout_ms(),
            };
        }
        if is_primary {
            self.wave.start_next(now_ms, payer_count, self.get_round_ms());
        }
    }

    /// Returns whether an aggregator is likely to be bundling at every tick.
    pub fn is_ticking(&self, now_ms: u64) -> bool {
        now_ms < self.ticking_until_ms
    }

    /// Returns how long a record that no payee waits for may be kept for the sync of the next lock, batch or receipt.
    pub fn get_shared_sync_delay_ms(&self, now_ms: u64) -> u64 {
        let is_sync_due = self.is_ticking(now_ms) || self.get_wave(now_ms).is_some();
        if is_sync_due { self.get_interval_ms() } else { 0 }
    }

    /// Notes when the aggregator of a certified bundle sent it.
    pub fn handle_tick(&mut self, tick_ms: u64) {
        self.tick_ms = tick_ms;
    }

    /// Returns the first time from `now_ms` on that continues the latest aggregator's ticks.
    pub fn find_next_tick_ms(&self, now_ms: u64, interval_ms: u64) -> u64 {
        self.tick_ms + now_ms.saturating_sub(self.tick_ms).next_multiple_of(interval_ms.max(1))
    }

    /// Returns whether an aggregator serves many payers at every tick, so that its machine matters.
    fn is_pipelining(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms && self.get_wave(now_ms).is_none()
    }

    /// Returns whether that holds among members that are too far apart to share cores.
    pub fn is_pipelining_over_distance(&self, now_ms: u64) -> bool {
        self.is_pipelining(now_ms) && self.get_distance_ms() > MAX_WAVE_DISTANCE_MS
    }

    /// Returns whether the latest aggregator has slow rounds, which its predecessor had not.
    pub fn is_aggregator_slow(&self, now_ms: u64) -> bool {
        self.is_pipelining(now_ms)
            && self.congestion == CongestionLevel::None
            && !self.is_backing_off()
            && self.aggregators.is_latest_alone_slow()
    }

    /// Returns whether the latest aggregator has been slower than earlier ones for long enough to resign.
    pub fn is_outpaced(&self, now_ms: u64) -> bool {
        self.is_pipelining(now_ms) && self.aggregators.is_latest_outpaced()
    }

    /// Returns how long after its share an endorser waits for a collector's certificate.
    pub fn get_collector_timeout_ms(&self) -> u64 {
        self.get_round_ms().max(self.round_trips.quorum_ms) + self.get_interval_ms()
    }

    /// Returns by when a busy aggregator that still works has sent its next certificate.
    pub fn get_serving_until_ms(&self) -> u64 {
        self.serving_until_ms
    }

    /// Returns until when the latest certificate shows that an aggregator is serving many payers.
    pub fn get_busy_until_ms(&self) -> u64 {
        self.busy_until_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIFORM: RoundTrips =
        RoundTrips { quorum_ms: 80, base_quorum_ms: 80, base_spare_quorum_ms: 80 };

    fn run_rounds(pacemaker: &mut Pacemaker, aggregator: u32, round_ms: u64) -> u64 {
        (0..50).for_each(|_| pacemaker.handle_round(AccountId(aggregator), round_ms));
        pacemaker.get_round_ms()
    }

    #[test]
    fn interval_grows_with_the_own_commits_but_not_with_a_slow_aggregator() {
        let mut pacemaker = Pacemaker::new(&Tuning::default(), 300);
        pacemaker.set_round_trips(UNIFORM);
        for (aggregator, round_ms, commit_ms, expected_ms) in
            [(1, 85, 10, 100..=100), (2, 800, 10, 100..=112), (3, 250, 60, 260..=262)]
        {
            (0..50).for_each(|_| pacemaker.handle_commit(commit_ms));
            run_rounds(&mut pacemaker, aggregator, round_ms);
            assert!(
                expected_ms.contains(&pacemaker.get_interval_ms()),
                "{}",
                pacemaker.get_interval_ms()
            );
        }
    }

    #[test]
    fn interval_grows_with_sustained_large_bundles_but_not_with_a_backlog() {
        let mut pacemaker = Pacemaker::new(&Tuning::default(), 300);
        pacemaker.set_round_trips(UNIFORM);
        pacemaker.handle_round(AccountId(1), 110);
        let intervals_ms = [20, 10, 48, 20, 20, 44, 44, 8, 52, 25, 25, 25].map(|kilobytes| {
            pacemaker.load.add_payload(kilobytes * 1_000);
            pacemaker.get_interval_ms()
        });
        assert_eq!(intervals_ms, [100, 100, 100, 100, 100, 100, 160, 160, 160, 160, 160, 100]);
    }

    #[test]
    fn long_rounds_count_only_once_other_aggregators_or_own_commits_confirm_them() {
        let mut pacemaker = Pacemaker::new(&Tuning::default(), 300);
        pacemaker.set_round_trips(UNIFORM);
        let rounds_ms = [(1, 100), (2, 700), (3, 700), (4, 700), (5, 700), (6, 100), (7, 700)]
            .map(|(aggregator, round_ms)| run_rounds(&mut pacemaker, aggregator, round_ms) / 10);
        assert_eq!(rounds_ms, [10, 15, 15, 15, 70, 10, 15]);
        (0..50).for_each(|_| pacemaker.handle_commit(200));
        assert_eq!(pacemaker.get_round_ms(), 700);
    }
}
