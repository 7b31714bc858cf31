//! Shows the whole atomic request of a payment, before an action that applies to all of it.

use std::io::{IsTerminal, stdin};

use anyhow::{Result, bail, ensure};
use kupari_client::MemberClient;
use kupari_client::NodeError;
use kupari_client::amount::format_decimal;
use kupari_client::api::{ErrorCode, ListedPayment, Order, Payment, PaymentQuery, PaymentStatus};

const PAGE_LIMIT: u32 = 1_000;

/// Returns all payments that `query` selects, oldest first.
pub async fn list_payments(
    client: &MemberClient,
    query: PaymentQuery,
) -> Result<Vec<ListedPayment>, NodeError> {
    let mut query = PaymentQuery { order: Some(Order::Oldest), limit: Some(PAGE_LIMIT), ..query };
    let mut payments = Vec::new();
    loop {
        let page = client.call(|node| node.list_payments(&query)).await?;
        payments.extend(page.data);
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return Ok(payments);
        }
    }
}

pub fn print_row(payment: &ListedPayment) {
    let (amount, id) = (format_decimal(payment.amount_minor), payment.id.as_deref());
    let ListedPayment { currency, payee, .. } = payment;
    eprintln!("{amount} {currency} to {payee}, id {:?}", id.unwrap_or_default());
}

/// Returns the number and the sum of the payments of the atomic request of `payment`, if it has others.
pub fn describe_request(payment: &Payment) -> Option<String> {
    let count = payment.private.atomic_count.filter(|&count| count > 1)?;
    let total = format_decimal(payment.private.atomic_total_minor?);
    Some(format!("{count} payments, total {total} {}", payment.currency))
}

/// Prints the queued payments of the atomic request of `payment`.
pub async fn print_request(client: &MemberClient, payment: &Payment) -> Result<()> {
    let (status, atomic_id) = (Some(PaymentStatus::Queued), payment.private.atomic_id.clone());
    eprintln!("{:?} is part of an atomic request:", payment.id);
    match list_payments(client, PaymentQuery { status, atomic_id, ..PaymentQuery::default() }).await
    {
        Err(error) if error.code() == Some(ErrorCode::InsufficientScope) => {
            eprintln!("(listing its payments requires the read permission)");
        }
        payments => payments?.iter().for_each(print_row),
    }
    Ok(())
}

/// Returns the sum that the user agrees to `action`, if that covers more than the payment `id`.
/// The user agrees with `control_total`, or else on the terminal.
pub async fn confirm_total(
    client: &MemberClient,
    id: &str,
    action: &str,
    control_total: Option<u64>,
) -> Result<Option<u64>> {
    let payment = client.call(|node| node.get_payment(id)).await?;
    let is_atomic = payment.private.atomic_count > Some(1) && !payment.status.is_final();
    let total = payment.private.atomic_total_minor.unwrap_or(payment.amount_minor);
    let summary = describe_request(&payment);
    if is_atomic {
        ensure!(
            summary.is_some(),
            "upgrade the node, which cannot show the atomic request of {id:?}"
        );
        print_request(client, &payment).await?;
    }
    let summary = summary.unwrap_or_else(|| format!("the amount is {}", format_decimal(total)));
    match control_total {
        Some(expected) if expected != total => bail!(
            "{summary}, but --control-total is {}; nothing was {action}d",
            format_decimal(expected)
        ),
        _ if !is_atomic => return Ok(None),
        Some(_) => eprintln!("{summary}"),
        None => {
            ensure!(
                stdin().is_terminal(),
                "{summary}; nothing was {action}d; to {action} all of them, pass their total as --control-total"
            );
            let question =
                format!("{summary}. Payments cannot be reversed. Really {action} all of them?");
            ensure!(
                crate::prompt::ask_confirmation(&question, action)?,
                "not confirmed; nothing was {action}d"
            );
        }
    }
    Ok(Some(total))
}
