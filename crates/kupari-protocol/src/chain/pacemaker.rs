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
//! If the members are near and a round is mostly work, a second one in flight only queues, and a timer costs each payer a sync of
//! its own. The network then runs in [waves](wave).

pub(crate) mod ticks;
pub(crate) mod wave;

use std::collections::VecDeque;

use kupari_types::AccountId;

use self::wave::Wave;
use crate::Tuning;

/// A bundle of this many payers means that another follows at the next tick.
pub(crate) const TICKING_PAYER_COUNT: usize = 4;
/// The aggregator of a bundle of this many payers has no time to spare.
const BUSY_PAYER_COUNT: usize = 16;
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
/// The aggregators whose rounds bound the round time: the latest, and three before it.
const ROUND_SOURCE_COUNT: usize = 4;
/// A source also counts for this long. Three Byzantine members can follow each other within a second.
const ROUND_SOURCE_LIFETIME_MS: u64 = 10_000;
/// Further apart, members share no cores. A slow aggregator alone would then wait for a wave, and its payers time out.
const MAX_WAVE_DISTANCE_MS: u64 = 40;
/// An aggregator resigns once it has had this many more slow rounds than others.
const MAX_SLOW_ROUND_COUNT: u32 = 6;
/// The length of a turn.
const HIDING_DURATION_MS: u64 = 10_000;
/// What a round takes beyond the distance and the commits: relaying, signing and verifying.
const ROUND_SLACK_MS: u64 = 25;

/// A moving average that rises faster than it falls, because a timeout that fires on a loaded network
/// adds to the load.
#[derive(Clone, Copy, Default)]
struct Estimate {
    value_us: u64,
}

