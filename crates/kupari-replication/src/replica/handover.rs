//! Measuring this node's fitness, and passing the leadership to a fitter sibling.
//!
//! A handover is an ordinary election in which the other nodes let the successor campaign first,
//! so it affects progress only.

use std::cmp::Reverse;

use kupari_types::ledger::ReplicaId;

use super::fitness::{Fitness, Impairment};
use super::join::Sharing;
use super::starvation::SAMPLE_COUNT;
use super::{Output, Replica, Role, Sibling};
use crate::message::Body;

/// A disk that is this many entries ahead of the sibling's has not merely won a race with a common stall.
const MIN_DISK_LEAD_ENTRIES: u64 = 3;

/// The inputs of this node's [`Fitness`], and the timers of its probes.
#[derive(Debug, Default)]
pub(super) struct Health {
    pub ledger_height: u64,
    has_uplink: bool,
    has_had_uplink: bool,
    is_connecting: bool,
    /// This node handed over for lack of an uplink, and has had none since.
    pub is_uplink_lost: bool,
    /// Until then, this node holds links to the other members because a sibling asked for that.
    pub standby_until_ms: u64,
    next_disk_probe_ms: u64,
}

impl Replica {
    /// Records whether this node exchanges messages with a quorum of members.
    pub fn set_uplink(&mut self, has_uplink: bool) {
        self.health.has_uplink = has_uplink;
        self.health.has_had_uplink |= has_uplink;
        self.health.is_uplink_lost &= !has_uplink;
    }

    /// Records whether this node reaches more and more members, but has not reached a quorum since it
    /// began to dial. Its uplink works then, and siblings that dialed too would only slow the network down.
    pub fn set_connecting(&mut self, is_connecting: bool) {
        self.health.is_connecting = is_connecting;
    }

    /// Returns whether this node needs links to the other members even if it does not lead: to call
    /// the witnesses, to be one, or to measure its uplink.
    pub fn is_standby(&self) -> bool {
        self.uses_register()
            && self.get_leader().is_none()
            && (self.is_voter || self.takeover.claim_count > 0)
            || self.uses_register() && self.is_caretaker()
            || self.health.is_uplink_lost
            || self.clock.get_ms() < self.health.standby_until_ms
    }

    pub(super) fn get_fitness(&self) -> Fitness {
        Fitness {
            has_uplink: self.health.has_uplink,
            ledger_height: self.health.ledger_height,
            write_delay_ms: self.log.get_write_delay_ms(self.disk_clock.get_ms()),
        }
    }

    /// Returns whether this node has had time to connect to a quorum, and has not done so. A process
    /// that never did waits longer, because the whole network may be starting.
    pub(super) fn is_uplink_overdue(&self) -> bool {
        let since_ms = match &self.role {
            Role::Leader(leadership) => leadership.started_ms,
            &Role::Leaderless { since_ms } if self.get_own_call().is_some() => since_ms,
            _ => return false,
        };
        let timeouts = &self.config.timeouts;
        !self.health.has_uplink
            && !self.health.is_connecting
            && self.clock.has_elapsed(since_ms, timeouts.impairment_ms)
            && (self.health.has_had_uplink || self.clock.has_elapsed(0, timeouts.first_uplink_ms))
    }

    /// Returns whether the siblings should connect to the other members, to relieve this node.
    pub(super) fn needs_standby(&self) -> bool {
        let mut comparisons = self.siblings.values().map(|sibling| &sibling.comparison);
        self.is_uplink_overdue()
            || self.get_leading_term().is_some()
                && self.health.has_uplink
                && comparisons.any(|comparison| comparison.iter_own_impairments().next().is_some())
    }

    /// Returns whether this leader is to hand over to `sibling` for lack of an uplink. The sibling
    /// must then be a voter, even if its disk is slow.
    pub(super) fn needs_uplink_of(&self, sibling: &Sibling) -> bool {
        let impairment =
            sibling.comparison.find_disadvantage(&self.config.timeouts, self.clock.get_ms());
        impairment == Some(Impairment::NoUplink) && !self.health.is_connecting
    }

