//! A short encoding of many certified batches.
//!
//! A head takes about 700 bytes, most of which the heads of one bundle share. This encoding has each
//! certificate once, and omits the tree nodes that the headers determine and the header fields that
//! follow from the previous header. It needs no state to decode, and reproduces only heads whose Merkle
//! paths are valid.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Certificate, CertifiedHeader, Head};
use crate::crypto::Signature;
use crate::encoding::{create_decode_error, decode_varint, encode_varint};
use crate::merkle::{read_multiproof, write_multiproof};
use crate::{Commitments, Digest, Header, HeaderBody, MerkleProof, PaymentList};

/// Heads with their payments, in about a third of their plain size.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PackedBatches(Vec<u8>);

/// What a header of format 3 adds to its parent within one session.
#[derive(BorshSerialize, BorshDeserialize)]
struct HeaderDelta {
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")]
    sequence_count: u32,
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")]
    block_height: u64,
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")]
    amount: u64,
    #[borsh(serialize_with = "encode_varint", deserialize_with = "decode_varint")]
    pair_count: u32,
    totals_digest: Digest,
    ancestors_root: Digest,
    body: HeaderBody,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum PackedHead {
    /// A head that shares no certificate.
    Whole(Head),
    /// A leaf of the bundle with this number. Bundles are numbered in the order of their first leaves.
    Leaf(u16, Header, Signature),
    /// The same for a child of the previous head.
    Child(u16, HeaderDelta, Signature),
}

impl HeaderDelta {
    /// Returns `None` unless the result restores `header`.
    fn new(parent: &Header, header: &Header) -> Option<Self> {
        let Commitments { ancestors_root, pair_count, .. } = header.commitments?;
        let delta = Self {
            sequence_count: header.sequence_count,
            block_height: header.block_height,
            amount: header.outflow.checked_sub(parent.outflow)?.try_into().ok()?,
            pair_count,
            totals_digest: header.totals_digest,
            ancestors_root,
            body: header.body.clone(),
        };
        (parent.payer == header.payer && delta.restore_header(parent)? == *header).then_some(delta)
    }

    fn restore_header(&self, parent: &Header) -> Option<Header> {
        // A header of format 3 with this body has no encoding.
        if matches!(self.body, HeaderBody::Payments { .. }) {
            return None;
        }
        Some(Header {
            payer: parent.payer,
            index: parent.index.checked_add(1)?,
            first_sequence: parent.next_sequence(),
            sequence_count: self.sequence_count,
            previous: parent.compute_digest(),
            totals_digest: self.totals_digest,
            outflow: parent.outflow.checked_add(self.amount.into())?,
            body: self.body.clone(),
            session: parent.session,
            block_height: self.block_height,
            commitments: Some(Commitments {
                ancestor_count: parent.commitments?.ancestor_count.checked_add(1)?,
                ancestors_root: self.ancestors_root,
                pair_count: self.pair_count,
            }),
        })
    }
}

impl PackedBatches {
    /// Fewer batches seldom share a certificate, and so are not worth packing.
    pub const MIN_COUNT: usize = 16;

    /// Packs `batches`, whose heads must be verified. The result is shortest in the order of payer and index.
    pub fn new<'a>(batches: impl ExactSizeIterator<Item = (&'a Head, &'a PaymentList)>) -> Self {
        let mut bytes = Vec::new();
        write_batches(batches, &mut bytes).expect("writing to a Vec cannot fail");
        Self(bytes)
    }

    /// Returns the batches, of which there may be at most `max_count`. Nothing about them is verified.
    pub fn unpack(&self, max_count: usize) -> io::Result<Vec<(Arc<Head>, PaymentList)>> {
        let reader = &mut self.0.as_slice();
        let count: usize = decode_varint(reader)?;
        if count > max_count {
            return Err(create_decode_error("packed batches exceed max_count"));
        }
        // Each leaf gets its certificate and its path from its bundle, which follows all heads.
        let missing =
            Arc::new(Certificate::from_ledger_signature(Digest::default(), super::NO_SIGNATURE));
        let (mut batches, mut bundles) = (Vec::<(Head, PaymentList)>::new(), Vec::<Vec<_>>::new());
        for position in 0..count {
            let (head, payments) = BorshDeserialize::deserialize_reader(reader)?;
            let (number, header, signature) = match head {
                PackedHead::Whole(head) => {
                    batches.push((head, payments));
                    continue;
                }
                PackedHead::Leaf(number, header, signature) => (number, header, signature),
                PackedHead::Child(number, delta, signature) => {
                    let header = batches.last().and_then(|it| delta.restore_header(it.0.header()));
                    let error = || create_decode_error("a packed header does not fit its parent");
                    (number, header.ok_or_else(error)?, signature)
                }
            };
            bundles.extend((usize::from(number) == bundles.len()).then(Vec::new));
            let error = || create_decode_error("a packed head skips a bundle number");
            bundles.get_mut(usize::from(number)).ok_or_else(error)?.push(position);
            let (certificate, proof) = (missing.clone(), MerkleProof::default());
            let certified = CertifiedHeader { header, certificate, proof, descendants: Vec::new() };
            batches.push((Head { certified, signature }, payments));
        }
        for positions in bundles {
            let leaves = positions.iter().map(|&it| batches[it].0.header().compute_digest());
            let (root, proofs) = read_multiproof(leaves, reader)?;
            let certificate = Arc::new(Certificate::read_signatures(root, reader)?);
            for (position, proof) in positions.into_iter().zip(proofs) {
                let certified = &mut batches[position].0.certified;
                (certified.certificate, certified.proof) = (certificate.clone(), proof);
            }
        }
        if !reader.is_empty() {
            return Err(create_decode_error("bytes follow the packed batches"));
        }
        Ok(batches.into_iter().map(|(head, payments)| (head.into(), payments)).collect())
    }
}

