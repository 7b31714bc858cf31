//! Limits the connections that calls to all accounts need.

use futures_util::future::join_all;
use tokio::sync::Semaphore;

/// Enough for all nodes of 400 members at once.
const MAX_CALL_COUNT: usize = 1_024;

/// Like [`join_all`], but runs at most [`MAX_CALL_COUNT`] of `calls` at a time.
pub(crate) async fn join_bounded<F: Future>(calls: impl Iterator<Item = F>) -> Vec<F::Output> {
    let permits = &Semaphore::new(MAX_CALL_COUNT);
    let run_call = async |(index, call): (usize, F)| {
        let _permit = permits.acquire().await;
        (index, call.await)
    };
    let mut calls = Vec::from_iter(calls.enumerate());
    // Consecutive accounts share a light host, and each host would be left with hundreds of idle connections.
    calls.sort_by_key(|(index, _)| index.reverse_bits());
    let mut results = join_all(calls.into_iter().map(run_call)).await;
    results.sort_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, output)| output).collect()
}