    /// A pair commits nothing while either disk is stuck, so its leader does not wait for
    /// [`Timeouts::impairment_ms`](crate::Timeouts::impairment_ms) if the other disk clearly works.
    pub(super) fn confirm_stuck_write(&mut self) {
        let (fitness, own_index) = (self.get_fitness(), self.log.get_durable_index());
        if self.is_pair()
            && let Role::Leader(leadership) = &self.role
            && let Some((replica, progress)) = leadership.followers.first_key_value()
            && let Some(Sibling { comparison, .. }) = self.siblings.get_mut(replica)
        {
            if progress.durable_index >= own_index + MIN_DISK_LEAD_ENTRIES {
                comparison.confirm_own_slow_disk(fitness, &self.config.timeouts);
            } else if own_index >= progress.durable_index + MIN_DISK_LEAD_ENTRIES
                && matches!(leadership.sharing, Sharing::Shared)
            {
                comparison.confirm_sibling_slow_disk(&self.config.timeouts);
            }
        }
    }

    pub(super) fn advance_handover(&mut self) {
        if let Some(successor) = self.find_caretaker_successor() {
            return self.hand_over(successor, Impairment::PartialHistory);
        }
        let Role::Leader(leadership) = &self.role else { return };
        if self.health.is_connecting
            || !self.clock.has_elapsed(leadership.started_ms, self.config.timeouts.impairment_ms)
        {
            return;
        }
        let candidates = leadership.followers.iter().filter_map(|(&replica, progress)| {
            let comparison = &self.siblings[&replica].comparison;
            let impairment = comparison
                .find_disadvantage(&self.config.timeouts, self.clock.get_ms())
                .filter(|_| progress.is_in_sync() && !self.siblings[&replica].is_history_partial)?;
            let millicores = (self.siblings[&replica].cpu_history)
                .get_available_millicores(SAMPLE_COUNT)
                .filter(|_| impairment == Impairment::Starved);
            let rank = (comparison.iter_sibling_impairments().max(), Reverse(millicores));
            Some((rank, replica, impairment))
        });
        let Some((_, successor, impairment)) = candidates.min() else { return };
        self.hand_over(successor, impairment);
    }

    fn hand_over(&mut self, successor: ReplicaId, impairment: Impairment) {
        self.outputs.push_back(Output::Handover { successor, impairment });
        self.health.is_uplink_lost = impairment == Impairment::NoUplink;
        if impairment == Impairment::Starved {
            self.starvation.start_cooldown(self.clock.get_ms());
        }
        for replica in self.siblings.keys().copied().collect::<Vec<_>>() {
            self.send(replica, Body::Handover { successor });
        }
        self.await_successor(successor);
    }

    pub(super) fn await_successor(&mut self, successor: ReplicaId) {
        self.become_leaderless();
        if successor == self.config.replica {
            self.inherited_term = Some(self.promised);
        } else {
            self.next_candidacy_ms = self.clock.get_ms() + self.config.timeouts.election_ms;
        }
    }

    /// While any node's disk seems slow, keeps measuring this one's even if the log is idle.
    pub(super) fn probe_disk(&mut self) {
        let fitnesses = self.siblings.values().map(|sibling| sibling.comparison.sibling_fitness);
        let (now_ms, timeouts) = (self.clock.get_ms(), &self.config.timeouts);
        let is_any_slow = (fitnesses.chain([self.get_fitness()]))
            .any(|fitness| fitness.write_delay_ms >= timeouts.slow_write_ms);
        if is_any_slow
            && !self.siblings.is_empty()
            && now_ms >= self.health.next_disk_probe_ms
            && !self.log.has_pending_writes()
        {
            self.health.next_disk_probe_ms = now_ms + timeouts.impairment_ms / 2;
            let write = self.log.create_append(self.disk_clock.get_ms());
            self.outputs.push_back(Output::Write(write));
        }
    }
}
