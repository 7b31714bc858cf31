//! The payers whose batches may have kept a bundle from its quorum.
//!
//! While f members endorse nothing, one batch that one honest member cannot endorse fails a whole
//! bundle. Such an objection has no evidence, and may as well be false or come from a member that is
//! merely late. So it counts only after the round has failed, and at first only briefly.

use std::collections::BTreeMap;

use kupari_types::{AccountId, AccountSet};

use crate::chain::pacemaker::Pacemaker;
use crate::step::Step;

/// The longest time for which a payer is excluded.
const MAX_EXCLUSION_MS: u64 = 60_000;
/// Each further failed round multiplies that time.
const ESCALATION_FACTOR: u64 = 8;

#[derive(Default)]
struct Exclusion {
    duration_ms: u64,
    until_ms: u64,
}

#[derive(Default)]
pub(super) struct Suspects {
    exclusions: BTreeMap<AccountId, Exclusion>,
    /// By member, how often its objections have been followed.
    followed_counts: BTreeMap<AccountId, u64>,
}

impl Suspects {
    pub fn is_excluded(&self, payer: AccountId, now_ms: u64) -> bool {
        self.exclusions.get(&payer).is_some_and(|exclusion| now_ms < exclusion.until_ms)
    }

    /// Excludes and returns the payers that the members in `objections` have named in a failed round.
    ///
    /// At most f payers are Byzantine, so no more are excluded at once. Members take turns within that
    /// limit, so false objections cannot keep a true one from being followed.
    pub fn exclude_named_payers(
        &mut self,
        step: &Step,
        pacemaker: &Pacemaker,
        mut objections: Vec<(AccountId, &AccountSet)>,
    ) -> AccountSet {
        objections.sort_by_key(|(member, payers)| {
            (self.followed_counts.get(member).copied(), payers.len())
        });
        let mut excluded = AccountSet::default();
        for (member, payers) in objections {
            let union = AccountSet::from_iter(excluded.iter().chain(payers.iter()));
            if union.len() <= step.membership.committee.fault_tolerance() {
                excluded = union;
                *self.followed_counts.entry(member).or_default() += 1;
            }
        }
        self.exclude_payers(step, pacemaker, &excluded);
        excluded
    }

    pub fn exclude_payers(&mut self, step: &Step, pacemaker: &Pacemaker, payers: &AccountSet) {
        let now_ms = step.now_ms();
        self.exclusions.retain(|_, exclusion| now_ms < exclusion.until_ms + MAX_EXCLUSION_MS);
        for payer in payers.iter() {
            let Exclusion { duration_ms, until_ms } = self.exclusions.entry(payer).or_default();
            // The bundles that were in flight together fail together.
            if *until_ms <= now_ms {
                *duration_ms = (ESCALATION_FACTOR * *duration_ms)
                    .min(MAX_EXCLUSION_MS)
                    .max(pacemaker.get_timeout_ms());
                *until_ms = now_ms + *duration_ms;
            }
        }
    }

    /// Ends the exclusion of `payers`, because their round has got its quorum after all.
    pub fn release_payers(&mut self, payers: &AccountSet) {
        self.exclusions.retain(|&payer, _| !payers.contains(payer));
    }
}
