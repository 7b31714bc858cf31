//! The event feed: its cursors and what it reports.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, Remittance};

use super::{PaymentView, Statement};
use crate::history::HistoryPosition;

/// A position in the member's event feed, valid on all of its nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    /// The start of a history entry, or the end of the history.
    pub position: HistoryPosition,
    /// The number of events of that entry that are before the cursor.
    pub event_count: u16,
    /// The checksum after that entry, or 0 if `event_count` is. After a restore, another entry may
    /// start at the same position.
    pub entry_checksum: u64,
}

/// Where a page of events starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EventStart {
    /// After a cursor. The default cursor is the beginning of the feed.
    Cursor(Cursor),
    /// After the latest event.
    Latest,
}

/// One element of the event feed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Event {
    /// The position after this event.
    pub cursor: Cursor,
    /// When the member recorded the event.
    pub time_ms: u64,
    /// For saved payments, the sum of all with this counterparty in this direction, up to and
    /// including the event. Otherwise 0.
    pub total: u64,
    /// What happened.
    pub body: EventBody,
}

impl Event {
    /// Returns an upper bound on the event's size, as a value and as JSON.
    pub fn estimate_bytes(&self) -> usize {
        /// Field names, numbers, times, the cursor and the members' names.
        const FIXED_BYTES: usize = 808;
        const STATEMENT_FIGURE_BYTES: usize = 768;
        const REFUND_BYTES: usize = 128;
        const NAME_FIELD_BYTES: usize = 18;
        const METADATA_ENTRY_BYTES: usize = 64;
        let count_json_bytes = |text: &str| {
            let count_escaped_bytes = |byte| match byte {
                0..0x20 => 6,
                b'"' | b'\\' => 2,
                _ => 1,
            };
            text.bytes().map(count_escaped_bytes).sum::<usize>()
        };
        let count_remittance_bytes = |remittance: &Remittance| {
            let text_bytes: usize = remittance.list_texts().into_iter().map(count_json_bytes).sum();
            // The event's own id may repeat the payment's.
            text_bytes
                + 2 * count_json_bytes(&remittance.id)
                + remittance.get_refunded_sequence().map_or(0, |_| REFUND_BYTES)
        };
        let text_bytes = match &self.body {
            EventBody::Received { remittance: Some(remittance), .. }
            | EventBody::DetailsReceived { remittance, .. } => count_remittance_bytes(remittance),
            EventBody::Finished(view) => {
                let entry_sizes = view.options.metadata.iter().map(|(key, value)| {
                    METADATA_ENTRY_BYTES + count_json_bytes(key) + count_json_bytes(value)
                });
                let actions = view.options.controls().into_iter().flat_map(|it| &it.actions);
                let names = actions.map(|action| &action.actor).chain([&view.options.created_by]);
                let name_sizes = names.map(|name| NAME_FIELD_BYTES + count_json_bytes(name));
                count_remittance_bytes(&view.remittance)
                    + entry_sizes.chain(name_sizes).sum::<usize>()
            }
            EventBody::Statement(_) | EventBody::RevisedStatement(..) => STATEMENT_FIGURE_BYTES,
            _ => 0,
        };
        FIXED_BYTES + text_bytes
    }
}

