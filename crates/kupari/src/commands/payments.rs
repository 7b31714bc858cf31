//! `kupari payments`.

use std::io::{self, Write};

use anyhow::Result;
use kupari_client::amount::format_decimal;
use kupari_client::api::{
    Direction, ListedPayment, Order, PaymentQuery, PaymentStatus, TextMatch, Timestamp, WaitingOn,
};
use kupari_client::time::parse_timestamp;

use crate::connection::ConnectionArgs;

const MAX_PAGE_LIMIT: u64 = 1_000;

#[derive(clap::Args)]
pub struct Args {
    /// The other party's name, or `ledger` for withdrawals.
    #[arg(long, value_name = "NAME")]
    counterparty: Option<String>,
    /// `incoming` or `outgoing`.
    #[arg(long)]
    direction: Option<Direction>,
    /// `queued`, `pending`, `saved`, `settled`, `refused`, `cancelled` or `expired`.
    #[arg(long)]
    status: Option<PaymentStatus>,
    /// What a queued payment waits on, such as `approval`, `release` or `funds`.
    #[arg(long, value_name = "CAUSE")]
    waiting_on: Option<WaitingOn>,
    /// The payer's id of the payment.
    #[arg(long)]
    id: Option<String>,
    /// The whole reference.
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// A part of the reference, in any letter case. Slow on a long history without other filters.
    #[arg(long, value_name = "TEXT")]
    reference_contains: Option<String>,
    /// A part of the memo, like --reference-contains.
    #[arg(long, value_name = "TEXT")]
    memo_contains: Option<String>,
    /// The invoice number.
    #[arg(long, value_name = "TEXT")]
    invoice: Option<String>,
    /// The shipment id.
    #[arg(long, value_name = "TEXT")]
    shipment: Option<String>,
    /// The leg of the shipment.
    #[arg(long, value_name = "TEXT")]
    leg: Option<String>,
    /// `exact`, or `loose` to ignore letter case, spaces and punctuation in ids and whole texts.
    #[arg(long, value_name = "MODE")]
    text_match: Option<TextMatch>,
    /// The earliest time, inclusive, in RFC 3339, such as 2027-01-07T00:00:00+02:00.
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    since: Option<Timestamp>,
    /// The latest time, exclusive, in RFC 3339.
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    until: Option<Timestamp>,
    /// Which payments come first: `newest` or `oldest`.
    #[arg(long, default_value = "newest")]
    order: Order,
    /// The largest number of payments to print.
    #[arg(long, value_name = "COUNT", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    limit: u64,
    /// Print each payment as one line of JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.create_client()?;
    let mut query = PaymentQuery {
        atomic_id: None,
        counterparty: args.counterparty,
        direction: args.direction,
        status: args.status,
        waiting_on: args.waiting_on,
        id: args.id,
        reference: args.reference,
        reference_contains: args.reference_contains,
        memo_contains: args.memo_contains,
        invoice_contains: None,
        amount_minor: None,
        allow_unconfirmed: None,
        invoice: args.invoice,
        shipment: args.shipment,
        leg: args.leg,
        text_match: args.text_match,
        since: args.since,
        until: args.until,
        order: Some(args.order),
        cursor: None,
        limit: None,
    };
    let mut remaining_count = args.limit;
    while remaining_count > 0 {
        query.limit = Some(remaining_count.min(MAX_PAGE_LIMIT) as u32);
        let page = client.call(|node| node.list_payments(&query)).await?;
        for payment in &page.data {
            let line =
                if args.json { serde_json::to_string(payment)? } else { describe_payment(payment) };
            writeln!(io::stdout(), "{line}")?;
        }
        remaining_count = remaining_count.saturating_sub(page.data.len() as u64);
        let Some(cursor) = page.next_cursor else { return Ok(()) };
        query.cursor = Some(cursor);
    }
    eprintln!("stopped at --limit {}; more payments may match", args.limit);
    Ok(())
}

/// Quotes the counterparty's text, so that its control characters do not reach a terminal.
fn describe_payment(payment: &ListedPayment) -> String {
    let party = match payment.direction {
        Direction::Incoming => format!("from {}", payment.payer),
        Direction::Outgoing => format!("to   {}", payment.payee),
    };
    let mut details = match payment.id.as_ref().zip(payment.reference.as_ref()) {
        Some((id, reference)) => format!("id {id:?}, reference {reference:?}"),
        None => "details withheld".to_owned(),
    };
    for (name, text) in payment.details.list_fields().iter().filter(|(_, text)| !text.is_empty()) {
        details += &format!(", {name} {text:?}");
    }
    if let Some(sequence) = payment.sequence {
        details = format!("sequence {sequence}, {details}");
    }
    if let Some(cause) = payment.describe_cause() {
        details += &format!(" ({cause})");
    }
    let (status, amount) = (payment.status.to_string(), format_decimal(payment.amount_minor));
    format!(
        "{:.3} {status:<9} {amount:>15} {} {party:<20} {details}",
        payment.timestamp, payment.currency
    )
}
