//! Whom a member that is behind asks for a cut, and when.
//!
//! An update is about three times as large as the bundles that it replaces, and a member is often
//! behind because a link is full. So these rules keep repair from adding to the congestion:
//!
//! - One unlimited request is outstanding at a time. Its timeout doubles while none is answered,
//!   and is at least twice the time that the last answer took.
//! - It goes to a near peer. Those may all be behind or Byzantine, so a share of the repeated requests
//!   goes further. The share starts at one request per neighborhood, and grows to a half while the
//!   member stays behind, whatever the answers contain.
//! - A peer that claims to be ahead is asked afterwards, and only for a small update. False claims
//!   therefore delay no unlimited request.
//! - A member whose answers keep arriving slowly is *overloaded*. It gives up the shards, and asks
//!   for one compact update after another, which needs no more bandwidth than it has.

use kupari_types::MemberId;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use crate::leader::fetch_queue::FetchQueue;
use crate::leader::topology::RepairSources;
use crate::message::CutScope;

const MIN_TIMEOUT_MS: u64 = 250;
/// The doubling stops at 8 s.
const MAX_BACKOFF_EXPONENT: u32 = 5;
const MAX_TIMEOUT_MS: u64 = 30_000;
/// A transfer on an idle TCP connection takes this many round trips.
const ROUND_TRIPS_PER_UPDATE: u64 = 4;
/// The least time between unlimited requests while a bundle waits for the update.
pub(in crate::leader) const URGENT_SPACING_MS: u64 = 100;
/// The least time between other unlimited requests, and between unanswered small ones.
const SPACING_MS: u64 = 250;
/// How long a claimant is not asked, because a near peer may answer first.
const CLAIMANT_DELAY_MS: u64 = 50;
/// If all members repeat a request at once, this many send an unlimited one to the claimant.
const CLAIMANT_REQUEST_COUNT: usize = 6;
/// A request that follows this much idle time is a first attempt.
const IDLE_RESET_MS: u64 = 2_000;
/// An answer within this time, and its round trips, shows that the link has bandwidth to spare.
const QUICK_ANSWER_MS: u64 = 400;
const OVERLOAD_DELAY_MS: u64 = 1_500;

struct Outstanding {
    peer: MemberId,
    scope: CutScope,
    sent_ms: u64,
    /// The part of the answer's time that distance explains.
    propagation_ms: u64,
}

/// Unlimited requests since the last one that was answered quickly.
struct SlowPeriod {
    started_ms: u64,
    unanswered_count: u32,
    last_answer_duration_ms: u64,
    is_overloaded: bool,
}

#[derive(Default)]
pub(in crate::leader) struct RequestScheduler {
    /// At most one per peer. No other peer's update is examined.
    outstanding: Vec<Outstanding>,
    /// When the latest unlimited request was sent.
    sent_ms: Option<u64>,
    /// When it times out, or when an answer ended the wait.
    blocked_until_ms: u64,
    /// The urgent requests since the member was last known to be up to date.
    urgent_attempt_count: usize,
    slow_period: Option<SlowPeriod>,
    /// Set while an unlimited request has preceded the first claim.
    claimant_request_ms: Option<u64>,
}

impl RequestScheduler {
    pub fn is_overloaded(&self) -> bool {
        self.slow_period.as_ref().is_some_and(|period| period.is_overloaded)
    }

    /// Notes that the member has applied a bundle of honest payers, and so is not far behind.
    pub fn handle_applied_bundle(&mut self) {
        self.urgent_attempt_count = 0;
    }

    /// Notes that the connection to `peer` has closed or been replaced, which loses its answer.
    pub fn handle_link_change(&mut self, now_ms: u64, peer: MemberId) {
        if self.take_outstanding(peer).is_some_and(|request| Some(request.sent_ms) == self.sent_ms)
        {
            self.blocked_until_ms = now_ms;
        }
    }

    /// Returns whether an update from `peer` was asked for.
    pub fn handle_answer(&mut self, now_ms: u64, peer: MemberId) -> bool {
        let Some(request) = self.take_outstanding(peer) else { return false };
        if request.scope == CutScope::Small {
            return true;
        }
        // An answer from before the slow period may have been held back to lengthen the timeout.
        let is_current = |period: &&mut SlowPeriod| request.sent_ms >= period.started_ms;
        let Some(period) = self.slow_period.as_mut().filter(is_current) else { return true };
        let duration_ms = now_ms - request.sent_ms;
        period.last_answer_duration_ms = duration_ms;
        if Some(request.sent_ms) == self.sent_ms {
            (period.unanswered_count, self.blocked_until_ms) = (0, now_ms);
            self.claimant_request_ms = self.claimant_request_ms.map(|due_ms| due_ms.min(now_ms));
        } else if period.unanswered_count > 0 {
            // Later answers are still on the link, and will take as long.
            self.blocked_until_ms =
                self.blocked_until_ms.max(now_ms + duration_ms.min(MAX_TIMEOUT_MS));
        }
        if duration_ms <= QUICK_ANSWER_MS + request.propagation_ms {
            self.slow_period = None;
            self.blocked_until_ms = now_ms;
        }
        true
    }

