//! The replicated state of the payers' chains.

pub(crate) mod batches;
pub(crate) mod coverage;
pub(crate) mod evidence;
pub(crate) mod logged_batch;
pub(crate) mod recovery;
pub(crate) mod voting;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Signature;
use kupari_types::ledger::{FraudProof, LedgerView, ObservedView};
use kupari_types::{AccountId, AccountMap, Cut, CutEntry, Head, Membership, RemittanceProof};
use kupari_types::{Digest, MemberRecord};

use crate::formats::Section;
use crate::safety::ReleasedHeaders;
use crate::safety::{Abstention, LockedChain};
use crate::state::{Coverage, MemberState, Recovery};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChainState {
    /// Always solvent, so the member can settle it alone.
    pub cut: Cut,
    /// By payer.
    pub locks: AccountMap<LockedChain>,
    /// By payer and index, the unverified remittances of its batches above the head.
    pub stored_remittances: BTreeMap<(AccountId, u64), RemittanceProof>,
    /// Set by the latest rollback, unless an operator has ended it.
    pub abstention: Option<Abstention>,
    /// By payer.
    pub incoming: AccountMap<Coverage>,
    /// By payee, the ledger last. Behind the cut only after the member has lost its disks.
    pub outgoing: AccountMap<Coverage>,
    pub ledger: Arc<LedgerView>,
    /// The ledger's signature of `ledger`, with which any node or backup can prove that block.
    pub view_signature: Option<Signature>,
    /// Verified, and in payer order.
    #[borsh(deserialize_with = "evidence::read_evidence")]
    pub evidence: Vec<FraudProof>,
    pub recovery: Option<Recovery>,
    /// Whether replication or a certificate has revealed a rollback, and no leader has reported that yet.
    pub is_rollback_due: bool,
    /// Whether a rollback has been reported since the latest recovery began.
    pub is_rollback_reported: bool,
    /// Whether the latest recovery interrupted one that had reported a rollback and signed nothing.
    pub is_rollback_interrupted: bool,
    /// The highest index at which the member may have signed a header before its latest reported rollback.
    pub forgotten_index: Option<u64>,
    pub released_headers: ReleasedHeaders,
    /// By payer, the highest index that can have been in flight at the upgrade to
    /// `RemittanceLayout::Indexed`, by the first header that the member locked after it.
    pub sorted_layout_limits: BTreeMap<AccountId, u64>,
    /// The latest head that the ledger had accepted of each payer while it was unsettleable. A restored
    /// ledger needs it again, and cannot take the one in `cut` instead.
    pub accepted_heads: BTreeMap<AccountId, CutEntry>,
    /// The member's headers that start below this sequence number belong to its latest reported rollback.
    pub forgotten_end_sequence: u64,
    /// The signatures of the pending batches below the member's next head, until the next record applies it.
    pub ancestor_signatures: Vec<Signature>,
    /// The latest generation with a certified header of the member that none of its nodes has built.
    pub foreign_generation: Option<kupari_types::Generation>,
    /// The light accounts with a locked batch.
    pub locked_light_payers: BTreeSet<AccountId>,
    /// By `Direction`, the sum of the totals of the light accounts' coverage.
    pub light_coverage_sums: [u128; 2],
}

impl Section for ChainState {
    const NAME: &str = "chain";
    const VERSION: u32 = 1;
}

impl ChainState {
    pub fn new(membership: &Membership) -> Self {
        let member_count = membership.registry.account_count();
        Self {
            cut: Cut::new(membership),
            locks: vec![LockedChain::default(); member_count].into(),
            stored_remittances: BTreeMap::new(),
            abstention: None,
            incoming: vec![Coverage::default(); member_count].into(),
            outgoing: vec![Coverage::default(); member_count + 1].into(),
            ledger: Arc::new(LedgerView::from_genesis(membership)),
            view_signature: None,
            evidence: Vec::new(),
            recovery: None,
            is_rollback_due: false,
            is_rollback_reported: false,
            is_rollback_interrupted: false,
            forgotten_index: None,
            released_headers: ReleasedHeaders::default(),
            sorted_layout_limits: BTreeMap::new(),
            accepted_heads: BTreeMap::new(),
            forgotten_end_sequence: 0,
            ancestor_signatures: Vec::new(),
            foreign_generation: None,
            locked_light_payers: BTreeSet::new(),
            light_coverage_sums: [0; 2],
        }
    }

    /// Lengthens every list that ids index. The view gets the opening accounts, and so loses its signature.
    pub fn add_accounts(&mut self, admitted: &[MemberRecord], network_id: &Digest) {
        (self.ledger, self.view_signature) = (self.ledger.with_admitted(admitted).into(), None);
        let account_count = self.ledger.accounts.len();
        self.cut.add_accounts(account_count, network_id);
        self.locks.members_mut().resize(account_count, LockedChain::default());
        self.incoming.members_mut().resize(account_count, Coverage::default());
        self.outgoing.members_mut().resize(account_count, Coverage::default());
    }
}

/// A change to the chains on which the state of other domains depends.
pub(crate) enum ChainEvent<'a> {
    /// The member's own chain has a new head.
    OwnHead {
        head: &'a Head,
        /// Whether `head` is a seal that has executed nothing beyond the previous head.
        is_known_seal: bool,
    },
    /// The member's disks may lack committed writes.
    Rollback,
}

/// Gets each event before the rest of its record is applied, because one record can move a head twice.
pub(crate) type ChainObserver<'a> = dyn FnMut(&mut MemberState, ChainEvent<'_>) + 'a;

impl MemberState {
    /// Returns everything that the member knows to be saved.
    pub fn cut(&self) -> &Cut {
        &self.chain.cut
    }

    /// Iterates over the fraud proofs on which the ledger has not acted yet.
    pub fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof> {
        self.chain.evidence.iter()
    }

    /// Returns the latest ledger block that the member has seen.
    pub fn ledger(&self) -> &Arc<LedgerView> {
        &self.chain.ledger
    }

    /// Returns whether this member has left for good. No peer then counts as connected, but its queries for copies are answered.
    pub(crate) fn is_former_member(&self, membership: &Membership) -> bool {
        self.ledger().list_former_members(membership).contains(self.member)
    }

    /// Returns that block with its signature.
    pub fn get_observed_view(&self) -> ObservedView {
        ObservedView { view: self.chain.ledger.clone(), signature: self.chain.view_signature }
    }

    pub(crate) fn observe_view(&mut self, view: Arc<LedgerView>) {
        (self.chain.ledger, self.chain.view_signature) = (view, None);
        self.remove_resolved_evidence();
    }

    /// Returns the largest outflow of `payer` that the cut and the ledger's deposits fund.
    pub(crate) fn get_outflow_limit(&self, payer: AccountId) -> u128 {
        self.chain.ledger.get_account(payer).compute_outflow_limit(self.chain.cut.get_inflow(payer))
    }

    pub(crate) fn stored_remittances(&self) -> &BTreeMap<(AccountId, u64), RemittanceProof> {
        &self.chain.stored_remittances
    }
}
