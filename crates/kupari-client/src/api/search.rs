//! Listing and search of the payments that a member sent or received.

use jiff::Timestamp;
use kupari_types::Currency;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{PaymentStatus, PrivateFields, RefusalReason, RemittanceDetails, WaitingOn};
use crate::amount::minor_units;
use crate::time::deserialize_timestamp;

/// The query of `GET /v1/payments`. A payment must satisfy every filter that is set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentQuery {
    /// The other party's name, or `ledger` for withdrawals.
    #[param(example = "member-1")]
    pub counterparty: Option<String>,
    /// Whether the member is the payee or the payer.
    #[param(inline)]
    pub direction: Option<Direction>,
    /// The current status. `saved` excludes `settled`.
    #[param(inline)]
    pub status: Option<PaymentStatus>,
    /// What a queued payment waits on, such as `approval`.
    #[param(inline)]
    pub waiting_on: Option<WaitingOn>,
    /// The payer's id of the payment, which is its idempotency key.
    pub id: Option<String>,
    /// The whole reference.
    pub reference: Option<String>,
    /// A part of the reference, in any letter case. It has no index, so pages may be short.
    pub reference_contains: Option<String>,
    /// A part of the memo, like `reference_contains`.
    pub memo_contains: Option<String>,
    /// A part of the invoice number, like `reference_contains`.
    pub invoice_contains: Option<String>,
    /// The exact amount in minor units. It has no index, so pages may be short.
    #[param(format = "uint64")]
    pub amount_minor: Option<u64>,
    /// The `atomic_id` of a payment. It has no index, so pages may be short unless `status` is `queued`.
    pub atomic_id: Option<String>,
    /// If true, a failure that no quorum has backed up yet is listed, instead of causing `not_ready`.
    /// The loss of the member's disks can undo such a failure.
    pub allow_unconfirmed: Option<bool>,
    /// The invoice number.
    pub invoice: Option<String>,
    /// The shipment id.
    pub shipment: Option<String>,
    /// The leg.
    pub leg: Option<String>,
    /// How `id`, `reference`, `invoice`, `shipment` and `leg` are compared. The default is `exact`.
    /// With `loose`, `invoice_contains` also ignores spaces and punctuation.
    #[param(inline)]
    pub text_match: Option<TextMatch>,
    /// The earliest `timestamp`, inclusive.
    #[serde(default, deserialize_with = "deserialize_timestamp")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub since: Option<Timestamp>,
    /// The latest `timestamp`, exclusive.
    #[serde(default, deserialize_with = "deserialize_timestamp")]
    #[param(value_type = Option<String>, format = DateTime)]
    pub until: Option<Timestamp>,
    /// The default is `newest`.
    #[param(inline)]
    pub order: Option<Order>,
    /// The `next_cursor` of the previous page of the same query, from any node of the member.
    pub cursor: Option<String>,
    /// The largest number of payments. The default is 100.
    #[param(minimum = 1, maximum = 1_000)]
    pub limit: Option<u32>,
}

/// `incoming`: the member is the payee. `outgoing`: it is the payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum Direction {
    Incoming,
    Outgoing,
}

impl Direction {
    /// Returns the change of the member's balance by a payment of `amount_minor`.
    pub fn apply_sign(self, amount_minor: u128) -> i128 {
        let amount = i128::try_from(amount_minor).unwrap_or(i128::MAX);
        if self == Self::Incoming { amount } else { -amount }
    }
}

/// `exact`: the texts differ at most in Unicode normalization. `loose`: they may also differ in
/// letter case, spaces, punctuation and leading zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum TextMatch {
    #[default]
    Exact,
    Loose,
}

/// Which payments come first. Queued and pending payments count as the newest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum Order {
    #[default]
    Newest,
    Oldest,
}

serde_plain::derive_display_from_serialize!(Direction);
serde_plain::derive_fromstr_from_deserialize!(Direction);
serde_plain::derive_fromstr_from_deserialize!(Order);
serde_plain::derive_fromstr_from_deserialize!(PaymentStatus);
serde_plain::derive_fromstr_from_deserialize!(TextMatch);

/// One page of search results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentPage {
    /// The payments. A page may have fewer than `limit`, or none, and still not be the last.
    pub data: Vec<ListedPayment>,
    /// The `cursor` of the next page. Null on the last page.
    pub next_cursor: Option<String>,
}

/// A payment that the member sent, tried to send or received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListedPayment {
    /// Whether the member is the payee or the payer.
    pub direction: Direction,
    /// The payer's name.
    pub payer: String,
    /// The payee's name, or `ledger` for a withdrawal.
    pub payee: String,
    /// Minor units.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u64,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// The payer's id of the payment. Null if the other party withheld it.
    pub id: Option<String>,
    /// The payer's text. Null if the other party withheld it.
    pub reference: Option<String>,
    /// The payer's other texts.
    #[serde(flatten)]
    pub details: RemittanceDetails,
    /// The payment that this one refunds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<Box<super::PaymentKey>>,
    /// The progress of the payment. An incoming one is `saved` or `settled`.
    pub status: PaymentStatus,
    /// The position in the payer's chain. Null unless the payment is `pending`, `saved` or `settled`.
    pub sequence: Option<u64>,
    /// When the member recorded the payment as saved or failed; until then, when it accepted it.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub timestamp: Timestamp,
    /// Present and true if the member lost this outgoing payment in a rollback, and got it back from
    /// its payee. `timestamp` is then the time of that recovery.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub recovered: bool,
    /// Null unless the payment is `queued` or `pending`.
    pub waiting_on: Option<WaitingOn>,
    /// Present only if the payment is `refused`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal_reason: Option<RefusalReason>,
    /// The number of the statement that has the payment. Only in a `settled` one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statement: Option<u64>,
    /// The `settled_at` of that statement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub settled_at: Option<Timestamp>,
    /// What only the payer sees.
    #[serde(flatten)]
    pub private: PrivateFields,
}

impl ListedPayment {
    /// Returns, for people, what the payment waits on or why it is refused.
    pub fn describe_cause(&self) -> Option<String> {
        self.private.describe_cause(self.waiting_on, self.refusal_reason)
    }
}
