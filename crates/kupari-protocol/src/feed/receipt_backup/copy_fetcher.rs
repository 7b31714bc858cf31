//! Pages through the copies of the member's receipts at every other member, after a loss of its disks.
//!
//! The copies may exceed the memory. So a member is asked for more of one payee's only once the recovery
//! has passed those that it has sent. Segments have the member itself as their payee. Of each, the recovery
//! takes what continues the history, and drops the rest.

use std::collections::{BTreeMap, BTreeSet};

use kupari_types::{AccountId, MAX_MEMBER_COUNT};

use super::cipher::decrypt_item;
use super::copy_store::iter_segment_holders;
use super::invoice_lists::{INVOICE_LIST_PAYEE, RecoveredInvoiceLists};
use super::item_queue::{ItemQueue, ReturnedItem, Source};
use super::segment::{SEGMENT_BYTES, Segment};
use super::{BackupBody, BackupItem};
use crate::history::ReceiptCopy;
use crate::message::Direction::Outgoing;
use crate::message::{CopyPage, FeedMessage};
use crate::step::Step;

const QUERY_TIMEOUT_MS: u64 = 3_000;

/// What one member may still have of one payee's receipts.
#[derive(Default)]
struct Scan {
    /// It has sent every copy that ends at or below this sequence number.
    next_sequence: u64,
    /// The `from_sequence` of the latest query.
    queried_sequence: Option<u64>,
    /// Since when the recovery has needed its next valid copy.
    due_ms: Option<u64>,
    /// For segments: it has omitted none that the recovery needs below this sequence number.
    contiguous_sequence: u64,
}

#[derive(Default)]
struct Holder {
    /// By payee, until the member has answered with an empty page.
    scans: BTreeMap<AccountId, Scan>,
    next_query_ms: u64,
}

#[derive(Default)]
pub(super) struct CopyFetcher {
    /// The payees whose scans have started.
    payees: BTreeSet<AccountId>,
    holders: BTreeMap<AccountId, Holder>,
    pub invoice_lists: RecoveredInvoiceLists,
}

fn get_covered_sequence(step: &Step, payee: AccountId) -> u64 {
    step.state().get_coverage(Outgoing, payee).next_sequence
}

impl CopyFetcher {
    /// `payees` are those whose payments the history lacks.
    pub fn advance(&mut self, step: &mut Step, payees: &[AccountId], queue: &ItemQueue) {
        let segment_sequence = payees.iter().map(|&payee| get_covered_sequence(step, payee)).min();
        // Until the recovery ends, the cut may lack a batch, and no receipt is recorded.
        let segment_payee = (step.state().recovery().is_none()
            && !self.is_awaiting_invoice_lists(step))
        .then_some(step.member);
        for payee in payees.iter().copied().chain([INVOICE_LIST_PAYEE]).chain(segment_payee) {
            if !self.payees.insert(payee) {
                continue;
            }
            for (peer, _) in step.membership.registry.iter_firms().filter(|it| it.0 != step.member)
            {
                self.holders.entry(peer).or_default().scans.insert(payee, Scan::default());
            }
        }
        let now_ms = step.now_ms();
        let is_former = step.state().is_former_member(&step.membership);
        self.holders.retain(|&peer, holder| {
            let is_due = holder.next_query_ms <= now_ms
                && (is_former || step.peers.is_connected(peer))
                && !queue.has_items_of(peer)
                && !step.is_backlogged();
            let mut query = Vec::new();
            for (&payee, scan) in &mut holder.scans {
                let from_sequence = match payee == step.member || payee == INVOICE_LIST_PAYEE {
                    true => segment_sequence.map(|it| it.max(scan.next_sequence)),
                    false => {
                        payees.binary_search(&payee).ok().map(|_| get_covered_sequence(step, payee))
                    }
                };
                if let Some(from_sequence) = from_sequence.filter(|&it| scan.next_sequence <= it) {
                    scan.due_ms.get_or_insert(now_ms);
                    scan.contiguous_sequence =
                        scan.contiguous_sequence.max(segment_sequence.unwrap_or(0));
                    if is_due && query.len() < MAX_MEMBER_COUNT {
                        // A repeated query keeps its sequence number, so that a slow answer is of use.
                        query.push((payee, *scan.queried_sequence.get_or_insert(from_sequence)));
                    }
                }
            }
            if !query.is_empty() {
                holder.next_query_ms = now_ms + QUERY_TIMEOUT_MS;
                step.send(peer, FeedMessage::ReceiptCopyQuery(query));
            }
            !holder.scans.is_empty()
        });
    }

