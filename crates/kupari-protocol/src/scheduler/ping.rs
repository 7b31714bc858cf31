//! Pings, which measure a link's round trip, acknowledge its repair and reveal a dead remote end.
//!
//! The kernel cannot tell that a process hangs or that a proxy discards its data, and after an outage
//! it retransmits with a backoff of many seconds. So a link that stays silent after a ping is closed,
//! and dialed again. Silence is counted in ticks, so a node that was itself paused blames nobody.
//!
//! A token is random, so a peer can make a round trip look longer than it is. By claiming a [`HostDelay`] it can make
//! it look shorter, but not shorter than the kernel has measured.

use std::collections::VecDeque;

use super::TICK_MS;

/// The silence after which a ping is overdue.
const OVERDUE_MS: u64 = 1_000;
/// The silence after which a link that has carried a payment is pinged.
const USED_LINK_SILENCE_MS: u64 = 8_000;
const RECENT_SAMPLE_COUNT: usize = 3;
/// The interval while the samples are few, or the latest one suggests that the path has become longer.
const CONFIRMATION_INTERVAL_MS: u64 = 1_000;
/// With half the known round trip, the least increase that suggests so.
const MIN_PATH_CHANGE_MS: u64 = 20;
/// The shortest round trip is remembered for one to two such periods, so a longer route is learned.
const MIN_ROUND_TRIP_PERIOD_MS: u64 = 30_000;

/// A link that has been passive for this long was opened at a calm time, so one sample describes it. Further ones
/// would be pings with every member while its new leader catches up.
const MIN_CALM_PASSIVE_MS: u64 = 3_000;
/// A passive link is pinged after this many times [`PingTiming::interval_ms`].
const PASSIVE_INTERVAL_FACTOR: u64 = 2;

/// How soon a silent link is found to be dead.
#[derive(Clone, Copy, Debug)]
pub struct PingTiming {
    /// The mean time between the pings of a link, and the longest silence without one.
    pub interval_ms: u64,
    /// The further silence after which it is dead.
    pub timeout_ms: u64,
}

impl PingTiming {
    /// For links to the other nodes of the member.
    pub const SIBLINGS: Self = Self { interval_ms: 1_500, timeout_ms: 2_500 };

    /// Returns the timing for links to other members. Up to 300 members, all nodes together send about
    /// 3,000 pings per second or fewer.
    pub fn for_peers(member_count: usize) -> Self {
        Self {
            interval_ms: ((member_count as u64).pow(2) / 3).clamp(1_000, 30_000),
            timeout_ms: 4_000,
        }
    }
}

/// The part of a round trip that is not the network's.
#[derive(Clone, Copy, Debug, Default)]
pub struct HostDelay {
    /// How long the ping and its acknowledgement have waited for their nodes to read them.
    pub wait_ms: u64,
    /// The least that remains of the round trip without that.
    pub min_round_trip_ms: u64,
}

/// The round-trip times of one link, without the [`HostDelay`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RoundTrip {
    /// The latest measurement.
    pub latest_ms: u64,
    /// The shortest of the last three.
    pub recent_min_ms: u64,
    /// The shortest of those, and of the last 30 to 60 seconds.
    pub min_ms: u64,
}

impl RoundTrip {
    /// Returns whether `recent_min_ms` differs from that of `earlier` by more than jitter.
    pub(super) fn has_changed_since(self, earlier: Self) -> bool {
        is_path_longer(self.recent_min_ms, earlier.recent_min_ms)
            || is_path_longer(earlier.recent_min_ms, self.recent_min_ms)
    }

    /// Returns how long the latest ping and its answer waited in queues.
    pub fn get_queueing_delay_ms(self) -> u64 {
        self.latest_ms - self.min_ms
    }
}

fn is_path_longer(round_trip_ms: u64, known_ms: u64) -> bool {
    round_trip_ms > known_ms * 3 / 2 + MIN_PATH_CHANGE_MS
}

struct SentPing {
    token: u32,
    sent_ms: u64,
    /// The repair that was sent since the previous ping.
    repair_bytes: usize,
}

#[derive(Default)]
pub(super) struct PingTracker {
    /// Whether the link is only kept in case one of its ends begins to lead.
    is_passive: bool,
    /// Whether nothing has arrived since some time before the link stopped being passive.
    is_unconfirmed: bool,
    /// The time for which it has been passive in all.
    passive_ms: u64,
    /// The repair bytes that the next ping covers, if one is due.
    due_ping: Option<usize>,
    due_ack: Option<u32>,
    /// Oldest first. The link's repair credit bounds their number.
    unanswered: VecDeque<SentPing>,
    silence_ms: u64,
    /// The part of `silence_ms` in which an answer was expected.
    unanswered_ms: u64,
    since_ping_ms: u64,
    /// The value of `silence_ms` when the first message was sent since the last frame arrived.
    sent_at_silence_ms: Option<u64>,
    round_trip: Option<RoundTrip>,
    recent_samples_ms: VecDeque<u64>,
    /// The end of the current period, and its shortest round trip.
    period_end_ms: u64,
    period_min_ms: Option<u64>,
}

impl PingTracker {
    pub fn new() -> Self {
        Self { due_ping: Some(0), ..Self::default() }
    }

    pub fn get_round_trip(&self) -> Option<RoundTrip> {
        self.round_trip
    }

    pub fn has_due_frame(&self) -> bool {
        self.due_ping.is_some() || self.due_ack.is_some()
    }

