//! Finds a sibling's dead machine before the election timeout.
//!
//! Silence alone cannot tell a dead machine from a process that waits for a core or a disk, so the
//! election timeout is long. But the kernel of a running machine accepts or refuses a connection whatever
//! its processes do. So a node probes the sibling that it depends on as soon as a message is late, and
//! treats a probe without any answer like a closed link.
//!
//! A congested link can lose every packet of a probe. It also makes messages late, so a late message
//! suspends the probes.

use kupari_types::Time;
use kupari_types::ledger::ReplicaId;

use super::{Output, Replica, Role};

/// For how long a late message suspends the probes.
const PROBE_SUSPENSION_MS: u64 = 10_000;

impl Replica {
    /// Handles an [`Output::ProbeSibling`] that the machine of `replica` has not answered.
    pub fn handle_unanswered_probe(&mut self, now: Time, replica: ReplicaId) {
        self.update_clocks(now);
        if self.find_late_sibling() == Some(replica) && self.siblings[&replica].is_late {
            self.handle_link(now, replica, false);
            self.infer_demand(self.clock.get_ms());
        } else if let Some(sibling) = self.siblings.get(&replica)
            && self.get_leader().is_none()
            && self.clock.has_elapsed(sibling.heard_ms, self.config.timeouts.election_ms)
        {
            self.infer_demand(sibling.heard_ms);
        }
    }

    /// Lets a pair's follower claim without a client's call, after a `leader` last heard at `heard_ms` has timed out.
    /// On an overloaded machine a running leader may be no worse than this node would be, so a probe decides.
    pub(super) fn check_silent_leader(&mut self, leader: ReplicaId, heard_ms: u64) {
        if self.has_spare_cpu() {
            self.infer_demand(heard_ms);
        } else if self.is_pair() {
            self.outputs.push_back(Output::ProbeSibling(leader));
        }
    }

    /// Probes the sibling that this node depends on, once for each silence.
    pub(super) fn advance_probe(&mut self) {
        if let Some(replica) = self.find_late_sibling()
            && let Some(sibling) = self.siblings.get_mut(&replica)
            && !std::mem::replace(&mut sibling.is_late, true)
            && self.clock.get_ms() >= self.next_probe_ms
        {
            self.outputs.push_back(Output::ProbeSibling(replica));
        }
    }

    /// Notes a message from the process `boot_id` of `replica`.
    pub(super) fn end_silence(&mut self, replica: ReplicaId, boot_id: u64) {
        if let Some(sibling) = self.siblings.get_mut(&replica)
            && std::mem::take(&mut sibling.is_late)
            && sibling.boot_id == Some(boot_id)
        {
            self.next_probe_ms = self.clock.get_ms() + PROBE_SUSPENSION_MS;
        }
    }

    /// Returns the time on `clock` at which a message is late, or `u64::MAX` if none is awaited.
    pub(super) fn get_probe_deadline_ms(&self) -> u64 {
        let sibling = self.find_required_sibling().map(|replica| &self.siblings[&replica]);
        (sibling.filter(|sibling| !sibling.is_late))
            .map_or(u64::MAX, |sibling| sibling.heard_ms + self.config.timeouts.probe_ms)
    }

    /// Returns the connected sibling whose failure would stop the member's writes.
    fn find_required_sibling(&self) -> Option<ReplicaId> {
        let replica = match self.role {
            Role::Follower { leader, .. } => Some(leader),
            Role::Leader(_) if self.is_pair() && !self.is_sole_writer() => {
                self.siblings.keys().next().copied()
            }
            _ => None,
        };
        replica.filter(|replica| !self.siblings[replica].is_link_closed)
    }

    fn find_late_sibling(&self) -> Option<ReplicaId> {
        self.find_required_sibling().filter(|replica| {
            self.clock.has_elapsed(self.siblings[replica].heard_ms, self.config.timeouts.probe_ms)
        })
    }
}
