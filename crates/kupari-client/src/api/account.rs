//! A member's funds and counterparties.

use jiff::Timestamp;
use kupari_types::Currency;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::statement::signed_minor_units;
use crate::amount::minor_units;

/// The member's funds, in minor units, all as of one instant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// What the member can pay now: `saved_minor` - `pending_out_minor` - `held_minor`.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub available_minor: u128,
    /// The sum of the outgoing payments that are signed but not yet saved.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub pending_out_minor: u128,
    /// The funds that holds have reserved.
    #[serde(default, with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub held_minor: u128,
    /// The sum of the other queued payments. No funds are reserved for them.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub queued_minor: u128,
    /// Deposits plus saved incoming payments, minus saved outgoing payments and releases.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub saved_minor: u128,
    /// `saved_minor` - `settled_minor`. It is negative if more was sent than received.
    #[serde(with = "signed_minor_units")]
    #[schema(value_type = String, pattern = "^(0|-?[1-9][0-9]*)$")]
    pub saved_unsettled_minor: i128,
    /// The balance on the ledger, without the bond.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub settled_minor: u128,
    /// The funds in the member's wallet on the ledger, which a deposit can move to the balance.
    #[serde(default, with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub wallet_minor: u128,
    /// The bond, which cannot be spent.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub bond_minor: u64,
    /// What can be withdrawn while every queued payment stays funded: `available_minor` -
    /// `queued_minor`. 0 if the account is closing or closed, or the ledger has halted payouts.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub withdrawable_minor: u128,
    /// The deposit that would fund every queued payment: `queued_minor` - `available_minor`, or 0.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub shortfall_minor: u128,
    /// The part of `saved_minor` whose events will follow `cursor`: incoming minus outgoing payments.
    /// It is negative only after a rollback, or while a release waits for its statement.
    #[serde(with = "signed_minor_units")]
    #[schema(value_type = String, pattern = "^(0|-?[1-9][0-9]*)$")]
    pub unreported_minor: i128,
    /// The latest ledger block that the member has seen.
    pub ledger_height: u64,
    /// The position in the event feed. The figures include every payment up to it and, apart from
    /// `pending_out_minor`, `queued_minor` and `unreported_minor`, none after it.
    pub cursor: String,
    /// When the figures were read.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub as_of: Timestamp,
    /// Null unless a low-balance alert is set.
    pub alert: Option<BalanceAlert>,
}

/// The levels at which the feed reports `balance.low` and `balance.restored`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBalanceAlert {
    /// The balance becomes low when less than this is available.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^[1-9][0-9]{0,19}$", example = "5000000")]
    pub low_below_minor: u64,
    /// It stops being low when this much is available. At least `low_below_minor`. The default, or
    /// 0, is a quarter above `low_below_minor`.
    #[serde(default, with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]{0,19})$", example = "8000000")]
    pub restored_at_minor: u64,
}

/// The member's low-balance alert.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceAlert {
    /// The balance becomes low when less than this is available.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub low_below_minor: u64,
    /// It stops being low when this much is available.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub restored_at_minor: u64,
    /// Whether the balance is low.
    pub is_low: bool,
}

/// The members of the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberList {
    /// Every member, including this one, in the order of the genesis file.
    pub data: Vec<Member>,
}

/// A member of the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    /// The registered name, which is case-sensitive.
    pub name: String,
    /// Whether its account is closing or closed. A payment to it still settles, into its wallet.
    #[serde(default)]
    pub closed: bool,
    /// Whether it endorses payments.
    #[serde(default)]
    pub in_committee: bool,
    /// Whether this member has a link to it. Null outside the committee, and while this member has no leader.
    #[serde(default)]
    pub connected: Option<bool>,
    /// The latest format version that all of its nodes support. Null outside the committee.
    #[serde(default)]
    pub newest_format_version: Option<u16>,
}

/// The query of `GET /v1/accounts`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AccountQuery {
    /// Selects the names that start with this text, in any letter case.
    pub prefix: Option<String>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The largest number of accounts. The default is 100.
    #[param(minimum = 1, maximum = 10_000)]
    pub limit: Option<u32>,
}

/// One page of the accounts that can be paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountPage {
    /// Members and light accounts, in the order of their names in lower case.
    pub data: Vec<Account>,
    /// Null on the last page.
    pub next_cursor: Option<String>,
}

/// A member or a light account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The registered name, which is case-sensitive.
    pub name: String,
    /// Whether it is closing or closed. A payment to it still settles, into its wallet.
    pub closed: bool,
    /// Whether it is a light account, which never endorses.
    pub light: bool,
}

/// The response to a request that starts background work.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Acknowledgement {
    /// Always true.
    pub accepted: bool,
}
