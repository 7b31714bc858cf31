//! `kupari top-up`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::{ErrorCode, NewDeposit};

use crate::connection::ConnectionArgs;

/// The longest `wait` of one request. Each request adds an entry to the audit log.
const POLL_WAIT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// The amount, with at most two decimal places, such as 1250.50.
    #[arg(long, value_parser = parse_decimal, allow_negative_numbers = true)]
    amount: u64,
    /// The idempotency key: a repeat with the same id never moves funds again. Random by default.
    #[arg(long)]
    id: Option<String>,
    /// How long to wait for a block that includes the deposit.
    #[arg(long, value_name = "DURATION", default_value = "10m")]
    #[arg(value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.create_client()?;
    let id = args.id.unwrap_or_else(|| hex::encode(rand::random::<[u8; 12]>()));
    // Printed first, so that an interrupted command can be repeated safely.
    eprintln!("submitting the deposit with --id {id:?}");
    let advice = format!(
        "deposit {id:?} is not confirmed and may yet be executed; repeat the command with --id {id:?}, \
         which cannot move funds twice"
    );
    let (request, start) = (NewDeposit { id, amount_minor: args.amount }, Instant::now());
    loop {
        let wait = args.timeout.saturating_sub(start.elapsed()).min(POLL_WAIT);
        let deposit = match client.call(|node| node.submit_deposit(&request, wait)).await {
            Err(error) if error.code() == Some(ErrorCode::DepositRejected) => {
                return Err(error.into());
            }
            result => result.with_context(|| advice.clone())?,
        };
        match deposit.ledger_height {
            Some(_) if args.json => println!("{}", serde_json::to_string(&deposit)?),
            Some(height) => println!(
                "deposit of {} is executed as of block {height}",
                format_decimal(args.amount)
            ),
            None => {
                ensure!(start.elapsed() < args.timeout, advice);
                continue;
            }
        }
        return Ok(());
    }
}
