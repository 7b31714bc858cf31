//! Every payer's chain as this member knows it: the cut, the locks and the ledger's view.

mod ancestors;
pub(crate) mod apply;
pub(crate) mod conflicts;
pub(crate) mod evidence;
pub(crate) mod fetch_queue;
mod format_version;
pub(crate) mod handler;
pub(crate) mod kept_headers;
pub(crate) mod ledger_cut;
pub(crate) mod membership;
pub(crate) mod message;
pub(crate) mod named_blocks;
pub(crate) mod pacemaker;
pub(crate) mod pages;
pub(crate) mod preverifier;
pub(crate) mod recent;
pub(crate) mod record;
pub(crate) mod released;
pub(crate) mod rules;
pub(crate) mod seals;
pub(crate) mod state;
pub(crate) mod verified;
pub(crate) mod view_age;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kupari_types::{AccountId, Batch, CertificateVerifier, Membership};

use self::conflicts::Conflicts;
use self::fetch_queue::FetchQueue;
use self::kept_headers::KeptHeaders;
use self::named_blocks::NamedBlocks;
use self::pages::Pages;
use self::preverifier::Preverifier;
use self::recent::RecentBatches;
use self::view_age::ViewAge;
use crate::safety::Voter;
use crate::step::Step;

/// Enough for the certificates of every head, and of the bundles of several minutes.
const CERTIFICATE_CAPACITY: usize = 3_500;

/// What the leader knows about the chains beyond the replicated state.
pub(crate) struct Chain {
    pub view_age: ViewAge,
    pub recent: RecentBatches,
    pub kept_headers: KeptHeaders,
    pub conflicts: Conflicts,
    pub named_blocks: NamedBlocks,
    pub fetch_queue: FetchQueue,
    pub pages: Pages,
    pub verifier: CertificateVerifier,
    pub preverifier: Preverifier,
    /// The payers whose heads the ledger cannot accept, according to the node's watcher.
    pub unsettleable_payers: BTreeSet<AccountId>,
    /// Whether the node has taken part in a restore of the ledger, and has no block of the restored chain yet.
    pub is_restore_pending: bool,
    /// By payer, the highest index of a verified head that lacks a payment of the cut, and so is never merged.
    pub refused_indexes: BTreeMap<AccountId, u64>,
    /// By peer and payer, the highest head that the peer has supplied during a recovery without its funding.
    pub unfunded_indexes: BTreeMap<(AccountId, AccountId), u64>,
}

impl Step {
    /// Returns whether the cut has reached the index of `batch`, whose payer is a member.
    pub fn is_applied(&self, batch: &Batch) -> bool {
        batch.header().index <= self.state().cut().get_index(batch.header().payer)
    }
}

impl Chain {
    pub fn new(step: &Step) -> Self {
        let member_count = step.membership.registry.account_count();
        step.membership.registry.light().insert_all(&step.state().ledger().light);
        Self {
            view_age: ViewAge::default(),
            recent: RecentBatches::new(member_count, step.tuning.recent_bytes),
            kept_headers: KeptHeaders::default(),
            conflicts: Conflicts::new(member_count),
            named_blocks: NamedBlocks::default(),
            fetch_queue: FetchQueue::default(),
            pages: Pages::default(),
            unsettleable_payers: BTreeSet::new(),
            is_restore_pending: false,
            verifier: CertificateVerifier::new(step.membership.clone(), CERTIFICATE_CAPACITY),
            preverifier: Preverifier::default(),
            refused_indexes: BTreeMap::new(),
            unfunded_indexes: BTreeMap::new(),
        }
    }

    pub fn set_membership(&mut self, membership: &Arc<Membership>) {
        self.recent.add_accounts(membership.registry.account_count());
        self.conflicts.add_accounts(membership.registry.account_count());
        self.verifier.update_membership(membership);
        self.view_age.cancel_round();
    }

    /// Returns an instance whose view does not age.
    #[cfg(test)]
    pub fn from_test_step(step: &Step) -> Self {
        let mut chain = Self::new(step);
        chain.view_age.own_bound =
            Some(view_age::HeightBound::from_answer(&step.membership, 0, u64::MAX));
        chain
    }

    /// Returns why the member endorses nothing at present, if so.
    pub fn get_endorsement_blocker(&self, step: &Step) -> Option<&'static str> {
        self.get_voter(step).get_blocker()
    }

    pub fn get_voter<'a>(&self, step: &'a Step) -> Voter<'a> {
        let (membership, state) = (&step.membership, step.state());
        let view_age_ms =
            self.view_age.compute_age_ms(membership, state.ledger().height, step.now_ms());
        state.get_voter(
            membership,
            view_age_ms,
            step.has_quorum_connected(),
            step.has_current_key(),
        )
    }
}
