//! Writes the frames that the send scheduler chooses for one connection.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use kupari_protocol::scheduler::{Frame, FrameHeader, HostDelay, PingTiming, SendScheduler};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::limits::{Limits, SEND_TIMEOUT};
use super::link::LinkId;
use super::socket_times::{SocketTimes, read_socket_times};

/// A scheduler, and the writers that wait for its frames. Clones share them.
#[derive(Clone)]
pub(super) struct SharedScheduler(Arc<Mutex<State>>);

struct State {
    scheduler: SendScheduler<LinkId, Bytes>,
    wakeups: HashMap<LinkId, Arc<Notify>>,
    /// The origin of the scheduler's times.
    origin: Instant,
    /// Whether acknowledgements state their delay, which needs format version 9.
    has_ack_delays: bool,
}

impl SharedScheduler {
    pub fn new(timing: PingTiming) -> Self {
        let scheduler = SendScheduler::new(timing, rand::random());
        let state = State {
            scheduler,
            wakeups: HashMap::new(),
            origin: Instant::now(),
            has_ack_delays: false,
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Calls `operation` with the scheduler and its time, and wakes the writers that then have frames.
    pub fn update<T>(
        &self,
        operation: impl FnOnce(&mut SendScheduler<LinkId, Bytes>, u64) -> T,
    ) -> T {
        let State { scheduler, wakeups, origin, .. } = &mut *self.lock_state();
        let result = operation(scheduler, origin.elapsed().as_millis() as u64);
        let ready_links = std::iter::from_fn(|| scheduler.pop_ready_link());
        ready_links.filter_map(|id| wakeups.get(&id)).for_each(|wakeup| wakeup.notify_one());
        result
    }

    pub fn set_ack_delays(&self, has_ack_delays: bool) {
        self.lock_state().has_ack_delays = has_ack_delays;
    }

    /// Returns the signal on which the writer of the new link waits.
    pub fn open_link(&self, id: LinkId) -> Arc<Notify> {
        let wakeup = self.lock_state().wakeups.entry(id).or_default().clone();
        self.update(|scheduler, now_ms| scheduler.open_link(now_ms, id));
        wakeup
    }

    pub fn close_link(&self, id: LinkId) {
        let mut state = self.lock_state();
        state.wakeups.remove(&id);
        state.scheduler.close_link(id);
    }

    /// Passes on the header of a frame that arrived on link `id`, whose descriptor is `socket`.
    pub fn handle_header(&self, id: LinkId, socket: RawFd, header: FrameHeader) {
        self.update(|scheduler, now_ms| match header {
            FrameHeader::Chunk { .. } => scheduler.handle_chunk(id),
            FrameHeader::Ping(token) => scheduler.handle_ping(id, token),
            FrameHeader::Ack { token, wait_ms: remote_wait_ms } => {
                let SocketTimes { wait_ms, min_round_trip_ms, .. } = read_socket_times(socket);
                let host_delay = HostDelay { wait_ms: wait_ms + remote_wait_ms, min_round_trip_ms };
                scheduler.handle_ack(now_ms, id, token, host_delay);
            }
        });
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Takes further frames only once the socket has accepted the previous ones. Frames that are ready
/// together share a TLS record and a system call. Each write sets `has_written`.
pub(super) async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    socket: RawFd,
    limits: &Limits,
    scheduler: &SharedScheduler,
    id: LinkId,
    wakeup: &Notify,
    has_written: &AtomicBool,
) -> io::Result<Infallible> {
    let mut frames = Vec::new();
    loop {
        let has_ack_delays = scheduler.lock_state().has_ack_delays;
        scheduler.update(|scheduler, now_ms| {
            let mut byte_count = 0;
            while byte_count < limits.write_bytes
                && let Some(frame) = scheduler.poll_frame(now_ms, id)
            {
                byte_count += frame.get_wire_bytes();
                let mut header = frame.get_header();
                if let FrameHeader::Ack { wait_ms, .. } = &mut header
                    && has_ack_delays
                {
                    *wait_ms = read_socket_times(socket).wait_ms;
                }
                frames.push((header.to_bytes(), frame));
            }
        });
        if frames.is_empty() {
            wakeup.notified().await;
            continue;
        }
        let parts = frames.iter().flat_map(|(header, frame)| [header, get_body(frame)]);
        let mut slices: Vec<_> = parts.map(IoSlice::new).collect();
        timeout(SEND_TIMEOUT, write_slices(&mut writer, &mut slices)).await??;
        has_written.store(true, Ordering::Relaxed);
        frames.clear();
    }
}

fn get_body(frame: &Frame<Bytes>) -> &[u8] {
    match frame {
        Frame::Chunk { payload, range, .. } => &payload[range.clone()],
        Frame::Ping(_) | Frame::Ack(_) => &[],
    }
}

async fn write_slices(
    writer: &mut (impl AsyncWrite + Unpin),
    mut slices: &mut [IoSlice<'_>],
) -> io::Result<()> {
    while !slices.is_empty() {
        match writer.write_vectored(slices).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut slices, byte_count),
        }
    }
    writer.flush().await
}
