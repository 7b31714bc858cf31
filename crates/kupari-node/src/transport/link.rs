//! One authenticated connection that carries frames: a big-endian `u32` length, then the bytes.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use kupari_pool::{Lease, Pool};
use kupari_types::{MemberId, RateLimit};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::NodeId;
use super::handshake::Connection;
use super::limits::{
    Limits, PEER_BURST_BYTES, PEER_BURST_FRAMES, PEER_BYTES_PER_SECOND, PEER_FRAMES_PER_SECOND,
    PEER_POOL_BYTES, SEND_TIMEOUT,
};

/// The largest allocation that a length prefix causes before the frame's bytes arrive.
const INITIAL_FRAME_CAPACITY: usize = 64 * 1_024;
/// The largest number of frames in one vectored write.
const MAX_FRAMES_PER_WRITE: usize = 32;
/// The memory that a queued frame occupies besides its bytes.
const QUEUED_FRAME_OVERHEAD_BYTES: usize = 128;

/// Unique within one transport.
pub(super) type LinkId = u64;

/// A frame that holds its share of a queue's capacity until it is dropped.
pub(super) struct QueuedFrame {
    pub bytes: Bytes,
    queued_at: Instant,
    _permit: OwnedSemaphorePermit,
    _lease: Option<Lease>,
}

/// The limits that hold across all peer links, however many members misbehave.
#[derive(Clone)]
pub(super) struct PeerBudget {
    pub receive_memory: Pool,
    pub send_memory: Pool,
    /// By member, so that a new link starts with the debt of the previous one.
    read_rates: Arc<Mutex<Vec<ReadRate>>>,
    /// The origin of the rates' times.
    origin: Instant,
}

#[derive(Clone, Copy)]
struct ReadRate {
    frames: RateLimit,
    bytes: RateLimit,
}

impl PeerBudget {
    pub fn new(member_count: usize) -> Self {
        let read_rate = ReadRate {
            frames: RateLimit::new(PEER_FRAMES_PER_SECOND / member_count as u64, PEER_BURST_FRAMES),
            bytes: RateLimit::new(PEER_BYTES_PER_SECOND / member_count as u64, PEER_BURST_BYTES),
        };
        Self {
            receive_memory: Pool::new(PEER_POOL_BYTES),
            send_memory: Pool::new(PEER_POOL_BYTES),
            read_rates: Arc::new(Mutex::new(vec![read_rate; member_count])),
            origin: Instant::now(),
        }
    }

    /// Charges `member` for a frame of `byte_count` bytes, and waits until it may be read.
    async fn admit_frame(&self, member: MemberId, byte_count: usize) {
        let now_ms = self.origin.elapsed().as_millis() as u64;
        let ready_ms = {
            let mut rates = self.read_rates.lock().unwrap_or_else(PoisonError::into_inner);
            let ReadRate { frames, bytes } = &mut rates[member.index()];
            frames.charge_units(now_ms, 1);
            bytes.charge_units(now_ms, byte_count as u64);
            frames.get_ready_ms().max(bytes.get_ready_ms())
        };
        if ready_ms > now_ms {
            sleep_until(self.origin + Duration::from_millis(ready_ms)).await;
        }
    }
}

/// What a link reports: any number of frames, then at most one error.
pub(super) struct LinkReport {
    pub id: LinkId,
    pub remote: NodeId,
    pub result: io::Result<QueuedFrame>,
}

/// The transport's end of a link. Dropping it closes the connection and discards unsent frames.
pub(super) struct Link {
    pub id: LinkId,
    pub remote: NodeId,
    pub opened_at: Instant,
    send_queue: mpsc::UnboundedSender<QueuedFrame>,
    send_capacity: Arc<Semaphore>,
    /// Cancelled when a pool needs the memory of one of the link's frames.
    eviction: CancellationToken,
    _close_signal: oneshot::Sender<Infallible>,
}

