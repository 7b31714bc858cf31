//! One authenticated connection, which a reader and a writer share.

use std::convert::Infallible;
use std::io;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kupari_pool::{Lease, Pool};
use kupari_protocol::scheduler::{CHUNK_BYTES, Class, FrameHeader, Traffic};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::NodeId;
use super::budget::PeerBudget;
use super::handshake::Connection;
use super::identity::ConnectedProcess;
use super::limits::Limits;
use super::reader::{Received, read_frames};
use super::socket_times::read_socket_times;
use super::stalls::MIN_STALLED_TIMEOUT_COUNT;
use super::writer::{SharedScheduler, write_frames};

/// The memory that a queued message occupies besides its bytes.
const QUEUED_MESSAGE_OVERHEAD_BYTES: usize = 256;
/// How long a link still reads after the remote end has reset it. The socket may hold the last messages of
/// a node that has lost its disks since, and so the only copy of payment ids.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
/// The first byte of the transport's own message, which tells a peer whether its sender leads, and a
/// sibling who leads the other members. No message of the protocol starts with it.
pub(super) const ROLE_TAG: u8 = 0xff;
pub(super) const ROLE_TRAFFIC: Traffic =
    Traffic { name: "role", class: Class::Control, lifetime_ms: u64::MAX };

/// Returns whether the sender leads, if `message` is from [`Link::announce_role`].
pub(super) fn decode_role(message: &[u8]) -> Option<bool> {
    if let [ROLE_TAG, is_leading] = *message { Some(is_leading != 0) } else { None }
}

/// Unique within one transport.
pub(super) type LinkId = u64;

/// A message that holds its share of a queue's capacity until it is dropped.
pub(super) struct QueuedMessage {
    pub bytes: Bytes,
    pub _permit: OwnedSemaphorePermit,
    pub _lease: Option<Lease>,
}

impl AsRef<[u8]> for QueuedMessage {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What a link reports: any number of messages, then at most one error.
pub(super) struct LinkReport {
    pub id: LinkId,
    pub remote: NodeId,
    pub result: io::Result<QueuedMessage>,
}

/// What all peer links, or all sibling links, have in common.
pub(super) struct LinkGroup {
    limits: &'static Limits,
    pub budget: Option<PeerBudget>,
    pub scheduler: SharedScheduler,
    report_sender: mpsc::UnboundedSender<LinkReport>,
    /// Bounded by the receive window of each link. The window also makes it fair: a message waits
    /// behind at most one window of every other link.
    pub reports: mpsc::UnboundedReceiver<LinkReport>,
}

/// The transport's end of a link. Dropping it closes the connection and discards unsent messages.
pub(super) struct Link {
    pub id: LinkId,
    pub remote: NodeId,
    pub opened_at: Instant,
    /// Whether the remote node takes the messages for its endpoint: it is a sibling, or it leads.
    pub may_send: bool,
    /// The kernel's consecutive retransmission timeouts, as of [`Link::update_timeout_count`].
    pub timeout_count: u8,
    /// The driver owns the descriptor, and closes it shortly before the transport drops a failed link.
    socket: RawFd,
    /// Whether the socket may have data that the remote machine has not acknowledged.
    has_written: Arc<AtomicBool>,
    scheduler: SharedScheduler,
    send_capacity: Arc<Semaphore>,
    /// Cancelled when a pool needs the memory of one of the link's messages.
    eviction: CancellationToken,
    /// Set by each chunk of a message but its last.
    is_receiving: Arc<AtomicBool>,
    _close_signal: oneshot::Sender<Infallible>,
}

impl LinkGroup {
    pub fn new(
        limits: &'static Limits,
        budget: Option<PeerBudget>,
        scheduler: SharedScheduler,
    ) -> Self {
        let (report_sender, reports) = mpsc::unbounded_channel();
        Self { limits, budget, scheduler, report_sender, reports }
    }

