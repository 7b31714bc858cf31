//! Whether the member can pay and endorse, and what it waits for.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;

use super::MissingRange;
use crate::message::LinkQuality;

/// The leader's view of the member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberStatus {
    /// Why the member cannot pay, or `None` if it can.
    pub waiting_on: Option<String>,
    /// Why the leading node cannot settle, or `None` if it knows no reason.
    pub settlement_stall: Option<String>,
    /// Whether the member accepts payments into its queue. It may do so while it cannot pay.
    pub is_accepting: bool,
    /// Whether the member endorses bundles.
    pub is_endorsing: bool,
    /// The number of connected payers that the member does not endorse, because its disks were rolled back.
    pub abstained_payer_count: u16,
    /// The number of such payers that are not connected.
    pub offline_abstained_payer_count: u16,
    /// The number of connected members, including this one.
    pub connected_member_count: u16,
    /// The members that are not connected.
    pub absent_members: Vec<AccountId>,
    /// What the member has measured about its links.
    pub link_quality: LinkQuality,
    /// The member to which the next batch goes.
    pub aggregator: AccountId,
    /// The sequence number after the member's last saved one.
    pub next_sequence: u64,
    /// The number of queued payments.
    pub queued_count: u32,
    /// The number of pending payments.
    pub pending_count: u32,
    /// When the oldest queued payment was accepted.
    pub oldest_queued_ms: Option<u64>,
    /// When the oldest pending payment was accepted.
    pub oldest_pending_ms: Option<u64>,
    /// The number of payers whose saved payments are not all in the event feed yet.
    pub incomplete_feed_count: u16,
    /// Outgoing payments that the member lost with its disks and has not got back.
    pub unrecovered: Vec<MissingRange>,
    /// Whether some of those are not reconciled, so that every payment needs a confirmation.
    pub has_forgotten_ids: bool,
    /// Whether every payment needs a confirmation because a rollback lost failed ids for good.
    pub has_forgotten_failures: bool,
    /// Whether a payment is due, but not funded.
    pub is_waiting_for_funds: bool,
    /// How far the leader's clock is ahead of the ledger's and the other members', or 0 if it is about right.
    pub clock_error_ms: i64,
}