    pub fn has_timed_out(&self, timing: PingTiming) -> bool {
        self.unanswered_ms >= if self.is_unconfirmed { OVERDUE_MS } else { timing.timeout_ms }
    }

    pub fn is_passive(&self) -> bool {
        self.is_passive
    }

    /// A link that has been passive may have died long ago, so it must answer soon.
    pub fn set_passive(&mut self, is_passive: bool) {
        if std::mem::replace(&mut self.is_passive, is_passive)
            && !is_passive
            && self.silence_ms >= OVERDUE_MS
        {
            self.is_unconfirmed = true;
            self.request_sample();
        }
    }

    /// Returns whether a ping became overdue in the latest tick.
    pub fn has_become_overdue(&self) -> bool {
        self.unanswered_ms == OVERDUE_MS && !self.is_passive && !self.is_unconfirmed
    }

    pub fn note_sent_message(&mut self) {
        self.sent_at_silence_ms.get_or_insert(self.silence_ms);
    }

    /// Asks for a ping unless one is outstanding.
    pub fn request_sample(&mut self) {
        if self.unanswered.is_empty() {
            self.request_ping(0);
        }
    }

    pub fn request_ping(&mut self, repair_bytes: usize) {
        *self.due_ping.get_or_insert(0) += repair_bytes;
    }

    pub fn take_due_ack(&mut self) -> Option<u32> {
        self.due_ack.take()
    }

    pub fn take_due_ping(&mut self, now_ms: u64, draw_token: impl FnOnce() -> u32) -> Option<u32> {
        let (repair_bytes, token) = (self.due_ping.take()?, draw_token());
        self.unanswered.push_back(SentPing { token, sent_ms: now_ms, repair_bytes });
        self.since_ping_ms = 0;
        Some(token)
    }

    pub fn reset_silence(&mut self) {
        (self.silence_ms, self.unanswered_ms, self.sent_at_silence_ms) = (0, 0, None);
        self.is_unconfirmed = false;
    }

    /// Only the latest ping is answered, so a flood of pings occupies no memory.
    pub fn handle_ping(&mut self, token: u32) {
        self.reset_silence();
        self.due_ack = Some(token);
    }

    /// Returns the repair bytes that `token` acknowledges, and the new measurement.
    pub fn handle_ack(
        &mut self,
        now_ms: u64,
        token: u32,
        host_delay: HostDelay,
    ) -> Option<(usize, RoundTrip)> {
        let index = self.unanswered.iter().position(|ping| ping.token == token)?;
        // This ping only tests the link, along with all others of a busy node.
        let earlier = self.round_trip.filter(|_| self.is_unconfirmed);
        self.reset_silence();
        let elapsed_ms = now_ms - self.unanswered[index].sent_ms;
        let HostDelay { wait_ms, min_round_trip_ms } = host_delay;
        let latest_ms = elapsed_ms.saturating_sub(wait_ms).max(min_round_trip_ms.min(elapsed_ms));
        let repair_bytes = self.unanswered.drain(..=index).map(|ping| ping.repair_bytes).sum();
        if let Some(earlier) = earlier {
            return Some((repair_bytes, earlier));
        }
        let mut known_min_ms = self.round_trip.map(|round_trip| round_trip.min_ms);
        if now_ms >= self.period_end_ms {
            self.period_end_ms = now_ms + MIN_ROUND_TRIP_PERIOD_MS;
            known_min_ms = self.period_min_ms.take();
        }
        self.period_min_ms = Some(latest_ms.min(self.period_min_ms.unwrap_or(u64::MAX)));
        self.recent_samples_ms.truncate(RECENT_SAMPLE_COUNT - 1);
        self.recent_samples_ms.push_front(latest_ms);
        let recent_min_ms = *self.recent_samples_ms.iter().min()?;
        let min_ms = recent_min_ms.min(known_min_ms.unwrap_or(u64::MAX));
        Some((
            repair_bytes,
            *self.round_trip.insert(RoundTrip { latest_ms, recent_min_ms, min_ms }),
        ))
    }

    pub fn handle_tick(&mut self, timing: PingTiming) {
        self.silence_ms += TICK_MS;
        self.since_ping_ms += TICK_MS;
        self.passive_ms += if self.is_passive { TICK_MS } else { 0 };
        let interval_ms =
            timing.interval_ms * if self.is_passive { PASSIVE_INTERVAL_FACTOR } else { 1 };
        // A ping that a full socket has not taken counts as unanswered.
        if self.due_ping.is_some() || !self.unanswered.is_empty() {
            self.unanswered_ms += TICK_MS;
        } else if self.silence_ms >= interval_ms
            || self
                .sent_at_silence_ms
                .is_some_and(|sent_ms| self.silence_ms >= sent_ms + USED_LINK_SILENCE_MS)
            || self.since_ping_ms >= CONFIRMATION_INTERVAL_MS
                && self.needs_confirmation()
                && !self.is_passive
        {
            self.request_ping(0);
        }
    }

    fn needs_confirmation(&self) -> bool {
        self.recent_samples_ms.len() < RECENT_SAMPLE_COUNT && self.passive_ms < MIN_CALM_PASSIVE_MS
            || self.round_trip.is_some_and(|RoundTrip { latest_ms, recent_min_ms, .. }| {
                is_path_longer(latest_ms, recent_min_ms)
            })
    }
}
