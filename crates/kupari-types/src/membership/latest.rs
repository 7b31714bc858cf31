//! The latest membership, for the threads of one process.

use std::sync::{Arc, PoisonError, RwLock};

use super::Membership;

struct Memberships {
    latest: Arc<Membership>,
    signed: Arc<Membership>,
}

/// A membership that one thread advances and others read. Clones share it.
///
/// It retains no earlier membership, because each has all key changes, and dishonest members can make thousands.
#[derive(Clone)]
pub struct LatestMembership(Arc<RwLock<Memberships>>);

impl LatestMembership {
    /// Starts with `membership`.
    pub fn new(membership: Arc<Membership>) -> Self {
        Self(Arc::new(RwLock::new(Memberships { latest: membership.clone(), signed: membership })))
    }

    /// Returns the latest membership.
    pub fn get(&self) -> Arc<Membership> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).latest.clone()
    }

    /// Returns the latest membership whose roster [is the ledger's](super::Roster::is_from_ledger), or else the first.
    pub fn get_signed(&self) -> Arc<Membership> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).signed.clone()
    }

    /// Takes `membership`, if its roster has grown from the present one. Returns whether it did.
    pub fn update(&self, membership: &Arc<Membership>) -> bool {
        let mut memberships = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let is_later = membership.roster().is_later_than(memberships.latest.roster());
        if is_later {
            memberships.latest = membership.clone();
            if membership.roster().is_from_ledger() {
                memberships.signed = membership.clone();
            }
        }
        is_later
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Roster;
    use crate::testing::TestNetwork;

    #[test]
    fn replaced_memberships_are_freed() {
        let first = TestNetwork::new(4, 0).membership;
        let (latest, mut roster) = (LatestMembership::new(first.clone()), Roster::default());
        let memberships = Vec::from_iter((0..10).map(|_| {
            roster.start_handover(first.committee.clone());
            roster.finish_handover();
            let membership = first.with_roster(&roster.clone().into());
            assert!(latest.update(&membership));
            Arc::downgrade(&membership)
        }));
        assert_eq!(memberships.iter().filter(|it| it.strong_count() > 0).count(), 1);
        assert!(!latest.update(&first) && latest.get().epoch() == roster.epoch());
    }
}
