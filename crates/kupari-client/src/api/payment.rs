//! A member's outgoing payments.

use std::borrow::Cow;
use std::collections::BTreeMap;

use jiff::Timestamp;
use kupari_types::Currency;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{Problem, RemittanceDetails};
use crate::amount::{format_decimal, minor_units, optional_minor_units};
use crate::time::deserialize_timestamp;

/// The response header whose value is `true` if the payment's id had been accepted before.
pub const REPLAYED_HEADER: &str = "idempotent-replayed";

/// The request header that may hold the `id` of a single payment.
pub const IDEMPOTENCY_KEY_HEADER: &str = "Idempotency-Key";

/// A payment to submit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPayment {
    /// The idempotency key: 1 to 200 bytes of UTF-8, other than `.` and `..`. The payee sees it.
    /// Required, unless the request has an `Idempotency-Key` header.
    #[serde(default, deserialize_with = "read_id")]
    #[schema(min_length = 1, max_length = 200, example = "invoice-1001")]
    pub id: String,
    /// The registered name of another member, or `ledger` for a withdrawal.
    #[schema(min_length = 1, example = "member-1")]
    pub payee: String,
    /// Minor units, from 1 to 2^64 - 1.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]{0,19}$", example = "125050")]
    pub amount_minor: u64,
    /// An ISO 4217 code. The request is rejected unless it is absent or the network's currency.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[A-Z]{3}$")]
    pub currency: Option<Currency>,
    /// Text that only the payee receives.
    #[serde(default, deserialize_with = "read_null_as_empty")]
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(nullable, max_length = 140, example = "shipment 77, leg 2")]
    pub reference: String,
    /// Further text, which only the payee receives.
    #[serde(default, deserialize_with = "read_null_as_empty")]
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(nullable, max_length = 140)]
    pub memo: String,
    /// The invoice number, which only the payee receives.
    #[serde(default, deserialize_with = "read_null_as_empty")]
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(nullable, max_length = 35)]
    pub invoice: String,
    /// The shipment id, which only the payee receives.
    #[serde(default, deserialize_with = "read_null_as_empty")]
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(nullable, max_length = 35)]
    pub shipment: String,
    /// The leg of the shipment, which only the payee receives.
    #[serde(default, deserialize_with = "read_null_as_empty")]
    #[serde(skip_serializing_if = "String::is_empty")]
    #[schema(nullable, max_length = 35)]
    pub leg: String,
    /// Strings that never leave the member: up to 16 entries, and 1,024 bytes of keys and values.
    #[serde(default, deserialize_with = "read_null_as_empty")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(nullable)]
    pub metadata: BTreeMap<String, String>,
    /// Which queued payments are offered the available funds first.
    #[serde(default, skip_serializing_if = "Priority::is_normal")]
    pub priority: Priority,
    /// The payment stays queued until this time, and reserves no funds meanwhile.
    #[serde(deserialize_with = "deserialize_timestamp")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub process_after: Option<Timestamp>,
    /// What happens if the payment is not funded when its turn comes.
    #[serde(default, skip_serializing_if = "FundsPolicy::is_queue")]
    pub on_insufficient_funds: FundsPolicy,
    /// When the payment expires if it is still queued. The default is 24 hours after acceptance
    /// or after `process_after`, whichever is later.
    #[serde(deserialize_with = "deserialize_timestamp")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// Reserves the funds, and keeps the payment queued until it is released, cancelled or expires.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hold: bool,
    /// Pays even if the payee's account is closing or closed. The money then goes to the payee's wallet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_closed_payee: bool,
    /// The received payment that this one returns, wholly or in part. Its payer must be `payee`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<Box<super::PaymentKey>>,
}

/// Rejects an empty `id`, so that an empty field means an absent one.
fn read_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let id = Some(String::deserialize(deserializer)?).filter(|id| !id.is_empty());
    id.ok_or_else(|| serde::de::Error::custom("must not be empty"))
}

fn read_null_as_empty<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

/// Funds are offered to `high`, `normal` and then `low` payments, and oldest first within each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum Priority {
    High,
    #[default]
    Normal,
    Low,
}

impl Priority {
    fn is_normal(&self) -> bool {
        *self == Self::Normal
    }
}

/// `queue`: wait for funds while funded payments go ahead. `refuse`: fail permanently.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum FundsPolicy {
    #[default]
    Queue,
    Refuse,
}

impl FundsPolicy {
    fn is_queue(&self) -> bool {
        *self == Self::Queue
    }
}

/// A payment that the member has durably accepted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Payment {
    /// The idempotency key.
    pub id: String,
    /// This member's name.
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
    /// The text for the payee.
    pub reference: String,
    /// The other texts for the payee.
    #[serde(flatten)]
    pub details: RemittanceDetails,
    /// The payment that this one refunds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<Box<super::PaymentKey>>,
    /// The progress of the payment.
    pub status: PaymentStatus,
    /// The position in the payer's chain. Null until the payment is `pending`.
    pub sequence: Option<u64>,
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
    /// When the member accepted the payment, or recovered it from its payee.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub accepted_at: Timestamp,
    /// What only the payer sees.
    #[serde(flatten)]
    pub private: PrivateFields,
}

impl Payment {
    /// Returns whether the payment is queued until its `process_after`.
    pub fn is_scheduled(&self) -> bool {
        self.waiting_on == Some(WaitingOn::ProcessAfter)
    }

    /// Returns whether the payment is queued until somebody approves or releases it.
    pub fn is_awaiting_action(&self) -> bool {
        matches!(self.waiting_on, Some(WaitingOn::Approval | WaitingOn::Release))
    }