    fn take_outstanding(&mut self, peer: MemberId) -> Option<Outstanding> {
        self.outstanding.extract_if(.., |request| request.peer == peer).next()
    }

    /// Returns when [`Self::poll_request`] may next return a request.
    pub fn get_deadline_ms(&self, claims: &FetchQueue) -> u64 {
        self.claimant_request_ms.unwrap_or(u64::MAX).min(self.get_unlimited_request_ms(claims))
    }

    fn get_unlimited_request_ms(&self, claims: &FetchQueue) -> u64 {
        if claims.is_empty() && !self.is_overloaded() {
            return u64::MAX;
        }
        let spacing_ms = if claims.is_urgent() { URGENT_SPACING_MS } else { SPACING_MS };
        self.sent_ms.map_or(0, |sent_ms| self.blocked_until_ms.max(sent_ms + spacing_ms))
    }

    /// Returns the next request to send. Each of the `claims`, whose peers must be in `sources`,
    /// leads to at most one unlimited request and one small one.
    pub fn poll_request(
        &mut self,
        now_ms: u64,
        claims: &mut FetchQueue,
        sources: &RepairSources<'_>,
        rng: &mut impl Rng,
    ) -> Option<(MemberId, CutScope)> {
        if self.claimant_request_ms.take_if(|due_ms| *due_ms <= now_ms).is_some()
            && let Some(claimant) = claims.pop_front()
        {
            let is_asked = |request: &Outstanding| {
                request.peer == claimant
                    && request.scope != CutScope::Small
                    && self
                        .slow_period
                        .as_ref()
                        .is_some_and(|slow| request.sent_ms >= slow.started_ms)
            };
            if !self.is_overloaded() && !self.outstanding.iter().any(is_asked) {
                self.record_request(now_ms, claimant, CutScope::Small, 0);
                return Some((claimant, CutScope::Small));
            }
        }
        if self.get_unlimited_request_ms(claims) > now_ms {
            return None;
        }
        let is_first = self.sent_ms.is_none() || now_ms >= self.blocked_until_ms + IDLE_RESET_MS;
        if is_first || sources.all.is_empty() {
            (self.urgent_attempt_count, self.slow_period) = (0, None);
        }
        let peer = self.choose_source(sources, claims.front().filter(|_| !is_first), rng)?;
        self.urgent_attempt_count += usize::from(claims.is_urgent());
        let period = self.slow_period.get_or_insert(SlowPeriod {
            started_ms: now_ms,
            unanswered_count: 0,
            last_answer_duration_ms: 0,
            is_overloaded: false,
        });
        let propagation_ms = ROUND_TRIPS_PER_UPDATE * u64::from(sources.get_round_trip_ms(peer));
        // One silent peer says nothing about this member's link.
        let has_evidence = period.unanswered_count >= 3 || period.last_answer_duration_ms > 0;
        period.is_overloaded |=
            has_evidence && now_ms >= period.started_ms + OVERLOAD_DELAY_MS + propagation_ms;
        let is_slow = now_ms > period.started_ms + QUICK_ANSWER_MS + propagation_ms;
        let scope = if is_slow || !sources.near.contains(&peer) {
            CutScope::Compact
        } else {
            CutScope::Full
        };
        let backoff_ms = MIN_TIMEOUT_MS << period.unanswered_count.min(MAX_BACKOFF_EXPONENT);
        let timeout_ms = backoff_ms.max(2 * period.last_answer_duration_ms).min(MAX_TIMEOUT_MS);
        period.unanswered_count += 1;
        (self.sent_ms, self.blocked_until_ms) =
            (Some(now_ms), now_ms + timeout_ms + propagation_ms);
        self.claimant_request_ms = Some(now_ms + CLAIMANT_DELAY_MS);
        self.record_request(now_ms, peer, scope, propagation_ms);
        Some((peer, scope))
    }

    fn record_request(
        &mut self,
        sent_ms: u64,
        peer: MemberId,
        scope: CutScope,
        propagation_ms: u64,
    ) {
        self.take_outstanding(peer);
        self.outstanding.push(Outstanding { peer, scope, sent_ms, propagation_ms });
    }

    fn choose_source(
        &self,
        sources: &RepairSources<'_>,
        claimant: Option<MemberId>,
        rng: &mut impl Rng,
    ) -> Option<MemberId> {
        let mut draw_share = |count: usize, population: usize| {
            rng.random_bool((count as f64 / population.max(1) as f64).min(0.5))
        };
        if claimant.is_some() && draw_share(CLAIMANT_REQUEST_COUNT, sources.all.len()) {
            return claimant;
        }
        let unanswered_count =
            self.slow_period.as_ref().map_or(0, |period| period.unanswered_count);
        let goes_further = unanswered_count >= 2 && unanswered_count.is_multiple_of(2)
            || draw_share(self.urgent_attempt_count, sources.near.len());
        let mut candidates =
            if goes_further { sources.list_far_peers() } else { sources.near.clone() };
        let has_answered = |peer: &MemberId| self.outstanding.iter().all(|sent| sent.peer != *peer);
        if candidates.iter().any(has_answered) {
            candidates.retain(has_answered);
        }
        candidates.choose(rng).copied()
    }
}

#[cfg(test)]
mod tests;
