//! Servers whose log is blocked, or whose open-file limit is low.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{Cluster, TIMEOUT, create_options, wait_until};
use crate::preload::open_with_setup;

const OPEN_FILE_LIMIT: usize = 1_024;

#[tokio::test]
async fn servers_whose_log_pipe_is_full_keep_paying_and_exit_on_sigterm() {
    let cluster = Cluster::create(&create_options(4)).await;
    let pipe_path = cluster.directory().join("log.pipe");
    mkfifoat(CWD, &pipe_path, Mode::RWXU).unwrap();
    let flags = OFlags::NONBLOCK.bits() as i32;
    let mut pipe =
        File::options().read(true).write(true).custom_flags(flags).open(pipe_path).unwrap();
    while pipe.write(b"\n").is_ok() {}
    open_with_setup(&cluster, "exec >log.pipe 2>&1").up().await.unwrap();
    cluster.pay("a", 0, 1, 5).await;

    let process = cluster.get_process(cluster.list_nodes()[0]);
    let pid = Pid::from_raw(process.get_pid().unwrap() as i32).unwrap();
    kill_process(pid, Signal::TERM).unwrap();
    wait_until("the node has exited", async || process.get_pid().is_none().then_some(())).await;
}

/// Opens more connections to `url` than its server has descriptors. Each makes one request.
async fn open_idle_connections(url: &str, path: &str, token: &str) -> Vec<TcpStream> {
    let request =
        format!("GET {path} HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {token}\r\n\r\n");
    let mut streams = Vec::new();
    while streams.len() < OPEN_FILE_LIMIT + 50 {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        let response = tokio::time::timeout(TIMEOUT / 6, stream.read_u8()).await;
        assert!(matches!(response, Ok(Ok(b'H'))), "connection {}: {response:?}", streams.len());
        streams.push(stream);
    }
    streams
}

#[tokio::test]
async fn idle_connections_leave_storage_its_descriptors() {
    let cluster = Cluster::create(&create_options(4)).await;
    open_with_setup(&cluster, &format!("ulimit -n {OPEN_FILE_LIMIT}")).up().await.unwrap();
    let mut streams = open_idle_connections(cluster.ledger_url(), "/v1/accounts", "").await;
    let nodes = cluster.list_member_nodes(1);
    for &node in &nodes {
        let (url, token) = (cluster.get_url(node), cluster.get_token(node.member));
        streams.extend(open_idle_connections(url, "/v1/members", token).await);
    }
    let processes = nodes.iter().map(|&node| cluster.get_process(node));
    for process in processes.chain([cluster.get_ledger_process()]) {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", process.get_pid().unwrap())).unwrap();
        assert!(descriptors.count() < OPEN_FILE_LIMIT - 200);
    }
    cluster.pay("a", 0, 1, 5).await;
    drop(streams);
    cluster.pay("b", 1, 0, 5).await;
}

#[tokio::test]
async fn node_with_too_few_descriptors_for_its_links_does_not_start() {
    let cluster = Cluster::create(&create_options(4)).await;
    let node = cluster.list_nodes()[0];
    let _ = open_with_setup(&cluster, "ulimit -n 256").restart(&[node]).await;
    wait_until("the node has logged the limit that it needs", async || {
        let log = cluster.get_process(node).read_log_tail(1);
        log.contains("error: the open-file limit is 256, which is too low").then_some(())
    })
    .await;
}
