//! Signed transactions, and the blocks and views that the ledger signs.

use borsh::{BorshDeserialize, BorshSerialize};

use super::api::TransactionStatus;
use super::{LedgerView, Transaction};
use crate::crypto::{Signature, Signer};
use crate::{AccountId, Digest, Domain, LightDirectory, Membership};

/// A [`Transaction`] as it is sent to the ledger.
///
/// Every transaction is idempotent, so there is no nonce for a member's nodes to agree on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTransaction {
    /// The sender and its signature. Only a fraud proof and an owner's request may have none.
    pub authorization: Option<(AccountId, Signature)>,
    /// A recent block. The ledger refuses the transaction once this block is old and remembers it
    /// until then, so a replay never uses the sender's quota.
    pub reference_height: u64,
    /// The signed value.
    pub transaction: Transaction,
}

impl SignedTransaction {
    /// Signs `transaction` for `sender`.
    pub fn sign(
        membership: &Membership,
        sender: AccountId,
        signer: &dyn Signer,
        reference_height: u64,
        transaction: Transaction,
    ) -> Self {
        let id = compute_id(membership, Some(sender), reference_height, &transaction);
        Self { authorization: Some((sender, signer.sign(&id))), reference_height, transaction }
    }

    /// Returns the sender, which may be out of range.
    pub fn sender(&self) -> Option<AccountId> {
        self.authorization.map(|(sender, _)| sender)
    }

    /// Returns the id, which is also the signed message. It does not cover the signature, so
    /// another encoding of the signature does not make another transaction.
    pub fn compute_id(&self, membership: &Membership) -> Digest {
        compute_id(membership, self.sender(), self.reference_height, &self.transaction)
    }
}

fn compute_id(
    membership: &Membership,
    sender: Option<AccountId>,
    reference_height: u64,
    transaction: &Transaction,
) -> Digest {
    let message = (membership.config.network_id(), sender, reference_height, transaction);
    Digest::compute(Domain::LedgerTransaction, &message)
}

/// One step of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    /// The position in the chain, from 1.
    pub height: u64,
    /// Milliseconds since the Unix epoch. It decreases only when a wrong time is corrected.
    pub time_ms: u64,
    /// The digest of the previous block, or the network id at height 1.
    pub previous: Digest,
    /// The transactions that changed the state, in execution order.
    pub transactions: Vec<SignedTransaction>,
}

/// The answer to `POST /v1/transactions` and `GET /v1/transactions/{id}`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusAnswer {
    /// The transaction in the request.
    pub requested_id: Digest,
    /// Its status, or that of a queued fraud proof with the same effect.
    pub status: TransactionStatus,
}

/// The answer to `GET /v1/height`. Unlike a view, it cannot be replayed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeightAnswer {
    /// The random value in the request.
    pub nonce: u64,
    /// The latest block.
    pub height: u64,
}

/// The answer to `GET /v1/time`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeAnswer {
    /// The random value in the request.
    pub nonce: u64,
    /// The reading of the ledger's system clock. Unlike a block's time, no member influences it.
    pub unix_ms: u64,
}

/// A value that the ledger signs.
pub trait LedgerStatement: BorshSerialize {
    /// Separates the signatures of different types.
    const DOMAIN: Domain;

    /// Returns the digest that the ledger signs.
    fn compute_digest(&self, membership: &Membership) -> Digest {
        Digest::compute(Self::DOMAIN, &(membership.config.network_id(), self))
    }

    /// Adds the records of light accounts in this verified value to `directory`.
    fn update_directory(&self, _directory: &LightDirectory) {}
}

impl LedgerStatement for Block {
    const DOMAIN: Domain = Domain::LedgerBlock;
}

impl LedgerStatement for LedgerView {
    const DOMAIN: Domain = Domain::LedgerView;

    /// Covers the light accounts by their Merkle root, so only the changed ones are hashed again.
    fn compute_digest(&self, membership: &Membership) -> Digest {
        match self.find_light_digest() {
            None => self.compute_partial_digest(membership, None),
            digest => self.omit_light_accounts().compute_partial_digest(membership, digest),
        }
    }

    fn update_directory(&self, directory: &LightDirectory) {
        directory.insert_all(&self.light);
    }
}

impl LedgerStatement for StatusAnswer {
    const DOMAIN: Domain = Domain::LedgerStatus;
}

impl LedgerStatement for HeightAnswer {
    const DOMAIN: Domain = Domain::LedgerHeight;
}

impl LedgerStatement for TimeAnswer {
    const DOMAIN: Domain = Domain::LedgerTime;
}

/// A value with the ledger's signature, which has not been verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LedgerSigned<T> {
    pub(super) value: T,
    pub(super) signature: Signature,
}

impl<T: LedgerStatement> LedgerSigned<T> {
    /// Signs `value` with the ledger's key.
    pub fn sign(membership: &Membership, signer: &dyn Signer, value: T) -> Self {
        Self { signature: signer.sign(&value.compute_digest(membership)), value }
    }

    /// Returns the signature.
    pub fn signature(&self) -> Signature {
        self.signature
    }

    /// Returns the value if the signature is valid for the genesis file's `ledger_key`. The directory of
    /// `membership` then has its light accounts.
    pub fn verify(self, membership: &Membership) -> Option<T> {
        let digest = self.value.compute_digest(membership);
        membership
            .config
            .genesis()
            .ledger_key
            .verify(&digest, &self.signature)
            .then_some(self.value)
            .inspect(|value| value.update_directory(membership.registry.light()))
    }
}
