//! `kupari pay`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::{
    Currency, FundsPolicy, NewPayment, Payment, PaymentKey, Priority, RefusalReason, Submission,
    Timestamp, WaitingOn,
};
use kupari_client::time::parse_timestamp;
use kupari_client::{EarlierAttempts, MemberClient, NodeClient};

use crate::connection::ConnectionArgs;
use crate::payment_run::{Accepted, RunArgs, execute_run, interpret_replayed};

/// The longest `wait` of one request, so that a payment that starts to wait for an action is noticed.
const POLL_WAIT: Duration = Duration::from_secs(2);
/// How long a node may take to say whether an id is in use, which only labels the result.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Enough for three attempts. Waiting for a rate limit does not count.
const LOOKUP_RETRY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// The registered name of the member to pay.
    #[arg(long, value_name = "NAME", required_unless_present = "file")]
    payee: Option<String>,
    /// The amount, with at most two decimal places, such as 1250.50.
    #[arg(long, value_parser = parse_payment_amount, allow_negative_numbers = true)]
    #[arg(required_unless_present = "file")]
    amount: Option<u64>,
    #[command(flatten)]
    details: PaymentDetails,
    #[command(flatten)]
    options: SubmitOptions,
    #[command(flatten)]
    payment_run: RunArgs,
}

/// The optional fields of a single payment.
#[derive(clap::Args)]
pub struct PaymentDetails {
    /// The idempotency key: the same id never pays twice. The default is a new random id.
    #[arg(long)]
    id: Option<String>,
    /// Text that only the payee receives, up to 140 characters.
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Further text for the payee, up to 140 characters.
    #[arg(long, value_name = "TEXT")]
    memo: Option<String>,
    /// The invoice number for the payee, up to 35 characters.
    #[arg(long, value_name = "TEXT")]
    invoice: Option<String>,
    /// The shipment id for the payee, up to 35 characters.
    #[arg(long, value_name = "TEXT")]
    shipment: Option<String>,
    /// The leg of the shipment for the payee, up to 35 characters.
    #[arg(long, value_name = "TEXT")]
    leg: Option<String>,
    /// The sequence number of the payee's payment that this one returns, wholly or in part.
    #[arg(long, value_name = "SEQUENCE")]
    refund_of: Option<u64>,
}

/// The options of every command that submits payments.
#[derive(clap::Args)]
pub struct SubmitOptions {
    /// Refuse to pay unless this ISO 4217 code, such as EUR, is the network's currency.
    #[arg(long, value_name = "CODE")]
    currency: Option<Currency>,
    /// Whether a payment that is not funded waits for funds or fails permanently.
    #[arg(long, value_name = "POLICY", default_value = "queue", value_parser = ["queue", "refuse"])]
    on_insufficient_funds: String,
    /// Which queued payments get funds first: `high`, `normal` or `low`.
    #[arg(long, default_value = "normal")]
    priority: Priority,
    /// Keep the payment queued until this time, in RFC 3339. Acceptance then counts as success.
    #[arg(long, value_name = "TIME", value_parser = parse_due_time)]
    process_after: Option<Timestamp>,
    /// A string that never leaves the member. Repeat the option for several.
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_metadata_entry)]
    metadata: Vec<(String, String)>,
    /// When a payment that is still queued expires, in RFC 3339. The default is 24 hours after it
    /// is due.
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    expires_at: Option<Timestamp>,
    /// Reserve the funds, and pay only after `kupari release`. The reservation then counts as success.
    #[arg(long)]
    hold: bool,
    /// Pay even if the payee's account is closing or closed. The money then goes to its wallet.
    #[arg(long)]
    allow_closed_payee: bool,
    /// How long to wait for the status `saved`. With 0s, acceptance counts as success.
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Print the result as JSON, with amounts in minor units.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

impl SubmitOptions {
    /// Returns a payment that has only the fields that these options set.
    fn create_template(&self) -> NewPayment {
        let on_insufficient_funds = match self.on_insufficient_funds.as_str() {
            "refuse" => FundsPolicy::Refuse,
            _ => FundsPolicy::Queue,
        };
        NewPayment {
            currency: self.currency,
            on_insufficient_funds,
            priority: self.priority,
            process_after: self.process_after,
            expires_at: self.expires_at,
            hold: self.hold,
            allow_closed_payee: self.allow_closed_payee,
            metadata: self.metadata.iter().cloned().collect(),
            ..NewPayment::default()
        }
    }
}

/// Refuses `0125050`, as a payment file does.
pub fn parse_payment_amount(text: &str) -> Result<u64> {
    let amount = parse_decimal(text)?;
    ensure!(
        !text.starts_with('0') || text.contains('.'),
        "with leading zeros, this may be in cents; write it like 1250.00"
    );
    Ok(amount)
}

fn parse_due_time(text: &str) -> Result<Timestamp> {
    let time = parse_timestamp(text)?;
    kupari_payment_files::check_year(time).map(|()| time)
}

fn parse_metadata_entry(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let Args { payee, amount, details, options, payment_run } = args;
    if let Some((payee, amount)) = payee.zip(amount) {
        return submit_single_payment(payee, amount, details, &options).await;
    }
    let client = options.connection.create_client()?;
    let template = options.create_template();
    execute_run(&payment_run, &client, template, options.wait, options.json).await
}

