//! The quotas for the copies of receipts that the member sends and stores.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;

use super::queue_copies::QueueCopies;
use crate::history::{HistoryBody, ReceiptCopy};
use crate::state::{HistorySink, MemberState};

/// The time in which a used-up quota becomes whole again.
const QUOTA_PERIOD_MS: u64 = 24 * 3_600_000;

/// A token bucket on the Unix clock, which holds and gains `quota_bytes` per [`QUOTA_PERIOD_MS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CopyQuota {
    /// The time of the latest charge, and how long the quota then needed to become whole.
    charged_ms: u64,
    debt_ms: u64,
}

impl CopyQuota {
    /// A clock that is set back refills it too, so that a charge at a wrong time does not last until then.
    fn get_debt_ms(self, now_ms: u64) -> u64 {
        self.debt_ms.saturating_sub(now_ms.abs_diff(self.charged_ms))
    }

    /// Returns whether more than `percentage` of the quota is left at `now_ms`.
    pub fn has_share(self, now_ms: u64, percentage: u64) -> bool {
        self.get_debt_ms(now_ms) < QUOTA_PERIOD_MS / 100 * (100 - percentage)
    }

    pub fn charge_bytes(&mut self, now_ms: u64, byte_count: usize, quota_bytes: u64) {
        let cost_ms = (byte_count as u64 * QUOTA_PERIOD_MS).div_ceil(quota_bytes.max(1));
        *self =
            Self { charged_ms: now_ms, debt_ms: self.get_debt_ms(now_ms).saturating_add(cost_ms) };
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CopyState {
    pub queue: QueueCopies,
    /// For the copies that the member sends.
    pub own_quota: CopyQuota,
    /// By payer, for the copies that the member stores. Its history has only segments of any other payer.
    pub payer_quotas: BTreeMap<AccountId, CopyQuota>,
    /// The number of `FeedRecord::StoreReceiptCopies`, which shows whether one is not committed yet.
    pub store_count: u64,
    /// By payer, the sequence number after its stored segments, and the quota for further ones.
    pub segment_ends: BTreeMap<AccountId, (u64, CopyQuota)>,
}

impl MemberState {
    pub(crate) fn receipt_copies(&self) -> &CopyState {
        &self.feed.receipt_copies
    }

    pub(in crate::feed) fn append_segment(
        &mut self,
        payer: AccountId,
        copies: &[ReceiptCopy],
        quota: CopyQuota,
        history: &mut HistorySink<'_>,
    ) {
        for copy in copies {
            self.feed.receipt_copies.segment_ends.insert(payer, (copy.next_sequence, quota));
            history.push(self.time_ms, || HistoryBody::ReceiptCopy(payer, copy.clone()));
        }
    }

    pub(in crate::feed) fn store_receipt_copies(
        &mut self,
        payer: AccountId,
        copies: &[ReceiptCopy],
        quota: CopyQuota,
        history: &mut HistorySink<'_>,
    ) {
        self.feed.receipt_copies.payer_quotas.insert(payer, quota);
        self.feed.receipt_copies.store_count += 1;
        for copy in copies {
            history.push(self.time_ms, || HistoryBody::ReceiptCopy(payer, copy.clone()));
        }
    }
}
