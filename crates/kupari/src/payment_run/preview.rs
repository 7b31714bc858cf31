//! What a run would pay, given the member's earlier payments.

use std::collections::BTreeSet;
use std::fmt;

use jiff::tz::TimeZone;
use kupari_client::amount::{format_decimal, minor_units};
use kupari_client::api::{Currency, ListedPayment, NewPayment, PaymentCheck, Timestamp};
use kupari_node::reports::{INVOICE_LIST_KEY, list_invoices};
use kupari_payment_files::REQUESTED_TIME_KEY;
use kupari_types::Remittance;
use serde::Serialize;

use super::Row;
use super::checks::RowCheck;

/// From this UTC offset on, the start of a day is also that of its neighbour in another zone.
const MAX_ZONE_OFFSET_S: i64 = 11 * 60 * 60;

/// Version 0.1.0 gave each row of a pain.001 file the priority and the time of `template`, whatever
/// the file said, and version 7 did not schedule a CSV row for its payment date.
/// Restores those options in the rows that they submitted, so that they repeat without a
/// conflict. A row whose date is later than the earlier payment is another payment, and keeps it.
/// Also removes [`REQUESTED_TIME_KEY`] and [`INVOICE_LIST_KEY`] from the rows that an earlier version
/// submitted without them, and keeps the time of a date that was submitted in another `zone`. Returns whether `payment` has changed.
pub fn restore_submitted_options(
    payment: &mut NewPayment,
    check: &PaymentCheck,
    template: &NewPayment,
    is_xml: bool,
    zone: &TimeZone,
) -> bool {
    let mut has_changed = false;
    let Some(existing @ ListedPayment { private, timestamp, .. }) = check.existing.as_deref()
    else {
        return false;
    };
    has_changed |= is_xml && check.error.is_some() && restore_remittance(payment, existing);
    if let Some((own, submitted)) = payment.process_after.zip(private.process_after)
        && own != submitted
        && is_same_day_in_another_zone(own, submitted, zone)
    {
        (payment.process_after, has_changed) = (Some(submitted), true);
    }
    let options =
        (if is_xml { template.priority } else { payment.priority }, template.process_after);
    if (private.priority, private.process_after) == options
        && payment.process_after <= private.process_after.max(Some(*timestamp))
    {
        has_changed |= (payment.priority, payment.process_after) != options;
        (payment.priority, payment.process_after) = options;
    }
    let requested_time =
        payment.metadata.get(REQUESTED_TIME_KEY).and_then(|text| text.parse().ok());
    let is_later_payment = requested_time > private.process_after.max(Some(*timestamp));
    for key in [REQUESTED_TIME_KEY, INVOICE_LIST_KEY] {
        if !private.metadata.contains_key(key) && !is_later_payment {
            has_changed |= payment.metadata.remove(key).is_some();
        }
    }
    has_changed
}

/// Returns whether `own` is the start of a day in `zone`, and `other` is that of the same day in some zone.
fn is_same_day_in_another_zone(own: Timestamp, other: Timestamp, zone: &TimeZone) -> bool {
    let time = zone.to_datetime(own);
    let offset_s = time.duration_since(TimeZone::UTC.to_datetime(other)).as_secs();
    time == time.start_of_day() && offset_s % (15 * 60) == 0 && offset_s.abs() < MAX_ZONE_OFFSET_S
}

/// Version 7 divided a pain.001 transaction's texts differently between the reference and the memo, and
/// listed fewer of its identifiers. Restores those of `existing`, and returns whether `payment` has changed.
fn restore_remittance(payment: &mut NewPayment, existing: &ListedPayment) -> bool {
    fn sort_words(texts: [&str; 2]) -> Vec<&str> {
        let mut words = Vec::from_iter(texts.into_iter().flat_map(str::split_whitespace));
        words.sort_unstable();
        words
    }
    let original = payment.clone();
    let (reference, memo) =
        (existing.reference.as_deref().unwrap_or_default(), &existing.details.memo);
    if sort_words([reference, memo]) == sort_words([&payment.reference, &payment.memo]) {
        (payment.reference, payment.memo) = (reference.to_owned(), memo.clone());
    }
    let [submitted, listed] = [&existing.private.metadata, &payment.metadata]
        .map(|metadata| BTreeSet::from_iter(list_invoices(&Remittance::default(), metadata)));
    if let Some(list) = existing.private.metadata.get(INVOICE_LIST_KEY)
        && submitted.is_subset(&listed)
    {
        payment.metadata.insert(INVOICE_LIST_KEY.to_owned(), list.clone());
    }
    *payment != original
}

