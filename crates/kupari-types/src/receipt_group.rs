//! The stored form of a payee's receipts from one bundle.
//!
//! Receipts are most of a node's disk use, and most of a receipt is hashes. This encoding has the
//! certificate and each node of the bundle's tree once, and omits every root, which decoding
//! recomputes. So it reproduces only receipts whose Merkle paths are valid.

mod row_codec;

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use self::row_codec::RowCodec;
use crate::crypto::Signature;
use crate::encoding::create_decode_error;
use crate::legacy::{LegacyCodec, MAX_CHUNK_COUNT};
use crate::merkle::{read_multiproof, write_multiproof};
use crate::{
    AccountId, BLOCK_PAYMENTS, Certificate, CertifiedHeader, Digest, Header, PaymentProof, Receipt,
    RemittanceProof,
};

/// Bounds the hashing that reading one receipt of a group costs.
const MAX_RECEIPT_COUNT: usize = 32;
/// Is added to the count of a group whose headers have format 3.
const FORMAT_3_FLAG: u8 = 0x80;

/// Replaces the count before a single receipt that has the certificate of a descendant.
const UNGROUPED_MARKER: u8 = 0;

/// One or more verified receipts with the same certificate and payee, in the order of the bundle. Readers find one by
/// its payer, so a group has at most one of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptGroup(Vec<Receipt>);

/// A decoded receipt that lacks its certificate.
pub(crate) type PartialReceipt = (Header, Signature, PaymentProof, Option<RemittanceProof>);

/// The state that the receipts of one group are encoded with.
pub(crate) trait Codec: Default {
    fn write_receipt(&mut self, receipt: &Receipt, writer: &mut impl Write) -> io::Result<()>;

    fn read_receipt(
        &mut self,
        payee: AccountId,
        reader: &mut impl Read,
    ) -> io::Result<PartialReceipt>;

    fn write_all(receipts: &[Receipt], writer: &mut impl Write) -> io::Result<()> {
        let mut codec = Self::default();
        receipts.iter().try_for_each(|receipt| codec.write_receipt(receipt, writer))
    }

    fn read_all(
        count: u8,
        payee: AccountId,
        reader: &mut impl Read,
    ) -> io::Result<Vec<PartialReceipt>> {
        let mut codec = Self::default();
        (0..count).map(|_| codec.read_receipt(payee, reader)).collect()
    }
}

impl ReceiptGroup {
    /// Returns the group of only `receipt`.
    pub fn new(receipt: Receipt) -> Self {
        Self(vec![receipt])
    }

    /// Appends `receipt` if it can share this group's encoding, and returns whether it did.
    pub fn try_push(&mut self, receipt: &Receipt) -> bool {
        let last = &self.0[self.0.len() - 1];
        // A feed cursor counts the events of an entry in 16 bits, and a lookup decodes a whole entry.
        let receipts = || self.0.iter().chain([receipt]);
        let chunk_count: usize = receipts().map(|it| it.get_chunks().len()).sum();
        let payment_count: usize =
            receipts().filter_map(Receipt::get_details).map(|it| it.payments.len()).sum();
        let is_compatible = self.0.len() < MAX_RECEIPT_COUNT
            && chunk_count <= MAX_CHUNK_COUNT
            && payment_count <= BLOCK_PAYMENTS
            && last.certified.header.is_legacy() == receipt.certified.header.is_legacy()
            && last.payee == receipt.payee
            && last.payer() < receipt.payer()
            && last.certified.descendants.is_empty()
            && receipt.certified.descendants.is_empty()
            && last.certified.proof.leaf_index < receipt.certified.proof.leaf_index
            && last.certified.certificate == receipt.certified.certificate;
        if is_compatible {
            self.0.push(receipt.clone());
        }
        is_compatible
    }

    /// Returns the receipts.
    pub fn as_slice(&self) -> &[Receipt] {
        &self.0
    }
}

impl BorshSerialize for ReceiptGroup {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Receipt { certified, payee, .. } = &self.0[0];
        if !certified.descendants.is_empty() {
            return (UNGROUPED_MARKER, &self.0[0]).serialize(writer);
        }
        let flag = if certified.header.is_legacy() { 0 } else { FORMAT_3_FLAG };
        (self.0.len() as u8 | flag, payee).serialize(writer)?;
        certified.certificate.write_signatures(writer)?;
        match flag {
            0 => LegacyCodec::write_all(&self.0, writer)?,
            _ => RowCodec::write_all(&self.0, writer)?,
        }
        write_multiproof(
            &self.0.iter().map(|receipt| &receipt.certified.proof).collect::<Vec<_>>(),
            writer,
        )
    }
}

impl BorshDeserialize for ReceiptGroup {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u8::deserialize_reader(reader)?;
        if count == UNGROUPED_MARKER {
            return Receipt::deserialize_reader(reader).map(Self::new);
        }
        let payee = AccountId::deserialize_reader(reader)?;
        let certificate = Certificate::read_signatures(Digest::default(), reader)?;
        let (flag, count) = (count & FORMAT_3_FLAG, count & !FORMAT_3_FLAG);
        if usize::from(count) > MAX_RECEIPT_COUNT {
            return Err(create_decode_error("a receipt group has too many receipts"));
        }
        let receipts = match flag {
            0 => LegacyCodec::read_all(count, payee, reader)?,
            _ => RowCodec::read_all(count, payee, reader)?,
        };
        let leaves = receipts.iter().map(|(header, ..)| header.compute_digest());
        let (root, proofs) = read_multiproof(leaves, reader)?;
        let certificate = Arc::new(Certificate { root, ..certificate });
        let complete_receipt = |((header, signature, payments, remittances), proof)| {
            let certified = CertifiedHeader {
                header,
                certificate: certificate.clone(),
                proof,
                descendants: Vec::new(),
            };
            Receipt { certified, signature, payee, payments, remittances }
        };
        Ok(Self(receipts.into_iter().zip(proofs).map(complete_receipt).collect()))
    }
}
