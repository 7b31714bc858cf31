//! Applies the rules of `safety` to the leader's working state.

use std::sync::Arc;

use kupari_types::{Batch, Head, Header, MemberId, RemittanceLayout};

use crate::chain::Chain;
use crate::chain::record::ChainRecord;
pub(crate) use crate::safety::{Refusal, Validation};
use crate::step::Step;
use crate::step::gate::Action;

#[cfg(test)]
thread_local! {
    /// The batches that this thread has validated, by which tests measure work.
    pub(crate) static VALIDATED_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Decides whether an aggregator bundles `batch`. It takes only the successor of a head, whose
/// certificate every member can apply at once.
pub(crate) fn validate_batch(step: &Step, chain: &Chain, batch: &Batch) -> Validation {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + 1);
    let Header { payer, index, .. } = *batch.header();
    if step.committee.contains(payer) && index > step.state().cut().get_index(payer) + 1 {
        return Validation::Behind;
    }
    match chain.get_voter(step).validate_batch(batch, |header| find_applied(chain, header)) {
        Validation::Fresh if has_obsolete_layout(step, batch) => Validation::Stale,
        validation => validation,
    }
}

/// Returns whether `batch` could have two receipts for one payment, and was signed after the upgrade
/// to the layout that prevents that.
fn has_obsolete_layout(step: &Step, batch: &Batch) -> bool {
    let header = batch.header();
    header.get_remittance_layout() == Some(RemittanceLayout::Sorted)
        && step.state().get_sorted_layout_limit(header.payer).is_some_and(|it| it < header.index)
}

/// Locks `batches`, and endorses their bundle once the locks are committed.
pub(crate) fn endorse_bundle(
    step: &mut Step,
    chain: &Chain,
    aggregator: MemberId,
    batches: &[Arc<Batch>],
) -> Result<(), Refusal> {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + batches.len());
    if batches.iter().any(|batch| awaits_audit(step, batch)) {
        return Err(Refusal::Behind);
    }
    // The member's own aggregator has verified each signature on arrival.
    let verify_signatures = |batches: &[Arc<Batch>]| {
        aggregator == step.member
            || Batch::verify_signatures(&step.committee, batches.iter().map(Arc::as_ref))
    };
    let voter = chain.get_voter(step);
    let permit = voter.permit_endorsement(
        batches,
        |header| find_applied(chain, header),
        verify_signatures,
    )?;
    let obsolete = batches.iter().enumerate().filter(|(_, batch)| {
        has_obsolete_layout(step, batch) && permit.new_locks().contains(batch)
    });
    let objections = Vec::from_iter(obsolete.map(|(index, _)| (index, None)));
    if !objections.is_empty() {
        return Err(Refusal::Objections(objections));
    }
    for header in permit.new_locks().iter().map(|batch| batch.header()) {
        if step.state().get_sorted_layout_limit(header.payer).is_none() {
            // Such a batch may have been certified before the upgrade, and its successor signed.
            let is_sorted = header.get_remittance_layout() == Some(RemittanceLayout::Sorted);
            let limit = header.index.saturating_add(is_sorted.into());
            step.record(ChainRecord::LimitSortedLayout(header.payer, limit));
        }
    }
    if !permit.new_locks().is_empty() {
        step.record(ChainRecord::create_lock(permit.new_locks().iter().cloned()));
    }
    step.after_commit(Action::Endorse { aggregator, permit });
    Ok(())
}

/// Returns, in constant time, whether an endorser would find `batch` [`Validation::Behind`]. Its
/// payer must be a member.
pub(crate) fn is_ahead_of_cut(step: &Step, chain: &Chain, batch: &Batch) -> bool {
    !step.is_applied(batch)
        && chain.get_voter(step).validate_new_header(batch) == Validation::Behind
}

fn find_applied<'a>(chain: &'a Chain, header: &Header) -> Option<&'a Head> {
    chain.recent.get(header.payer, header.index).map(|applied| applied.head.as_ref())
}

/// Returns whether `batch` must not be locked yet. Its payer could otherwise fill the history with
/// evicted headers while a partition keeps the member from showing them.
pub(crate) fn awaits_audit(step: &Step, batch: &Batch) -> bool {
    !step.has_quorum_connected()
        && step.state().has_audit_backlog(&step.committee, batch.header().payer)
}
