//! A network over several hosts, played by their directories on loopback addresses.

// Other systems answer only on 127.0.0.1.
#![cfg(target_os = "linux")]

mod workers;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use kupari_devnet::{Devnet, Launcher, Layout, allocate_ports};
use tempfile::TempDir;

use crate::harness::{
    EXECUTABLE, acquire_cluster_slot, expect_failure, expect_success, run_kupari,
};

const LEDGER_HOST: &str = "127.0.0.2";
const MIRROR_HOST: &str = "127.0.0.6";
const HOSTS: [&str; 5] = [LEDGER_HOST, "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"];
const HOST_FILE: &str = "Host;Site\n127.0.0.3;east\n127.0.0.5;west\n127.0.0.4;East\n127.0.0.6;west";
/// Where the devnet is created. Every machine runs from a copy of a directory in it.
const ORIGINAL: &str = "original";
/// The copy of the load directory.
const CLIENT: &str = "client";

/// One directory per machine. Dropping it stops their processes.
struct Hosts(TempDir);

impl Hosts {
    /// Creates a network with `options`, and starts nothing.
    async fn create(options: &str) -> Self {
        let hosts = Self(TempDir::with_prefix_in("hosts-", env!("CARGO_TARGET_TMPDIR")).unwrap());
        let host_file = hosts.get_path("hosts.csv");
        fs::write(&host_file, HOST_FILE).unwrap();
        let first_port = allocate_ports(hosts.0.path(), 26).unwrap().start;
        let command = format!(
            "devnet create {options} --replicas 2 --block-interval 250ms \
             --first-port {first_port} --ledger-host {LEDGER_HOST} --mirror-host {MIRROR_HOST} --hosts"
        );
        expect_success(hosts.run_with_file(ORIGINAL, &command, Some(&host_file)).await);
        hosts.copy_directory(&Layout::get_load_directory(&hosts.get_path(ORIGINAL)), CLIENT);
        hosts
    }

    /// Creates a network with `options`, and starts every host.
    async fn start(options: &str) -> Self {
        let hosts = Self::create(options).await;
        for host in HOSTS {
            hosts.start_empty_host(host).await;
        }
        expect_success(hosts.run(CLIENT, "devnet wait").await);
        hosts
    }

    async fn start_empty_host(&self, host: &str) {
        self.copy_directory(&Layout::get_host_directory(&self.get_path(ORIGINAL), host), host);
        expect_success(self.run(host, "devnet up").await);
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn copy_directory(&self, source: &Path, name: &str) {
        let status = Command::new("cp").arg("-Rp").arg(source).arg(self.get_path(name)).status();
        assert!(status.unwrap().success());
    }

    fn open_devnet(&self, name: &str) -> anyhow::Result<Devnet> {
        let launcher = Launcher { executable: EXECUTABLE.into(), is_detached: false };
        Devnet::open(&self.get_path(name), launcher)
    }

    async fn run(&self, host: &str, command: &str) -> Output {
        self.run_with_file(host, command, None).await
    }

    /// Runs `command` in every directory at once.
    async fn run_everywhere(&self, command: &str) {
        let outputs = HOSTS.iter().chain([&CLIENT]).map(|host| self.run(host, command));
        futures_util::future::join_all(outputs)
            .await
            .into_iter()
            .map(expect_success)
            .for_each(drop);
    }

    async fn run_with_file(&self, host: &str, command: &str, file: Option<&Path>) -> Output {
        let directory = self.get_path(host);
        let arguments = command.split(' ').map(Path::new).chain(file);
        run_kupari(arguments.chain([Path::new("--directory"), &directory])).await
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        for devnet in HOSTS.iter().filter_map(|host| self.open_devnet(host).ok()) {
            devnet.kill_all().unwrap();
        }
        self.0.disable_cleanup(std::thread::panicking());
    }
}

/// Returns the files under `directory` that contain `secret`, relative to it and sorted.
fn find_secret(directory: &Path, secret: &str) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (name, path) = (PathBuf::from(entry.file_name()), entry.path());
        if path.is_dir() {
            paths.extend(find_secret(&path, secret).iter().map(|entry_path| name.join(entry_path)));
        } else if fs::read_to_string(path).unwrap().contains(secret) {
            paths.push(name);
        }
    }
    paths.sort();
    paths
}

