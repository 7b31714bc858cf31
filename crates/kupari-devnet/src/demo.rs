//! A narrated tour of a small real network.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kupari_client::MemberClient;
use kupari_client::amount::format_decimal;
use kupari_client::api::{EventData, NewPayment};
use kupari_types::ledger::api::{AccountList, Status};
use tracing::instrument::WithSubscriber;
use tracing::subscriber::NoSubscriber;

use crate::{
    Action, BenchOptions, Branch, Coalition, Devnet, DevnetOptions, Fault, Launcher, Target,
    run_bench,
};

const MEMBER_COUNT: u16 = 4;
const BYZANTINE: u16 = 3;
const DEPOSIT: u64 = 100_000_000;
const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Creates the demo's devnet in `directory`. Starts nothing.
pub fn create_demo(directory: &Path, launcher: Launcher) -> anyhow::Result<Devnet> {
    let options = DevnetOptions {
        deposit: DEPOSIT,
        block_interval: Duration::from_millis(500),
        external_members: vec![BYZANTINE],
        ..DevnetOptions::new(MEMBER_COUNT.into())
    };
    Devnet::create(directory, &options, launcher)
}

/// Starts a devnet from [`create_demo`], and passes each line of the narration to `print`. Fails
/// if anything that it narrates does not happen. The caller stops the devnet.
pub async fn run_demo(devnet: &Devnet, print: &dyn Fn(String)) -> anyhow::Result<()> {
    let demo = Demo { devnet, print };
    demo.start_network().await?;
    demo.send_payment().await?;
    demo.kill_node_under_load().await?;
    demo.attempt_double_spend().await?;
    demo.settle_payments().await
}

struct Demo<'a> {
    devnet: &'a Devnet,
    print: &'a dyn Fn(String),
}

macro_rules! narrate {
    ($demo:ident, $($text:tt)+) => { ($demo.print)(format!($($text)+)) };
}

