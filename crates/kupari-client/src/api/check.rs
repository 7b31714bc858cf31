//! The comparison of payments with the member's earlier ones, before they are submitted.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{ListedPayment, Problem};

/// The response to `POST /v1/payment-checks`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentCheckList {
    /// One result for each row of the request, in the same order.
    pub data: Vec<PaymentCheck>,
    /// An opaque value for the parameter of a submission with this name.
    #[serde(default)]
    pub check_version: String,
}

/// Why a payment seems to repeat another to the same payee, the most conclusive first. All but
/// `invoice` need an equal amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DuplicateCriterion {
    /// Both have the same invoice.
    Invoice,
    /// The invoice number has another prefix, or is in another field.
    Number,
    /// Both have the same reference, and no invoice, shipment or leg distinguishes them. Or both
    /// refund the same payment.
    Reference,
    /// Both pay the same shipment or leg.
    Shipment,
    /// The new id is the other's id, invoice or reference, but for case, punctuation and leading zeros.
    Id,
    /// The other is recent, and its id may have been rewritten: nothing else identifies them, or their
    /// ids are numbers or dates in two formats.
    Content,
    /// As `content`, but the other payment was cancelled.
    Cancelled,
}

impl DuplicateCriterion {
    /// Every criterion, in order.
    pub const ALL: [Self; 7] = [
        Self::Invoice,
        Self::Number,
        Self::Reference,
        Self::Shipment,
        Self::Id,
        Self::Content,
        Self::Cancelled,
    ];
    /// The criteria of `duplicate_of`, which is never a cancelled payment.
    pub const DEFAULT: &[Self] = Self::ALL.split_at(Self::ALL.len() - 1).0;
}

/// The parameters of `POST /v1/payment-checks/duplicates`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DuplicateQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// Lists only the matches by this criterion. The default is all but `cancelled`.
    #[param(inline)]
    pub criterion: Option<DuplicateCriterion>,
}

/// What a submission of one payment would meet. It has no field if the payment is valid and new.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentCheck {
    /// Why a submission would be rejected.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error: Option<Box<Problem>>,
    /// The payment that has this id. A submission would create no other. If the id was cancelled
    /// or failed without a payment on record, it is the failed payment that a submission returns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub existing: Option<Box<ListedPayment>>,
    /// If the id is new or a rollback holds it, another payment to this payee that has not failed and
    /// that this one seems to repeat. One that is not a row of the request takes precedence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub duplicate_of: Option<Box<ListedPayment>>,
    /// Without `duplicate_of`, the index of a preceding new row of the request that this one seems to repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub duplicate_of_row: Option<usize>,
    /// Why the payment seems to repeat `duplicate_of` or `duplicate_of_row`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub duplicate_criterion: Option<DuplicateCriterion>,
}
