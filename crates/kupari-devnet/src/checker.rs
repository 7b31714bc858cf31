//! Checks a [`History`] against the promises. It is a pure function, and trusts no node's state.

#[cfg(test)]
mod tests;
mod transcript;

use std::collections::BTreeMap;

use kupari_types::ledger::api::{self as ledger, AccountList};
use serde::Serialize;

pub(crate) use self::transcript::check_transcript;
use crate::history::{History, Observation, Origin, Status, hash_reference};
use crate::outcome::Outcomes;

/// The number of violations of each kind that are described.
const MAX_EXAMPLE_COUNT: usize = 5;

/// The ways in which a history can break the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// An acknowledged, funded payment did not arrive, although nothing prevented it.
    Lost,
    /// A payment arrived twice.
    Duplicate,
    /// A payment arrived with another payer, payee, amount or reference.
    Altered,
    /// A payment arrived that nobody sent.
    Unsent,
    /// A payment arrived although its payer reported it refused, cancelled or expired.
    FailedButReceived,
    /// A payee saw a payer's sequence numbers out of order.
    OutOfOrder,
    /// Two payments have one sequence number.
    SequenceReused,
    /// One payment was reported with two sequence numbers.
    SequenceMismatch,
    /// A status moved backwards, or a payment failed after it was signed.
    StatusRegressed,
    /// A node gave an answer that no correct node gives.
    UnexpectedResponse,
    /// A member's balance differs from the clients' sums, or these sums are negative.
    WrongBalance,
    /// A settled balance on the ledger differs from the clients' sums.
    WrongSettledBalance,
    /// A settled balance differs, but the ledger produced too few blocks for a checkpoint to mature.
    LedgerStalled,
    /// The ledger created or destroyed funds.
    FundsNotConserved,
    /// An honest member was slashed.
    HonestMemberSlashed,
    /// One id was accepted as new twice, or with two different contents.
    AcceptedTwice,
    /// A changed repeat got no `id_conflict`, or an unchanged one did.
    WrongConflict,
    /// A payment was cancelled, refused, expired, held or paid without the documented cause.
    UnjustifiedStatus,
    /// A read missed what had been answered before it began.
    StaleRead,
    /// A feed repeats an event, differs between nodes or reads, or refuses its own cursor.
    InconsistentFeed,
    /// A payment finished without an event.
    MissingEvent,
    /// A rollback was not reported, or one was reported that did not happen.
    WrongRollbackReport,
    /// An accepted payment is gone, and no `member.restarted` tells the client to submit it again.
    UnreportedLoss,
    /// A `total_minor` is not the sum of its events, or crediting its increases gives another amount.
    WrongTotal,
    /// A balance is not the sum of the events before its cursor.
    BalanceDiffersFromFeed,
    /// A listing omits, repeats or invents a payment.
    WrongListing,
    /// A statement differs from its entries, the feed, the ledger or a counterparty's statement.
    WrongStatement,
    /// A receipt differs from its payment, or does not verify.
    WrongReceipt,
    /// A deposit was lost or made twice.
    WrongDeposit,
    /// A node exited, or the network did not resume by itself after a fault had ended.
    NoRecovery,
}

/// All violations of one kind.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Violations {
    /// Their number.
    pub count: u64,
    /// Descriptions of the first few.
    pub examples: Vec<String>,
}

/// The violations in a history, by kind. It is empty if the promises hold.
pub type Verdict = BTreeMap<ViolationKind, Violations>;

/// Checks `history` against the promises.
pub fn check_history(history: &History) -> Verdict {
    let mut checker = Checker {
        history,
        outcomes: Outcomes::new(history),
        sequences: vec![0; history.workload.payments().len()],
        verdict: Verdict::new(),
    };
    checker.check_observations();
    checker.check_arrivals();
    checker.check_sequence_uniqueness();
    checker.check_completeness();
    checker.check_balances();
    checker.check_ledger();
    checker.verdict
}

struct Checker<'a> {
    history: &'a History,
    outcomes: Outcomes<'a>,
    /// The first sequence number reported for each payment, or 0.
    sequences: Vec<u64>,
    verdict: Verdict,
}

/// Records a violation of `kind` with a formatted description, unless `condition` holds.
macro_rules! require {
    ($checker:ident, $condition:expr, $kind:ident, $($description:tt)+) => {{
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            let violations = $checker.verdict.entry(ViolationKind::$kind).or_default();
            violations.count += 1;
            if violations.examples.len() < $crate::checker::MAX_EXAMPLE_COUNT {
                violations.examples.push(format!($($description)+));
            }
        }
    }};
}
use require;

