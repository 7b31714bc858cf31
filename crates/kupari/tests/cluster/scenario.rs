//! Steps and checks for the tests in which a member's own nodes fail.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use kupari_client::api::{
    ErrorCode, Event, EventData, MemberStatus, NewPayment, Payment, Status, WithTotal,
};
use kupari_client::{MemberClient, NodeError};
use kupari_devnet::history::Origin;
use kupari_devnet::{BenchOptions, Coalition, DevnetOptions, NodeId, Target, run_scenario};
use kupari_types::ledger::api::Account;
use kupari_types::{Batch, MAX_BATCH_PAYMENTS};

use crate::harness::{Cluster, DEPOSIT, TIMEOUT, create_options, wait_until};

/// The busiest payer of the load, and the member whose nodes fail.
pub const MEMBER: u16 = 0;
/// The load's checker takes an id with this prefix for a payment of another run.
pub const FOREIGN_ID_PREFIX: &str = "bench-other-";
const RATE: u32 = 150;
/// Only a limit: the load ends with the scenario.
const LOAD_DURATION: Duration = Duration::from_secs(600);

/// Defines the tests `name::pair` and `name::three-node member`, which call `name` with the number of nodes.
macro_rules! test_two_and_three_nodes {
    ($($name:ident),+ $(,)?) => {$(
        mod $name {
            #[tokio::test]
            async fn pair() {
                super::$name(2).await;
            }

            #[tokio::test]
            async fn three_nodes() {
                super::$name(3).await;
            }
        }
    )+};
}
pub(crate) use test_two_and_three_nodes;

/// Returns the options for `member_count` members with `replica_count` nodes each.
pub fn create_uniform_options(member_count: usize, replica_count: u8) -> DevnetOptions {
    DevnetOptions { replica_count: Some(replica_count), ..create_options(member_count) }
}

impl Cluster {
    /// Starts 4 members with `replica_count` nodes each.
    pub async fn start_uniform(replica_count: u8) -> Self {
        Self::start_with(&create_uniform_options(4, replica_count)).await
    }

    /// Starts the rolled-back `member` while a quorum needs its vote, as its operator would.
    pub async fn restart_without_abstention(&self, member: u16) {
        let nodes = self.list_member_nodes(member);
        self.restart(&nodes).await.unwrap();
        self.create_client(member).call(|node| node.end_abstention()).await.unwrap();
        self.wait_until_ready(&nodes, TIMEOUT).await.unwrap();
    }

    /// Offers an uneven load while `scenario` runs. Asserts that every payment arrives once, in
    /// order and with its reference, that all of them settle, and that nobody is slashed.
    pub async fn run_under_load<T>(&self, scenario: impl AsyncFnOnce() -> T) -> T {
        let options =
            BenchOptions { drain_timeout: TIMEOUT, ..BenchOptions::new(RATE, LOAD_DURATION) };
        let run = run_scenario(self, &options, async |_| Ok(scenario().await));
        let (report, history, value) = run.await.unwrap();
        println!("{report}");
        history.save(&self.directory().join("history.jsonl")).unwrap();
        assert_eq!((report.violation_count, report.is_settlement_checked), (0, true));
        assert_eq!(report.saved_count, report.submitted_count);
        assert_eq!(report.resources.unexpected_exits, []);
        let mut arrivals = history.members.iter().flat_map(|member| &member.arrivals);
        assert!(arrivals.all(|arrival| arrival.origin != Origin::Anonymous));
        value
    }

    /// Waits until the status of `node` satisfies `is_expected`.
    pub async fn wait_for_status(
        &self,
        node: NodeId,
        condition: &str,
        is_expected: impl Fn(&Status) -> bool,
    ) -> Status {
        let client = self.create_node_client(node);
        let probe = async || client.get_status().await.ok().filter(&is_expected);
        wait_until(&format!("node {node} {condition}"), probe).await
    }

    /// Waits until the leader's view of `member` satisfies `is_expected`.
    pub async fn wait_for_member_status(
        &self,
        member: u16,
        condition: &str,
        is_expected: impl Fn(&MemberStatus) -> bool,
    ) -> MemberStatus {
        wait_until(&format!("member {member} {condition}"), async || {
            let client = self.create_node_client(self.find_leader(member).await?);
            client.get_status().await.ok()?.member_status.filter(&is_expected)
        })
        .await
    }

