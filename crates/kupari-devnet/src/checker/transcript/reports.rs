//! The promises about listings, statements and receipts, which must agree with the feed and the ledger.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, ViolationKind, require};
use crate::history::Status;
use crate::transcript::{FinalView, Item, Statement};

/// Returns a payment that `items` repeat, or that only they or only the feed of `view` have, as its
/// sequence number and amount. They may itemize what the feed has as a sum.
fn find_difference<'a>(
    view: &FinalView,
    items: impl Iterator<Item = &'a Item>,
) -> Option<(u64, u64)> {
    let get_key = |item: &Item| Some((item.sequence?, item.amount_minor));
    let events = view.events.iter().map(|event| &event.data);
    let ranges = Vec::from_iter(
        events.clone().filter_map(|data| Some(data.first_sequence?..=data.last_sequence?)),
    );
    let (expected, mut found) = (BTreeSet::from_iter(events.filter_map(get_key)), BTreeSet::new());
    for key in items.filter_map(get_key) {
        let is_in_feed =
            expected.contains(&key) || ranges.iter().any(|range| range.contains(&key.0));
        if !found.insert(key) || !is_in_feed {
            return Some(key);
        }
    }
    expected.difference(&found).next().copied()
}

impl Checker<'_> {
    pub(super) fn check_reports(&mut self) {
        // By statement number, payer and payee: what the payer's entries exceed the payee's by.
        let mut differences = BTreeMap::<_, i128>::new();
        for (index, member) in self.transcript.members.iter().enumerate() {
            let Some(last_view) = member.final_views.last() else { continue };
            for (replica, view) in member.final_views.iter().enumerate() {
                let node = format!("node {index}.{replica}");
                self.check_listing(&node, view);
                if !member.is_light {
                    self.check_statements(&node, index, view);
                }
                let mut pairs = view.statements.iter().zip(&last_view.statements);
                require!(
                    self,
                    pairs.all(|(left, right)| left.summary == right.summary),
                    WrongStatement,
                    "{node} and its sibling have different figures"
                );
                for (payment, receipt, is_valid) in &view.receipts {
                    let get_claim =
                        |item: &Item| (item.payer.clone(), item.sequence, item.amount_minor);
                    require!(
                        self,
                        *is_valid && get_claim(payment) == get_claim(receipt),
                        WrongReceipt,
                        "{node} has {receipt:?} for {payment:?}; valid: {is_valid}"
                    );
                }
            }
            for Statement { summary, entries } in &last_view.statements {
                for entry in entries {
                    let other = self.transcript.find_member(entry.counterparty.as_ref());
                    // A light account has no statements.
                    let Some(other) =
                        other.filter(|&it| !self.transcript.members[usize::from(it)].is_light)
                    else {
                        continue;
                    };
                    let (other, amount) = (usize::from(other), i128::from(entry.amount_minor));
                    let (pair, change) = if entry.is_incoming() {
                        ([other, index], -amount)
                    } else {
                        ([index, other], amount)
                    };
                    *differences.entry((summary.number, pair)).or_default() += change;
                }
            }
        }
        for ((number, pair), difference) in differences {
            require!(
                self,
                difference == 0,
                WrongStatement,
                "the members {pair:?} differ by {difference} in statement {number}"
            );
        }
    }

    fn check_listing(&mut self, node: &str, view: &FinalView) {
        let difference = find_difference(view, view.listing.iter());
        require!(
            self,
            difference.is_none(),
            WrongListing,
            "{node} differs from its feed in {difference:?}"
        );
        let list_failures = |items: Vec<&Item>| {
            let failures = items
                .into_iter()
                .filter(|item| item.status.is_some_and(Status::is_failed) && !item.is_in_doubt());
            BTreeSet::from_iter(failures.map(|item| (item.id.clone(), item.status)))
        };
        let listed = list_failures(view.listing.iter().collect());
        let expected = list_failures(view.events.iter().map(|event| &event.data).collect());
        let difference = listed.symmetric_difference(&expected).next();
        require!(
            self,
            difference.is_none(),
            WrongListing,
            "{node} differs from its feed in {difference:?}"
        );
    }

    fn check_statements(&mut self, node: &str, member: usize, view: &FinalView) {
        let mut balance = self.get_opening_balance(member);
        for (Statement { summary, entries }, number) in view.statements.iter().zip(1..) {
            let change = summary.received_minor - summary.sent_minor + summary.deposited_minor;
            let expected = (number, balance, balance + change);
            require!(
                self,
                (summary.number, summary.opening_minor, summary.closing_minor) == expected,
                WrongStatement,
                "{node} has {summary:?}, expected {expected:?}"
            );
            for entry in entries {
                balance +=
                    i128::from(entry.amount_minor) * if entry.is_incoming() { 1 } else { -1 };
                require!(
                    self,
                    entry.balance_minor == balance,
                    WrongStatement,
                    "{node} has {entry:?}, expected a balance of {balance}"
                );
            }
            require!(
                self,
                summary.closing_minor == balance,
                WrongStatement,
                "{node} has {summary:?}, whose entries lead to {balance}"
            );
            balance = summary.closing_minor;
        }
        let settled = self
            .transcript
            .ledger_reads
            .last()
            .map(|accounts| accounts.data[member].settled_minor as i128);
        require!(
            self,
            settled == Some(balance),
            WrongStatement,
            "the statements of {node} end at {balance}, and the ledger has {settled:?}"
        );
        let difference =
            find_difference(view, view.statements.iter().flat_map(|statement| &statement.entries));
        require!(
            self,
            difference.is_none(),
            WrongStatement,
            "{node} differs from its feed in {difference:?}"
        );
    }
}
