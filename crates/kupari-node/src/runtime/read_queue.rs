//! Holds back the inputs that need the disk, until other threads have read what they need.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_protocol::{Input, Node};
use kupari_types::AccountId;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet, spawn_blocking};

use crate::storage::{DiskHistory, ReadAheadResult};

/// The requests of clients and siblings that are read at once.
const MAX_CLIENT_READ_COUNT: usize = 32;
/// The same for other members, who thus cannot delay clients. Each has at most one query here.
const MAX_PEER_READ_COUNT: usize = 2;
/// Bounds the memory of the waiting inputs, in ids. Further ones go to the core, which has its own limits.
const MAX_TOTAL_WEIGHT: usize = 500_000;
const INPUT_WEIGHT: usize = 16;

pub(super) struct FinishedRead {
    input: Input,
    result: Result<ReadAheadResult, JoinError>,
    weight: usize,
}

pub(super) struct ReadQueue {
    reads: JoinSet<FinishedRead>,
    client_permits: Arc<Semaphore>,
    peer_permits: Arc<Semaphore>,
    waiting_peers: BTreeSet<AccountId>,
    total_weight: usize,
}

impl ReadQueue {
    pub fn new() -> Self {
        let [client_permits, peer_permits] =
            [MAX_CLIENT_READ_COUNT, MAX_PEER_READ_COUNT].map(|count| Semaphore::new(count).into());
        Self {
            reads: JoinSet::new(),
            client_permits,
            peer_permits,
            waiting_peers: BTreeSet::new(),
            total_weight: 0,
        }
    }

    /// Returns `input` if `node` should handle it at once.
    pub fn admit_input(&mut self, node: &mut Node<DiskHistory>, input: Input) -> Option<Input> {
        let peer = get_peer(&input);
        let Some(hint) = node.get_read_hint(&input) else { return Some(input) };
        let weight = INPUT_WEIGHT + hint.ids.len();
        if self.total_weight >= MAX_TOTAL_WEIGHT
            || peer.is_some_and(|peer| self.waiting_peers.contains(&peer))
        {
            return Some(input);
        }
        let Some(read_ahead) = node.history_mut().start_read_ahead(hint) else {
            return Some(input);
        };
        self.total_weight += weight;
        self.waiting_peers.extend(peer);
        let permits =
            if peer.is_some() { &self.peer_permits } else { &self.client_permits }.clone();
        self.reads.spawn(async move {
            let _permit = permits.acquire().await;
            FinishedRead { input, result: spawn_blocking(|| read_ahead.run()).await, weight }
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

    /// Caches the result of `read`, and returns its input.
    pub fn finish_read(
        &mut self,
        history: &mut DiskHistory,
        read: FinishedRead,
    ) -> Result<Input, JoinError> {
        self.total_weight -= read.weight;
        if let Some(peer) = get_peer(&read.input) {
            self.waiting_peers.remove(&peer);
        }
        history.finish_read_ahead(read.result?);
        Ok(read.input)
    }
}

fn get_peer(input: &Input) -> Option<AccountId> {
    if let Input::PeerMessage { from, .. } = input { Some(*from) } else { None }
}
