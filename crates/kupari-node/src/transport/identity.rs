//! Keeps out a second process with the identity of a connected node, such as a copied machine.
//!
//! The connected process keeps its links, and the newcomer is refused. Usually the newcomer is the
//! same node after a power loss, and gets in once the dead link has closed. Only if the connected
//! process is heard from well after the newcomer appeared do both exist. The newcomer is then told
//! that it is a duplicate.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use kupari_types::ledger::ReplicaId;
use kupari_types::{AccountId, MemberSet, Membership};
use tokio::time::Instant;

use super::NodeId;

/// Longer than the last frames of a process that has ended take to arrive.
const MIN_OVERLAP: Duration = Duration::from_secs(2);
/// How long a duplicate is reported after its last attempt to connect.
const REPORT_DURATION: Duration = Duration::from_secs(600);
/// Honest members repeat a refusal at each attempt. An older one may be that of a thief whose key has been replaced.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(60);

/// The error with which a duplicate process ends.
#[derive(Debug, thiserror::Error)]
#[error(
    "this process is a duplicate: another process already runs as replica {replica} of {member}; \
     stop one of them, or give this one its own replica and an empty data directory"
)]
pub struct DuplicateNodeError {
    member: String,
    replica: ReplicaId,
}

/// The process at the far end of one or more links.
pub(super) struct ConnectedProcess {
    id: u64,
    activity: Mutex<Activity>,
}

struct Activity {
    heard_at: Instant,
    /// The latest other process with the same identity, and when it first appeared.
    newcomer: Option<(u64, Instant)>,
}

impl ConnectedProcess {
    pub fn note_frame(&self) {
        self.lock_activity().heard_at = Instant::now();
    }

    /// Notes that the authenticated `process_id` has the same identity. Returns whether both run.
    pub fn confirm_duplicate(&self, process_id: u64) -> bool {
        let mut activity = self.lock_activity();
        activity.newcomer.take_if(|(id, _)| *id != process_id);
        let (_, appeared_at) = *activity.newcomer.get_or_insert((process_id, Instant::now()));
        activity.heard_at >= appeared_at + MIN_OVERLAP
    }

    fn lock_activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().expect("no holder of the lock panics")
    }
}

#[derive(Default)]
pub(super) struct Identities {
    /// An entry lasts as long as a link to the process does.
    connected: HashMap<NodeId, Weak<ConnectedProcess>>,
    duplicate_siblings: BTreeMap<ReplicaId, (IpAddr, Instant)>,
    /// The nodes of which a second process has tried to connect since the last tick.
    pub contested_nodes: BTreeSet<NodeId>,
    /// By member, when it has last refused this process as a duplicate.
    refusal_times: BTreeMap<AccountId, Instant>,
}

impl Identities {
    /// Returns the connected process of `node`, unless that is `process_id`.
    pub fn find_conflict(&self, node: NodeId, process_id: u64) -> Option<Arc<ConnectedProcess>> {
        self.connected.get(&node)?.upgrade().filter(|process| process.id != process_id)
    }

    /// Returns the entry for a new link to `process_id`, or `None` if another process is connected.
    pub fn register_link(
        &mut self,
        node: NodeId,
        process_id: u64,
    ) -> Option<Arc<ConnectedProcess>> {
        let process = self.connected.get(&node).and_then(Weak::upgrade).unwrap_or_else(|| {
            let activity = Mutex::new(Activity { heard_at: Instant::now(), newcomer: None });
            Arc::new(ConnectedProcess { id: process_id, activity })
        });
        self.connected.insert(node, Arc::downgrade(&process));
        (process.id == process_id).then_some(process)
    }

    pub fn record_refusal(&mut self, member: AccountId) {
        self.refusal_times.insert(member, Instant::now());
    }

    pub fn record_duplicate_sibling(&mut self, replica: ReplicaId, source: IpAddr) {
        self.duplicate_siblings.insert(replica, (source, Instant::now()));
    }

    pub fn list_duplicate_siblings(&self) -> Vec<(ReplicaId, IpAddr)> {
        (self.duplicate_siblings.iter())
            .filter(|(_, (_, refused_at))| refused_at.elapsed() < REPORT_DURATION)
            .map(|(&replica, &(source, _))| (replica, source))
            .collect()
    }

    /// Fails once a sibling, or more members of the committee than may lie, have refused `local` as a duplicate.
    pub fn check_unique(
        &self,
        membership: &Membership,
        local: NodeId,
    ) -> Result<(), DuplicateNodeError> {
        let recent =
            self.refusal_times.iter().filter(|(_, time)| time.elapsed() < REFUSAL_LIFETIME);
        let members: &MemberSet = &recent.map(|(&member, _)| member).collect();
        if members.contains(local.member)
            || membership.committee.count_members(members) > membership.committee.fault_tolerance()
        {
            let member = membership.registry.get_name(local.member).to_owned();
            return Err(DuplicateNodeError { member, replica: local.replica });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;
    use kupari_types::{Committee, Roster};

    use super::*;

    #[test]
    fn old_refusal_does_not_stop_a_node() {
        let membership = TestNetwork::new(4, 0).membership;
        let local = NodeId { member: AccountId(0), replica: 0 };
        let mut identities = Identities::default();
        identities.refusal_times.insert(AccountId(1), Instant::now() - REFUSAL_LIFETIME);
        for (member, expected) in [(2, true), (1, false)] {
            identities.record_refusal(AccountId(member));
            assert_eq!(identities.check_unique(&membership, local).is_ok(), expected);
        }
    }

    #[test]
    fn refusals_from_outside_the_committee_do_not_stop_a_node() {
        let mut roster = Roster::default();
        let members = (0..4).map(AccountId).collect();
        roster.start_handover(Committee::new(&members, 1).unwrap());
        roster.finish_handover();
        let network = TestNetwork::new(6, 0);
        let membership = network.membership.with_roster(&roster.into());
        let local = NodeId { member: AccountId(0), replica: 0 };
        let mut identities = Identities::default();
        for (member, expected) in [(5, true), (4, true), (3, true), (2, false)] {
            identities.record_refusal(AccountId(member));
            assert_eq!(identities.check_unique(&membership, local).is_ok(), expected);
        }
    }
}
