//! Collects what the members' nodes present to a restore: their latest views, and their cuts.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_contract::{Contract, HeadPool, IncompleteCut};
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::{AccountId, CutEntry, CutError, MemberSet, Membership, Roster};

/// One member may add the heads of this many cuts from each [`CutSource`], which bounds the memory.
const MAX_CUTS_PER_MEMBER: usize = 8;

/// Where a node has a cut from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum CutSource {
    /// Its member's state, which changes with every payment.
    Member,
    /// Its copy of the accepted cut.
    Ledger,
}

/// The latest known view of one chain. The ledger has signed it, or f + 1 members vouch for it, so no member can invent one.
pub(super) struct Chain {
    pub(super) view: LedgerView,
    /// The members that have named a block of this chain.
    pub(super) followers: MemberSet,
}

pub(crate) struct Collector {
    account_count: usize,
    keys: Arc<SecretKeys>,
    /// There are several only if the ledger has forked.
    pub(super) chains: Vec<Chain>,
    /// By member, the latest view that release 0.1.0 stored without the ledger's signature.
    unsigned_views: BTreeMap<AccountId, LedgerView>,
    pub(super) heads: HeadPool,
    head_counts: BTreeMap<(AccountId, CutSource), usize>,
    /// Whether `heads` lacked an accepted head at the latest [`Collector::check_heads`].
    pub(crate) needs_heads: bool,
}

impl Collector {
    pub(super) fn new(membership: Arc<Membership>, keys: Arc<SecretKeys>) -> Self {
        Self {
            account_count: membership.registry.account_count(),
            keys,
            chains: Vec::new(),
            unsigned_views: BTreeMap::new(),
            heads: HeadPool::new(membership),
            head_counts: BTreeMap::new(),
            needs_heads: true,
        }
    }

    /// Notes that `member` has acted on `block`. Returns whether a known chain contains it. If not,
    /// the node must present its view.
    pub(crate) fn add_follower(&mut self, member: AccountId, block: BlockId) -> bool {
        // A node without a view may have lost its disk, so it shows nothing about later blocks.
        if block.height == 0 {
            return true;
        }
        let mut is_known = false;
        for chain in self.chains.iter_mut().filter(|chain| chain.view.contains_block(block)) {
            chain.followers.insert(member);
            is_known = true;
        }
        is_known
    }

    /// Takes a verified `view`.
    pub(crate) fn add_view(&mut self, view: LedgerView) {
        self.heads.update_roster(&view);
        self.account_count = self.account_count.max(view.accounts.len() + view.light.count());
        if self.chains.iter().any(|chain| chain.view.contains_block(view.get_block_id())) {
            return;
        }
        match self.chains.iter_mut().find(|chain| view.contains_block(chain.view.get_block_id())) {
            Some(chain) => chain.view = view,
            None => self.chains.push(Chain { view, followers: MemberSet::default() }),
        }
    }

    /// Takes the unsigned `view` of `member`. Once f + 1 members have its state, one of them is honest. That state
    /// then counts, at a height and a time that an honest member's view has reached.
    pub(crate) fn add_unsigned_view(
        &mut self,
        membership: &Membership,
        member: AccountId,
        view: LedgerView,
    ) {
        // The ledger has signed every view since the first change of the roster, and former members' keys prove nothing.
        if **membership.roster() != Roster::default() || !membership.committee.contains(member) {
            return;
        }
        self.unsigned_views.insert(member, view);
        let views = self.unsigned_views.values();
        let mut views =
            Vec::from_iter(views.filter(|it| it.has_same_state(&self.unsigned_views[&member])));
        views.sort_by_key(|view| Reverse(view.height));
        if let Some(latest @ [.., lowest]) = views.get(..=membership.committee.fault_tolerance()) {
            let time_ms = latest.iter().map(|view| view.time_ms).fold(u64::MAX, u64::min);
            self.add_view(LedgerView { time_ms, ..LedgerView::clone(lowest) });
        }
    }

    /// Takes the unverified `entries` of one cut, unless `member` has used up its quota.
    pub(crate) fn add_cut(
        &mut self,
        member: AccountId,
        source: CutSource,
        entries: &[CutEntry],
    ) -> Result<(), CutError> {
        let head_count = self.head_counts.entry((member, source)).or_default();
        if *head_count < MAX_CUTS_PER_MEMBER * self.account_count {
            for entry in entries.iter().take(self.account_count) {
                *head_count += usize::from(self.heads.insert_entry(entry)?);
            }
        }
        Ok(())
    }

    /// Returns the chain that most members follow. A tie goes to the latest.
    pub(super) fn find_main_chain(&self) -> Option<&Chain> {
        self.chains.iter().max_by_key(|Chain { view, followers }| {
            (followers.len(), view.lineage.get_restore_epoch(), view.height)
        })
    }

    /// Fails if the heads do not suffice to continue the main chain. Updates `needs_heads`.
    pub(super) fn check_heads(&mut self) -> Result<(), IncompleteCut> {
        self.needs_heads = true;
        let Some(Chain { view, .. }) = self.find_main_chain() else { return Ok(()) };
        let contract = Contract::rebuild(self.keys.clone(), view, &self.heads, Vec::new())?;
        let mut accounts = view.iter_accounts();
        let needs_heads = accounts
            .any(|(payer, it)| contract.accepted_cut().get_index(payer) < it.accepted_index);
        drop(accounts);
        self.needs_heads = needs_heads;
        Ok(())
    }
}
