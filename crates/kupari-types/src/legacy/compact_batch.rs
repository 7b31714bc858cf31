//! A batch of format 1 or 2 without the header fields that follow from its parent.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use super::RemittanceLayout::{Indexed, Sorted};
use super::SortedPayments;
use super::payment::PackedPayments;
use crate::crypto::Signature;
use crate::encoding::create_decode_error;
use crate::{AccountId, Batch, ChainTip, Digest, Header, HeaderBody, PaymentList, SignedHeader};

/// The form in which the logs of earlier releases have their locks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CompactLegacyBatch {
    pub payer: AccountId,
    signature: Signature,
    totals_digest: Digest,
    body: CompactBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum CompactBody {
    /// Names the block of its parent.
    Payments {
        remittance_root: Digest,
        payments: PackedPayments,
    },
    SkipVersion1 {
        nonce: [u8; 16],
        sequence_count: u16,
    },
    PaymentsAtBlock {
        remittance_root: Digest,
        payments: PackedPayments,
        block_height: u64,
    },
    NoPayments {
        #[borsh(deserialize_with = "read_body_without_payments")]
        body: HeaderBody,
        sequence_count: u32,
        block_height: u64,
    },
    /// The variants above have the sorted layout of remittances.
    IndexedPayments {
        remittance_root: Digest,
        payments: PackedPayments,
    },
    IndexedPaymentsAtBlock {
        remittance_root: Digest,
        payments: PackedPayments,
        block_height: u64,
    },
}

fn read_body_without_payments(reader: &mut impl Read) -> io::Result<HeaderBody> {
    match HeaderBody::deserialize_reader(reader)? {
        body @ (HeaderBody::Skip { .. } | HeaderBody::Empty) => Ok(body),
        _ => Err(create_decode_error("compact batch without payments is neither Skip nor Empty")),
    }
}

impl CompactLegacyBatch {
    /// Compacts a `batch` that passed [`ChainTip::check_extension`].
    pub fn new(batch: &Batch) -> Self {
        let Header { payer, totals_digest, sequence_count, block_height, .. } = *batch.header();
        let body = match batch.header().body.clone() {
            HeaderBody::Payments { remittance_root, layout, .. } => {
                let payments = PackedPayments::new(
                    batch.payments().as_legacy().unwrap_or(&SortedPayments::default()),
                );
                match (layout, block_height) {
                    (Sorted, 0) => CompactBody::Payments { remittance_root, payments },
                    (Sorted, _) => {
                        CompactBody::PaymentsAtBlock { remittance_root, payments, block_height }
                    }
                    (Indexed, 0) => CompactBody::IndexedPayments { remittance_root, payments },
                    (Indexed, _) => CompactBody::IndexedPaymentsAtBlock {
                        remittance_root,
                        payments,
                        block_height,
                    },
                }
            }
            HeaderBody::Skip { nonce } if batch.header().is_version_1() => {
                CompactBody::SkipVersion1 { nonce, sequence_count: sequence_count as u16 }
            }
            body => CompactBody::NoPayments { body, sequence_count, block_height },
        };
        Self { payer, signature: batch.signed().signature, totals_digest, body }
    }

    /// Restores the batch, given the `parent` that it was checked against.
    pub fn expand_after(&self, parent: &ChainTip<'_>) -> Batch {
        let parent = parent.clone().with_legacy_child();
        let create_header = |sequence_count, body| Header {
            totals_digest: self.totals_digest,
            ..parent.derive_child_without_payments(body, sequence_count).0
        };
        let (mut header, payments) = match &self.body {
            &(CompactBody::Payments { remittance_root, ref payments }
            | CompactBody::PaymentsAtBlock { remittance_root, ref payments, .. }
            | CompactBody::IndexedPayments { remittance_root, ref payments }
            | CompactBody::IndexedPaymentsAtBlock { remittance_root, ref payments, .. }) => {
                let layout = match self.body {
                    CompactBody::Payments { .. } | CompactBody::PaymentsAtBlock { .. } => Sorted,
                    _ => Indexed,
                };
                let payments = payments.unpack();
                let body = HeaderBody::Payments {
                    payments_root: payments.compute_root(),
                    remittance_root,
                    layout,
                };
                let mut header = Header { body, ..create_header(0, HeaderBody::Empty) };
                for payment in payments.iter() {
                    header.sequence_count += 1;
                    header.outflow += u128::from(payment.amount);
                }
                (header, payments.into())
            }
            &CompactBody::SkipVersion1 { nonce, sequence_count } => {
                let header = create_header(sequence_count.into(), HeaderBody::Skip { nonce });
                (Header { session: None, ..header }, PaymentList::default())
            }
            CompactBody::NoPayments { body, sequence_count, .. } => {
                (create_header(*sequence_count, body.clone()), PaymentList::default())
            }
        };
        if let CompactBody::PaymentsAtBlock { block_height, .. }
        | CompactBody::IndexedPaymentsAtBlock { block_height, .. }
        | CompactBody::NoPayments { block_height, .. } = self.body
        {
            header.block_height = block_height;
        }
        Batch::new(SignedHeader { header, signature: self.signature }, payments)
    }
}
