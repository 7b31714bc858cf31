//! What only an account's owner key may request. It can be signed offline.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::Governance;
use crate::crypto::{PublicKey, Signature, Signer};
use crate::{AccountId, Digest, Domain, Membership, NodeKeys};

/// The most motions in one vote.
pub const MAX_MOTION_COUNT: usize = 128;

/// A change of the committee that needs the votes of a quorum of its members' owners.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Motion {
    /// Closes this member's account and removes it. If it is closed already, one vote is enough.
    Evict(AccountId),
    /// Sets f, which the size of the next committee bounds.
    SetFaultTolerance(u32),
    /// Opens the account of the confirmed application with this digest, and adds it to the committee.
    Admit(Digest),
}

/// What an owner asks for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum OwnerAction {
    /// Replaces the owner key.
    SetOwnerKey(PublicKey),
    /// Closes the account, and removes it from the next committee.
    Leave,
    /// Votes for `motions`.
    Vote {
        /// The [`Membership::get_committee_version`] under which the vote counts.
        committee_version: u32,
        /// At most [`MAX_MOTION_COUNT`].
        motions: Vec<Motion>,
    },
    /// Closes every account of a network that can no longer form a quorum.
    Dissolve,
    /// Freezes the node key, unless it is frozen.
    ChangeNodeKey {
        /// Replaces the owner key first. It is required while the node key is the owner key.
        owner_key: Option<PublicKey>,
        /// Replaces the frozen key.
        node_keys: Option<Box<NodeKeys>>,
    },
    /// Takes funds from the wallet off the ledger. It needs the issuer's signature too, and uses no
    /// serial number, so that it blocks no other request while the issuer has it.
    Redeem {
        /// Makes a repeat harmless.
        id: String,
        /// Minor units.
        amount: u64,
    },
}

/// An [`OwnerAction`] that the ledger executes at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnerRequest {
    /// The owner's account.
    pub account: AccountId,
    /// The number of that account's earlier requests.
    pub serial: u64,
    /// The last block that may execute the request.
    pub expiry_height: u64,
    /// The action.
    pub action: OwnerAction,
}

/// An [`OwnerRequest`] with the owner key's signature. Anyone may submit it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOwnerRequest {
    /// The request.
    pub request: OwnerRequest,
    /// The signature of [`OwnerRequest::compute_digest`].
    pub signature: Signature,
}

/// What the next request of an account needs. It is public, because a frozen key cannot read the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnerStatus {
    /// The account.
    pub account: AccountId,
    /// The latest block.
    pub height: u64,
    /// The number of the account's executed requests.
    pub request_count: u64,
}

impl super::LedgerStatement for OwnerStatus {
    const DOMAIN: Domain = Domain::LedgerOwner;
}

impl OwnerStatus {
    /// Returns the status of `account` in `view`.
    pub fn new(view: &super::LedgerView, account: AccountId) -> Self {
        Self {
            account,
            height: view.height,
            request_count: view.governance.get_owner(account).request_count,
        }
    }
}

impl OwnerRequest {
    /// Returns the next request of `account` after `view`, which is valid for one closing window.
    pub fn new(
        membership: &Membership,
        view: &super::LedgerView,
        account: AccountId,
        action: OwnerAction,
    ) -> Self {
        Self::from_status(membership, OwnerStatus::new(view, account), action)
    }

    /// Like [`OwnerRequest::new`], after the block of `status`.
    pub fn from_status(
        membership: &Membership,
        OwnerStatus { account, height, request_count: serial }: OwnerStatus,
        action: OwnerAction,
    ) -> Self {
        let window = membership.config.genesis().parameters.closing_window_blocks;
        Self { account, serial, expiry_height: height.saturating_add(window), action }
    }

    /// Returns the new node keys, if the request has any.
    pub fn find_node_keys(&self) -> Option<&NodeKeys> {
        match &self.action {
            OwnerAction::ChangeNodeKey { node_keys, .. } => node_keys.as_deref(),
            _ => None,
        }
    }

    /// Returns the message that the owner signs.
    pub fn compute_digest(&self, membership: &Membership) -> Digest {
        Digest::compute(Domain::OwnerRequest, &(membership.config.network_id(), self))
    }

    /// Signs the request with the owner key.
    pub fn sign(self, membership: &Membership, signer: &dyn Signer) -> SignedOwnerRequest {
        let signature = signer.sign(&self.compute_digest(membership));
        SignedOwnerRequest { request: self, signature }
    }
}

impl SignedOwnerRequest {
    /// Returns whether the signature is by the account's owner key in `governance`.
    pub fn verify(&self, membership: &Membership, governance: &Governance) -> bool {
        let (account, message) = (self.request.account, self.request.compute_digest(membership));
        if let Some(record) = membership.registry.light().get(account) {
            let verifier = membership.registry.verifier();
            return verifier.verify_key_holder(record.owner_key, &message, &self.signature).is_ok();
        }
        match governance.get_owner(account).key {
            Some(key) => key.verify(&message, &self.signature),
            None => {
                let verifier = membership.registry.verifier();
                verifier.verify_signatures(&[(account, message, self.signature)])
            }
        }
    }
}
