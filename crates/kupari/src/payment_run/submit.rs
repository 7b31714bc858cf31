//! Submission of a validated file. Every request is idempotent, so polling is resubmission.

use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::Result;
use kupari_client::api::{
    ErrorCode, Payment, PaymentStatus, Priority, Problem, RefusalReason, Submission, Timestamp,
    WaitingOn,
};
use kupari_client::{EarlierAttempts, MemberClient, NodeError};

use super::Row;
use super::checks::{ExistingPayment, RowCheck};
use super::duplicates::DuplicateGuard;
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

/// What the result file and the summary need of an accepted row.
#[derive(Clone)]
pub struct AcceptedRow {
    pub status: PaymentStatus,
    pub sequence: Option<u64>,
    pub waiting_on: Option<WaitingOn>,
    pub refusal_reason: Option<RefusalReason>,
    /// As in [`Accepted`].
    pub replayed: Option<bool>,
    pub cause: Option<Box<str>>,
}

impl AcceptedRow {
    fn new(payment: &Payment, replayed: Option<bool>) -> Self {
        let &Payment { status, sequence, waiting_on, refusal_reason, .. } = payment;
        let cause = payment.describe_cause().map(Into::into);
        Self { status, sequence, waiting_on, refusal_reason, replayed, cause }
    }

    /// Returns the result of a row that its `check` shows as submitted before.
    fn from_check(check: &RowCheck) -> Option<Self> {
        let &ExistingPayment { status, sequence, waiting_on, refusal_reason, .. } =
            check.existing.as_ref().filter(|_| !check.has_error)?;
        let replayed = Some(true);
        Some(Self { status, sequence, waiting_on, refusal_reason, replayed, cause: None })
    }

    /// Returns whether the payment waits for its time, an approval or a release.
    fn is_deferred(&self) -> bool {
        matches!(
            self.waiting_on,
            Some(WaitingOn::ProcessAfter | WaitingOn::Approval | WaitingOn::Release)
        )
    }
}

/// The latest result of a row, or `None` if no node has answered for it.
pub type Outcome = Option<Result<AcceptedRow, Rc<Problem>>>;

/// Returns whether the run has no reason to wait for the row.
fn is_final(outcome: &Outcome) -> bool {
    match outcome {
        Some(Ok(accepted)) => accepted.status.is_final() || accepted.is_deferred(),
        Some(Err(problem)) => !problem.retryable,
        None => false,
    }
}

/// Returns the number of `rows` per request.
pub fn compute_chunk_row_count<'a>(rows: impl IntoIterator<Item = &'a Row>) -> usize {
    let row_sizes = rows
        .into_iter()
        .flat_map(|row| serde_json::to_vec(&row.to_payment()))
        .map(|json| json.len());
    (CHUNK_BYTES / row_sizes.max().unwrap_or(1)).clamp(1, CHUNK_ROW_COUNT)
}

fn get_priority_rank(row: &Row) -> u8 {
    match row.priority {
        Priority::High => 0,
        Priority::Normal => 1,
        Priority::Low => 2,
    }
}

/// Returns the outcomes of an atomic request that has `problem`. The rows that an earlier run has
/// submitted keep their statuses.
fn reject_atomic_request(checks: &[RowCheck], problem: Rc<Problem>) -> Vec<Outcome> {
    eprintln!("warning: the atomic request was rejected: {problem}");
    let get_outcome = |check| Some(AcceptedRow::from_check(check).ok_or_else(|| problem.clone()));
    checks.iter().map(get_outcome).collect()
}