impl Demo<'_> {
    async fn start_network(&self) -> anyhow::Result<()> {
        narrate!(self, "1. Start a network");
        let start = Instant::now();
        self.devnet.up().await?;
        let (node_count, quorum_size) =
            (self.devnet.list_nodes().len(), self.devnet.membership().committee.quorum_size());
        narrate!(
            self,
            "   The ledger and {node_count} node processes are ready after {:.1?}.",
            start.elapsed()
        );
        narrate!(
            self,
            "   {MEMBER_COUNT} members have deposited {} each. A payment is final when {quorum_size} endorse it.",
            format_decimal(DEPOSIT)
        );
        narrate!(self, "   member-{BYZANTINE} is a cheater, played by this program.");
        Ok(())
    }

    async fn send_payment(&self) -> anyhow::Result<()> {
        narrate!(self, "\n2. Pay");
        let request = NewPayment {
            id: "invoice-1001".into(),
            payee: self.devnet.get_name(1).into(),
            amount_minor: 125_050,
            reference: "Helsinki-Tallinn, leg 2".into(),
            ..NewPayment::default()
        };
        let (payer, start) = (self.create_client(0), Instant::now());
        let first = payer.call(|node| node.submit_payment(&request, TIMEOUT)).await?.payment;
        ensure!(first.status.is_saved(), "the payment is {}", first.status);
        let (amount, elapsed) = (format_decimal(first.amount_minor), start.elapsed());
        narrate!(
            self,
            "   member-0 pays {amount} to member-1: {} after {elapsed:.0?}.",
            first.status
        );
        let sequence = first.sequence.context("the saved payment has no sequence number")?;
        let reference =
            wait_until("the payment arrives", async || self.find_reference(1, 0).await).await?;
        narrate!(
            self,
            "   member-1's event feed shows payment {sequence} of member-0, for {reference:?}."
        );
        let retry = payer.nodes()[1].submit_payment(&request, TIMEOUT).await?;
        ensure!(retry.replayed && retry.payment.sequence == first.sequence, "a retry paid again");
        narrate!(self, "   A retry on another node returns the same payment, and pays nothing.");
        Ok(())
    }

    async fn kill_node_under_load(&self) -> anyhow::Result<()> {
        narrate!(self, "\n3. Kill a node under load");
        let leader = self.devnet.find_leader(0).await.context("member-0 has no leader")?;
        let mut options = BenchOptions::new(250, Duration::from_secs(4));
        let action = Action::Kill { nodes: vec![Target::Node(leader)] };
        options.faults.push(Fault { at_ms: 2_000, action });
        options.should_settle = false;
        narrate!(
            self,
            "   250 payments/s for 4 s. After 2 s, SIGKILL to node {leader}, the leader of member-0."
        );
        // The benchmark's progress messages would repeat the narration.
        let bench = run_bench(self.devnet, &options).with_subscriber(NoSubscriber::new());
        let (report, _) = bench.await?;
        let is_correct =
            report.violation_count == 0 && report.saved_count == report.submitted_count;
        ensure!(is_correct, "payments went wrong:\n{report}");
        narrate!(self, "   All {} payments arrive exactly once and in order.", report.saved_count);
        narrate!(self, "   Finality, including the failover: {}.", report.finality_ms);
        self.devnet.restart(&[leader]).await?;
        self.devnet.wait_until_ready(&[leader], TIMEOUT).await?;
        narrate!(self, "   Node {leader} is restarted, and has caught up.");
        Ok(())
    }

    async fn attempt_double_spend(&self) -> anyhow::Result<()> {
        narrate!(self, "\n4. Attempt a double spend");
        let mut coalition = Coalition::start(self.devnet).await?;
        let branches = [(1, vec![0, 1]), (2, vec![2])].map(|(payee, audience)| Branch {
            payee,
            amount: DEPOSIT,
            audience,
        });
        let sides = branches
            .each_ref()
            .map(|branch| branch.audience.iter().copied().map(Target::Member).collect());
        self.devnet.partition(&sides)?;
        narrate!(self, "   The network is split: member-0 and member-1 cannot reach member-2.");
        narrate!(
            self,
            "   member-{BYZANTINE} signs its whole deposit over to one payee on each side."
        );
        let signer_counts = coalition.double_spend(&branches).await?;
        wait_until("the first branch arrives", async || self.find_reference(1, BYZANTINE).await)
            .await?;
        ensure!(self.find_reference(2, BYZANTINE).await?.is_none(), "both payments are saved");
        narrate!(
            self,
            "   The payment to member-1 gets {} endorsements, and is saved.",
            signer_counts[0]
        );
        narrate!(self, "   The payment to member-2 gets {}, and is not.", signer_counts[1]);
        self.devnet.heal()?;
        let is_slashed = |accounts: &AccountList| {
            accounts.data[usize::from(BYZANTINE)].status == Status::Slashed
        };
        let accounts = self.wait_for_accounts("the cheater is slashed", is_slashed).await?;
        let reporter = accounts.data.iter().find(|account| account.rewarded_minor > 0);
        let reporter = reporter.context("nobody was rewarded")?;
        narrate!(
            self,
            "   The split heals. With no operator step, {} sends both signatures to the ledger,",
            reporter.name
        );
        narrate!(
            self,
            "   which slashes the bond of member-{BYZANTINE} and pays a reward of {}.",
            format_decimal(reporter.rewarded_minor)
        );
        Ok(())
    }

    async fn settle_payments(&self) -> anyhow::Result<()> {
        narrate!(self, "\n5. Settle");
        let mut balances = Vec::new();
        for member in 0..BYZANTINE {
            balances.push(
                self.create_client(member).call(|node| node.get_balance()).await?.saved_minor,
            );
        }
        // The Byzantine member has spent its deposit, once.
        balances.push(0);
        self.create_client(1).call(|node| node.request_settlement()).await?;
        let is_settled = |list: &AccountList| {
            list.data.iter().map(|account| &account.settled_minor).eq(&balances)
        };
        let accounts = self.wait_for_accounts("the checkpoint matures", is_settled).await?;
        narrate!(
            self,
            "   member-1 alone submits a checkpoint. At block {} the ledger agrees with every member:\n",
            accounts.height
        );
        narrate!(self, "   {:<10}{:<9}{:>12}{:>12}", "MEMBER", "STATUS", "SETTLED", "BOND");
        for account in &accounts.data {
            let status = format!("{:?}", account.status).to_lowercase();
            let [settled, bond] = [account.settled_minor, account.bond_minor].map(format_decimal);
            narrate!(self, "   {:<10}{status:<9}{settled:>12}{bond:>12}", account.name);
        }
        let total: u128 = balances.iter().sum();
        ensure!(
            total == u128::from(DEPOSIT) * u128::from(MEMBER_COUNT),
            "the balances sum to {total}"
        );
        narrate!(self, "   {:<19}{:>12}", "total, as deposited", format_decimal(total));
        Ok(())
    }

    fn create_client(&self, member: u16) -> MemberClient {
        self.devnet.create_member_client(member, TIMEOUT)
    }

    /// Returns the reference of the first payment by `payer` in the feed of `payee`.
    async fn find_reference(&self, payee: u16, payer: u16) -> anyhow::Result<Option<String>> {
        let client = self.create_client(payee);
        let page = client.call(|node| node.get_events(None, 10_000, Duration::ZERO)).await?;
        Ok(page.data.into_iter().find_map(|event| match event.data {
            EventData::Received(payment) if payment.payer == self.devnet.get_name(payer) => {
                Some(payment.subject.reference.unwrap_or_default())
            }
            _ => None,
        }))
    }

    async fn wait_for_accounts(
        &self,
        condition: &str,
        is_expected: impl Fn(&AccountList) -> bool,
    ) -> anyhow::Result<AccountList> {
        wait_until(condition, async || {
            Ok(Some(self.devnet.ledger().get_accounts().await?).filter(&is_expected))
        })
        .await
    }
}

async fn wait_until<T>(
    condition: &str,
    probe: impl AsyncFn() -> anyhow::Result<Option<T>>,
) -> anyhow::Result<T> {
    let start = Instant::now();
    loop {
        if let Some(value) = probe().await? {
            return Ok(value);
        }
        ensure!(start.elapsed() < TIMEOUT, "timed out waiting until {condition}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
