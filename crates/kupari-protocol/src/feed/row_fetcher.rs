//! Fetches the rows for remittances whose batch the member has never seen.
//!
//! A payee that is paused or cut off can get the remittances of a batch without locking it, and then merge
//! a cut beyond it. If the payer has lost its disks, those are the only copy of the ids. They become a receipt
//! with the batch's rows and certificate, which are public, so any member may supply them:
//!
//! - every member keeps the rows that a seal has executed, and gets them from the ledger with the seal;
//! - it also keeps those of the window below each seal; and
//! - a recovering payer keeps those of the forgotten batches that it applies.

use std::collections::BTreeMap;
use std::io;

use kupari_types::{AccountId, Receipt, get_generation};
use rand::seq::IndexedRandom;

use crate::feed::record::FeedRecord;
use crate::history::HistoryStore;
use crate::history::forgotten::find_certified_rows;
use crate::message::Direction::Incoming;
use crate::message::FeedMessage;
use crate::step::Step;

/// The time before the first query about a sealed generation. It doubles after each query.
const SEALED_QUERY_DELAY_MS: u64 = 1_000;
const SCAN_INTERVAL_MS: u64 = 100;
const MAX_PAYERS_PER_SCAN: usize = 4;
/// The number of random members that get each query, besides the payer and this member.
const QUERY_PEER_COUNT: usize = 3;

struct Schedule {
    query_ms: u64,
    delay_ms: u64,
    /// The payer's highest unmatched index. A higher one restarts the schedule.
    last_index: u64,
}

#[derive(Default)]
pub(crate) struct RowFetcher {
    schedules: BTreeMap<AccountId, Schedule>,
    next_scan_ms: u64,
}

impl RowFetcher {
    pub fn advance(&mut self, step: &mut Step) {
        if step.state().unmatched_remittances().is_empty() {
            return self.schedules.clear();
        } else if !step.poll_deadline(self.next_scan_ms) {
            return;
        }
        self.next_scan_ms = step.schedule(SCAN_INTERVAL_MS);
        drop_unneeded_remittances(step);
        let (unmatched, now_ms) = (step.state().unmatched_remittances(), step.now_ms());
        self.schedules.retain(|payer, _| unmatched.contains_key(payer));
        for (&payer, proofs) in unmatched {
            let last_index = proofs.keys().next_back().copied().unwrap_or(0);
            // After any other merge the payer usually has the receipts, and a thin link would carry the rows twice.
            let head_generation = get_generation(step.state().cut().get_index(payer));
            let delay_ms = match get_generation(last_index) < head_generation {
                true => SEALED_QUERY_DELAY_MS,
                false => step.tuning.details_timeout_ms / 3,
            };
            let query_ms = now_ms + delay_ms;
            let schedule =
                self.schedules.entry(payer).or_insert(Schedule { query_ms, delay_ms, last_index });
            if last_index > schedule.last_index {
                let query_ms = query_ms.min(schedule.query_ms);
                *schedule = Schedule { query_ms, delay_ms, last_index };
            }
        }
        let mut due =
            Vec::from_iter(self.schedules.iter_mut().filter(|it| it.1.query_ms <= now_ms));
        due.sort_by_key(|(_, schedule)| schedule.query_ms);
        for (&payer, schedule) in due.into_iter().take(MAX_PAYERS_PER_SCAN) {
            schedule.delay_ms = (2 * schedule.delay_ms).min(step.tuning.details_timeout_ms / 4);
            schedule.query_ms = now_ms + schedule.delay_ms;
            send_queries(step, payer);
        }
    }
}

/// Drops the remittances of each payer whose feed lacks nothing.
fn drop_unneeded_remittances(step: &mut Step) {
    let state = step.state();
    let payers = state.unmatched_remittances().keys().copied().filter(|&payer| {
        state.get_uncovered_amount(Incoming, payer) == 0
            && state.get_coverage(Incoming, payer).hole.is_none()
    });
    for payer in Vec::from_iter(payers) {
        step.record_lazily(FeedRecord::DropUnmatchedRemittances(payer, None));
    }
}

fn send_queries(step: &mut Step, payer: AccountId) {
    let indexes = Vec::from_iter(step.state().unmatched_remittances()[&payer].keys().copied());
    let mut peers = step.list_reachable_peers();
    let reachable_payer = peers.extract_if(.., |peer| *peer == payer).next();
    let peers = Vec::from_iter(peers.sample(&mut step.rng, QUERY_PEER_COUNT).copied());
    for peer in [step.member].into_iter().chain(reachable_payer).chain(peers) {
        step.send(peer, FeedMessage::RowQuery { payer, indexes: indexes.clone() });
    }
}

/// Returns the receipts of `payee`, without remittances, from the kept batches of `payer` at `indexes`.
pub(crate) fn find_bare_receipts(
    history: &mut dyn HistoryStore,
    [payer, payee]: [AccountId; 2],
    indexes: &[u64],
) -> io::Result<Vec<Receipt>> {
    let mut receipts = Vec::new();
    for &index in indexes {
        let rows = find_certified_rows(history, payer, index)?;
        receipts.extend(rows.and_then(|rows| rows.create_receipt(payee)));
    }
    Ok(receipts)
}

/// Returns the unverified `receipt` with the unmatched remittances that its header commits to, if there are any.
pub(crate) fn attach_unmatched(step: &Step, mut receipt: Receipt) -> Option<Receipt> {
    let proofs = step.state().unmatched_remittances().get(&receipt.payer())?;
    let proof = proofs.get(&receipt.certified.header.index)?;
    receipt.remittances = Some(receipt.matches_remittances(proof).then(|| proof.clone())?);
    Some(receipt)
}
