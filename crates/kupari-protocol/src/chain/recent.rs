//! The latest applied batches, for peers that are slightly behind. No promise depends on them.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, AccountMap, Batch, Head};

/// The memory of a head and its Merkle path.
const HEAD_BYTES: usize = 600;
const MAX_SAMPLE_COUNT: usize = 64;

#[derive(Clone)]
pub(crate) struct AppliedBatch {
    pub batch: Arc<Batch>,
    pub head: Arc<Head>,
}

pub(crate) struct RecentBatches {
    /// By payer, in index order. A merged cut leaves a gap. With the indexes here, a search reads no batch.
    chains: AccountMap<VecDeque<(u64, AppliedBatch)>>,
    /// The payer of each batch, oldest first.
    order: VecDeque<AccountId>,
    /// The last payer of each of the latest bundles of light accounts, newest first.
    light_samples: VecDeque<AccountId>,
    byte_count: usize,
    byte_limit: usize,
}

impl RecentBatches {
    pub fn new(member_count: usize, byte_limit: usize) -> Self {
        let chains = vec![VecDeque::new(); member_count].into();
        Self {
            chains,
            order: VecDeque::new(),
            light_samples: VecDeque::new(),
            byte_count: 0,
            byte_limit,
        }
    }

    pub fn add_accounts(&mut self, account_count: usize) {
        self.chains.members_mut().resize(account_count, VecDeque::new());
    }

    pub fn push(&mut self, mut applied: AppliedBatch) {
        // The totals after each batch would take several times the memory that `byte_count` counts.
        applied.batch = applied.batch.clone_without_totals().into();
        let payer = applied.batch.header().payer;
        let proof = &applied.head.certified.proof;
        if payer.is_light() && proof.leaf_index.checked_add(1) == Some(proof.leaf_count) {
            self.light_samples.truncate(MAX_SAMPLE_COUNT - 1);
            self.light_samples.push_front(payer);
        }
        self.byte_count += applied.batch.estimate_size() + HEAD_BYTES;
        self.chains[payer].push_back((applied.batch.header().index, applied));
        self.order.push_back(payer);
        while self.byte_count > self.byte_limit
            && let Some(payer) = self.order.pop_front()
            && let Some((_, oldest)) = self.chains[payer].pop_front()
        {
            self.byte_count -= oldest.batch.estimate_size() + HEAD_BYTES;
            if self.chains[payer].is_empty() {
                self.chains.reset_light(payer);
            }
        }
    }

    pub fn iter_light_samples(&self) -> impl Iterator<Item = AccountId> {
        self.light_samples.iter().copied()
    }

    /// Iterates over the retained batches of `payer` at `index` and above.
    pub fn iter_from(
        &self,
        payer: AccountId,
        index: u64,
    ) -> impl DoubleEndedIterator<Item = &AppliedBatch> + ExactSizeIterator {
        let chain = &self.chains[payer];
        let start = chain.partition_point(|&(batch_index, _)| batch_index < index);
        chain.range(start..).map(|(_, applied)| applied)
    }

    pub fn get(&self, payer: AccountId, index: u64) -> Option<&AppliedBatch> {
        self.iter_from(payer, index).next().filter(|applied| applied.batch.header().index == index)
    }
}