fn write_batches<'a>(
    batches: impl ExactSizeIterator<Item = (&'a Head, &'a PaymentList)>,
    writer: &mut Vec<u8>,
) -> io::Result<()> {
    encode_varint(&(batches.len() as u64), writer)?;
    let mut bundles = Vec::<(&Certificate, Vec<&MerkleProof>)>::new();
    let (mut numbers, mut parent) = (BTreeMap::new(), None);
    for (head, payments) in batches {
        let CertifiedHeader { header, certificate, proof, descendants } = &head.certified;
        let is_continuation = |&number: &usize| {
            let (other, proofs) = &bundles[number];
            *other == &**certificate && proofs[proofs.len() - 1].leaf_index < proof.leaf_index
        };
        let number = numbers.get(&certificate.root).copied().filter(is_continuation);
        let number = u16::try_from(number.unwrap_or(bundles.len())).ok();
        let packed = match number.filter(|_| descendants.is_empty()) {
            None => PackedHead::Whole(head.clone()),
            Some(number) => {
                if usize::from(number) == bundles.len() {
                    numbers.insert(certificate.root, bundles.len());
                    bundles.push((certificate, Vec::new()));
                }
                bundles[usize::from(number)].1.push(proof);
                match parent.and_then(|parent| HeaderDelta::new(parent, header)) {
                    Some(delta) => PackedHead::Child(number, delta, head.signature),
                    None => PackedHead::Leaf(number, header.clone(), head.signature),
                }
            }
        };
        (packed, payments).serialize(writer)?;
        parent = Some(header);
    }
    bundles.iter().try_for_each(|(certificate, proofs)| {
        write_multiproof(proofs, writer)?;
        certificate.write_signatures(writer)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::get_encoded_size;
    use crate::testing::{TestNetwork, fuzz_decoder};
    use crate::{AccountId, Cut, MerkleTree};

    /// Returns `bundle_count` bundles with a batch of each of `payer_count` payers, by payer and index.
    fn create_batches(payer_count: u32, bundle_count: usize) -> Vec<(Arc<Head>, PaymentList)> {
        let network = TestNetwork::new(payer_count as usize + 1, 100);
        let (mut cut, mut certified) = (Cut::new(&network.membership), Vec::new());
        for number in 0..bundle_count {
            let rows = &[(AccountId(0), 1)][..number.min(1)];
            let pay = |payer| Arc::new(network.pay(&mut cut, AccountId(payer), rows));
            let batches = Vec::from_iter((1..=payer_count).map(pay));
            let tree = MerkleTree::new(batches.iter().map(|batch| *batch.digest()).collect());
            let other = &cut.get_head(AccountId(1)).unwrap().certified.certificate;
            let certificate = Certificate { root: tree.root(), ..Certificate::clone(other) };
            let heads = Head::create_all(&batches, &certificate.into(), &tree);
            certified.extend(heads.into_iter().zip(batches.iter().map(|it| it.payments().clone())));
        }
        certified.sort_by_key(|(head, _)| head.header().payer);
        certified
    }

    fn pack_batches(batches: &[(Arc<Head>, PaymentList)]) -> PackedBatches {
        PackedBatches::new(batches.iter().map(|(head, payments)| (&**head, payments)))
    }

    #[test]
    fn whole_bundles_take_less_than_half_of_their_plain_size() {
        let batches = create_batches(32, 8);
        let packed = pack_batches(&batches);
        assert!(2 * get_encoded_size(&packed) < get_encoded_size(&batches));
        assert!(packed.unpack(batches.len() - 1).is_err());
        assert_eq!(packed.unpack(batches.len()).unwrap(), batches);
    }

    #[test]
    fn every_subset_round_trips_in_both_orders() {
        let mut batches = create_batches(3, 3);
        let descendant = batches[2].0.header().clone();
        Arc::make_mut(&mut batches[1].0).certified.descendants.push(descendant);
        Arc::make_mut(&mut Arc::make_mut(&mut batches[3].0).certified.certificate).epoch = 1;
        for mask in 0..1 << batches.len() {
            let selected = batches.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
            let mut subset = Vec::from_iter(selected.map(|(_, batch)| batch.clone()));
            for _ in 0..2 {
                assert_eq!(pack_batches(&subset).unpack(usize::MAX).unwrap(), subset);
                subset.reverse();
            }
        }
    }

    #[test]
    fn mutated_bytes_cause_no_panic() {
        fuzz_decoder(&pack_batches(&create_batches(3, 2)[1..]), |packed| _ = packed.unpack(16));
    }
}
