//! What a running ledger knows about whether both of its copies have lost blocks.
//!
//! The disks cannot show that, and a node that has a lost block stops the ledger in a [rollback](crate::rollback).
//! None of this is stored, because an old copy would have it too.

use std::collections::BTreeMap;

use kupari_types::ledger::LedgerView;
use kupari_types::{AccountId, Digest, MemberSet, Membership};

/// Several closing windows at the default block interval.
const MAX_DIGEST_COUNT: usize = 1 << 16;

pub(crate) struct ChainEvidence {
    /// The height that this process has loaded.
    start_height: u64,
    /// The members that have named a block of this chain as their latest since then.
    confirmers: MemberSet,
    /// By height, of the latest blocks that this process has produced.
    block_digests: BTreeMap<u64, Digest>,
}

impl ChainEvidence {
    pub(crate) fn new(start_height: u64) -> Self {
        Self { start_height, confirmers: MemberSet::default(), block_digests: BTreeMap::new() }
    }

    pub(crate) fn add_confirmer(&mut self, member: AccountId) {
        self.confirmers.insert(member);
    }

    /// Returns whether the height of `view` bounds every block that a certified header names, whatever `abstainer` has forgotten.
    ///
    /// A quorum of other members includes an honest endorser of each such header, which would have stopped this process.
    /// Ending an abstention takes as many anyway. In case one only withholds its queries, a closing window of blocks
    /// suffices too, because such an endorser reaches the ledger within one. The first block has its [own rule](crate::first_block).
    pub(crate) fn is_height_confirmed(
        &self,
        membership: &Membership,
        view: &LedgerView,
        abstainer: AccountId,
    ) -> bool {
        let (committee, parameters) =
            (&membership.committee, membership.config.genesis().parameters);
        let others = || committee.members().filter(|&member| member != abstainer);
        let confirmer_count = others().filter(|&member| self.confirmers.contains(member)).count();
        self.start_height == 0
            || confirmer_count >= committee.quorum_size().min(others().count())
            || view.height.saturating_sub(self.start_height) >= parameters.closing_window_blocks
    }

    pub(crate) fn add_block(&mut self, view: &LedgerView) {
        self.block_digests.insert(view.height, view.block_digest);
        if self.block_digests.len() > MAX_DIGEST_COUNT {
            self.block_digests.pop_first();
        }
    }

    /// Returns whether this process has produced another block than that with `digest` at `height`. A process that
    /// is resumed from a memory snapshot repeats heights within one run, so the blocks' ids do not show that.
    pub(crate) fn has_other_block(&self, height: u64, digest: Digest) -> bool {
        self.block_digests.get(&height).is_some_and(|own_digest| *own_digest != digest)
    }
}
