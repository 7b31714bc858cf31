//! The latest applied batches, for peers that are slightly behind. No promise depends on them.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, AccountMap, Batch, Head};

/// The memory of a head and its Merkle path.
const HEAD_BYTES: usize = 600;
/// Light accounts' batches get this multiple of the members' memory: 3 s of them at 10,000 per second.
const LIGHT_LIMIT_FACTOR: usize = 8;
const MAX_SAMPLE_COUNT: usize = 64;

#[derive(Clone)]
pub(crate) struct AppliedBatch {
    pub batch: Arc<Batch>,
    pub head: Arc<Head>,
}

struct EvictionQueue {
    /// The payer of each batch, oldest first.
    payers: VecDeque<AccountId>,
    byte_count: usize,
    byte_limit: usize,
}

pub(crate) struct RecentBatches {
    /// By payer, in index order. A merged cut leaves a gap. With the indexes here, a search reads no batch.
    chains: AccountMap<VecDeque<(u64, AppliedBatch)>>,
    /// For members and for light accounts, so that neither evicts the other's batches.
    queues: [EvictionQueue; 2],
    /// The last payer of each of the latest bundles of light accounts, newest first.
    light_samples: VecDeque<AccountId>,
}

impl RecentBatches {
    pub fn new(member_count: usize, byte_limit: usize) -> Self {
        let chains = vec![VecDeque::new(); member_count].into();
        let queues = [byte_limit, byte_limit.saturating_mul(LIGHT_LIMIT_FACTOR)]
            .map(|byte_limit| EvictionQueue { payers: VecDeque::new(), byte_count: 0, byte_limit });
        Self { chains, queues, light_samples: VecDeque::new() }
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
        let queue = &mut self.queues[usize::from(payer.is_light())];
        queue.byte_count += applied.batch.estimate_size() + HEAD_BYTES;
        self.chains[payer].push_back((applied.batch.header().index, applied));
        queue.payers.push_back(payer);
        while queue.byte_count > queue.byte_limit
            && let Some(payer) = queue.payers.pop_front()
            && let Some((_, oldest)) = self.chains[payer].pop_front()
        {
            queue.byte_count -= oldest.batch.estimate_size() + HEAD_BYTES;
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
    ) -> impl ExactSizeIterator<Item = &AppliedBatch> + DoubleEndedIterator {
        let chain = &self.chains[payer];
        let start = chain.partition_point(|&(batch_index, _)| batch_index < index);
        chain.range(start..).map(|(_, applied)| applied)
    }

    pub fn get(&self, payer: AccountId, index: u64) -> Option<&AppliedBatch> {
        self.iter_from(payer, index).next().filter(|applied| applied.batch.header().index == index)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Cut;
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn light_batches_evict_no_batch_of_a_member() {
        let (network, member) = (TestNetwork::new(4, 0), AccountId(1));
        let batch = Arc::new(network.create_batch(&Cut::new(&network.membership), member, &[]));
        let head = network.certify(&batch, &[member]);
        let byte_limit = batch.clone_without_totals().estimate_size() + HEAD_BYTES;
        let mut recent = RecentBatches::new(4, byte_limit);
        recent.push(AppliedBatch { batch: batch.clone(), head: head.clone() });
        let light_payers = (0..2 * LIGHT_LIMIT_FACTOR).map(AccountId::from_light_index);
        for payer in light_payers.clone() {
            let mut signed = batch.signed().clone();
            signed.header.payer = payer;
            let batch = Batch::new(signed, batch.payments().clone()).into();
            recent.push(AppliedBatch { batch, head: head.clone() });
        }
        let is_retained = |payer: &AccountId| recent.get(*payer, batch.header().index).is_some();
        assert!(is_retained(&member));
        assert_eq!(light_payers.filter(is_retained).count(), LIGHT_LIMIT_FACTOR);
    }
}
