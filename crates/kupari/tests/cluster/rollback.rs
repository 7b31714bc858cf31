//! What a member's clients see after it has lost committed writes on every node.

mod forgotten_ids;

use std::fs;
use std::time::Duration;

use kupari_client::MemberClient;
use kupari_client::api::{EventData, NewPayment, Payment, PaymentStatus, WaitingOn};
use kupari_devnet::NodeId;
use kupari_node::Setup;
use kupari_node::storage::read_stored_log;
use kupari_protocol::MemberState;

use crate::harness::{
    Cluster, DEPOSIT, TIMEOUT, expect_failure, expect_success, run_kupari, wait_until,
};
use crate::scenario::{MEMBER, read_feed, test_two_and_three_nodes};

test_two_and_three_nodes!(
    payment_cancelled_after_a_disk_copy_is_not_paid,
    payment_cancelled_without_a_quorum_is_not_paid_after_a_restore,
    restart_of_every_node_holds_no_payment,
);

async fn submit_payment(client: &MemberClient, request: &NewPayment, wait: Duration) -> Payment {
    client.call(|node| node.submit_payment(request, wait)).await.unwrap().payment
}

/// Queues a payment that exceeds the member's deposit by 1.
async fn queue_payment(cluster: &Cluster, id: &str) -> NewPayment {
    let request = cluster.create_payment(id, 1, DEPOSIT + 1);
    let payment = submit_payment(&cluster.create_client(MEMBER), &request, Duration::ZERO).await;
    assert_eq!(payment.waiting_on, Some(WaitingOn::Funds));
    request
}

async fn cancel_payment(cluster: &Cluster, id: &str) {
    let client = cluster.create_client(MEMBER);
    let payment = client.call(|node| node.cancel_payment(id)).await.unwrap();
    assert_eq!(payment.status, PaymentStatus::Cancelled);
}

/// The cancellation takes effect, but is not confirmed, because no other member has a backup of it.
async fn cancel_without_quorum(cluster: &Cluster, id: &str) {
    let client = cluster.create_client(MEMBER);
    wait_until("the payment is cancelled", async || {
        for node in client.nodes() {
            assert!(node.cancel_payment(id).await.unwrap_err().is_retryable());
        }
        for node in client.nodes() {
            let result = node.get_payment(id).await;
            if result.is_err_and(|error| error.to_string().contains("back up the cancellation")) {
                return Some(());
            }
        }
        None
    })
    .await;
}

/// Waits until the member has no uncertified header, and every node has its whole log.
async fn wait_until_idle(cluster: &Cluster) {
    wait_until_chain_is_current(cluster, cluster.wait_until_in_sync(MEMBER).await).await;
    cluster.wait_until_in_sync(MEMBER).await;
}

async fn wait_until_chain_is_current(cluster: &Cluster, node: NodeId) {
    let setup = Setup::load(&cluster.get_process(node).get_config_file()).unwrap();
    wait_until("the member's last header is certified", async || {
        let (_, stored) = read_stored_log(&setup.config.data_directory).ok()?;
        let state = MemberState::from_stored_log(&setup.membership, setup.member, &stored);
        state.ok().filter(MemberState::is_chain_current)
    })
    .await;
}

/// Returns the directory of a new backup of `node`.
async fn create_backup(cluster: &Cluster, node: NodeId, options: &[&str]) -> String {
    let directory = cluster.directory().join(format!("backup-{node}")).display().to_string();
    let config = cluster.get_process(node).get_config_file().display().to_string();
    let arguments = ["backup", "--config", &config, "--output-directory", &directory];
    expect_success(run_kupari(arguments.iter().chain(options)).await);
    directory
}

async fn restore_backup(cluster: &Cluster, node: NodeId, directory: &str) {
    let config = cluster.get_process(node).get_config_file().display().to_string();
    expect_success(
        run_kupari(["restore", "--config", &config, "--backup-directory", directory]).await,
    );
}

/// Returns the `queued_count` of each rollback in the member's feed.
async fn list_rollbacks(cluster: &Cluster) -> Vec<u32> {
    let events = read_feed(&cluster.create_client(MEMBER), None).await.into_iter();
    let get_queued_count = |data| match data {
        EventData::RolledBack(rollback) => Some(rollback.queued_count),
        _ => None,
    };
    events.filter_map(|event| get_queued_count(event.data)).collect()
}

