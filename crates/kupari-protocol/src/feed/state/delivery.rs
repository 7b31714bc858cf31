//! Adds the details of saved payments to the history.

use kupari_types::{AccountId, Receipt, Totals};

use crate::api::MissingRange;
use crate::history::{HistoryBody, RecoveredFields};
use crate::message::{Direction, ReceiptGap};
use crate::state::{Coverage, HistorySink, MemberState, Stage};

impl MemberState {
    pub(crate) fn deliver_incoming(&mut self, receipt: &Receipt, history: &mut HistorySink<'_>) {
        let payer = receipt.payer();
        let certified_totals = &self.chain.cut.get_totals(payer).clone();
        self.update_coverage(Direction::Incoming, payer, |coverage| {
            extend_coverage(coverage, receipt, certified_totals);
            if receipt.remittances.is_none() {
                coverage.widen_hole(receipt.get_sequences().start);
            }
        });
        history.push_received(self.time_ms, receipt);
        if receipt.has_only_sum() {
            let range = MissingRange { counterparty: payer, ..MissingRange::from_sent(receipt) };
            history.push(self.time_ms, || HistoryBody::Missing(range));
        }
    }

    pub(crate) fn recover_outgoing(
        &mut self,
        receipt: &Receipt,
        fields: &[RecoveredFields],
        history: &mut HistorySink<'_>,
    ) {
        self.save_batches_of_payee(receipt.payee, history);
        let certified_totals = &self.chain.cut.get_totals(self.member).clone();
        self.update_coverage(Direction::Outgoing, receipt.payee, |coverage| {
            extend_coverage(coverage, receipt, certified_totals)
        });
        for remittance in receipt.iter_transfers().filter_map(|transfer| transfer.remittance) {
            if let Some((payment, Stage::Queued(queue_index))) =
                self.payments.outbox.find(&remittance.id)
                && payment.request.payee == receipt.payee
            {
                self.remove_queued_payment(queue_index);
            }
        }
        for block in receipt.clone().split_into_blocks() {
            let fields = fields.iter().filter(|it| block.get_sequences().contains(&it.sequence));
            let fields = Vec::from_iter(fields.cloned());
            history.push(self.time_ms, || match fields.is_empty() {
                true => HistoryBody::Recovered(block),
                false => HistoryBody::RecoveredWithFields(block, fields),
            });
        }
        if receipt.remittances.is_none() {
            self.add_unrecovered(MissingRange::from_sent(receipt));
        }
    }

    pub(crate) fn report_missing(
        &mut self,
        direction: Direction,
        range: MissingRange,
        history: &mut HistorySink<'_>,
    ) {
        self.update_coverage(direction, range.counterparty, |coverage| coverage.skip_range(&range));
        match direction {
            Direction::Incoming => {
                self.chain.incoming[range.counterparty].widen_hole(range.first_sequence);
                history.push(self.time_ms, || HistoryBody::Missing(range));
            }
            Direction::Outgoing => {
                self.save_batches_of_payee(range.counterparty, history);
                self.add_unrecovered(range)
            }
        }
    }

    pub(crate) fn report_range(
        &mut self,
        direction: Direction,
        range: MissingRange,
        history: &mut HistorySink<'_>,
    ) {
        self.report_missing(direction, range, history);
        if direction == Direction::Outgoing {
            history.push(self.time_ms, || HistoryBody::Unrecovered(range));
        }
        let earlier = self.get_gap(direction, range.counterparty);
        let gap = ReceiptGap {
            first_sequence: earlier.map_or(range.first_sequence, |gap| gap.first_sequence),
            next_sequence: range.last_sequence + 1,
            total: self.get_coverage(direction, range.counterparty).total,
        };
        self.feed.gaps.insert((direction, range.counterparty), gap);
    }

    /// Returns whether that holds for the next such payment of `payer`.
    pub(crate) fn may_repeat_next_event(&self, payer: AccountId) -> bool {
        let total = self.chain.incoming[payer].total;
        self.may_repeat_events()
            && (self.feed.repeatable_totals.members().is_empty()
                || self.feed.repeatable_totals.get(payer).is_none_or(|&limit| total < limit))
    }

    /// Iterates over the payers whose payments from before a rollback the feed has yet to report.
    pub(crate) fn iter_forgotten_payers(&self) -> impl Iterator<Item = AccountId> {
        let payers = self.may_repeat_events().then(|| self.chain.cut.iter_payers());
        let limits = &self.feed.repeatable_totals;
        payers.into_iter().flatten().filter(|&payer| {
            let total = self.get_coverage(Direction::Incoming, payer).total;
            self.get_uncovered_amount(Direction::Incoming, payer) > 0
                && (limits.members().is_empty() || limits.get(payer).is_some_and(|&it| total < it))
        })
    }

    /// Returns whether `FeedRecord::LimitRepeatableEvents` is due.
    pub(crate) fn needs_repeatable_totals(&self) -> bool {
        self.may_repeat_events()
            && self.chain.recovery.is_none()
            && self.feed.repeatable_totals.members().is_empty()
    }

    pub(crate) fn limit_repeatable_events(&mut self) {
        let cut = &self.chain.cut;
        let totals = cut.iter_payers().map(|payer| (payer, cut.get_totals(payer).get(self.member)));
        self.feed.repeatable_totals =
            totals.filter(|&(payer, total)| total > 0 || !payer.is_light()).collect();
    }
}

impl MissingRange {
    /// Returns the range of the member's own payments in the delivered `receipt`.
    pub(crate) fn from_sent(receipt: &Receipt) -> Self {
        let sequences = receipt.get_sequences();
        Self {
            counterparty: receipt.payee,
            first_sequence: sequences.start,
            last_sequence: sequences.end - 1,
            amount: get_amount(receipt),
        }
    }
}

/// A receipt of format 3 shows whether an earlier payment is missing. Otherwise only the payer's
/// `certified_totals` do.
fn extend_coverage(coverage: &mut Coverage, receipt: &Receipt, certified_totals: &Totals) {
    let amount = get_amount(receipt);
    let complete_total = receipt
        .get_total_before()
        .map_or_else(|| certified_totals.get(receipt.payee), |total| total + amount);
    coverage.extend(receipt.get_sequences().end, amount, complete_total);
}

fn get_amount(receipt: &Receipt) -> u64 {
    receipt.compute_amount().try_into().expect("a delivered receipt is part of a u64 total")
}
