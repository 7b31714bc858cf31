//! Checks the items that other members return after a loss of disks, a few per step.
//!
//! The member's present node key authenticates an item. An earlier key may be stolen, and a forged receipt would
//! replace a paid id with an unpaid one. So a receipt under such a key is verified, as a payee's is.

use std::collections::{BTreeMap, VecDeque};

use kupari_types::{AccountId, CertificateVerifier, Receipt};

use super::cipher::decrypt_item;
use super::{BackupBody, BackupItem};
use crate::message::Direction::Outgoing;
use crate::step::Step;

/// The work of one step.
const MAX_ITEM_COUNT: usize = 512;
const MAX_PAIRING_COUNT: u64 = 8;

pub(super) struct ReturnedItem {
    pub item: BackupItem,
    /// Whether the present node key encrypted it.
    pub is_authentic: bool,
    pub source: Source,
}

pub(super) enum Source {
    Copy,
    /// `may_follow_gap`: the member had already given up any missing receipt before this one.
    Segment {
        may_follow_gap: bool,
    },
}

impl ReturnedItem {
    pub fn decrypt(step: &Step, bytes: &[u8]) -> Option<Self> {
        let (item, is_authentic) = decrypt_item(step, bytes)?;
        Some(Self { item, is_authentic, source: Source::Copy })
    }
}

#[derive(Default)]
pub(super) struct ItemQueue {
    /// The holders take turns, so that a dishonest one cannot hold up the others.
    holders: VecDeque<(AccountId, VecDeque<ReturnedItem>)>,
}

/// Returns whether `receipt` proves payments of the member.
pub(super) fn is_own_receipt(
    step: &Step,
    verifier: &mut CertificateVerifier,
    receipt: &Receipt,
) -> bool {
    receipt.payer() == step.member && receipt.verify(verifier).is_ok()
}

impl ItemQueue {
    pub fn push_items(&mut self, holder: AccountId, items: impl IntoIterator<Item = ReturnedItem>) {
        let items = VecDeque::from_iter(items);
        if !items.is_empty() {
            self.holders.push_back((holder, items));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    pub fn has_items_of(&self, holder: AccountId) -> bool {
        self.holders.iter().any(|it| it.0 == holder)
    }

    /// Removes the next items of one holder, and returns those that are needed. A saved receipt among them is valid,
    /// and its `total_before` is the coverage that it continues.
    pub fn take_items(
        &mut self,
        step: &Step,
        verifier: &mut CertificateVerifier,
    ) -> Vec<BackupItem> {
        let Some((holder, mut queued)) = self.holders.pop_front() else { return Vec::new() };
        let end_count = verifier.pairing_count() + MAX_PAIRING_COUNT;
        let (mut items, mut totals) = (Vec::new(), BTreeMap::new());
        for _ in 0..MAX_ITEM_COUNT {
            let next = queued.pop_front_if(|_| verifier.pairing_count() < end_count);
            let Some(ReturnedItem { item, is_authentic, source }) = next else { break };
            let BackupItem { payee, total_before, body } = item;
            if !step.membership.registry.is_payee(payee) {
                continue;
            }
            let BackupBody::Saved(receipt) = body else {
                items.push(BackupItem { payee, total_before, body });
                continue;
            };
            let coverage = step.state().get_coverage(Outgoing, payee);
            if receipt.payee != payee
                || receipt.get_sequences().end <= coverage.next_sequence
                || !is_authentic && !is_own_receipt(step, verifier, &receipt)
            {
                continue;
            }
            let Source::Segment { may_follow_gap } = source else {
                for block in receipt.split_into_blocks() {
                    let total_before = block.get_total_before().unwrap_or(total_before);
                    items.push(BackupItem { payee, total_before, body: BackupBody::Saved(block) });
                }
                continue;
            };
            // Segments may exceed the memory, so a receipt after any other gap is not kept.
            let total = totals.entry(payee).or_insert(coverage.total);
            for part in receipt.skip_payments(coverage.next_sequence) {
                if part
                    .get_total_before()
                    .is_some_and(|it| it == *total || may_follow_gap && it > *total)
                {
                    let amount = u64::try_from(part.compute_amount()).unwrap_or(u64::MAX);
                    let total_before = std::mem::replace(total, total.saturating_add(amount));
                    items.push(BackupItem { payee, total_before, body: BackupBody::Saved(part) });
                }
            }
        }
        self.push_items(holder, queued);
        items
    }
}
