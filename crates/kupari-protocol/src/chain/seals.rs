//! Asks the ledger to seal the member's chain when it is stuck, and reports on everybody's seals.
//!
//! The watcher of every node supplies the heads and locks that a report waits for.

use kupari_types::ledger::Transaction;
use kupari_types::{Header, get_generation};

use crate::Effect;
use crate::chain::Chain;
use crate::step::Step;
use crate::step::gate::Action;

/// How long a header may stay uncertified after the member has seen one that conflicts with it.
const SPLIT_TIMEOUT_MS: u64 = 5_000;
/// The same during a recovery, in which silent members can hide a split.
const RECOVERY_TIMEOUT_MS: u64 = 60_000;

/// Each transaction is repeated after every block, until a view shows its effect.
#[derive(Default)]
pub(crate) struct Seals {
    report_height: u64,
    request_height: Option<u64>,
}

impl Seals {
    /// `outstanding` is the member's uncertified header, with the time for which a quorum has been
    /// connected since it was sent.
    pub fn advance(&mut self, step: &mut Step, chain: &Chain, outstanding: Option<(&Header, u64)>) {
        let height = step.state().ledger().height;
        if std::mem::replace(&mut self.report_height, height) != height
            && let Some(permit) =
                chain.get_voter(step).permit_reports(step.member, &chain.unsettleable_payers)
        {
            step.after_commit(Action::Report(permit));
        }
        if let Some((header, age_ms)) = outstanding
            && is_stuck(step, chain, header, age_ms)
            && self.request_height.replace(height) != Some(height)
        {
            tracing::warn!(index = header.index, age_ms, "requesting a seal of the member's chain");
            let request = Transaction::RequestSeal { generation: header.generation() };
            step.effects.push(Effect::SubmitTransaction(request));
        }
    }
}

/// Returns whether a seal has stopped the generation of the member's head.
pub(crate) fn is_chain_sealed(step: &Step) -> bool {
    let (state, member) = (step.state(), step.member);
    get_generation(state.cut().get_index(member)) < state.ledger().get_account(member).generation
}

fn is_stuck(step: &Step, chain: &Chain, header: &Header, age_ms: u64) -> bool {
    let is_split = chain.conflicts.is_suspect(header.payer, header.index - 1, step.now_ms());
    !is_chain_sealed(step)
        && (is_split && age_ms >= SPLIT_TIMEOUT_MS
            || step.state().recovery().is_some() && age_ms >= RECOVERY_TIMEOUT_MS)
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn stuck_payer_requests_one_seal_without_waiting_for_a_block() {
        let mut step = Step::from_test_network(&TestNetwork::new(4, 0));
        let chain = &mut Chain::from_test_step(&step);
        let header = step.state().cut().create_skip_header(step.member, 0, [0; 16]);
        chain.conflicts.insert(&header, 0);
        let mut seals = Seals::default();
        for (age_ms, expected_count) in
            [(SPLIT_TIMEOUT_MS - 1, 0), (SPLIT_TIMEOUT_MS, 1), (SPLIT_TIMEOUT_MS + 1, 1)]
        {
            seals.advance(&mut step, chain, Some((&header, age_ms)));
            let requests = step.effects.iter().filter(|effect| {
                matches!(effect, Effect::SubmitTransaction(Transaction::RequestSeal { .. }))
            });
            assert_eq!(requests.count(), expected_count, "age_ms {age_ms}");
        }
    }
}
