//! The stored form of a payee's receipts from one bundle.
//!
//! Receipts are most of a node's disk use, and most of a receipt is hashes. This encoding has the
//! certificate and each node of the bundle's tree once, and omits every root, which decoding
//! recomputes. So it reproduces only receipts whose Merkle paths are valid.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::crypto::Signature;
use crate::encoding::{DeltaCodec, create_decode_error};
use crate::merkle::{read_multiproof, write_multiproof};
use crate::receipt::get_first_chunk_index;
use crate::{
    AccountId, Certificate, CertifiedHeader, Digest, Header, HeaderBody, PaymentChunk, PaymentList,
    Receipt, RemittanceGroup, RemittanceLayout, RemittanceProof,
};

/// Bounds the hashing that reading one receipt of a group costs.
const MAX_RECEIPT_COUNT: usize = 32;
/// Keeps a group within the payments of one batch. A feed cursor counts the events of a history
/// entry in 16 bits, and the storage limits the size of an entry.
const MAX_CHUNK_COUNT: usize = crate::MAX_BATCH_PAYMENTS / crate::payment::CHUNK_PAYMENTS;

/// Replaces the count before a single receipt that has the certificate of a descendant.
const UNGROUPED_MARKER: u8 = 0;

/// One or more verified receipts with the same certificate and payee, in the order of the bundle. Readers find one by
/// its payer, so a group has at most one of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptGroup(Vec<Receipt>);

/// The fields of a receipt that have a fixed size and cannot be derived.
#[derive(BorshSerialize, BorshDeserialize)]
struct FixedFields {
    index: u64,
    first_sequence: u64,
    outflow: u128,
    chunk_count: u16,
    has_remittances: bool,
    sequence_count: u16,
    payer: AccountId,
    previous: Digest,
    totals_digest: Digest,
    signature: Signature,
    /// The high bits of the count, the session, the block height and the layout. Absent for a header of
    /// version 1, which the length of the encoding shows.
    #[borsh(serialize_with = "write_trailer", deserialize_with = "read_trailer")]
    trailer: Option<Trailer>,
}

type Trailer = ((u16, Option<u64>, u64), RemittanceLayout);

/// Ends the trailer of a header with [`RemittanceLayout::Indexed`].
const INDEXED_MARKER: u8 = 1;

fn write_trailer(trailer: &Option<Trailer>, writer: &mut impl Write) -> io::Result<()> {
    let Some((fields, layout)) = trailer else { return Ok(()) };
    fields.serialize(writer)?;
    match layout {
        RemittanceLayout::Sorted => Ok(()),
        RemittanceLayout::Indexed => INDEXED_MARKER.serialize(writer),
    }
}

fn read_trailer(reader: &mut impl Read) -> io::Result<Option<Trailer>> {
    let mut bytes = Vec::new();
    if reader.read_to_end(&mut bytes)? == 0 {
        return Ok(None);
    }
    let mut rest = bytes.as_slice();
    let fields = BorshDeserialize::deserialize(&mut rest)?;
    match rest {
        [] => Ok(Some((fields, RemittanceLayout::Sorted))),
        [INDEXED_MARKER] => Ok(Some((fields, RemittanceLayout::Indexed))),
        _ => Err(create_decode_error("trailer has an unknown remittance layout")),
    }
}

/// The state that the receipts of one group are encoded with.
#[derive(Default)]
struct Codec {
    fields: DeltaCodec,
    remittances: DeltaCodec,
}

/// A decoded receipt that lacks its certificate.
type PartialReceipt = (Header, Signature, Vec<PaymentChunk>, Option<RemittanceProof>);

impl ReceiptGroup {
    /// Returns the group of only `receipt`.
    pub fn new(receipt: Receipt) -> Self {
        Self(vec![receipt])
    }

