//! The file that defines a network: its members, its ledger and its parameters.

use std::collections::HashSet;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::crypto::{
    Endorsement, EndorsementKey, PublicKey, Signature, Signer, verify_member_keys,
};
use crate::ledger::{FormatVersion, INITIAL_FORMAT_VERSION};
use crate::{Currency, Digest, Domain, Header, legacy::RemittanceLayout};

/// The largest supported committee.
pub const MAX_MEMBER_COUNT: usize = 1024;
const MAX_NAME_BYTES: usize = 64;
const DEVNET_OPENING_WALLET: u128 = 10u128.pow(18);

/// The definition of a network. Addresses are not part of it, so they can change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The version of the signed formats; see [`Genesis::FORMAT_VERSION`].
    pub format_version: u32,
    /// The name of the network.
    pub name: String,
    /// The unit of every amount. A minor unit is a hundredth of it.
    pub currency: Currency,
    /// The key that signs ledger blocks.
    pub ledger_key: PublicKey,
    /// The key that credits wallets. With `None` it is `ledger_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub issuer_key: Option<PublicKey>,
    /// The issuer's [confirmation](Self::confirm) of all other fields. Version 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub issuer_signature: Option<Signature>,
    /// The lower bound of every member's `bond_minor`. Version 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub min_bond_minor: Option<u64>,
    /// Ledger timing.
    pub parameters: Parameters,
    /// The members. A member's index in this list is its [`AccountId`](crate::AccountId).
    pub members: Vec<MemberRecord>,
}

/// Ledger timing. Windows count blocks, so a ledger outage does not use them up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The time between blocks.
    pub block_interval_ms: u64,
    /// The time between automatic checkpoints.
    pub settlement_interval_ms: u64,
    /// The number of blocks after which an accepted checkpoint matures.
    pub challenge_window_blocks: u64,
    /// The number of blocks for which a closing account collects heads and locks.
    pub closing_window_blocks: u64,
}

/// A member's public keys and opening funds.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, borsh::BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MemberRecord {
    /// The name by which the API refers to the member.
    pub name: String,
    /// Verifies the member's headers, ledger transactions and TLS handshakes.
    pub signing_key: PublicKey,
    /// Verifies the member's endorsements.
    pub endorsement_key: EndorsementKey,
    /// Proves that the member holds the secret of `endorsement_key`.
    pub proof_of_possession: Endorsement,
    /// The opening deposit.
    pub deposit_minor: u64,
    /// The bond, which is slashed on fraud and cannot be spent.
    pub bond_minor: u64,
}

/// Why a genesis file is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum GenesisError {
    #[error("format_version is {0}, but this program supports only 1 to {v}", v = Genesis::FORMAT_VERSION)]
    UnsupportedVersion(u32),
    #[error("members has {0} entries, but must have 1 to {MAX_MEMBER_COUNT}")]
    MemberCount(usize),
    #[error("every value in parameters must be greater than 0")]
    ZeroParameter,
    #[error(
        "member name {0:?} must be 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' or '.', \
         and not {n:?}", n = Genesis::LEDGER_NAME
    )]
    InvalidName(String),
    #[error("member {member:?} has the same name or key as an earlier member")]
    Duplicate { member: String },
    #[error("member {member:?} has an invalid key or proof_of_possession")]
    InvalidKey { member: String },
    #[error(
        "ledger_key is a member's signing_key, or has small order so that anyone can sign for it"
    )]
    InvalidLedgerKey,
    #[error(
        "issuer_key is a member's signing_key, or has small order so that anyone can sign for it"
    )]
    InvalidIssuerKey,
    #[error("format_version 1 has neither min_bond_minor nor issuer_signature")]
    UnsupportedField,
    #[error("min_bond_minor must be present and greater than 0")]
    MissingMinBond,
    #[error("member {member:?} has bond_minor {bond_minor}, below min_bond_minor {min_bond_minor}")]
    InsufficientBond { member: String, bond_minor: u64, min_bond_minor: u64 },
    #[error(
        "issuer_signature is missing: the issuer must confirm the opening deposits and bonds with \
         kupari genesis confirm"
    )]
    Unconfirmed,
    #[error("issuer_signature is not the issuer's signature of these members, amounts and terms")]
    InvalidIssuerSignature,
}

impl Genesis {
    /// The version of a new network. It is part of the network id, so a network keeps its version.
    pub const FORMAT_VERSION: u32 = 3;
    /// Like [`Self::FORMAT_VERSION`], for a network that started in [`INITIAL_FORMAT_VERSION`].
    pub const PREVIOUS_FORMAT_VERSION: u32 = 2;
    /// The version without a minimum bond and an issuer's signature, which allows every header format.
    pub const LEGACY_FORMAT_VERSION: u32 = 1;
    /// The payee name of a withdrawal. No member may use it.
    pub const LEDGER_NAME: &str = "ledger";
    /// The name of every devnet, and of no other network.
    pub const DEVNET_NAME: &str = "devnet";

    /// Returns the hash of every field but `issuer_signature`. Every signature covers it.
    pub fn compute_network_id(&self) -> Digest {
        match (self.is_legacy(), self.issuer_key) {
            (true, None) => Digest::compute(Domain::Genesis, self),
            (true, Some(key)) => Digest::compute(Domain::Genesis, &(self, key)),
            (false, key) => Digest::compute(Domain::Genesis, &(self, key, self.min_bond_minor)),
        }
    }

