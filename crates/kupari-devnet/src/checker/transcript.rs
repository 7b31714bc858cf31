//! Checks a [`Transcript`]: first as a [`History`](crate::history::History), and then for what only
//! a transcript records.
//!
//! A member that loses all its disks may forget some answers. Each check names that exception, which
//! applies only to a rollback that the test caused.

mod calls;
mod consumer;
mod feeds;
mod projection;
mod reports;
#[cfg(test)]
mod tests;

use super::{Verdict, ViolationKind, check_history, compute_funds_change, require};
use crate::transcript::Transcript;

struct Checker<'a> {
    transcript: &'a Transcript,
    verdict: Verdict,
}

/// Checks `transcript` against the promises.
pub(crate) fn check_transcript(transcript: &Transcript) -> Verdict {
    let history = projection::project_history(transcript);
    let mut checker = Checker { transcript, verdict: check_history(&history) };
    for failure in &transcript.recovery_failures {
        require!(checker, false, NoRecovery, "after {:?}: {failure}", transcript.faults.last());
    }
    checker.check_calls(&history);
    checker.check_ledger_reads();
    // Otherwise the test ended early, and there are no final views to compare with.
    if transcript.recovery_failures.is_empty() {
        checker.check_deposits();
        checker.check_feeds();
        checker.check_consumers();
        checker.check_reports();
    }
    checker.verdict
}

impl Checker<'_> {
    fn check_ledger_reads(&mut self) {
        for [old, new] in self.transcript.ledger_reads.array_windows() {
            let heights = [old.height, new.height];
            require!(
                self,
                heights.is_sorted(),
                StaleRead,
                "the ledger served the heights {heights:?}"
            );
            let change = compute_funds_change(old, new);
            require!(
                self,
                change == 0,
                FundsNotConserved,
                "the funds changed by {change} between blocks {heights:?}"
            );
        }
    }

    fn check_deposits(&mut self) {
        let reads = &self.transcript.ledger_reads;
        for (index, member) in self.transcript.members.iter().enumerate() {
            let [old, new] =
                [0, reads.len() - 1].map(|read| reads[read].data[index].deposited_minor);
            let expected = old + member.deposited;
            require!(
                self,
                new == expected,
                WrongDeposit,
                "{} has deposited {new}, expected {expected}",
                member.name
            );
        }
    }

    fn get_opening_balance(&self, member: usize) -> i128 {
        self.transcript.ledger_reads[0].data[member].settled_minor as i128
    }
}
