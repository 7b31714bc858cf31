//! Who takes part in a network: its configuration, its accounts, and the committee that endorses.

mod committee;
mod config;
mod registry;

pub use self::committee::Committee;
pub use self::config::NetworkConfig;
pub use self::registry::AccountRegistry;
use crate::crypto::{PublicKeys, Verifier};
use crate::{Genesis, GenesisError};

/// A network's configuration, accounts and committee.
#[non_exhaustive]
pub struct Membership {
    /// What never changes.
    pub config: NetworkConfig,
    /// Everybody who pays or is paid. Cuts, views and the feed range over these.
    pub registry: AccountRegistry,
    /// The accounts that endorse. Quorums, aggregators and relays range over these.
    pub committee: Committee,
}

impl Membership {
    /// Validates `genesis`, including its keys and the issuer's signature.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let membership = Self::from_unconfirmed(genesis)?;
        membership.config.genesis().verify_confirmation()?;
        Ok(membership)
    }

    /// Like [`Membership::new`], but ignores the issuer's signature. For founding a network only.
    pub fn from_unconfirmed(genesis: Genesis) -> Result<Self, GenesisError> {
        let membership = Self::decode_keys(genesis)?;
        membership.config.genesis().verify_keys()?;
        Ok(membership)
    }

    /// Like [`Membership::new`], for a file whose network id passed [`Genesis::verify_keys`] before.
    pub fn from_verified_keys(genesis: Genesis) -> Result<Self, GenesisError> {
        let membership = Self::decode_keys(genesis)?;
        membership.config.genesis().verify_confirmation()?;
        Ok(membership)
    }

    fn decode_keys(genesis: Genesis) -> Result<Self, GenesisError> {
        let keys = PublicKeys::decode(&genesis.members)?;
        Self::with_verifier(genesis, Box::new(keys))
    }

    /// Uses `verifier` instead of the keys in `genesis`. For simulation only.
    pub fn with_verifier(
        genesis: Genesis,
        verifier: Box<dyn Verifier>,
    ) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let registry = AccountRegistry::new(&genesis, verifier);
        let committee = Committee::new(registry.accounts().collect());
        Ok(Self { config: NetworkConfig::new(genesis), registry, committee })
    }
}
