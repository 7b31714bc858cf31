//! One direction of a TCP connection: its socket buffer, its congestion window, and the delay that a
//! lost packet causes for everything behind it.

use std::collections::VecDeque;

use kupari_protocol::scheduler::{Frame, NOT_SENT_LOW_WATER_BYTES};
use rand::RngExt;

use super::bottlenecks::MAX_QUEUE_MS;
use super::shape::Path;
use crate::SimulationRng;

const SEGMENT_BYTES: usize = 1_448;
/// The IP and TCP headers of a segment.
const SEGMENT_HEADER_BYTES: usize = 52;
pub(super) const PACKET_BYTES: usize = SEGMENT_BYTES + SEGMENT_HEADER_BYTES;
const TLS_RECORD_BYTES: usize = 22;
/// What `ss` showed on idle connections between sites.
const INITIAL_WINDOW_BYTES: usize = 18 * SEGMENT_BYTES;
/// Linux adds this to the round trip before it retransmits the last packet.
const MIN_RETRANSMISSION_TIMEOUT_MS: u64 = 200;
/// A window that has not limited the connection for this long is reset.
const WINDOW_LIFETIME_MS: u64 = 2_000;

pub(super) struct Connection<Payload> {
    unsent: VecDeque<Frame<Payload>>,
    /// When each sent frame is acknowledged, and its size.
    in_flight: VecDeque<(u64, usize)>,
    window_bytes: usize,
    window_limited_ms: u64,
    last_arrival_ms: u64,
    /// Until then the connection waits for an acknowledgement or a retransmission.
    pub blocked_until_ms: u64,
}

impl<Payload> Connection<Payload> {
    pub fn new() -> Self {
        Self {
            unsent: VecDeque::new(),
            in_flight: VecDeque::new(),
            window_bytes: INITIAL_WINDOW_BYTES,
            window_limited_ms: 0,
            last_arrival_ms: 0,
            blocked_until_ms: 0,
        }
    }

    /// Takes frames from `poll_frame` while the socket has room.
    pub fn fill_socket(&mut self, mut poll_frame: impl FnMut() -> Option<Frame<Payload>>) {
        while self.count_unsent_bytes() < NOT_SENT_LOW_WATER_BYTES
            && let Some(frame) = poll_frame()
        {
            self.unsent.push_back(frame);
        }
    }

    pub fn count_unsent_bytes(&self) -> usize {
        self.unsent.iter().map(Frame::get_wire_bytes).sum()
    }

    /// Sends the next frame, and returns it with its arrival time. Returns `None` if there is none,
    /// or after setting `blocked_until_ms`. `enqueue_bytes` returns the time in the path's queues, or
    /// `None` if one is full.
    pub fn transmit_frame(
        &mut self,
        now_ms: u64,
        path: &Path,
        rng: &mut SimulationRng,
        enqueue_bytes: impl FnOnce(usize) -> Option<u64>,
    ) -> Option<(Frame<Payload>, u64)> {
        let byte_count = self.unsent.front()?.get_wire_bytes() + TLS_RECORD_BYTES;
        self.in_flight.retain(|&(acknowledged_ms, _)| acknowledged_ms > now_ms);
        if now_ms > self.window_limited_ms + WINDOW_LIFETIME_MS {
            self.window_bytes = INITIAL_WINDOW_BYTES;
        }
        let in_flight_bytes: usize = self.in_flight.iter().map(|(_, byte_count)| byte_count).sum();
        if in_flight_bytes >= self.window_bytes {
            let (acknowledged_ms, _) = self.in_flight[0];
            // Slow start, until the queues on the path are longer than its round trip.
            if self.last_arrival_ms <= now_ms + 2 * path.round_trip_ms {
                let acknowledged =
                    self.in_flight.iter().take_while(|sent| sent.0 == acknowledged_ms);
                self.window_bytes += acknowledged.map(|(_, byte_count)| byte_count).sum::<usize>();
            }
            (self.blocked_until_ms, self.window_limited_ms) = (acknowledged_ms, now_ms);
            return None;
        }
        let segment_count = byte_count.div_ceil(SEGMENT_BYTES);
        let Some(queue_ms) = enqueue_bytes(byte_count + segment_count * SEGMENT_HEADER_BYTES)
        else {
            // A long transfer has acknowledgements that slow it down in time.
            if in_flight_bytes >= INITIAL_WINDOW_BYTES {
                (self.window_bytes, self.blocked_until_ms) = (in_flight_bytes, self.in_flight[0].0);
                return None;
            }
            self.window_bytes = (self.window_bytes / 2).max(SEGMENT_BYTES);
            // A full queue drops the whole tail, and has inflated the estimate of the round trip.
            let probe_ms = 2 * (path.round_trip_ms + rng.random_range(0..MAX_QUEUE_MS))
                + MIN_RETRANSMISSION_TIMEOUT_MS;
            (self.blocked_until_ms, self.window_limited_ms) = (now_ms + probe_ms, now_ms);
            return None;
        };
        // Later segments reveal a loss within a round trip. Only a timeout reveals that of the last.
        let loss_ms = match (0..segment_count).position(|_| rng.random_bool(path.loss_probability))
        {
            None => 0,
            Some(0) => path.round_trip_ms + MIN_RETRANSMISSION_TIMEOUT_MS,
            Some(_) => path.round_trip_ms * 5 / 4,
        };
        let travel_ms = (path.round_trip_ms + rng.random_range(0..=path.jitter_ms)).div_ceil(2);
        self.last_arrival_ms = self.last_arrival_ms.max(now_ms + queue_ms + loss_ms + travel_ms);
        self.in_flight.push_back((self.last_arrival_ms + path.round_trip_ms / 2, byte_count));
        Some((self.unsent.pop_front()?, self.last_arrival_ms))
    }
}
