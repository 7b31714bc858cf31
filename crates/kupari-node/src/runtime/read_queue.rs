//! Holds back the inputs that need the disk, until other threads have read what they need.
//!
//! A read of the archive may hang, and keeps its thread after its client has gone. So those reads have limits of
//! their own, beyond which their inputs are refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kupari_protocol::{Input, Node};
use kupari_types::AccountId;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::storage::{DiskHistory, ReadAhead, ReadAheadResult};

/// The requests of clients and siblings that are read at once, without and with the archive.
const MAX_CLIENT_READ_COUNT: usize = 32;
/// The same for other members, who thus cannot delay clients. Each has at most one query here.
const MAX_PEER_READ_COUNT: usize = 2;
/// Bounds the memory of the waiting inputs, in ids. Further ones go to the core, which has its own limits.
const MAX_TOTAL_WEIGHT: usize = 500_000;
/// The part of that which may wait for the archive.
const MAX_ARCHIVE_WEIGHT: usize = MAX_TOTAL_WEIGHT / 2;
const INPUT_WEIGHT: usize = 16;
/// How long an input waits for the other reads of the archive.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// While a member's query has waited for this long, the core does not read for its next one either.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct FinishedRead {
    input: Input,
    /// `None` if the archive is too slow.
    result: Result<Option<ReadAheadResult>, JoinError>,
    weight: usize,
}

/// The limits of one kind of sender.
struct Permits {
    local: Semaphore,
    archive: Semaphore,
    archive_weight: Semaphore,
}

impl Permits {
    fn new(read_count: usize) -> Arc<Self> {
        let [local, archive, archive_weight] =
            [read_count, read_count, MAX_ARCHIVE_WEIGHT].map(Semaphore::new);
        Arc::new(Self { local, archive, archive_weight })
    }

    async fn run_read(
        &self,
        read_ahead: ReadAhead,
        weight: usize,
    ) -> Result<Option<ReadAheadResult>, JoinError> {
        let permit = self.local.acquire().await;
        let read_ahead = match spawn_blocking(|| read_ahead.run_without_archive()).await? {
            Ok(result) => return Ok(Some(result)),
            Err(read_ahead) => read_ahead,
        };
        drop(permit);
        let Ok(_weight) = self.archive_weight.try_acquire_many(weight as u32) else {
            return Ok(None);
        };
        let Ok(_permit) = timeout(ARCHIVE_TIMEOUT, self.archive.acquire()).await else {
            return Ok(None);
        };
        spawn_blocking(|| read_ahead.run()).await.map(Some)
    }
}

pub(super) struct ReadQueue {
    reads: JoinSet<FinishedRead>,
    client_permits: Arc<Permits>,
    peer_permits: Arc<Permits>,
    /// With the arrival of each one's query.
    waiting_peers: BTreeMap<AccountId, Instant>,
    total_weight: usize,
}

impl ReadQueue {
    pub fn new() -> Self {
        Self {
            reads: JoinSet::new(),
            client_permits: Permits::new(MAX_CLIENT_READ_COUNT),
            peer_permits: Permits::new(MAX_PEER_READ_COUNT),
            waiting_peers: BTreeMap::new(),
            total_weight: 0,
        }
    }

    /// Returns `input` if `node` should handle it at once.
    pub fn admit_input(&mut self, node: &mut Node<DiskHistory>, input: Input) -> Option<Input> {
        let peer = get_peer(&input);
        let Some(hint) = node.get_read_hint(&input) else { return Some(input) };
        let weight = INPUT_WEIGHT + hint.ids.len();
        if let Some(arrival) = peer.and_then(|peer| self.waiting_peers.get(&peer)) {
            let may_hang =
                arrival.elapsed() >= PEER_TIMEOUT && node.history_mut().get_archived_bytes() > 0;
            return (!may_hang).then_some(input);
        } else if self.total_weight >= MAX_TOTAL_WEIGHT {
            return Some(input);
        }
        let Some(read_ahead) = node.history_mut().start_read_ahead(hint) else {
            return Some(input);
        };
        self.total_weight += weight;
        self.waiting_peers.extend(peer.map(|peer| (peer, Instant::now())));
        let permits =
            if peer.is_some() { &self.peer_permits } else { &self.client_permits }.clone();
        self.reads.spawn(async move {
            FinishedRead { input, result: permits.run_read(read_ahead, weight).await, weight }
        });
        None
    }

    /// Returns `None` if no input waits. Cancel-safe.
    pub async fn receive_read(&mut self) -> Option<Result<FinishedRead, JoinError>> {
        self.reads.join_next().await
    }

    pub fn try_receive_read(&mut self) -> Option<Result<FinishedRead, JoinError>> {
        self.reads.try_join_next()
    }

    /// Caches the result of `read`. Returns its input, and whether the core may handle that without hanging.
    pub fn finish_read(
        &mut self,
        history: &mut DiskHistory,
        read: FinishedRead,
    ) -> Result<(Input, bool), JoinError> {
        self.total_weight -= read.weight;
        if let Some(peer) = get_peer(&read.input) {
            self.waiting_peers.remove(&peer);
        }
        let is_read = read.result?.map(|result| history.finish_read_ahead(result)).is_some();
        Ok((read.input, is_read))
    }
}

fn get_peer(input: &Input) -> Option<AccountId> {
    if let Input::PeerMessage { from, .. } = input { Some(*from) } else { None }
}
