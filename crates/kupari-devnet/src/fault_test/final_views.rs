//! The end of a fault test: settles, and reads everything from every node.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use futures_util::future::try_join_all;
use reqwest::Method;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use tokio::time::sleep;

use super::RECOVERY_TIMEOUT;
use super::caller::{Caller, Page};
use super::readers::read_ledger;
use crate::NodeId;
use crate::transcript::{Balance, Event, FinalView, Item, StatementSummary, Successor};

const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RECEIPT_COUNT_PER_NODE: usize = 3;

/// Waits until no member has a payment that is pending, unreported or unsettled.
pub(super) async fn settle_payments(caller: &Caller) -> anyhow::Result<()> {
    let start = Instant::now();
    for member in
        (0..caller.devnet.account_count() as u16).cycle().take(2 * caller.devnet.account_count())
    {
        let node = NodeId::new(member, 0);
        loop {
            let balance: Balance = caller.fetch_body(node, "/v1/balance").await?;
            let unsettled: Vec<Item> =
                fetch_pages(caller, node, "/v1/payments?status=saved&limit=1000").await?;
            let open_amounts = [
                balance.pending_out_minor,
                balance.unreported_minor,
                balance.saved_minor - balance.settled_minor,
            ];
            if open_amounts == [0; 3] && unsettled.is_empty() {
                break;
            }
            ensure!(
                start.elapsed() < RECOVERY_TIMEOUT,
                "member {member} does not settle {} payments: {balance:?}",
                unsettled.len()
            );
            let node = NodeId::new(member % caller.devnet.member_count() as u16, 0);
            let request = caller.create_request(node, Method::POST, "/v1/settlements");
            caller.send_request::<IgnoredAny>(node, request).await;
            sleep(SETTLEMENT_POLL_INTERVAL).await;
        }
    }
    Ok(())
}

pub(super) async fn record_final_views(caller: &Caller) -> anyhow::Result<()> {
    let record_member = async |member: u16| {
        let nodes = caller.devnet.list_member_nodes(member);
        let mut reads = caller.update_member(member, |member| member.balance_reads.clone());
        for (read, &node) in reads.iter_mut().zip(nodes.iter().cycle()) {
            read.successor = Some(fetch_successor(caller, node, &read.balance.cursor).await?);
        }
        let mut views = Vec::new();
        for node in nodes {
            views.push(fetch_final_view(caller, node).await?);
        }
        caller.update_member(member, |member| {
            (member.balance_reads, member.final_views) = (reads, views)
        });
        anyhow::Ok(())
    };
    try_join_all((0..caller.devnet.account_count() as u16).map(record_member)).await?;
    read_ledger(caller).await
}

async fn fetch_successor(caller: &Caller, node: NodeId, cursor: &str) -> anyhow::Result<Successor> {
    let path = format!("/v1/events?limit=1&after={cursor}");
    match caller.fetch_definite::<Page<Event>>(node, &path).await? {
        Ok(mut page) => Ok(page
            .data
            .pop()
            .map_or(Successor::EndOfFeed, |event| Successor::Event { cursor: event.cursor })),
        Err(code) if code == "unknown_cursor" => Ok(Successor::UnknownCursor),
        Err(code) => bail!("node {node} answers {path} with {code}"),
    }
}

async fn fetch_final_view(caller: &Caller, node: NodeId) -> anyhow::Result<FinalView> {
    let mut view = FinalView::default();
    loop {
        let cursor = view.events.last().map_or("", |event| &event.cursor);
        let page: Page<Event> =
            caller.fetch_body(node, &format!("/v1/events?limit=1000&after={cursor}")).await?;
        if page.data.is_empty() {
            break;
        }
        view.events.extend(page.data);
    }
    view.balance = caller.fetch_body(node, "/v1/balance").await?;
    view.listing = fetch_pages(caller, node, "/v1/payments?limit=1000").await?;
    let summaries: Vec<StatementSummary> =
        match caller.devnet.get_light_indexes().contains(&node.member) {
            true => Vec::new(),
            false => fetch_pages(caller, node, "/v1/statements?limit=100").await?,
        };
    for summary in summaries.iter().rev() {
        view.statements
            .push(caller.fetch_body(node, &format!("/v1/statements/{}", summary.number)).await?);
    }
    let payments = Vec::from_iter(
        view.events.iter().map(|event| &event.data).filter(|data| data.sequence.is_some()),
    );
    let samples = payments
        .iter()
        .skip(node.replica.into())
        .step_by(payments.len() / RECEIPT_COUNT_PER_NODE + 1);
    for &payment in samples {
        let (receipt, is_valid) = fetch_receipt(caller, node, payment).await?;
        view.receipts.push((payment.clone(), receipt, is_valid));
    }
    Ok(view)
}

async fn fetch_pages<T: DeserializeOwned>(
    caller: &Caller,
    node: NodeId,
    path: &str,
) -> anyhow::Result<Vec<T>> {
    let Page { mut data, mut next_cursor } = caller.fetch_body(node, path).await?;
    while let Some(cursor) = next_cursor {
        let page: Page<T> = caller.fetch_body(node, &format!("{path}&cursor={cursor}")).await?;
        data.extend(page.data);
        next_cursor = page.next_cursor;
    }
    Ok(data)
}

/// Returns the receipt of `payment`, and whether `kupari receipt verify` accepts it.
async fn fetch_receipt(
    caller: &Caller,
    node: NodeId,
    payment: &Item,
) -> anyhow::Result<(Item, bool)> {
    let (payer, sequence) =
        (payment.payer.as_deref().unwrap_or_default(), payment.sequence.unwrap_or_default());
    let receipt: Value =
        caller.fetch_body(node, &format!("/v1/receipts/{payer}/{sequence}")).await?;
    let path = caller.devnet.get_process(node).get_config_file().with_file_name("receipt.json");
    kupari_files::write_json(&path, &receipt)?;
    let result = caller
        .run_command(&[&"receipt", &"verify", &path, &"--genesis", &caller.devnet.genesis_file()])
        .await;
    Ok((serde_json::from_value(receipt)?, result.is_ok()))
}
