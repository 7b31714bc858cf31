//! Holds back an acceptance by a member's only node until a damaged end of the log could not hide its loss.
//!
//! The record of the log's end is not synced with each commit, so a power loss can revert it. If the disk also damages
//! the last frames, they look torn. A sibling would have them, and a later header would reveal the rollback, but a
//! queued payment may have neither. The sync runs beside the log's, so no signature waits for it.

use std::io;
use std::path::Path;
use std::sync::Arc;

use kupari_protocol::api::{PaymentStatus, RequestError, RequestId, Response};
use tokio::task::JoinSet;

use crate::storage::EndRecordSyncer;

pub(super) type Answer = (RequestId, Result<Response, RequestError>);

pub(super) struct AcceptanceGate {
    /// Absent if the node has siblings.
    syncer: Option<Arc<EndRecordSyncer>>,
    /// The answers for the next sync.
    waiting: Vec<Answer>,
    /// At most one. It returns the answers that it has made safe.
    syncs: JoinSet<io::Result<Vec<Answer>>>,
}

impl AcceptanceGate {
    pub fn new(data_directory: &Path, has_siblings: bool) -> io::Result<Self> {
        let syncer = (!has_siblings).then(|| EndRecordSyncer::open(data_directory)).transpose()?;
        Ok(Self { syncer: syncer.map(Arc::new), waiting: Vec::new(), syncs: JoinSet::new() })
    }

    /// Returns `answer` if it may leave at once.
    pub fn admit_answer(&mut self, answer: Answer) -> Option<Answer> {
        let is_unfinished =
            |status| matches!(status, PaymentStatus::Queued { .. } | PaymentStatus::Pending { .. });
        match &answer.1 {
            Ok(Response::Submitted(results))
                if self.syncer.is_some()
                    && results.iter().flatten().any(|it| is_unfinished(it.payment.status)) =>
            {
                self.waiting.push(answer);
                None
            }
            _ => Some(answer),
        }
    }

    /// Starts a sync for the waiting answers, unless one is running.
    pub fn start_sync(&mut self) {
        if let Some(syncer) =
            self.syncer.as_ref().filter(|_| self.syncs.is_empty() && !self.waiting.is_empty())
        {
            let (syncer, answers) = (syncer.clone(), std::mem::take(&mut self.waiting));
            self.syncs.spawn_blocking(move || syncer.sync().map(|()| answers));
        }
    }

    /// Waits for the running sync, if there is one, and returns its answers.
    pub async fn receive_answers(&mut self) -> Option<io::Result<Vec<Answer>>> {
        Some(self.syncs.join_next().await?.map_err(io::Error::from).flatten())
    }
}
