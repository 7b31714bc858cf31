//! The proof that a reader of the ledger holds a key.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use hex::FromHex;

use crate::crypto::{PublicKey, SecretKeys, Signature, Signer};
use crate::encoding::{decode, encode};
use crate::{Digest, Domain, Membership};

/// The authentication scheme of both headers, and the space after it.
const SCHEME_PREFIX: &str = "Kupari ";

/// The value of an `Authorization` header: a signature of a recent challenge of the ledger.
///
/// It names a key instead of a member, so it is valid only while that key is authorized. It
/// expires with the challenge, so it depends on no clock but the ledger's monotonic one.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// The signer.
    pub key: PublicKey,
    /// The challenge in the ledger's `WWW-Authenticate` header.
    pub challenge: Digest,
    signature: Signature,
}

impl Credential {
    /// Returns the value of the `WWW-Authenticate` header that asks to sign `challenge`.
    pub fn format_challenge(challenge: &Digest) -> String {
        format!("{SCHEME_PREFIX}{challenge}")
    }

    /// Answers the `WWW-Authenticate` header `text`, unless it is malformed.
    pub fn sign_challenge(membership: &Membership, keys: &SecretKeys, text: &str) -> Option<Self> {
        let challenge = Digest(FromHex::from_hex(text.strip_prefix(SCHEME_PREFIX)?).ok()?);
        let signature = keys.sign(&compute_message(membership, &challenge));
        Some(Self { key: keys.get_public_key(), challenge, signature })
    }

    /// Parses the `Authorization` header `text`.
    pub fn parse(text: &str) -> Option<Self> {
        decode(&hex::decode(text.strip_prefix(SCHEME_PREFIX)?).ok()?).ok()
    }

    /// Returns whether `key` signed `challenge` for this network.
    pub fn verify(&self, membership: &Membership) -> bool {
        self.key.verify(&compute_message(membership, &self.challenge), &self.signature)
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{SCHEME_PREFIX}{}", hex::encode(encode(self)))
    }
}

fn compute_message(membership: &Membership, challenge: &Digest) -> Digest {
    Digest::compute(Domain::LedgerCredential, &(membership.config.network_id(), challenge))
}
