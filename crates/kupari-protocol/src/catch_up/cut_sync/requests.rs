//! Whom a member that is behind asks for a cut, and when.
//!
//! An update is about three times as large as the bundles that it replaces, and a member is often
//! behind because a link is full. So these rules keep repair from adding to the congestion:
//!
//! - It asks near peers, one at a time. The timeout doubles while none answers, and is at least
//!   three times what the last answer took.
//! - While its link is clear, it does not wait for that timeout: see [`hedging`].
//! - Near peers may all be behind or Byzantine, so a share of the repeated requests goes further,
//!   also one at a time. The share starts at one request per neighborhood, and grows to a half while
//!   the member stays behind, whatever the answers contain.
//! - A peer that claims to be ahead is asked afterwards, and only for a small update. False claims
//!   therefore delay no unlimited request.
//! - A member whose answers keep arriving slowly is *overloaded*. It gives up the shards, and asks
//!   for one compact update after another, which needs no more bandwidth than it has. It stays so
//!   until updates arrive faster than the shards would.

mod backoff;
mod hedging;
mod overload;

use std::collections::BTreeSet;

use kupari_types::AccountId;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use self::backoff::{Backoff, IDLE_RESET_MS, QUICK_ANSWER_MS};
use self::hedging::{HEDGE_COUNT, Hedging, URGENT_HEDGE_COUNT};
use self::overload::{OVERLOAD_DELAY_MS, OverloadDetector, Transfer};
use crate::aggregation::topology::RepairSources;
use crate::chain::fetch_queue::{FetchQueue, URGENT_SPACING_MS};
use crate::message::CutScope;

/// A transfer on an idle TCP connection takes this many round trips.
const ROUND_TRIPS_PER_UPDATE: u64 = 4;
/// The least time between other unlimited requests, and between unanswered small ones.
const SPACING_MS: u64 = 250;
/// How long a claimant is not asked, because a near peer may answer first.
const CLAIMANT_DELAY_MS: u64 = 50;
/// If all members repeat a request at once, one in this many sends an unlimited one to the claimant.
const MEMBERS_PER_CLAIMANT_REQUEST: usize = 50;

/// What a request waits for, and so what a slow answer says.
#[derive(Clone, Copy, PartialEq)]
enum RequestKind {
    /// Only the member's own link should limit it.
    Regular,
    /// It crosses a path that the neighborhood may share.
    Far,
    Small,
}

struct Outstanding {
    peer: AccountId,
    kind: RequestKind,
    sent_ms: u64,
    /// The part of the answer's time that distance explains.
    propagation_ms: u64,
    /// Whether the member was getting bundles, so that a quick answer shows bandwidth beyond them.
    follows_applied_bundle: bool,
}

#[derive(Default)]
pub(crate) struct RequestScheduler {
    /// At most one per peer. No other peer's update is examined.
    outstanding: Vec<Outstanding>,
    /// The peers that have not answered their latest unlimited request quickly. They are asked less,
    /// so Byzantine ones cannot keep making the member's link seem slow.
    slow_peers: BTreeSet<AccountId>,
    /// Since the latest request.
    has_applied_bundle: bool,
    regular: Backoff,
    far: Backoff,
    /// When the latest unlimited request was sent.
    sent_ms: Option<u64>,
    /// The urgent requests since the member was last known to be up to date.
    urgent_attempt_count: usize,
    overload: OverloadDetector,
    hedging: Hedging,
    /// Whether neither round trips nor shards show queueing delay.
    pub is_link_clear: bool,
    /// Set while an unlimited request has preceded the first claim.
    claimant_request_ms: Option<u64>,
    /// Gets the next unlimited request.
    next_source: Option<AccountId>,
}

impl RequestScheduler {
    pub fn is_overloaded(&self) -> bool {
        self.overload.is_overloaded
    }

    pub fn cancel_claimant_request(&mut self) {
        self.claimant_request_ms = None;
    }

