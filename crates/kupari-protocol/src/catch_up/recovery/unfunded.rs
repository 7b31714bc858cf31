//! Examines the reported heads that a recovering member can never merge.
//!
//! A payee may have spent a payment that a seal has omitted. Its head is insolvent in the cut of every
//! member that never held that payment. Such a member still reads the head's certificate, which is all
//! that a merge would have shown of a rollback. The head then counts as reached, but only in the report
//! of the peer that supplied it: an honest peer supplies every head with its funding, and a Byzantine
//! one can leave any head out of its own report anyway.

use std::sync::Arc;

use kupari_types::{AccountId, Head};

use crate::chain::Chain;
use crate::chain::record::ChainRecord;
use crate::state::Recovery;
use crate::step::Step;

/// Takes the verified `heads` of an update from `peer` that has just been applied. The member's ledger
/// view is at least as recent as that of `peer`, so no deposit is missing.
pub(crate) fn note_unfunded_heads(
    step: &mut Step,
    chain: &mut Chain,
    peer: AccountId,
    heads: &[Arc<Head>],
) {
    if step.state().recovery() != Some(Recovery::Locks) || chain.get_voter(step).is_view_stale() {
        return;
    }
    for head in heads {
        let (state, header) = (step.state(), head.header());
        if header.index <= state.cut().get_index(header.payer)
            || header.outflow <= state.get_outflow_limit(header.payer)
        {
            continue;
        }
        let unfunded_index = chain.unfunded_indexes.entry((peer, header.payer)).or_default();
        *unfunded_index = header.index.max(*unfunded_index);
        // The member endorses only what its cut funds, so it has lost that cut.
        if head.certified.certificate.signers.contains(step.member)
            && !state.is_rollback_reported()
            && !state
                .abstention()
                .is_some_and(|it| it.covers(state.cut(), state.ledger(), header.payer))
            && state.get_locked_chain(header.payer).find_prefix(&header.compute_digest()).is_none()
        {
            step.record(ChainRecord::ReportRollback);
        }
    }
}