    /// Waits until both `/v1/status` and `/readyz` of `node` say that it waits on `reason`.
    pub async fn wait_for_reason(&self, node: NodeId, reason: &str) {
        let client = self.create_node_client(node);
        let mut logged_reason = None;
        wait_until(&format!("node {node} waits on {reason:?}"), async || {
            let status = client.get_status().await.ok()?;
            if logged_reason != status.waiting_on {
                logged_reason.clone_from(&status.waiting_on);
                eprintln!("node {node} waits on {logged_reason:?}");
            }
            let Err(NodeError::Api(problem)) = client.check_ready().await else { return None };
            assert_eq!((problem.status, problem.code), (503, ErrorCode::NotReady));
            let is_reported = !status.ready && status.waiting_on?.contains(reason);
            (is_reported && problem.detail.contains(reason)).then_some(())
        })
        .await;
    }

    /// Waits until every node of `member` is in sync. Returns the leader.
    pub async fn wait_until_in_sync(&self, member: u16) -> NodeId {
        let node_count = self.list_member_nodes(member).len();
        wait_until(&format!("all nodes of member {member} are in sync"), async || {
            let leader = self.find_leader(member).await?;
            let status = self.create_node_client(leader).get_status().await.ok()?;
            let node = status.node.filter(|node| node.leading && !node.single_node)?;
            (node.in_sync_count == node_count).then_some(leader)
        })
        .await
    }

    /// Waits until the load has two more batches of `member` saved, of which the second must have
    /// been built after this call. Returns the leader.
    pub async fn wait_for_payments(&self, member: u16) -> NodeId {
        let mut next_sequence = 0;
        for _ in 0..3 {
            let is_further =
                |status: &MemberStatus| status.accepting && status.next_sequence > next_sequence;
            next_sequence =
                self.wait_for_member_status(member, "pays", is_further).await.next_sequence;
        }
        wait_until("the member has a leader", async || self.find_leader(member).await).await
    }

    /// Returns how many recoveries `member` has finished. Each skips a full batch's sequence
    /// numbers, which is more than a test uses.
    pub async fn count_recoveries(&self, member: u16) -> u64 {
        let status =
            self.wait_for_member_status(member, "accepts", |status| status.accepting).await;
        status.next_sequence / MAX_BATCH_PAYMENTS as u64
    }

    /// Returns the node of the two-node `member` that says that it writes alone, if any.
    pub async fn find_sole_writer(&self, member: u16) -> Option<NodeId> {
        let leader = self.find_leader(member).await?;
        let status = self.create_node_client(leader).get_status().await.ok()?;
        status.node?.single_node.then_some(leader)
    }

    /// Returns the members that the test does not play itself.
    pub fn list_honest_members(&self) -> Vec<u16> {
        (0..self.member_count() as u16).filter(|&member| !self.is_external(member)).collect()
    }

    /// Has `settler` alone settle, until the ledger shows `expected` for `member`.
    pub async fn settle_balance(&self, settler: u16, member: u16, expected: u128) -> Account {
        let client = self.create_client(settler);
        wait_until(&format!("member {member} has settled {expected}"), async || {
            let mut accounts = self.get_accounts().await.unwrap();
            let account = accounts.data.swap_remove(member.into());
            if account.settled_minor == expected {
                return Some(account);
            }
            client.call(|node| node.request_settlement()).await.unwrap();
            self.ledger().wait_for_view(Some(accounts.height)).await.unwrap();
            None
        })
        .await
    }

    /// Applies `edit` to the configuration file of `node`, for its next start.
    pub fn edit_config(&self, node: NodeId, edit: impl FnOnce(&mut kupari_node::Config)) {
        let path = self.get_process(node).get_config_file();
        let mut config = kupari_files::read_toml(&path).unwrap();
        edit(&mut config);
        kupari_files::write_toml(&path, &config).unwrap();
    }

    /// Returns the other nodes of the member of `node`.
    pub fn list_siblings(&self, node: NodeId) -> Vec<NodeId> {
        self.list_member_nodes(node.member).into_iter().filter(|&sibling| sibling != node).collect()
    }

