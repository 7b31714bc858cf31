//! A firm's application to join, and the peer addresses that members publish.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::crypto::{Endorsement, PublicKey, Signature, Signer};
use crate::{Digest, Domain, GenesisError, MemberRecord, Membership};

/// The most nodes of one member.
const MAX_ADDRESS_COUNT: usize = 3;
/// A host name of 253 bytes, a colon and a port.
const MAX_ADDRESS_BYTES: usize = 259;

/// The terms on which a firm asks to join.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApplicationTerms {
    /// Its name, node key, opening deposit and bond.
    pub member: MemberRecord,
    /// Its owner key, or `None` if that is the node key.
    pub owner_key: Option<PublicKey>,
    /// The `HOST:PORT` of each of its nodes, in replica order.
    pub addresses: Vec<String>,
}

/// [`ApplicationTerms`] that the holder of the node key has signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    /// The terms.
    pub terms: ApplicationTerms,
    /// The signature of [`ApplicationTerms::compute_digest`].
    pub signature: Signature,
    /// The endorsement key's signature of the same digest, unless an earlier release has written the application.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub endorsement: Option<Endorsement>,
}

/// Why an [`Application`] cannot be admitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ApplicationError {
    #[error(transparent)]
    InvalidMember(#[from] GenesisError),
    #[error("the application's signature is not valid for its key and this network")]
    InvalidSignature,
    #[error(
        "the owner key is not a valid public key, or is a key of a node, the ledger or the issuer"
    )]
    InvalidOwnerKey,
    #[error(
        "a member needs 1 to {MAX_ADDRESS_COUNT} addresses of at most {MAX_ADDRESS_BYTES} bytes"
    )]
    InvalidAddresses,
}

/// The peer addresses that a member has published. They replace those in any address book.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddressRecord {
    /// The ledger keeps the record with the highest. It may include [`AddressRecord::REDUCTION_FLAG`].
    pub serial: u64,
    /// The `HOST:PORT` of each node, in replica order. A reader ignores the record if one is malformed.
    pub addresses: Vec<String>,
}

impl AddressRecord {
    /// Since format version 9: is added to the serial when the member reduces itself to one node, and stays there.
    /// The ledger does not know a founder's earlier number of nodes, and a new node key empties the pair's register.
    pub const REDUCTION_FLAG: u64 = 1 << 32;
}

/// Checks the number and the sizes of `addresses`.
pub fn check_addresses(addresses: &[String]) -> Result<(), ApplicationError> {
    let is_valid = (1..=MAX_ADDRESS_COUNT).contains(&addresses.len())
        && addresses.iter().all(|address| address.len() <= MAX_ADDRESS_BYTES);
    is_valid.then_some(()).ok_or(ApplicationError::InvalidAddresses)
}

impl ApplicationTerms {
    /// Returns the digest by which votes name the application.
    pub fn compute_digest(&self, membership: &Membership) -> Digest {
        Digest::compute(Domain::Application, &(membership.config.network_id(), self))
    }

    /// Signs the terms with the node key.
    pub fn sign(self, membership: &Membership, signer: &dyn Signer) -> Application {
        let digest = self.compute_digest(membership);
        let (signature, endorsement) = (signer.sign(&digest), Some(signer.endorse(&digest)));
        Application { terms: self, signature, endorsement }
    }

    /// Checks that the endorsement key has signed the terms, which costs one pairing check.
    pub fn verify_endorsement(
        &self,
        membership: &Membership,
        endorsement: &Endorsement,
    ) -> Result<(), ApplicationError> {
        let is_valid =
            self.member.endorsement_key.verify(&self.compute_digest(membership), endorsement);
        is_valid.then_some(()).ok_or(ApplicationError::InvalidSignature)
    }
}

impl Application {
    /// Checks that the firm could join `membership`, which costs up to two pairing checks.
    pub fn verify(&self, membership: &Membership) -> Result<(), ApplicationError> {
        let ApplicationTerms { member, owner_key, addresses } = &self.terms;
        check_addresses(addresses)?;
        if !member.signing_key.verify(&self.terms.compute_digest(membership), &self.signature) {
            return Err(ApplicationError::InvalidSignature);
        }
        if owner_key
            .is_some_and(|key| key == member.signing_key || !membership.is_valid_owner_key(key))
        {
            return Err(ApplicationError::InvalidOwnerKey);
        }
        self.endorsement.iter().try_for_each(|it| self.terms.verify_endorsement(membership, it))?;
        Ok(membership.validate_new_member(member)?)
    }
}