    pub fn handle_connected(&mut self, peer: AccountId) {
        self.holders.entry(peer).and_modify(|holder| holder.next_query_ms = 0);
    }

    /// Returns the valid items in the expected ones of the `pages` of `peer`.
    pub fn handle_pages(
        &mut self,
        step: &Step,
        peer: AccountId,
        pages: Vec<CopyPage>,
    ) -> Vec<ReturnedItem> {
        let (Some(holder), mut items) = (self.holders.get_mut(&peer), Vec::new()) else {
            return Vec::new();
        };
        for CopyPage { payee, from_sequence, copies } in pages {
            let Some(scan) = holder
                .scans
                .get_mut(&payee)
                .filter(|it| it.queried_sequence == Some(from_sequence))
            else {
                continue;
            };
            let Some(last) = copies.last() else {
                holder.scans.remove(&payee);
                holder.next_query_ms = 0;
                continue;
            };
            (scan.next_sequence, scan.queried_sequence) = (last.next_sequence, None);
            let has_progress = if payee == step.member {
                let next_sequence = expand_segments(
                    step,
                    &copies,
                    from_sequence,
                    &mut scan.contiguous_sequence,
                    &mut items,
                );
                scan.next_sequence = scan.next_sequence.max(next_sequence);
                next_sequence > from_sequence
            } else if payee == INVOICE_LIST_PAYEE {
                self.invoice_lists.add_copies(step, peer, &copies)
            } else {
                let valid_items =
                    copies.iter().filter_map(|it| ReturnedItem::decrypt(step, &it.ciphertext));
                let count = items.len();
                items.extend(
                    valid_items
                        .filter(|it| it.item.payee == payee && it.item.ends_after(from_sequence)),
                );
                items.len() > count
            };
            // A replayed copy must not extend the wait for its holder, and the wait for the lists is never extended.
            if has_progress && scan.next_sequence > from_sequence {
                scan.due_ms.take_if(|_| payee != INVOICE_LIST_PAYEE);
                holder.next_query_ms = 0;
            }
        }
        items
    }

    /// Iterates over the members that may have the next receipt of `payee`, each with since when it is needed.
    pub fn iter_awaited_holders(
        &self,
        step: &Step,
        payee: AccountId,
    ) -> impl Iterator<Item = (AccountId, u64)> {
        let (covered_sequence, now_ms) = (get_covered_sequence(step, payee), step.now_ms());
        self.holders.iter().filter_map(move |(&peer, holder)| {
            let scan = holder.scans.get(&payee).filter(|it| it.next_sequence <= covered_sequence);
            let scans = scan.into_iter().chain(holder.scans.get(&step.member));
            Some((peer, scans.map(|scan| scan.due_ms.unwrap_or(now_ms)).max()?))
        })
    }

    /// Returns whether a member may still return invoice lists. Any member may store them, and all share one timeout,
    /// a quarter of `details_timeout_ms`. A disconnected one is awaited only if it is a successor and none of those has answered.
    pub fn is_awaiting_invoice_lists(&self, step: &Step) -> bool {
        let successors = iter_segment_holders(&step.membership, step.member);
        let successors = Vec::from_iter(successors.take(step.tuning.receipt_backup_count));
        let find_scan = |peer| self.holders.get(peer)?.scans.get(&INVOICE_LIST_PAYEE);
        let has_answer = successors.iter().any(|peer| find_scan(peer).is_none());
        let is_awaited = |peer| {
            let timeout_ms = step.tuning.details_timeout_ms / 4;
            find_scan(peer)
                .is_some_and(|scan| scan.due_ms.is_none_or(|it| step.now_ms() < it + timeout_ms))
                && (step.peers.is_connected(*peer) || !has_answer && successors.contains(peer))
        };
        // The wait does not start again once segments are read, because their receipts are not kept.
        !self.payees.contains(&step.member)
            && (!self.payees.contains(&INVOICE_LIST_PAYEE) || self.holders.keys().any(is_awaited))
    }