    /// Forgets the timeouts of an outage, and asks `peer` next. The near peers may have had the same outage.
    pub fn restart_with_source(&mut self, peer: AccountId) {
        (self.regular, self.far, self.next_source) =
            (Backoff::default(), Backoff::default(), Some(peer));
    }

    pub fn clear_overload(&mut self) {
        self.overload = OverloadDetector::default();
    }

    /// Returns the time that the latest answer took, or 0 if it was quick.
    pub fn get_update_duration_ms(&self) -> u64 {
        self.regular.answer_duration_ms
    }

    /// Returns whether a recent request has not been answered quickly.
    pub fn is_slow(&self, now_ms: u64) -> bool {
        self.regular.slow_request_count() > 0 && !self.regular.is_idle(now_ms)
    }

    /// Notes that the member has applied a bundle of honest payers, and so is not far behind.
    pub fn handle_applied_bundle(&mut self) {
        (self.urgent_attempt_count, self.has_applied_bundle) = (0, true);
    }

    /// Notes that the connection to `peer` has closed or been replaced, which loses its answer.
    pub fn handle_link_change(&mut self, now_ms: u64, peer: AccountId) {
        if let Some(request) = self.take_outstanding(peer)
            && let Some(backoff) = self.get_backoff(request.kind)
        {
            backoff.handle_loss(now_ms, request.sent_ms);
        }
    }

    /// Returns whether an update from `peer` was asked for. `equivalent_ms` is the time in which the
    /// present load sends a member as many bytes of shards.
    pub fn handle_answer(
        &mut self,
        now_ms: u64,
        peer: AccountId,
        equivalent_ms: u64,
        is_useful: bool,
    ) -> bool {
        let Some(request) = self.take_outstanding(peer) else { return false };
        if let Some(backoff) = self.get_backoff(request.kind) {
            backoff.handle_answer(now_ms, request.sent_ms, request.propagation_ms);
            self.claimant_request_ms = self.claimant_request_ms.map(|due_ms| due_ms.min(now_ms));
        }
        let Outstanding { kind, sent_ms, propagation_ms, follows_applied_bundle, .. } = request;
        let is_quick = now_ms <= sent_ms + QUICK_ANSWER_MS + propagation_ms;
        if is_quick && kind != RequestKind::Small {
            self.slow_peers.remove(&peer);
        }
        if kind == RequestKind::Regular {
            match is_useful {
                true => self.hedging.handle_useful_answer(
                    now_ms,
                    peer,
                    sent_ms,
                    (now_ms - sent_ms).saturating_sub(propagation_ms),
                ),
                false => self.hedging.handle_empty_answer(now_ms, sent_ms),
            }
            // A small update needs fewer round trips than `propagation_ms` allows.
            let duration_ms = (now_ms - sent_ms).saturating_sub(propagation_ms / 2);
            tracing::debug!(peer = peer.0, duration_ms, equivalent_ms, "received a cut");
            let transfer =
                Transfer { sent_ms, duration_ms, equivalent_ms, is_quick, follows_applied_bundle };
            self.overload.handle_transfer(now_ms, &transfer);
        }
        true
    }

    fn get_backoff(&mut self, kind: RequestKind) -> Option<&mut Backoff> {
        match kind {
            RequestKind::Regular => Some(&mut self.regular),
            RequestKind::Far => Some(&mut self.far),
            RequestKind::Small => None,
        }
    }

    fn take_outstanding(&mut self, peer: AccountId) -> Option<Outstanding> {
        self.outstanding.extract_if(.., |request| request.peer == peer).next()
    }

    /// Returns when [`Self::poll_request`] may next return a request.
    pub fn get_deadline_ms(&self, claims: &FetchQueue) -> u64 {
        let claimant_request_ms = self.claimant_request_ms.unwrap_or(u64::MAX);
        claimant_request_ms
            .min(self.get_unlimited_request_ms(claims))
            .min(self.hedging.get_deadline_ms())
    }

