//! The bodies of `POST /v1/updates`, by which a node follows the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BlockId, BlockStamp, LedgerSigned, LedgerStatement, LedgerView, ViewChanges};
use crate::crypto::Signature;
use crate::encoding::{decode_extension, encode_extension, get_encoded_size};
use crate::{AccountId, CertifiedRows, Cut, CutEntry, Domain, HeadIndexes, Membership};

const MAX_LIGHT_HEAD_BYTES: usize = 8 << 20;

/// A request for the latest block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpdateQuery {
    /// The latest block that the node has acted on.
    pub after: BlockId,
    /// Whether the node has stored the view of `after`, and so can take a view relative to that.
    /// If not, `after` is from its member's state.
    pub has_view: bool,
    /// How long to wait for a block above `after`. With 0 the answer is the latest block.
    pub wait_ms: u64,
    /// The index of each payer's head in the member's cut, if the answer must have the accepted heads above these.
    pub head_indexes: Option<HeadIndexes>,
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
    /// The batches that the seals among `heads` have executed. Each has the ledger's certificate. Empty before format
    /// version 9.
    #[borsh(serialize_with = "encode_extension", deserialize_with = "decode_extension")]
    pub sealed_rows: Vec<CertifiedRows>,
}

/// By payer, the batches that its accepted head has executed, if that is a recent seal of a member.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedRows(pub BTreeMap<AccountId, Arc<[CertifiedRows]>>);

impl SealedRows {
    /// Returns the rows of the payers of `entries`.
    pub fn select(&self, entries: &[CutEntry]) -> Vec<CertifiedRows> {
        let lists = entries.iter().filter_map(|entry| self.0.get(&entry.payer()));
        lists.flat_map(|rows| rows.iter().cloned()).collect()
    }
}

/// A signed view, whole or relative to an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SignedView {
    /// The whole view.
    Whole(Arc<LedgerSigned<LedgerView>>),
    /// All that differs from the earlier view, and the signature of the whole.
    Unchanged(BlockStamp, Signature),
    /// The view without the light accounts that are as in the earlier view, and the signature of the whole.
    Changed(Arc<ViewChanges>, Signature),
}

impl SignedView {
    /// Returns `view` relative to an earlier view with the same state.
    pub fn create_unchanged(view: &LedgerSigned<LedgerView>) -> Self {
        Self::Unchanged(view.value.get_stamp(), view.signature)
    }

    /// Returns `view` relative to the view of the block `earlier`.
    pub fn create_changed(view: &LedgerSigned<LedgerView>, earlier: BlockId) -> Self {
        Self::Changed(view.value.create_changes(earlier).into(), view.signature)
    }

    /// Returns the whole view, unless that takes an `earlier` view and there is none.
    pub fn expand(&self, earlier: Option<&LedgerView>) -> Option<LedgerSigned<LedgerView>> {
        Some(match *self {
            Self::Whole(ref view) => LedgerSigned::clone(view),
            Self::Unchanged(stamp, signature) => {
                LedgerSigned { value: earlier?.with_stamp(stamp), signature }
            }
            Self::Changed(ref changes, signature) => {
                LedgerSigned { value: changes.expand(earlier?)?, signature }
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
    /// Selects the entries of the `accepted` cut of `block` that are above `head_indexes`. Those of
    /// light accounts end after about 8 MiB, and the caller asks again for the rest.
    pub fn select(block: BlockId, accepted: &Cut, head_indexes: &HeadIndexes) -> Self {
        let payers = head_indexes.iter_payers_ahead(accepted);
        let mut byte_count = 0;
        let entries = payers.filter_map(|payer| accepted.get_entry(payer)).take_while(|entry| {
            let has_room = byte_count < MAX_LIGHT_HEAD_BYTES;
            byte_count += if entry.payer().is_light() { get_encoded_size(entry) } else { 0 };
            has_room
        });
        Self { block, entries: entries.collect() }
    }
}

/// Joins the [`AcceptedHeads`] of successive answers from one chain.
pub struct HeadCollector {
    indexes: HeadIndexes,
    entries: BTreeMap<AccountId, CutEntry>,
}

impl HeadCollector {
    /// Collects the heads above `indexes`.
    pub fn new(indexes: HeadIndexes) -> Self {
        Self { indexes, entries: BTreeMap::new() }
    }

    /// Returns the `head_indexes` of the next query.
    pub fn indexes(&self) -> &HeadIndexes {
        &self.indexes
    }

    /// Takes the verified `entries` of the block of `view`. Returns all entries once no head of that block is missing.
    pub fn add_page(&mut self, view: &LedgerView, entries: Vec<CutEntry>) -> Option<Vec<CutEntry>> {
        let light_entries = entries.iter().filter(|entry| entry.payer().is_light());
        let is_last = light_entries.map(get_encoded_size).sum::<usize>() < MAX_LIGHT_HEAD_BYTES;
        self.indexes.raise_indexes(entries.iter().map(|it| (it.payer(), it.head.header().index)));
        self.entries.extend(entries.into_iter().map(|entry| (entry.payer(), entry)));
        let is_current =
            |it: &CutEntry| it.head.header().index == view.get_account(it.payer()).accepted_index;
        is_last
            .then(|| std::mem::take(&mut self.entries).into_values().filter(is_current).collect())
    }
}

impl LedgerSigned<LedgerView> {
    /// Returns the id of the block, which is not verified.
    pub fn get_block_id(&self) -> BlockId {
        self.value.get_block_id()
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

/// The members' accepted heads in one block, as the ledger signed them. A node keeps those for a restore that its
/// own state may lack.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedCut {
    /// The view of the block.
    pub view: LedgerSigned<LedgerView>,
    /// The heads.
    pub heads: LedgerSigned<AcceptedHeads>,
}

impl SignedCut {
    /// Returns the height of the block, which is not verified.
    pub fn get_height(&self) -> u64 {
        self.view.value.height
    }

    /// Returns the view and the entries, if the ledger signed both.
    pub fn verify(self, membership: &Membership) -> Option<(LedgerView, Vec<CutEntry>)> {
        let view = self.view.verify(membership)?;
        let entries = self.heads.verify_entries(membership, &view)?;
        Some((view, entries))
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

/// An [`UpdateAnswer`] whose view and heads are verified.
#[derive(Clone, Debug)]
pub struct LedgerUpdate {
    /// The view of the block.
    pub view: Arc<LedgerView>,
    /// The ledger's signature of `view`.
    pub signature: Signature,
    /// The requested part of that block's accepted cut, in payer order.
    pub entries: Vec<CutEntry>,
    /// The batches that the seals among `entries` have executed, unverified.
    pub sealed_rows: Vec<CertifiedRows>,
}

impl LedgerUpdate {
    /// Returns an update without heads.
    pub fn from_view(view: Arc<LedgerView>, signature: Signature) -> Self {
        Self { view, signature, entries: Vec::new(), sealed_rows: Vec::new() }
    }
}
