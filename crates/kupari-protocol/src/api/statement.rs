//! The member's own part of each settlement.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;
use kupari_types::ledger::Settlement;

/// What one settlement adds to the one before it, for one member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    /// The member.
    pub member: AccountId,
    /// The settlement of the previous statement, or `None` for genesis.
    pub opening: Option<Settlement>,
    /// The settlement that has the statement's number.
    pub closing: Settlement,
}

/// Names a [`Statement`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementId {
    /// The number of its settlement.
    pub number: u64,
    /// The Unix time of that settlement.
    pub time_ms: u64,
}

impl Statement {
    /// Returns the number and the time.
    pub fn get_id(&self) -> StatementId {
        StatementId { number: self.closing.block.number, time_ms: self.closing.block.time_ms }
    }

    /// Returns the sequence numbers of `payer` that belong to this statement.
    pub fn get_sequences(&self, payer: AccountId) -> std::ops::Range<u64> {
        let get_end = |settlement: &Settlement| settlement.get_next_sequence(payer);
        self.opening.as_ref().map_or(0, get_end)..get_end(&self.closing)
    }

    /// Returns a copy without [`Settlement::pairs`].
    pub(crate) fn strip_pairs(&self) -> Self {
        let strip =
            |settlement: &Settlement| Settlement { pairs: Default::default(), ..*settlement };
        Self {
            member: self.member,
            opening: self.opening.as_ref().map(strip),
            closing: strip(&self.closing),
        }
    }
}
