//! Deposits from the member's wallet.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::amount::minor_units;

/// A deposit to make.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewDeposit {
    /// The idempotency key: 1 to 200 printable ASCII characters. It is the `--id` of `kupari deposit`.
    #[schema(pattern = "^[ -~]{1,200}$", example = "top-up-2027-01")]
    pub id: String,
    /// Minor units, from 1 to 2^64 - 1.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]{0,19}$", example = "125050")]
    pub amount_minor: u64,
}

/// A deposit that the ledger has received.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deposit {
    /// As submitted.
    pub id: String,
    /// As submitted.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]*$")]
    pub amount_minor: u64,
    /// A ledger block that shows its effect. While it is null, the ledger may still reject or lose
    /// the deposit, so repeat the request.
    pub ledger_height: Option<u64>,
}
