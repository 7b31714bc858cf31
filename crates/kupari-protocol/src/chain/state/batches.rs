//! Moves certified batches into the cut.

use std::sync::Arc;

use kupari_types::{AccountId, Batch, Certificate, Cut, Digest, Head, HeaderBody, MerkleTree};

use super::{ChainEvent, ChainObserver};
use crate::safety::Abstention;
use crate::state::{MemberState, Recovery};

/// Returns the heads of `batches`, which are the leaves of `tree` that are not among the `repeated` ones.
pub(in crate::chain) fn create_heads(
    batches: &[Arc<Batch>],
    repeated: &[(u32, Digest)],
    certificate: &Arc<Certificate>,
    tree: &MerkleTree,
) -> Vec<Arc<Head>> {
    assert_eq!(tree.root(), certificate.root, "tree is that of the certified bundle");
    let indexes = (0..).filter(|index| repeated.binary_search_by_key(index, |it| it.0).is_err());
    let create_head = |(batch, index): (&Arc<Batch>, u32)| {
        Arc::new(Head::new(batch, certificate, tree, index as usize))
    };
    batches.iter().zip(indexes).map(create_head).collect()
}

impl MemberState {
    pub(crate) fn certify_locks(
        &mut self,
        certificate: &Arc<Certificate>,
        payers: &[AccountId],
        repeated: &[(u32, Digest)],
        heads: &[Arc<Head>],
        observer: &mut ChainObserver<'_>,
    ) {
        let get_locks = |run: &[AccountId]| &self.get_locked_chain(run[0]).batches[..run.len()];
        let batches = Vec::from_iter(payers.chunk_by(PartialEq::eq).flat_map(get_locks).cloned());
        self.apply_bundle_batches(certificate, &batches, repeated, heads, observer);
    }

    /// Applies the `batches` of a bundle whose other leaves are `repeated`, and derives their `heads` if those are empty.
    pub(crate) fn apply_bundle_batches(
        &mut self,
        certificate: &Arc<Certificate>,
        batches: &[Arc<Batch>],
        repeated: &[(u32, Digest)],
        heads: &[Arc<Head>],
        observer: &mut ChainObserver<'_>,
    ) {
        let heads = if heads.is_empty() {
            let mut leaves = Vec::from_iter(batches.iter().map(|batch| *batch.digest()));
            repeated.iter().for_each(|&(index, digest)| leaves.insert(index as usize, digest));
            create_heads(batches, repeated, certificate, &MerkleTree::new(leaves))
        } else {
            heads.to_vec()
        };
        for (batch, head) in batches.iter().zip(heads) {
            self.apply_batch(batch, head, observer);
        }
    }

    pub(crate) fn apply_batch(
        &mut self,
        batch: &Batch,
        head: Arc<Head>,
        observer: &mut ChainObserver<'_>,
    ) {
        self.advance_head(&head, observer, |cut| cut.apply_batch(batch, head.clone()));
    }

    /// Moves a chain to `head` by `update_cut`, and updates everything that depends on the head.
    pub(crate) fn advance_head(
        &mut self,
        head: &Head,
        observer: &mut ChainObserver<'_>,
        update_cut: impl FnOnce(&mut Cut),
    ) {
        let (header, payer) = (head.header(), head.header().payer);
        let was_abstaining = self.chain.abstention.is_some_and(|abstention| {
            abstention.covers(&self.chain.cut, &self.chain.ledger, payer)
        });
        let is_known_seal = header.outflow == self.chain.cut.get_outflow(payer)
            && matches!(header.body, HeaderBody::Seal { previous_index } if previous_index <= self.chain.cut.get_index(payer));
        let is_locked =
            self.get_locked_chain(payer).batches.iter().any(|lock| lock.header() == header);
        update_cut(&mut self.chain.cut);
        self.release_locks(head, was_abstaining);
        // A skip or seal that the locked chain does not lead to voids the batches above it.
        let is_voiding = !is_locked && (header.is_skip() || header.is_seal());
        let last_index = if is_voiding { u64::MAX } else { header.index };
        let decided =
            self.chain.stored_remittances.extract_if((payer, 0)..=(payer, last_index), |_, _| true);
        decided.for_each(drop);
        if payer == self.member {
            observer(self, ChainEvent::OwnHead { head, is_known_seal });
        }
    }

    fn release_locks(&mut self, head: &Head, was_abstaining: bool) {
        let (header, digest) =
            (head.header(), *self.chain.cut.get_head_digest(head.header().payer));
        // A share on such a header may be from before the rollback that the member abstains for.
        let is_abstaining = self.chain.abstention.is_some_and(|abstention| {
            abstention.covers(&self.chain.cut, &self.chain.ledger, header.payer)
        });
        let chain = &mut self.chain.locks[header.payer];
        let released = chain.release(header, &digest);
        if header.payer.is_light() && chain.batches.is_empty() {
            self.chain.locked_light_payers.remove(&header.payer);
        }
        // A version 1 header ends no abstention, and its endorsers may have recovered their locks from peers.
        if !header.is_version_1() {
            if was_abstaining {
                chain.floor = chain.floor.max(header.index);
            }
            // The member has endorsed a header that its disks lack, so they are old. Its own chain
            // does not show that if it has not paid since.
            if self.chain.recovery == Some(Recovery::Locks)
                && !is_abstaining
                && head.certified.certificate.signers.contains(self.member)
                && released.last().is_none_or(|lock| *lock.digest() != digest)
            {
                // The leader records the report, because earlier logs must replay without one.
                self.chain.is_rollback_due = true;
                if !was_abstaining {
                    self.chain.abstention = Some(Abstention::AwaitingHeight);
                }
            }
        }
        released.iter().for_each(|lock| self.check_released_lock(lock, head));
    }
}
