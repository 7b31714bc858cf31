//! Reports the amounts that release 0.1.0 left without an event.
//!
//! That release had no event for account changes, or for payments whose ids a rollback lost. On a
//! network that it founded, a leader adds up the feed once and compares the sums with the state. The
//! difference is constant, because later releases change both in one log entry.
//!
//! A client that started from a balance has counted these amounts, and one that started from the
//! beginning of the feed has not. Both read the same events, so a correction has its own type.

use std::collections::BTreeMap;
use std::io;

use kupari_types::ledger::Lineage;

use crate::api::{EventBody, FeedCorrection, FeedSum, PaymentStatus};
use crate::feed::account_changes::{CHANGE_KINDS, list_history_totals};
use crate::feed::record::FeedRecord;
use crate::history::events::iter_events;
use crate::history::{HistoryPosition, HistoryStore, catch_damage};
use crate::state::{Committed, MemberState};
use crate::step::Step;

const PAGE_EVENT_LIMIT: usize = 2_000;
const PAGE_INTERVAL_MS: u64 = 10;
/// The delay after a page with a damaged entry.
const RETRY_MS: u64 = 5_000;

#[derive(Default)]
pub(crate) struct FeedCorrector {
    position: HistoryPosition,
    /// The sums of the events before `position`.
    sums: BTreeMap<FeedSum, i128>,
    next_page_ms: u64,
}

impl FeedCorrector {
    pub fn advance(&mut self, step: &mut Step, committed: &mut Committed<'_>) -> io::Result<()> {
        if step.state().is_feed_corrected()
            || step.state().ledger().lineage == Lineage::default()
            || !step.state().may_lack_events()
            || !step.poll_deadline(self.next_page_ms)
        {
            return Ok(());
        }
        let result = catch_damage(self.sum_page(committed.history))?;
        self.next_page_ms = step.schedule(if result.is_ok() { PAGE_INTERVAL_MS } else { RETRY_MS });
        if self.position == committed.history.get_end() {
            step.record(FeedRecord::CorrectFeed(self.list_corrections(step, committed.state)));
        }
        Ok(())
    }

    fn sum_page(&mut self, history: &mut dyn HistoryStore) -> io::Result<()> {
        let mut page_size = 0;
        while page_size < PAGE_EVENT_LIMIT
            && self.position != history.get_end()
            && let Some((entry, next_position)) = history.poll_entry(self.position)?
        {
            let mut event_count = 0;
            let events = iter_events(&entry, 0).inspect(|_| event_count += 1);
            for (sum, amount) in events.filter_map(|event| find_summand(&event)) {
                *self.sums.entry(sum).or_default() += amount;
            }
            (self.position, page_size) = (next_position, page_size + event_count.max(1));
        }
        Ok(())
    }

    /// Compares `sums` with the `committed` state, whose history ends at `position`.
    fn list_corrections(&self, step: &Step, committed: &MemberState) -> Vec<FeedCorrection> {
        let payees =
            step.membership.registry.accounts().chain([step.membership.config.ledger_payee()]);
        let sent_totals = committed.compute_sent_totals();
        let outgoing_totals =
            payees.map(|payee| (FeedSum::Outgoing(payee), sent_totals[payee].into()));
        let account_totals = (CHANGE_KINDS.iter().map(|&(kind, _)| FeedSum::Account(kind)))
            .zip(list_history_totals(step, committed, committed.ledger()));
        let find_correction = |(sum, total): (FeedSum, u128)| {
            let amount = total.cast_signed() - self.sums.get(&sum).unwrap_or(&0);
            (amount > 0).then_some(FeedCorrection { sum, amount: amount.unsigned_abs() })
        };
        outgoing_totals.chain(account_totals).filter_map(find_correction).collect()
    }
}

/// Returns the sum that `event` changes, and by how much.
fn find_summand(event: &EventBody) -> Option<(FeedSum, i128)> {
    match event {
        EventBody::Finished(view) if matches!(view.status, PaymentStatus::Saved { .. }) => {
            Some((FeedSum::Outgoing(view.payee), view.amount.into()))
        }
        EventBody::Unrecovered(range) => {
            Some((FeedSum::Outgoing(range.counterparty), range.amount.into()))
        }
        EventBody::Account(change) | EventBody::RevisedAccount(change, _) => {
            let (kind, _) = (CHANGE_KINDS.into_iter())
                .find(|&(kind, reversal_kind)| [kind, reversal_kind].contains(&change.kind))?;
            let sign = if change.kind == kind { 1 } else { -1 };
            Some((FeedSum::Account(kind), sign * change.amount.cast_signed()))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::AccountId;
    use kupari_types::ledger::{BlockId, LedgerView};
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::api::AccountChangeKind::{Deposit, DepositReversal};
    use crate::api::{AccountChange, MissingRange};
    use crate::chain::record::ChainRecord;
    use crate::history::{HistoryBody, HistoryEntry, HistoryStore, MemoryHistory};
    use crate::message::Direction::Outgoing;

    /// The member deposited 700 under 0.1.0, and later deposits were reported with one reversal.
    #[test]
    fn only_amounts_without_an_event_are_corrected() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
        let (payee, deposit_count) = (AccountId(1), 2 * PAGE_EVENT_LIMIT);
        let create_range = |amount| MissingRange {
            counterparty: payee,
            first_sequence: 1,
            last_sequence: 1,
            amount,
        };
        step.record(FeedRecord::ReportMissing(Outgoing, create_range(500)));
        step.record(FeedRecord::ReportRange(Outgoing, create_range(7)));
        let mut view = LedgerView { height: 9, ..LedgerView::from_genesis(&step.membership) };
        view.lineage.start_run(BlockId { run_id: 1, height: 5 });
        view.accounts[0].deposited += 700 + deposit_count as u128 - 1;
        step.record(ChainRecord::ObserveView(view.into()));
        let changes = [vec![Deposit; deposit_count], vec![DepositReversal]].concat().into_iter();
        let changes =
            changes.map(|kind| AccountChange { kind, amount: 1, total: 0, ledger_height: 5 });
        let mut history = MemoryHistory::default();
        for body in
            changes.map(HistoryBody::Account).chain([HistoryBody::Unrecovered(create_range(7))])
        {
            history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
        }

        let (state, mut corrector) = (step.state().clone(), FeedCorrector::default());
        let mut committed = Committed { state: &state, applied_index: 0, history: &mut history };
        for is_expected in [false, false, true] {
            corrector.advance(&mut step, &mut committed).unwrap();
            assert_eq!(step.state().is_feed_corrected(), is_expected);
            step.now.monotonic_ms += PAGE_INTERVAL_MS;
        }
        let expected = [(FeedSum::Outgoing(payee), 500), (FeedSum::Account(Deposit), 700)]
            .map(|(sum, amount)| FeedCorrection { sum, amount });
        assert_eq!(corrector.list_corrections(&step, &state), expected);
    }
}
