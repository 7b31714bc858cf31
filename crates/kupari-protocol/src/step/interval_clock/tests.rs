use kupari_types::testing::TestNetwork;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::PeerMessage;

/// The true Unix time at the monotonic time 0.
const ORIGIN_MS: u64 = 1_800_000_000_000;
const FAST_MS: i64 = 2 * 86_400_000;
const SLOW_MS: i64 = -FAST_MS;
const NONCE_OFFSET: u64 = u64::MAX - 5;

/// The clock of member 0.
struct Fixture {
    clock: IntervalClock,
    now: Time,
    true_ms: u64,
}

impl Fixture {
    /// `offsets` has the error of each member's clock and then the ledger's, or `None` for a silent
    /// source. The others read their clocks 10 ms after the first query, and answer `delay_ms` later.
    fn start(membership: &Membership, offsets: &[Option<i64>], delay_ms: u64) -> Self {
        let unix_ms = ORIGIN_MS.saturating_add_signed(offsets[0].unwrap());
        let now = Time { monotonic_ms: 0, unix_ms };
        let clock = IntervalClock::new(membership, AccountId(0), NONCE_OFFSET, now);
        let mut fixture = Self { clock, now, true_ms: ORIGIN_MS };
        fixture.advance_time(10 + delay_ms);
        for (source, offset_ms) in (0..).map(AccountId).zip(offsets).skip(1) {
            if let Some(offset_ms) = *offset_ms {
                let unix_ms = (ORIGIN_MS + 10).saturating_add_signed(offset_ms);
                fixture.clock.handle_answer(fixture.now, source, NONCE_OFFSET, unix_ms);
            }
        }
        fixture
    }

    fn from_offsets(offsets: &[Option<i64>]) -> Self {
        Self::start(&TestNetwork::new(offsets.len() - 1, 0).membership, offsets, 10)
    }

    /// Returns the source and the nonce of each query that is due after `duration_ms`.
    fn advance_time(&mut self, duration_ms: u64) -> Vec<(AccountId, u64)> {
        for time_ms in [&mut self.now.monotonic_ms, &mut self.now.unix_ms, &mut self.true_ms] {
            *time_ms += duration_ms;
        }
        let mut effects = Vec::new();
        self.clock.advance(self.now, |_| true, &mut effects);
        Vec::from_iter(effects.into_iter().map(|effect| match effect {
            Effect::SendPeer {
                to,
                message: PeerMessage::Clock(ClockMessage::TimeQuery { nonce }),
            } => (to, nonce),
            Effect::QueryLedgerTime { nonce } => (self.clock.ledger, nonce),
            other => panic!("unexpected effect {other:?}"),
        }))
    }

    /// The first `source_count` sources answer at once with the true time. Returns the number of queries.
    fn run_for(&mut self, duration_ms: u64, source_count: usize) -> usize {
        let mut query_count = 0;
        for _ in 0..duration_ms / 50 {
            for (source, nonce) in self.advance_time(50) {
                query_count += 1;
                if source.index() < source_count {
                    self.clock.handle_answer(self.now, source, nonce, self.true_ms);
                }
            }
        }
        query_count
    }

    fn contains_true_time(&self) -> bool {
        let interval = self.clock.get_interval(self.now);
        (interval.earliest_ms..=interval.latest_ms).contains(&self.true_ms)
    }

    fn get_width_ms(&self) -> u64 {
        self.clock.get_interval(self.now).get_width_ms()
    }

    fn is_exact(&self) -> bool {
        let error_ms = self.clock.get_timestamp_ms(self.now).abs_diff(self.true_ms);
        self.contains_true_time() && self.get_width_ms().max(error_ms) < TARGET_WIDTH_MS
    }
}

#[test]
fn interval_is_right_for_all_outages_and_tolerated_wrong_clocks() {
    let mut case_count = 0;
    for member_count in 2..=7 {
        let membership = TestNetwork::new(member_count, 0).membership;
        for case in 0..1_usize << (2 * (member_count + 1)) {
            let offsets = Vec::from_iter((0..=member_count).map(|source| {
                [Some(0), Some(FAST_MS), Some(SLOW_MS), None][case >> (2 * source) & 3]
            }));
            let wrong_count = offsets.iter().flatten().filter(|&&offset_ms| offset_ms != 0).count();
            if offsets[0].is_none() || wrong_count > membership.committee.fault_tolerance().max(1) {
                continue;
            }
            case_count += 1;
            let has_quorum = offsets[..member_count].iter().flatten().count()
                >= membership.committee.quorum_size();
            let right_count = offsets[..member_count].iter().filter(|&&it| it == Some(0)).count();
            let mut fixture = Fixture::start(&membership, &offsets, 10);
            assert!(fixture.contains_true_time(), "{offsets:?}");
            assert!(
                fixture.is_exact() || right_count < membership.committee.quorum_size(),
                "{offsets:?}"
            );
            assert!(!has_quorum || !fixture.clock.is_timestamp_provisional(fixture.now));
            assert!(fixture.clock.is_synchronized(fixture.now) || !has_quorum || member_count < 4);
            fixture.advance_time(START_TIMEOUT_MS);
            assert!(fixture.contains_true_time(), "{offsets:?}");
            assert!(fixture.is_exact() || !has_quorum || member_count < 4, "{offsets:?}");
        }
    }
    assert_eq!(case_count, 6_772);
}

