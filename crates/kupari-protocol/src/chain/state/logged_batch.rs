//! How a locked batch is written to the log, where batches are most of the bytes.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{Batch, Cut, StoredBatch};

use crate::state::MemberState;

/// A batch that extends its payer's locked chain at this point of the log. Its encoding is always compact.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would cost followers an allocation per batch")]
pub(crate) enum LoggedBatch {
    /// On the leader that created the record.
    Whole(Arc<Batch>),
    Compact(StoredBatch),
}

impl LoggedBatch {
    /// Restores the batches of a bundle, in which each payer's first extends its head in `cut`.
    pub(crate) fn expand_bundle(logged_batches: &[Self], cut: &Cut) -> Vec<Arc<Batch>> {
        let mut batches = Vec::<Arc<Batch>>::with_capacity(logged_batches.len());
        for logged in logged_batches {
            let batch = match logged {
                Self::Whole(batch) => batch.clone(),
                Self::Compact(compact) => {
                    let payer = compact.payer();
                    let start = batches.iter().rposition(|batch| batch.header().payer != payer);
                    let ancestors = batches[start.map_or(0, |index| index + 1)..].iter();
                    let parent = cut.get_tip(payer).append_checked(ancestors.map(Arc::as_ref));
                    compact.expand_after(&parent).into()
                }
            };
            batches.push(batch);
        }
        batches
    }

    pub(crate) fn to_batch(&self, state: &MemberState) -> Arc<Batch> {
        match self {
            Self::Whole(batch) => batch.clone(),
            Self::Compact(compact) => {
                Arc::new(compact.expand_after(&state.get_locked_tip(compact.payer())))
            }
        }
    }
}

impl BorshSerialize for LoggedBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Whole(batch) => StoredBatch::new(batch).serialize(writer),
            Self::Compact(compact) => compact.serialize(writer),
        }
    }
}

impl BorshDeserialize for LoggedBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        StoredBatch::deserialize_reader(reader).map(Self::Compact)
    }
}
