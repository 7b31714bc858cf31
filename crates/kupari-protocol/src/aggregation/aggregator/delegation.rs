//! Which collectors an aggregator names, and whether it leaves the shares and the certificates to them.
//!
//! Submissions, shards, shares and certificates each cost a packet per member. One machine that handles them
//! all queues them for longer than the distance takes. So a large committee's aggregator delegates the last two.
//!
//! # Why a faulty collector costs little
//!
//! An endorser without a timely certificate sends its share to the aggregator too, which answers with the
//! certificate or forms one. If many do, the aggregator names other collectors, and if that happens again
//! it collects beside them. False late shares can only cause that.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, Certificate, Digest, MemberSet};

use crate::aggregation::collector::select_groups;
use crate::aggregation::topology::Topology;
use crate::chain::pacemaker::PLAN_LIFETIME_MS;
use crate::message::{AggregationMessage, CollectorPlan};
use crate::step::Step;

/// With fewer peers, the aggregator's own packets take less time than a faulty collector would cost.
const MIN_DELEGATING_PEER_COUNT: usize = 40;
/// The collectors have failed if one member in this many lacks the certificate of a bundle.
const LATE_MEMBER_DIVISOR: usize = 8;
const MAX_ROUND_COUNT: usize = 16;

struct DelegatedRound {
    root: Digest,
    certificate: Option<Arc<Certificate>>,
    /// The members that have sent their shares to the aggregator.
    late_members: MemberSet,
    plan: Arc<CollectorPlan>,
}

#[derive(Default)]
pub(crate) struct Delegation {
    plan: Arc<CollectorPlan>,
    next_selection_ms: u64,
    /// The members that were busy before this member's turn, and until when that set is kept.
    busy_members: MemberSet,
    busy_until_ms: u64,
    /// When an unchanged plan is sent again, for the members whose leader is new.
    next_broadcast_ms: u64,
    /// How often the collectors have been replaced.
    failure_count: u64,
    /// Until when another failure makes the aggregator collect, and until when it does.
    probation_until_ms: u64,
    collecting_until_ms: u64,
    /// Oldest first.
    rounds: VecDeque<DelegatedRound>,
}

impl Delegation {
    /// Names the collectors for a turn that is near, if that is due.
    pub fn prepare_turn(&mut self, step: &mut Step, topology: &Topology) {
        if step.now_ms() >= self.next_selection_ms {
            self.busy_until_ms = 0;
            self.prepare_bundle(step, topology);
        }
    }

    /// Names the collectors for the next bundles, if that is due. Another plan would delay the rounds in flight, so a
    /// collector that becomes busy is replaced only after a failure.
    pub fn prepare_bundle(&mut self, step: &mut Step, topology: &Topology) {
        if step.now_ms() < self.next_selection_ms {
            return;
        }
        if step.now_ms() >= self.busy_until_ms || self.next_selection_ms == 0 {
            let member_count = step.membership.committee.member_count();
            self.busy_members = topology.busy_reports.list_busiest(step.now_ms(), member_count);
        }
        self.busy_until_ms = step.now_ms() + step.tuning.rotation_ms;
        self.next_selection_ms = step.now_ms() + 3 * PLAN_LIFETIME_MS;
        let groups = select_groups(step, topology, &self.busy_members, self.failure_count);
        let mut plan = CollectorPlan { groups, is_delegated: false };
        plan.is_delegated = step.peers.connected_count() > MIN_DELEGATING_PEER_COUNT
            && step.now_ms() >= self.collecting_until_ms
            && !plan.groups.is_empty()
            && plan.find_served_group(step.member).is_none();
        let is_new = plan != *self.plan;
        if is_new || !plan.groups.is_empty() && step.now_ms() >= self.next_broadcast_ms {
            self.next_broadcast_ms = step.now_ms() + 2 * step.tuning.rotation_ms;
            self.plan = plan.into();
            step.broadcast(AggregationMessage::Collectors(self.plan.clone()));
        }
    }

    pub fn start_round(&mut self, root: Digest) {
        self.rounds.retain(|round| round.root != root);
        if self.plan.is_delegated {
            self.rounds.drain(..self.rounds.len().saturating_sub(MAX_ROUND_COUNT - 1));
            self.rounds.push_back(DelegatedRound {
                root,
                certificate: None,
                late_members: MemberSet::default(),
                plan: self.plan.clone(),
            });
        }
    }

    /// Notes that `from` has sent the aggregator a share of `root`. Returns the certificate that it lacks.
    pub fn handle_share(
        &mut self,
        step: &Step,
        from: AccountId,
        root: &Digest,
    ) -> Option<Arc<Certificate>> {
        let round = self.rounds.iter_mut().find(|round| round.root == *root)?;
        if !round.late_members.insert(from) {
            return None;
        }
        let (now_ms, late_count) = (step.now_ms(), round.late_members.len());
        let until_ms = now_ms + step.tuning.rotation_ms;
        if late_count > step.peers.connected_count() / LATE_MEMBER_DIVISOR
            && self.next_selection_ms > 0
            && round.plan == self.plan
        {
            if now_ms < std::mem::replace(&mut self.probation_until_ms, until_ms) {
                self.collecting_until_ms = until_ms;
            }
            (self.failure_count, self.next_selection_ms) = (self.failure_count + 1, 0);
        }
        round.certificate.clone()
    }

    /// Stores a collector's verified `certificate`. Returns the members that wait for it, if its round is delegated.
    pub fn finish_round(&mut self, certificate: &Arc<Certificate>) -> Option<MemberSet> {
        let is_open = |round: &&mut DelegatedRound| {
            round.root == certificate.root && round.certificate.is_none()
        };
        let round = self.rounds.iter_mut().find(is_open)?;
        round.certificate = Some(certificate.clone());
        Some(round.late_members.clone())
    }
}
