//! The bodies of `POST /v1/updates`, by which a node follows the ledger.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, BlockStamp, LedgerSigned, LedgerStatement, LedgerView};
use crate::crypto::Signature;
use crate::{AccountId, Cut, CutEntry, Domain, Membership};

/// A request for the latest block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdateQuery {
    /// The latest block that the node has acted on.
    pub after: BlockId,
    /// Whether the node has stored the view of `after`, and so can take [`SignedView::Unchanged`].
    /// If not, `after` is from its member's state.
    pub has_view: bool,
    /// How long to wait for a block above `after`. With 0 the answer is the latest block.
    pub wait_ms: u64,
    /// The index of each payer's head in the member's cut, in member order. Empty, unless the
    /// answer must have the accepted heads above these.
    pub head_indexes: Vec<u64>,
    /// The node's Unix time, against which the ledger checks its own clock.
    pub time_ms: u64,
}

/// The answer to an [`UpdateQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdateAnswer {
    /// The view of the latest block.
    pub view: SignedView,
    /// Present if the query has `head_indexes`.
    pub heads: Option<LedgerSigned<AcceptedHeads>>,
}

/// A signed view, whole or relative to an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SignedView {
    /// The whole view.
    Whole(Arc<LedgerSigned<LedgerView>>),
    /// All that differs from the earlier view, and the signature of the whole.
    Unchanged(BlockStamp, Signature),
}

impl SignedView {
    /// Returns `view` relative to an earlier view with the same state.
    pub fn create_unchanged(view: &LedgerSigned<LedgerView>) -> Self {
        Self::Unchanged(view.value.get_stamp(), view.signature)
    }

    /// Returns the whole view, unless that takes an `earlier` view and there is none.
    pub fn expand(&self, earlier: Option<&LedgerView>) -> Option<LedgerSigned<LedgerView>> {
        Some(match *self {
            Self::Whole(ref view) => LedgerSigned::clone(view),
            Self::Unchanged(stamp, signature) => {
                LedgerSigned { value: earlier?.with_stamp(stamp), signature }
            }
        })
    }
}

/// A part of the accepted cut. The ledger's signature stands for the entries' certificates.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedHeads {
    /// The block after which the accepted cut has `entries`.
    pub block: BlockId,
    /// In payer order.
    pub entries: Vec<CutEntry>,
}

impl AcceptedHeads {
    /// Selects the entries of the `accepted` cut of `block` that are above `head_indexes`, which has
    /// at most one index per member.
    pub fn select(block: BlockId, accepted: &Cut, head_indexes: &[u64]) -> Self {
        let payers = (0..).map(AccountId).zip(head_indexes);
        let ahead = payers.filter(|&(payer, &index)| accepted.get_index(payer) > index);
        Self { block, entries: ahead.filter_map(|(payer, _)| accepted.get_entry(payer)).collect() }
    }
}

impl LedgerSigned<AcceptedHeads> {
    /// Returns the entries, if the ledger signed them for the block of `view`.
    pub fn verify_entries(
        self,
        membership: &Membership,
        view: &LedgerView,
    ) -> Option<Vec<CutEntry>> {
        let heads = self.verify(membership)?;
        (heads.block == view.get_block_id()).then_some(heads.entries)
    }
}

impl LedgerStatement for AcceptedHeads {
    const DOMAIN: Domain = Domain::LedgerHeads;
}

/// The whole accepted cut of one block, as the ledger signed it. Nodes keep one for a restore.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCut {
    /// The view of the block, which shows that `heads` omits nothing.
    pub view: LedgerSigned<LedgerView>,
    /// The heads.
    pub heads: LedgerSigned<AcceptedHeads>,
}

impl SignedCut {
    /// Returns the height of the block, which is not verified.
    pub fn get_height(&self) -> u64 {
        self.view.value.height
    }

    /// Returns the view and the entries, if the ledger signed both and no accepted head is missing.
    pub fn verify(self, membership: &Membership) -> Option<(LedgerView, Vec<CutEntry>)> {
        let view = self.view.verify(membership)?;
        let entries = self.heads.verify_entries(membership, &view)?;
        let head_count = view.accounts.iter().filter(|account| account.accepted_index > 0).count();
        (entries.len() == head_count).then_some((view, entries))
    }
}

/// A view that a node or a member has acted on.
#[derive(Clone, Debug)]
pub struct ObservedView {
    /// The view, which is verified.
    pub view: Arc<LedgerView>,
    /// The ledger's signature of `view`, unless that is genesis or an earlier release stored it.
    pub signature: Option<Signature>,
}

impl ObservedView {
    /// Returns the view as the ledger published it, if it has its signature.
    pub fn to_signed(&self) -> Option<LedgerSigned<LedgerView>> {
        let value = || LedgerView::clone(&self.view);
        self.signature.map(|signature| LedgerSigned { value: value(), signature })
    }
}

/// An [`UpdateAnswer`] whose signatures are verified.
#[derive(Clone, Debug)]
pub struct LedgerUpdate {
    /// The view of the block.
    pub view: Arc<LedgerView>,
    /// The ledger's signature of `view`.
    pub signature: Signature,
    /// The requested part of that block's accepted cut, in payer order.
    pub entries: Vec<CutEntry>,
}
