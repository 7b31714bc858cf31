//! The members and nodes with which a node has no link.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result};
use kupari_types::ledger::ReplicaId;
use kupari_types::{AccountId, Membership};
use serde::{Deserialize, Serialize};

use crate::read_json;

/// One element of a deny file, which is a JSON list such as
/// `[{"member": "acme"}, {"member": "borealis", "replica": 1}]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DenyRule {
    /// The member's name.
    pub member: String,
    /// One of its nodes, or `None` for all of them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replica: Option<ReplicaId>,
}

/// The rules of a deny file, with names resolved.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DenyList(pub HashSet<(AccountId, Option<ReplicaId>)>);

impl DenyList {
    /// Reads the list of [`DenyRule`] at `path`. A missing file denies nothing.
    pub fn load(path: &Path, membership: &Membership) -> Result<Self> {
        if matches!(path.try_exists(), Ok(false)) {
            return Ok(Self::default());
        }
        let resolve_rule = |DenyRule { member: name, replica }| {
            let member = membership.registry.find_account(&name).with_context(|| {
                format!("member {name:?} in {} is not in the genesis file", path.display())
            })?;
            Ok((member, replica))
        };
        let rules: Vec<DenyRule> = read_json(path)?;
        rules.into_iter().map(resolve_rule).collect::<Result<_>>().map(Self)
    }

    /// Returns whether a rule covers node `replica` of `member`.
    pub fn contains(&self, member: AccountId, replica: ReplicaId) -> bool {
        self.0.contains(&(member, None)) || self.0.contains(&(member, Some(replica)))
    }
}
