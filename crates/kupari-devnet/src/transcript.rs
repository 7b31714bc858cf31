//! Everything that the clients of a fault test sent and got.
//!
//! The JSON types here follow the manual, and share no code with the node or its client library.
//! Times are milliseconds from the start of the test.

use std::fmt::Display;
use std::str::FromStr;

use kupari_types::ledger::api::AccountList;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::NodeId;
use crate::history::Status;

/// More than any member of a test owns.
const UNFUNDED_AMOUNT: u64 = 1 << 60;

/// The record of one fault test.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Transcript {
    pub(crate) payments: Vec<PaymentTerms>,
    pub(crate) calls: Vec<Call>,
    pub(crate) members: Vec<MemberTranscript>,
    /// The ledger's accounts before, during and after the test.
    pub(crate) ledger_reads: Vec<AccountList>,
    /// When each fault began, and what it was.
    pub(crate) faults: Vec<(u32, String)>,
    /// What did not work again in time after a fault had ended.
    pub(crate) recovery_failures: Vec<String>,
}

/// One id, and the two different payments that clients may send under it.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct PaymentTerms {
    pub index: u32,
    pub payer: u16,
    /// The payee of each variant.
    pub payees: [u16; 2],
    pub is_funded: bool,
    pub refuses_if_unfunded: bool,
    pub process_after_ms: Option<u32>,
    pub expires_at_ms: Option<u32>,
}

impl PaymentTerms {
    pub fn format_id(&self) -> String {
        format!("payment-{}", self.index)
    }

    /// The amount identifies the payment and its variant, even where its id was lost.
    pub fn get_amount(&self, variant: usize) -> u64 {
        let base = if self.is_funded { 0 } else { UNFUNDED_AMOUNT };
        base + 2 * u64::from(self.index) + 2 + variant as u64
    }

    /// Returns the index and the variant of the payment that has `amount`.
    pub fn identify_amount(amount: u64) -> (usize, usize) {
        (((amount % UNFUNDED_AMOUNT / 2) as usize).wrapping_sub(1), (amount % 2) as usize)
    }
}

/// When and where a request was made.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Exchange {
    pub node: NodeId,
    pub requested_ms: u32,
    /// When the answer arrived, or the client gave up.
    pub answered_ms: u32,
}

/// One request about one payment.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct Call {
    pub payment: u32,
    pub exchange: Exchange,
    pub operation: Operation,
    pub answer: Answer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Operation {
    Submit { variant: usize },
    Cancel,
    Confirm,
    Lookup,
    Search,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Answer {
    Payment(Box<Item>),
    NotFound,
    IdConflict,
    NotCancellable,
    /// A timeout or a retryable error. The request may take effect at any later time.
    Unknown,
}

/// A payment, the data of an event, a search result, a statement entry or a receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Item {
    pub id: Option<String>,
    pub payer: Option<String>,
    pub payee: Option<String>,
    pub counterparty: Option<String>,
    pub direction: Option<String>,
    #[serde(deserialize_with = "parse_string")]
    pub amount_minor: u64,
    #[serde(deserialize_with = "parse_string")]
    pub total_minor: u128,
    pub reference: Option<String>,
    pub status: Option<Status>,
    pub sequence: Option<u64>,
    pub first_sequence: Option<u64>,
    pub last_sequence: Option<u64>,
    pub waiting_on: Option<String>,
    pub refusal_reason: Option<String>,
    pub replayed: Option<bool>,
    #[serde(deserialize_with = "parse_string")]
    pub balance_minor: i128,
}

