//! Connects to a name with several IP addresses, some of which may drop packets.

use std::io;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

/// How long after one address the next is tried. A failover waits for it.
const ATTEMPT_DELAY: Duration = Duration::from_millis(100);

/// Starts `attempts` in order, without waiting for their results. Returns the first success, or
/// else the error of the last attempt.
pub(super) async fn race_attempts<T>(
    attempts: impl Iterator<Item = impl Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut pending = FuturesUnordered::new();
    for (attempt, index) in attempts.zip(0..) {
        pending.push(async move {
            if index > 0 {
                tokio::time::sleep(ATTEMPT_DELAY * index).await;
            }
            (index, attempt.await)
        });
    }
    let (mut error_index, mut last_error) = (0, io::ErrorKind::AddrNotAvailable.into());
    while let Some((index, result)) = pending.next().await {
        match result {
            Ok(stream) => return Ok(stream),
            Err(error) if index >= error_index => (error_index, last_error) = (index, error),
            Err(_) => {}
        }
    }
    Err(last_error)
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind::{self, ConnectionRefused, TimedOut};

    use tokio::time::{Instant, sleep};

    use super::*;

    /// Each attempt is its duration in milliseconds and its result.
    async fn run_race(
        attempts: [(u64, Result<u8, ErrorKind>); 2],
    ) -> (Result<u8, ErrorKind>, u128) {
        let start = Instant::now();
        let attempts = attempts.into_iter().map(|(duration_ms, result)| async move {
            sleep(Duration::from_millis(duration_ms)).await;
            Ok(result?)
        });
        (race_attempts(attempts).await.map_err(|error| error.kind()), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn silent_address_costs_one_attempt_delay() {
        assert_eq!(run_race([(3_000, Err(TimedOut)), (1, Ok(1))]).await, (Ok(1), 101));
        assert_eq!(run_race([(80, Ok(0)), (1, Ok(1))]).await, (Ok(0), 80));
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_of_the_last_address_is_reported_after_a_timeout_of_the_first() {
        let attempts = [(3_000, Err(TimedOut)), (1, Err(ConnectionRefused))];
        assert_eq!(run_race(attempts).await, (Err(ConnectionRefused), 3_000));
    }
}
