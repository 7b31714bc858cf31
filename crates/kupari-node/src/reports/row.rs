//! The payments of a history entry, in one form for every kind of entry.

use std::borrow::Cow;
use std::collections::BTreeMap;

use kupari_client::api::{self as json, Direction};
use kupari_protocol::api::{
    Failure, HoldReason, PaymentOptions, PaymentStatus, PaymentView, SparseOptions, WaitingOn,
};
use kupari_protocol::history::{AcceptedPayment, HistoryBody, HistoryEntry};
use kupari_types::{AccountId, Header, Receipt, Remittance};

use super::{Fingerprint, PaymentFields};

/// One payment that the member sent, tried to send or received.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    /// Whether the member is the payee or the payer.
    pub direction: Direction,
    /// The other party.
    pub counterparty: AccountId,
    /// Minor units.
    pub amount: u64,
    /// The id and reference, if known.
    pub remittance: Option<Cow<'a, Remittance>>,
    /// The options of an outgoing payment, if known.
    pub options: Option<SparseOptions>,
    /// The progress of the payment. The history itself never says `Settled`.
    pub status: PaymentStatus,
    /// When the member recorded the status.
    pub time_ms: u64,
    /// When the member accepted an outgoing payment, or else `time_ms`.
    pub accepted_at_ms: u64,
    /// What is known of the metadata if the options are not.
    pub recovered_metadata: BTreeMap<String, String>,
}

impl Row<'_> {
    pub(super) fn into_owned(self) -> Row<'static> {
        Row {
            remittance: self.remittance.map(|remittance| Cow::Owned(remittance.into_owned())),
            ..self
        }
    }

    /// Returns the known metadata.
    pub fn get_metadata(&self) -> &BTreeMap<String, String> {
        self.options.as_ref().map_or(&self.recovered_metadata, |options| &options.metadata)
    }

    /// Returns whether the payment has moved funds, or still may.
    pub fn may_be_paid(&self) -> bool {
        self.status == PaymentStatus::Failed(Failure::PossibleDuplicate)
            || !self.get_public_status().is_failed()
    }

    /// Returns the fingerprints that the payment records, if it is outgoing.
    pub fn list_fingerprints(&self) -> Vec<Fingerprint> {
        let (Some(remittance), Direction::Outgoing) = (&self.remittance, self.direction) else {
            return Vec::new();
        };
        let (id, texts) = (&remittance.id, remittance.list_texts());
        let (payee, refunded_sequence) = (self.counterparty, remittance.get_refunded_sequence());
        let fields = PaymentFields { payee, amount: self.amount, id, texts, refunded_sequence };
        fields.list_fingerprints(self.get_metadata(), self.get_public_status(), self.may_be_paid())
    }

    /// Returns the status as the API names it.
    pub fn get_public_status(&self) -> json::PaymentStatus {
        match self.status {
            PaymentStatus::Queued { .. } => json::PaymentStatus::Queued,
            PaymentStatus::Pending { .. } => json::PaymentStatus::Pending,
            PaymentStatus::Saved { .. } => json::PaymentStatus::Saved,
            PaymentStatus::Settled { .. } => json::PaymentStatus::Settled,
            PaymentStatus::Failed(Failure::Cancelled) => json::PaymentStatus::Cancelled,
            PaymentStatus::Failed(Failure::Expired) => json::PaymentStatus::Expired,
            PaymentStatus::Failed(_) => json::PaymentStatus::Refused,
        }
    }
}

impl From<PaymentView> for Row<'static> {
    fn from(view: PaymentView) -> Self {
        Self {
            direction: Direction::Outgoing,
            counterparty: view.payee,
            amount: view.amount,
            remittance: Some(Cow::Owned(view.remittance)),
            options: Some(view.options),
            status: view.status,
            time_ms: view.accepted_at_ms,
            accepted_at_ms: view.accepted_at_ms,
            recovered_metadata: BTreeMap::new(),
        }
    }
}

