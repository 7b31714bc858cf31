//! Chooses the lock submissions of one block, within what the ledger queues for one member.
//!
//! The smallest ones fill the member's share of the seal lane. One more takes its turn in the
//! checkpoint lane; a second would only compete with it for that turn and for the uplink.

use kupari_contract::Limits;
use kupari_types::ledger::Transaction;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

/// What one seal lacks.
pub(super) struct LockSubmission {
    pub transaction: Transaction,
    /// Bounds the size of the signed transaction.
    pub byte_count: usize,
    /// The block that started the seal.
    pub start_height: u64,
    /// Whether it has no effect until a checkpoint funds it.
    pub is_unfunded: bool,
}

/// Returns the `submissions` to send now. `report_bytes` of the share stay free for a report.
pub(super) fn select_submissions(
    mut submissions: Vec<LockSubmission>,
    limits: &Limits,
    report_bytes: usize,
    seed: u64,
) -> Vec<Transaction> {
    submissions.sort_by_key(|submission| (submission.is_unfunded, submission.byte_count));
    let mut free_bytes = limits.seal_bytes_per_member.saturating_sub(report_bytes);
    let (mut selection, mut remaining) = (Vec::new(), Vec::new());
    for submission in submissions {
        // The report and the last submission may each need a transaction of the share.
        if selection.len() + 2 < limits.seal_transactions_per_member
            && submission.byte_count <= free_bytes
        {
            free_bytes -= submission.byte_count;
            selection.push(submission.transaction);
        } else {
            remaining.push(submission);
        }
    }
    selection.extend(choose_submission(remaining, seed));
    selection
}

/// Half the choices are among the oldest seals, so later seals cannot displace one until it times
/// out. The others are among all, so an upload that always fails blocks no other. Members have
/// different seeds, and so divide a backlog among them.
fn choose_submission(mut submissions: Vec<LockSubmission>, seed: u64) -> Option<Transaction> {
    let mut rng = StdRng::seed_from_u64(seed);
    let prefers_oldest: bool = rng.random();
    let get_rank = |submission: &LockSubmission| {
        (submission.is_unfunded, prefers_oldest.then_some(submission.start_height))
    };
    let best_rank = submissions.iter().map(get_rank).min()?;
    submissions.retain(|submission| get_rank(submission) == best_rank);
    Some(submissions.swap_remove(rng.random_range(0..submissions.len())).transaction)
}
