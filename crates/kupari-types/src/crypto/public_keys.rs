//! Verification against the committee's keys, which are decoded once.

use std::collections::BTreeMap;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::{MultiPoint, min_sig as bls};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::RngExt;
use sha2::{Digest as _, Sha512};

use super::{ENDORSEMENT_TAG, Endorsement, PublicKey, Signature, Verifier};
use crate::{AccountId, Digest, GenesisError, MemberRecord, MemberSet};

struct MemberKeys {
    signing_key: PublicKey,
    signing_point: EdwardsPoint,
    endorsement_key: bls::PublicKey,
}

pub(crate) struct PublicKeys(Vec<MemberKeys>);

impl PublicKeys {
    pub(crate) fn decode(members: &[MemberRecord]) -> Result<Self, GenesisError> {
        let decode_keys = |member: &MemberRecord| {
            Some(MemberKeys {
                signing_key: member.signing_key,
                signing_point: CompressedEdwardsY(member.signing_key.0).decompress()?,
                endorsement_key: bls::PublicKey::uncompress(&member.endorsement_key.0).ok()?,
            })
        };
        let decode_member = |member: &MemberRecord| {
            decode_keys(member)
                .ok_or_else(|| GenesisError::InvalidKey { member: member.name.clone() })
        };
        members.iter().map(decode_member).collect::<Result<_, _>>().map(Self)
    }

    /// Returns the sum of the keys of `signers`, and `aggregate` as a point of the right subgroup.
    fn decode_aggregate(
        &self,
        signers: &MemberSet,
        aggregate: &Endorsement,
    ) -> Option<(bls::PublicKey, bls::Signature)> {
        let keys = signers.iter().map(|signer| Some(self.0.get(signer.index())?.endorsement_key));
        let keys = keys.collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty())?;
        // `sig_validate` checks the subgroup and, with this flag, rejects infinity. The keys were
        // validated at registration, and the pairing check rejects a sum at infinity.
        let signature = bls::Signature::sig_validate(&aggregate.0, true).ok()?;
        Some((keys.add().to_public_key(), signature))
    }

    /// Returns the sum of `z * (R + k * A - s * B)` over `items`, with a random 128-bit `z` for each,
    /// or `None` if a signer is unknown, an `R` is not a point or an `s` is not canonical.
    ///
    /// This is the ZIP 215 batch equation. `ed25519_zebra::batch` computes the same, but decodes
    /// every `A` again on each call, which is a fifth of the largest cost that a member has.
    fn compute_batch_residue(
        &self,
        items: &[(AccountId, Digest, Signature)],
    ) -> Option<EdwardsPoint> {
        let mut rng = rand::rng();
        let mut scalars = Vec::with_capacity(2 * items.len() + 1);
        let mut points = Vec::with_capacity(2 * items.len() + 1);
        let (mut base_scalar, mut key_scalars) = (Scalar::ZERO, BTreeMap::new());
        for (signer, message, signature) in items {
            let keys = self.0.get(signer.index())?;
            let (r_bytes, s_bytes) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
            let s = Scalar::from_canonical_bytes(s_bytes).into_option()?;
            let hash = Sha512::new_with_prefix(r_bytes).chain_update(keys.signing_key.0);
            let k =
                Scalar::from_bytes_mod_order_wide(&hash.chain_update(message.0).finalize().into());
            let z = Scalar::from(rng.random::<u128>());
            base_scalar -= z * s;
            *key_scalars.entry(signer.index()).or_insert(Scalar::ZERO) += z * k;
            scalars.push(z);
            points.push(CompressedEdwardsY(r_bytes).decompress()?);
        }
        scalars.extend(key_scalars.values());
        points.extend(key_scalars.keys().map(|&index| self.0[index].signing_point));
        scalars.push(base_scalar);
        points.push(ED25519_BASEPOINT_POINT);
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }
}

impl Verifier for PublicKeys {
    fn verify_signatures(&self, items: &[(AccountId, Digest, Signature)]) -> bool {
        match items {
            [] => true,
            [(signer, message, signature)] => self
                .0
                .get(signer.index())
                .is_some_and(|keys| keys.signing_key.verify(message, signature)),
            _ => self
                .compute_batch_residue(items)
                .is_some_and(|residue| residue.mul_by_cofactor().is_identity()),
        }
    }

    fn verify_aggregate(
        &self,
        signers: &MemberSet,
        message: &Digest,
        aggregate: &Endorsement,
    ) -> bool {
        self.decode_aggregate(signers, aggregate).is_some_and(|(key, signature)| {
            signature.fast_aggregate_verify_pre_aggregated(false, &message.0, ENDORSEMENT_TAG, &key)
                == BLST_SUCCESS
        })
    }

    /// Checks one random linear combination of the equations, with one Miller loop per item instead
    /// of two, and one final exponentiation in total. An invalid item passes with probability 2^-63.
    fn verify_aggregates(&self, items: &[(&MemberSet, Digest, Endorsement)]) -> bool {
        const SCALAR_BITS: usize = 64;
        if items.len() < 2 {
            return items.iter().all(|(signers, message, aggregate)| {
                self.verify_aggregate(signers, message, aggregate)
            });
        }
        let decoded = items.iter().map(|(signers, _, it)| self.decode_aggregate(signers, it));
        let Some(decoded) = decoded.collect::<Option<Vec<_>>>() else { return false };
        let (keys, signatures): (Vec<_>, Vec<_>) = decoded.iter().map(|(a, b)| (a, b)).unzip();
        let messages: Vec<&[u8]> = items.iter().map(|(_, message, _)| &message.0[..]).collect();
        let create_scalar = |_| {
            let mut scalar = blst::blst_scalar::default();
            scalar.b[..SCALAR_BITS / 8].copy_from_slice(&(rand::random::<u64>() | 1).to_le_bytes());
            scalar
        };
        let scalars: Vec<_> = items.iter().map(create_scalar).collect();
        let result = bls::Signature::verify_multiple_aggregate_signatures(
            &messages,
            ENDORSEMENT_TAG,
            &keys,
            false,
            &signatures,
            false,
            &scalars,
            SCALAR_BITS,
        );
        result == BLST_SUCCESS
    }

    fn aggregate_endorsements(&self, endorsements: &[Endorsement]) -> Option<Endorsement> {
        let points: Option<Vec<bls::Signature>> = endorsements
            .iter()
            .map(|endorsement| bls::Signature::uncompress(&endorsement.0).ok())
            .collect();
        let points = points?;
        // Only the sum needs a subgroup check, and `verify_aggregate` does it.
        let sum = bls::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false);
        Some(Endorsement(sum.ok()?.to_signature().compress()))
    }
}
