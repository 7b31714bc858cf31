//! `kupari status`.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use kupari_client::NodeClient;
use kupari_client::amount::format_decimal;
use kupari_client::api::{CheckName, NodeStatus, Status, Timestamp};
use serde::Serialize;

use crate::connection::ConnectionArgs;

const NODE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// The status of the best-informed node, followed by every node's own.
#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a Status,
    nodes: &'a [NodeReport],
}

#[derive(Serialize)]
struct NodeReport {
    url: String,
    #[serde(flatten)]
    result: NodeResult,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum NodeResult {
    Status(Box<Status>),
    Error(String),
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.create_client()?;
    let nodes = join_all(client.nodes().iter().map(query_node)).await;
    let statuses = nodes.iter().filter_map(|node| match &node.result {
        NodeResult::Status(status) => Some(status),
        NodeResult::Error(_) => None,
    });
    let Some(status) = statuses.max_by_key(|status| (status.ready, status.member_status.is_some()))
    else {
        let lines: Vec<_> = nodes.iter().map(format_node).collect();
        bail!("no node returned a status:\n{}", lines.join("\n"));
    };
    if args.json {
        println!("{}", serde_json::to_string(&Report { status, nodes: &nodes })?);
    } else {
        print_status(status, &nodes);
    }
    if let Some(reason) = &status.waiting_on {
        // Scripts rely on the exit code before they restart a sibling or delete its files.
        // A node that reaches no leader does not know whether the member can pay.
        let may_pay = can_pay(status) || status.member_status.is_none();
        let problem = if may_pay { "has no ready node among those queried" } else { "cannot pay" };
        bail!("{} {problem}; waiting on: {reason}", status.member);
    }
    Ok(())
}

/// A leader with damaged history pays, but is not ready.
fn can_pay(status: &Status) -> bool {
    status.ready
        || status.checks.iter().any(|check| check.name == CheckName::Payments && check.passed)
}

async fn query_node(node: &NodeClient) -> NodeReport {
    let result = match node.clone().with_timeout(NODE_TIMEOUT).get_status().await {
        Ok(status) => NodeResult::Status(Box::new(status)),
        Err(error) => NodeResult::Error(anyhow::Error::new(error).root_cause().to_string()),
    };
    NodeReport { url: node.url().to_owned(), result }
}

fn print_status(status: &Status, nodes: &[NodeReport]) {
    println!("member    {}", status.member);
    println!("can pay   {}", if can_pay(status) { "yes" } else { "no" });
    if let Some(member) = &status.member_status {
        println!(
            "quorum    {} of {} members connected, {} required",
            member.connected_member_count, status.member_count, status.quorum_size
        );
        if !member.absent_members.is_empty() {
            println!("absent    {}", member.absent_members.join(", "));
        }
        let describe_oldest = |time: Option<Timestamp>| {
            time.map(|time| format!(" (oldest from {time:.0})")).unwrap_or_default()
        };
        println!(
            "payments  {} queued{}, {} pending{}",
            member.queued_count,
            describe_oldest(member.oldest_queued_at),
            member.pending_count,
            describe_oldest(member.oldest_pending_at),
        );
    }
    status.node.iter().for_each(print_settlement);
    println!("outage    safe for {}", format_seconds(status.max_safe_outage_seconds));
    for node in nodes {
        println!("node      {}", format_node(node));
    }
    for warning in &status.warnings {
        println!("warning   {warning}");
    }
    for range in status.member_status.iter().flat_map(|member| &member.unrecovered) {
        println!(
            "unrecovered  {} to {}, sequence {} to {}",
            format_decimal(range.amount_minor),
            range.payee,
            range.first_sequence,
            range.last_sequence
        );
    }
}

fn print_settlement(node: &NodeStatus) {
    let next_settlement =
        node.next_settlement_at.map(|time| format!(", next settlement {time:.0}"));
    println!("ledger    block {}{}", node.ledger_height, next_settlement.unwrap_or_default());
    let checkpoint = match (node.last_checkpoint_height, node.challenge_window_seconds_left) {
        (None, _) => "no checkpoint yet".to_owned(),
        (Some(height), None) => format!("last checkpoint in block {height}, matured"),
        (Some(height), Some(seconds)) => format!(
            "last checkpoint in block {height}, {} left in its challenge window",
            format_seconds(seconds)
        ),
    };
    println!("          {checkpoint}");
    match node.challenge_deadline_height.zip(node.challenge_deadline_seconds_left) {
        Some((height, seconds)) => {
            println!("deadline  answer by block {height}, in {}", format_seconds(seconds));
        }
        None => println!("deadline  none: the ledger needs no answer"),
    }
}

fn format_seconds(seconds: u64) -> impl std::fmt::Display {
    humantime::format_duration(Duration::from_secs(seconds))
}

fn format_node(report: &NodeReport) -> String {
    let state = match &report.result {
        NodeResult::Status(status) => {
            let readiness = status
                .waiting_on
                .as_ref()
                .map_or("ready".into(), |reason| format!("waiting on: {reason}"));
            let replication = status.node.as_ref().map(|node| {
                let role = if node.leading { "leader" } else { "follower" };
                format!(", {role}, {} unapplied log entries", node.unapplied_entry_count)
            });
            readiness + &replication.unwrap_or_default()
        }
        NodeResult::Error(error) => format!("error: {error}"),
    };
    format!("{}  {state}", report.url)
}
