//! Stores the encrypted receipts of the member's predecessors, and returns them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use kupari_types::AccountId;

use crate::feed::record::FeedRecord;
use crate::message::FeedMessage;
use crate::payments::failure_backup::is_successor;
use crate::step::Step;

/// What a backup replica retains for one payer. Later receipts displace the oldest.
pub(crate) const MAX_BACKUP_BYTES: usize = 512 << 10;
/// An item counts as at least this size, which bounds their number. A receipt is larger.
const MIN_ITEM_BYTES: usize = 256;
pub(crate) const MAX_BACKUP_ITEM_COUNT: usize = MAX_BACKUP_BYTES / MIN_ITEM_BYTES;
const BYTES_PER_MS: u64 = 64;

/// By payer, oldest first.
pub(crate) type ReceiptBackups = BTreeMap<AccountId, VecDeque<Bytes>>;

/// A token bucket that allows [`BYTES_PER_MS`], and bursts of [`MAX_BACKUP_BYTES`].
#[derive(Default)]
pub(super) struct RateLimiter {
    /// When the bucket is full again.
    full_ms: u64,
}

impl RateLimiter {
    pub fn has_allowance(&self, now_ms: u64) -> bool {
        self.full_ms.saturating_sub(now_ms) * BYTES_PER_MS < MAX_BACKUP_BYTES as u64
    }

    pub fn charge_bytes(&mut self, now_ms: u64, byte_count: usize) {
        self.full_ms =
            self.full_ms.max(now_ms) + byte_count.max(MIN_ITEM_BYTES) as u64 / BYTES_PER_MS;
    }
}

#[derive(Default)]
pub(crate) struct BackupReplica {
    /// By payer, and whether it limits queries rather than writes.
    limiters: BTreeMap<(AccountId, bool), RateLimiter>,
}

impl BackupReplica {
    pub fn store_item(&mut self, step: &mut Step, payer: AccountId, item: Bytes) {
        if is_successor(&step.membership, step.member, payer)
            && self.try_charge(step, payer, false, item.len())
        {
            step.record_lazily(FeedRecord::AppendReceiptBackup(payer, item));
        }
    }

    /// Answers any `payer`, because an admission may have displaced this member from its successors.
    pub fn answer_query(&mut self, step: &mut Step, payer: AccountId) {
        let items = step.state().receipt_backups().get(&payer).cloned().unwrap_or_default();
        if self.try_charge(step, payer, true, sum_item_bytes(&items)) {
            step.send(payer, FeedMessage::ReceiptBackup(items.into()));
        }
    }

    fn try_charge(
        &mut self,
        step: &Step,
        payer: AccountId,
        is_query: bool,
        byte_count: usize,
    ) -> bool {
        let limiter = self.limiters.entry((payer, is_query)).or_default();
        let has_allowance = limiter.has_allowance(step.now_ms());
        if has_allowance {
            limiter.charge_bytes(step.now_ms(), byte_count);
        }
        has_allowance
    }
}

fn sum_item_bytes(items: &VecDeque<Bytes>) -> usize {
    items.iter().map(|item| item.len().max(MIN_ITEM_BYTES)).sum()
}

pub(crate) fn append_backup(backups: &mut ReceiptBackups, payer: AccountId, item: &Bytes) {
    let items = backups.entry(payer).or_default();
    items.push_back(item.clone());
    let mut byte_count = sum_item_bytes(items);
    while byte_count > MAX_BACKUP_BYTES
        && let Some(oldest) = items.pop_front()
    {
        byte_count -= oldest.len().max(MIN_ITEM_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn flood_is_limited_in_rate_and_size_and_only_predecessors_are_served() {
        let mut step = Step::from_test_network(&TestNetwork::new(20, 0));
        let (mut replica, [stranger, predecessor]) =
            (BackupReplica::default(), [1, 19].map(AccountId));
        let mut flood_replica = |step: &mut Step, first_byte: u8| {
            for payer in [stranger, predecessor].repeat(1_000) {
                replica.store_item(step, payer, vec![first_byte; 1_024].into());
            }
        };
        flood_replica(&mut step, 1);
        step.now.monotonic_ms += 1_000;
        flood_replica(&mut step, 2);
        let backups = step.state().receipt_backups();
        assert_eq!(Vec::from_iter(backups.keys()), [&predecessor]);
        assert_eq!(sum_item_bytes(&backups[&predecessor]), MAX_BACKUP_BYTES);
        assert_eq!(backups[&predecessor].iter().filter(|item| item[0] == 2).count(), 63);
    }
}
