//! A batch without the header fields that follow from its parent and its rows.

mod stored;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::stored::StoredBatch;
use crate::chain_tip::Roots;
use crate::crypto::Signature;
use crate::encoding::{create_decode_error, decode_varint, encode_varint};
use crate::legacy::CompactLegacyBatch;
use crate::{
    AccountId, Batch, ChainTip, Cut, Digest, Header, HeaderBody, PaymentList, SignedHeader,
};

/// Precedes a batch of format 3. The older form starts with its payer, who is never the issuer.
const FORMAT_3_MARKER: [u8; 2] = [0xFF; 2];

/// Encodes a valid batch in about 40 bytes besides its signature and its rows, instead of 236.
///
/// Deriving the rest is the work of validating the batch, so an expanded batch is not hashed again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CompactBatch(Form);

#[derive(Clone, Debug, PartialEq, Eq)]
enum Form {
    Current(Choices),
    Legacy(CompactLegacyBatch),
}

/// What the payer has chosen.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Choices {
    payer: AccountId,
    signature: Signature,
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")]
    block_height: u64,
    body: CompactBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum CompactBody {
    Rows {
        details_root: Digest,
        #[borsh(deserialize_with = "read_rows")]
        payments: PaymentList,
    },
    Skip {
        nonce: [u8; 16],
        sequence_count: u32,
    },
    Empty,
}

fn read_rows(reader: &mut impl Read) -> io::Result<PaymentList> {
    let rows = Some(PaymentList::deserialize_reader(reader)?).filter(|it| it.as_legacy().is_none());
    rows.ok_or_else(|| create_decode_error("batch of format 3 has the payments of format 1 or 2"))
}

impl CompactBatch {
    /// Compacts a `batch` that passed [`ChainTip::check_extension`].
    pub fn new(batch: &Batch) -> Self {
        let header @ &Header { payer, sequence_count, block_height, .. } = batch.header();
        let body = match header.body {
            _ if header.is_legacy() => return Self(Form::Legacy(CompactLegacyBatch::new(batch))),
            HeaderBody::Rows { details_root, .. } => {
                CompactBody::Rows { details_root, payments: batch.payments().clone() }
            }
            HeaderBody::Skip { nonce } => CompactBody::Skip { nonce, sequence_count },
            _ => CompactBody::Empty,
        };
        let signature = batch.signed().signature;
        Self(Form::Current(Choices { payer, signature, block_height, body }))
    }

    /// Returns the payer, which need not be a member if a peer sent the batch.
    pub fn payer(&self) -> AccountId {
        match &self.0 {
            Form::Current(choices) => choices.payer,
            Form::Legacy(batch) => batch.payer,
        }
    }

    /// Restores the batch, given a `cut` with the head that it was checked against.
    pub fn expand(&self, cut: &Cut) -> Batch {
        self.expand_after(&cut.get_tip(self.payer()))
    }

    /// Restores the batch, given its `parent`, which need not be valid. Returns `None` unless that has
    /// [its totals](Batch::get_totals).
    pub fn expand_after_batch(&self, cut: &Cut, parent: &Batch) -> Option<Batch> {
        let tip = cut.get_tip(self.payer()).with_last_batch(parent, parent.summary.get()?.clone());
        Some(self.expand_after(&tip))
    }

    /// Restores the batch, given the `parent` that it was checked against. An invalid batch expands
    /// to one that fails [`ChainTip::check_extension`].
    pub fn expand_after(&self, parent: &ChainTip<'_>) -> Batch {
        self.expand_with_roots(parent, None)
    }

    fn expand_with_roots(&self, parent: &ChainTip<'_>, trusted_roots: Option<Roots>) -> Batch {
        let &Choices { signature, block_height, ref body, .. } = match &self.0 {
            Form::Current(choices) => choices,
            Form::Legacy(batch) => return batch.expand_after(parent),
        };
        let (body, sequence_count, payments) = match body.clone() {
            CompactBody::Rows { details_root, payments } => {
                let rows_root = Digest::default();
                (HeaderBody::Rows { row_count: 0, rows_root, details_root }, 0, payments)
            }
            CompactBody::Skip { nonce, sequence_count } => {
                (HeaderBody::Skip { nonce }, sequence_count, PaymentList::default())
            }
            CompactBody::Empty => (HeaderBody::Empty, 0, PaymentList::default()),
        };
        let (header, summary) =
            parent.derive_child_with_roots(body, sequence_count, &payments, trusted_roots).unzip();
        let header =
            Header { block_height, ..header.unwrap_or_else(|| parent.create_empty_header()) };
        let batch = Batch::new(SignedHeader { header, signature }, payments);
        match summary {
            Some(summary) if trusted_roots.is_some() => _ = batch.summary.set(summary),
            Some(summary) => parent.cache_summary(&batch, &summary),
            None => {}
        }
        batch
    }
}

impl BorshSerialize for CompactBatch {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.0 {
            Form::Current(choices) => (FORMAT_3_MARKER, choices).serialize(writer),
            Form::Legacy(batch) => batch.serialize(writer),
        }
    }
}

impl BorshDeserialize for CompactBatch {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(match BorshDeserialize::deserialize_reader(reader)? {
            FORMAT_3_MARKER => Form::Current(Choices::deserialize_reader(reader)?),
            prefix => {
                Form::Legacy(BorshDeserialize::deserialize_reader(&mut prefix.chain(reader))?)
            }
        }))
    }
}
