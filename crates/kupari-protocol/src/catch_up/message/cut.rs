//! What a member that is behind gets from a peer.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::SignedView;
use kupari_types::{CutEntry, Head, HeadIndexes, PackedBatches, PaymentList};

/// The most batches in an update. Further payers get an entry.
pub(crate) const MAX_UPDATE_BATCHES: usize = 4_096;
/// Precedes `packed_batches`, where format version 8 has the tag of the optional `view`.
const PACKED_TAG: u8 = 2;

/// Asks for the part of the receiver's cut that the sender lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutRequest {
    /// The indexes of the sender's heads.
    pub indexes: HeadIndexes,
    /// How much of an answer the sender's link can take.
    pub scope: CutScope,
    /// The height of the sender's ledger view, if it asks for a later one.
    pub view_height: Option<u64>,
}

/// Limits the answer to a [`CutRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CutScope {
    /// Every missing batch that the receiver still has, unless they are many per member.
    Full,
    /// For each payer, the missing batches or its head with totals, whichever is smaller.
    Compact,
    /// Like `Full`, but without the receiver's own latest bundles, and empty if it would exceed 16 KiB.
    Small,
}

/// Brings the receiver's cut up to the sender's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CutUpdate {
    /// Payers whose missing batches the sender no longer has.
    pub entries: Vec<CutEntry>,
    /// The missing batches of the other payers, in index order for each.
    pub batches: Vec<(Arc<Head>, PaymentList)>,
    /// The sender's ledger view, if that is above the request's `view_height`.
    pub view: Option<SignedView>,
    /// Replaces `batches` on the wire, if they are many and format version 9 is active.
    pub packed_batches: Option<PackedBatches>,
    /// Whether the sender gives the update the priority of live traffic.
    pub is_urgent: bool,
}

impl BorshSerialize for CutUpdate {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.entries, &self.batches).serialize(writer)?;
        if let Some(packed) = &self.packed_batches {
            (PACKED_TAG, packed).serialize(writer)?;
        }
        self.view.serialize(writer)
    }
}

impl BorshDeserialize for CutUpdate {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (entries, batches, mut tag) = <(_, _, u8)>::deserialize_reader(reader)?;
        let mut packed_batches = None;
        if tag == PACKED_TAG {
            packed_batches = Some(PackedBatches::deserialize_reader(reader)?);
            tag = u8::deserialize_reader(reader)?;
        }
        let view = Option::deserialize_reader(&mut [tag].chain(reader))?;
        Ok(Self { entries, batches, view, packed_batches, is_urgent: false })
    }
}

impl CutUpdate {
    /// Packs `batches` if they are many. Their heads must be verified.
    pub(crate) fn pack_batches(&mut self) {
        if self.batches.len() >= PackedBatches::MIN_COUNT {
            let batches = std::mem::take(&mut self.batches);
            let batches = batches.iter().map(|(head, payments)| (&**head, payments));
            self.packed_batches = Some(PackedBatches::new(batches));
        }
    }

    /// Restores `batches` from `packed_batches`, if those are present.
    pub fn unpack_batches(&mut self) -> io::Result<()> {
        if let Some(packed) = self.packed_batches.take() {
            self.batches = packed.unpack(MAX_UPDATE_BATCHES)?;
        }
        Ok(())
    }
}
