//! The ledger process, settlement and closing. A test plays a Byzantine member with the member's key file.

mod accounts;
mod closing;
mod evidence;
mod light_accounts;
mod link;
mod mirror;
mod process;
mod rollback;
mod seals;
mod stall;
mod survivor;

use std::sync::Arc;
use std::time::Duration;

use kupari_client::{LedgerError, Sender};
use kupari_devnet::{DevnetOptions, NodeId};
use kupari_node::storage::read_stored_log;
use kupari_protocol::MemberState;
use kupari_types::ledger::{AccountView, LedgerView, Transaction};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Batch, Cut, Header, PaymentList};
use serde_json::Value;

use crate::harness::{Cluster, TIMEOUT, create_options, expect_success, run_kupari, wait_until};

/// Returns options whose closing window ends within a test.
fn create_closing_options(member_count: usize) -> DevnetOptions {
    DevnetOptions {
        challenge_window: Some(Duration::from_secs(3)),
        closing_window: Some(Duration::from_secs(10)),
        ..create_options(member_count)
    }
}

/// Returns a signer for every member of `cluster`.
fn load_network(cluster: &Cluster) -> TestNetwork {
    let membership = cluster.membership().clone();
    let keys: Vec<_> = membership
        .registry
        .accounts()
        .map(|member| Arc::new(cluster.read_keys(member.0 as u16).unwrap()))
        .collect();
    // No test signs as the ledger.
    TestNetwork { membership, ledger_keys: keys[0].clone(), keys, has_legacy_headers: false }
}

fn read_state(cluster: &Cluster, node: NodeId) -> MemberState {
    let (_, stored) = read_stored_log(&cluster.get_process(node).get_data_directory()).unwrap();
    MemberState::from_stored_log(cluster.membership(), AccountId(node.member.into()), &stored)
        .unwrap()
}

fn get_config_file(cluster: &Cluster, node: NodeId) -> String {
    cluster.get_process(node).get_config_file().to_str().unwrap().to_owned()
}

fn kill_members(cluster: &Cluster, members: impl IntoIterator<Item = u16>) -> Vec<NodeId> {
    let nodes: Vec<_> =
        members.into_iter().flat_map(|member| cluster.list_member_nodes(member)).collect();
    cluster.kill(&nodes).unwrap();
    nodes
}

fn create_checkpoint(cluster: &Cluster, cut: &Cut) -> Transaction {
    let entries =
        cluster.membership().registry.accounts().filter_map(|payer| cut.get_entry(payer)).collect();
    Transaction::SubmitCheckpoint { entries, locks: Vec::new() }
}

/// Returns a transaction that only posts `header`, signed by its payer, as a lock.
fn create_lock_transaction(
    cluster: &Cluster,
    header: Header,
    payments: &PaymentList,
) -> Transaction {
    let keys = cluster.read_keys(header.payer.0 as u16).unwrap();
    let batch = Batch::new(header.sign(cluster.membership(), &keys), payments.clone());
    Transaction::SubmitLocks {
        payer: batch.header().payer,
        head: None,
        batches: vec![batch.into()],
    }
}

async fn execute_transaction(
    cluster: &Cluster,
    member: u16,
    transaction: &Transaction,
) -> Result<u64, LedgerError> {
    let keys = cluster.read_keys(member).unwrap();
    cluster
        .ledger()
        .execute_transaction(Sender::Member(AccountId(member.into()), &keys), transaction, TIMEOUT)
        .await
}

/// Executes `transactions` of `member` in each of the last blocks of its closing window, and
/// returns its account after that window.
async fn act_until_closed(
    cluster: &Cluster,
    member: u16,
    transactions: &[Transaction],
) -> AccountView {
    let account =
        wait_for_account(cluster, member, "closing", |account| account.closing_height.is_some())
            .await;
    let closing_height = account.closing_height.unwrap();
    let mut height =
        wait_for_view(cluster, "the window is ending", |view| view.height + 4 >= closing_height)
            .await
            .height;
    while height < closing_height {
        let executions = transactions
            .iter()
            .map(|transaction| execute_transaction(cluster, member, transaction));
        height = futures_util::future::try_join_all(executions)
            .await
            .unwrap()
            .into_iter()
            .max()
            .unwrap();
    }
    cluster.ledger().get_view().await.unwrap().get_account(AccountId(member.into())).clone()
}

async fn wait_for_view(
    cluster: &Cluster,
    condition: &str,
    predicate: impl Fn(&LedgerView) -> bool,
) -> LedgerView {
    wait_until(condition, async || cluster.ledger().get_view().await.ok().filter(&predicate)).await
}

async fn wait_for_account(
    cluster: &Cluster,
    member: u16,
    condition: &str,
    predicate: impl Fn(&AccountView) -> bool,
) -> AccountView {
    let (member, condition) =
        (AccountId(member.into()), format!("account {member} is {condition}"));
    let view = wait_for_view(cluster, &condition, |view| predicate(view.get_account(member))).await;
    view.get_account(member).clone()
}

async fn wait_for_settled_balance(cluster: &Cluster, member: u16, expected: impl Into<u128>) {
    let expected = expected.into();
    wait_for_account(cluster, member, &format!("settled at {expected}"), |account| {
        account.settled == expected
    })
    .await;
}

/// Runs a command with `--json`, which must succeed.
async fn run_json_command(arguments: &[&str]) -> Value {
    serde_json::from_str(&expect_success(run_kupari([arguments, &["--json"]].concat()).await))
        .unwrap()
}

/// Runs a command as the devnet's `member`.
async fn run_json_as_member(cluster: &Cluster, member: u16, arguments: &[&str]) -> Value {
    let (directory, member) = (cluster.directory().to_str().unwrap(), member.to_string());
    run_json_command(&[arguments, &["--directory", directory, "--member", &member]].concat()).await
}