#[test]
fn interval_of_300_members_is_exact_with_99_false_answers() {
    let (membership, rng) = (TestNetwork::new(300, 0).membership, &mut StdRng::seed_from_u64(1));
    for _ in 0..300 {
        let false_offsets = [[FAST_MS; 2], [SLOW_MS; 2], [i64::MIN, i64::MAX]];
        let false_offsets = *false_offsets.choose(rng).unwrap();
        let mut offsets = vec![Some(0); rng.random_range(101..=202)];
        offsets.extend((0..99).map(|_| false_offsets.choose(rng).copied()));
        offsets.resize(301, None);
        let mut fixture = Fixture::start(&membership, &offsets, rng.random_range(1..=400));
        assert!(fixture.contains_true_time());
        fixture.advance_time(START_TIMEOUT_MS);
        assert!(fixture.is_exact(), "{offsets:?}");
    }
}

#[test]
fn delayed_answers_widen_the_interval_until_the_retry() {
    let membership = TestNetwork::new(4, 0).membership;
    for (delay_ms, own_offset_ms) in [(3_000, 0), (30_000, SLOW_MS), (3_600_000, FAST_MS)] {
        let offsets = [own_offset_ms, 0, 0, 0, 0].map(Some);
        let mut fixture = Fixture::start(&membership, &offsets, delay_ms);
        assert!(fixture.contains_true_time() && !fixture.is_exact(), "{delay_ms}");
        fixture.run_for(MIN_RETRY_DELAY_MS, 5);
        assert!(fixture.is_exact(), "{delay_ms}");
    }
}

#[test]
fn two_wrong_clocks_that_answer_first_decide_nothing() {
    let mut fixture = Fixture::from_offsets(&[Some(FAST_MS), None, None, None, Some(FAST_MS)]);
    assert!(fixture.contains_true_time());
    fixture.run_for(2 * START_TIMEOUT_MS, 4);
    assert!(fixture.is_exact());
}

#[test]
fn repeated_and_unrequested_answers_are_ignored() {
    let mut fixture = Fixture::from_offsets(&[Some(0); 5]);
    for query_ms in [0, fixture.now.monotonic_ms + 1, u64::MAX] {
        for source in (1..5).map(AccountId) {
            fixture.clock.handle_answer(
                fixture.now,
                source,
                NONCE_OFFSET.wrapping_add(query_ms),
                0,
            );
        }
        assert!(fixture.is_exact(), "{query_ms}");
    }
}

#[test]
fn interval_of_an_isolated_node_continues_and_covers_the_drift() {
    for drift_ms in [-1_700, 1_700] {
        let mut fixture = Fixture::from_offsets(&[Some(0); 5]);
        fixture.run_for(3_600_000, 0);
        fixture.true_ms = fixture.true_ms.saturating_add_signed(drift_ms);
        assert!(fixture.contains_true_time() && fixture.get_width_ms() < 4_000);
    }
}

#[test]
fn absent_sources_lose_their_votes() {
    let mut fixture = Fixture::from_offsets(&[FAST_MS, 0, 0, FAST_MS, 0].map(Some));
    fixture.run_for(3_600_000, 3);
    assert!(fixture.is_exact());
}

#[test]
fn step_of_the_system_clock_discards_the_answers_from_before_a_hidden_pause() {
    let mut fixture = Fixture::from_offsets(&[Some(0); 5]);
    fixture.run_for(2 * START_TIMEOUT_MS, 5);
    fixture.true_ms += 30_000;
    fixture.now.unix_ms += 30_000;
    for duration_ms in [0, 50, 2 * START_TIMEOUT_MS] {
        fixture.run_for(duration_ms, 0);
        assert!(fixture.contains_true_time(), "{duration_ms}");
    }
    fixture.run_for(1_000, 5);
    assert!(fixture.is_exact());
}

#[test]
fn member_of_300_learns_of_a_pause_that_both_clocks_have_missed_within_a_minute() {
    let mut fixture = Fixture::start(&TestNetwork::new(300, 0).membership, &[Some(0)], 10);
    fixture.run_for(2 * QUERY_INTERVAL_MS, 301);
    fixture.true_ms += 30_000;
    fixture.run_for(QUERY_INTERVAL_MS, 301);
    assert!(fixture.contains_true_time());
}

#[test]
fn member_of_300_sends_one_query_per_second_and_at_most_15_without_answers() {
    let membership = TestNetwork::new(300, 0).membership;
    for (source_count, max_rate) in [(301, 1), (200, 1), (0, 15)] {
        let mut fixture = Fixture::start(&membership, &[Some(0)], 10);
        fixture.run_for(QUERY_INTERVAL_MS, source_count);
        let query_count = fixture.run_for(600_000, source_count);
        assert!(query_count <= 600 * max_rate, "{query_count} queries for {source_count} sources");
    }
}
