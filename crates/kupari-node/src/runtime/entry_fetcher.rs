//! Fetches history entries from the siblings while the storage is being opened.
//!
//! It waits for a sibling without a timeout, because a node that gave up its log could not continue
//! without one either. It answers the siblings' requests too, which may be in the same state.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kupari_protocol::SiblingMessage;
use kupari_protocol::history::{HistoryEntry, HistoryPosition};
use kupari_protocol::scheduler::Traffic;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::ReplicaId;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use super::Host;
use crate::handle::LocalStatus;
use crate::storage::read_unindexed_entry;
use crate::transport::{Endpoint, Event, Transport};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A sibling without the entry does not answer. The link to one that does not run closes earlier than this.
const MAX_IDLE_POLL_COUNT: u32 = 10;
const WAITING_REASON: &str = "a sibling to supply the history that this node's log needs";

pub(super) struct EntryRequest {
    start: HistoryPosition,
    responder: oneshot::Sender<Option<Arc<HistoryEntry>>>,
}

/// Blocks until [`serve_entry_requests`] answers. Its end is an error, so that a shutdown discards no log.
pub(super) fn request_entry(
    requests: &mpsc::Sender<EntryRequest>,
    start: HistoryPosition,
) -> io::Result<Option<Arc<HistoryEntry>>> {
    let (responder, response) = oneshot::channel();
    requests.blocking_send(EntryRequest { start, responder }).map_err(io::Error::other)?;
    response.blocking_recv().map_err(io::Error::other)
}

/// Answers `requests` until their sender is dropped. It opens no link before the first one.
pub(super) async fn serve_entry_requests(
    host: &mut Host,
    mut requests: mpsc::Receiver<EntryRequest>,
) -> io::Result<()> {
    let Some(mut request) = requests.recv().await else { return Ok(()) };
    let mut fetcher = EntryFetcher::start(host)?;
    loop {
        // The requester blocks until it has the response.
        let _ = request.responder.send(fetcher.fetch_entry(host, request.start).await?);
        request = loop {
            tokio::select! {
                request = requests.recv() => match request {
                    Some(request) => break request,
                    None => return Ok(()),
                },
                event = fetcher.transport.receive_event() => {
                    fetcher.handle_event(host, event).await?;
                }
            }
        };
    }
}

struct EntryFetcher {
    transport: Transport,
    connected_siblings: BTreeSet<ReplicaId>,
    /// An answer names no position, so each link has at most one unanswered request.
    busy_siblings: BTreeSet<ReplicaId>,
}

impl EntryFetcher {
    fn start(host: &mut Host) -> io::Result<Self> {
        tracing::warn!("waiting on {WAITING_REASON}");
        let fault = Some(WAITING_REASON.to_owned());
        host.backend.status.send_replace(LocalStatus { fault, ..Default::default() });
        let transport = host.start_transport()?;
        transport.set_restored(true);
        Ok(Self { transport, connected_siblings: BTreeSet::new(), busy_siblings: BTreeSet::new() })
    }

    /// Returns the entry and its sender, if `event` answers a request.
    async fn handle_event(
        &mut self,
        host: &Host,
        event: Event,
    ) -> io::Result<Option<(ReplicaId, Arc<HistoryEntry>)>> {
        match event {
            Event::Link { endpoint: Endpoint::Sibling(replica), is_connected } => {
                self.busy_siblings.remove(&replica);
                self.connected_siblings.remove(&replica);
                self.connected_siblings.extend(is_connected.then_some(replica));
            }
            Event::Message { from: from @ Endpoint::Sibling(replica), bytes } => {
                match decode(&bytes) {
                    Ok(SiblingMessage::IntactEntry(entry))
                        if self.busy_siblings.remove(&replica) =>
                    {
                        return Ok(Some((replica, entry)));
                    }
                    Ok(SiblingMessage::FetchIntactEntry { start }) => {
                        let directory = host.setup.config.data_directory.clone();
                        let result =
                            spawn_blocking(move || read_unindexed_entry(&directory, start));
                        if let Ok(entry) = result.await? {
                            let bytes = encode(&SiblingMessage::IntactEntry(entry.into())).into();
                            self.transport.send_message(from, Traffic::ORDERED, bytes);
                        }
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        Ok(None)
    }

    async fn fetch_entry(
        &mut self,
        host: &mut Host,
        start: HistoryPosition,
    ) -> io::Result<Option<Arc<HistoryEntry>>> {
        let mut queried_siblings = BTreeSet::new();
        let (mut idle_poll_count, mut poll_time) = (0, Instant::now() + POLL_INTERVAL);
        loop {
            if idle_poll_count == MAX_IDLE_POLL_COUNT {
                if self.busy_siblings.is_subset(&queried_siblings) {
                    return Ok(None);
                }
                // A sibling that lacked an earlier entry may have this one. Should it answer the earlier
                // request after all, the checksum refuses that entry.
                self.busy_siblings.retain(|replica| queried_siblings.contains(replica));
                idle_poll_count = 0;
            }
            self.transport.check_identity().map_err(io::Error::other)?;
            for &replica in &self.connected_siblings {
                if self.busy_siblings.insert(replica) {
                    queried_siblings.insert(replica);
                    let bytes = encode(&SiblingMessage::FetchIntactEntry { start }).into();
                    self.transport.send_message(
                        Endpoint::Sibling(replica),
                        Traffic::ORDERED,
                        bytes,
                    );
                }
            }
            tokio::select! {
                event = self.transport.receive_event() => {
                    if matches!(event, Event::Link { endpoint: Endpoint::Sibling(_), .. }) {
                        idle_poll_count = 0;
                    }
                    if let Some((replica, entry)) = self.handle_event(host, event).await?
                        && queried_siblings.contains(&replica)
                    {
                        return Ok(Some(entry));
                    }
                }
                () = sleep_until(poll_time) => {
                    let mut siblings = self.connected_siblings.iter();
                    let is_idle = siblings.len() > 0
                        && !siblings.any(|&replica| self.transport.take_is_receiving(replica));
                    idle_poll_count = if is_idle { idle_poll_count + 1 } else { 0 };
                    poll_time = Instant::now() + POLL_INTERVAL;
                }
                Ok(()) = host.routes.changed() => {
                    self.transport.set_routes(host.routes.borrow_and_update().clone());
                }
                // A dropped call is answered with the fault.
                Some(_) = host.backend.calls.recv() => {}
            }
        }
    }
}
