//! The member's funds.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_replication::Term;

use super::{BalanceAlert, Cursor};

/// The member's funds, in minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    /// `saved - pending_out - held`.
    pub available: u128,
    /// The funds that holds have reserved.
    pub held: u128,
    /// The sum of the pending payments.
    pub pending_out: u128,
    /// The sum of the queued payments, less `held`.
    pub queued: u128,
    /// Deposits plus saved inflow, minus saved outflow and releases.
    pub saved: u128,
    /// The balance in the ledger's matured cut.
    pub settled: u128,
    /// The funds on the ledger that a deposit can move to the balance.
    pub wallet: u128,
    /// The bond.
    pub bond: u64,
    /// `available - queued`, or 0 if the ledger would not pay out a withdrawal.
    pub withdrawable: u128,
    /// The saved incoming payments that are not in the feed yet, minus the outgoing ones.
    pub unreported: i128,
    /// The latest ledger block that the member has seen.
    pub ledger_height: u64,
    /// The number of accounts that the member knows, with the light ones.
    pub account_count: u32,
    /// The end of the feed.
    pub cursor: Cursor,
    /// The leader's Unix time.
    pub time_ms: u64,
    /// The low-balance alert, and whether the balance is low.
    pub alert: Option<(BalanceAlert, bool)>,
    /// Changes whenever the alert is set or removed.
    pub alert_version: AlertVersion,
}

/// The leader's term, and the number of times that it has set or removed the alert.
pub type AlertVersion = (Term, u64);
