//! Tells each payer which of its receipts this member has committed.

use kupari_types::{AccountId, MemberSet};

use crate::history::HistoryEntry;
use crate::message::Direction::Incoming;
use crate::message::FeedMessage;
use crate::state::MemberState;
use crate::step::Step;

#[derive(Default)]
pub(crate) struct ReceiptAcknowledger {
    /// The payers that may lack the latest acknowledgement.
    due_payers: MemberSet,
}

impl ReceiptAcknowledger {
    /// Takes an entry that the history has appended.
    pub fn note_history_entry(&mut self, entry: &HistoryEntry) {
        if !entry.is_recovered() {
            let payers = entry.get_receipts().iter().map(|receipt| receipt.payer());
            payers
                .filter(|payer| !payer.is_light())
                .for_each(|payer| _ = self.due_payers.insert(payer));
        }
    }

    pub fn handle_connected(&mut self, peer: AccountId) {
        self.due_payers.insert(peer);
    }

    pub fn advance(&mut self, step: &mut Step, committed: &MemberState) {
        if self.due_payers.is_empty() {
            return;
        }
        let payers = std::mem::take(&mut self.due_payers);
        for payer in payers.iter().filter(|payer| payer.index() < committed.account_count()) {
            let coverage = committed.get_coverage(Incoming, payer);
            let first_sequence = coverage.hole.map_or(0, |(_, end)| end);
            if first_sequence < coverage.next_sequence && step.is_version_9_active() {
                step.send(
                    payer,
                    FeedMessage::ReceiptAck {
                        first_sequence,
                        next_sequence: coverage.next_sequence,
                    },
                );
            }
        }
    }
}
