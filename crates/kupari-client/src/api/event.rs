//! The member's event feed.

use std::ops::Deref;

use jiff::Timestamp;
use kupari_types::Currency;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Payment, RemittanceDetails, StatementSummary};
use crate::amount::minor_units;

/// The value of `after` that skips every existing event.
pub const LATEST_CURSOR: &str = "latest";

/// Consecutive events, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    /// The events. Empty if none arrived within `wait`.
    pub data: Vec<Event>,
    /// The value of `after` for the next request.
    pub next_cursor: String,
}

/// One element of the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Event {
    /// Names the subject of the event. Opaque. After a rollback the same money can have other ids, so
    /// credit the increase of `data.total_minor` instead of comparing them.
    pub id: String,
    /// Resumes the feed after the event on any node of the member. Opaque.
    pub cursor: String,
    /// When the member recorded the event.
    #[serde(serialize_with = "crate::time::serialize_timestamp")]
    #[schema(value_type = String, format = DateTime)]
    pub timestamp: Timestamp,
    /// The `type` and `data` fields.
    #[serde(flatten)]
    pub data: EventData,
}

/// What an event reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", content = "data")]
pub enum EventData {
    /// An incoming payment is saved.
    #[serde(rename = "payment.received")]
    Received(WithTotal<ReceivedPayment>),
    /// Incoming payments are saved and credited, but only their sum is known.
    #[serde(rename = "payment.missing_range")]
    MissingRange(WithTotal<MissingRange>),
    /// The details of an incoming payment arrived late. An earlier event has reported its amount.
    #[serde(rename = "payment.details_received")]
    DetailsReceived(ReceivedPayment),
    /// Outgoing payments that the member forgot in a rollback are saved, but only their sum is known.
    #[serde(rename = "payment.unrecovered_range")]
    UnrecoveredRange(WithTotal<MissingRange>),
    /// An outgoing payment is saved.
    #[serde(rename = "payment.saved")]
    Saved(WithTotal<Payment>),
    /// An outgoing payment is refused.
    #[serde(rename = "payment.refused")]
    Refused(Payment),
    /// An outgoing payment is cancelled.
    #[serde(rename = "payment.cancelled")]
    Cancelled(Payment),
    /// An outgoing payment has expired.
    #[serde(rename = "payment.expired")]
    Expired(Payment),
    /// The available balance has fallen below the alert's `low_below_minor`.
    #[serde(rename = "balance.low")]
    BalanceLow(BalanceCrossing),
    /// The available balance was low, and has reached the alert's `restored_at_minor`.
    #[serde(rename = "balance.restored")]
    BalanceRestored(BalanceCrossing),
    /// The member continues from an older state. Submit and confirm every unfinished payment.
    #[serde(rename = "member.rolled_back")]
    RolledBack(Rollback),
    /// The member continues from its disks, which may be old. Submit every unfinished payment again.
    #[serde(rename = "member.restarted")]
    Restarted(Restart),
    /// Deposits have added to the balance.
    #[serde(rename = "account.deposited")]
    Deposited(AccountChange),
    /// The ledger has paid out balance of the closed account.
    #[serde(rename = "account.released")]
    Released(AccountChange),
    /// The ledger has taken the bond after a fraud proof. The balance is unchanged.
    #[serde(rename = "account.slashed")]
    Slashed(AccountChange),
    /// The member has earned a reward for a fraud proof, which is locked. The balance is unchanged.
    #[serde(rename = "account.rewarded")]
    Rewarded(AccountChange),
    /// A settlement has a statement.
    #[serde(rename = "statement.created")]
    StatementCreated(StatementSummary),
    /// A restore of the ledger has discarded deposits, which leave the balance again.
    #[serde(rename = "account.deposit_reverted")]
    DepositReverted(AccountChange),
    /// A restore of the ledger has discarded a release, which returns to the balance.
    #[serde(rename = "account.release_reverted")]
    ReleaseReverted(AccountChange),
    /// A restore of the ledger has discarded a slashing. The balance is unchanged.
    #[serde(rename = "account.slashing_reverted")]
    SlashingReverted(AccountChange),
    /// A restore of the ledger has discarded a reward. The balance is unchanged.
    #[serde(rename = "account.reward_reverted")]
    RewardReverted(AccountChange),
    /// A restore of the ledger has discarded the settlements of the latest statements.
    #[serde(rename = "statement.discarded")]
    StatementsDiscarded(DiscardedStatements),
    /// Release 0.1.0 left an amount without an event. The balance is unchanged.
    #[serde(rename = "feed.corrected")]
    FeedCorrected(FeedCorrection),
}

