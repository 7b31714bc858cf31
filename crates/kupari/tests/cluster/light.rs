//! Light accounts, which pay and are paid through gateways.

mod disks;

use std::time::Duration;

use kupari_client::api::{AccountQuery, ErrorCode, NewPayment, PaymentStatus};
use kupari_devnet::{
    Action, BenchOptions, DevnetOptions, Fault, Load, NodeId, Target, WorkloadKind, WorkloadOptions,
};

use crate::harness::{
    Cluster, DEPOSIT, TIMEOUT, expect_failure, expect_success, run_kupari, wait_until,
};
use crate::scenario::create_uniform_options;

/// The indexes of `firm-0` and `firm-1`.
const FIRM: u16 = 4;
const OTHER_FIRM: u16 = 5;
const FIRM_NODE: [NodeId; 1] = [NodeId { member: FIRM, replica: 0 }];
const OTHER_FIRM_NODE: [NodeId; 1] = [NodeId { member: OTHER_FIRM, replica: 0 }];

fn create_options(light_account_count: usize) -> DevnetOptions {
    DevnetOptions { light_account_count, ..create_uniform_options(4, 1) }
}

impl Cluster {
    /// Waits until the feed of `payee` has `count` payments, and returns their ids.
    async fn wait_for_received_ids(&self, payee: u16, count: usize) -> Vec<String> {
        wait_until(&format!("account {payee} has received {count} payments"), async || {
            let received = self.list_received(payee).await;
            (received.len() >= count)
                .then(|| received.into_iter().map(|it| it.id.unwrap()).collect())
        })
        .await
    }

    async fn submit_and_wait(&self, payer: u16, request: &NewPayment) -> PaymentStatus {
        let client = self.create_client(payer);
        wait_until(&format!("payment {} is finished", request.id), async || {
            let call = client.call(|node| node.submit_payment(request, Duration::from_secs(1)));
            let status = call.await.unwrap().payment.status;
            (status.is_saved() || status.is_failed()).then_some(status)
        })
        .await
    }

    async fn get_saved_balance(&self, account: u16) -> u128 {
        self.create_client(account).call(|node| node.get_balance()).await.unwrap().saved_minor
    }
}

#[tokio::test]
async fn firm_receives_each_payment_once_after_an_absence_and_after_losing_its_disk() {
    let cluster = Cluster::start_with(&create_options(2)).await;
    let request =
        NewPayment { invoice: "INV-SECRET-1".to_owned(), ..cluster.create_payment("a", FIRM, 10) };
    assert!(cluster.submit_and_wait(0, &request).await.is_saved());
    cluster.wait_for_received_ids(FIRM, 1).await;
    assert_eq!(cluster.list_received(FIRM).await[0].details.invoice, "INV-SECRET-1");

    cluster.kill(&FIRM_NODE).unwrap();
    for id in ["b", "c"] {
        cluster.pay(id, 0, FIRM, 10).await;
    }
    let request = NewPayment { id: "d".to_owned(), invoice: "INV-SECRET-2".to_owned(), ..request };
    assert!(cluster.submit_and_wait(OTHER_FIRM, &request).await.is_saved());
    // Only the archives have its texts now.
    cluster.kill(&OTHER_FIRM_NODE).unwrap();
    for is_wiped in [false, true] {
        if is_wiped {
            cluster.wipe(&FIRM_NODE).unwrap();
        }
        cluster.restart_and_wait(&FIRM_NODE).await;
        let mut ids = cluster.wait_for_received_ids(FIRM, 4).await;
        ids.retain(|id| id != "d");
        assert_eq!(ids, ["a", "b", "c"]);
        assert_eq!(cluster.get_saved_balance(FIRM).await, u128::from(DEPOSIT + 40));
    }
    let mut archive_count = 0;
    for member in 0..4 {
        let directory = cluster.get_process(NodeId::new(member, 0)).get_data_directory();
        let archive = std::fs::read(directory.join("light-archive.redb")).unwrap_or_default();
        archive_count += usize::from(!archive.is_empty());
        assert!(!archive.windows(10).any(|bytes| bytes == b"INV-SECRET"));
    }
    assert_eq!(archive_count, 4);
}

