//! A small devnet that lasts for one test.

use std::ffi::OsStr;
use std::ops::Deref;
use std::path::Path;
use std::process::Output;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use kupari_client::MemberClient;
use kupari_client::api::{EventData, NewPayment, Payment, ReceivedPayment};
use kupari_devnet::{
    Action, BenchOptions, Devnet, DevnetOptions, Fault, Launcher, NodeId, Report, run_bench,
};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The binary under test.
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_kupari");
/// How long a test waits for something that must happen. No test asserts speed.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// The opening deposit of each member under [`create_options`].
pub const DEPOSIT: u64 = 1_000_000_000;
/// The payee of a withdrawal.
pub const LEDGER: u16 = u16::MAX;
const CORES_PER_CLUSTER: usize = 4;

static CLUSTER_SLOTS: LazyLock<Semaphore> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    Semaphore::new(core_count.div_ceil(CORES_PER_CLUSTER))
});

/// A running [`Devnet`] in a temporary directory. Dropping it stops every process, and keeps the
/// directory with its logs only if the test failed.
pub struct Cluster {
    devnet: Devnet,
    directory: TempDir,
    _slot: SemaphorePermit<'static>,
}

/// Returns options with short blocks for `member_count` members.
pub fn create_options(member_count: usize) -> DevnetOptions {
    let block_interval = Duration::from_millis(250);
    DevnetOptions { block_interval, deposit: DEPOSIT, ..DevnetOptions::new(member_count) }
}

/// Waits until the machine has cores to spare for another cluster.
pub async fn acquire_cluster_slot() -> SemaphorePermit<'static> {
    CLUSTER_SLOTS.acquire().await.unwrap()
}

impl Cluster {
    /// Starts `member_count` members, with 3 nodes if even and 2 if odd, and waits until ready.
    pub async fn start(member_count: usize) -> Self {
        Self::start_with(&create_options(member_count)).await
    }

    /// Starts a devnet with `options`, and waits until every node is ready.
    pub async fn start_with(options: &DevnetOptions) -> Self {
        let cluster = Self::create(options).await;
        cluster.up().await.unwrap();
        cluster
    }

    /// Like [`Self::start_with`], but only a payer and its payee have a payment's id, as after the
    /// backup at the payer's successors has overflowed.
    pub async fn start_without_receipt_backup(options: &DevnetOptions) -> Self {
        let cluster = Self::create(options).await;
        for node in cluster.list_nodes() {
            cluster.edit_config(node, |config| config.receipt_backup_count = Some(0));
        }
        cluster.up().await.unwrap();
        cluster
    }

    /// Writes the files of a devnet with `options`, but starts nothing.
    pub async fn create(options: &DevnetOptions) -> Self {
        Self::create_with(|directory, launcher| Devnet::create(directory, options, launcher)).await
    }

    /// Lets `create_devnet` fill a new temporary directory, and starts nothing.
    pub async fn create_with(
        create_devnet: impl FnOnce(&Path, Launcher) -> anyhow::Result<Devnet>,
    ) -> Self {
        let slot = acquire_cluster_slot().await;
        let directory = TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap();
        let launcher = Launcher { executable: EXECUTABLE.into(), is_detached: false };
        let devnet = create_devnet(directory.path(), launcher).unwrap();
        Self { devnet, directory, _slot: slot }
    }

    /// Runs the `kupari` command `arguments`, which spaces separate, as a client of `member`.
    pub async fn run_as_member(&self, member: u16, arguments: &str) -> Output {
        let (member, directory) = (member.to_string(), self.directory().to_str().unwrap());
        run_kupari(arguments.split(' ').chain(["--member", &member, "--directory", directory]))
            .await
    }

    /// Returns a client of `member` that retries for [`TIMEOUT`].
    pub fn create_client(&self, member: u16) -> MemberClient {
        self.create_member_client(member, TIMEOUT)
    }

