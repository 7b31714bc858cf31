//! What the clients of one benchmark run sent and saw.
//!
//! The records are small and flat, because an hour at peak load has 21.6 million payments.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_client::api::PaymentStatus;
use kupari_types::ledger::api::AccountList;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::Workload;

/// The record of one run. Times are from the start of the run.
#[derive(Clone, Debug)]
pub struct History {
    /// What the clients sent.
    pub workload: Arc<Workload>,
    /// What each member's client saw, in member order.
    pub members: Vec<MemberHistory>,
    /// The ledger's accounts before the run.
    pub initial_accounts: AccountList,
    /// The ledger's accounts after the run.
    pub final_accounts: AccountList,
    /// Whether a settlement was requested after the last payment, and had the time to mature.
    pub is_settled: bool,
    /// Whether the ledger produced too few blocks in that time, so that its balances show nothing.
    pub has_ledger_stalled: bool,
}

/// What the client of one member saw.
#[derive(Clone, Debug, Default)]
pub struct MemberHistory {
    /// The statuses of the member's outgoing payments.
    pub observations: Vec<Observation>,
    /// The `payment.received` events, in feed order.
    pub arrivals: Vec<Arrival>,
    /// The `payment.missing_range` events.
    pub missing_ranges: Vec<MissingRange>,
    /// Answers that no correct node gives to the requests of this run.
    pub unexpected_responses: Vec<String>,
    /// `saved_minor` before the run, unless the member did not answer.
    pub initial_balance: Option<u128>,
    /// `saved_minor` after the run, unless the member did not answer.
    pub final_balance: Option<u128>,
    /// The microseconds during which every node was down or paused. An outage that outlasted
    /// the run ends at `u64::MAX`.
    pub outages: Vec<Range<u64>>,
    /// Whether the member was online and connected to a quorum at the end of the run.
    pub is_available: bool,
    /// Whether something other than the devnet's nodes holds the member's key.
    pub is_external: bool,
}

impl MemberHistory {
    /// Reserves the records of a member that sends and receives these numbers of payments. Growing
    /// a large vector would block every client, and show in the finality.
    pub(crate) fn with_capacity([sent_count, received_count]: [usize; 2]) -> Self {
        Self {
            // An acknowledgement and an event per payment, and the final reads.
            observations: Vec::with_capacity(2 * sent_count + sent_count / 8),
            arrivals: Vec::with_capacity(received_count),
            ..Self::default()
        }
    }

    /// Returns whether the member's latest outage has not ended.
    pub fn is_offline(&self) -> bool {
        self.outages.last().is_some_and(|outage| outage.end == u64::MAX)
    }
}

/// The status of a payment at its payer. A payment's status never decreases in this order.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the API defines the statuses")]
pub enum Status {
    /// The payer answered that it does not know the id.
    NotFound,
    Queued,
    Pending,
    Saved,
    Settled,
    Refused,
    Cancelled,
    Expired,
}

impl Status {
    /// Returns whether the payment will never be paid.
    pub fn is_failed(self) -> bool {
        self >= Self::Refused
    }

    /// Returns whether the payment is final.
    pub fn is_saved(self) -> bool {
        matches!(self, Self::Saved | Self::Settled)
    }
}

impl From<PaymentStatus> for Status {
    fn from(status: PaymentStatus) -> Self {
        match status {
            PaymentStatus::Queued => Self::Queued,
            PaymentStatus::Pending => Self::Pending,
            PaymentStatus::Saved => Self::Saved,
            PaymentStatus::Settled => Self::Settled,
            PaymentStatus::Refused => Self::Refused,
            PaymentStatus::Cancelled => Self::Cancelled,
            PaymentStatus::Expired => Self::Expired,
        }
    }
}

/// A status that the payer reported.
#[derive(Clone, Copy, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Observation {
    /// The index of the payment in the workload.
    pub payment: u32,
    /// The reported status.
    pub status: Status,
    /// The reported sequence number, or 0 for none.
    pub sequence: u64,
    /// When the request was sent. It is 0 for an event, which may describe any earlier moment.
    pub requested_ms: u32,
    /// When the response arrived.
    pub answered_ms: u32,
}

/// A `payment.received` event.
#[derive(Clone, Copy, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    /// The payment that the event's id names.
    pub origin: Origin,
    /// The reported payer.
    pub payer: u16,
    /// The reported sequence number.
    pub sequence: u64,
    /// The reported amount.
    pub amount: u64,
    /// The [`hash_reference`] of the reported reference.
    pub reference_hash: u32,
    /// When the client saw the event.
    pub time_us: u64,
}

/// A `payment.missing_range` event: saved payments of which the payee knows only the sum.
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct MissingRange {
    /// The reported payer.
    pub payer: u16,
    /// The sequence numbers that the payments may have.
    pub sequences: RangeInclusive<u64>,
    /// The reported sum.
    pub amount: u64,
}

/// Who sent a received payment, according to its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// The payment at this index of the workload.
    Workload(u32),
    /// An earlier run, or an external member.
    Foreign,
    /// The event has no id, so only its payer and sequence number identify the payment.
    Anonymous,
    /// Nobody sent this id.
    Unknown,
}

/// Returns the checksum that stands for a reference in an [`Arrival`].
pub fn hash_reference(reference: &str) -> u32 {
    crc32fast::hash(reference.as_bytes())
}

impl History {
    /// Writes the history to `path` as JSON Lines.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        let mut write_line = |value: serde_json::Value| writeln!(file, "{value}");
        for (index, payment) in self.workload.payments().iter().enumerate() {
            write_line(json!({
                "type": "payment", "index": index, "offset_us": payment.offset_us,
                "payer": payment.payer, "payee": payment.payee, "amount": payment.amount,
                "reference": self.workload.get_reference(index),
            }))?;
        }
        for (index, member) in self.members.iter().enumerate() {
            for observation in &member.observations {
                write_line(json!({"type": "observation", "member": index, "data": observation}))?;
            }
            for arrival in &member.arrivals {
                write_line(json!({"type": "arrival", "member": index, "data": arrival}))?;
            }
            write_line(json!({
                "type": "member", "member": index, "outages_us": member.outages,
                "is_available": member.is_available,
                "missing_ranges": member.missing_ranges,
                "unexpected_responses": member.unexpected_responses,
                "initial_balance": member.initial_balance.map(|balance| balance.to_string()),
                "final_balance": member.final_balance.map(|balance| balance.to_string()),
            }))?;
        }
        write_line(json!({
            "type": "ledger", "is_settled": self.is_settled,
            "initial_accounts": self.initial_accounts, "final_accounts": self.final_accounts,
        }))?;
        Ok(file.flush()?)
    }
}
