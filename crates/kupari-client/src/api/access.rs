//! The member's tokens, approvals and audit log.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::amount::optional_minor_units;
use crate::time::deserialize_timestamp;

/// `read`: list payments, events, statements and the balance. `pay`: submit, cancel, confirm and release
/// payments. `approve`: approve or cancel them. `withdraw`: as `pay`, for the payee `ledger`. `admin`: everything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum Permission {
    Read,
    Pay,
    Approve,
    Withdraw,
    Admin,
}

serde_plain::derive_display_from_serialize!(Permission);
serde_plain::derive_fromstr_from_deserialize!(Permission);

/// A token's name and rules. They cannot be changed later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// What payments and the audit log record: 1 to 64 letters, digits and `-_.@`, starting with a letter or digit.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$", example = "erp")]
    pub name: String,
    /// At least one.
    #[schema(value_type = Vec<Permission>, min_items = 1)]
    pub permissions: BTreeSet<Permission>,
    /// The largest amount that the token may pay, approve, release or cancel.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub max_payment_minor: Option<u64>,
    /// The largest sum of the payments that it submits within any 24 hours, except failed ones.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub max_daily_minor: Option<u64>,
    /// A larger payment or atomic request waits until another token approves it.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub approval_above_minor: Option<u64>,
    /// The only payees that it may pay. The default is all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payees: Option<Vec<String>>,
    /// When it stops working.
    #[serde(deserialize_with = "deserialize_timestamp")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
}

/// A token that all of the member's nodes accept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// As created.
    pub name: String,
    /// As created.
    #[schema(value_type = Vec<Permission>)]
    pub permissions: BTreeSet<Permission>,
    /// As created.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub max_payment_minor: Option<u64>,
    /// As created.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub max_daily_minor: Option<u64>,
    /// What counts toward `max_daily_minor` now. Present only with that limit.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub used_daily_minor: Option<u64>,
    /// As created.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub approval_above_minor: Option<u64>,
    /// As created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payees: Option<Vec<String>>,
    /// As created.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub expires_at: Option<Timestamp>,
    /// The name of the token that created it.
    pub created_by: String,
    /// When it was created.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub created_at: Timestamp,
    /// The secret. Only the response to its creation has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The response to `GET /v1/tokens`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// By name. Expired tokens are included, and those of configuration files are not.
    pub data: Vec<Token>,
}

/// The payments to approve together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRequest {
    /// At most 10,000 ids, with all or none of those of each atomic request.
    #[schema(max_items = 10_000)]
    pub ids: Vec<String>,
}

/// The query of the approval or the release of one payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActionQuery {
    /// The sum that the caller expects the call to cover. Required if `atomic_count` exceeds 1.
    #[param(format = "uint64")]
    pub atomic_total_minor: Option<u64>,
}

/// The query of `GET /v1/audit`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The largest number of payments, and of other changes, whose entries the page has. The default is 100.
    #[param(minimum = 1, maximum = 1_000)]
    pub limit: Option<u32>,
}

/// One thing that a token did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEntry {
    /// When the member recorded it.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub timestamp: Timestamp,
    /// The token's name. Null if the member itself acted, or the name is unknown.
    pub actor: Option<String>,
    /// Such as `payment.submitted` or `token.revoked`. Later versions may add values.
    pub action: String,
    /// The id of the payment or deposit, or the name of the token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub subject: Option<String>,
    /// The payee that it concerns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<String>,
    /// The amount of the payment or deposit, or the level of the alert.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "optional_minor_units")]
    #[schema(value_type = Option<String>, pattern = "^(0|[1-9][0-9]{0,19})$")]
    pub amount_minor: Option<u64>,
    /// The rules of a created token.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<NewToken>,
}

/// One page of the audit log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditPage {
    /// Newest first within the page. A later page may have newer entries.
    pub data: Vec<AuditEntry>,
    /// The `cursor` of the next page. Null on the last page.
    pub next_cursor: Option<String>,
}
