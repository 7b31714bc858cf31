//! Statements: one for each settlement on the ledger.

use std::borrow::Cow;

use jiff::Timestamp;
use jiff::civil::Date;
use kupari_types::Currency;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Direction;
use crate::amount::{format_decimal, minor_units};

/// The query of `GET /v1/statements`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The largest number of statements. The default is 100.
    #[param(minimum = 1, maximum = 100)]
    pub limit: Option<u32>,
}

/// The query of `GET /v1/daily-statements`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DailyStatementQuery {
    /// The latest day to list: any date, or the `next_cursor` of the previous page.
    #[param(value_type = Option<String>, format = Date)]
    pub cursor: Option<Date>,
    /// The largest number of days. The default and the maximum is 31.
    #[param(minimum = 1, maximum = 31)]
    pub limit: Option<u32>,
}

/// The days that have a statement, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DailyStatementPage {
    /// The days.
    pub data: Vec<DailyStatement>,
    /// The `cursor` of the next page. Null on the last page.
    #[schema(value_type = Option<String>, format = Date)]
    pub next_cursor: Option<Date>,
}

/// The roll-up of the statements `first_number` to `number`, which were settled on one UTC day. It
/// has the opening of the first, the sums of all, and the closing and the block of the last.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DailyStatement {
    /// The day.
    #[schema(value_type = String, format = Date)]
    pub date: Date,
    /// Whether the ledger has a block after the day's end, so that the figures can no longer change.
    pub complete: bool,
    /// The number of the day's first statement.
    pub first_number: u64,
    /// The figures.
    #[serde(flatten)]
    pub summary: StatementSummary,
}

/// The query of `GET /v1/period-statement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PeriodQuery {
    /// The first day.
    #[param(value_type = String, format = Date)]
    pub from: Date,
    /// The last day, which is included.
    #[param(value_type = String, format = Date)]
    pub to: Date,
    /// The IANA time zone of those days. The default is `UTC`.
    #[param(example = "Europe/Helsinki", nullable = false)]
    pub time_zone: Option<String>,
    /// The default is `json`.
    #[param(inline)]
    pub format: Option<StatementFormat>,
}

/// The roll-up of the statements `first_number` to `number`, which were settled in a period. If there
/// are none, `number` is the last earlier one, and all sums are 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeriodStatement {
    /// The first day.
    #[schema(value_type = String, format = Date)]
    pub from: Date,
    /// The last day.
    #[schema(value_type = String, format = Date)]
    pub to: Date,
    /// The time zone of those days.
    pub time_zone: String,
    /// Whether the ledger has a block after the period's end, so that the figures can no longer change.
    pub complete: bool,
    /// The number of the period's first statement.
    pub first_number: u64,
    /// The figures.
    #[serde(flatten)]
    pub summary: StatementSummary,
}

/// The query of `GET /v1/statements/{number}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// The default is `json`.
    #[param(inline)]
    pub format: Option<StatementFormat>,
}

/// `camt053` is ISO 20022 camt.053.001.08.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum StatementFormat {
    #[default]
    Json,
    Csv,
    Camt053,
}

impl StatementFormat {
    /// Returns the media type and the file name extension.
    pub fn get_file_type(self) -> (&'static str, &'static str) {
        match self {
            Self::Json => ("application/json", "json"),
            Self::Csv => ("text/csv; charset=utf-8", "csv"),
            Self::Camt053 => ("application/xml", "xml"),
        }
    }
}

serde_plain::derive_fromstr_from_deserialize!(StatementFormat);

/// Consecutive statements, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    /// The statements, without their entries.
    pub data: Vec<StatementSummary>,
    /// The `cursor` of the next page. Null on the last page.
    pub next_cursor: Option<String>,
}

