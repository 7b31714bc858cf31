//! The batches that are in the cut but not in the history, because no other member has their ids yet.
//!
//! The coverage includes them, so they are never taken for forgotten ones. Everything that clients see
//! treats them as pending.

use std::sync::Arc;

use kupari_types::{AccountId, AccountMap};

use crate::history::totals::{FeedTotals, Summand};
use crate::message::Direction::{Incoming, Outgoing};
use crate::state::{HistorySink, MemberState};

impl MemberState {
    pub(crate) fn is_saving_deferred(&self) -> bool {
        self.payments.is_saving_deferred
    }

    /// Adds the certified batches that start below `next_sequence` to the history.
    pub(crate) fn save_certified_batches(
        &mut self,
        next_sequence: u64,
        history: &mut HistorySink<'_>,
    ) {
        while let Some(batch) = self.payments.outbox.pop_certified(next_sequence) {
            history.push_sent(self.time_ms, || Arc::unwrap_or_clone(batch));
        }
    }

    /// Saves the certified batches up to the last that pays `payee`, before the history gets a recovered
    /// payment to it. They are from restored disks, because a payee is not paid while it has forgotten ones.
    pub(crate) fn save_batches_of_payee(
        &mut self,
        payee: AccountId,
        history: &mut HistorySink<'_>,
    ) {
        let mut batches = self.payments.outbox.certified().iter().map(|it| &it.batch);
        if let Some(last) =
            batches.rfind(|batch| batch.payments.iter().any(|it| it.request.payee == payee))
        {
            self.save_certified_batches(last.get_sequences().end, history);
        }
    }

    /// Returns the first sequence number of the certified batches.
    pub(crate) fn find_unsaved_sequence(&self) -> Option<u64> {
        self.payments.outbox.certified().front().map(|first| first.batch.get_sequences().start)
    }

    /// Returns the sum of the payments in the certified batches.
    pub(crate) fn sum_certified_payments(&self) -> u128 {
        self.payments
            .outbox
            .iter_certified_payments()
            .map(|(_, it)| u128::from(it.request.amount))
            .sum()
    }

    /// Returns the sum of the history's payments to each payee.
    pub(crate) fn compute_sent_totals(&self) -> AccountMap<u64> {
        let coverages = self.get_coverages(Outgoing).iter();
        let mut totals =
            AccountMap::from_iter(coverages.map(|(payee, coverage)| (payee, coverage.total)));
        for (_, payment) in self.payments.outbox.iter_certified_payments() {
            totals[payment.request.payee] -= payment.request.amount;
        }
        totals
    }

    /// Returns the totals at the end of the history.
    pub(crate) fn compute_feed_totals(&self) -> FeedTotals {
        let mut totals = FeedTotals::new(self.get_coverages(Outgoing).members().len());
        for (counterparty, coverage) in self.get_coverages(Incoming).iter() {
            totals.add_summand(Summand {
                direction: Incoming,
                counterparty,
                amount: coverage.total,
            });
        }
        for (counterparty, &amount) in self.compute_sent_totals().iter() {
            totals.add_summand(Summand { direction: Outgoing, counterparty, amount });
        }
        totals
    }
}
