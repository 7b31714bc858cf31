//! The member's check of each row, reduced to what a run needs of it.

use std::rc::Rc;

use anyhow::Result;
use futures_util::{StreamExt, stream};
use kupari_client::MemberClient;
use kupari_client::amount::format_decimal;
use kupari_client::api::{
    Currency, DuplicateCriterion, ErrorCode, ListedPayment, NewPayment, PaymentCheck,
    PaymentStatus, Problem, RefusalReason, Timestamp, WaitingOn,
};
use kupari_node::reports::InvoiceGroups;

use super::Row;
use super::messages::RowMessages;
use super::rollback::is_hold;
use super::submit::compute_chunk_row_count;

const CONCURRENT_CHECK_COUNT: usize = 3;

pub struct RowCheck {
    /// Whether a submission would be rejected. The token's limits do not count: the daily one may admit
    /// the row by the time of its submission, so it must be previewed and checked for duplicates.
    pub has_error: bool,
    /// That error, if the id is unused. The row is then neither previewed nor checked for duplicates, so
    /// the run must not submit it: the cause may have ended by then.
    pub rejection: Option<Rc<Problem>>,
    pub existing: Option<ExistingPayment>,
    pub duplicate: Option<(DuplicateCriterion, Rc<EarlierPayment>)>,
}

/// The payment that has a row's id.
pub struct ExistingPayment {
    pub status: PaymentStatus,
    pub sequence: Option<u64>,
    pub waiting_on: Option<WaitingOn>,
    pub refusal_reason: Option<RefusalReason>,
    pub may_be_paid: bool,
    /// Whether a rollback holds it.
    pub is_held: bool,
    pub invoice_row_count: Option<u32>,
    /// The member's spelling of the id, unless it is the row's.
    pub other_spelling: Option<Box<str>>,
}

/// A payment that a row may repeat.
pub struct EarlierPayment {
    pub row: Row,
    currency: Currency,
    pub status: PaymentStatus,
    pub may_be_paid: bool,
    pub timestamp: Timestamp,
}

/// Returns whether `payment` has moved funds, or still may.
fn may_be_paid(payment: &ListedPayment) -> bool {
    !payment.status.is_failed() || payment.refusal_reason == Some(RefusalReason::PossibleDuplicate)
}

impl From<ListedPayment> for EarlierPayment {
    fn from(payment: ListedPayment) -> Self {
        let may_be_paid = may_be_paid(&payment);
        let ListedPayment { currency, status, timestamp, details, .. } = payment;
        let fields = NewPayment {
            id: payment.id.unwrap_or_default(),
            payee: payment.payee,
            amount_minor: payment.amount_minor,
            reference: payment.reference.unwrap_or_default(),
            memo: details.memo,
            invoice: details.invoice,
            shipment: details.shipment,
            leg: details.leg,
            metadata: payment.private.metadata,
            ..NewPayment::default()
        };
        Self { row: Row::new(0, &fields), currency, status, may_be_paid, timestamp }
    }
}

impl EarlierPayment {
    pub fn describe(&self) -> String {
        let Self { row, currency, status, timestamp, .. } = self;
        let invoice = match row.list_texts() {
            [_, _, "", ..] => String::new(),
            [_, _, invoice, ..] => format!(", invoice {invoice:?}"),
        };
        let (id, payee, amount) = (row.id(), row.payee(), format_decimal(row.amount_minor));
        format!("id {id:?}{invoice}, {amount} {currency} to {payee}, {status}, {timestamp:.0}")
    }
}