    /// Returns the network's format version before its first block.
    pub fn get_first_active_version(&self) -> FormatVersion {
        if self.format_version >= Self::FORMAT_VERSION { 9 } else { INITIAL_FORMAT_VERSION }
    }

    /// Returns whether `format_version` is [`Self::LEGACY_FORMAT_VERSION`].
    pub fn is_legacy(&self) -> bool {
        self.format_version == Self::LEGACY_FORMAT_VERSION
    }

    /// Returns whether this network allows the format of `header`. No signature or certificate of
    /// another header is valid. The sorted layout admits two receipts for one payment, and a chain
    /// of version 1 headers has no other layout.
    pub fn allows_header_format(&self, header: &Header) -> bool {
        let is_sorted = header.get_remittance_layout() == Some(RemittanceLayout::Sorted);
        header.is_well_formed() && (self.is_legacy() || !(is_sorted || header.is_version_1()))
    }

    /// Sets and returns `issuer_signature`, by which `issuer` states that it holds the funds for every
    /// opening deposit and bond.
    pub fn confirm(&mut self, issuer: &dyn Signer) -> Signature {
        *self.issuer_signature.insert(issuer.sign(&self.compute_confirmation_message()))
    }

    /// Checks `issuer_signature`, unless this is a legacy network.
    pub fn verify_confirmation(&self) -> Result<(), GenesisError> {
        if self.is_legacy() {
            return Ok(());
        }
        let signature = self.issuer_signature.ok_or(GenesisError::Unconfirmed)?;
        let is_valid =
            self.get_issuer_key().verify(&self.compute_confirmation_message(), &signature);
        is_valid.then_some(()).ok_or(GenesisError::InvalidIssuerSignature)
    }

    fn compute_confirmation_message(&self) -> Digest {
        Digest::compute(Domain::GenesisConfirmation, &self.compute_network_id())
    }

    /// Returns the key that credits wallets.
    pub fn get_issuer_key(&self) -> PublicKey {
        self.issuer_key.unwrap_or(self.ledger_key)
    }

    /// Returns whether this is a test network, whose wallets open funded and whose ledger anyone
    /// may read.
    pub fn is_devnet(&self) -> bool {
        self.name == Self::DEVNET_NAME
    }

    /// Returns the balance of each member's wallet before the first block.
    pub fn get_opening_wallet(&self) -> u128 {
        if self.is_devnet() { DEVNET_OPENING_WALLET } else { 0 }
    }

    /// Checks the keys of the ledger, the issuer and every member, at about 1.5 ms per member.
    pub fn verify_keys(&self) -> Result<(), GenesisError> {
        let is_invalid = |key: PublicKey| {
            !key.is_valid() || self.members.iter().any(|member| member.signing_key == key)
        };
        if is_invalid(self.ledger_key) {
            return Err(GenesisError::InvalidLedgerKey);
        }
        if self.issuer_key.is_some_and(is_invalid) {
            return Err(GenesisError::InvalidIssuerKey);
        }
        self.members.iter().try_for_each(verify_member_keys)
    }

    /// Checks everything but the keys and `issuer_signature`.
    pub(crate) fn validate(&self) -> Result<(), GenesisError> {
        let min_bond_minor = match (self.format_version, self.min_bond_minor) {
            (Self::LEGACY_FORMAT_VERSION, None) if self.issuer_signature.is_none() => 0,
            (Self::LEGACY_FORMAT_VERSION, _) => return Err(GenesisError::UnsupportedField),
            (Self::PREVIOUS_FORMAT_VERSION..=Self::FORMAT_VERSION, min_bond_minor) => {
                min_bond_minor.filter(|&bond| bond > 0).ok_or(GenesisError::MissingMinBond)?
            }
            (version, _) => return Err(GenesisError::UnsupportedVersion(version)),
        };
        if !(1..=MAX_MEMBER_COUNT).contains(&self.members.len()) {
            return Err(GenesisError::MemberCount(self.members.len()));
        }
        let parameters = [
            self.parameters.block_interval_ms,
            self.parameters.settlement_interval_ms,
            self.parameters.challenge_window_blocks,
            self.parameters.closing_window_blocks,
        ];
        if parameters.contains(&0) {
            return Err(GenesisError::ZeroParameter);
        }
        let (mut names, mut keys) = (HashSet::new(), HashSet::<&[u8]>::new());
        for member in &self.members {
            if !is_valid_name(&member.name) {
                return Err(GenesisError::InvalidName(member.name.clone()));
            }
            if !(names.insert(member.name.to_ascii_lowercase())
                && keys.insert(&member.signing_key.0)
                && keys.insert(&member.endorsement_key.0))
            {
                return Err(GenesisError::Duplicate { member: member.name.clone() });
            }
            if member.bond_minor < min_bond_minor {
                let (member, bond_minor) = (member.name.clone(), member.bond_minor);
                return Err(GenesisError::InsufficientBond { member, bond_minor, min_bond_minor });
            }
        }
        Ok(())
    }
}

pub(crate) fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && !name.eq_ignore_ascii_case(Genesis::LEDGER_NAME)
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}