impl Item {
    /// Returns whether the member says that a rollback keeps it from knowing this id's fate.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.waiting_on.as_deref(), Some("recovery" | "confirmation"))
            || self.refusal_reason.as_deref() == Some("possible_duplicate")
    }

    pub fn is_incoming(&self) -> bool {
        self.direction.as_deref() == Some("incoming")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Event {
    pub id: String,
    pub cursor: String,
    #[serde(rename = "type")]
    pub kind: String,
    pub data: Item,
}

impl Event {
    pub fn get_balance_change(&self) -> i128 {
        let amount = i128::from(self.data.amount_minor);
        match self.kind.as_str() {
            "payment.received" | "payment.missing_range" | "account.deposited" => amount,
            "payment.saved" | "payment.unrecovered_range" | "account.released" => -amount,
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Balance {
    #[serde(deserialize_with = "parse_string")]
    pub saved_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub available_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub pending_out_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub unreported_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub settled_minor: i128,
    pub cursor: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Statement {
    pub summary: StatementSummary,
    pub entries: Vec<Item>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StatementSummary {
    pub number: u64,
    #[serde(deserialize_with = "parse_string")]
    pub opening_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub received_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub sent_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub deposited_minor: i128,
    #[serde(deserialize_with = "parse_string")]
    pub closing_minor: i128,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct MemberTranscript {
    pub name: String,
    /// Whether this is a light account, which has no statements.
    pub is_light: bool,
    pub rollbacks: Vec<Rollback>,
    /// The sum of the deposits that succeeded.
    pub deposited: u128,
    pub feed_passes: Vec<FeedPass>,
    pub balance_reads: Vec<BalanceRead>,
    /// What each node served once everything had settled.
    pub final_views: Vec<FinalView>,
    pub unexpected_responses: Vec<String>,
}

/// All disks of a member were replaced with a backup, or erased.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Rollback {
    /// The member keeps what it had answered by then.
    pub copied_ms: u32,
    /// When its nodes had all stopped.
    pub stopped_ms: u32,
}

/// One client's reading of the feed from its beginning, on changing nodes.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct FeedPass {
    pub events: Vec<(Exchange, Event)>,
    /// Each empty page, and the number of events before it.
    pub empty_pages: Vec<(Exchange, usize)>,
    /// The request whose cursor got 410, which ended the pass.
    pub lost_cursor: Option<Exchange>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct BalanceRead {
    pub exchange: Exchange,
    pub balance: Balance,
    /// Where the balance's cursor led at the end of the test.
    pub successor: Option<Successor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Successor {
    Event { cursor: String },
    EndOfFeed,
    UnknownCursor,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct FinalView {
    pub balance: Balance,
    pub events: Vec<Event>,
    pub listing: Vec<Item>,
    /// Oldest first.
    pub statements: Vec<Statement>,
    /// For some events, the receipt and whether it verified offline.
    pub receipts: Vec<(Item, Item, bool)>,
}

impl Transcript {
    /// Stores `terms` under the next index, and returns them with that index.
    pub(crate) fn add_payment(&mut self, terms: PaymentTerms) -> PaymentTerms {
        *self.payments.push_mut(PaymentTerms { index: self.payments.len() as u32, ..terms })
    }

    pub(crate) fn find_member(&self, name: Option<&String>) -> Option<u16> {
        self.members.iter().position(|member| Some(&member.name) == name).map(|index| index as u16)
    }

    /// Returns the payment that `item` reports, and its variant.
    pub(crate) fn identify_item(&self, item: &Item) -> Option<(&PaymentTerms, usize)> {
        let (index, variant) = PaymentTerms::identify_amount(item.amount_minor);
        Some((self.payments.get(index)?, variant))
    }
}

impl MemberTranscript {
    /// Returns the rollback that may have undone the answer of `exchange`.
    pub fn find_undoing_rollback(&self, exchange: &Exchange) -> Option<&Rollback> {
        self.rollbacks.iter().find(|rollback| {
            rollback.copied_ms <= exchange.answered_ms
                && exchange.requested_ms <= rollback.stopped_ms
        })
    }

    pub fn has_rollback_between(&self, start_ms: u32, end_ms: u32) -> bool {
        self.rollbacks.iter().any(|rollback| (start_ms..=end_ms).contains(&rollback.stopped_ms))
    }

    /// Returns the feed that was read last.
    pub fn get_final_events(&self) -> &[Event] {
        self.final_views.last().map_or(&[], |view| &view.events)
    }
}

fn parse_string<'de, D: Deserializer<'de>, T: FromStr<Err: Display>>(
    deserializer: D,
) -> Result<T, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
}
