//! Chooses the chain that a restored ledger continues.

use std::sync::Arc;

use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::{Committee, MemberId};

use crate::attestations::Attestations;

/// The chains that the ledger has published, and which of them each member follows.
///
/// A candidate is signed by the ledger or attested by f + 1 members, so a Byzantine member can neither
/// invent one nor fill the memory. Among a quorum of supporters, most are honest.
pub(crate) struct ChainElection {
    /// The latest known view of each fork.
    candidates: Vec<Arc<LedgerView>>,
    /// By member.
    votes: Vec<Vote>,
    pub(crate) attestations: Attestations,
}

/// The highest blocks that the nodes of one member have named.
#[derive(Clone, Copy, Default)]
struct Vote {
    /// From the member's replicated state.
    observed: BlockId,
    /// One that a node has fetched itself. A node without its siblings may have followed a fork.
    fetched: BlockId,
}

impl Vote {
    fn get_block(&self) -> Option<BlockId> {
        [self.observed, self.fetched].into_iter().find(|block| block.height > 0)
    }
}

impl ChainElection {
    pub(crate) fn new(member_count: usize) -> Self {
        Self {
            candidates: Vec::new(),
            votes: vec![Vote::default(); member_count],
            attestations: Attestations::new(member_count),
        }
    }

    /// Returns whether a candidate contains `block`. If not, the node must present its view.
    pub(crate) fn add_vote(&mut self, member: MemberId, block: BlockId, is_observed: bool) -> bool {
        let Vote { observed, fetched } = &mut self.votes[member.index()];
        let vote = if is_observed { observed } else { fetched };
        *vote = std::cmp::max_by_key(block, *vote, |block| block.height);
        self.contains_block(block)
    }

    /// Takes a verified `view`.
    pub(crate) fn add_candidate(&mut self, view: LedgerView) {
        if !self.contains_block(view.get_block_id()) {
            self.candidates.retain(|candidate| !view.contains_block(candidate.get_block_id()));
            self.candidates.push(view.into());
        }
    }

    /// Takes a `view` without a signature, on which `member` says that it has acted.
    pub(crate) fn add_attestation(
        &mut self,
        committee: &Committee,
        member: MemberId,
        view: LedgerView,
    ) {
        if self.attestations.insert_view(committee, member, &view) {
            self.add_candidate(view);
        }
    }

    /// Returns the candidate that most members follow, and their number. A tie goes to the longest.
    pub(crate) fn find_winner(&self) -> Option<(Arc<LedgerView>, usize)> {
        let count_supporters = |view: &LedgerView| {
            self.votes
                .iter()
                .filter_map(Vote::get_block)
                .filter(|&block| view.contains_block(block))
                .count()
        };
        let results = self.candidates.iter().map(|view| (view.clone(), count_supporters(view)));
        results.max_by_key(|(view, supporter_count)| (*supporter_count, view.height))
    }

    pub(crate) fn candidates(&self) -> &[Arc<LedgerView>] {
        &self.candidates
    }

    fn contains_block(&self, block: BlockId) -> bool {
        self.candidates.iter().any(|candidate| candidate.contains_block(block))
    }
}
