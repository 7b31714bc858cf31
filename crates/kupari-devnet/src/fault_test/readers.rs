//! Clients that follow the feeds, the balances and the ledger while faults occur.

use std::sync::Arc;
use std::time::Duration;

use kupari_types::ledger::api::AccountList;
use tokio::time::sleep;

use super::Random;
use super::caller::{Caller, Page, REQUEST_TIMEOUT, Reply};
use crate::transcript::{BalanceRead, Event, FeedPass};

const FEED_INTERVAL: Duration = Duration::from_millis(40);
const BALANCE_INTERVAL: Duration = Duration::from_millis(150);
const LEDGER_INTERVAL: Duration = Duration::from_millis(500);

/// Reads the feed of `member` as the manual says: from the beginning again if its cursor is lost.
pub(super) async fn follow_feed(caller: Arc<Caller>, member: u16, mut random: Random) {
    let start_pass = || {
        let pass_index = caller.update_member(member, |member| {
            member.feed_passes.push(FeedPass::default());
            member.feed_passes.len() - 1
        });
        (pass_index, String::new())
    };
    let (mut pass_index, mut cursor) = start_pass();
    loop {
        let (is_last, node) =
            (caller.readers_stop.is_cancelled(), caller.choose_node(member, &mut random));
        let path = format!("/v1/events?limit=1000&after={cursor}");
        let (exchange, reply) = caller.fetch_once::<Page<Event>>(node, &path).await;
        match reply {
            Reply::Success(page) => {
                caller.update_member(member, |member| {
                    let pass = &mut member.feed_passes[pass_index];
                    pass.empty_pages
                        .extend(page.data.is_empty().then_some((exchange, pass.events.len())));
                    pass.events.extend(page.data.into_iter().map(|event| (exchange, event)));
                });
                cursor = page.next_cursor.unwrap_or_default();
                if is_last {
                    return;
                }
            }
            Reply::Refusal(code) if code == "unknown_cursor" => {
                caller.update_member(member, |member| {
                    member.feed_passes[pass_index].lost_cursor = Some(exchange)
                });
                (pass_index, cursor) = start_pass();
            }
            Reply::Refusal(code) => {
                caller.record_unexpected(exchange, &format!("{path} got {code}"))
            }
            Reply::Unknown(_) => {}
        }
        sleep(FEED_INTERVAL).await;
    }
}

pub(super) async fn follow_balance(caller: Arc<Caller>, member: u16, mut random: Random) {
    while !caller.readers_stop.is_cancelled() {
        match caller.fetch_once(caller.choose_node(member, &mut random), "/v1/balance").await {
            (exchange, Reply::Success(balance)) => {
                let read = BalanceRead { exchange, balance, successor: None };
                caller.update_member(member, |member| member.balance_reads.push(read));
            }
            (exchange, Reply::Refusal(code)) => {
                caller.record_unexpected(exchange, &format!("/v1/balance got {code}"))
            }
            (_, Reply::Unknown(_)) => {}
        }
        sleep(BALANCE_INTERVAL).await;
    }
}

pub(super) async fn follow_ledger(caller: Arc<Caller>) {
    while !caller.readers_stop.is_cancelled() {
        // A fault may have stopped the ledger.
        drop(read_ledger(&caller).await);
        sleep(LEDGER_INTERVAL).await;
    }
}

pub(super) async fn read_ledger(caller: &Caller) -> anyhow::Result<()> {
    let request = caller.http.get(format!("{}/v1/accounts", caller.devnet.ledger_url()));
    let accounts: AccountList = match caller.devnet.get_light_indexes().is_empty() {
        true => request.timeout(REQUEST_TIMEOUT).send().await?.json().await?,
        false => caller.devnet.get_accounts().await?,
    };
    caller.lock_transcript().ledger_reads.push(accounts);
    Ok(())
}