    /// Returns a request to pay `amount` to `payee`.
    pub fn create_payment(&self, id: &str, payee: u16, amount: u64) -> NewPayment {
        let payee = if payee == LEDGER { "ledger" } else { self.get_name(payee) };
        let (id, payee) = (id.to_owned(), payee.to_owned());
        NewPayment { id, payee, amount_minor: amount, ..NewPayment::default() }
    }

    /// Submits a payment and waits until `payer` reports it saved.
    pub async fn pay(&self, id: &str, payer: u16, payee: u16, amount: u64) -> Payment {
        let (client, request) = (self.create_client(payer), self.create_payment(id, payee, amount));
        wait_until(&format!("payment {id} is saved"), async || {
            let call = client.call(|node| node.submit_payment(&request, Duration::from_secs(1)));
            let payment = call.await.unwrap().payment;
            assert!(!payment.status.is_failed(), "{payment:?}");
            payment.status.is_saved().then_some(payment)
        })
        .await
    }

    /// Returns every payment in the feed of `member`.
    pub async fn list_received(&self, member: u16) -> Vec<ReceivedPayment> {
        let (client, mut cursor, mut payments) = (self.create_client(member), None, Vec::new());
        loop {
            let call =
                client.call(|node| node.get_events(cursor.as_deref(), 1_000, Duration::ZERO));
            let page = call.await.unwrap();
            if page.data.is_empty() {
                return payments;
            }
            payments.extend(page.data.into_iter().filter_map(|event| match event.data {
                EventData::Received(payment) => Some(payment.subject),
                _ => None,
            }));
            cursor = Some(page.next_cursor);
        }
    }

    /// Restarts `nodes` and waits until they are ready.
    pub async fn restart_and_wait(&self, nodes: &[NodeId]) {
        self.restart(nodes).await.unwrap();
        self.wait_until_ready(nodes, TIMEOUT).await.unwrap();
    }

    /// Runs a benchmark, and asserts that it finds no violation and that no node crashed.
    pub async fn run_checked_bench(&self, options: &BenchOptions) -> Report {
        let (report, history) = run_bench(self, options).await.unwrap();
        println!("{report}");
        if report.violation_count > 0 || report.unfinished_count > 0 {
            history.save(&self.directory().join("history.jsonl")).unwrap();
        }
        assert_eq!(report.violation_count, 0, "{report}");
        assert_eq!(report.resources.unexpected_exits, []);
        report
    }

    /// Offers 200 payments/s for `duration` under `faults`, given as `(at_ms, action)`. Asserts
    /// that every payment is saved exactly once, and settles.
    pub async fn run_faults(&self, duration: Duration, faults: Vec<(u64, Action)>) -> Report {
        let faults = faults.into_iter().map(|(at_ms, action)| Fault { at_ms, action }).collect();
        let options =
            BenchOptions { faults, drain_timeout: TIMEOUT, ..BenchOptions::new(200, duration) };
        let report = self.run_checked_bench(&options).await;
        assert_eq!(report.saved_count, report.submitted_count, "{report}");
        assert!(report.is_settlement_checked);
        report
    }
}

impl Deref for Cluster {
    type Target = Devnet;

    fn deref(&self) -> &Devnet {
        &self.devnet
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let result = self.devnet.kill_all().and_then(|()| self.devnet.down());
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the cluster's logs and data are in {}", self.directory.path().display());
        } else {
            result.unwrap();
        }
    }
}

/// Polls `probe` until it returns a value. Panics with `condition` after [`TIMEOUT`].
pub async fn wait_until<T>(condition: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "timed out waiting until {condition}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Runs the `kupari` binary with `arguments`.
pub async fn run_kupari(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(arguments).kill_on_drop(true).output().await.unwrap()
}

/// Returns the standard output of a command that must have succeeded.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the standard error of a command that must have failed.
#[track_caller]
pub fn expect_failure(output: Output) -> String {
    assert!(!output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}