    /// Appends `receipt` if it can share this group's encoding, and returns whether it did.
    pub fn try_push(&mut self, receipt: &Receipt) -> bool {
        let last = &self.0[self.0.len() - 1];
        let chunk_count: usize =
            self.0.iter().chain([receipt]).map(|grouped| grouped.chunks.len()).sum();
        let is_compatible = self.0.len() < MAX_RECEIPT_COUNT
            && chunk_count <= MAX_CHUNK_COUNT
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

impl Codec {
    fn write_receipt(&mut self, receipt: &Receipt, writer: &mut impl Write) -> io::Result<()> {
        let header = &receipt.certified.header;
        let HeaderBody::Payments { remittance_root, layout, .. } = &header.body else {
            unreachable!("a verified receipt has payments");
        };
        let fields = FixedFields {
            index: header.index,
            first_sequence: header.first_sequence,
            outflow: header.outflow,
            chunk_count: receipt.chunks.len().try_into().map_err(io::Error::other)?,
            has_remittances: receipt.remittances.is_some(),
            sequence_count: header.sequence_count as u16,
            payer: header.payer,
            previous: header.previous,
            totals_digest: header.totals_digest,
            signature: receipt.signature,
            trailer: Some((
                ((header.sequence_count >> 16) as u16, header.session, header.block_height),
                *layout,
            ))
            .filter(|_| !header.is_version_1()),
        };
        self.fields.write(&fields, writer)?;
        receipt.chunks.iter().try_for_each(|chunk| chunk.payments.serialize(writer))?;
        write_multiproof(
            &receipt.chunks.iter().map(|chunk| &chunk.proof).collect::<Vec<_>>(),
            writer,
        )?;
        let Some(RemittanceProof { group, proof }) = &receipt.remittances else {
            return remittance_root.serialize(writer);
        };
        group.salt.serialize(writer)?;
        self.remittances.write_list(&group.remittances, writer)?;
        write_multiproof(&[proof], writer)
    }

    fn read_receipt(
        &mut self,
        payee: AccountId,
        reader: &mut impl Read,
    ) -> io::Result<PartialReceipt> {
        let fields: FixedFields = self.fields.read(reader)?;
        let lists = (0..fields.chunk_count).map(|_| PaymentList::deserialize_reader(reader));
        let lists = lists.collect::<io::Result<Vec<_>>>()?;
        let (payments_root, proofs) =
            read_multiproof(lists.iter().map(PaymentList::hash_as_chunk), reader)?;
        let chunks = lists.into_iter().zip(proofs);
        let chunks =
            Vec::from_iter(chunks.map(|(payments, proof)| PaymentChunk { payments, proof }));
        let ((high_count, session, block_height), layout) =
            fields.trailer.unwrap_or((Default::default(), RemittanceLayout::Sorted));
        let (remittance_root, remittances) = if fields.has_remittances {
            let salt = BorshDeserialize::deserialize_reader(reader)?;
            let group = RemittanceGroup { salt, remittances: self.remittances.read_list(reader)? };
            let leaf = layout.hash_group(payee, get_first_chunk_index(&chunks), &group);
            let (root, mut proofs) = read_multiproof([leaf], reader)?;
            (root, proofs.pop().map(|proof| RemittanceProof { group, proof }))
        } else {
            (Digest::deserialize_reader(reader)?, None)
        };
        let header = Header {
            payer: fields.payer,
            index: fields.index,
            first_sequence: fields.first_sequence,
            sequence_count: u32::from(high_count) << 16 | u32::from(fields.sequence_count),
            previous: fields.previous,
            totals_digest: fields.totals_digest,
            outflow: fields.outflow,
            body: HeaderBody::Payments { payments_root, remittance_root, layout },
            session,
            block_height,
        };
        if header.is_version_1() == fields.trailer.is_some() {
            return Err(create_decode_error("header is encoded in the wrong version"));
        }
        Ok((header, fields.signature, chunks, remittances))
    }
}

impl BorshSerialize for ReceiptGroup {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Receipt { certified, payee, .. } = &self.0[0];
        if !certified.descendants.is_empty() {
            return (UNGROUPED_MARKER, &self.0[0]).serialize(writer);
        }
        (self.0.len() as u8, payee).serialize(writer)?;
        certified.certificate.write_signatures(writer)?;
        let mut codec = Codec::default();
        self.0.iter().try_for_each(|receipt| codec.write_receipt(receipt, writer))?;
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
        if usize::from(count) > MAX_RECEIPT_COUNT {
            return Err(create_decode_error("a receipt group has too many receipts"));
        }
        let mut codec = Codec::default();
        let receipts = (0..count).map(|_| codec.read_receipt(payee, reader));
        let receipts = receipts.collect::<io::Result<Vec<_>>>()?;
        let leaves = receipts.iter().map(|(header, ..)| header.compute_digest());
        let (root, proofs) = read_multiproof(leaves, reader)?;
        let certificate = Arc::new(Certificate { root, ..certificate });
        let complete_receipt = |((header, signature, chunks, remittances), proof)| {
            let certified = CertifiedHeader {
                header,
                certificate: certificate.clone(),
                proof,
                descendants: Vec::new(),
            };
            Receipt { certified, signature, payee, chunks, remittances }
        };
        Ok(Self(receipts.into_iter().zip(proofs).map(complete_receipt).collect()))
    }
}