impl Checker<'_> {
    fn check_observations(&mut self) {
        for (payer, member) in self.history.members.iter().enumerate() {
            for response in &member.unexpected_responses {
                require!(self, false, UnexpectedResponse, "member {payer}: {response}");
            }
            let [old, new] = [&self.history.initial_accounts, &self.history.final_accounts]
                .map(|accounts| accounts.data[payer].seal_count);
            let mut observations = member.observations.clone();
            observations.sort_unstable_by_key(|observation| observation.payment);
            for group in observations.chunk_by(|left, right| left.payment == right.payment) {
                for first in group {
                    // A seal may give a pending payment a higher number.
                    let is_renumbered = old < new
                        && first.status == Status::Pending
                        && group.iter().any(|later| later.sequence > first.sequence);
                    if !is_renumbered {
                        self.check_sequence(first.payment as usize, first.sequence);
                    }
                    for second in group {
                        require!(
                            self,
                            is_consistent(first, second),
                            StatusRegressed,
                            "member {payer} reported {first:?} and {second:?}"
                        );
                    }
                }
            }
        }
    }

    fn check_sequence(&mut self, index: usize, sequence: u64) {
        let known = self.sequences[index];
        if known == 0 {
            self.sequences[index] = sequence;
        }
        require!(
            self,
            known == 0 || sequence == 0 || known == sequence,
            SequenceMismatch,
            "payment {index} has the sequence numbers {known} and {sequence}"
        );
    }

    fn check_arrivals(&mut self) {
        let workload = &self.history.workload;
        let mut is_received = vec![false; workload.payments().len()];
        for (member, payee) in self.history.members.iter().zip(0..) {
            let mut latest_sequences = BTreeMap::new();
            for arrival in &member.arrivals {
                let latest = latest_sequences.entry(arrival.payer).or_default();
                require!(
                    self,
                    arrival.sequence > *latest,
                    OutOfOrder,
                    "member {payee} saw {arrival:?} after sequence number {latest}"
                );
                *latest = arrival.sequence.max(*latest);
                let Some(index) = self.outcomes.find_payment(arrival) else {
                    // An unavailable payer had no chance to claim an anonymous payment.
                    let is_explained = arrival.origin == Origin::Foreign
                        || arrival.origin == Origin::Anonymous
                            && !self.history.members[usize::from(arrival.payer)].is_available;
                    require!(self, is_explained, Unsent, "member {payee} saw {arrival:?}");
                    continue;
                };
                let sent = &workload.payments()[index];
                let is_intact = (sent.payer, sent.payee, sent.amount)
                    == (arrival.payer, payee, arrival.amount)
                    && (arrival.origin == Origin::Anonymous
                        || arrival.reference_hash
                            == hash_reference(&workload.get_reference(index)));
                require!(self, is_intact, Altered, "member {payee} saw {arrival:?} for {sent:?}");
                require!(self, !is_received[index], Duplicate, "payment {index} arrived again");
                require!(
                    self,
                    !self.outcomes.payments[index].is_failed(),
                    FailedButReceived,
                    "payment {index} failed at member {}, but arrived",
                    sent.payer
                );
                is_received[index] = true;
                self.check_sequence(index, arrival.sequence);
            }
        }
    }

    /// Gaps are allowed: a member skips sequence numbers when it recovers.
    fn check_sequence_uniqueness(&mut self) {
        let mut sequences_by_payer = vec![Vec::new(); self.history.members.len()];
        for (payment, &sequence) in self.history.workload.payments().iter().zip(&self.sequences) {
            if sequence > 0 {
                sequences_by_payer[usize::from(payment.payer)].push(sequence);
            }
        }
        for (payer, mut sequences) in sequences_by_payer.into_iter().enumerate() {
            sequences.sort_unstable();
            for pair in sequences.windows(2) {
                require!(
                    self,
                    pair[0] != pair[1],
                    SequenceReused,
                    "two payments of member {payer} have the sequence number {}",
                    pair[0]
                );
            }
        }
    }

    fn check_completeness(&mut self) {
        for (index, outcome) in self.outcomes.payments.iter().enumerate() {
            if outcome.arrival_us.is_some() || !outcome.is_acknowledged() || outcome.is_failed() {
                continue;
            }
            let payment = &self.history.workload.payments()[index];
            let is_due = if outcome.is_saved() {
                let payee = &self.history.members[usize::from(payment.payee)];
                // The balance checks cover a payment that is reported only as a part of a sum.
                let is_in_range = payee.missing_ranges.iter().any(|range| {
                    range.payer == payment.payer && range.sequences.contains(&self.sequences[index])
                });
                payee.is_available && !is_in_range
            } else {
                self.outcomes.is_between_available_members(index)
                    && !self.outcomes.is_unfunded(index)
            };
            require!(
                self,
                !is_due,
                Lost,
                "payment {index} from member {} to member {} is {:?}, but did not arrive",
                payment.payer,
                payment.payee,
                outcome.status.unwrap_or(Status::NotFound)
            );
        }
    }

    fn check_balances(&mut self) {
        for (index, member) in self.history.members.iter().enumerate() {
            let Some(expected) = self.outcomes.get_expected_balance(index) else { continue };
            let is_expected = |balance: u128| expected.contains(&(balance as i128));
            let [old, new] = [&self.history.initial_accounts, &self.history.final_accounts]
                .map(|accounts| &accounts.data[index]);
            // The ledger pays a closed account out at times that the clients do not know.
            let released = get_settled_funds(old, new) - new.settled_minor;
            let is_possible = |balance: u128| {
                balance as i128 <= *expected.end()
                    && (balance + released) as i128 >= *expected.start()
            };
            let balance = member.final_balance.filter(|_| member.is_available);
            require!(
                self,
                *expected.end() >= 0 && balance.is_none_or(is_possible),
                WrongBalance,
                "member {index} reports {balance:?}, expected {expected:?}"
            );
            let settled = get_settled_funds(old, new);
            let is_correct = !self.history.is_settled || is_expected(settled);
            let detail =
                format!("the ledger reports {settled} for member {index}, expected {expected:?}");
            if self.history.has_ledger_stalled {
                require!(self, is_correct, LedgerStalled, "after too few blocks, {detail}");
            } else {
                require!(self, is_correct, WrongSettledBalance, "{detail}");
            }
        }
    }

    fn check_ledger(&mut self) {
        let History { initial_accounts, final_accounts, members, .. } = self.history;
        for ((old, new), member) in
            initial_accounts.data.iter().zip(&final_accounts.data).zip(members)
        {
            let [was_slashed, is_slashed] =
                [old, new].map(|account| account.status == ledger::Status::Slashed);
            let is_fair = was_slashed || !is_slashed || member.is_external;
            require!(self, is_fair, HonestMemberSlashed, "{} is slashed", new.name);
        }
        let change = compute_funds_change(initial_accounts, final_accounts);
        require!(self, change == 0, FundsNotConserved, "the sum of all funds changed by {change}");
    }
}