#[tokio::test]
async fn firm_spends_what_it_has_just_received_and_withdraws_and_cancels() {
    let options = DevnetOptions { deposits: vec![(FIRM, 0)], ..create_options(2) };
    let cluster = Cluster::start_with(&options).await;
    let client = cluster.create_client(FIRM);
    let unfunded = cluster.create_payment("unfunded", 1, 1_000);
    let waiting = cluster.create_payment("waiting", OTHER_FIRM, 60);
    for request in [&unfunded, &waiting] {
        let call = client.call(|node| node.submit_payment(request, Duration::ZERO));
        assert_eq!(call.await.unwrap().payment.status, PaymentStatus::Queued);
    }
    cluster.pay("funding", 0, FIRM, 100).await;
    assert_eq!(cluster.wait_for_received_ids(OTHER_FIRM, 1).await, ["waiting"]);
    expect_success(cluster.run_as_member(FIRM, "cancel --id unfunded").await);
    assert_eq!(cluster.submit_and_wait(FIRM, &unfunded).await, PaymentStatus::Cancelled);
    cluster.pay("to-member", FIRM, 1, 25).await;
    assert_eq!(cluster.wait_for_received_ids(1, 1).await, ["to-member"]);
    let withdrawal =
        NewPayment { payee: "ledger".to_owned(), ..cluster.create_payment("out", 0, 5) };
    assert!(cluster.submit_and_wait(FIRM, &withdrawal).await.is_saved());
    let json = r#"{"id":"refused","payee":"member-1","amount_minor":"11","on_insufficient_funds":"refuse"}"#;
    assert!(cluster.submit_and_wait(FIRM, &serde_json::from_str(json).unwrap()).await.is_failed());
    assert_eq!(cluster.get_saved_balance(FIRM).await, 10);
    assert_eq!(cluster.settle_balance(0, FIRM, 10).await.withdrawn_minor, 5);

    let owner_key = cluster.directory().join("firm-0/owner.key");
    let close = format!("account close --yes --owner-key {}", owner_key.display());
    expect_success(cluster.run_as_member(FIRM, &close).await);
    wait_until("the ledger has released the funds", async || {
        let view = cluster.ledger().get_view().await.unwrap();
        (view.get_account(cluster.get_account(FIRM)).released == 10).then_some(())
    })
    .await;
    let late = cluster.create_payment("late", 1, 1);
    assert!(cluster.submit_and_wait(FIRM, &late).await.is_failed());

    let other = cluster.create_client(OTHER_FIRM);
    wait_until("the other light node knows of the closing", async || {
        let query = AccountQuery { prefix: Some("firm-0".to_owned()), ..AccountQuery::default() };
        other.call(|node| node.list_accounts(&query)).await.unwrap().data[0].closed.then_some(())
    })
    .await;
    let request = cluster.create_payment("to-closed", FIRM, 1);
    let error = other.call(|node| node.submit_payment(&request, Duration::ZERO)).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::PayeeClosed));
}

#[tokio::test]
async fn firm_redeems_from_its_wallet_with_an_offline_owner_key() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    let root = cluster.directory().display();
    let get_wallet = async || {
        cluster.ledger().get_view().await.unwrap().get_account(cluster.get_account(FIRM)).wallet
    };
    let (first_wallet, file) = (get_wallet().await, format!("{root}/payout.json"));
    let request = format!("member redeem --amount 3 --id payout --output {file}");
    expect_success(cluster.run_as_member(FIRM, &request).await);
    let shared = format!("{file} --genesis {root}/genesis.json --yes");
    let sign = format!("member sign {shared} --owner-key {root}/firm-0/owner.key");
    assert!(expect_success(run_kupari(sign.split(' ')).await).starts_with("firm-0 redeems 3.00"));
    let url = cluster.ledger_url();
    let redeem =
        format!("ledger redeem {shared} --key-file {root}/ledger/ledger.key --ledger-url {url}");
    for _ in 0..2 {
        expect_success(run_kupari(redeem.split(' ')).await);
        assert_eq!(get_wallet().await, first_wallet - 300);
    }
    let error = expect_failure(cluster.run_as_member(FIRM, "member status").await);
    assert!(error.contains("light account"), "{error}");
}

#[tokio::test]
async fn killed_gateways_and_light_nodes_lose_and_repeat_nothing() {
    let cluster =
        Cluster::start_with(&DevnetOptions { replica_count: None, ..create_options(6) }).await;
    let (rate, duration) = (100, Duration::from_secs(6));
    let workload = WorkloadOptions { kind: WorkloadKind::Partners, rate, duration, seed: 1 };
    let faults = [
        (1_000, Action::Kill { nodes: vec![Target::Member(0), Target::Member(FIRM)] }),
        (2_500, Action::RestartAll),
        (3_500, Action::KillAll),
        (4_000, Action::RestartAll),
    ];
    let options = BenchOptions {
        load: Load::Generated(workload),
        faults: faults.map(|(at_ms, action)| Fault { at_ms, action }).into(),
        drain_timeout: TIMEOUT,
        ..BenchOptions::new(rate, duration)
    };
    let report = cluster.run_checked_bench(&options).await;
    assert_eq!((report.saved_count, report.is_settlement_checked), (report.submitted_count, true));
}

