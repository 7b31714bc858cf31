//! A light node's disk is lost, restored or copied.

use std::process::Stdio;
use std::time::Duration;

use kupari_client::api::{ErrorCode, PaymentStatus, WaitingOn};
use kupari_client::{MemberClient, NodeClient};
use kupari_devnet::NodeId;

use super::{FIRM, FIRM_NODE, OTHER_FIRM, create_options};
use crate::harness::{
    Cluster, DEPOSIT, EXECUTABLE, TIMEOUT, expect_success, run_kupari, wait_until,
};

async fn assert_not_slashed(cluster: &Cluster) {
    let view = cluster.ledger().get_view().await.unwrap();
    assert!(!view.get_account(cluster.get_account(FIRM)).is_slashed);
}

#[tokio::test]
async fn restored_or_empty_disk_keeps_paid_and_cancelled_ids() {
    let cluster = Cluster::start_with(&create_options(2)).await;
    let client = cluster.create_client(FIRM);
    cluster.pay("first", FIRM, OTHER_FIRM, 1).await;
    let cancelled = cluster.create_payment("cancelled", 1, DEPOSIT);
    client.call(|node| node.submit_payment(&cancelled, Duration::ZERO)).await.unwrap();
    cluster.kill(&FIRM_NODE).unwrap();
    cluster.copy_disks(&FIRM_NODE);
    cluster.restart_and_wait(&FIRM_NODE).await;
    client.call(|node| node.cancel_payment("cancelled")).await.unwrap();
    let error = client.call(|node| node.cancel_payment("unused")).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::NotFound));
    let paid = cluster.pay("paid", FIRM, 1, 5).await;
    // The cancelled payment would be funded now.
    cluster.pay("funding", 0, FIRM, 100).await;

    for is_wiped in [false, true] {
        cluster.kill(&FIRM_NODE).unwrap();
        match is_wiped {
            true => cluster.wipe(&FIRM_NODE).unwrap(),
            false => cluster.roll_back_disks(&FIRM_NODE),
        }
        cluster.restart_and_wait(&FIRM_NODE).await;
        assert_eq!(cluster.pay("paid", FIRM, 1, 5).await.sequence, paid.sequence);
        assert_eq!(cluster.submit_and_wait(FIRM, &cancelled).await, PaymentStatus::Cancelled);
        let late = cluster.create_payment("unused", 1, 7);
        assert_eq!(cluster.submit_and_wait(FIRM, &late).await, PaymentStatus::Cancelled);
        cluster.pay(&format!("after-{is_wiped}"), FIRM, 1, 1).await;
    }
    assert_eq!(cluster.wait_for_received_ids(1, 3).await, ["paid", "after-false", "after-true"]);
    assert_not_slashed(&cluster).await;
}

#[tokio::test]
async fn restored_or_empty_disk_revives_no_revoked_token() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    let create_token = async |name: &str| {
        let command = format!("tokens create --name {name} --permissions admin,read");
        let secret = expect_success(cluster.run_as_member(FIRM, &command).await);
        let node = NodeClient::new(cluster.get_url(FIRM_NODE[0]), secret.trim()).unwrap();
        MemberClient::new(vec![node], TIMEOUT)
    };
    let (stolen, kept) = (create_token("stolen").await, create_token("kept").await);
    let configured = cluster.create_client(FIRM);
    cluster.kill(&FIRM_NODE).unwrap();
    cluster.copy_disks(&FIRM_NODE);
    cluster.restart(&FIRM_NODE).await.unwrap();
    for name in ["stolen", "devnet"] {
        kept.call(|node| node.revoke_token(name)).await.unwrap();
    }
    for is_wiped in [false, true] {
        cluster.kill(&FIRM_NODE).unwrap();
        match is_wiped {
            true => cluster.wipe(&FIRM_NODE).unwrap(),
            false => cluster.roll_back_disks(&FIRM_NODE),
        }
        cluster.restart(&FIRM_NODE).await.unwrap();
        for client in [&stolen, &configured] {
            let result = wait_until("the node has recovered", async || {
                let result = client.nodes()[0].get_balance().await.map_err(|error| error.code());
                Some(result).filter(|it| !matches!(it, Err(None | Some(ErrorCode::NotReady))))
            });
            assert_eq!(result.await.unwrap_err(), Some(ErrorCode::Unauthenticated));
        }
        assert_eq!(kept.call(|node| node.get_balance()).await.is_ok(), !is_wiped);
    }
}

#[tokio::test]
async fn wiped_member_gets_its_ids_back_from_a_light_payee() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    let (nodes, paid) = ([NodeId::new(1, 0)], cluster.pay("paid", 1, FIRM, 5).await);
    cluster.wait_for_received_ids(FIRM, 1).await;
    cluster.wipe(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    assert_eq!(cluster.pay("paid", 1, FIRM, 5).await.sequence, paid.sequence);
    cluster.pay("new", 1, FIRM, 5).await;
    assert_eq!(cluster.wait_for_received_ids(FIRM, 2).await, ["paid", "new"]);
}