impl Estimate {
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

pub(crate) struct Pacemaker {
    min_timeout_ms: u64,
    min_interval_ms: u64,
    /// The time from a bundle to its certificate.
    round: Estimate,
    /// The same for each of the latest aggregators by itself, with the time of its latest round. Latest first.
    rounds_by_aggregator: VecDeque<(AccountId, Estimate, u64)>,
    /// The time in which this member's nodes commit a record.
    commit: Estimate,
    round_trips: RoundTrips,
    ticking_until_ms: u64,
    /// When the latest certified bundle left its aggregator.
    tick_ms: u64,
    /// Rises with each slow round of the latest aggregator, and falls with each other one.
    slow_round_count: u32,
    busy_until_ms: u64,
    /// The number of payers in the latest large bundles. It falls slowly.
    busy_payer_count: usize,
    serving_until_ms: u64,
    /// Until when an aggregator is likely to hide further bundles from this member.
    hiding_until_ms: u64,
    wave: Wave,
    /// Whether the member's link is too slow for it to see the pace.
    is_overloaded: bool,
    /// Whether the links of many members are congested.
    is_congested: bool,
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
            rounds_by_aggregator: VecDeque::new(),
            commit: Estimate::default(),
            round_trips: RoundTrips::default(),
            ticking_until_ms: 0,
            tick_ms: 0,
            slow_round_count: 0,
            busy_until_ms: 0,
            busy_payer_count: 0,
            serving_until_ms: 0,
            hiding_until_ms: 0,
            wave: Wave::default(),
            is_overloaded: false,
            is_congested: false,
            update_ms: 0,
        }
    }

    /// Returns the time from a bundle to its certificate.
    ///
    /// An aggregator could lengthen its rounds, and with them the timeouts that are meant to catch it.
    /// So they count only as far as the member's own measurements or the previous aggregators confirm.
    pub fn get_round_ms(&self) -> u64 {
        let local_ms = self.round_trips.quorum_ms
            + 3 * self.commit.get_ms()
            + ROUND_SLACK_MS
            + self.get_sharing_ms();
        let previous = self.rounds_by_aggregator.iter().skip(1);
        let previous_ms = previous.map(|(_, round, _)| round.get_ms()).min();
        let confirmed_ms = previous_ms.unwrap_or(2 * self.min_interval_ms);
        self.round.get_ms().min(local_ms.max(confirmed_ms * 3 / 2))
    }

    /// Returns how long members may wait for each other's work, because they are near enough to share cores.
    /// An idle network's rounds do not show it, and retries at the start of a load would multiply that load.
    fn get_sharing_ms(&self) -> u64 {
        (3 * self.min_interval_ms).saturating_sub(4 * self.round_trips.base_quorum_ms)
    }

    pub fn handle_round(&mut self, now_ms: u64, aggregator: AccountId, duration_ms: u64) {
        let first = Estimate { value_us: duration_ms.min(MAX_ROUND_MS) * 1_000 };
        if self.rounds_by_aggregator.is_empty() {
            self.round = first;
        }
        self.round.add_sample(duration_ms);
        let rounds = &mut self.rounds_by_aggregator;
        let position = rounds.iter().position(|&(member, ..)| member == aggregator);
        let mut round =
            position.and_then(|at| rounds.remove(at)).map_or(first, |(_, round, _)| round);
        round.add_sample(duration_ms);
        let recent_count = rounds.partition_point(|it| now_ms < it.2 + ROUND_SOURCE_LIFETIME_MS);
        rounds.truncate(recent_count.max(ROUND_SOURCE_COUNT - 1));
        rounds.push_front((aggregator, round, now_ms));
        // An aggregator's round includes the bundle's way to the others, which theirs do not.
        let previous_ms =
            rounds.iter().skip(1).map(|(_, round, _)| round.get_ms()).min().unwrap_or(0);
        let distance_ms = self.get_distance_ms();
        let limit_ms = (distance_ms * 3 / 2).max(previous_ms + distance_ms / 2) + ROUND_SLACK_MS;
        let count = if position == Some(0) { self.slow_round_count } else { 0 };
        self.slow_round_count = match duration_ms / limit_ms {
            0 => count.saturating_sub(1),
            1 => count + 1,
            _ => count + 3,
        };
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

    /// Returns the latest wave, if many payers are active and pipelining gains little. An overloaded
    /// member sees the certificates too late to follow it.
    pub fn get_wave(&self, now_ms: u64) -> Option<&Wave> {
        let distance_ms = self.get_distance_ms();
        let is_mostly_work =
            distance_ms <= MAX_WAVE_DISTANCE_MS && self.get_round_ms() > 3 * distance_ms;
        (is_mostly_work && !self.is_overloaded && now_ms < self.busy_until_ms).then_some(&self.wave)
    }

    /// Returns the time between an aggregator's bundles under load.
    pub fn get_interval_ms(&self) -> u64 {
        let overload_ms = 2 * self.get_round_ms().saturating_sub(self.get_distance_ms() * 3 / 2);
        let distant_ms = DISTANT_INTERVAL_MS.min(self.round_trips.base_quorum_ms * 5 / 4);
        let base_ms = self.min_interval_ms.max(distant_ms);
        let congested_ms = if self.is_congested { CONGESTED_INTERVAL_MS } else { 0 };
        overload_ms.max(congested_ms).min(MAX_INTERVAL_MS).max(base_ms)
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
        } else if self.is_congested {
            CONGESTED_TIMEOUT_MS.max(self.min_timeout_ms)
        } else {
            self.min_timeout_ms
        }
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
        self.is_congested
    }

    pub fn set_congested(&mut self, is_congested: bool) {
        self.is_congested = is_congested;
    }

    /// Notes that a peer has supplied a certified bundle that nobody had sent to this member.
    pub fn handle_hidden_bundle(&mut self, now_ms: u64) {
        self.hiding_until_ms = now_ms + HIDING_DURATION_MS;
    }

    /// Returns how long a payee that has a batch's remittances waits before it looks for the certificate.
    pub fn get_certificate_timeout_ms(&self, now_ms: u64) -> u64 {
        match self.is_link_clear() {
            true if now_ms < self.hiding_until_ms => self.get_silence_timeout_ms(),
            true => self.get_timeout_ms() * 3 / 2,
            false => 3 * self.get_timeout_ms(),
        }
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool, update_ms: u64) {
        (self.is_overloaded, self.update_ms) = (is_overloaded, update_ms);
    }

    /// Notes a certified bundle of `payer_count` payers.
    pub fn handle_certificate(&mut self, now_ms: u64, payer_count: usize, is_primary: bool) {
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

    /// Notes when the aggregator of a certified bundle sent it.
    pub fn handle_tick(&mut self, tick_ms: u64) {
        self.tick_ms = tick_ms;
    }

    /// Returns the first time from `now_ms` on that continues the latest aggregator's ticks.
    pub fn find_next_tick_ms(&self, now_ms: u64, interval_ms: u64) -> u64 {
        self.tick_ms + now_ms.saturating_sub(self.tick_ms).next_multiple_of(interval_ms.max(1))
    }

    /// Returns whether the latest aggregator, which serves many distant payers, is much slower than one of those before it.
    pub fn is_outpaced(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms
            && self.get_wave(now_ms).is_none()
            && self.slow_round_count >= MAX_SLOW_ROUND_COUNT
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
        let now_ms = u64::from(aggregator) * Tuning::default().rotation_ms;
        (0..50).for_each(|_| pacemaker.handle_round(now_ms, AccountId(aggregator), round_ms));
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
    fn slow_aggregators_in_quick_succession_do_not_confirm_each_other() {
        let mut pacemaker = Pacemaker::new(&Tuning::default(), 300);
        pacemaker.set_round_trips(UNIFORM);
        pacemaker.handle_round(0, AccountId(0), 100);
        (1..10).for_each(|member| pacemaker.handle_round(1_000, AccountId(member), 700));
        assert_eq!(pacemaker.get_round_ms(), 150);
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
