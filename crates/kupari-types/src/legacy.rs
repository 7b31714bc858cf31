//! Header formats 1 and 2, which releases before version 8 signed.
//!
//! Payers build only format 3. These types remain because stored batches and receipts must verify
//! for ever, and because a header that was signed before the upgrade may still be endorsed or
//! executed by a seal. The limits here never change.

mod compact_batch;
mod payment;
mod receipt_codec;
mod remittance;

pub(crate) use self::compact_batch::CompactLegacyBatch;
use self::payment::CHUNK_PAYMENTS;
pub use self::payment::{MAX_BATCH_PAYMENTS, Payment, PaymentChunk, SortedPayments};
pub(crate) use self::receipt_codec::LegacyCodec;
pub(crate) use self::remittance::build_groups;
pub use self::remittance::{GroupProof, RemittanceGroup, RemittanceLayout};

/// The most sequence numbers that a skip uses up.
pub const MAX_SKIPPED_SEQUENCES: u32 = 524_288;
/// The `sequence_count` of a seal.
pub(crate) const SEAL_SEQUENCE_COUNT: u32 = 8_912_896;
/// The number of chunks in the largest batch.
pub(crate) const MAX_CHUNK_COUNT: usize = MAX_BATCH_PAYMENTS / CHUNK_PAYMENTS;

fn get_first_chunk_index(chunks: &[PaymentChunk]) -> u16 {
    chunks.first().map_or(0, |chunk| chunk.proof.leaf_index)
}
