//! The `devnet` and `bench` commands, as a script uses them.

use std::process::Output;
use std::time::Duration;

use kupari_devnet::{DevnetOptions, NodeId};
use serde_json::{Value, json};

use crate::harness::{
    Cluster, DEPOSIT, create_options, expect_failure, expect_success, run_kupari, wait_until,
};

async fn run_command(cluster: &Cluster, arguments: &str) -> Output {
    let directory = cluster.directory().to_str().unwrap();
    let arguments = arguments.split(' ').map(|argument| argument.replace("DIR", directory));
    run_kupari(arguments.chain(["--directory".to_owned(), directory.to_owned()])).await
}

fn read_node(cluster: &Cluster, member: usize, replica: usize) -> Value {
    let manifest: Value =
        kupari_files::read_json(&cluster.directory().join("devnet.json")).unwrap();
    manifest["members"][member]["nodes"][replica].clone()
}

#[tokio::test]
async fn commands_keep_the_manifest_current_and_the_ports_stable() {
    let cluster = Cluster::start(4).await;
    cluster.pay("before", 0, 1, 5).await;
    let original = read_node(&cluster, 0, 2);
    expect_success(run_command(&cluster, "devnet wipe --node 0.2").await);
    assert_eq!(read_node(&cluster, 0, 2)["pid"], Value::Null);
    assert!(!cluster.get_process(NodeId::new(0, 2)).get_data_directory().exists());
    expect_success(run_command(&cluster, "devnet restart --node 0.2 --wait 60s").await);
    let restarted = read_node(&cluster, 0, 2);
    assert!(restarted["pid"].is_u64() && restarted["pid"] != original["pid"]);

    expect_success(run_command(&cluster, "devnet pause --node 2.1").await);
    let status = expect_success(run_command(&cluster, "devnet down --json").await);
    let status: Value = serde_json::from_str(&status).unwrap();
    assert!(status["nodes"].as_array().unwrap().iter().all(|node| node["state"] == "down"));
    assert!(
        expect_failure(run_command(&cluster, "devnet up --members 5").await).contains("4 members")
    );
    expect_success(run_command(&cluster, "devnet up").await);
    assert_eq!(read_node(&cluster, 0, 2)["url"], original["url"]);
    assert_eq!(cluster.list_received(1).await.len(), 1);
    assert!(
        expect_failure(run_command(&cluster, "devnet kill --node 1.2").await)
            .contains("no node 1.2")
    );
}

#[tokio::test]
async fn partition_survives_a_restart_and_delays_payments_until_healed() {
    let cluster = Cluster::start(4).await;
    expect_success(run_command(&cluster, "devnet partition --side 0,1 --side 2,3").await);
    let restart = run_command(&cluster, "devnet restart --node 0.0 --node 2.0 --wait 100ms").await;
    expect_success(restart);
    let (client, payment) = (cluster.create_client(0), cluster.create_payment("split", 2, 7));
    let submission =
        client.call(|node| node.submit_payment(&payment, Duration::from_secs(2))).await;
    assert!(!submission.unwrap().payment.status.is_saved());
    assert_eq!(cluster.list_received(2).await, []);
    expect_success(run_command(&cluster, "devnet heal").await);
    let received =
        wait_until("the payment arrives", async || cluster.list_received(2).await.pop()).await;
    assert_eq!(received.amount_minor, 7);
}

#[tokio::test]
async fn trace_is_replayed_once_and_an_unfunded_row_is_reported_apart() {
    let cluster =
        Cluster::start_with(&DevnetOptions { replica_count: Some(1), ..create_options(4) }).await;
    let unfunded = 2 * DEPOSIT;
    let trace = format!(
        "offset_ms,payer,payee,amount,reference\n0,0,1,{unfunded},a\n5,0,1,5,\"ä, b\"\n9,2,3,6,\n"
    );
    std::fs::write(cluster.directory().join("trace.csv"), trace).unwrap();
    let report = expect_success(run_command(&cluster, "bench --trace DIR/trace.csv --json").await);
    let report: Value = serde_json::from_str(&report).unwrap();
    let counts = ["submitted", "saved", "unfunded", "violation"]
        .map(|name| &report[format!("{name}_count")]);
    assert_eq!(json!(counts), json!([3, 2, 1, 0]));
    let error = expect_failure(run_command(&cluster, "bench --trace DIR/trace.csv").await);
    assert!(error.contains("nothing was sent"), "{error}");
    let received = cluster.list_received(1).await;
    let remittances: Vec<_> = received
        .iter()
        .map(|payment| (payment.id.as_deref(), payment.reference.as_deref()))
        .collect();
    assert_eq!(remittances, [(Some("1"), Some("ä, b"))]);
    expect_success(run_command(&cluster, "bench --trace DIR/trace.csv --id-prefix again-").await);
    assert_eq!(cluster.list_received(1).await.len(), 2);
}
