//! Decides what a node writes to each of its connections, and when.
//!
//! A message is cut into chunks, and a link always sends the chunk of the most urgent [`Class`]
//! first. So a live message waits for at most one chunk of a large repair message, plus what the
//! socket has already taken. A message that has not started within its lifetime is dropped, so a
//! slow link gets recent messages instead of a backlog.
//!
//! Order alone cannot protect a bottleneck that many connections share, such as the node's uplink,
//! because that queue is in a router. There, repair yields by measuring delay: see `credit`.
//!
//! The scheduler does no I/O. The transport and the simulator drive it the same way:
//!
//! 1. Pass in messages, the frames that arrive, and a tick every [`TICK_MS`].
//! 2. Wake each link that [`SendScheduler::pop_ready_link`] returns.
//! 3. While its socket has room, write the frames of [`SendScheduler::poll_frame`], in order.

mod credit;
mod frame;
mod ping;
mod queue;
mod survey;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kupari_types::RateLimit;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::credit::{GRANT_BYTES, GRANT_LIMIT, RepairCredit};
use self::frame::TOKEN_MASK;
pub use self::frame::{CHUNK_BYTES, Class, FRAME_HEADER_BYTES, Frame, FrameHeader, Traffic};
use self::ping::PingTracker;
pub use self::ping::{HostDelay, PingTiming, RoundTrip};
use self::queue::MessageQueue;
pub use self::queue::{SendCounters, SendCountersByType};
use self::survey::Survey;

/// The time between calls of [`SendScheduler::handle_tick`].
pub const TICK_MS: u64 = 100;
/// A peer's socket takes no more frames while it holds this many unsent bytes.
pub const NOT_SENT_LOW_WATER_BYTES: usize = 32 << 10;

/// The queues of all links of one node. A `Payload` is cloned for each chunk.
pub struct SendScheduler<Link, Payload> {
    links: BTreeMap<Link, LinkState<Payload>>,
    ready_links: VecDeque<Link>,
    /// The links whose repair waits for a grant, by the number of their previous grant.
    grant_queue: BTreeSet<(u64, Link)>,
    grant_count: u64,
    grant_limit: RateLimit,
    /// The credit of finished transfers, which the waiting links get besides `grant_limit`.
    released_bytes: usize,
    uplink_delay_ms: u64,
    timing: PingTiming,
    survey: Survey<Link>,
    rng: Xoshiro256PlusPlus,
    counters: SendCountersByType,
}

struct LinkState<Payload> {
    /// By [`Class`].
    queues: [MessageQueue<Payload>; Class::ALL.len()],
    credit: RepairCredit,
    last_grant_number: u64,
    pings: PingTracker,
    /// Whether the link has been reported as ready and not yet polled to the end.
    is_awake: bool,
}

impl<Payload: Clone + PartialEq> LinkState<Payload> {
    fn get_repair_bytes(&self) -> usize {
        self.queues[Class::Repair as usize].get_unsent_bytes()
    }

    fn find_sendable_class(&self) -> Option<Class> {
        Class::ALL.into_iter().find(|&class| {
            !self.queues[class as usize].is_empty()
                && (class != Class::Repair || self.credit.is_available())
        })
    }

    fn needs_grant(&self) -> bool {
        !self.queues[Class::Repair as usize].is_empty() && self.credit.is_exhausted()
    }
}