/// Funds one of the two restored payments. Only the one that is confirmed may be paid.
async fn assert_queue_is_held(cluster: &Cluster, kept: &NewPayment) {
    let client = cluster.create_client(MEMBER);
    cluster.pay("funds", 2, MEMBER, 10).await;
    wait_until("the funds arrive", async || cluster.list_received(MEMBER).await.pop()).await;
    cluster.pay("later", MEMBER, 3, 1).await;
    let conflict = cluster.create_payment("cancelled", 2, DEPOSIT + 1);
    client.call(|node| node.submit_payment(&conflict, Duration::ZERO)).await.unwrap_err();
    for id in ["cancelled", "kept"] {
        let retry = NewPayment { id: id.to_owned(), ..kept.clone() };
        let payment = submit_payment(&client, &retry, Duration::ZERO).await;
        assert_eq!(payment.waiting_on, Some(WaitingOn::Confirmation), "{payment:?}");
    }
    assert_eq!(list_rollbacks(cluster).await, [2]);
    client.call(|node| node.confirm_payment(&kept.id)).await.unwrap();
    assert!(submit_payment(&client, kept, TIMEOUT).await.status.is_saved());
    cancel_payment(cluster, "cancelled").await;
}

/// Nothing marks a plain copy, and the member pays nothing after it. Only a skip reveals it.
async fn payment_cancelled_after_a_disk_copy_is_not_paid(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    queue_payment(&cluster, "cancelled").await;
    let kept = queue_payment(&cluster, "kept").await;
    wait_until_idle(&cluster).await;
    cluster.copy_disks(&nodes);
    let forgotten = queue_payment(&cluster, "forgotten").await;
    cancel_payment(&cluster, "forgotten").await;
    cancel_payment(&cluster, "cancelled").await;
    wait_until_idle(&cluster).await;
    cluster.roll_back_disks(&nodes);
    cluster.restart_and_wait(&nodes).await;
    let retry = submit_payment(&cluster.create_client(MEMBER), &forgotten, Duration::ZERO).await;
    assert_eq!(retry.status, PaymentStatus::Cancelled);
    assert_queue_is_held(&cluster, &kept).await;
}

