//! Gets the receipts that clients have imported into a light node into its feed.

use std::collections::BTreeMap;
use std::io;

use kupari_types::AccountId;

use super::receiver::Receiver;
use crate::chain::Chain;
use crate::feed::backfill::import_late_details;
use crate::feed::record::FeedRecord;
use crate::history::catch_damage;
use crate::message::Direction::Incoming;
use crate::state::Committed;
use crate::step::Step;

const SCAN_INTERVAL_MS: u64 = 100;
/// The most receipts that one scan verifies, or looks up in the history.
const MAX_RECEIPTS_PER_SCAN: usize = 32;

#[derive(Default)]
pub(super) struct ReceiptImporter {
    /// By the key of a receipt, the feed's and the proven total of its payer when it was last tried.
    tried_totals: BTreeMap<(AccountId, u64), [u64; 2]>,
    next_scan_ms: u64,
}

impl ReceiptImporter {
    pub fn advance(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
        receiver: &mut Receiver,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        if step.state().imported_receipts().is_empty() || !step.poll_deadline(self.next_scan_ms) {
            return Ok(());
        }
        self.next_scan_ms = step.schedule(SCAN_INTERVAL_MS);
        let mut receipt_count = 0;
        for (key @ (payer, position), receipt) in step.state().imported_receipts().clone() {
            let state = step.state();
            let totals = [
                state.get_coverage(Incoming, payer).total,
                state.cut().get_totals(payer).get(step.member),
            ];
            if receipt_count == MAX_RECEIPTS_PER_SCAN {
                break;
            } else if state.has_reported_receipt(&receipt) {
                if catch_damage(import_late_details(step, committed, &receipt))? == Ok(true) {
                    self.tried_totals.remove(&key);
                    step.record_lazily(FeedRecord::DropReceipt(payer, position));
                }
            } else if self.tried_totals.insert(key, totals) != Some(totals) {
                receiver.handle_import(step, chain, (*receipt).clone());
            } else {
                continue;
            }
            receipt_count += 1;
        }
        Ok(())
    }
}
