//! Failover between the nodes of one member.

mod router;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use self::router::Router;
use crate::api::ErrorCode;
use crate::{NodeClient, NodeError};

/// The pause after every node has failed once, and after a node has reported an overload.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The attempts that a call gets however long they take. A proxy may send each to another of three nodes.
const MIN_ATTEMPT_COUNT: usize = 3;

/// Calls a member through its leader, or else through whichever of its nodes answers.
///
/// All calls in progress leave a node that has been silent for 0.8 s, once a sibling is ready. A slow
/// call on a node that answers probes continues. Share one client between all calls to a member.
#[derive(Debug)]
pub struct MemberClient {
    router: Arc<Router>,
    retry_queue: Arc<RetryQueue>,
    retry_timeout: Duration,
}

/// Lets one call per [`RETRY_DELAY`] try the nodes again while all of them fail, however many wait.
#[derive(Debug, Default)]
struct RetryQueue {
    turn: Mutex<()>,
    success: Notify,
}

impl RetryQueue {
    /// Waits for the caller's turn or for the success of another call, but at most for `timeout`.
    async fn wait_for_turn(&self, timeout: Duration) {
        let take_turn = async {
            let _turn = self.turn.lock().await;
            sleep(RETRY_DELAY).await;
        };
        tokio::select! {
            () = take_turn => {}
            () = self.success.notified() => {}
            () = sleep(timeout) => {}
        }
    }
}

/// What the failed attempts of one call may have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EarlierAttempts {
    /// There was none, or none reached the member.
    NotExecuted,
    /// One had an unknown outcome, as when the leader changes after it has accepted a payment.
    PossiblyExecuted,
}

impl EarlierAttempts {
    /// Returns whether a payment was submitted before the call, given the `replayed` flag of its
    /// last attempt. It is `None` if the node may have replayed an earlier attempt of this call.
    pub fn interpret_replayed(self, replayed: bool) -> Option<bool> {
        (!replayed || self == Self::NotExecuted).then_some(replayed)
    }
}

impl MemberClient {
    /// Creates a client that tries every node at least once, and retries for `retry_timeout`. Unless
    /// that is zero, a call has at least three attempts, and waiting for a rate limit does not count.
    ///
    /// # Panics
    ///
    /// If `nodes` is empty.
    pub fn new(nodes: Vec<NodeClient>, retry_timeout: Duration) -> Self {
        assert!(!nodes.is_empty(), "nodes must not be empty");
        Self { router: Arc::new(Router::new(nodes)), retry_queue: Arc::default(), retry_timeout }
    }

