//! A member loses every disk while one of its payees is offline.

use std::time::Duration;

use kupari_client::NodeClient;
use kupari_client::api::{
    Direction, ErrorCode, EventData, NewPayment, PaymentQuery, PaymentStatus, RefusalReason,
    WaitingOn,
};

use super::submit_payment;
use crate::harness::{
    Cluster, DEPOSIT, create_options, expect_failure, expect_success, wait_until,
};
use crate::scenario::{MEMBER, read_feed};

const OFFLINE_PAYEE: u16 = 1;
const ONLINE_PAYEE: u16 = 2;
const AMOUNT: u64 = 500;

/// Has the member pay `ids` to [`OFFLINE_PAYEE`], settle them, and forget them.
async fn forget_payments(cluster: &Cluster, ids: &[&str]) {
    for id in ids {
        cluster.pay(id, MEMBER, OFFLINE_PAYEE, AMOUNT).await;
    }
    let has_arrived =
        async || (cluster.list_received(OFFLINE_PAYEE).await.len() == ids.len()).then_some(());
    wait_until("the payee has the ids", has_arrived).await;
    cluster.settle_balance(MEMBER, MEMBER, (DEPOSIT - AMOUNT * ids.len() as u64).into()).await;
    cluster.kill(&cluster.list_member_nodes(OFFLINE_PAYEE)).unwrap();
    cluster.wipe(&cluster.list_member_nodes(MEMBER)).unwrap();
    cluster.restart_without_abstention(MEMBER).await;
}

#[tokio::test]
async fn forgotten_id_is_neither_denied_nor_paid_to_another_payee() {
    let cluster = Cluster::start_without_receipt_backup(&create_options(4)).await;
    let client = cluster.create_client(MEMBER);
    forget_payments(&cluster, &["redirected", "cancelled"]).await;
    let leader = cluster.create_node_client(cluster.wait_until_in_sync(MEMBER).await);
    let not_ready = Some(ErrorCode::NotReady);
    assert_eq!(leader.get_payment("redirected").await.unwrap_err().code(), not_ready);
    assert_eq!(leader.cancel_payment("cancelled").await.unwrap_err().code(), not_ready);
    assert_eq!(
        leader.get_receipt(cluster.get_name(MEMBER), 1).await.unwrap_err().code(),
        not_ready
    );
    let count_matches = async |id: &str, direction| {
        let query = PaymentQuery { id: Some(id.to_owned()), direction, ..Default::default() };
        leader.list_payments(&query).await.map(|page| page.data.len()).map_err(|error| error.code())
    };
    assert_eq!(count_matches("redirected", None).await, Err(not_ready));
    assert_eq!(count_matches("redirected", Some(Direction::Outgoing)).await, Err(not_ready));
    assert_eq!(count_matches("redirected", Some(Direction::Incoming)).await, Ok(0));

    let submit = async |id| {
        submit_payment(&client, &cluster.create_payment(id, ONLINE_PAYEE, AMOUNT), Duration::ZERO)
            .await
    };
    assert_eq!(submit("cancelled").await.refusal_reason, Some(RefusalReason::PossibleDuplicate));
    for id in ["redirected", "urgent", "new"] {
        assert_eq!(submit(id).await.waiting_on, Some(WaitingOn::Confirmation));
    }
    let command = "pay --id urgent --payee member-2 --amount 5 --wait 1ms";
    let error = expect_failure(cluster.run_as_member(MEMBER, command).await);
    assert!(error.contains("kupari confirm"), "{error}");
    expect_success(cluster.run_as_member(MEMBER, "confirm --id urgent").await);
    cluster.pay("urgent", MEMBER, ONLINE_PAYEE, AMOUNT).await;
    assert_eq!(submit("new").await.status, PaymentStatus::Queued);
    assert_eq!(count_matches("new", None).await, Ok(1));

    cluster.restart_and_wait(&cluster.list_member_nodes(OFFLINE_PAYEE)).await;
    cluster.pay("new", MEMBER, ONLINE_PAYEE, AMOUNT).await;
    for id in ["redirected", "cancelled"] {
        let payment = client.call(|node| node.get_payment(id)).await.unwrap();
        assert!(
            payment.status.is_saved() && payment.payee == cluster.get_name(OFFLINE_PAYEE),
            "{payment:?}"
        );
    }
    let balance = client.call(NodeClient::get_balance).await.unwrap();
    assert_eq!(balance.saved_minor, u128::from(DEPOSIT - 4 * AMOUNT));
    let error = client.call(|node| node.get_payment("unused")).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::NotFound));
    assert_eq!(count_matches("unused", None).await, Ok(0));
}

