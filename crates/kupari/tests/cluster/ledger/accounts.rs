//! An honest member's commands, and automatic settlement.

use kupari_client::api::ReceiptDocument;
use kupari_client::{LedgerClient, LedgerError, TrustRoots, create_http_client};
use kupari_types::ledger::AccountStatus;
use kupari_types::ledger::api::Problem;

use super::*;
use crate::harness::{DEPOSIT, expect_failure};

#[tokio::test]
async fn deposit_funds_a_queued_payment_and_withdrawal_is_paid_out() {
    let cluster = Cluster::start(4).await;
    let (client, payment) =
        (cluster.create_client(0), cluster.create_payment("a", 1, DEPOSIT + 500));
    let submission =
        client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
    assert!(!submission.payment.status.is_saved());
    for _ in 0..2 {
        run_json_as_member(&cluster, 0, &["deposit", "--amount", "7.00", "--id", "top-up"]).await;
    }
    cluster.pay("a", 0, 1, DEPOSIT + 500).await;
    run_json_as_member(&cluster, 0, &["withdraw", "--amount", "1.50", "--id", "b"]).await;
    run_json_as_member(&cluster, 0, &["settle"]).await;
    wait_for_settled_balance(&cluster, 0, 50u64).await;
    let accounts = cluster.ledger().get_accounts().await.unwrap().data;
    assert_eq!(
        (accounts[0].deposited_minor, accounts[0].withdrawn_minor),
        (u128::from(DEPOSIT) + 700, 150)
    );
    assert_eq!(accounts[1].settled_minor, u128::from(2 * DEPOSIT + 500));
}

#[tokio::test]
async fn devnet_requires_credentials_of_this_release_and_stays_open_to_other_clients() {
    let cluster = Cluster::start(1).await;
    let client = LedgerClient::new(cluster.ledger_url(), cluster.membership().clone()).unwrap();
    let unknown_keys = kupari_types::crypto::SecretKeys::from_seed(&[7; 32]);
    for client in [client.clone(), client.clone().with_keys(unknown_keys.into())] {
        match client.get_accounts().await {
            Err(LedgerError::Refused(problem)) => assert_eq!(problem.code, Problem::UNAUTHORIZED),
            result => panic!("expected a refusal, got {result:?}"),
        }
    }
    client.with_keys(cluster.read_keys(0).unwrap().into()).get_accounts().await.unwrap();
    let url = format!("{}/v1/accounts", cluster.ledger_url());
    let response = create_http_client(&TrustRoots::None).unwrap().get(url).send().await.unwrap();
    assert_eq!(response.status(), 200);
}

#[tokio::test]
async fn payments_continue_while_the_ledger_is_down_and_settle_unattended() {
    let settlement_interval = Duration::from_secs(2);
    let cluster =
        Cluster::start_with(&DevnetOptions { settlement_interval, ..create_options(4) }).await;
    cluster.pay("before", 0, 1, 5).await;
    wait_for_settled_balance(&cluster, 1, DEPOSIT + 5).await;
    cluster.kill_ledger().unwrap();
    for index in 0..10 {
        cluster.pay(&format!("during-{index}"), index % 2, 2, 10).await;
        tokio::time::sleep(settlement_interval / 8).await;
    }
    cluster.restart_ledger().await.unwrap();
    for (member, expected) in [(0, DEPOSIT - 55), (1, DEPOSIT - 45), (2, DEPOSIT + 100)] {
        wait_for_settled_balance(&cluster, member, expected).await;
    }
}

#[tokio::test]
async fn closing_releases_the_balance_and_later_inflow() {
    let cluster = Cluster::start_with(&create_closing_options(4)).await;
    cluster.pay("out", 0, 1, 300).await;
    let config = get_config_file(&cluster, NodeId::new(0, 0));
    assert!(expect_failure(run_kupari(["close", "--config", &config]).await).contains("--yes"));
    assert_eq!(
        run_json_command(&["close", "--config", &config, "--yes"]).await["status"],
        "closing"
    );
    let account =
        wait_for_account(&cluster, 0, "closed", |account| account.status == AccountStatus::Closed)
            .await;
    assert_eq!(account.withdrawn, u128::from(DEPOSIT - 300));

    let (client, payment) = (cluster.create_client(0), cluster.create_payment("late", 1, 1));
    let submission = client.call(|node| node.submit_payment(&payment, TIMEOUT)).await.unwrap();
    assert!(submission.payment.status.is_failed(), "{submission:?}");
    let command = "pay --id in --payee member-0 --amount 0.40 --allow-closed-payee";
    expect_success(cluster.run_as_member(2, command).await);
    run_json_as_member(&cluster, 2, &["settle"]).await;
    wait_for_account(&cluster, 0, "paid again", |account| {
        account.withdrawn == u128::from(DEPOSIT - 260)
    })
    .await;
    wait_for_settled_balance(&cluster, 1, DEPOSIT + 300).await;
}

#[tokio::test]
async fn deposit_is_called_spendable_only_while_the_account_is_active() {
    let cluster = Cluster::start(4).await;
    let deposit_funds =
        async || expect_success(cluster.run_as_member(0, "deposit --amount 7.00").await);
    let output = deposit_funds().await;
    assert!(output.contains("is spendable"), "{output}");
    run_json_as_member(&cluster, 0, &["close", "--yes"]).await;
    let output = deposit_funds().await;
    assert!(output.contains("not spendable"), "{output}");
}

#[tokio::test]
async fn receipt_verifies_offline_and_an_altered_one_does_not() {
    let cluster = Cluster::start(4).await;
    let sequence = cluster.pay("a", 0, 1, 1_250).await.sequence.unwrap();
    let arguments =
        ["receipt", "export", "--payer", "member-0", "--sequence", &sequence.to_string()];
    let output = run_json_as_member(&cluster, 0, &arguments).await;
    let mut receipt: ReceiptDocument = serde_json::from_value(output).unwrap();
    cluster.kill_all().unwrap();
    let path = cluster.directory().join("receipt.json");
    let arguments = [
        "receipt",
        "verify",
        path.to_str().unwrap(),
        "--genesis",
        cluster.genesis_file().to_str().unwrap(),
    ];
    kupari_files::write_json(&path, &receipt).unwrap();
    assert!(
        expect_success(run_kupari(arguments).await).contains("member-0 paid member-1 12.50 EUR")
    );
    receipt.amount_minor += 1;
    kupari_files::write_json(&path, &receipt).unwrap();
    assert!(expect_failure(run_kupari(arguments).await).contains("amount_minor does not match"));
}