/// Submits `rows`, and repeats the unfinished ones until none has finished for `wait`.
/// With `should_confirm`, it confirms the rows that the member holds after a rollback.
/// With `is_atomic`, every request has all rows.
/// `checks` are those of `rows`. Returns an outcome for each row, even if the run stops with an error.
pub async fn submit_rows(
    client: &MemberClient,
    rows: &[Row],
    checks: &[RowCheck],
    guard: &mut DuplicateGuard<'_>,
    wait: Duration,
    should_confirm: bool,
    is_atomic: bool,
) -> (Vec<Outcome>, Result<()>) {
    if is_atomic && let Some(problem) = checks.iter().find_map(|check| check.rejection.clone()) {
        return (reject_atomic_request(checks, problem), Ok(()));
    }
    // A saved row needs no request.
    let get_known_outcome = |check: &RowCheck| {
        let saved = AcceptedRow::from_check(check).filter(|it| it.status.is_saved() && !is_atomic);
        saved.map(Ok).or_else(|| check.rejection.clone().map(Err))
    };
    let mut outcomes: Vec<Outcome> = checks.iter().map(get_known_outcome).collect();
    // By row: whether an unanswered request may still get it accepted, whatever a later one reports.
    let mut is_in_doubt = vec![false; rows.len()];
    let mut unfinished = Vec::from_iter((0..rows.len()).filter(|&index| outcomes[index].is_none()));
    let (mut finished_count, mut progressed_at, mut printed_at) =
        (rows.len() - unfinished.len(), Instant::now(), Instant::now());
    let mut chunk_row_count = rows.len().max(1);
    if !is_atomic {
        chunk_row_count = compute_chunk_row_count(unfinished.iter().map(|&index| &rows[index]));
        // Each request takes its funds before the next is sent, and each row its part of a daily limit.
        unfinished.sort_by_key(|&index| get_priority_rank(&rows[index]));
    }
    loop {
        // A row may have finished since its last response, so one more pass follows the timeout.
        let (has_timed_out, initial_finished_count) =
            (progressed_at.elapsed() >= wait, finished_count);
        let mut has_deferred_row = false;
        for (chunk_index, indexes) in unfinished.chunks(chunk_row_count).enumerate() {
            // One deferred row would make a request use its whole wait. The next pass polls the other rows.
            let now = Some(Timestamp::now());
            has_deferred_row |= indexes.iter().any(|&index| rows[index].process_after > now);
            let request_wait = if has_timed_out || has_deferred_row {
                Duration::ZERO
            } else {
                wait.min(CHUNK_WAIT)
            };
            let payments: Vec<_> = indexes.iter().map(|&index| rows[index].to_payment()).collect();
            let later_indexes = &unfinished[chunk_index * chunk_row_count + indexes.len()..];
            let mut is_poll = indexes.iter().all(|&index| matches!(outcomes[index], Some(Ok(_))));
            let results = loop {
                if !is_poll && let Err(error) = guard.ensure_checked(indexes, later_indexes).await {
                    return (outcomes, Err(error));
                }
                let version = guard.get_version();
                let (results, earlier_attempts) = client
                    .call_traced(|node| {
                        node.submit_checked(&payments, request_wait, is_atomic, version)
                    })
                    .await;
                if earlier_attempts == EarlierAttempts::PossiblyExecuted {
                    for &index in indexes {
                        is_in_doubt[index] = true;
                        outcomes[index].take_if(|result| result.is_err());
                    }
                }
                if !results.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::CheckOutdated)) {
                    break results;
                } else if let Err(error) = guard.record_conflict() {
                    return (outcomes, Err(error));
                }
                is_poll = false;
            };
            let results = match results {
                Ok((results, version)) => {
                    guard.record_response(version);
                    results
                }
                // The member has rejected the atomic request whole, and has seen no other.
                Err(NodeError::Api(problem))
                    if is_atomic
                        && problem.status < 500
                        && !is_in_doubt[0]
                        && outcomes[0].is_none() =>
                {
                    return (reject_atomic_request(checks, problem.into()), Ok(()));
                }
                Err(error) => return (outcomes, Err(error.into())),
            };
            let held_ids = if should_confirm { list_held_ids(&results) } else { Vec::new() };
            for (&index, result) in indexes.iter().zip(results) {
                let result = result.map(|Submission { payment, replayed }| {
                    let replayed = match &outcomes[index] {
                        Some(Ok(previous)) => previous.replayed,
                        _ => interpret_replayed(replayed, checks[index].existing.is_some()),
                    };
                    AcceptedRow::new(&payment, replayed)
                });
                let result = result.map_err(Rc::new);
                has_deferred_row |= result.as_ref().is_ok_and(AcceptedRow::is_deferred);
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
                return (outcomes, Err(error.into()));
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
