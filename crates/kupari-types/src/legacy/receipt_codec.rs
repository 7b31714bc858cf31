//! The encoding of a receipt of format 1 or 2 within a [`ReceiptGroup`](crate::ReceiptGroup).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    GroupProof, PaymentChunk, RemittanceGroup, RemittanceLayout, SortedPayments,
    get_first_chunk_index,
};
use crate::crypto::Signature;
use crate::encoding::{DeltaCodec, create_decode_error};
use crate::merkle::{read_multiproof, write_multiproof};
use crate::receipt_group::{Codec, PartialReceipt};
use crate::{AccountId, Digest, Header, HeaderBody, PaymentProof, Receipt, RemittanceProof};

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
pub(crate) struct LegacyCodec {
    fields: DeltaCodec,
    remittances: DeltaCodec,
}

impl Codec for LegacyCodec {
    fn write_receipt(&mut self, receipt: &Receipt, writer: &mut impl Write) -> io::Result<()> {
        let header = &receipt.certified.header;
        let HeaderBody::Payments { remittance_root, layout, .. } = &header.body else {
            unreachable!("a verified receipt has payments");
        };
        let fields = FixedFields {
            index: header.index,
            first_sequence: header.first_sequence,
            outflow: header.outflow,
            chunk_count: receipt.get_chunks().len().try_into().map_err(io::Error::other)?,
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
        receipt.get_chunks().iter().try_for_each(|chunk| chunk.payments.serialize(writer))?;
        write_multiproof(
            &receipt.get_chunks().iter().map(|chunk| &chunk.proof).collect::<Vec<_>>(),
            writer,
        )?;
        let Some(RemittanceProof::Legacy(GroupProof { group, proof })) = &receipt.remittances
        else {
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
        let lists = (0..fields.chunk_count).map(|_| SortedPayments::deserialize_reader(reader));
        let lists = lists.collect::<io::Result<Vec<_>>>()?;
        let (payments_root, proofs) =
            read_multiproof(lists.iter().map(SortedPayments::hash_as_chunk), reader)?;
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
            (root, proofs.pop().map(|proof| RemittanceProof::Legacy(GroupProof { group, proof })))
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
            commitments: None,
        };
        if header.is_version_1() == fields.trailer.is_some() {
            return Err(create_decode_error("header is encoded in the wrong version"));
        }
        Ok((header, fields.signature, PaymentProof::Legacy(chunks), remittances))
    }
}
