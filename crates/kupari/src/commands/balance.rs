//! `kupari balance`.

use kupari_client::NodeClient;
use kupari_client::amount::{format_decimal, format_signed_decimal, parse_decimal};
use kupari_client::api::NewBalanceAlert;

use crate::connection::ConnectionArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Have the event feed report when less than this is available. Needs an admin token.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal)]
    alert_below: Option<u64>,
    /// The available balance at which the alert ends. The default is a quarter above --alert-below.
    #[arg(long, value_name = "AMOUNT", value_parser = parse_decimal, requires = "alert_below")]
    restored_at: Option<u64>,
    /// Remove the alert. Needs an admin token.
    #[arg(long, conflicts_with = "alert_below")]
    remove_alert: bool,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let restored_at_minor = args.restored_at.unwrap_or(0);
    let alert = args
        .alert_below
        .map(|low_below_minor| NewBalanceAlert { low_below_minor, restored_at_minor });
    let balance = if alert.is_some() || args.remove_alert {
        client.call(|node| node.set_balance_alert(alert)).await?
    } else {
        client.call(NodeClient::get_balance).await?
    };
    if args.json {
        println!("{}", serde_json::to_string(&balance)?);
        return Ok(());
    }
    for (name, amount) in [
        ("available", format_decimal(balance.available_minor)),
        ("pending out", format_decimal(balance.pending_out_minor)),
        ("held", format_decimal(balance.held_minor)),
        ("queued", format_decimal(balance.queued_minor)),
        ("shortfall", format_decimal(balance.shortfall_minor)),
        ("withdrawable", format_decimal(balance.withdrawable_minor)),
        ("saved", format_decimal(balance.saved_minor)),
        ("unsettled", format_signed_decimal(balance.saved_unsettled_minor)),
        ("settled", format_decimal(balance.settled_minor)),
        ("bond", format_decimal(balance.bond_minor)),
        ("wallet", format_decimal(balance.wallet_minor)),
    ] {
        println!("{name:<12}{amount:>20} {}", balance.currency);
    }
    println!("as of {:.3}, ledger block {}", balance.as_of, balance.ledger_height);
    if let Some(alert) = balance.alert {
        println!(
            "the balance is {}: the alert starts below {} and ends at {}",
            if alert.is_low { "LOW" } else { "not low" },
            format_decimal(alert.low_below_minor),
            format_decimal(alert.restored_at_minor),
        );
    }
    Ok(())
}
