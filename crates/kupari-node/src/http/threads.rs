//! Threads for the blocking work of requests, which tokens take in turn.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use kupari_protocol::api::RequestError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::CALL_TIMEOUT;
use super::error::ApiError;
use super::slots::get_owner_id;
use crate::reports::ReportError;

/// A limit on the threads that run at once. Further requests wait.
pub(super) struct ThreadLimit {
    thread_count: usize,
    shared: Arc<Semaphore>,
    /// Each admits `thread_count` requests of one token to `shared`. So a token waits for at most
    /// that many requests of another, however many the other has open.
    by_token: Mutex<HashMap<Option<u64>, Arc<Semaphore>>>,
}

/// The right to use one thread.
pub(super) struct ThreadPermit {
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

impl ThreadLimit {
    pub fn new(thread_count: usize) -> Self {
        let shared = Arc::new(Semaphore::new(thread_count));
        Self { thread_count, shared, by_token: Mutex::default() }
    }

    /// Waits for a thread for the token of the calling task's request, for at most [`CALL_TIMEOUT`].
    pub async fn acquire_permit(&self) -> Result<ThreadPermit, RequestError> {
        let permit = timeout(CALL_TIMEOUT, self.acquire_for_owner(get_owner_id()));
        permit.await.map_err(|_| RequestError::Overloaded)
    }

    async fn acquire_for_owner(&self, owner_id: Option<u64>) -> ThreadPermit {
        let own = (self.by_token.lock().unwrap_or_else(PoisonError::into_inner).entry(owner_id))
            .or_insert_with(|| Arc::new(Semaphore::new(self.thread_count)))
            .clone();
        let own_permit = own.acquire_owned().await.ok();
        ThreadPermit { _permits: [own_permit, self.shared.clone().acquire_owned().await.ok()] }
    }
}

impl ThreadPermit {
    /// Runs `task` on a thread. That thread keeps the permit, because it outlives a cancelled request.
    pub async fn run_blocking<T: Send + 'static>(
        self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let thread = spawn_blocking(move || (task(), self).0);
        Ok(thread.await.map_err(|error| ReportError::Io(error.into()))?)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn token_overtakes_the_waiting_requests_of_another() {
        let limit = ThreadLimit::new(1);
        let running = limit.acquire_for_owner(Some(1)).await;
        let mut waiting = [1, 1, 2].map(|owner| Box::pin(limit.acquire_for_owner(Some(owner))));
        let mut poll_all = || waiting.each_mut().map(|permit| permit.now_or_never().is_some());
        assert_eq!(poll_all(), [false; 3]);
        drop(running);
        assert_eq!(poll_all(), [false, false, true]);
    }
}