    fn get_unlimited_request_ms(&self, claims: &FetchQueue) -> u64 {
        if claims.is_empty() && !self.overload.is_overloaded {
            return u64::MAX;
        }
        let is_urgent = claims.is_urgent() && !self.hedging.is_futile;
        let spacing_ms = if is_urgent { URGENT_SPACING_MS } else { SPACING_MS };
        self.sent_ms.map_or(0, |sent_ms| self.regular.ready_ms().max(sent_ms + spacing_ms))
    }

    /// Returns the next request to send. Each of the `claims`, whose peers must be in `sources`,
    /// leads to at most one unlimited request and one small one.
    pub fn poll_request(
        &mut self,
        now_ms: u64,
        claims: &mut FetchQueue,
        sources: &RepairSources<'_>,
        rng: &mut impl Rng,
    ) -> Option<(AccountId, CutScope)> {
        let (peer, kind) = match self.pop_claimant(now_ms, claims) {
            Some(claimant) => (claimant, RequestKind::Small),
            None if self.get_unlimited_request_ms(claims) > now_ms => {
                return self.poll_hedge(now_ms, sources, rng).map(|peer| (peer, CutScope::Full));
            }
            None => self.choose_source(now_ms, claims, sources, rng)?,
        };
        let propagation_ms = compute_propagation_ms(sources, peer);
        // Otherwise silence says only that the peers are faulty.
        let is_link_suspect = !self.is_link_clear || self.regular.answer_duration_ms > 0;
        let scope = match kind {
            RequestKind::Small => CutScope::Small,
            _ if self.regular.slow_request_count() > 0 => CutScope::Compact,
            _ if self.overload.needs_compact_updates(now_ms) => CutScope::Compact,
            _ if sources.near.contains(&peer)
                || self.hedging.find_recent_source(now_ms) == Some(peer) =>
            {
                CutScope::Full
            }
            _ => CutScope::Compact,
        };
        self.overload.is_overloaded |= kind == RequestKind::Regular
            && is_link_suspect
            && self.regular.suggests_slow_link()
            && self.regular.has_waited(now_ms, OVERLOAD_DELAY_MS + propagation_ms);
        if kind != RequestKind::Small {
            let hedge_count = match claims.is_urgent() {
                _ if is_link_suspect || self.overload.needs_compact_updates(now_ms) => 0,
                // Round trips show the start of a congestion only seconds later.
                _ if self.regular.slow_request_count() > 0 => 0,
                true => URGENT_HEDGE_COUNT,
                false => HEDGE_COUNT,
            };
            self.hedging.handle_request(now_ms, propagation_ms, hedge_count);
        }
        if let Some(backoff) = self.get_backoff(kind) {
            backoff.handle_request(now_ms, propagation_ms);
            self.slow_peers.insert(peer);
            self.urgent_attempt_count += usize::from(claims.is_urgent());
            (self.sent_ms, self.claimant_request_ms) =
                (Some(now_ms), Some(now_ms + CLAIMANT_DELAY_MS));
        }
        self.add_outstanding(now_ms, peer, kind, propagation_ms);
        Some((peer, scope))
    }

    fn add_outstanding(
        &mut self,
        sent_ms: u64,
        peer: AccountId,
        kind: RequestKind,
        propagation_ms: u64,
    ) {
        self.take_outstanding(peer);
        let follows_applied_bundle = std::mem::take(&mut self.has_applied_bundle);
        self.outstanding.push(Outstanding {
            peer,
            kind,
            sent_ms,
            propagation_ms,
            follows_applied_bundle,
        });
    }

    /// Returns a further peer to ask, if that is due.
    fn poll_hedge(
        &mut self,
        now_ms: u64,
        sources: &RepairSources<'_>,
        rng: &mut impl Rng,
    ) -> Option<AccountId> {
        if now_ms < self.hedging.get_deadline_ms() {
            return None;
        }
        // A whole site may lack what the member needs.
        let mut candidates = if self.hedging.is_last_hedge() {
            sources.list_far_peers()
        } else {
            sources.near.clone()
        };
        candidates.retain(|peer| !self.slow_peers.contains(peer));
        let Some(&peer) = candidates.choose(rng) else {
            self.hedging.cancel_hedges();
            return None;
        };
        let propagation_ms = compute_propagation_ms(sources, peer);
        self.hedging.handle_hedge(now_ms, propagation_ms);
        self.slow_peers.insert(peer);
        self.add_outstanding(now_ms, peer, RequestKind::Regular, propagation_ms);
        Some(peer)
    }

