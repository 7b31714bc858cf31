//! A validated batch in the member's own log.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::CompactBatch;
use crate::chain_tip::Roots;
use crate::{AccountId, Batch, ChainTip, HeaderBody};

/// With fewer rows, deriving the roots costs a follower too little to be worth their 67 bytes.
const MIN_ROW_COUNT: u32 = 4;
/// Precedes the roots. No [`CompactBatch`] starts with these bytes.
const ROOTS_MARKER: [u8; 2] = 0xFFFE_u16.to_le_bytes();

/// A [`CompactBatch`] with the roots that its leader has checked, so that followers need not hash them.
///
/// Its expansion passes validation whatever those roots are, so it must never come from another member.
#[derive(Clone, Debug)]
pub struct StoredBatch {
    batch: CompactBatch,
    roots: Option<Roots>,
}

impl StoredBatch {
    /// Compacts a `batch` that passed [`ChainTip::check_extension`].
    pub fn new(batch: &Batch) -> Self {
        let header = batch.header();
        let roots = match (&header.body, header.commitments) {
            (
                &HeaderBody::Rows { row_count: MIN_ROW_COUNT.., rows_root, .. },
                Some(commitments),
            ) => {
                let pair_count = commitments.pair_count;
                Some(Roots { rows: rows_root, totals: header.totals_digest, pair_count })
            }
            _ => None,
        };
        Self { batch: CompactBatch::new(batch), roots }
    }

    /// Returns the payer.
    pub fn payer(&self) -> AccountId {
        self.batch.payer()
    }

    /// Restores the batch, given the `parent` that it was checked against.
    pub fn expand_after(&self, parent: &ChainTip<'_>) -> Batch {
        self.batch.expand_with_roots(parent, self.roots)
    }
}

impl BorshSerialize for StoredBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(roots) = self.roots {
            (ROOTS_MARKER, roots).serialize(writer)?;
        }
        self.batch.serialize(writer)
    }
}

impl BorshDeserialize for StoredBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (roots, batch) = match BorshDeserialize::deserialize_reader(reader)? {
            ROOTS_MARKER => (
                Some(Roots::deserialize_reader(reader)?),
                CompactBatch::deserialize_reader(reader)?,
            ),
            prefix => (None, CompactBatch::deserialize_reader(&mut prefix.chain(reader))?),
        };
        Ok(Self { batch, roots })
    }
}
