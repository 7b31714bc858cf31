//! A member that has acted on blocks which a restore of the ledger discards.

use kupari_types::ledger::{
    BlockId, SettledAccount, SettledPair, Settlement, SettlementBlock, WalletTransfer,
};
use kupari_types::testing::TestNetwork;

use super::*;
use crate::history::query::find_statement;
use crate::history::{HistoryStore, MemoryHistory};
use crate::state::HistorySink;

/// Returns the settlement in block `10 * number`, after member 0 has sent `sent` payments of 1.
fn create_settlement(number: u64, sent: u64) -> Settlement {
    let (height, block_digest) = (10 * number, Default::default());
    Settlement {
        block: SettlementBlock { number, height, time_ms: 0, block_digest, checkpoint_height: 0 },
        account: SettledAccount { sent: sent.into(), ..Default::default() },
        pairs: vec![SettledPair { next_sequence: sent, ..Default::default() }],
    }
}

fn create_statements_record(settlements: &[(u64, u64)]) -> Record {
    let last_number = settlements[settlements.len() - 1].0;
    let settlements = settlements.iter().map(|&(number, sent)| create_settlement(number, sent));
    Record::AddStatements { settlements: settlements.collect(), last_number }
}

/// Returns a member at block 35 of run 1, with a deposit of 70 and three statements.
fn create_context() -> Context {
    let mut context = Context::from_test_network(&TestNetwork::new(4, 100));
    let genesis_view = LedgerView::from_genesis(&context.committee);
    let mut view = LedgerView { height: 35, settlement_count: 3, ..genesis_view };
    view.lineage.start_run(BlockId { run_id: 1, height: 1 });
    view.accounts[0].deposited += 70;
    context.record(Record::ObserveView(view.into()));
    context.record(create_statements_record(&[(1, 2), (2, 4), (3, 6)]));
    context
}

#[test]
fn discarded_blocks_revert_their_statements_and_deposits() {
    for (fork_height, reverted_amount, expected_count, expected_revision) in
        [(5, 0, 0, 1), (20, 0, 1, 1), (31, 70, 3, 1), (31, 0, 3, 0)]
    {
        let mut context = create_context();
        let (mut keeper, fork) = (StatementKeeper::new(&context), context.state().ledger().clone());
        let mut view = LedgerView { height: 40, ..LedgerView::clone(&fork) };
        view.lineage.start_run(BlockId { run_id: 2, height: fork_height });
        view.lineage.discard_fork(&fork.lineage, fork_height);
        view.accounts[0].deposited -= reverted_amount;
        let changes = list_account_changes(&context, &fork, &view);
        let expected = (reverted_amount > 0).then_some((AccountChangeKind::DepositReversal, 70, 0));
        assert!(
            changes.iter().map(|change| (change.kind, change.amount, change.total)).eq(expected)
        );

        context.record(Record::ObserveView(view.into()));
        keeper.advance(&mut context);
        assert_eq!(context.state().statements().count, expected_count);
        assert_eq!(get_latest_number(&context), expected_count);
        assert_eq!(context.state().get_revision(), expected_revision);
    }
}

#[test]
fn deposit_events_do_not_depend_on_the_observed_blocks() {
    let context = create_context();
    let mut views = vec![LedgerView::clone(context.state().ledger())];
    for (member, kind, amount) in [
        (0, TransferKind::Deposit, 1_000),
        (1, TransferKind::Deposit, 5),
        (0, TransferKind::Credit, 7),
        (0, TransferKind::Deposit, 20),
    ] {
        let mut view = views[views.len() - 1].clone();
        view.height += 1;
        if kind == TransferKind::Deposit {
            view.accounts[usize::from(member)].deposited += u128::from(amount);
        }
        let (height, member, id) =
            (view.height, kupari_types::MemberId(member), Default::default());
        view.recent_transfers.push(WalletTransfer { height, member, kind, id, amount });
        views.push(view);
    }
    let expected = Vec::from_iter(
        views.windows(2).flat_map(|pair| list_account_changes(&context, &pair[0], &pair[1])),
    );
    assert_eq!(expected.len(), 2);
    assert_eq!(list_account_changes(&context, &views[0], &views[4]), expected);

    // The deposit of 70 is not in `recent_transfers`.
    let genesis_view = LedgerView::from_genesis(&context.committee);
    let changes = list_account_changes(&context, &genesis_view, &views[4]);
    assert_eq!((changes[0].amount, changes[0].total, &changes[1..]), (70, 70, &expected[..]));
}

#[test]
fn settlement_with_a_smaller_sum_discards_the_latest_statement() {
    let mut context = create_context();
    let query = SettlementQuery { last: 4, limit: 1, ..Default::default() };
    let list = SettlementList { query, settlements: vec![create_settlement(4, 5)] };
    StatementKeeper::new(&context).handle_settlements(&mut context, list);
    assert_eq!(get_latest_number(&context), 2);
}

#[test]
fn payment_is_not_found_in_a_discarded_statement() {
    let mut state = Context::from_test_network(&TestNetwork::new(4, 100)).state().clone();
    let (mut entries, mut history) = (Vec::new(), MemoryHistory::default());
    for record in [
        create_statements_record(&[(1, 2), (2, 4), (3, 6)]),
        Record::StartRevision(Some(create_settlement(1, 2).into())),
        create_statements_record(&[(2, 3), (3, 5)]),
    ] {
        state.apply(&record, &mut HistorySink::Collect(&mut entries));
    }
    entries.into_iter().for_each(|entry| history.append(entry.into()).unwrap());
    let numbers = [1, 2, 3, 4, 5]
        .map(|sequence| find_statement(&mut history, sequence).unwrap().map(|(id, _)| id.number));
    assert_eq!(numbers, [Some(1), Some(2), Some(3), Some(3), None]);
}