    /// Returns the link and the future that does its I/O.
    pub fn open_link(
        &self,
        id: LinkId,
        Connection { remote, remote_process, stream, .. }: Connection,
        process: Arc<ConnectedProcess>,
    ) -> (Link, impl Future<Output = ()> + Send + use<>) {
        let (_close_signal, closed) = oneshot::channel();
        let socket = stream.get_ref().0.get_ref().as_raw_fd();
        let link = Link {
            id,
            remote,
            opened_at: Instant::now(),
            may_send: remote_process.is_leading,
            timeout_count: 0,
            socket,
            has_written: Arc::default(),
            scheduler: self.scheduler.clone(),
            send_capacity: Arc::new(Semaphore::new(self.limits.max_send_queue_bytes)),
            eviction: CancellationToken::new(),
            is_receiving: Arc::default(),
            _close_signal,
        };
        let (is_receiving, has_written) = (link.is_receiving.clone(), link.has_written.clone());
        let (limits, scheduler) = (self.limits, self.scheduler.clone());
        let (eviction, reports) = (link.eviction.clone(), self.report_sender.clone());
        let budget = self.budget.clone().map(|budget| (budget, remote.member));
        let wakeup = scheduler.open_link(id);
        let driver = async move {
            // An error means that the transport was dropped, and `closed` is then ready too.
            let report = |result| drop(reports.send(LinkReport { id, remote, result }));
            let (reader, writer) = tokio::io::split(stream);
            let reading =
                read_frames(reader, limits, budget, &eviction, |received| match received {
                    Received::Header(header) => {
                        process.note_frame();
                        if let FrameHeader::Chunk { remaining_bytes, .. } = header
                            && remaining_bytes as usize > CHUNK_BYTES
                        {
                            is_receiving.store(true, Ordering::Relaxed);
                        }
                        scheduler.handle_header(id, socket, header);
                    }
                    Received::Message(message) => report(Ok(message)),
                });
            let writing = async {
                let Err(error) =
                    write_frames(writer, socket, limits, &scheduler, id, &wakeup, &has_written)
                        .await;
                if matches!(error.kind(), BrokenPipe | ConnectionReset) {
                    tokio::time::sleep(DRAIN_TIMEOUT).await;
                }
                error
            };
            tokio::select! {
                biased;
                _ = closed => {}
                () = eviction.cancelled() => {
                    report(Err(io::Error::other("other links need the memory of this link")));
                }
                error = writing => report(Err(error)),
                Err(error) = reading => {
                    // Links close without a TLS alert. The frame headers reveal a truncated message.
                    let is_closed = error.kind() == io::ErrorKind::UnexpectedEof;
                    report(Err(if is_closed { io::Error::other("closed remotely") } else { error }));
                }
            }
        };
        (link, driver)
    }
}

impl Link {
    /// Returns whether part of a large message has arrived since the last call.
    pub fn take_is_receiving(&self) -> bool {
        self.is_receiving.swap(false, Ordering::Relaxed)
    }

    pub fn update_timeout_count(&mut self) {
        if self.has_written.swap(false, Ordering::Relaxed) {
            let times = read_socket_times(self.socket);
            let is_waiting = times.unacknowledged_count > 0;
            self.has_written.fetch_or(is_waiting, Ordering::Relaxed);
            self.timeout_count = if is_waiting { times.timeout_count } else { 0 };
        }
    }

    /// Returns whether the link is [reported as disconnected](super::stalls), although it is open.
    pub fn is_stalled(&self) -> bool {
        self.timeout_count >= MIN_STALLED_TIMEOUT_COUNT
    }

    /// Tells the remote node whether this one leads.
    pub fn announce_role(&self, is_leading: bool) -> io::Result<()> {
        self.send_message(ROLE_TRAFFIC, vec![ROLE_TAG, is_leading.into()].into(), None)
    }

    /// Queues `bytes`, which must not exceed the size limit. Fails if the send queue is full.
    /// The message counts toward `pool` until it is written.
    pub fn send_message(
        &self,
        traffic: Traffic,
        bytes: Bytes,
        pool: Option<&Pool>,
    ) -> io::Result<()> {
        let (byte_count, cost) = (bytes.len(), bytes.len() + QUEUED_MESSAGE_OVERHEAD_BYTES);
        let permit = self.send_capacity.clone().try_acquire_many_owned(cost as u32);
        let _permit = permit.map_err(|_| io::Error::other("the send queue is full"))?;
        let _lease = pool.map(|pool| {
            pool.for_owner(self.remote.member.0.into()).acquire_lease(cost, &self.eviction)
        });
        let payload = Bytes::from_owner(QueuedMessage { bytes, _permit, _lease });
        self.scheduler.update(|scheduler, now_ms| {
            scheduler.enqueue(now_ms, self.id, traffic, byte_count, payload);
        });
        Ok(())
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.scheduler.close_link(self.id);
    }
}
