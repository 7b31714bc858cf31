//! Bundles with the batches of one payer, which no other payer and no false objection can hold up.
//!
//! Endorsers pace all such bundles together. If every member sent one whenever it was late or held an old lock,
//! each endorser would get to a different few, and none would be certified. So a member whose own endorser has
//! a backlog of them waits for a random time. A flood can prolong that only up to a limit.

use std::sync::Arc;

use kupari_types::Batch;
use rand::RngExt;

use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::rules::validate_chain;
use crate::step::Step;

/// The most timeouts for which a backlog defers the member's own batches, and those of another payer.
const MAX_OWN_DEFERRAL_COUNT: u64 = 8;
const MAX_FOREIGN_DEFERRAL_COUNT: u64 = 64;

#[derive(Default)]
pub(crate) struct SoloRounds {
    /// Each gets a bundle, at most two per timeout. The member's own is first.
    chains: Vec<Vec<Arc<Batch>>>,
    next_bundle_ms: u64,
    deferred_since_ms: Option<u64>,
    /// Whether several bundles of unexpected aggregators wait at this member's endorser.
    pub has_backlog: bool,
}

impl SoloRounds {
    /// Queues one payer's `batches`, whose signatures must be valid.
    pub fn request_round(&mut self, step: &mut Step, batches: Vec<Arc<Batch>>) {
        let Some(payer) = batches.first().map(|batch| batch.header().payer) else { return };
        self.chains.retain(|queued| queued[0].header().payer != payer);
        let position = if payer == step.member { 0 } else { self.chains.len() };
        self.chains.insert(position, batches);
        step.wake_at(0);
    }

    /// Returns the batches of the bundle that is due, if there is one.
    pub fn take_batches(
        &mut self,
        step: &mut Step,
        chain: &Chain,
        pacemaker: &Pacemaker,
    ) -> Vec<Arc<Batch>> {
        while !self.chains.is_empty() && step.poll_deadline(self.next_bundle_ms) {
            let (timeout_ms, batches) = (pacemaker.get_timeout_ms(), &mut self.chains[0]);
            let is_own = batches[0].header().payer == step.member;
            batches.retain(|batch| !step.is_applied(batch));
            batches.truncate(validate_chain(step, chain, batches).valid_count);
            if batches.is_empty() {
                self.chains.remove(0);
                continue;
            }
            let max_count =
                if is_own { MAX_OWN_DEFERRAL_COUNT } else { MAX_FOREIGN_DEFERRAL_COUNT };
            let since_ms = self.deferred_since_ms.take().unwrap_or(step.now_ms());
            if self.has_backlog && step.now_ms() < since_ms + max_count * timeout_ms {
                let delay_ms = step.rng.random_range(1..=2 * timeout_ms);
                (self.deferred_since_ms, self.next_bundle_ms) =
                    (Some(since_ms), step.schedule(delay_ms));
                break;
            }
            self.next_bundle_ms = step.schedule(timeout_ms / 2);
            return self.chains.remove(0);
        }
        self.deferred_since_ms.take_if(|_| self.chains.is_empty());
        Vec::new()
    }
}
