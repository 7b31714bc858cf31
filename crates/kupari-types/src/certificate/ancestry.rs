//! Proves a header through the certificate of a descendant.
//!
//! A member endorses a header only together with, or above, its locked ancestors, and a seal executes a whole
//! chain. So a certificate also certifies the ancestors, which may never get one of their own.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CertificateError, CertifiedHeader, Head, NO_SIGNATURE};
use crate::crypto::Signature;
use crate::encoding::{create_decode_error, decode_bounded_list};
use crate::{Digest, Header, MAX_LOCKED_HEADERS, SignedHeader};

/// Precedes the descendants. It replaces the `leaf_index` of the proof, which never has this value.
const DESCENDANTS_MARKER: [u8; 2] = [0xff; 2];

impl CertifiedHeader {
    /// Returns the header that is in the certified bundle itself: the last descendant, or else this one.
    pub fn into_bundled(mut self) -> Self {
        let header = self.descendants.pop().unwrap_or(self.header);
        Self { header, descendants: Vec::new(), ..self }
    }

    /// Checks the path to the certificate's root, and returns the header's digest.
    pub(super) fn check_inclusion(&self) -> Result<Digest, CertificateError> {
        let digest = self.header.compute_digest();
        let leaf = self.descendants.iter().try_fold(digest, |parent, child| {
            (child.previous == parent && !child.is_seal()).then(|| child.compute_digest())
        });
        let is_included = leaf.is_some_and(|leaf| self.proof.verify(leaf, &self.certificate.root));
        is_included.then_some(digest).ok_or(CertificateError::NotInBundle)
    }
}

impl Head {
    /// Returns the head of `parent`, which its payer signed with `signature`, if this head's header is its child.
    /// `None` for a seal, which needs [`Head::certify_previous`], and beyond [`MAX_LOCKED_HEADERS`] descendants.
    pub fn certify_parent(&self, parent: &Header, signature: Signature) -> Option<Self> {
        let CertifiedHeader { header, certificate, proof, descendants } = &self.certified;
        let is_parent = !header.is_seal() && header.previous == parent.compute_digest();
        (is_parent && descendants.len() < MAX_LOCKED_HEADERS).then(|| Self {
            certified: CertifiedHeader {
                header: parent.clone(),
                certificate: certificate.clone(),
                proof: proof.clone(),
                descendants: [header].into_iter().chain(descendants).cloned().collect(),
            },
            signature: if self.is_from_ledger() { NO_SIGNATURE } else { signature },
        })
    }

    /// Returns the heads of the prefix of `chain` that ends with this header's parent, oldest first. Empty if
    /// `chain` lacks that parent, or the prefix would need too many descendants.
    pub fn certify_ancestors<'a>(
        &self,
        chain: impl DoubleEndedIterator<Item = &'a SignedHeader>,
    ) -> Vec<Self> {
        let mut heads = Vec::<Self>::new();
        for SignedHeader { header, signature } in chain.rev() {
            let child = heads.last().unwrap_or(self);
            match child
                .certify_previous(header)
                .or_else(|| child.certify_parent(header, *signature))
            {
                Some(parent) => heads.push(parent),
                None if heads.is_empty() => {}
                None => return Vec::new(),
            }
        }
        heads.reverse();
        heads
    }

    /// Returns whether the certificate is that of a descendant. Such a head is never the last one in a cut.
    pub fn has_descendants(&self) -> bool {
        !self.certified.descendants.is_empty()
    }
}

impl BorshSerialize for CertifiedHeader {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, &self.certificate).serialize(writer)?;
        if !self.descendants.is_empty() {
            (DESCENDANTS_MARKER, &self.descendants).serialize(writer)?;
        }
        self.proof.serialize(writer)
    }
}

impl BorshDeserialize for CertifiedHeader {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (header, certificate, prefix): (_, _, [u8; 2]) =
            BorshDeserialize::deserialize_reader(reader)?;
        if prefix != DESCENDANTS_MARKER {
            let proof = BorshDeserialize::deserialize_reader(&mut prefix.chain(reader))?;
            return Ok(Self { header, certificate, proof, descendants: Vec::new() });
        }
        let descendants = decode_bounded_list::<_, MAX_LOCKED_HEADERS>(reader)?;
        if descendants.is_empty() {
            return Err(create_decode_error("marker of descendants is followed by an empty list"));
        }
        let proof = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { header, certificate, proof, descendants })
    }
}