/// The figures of one statement, in minor units:
/// opening + received - sent + deposited - withdrawn - released = closing, and
/// opening bond - slashed - returned = bond.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementSummary {
    /// The number of the settlement: from 1, and the same for every member.
    pub number: u64,
    /// This member's name.
    pub member: String,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// The `settled_at` of the previous statement. Null in the first.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub opened_at: Option<Timestamp>,
    /// The time of the block at `ledger_height`.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub settled_at: Timestamp,
    /// The ledger block in which the checkpoint matured.
    pub ledger_height: u64,
    /// The digest of that block, in hexadecimal.
    pub block_digest: String,
    /// The ledger block that accepted the checkpoint.
    pub checkpoint_height: u64,
    /// The previous closing balance, or the opening deposit.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub opening_minor: u128,
    /// Payments from other members.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub received_minor: u128,
    /// Payments to other members.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub sent_minor: u128,
    /// Deposits on the ledger.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub deposited_minor: u128,
    /// Payments to `ledger`.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub withdrawn_minor: u128,
    /// What the ledger paid out because the account is closed.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub released_minor: u128,
    /// The member's `settled_minor` on the ledger after the block at `ledger_height`.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub closing_minor: u128,
    /// The previous `bond_minor`, or the opening bond.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub opening_bond_minor: u128,
    /// The bond after that block. It is not part of the balance.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub bond_minor: u128,
    /// The part of the bond that was slashed in this period.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub slashed_minor: u128,
    /// The bond that returned to the wallet in this period.
    #[serde(default, with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub returned_bond_minor: u128,
    /// Rewards for fraud proofs in this period. They are locked like the bond, not added to the balance.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub rewarded_minor: u128,
}

impl StatementSummary {
    /// Returns, for people, how the bond adds up and what the member was rewarded.
    pub fn describe_bond(&self) -> String {
        let amounts =
            [self.opening_bond_minor, self.slashed_minor, self.bond_minor, self.rewarded_minor];
        let [opening, slashed, closing, rewarded] = amounts.map(format_decimal);
        let returned = match self.returned_bond_minor {
            0 => String::new(),
            amount => format!(" - returned {}", format_decimal(amount)),
        };
        format!("bond {opening} - slashed {slashed}{returned} = {closing}; rewards {rewarded}")
    }
}

/// A statement in the `json` format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Statement {
    /// The figures. Those of a day or a period also have the other fields of `DailyStatement` or `PeriodStatement`.
    pub summary: StatementSummary,
    /// Every change from the opening balance to the closing balance.
    pub entries: Vec<StatementEntry<'static>>,
    /// The length of `entries`.
    pub entry_count: u64,
    /// The number of incoming entries.
    pub incoming_count: u64,
    /// The number of outgoing entries.
    pub outgoing_count: u64,
}

/// One change of the settled balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementEntry<'a> {
    /// What the entry stands for.
    #[serde(rename = "type")]
    pub kind: EntryKind,
    /// `incoming` adds to the balance, and `outgoing` subtracts from it.
    pub direction: Direction,
    /// The other member's name, or `ledger`.
    pub counterparty: Cow<'a, str>,
    /// The position in the payer's chain. Null unless the entry is one payment or withdrawal.
    pub sequence: Option<u64>,
    /// The payer's id of the payment, if it is known.
    pub id: Option<Cow<'a, str>>,
    /// The payer's text, if it is known.
    pub reference: Option<Cow<'a, str>>,
    /// The payer's other texts.
    #[serde(flatten)]
    pub details: super::RemittanceDetails,
    /// Minor units.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u128,
    /// The balance after this entry. It is negative if a payment is listed before its funds.
    #[serde(with = "signed_minor_units")]
    #[schema(value_type = String, pattern = "^(0|-?[1-9][0-9]*)$")]
    pub balance_minor: i128,
    /// When the member recorded the payment. Null unless the entry is one payment or withdrawal.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub saved_at: Option<Timestamp>,
    /// Only in the export of a day or a period: the number of the statement that has the entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub statement: Option<u64>,
    /// Only in the export of a day or a period: the `settled_at` of that statement.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime, nullable = false)]
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    pub settled_at: Option<Timestamp>,
}

/// `deposit` and `release` are the sums of the period. `undetailed` is the certified sum of the
/// payments with one counterparty whose details the member has not obtained. `bond` pays the
/// `penalty` after it, and `reward_lock` locks the `reward` before it, so each pair adds up to 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the type's comment documents the variants for OpenAPI")]
pub enum EntryKind {
    Deposit,
    Payment,
    Withdrawal,
    Undetailed,
    Release,
    Bond,
    Penalty,
    Reward,
    RewardLock,
}

serde_plain::derive_display_from_serialize!(EntryKind);

pub(super) mod signed_minor_units {
    use serde::{Deserialize, Deserializer, de};

    pub use crate::amount::minor_units::serialize;

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i128, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
