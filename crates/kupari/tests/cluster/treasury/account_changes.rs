//! What the feed and the statements say about settlements and about changes without a payment.

use std::time::Duration;

use kupari_client::api::{EntryKind, EventData, PaymentStatus};
use kupari_devnet::DevnetOptions;

use super::statements::{read_statements, settle_member};
use crate::harness::{Cluster, DEPOSIT, create_options, expect_success, wait_until};
use crate::scenario::read_feed;

#[tokio::test]
async fn deposit_and_closing_payout_have_events_and_entries_without_any_payment() {
    let closing_window = Some(Duration::from_secs(8));
    let options = DevnetOptions { closing_window, ..create_options(4) };
    let cluster = Cluster::start_with(&options).await;
    let client = cluster.create_client(0);
    expect_success(cluster.run_as_member(0, "deposit --amount 7").await);
    expect_success(cluster.run_as_member(0, "close --yes").await);
    let events = wait_until("the last statement exists", async || {
        let events = read_feed(&client, None).await;
        matches!(&events.last()?.data, EventData::StatementCreated(summary) if summary.closing_minor == 0).then_some(events)
    });
    let changes = events.await.into_iter().filter_map(|event| match &event.data {
        EventData::Deposited(change) | EventData::Released(change) => {
            Some((event.data.get_type(), change.amount_minor))
        }
        _ => None,
    });
    let payout = u128::from(DEPOSIT) + 700;
    assert_eq!(Vec::from_iter(changes), [("account.deposited", 700), ("account.released", payout)]);
    let entries =
        read_statements(&cluster, 0).await.into_iter().flat_map(|statement| statement.entries);
    assert_eq!(
        Vec::from_iter(entries.map(|entry| (entry.kind, entry.amount_minor))),
        [(EntryKind::Deposit, 700), (EntryKind::Release, payout)]
    );
}

#[tokio::test]
async fn settled_payments_name_their_statements_which_outlive_the_ledger() {
    let cluster = Cluster::start(4).await;
    let (payer, payee) = (cluster.create_client(0), cluster.create_client(1));
    for id in ["first", "second"] {
        assert_eq!(cluster.pay(id, 0, 1, 10).await.statement, None);
        settle_member(&cluster, 0).await;
    }
    let statements = read_statements(&cluster, 1).await;
    cluster.kill_ledger().unwrap();
    assert_eq!(read_statements(&cluster, 1).await[..statements.len()], statements);

    let query = Default::default();
    let received = payee.call(|node| node.list_payments(&query)).await.unwrap().data;
    let mut summaries =
        read_feed(&payee, None).await.into_iter().filter_map(|event| match event.data {
            EventData::StatementCreated(summary) => Some(summary),
            _ => None,
        });
    assert_eq!(statements.iter().map(|statement| statement.entry_count).sum::<u64>(), 2);
    for statement in statements {
        assert_eq!(summaries.next().as_ref(), Some(&statement.summary));
        let expected = (
            PaymentStatus::Settled,
            Some(statement.summary.number),
            Some(statement.summary.settled_at),
        );
        for entry in statement.entries {
            let sent =
                payer.call(|node| node.get_payment(entry.id.as_deref().unwrap())).await.unwrap();
            assert_eq!((sent.status, sent.statement, sent.settled_at), expected);
            let listed =
                received.iter().find(|payment| payment.sequence == entry.sequence).unwrap();
            assert_eq!((listed.status, listed.statement, listed.settled_at), expected);
        }
    }
}
