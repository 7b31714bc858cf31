//! What never changes in a network.

use std::sync::Arc;

use crate::{AccountId, Currency, Digest, Genesis};

/// A validated [`Genesis`] with its hash.
#[derive(Clone)]
pub struct NetworkConfig {
    genesis: Arc<Genesis>,
    network_id: Digest,
}

impl NetworkConfig {
    pub(super) fn new(genesis: Genesis) -> Self {
        Self { network_id: genesis.compute_network_id(), genesis: genesis.into() }
    }

    /// Returns the genesis file.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the unit of every amount.
    pub fn currency(&self) -> Currency {
        self.genesis.currency
    }

    /// Returns the hash of the genesis file.
    pub fn network_id(&self) -> &Digest {
        &self.network_id
    }

    /// Returns the payee of a withdrawal: the id after the last member of the genesis file.
    pub fn ledger_payee(&self) -> AccountId {
        AccountId(self.genesis.members.len() as u32)
    }
}