/// Returns the settled balance in `new`, with what the ledger has paid out of a closed account since `old`.
pub(crate) fn get_settled_funds(old: &ledger::Account, new: &ledger::Account) -> u128 {
    let is_closed = new.status == ledger::Status::Closed;
    new.settled_minor + if is_closed { new.withdrawn_minor - old.withdrawn_minor } else { 0 }
}

/// Returns the funds that have appeared between `old` and `new`, apart from the bonds of admitted members.
fn compute_funds_change(old: &AccountList, new: &AccountList) -> i128 {
    let admitted = new.data.iter().skip(old.data.len());
    let admitted_bonds: u128 = admitted.map(|it| it.bond_minor + it.returned_bond_minor).sum();
    sum_funds(new) - sum_funds(old) - admitted_bonds as i128
}

/// Returns all funds that ever were on the ledger, less the deposits. That leaves the bonds.
fn sum_funds(accounts: &AccountList) -> i128 {
    let get_funds = |account: &ledger::Account| {
        (account.settled_minor
            + account.bond_minor
            + account.returned_bond_minor
            + account.withdrawn_minor
            + account.rewarded_minor) as i128
            - account.deposited_minor as i128
    };
    accounts.data.iter().map(get_funds).sum::<i128>() + accounts.forfeited_minor as i128
}

/// Returns whether one payment can have produced both observations.
fn is_consistent(first: &Observation, second: &Observation) -> bool {
    // A payment fails in one way only, and only while it is queued.
    let is_branch_consistent = !first.status.is_failed()
        || second.status <= Status::Queued
        || second.status == first.status;
    // Requests that overlap in time may be answered in either order.
    let is_ordered = first.answered_ms < second.requested_ms;
    is_branch_consistent && (!is_ordered || first.status <= second.status)
}
