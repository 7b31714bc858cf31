//! Verification against the committee's keys, which are decoded once.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::{MultiPoint, min_sig as bls};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::RngExt;
use sha2::{Digest as _, Sha512};

use super::{ENDORSEMENT_TAG, Endorsement, EndorsementKey, PublicKey, Signature, Verifier};
use crate::{AccountId, Digest, GenesisError, KeyChange, LightDirectory, MemberRecord, MemberSet};

#[derive(Clone)]
struct MemberKeys {
    signing_key: PublicKey,
    signing_point: EdwardsPoint,
    endorsement_key: bls::PublicKey,
}

#[derive(Clone)]
pub(crate) struct PublicKeys {
    /// By account. The placeholder has none, and nor has an account whose key is frozen.
    members: Vec<Option<MemberKeys>>,
    /// The sum of all endorsement keys, unless there is none.
    endorsement_key_sum: Option<bls::AggregatePublicKey>,
    light: LightDirectory,
}

/// The negated generator of G2, which is the public key of the secret key -1.
static NEGATED_GENERATOR: LazyLock<bls::PublicKey> = LazyLock::new(|| {
    let mut secret = [0; 32];
    secret[31] = 1;
    let generator = bls::SecretKey::from_bytes(&secret).expect("1 is a valid key").sk_to_pk();
    let generator = bls::AggregatePublicKey::from_public_key(&generator);
    let mut negated = generator;
    (0..2).for_each(|_| negated.sub_aggregate(&generator));
    negated.to_public_key()
});

fn add_keys(keys: Vec<bls::PublicKey>) -> Option<bls::AggregatePublicKey> {
    (!keys.is_empty()).then(|| keys.add())
}

impl MemberKeys {
    fn new(signing_key: PublicKey, endorsement_key: &EndorsementKey) -> Option<Self> {
        Some(Self {
            signing_key,
            signing_point: CompressedEdwardsY(signing_key.0).decompress()?,
            endorsement_key: bls::PublicKey::uncompress(&endorsement_key.0).ok()?,
        })
    }

    fn decode(member: &MemberRecord) -> Option<Self> {
        Self::new(member.signing_key, &member.endorsement_key)
    }
}

impl PublicKeys {
    pub(crate) fn decode(members: &[MemberRecord]) -> Result<Self, GenesisError> {
        let decode_member = |member: &MemberRecord| {
            MemberKeys::decode(member)
                .map(Some)
                .ok_or_else(|| GenesisError::InvalidKey { member: member.name.clone() })
        };
        members.iter().map(decode_member).collect::<Result<_, _>>().map(Self::new)
    }

    fn new(members: Vec<Option<MemberKeys>>) -> Self {
        let keys = members.iter().flatten().map(|keys| keys.endorsement_key);
        Self { endorsement_key_sum: add_keys(keys.collect()), members, light: Default::default() }
    }

    fn find_keys(&self, account: AccountId) -> Option<&MemberKeys> {
        self.members.get(account.index())?.as_ref()
    }

    fn find_signing_key(&self, account: AccountId) -> Option<(PublicKey, &EdwardsPoint)> {
        match self.find_keys(account) {
            Some(keys) => Some((keys.signing_key, &keys.signing_point)),
            None => Some((
                self.light.get(account)?.signing_key,
                self.light.find_signing_point(account)?,
            )),
        }
    }

    /// Returns the sum of the keys of `signers`, unless there is none or one is unknown. A quorum is
    /// twice as large as the rest, so it takes half the time to subtract the rest from the sum of all.
    fn add_endorsement_keys(&self, signers: &MemberSet) -> Option<bls::PublicKey> {
        let is_majority = 2 * signers.len() > self.members.len();
        if signers.is_empty() || signers.iter().any(|signer| self.find_keys(signer).is_none()) {
            return None;
        }
        let accounts = (0..).map(AccountId).zip(&self.members);
        let terms = accounts.filter(|&(account, _)| signers.contains(account) != is_majority);
        let partial_sum =
            add_keys(terms.filter_map(|(_, keys)| Some(keys.as_ref()?.endorsement_key)).collect());
        let mut sum = if is_majority { self.endorsement_key_sum } else { partial_sum }?;
        partial_sum.iter().filter(|_| is_majority).for_each(|absent| sum.sub_aggregate(absent));
        Some(sum.to_public_key())
    }