/// The figures that the user confirms.
#[derive(Serialize)]
pub struct Preview {
    payer: String,
    currency: Currency,
    payment_count: usize,
    #[serde(with = "minor_units")]
    pub total_minor: u128,
    /// The rows that the run would pay: the new ones, and those that a rollback holds.
    new_count: usize,
    #[serde(with = "minor_units")]
    pub new_minor: u128,
    /// The rows with unused ids that the member would reject.
    #[serde(skip)]
    rejected_count: usize,
    /// The valid new rows that an atomic run cannot pay because of the others.
    #[serde(skip)]
    prevented_count: usize,
    /// The new rows that are due later.
    scheduled_count: usize,
    /// The new rows that seem to pay an invoice again.
    duplicate_count: usize,
    /// The new rows with a text such as `On hold`.
    #[serde(skip_serializing_if = "is_zero")]
    blocked_count: usize,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl Preview {
    pub fn new(
        payer: String,
        currency: Currency,
        rows: &[Row],
        checks: &[RowCheck],
        duplicate_count: usize,
        blocked_count: usize,
    ) -> Self {
        let new_rows =
            || rows.iter().zip(checks).filter_map(|(row, check)| check.is_payable().then_some(row));
        let get_amount = |row: &Row| u128::from(row.amount_minor);
        let now = Some(Timestamp::now());
        Self {
            payer,
            currency,
            payment_count: rows.len(),
            total_minor: rows.iter().map(get_amount).sum(),
            new_count: new_rows().count(),
            new_minor: new_rows().map(get_amount).sum(),
            rejected_count: checks
                .iter()
                .filter(|it| it.has_error && it.existing.is_none())
                .count(),
            prevented_count: 0,
            scheduled_count: new_rows().filter(|row| row.process_after > now).count(),
            duplicate_count,
            blocked_count,
        }
    }

    /// Adapts the figures to an atomic run, which pays all of its rows or none.
    pub fn require_all_rows(&mut self) {
        if self.new_count < self.payment_count {
            self.prevented_count = std::mem::take(&mut self.new_count);
            (self.new_minor, self.scheduled_count) = (0, 0);
        }
    }
}

impl fmt::Display for Preview {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { payer, currency, payment_count, new_count, .. } = self;
        let [total, new_total] = [self.total_minor, self.new_minor].map(format_decimal);
        write!(formatter, "{payment_count} payments from {payer}, total {total} {currency}")?;
        let used_count = payment_count - new_count - self.rejected_count - self.prevented_count;
        if self.rejected_count > 0 {
            write!(formatter, "; {} will be rejected", self.rejected_count)?;
        }
        if used_count == *payment_count {
            write!(formatter, "; every id was submitted before")?;
        } else if used_count > 0 {
            write!(formatter, "; {used_count} ids were submitted before")?;
        }
        if self.prevented_count > 0 {
            write!(formatter, "; the run is atomic")?;
        }
        if *new_count == 0 {
            write!(formatter, ", so nothing new will be paid")?;
        } else if new_count < payment_count {
            write!(
                formatter,
                ", so only {new_count} new will be paid, total {new_total} {currency}"
            )?;
        }
        if self.scheduled_count > 0 {
            write!(formatter, " ({} scheduled for later)", self.scheduled_count)?;
        }
        if self.duplicate_count > 0 {
            write!(formatter, "; {} may pay an invoice twice", self.duplicate_count)?;
        }
        if self.blocked_count > 0 {
            write!(
                formatter,
                "; {} have a text that may forbid their payment",
                self.blocked_count
            )?;
        }
        Ok(())
    }
}