    /// Cuts the links between `sides`. A member on no side, such as a Byzantine member, reaches all.
    pub fn partition_members(&self, sides: &[&[u16]]) {
        let convert = |side: &&[u16]| side.iter().copied().map(Target::Member).collect();
        self.partition(&sides.iter().map(convert).collect::<Vec<_>>()).unwrap();
    }

    /// Cuts `node` off from its siblings, but from no other member.
    pub fn partition_from_siblings(&self, node: NodeId) {
        let siblings = self.list_siblings(node).into_iter().map(Target::Node).collect();
        self.partition(&[vec![Target::Node(node)], siblings]).unwrap();
    }

    /// Copies the data directories of `nodes` with `cp -r`, while they are paused.
    pub fn copy_disks(&self, nodes: &[NodeId]) {
        self.pause(nodes).unwrap();
        for directory in nodes.iter().map(|&node| self.get_process(node).get_data_directory()) {
            copy_directory(&directory, &directory.with_extension("old"));
        }
        self.resume(nodes).unwrap();
    }

    /// Kills `nodes`, and replaces their data directories by those from [`Cluster::copy_disks`].
    /// As after a reverted volume snapshot, a node cannot tell that its files are a copy.
    pub fn roll_back_disks(&self, nodes: &[NodeId]) {
        self.wipe(nodes).unwrap();
        for &node in nodes {
            let setup =
                kupari_node::Setup::load(&self.get_process(node).get_config_file()).unwrap();
            let directory = &setup.config.data_directory;
            std::fs::rename(directory.with_extension("old"), directory).unwrap();
            kupari_node::storage::confirm_move(directory, (&setup).into()).unwrap();
        }
    }

    /// Returns the outgoing payments that the feed of `member` reports as saved.
    pub async fn list_saved(&self, member: u16) -> Vec<Payment> {
        select_saved(&read_feed(&self.create_client(member), None).await)
    }

    /// Asserts that submitting the saved `payments` again returns each with its sequence number.
    pub async fn assert_retries_are_replayed(&self, client: &MemberClient, payments: &[Payment]) {
        assert!(!payments.is_empty());
        let retries: Vec<_> = payments.iter().map(create_retry).collect();
        let submissions = client.call(|node| node.submit_payments(&retries, Duration::ZERO)).await;
        for (payment, submission) in payments.iter().zip(submissions.unwrap()) {
            let submission = submission.unwrap();
            assert!(submission.replayed && submission.payment.status.is_saved(), "{submission:?}");
            assert_eq!(submission.payment.sequence, payment.sequence);
        }
    }

    /// Asserts that no two headers of [`MEMBER`] that `Byzantine member` has seen are evidence of fraud, and
    /// that the member's account is intact.
    pub async fn assert_no_double_spend(&self, byzantine: &Coalition) {
        let batches = byzantine.list_batches(MEMBER);
        assert!(batches.len() > 1);
        for (index, batch) in batches.iter().enumerate() {
            let is_conflicting =
                |other: &&Arc<Batch>| other.header().is_double_spend_with(batch.header());
            assert_eq!(batches[..index].iter().find(is_conflicting), None);
        }
        let view = self.ledger().get_view().await.unwrap();
        assert!(!view.accounts[usize::from(MEMBER)].is_slashed);
    }

    /// Asserts, from the complete feeds of all members, that each payment that a payer reports as
    /// saved arrived exactly once, that no id has two outcomes, and that the balances follow.
    pub async fn assert_feeds_agree(&self) {
        self.assert_honest_feeds_agree(None).await;
    }

