//! Asks the ledger to seal the member's chain when it is stuck, and reports on everybody's seals.
//!
//! The watcher of every node supplies the heads and locks that a report waits for.

use kupari_types::ledger::Transaction;
use kupari_types::{Header, get_generation};

use crate::Effect;
use crate::step::context::Context;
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
    pub fn advance(&mut self, context: &mut Context, outstanding: Option<(&Header, u64)>) {
        let height = context.state().ledger().height;
        if std::mem::replace(&mut self.report_height, height) != height
            && let Some(permit) = context.get_voter().permit_reports(context.member)
        {
            context.after_commit(Action::Report(permit));
        }
        if let Some((header, age_ms)) = outstanding
            && is_stuck(context, header, age_ms)
            && self.request_height.replace(height) != Some(height)
        {
            tracing::warn!(index = header.index, age_ms, "requesting a seal of the member's chain");
            let request = Transaction::RequestSeal { generation: header.generation() };
            context.effects.push(Effect::SubmitTransaction(request));
        }
    }
}

/// Returns whether a seal has stopped the generation of the member's head.
pub(crate) fn is_chain_sealed(context: &Context) -> bool {
    let (state, member) = (context.state(), context.member);
    get_generation(state.cut().get_index(member)) < state.ledger().get_account(member).generation
}

fn is_stuck(context: &Context, header: &Header, age_ms: u64) -> bool {
    let is_split = context.conflicts.is_suspect(header, context.now_ms());
    !is_chain_sealed(context)
        && (is_split && age_ms >= SPLIT_TIMEOUT_MS
            || context.state().recovery().is_some() && age_ms >= RECOVERY_TIMEOUT_MS)
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn stuck_payer_requests_one_seal_without_waiting_for_a_block() {
        let mut context = Context::from_test_network(&TestNetwork::new(4, 0));
        let header = context.state().cut().create_skip_header(context.member, 0, [0; 16]);
        context.conflicts.insert(&header, 0);
        let mut seals = Seals::default();
        for (age_ms, expected_count) in
            [(SPLIT_TIMEOUT_MS - 1, 0), (SPLIT_TIMEOUT_MS, 1), (SPLIT_TIMEOUT_MS + 1, 1)]
        {
            seals.advance(&mut context, Some((&header, age_ms)));
            let requests = context.effects.iter().filter(|effect| {
                matches!(effect, Effect::SubmitTransaction(Transaction::RequestSeal { .. }))
            });
            assert_eq!(requests.count(), expected_count, "age_ms {age_ms}");
        }
    }
}
