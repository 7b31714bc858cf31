//! Chooses the chain that a restored ledger continues.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::{Committee, CutEntry, MemberId};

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
    /// By run, the latest block whose accepted cut a node has presented, and that cut.
    cuts: BTreeMap<u64, (BlockId, Vec<CutEntry>)>,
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
            cuts: BTreeMap::new(),
        }
    }

    /// Returns whether a candidate contains `block`. If not, the node must present its view.
    pub(crate) fn add_vote(&mut self, member: MemberId, block: BlockId, is_observed: bool) -> bool {
        let Vote { observed, fetched, .. } = &mut self.votes[member.index()];
        let vote = if is_observed { observed } else { fetched };
        *vote = std::cmp::max_by_key(block, *vote, |block| block.height);
        self.contains_block(block)
    }

    /// Returns whether no lost block after `view` can have ended a seal that a restore has started.
    /// `restore_age` is the first block of a restore, and the monotonic milliseconds since.
    ///
    /// A quorum has then seen no block since the latest restore, so no quorum has reported, and less
    /// than half of the closing window has passed.
    pub(crate) fn is_restore_unseen(
        &self,
        committee: &Committee,
        view: &LedgerView,
        restore_age: Option<(u64, u64)>,
    ) -> bool {
        let Some((restore_height, age_ms)) = restore_age else { return false };
        let parameters = committee.genesis().parameters;
        let max_age_ms =
            (parameters.closing_window_blocks / 2).saturating_mul(parameters.block_interval_ms);
        let is_earlier =
            |block: &BlockId| block.height < restore_height && view.contains_block(*block);
        let votes = self.votes.iter().filter(|vote| {
            vote.get_block().is_some() && [vote.observed, vote.fetched].iter().all(is_earlier)
        });
        view.lineage.find_restore_height() == Some(restore_height)
            && age_ms < max_age_ms
            && votes.count() >= committee.quorum_size()
    }

    /// Takes a verified `view`.
    pub(crate) fn add_candidate(&mut self, view: LedgerView) {
        if !self.contains_block(view.get_block_id()) {
            self.candidates.retain(|candidate| !view.contains_block(candidate.get_block_id()));
            self.candidates.push(view.into());
        }
    }

    /// Returns whether this election has the accepted cut of `block`, or of a later block of its run.
    pub(crate) fn has_cut(&self, block: BlockId) -> bool {
        self.cuts.get(&block.run_id).is_some_and(|(known, _)| known.height >= block.height)
    }

    /// Takes a verified `view`, and all `entries` of its accepted cut.
    pub(crate) fn add_cut(&mut self, view: LedgerView, entries: Vec<CutEntry>) {
        let block = view.get_block_id();
        if view.has_settled_payments() && !self.has_cut(block) {
            self.cuts.insert(block.run_id, (block, entries));
        }
        self.add_candidate(view);
    }

    /// Returns the latest presented cut of the chain of `view`, or no entries.
    pub(crate) fn find_cut(&self, view: &LedgerView) -> &[CutEntry] {
        let cuts = self.cuts.values().filter(|(block, _)| view.contains_block(*block));
        cuts.max_by_key(|(block, _)| block.height).map_or(&[], |(_, entries)| entries)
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
        let results =
            self.candidates.iter().map(|view| (view.clone(), self.count_supporters(view)));
        results.max_by_key(|(view, supporter_count)| (*supporter_count, view.height))
    }

    /// Returns the number of members that follow the chain of `view`.
    pub(crate) fn count_supporters(&self, view: &LedgerView) -> usize {
        let blocks = self.votes.iter().filter_map(Vote::get_block);
        blocks.filter(|&block| view.contains_block(block)).count()
    }

    /// Returns the number of members that follow any candidate.
    pub(crate) fn count_voters(&self) -> usize {
        self.votes.iter().filter_map(Vote::get_block).filter(|&it| self.contains_block(it)).count()
    }

    /// Returns whether the members that have not voted cannot change the winner.
    pub(crate) fn is_decided(&self) -> bool {
        let Some((winner, supporter_count)) = self.find_winner() else { return false };
        let others = self.candidates.iter().filter(|&view| *view != winner);
        let second_count = others.map(|view| self.count_supporters(view)).max().unwrap_or(0);
        let absent_count = self.votes.len() - self.count_voters();
        absent_count == 0 || supporter_count > second_count + absent_count
    }

    pub(crate) fn candidates(&self) -> &[Arc<LedgerView>] {
        &self.candidates
    }

    fn contains_block(&self, block: BlockId) -> bool {
        self.candidates.iter().any(|candidate| candidate.contains_block(block))
    }
}
