//! Limits the connections that calls to all accounts need.

use futures_util::future::join_all;
use tokio::sync::Semaphore;

/// Enough for all nodes of 400 members at once.
const MAX_CALL_COUNT: usize = 1_024;

/// Like [`join_all`], but runs at most [`MAX_CALL_COUNT`] of `calls` at a time.
pub(crate) async fn join_bounded<F: Future>(calls: impl Iterator<Item = F>) -> Vec<F::Output> {
    let permits = &Semaphore::new(MAX_CALL_COUNT);
    let run_call = async |call: F| {
        let _permit = permits.acquire().await;
        call.await
    };
    join_all(Vec::from_iter(calls.map(run_call))).await
}
