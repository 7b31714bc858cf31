//! Which of a member's nodes gets the calls, and when the calls in progress leave a node.
//!
//! The duration of a call says nothing about its node: a long poll, a search or a call to an overloaded
//! member is slow on every node, and repeating it adds load. So calls leave a node only if it sends
//! nothing for any call or probe, while a sibling answers a probe that began later.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::node::NodeActivity;
use crate::{NodeClient, NodeError};

/// How long a node with a call in progress may answer nothing before it is probed.
const PROBE_DELAY: Duration = Duration::from_millis(300);
/// How long that probe may stay unanswered before the siblings are probed.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// The shortest time between the starts of a failed probe and its repeat.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// After this time a probe is repeated on a new connection, instead of waiting for TCP's backoff.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time from the creation of a client, or from a failure, to a search for the leader.
const SEARCH_DELAY: Duration = Duration::from_millis(500);
/// The time between searches otherwise. A handover between two calls causes no failure.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
/// A leader that takes longer to answer a search is not selected.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

/// The state that all calls to one member share.
#[derive(Debug)]
pub(super) struct Router {
    nodes: Vec<NodeClient>,
    /// In the order of `nodes`.
    monitors: Vec<NodeMonitor>,
    /// The node at which a call starts.
    preferred_index: AtomicUsize,
    next_search_time: Mutex<Instant>,
}

#[derive(Debug)]
struct NodeMonitor {
    activity: NodeActivity,
    /// Held by the call that probes the node for all of them.
    probe_lock: tokio::sync::Mutex<()>,
    abandonment: Notify,
}

impl Router {
    pub fn new(nodes: Vec<NodeClient>) -> Self {
        let create_monitor = |_| NodeMonitor {
            activity: NodeActivity::new(),
            probe_lock: tokio::sync::Mutex::default(),
            abandonment: Notify::new(),
        };
        Self {
            monitors: nodes.iter().map(create_monitor).collect(),
            nodes,
            preferred_index: AtomicUsize::new(0),
            next_search_time: Mutex::new(Instant::now() + SEARCH_DELAY),
        }
    }

    pub fn nodes(&self) -> &[NodeClient] {
        &self.nodes
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Ordering::Relaxed)
    }

    /// Prefers `new_index`, unless another call or a search has already replaced `old_index`.
    pub fn replace_preferred_index(&self, old_index: usize, new_index: usize) {
        let ordering = Ordering::Relaxed;
        _ = self.preferred_index.compare_exchange(old_index, new_index, ordering, ordering);
    }

    /// Runs `call`, which must go to the node at `index`, until it ends or that node is abandoned.
    pub async fn run_attempt<T>(
        &self,
        index: usize,
        call: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        tokio::select! {
            biased;
            result = self.monitors[index].activity.observe_call(call) => result,
            () = self.wait_for_abandonment(index) => Err(NodeError::Abandoned),
        }
    }

    /// Returns once the calls that are in progress on the node at `index` must move to a sibling.
    async fn wait_for_abandonment(&self, index: usize) {
        if self.nodes.len() == 1 {
            return std::future::pending().await;
        }
        let monitor = &self.monitors[index];
        let probe_until_silent = async {
            sleep(PROBE_DELAY).await;
            let _guard = monitor.probe_lock.lock().await;
            loop {
                let answer_time = monitor.activity.get_time();
                sleep_until(answer_time + PROBE_DELAY).await;
                let has_answered = || monitor.activity.get_time() > answer_time;
                if has_answered() {
                    continue;
                }
                tokio::select! {
                    biased;
                    () = self.wait_for_probe_answer(index) => monitor.activity.record_now(),
                    sibling_index = self.wait_for_ready_sibling(index) => if !has_answered() {
                        self.replace_preferred_index(index, sibling_index);
                        return monitor.abandonment.notify_waiters();
                    },
                }
            }
        };
        tokio::select! {
            biased;
            () = monitor.abandonment.notified() => {}
            () = probe_until_silent => {}
        }
    }

    /// An immediate error counts as an answer: such a node also answers or fails its calls. A late one
    /// is the timeout with which a node's API reports that its protocol thread or its leader is silent.
    async fn wait_for_probe_answer(&self, index: usize) {
        loop {
            let start = Instant::now();
            match self.nodes[index].probe_node(PROBE_TIMEOUT).await {
                Err(error) if error.status().is_none() || start.elapsed() >= SILENCE_TIMEOUT => {}
                _ => return,
            }
            sleep_until(start + PROBE_INTERVAL).await;
        }
    }

    /// Waits for [`SILENCE_TIMEOUT`], and then returns the first other node that reaches a leader.
    async fn wait_for_ready_sibling(&self, index: usize) -> usize {
        sleep(SILENCE_TIMEOUT).await;
        let wait_until_ready = async |sibling_index: usize| loop {
            let start = Instant::now();
            if self.nodes[sibling_index].probe_node(PROBE_TIMEOUT).await.is_ok() {
                return sibling_index;
            }
            sleep_until(start + PROBE_INTERVAL).await;
        };
        let sibling_indexes = (0..self.nodes.len()).filter(|&other| other != index);
        select_all(sibling_indexes.map(|other| Box::pin(wait_until_ready(other)))).await.0
    }

    /// Makes the next search due soon, because the leader may have changed.
    pub fn schedule_search(&self) {
        let mut next_time = self.lock_search_time();
        *next_time = (*next_time).min(Instant::now() + SEARCH_DELAY);
    }

    /// Searches for the leader in the background. The calls in progress stay on their nodes.
    pub fn start_search_if_due(self: &Arc<Self>) {
        let (now, mut next_time) = (Instant::now(), self.lock_search_time());
        if now >= *next_time {
            *next_time = now + SEARCH_INTERVAL;
            let router = self.clone();
            tokio::spawn(async move { router.select_leader().await });
        }
    }

    pub async fn select_leader(&self) {
        if self.nodes.len() == 1 {
            return;
        }
        *self.lock_search_time() = Instant::now() + SEARCH_INTERVAL;
        let select_if_leading = async |index: usize| {
            let status = self.nodes[index].clone().with_timeout(SEARCH_TIMEOUT).get_status().await;
            // A deposed node may not know that yet, but it cannot read the member's status.
            let is_leading = status.is_ok_and(|status| {
                status.member_status.is_some() && status.node.is_some_and(|node| node.leading)
            });
            if is_leading {
                self.preferred_index.store(index, Ordering::Relaxed);
            }
            is_leading
        };
        if !join_all((0..self.nodes.len()).map(select_if_leading)).await.contains(&true) {
            self.schedule_search();
        }
    }

    fn lock_search_time(&self) -> MutexGuard<'_, Instant> {
        self.next_search_time.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