    /// Returns the sum of the keys of `signers`, and `aggregate` as a point of the right subgroup.
    fn decode_aggregate(
        &self,
        signers: &MemberSet,
        aggregate: &Endorsement,
    ) -> Option<(bls::PublicKey, bls::Signature)> {
        let key = self.add_endorsement_keys(signers)?;
        // `sig_validate` checks the subgroup and, with this flag, rejects infinity. The keys were
        // validated at registration, and the pairing check rejects a sum at infinity.
        let signature = bls::Signature::sig_validate(&aggregate.0, true).ok()?;
        Some((key, signature))
    }

    /// Returns the sum of `z * (R + k * A - s * B)` over `items`, with a random odd 64-bit `z` for each,
    /// or `None` if a signer is unknown, an `R` is not a point or an `s` is not canonical.
    ///
    /// This is the ZIP 215 batch equation. `ed25519_zebra::batch` computes the same, but decodes
    /// every `A` again on each call, which is a fifth of the largest cost that a member has.
    /// The `z` are secret and drawn anew, so an invalid item passes with probability 2^-63 per call.
    fn compute_batch_residue(
        &self,
        items: &[(AccountId, Digest, Signature)],
    ) -> Option<EdwardsPoint> {
        let mut rng = rand::rng();
        let mut scalars = Vec::with_capacity(2 * items.len() + 1);
        let mut points = Vec::with_capacity(2 * items.len() + 1);
        let (mut base_scalar, mut key_scalars) = (Scalar::ZERO, BTreeMap::new());
        for (signer, message, signature) in items {
            let (key, point) = self.find_signing_key(*signer)?;
            let (r_bytes, s_bytes) = (*signature.0.first_chunk()?, *signature.0.last_chunk()?);
            let s = Scalar::from_canonical_bytes(s_bytes).into_option()?;
            let hash = Sha512::new_with_prefix(r_bytes).chain_update(key.0);
            let k =
                Scalar::from_bytes_mod_order_wide(&hash.chain_update(message.0).finalize().into());
            let z = Scalar::from(rng.random::<u64>() | 1);
            base_scalar -= z * s;
            key_scalars.entry(*signer).or_insert((Scalar::ZERO, point)).0 += z * k;
            scalars.push(z);
            points.push(CompressedEdwardsY(r_bytes).decompress()?);
        }
        scalars.extend(key_scalars.values().map(|(scalar, _)| scalar));
        points.extend(key_scalars.values().map(|&(_, point)| point));
        scalars.push(base_scalar);
        points.push(ED25519_BASEPOINT_POINT);
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }
}

impl Verifier for PublicKeys {
    fn with_accounts(&self, records: &[Option<MemberRecord>]) -> Box<dyn Verifier> {
        let added = records.iter().map(|record| MemberKeys::decode(record.as_ref()?));
        Self::new(self.members.iter().cloned().chain(added).collect()).with_directory(&self.light)
    }

    fn with_directory(&self, directory: &LightDirectory) -> Box<dyn Verifier> {
        Box::new(Self { light: directory.clone(), ..self.clone() })
    }

    fn with_keys(&self, changes: &[KeyChange]) -> Box<dyn Verifier> {
        let mut members = self.members.clone();
        let latest = BTreeMap::from_iter(changes.iter().map(|it| (it.account, it.keys.as_ref())));
        for (account, keys) in latest {
            if let Some(member) = members.get_mut(account.index()) {
                *member = keys.and_then(|it| MemberKeys::new(it.signing_key, &it.endorsement_key));
            }
        }
        Self::new(members).with_directory(&self.light)
    }

    fn verify_signatures(&self, items: &[(AccountId, Digest, Signature)]) -> bool {
        match items {
            [] => true,
            [(signer, message, signature)] => self
                .find_signing_key(*signer)
                .is_some_and(|(key, _)| key.verify(message, signature)),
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
            // e(H(message), key) * e(signature, -generator) = 1, with one Miller loop for both factors.
            // `aggregate` rejects a key at infinity.
            let mut pairing = blst::Pairing::new(true, ENDORSEMENT_TAG);
            let key = blst::blst_p2_affine::from(key);
            if pairing.aggregate(&key, false, &(), false, &message.0, &[]) != BLST_SUCCESS {
                return false;
            }
            pairing.raw_aggregate((&*NEGATED_GENERATOR).into(), (&signature).into());
            pairing.commit();
            pairing.finalverify(None)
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
