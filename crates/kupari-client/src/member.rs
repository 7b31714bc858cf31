//! Failover between the nodes of one member.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crate::{NodeClient, NodeError};

/// The pause after every node has failed once.
const RETRY_DELAY: Duration = Duration::from_millis(200);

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
    /// Creates a client that tries every node at least once, and retries for `retry_timeout`.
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
    /// After a timeout, the error is the latest one that a node sent, if any did: it says what the
    /// member waits for, which a refused connection to a stopped node does not.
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
        loop {
            let first_index = self.preferred_index.load(Ordering::Relaxed);
            let mut errors = Vec::new();
            for index in (first_index..self.nodes.len()).chain(0..first_index) {
                match operation(&self.nodes[index]).await {
                    Err(error) if error.is_retryable() => {
                        if error.is_outcome_unknown() {
                            earlier = EarlierAttempts::PossiblyExecuted;
                        }
                        errors.push(error);
                    }
                    result => {
                        self.preferred_index.store(index, Ordering::Relaxed);
                        return (result, earlier);
                    }
                }
            }
            if start.elapsed() >= self.retry_timeout {
                let error = errors.into_iter().max_by_key(|error| error.code().is_some());
                return (Err(error.expect("nodes is not empty")), earlier);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