#[tokio::test]
async fn empty_disk_stays_suspended_without_archives_until_its_operator_retires_the_ids() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    cluster.pay("lost", FIRM, 1, 5).await;
    cluster.wait_for_received_ids(1, 1).await;
    let members = Vec::from_iter((0..4).map(|member| NodeId::new(member, 0)));
    cluster.wipe(&FIRM_NODE).unwrap();
    cluster.kill(&members).unwrap();
    for &node in &members {
        let directory = cluster.get_process(node).get_data_directory();
        std::fs::remove_file(directory.join("light-archive.redb")).unwrap();
    }
    cluster.restart_and_wait(&members).await;
    cluster.restart(&FIRM_NODE).await.unwrap();
    cluster.wait_for_reason(FIRM_NODE[0], "kupari reconcile --payee firm-0").await;
    let (node, retry) =
        (cluster.create_node_client(FIRM_NODE[0]), cluster.create_payment("lost", 1, 5));
    let error = node.submit_payment(&retry, Duration::ZERO).await.unwrap_err();
    assert_eq!(error.status(), Some(503));

    expect_success(cluster.run_as_member(FIRM, "reconcile --payee firm-0 --yes").await);
    cluster.pay("new", FIRM, 1, 5).await;
    assert_eq!(cluster.wait_for_received_ids(1, 2).await, ["lost", "new"]);
    assert_eq!(cluster.get_saved_balance(FIRM).await, u128::from(DEPOSIT - 10));
    assert_not_slashed(&cluster).await;
}

#[tokio::test]
async fn only_one_of_a_payment_and_its_cancellation_by_a_copy_succeeds() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    let directory = cluster.directory().join("copy");
    std::fs::create_dir(&directory).unwrap();
    let config_file = cluster.get_process(FIRM_NODE[0]).get_config_file();
    let mut config: kupari_node::Config = kupari_files::read_toml(&config_file).unwrap();
    config.api.listen_address.set_port(kupari_devnet::allocate_ports(&directory, 1).unwrap().start);
    kupari_files::write_toml(&directory.join("node.toml"), &config).unwrap();
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(["node", "run", "--config"]).arg(directory.join("node.toml"));
    let _copy = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let url = format!("http://{}", config.api.listen_address);
    let copy = NodeClient::new(&url, cluster.get_token(FIRM)).unwrap();
    let (original, copy) = (cluster.create_client(FIRM), MemberClient::new(vec![copy], TIMEOUT));
    copy.call(|node| node.get_balance()).await.unwrap();

    let mut saved_count = 0;
    for id in ["a", "b", "c", "d"] {
        let request = cluster.create_payment(id, 1, 1);
        let pay = wait_until("the payment is finished", async || {
            let call = original.call(|node| node.submit_payment(&request, Duration::from_secs(1)));
            let payment = call.await.unwrap().payment;
            if payment.waiting_on == Some(WaitingOn::Confirmation) {
                original.call(|node| node.confirm_payment(id)).await.unwrap();
            }
            Some(payment.status).filter(|status| status.is_saved() || status.is_failed())
        });
        let (status, cancellation) = tokio::join!(pay, copy.call(|node| node.cancel_payment(id)));
        let code = cancellation.err().and_then(|error| error.code());
        assert_eq!(status.is_saved(), code == Some(ErrorCode::NotCancellable), "{status:?}");
        saved_count += u64::from(status.is_saved());
    }
    assert_eq!(cluster.get_saved_balance(FIRM).await, u128::from(DEPOSIT - saved_count));
    assert_not_slashed(&cluster).await;
}

#[tokio::test]
async fn saved_ids_outlast_a_crash_of_all_members_and_a_restore_from_a_backup() {
    let cluster = Cluster::start_with(&create_options(1)).await;
    let (config_file, backup) =
        (cluster.get_process(FIRM_NODE[0]).get_config_file(), cluster.directory().join("backup"));
    let [config_file, backup] = [&config_file, &backup].map(|path| path.to_str().unwrap());
    cluster.pay("first", FIRM, 1, 1).await;
    expect_success(
        run_kupari(["backup", "--config", config_file, "--output-directory", backup]).await,
    );
    let paid = cluster.pay("paid", FIRM, 1, 5).await;
    let nodes = cluster.list_nodes();
    cluster.kill(&nodes).unwrap();
    cluster.wipe(&FIRM_NODE).unwrap();
    expect_success(
        run_kupari(["restore", "--config", config_file, "--backup-directory", backup]).await,
    );
    cluster.restart_and_wait(&nodes).await;
    assert_eq!(cluster.pay("paid", FIRM, 1, 5).await.sequence, paid.sequence);
    assert_eq!(cluster.wait_for_received_ids(1, 2).await, ["first", "paid"]);
}
