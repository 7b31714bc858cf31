//! The latest membership, for the threads of one process.

use std::sync::{Arc, OnceLock};

use super::Membership;

/// A membership that one thread advances and others read. Clones share it.
///
/// It is a list that grows by one node per epoch or admission, so a reader needs no lock and keeps a plain reference.
#[derive(Clone)]
pub struct LatestMembership(Arc<(Arc<Membership>, OnceLock<LatestMembership>)>);

impl LatestMembership {
    /// Starts with `membership`.
    pub fn new(membership: Arc<Membership>) -> Self {
        Self(Arc::new((membership, OnceLock::new())))
    }

    fn get_last_node(&self) -> &Self {
        std::iter::successors(Some(self), |node| node.0.1.get()).last().unwrap_or(self)
    }

    /// Returns the latest membership.
    pub fn get(&self) -> &Arc<Membership> {
        &self.get_last_node().0.0
    }

    /// Returns the latest membership whose roster [is the ledger's](super::Roster::is_from_ledger), or else the first.
    pub fn get_signed(&self) -> &Arc<Membership> {
        let nodes = std::iter::successors(Some(self), |node| node.0.1.get());
        &nodes.filter(|node| node.0.0.roster().is_from_ledger()).last().unwrap_or(self).0.0
    }

    /// Takes `membership`, if its roster has grown from the present one. Returns whether it did.
    pub fn update(&self, membership: &Arc<Membership>) -> bool {
        let (latest, next) = &*self.get_last_node().0;
        membership.roster().is_later_than(latest.roster())
            && (next.set(Self::new(membership.clone())).is_ok() || self.update(membership))
    }
}