/// The chain cannot advance after the cancellation, so only the backup's marker reveals it.
async fn payment_cancelled_without_a_quorum_is_not_paid_after_a_restore(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let nodes = cluster.list_member_nodes(MEMBER);
    queue_payment(&cluster, "cancelled").await;
    let kept = queue_payment(&cluster, "kept").await;
    wait_until_idle(&cluster).await;
    let backup_directory = create_backup(&cluster, nodes[0], &[]).await;
    cluster.partition_members(&[&[MEMBER]]);
    cluster
        .wait_for_member_status(MEMBER, "is isolated", |status| status.connected_member_count == 1)
        .await;
    cancel_without_quorum(&cluster, "cancelled").await;
    cluster.wipe(&nodes).unwrap();
    cluster.heal().unwrap();
    restore_backup(&cluster, nodes[0], &backup_directory).await;
    cluster.restart_and_wait(&nodes).await;
    assert_queue_is_held(&cluster, &kept).await;

    // The marker is still there, but it names an older log.
    cluster.kill(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    assert_eq!(list_rollbacks(&cluster).await, [2]);
}

#[tokio::test]
async fn repeated_payment_run_pays_no_row_that_was_cancelled_before_a_rollback() {
    let cluster = Cluster::start_uniform(3).await;
    let (client, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    let path = cluster.directory().join("run.csv");
    let run_rows = async |ids: &[&str], options: &str| {
        let rows = ids.iter().map(|id| format!("{id},member-1,1,2999-01-01T00:00Z\n"));
        fs::write(&path, format!("id,payee,amount,process_after\n{}", String::from_iter(rows)))
            .unwrap();
        let arguments = format!("pay --yes --stable-ids {options}--file {}", path.display());
        cluster.run_as_member(MEMBER, &arguments).await
    };
    expect_success(run_rows(&["kept", "held"], "").await);
    wait_until_idle(&cluster).await;
    cluster.copy_disks(&nodes);
    expect_success(run_rows(&["kept", "held", "forgotten", "cancelled"], "").await);
    cancel_payment(&cluster, "held").await;
    cancel_payment(&cluster, "cancelled").await;
    wait_until_idle(&cluster).await;
    cluster.roll_back_disks(&nodes);
    cluster.restart_and_wait(&nodes).await;

    let error = expect_failure(run_rows(&["new", "held", "forgotten", "cancelled"], "").await);
    let row_errors: Vec<_> = error.lines().filter(|line| line.starts_with("error: line")).collect();
    let expected = [
        r#"error: line 3: id "held" is held"#,
        r#"error: line 4: id "forgotten" is in the result file, but the member has forgotten it"#,
    ];
    assert_eq!(row_errors, expected);
    expect_success(run_rows(&["kept"], "--confirm-rolled-back ").await);
    expect_success(run_rows(&["kept", "new"], "").await);
    let get_waiting_on = async |id| client.call(|node| node.get_payment(id)).await.ok()?.waiting_on;
    assert_eq!(get_waiting_on("kept").await, Some(WaitingOn::ProcessAfter));
    assert_eq!(get_waiting_on("held").await, Some(WaitingOn::Confirmation));
    assert_eq!(get_waiting_on("forgotten").await, None);
    // The member has recovered this cancellation, so the row needs no decision.
    expect_failure(run_rows(&["cancelled"], "--confirm-rolled-back ").await);
    let payment = client.call(|node| node.get_payment("cancelled")).await.unwrap();
    assert_eq!(payment.status, PaymentStatus::Cancelled);
}

#[tokio::test]
async fn cancellation_survives_a_restore_a_network_restart_and_a_confirmation() {
    let cluster = Cluster::start_uniform(1).await;
    let (client, node) = (cluster.create_client(MEMBER), NodeId::new(MEMBER, 0));
    let restored = queue_payment(&cluster, "restored").await;
    let backup_directory = create_backup(&cluster, node, &[]).await;
    let forgotten = queue_payment(&cluster, "forgotten").await;
    cancel_payment(&cluster, "restored").await;
    cancel_payment(&cluster, "forgotten").await;
    cluster.kill(&cluster.list_nodes()).unwrap();
    cluster.wipe(&[node]).unwrap();
    restore_backup(&cluster, node, &backup_directory).await;
    cluster.restart_and_wait(&cluster.list_nodes()).await;

    cluster.pay("funds", 2, MEMBER, 10).await;
    client.call(|node| node.confirm_payment("restored")).await.unwrap();
    for request in [restored, forgotten] {
        let payment = submit_payment(&client, &request, TIMEOUT).await;
        assert_eq!(payment.status, PaymentStatus::Cancelled, "{payment:?}");
    }
}

async fn restart_of_every_node_holds_no_payment(replica_count: u8) {
    let cluster = Cluster::start_uniform(replica_count).await;
    let (client, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    queue_payment(&cluster, "kept").await;
    cluster.kill(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    cluster.pay("funds", 2, MEMBER, 10).await;
    wait_until("the queued payment is saved", async || {
        client
            .call(|node| node.get_payment("kept"))
            .await
            .ok()
            .filter(|payment| payment.status.is_saved())
    })
    .await;
    assert_eq!(list_rollbacks(&cluster).await, [0; 0]);
}

#[tokio::test]
async fn restore_of_one_node_of_three_is_no_rollback() {
    let cluster = Cluster::start_uniform(3).await;
    let (client, nodes) = (cluster.create_client(MEMBER), cluster.list_member_nodes(MEMBER));
    queue_payment(&cluster, "kept").await;
    for &node in &nodes {
        wait_until_idle(&cluster).await;
        cluster.kill(&nodes).unwrap();
        let backup_directory = create_backup(&cluster, node, &["--allow-incomplete"]).await;
        cluster.wipe(&[node]).unwrap();
        restore_backup(&cluster, node, &backup_directory).await;
        cluster.restart_and_wait(&nodes).await;
        let payment = client.call(|node| node.get_payment("kept")).await.unwrap();
        assert_eq!(payment.waiting_on, Some(WaitingOn::Funds), "after restoring {node}");
    }
    assert_eq!(list_rollbacks(&cluster).await, [0; 0]);
}

/// The member has no quorum when it accepts the payment, so only the repair's marker reveals the loss.
#[tokio::test]
async fn only_node_reports_the_payments_that_its_repair_loses() {
    let (cluster, node) = (Cluster::start_uniform(1).await, NodeId::new(MEMBER, 0));
    let data_directory = cluster.get_process(node).get_data_directory();
    wait_until_chain_is_current(&cluster, node).await;
    cluster.partition_members(&[&[MEMBER]]);
    cluster
        .wait_for_member_status(MEMBER, "is isolated", |status| status.connected_member_count == 1)
        .await;
    let lost = queue_payment(&cluster, "lost-payment").await;
    // A corrupt last frame would pass as a torn write.
    queue_payment(&cluster, "last").await;
    cluster.kill(&[node]).unwrap();
    for path in ["log-0", "log-1"].map(|name| data_directory.join(name)) {
        let mut contents = fs::read(&path).unwrap();
        if let Some(offset) =
            contents.windows(lost.id.len()).position(|window| window == lost.id.as_bytes())
        {
            contents[offset] ^= 1;
            fs::write(path, contents).unwrap();
        }
    }
    cluster.heal().unwrap();
    cluster.restart_and_wait(&[node]).await;
    assert!(data_directory.join("damaged/1").is_dir());
    assert_eq!(list_rollbacks(&cluster).await, [0]);
    queue_payment(&cluster, &lost.id).await;
}
