//! The comparison of payments with the member's earlier ones, before they are submitted.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{ListedPayment, Problem};

/// The response to `POST /v1/payment-checks`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentCheckList {
    /// One result for each row of the request, in the same order.
    pub data: Vec<PaymentCheck>,
    /// An opaque value for the parameter of `POST /v1/payments` with this name.
    #[serde(default)]
    pub check_version: String,
}

/// The parameters of `POST /v1/payment-checks/duplicates`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DuplicateQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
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
    /// If the id is new or a rollback holds it, the latest other payment to this payee that has not failed and
    /// seems to pay the same invoice. One with the same shipment and leg takes precedence, and then one
    /// that is not a row of the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub duplicate_of: Option<Box<ListedPayment>>,
}