/// The counterparty becomes the payee, whatever the direction.
impl From<Row<'_>> for PaymentView {
    fn from(row: Row<'_>) -> Self {
        Self {
            remittance: row.remittance.map(Cow::into_owned).unwrap_or_default(),
            payee: row.counterparty,
            amount: row.amount,
            options: row.options.unwrap_or_else(|| {
                PaymentOptions { metadata: row.recovered_metadata, ..Default::default() }.into()
            }),
            accepted_at_ms: row.time_ms,
            status: row.status,
        }
    }
}

/// Returns what a payment with `status` waits on, as the API names it.
pub fn convert_waiting_on(status: PaymentStatus) -> Option<json::WaitingOn> {
    let PaymentStatus::Queued { waiting_on, .. } = status else {
        return matches!(status, PaymentStatus::Pending { .. }).then_some(json::WaitingOn::Quorum);
    };
    Some(match waiting_on {
        WaitingOn::Funds => json::WaitingOn::Funds,
        WaitingOn::EarlierPayment => json::WaitingOn::EarlierPayment,
        WaitingOn::ProcessAfter => json::WaitingOn::ProcessAfter,
        WaitingOn::Hold(HoldReason::Recovery) => json::WaitingOn::Recovery,
        WaitingOn::Hold(HoldReason::Confirmation) => json::WaitingOn::Confirmation,
        WaitingOn::Hold(HoldReason::Approval) => json::WaitingOn::Approval,
        WaitingOn::Hold(HoldReason::Release) => json::WaitingOn::Release,
        WaitingOn::Hold(HoldReason::Payee) => json::WaitingOn::Payee,
    })
}

/// Returns whether `entry` adds details to a part of the feed that an earlier entry reported.
pub(super) fn is_late(entry: &HistoryEntry) -> bool {
    matches!(entry.body, HistoryBody::ReceivedLate(_) | HistoryBody::DetailsReceived(_))
}

/// Returns the payments of `entry` in the order of the feed, each saved one with its batch's header.
pub(super) fn list_rows<'a>(entry: &'a HistoryEntry) -> Vec<(Option<&'a Header>, Row<'a>)> {
    let time_ms = entry.time_ms;
    let convert_payment = |payment: &'a AcceptedPayment, status| Row {
        direction: Direction::Outgoing,
        counterparty: payment.request.payee,
        amount: payment.request.amount,
        remittance: Some(Cow::Borrowed(&payment.request.remittance)),
        options: Some(payment.request.options.clone()),
        status,
        time_ms,
        accepted_at_ms: payment.accepted_at_ms,
        recovered_metadata: BTreeMap::new(),
    };
    let convert_receipt = |receipt: &'a Receipt, direction, counterparty| {
        receipt.iter_transfers().map(move |transfer| {
            let row = Row {
                direction,
                counterparty,
                amount: transfer.amount,
                remittance: transfer.remittance.map(Cow::Borrowed),
                options: None,
                status: PaymentStatus::Saved { sequence: transfer.sequence },
                time_ms,
                accepted_at_ms: entry.get_recovered_acceptance_ms(transfer.sequence),
                recovered_metadata: entry.get_recovered_metadata(transfer.sequence),
            };
            (Some(&receipt.certified.header), row)
        })
    };
    match &entry.body {
        HistoryBody::Sent(batch) => {
            let header = &batch.certified.header;
            let payments = batch.payments.iter().zip(batch.get_sequences().start..);
            payments
                .map(|(payment, sequence)| {
                    (Some(header), convert_payment(payment, PaymentStatus::Saved { sequence }))
                })
                .collect()
        }
        HistoryBody::Failed(payment, failure) => {
            vec![(None, convert_payment(payment, PaymentStatus::Failed(*failure)))]
        }
        HistoryBody::Recovered(receipt) | HistoryBody::RecoveredWithFields(receipt, _) => {
            convert_receipt(receipt, Direction::Outgoing, receipt.payee).collect()
        }
        _ => (entry.get_receipts().iter())
            .flat_map(|receipt| convert_receipt(receipt, Direction::Incoming, receipt.payer()))
            .collect(),
    }
}