#[tokio::test]
async fn balance_and_later_statements_are_right_before_the_payee_returns() {
    let cluster = Cluster::start_without_receipt_backup(&create_options(4)).await;
    let client = cluster.create_client(MEMBER);
    forget_payments(&cluster, &["old"]).await;
    let start = client.call(NodeClient::get_balance).await.unwrap();
    expect_success(cluster.run_as_member(MEMBER, "reconcile --payee member-1 --yes").await);
    cluster.pay("new", MEMBER, ONLINE_PAYEE, 7).await;
    let expected = DEPOSIT - AMOUNT - 7;
    cluster.settle_balance(MEMBER, MEMBER, expected.into()).await;
    let query = Default::default();
    let number = client.call(|node| node.list_statements(&query)).await.unwrap().data[0].number;
    let leader = cluster.create_node_client(cluster.wait_until_in_sync(MEMBER).await);
    assert_eq!(leader.get_statement(number).await.unwrap().entries[0].id.as_deref(), Some("new"));

    cluster.restart_and_wait(&cluster.list_member_nodes(OFFLINE_PAYEE)).await;
    cluster.pay("old", MEMBER, OFFLINE_PAYEE, AMOUNT).await;
    let mut balance = start.saved_minor as i128 - start.unreported_minor;
    for event in read_feed(&client, Some(start.cursor)).await {
        if let EventData::Saved(payment) = event.data {
            balance -= i128::from(payment.amount_minor);
        }
    }
    assert_eq!(balance, expected.into());
}

#[tokio::test]
async fn check_and_search_do_not_omit_a_forgotten_payment() {
    let cluster = Cluster::start_without_receipt_backup(&create_options(4)).await;
    forget_payments(&cluster, &["paid"]).await;
    let leader = cluster.create_node_client(cluster.wait_until_in_sync(MEMBER).await);
    let not_ready = Some(ErrorCode::NotReady);
    let count_matches = async |payee: Option<u16>, status| {
        let counterparty = payee.map(|payee| cluster.get_name(payee).to_owned());
        let query = PaymentQuery { counterparty, status, ..Default::default() };
        leader.list_payments(&query).await.map(|page| page.data.len()).map_err(|error| error.code())
    };
    // The options were lost, so no value of them is a conflict.
    let metadata = [("order".to_owned(), "7".to_owned())].into();
    let rows = [NewPayment { metadata, ..cluster.create_payment("paid", OFFLINE_PAYEE, AMOUNT) }];
    assert_eq!(leader.check_payments(&rows).await.unwrap_err().code(), not_ready);
    assert_eq!(count_matches(None, None).await, Err(not_ready));
    assert_eq!(count_matches(Some(ONLINE_PAYEE), None).await, Ok(0));
    assert_eq!(count_matches(None, Some(PaymentStatus::Queued)).await, Ok(0));

    expect_success(cluster.run_as_member(MEMBER, "reconcile --payee member-1 --yes").await);
    assert_eq!(leader.check_payments(&rows).await.unwrap_err().code(), not_ready);
    assert_eq!(count_matches(Some(OFFLINE_PAYEE), None).await, Err(not_ready));
    assert_eq!(count_matches(None, None).await, Ok(0));

    cluster.restart_and_wait(&cluster.list_member_nodes(OFFLINE_PAYEE)).await;
    let client = cluster.create_client(MEMBER);
    let checks = client.call(|node| node.check_payments(&rows)).await.unwrap();
    assert!(checks[0].existing.is_some() && checks[0].error.is_none(), "{checks:?}");
}
