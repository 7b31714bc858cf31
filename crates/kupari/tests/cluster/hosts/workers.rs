//! A benchmark whose clients run in `kupari bench-worker` processes.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use super::{CLIENT, Hosts};
use crate::harness::{
    EXECUTABLE, acquire_cluster_slot, expect_failure, expect_success, wait_until,
};

/// A worker's clock counts from the start of its process, so this delay skews two workers' clocks.
const SKEW: Duration = Duration::from_secs(3);

/// Returns a worker with the load directory of `hosts`, and its address.
async fn start_worker(hosts: &Hosts) -> (Child, String) {
    let mut command = Command::new(EXECUTABLE);
    command.args(["bench-worker", "--listen", "127.0.0.1:0", "--directory"]);
    command.arg(hosts.get_path(CLIENT)).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut worker = command.kill_on_drop(true).spawn().unwrap();
    let line = BufReader::new(worker.stdout.take().unwrap()).lines().next_line().await;
    (worker, line.unwrap().unwrap().strip_prefix("listening on ").unwrap().to_owned())
}

#[tokio::test]
async fn workers_with_skewed_clocks_give_one_complete_and_causal_history() {
    let _slot = acquire_cluster_slot().await;
    let hosts = Hosts::start("--members 4").await;
    let (_first, first_address) = start_worker(&hosts).await;
    tokio::time::sleep(SKEW).await;
    let (_second, second_address) = start_worker(&hosts).await;
    let history_file = hosts.get_path("history.jsonl");
    let command = format!(
        "bench --worker {first_address},{second_address} --rate 200 --duration 5s \
         --workload uniform --drain-timeout 60s --json --history"
    );
    let output = hosts.run_with_file(CLIENT, &command, Some(&history_file)).await;
    let report: Value = serde_json::from_str(&expect_success(output)).unwrap();
    assert_eq!([&report["submitted_count"], &report["saved_count"]], [1_000; 2], "{report}");
    assert_eq!(report["is_settlement_checked"], true, "{report}");
    assert_eq!([0, 1].map(|index| &report["workers"][index]["member_count"]), [2; 2], "{report}");
    let error_us = (report["clock_error_ms"].as_f64().unwrap() * 1e3).round() as u64;
    assert!((1..SKEW.as_micros() as u64 / 2).contains(&error_us), "{report}");

    let history = fs::read_to_string(history_file).unwrap();
    let lines: Vec<Value> =
        history.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let list_data =
        |kind| lines.iter().filter(move |line| line["type"] == kind).map(|line| &line["data"]);
    // Each payment has an acknowledgement, a `payment.saved` event and a final read.
    assert_eq!(list_data("observation").count(), 3_000);
    assert_eq!(list_data("arrival").count(), 1_000);
    // On a clock that is behind the payer's, a payment would arrive before it was sent.
    for arrival in list_data("arrival") {
        let payment = &lines[arrival["origin"]["workload"].as_u64().unwrap() as usize];
        let [sent_us, arrival_us] =
            [&payment["offset_us"], &arrival["time_us"]].map(|value| value.as_u64().unwrap());
        assert!(sent_us < arrival_us + error_us, "{payment} arrived as {arrival}");
    }
}

#[tokio::test]
async fn worker_serves_only_its_devnet_and_its_exit_fails_the_run() {
    let _slot = acquire_cluster_slot().await;
    let (hosts, other_hosts) =
        (Hosts::start("--members 4").await, Hosts::create("--members 4").await);
    let (mut worker, address) = start_worker(&hosts).await;
    let (_other_worker, other_address) = start_worker(&other_hosts).await;
    for (addresses, expected) in [
        (other_address, "does not have the API tokens"),
        (format!("{address},{address}"), "listed twice"),
    ] {
        let error = expect_failure(hosts.run(CLIENT, &format!("bench --worker {addresses}")).await);
        assert!(error.contains(expected), "{error}");
    }

    // A client of another protocol gets the preamble and a nonce, and is disconnected.
    let (mut stream, mut response) = (TcpStream::connect(&address).await.unwrap(), Vec::new());
    stream.write_all(b"GET / HT").await.unwrap();
    assert_eq!(stream.read_to_end(&mut response).await.unwrap(), 40);

    let trace_file = hosts.get_path("trace.csv");
    let trace = "offset_ms,payer,payee,amount,reference\n0,0,1,5,first\n600000,0,1,5,last";
    fs::write(&trace_file, trace).unwrap();
    let kill_worker = async {
        let client = hosts.open_devnet(CLIENT).unwrap().create_member_client(0, Duration::ZERO);
        let get_payment = async || client.call(|node| node.get_payment("0")).await.ok();
        assert_eq!(wait_until("the load has started", get_payment).await.reference, "first");
        worker.kill().await.unwrap();
    };
    let command = format!("bench --worker {address} --trace");
    let (output, ()) =
        tokio::join!(hosts.run_with_file(CLIENT, &command, Some(&trace_file)), kill_worker);
    let error = expect_failure(output);
    assert!(error.contains(&format!("worker {address} failed")), "{error}");
}
