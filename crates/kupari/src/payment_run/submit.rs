//! Submission of a validated file. Every request is idempotent, so polling is resubmission.

use std::time::{Duration, Instant};

use kupari_client::api::{Payment, PaymentCheck, Priority, Problem, Submission};
use kupari_client::{EarlierAttempts, MemberClient, NodeError};

use super::Row;
use super::rollback::{confirm_payments, list_held_ids};

/// Rows per request. It is well below the largest batch, and one request is in progress at a
/// time, so the member's other payments never wait behind a run.
const CHUNK_ROW_COUNT: usize = 4_000;
/// With its separators, a request stays below nginx's default limit of 1 MiB.
const CHUNK_BYTES: usize = 1_000_000;
const CHUNK_WAIT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// A payment that the member has accepted.
#[derive(Clone, serde::Serialize)]
pub struct Accepted {
    #[serde(flatten)]
    pub payment: Payment,
    /// Whether the id was submitted before this command, unless an interrupted request hides that.
    pub replayed: Option<bool>,
}

/// Returns whether an id was submitted before the command, given the `replayed` flag of an answer and
/// whether the id was in use at the command's start. Otherwise a replay may be of the command's own
/// request, which a proxy can repeat without a sign.
pub fn interpret_replayed(replayed: bool, was_in_use: bool) -> Option<bool> {
    (!replayed || was_in_use).then_some(replayed)
}

/// The latest result of a row, or `None` if no node has answered for it.
pub type Outcome = Option<Result<Accepted, Problem>>;

/// Returns whether the run has no reason to wait for the row.
fn is_final(outcome: &Outcome) -> bool {
    match outcome {
        Some(Ok(Accepted { payment, .. })) => {
            payment.status.is_final() || payment.is_scheduled() || payment.is_awaiting_action()
        }
        Some(Err(problem)) => !problem.retryable,
        None => false,
    }
}

/// Returns the number of `rows` per request.
pub fn compute_chunk_row_count(rows: &[Row]) -> usize {
    let row_sizes =
        rows.iter().flat_map(|row| serde_json::to_vec(&row.payment)).map(|json| json.len());
    (CHUNK_BYTES / row_sizes.max().unwrap_or(1)).clamp(1, CHUNK_ROW_COUNT)
}

/// Returns the indexes of `rows` by descending priority, because each request takes its funds before the next
/// is sent. Within a request the member applies the priorities, so those rows keep their order.
fn list_submission_order(rows: &[Row]) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..rows.len());
    indexes.sort_by_key(|&index| get_priority_rank(&rows[index]));
    indexes.chunks_mut(compute_chunk_row_count(rows)).for_each(<[usize]>::sort_unstable);
    indexes
}

fn get_priority_rank(row: &Row) -> u8 {
    match row.payment.priority {
        Priority::High => 0,
        Priority::Normal => 1,
        Priority::Low => 2,
    }
}

/// Submits `rows`, and repeats the unfinished ones until none has finished for `wait`.
/// With `should_confirm`, it confirms the rows that the member holds after a rollback.
/// With `is_atomic`, every request has all rows.
/// `checks` are those of `rows`. Returns an outcome for each row, even if the run stops with an error.
pub async fn submit_rows(
    client: &MemberClient,
    rows: &[Row],
    checks: &[PaymentCheck],
    wait: Duration,
    should_confirm: bool,
    is_atomic: bool,
) -> (Vec<Outcome>, Result<(), NodeError>) {
    let mut outcomes: Vec<Outcome> = vec![None; rows.len()];
    // By row: whether an unanswered request may still get it accepted, whatever a later one reports.
    let mut is_in_doubt = vec![false; rows.len()];
    let mut unfinished =
        if is_atomic { Vec::from_iter(0..rows.len()) } else { list_submission_order(rows) };
    let (mut finished_count, mut progressed_at, mut printed_at) =
        (0, Instant::now(), Instant::now());
    let chunk_row_count = if is_atomic { rows.len().max(1) } else { compute_chunk_row_count(rows) };
    loop {
        // A row may have finished since its last response, so one more pass follows the timeout.
        let (has_timed_out, initial_finished_count) =
            (progressed_at.elapsed() >= wait, finished_count);
        let request_wait = if has_timed_out { Duration::ZERO } else { wait.min(CHUNK_WAIT) };
        for indexes in unfinished.chunks(chunk_row_count) {
            let payments: Vec<_> =
                indexes.iter().map(|&index| rows[index].payment.clone()).collect();
            let (results, earlier_attempts) = match is_atomic {
                true => {
                    client.call_traced(|node| node.submit_atomically(&payments, request_wait)).await
                }
                false => {
                    client.call_traced(|node| node.submit_payments(&payments, request_wait)).await
                }
            };
            if earlier_attempts == EarlierAttempts::PossiblyExecuted {
                for &index in indexes {
                    is_in_doubt[index] = true;
                    outcomes[index].take_if(|result| result.is_err());
                }
            }
            let results = match results {
                Ok(results) => results,
                // The member has rejected the atomic request whole, and has seen no other.
                Err(NodeError::Api(problem))
                    if is_atomic
                        && problem.status < 500
                        && !is_in_doubt[0]
                        && outcomes[0].is_none() =>
                {
                    return (vec![Some(Err(problem)); rows.len()], Ok(()));
                }
                Err(error) => return (outcomes, Err(error)),
            };
            let held_ids = if should_confirm { list_held_ids(&results) } else { Vec::new() };
            for (&index, result) in indexes.iter().zip(results) {
                let result = result.map(|Submission { payment, replayed }| {
                    let replayed = match &outcomes[index] {
                        Some(Ok(previous)) => previous.replayed,
                        _ => interpret_replayed(replayed, checks[index].existing.is_some()),
                    };
                    Accepted { payment, replayed }
                });
                let was_final = is_final(&outcomes[index]);
                let is_transient = result.as_ref().is_err_and(|problem| problem.retryable);
                if !(is_transient && is_in_doubt[index]) {
                    outcomes[index] = Some(result);
                }
                if is_final(&outcomes[index]) && !was_final {
                    (finished_count, progressed_at) = (finished_count + 1, Instant::now());
                }
            }
            if let Err(error) = confirm_payments(client, &held_ids).await {
                return (outcomes, Err(error));
            }
            if printed_at.elapsed() >= PROGRESS_INTERVAL {
                printed_at = Instant::now();
                eprintln!("{finished_count} of {} payments finished", rows.len());
            }
        }
        if !is_atomic || outcomes.iter().all(is_final) {
            unfinished.retain(|&index| !is_final(&outcomes[index]));
        }
        if unfinished.is_empty()
            || wait.is_zero()
            || has_timed_out && finished_count == initial_finished_count
        {
            return (outcomes, Ok(()));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
