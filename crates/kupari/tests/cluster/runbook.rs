//! Runs every command of `docs/runbook.md` as it is written, in the situation that it is for.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Output;
use std::time::Duration;

use kupari_client::api::{ErrorCode, MemberStatus, NewPayment};
use kupari_client::{NodeClient, TrustRoots, create_http_client};
use kupari_devnet::NodeId;

use crate::harness::{
    Cluster, DEPOSIT, EXECUTABLE, TIMEOUT, create_options, expect_failure, expect_success,
    run_kupari, wait_until,
};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const ALERT_RULES: &str = include_str!("../../../../packaging/prometheus/alerts.yml");
const MEMBER: u16 = 0;
const PAYEE: u16 = 2;
const NODE: NodeId = NodeId { member: MEMBER, replica: 0 };

/// Does to `NODE` what `packaging/kupari-node.service` does to its process.
const SYSTEMCTL: &str = r#"systemctl() {
    test "$2" = kupari-node
    case "$1" in
    stop) kupari devnet kill --directory "$DEVNET" --node 0.0 ;;
    start | restart) kupari devnet restart --directory "$DEVNET" --node 0.0 --wait 0s ;;
    reload) kupari config check --config "$CONFIG" && kill -HUP "$MAINPID" ;;
    *) return 1 ;;
    esac
}"#;

/// The operator of `NODE`.
struct Operator {
    cluster: Cluster,
    /// The heading and the commands of each block that has not run yet.
    remaining_blocks: Vec<(&'static str, &'static str)>,
}

impl Operator {
    async fn start() -> Self {
        let sections = RUNBOOK.split("\n### ").filter_map(|section| section.split_once('\n'));
        let blocks = sections.flat_map(|(heading, text)| {
            let blocks = text.split("```sh\n").skip(1);
            blocks.map(move |rest| (heading, rest.split_once("```").unwrap().0))
        });
        // Without copies, a withdrawal's id is lost with the disks, and needs a reconciliation.
        let cluster = Cluster::start_without_receipt_backup(&create_options(4)).await;
        let operator = Self { cluster, remaining_blocks: blocks.collect() };
        fs::write(operator.get_path("token"), operator.cluster.get_token(MEMBER)).unwrap();
        operator
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.cluster.directory().join(name)
    }

    /// Runs the next block under `heading`.
    async fn run_block(&mut self, heading: &str) -> Output {
        let index = self.remaining_blocks.iter().position(|block| block.0 == heading);
        let (_, commands) = self.remaining_blocks.remove(index.expect(heading));
        let process = self.cluster.get_process(NODE);
        let executable_directory = Path::new(EXECUTABLE).parent().unwrap().display();
        let mut command = tokio::process::Command::new("sh");
        command
            .args(["-ec", &format!("{SYSTEMCTL}\n{commands}")])
            .env("PATH", format!("{executable_directory}:{}", std::env::var("PATH").unwrap()))
            .env("DEVNET", self.cluster.directory())
            .env("MAINPID", process.get_pid().map_or(String::new(), |pid| pid.to_string()))
            .env("CONFIG", process.get_config_file())
            .env("DATA", process.get_data_directory())
            .env("KUPARI_URL", self.cluster.get_url(NODE))
            .env("KUPARI_TOKEN_FILE", self.get_path("token"))
            .env("BACKUP", self.get_path("backup"))
            .env("OLD_DATA", self.get_path("old-data"))
            .env("SIBLING_URL", self.cluster.get_url(NodeId { replica: 1, ..NODE }))
            .env("ARCHIVE", self.get_path("archive"))
            .kill_on_drop(true);
        tokio::time::timeout(TIMEOUT, command.output()).await.expect(heading).unwrap()
    }

    async fn complete_block(&mut self, heading: &str) -> String {
        expect_success(self.run_block(heading).await)
    }

    async fn read_metrics(&self) -> String {
        let http = create_http_client(&TrustRoots::None).unwrap();
        let response = http.get(format!("{}/metrics", self.cluster.get_url(NODE))).send().await;
        response.unwrap().text().await.unwrap()
    }