impl RowCheck {
    fn new(row: &Row, check: PaymentCheck) -> Self {
        let existing = check.existing.map(|payment| ExistingPayment {
            status: payment.status,
            sequence: payment.sequence,
            waiting_on: payment.waiting_on,
            refusal_reason: payment.refusal_reason,
            may_be_paid: may_be_paid(&payment),
            is_held: is_hold(payment.waiting_on),
            invoice_row_count: InvoiceGroups::parse_row_count(&payment.private.metadata)
                .map(|count| count.try_into().unwrap_or(u32::MAX)),
            other_spelling: payment.id.filter(|id| id != row.id()).map(Into::into),
        });
        let duplicate_of = check.duplicate_of.map(|payment| Rc::new((*payment).into()));
        let error = check.error.filter(|error| error.code != ErrorCode::LimitExceeded);
        Self {
            has_error: error.is_some(),
            rejection: error.filter(|_| existing.is_none()).map(Rc::from),
            existing,
            duplicate: check.duplicate_criterion.zip(duplicate_of),
        }
    }

    /// Returns whether a run would pay the row: it is new, or a rollback holds it.
    pub fn is_payable(&self) -> bool {
        !self.has_error && self.existing.as_ref().is_none_or(|existing| existing.is_held)
    }
}

/// Returns the member's check of each of `rows`, and a warning for each row that the run will not pay.
/// `restore_row` may make a row equal to the payment that has its id, and returns whether it has changed it.
pub async fn check_rows(
    client: &MemberClient,
    rows: &mut [Row],
    restore_row: impl Fn(&mut NewPayment, &PaymentCheck) -> bool,
) -> Result<(Vec<RowCheck>, RowMessages)> {
    let (mut row_checks, mut warnings) = (Vec::with_capacity(rows.len()), RowMessages::default());
    let chunk_row_count = compute_chunk_row_count(&*rows);
    let chunks = rows.chunks_mut(chunk_row_count);
    let results = stream::iter(chunks).map(|chunk| check_chunk(client, chunk, &restore_row));
    let mut results = std::pin::pin!(results.buffered(CONCURRENT_CHECK_COUNT));
    while let Some((chunk, checks)) = results.next().await.transpose()? {
        for (row, check) in chunk.iter().zip(checks) {
            if check.error.is_some() || check.existing.is_some() {
                warnings.insert(row_checks.len(), || describe_unpayable_row(row.line, &check));
            }
            row_checks.push(RowCheck::new(row, check));
        }
    }
    Ok((row_checks, warnings))
}

async fn check_chunk<'a>(
    client: &MemberClient,
    rows: &'a mut [Row],
    restore_row: impl Fn(&mut NewPayment, &PaymentCheck) -> bool,
) -> Result<(&'a [Row], Vec<PaymentCheck>)> {
    let mut payments = Vec::from_iter(rows.iter().map(Row::to_payment));
    let (mut checks, mut has_changed) =
        (client.call(|node| node.check_payments(&payments)).await?, false);
    for ((row, payment), check) in rows.iter_mut().zip(&mut payments).zip(&checks) {
        if restore_row(payment, check) {
            (*row, has_changed) = (Row::new(row.line, payment), true);
        }
    }
    if has_changed {
        checks = client.call(|node| node.check_payments(&payments)).await?;
    }
    Ok((rows, checks))
}

fn describe_unpayable_row(line: u64, check: &PaymentCheck) -> String {
    let earlier = check.existing.as_deref().map(|it| EarlierPayment::from(it.clone()).describe());
    let is_held = check.existing.as_ref().is_some_and(|payment| is_hold(payment.waiting_on));
    match (&check.error, earlier) {
        (None, Some(earlier)) if is_held => {
            format!("line {line} is held since a rollback, and is paid once confirmed: {earlier}")
        }
        (None, earlier) => format!(
            "line {line} was already submitted, and will not be paid again: {}",
            earlier.unwrap_or_default()
        ),
        (Some(problem), None) if problem.code == ErrorCode::LimitExceeded => {
            format!("line {line} is beyond the token's limits: {}", problem.detail)
        }
        (Some(problem), None) => format!("line {line} will not be paid: {}", problem.detail),
        (Some(problem), Some(earlier)) => format!(
            "line {line} will not be paid: {}, already submitted: {earlier}",
            problem.detail
        ),
    }
}