impl EventData {
    /// Returns the value of the `type` field.
    pub fn get_type(&self) -> &'static str {
        match self {
            Self::Received(_) => "payment.received",
            Self::MissingRange(_) => "payment.missing_range",
            Self::DetailsReceived(_) => "payment.details_received",
            Self::UnrecoveredRange(_) => "payment.unrecovered_range",
            Self::Saved(_) => "payment.saved",
            Self::Refused(_) => "payment.refused",
            Self::Cancelled(_) => "payment.cancelled",
            Self::Expired(_) => "payment.expired",
            Self::BalanceLow(_) => "balance.low",
            Self::BalanceRestored(_) => "balance.restored",
            Self::Deposited(_) => "account.deposited",
            Self::Released(_) => "account.released",
            Self::Slashed(_) => "account.slashed",
            Self::Rewarded(_) => "account.rewarded",
            Self::StatementCreated(_) => "statement.created",
            Self::DepositReverted(_) => "account.deposit_reverted",
            Self::ReleaseReverted(_) => "account.release_reverted",
            Self::SlashingReverted(_) => "account.slashing_reverted",
            Self::RewardReverted(_) => "account.reward_reverted",
            Self::StatementsDiscarded(_) => "statement.discarded",
            Self::FeedCorrected(_) => "feed.corrected",
            Self::RolledBack(_) => "member.rolled_back",
            Self::Restarted(_) => "member.restarted",
        }
    }
}

/// Saved payments, with the running total for their counterparty and direction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct WithTotal<T> {
    /// The payment or the range of payments.
    #[serde(flatten)]
    pub subject: T,
    /// The sum of all saved payments from this payer to this payee, up to and including the event.
    /// Credit the amount by which it exceeds the highest total that you have credited for them.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub total_minor: u64,
}

impl<T> Deref for WithTotal<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.subject
    }
}

/// All of the member's nodes had stopped. If its disks are an older copy, it has forgotten the
/// unfinished payments that it accepted since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Restart {
    /// The number of queued and pending payments that the disks had.
    pub unfinished_count: u32,
}

/// A saved incoming payment. `payer` and `sequence` identify it across the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceivedPayment {
    /// The payer's name.
    pub payer: String,
    /// The position in the payer's chain.
    pub sequence: u64,
    /// Minor units.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u64,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// The payer's id of the payment. Null if the payer withheld it.
    pub id: Option<String>,
    /// The payer's text. Null if the payer withheld it.
    pub reference: Option<String>,
    /// The payer's other texts.
    #[serde(flatten)]
    pub details: RemittanceDetails,
    /// The payment of this member that the payer says it refunds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refund_of: Option<Box<super::PaymentKey>>,
}

/// Saved payments between two members whose details could not be obtained.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MissingRange {
    /// The payer's name.
    pub payer: String,
    /// The payee's name.
    pub payee: String,
    /// The first sequence number that one of the payments may have.
    pub first_sequence: u64,
    /// The last sequence number that one of the payments may have.
    pub last_sequence: u64,
    /// Their certified sum, in minor units.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u64,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
}

/// The available balance when it crossed a level of the low-balance alert.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceCrossing {
    /// The available balance.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub available_minor: u128,
    /// The level that it crossed.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub level_minor: u64,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
}

/// The member has forgotten the payments that it accepted, cancelled or refused since an older
/// state, except for the saved ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rollback {
    /// The number of payments in the older state's queue. None is paid until it is confirmed.
    pub queued_count: u32,
}

/// What the ledger did to the member's account since the previous event of the same type.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountChange {
    /// Minor units. One event may be the sum of several changes.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u128,
    /// The sum of all changes of this type since genesis, less the reverted ones.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub total_minor: u128,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
    /// The ledger block of a deposit, or the one in which the member saw the change.
    pub ledger_height: u64,
}

/// Statements that are no longer valid. Later statements reuse their numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiscardedStatements {
    /// Every earlier statement from this number on is discarded.
    pub first_number: u64,
}

/// An amount that a sum from the beginning of the feed lacks. Every balance since then includes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedCorrection {
    /// The type of the events that lack the amount: `payment.unrecovered_range`, `account.deposited`,
    /// `account.released`, `account.slashed` or `account.rewarded`.
    pub omitted_type: String,
    /// The payee's name. Null unless the amount is that of payments.
    pub payee: Option<String>,
    /// The same as `amount_minor`. The totals of all events of `omitted_type` include it.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub total_minor: u128,
    /// Minor units.
    #[serde(with = "minor_units")]
    #[schema(value_type = String, pattern = "^(0|[1-9][0-9]*)$")]
    pub amount_minor: u128,
    /// The ISO 4217 code of the network's currency.
    #[schema(value_type = String, pattern = "^[A-Z]{3}$")]
    pub currency: Currency,
}