    /// Returns a client with another `retry_timeout`, which shares what this one knows about the nodes.
    #[must_use]
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { router: self.router.clone(), retry_queue: self.retry_queue.clone(), retry_timeout }
    }

    /// Makes the next calls start at the leader, if it answers within a second. Otherwise they start at
    /// the first node, until the client has been in use for half a second and searches by itself.
    pub async fn select_leader(&self) {
        self.router.select_leader().await;
    }

    /// Returns the member's nodes.
    pub fn nodes(&self) -> &[NodeClient] {
        self.router.nodes()
    }

    /// Runs `operation` on each node in turn until it succeeds, fails with an error that is not
    /// retryable, or the retry timeout passes. For example, `call(|node| node.get_balance())`.
    ///
    /// After a timeout or a rejected token, the error is one with an unknown outcome if any attempt
    /// had that. Of those, it is the latest one that a node sent, if any did: it says what the member
    /// waits for, which a refused connection to a stopped node does not.
    pub async fn call<'a, T, F>(
        &'a self,
        operation: impl FnMut(&'a NodeClient) -> F,
    ) -> Result<T, NodeError>
    where
        F: Future<Output = Result<T, NodeError>>,
    {
        self.call_traced(operation).await.0
    }

    /// Like [`Self::call`], and also returns what is known about the attempts before the last.
    pub async fn call_traced<'a, T, F>(
        &'a self,
        mut operation: impl FnMut(&'a NodeClient) -> F,
    ) -> (Result<T, NodeError>, EarlierAttempts)
    where
        F: Future<Output = Result<T, NodeError>>,
    {
        let (start, mut earlier) = (Instant::now(), EarlierAttempts::NotExecuted);
        let (mut timeout, mut attempt_count) = (self.retry_timeout, 0);
        let mut reported_error: Option<NodeError> = None;
        let rank_error = |error: &NodeError| (error.is_outcome_unknown(), error.code().is_some());
        let (router, node_count) = (&self.router, self.nodes().len());
        loop {
            let first_index = router.get_preferred_index();
            let mut untried_indexes =
                Vec::from_iter((first_index..node_count).chain(0..first_index));
            let (mut first_answer_time, mut rate_limit_delay) = (None, None);
            let (mut is_token_rejected, mut is_overloaded) = (false, false);
            let (mut has_first_node_failed, mut has_ready_sibling) = (false, false);
            while !untried_indexes.is_empty() && !is_token_rejected {
                // The siblings pass the call to the same leader.
                if is_overloaded {
                    sleep(RETRY_DELAY).await;
                }
                let preferred_index = router.get_preferred_index();
                let position = untried_indexes.iter().position(|&it| it == preferred_index);
                let index = untried_indexes.remove(position.unwrap_or(0));
                attempt_count += 1;
                router.start_search_if_due();
                let error = match router.run_attempt(index, operation(&self.nodes()[index])).await {
                    Err(error)
                        if error.is_retryable() || matches!(error.status(), Some(401 | 403)) =>
                    {
                        error
                    }
                    result => {
                        if has_first_node_failed {
                            router.replace_preferred_index(first_index, index);
                        }
                        self.retry_queue.success.notify_waiters();
                        return (result, earlier);
                    }
                };
                if error.is_outcome_unknown() {
                    earlier = EarlierAttempts::PossiblyExecuted;
                }
                if error.code().is_some() {
                    first_answer_time.get_or_insert(start.elapsed());
                }
                // A node that is at a limit has not failed, so the other calls stay on it.
                if error.status() != Some(429) {
                    has_first_node_failed |= index == first_index;
                    router.schedule_search();
                }
                let delays = [rate_limit_delay, get_rate_limit_delay(&error)];
                rate_limit_delay = delays.into_iter().flatten().min();
                is_token_rejected = !error.is_retryable();
                is_overloaded =
                    matches!(error.code(), Some(ErrorCode::Overloaded | ErrorCode::QueueFull));
                has_ready_sibling = matches!(error, NodeError::Abandoned);
                reported_error = reported_error.into_iter().chain([error]).max_by_key(rank_error);
            }
            // A node that answered within `timeout` is asked again, even if a hung one used the rest.
            let elapsed = first_answer_time.unwrap_or_else(|| start.elapsed());
            let is_over = elapsed >= timeout && attempt_count >= MIN_ATTEMPT_COUNT;
            if is_token_rejected || is_over || timeout.is_zero() {
                return (Err(reported_error.expect("nodes is not empty")), earlier);
            }
            if let Some(delay) = rate_limit_delay.map(|delay| delay.max(RETRY_DELAY)) {
                timeout = timeout.saturating_add(delay);
                sleep(delay).await;
            } else if !has_ready_sibling {
                let turn = self.retry_queue.wait_for_turn(timeout.saturating_sub(start.elapsed()));
                tokio::join!(sleep(RETRY_DELAY), turn);
            }
        }
    }
}

fn get_rate_limit_delay(error: &NodeError) -> Option<Duration> {
    let NodeError::Api(problem) = error else { return None };
    let delay_ms = problem.retry_after_ms.filter(|_| problem.code == ErrorCode::RateLimited)?;
    Some(Duration::from_millis(delay_ms.into()))
}