    async fn wait_until_blocked(&self, reason: &str) {
        let client = self.cluster.create_node_client(NODE);
        wait_until(&format!("the node waits on {reason}"), async || {
            client.get_status().await.ok()?.waiting_on.filter(|text| text.contains(reason))
        })
        .await;
    }

    async fn replace_token(&mut self) {
        let config_file = self.cluster.get_process(NODE).get_config_file();
        let arguments = ["token", "create", "--name", "erp", "--scope", "pay", "--config"];
        let output = run_kupari(arguments.into_iter().chain(config_file.to_str())).await;
        let tokens = [expect_success(output), self.complete_block("Replace a token").await];
        let [old_client, new_client] =
            tokens.map(|token| NodeClient::new(self.cluster.get_url(NODE), token.trim()).unwrap());
        wait_until("the new token works", async || new_client.get_balance().await.ok()).await;
        old_client.get_balance().await.unwrap();
        self.complete_block("Replace a token").await;
        let error = wait_until("the old token fails", async || old_client.get_status().await.err());
        assert_eq!(error.await.code(), Some(ErrorCode::Unauthenticated));
    }

    async fn reconcile_lost_withdrawal(&mut self) {
        let client = self.cluster.create_client(MEMBER);
        let payment = self.cluster.create_payment("lost", PAYEE, 3_000);
        let request = NewPayment { payee: "ledger".into(), ..payment };
        let submission = client.call(|node| node.submit_payment(&request, TIMEOUT)).await.unwrap();
        assert!(submission.payment.status.is_saved());
        let nodes = self.cluster.list_member_nodes(MEMBER);
        self.cluster.wipe(&nodes).unwrap();
        self.cluster.restart_and_wait(&nodes).await;

        let output = self.run_block("Reconcile lost payments").await;
        assert!(expect_failure(output.clone()).contains("every payment needs a confirmation"));
        let output = String::from_utf8(output.stdout).unwrap();
        assert!(output.contains("unrecovered  30.00 to ledger"), "{output}");
        self.complete_block("Reconcile lost payments").await;
        let has_no_range = |status: &MemberStatus| status.unrecovered.is_empty();
        self.cluster.wait_for_member_status(MEMBER, "lists no range", has_no_range).await;
        self.complete_block("End an abstention").await;
    }

    async fn cancel_unfunded_payment(&mut self) {
        let client = self.cluster.create_client(MEMBER);
        let request = self.cluster.create_payment("invoice-1001", PAYEE, 2 * DEPOSIT);
        client.call(|node| node.submit_payment(&request, Duration::ZERO)).await.unwrap();
        let output = self.complete_block("Cancel a queued payment").await;
        assert!(output.contains("\ncancelled: "), "{output}");
    }

    async fn recover_from_outages(&mut self) {
        self.cluster.kill(&[NODE]).unwrap();
        self.complete_block("KupariNodeDown").await;

        let others: Vec<_> =
            [1, 2].iter().flat_map(|&member| self.cluster.list_member_nodes(member)).collect();
        self.cluster.kill(&others).unwrap();
        self.wait_until_blocked("quorum").await;
        let error = expect_failure(self.run_block("KupariCannotPay").await);
        assert!(error.contains("waiting on: a quorum"), "{error}");
        self.cluster.restart_and_wait(&others).await;
        self.cluster.wait_until_ready(&[NODE], TIMEOUT).await.unwrap();
        let output = self.complete_block("KupariQuorumMarginLow").await;
        assert!(output.contains("members connected, 3 required"), "{output}");

        let siblings = self.cluster.list_member_nodes(MEMBER).split_off(1);
        self.cluster.kill(&siblings).unwrap();
        self.wait_until_blocked("node 1 and node 2").await;
        let error = expect_failure(self.run_block("KupariNodeNotReady").await);
        assert!(error.contains("to become reachable"), "{error}");

        self.cluster.kill(&[NODE]).unwrap();
        self.complete_block("KupariChallengeUnanswered").await;
        self.cluster.restart_and_wait(&self.cluster.list_member_nodes(MEMBER)).await;
    }
}