impl Link {
    /// Returns the link and the future that does its I/O.
    ///
    /// `reports` is bounded by the receive window of each link. The window also makes it fair: a
    /// frame waits behind at most one window of every other link.
    pub fn open(
        id: LinkId,
        Connection { remote, stream }: Connection,
        limits: &'static Limits,
        budget: Option<PeerBudget>,
        reports: mpsc::UnboundedSender<LinkReport>,
    ) -> (Self, impl Future<Output = ()> + Send) {
        let (send_queue, outgoing_frames) = mpsc::unbounded_channel();
        let (_close_signal, closed) = oneshot::channel();
        let eviction = CancellationToken::new();
        let driver_eviction = eviction.clone();
        let driver = async move {
            // An error means that the transport was dropped, and `closed` is then ready too.
            let report = |result| drop(reports.send(LinkReport { id, remote, result }));
            let (reader, writer) = tokio::io::split(stream);
            let deliver_frame = |frame| report(Ok(frame));
            let budget = budget.map(|budget| (budget, remote.member));
            let reading = read_frames(reader, limits, budget, &driver_eviction, deliver_frame);
            tokio::select! {
                biased;
                _ = closed => {}
                () = driver_eviction.cancelled() => {
                    report(Err(io::Error::other("newer frames need the memory of this link")));
                }
                Err(error) = write_frames(writer, outgoing_frames) => report(Err(error)),
                Err(error) = reading => {
                    // Links close without a TLS alert. The length prefix reveals a truncated frame.
                    let is_closed = error.kind() == io::ErrorKind::UnexpectedEof;
                    report(Err(if is_closed { io::Error::other("closed remotely") } else { error }));
                }
            }
        };
        let send_capacity = Arc::new(Semaphore::new(limits.max_send_queue_bytes));
        let opened_at = Instant::now();
        (Self { id, remote, opened_at, send_queue, send_capacity, eviction, _close_signal }, driver)
    }

    /// Queues `bytes`, which must not exceed the frame limit. Fails if the send queue is full.
    /// The frame counts toward `pool` until it is written.
    pub fn send_frame(&self, bytes: Bytes, pool: Option<&Pool>) -> io::Result<()> {
        let cost = (bytes.len() + QUEUED_FRAME_OVERHEAD_BYTES) as u32;
        let permit = self.send_capacity.clone().try_acquire_many_owned(cost);
        let _permit = permit.map_err(|_| io::Error::other("the send queue is full"))?;
        let _lease = pool.map(|pool| pool.acquire_lease(cost as usize, &self.eviction));
        // An error means that the driver failed, which it reports itself.
        let _ =
            self.send_queue.send(QueuedFrame { bytes, queued_at: Instant::now(), _permit, _lease });
        Ok(())
    }
}

pub(super) async fn read_frames(
    mut reader: impl AsyncRead + Unpin,
    limits: &Limits,
    budget: Option<(PeerBudget, MemberId)>,
    eviction: &CancellationToken,
    deliver_frame: impl Fn(QueuedFrame),
) -> io::Result<Infallible> {
    let window = Arc::new(Semaphore::new(limits.receive_window_bytes));
    let min_cost = limits.receive_window_bytes / limits.receive_window_frames;
    loop {
        let length = reader.read_u32().await? as usize;
        if length > limits.max_frame_bytes {
            let message =
                format!("frame of {length} bytes exceeds the limit of {}", limits.max_frame_bytes);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        if let Some((budget, member)) = &budget {
            budget.admit_frame(*member, length).await;
        }
        let cost = length.clamp(min_cost, limits.receive_window_bytes) as u32;
        let _permit = window.clone().acquire_many_owned(cost).await.map_err(io::Error::other)?;
        let is_large = length > limits.receive_window_bytes;
        let pool = budget.as_ref().filter(|_| is_large).map(|(budget, _)| &budget.receive_memory);
        let lease = pool.map(|pool| pool.acquire_lease(0, eviction));
        let mut bytes = Vec::with_capacity(length.min(INITIAL_FRAME_CAPACITY));
        let mut body = (&mut reader).take(length as u64);
        while bytes.len() < length {
            // Only bytes that have arrived count, so announcing a frame evicts nobody.
            match body.read_buf(&mut bytes).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                byte_count => lease.iter().for_each(|lease| lease.add_units(byte_count)),
            }
        }
        let queued_at = Instant::now();
        deliver_frame(QueuedFrame { bytes: bytes.into(), queued_at, _permit, _lease: lease });
    }
}

/// Writes the frames that are queued together in one TLS record and system call, if they fit.
async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    mut queue: mpsc::UnboundedReceiver<QueuedFrame>,
) -> io::Result<()> {
    let mut frames = Vec::new();
    while queue.recv_many(&mut frames, MAX_FRAMES_PER_WRITE).await > 0 {
        let prefixes: Vec<_> =
            frames.iter().map(|frame| (frame.bytes.len() as u32).to_be_bytes()).collect();
        let mut slices: Vec<_> = std::iter::zip(&prefixes, &frames)
            .flat_map(|(prefix, frame)| [IoSlice::new(prefix), IoSlice::new(&frame.bytes)])
            .collect();
        let mut unwritten = slices.as_mut_slice();
        let writing = async {
            while !unwritten.is_empty() {
                match writer.write_vectored(unwritten).await? {
                    0 => return Err(io::ErrorKind::WriteZero.into()),
                    byte_count => IoSlice::advance_slices(&mut unwritten, byte_count),
                }
            }
            writer.flush().await
        };
        timeout_at(frames[0].queued_at + SEND_TIMEOUT, writing).await??;
        frames.clear();
    }
    Ok(())
}
