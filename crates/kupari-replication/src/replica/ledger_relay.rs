//! Lets the nodes of a pair use each other's link to the ledger.
//!
//! Only one of them may be able to claim the register, and its link may be the one that has failed.
//! A relayed block or swap is like a delayed one, which the compare-and-swap tolerates.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{ReplicaId, WriterRecord};

use super::{Impairment, Output, Replica};

/// What a node of a pair tells its sibling about the ledger.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LedgerRelay {
    /// The height of the latest block that the sender has read itself, and the record in it.
    pub block: Option<(u64, WriterRecord)>,
    /// The expected and the new record of the swap that the sender waits for.
    pub swap: Option<(WriterRecord, WriterRecord)>,
    /// The sender gets no new blocks.
    pub is_stalled: bool,
    /// The latest committee that the sender knows of. `swap` rests on its replies.
    pub committee_version: u32,
}

impl Replica {
    /// Records whether this node gets no new blocks from the ledger.
    pub fn set_ledger_stalled(&mut self, is_stalled: bool) {
        self.register.relay.is_stalled = is_stalled && self.is_pair();
    }

    /// Returns whether neither node of a pair gets new blocks.
    pub(super) fn is_ledger_stalled_for_pair(&self) -> bool {
        self.register.relay.is_stalled
            && self.siblings.values().all(|sibling| sibling.ledger_relay.is_stalled)
    }

    /// Returns whether this node gets no new blocks, or lacks one that its sibling has.
    pub(super) fn lacks_blocks(&self) -> bool {
        let mut impairments =
            self.siblings.values().flat_map(|sibling| sibling.comparison.iter_own_impairments());
        self.register.relay.is_stalled || impairments.any(|kind| kind == Impairment::StaleLedger)
    }

    /// Returns the relay of a message to `sibling`. It has a takeover only once that node's pre-vote
    /// has shown that the two do not continue together.
    pub(super) fn create_ledger_relay(&self, sibling: ReplicaId) -> LedgerRelay {
        let relay = if self.is_pair() { self.register.relay } else { LedgerRelay::default() };
        let swap = relay.swap.filter(|(_, record)| {
            record.is_shared || self.get_pre_vote(sibling).is_some() && !self.prefers_withdrawal()
        });
        LedgerRelay { swap, ..relay }
    }

    pub(super) fn handle_ledger_relay(&mut self, from: ReplicaId, relay: LedgerRelay) {
        let is_pair = self.is_pair();
        let Some(sibling) = self.siblings.get_mut(&from).filter(|_| is_pair) else { return };
        let previous = std::mem::replace(&mut sibling.ledger_relay, relay);
        self.set_committee_version(relay.committee_version);
        let own_block = self.register.relay.block;
        // Each block counts once, so a sibling that is stuck at a discarded one does not hide later ones.
        if let Some((height, record)) = relay.block
            && relay.block != previous.block
            && own_block.is_none_or(|(own_height, _)| own_height < height)
        {
            self.handle_ledger_record(record);
        }
        // An unshared record deposes this node, so its owner must be able to receive the block with it.
        if let Some((expected, record)) = relay.swap
            && relay.committee_version == self.get_committee_version()
            && (record.is_shared || self.get_pre_vote(from).is_some())
            && own_block.is_some_and(|(_, own_record)| own_record == expected)
            && self.register.relayed_record.replace(record) != Some(record)
        {
            self.outputs.push_back(Output::SwapWriterRecord { expected, record });
        }
    }
}
