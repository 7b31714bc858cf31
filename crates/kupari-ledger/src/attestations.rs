//! Establishes a view whose signature no node has, because an earlier release stored none.

use kupari_types::ledger::{BlockId, LedgerStatement, LedgerView};
use kupari_types::{Committee, Digest, MemberId};

/// What a member says that it has acted on.
#[derive(Clone, Copy)]
struct Attestation {
    block: BlockId,
    time_ms: u64,
    /// Of the view without its stamp, because members stop at different heights.
    state_digest: Digest,
}

/// The latest attestation of each member. Any f + 1 of them include an honest one.
pub(crate) struct Attestations(Vec<Option<Attestation>>);

impl Attestations {
    pub(crate) fn new(member_count: usize) -> Self {
        Self(vec![None; member_count])
    }

    /// Records that `member` has acted on `view`. Returns whether f + 1 members have acted on the same
    /// state, in that block or a later one.
    pub(crate) fn insert_view(
        &mut self,
        committee: &Committee,
        member: MemberId,
        view: &LedgerView,
    ) -> bool {
        let genesis_stamp = LedgerView::from_genesis(committee).get_stamp();
        let state_digest = view.with_stamp(genesis_stamp).compute_digest(committee);
        let (block, time_ms) = (view.get_block_id(), view.time_ms);
        self.0[member.index()] = Some(Attestation { block, time_ms, state_digest });
        let supporters = self.0.iter().flatten().filter(|other| {
            other.state_digest == state_digest
                && other.block.height >= block.height
                && other.time_ms >= time_ms
        });
        supporters.count() > committee.fault_tolerance()
    }

    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.0.iter().flatten().map(|attestation| attestation.block)
    }
}