#[tokio::test]
async fn killed_light_host_loses_and_repeats_nothing() {
    let options = DevnetOptions { light_process_count: Some(1), ..create_options(20) };
    let cluster = Cluster::start_with(&options).await;
    let (rate, duration) = (100, Duration::from_secs(3));
    let workload = WorkloadOptions { kind: WorkloadKind::Partners, rate, duration, seed: 1 };
    let faults = [
        (1_000, Action::Kill { nodes: vec![Target::Member(OTHER_FIRM)] }),
        (1_500, Action::RestartAll),
    ];
    let options = BenchOptions {
        load: Load::Generated(workload),
        faults: faults.map(|(at_ms, action)| Fault { at_ms, action }).into(),
        drain_timeout: TIMEOUT,
        ..BenchOptions::new(rate, duration)
    };
    let report = cluster.run_checked_bench(&options).await;
    assert_eq!((report.saved_count, report.is_settlement_checked), (report.submitted_count, true));

    // The nodes share a listener, but no token.
    let url = cluster.get_url(OTHER_FIRM_NODE[0]);
    let client = kupari_client::NodeClient::new(url, cluster.get_token(OTHER_FIRM + 1)).unwrap();
    assert_eq!(client.get_balance().await.unwrap_err().status(), Some(401));
}

#[tokio::test]
async fn new_firm_opens_an_account_with_two_commands() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    let (root, directory) = (cluster.directory().display(), cluster.directory().join("acme"));
    std::fs::create_dir(cluster.directory().join("acme-ports")).unwrap();
    let ports = kupari_devnet::allocate_ports(&cluster.directory().join("acme-ports"), 1).unwrap();
    let (address, gateway) = (format!("127.0.0.1:{}", ports.start), &cluster.gateways()[0]);
    let shared =
        format!("--genesis {root}/genesis.json --ledger-url {} --json", cluster.ledger_url());
    let open = format!(
        "account open --directory {root}/acme --name acme --gateway {gateway} --deposit 50 \
         --listen-address {address} {shared}"
    );
    let output: serde_json::Value =
        serde_json::from_str(&expect_success(run_kupari(open.split(' ')).await)).unwrap();
    let mut command = tokio::process::Command::new(crate::harness::EXECUTABLE);
    command.args(["node", "run", "--config"]).arg(directory.join("node.toml"));
    let _node = command.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let confirm = format!(
        "account confirm {root}/acme/application.json --key-file {root}/ledger/ledger.key --yes {shared}"
    );
    expect_success(run_kupari(confirm.split(' ')).await);

    let (url, token) = (format!("http://{address}"), output["token"].as_str().unwrap());
    let node = kupari_client::NodeClient::new(&url, token).unwrap();
    let client = kupari_client::MemberClient::new(vec![node], TIMEOUT);
    let request = cluster.create_payment("first", FIRM, 50);
    client.call(|node| node.submit_payment(&request, Duration::ZERO)).await.unwrap();
    cluster.wait_for_received_ids(FIRM, 1).await;
    assert_eq!(cluster.list_received(FIRM).await[0].payer, "acme");
}

#[tokio::test]
async fn member_reads_archived_texts_after_replacing_its_key() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    cluster.kill(&[NodeId::new(1, 0)]).unwrap();
    cluster.pay("before", FIRM, 1, 5).await;
    cluster.kill(&FIRM_NODE).unwrap();
    cluster.rotate_keys(1).await.unwrap();
    assert_eq!(cluster.wait_for_received_ids(1, 1).await, ["before"]);
}

#[tokio::test]
async fn receipts_of_light_accounts_verify_offline_and_received_payments_settle() {
    let cluster = Cluster::start_with(&create_options(2)).await;
    let (genesis_file, receipt_file) =
        (cluster.genesis_file(), cluster.directory().join("receipt.json"));
    let [genesis_file, receipt_path] =
        [genesis_file, &*receipt_file].map(|it| it.to_str().unwrap());
    for (payer, payee) in [(0, FIRM), (OTHER_FIRM, FIRM), (OTHER_FIRM, 1)] {
        let sequence = cluster.pay(&format!("to-{payee}"), payer, payee, 5).await.sequence.unwrap();
        let export =
            format!("receipt export --payer {} --sequence {sequence}", cluster.get_name(payer));
        std::fs::write(&receipt_file, expect_success(cluster.run_as_member(payer, &export).await))
            .unwrap();
        expect_success(
            run_kupari(["receipt", "verify", receipt_path, "--genesis", genesis_file]).await,
        );
        expect_success(
            cluster.run_as_member(payee, &format!("receipt import {receipt_path}")).await,
        );
    }
    cluster.wait_for_received_ids(FIRM, 2).await;
    assert_eq!(cluster.wait_for_received_ids(1, 1).await, ["to-1"]);
    for command in ["settle", "statement"] {
        assert!(
            expect_failure(cluster.run_as_member(FIRM, command).await).contains("light account")
        );
    }
    cluster.settle_balance(0, FIRM, (DEPOSIT + 10).into()).await;
    wait_until("the received payments are settled", async || {
        let output = cluster.run_as_member(FIRM, "payments --status settled --json").await;
        (expect_success(output).matches("to-4").count() == 2).then_some(())
    })
    .await;
}