    /// Like [`Cluster::assert_feeds_agree`], where a Byzantine member may have paid `(payee, amount)`. That
    /// must be in the payee's balance, and need not be in its feed.
    pub async fn assert_honest_feeds_agree(&self, byzantine_payment: Option<(u16, u64)>) {
        let is_byzantine = |name: &str| {
            self.is_external(self.membership().registry.find_account(name).unwrap().0 as u16)
        };
        let (mut sent, mut received, mut failed) = (Vec::new(), Vec::new(), Vec::new());
        let mut balances = BTreeMap::<String, [i128; 2]>::new();
        for member in self.list_honest_members() {
            let byzantine_amount =
                byzantine_payment.filter(|payment| payment.0 == member).map(|payment| payment.1);
            let is_complete = |status: &MemberStatus| {
                let has_feeds = status.incomplete_feed_count <= byzantine_amount.is_some().into();
                status.accepting && has_feeds && status.unrecovered.is_empty()
            };
            self.wait_for_member_status(member, "has its whole history", is_complete).await;
            let (client, name) = (self.create_client(member), self.get_name(member).to_owned());
            let mut expected = i128::from(DEPOSIT + byzantine_amount.unwrap_or(0));
            for event in read_feed(&client, None).await {
                match event.data {
                    EventData::Saved(WithTotal { subject: it, .. }) => {
                        expected -= i128::from(it.amount_minor);
                        let details = (it.sequence, it.amount_minor, Some(it.reference));
                        sent.push(((it.payer, Some(it.id)), it.payee, details));
                    }
                    EventData::Received(it) if is_byzantine(&it.payer) => {}
                    EventData::MissingRange(range) if is_byzantine(&range.payer) => {}
                    EventData::Received(WithTotal { subject: it, .. }) => {
                        expected += i128::from(it.amount_minor);
                        let details = (Some(it.sequence), it.amount_minor, it.reference);
                        received.push(((it.payer, it.id), name.clone(), details));
                    }
                    EventData::Refused(it) | EventData::Cancelled(it) | EventData::Expired(it) => {
                        failed.push((it.payer, Some(it.id)));
                    }
                    EventData::DetailsReceived(payment) => assert!(is_byzantine(&payment.payer)),
                    EventData::MissingRange(range) | EventData::UnrecoveredRange(range) => {
                        panic!("{range:?} has no details")
                    }
                    EventData::Deposited(change) => expected += change.amount_minor as i128,
                    EventData::Released(change) => expected -= change.amount_minor as i128,
                    EventData::DepositReverted(_)
                    | EventData::ReleaseReverted(_)
                    | EventData::SlashingReverted(_)
                    | EventData::RewardReverted(_)
                    | EventData::StatementsDiscarded(_) => panic!("the ledger discarded a block"),
                    EventData::FeedCorrected(correction) => {
                        panic!("the feed lacked {correction:?}")
                    }
                    EventData::Slashed(_)
                    | EventData::Rewarded(_)
                    | EventData::StatementCreated(_)
                    | EventData::BalanceLow(_)
                    | EventData::BalanceRestored(_)
                    | EventData::Restarted(_)
                    | EventData::RolledBack(_) => {}
                }
            }
            let balance = client.call(|node| node.get_balance()).await.unwrap().saved_minor;
            balances.insert(name, [balance as i128, expected]);
        }
        sent.sort_unstable();
        received.sort_unstable();
        assert!(!sent.is_empty());
        assert_eq!(sent.iter().zip(&received).find(|(left, right)| left != right), None);
        assert_eq!(sent.len(), received.len());
        let mut ids: Vec<_> = sent.into_iter().map(|(id, ..)| id).chain(failed).collect();
        ids.sort_unstable();
        assert_eq!(ids.windows(2).find(|pair| pair[0] == pair[1]), None);
        assert!(balances.values().all(|[found, expected]| found == expected), "{balances:?}");
    }
}

/// Returns the outgoing payments that `events` report as saved.
pub fn select_saved(events: &[Event]) -> Vec<Payment> {
    let payments = events.iter().filter_map(|event| match &event.data {
        EventData::Saved(payment) => Some(payment.subject.clone()),
        _ => None,
    });
    payments.collect()
}

/// Returns the request that created `payment`.
pub fn create_retry(payment: &Payment) -> NewPayment {
    let Payment { id, payee, amount_minor, reference, .. } = payment.clone();
    NewPayment { id, payee, amount_minor, reference, ..NewPayment::default() }
}

/// Returns the events after `cursor` up to the first page that is not full.
pub async fn read_feed(client: &MemberClient, mut cursor: Option<String>) -> Vec<Event> {
    const PAGE_LIMIT: u32 = 1_000;
    let mut events = Vec::new();
    loop {
        let call =
            client.call(|node| node.get_events(cursor.as_deref(), PAGE_LIMIT, Duration::ZERO));
        let page = call.await.unwrap();
        if page.data.is_empty() {
            return events;
        }
        events.extend(page.data);
        cursor = Some(page.next_cursor);
    }
}

pub fn copy_directory(source: &Path, destination: &Path) {
    let status = Command::new("cp").arg("-r").args([source, destination]).status().unwrap();
    assert!(status.success(), "cannot copy {}", source.display());
}
