//! The file that defines a network: its members, its ledger and its parameters.

use std::collections::HashSet;

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::crypto::{Endorsement, EndorsementKey, PublicKey, verify_member_keys};
use crate::{Currency, Digest, Domain};

/// The largest supported committee.
pub const MAX_MEMBER_COUNT: usize = 1024;
const MAX_NAME_BYTES: usize = 64;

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
    /// Ledger timing.
    pub parameters: Parameters,
    /// The members. A member's index in this list is its [`MemberId`](crate::MemberId).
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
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
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum GenesisError {
    #[error("format_version is {0}, but this program supports only {v}", v = Genesis::FORMAT_VERSION)]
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
}

impl Genesis {
    /// The version of every signed format. It is part of the network id.
    pub const FORMAT_VERSION: u32 = 1;
    /// The payee name of a withdrawal. No member may use it.
    pub const LEDGER_NAME: &str = "ledger";

    /// Returns the hash of this file, which every signature covers.
    pub fn compute_network_id(&self) -> Digest {
        Digest::compute(Domain::Genesis, self)
    }

    /// Checks the ledger's key and every member's keys, at about 1.5 ms per member.
    pub fn verify_keys(&self) -> Result<(), GenesisError> {
        let is_member_key = self.members.iter().any(|it| it.signing_key == self.ledger_key);
        if is_member_key || self.ledger_key.has_small_order() {
            return Err(GenesisError::InvalidLedgerKey);
        }
        self.members.iter().try_for_each(verify_member_keys)
    }

    /// Checks everything but the keys.
    pub(crate) fn validate(&self) -> Result<(), GenesisError> {
        if self.format_version != Self::FORMAT_VERSION {
            return Err(GenesisError::UnsupportedVersion(self.format_version));
        }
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
        }
        Ok(())
    }
}

fn is_valid_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len())
        && !name.eq_ignore_ascii_case(Genesis::LEDGER_NAME)
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}
