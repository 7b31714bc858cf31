//! The payers whose batches may have kept a bundle from its quorum.
//!
//! While f members endorse nothing, one batch that one honest member cannot endorse fails a whole
//! bundle. Such an objection has no evidence, and may as well be false or come from a member that is
//! merely late. So it counts only after the round has failed, and at first only briefly.

use std::collections::BTreeMap;

use kupari_types::{AccountId, MemberSet};

use super::round::ISOLATION_MS;
use crate::chain::pacemaker::Pacemaker;
use crate::step::Step;

/// Each further failed round multiplies the time for which a payer is bundled apart.
const ESCALATION_FACTOR: u64 = 8;

#[derive(Default)]
struct Isolation {
    duration_ms: u64,
    until_ms: u64,
}

#[derive(Default)]
pub(super) struct Suspects {
    isolations: BTreeMap<AccountId, Isolation>,
    /// By member, how often its objections have been followed.
    followed_counts: BTreeMap<AccountId, u64>,
}

impl Suspects {
    pub fn is_isolated(&self, payer: AccountId, now_ms: u64) -> bool {
        self.isolations.get(&payer).is_some_and(|isolation| now_ms < isolation.until_ms)
    }

    /// Isolates and returns the payers that the members in `objections` have named in a failed round.
    ///
    /// At most f payers are Byzantine, so no more are isolated at once. Members take turns within that
    /// limit, so false objections cannot keep a true one from being followed.
    pub fn isolate_payers(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        mut objections: Vec<(AccountId, &MemberSet)>,
    ) -> MemberSet {
        objections.sort_by_key(|(member, payers)| {
            (self.followed_counts.get(member).copied(), payers.len())
        });
        let (mut isolated, now_ms) = (MemberSet::default(), step.now_ms());
        for (member, payers) in objections {
            let union = MemberSet::from_iter(isolated.iter().chain(payers.iter()));
            if union.len() <= step.membership.committee.fault_tolerance() {
                isolated = union;
                *self.followed_counts.entry(member).or_default() += 1;
            }
        }
        self.isolations.retain(|_, isolation| now_ms < isolation.until_ms + ISOLATION_MS);
        for payer in isolated.iter() {
            let Isolation { duration_ms, until_ms } = self.isolations.entry(payer).or_default();
            *duration_ms = (ESCALATION_FACTOR * *duration_ms)
                .min(ISOLATION_MS)
                .max(pacemaker.get_timeout_ms());
            *until_ms = now_ms + *duration_ms;
        }
        isolated
    }

    /// Ends the isolation of `payers`, because their round has got its quorum after all.
    pub fn release_payers(&mut self, payers: &MemberSet) {
        self.isolations.retain(|&payer, _| !payers.contains(payer));
    }
}
