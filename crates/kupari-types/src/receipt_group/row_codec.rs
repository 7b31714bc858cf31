//! The encoding of a receipt of format 3 within a group.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Codec, PartialReceipt};
use crate::crypto::Signature;
use crate::encoding::{DeltaCodec, create_decode_error, decode_bounded_list};
use crate::merkle::{read_multiproof, write_multiproof};
use crate::{
    AccountId, DetailsProof, Digest, Header, HeaderBody, MerkleProof, PaymentProof, Receipt,
    RemittanceProof, RowLeaf, RowProof, Secret,
};

/// The fields of a receipt that have a fixed size. The roots that decoding recomputes are zero, and
/// so take no space in a delta.
#[derive(BorshSerialize, BorshDeserialize)]
struct FixedFields {
    leaf: RowLeaf,
    header: Header,
    signature: Signature,
    /// The `first_index` and the `secret` of the details, if there are any.
    details: Option<(u32, Secret)>,
}

#[derive(Default)]
pub(super) struct RowCodec {
    fields: DeltaCodec,
    payments: DeltaCodec,
}

fn read_path(leaf: Digest, root: &mut Digest, reader: &mut impl Read) -> io::Result<MerkleProof> {
    let (derived_root, mut paths) = read_multiproof([leaf], reader)?;
    if std::mem::replace(root, derived_root) != Digest::default() {
        return Err(create_decode_error("a receipt group stores a root that its path determines"));
    }
    Ok(paths.remove(0))
}

impl Codec for RowCodec {
    fn write_receipt(&mut self, receipt: &Receipt, writer: &mut impl Write) -> io::Result<()> {
        let (mut header, details) = (receipt.certified.header.clone(), receipt.get_details());
        let (HeaderBody::Rows { rows_root, details_root, .. }, Some(row)) =
            (&mut header.body, receipt.get_row())
        else {
            unreachable!("a verified receipt of format 3 has a row");
        };
        *rows_root = Digest::default();
        if details.is_some() {
            *details_root = Digest::default();
        }
        let fields = FixedFields {
            leaf: row.leaf,
            header,
            signature: receipt.signature,
            details: details.map(|details| (details.first_index, details.secret)),
        };
        self.fields.write(&fields, writer)?;
        write_multiproof(&[&row.path], writer)?;
        let Some(details) = details else { return Ok(()) };
        self.payments.write_list(&details.payments, writer)?;
        if details.payments.len() != row.leaf.row.payment_count as usize {
            details.siblings.serialize(writer)?;
        }
        write_multiproof(&[&details.path], writer)
    }

    fn read_receipt(&mut self, _: AccountId, reader: &mut impl Read) -> io::Result<PartialReceipt> {
        let FixedFields { leaf, mut header, signature, details } = self.fields.read(reader)?;
        let HeaderBody::Rows { rows_root, details_root, .. } = &mut header.body else {
            return Err(create_decode_error("the header of a stored receipt has no rows"));
        };
        let path = read_path(leaf.compute_digest(), rows_root, reader)?;
        let read_details = |(first_index, secret)| {
            let payments = self.payments.read_list(reader)?;
            let siblings = match payments.len() == leaf.row.payment_count as usize {
                true => Vec::new(),
                false => decode_bounded_list::<_, { u32::BITS as usize }>(reader)?,
            };
            let path = MerkleProof::default();
            let mut details = DetailsProof { secret, first_index, payments, siblings, path };
            let top = (details.compute_top(leaf.row.payment_count))
                .ok_or_else(|| create_decode_error("stored details are no subtree of their row"))?;
            details.path = read_path(top.digest, details_root, reader)?;
            io::Result::Ok(RemittanceProof::Row(details))
        };
        let remittances = details.map(read_details).transpose()?;
        Ok((header, signature, PaymentProof::Row(RowProof { leaf, path }), remittances))
    }
}