    pub fn has_started(&self, step: &Step, payee: AccountId) -> bool {
        self.payees.contains(&payee) && self.payees.contains(&step.member)
    }
}

/// Adds the needed receipts in the valid segments among `copies` to `items`. Returns the end of those segments.
fn expand_segments(
    step: &Step,
    copies: &[ReceiptCopy],
    from_sequence: u64,
    contiguous_sequence: &mut u64,
    items: &mut Vec<ReturnedItem>,
) -> u64 {
    let (mut next_sequence, mut byte_count) = (from_sequence, 0);
    for copy in copies {
        // An honest page ends with the segment at which it reaches this size.
        if byte_count >= SEGMENT_BYTES {
            break;
        }
        byte_count += copy.ciphertext.len();
        let decrypted = decrypt_item::<Segment>(step, &copy.ciphertext);
        let Some((mut segment, is_authentic)) =
            decrypted.filter(|it| it.0.next_sequence == copy.next_sequence)
        else {
            continue;
        };
        next_sequence = next_sequence.max(segment.next_sequence);
        // Unless the holder may have omitted a segment, a gap before a receipt is one of the lost history.
        let mut gap_payees = std::mem::take(&mut segment.gap_payees);
        if is_authentic && segment.first_sequence <= *contiguous_sequence {
            *contiguous_sequence = segment.next_sequence.max(*contiguous_sequence);
        } else {
            gap_payees.clear();
        }
        for receipt in segment.list_receipts(step.state()) {
            let source = Source::Segment { may_follow_gap: gap_payees.contains(&receipt.payee) };
            let item = BackupItem {
                payee: receipt.payee,
                total_before: 0,
                body: BackupBody::Saved(receipt),
            };
            items.push(ReturnedItem { item, is_authentic, source });
        }
    }
    next_sequence
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Cut, Remittance};

    use super::super::cipher::encrypt_item;
    use super::*;

    #[test]
    fn replayed_copy_does_not_extend_the_wait_for_its_holder() {
        let (network, [payer, payee, holder]) =
            (TestNetwork::new(4, 100), [0, 1, 2].map(AccountId));
        let (mut step, mut cut) =
            (Step::from_test_network(&network), Cut::new(&network.membership));
        step.peers.set_connected(holder, true);
        network.pay(&mut cut, payer, &[]);
        let payment = (payee, 1, Remittance::new("id".to_owned(), String::new()));
        let body =
            BackupBody::Saved(network.pay_with_receipts(&mut cut, payer, &[payment]).remove(0));
        let ciphertext = encrypt_item(&mut step, &BackupItem { payee, total_before: 0, body });
        let copies = vec![ReceiptCopy { payee, next_sequence: 0, ciphertext }];
        let mut fetcher = CopyFetcher::default();
        fetcher.advance(&mut step, &[payee], &ItemQueue::default());
        step.now.monotonic_ms += 1_000;
        let page = CopyPage { payee, from_sequence: 0, copies };
        assert_eq!(fetcher.handle_pages(&step, holder, vec![page]).len(), 1);
        assert!(fetcher.iter_awaited_holders(&step, payee).any(|it| it == (holder, 0)));
    }

    #[test]
    fn silent_member_is_awaited_for_invoice_lists_only_while_connected_and_until_the_timeout() {
        let (mut step, silent_member) =
            (Step::from_test_network(&TestNetwork::new(7, 0)), AccountId(6));
        let mut fetcher = CopyFetcher::default();
        fetcher.advance(&mut step, &[AccountId(1)], &ItemQueue::default());
        fetcher.holders.retain(|&peer, _| peer == silent_member);
        assert!(!fetcher.is_awaiting_invoice_lists(&step));
        step.now.monotonic_ms += step.tuning.details_timeout_ms / 4 - 1;
        step.peers.set_connected(silent_member, true);
        fetcher.handle_connected(silent_member);
        assert!(fetcher.is_awaiting_invoice_lists(&step));
        fetcher.advance(&mut step, &[AccountId(1)], &ItemQueue::default());
        step.now.monotonic_ms += 1;
        assert!(!fetcher.is_awaiting_invoice_lists(&step));
    }
}