    /// Returns, for people, what the payment waits on or why it is refused.
    pub fn describe_cause(&self) -> Option<String> {
        self.private.describe_cause(self.waiting_on, self.refusal_reason)
    }
}

/// The fields of an outgoing payment that never leave the member. Each is absent unless it applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrivateFields {
    /// Present unless it is `normal`.
    #[serde(default, skip_serializing_if = "Priority::is_normal")]
    pub priority: Priority,
    /// As submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub process_after: Option<Timestamp>,
    /// Present only if the payment is `queued`. A default is absent until the member knows the time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// The amount less the available balance. Present only if that is positive, the payment is
    /// `queued` and the token has the `read` permission. Other queued payments may take new funds first.
    #[serde(default, skip_serializing_if = "is_zero", with = "minor_units")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]*$")]
    pub shortfall_minor: u64,
    /// As submitted.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub metadata: BTreeMap<String, String>,
    /// As submitted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hold: bool,
    /// The number of payments in the atomic request that submitted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub atomic_count: Option<u32>,
    /// The sum of that request. An approval or a release applies to all of it.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^[1-9][0-9]*$")]
    pub atomic_total_minor: Option<u64>,
    /// Identifies that request, for a search of its payments.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub atomic_id: Option<String>,
    /// Present and true while it waits on `approval` because a token that submitted, approved or
    /// released it was revoked.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub suspended: bool,
    /// The name of the token that submitted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created_by: Option<String>,
    /// The name of the token that approved it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved_by: Option<String>,
    /// The name of the token that released it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub released_by: Option<String>,
    /// The name of the token that cancelled it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cancelled_by: Option<String>,
}

impl PrivateFields {
    pub(super) fn describe_cause(
        &self,
        waiting_on: Option<WaitingOn>,
        refusal_reason: Option<RefusalReason>,
    ) -> Option<String> {
        Some(match (waiting_on, self.process_after) {
            (None, _) => refusal_reason?.to_string(),
            (Some(WaitingOn::ProcessAfter), Some(time)) => format!("scheduled for {time}"),
            (Some(WaitingOn::Funds), _) if self.shortfall_minor > 0 => {
                format!("waiting on funds, shortfall {}", format_decimal(self.shortfall_minor))
            }
            (Some(waiting_on), _) => format!("waiting on {waiting_on}"),
        })
    }
}

fn is_zero(amount: &u64) -> bool {
    *amount == 0
}

/// Moves one way: `queued`, `pending` (signed), `saved` (final), `settled`. Only a `queued`
/// payment can become `refused`, `cancelled` or `expired`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum PaymentStatus {
    Queued,
    Pending,
    Saved,
    Settled,
    Refused,
    Cancelled,
    Expired,
}

impl PaymentStatus {
    /// Returns whether the payment is certified: `saved` or `settled`.
    pub fn is_saved(self) -> bool {
        matches!(self, Self::Saved | Self::Settled)
    }

    /// Returns whether the payment is saved or failed.
    pub fn is_final(self) -> bool {
        self.is_saved() || self.is_failed()
    }

    /// Returns whether the payment will never be paid.
    pub fn is_failed(self) -> bool {
        matches!(self, Self::Refused | Self::Cancelled | Self::Expired)
    }
}

/// `funds`: the amount exceeds the available balance. `earlier_payment`: the previous batch is not
/// certified yet. `recovery`: the payee has not returned the ids that the member lost. `process_after`:
/// that time has not come. `confirmation`: after a rollback, the member does not know whether the id
/// was cancelled or paid. `quorum`: endorsements. `approval`: another token must approve it.
/// `release`: it is a hold whose funds are reserved. `payee`: the payee is offline, and the other members
/// store no more of its receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum WaitingOn {
    Funds,
    EarlierPayment,
    Recovery,
    ProcessAfter,
    Confirmation,
    Quorum,
    Approval,
    Release,
    Payee,
}

/// Why a payment is `refused`. `total_overflow`: the total paid to the payee would exceed
/// 2^64 - 1. `possible_duplicate`: after a restore, the chain may already hold this payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum RefusalReason {
    InsufficientFunds,
    AccountClosed,
    TotalOverflow,
    PossibleDuplicate,
}

// `Display` prints the JSON name, so that the command line and the API use the same words.
serde_plain::derive_display_from_serialize!(PaymentStatus);
serde_plain::derive_display_from_serialize!(WaitingOn);
serde_plain::derive_display_from_serialize!(RefusalReason);
serde_plain::derive_fromstr_from_deserialize!(Priority);
serde_plain::derive_fromstr_from_deserialize!(WaitingOn);

/// An accepted payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Submission {
    /// The payment.
    #[serde(flatten)]
    pub payment: Payment,
    /// Whether the id had been accepted before.
    pub replayed: bool,
}

/// Payments that are accepted in order. An invalid row does not affect the others.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkRequest<'a> {
    /// At most 10,000 payments.
    #[schema(value_type = Vec<NewPayment>, max_items = 10_000)]
    pub payments: Cow<'a, [NewPayment]>,
}

/// The response to a bulk request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BulkResponse {
    /// One result for each row of the request, in the same order.
    pub data: Vec<BulkResult>,
    /// If the request had this parameter, its value for the next request that relies on the same check.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub check_version: Option<String>,
}

/// The result of one row of a bulk request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum BulkResult {
    /// The row is durably accepted.
    Accepted(Submission),
    /// The row was rejected. It used no id and no sequence number.
    Rejected {
        /// The reason.
        error: Problem,
    },
}