/// What an [`Event`] reports.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum EventBody {
    /// An incoming payment is saved. `remittance` is `None` if the payer withheld it.
    Received { payer: AccountId, sequence: u64, amount: u64, remittance: Option<Remittance> },
    /// Incoming payments are saved, but only their sum is known.
    Missing(MissingRange),
    /// The remittance of a payment whose amount an earlier `Received` or `Missing` has reported.
    DetailsReceived { payer: AccountId, sequence: u64, amount: u64, remittance: Remittance },
    /// Outgoing payments that the member forgot are saved, but only their sum is known.
    Unrecovered(MissingRange),
    /// An outgoing payment is saved or failed.
    Finished(PaymentView),
    /// The available balance crossed a level of the [`BalanceAlert`].
    Balance(BalanceCrossing),
    /// The member lost committed writes.
    RolledBack(Rollback),
    /// The ledger changed the member's funds or bond.
    Account(AccountChange),
    /// A settlement has a statement, here without its pairs.
    Statement(Box<Statement>),
    /// An `Account` at a revision above 0.
    RevisedAccount(AccountChange, Revision),
    /// A `Statement` at a revision above 0.
    RevisedStatement(Box<Statement>, Revision),
    /// The ledger has discarded the settlements of the latest statements.
    StatementsDiscarded(DiscardedStatements),
    /// An amount from under release 0.1.0 has no other event.
    Correction(FeedCorrection),
    /// The member continued from its disks, which may be old without any sign of that.
    Restarted(Restart),
}

/// No running node had the member's state, so it was read from the disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Restart {
    /// The number of queued and pending payments that the disks had.
    pub unfinished_count: u32,
}

/// An amount that release 0.1.0 left without an event. Every balance since then includes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedCorrection {
    /// The sum whose events lack the amount.
    pub sum: FeedSum,
    /// How much they lack.
    pub amount: u128,
}

/// A sum of events that the member's state also has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum FeedSum {
    /// The member's saved payments to this payee.
    Outgoing(AccountId),
    /// The changes of this kind, which is no reversal, less their reversals.
    Account(AccountChangeKind),
}

/// The number of times that the member has reverted events, because the ledger discarded their
/// blocks. It distinguishes a repeated deposit or statement number from the reverted one.
pub type Revision = u32;

/// The statements that are no longer valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DiscardedStatements {
    /// Every earlier statement from this number on is discarded.
    pub first_number: u64,
    /// The revision that starts with the discard.
    pub revision: Revision,
}

/// The change of one of the ledger's sums for the member, between two blocks that the member saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountChange {
    /// Which sum changed, and in which direction.
    pub kind: AccountChangeKind,
    /// By how much.
    pub amount: u128,
    /// The sum of all changes of this kind since genesis, less the reversals.
    pub total: u128,
    /// The later of the two blocks.
    pub ledger_height: u64,
}

/// The ways in which the ledger changes an account without a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum AccountChangeKind {
    /// Adds to the balance.
    Deposit,
    /// Pays out the balance of a closed account.
    Release,
    /// Takes the bond.
    Slashing,
    /// Pays for a fraud proof, outside the balance.
    Reward,
    /// Reverts a `Deposit` of a discarded block.
    DepositReversal,
    /// Reverts a `Release` of a discarded block.
    ReleaseReversal,
    /// Reverts a `Slashing` of a discarded block.
    SlashingReversal,
    /// Reverts a `Reward` of a discarded block.
    RewardReversal,
}

/// The member continues from an older state. It has forgotten which payments it accepted, cancelled
/// and refused since then, except for the saved ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rollback {
    /// The number of payments in the older state's queue.
    pub queued_count: u32,
}

/// The two levels of the low-balance alert. Between them, the alert keeps its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceAlert {
    /// The balance becomes low when less than this is available.
    pub low_below: u64,
    /// It stops being low when at least this, and at least `low_below`, is available.
    pub restored_at: u64,
}

/// A change of the state of the [`BalanceAlert`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceCrossing {
    /// The new state.
    pub is_low: bool,
    /// The available balance at that moment.
    pub available: u128,
    /// The levels at that moment.
    pub alert: BalanceAlert,
}

/// Saved payments between two members whose details could not be obtained. An incoming range
/// overlaps an earlier event only if an earlier release delivered that one after an omitted receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MissingRange {
    /// The other member.
    pub counterparty: AccountId,
    /// The first sequence number that one of the payments may have.
    pub first_sequence: u64,
    /// The last sequence number that one of the payments may have.
    pub last_sequence: u64,
    /// Their certified sum.
    pub amount: u64,
}
