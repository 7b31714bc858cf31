//! How blocks and settlements become account changes and statements.

use kupari_types::ledger::{
    BlockId, SettledAccount, SettledPair, Settlement, SettlementBlock, TransferKind, WalletTransfer,
};
use kupari_types::testing::TestNetwork;

use super::*;
use crate::api::{AccountChangeKind, DiscardedStatements};
use crate::chain::record::ChainRecord;
use crate::feed::account_changes::{list_account_changes, sum_unreported_changes};
use crate::feed::record::FeedRecord;
use crate::history::query::find_statement;
use crate::history::{HistoryBody, HistoryStore, MemoryHistory};
use crate::state::{HistorySink, Record};

/// Returns the settlement in block `10 * number`, after member 0 has sent `sent` payments of 1.
fn create_settlement(number: u64, sent: u64) -> Settlement {
    let (height, block_digest) = (10 * number, Default::default());
    Settlement {
        block: SettlementBlock { number, height, time_ms: 0, block_digest, checkpoint_height: 0 },
        account: SettledAccount { sent: sent.into(), ..Default::default() },
        pairs: vec![SettledPair { next_sequence: sent, ..Default::default() }].into(),
    }
}

fn create_statements_record(settlements: &[(u64, u64)]) -> Record {
    let last_number = settlements[settlements.len() - 1].0;
    let settlements = settlements.iter().map(|&(number, sent)| create_settlement(number, sent));
    FeedRecord::AddStatements { settlements: settlements.collect(), last_number }.into()
}

/// Returns a member at block 35 of run 1, with a deposit of 70 and three statements.
fn create_step() -> Step {
    let mut step = Step::from_test_network(&TestNetwork::new(4, 100));
    let genesis_view = LedgerView::from_genesis(&step.membership);
    let mut view = LedgerView { height: 35, settlement_count: 3, ..genesis_view };
    view.lineage.start_run(BlockId { run_id: 1, height: 1 });
    view.accounts[0].deposited += 70;
    step.record(ChainRecord::ObserveView(view.into()));
    step.record(create_statements_record(&[(1, 2), (2, 4), (3, 6)]));
    step
}

#[test]
fn deposit_events_do_not_depend_on_the_observed_blocks() {
    let step = create_step();
    let mut views = vec![LedgerView::clone(step.state().ledger())];
    for (member, kind, amount) in [
        (0, TransferKind::Deposit, 1_000),
        (1, TransferKind::Deposit, 5),
        (0, TransferKind::Credit, 7),
        (0, TransferKind::Deposit, 20),
    ] {
        let mut view = views[views.len() - 1].clone();
        view.height += 1;
        if kind == TransferKind::Deposit {
            view.accounts[member as usize].deposited += u128::from(amount);
        }
        let (height, member, id) =
            (view.height, kupari_types::AccountId(member), Default::default());
        view.recent_transfers.push(WalletTransfer { height, member, kind, id, amount });
        views.push(view);
    }
    let expected = Vec::from_iter(
        views.windows(2).flat_map(|pair| list_account_changes(&step, &pair[0], &pair[1])),
    );
    assert_eq!(expected.len(), 2);
    assert_eq!(list_account_changes(&step, &views[0], &views[4]), expected);

    // The deposit of 70 is not in `recent_transfers`.
    let genesis_view = LedgerView::from_genesis(&step.membership);
    let changes = list_account_changes(&step, &genesis_view, &views[4]);
    assert_eq!((changes[0].amount, changes[0].total, &changes[1..]), (70, 70, &expected[..]));
}

#[test]
fn settlement_with_a_smaller_sum_discards_the_latest_statement() {
    let mut step = create_step();
    let query = SettlementQuery { last: 4, limit: 1, ..Default::default() };
    let list = SettlementList { query, settlements: vec![create_settlement(4, 5)] };
    StatementKeeper::new(&mut step).handle_settlements(&mut step, list);
    assert_eq!(get_latest_number(&step), 2);
}

#[test]
fn payment_is_not_found_in_a_discarded_statement() {
    let mut state = Step::from_test_network(&TestNetwork::new(4, 100)).state().clone();
    let (mut entries, mut history) = (Vec::new(), MemoryHistory::default());
    for record in [
        create_statements_record(&[(1, 2), (2, 4), (3, 6)]),
        FeedRecord::StartRevision(Some(create_settlement(1, 2).into())).into(),
        create_statements_record(&[(2, 3), (3, 5)]),
    ] {
        state.apply(&record, &mut HistorySink::Collect(&mut entries));
    }
    entries.into_iter().for_each(|entry| history.append(entry.into()).unwrap());
    let numbers = [1, 2, 3, 4, 5]
        .map(|sequence| find_statement(&mut history, sequence).unwrap().map(|(id, _)| id.number));
    assert_eq!(numbers, [Some(1), Some(2), Some(3), Some(3), None]);
}

#[test]
fn statement_after_a_gap_has_a_revision_that_depends_on_its_numbers() {
    let list_revisions = |numbers: &[u64]| {
        let mut state = Step::from_test_network(&TestNetwork::new(4, 100)).state().clone();
        let settlements = numbers.iter().map(|&number| create_settlement(number, 1)).collect();
        let (record, mut entries) =
            (FeedRecord::CopySettlements { settlements, last_number: 4 }.into(), Vec::new());
        state.apply(&record, &mut HistorySink::Collect(&mut entries));
        Vec::from_iter(entries.iter().filter_map(|entry| match entry.body {
            HistoryBody::StatementsDiscarded(DiscardedStatements { revision, .. })
            | HistoryBody::RevisedStatement(_, revision) => Some(revision),
            _ => None,
        }))
    };
    assert!(list_revisions(&[1, 2, 3]).is_empty());
    let revisions = list_revisions(&[3]);
    assert_eq!(list_revisions(&[3, 4]), [revisions[0]; 3]);
    assert_ne!(list_revisions(&[1, 3]), revisions);
    assert_ne!(list_revisions(&[4]), revisions);
}

#[test]
fn changes_that_version_7_postponed_are_reported_once() {
    let mut step = create_step();
    let mut view = LedgerView::clone(step.state().ledger());
    (view.accounts[0].released, view.recent_transfers) = (100, Default::default());
    step.record(ChainRecord::ObserveView(view.clone().into()));
    step.record(FeedRecord::SetDepositBacklog(Some(30)));
    step.record(FeedRecord::SetPayoutBacklog(Some([95, 0])));
    let changes = list_account_changes(&step, &view, &view);
    let changes = Vec::from_iter(changes.iter().map(|it| (it.kind, it.amount, it.total)));
    assert_eq!(
        changes,
        [(AccountChangeKind::Deposit, 40, 70), (AccountChangeKind::Release, 5, 100)]
    );
    assert_eq!(sum_unreported_changes(&step, step.state()), 35);
    StatementKeeper::new(&mut step);
    assert_eq!(list_account_changes(&step, &view, &view), []);
}