    /// Removes the first claim if it is due, and returns its peer unless a request would be wasted.
    fn pop_claimant(&mut self, now_ms: u64, claims: &mut FetchQueue) -> Option<AccountId> {
        self.claimant_request_ms.take_if(|due_ms| *due_ms <= now_ms)?;
        let claimant = claims.pop_front()?;
        let is_asked = self.outstanding.iter().any(|request| {
            request.peer == claimant
                && request.kind != RequestKind::Small
                && now_ms < request.sent_ms + IDLE_RESET_MS
        });
        (!self.overload.is_overloaded && !is_asked).then_some(claimant)
    }

    fn choose_source(
        &mut self,
        now_ms: u64,
        claims: &FetchQueue,
        sources: &RepairSources<'_>,
        rng: &mut impl Rng,
    ) -> Option<(AccountId, RequestKind)> {
        let is_first = self.regular.is_idle(now_ms);
        if is_first || sources.all.is_empty() {
            (self.regular, self.far, self.urgent_attempt_count) = Default::default();
            self.overload.is_overloaded &= !sources.all.is_empty();
        }
        if let Some(source) = self.next_source.take().filter(|it| sources.all.contains(it)) {
            let is_near = sources.near.contains(&source);
            return Some((source, if is_near { RequestKind::Regular } else { RequestKind::Far }));
        }
        let slow_count = self.regular.slow_request_count();
        // The near peers would have the same updates only later.
        if let Some(source) = self.hedging.find_recent_source(now_ms)
            && self.is_link_clear
            && slow_count == 0
            && sources.list_far_peers().contains(&source)
            && !rng.random_ratio(1, 4)
        {
            return Some((source, RequestKind::Regular));
        }
        let may_go_further = !is_first
            && !self.overload.is_overloaded
            && slow_count == 0
            && self.far.ready_ms() <= now_ms;
        let mut draw_share = |count: usize, population: usize| {
            may_go_further && rng.random_bool((count as f64 / population.max(1) as f64).min(0.5))
        };
        if let Some(claimant) = claims.front()
            && draw_share(1, sources.all.len().min(MEMBERS_PER_CLAIMANT_REQUEST))
        {
            return Some((claimant, RequestKind::Far));
        }
        let (mut candidates, kind) = if draw_share(self.urgent_attempt_count, sources.near.len()) {
            (sources.list_far_peers(), RequestKind::Far)
        } else if slow_count % 3 == 2 || self.overload.is_overloaded && rng.random_ratio(1, 4) {
            // The near peers may be slow, and not the member's link.
            (sources.list_far_peers(), RequestKind::Regular)
        } else {
            (sources.near.clone(), RequestKind::Regular)
        };
        // An urgent claimant is the aggregator, whose uplink every payment waits for.
        if is_first && claims.is_urgent() && candidates.len() > 1 {
            candidates.retain(|&peer| Some(peer) != claims.front());
        }
        let is_responsive = |peer: &AccountId| !self.slow_peers.contains(peer);
        // Otherwise the few peers that were not asked during an outage would get every request.
        if candidates.iter().any(is_responsive) && !rng.random_ratio(1, 4) {
            candidates.retain(is_responsive);
            if let Some(source) = self.hedging.useful_source.filter(|it| candidates.contains(it)) {
                return Some((source, kind));
            }
        }
        Some((*candidates.choose(rng)?, kind))
    }
}

/// Excludes queueing delay, which would make a congested answer quick.
fn compute_propagation_ms(sources: &RepairSources<'_>, peer: AccountId) -> u64 {
    ROUND_TRIPS_PER_UPDATE * u64::from(sources.get_base_round_trip_ms(peer))
}

#[cfg(test)]
mod tests;
