//! The ledger's signed roster, beside the genesis file. A member that joined later starts from it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use kupari_types::Membership;
use kupari_types::encoding::encode;
use serde::{Deserialize, Serialize};

use crate::{read_json, write_json};

/// A [`Roster`](kupari_types::Roster) that is not verified yet, in hexadecimal digits.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
pub struct EncodedRoster(#[serde(with = "hex")] Vec<u8>);

impl EncodedRoster {
    /// Returns the roster of `membership`.
    pub fn new(membership: &Membership) -> Self {
        Self(encode(membership.roster()))
    }

    /// Returns `genesis` with this roster, if it is empty or the ledger has signed it.
    pub fn extend_membership(&self, genesis: &Arc<Membership>) -> Option<Arc<Membership>> {
        genesis.with_encoded_roster(&self.0)
    }
}

fn get_roster_file(genesis_file: &Path) -> PathBuf {
    genesis_file.with_extension("roster.json")
}

/// Returns `genesis` with the roster beside `genesis_file`, if there is one.
pub fn read_roster_file(genesis_file: &Path, genesis: &Arc<Membership>) -> Result<Arc<Membership>> {
    let path = get_roster_file(genesis_file);
    if matches!(path.try_exists(), Ok(false)) {
        return Ok(genesis.clone());
    }
    let membership = read_json::<EncodedRoster>(&path)?.extend_membership(genesis);
    membership.with_context(|| format!("{} is not signed by this network's ledger", path.display()))
}

/// Writes the roster of `membership` beside `genesis_file`, and returns its path.
pub fn write_roster_file(genesis_file: &Path, membership: &Membership) -> Result<PathBuf> {
    let path = get_roster_file(genesis_file);
    write_json(&path, &EncodedRoster::new(membership)).map(|()| path)
}
