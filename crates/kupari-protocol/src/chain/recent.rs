//! The latest applied batches, for peers that are slightly behind. No promise depends on them.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, Batch, Head};

/// The memory of a head and its Merkle path.
const HEAD_BYTES: usize = 600;

#[derive(Clone)]
pub(crate) struct AppliedBatch {
    pub batch: Arc<Batch>,
    pub head: Arc<Head>,
}

pub(crate) struct RecentBatches {
    /// By payer, in index order. A merged cut leaves a gap. With the indexes here, a search reads no batch.
    chains: Vec<VecDeque<(u64, AppliedBatch)>>,
    /// The payer of each batch, oldest first.
    order: VecDeque<AccountId>,
    byte_count: usize,
    byte_limit: usize,
}

impl RecentBatches {
    pub fn new(member_count: usize, byte_limit: usize) -> Self {
        let chains = (0..member_count).map(|_| VecDeque::new()).collect();
        Self { chains, order: VecDeque::new(), byte_count: 0, byte_limit }
    }

    pub fn push(&mut self, applied: AppliedBatch) {
        let payer = applied.batch.header().payer;
        self.byte_count += applied.batch.estimate_size() + HEAD_BYTES;
        self.chains[payer.index()].push_back((applied.batch.header().index, applied));
        self.order.push_back(payer);
        while self.byte_count > self.byte_limit
            && let Some(payer) = self.order.pop_front()
            && let Some((_, oldest)) = self.chains[payer.index()].pop_front()
        {
            self.byte_count -= oldest.batch.estimate_size() + HEAD_BYTES;
        }
    }

    /// Iterates over the retained batches of `payer` at `index` and above.
    pub fn iter_from(
        &self,
        payer: AccountId,
        index: u64,
    ) -> impl ExactSizeIterator<Item = &AppliedBatch> {
        let chain = &self.chains[payer.index()];
        let start = chain.partition_point(|&(batch_index, _)| batch_index < index);
        chain.range(start..).map(|(_, applied)| applied)
    }

    pub fn get(&self, payer: AccountId, index: u64) -> Option<&AppliedBatch> {
        self.iter_from(payer, index).next().filter(|applied| applied.batch.header().index == index)
    }
}
