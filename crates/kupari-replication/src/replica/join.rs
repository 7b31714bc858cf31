//! Making a pair's writes need both nodes again.
//!
//! Once the sibling has nearly caught up, the sole writer stops committing alone, stores a shared
//! record, and only then promotes the sibling. A promoted node can therefore always take over, and
//! the former sole writer can no longer resume from its disk. One process joins per ballot: a
//! later one may have lost the disk with which it took over, so it costs a new claim.

use kupari_types::ledger::{ClaimKind, ReplicaId, WriterRecord};

use super::register::Call;
use super::{Replica, Role};
use crate::{WitnessQuorum, WitnessRequest};

/// Writes start to wait for a returning sibling only when it is at most this far behind.
const MAX_JOIN_LAG_BYTES: u64 = 1 << 20;

/// What the register says about a leader's writes.
#[derive(Clone, Copy, Debug)]
pub(super) enum Sharing {
    /// The leader commits alone.
    Unshared,
    /// Writes need both nodes, and the shared record is being stored.
    Joining(Call),
    /// Writes need a majority. Members with one or three nodes have no other state.
    Shared,
}

impl Replica {
    /// Returns whether this node leads a pair whose sibling could not replace it. The loss of this
    /// one disk can then lose committed entries.
    pub fn is_sole_writer(&self) -> bool {
        matches!(self.get_sharing(), Some(Sharing::Unshared | Sharing::Joining(_)))
    }

    /// Returns whether this node, if it leads, commits without any sibling.
    pub fn commits_alone(&self) -> bool {
        self.config.replicas.len() == 1 || self.is_sole_writer()
    }

    pub(super) fn get_sharing(&self) -> Option<Sharing> {
        if let Role::Leader(leadership) = &self.role { Some(leadership.sharing) } else { None }
    }

    pub(super) fn get_join_call(&self) -> Option<Call> {
        if let Sharing::Joining(call) = self.get_sharing()? { Some(call) } else { None }
    }

    pub(super) fn record_join_quorum(&mut self, quorum: &WitnessQuorum) {
        if let Role::Leader(leadership) = &mut self.role
            && let Sharing::Joining(call) = &mut leadership.sharing
        {
            call.record_quorum(quorum, self.clock.get_ms());
        }
    }

    /// Forgets the quorum that has answered the join so far.
    pub(super) fn restart_join_call(&mut self) {
        if let Role::Leader(leadership) = &mut self.role
            && let Sharing::Joining(call) = &mut leadership.sharing
        {
            *call = Call::new(call.request);
        }
    }

    pub(super) fn advance_join(&mut self, follower: ReplicaId) {
        match self.get_sharing() {
            Some(Sharing::Unshared) => self.start_join(follower),
            Some(Sharing::Joining(call)) => {
                if let Some(record) = self.advance_store(call)
                    && let Role::Leader(leadership) = &mut self.role
                    && let Some(progress) = leadership.followers.get_mut(&follower)
                    // Until then, entries that this node committed alone are on its disk only.
                    && progress.durable_index >= record.position.index
                {
                    leadership.sharing = Sharing::Shared;
                    progress.is_heartbeat_due = true;
                }
            }
            Some(Sharing::Shared) | None => {}
        }
    }

    fn start_join(&mut self, follower: ReplicaId) {
        let sibling = &self.siblings[&follower];
        let is_slow = sibling.comparison.may_sibling_be_slow() || self.is_on_probation(sibling);
        let is_fit = self.is_reachable(sibling) && (!is_slow || self.needs_uplink_of(sibling));
        let Role::Leader(leadership) = &mut self.role else { return };
        let Some(progress) = leadership.followers.get_mut(&follower) else { return };
        let (durable_index, last_index) = (progress.durable_index, self.log.get_last_index());
        let is_caught_up =
            progress.get_promotion_index().is_some_and(|index| durable_index >= index)
                && !progress.needs_snapshot
                && durable_index >= self.log.get_base_index()
                && self.log.measure_bytes(durable_index, last_index) <= MAX_JOIN_LAG_BYTES;
        if !is_fit || !is_caught_up {
            return;
        }
        let record = WriterRecord {
            ballot: self.promised.ballot,
            is_shared: true,
            owner: self.config.replica,
            position: self.log.get_durable_position(),
            kind: ClaimKind::Takeover,
        };
        progress.grant_admission(last_index);
        leadership.sharing = Sharing::Joining(Call::new(WitnessRequest::Store(record)));
        leadership.partner_boot_id = sibling.boot_id;
        leadership.voter_heard_ms = self.clock.get_ms();
        self.learn_record(record);
    }
}