#[tokio::test]
async fn each_secret_is_only_in_the_directories_of_its_users() {
    let hosts = Hosts::create("--members 4 --cheaters 1").await;
    let (root, devnet) = (hosts.get_path(ORIGINAL), hosts.open_devnet(CLIENT).unwrap());
    let list_paths = |owners: &[&str], file: &str| -> Vec<PathBuf> {
        owners.iter().map(|host| format!("hosts/{host}/{file}").into()).collect()
    };
    let check_key = |owners: &[&str], file: &str| {
        let expected = list_paths(owners, file);
        let seed = fs::read_to_string(root.join(&expected[0])).unwrap();
        assert_eq!(find_secret(&root, seed.trim()), expected);
    };
    check_key(&[LEDGER_HOST, MIRROR_HOST], "ledger/ledger.key");
    // The Byzantine member, member 3, is played on the ledger's host.
    for (member, owners) in (0..).zip([&HOSTS[1..3], &HOSTS[3..], &HOSTS[1..3], &HOSTS[..1]]) {
        check_key(owners, &format!("member-{member}/member.key"));
        let expected = [list_paths(owners, "devnet.json"), vec!["load/devnet.json".into()]];
        assert_eq!(find_secret(&root, devnet.get_token(member)), expected.concat());
    }

    // Every host has the same genesis file, and no honest node skips its verification.
    let genesis = fs::read_to_string(devnet.genesis_file()).unwrap();
    let expected = [list_paths(&HOSTS, "genesis.json"), vec!["load/genesis.json".into()]];
    assert_eq!(find_secret(&root, &genesis), expected.concat());
    let stamps = find_secret(&root, &devnet.membership().config.network_id().to_string());
    assert_eq!(stamps.len(), 2);
    assert!(stamps.iter().all(|path| path.starts_with("hosts/127.0.0.2/member-3")), "{stamps:?}");
}

#[tokio::test]
async fn payments_survive_a_host_that_is_replaced_empty() {
    let _slot = acquire_cluster_slot().await;
    let hosts = Hosts::start("--members 4").await;
    for (host, command, expected) in [
        (ORIGINAL, "devnet up", "use load or hosts/HOST"),
        (CLIENT, "devnet up", "use a host's directory"),
        (CLIENT, "bench --fault-seed 1", "several hosts"),
        (HOSTS[1], "bench", "lacks the API tokens"),
        (HOSTS[1], "bench-worker --listen 127.0.0.1:0", "lacks the API tokens"),
        (HOSTS[1], "devnet restart --node 1.0", "runs on host 127.0.0.5"),
    ] {
        let error = expect_failure(hosts.run(host, command).await);
        assert!(error.contains(expected), "{command}: {error}");
    }
    let status = expect_success(hosts.run(HOSTS[1], "devnet status").await);
    assert!(status.contains("8 of 8 nodes are ready"), "{status}");

    let replace_host = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        expect_success(hosts.run(HOSTS[1], "devnet down").await);
        fs::remove_dir_all(hosts.get_path(HOSTS[1])).unwrap();
        hosts.start_empty_host(HOSTS[1]).await;
    };
    let bench = hosts.run(CLIENT, "bench --rate 200 --duration 5s --drain-timeout 60s --json");
    let (output, ()) = tokio::join!(bench, replace_host);
    let report: serde_json::Value = serde_json::from_str(&expect_success(output)).unwrap();
    assert_eq!(report["saved_count"], report["submitted_count"], "{report}");
    assert_eq!(report["offline_count"], 0, "{report}");
    assert_eq!(report["is_settlement_checked"], true, "{report}");
    let second_site = &report["groups"][1];
    assert!(second_site["name"] == "site-2" && second_site["member_count"] == 2, "{report}");
    assert!(second_site["internal_finality_ms"]["p50"].as_f64() > Some(0.0), "{report}");
}

#[tokio::test]
async fn members_join_replace_a_key_and_are_evicted_across_hosts() {
    let _slot = acquire_cluster_slot().await;
    let hosts = Hosts::start("--members 4 --candidates 2").await;
    for command in
        ["add-member --count 2", "rotate-keys --member 4", "remove-member --member 1 --evict"]
    {
        hosts.run_everywhere(&format!("devnet {command}")).await;
    }
    let error = expect_failure(hosts.run(CLIENT, "devnet add-member").await);
    assert!(error.contains("0 candidates left"), "{error}");

    let (_, membership) = hosts.open_devnet(CLIENT).unwrap().fetch_membership().await.unwrap();
    assert_eq!(Vec::from_iter(membership.committee.members().map(|it| it.0)), [0, 2, 3, 5, 6]);
    let output =
        hosts.run(CLIENT, "bench --rate 100 --duration 1s --drain-timeout 60s --json").await;
    let report: serde_json::Value = serde_json::from_str(&expect_success(output)).unwrap();
    assert_eq!(report["saved_count"], report["submitted_count"], "{report}");
}

#[tokio::test]
async fn double_spend_across_hosts_is_slashed() {
    let _slot = acquire_cluster_slot().await;
    let hosts = Hosts::start("--members 4 --cheaters 1").await;
    let command = hosts.run(LEDGER_HOST, "devnet double-spend --side 0,2 --delay 0s");
    let output = tokio::time::timeout(crate::harness::TIMEOUT, command).await.unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && log.contains("the payer is slashed"), "{log}");
}
