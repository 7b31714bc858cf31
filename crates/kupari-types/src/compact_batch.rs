//! A batch without the header fields that follow from its payer's head.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::Signature;
use crate::payment::PackedPayments;
use crate::{Batch, Cut, Digest, Header, HeaderBody, MemberId, PaymentList, SignedHeader};

/// Encodes a valid batch in 134 bytes plus its packed payments, instead of 235.
///
/// The digest of the totals could be derived too, but that would cost each reader 2.4 KB of
/// hashing at 300 members.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactBatch {
    payer: MemberId,
    signature: Signature,
    totals_digest: Digest,
    body: CompactBody,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum CompactBody {
    Payments { remittance_root: Digest, payments: PackedPayments },
    Skip { nonce: [u8; 16], sequence_count: u16 },
}

impl CompactBatch {
    /// Compacts a `batch` that passed [`Cut::check_extension`].
    pub fn new(batch: &Batch) -> Self {
        let Header { payer, totals_digest, sequence_count, .. } = *batch.header();
        let body = match batch.header().body {
            HeaderBody::Payments { remittance_root, .. } => CompactBody::Payments {
                remittance_root,
                payments: PackedPayments::new(batch.payments()),
            },
            HeaderBody::Skip { nonce } => CompactBody::Skip { nonce, sequence_count },
        };
        Self { payer, signature: batch.signed().signature, totals_digest, body }
    }

    /// Returns the payer, which need not be a member if a peer sent the batch.
    pub fn payer(&self) -> MemberId {
        self.payer
    }

    /// Restores the batch, given a `cut` with the head that it was checked against.
    pub fn expand(&self, cut: &Cut) -> Batch {
        let (mut sequence_count, mut outflow) = (0, cut.get_outflow(self.payer));
        let (body, payments) = match &self.body {
            CompactBody::Payments { remittance_root, payments } => {
                let payments = payments.unpack();
                for payment in payments.iter() {
                    sequence_count += 1;
                    outflow += u128::from(payment.amount);
                }
                let (payments_root, remittance_root) = (payments.compute_root(), *remittance_root);
                (HeaderBody::Payments { payments_root, remittance_root }, payments)
            }
            CompactBody::Skip { nonce, sequence_count: skipped_count } => {
                sequence_count = *skipped_count;
                (HeaderBody::Skip { nonce: *nonce }, PaymentList::default())
            }
        };
        let header =
            cut.create_header(self.payer, sequence_count, self.totals_digest, outflow, body);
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
        let mut cut = Cut::new(&network.committee);
        for count in [0, 1, 32, 33, 100, 0] {
            let payments: Vec<_> =
                (0..count).map(|index| (MemberId(index % 3), 1 << (index % 50))).collect();
            let previous_cut = cut.clone();
            let batch = network.pay(&mut cut, MemberId(3), &payments);
            assert_eq!(CompactBatch::new(&batch).expand(&previous_cut), batch);
        }
    }
}