/// Submits one payment, waits for it and prints it. Fails unless it is saved or scheduled.
pub async fn submit_single_payment(
    payee: String,
    amount_minor: u64,
    details: PaymentDetails,
    options: &SubmitOptions,
) -> Result<()> {
    let client = options.connection.create_client()?;
    let was_in_use = match &details.id {
        Some(id) => is_id_in_use(&client, id).await,
        None => false,
    };
    let id = details.id.unwrap_or_else(|| {
        let id = hex::encode(rand::random::<[u8; 12]>());
        // Printed before the request, so that it is known even if the command is interrupted.
        eprintln!("submitting with --id {id}");
        id
    });
    let [reference, memo, invoice, shipment, leg] =
        [details.reference, details.memo, details.invoice, details.shipment, details.leg]
            .map(Option::unwrap_or_default);
    let request = NewPayment {
        refund_of: details
            .refund_of
            .map(|sequence| PaymentKey { payer: payee.clone(), sequence }.into()),
        id,
        payee,
        amount_minor,
        reference,
        memo,
        invoice,
        shipment,
        leg,
        ..options.create_template()
    };
    let retry_advice =
        format!("repeat the command with --id {:?}, which cannot pay twice", request.id);

    let start = Instant::now();
    let mut first_replayed = None;
    let submission = loop {
        // A node waits for a final status. Only the first answer shows whether the payment waits for
        // its time, an approval or a release instead.
        let max_wait = if first_replayed.is_none() { Duration::ZERO } else { POLL_WAIT };
        let wait = options.wait.saturating_sub(start.elapsed()).min(max_wait);
        let (result, earlier_attempts) =
            client.call_traced(|node| node.submit_payment(&request, wait)).await;
        let is_first_attempt =
            first_replayed.is_none() && earlier_attempts == EarlierAttempts::NotExecuted;
        let Submission { payment, replayed } = match result {
            Err(error)
                if is_first_attempt && !error.is_retryable() && !error.is_outcome_unknown() =>
            {
                bail!(error)
            }
            result => result.with_context(|| format!("the outcome is unknown; {retry_advice}"))?,
        };
        let replayed = *first_replayed.get_or_insert(interpret_replayed(replayed, was_in_use));
        if payment.status.is_final()
            || payment.is_scheduled()
            || payment.is_awaiting_action()
            || start.elapsed() >= options.wait
        {
            break Accepted { payment, replayed };
        }
    };

    print_submission(&submission, options.json)?;
    let status = describe_status(&submission.payment);
    if submission.payment.refusal_reason == Some(RefusalReason::PossibleDuplicate) {
        bail!(
            "the payment is {status}: the member lost records, and may have paid this id already; \
             reconcile with the payee before you use a new id"
        );
    } else if submission.payment.status.is_failed() {
        bail!("the payment is {status}, and will never be paid");
    } else if !submission.payment.status.is_saved()
        && !submission.payment.is_scheduled()
        && submission.payment.waiting_on != Some(WaitingOn::Release)
        && !options.wait.is_zero()
    {
        let hold_advice = match submission.payment.waiting_on {
            Some(WaitingOn::Confirmation) => {
                "a rollback holds it, so run kupari confirm if you know that its id was neither cancelled nor paid; "
            }
            Some(WaitingOn::Recovery) => {
                "the member lost records, and may have paid this id already, so use no other id; "
            }
            Some(WaitingOn::Approval) => "another token must run kupari approve; ",
            _ => "",
        };
        bail!(
            "the payment is still {status}, and may yet be paid; {hold_advice}to keep waiting, {retry_advice}"
        );
    }
    Ok(())
}

/// Returns whether a node says in time that the member has a payment `id`.
async fn is_id_in_use(client: &MemberClient, id: &str) -> bool {
    let get_payment =
        async |node: &NodeClient| node.clone().with_timeout(LOOKUP_TIMEOUT).get_payment(id).await;
    client.with_retry_timeout(LOOKUP_RETRY_TIMEOUT).call(get_payment).await.is_ok()
}

pub(super) fn print_submission(submission: &Accepted, is_json: bool) -> Result<()> {
    if is_json {
        println!("{}", serde_json::to_string(submission)?);
        return Ok(());
    }
    let Accepted { payment, replayed } = submission;
    println!(
        "{}: {} {} from {} to {}, id {:?}{}{}",
        describe_status(payment),
        format_decimal(payment.amount_minor),
        payment.currency,
        payment.payer,
        payment.payee,
        payment.id,
        payment.sequence.map(|sequence| format!(", sequence {sequence}")).unwrap_or_default(),
        if *replayed == Some(true) { " (submitted before)" } else { "" },
    );
    Ok(())
}

fn describe_status(payment: &Payment) -> String {
    match payment.describe_cause() {
        Some(cause) => format!("{} ({cause})", payment.status),
        None => payment.status.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_refuse_a_zero_padded_amount_and_a_two_digit_year() {
        let amounts = ["0125050", "0.50", "01250.50", "1250"].map(parse_payment_amount);
        assert_eq!(amounts.map(Result::ok), [None, Some(50), Some(125_050), Some(125_000)]);
        let times = ["0027-03-01T00:00Z", "2027-03-01T00:00Z", "0001-01-01T00:00Z"];
        assert_eq!(times.map(|text| parse_due_time(text).is_ok()), [false, true, true]);
    }
}