impl<Link: Copy + Ord, Payload: Clone + PartialEq> SendScheduler<Link, Payload> {
    /// Creates a scheduler without links. `seed` determines the tokens of its pings.
    pub fn new(timing: PingTiming, seed: u64) -> Self {
        Self {
            links: BTreeMap::new(),
            ready_links: VecDeque::new(),
            grant_queue: BTreeSet::new(),
            grant_count: 0,
            grant_limit: GRANT_LIMIT,
            released_bytes: 0,
            uplink_delay_ms: 0,
            timing,
            survey: Survey::new(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            counters: SendCountersByType::new(),
        }
    }

    /// Starts `link` with empty queues. Its first frame is a ping.
    pub fn open_link(&mut self, now_ms: u64, link: Link) {
        self.close_link(link);
        let state = LinkState {
            queues: Default::default(),
            credit: RepairCredit::default(),
            last_grant_number: self.grant_count,
            pings: PingTracker::new(),
            is_awake: false,
        };
        self.links.insert(link, state);
        self.update_link(now_ms, link);
    }

    /// Discards the unsent messages of `link`. Later calls that name it do nothing.
    pub fn close_link(&mut self, link: Link) {
        if let Some(state) = self.links.remove(&link) {
            self.grant_queue.remove(&(state.last_grant_number, link));
        }
    }

    /// Sets whether `link` is only kept for a later failover. It is then pinged seldom, and never in a sweep.
    pub fn set_passive(&mut self, link: Link, is_passive: bool) {
        self.links.entry(link).and_modify(|state| state.pings.set_passive(is_passive));
        self.wake_link(link);
    }

    /// Pings `link`, unless a ping is outstanding.
    pub fn request_ping(&mut self, link: Link) {
        self.links.entry(link).and_modify(|state| state.pings.request_sample());
        self.wake_link(link);
    }

    /// Pings all links that are not passive in the next ticks, unless a recent sweep had the same cause.
    pub fn request_sweep(&mut self, now_ms: u64) {
        self.survey.note_failed_links(now_ms);
    }

    /// Queues a message of `byte_count` bytes. The messages of one class keep their order.
    ///
    /// Large repair that equals a queued message is dropped: on a slow link, the answers to repeated
    /// requests would otherwise cause further timeouts.
    pub fn enqueue(
        &mut self,
        now_ms: u64,
        link: Link,
        traffic: Traffic,
        byte_count: usize,
        payload: Payload,
    ) {
        let Some(state) = self.links.get_mut(&link) else { return };
        let queue = &mut state.queues[traffic.class as usize];
        if traffic.class == Class::Repair
            && byte_count > CHUNK_BYTES
            && queue.contains_message(byte_count, &payload)
        {
            return;
        }
        queue.push_message(now_ms, traffic, byte_count, payload);
        self.update_link(now_ms, link);
    }

    /// Returns a link that has a frame to send. It is returned again only after
    /// [`Self::poll_frame`] has returned `None` for it.
    pub fn pop_ready_link(&mut self) -> Option<Link> {
        self.ready_links.pop_front()
    }

    /// Returns the next frame of `link`, which must then be written.
    pub fn poll_frame(&mut self, now_ms: u64, link: Link) -> Option<Frame<Payload>> {
        let state = self.links.get_mut(&link)?;
        if let Some(token) = state.pings.take_due_ack() {
            return Some(Frame::Ack(token));
        }
        if let Some(token) =
            state.pings.take_due_ping(now_ms, || self.rng.random::<u32>() & TOKEN_MASK)
        {
            return Some(Frame::Ping(token));
        }
        state.queues.iter_mut().for_each(|queue| queue.drop_expired(now_ms, &mut self.counters));
        let class = state.find_sendable_class();
        state.is_awake = class.is_some();
        let frame = state.queues[class? as usize].pop_chunk(&mut self.counters)?;
        if let Frame::Chunk { class: Class::Repair, range, .. } = &frame {
            state.credit.spend_bytes(now_ms, range.len());
            state.pings.request_ping(range.len());
        } else if class == Some(Class::Bundles) {
            state.pings.note_sent_message();
        }
        Some(frame)
    }

    /// Notes that a chunk arrived on `link`, so its remote end is alive.
    pub fn handle_chunk(&mut self, link: Link) {
        if let Some(state) = self.links.get_mut(&link) {
            state.pings.reset_silence();
        }
    }

    /// Answers a ping that arrived on `link`.
    pub fn handle_ping(&mut self, link: Link, token: u32) {
        if let Some(state) = self.links.get_mut(&link) {
            state.pings.handle_ping(token);
            self.wake_link(link);
        }
    }

    /// Takes an acknowledgement that arrived on `link`. One with an unknown token is ignored.
    pub fn handle_ack(&mut self, now_ms: u64, link: Link, token: u32, host_delay: HostDelay) {
        let Some(state) = self.links.get_mut(&link) else { return };
        let earlier = state.pings.get_round_trip();
        if let Some((byte_count, round_trip)) = state.pings.handle_ack(now_ms, token, host_delay) {
            // Repair lengthens its own round trips.
            if byte_count == 0
                && !state.pings.is_passive()
                && earlier.is_some_and(|earlier| round_trip.has_changed_since(earlier))
            {
                self.survey.note_changed_path(now_ms);
            }
            // A peer can hide a queue by faking a long path. The median cannot be faked, but is older.
            let delay_ms = round_trip.get_queueing_delay_ms().max(self.uplink_delay_ms / 2);
            state.credit.return_bytes(now_ms, byte_count, delay_ms, state.get_repair_bytes());
            if state.get_repair_bytes() == 0 && !self.grant_queue.is_empty() {
                self.released_bytes += state.credit.release_bytes(delay_ms);
                self.grant_credit(now_ms);
            }
            self.update_link(now_ms, link);
        }
    }

    /// Expires messages, and starts the pings and grants that are due. Returns the links whose remote
    /// end has stopped answering, which the caller must close.
    pub fn handle_tick(&mut self, now_ms: u64) -> Vec<Link> {
        let active = self.links.iter().filter(|(_, state)| !state.pings.is_passive());
        let links = Vec::from_iter(active.map(|(&link, _)| link)).into_iter();
        for link in self.survey.select_links(links, self.timing.interval_ms, &mut self.rng) {
            self.links.entry(link).and_modify(|state| state.pings.request_sample());
        }
        let (mut dead_links, mut pinged_links) = (Vec::new(), Vec::new());
        for (&link, state) in &mut self.links {
            for queue in &mut state.queues {
                queue.drop_expired(now_ms, &mut self.counters);
            }
            if state.queues[Class::Repair as usize].is_empty() {
                state.credit.expire_if_idle(now_ms);
            }
            state.pings.handle_tick(self.timing);
            if state.pings.has_become_overdue() {
                self.survey.note_overdue_ping(now_ms);
            }
            if state.pings.has_timed_out(self.timing) {
                dead_links.push(link);
            } else if state.pings.has_due_frame() {
                pinged_links.push(link);
            }
        }
        pinged_links.into_iter().for_each(|link| self.wake_link(link));
        self.uplink_delay_ms = self.compute_median_delay_ms();
        self.grant_credit(now_ms);
        dead_links
    }

    /// Returns the measurements of `link`, once its first ping has been answered.
    pub fn get_round_trip(&self, link: Link) -> Option<RoundTrip> {
        self.links.get(&link)?.pings.get_round_trip()
    }

    /// Returns the median queueing delay of the latest sampled links. A queue that most links
    /// share is near this node, and a minority of remote ends can neither hide nor fake it.
    pub fn get_uplink_delay_ms(&self) -> u64 {
        self.uplink_delay_ms
    }

    /// Returns the bytes of `class` that wait in the queues of all links.
    pub fn count_queued_bytes(&self, class: Class) -> usize {
        self.links.values().map(|state| state.queues[class as usize].get_unsent_bytes()).sum()
    }

    /// Returns what was sent or dropped since the previous call.
    pub fn take_counters(&mut self) -> SendCountersByType {
        std::mem::take(&mut self.counters)
    }

    fn compute_median_delay_ms(&self) -> u64 {
        let round_trips =
            self.survey.iter_recent_links().filter_map(|link| self.get_round_trip(link));
        let mut delays_ms: Vec<u64> = round_trips.map(RoundTrip::get_queueing_delay_ms).collect();
        let last_index = delays_ms.len().checked_sub(1);
        last_index.map_or(0, |index| *delays_ms.select_nth_unstable(index / 2).1)
    }

    fn update_link(&mut self, now_ms: u64, link: Link) {
        let state = &self.links[&link];
        if state.needs_grant() {
            self.grant_queue.insert((state.last_grant_number, link));
            self.grant_credit(now_ms);
        }
        self.wake_link(link);
    }

    /// Returns whether repair waits for [`Self::grant_credit`], which every tick calls too.
    pub fn has_waiting_repair(&self) -> bool {
        !self.grant_queue.is_empty()
    }

    /// Serves the link with the oldest previous grant first, so a peer that asks for little does not
    /// wait behind those that ask all the time.
    pub fn grant_credit(&mut self, now_ms: u64) {
        while (self.released_bytes >= GRANT_BYTES || self.grant_limit.get_ready_ms() <= now_ms)
            && let Some((_, link)) = self.grant_queue.pop_first()
        {
            if let Some(state) = self.links.get_mut(&link).filter(|state| state.needs_grant()) {
                let byte_count = state.credit.grant_bytes(now_ms, state.get_repair_bytes());
                match self.released_bytes.checked_sub(byte_count) {
                    Some(remaining_bytes) => self.released_bytes = remaining_bytes,
                    None => self.grant_limit.charge_units(now_ms, byte_count as u64),
                }
                self.grant_count += 1;
                state.last_grant_number = self.grant_count;
                self.wake_link(link);
            }
        }
        self.released_bytes = self.released_bytes.min(GRANT_BYTES);
    }

    fn wake_link(&mut self, link: Link) {
        if let Some(state) = self.links.get_mut(&link)
            && !state.is_awake
            && (state.pings.has_due_frame() || state.find_sendable_class().is_some())
        {
            state.is_awake = true;
            self.ready_links.push_back(link);
        }
    }
}