#[tokio::test]
async fn every_command_works_as_written() {
    let mut operator = Operator::start().await;
    operator.cluster.pay("before-backup", MEMBER, PAYEE, 100).await;
    let output = operator.complete_block("KupariFinalitySlow").await;
    assert!(output.contains("queued") && output.contains("available"), "{output}");
    operator.complete_block("Add funds").await;
    operator.complete_block("Back up").await;
    operator.complete_block("Verify a backup or the data directory").await;
    operator.cluster.pay("after-backup", MEMBER, PAYEE, 200).await;
    for _ in 0..4 {
        operator.complete_block("Restore a backup").await;
    }

    let replaced_directory =
        operator.cluster.get_process(NODE).get_data_directory().join("replaced-1");
    assert!(replaced_directory.exists());
    // A full disk has stopped the node.
    operator.cluster.kill(&[NODE]).unwrap();
    operator.cluster.wait_until_ready(&[NodeId { replica: 1, ..NODE }], TIMEOUT).await.unwrap();
    operator.complete_block("KupariDiskSpaceLow").await;
    assert!(!replaced_directory.exists());

    // A mount point can be neither renamed nor removed.
    let get_inode = || replaced_directory.parent().unwrap().metadata().unwrap().ino();
    let inode = get_inode();
    operator.complete_block("Rebuild a node").await;
    assert!(get_inode() == inode && operator.get_path("old-data/history").exists());
    let client = operator.cluster.create_node_client(NODE);
    wait_until("the balance has the deposit and both payments", async || {
        let expected = u128::from(DEPOSIT) + 500_000 - 300;
        client.get_balance().await.ok().filter(|balance| balance.saved_minor == expected)
    })
    .await;

    operator.replace_token().await;
    operator.complete_block("Archive old history").await;
    operator.complete_block("Restart or upgrade a node").await;
    operator.cluster.pay("after-restart", MEMBER, PAYEE, 1).await;
    let metrics = wait_until("the node has recorded the payment's finality", async || {
        Some(operator.read_metrics().await)
            .filter(|metrics| !metrics.contains("finality_seconds_count 0\n"))
    });
    assert_alert_metrics_exist(&metrics.await);
    operator.cancel_unfunded_payment().await;
    operator.recover_from_outages().await;
    operator.reconcile_lost_withdrawal().await;
    assert_eq!(operator.remaining_blocks, []);
}

/// `metrics` are those of a ready node that has recorded payments and has an archive.
fn assert_alert_metrics_exist(metrics: &str) {
    let words =
        ALERT_RULES.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names: BTreeSet<_> = words.filter(|word| word.starts_with("kupari_")).collect();
    let missing_names: Vec<_> =
        names.into_iter().filter(|name| !metrics.contains(&format!("\n{name}"))).collect();
    // These exist only while a window is open, and while the member is late for an upgrade.
    assert_eq!(
        missing_names,
        ["kupari_challenge_deadline_blocks", "kupari_upgrade_deadline_seconds"]
    );
    for series in [
        "kupari_disk_sync_duration_seconds_count",
        r#"kupari_disk_free_bytes{volume="data"}"#,
        r#"kupari_disk_free_bytes{volume="archive"}"#,
    ] {
        let value = metrics.lines().find_map(|line| line.strip_prefix(series)).expect(series);
        assert!(value.trim().parse::<u64>().unwrap() > 0, "{series}");
    }
}

#[test]
fn every_alert_has_an_entry() {
    let ledger_rules = include_str!("../../../../packaging/prometheus/ledger-alerts.yml");
    let lines = ALERT_RULES.lines().chain(ledger_rules.lines());
    let names: Vec<_> = lines.filter_map(|line| line.trim().strip_prefix("- alert: ")).collect();
    let headings = RUNBOOK.lines().filter_map(|line| line.strip_prefix("### "));
    assert_eq!(headings.filter(|heading| heading.starts_with("Kupari")).collect::<Vec<_>>(), names);
}
