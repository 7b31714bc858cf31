//! Chooses the heads of light accounts that a gossip names. A peer that lacks one fetches all that it lacks.

use std::collections::BTreeSet;

use kupari_types::AccountId;

use crate::chain::Chain;
use crate::step::Step;

/// Each of the two samples has this many payers.
const SAMPLE_SIZE: usize = 64;

#[derive(Default)]
pub(super) struct LightGossip {
    /// Where the sample that visits every light account in turn continues.
    next_payer: AccountId,
}

impl LightGossip {
    /// Returns a payer of each recent bundle, which shows a missed one at once, and the next ones in turn.
    pub fn select_heads(&mut self, step: &Step, chain: &Chain) -> Vec<(AccountId, u64)> {
        let cut = step.state().cut();
        let mut payers =
            BTreeSet::from_iter(cut.iter_light_payers(self.next_payer).take(SAMPLE_SIZE));
        let last_payer = payers.last().filter(|_| payers.len() == SAMPLE_SIZE);
        self.next_payer = AccountId(last_payer.map_or(0, |payer| payer.0 + 1));
        payers.extend(chain.recent.iter_light_samples().take(SAMPLE_SIZE));
        payers.into_iter().map(|payer| (payer, cut.get_index(payer))).collect()
    }
}
