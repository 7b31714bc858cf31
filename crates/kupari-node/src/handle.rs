//! The HTTP API's way into the task that owns the protocol core.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use kupari_protocol::NodeStatus;
use kupari_protocol::api::{Request, RequestError, Response};
use kupari_types::ledger::ReplicaId;
use kupari_types::{AccountId, LatestMembership, Membership};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Notify, mpsc, oneshot, watch};

use crate::metrics::CoreMetrics;
use crate::reports::Reports;

/// The largest number of calls that wait for the core to take them.
const CALL_QUEUE_CAPACITY: usize = 4_096;
/// What a node waits for while [`LocalStatus::is_requeueing`].
pub(crate) const REQUEUE_REASON: &str =
    "this node to requeue the payments of the log that it has given up";

/// A [`Request`] on its way to the core.
pub struct Call {
    /// The request.
    pub request: Request,
    /// Takes the result. Dropping it answers with [`RequestError::NotReady`].
    pub responder: oneshot::Sender<Result<Response, RequestError>>,
}

/// What this node knows about itself. It needs neither a leader nor a working disk.
#[derive(Clone, Debug, Default)]
pub struct LocalStatus {
    /// The storage or core error that stopped the core, until a new core has started.
    pub fault: Option<String>,
    /// What was damaged in the data directory when the current core started.
    pub repair: Option<String>,
    /// Why an entry of the history cannot be read.
    pub history_damage: Option<String>,
    /// Whether the siblings may have history entries that this node has lost.
    pub needs_history_repair: bool,
    /// Whether no sibling has supplied the damaged entry within the repair's timeout.
    pub is_history_repair_stalled: bool,
    /// Whether the member's queue may still lack the payments of a log that this node has given up.
    pub is_requeueing: bool,
    /// The core's own status, while there is a core.
    pub node: Option<NodeStatus>,
    /// Whether there is a link to each of the member's other nodes that are not declared lost.
    pub sibling_links: BTreeMap<ReplicaId, bool>,
    /// Each sibling of which a second process has recently tried to connect, and from where.
    pub duplicate_siblings: Vec<(ReplicaId, std::net::IpAddr)>,
    /// The part of the history that is not in the data directory.
    pub archived_bytes: u64,
}

/// Sends requests to a running node. It stays valid across restarts of the core.
#[derive(Clone)]
pub struct NodeHandle {
    membership: LatestMembership,
    member: AccountId,
    replica: ReplicaId,
    calls: mpsc::Sender<Call>,
    abandonment: Arc<Notify>,
    status: watch::Receiver<LocalStatus>,
    reports: watch::Receiver<Option<Arc<Reports>>>,
    pub(crate) metrics: CoreMetrics,
    /// How often a response has had an account that `membership` lacked.
    pub(crate) unknown_account_count: Arc<AtomicU64>,
}

/// The core's end of a [`NodeHandle`].
pub struct HandleBackend {
    /// The calls, in order of arrival.
    pub calls: mpsc::Receiver<Call>,
    /// Notified when a caller has stopped waiting, which closes its [`Call::responder`].
    pub abandonment: Arc<Notify>,
    /// Publishes the value of [`NodeHandle::membership`].
    pub membership: LatestMembership,
    /// Publishes the value of [`NodeHandle::get_local_status`].
    pub status: watch::Sender<LocalStatus>,
    /// Publishes the value of [`NodeHandle::get_reports`].
    pub reports: watch::Sender<Option<Arc<Reports>>>,
    pub(crate) metrics: CoreMetrics,
}

/// Reports an abandoned call if it is dropped unanswered.
struct PendingResponse<'a> {
    response: oneshot::Receiver<Result<Response, RequestError>>,
    abandonment: &'a Notify,
}

impl Drop for PendingResponse<'_> {
    fn drop(&mut self) {
        if !self.response.is_terminated() {
            self.response.close();
            self.abandonment.notify_one();
        }
    }
}

impl NodeHandle {
    /// Creates both ends for node `replica` of `member`.
    pub fn new(
        membership: Arc<Membership>,
        member: AccountId,
        replica: ReplicaId,
    ) -> (Self, HandleBackend) {
        let (calls, call_receiver) = mpsc::channel(CALL_QUEUE_CAPACITY);
        let (status_sender, status) = watch::channel(LocalStatus::default());
        let (report_sender, reports) = watch::channel(None);
        let metrics = CoreMetrics::new();
        let abandonment = Arc::new(Notify::new());
        let membership = LatestMembership::new(membership);
        let backend = HandleBackend {
            membership: membership.clone(),
            abandonment: abandonment.clone(),
            calls: call_receiver,
            status: status_sender,
            reports: report_sender,
            metrics: metrics.clone(),
        };
        (
            Self {
                membership,
                member,
                replica,
                calls,
                abandonment,
                status,
                reports,
                metrics,
                unknown_account_count: Arc::default(),
            },
            backend,
        )
    }

    /// Executes `request`, or fails with [`RequestError::Overloaded`] if the queue is full.
    pub async fn call(&self, request: Request) -> Result<Response, RequestError> {
        let (responder, response) = oneshot::channel();
        if let Err(TrySendError::Full(_)) = self.calls.try_send(Call { request, responder }) {
            return Err(RequestError::Overloaded);
        }
        let mut pending = PendingResponse { response, abandonment: &self.abandonment };
        (&mut pending.response).await.unwrap_or_else(|_| {
            let fault = self.status.borrow().fault.clone();
            Err(fault.map_or_else(create_stopping_error, |fault| {
                RequestError::NotReady(format!("this node to recover from a fault: {fault}"))
            }))
        })
    }

    /// Returns the members of the network, as of the latest block.
    pub fn membership(&self) -> Arc<Membership> {
        self.membership.get()
    }

    /// Like [`Self::membership`], without the accounts that this node knows only from its log.
    pub fn signed_membership(&self) -> Arc<Membership> {
        self.membership.get_signed()
    }

    /// Returns the member that this node belongs to.
    pub fn member(&self) -> AccountId {
        self.member
    }

    /// Returns this node's index among the member's nodes.
    pub fn replica(&self) -> ReplicaId {
        self.replica
    }

    /// Returns the sources of search and statements, once the storage has been opened.
    pub fn get_reports(&self) -> Option<Arc<Reports>> {
        self.reports.borrow().clone()
    }

    /// Returns the latest status of this node.
    pub fn get_local_status(&self) -> LocalStatus {
        self.status.borrow().clone()
    }

    /// Returns whether this node has no core, or waits for a leader or to catch up.
    pub fn is_lagging(&self) -> bool {
        crate::runtime::is_lagging(&self.status.borrow())
    }

    /// Returns the size of this node's history, or 0 while its core is not running.
    pub fn get_history_bytes(&self) -> u64 {
        self.status.borrow().node.as_ref().map_or(0, |node| node.history_bytes)
    }
}

/// Returns the answer to a call that the node's shutdown interrupts.
pub(crate) fn create_stopping_error() -> RequestError {
    RequestError::NotReady("this node, which is stopping, to restart".to_owned())
}
