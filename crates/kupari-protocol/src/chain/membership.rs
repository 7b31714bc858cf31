//! Keeps the leader's membership at the roster of its view, and decides which epochs' certificates count.

use std::sync::Arc;

use kupari_types::ledger::LedgerView;
use kupari_types::{Certificate, Header, Membership};

use crate::chain::Chain;
use crate::safety::Voter;
use crate::step::Step;

/// Takes the epochs of the observed view. The roles keep their committee until the next one is
/// [committed](is_committee_outdated).
pub(crate) fn follow_roster(step: &mut Step, chain: &mut Chain) {
    let roster = &step.state().ledger().governance.roster;
    if roster != step.membership.roster() {
        let mut membership = Membership::clone(&step.membership.with_roster(roster));
        membership.committee = step.membership.committee.clone();
        step.membership = Arc::new(membership);
        chain.verifier.update_membership(&step.membership);
    }
}

/// Returns whether the roles count the votes of another committee than that of the `committed` view.
pub(crate) fn is_committee_outdated(step: &Step, committed: &LedgerView) -> bool {
    let membership = &step.membership;
    membership.committee != *membership.get_current_committee()
        && committed.governance.roster == *membership.roster()
}

/// Returns whether a verified `certificate` may advance a chain to `header` under the view of `voter`.
///
/// Until it expires, a retired certificate is of the accepted chain. So it may supply the accepted head itself, without
/// which a member that has missed a handover could not take a peer's view.
///
/// The keys of an expired epoch may sign anything. A view that is a whole closing window old may show such
/// an epoch as live.
pub(super) fn is_certificate_live(
    step: &Step,
    voter: &Voter<'_>,
    header: &Header,
    certificate: &Certificate,
) -> bool {
    let (view, parameters) = (voter.view, step.membership.config.genesis().parameters);
    let window_ms = parameters.closing_window_blocks.saturating_mul(parameters.block_interval_ms);
    let may_miss_expiry =
        voter.is_view_stale() && step.now.unix_ms.saturating_sub(view.time_ms) >= window_ms;
    let account = view.get_account(header.payer);
    let is_accepted_head = certificate.epoch >= view.governance.first_bonded_epoch
        && (header.index, header.outflow) == (account.accepted_index, account.accepted_outflow);
    certificate.ledger_signature.is_some()
        || !may_miss_expiry
            && certificate.epoch <= view.governance.roster.epoch()
            && (is_accepted_head || view.governance.accepts_certificate(header.payer, certificate))
}
