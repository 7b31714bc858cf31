//! Failover between the nodes of one member.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::api::ErrorCode;
use crate::{NodeClient, NodeError};

/// The pause after every node has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The attempts that a call gets however long they take. A proxy may send each to another of three nodes.
const MIN_ATTEMPT_COUNT: usize = 3;

/// Calls a member through whichever of its nodes answers.
#[derive(Debug)]
pub struct MemberClient {
    nodes: Vec<NodeClient>,
    retry_timeout: Duration,
    /// The node that answered last. The next call starts there.
    preferred_index: AtomicUsize,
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
        Self { nodes, retry_timeout, preferred_index: AtomicUsize::new(0) }
    }

    /// Returns the member's nodes.
    pub fn nodes(&self) -> &[NodeClient] {
        &self.nodes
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
        loop {
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            let mut first_answer_time = None;
            let (mut is_token_rejected, mut rate_limit_delay) = (false, None);
            for index in (first_index..self.nodes.len()).chain(0..first_index) {
                attempt_count += 1;
                match operation(&self.nodes[index]).await {
                    Err(error)
                        if error.is_retryable() || matches!(error.status(), Some(401 | 403)) =>
                    {
                        if error.is_outcome_unknown() {
                            earlier = EarlierAttempts::PossiblyExecuted;
                        }
                        if error.code().is_some() {
                            first_answer_time.get_or_insert(start.elapsed());
                        }
                        let delays = [rate_limit_delay, get_rate_limit_delay(&error)];
                        rate_limit_delay = delays.into_iter().flatten().min();
                        is_token_rejected = !error.is_retryable();
                        reported_error =
                            reported_error.into_iter().chain([error]).max_by_key(rank_error);
                        if is_token_rejected {
                            break;
                        }
                    }
                    result => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return (result, earlier);
                    }
                }
            }
            // A node that answered within `timeout` is asked again, even if a hung one used the rest.
            let elapsed = first_answer_time.unwrap_or_else(|| start.elapsed());
            let is_over = elapsed >= timeout && attempt_count >= MIN_ATTEMPT_COUNT;
            if is_token_rejected || is_over || timeout.is_zero() {
                return (Err(reported_error.expect("nodes is not empty")), earlier);
            }
            let delay = rate_limit_delay.unwrap_or_default().max(RETRY_DELAY);
            timeout = timeout.saturating_add(rate_limit_delay.map_or(Duration::ZERO, |_| delay));
            tokio::time::sleep(delay).await;
        }
    }
}

fn get_rate_limit_delay(error: &NodeError) -> Option<Duration> {
    let NodeError::Api(problem) = error else { return None };
    let delay_ms = problem.retry_after_ms.filter(|_| problem.code == ErrorCode::RateLimited)?;
    Some(Duration::from_millis(delay_ms.into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Problem;

    #[tokio::test]
    async fn answering_nodes_get_one_more_round_after_a_hung_node() {
        let node = NodeClient::new("http://127.0.0.1:1", "token").unwrap();
        let timeout = Duration::from_secs(2);
        let client = MemberClient::new(vec![node; 3], timeout);
        let mut attempt_count = 0;
        let result = client.call(|_| {
            attempt_count += 1;
            let is_hung = attempt_count == 3;
            async move {
                if is_hung {
                    tokio::time::sleep(timeout).await;
                }
                Err::<(), _>(Problem::new(ErrorCode::NotReady, "").into())
            }
        });
        assert!(result.await.is_err());
        assert_eq!(attempt_count, 6);
    }

    #[tokio::test]
    async fn later_error_does_not_hide_an_unknown_outcome() {
        let node = NodeClient::new("http://127.0.0.1:1", "token").unwrap();
        for (codes, expected) in [
            ([ErrorCode::NotReady, ErrorCode::QueueFull], true),
            ([ErrorCode::NotReady, ErrorCode::Unauthenticated], true),
            ([ErrorCode::QueueFull, ErrorCode::Unauthenticated], false),
        ] {
            let client = MemberClient::new(vec![node.clone(); 2], Duration::ZERO);
            let mut results =
                codes.map(|code| Err::<(), _>(Problem::new(code, "").into())).into_iter();
            let result = client.call(|_| std::future::ready(results.next().unwrap())).await;
            assert_eq!(result.unwrap_err().is_outcome_unknown(), expected, "{codes:?}");
        }
    }
}
