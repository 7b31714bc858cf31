//! Upgrades devnets whose ledger data version 7 has restored. That merged a fork, so member 0 has
//! stored events that revert a release and discard statements.

use super::released_devnet::{assert_contains, extract_devnet, fetch_events, start_devnet};
use crate::harness::{TIMEOUT, expect_success, wait_until};

async fn check_restored_devnet(name: &str) {
    let (cluster, expected) = extract_devnet("version-7", name).await;
    start_devnet(&cluster).await;
    let events = fetch_events(&cluster, cluster.list_member_nodes(0)[0], "").await;
    for event_type in ["statement.discarded", "account.release_reverted"] {
        assert!(events.iter().any(|event| event["type"] == event_type), "no {event_type}");
    }
    assert_contains(&events.into(), &expected["events"], "events");

    expect_success(cluster.run_as_member(0, "deposit --amount 500.00 --id deposit-1").await);
    let mut request = cluster.create_payment("upgraded", 0, 30);
    request.allow_closed_payee = true;
    let client = cluster.create_client(1);
    client.call(|node| node.submit_payment(&request, TIMEOUT)).await.unwrap();
    wait_until("the payment has settled, and its closed payee is paid out", async || {
        expect_success(cluster.run_as_member(1, "settle").await);
        let accounts = cluster.ledger().get_view().await.ok()?.accounts;
        let funds = Vec::from_iter(accounts.iter().map(|it| (it.settled, it.released)));
        (funds == [(0, 1_048_830), (1_000_970, 0), (1_000_200, 0), (1_000_000, 0)]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn ledger_that_has_merged_a_fork_keeps_its_events_and_ids() {
    check_restored_devnet("discarded-fork").await;
}

#[tokio::test]
async fn ledger_without_its_cut_finishes_its_restore() {
    check_restored_devnet("unfinished-restore").await;
}
