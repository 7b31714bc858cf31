//! A batch without the header fields that follow from its payer's head.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::RemittanceLayout::{Indexed, Sorted};
use crate::crypto::Signature;
use crate::payment::PackedPayments;
use crate::{
    AccountId, Batch, ChainTip, Cut, Digest, Header, HeaderBody, PaymentList, SignedHeader,
};

/// Encodes a valid batch in 142 bytes plus its packed payments, instead of 256.
///
/// The digest of the totals could be derived too, but that would cost each reader 2.4 KB of
/// hashing at 300 members.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBatch {
    payer: AccountId,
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

impl CompactBatch {
    /// Compacts a `batch` that passed [`ChainTip::check_extension`].
    pub fn new(batch: &Batch) -> Self {
        let Header { payer, totals_digest, sequence_count, block_height, .. } = *batch.header();
        let body = match batch.header().body.clone() {
            HeaderBody::Payments { remittance_root, layout, .. } => {
                let payments = PackedPayments::new(batch.payments());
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

    /// Returns the payer, which need not be a member if a peer sent the batch.
    pub fn payer(&self) -> AccountId {
        self.payer
    }

    /// Restores the batch, given a `cut` with the head that it was checked against.
    pub fn expand(&self, cut: &Cut) -> Batch {
        self.expand_after(&cut.get_tip(self.payer))
    }

    /// Restores the batch, given its `parent`, which need not be valid.
    pub fn expand_after_batch(&self, parent: &Batch) -> Batch {
        let (header, digest) = (Some(parent.header()), parent.digest());
        // The expansion reads no totals.
        let totals = std::borrow::Cow::Owned(crate::Totals::default());
        self.expand_after(&ChainTip { payer: self.payer, header, digest, totals })
    }

    /// Restores the batch, given the `parent` that it was checked against.
    pub fn expand_after(&self, parent: &ChainTip<'_>) -> Batch {
        let create_header = |count, body| parent.create_header(count, self.totals_digest, body);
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
                let mut header = create_header(0, body);
                for payment in payments.iter() {
                    header.sequence_count += 1;
                    header.outflow += u128::from(payment.amount);
                }
                (header, payments)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestNetwork;

    #[test]
    fn expansion_restores_skips_and_payments() {
        let network = TestNetwork::new(4, 0);
        let mut cut = Cut::new(&network.membership);
        for count in [0, 1, 32, 33, 100, 0] {
            let payments: Vec<_> =
                (0..count).map(|index| (AccountId(index % 3), 1 << (index % 50))).collect();
            let previous_cut = cut.clone();
            let batch = network.pay(&mut cut, AccountId(3), &payments);
            assert_eq!(CompactBatch::new(&batch).expand(&previous_cut), batch);
        }
    }
}
