//! Applies the rules of `safety` to the leader's working state.

use std::sync::Arc;

use kupari_types::{Batch, Head, Header, MemberId, RemittanceLayout};

use crate::catch_up::audit::awaits_audit;
use crate::chain::record::ChainRecord;
pub(crate) use crate::safety::{Refusal, Validation};
use crate::step::context::Context;
use crate::step::gate::Action;

#[cfg(test)]
thread_local! {
    /// The batches that this thread has validated, by which tests measure work.
    pub(crate) static VALIDATED_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Decides whether an aggregator bundles `batch`. It takes only the successor of a head, whose
/// certificate every member can apply at once.
pub(crate) fn validate_batch(context: &Context, batch: &Batch) -> Validation {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + 1);
    let Header { payer, index, .. } = *batch.header();
    if context.committee.contains(payer) && index > context.state().cut().get_index(payer) + 1 {
        return Validation::Behind;
    }
    match context.get_voter().validate_batch(batch, |header| find_applied(context, header)) {
        Validation::Fresh if has_obsolete_layout(context, batch) => Validation::Stale,
        validation => validation,
    }
}

/// Returns whether `batch` could have two receipts for one payment, and was signed after the upgrade
/// to the layout that prevents that.
fn has_obsolete_layout(context: &Context, batch: &Batch) -> bool {
    let header = batch.header();
    header.get_remittance_layout() == Some(RemittanceLayout::Sorted)
        && context.state().get_sorted_layout_limit(header.payer).is_some_and(|it| it < header.index)
}

/// Locks `batches`, and endorses their bundle once the locks are committed.
pub(crate) fn endorse_bundle(
    context: &mut Context,
    aggregator: MemberId,
    batches: &[Arc<Batch>],
) -> Result<(), Refusal> {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + batches.len());
    if batches.iter().any(|batch| awaits_audit(context, batch)) {
        return Err(Refusal::Behind);
    }
    // The member's own aggregator has verified each signature on arrival.
    let verify_signatures = |batches: &[Arc<Batch>]| {
        aggregator == context.member
            || Batch::verify_signatures(&context.committee, batches.iter().map(Arc::as_ref))
    };
    let voter = context.get_voter();
    let permit = voter.permit_endorsement(
        batches,
        |header| find_applied(context, header),
        verify_signatures,
    )?;
    let obsolete = batches.iter().enumerate().filter(|(_, batch)| {
        has_obsolete_layout(context, batch) && permit.new_locks().contains(batch)
    });
    let objections = Vec::from_iter(obsolete.map(|(index, _)| (index, None)));
    if !objections.is_empty() {
        return Err(Refusal::Objections(objections));
    }
    for header in permit.new_locks().iter().map(|batch| batch.header()) {
        if context.state().get_sorted_layout_limit(header.payer).is_none() {
            // Such a batch may have been certified before the upgrade, and its successor signed.
            let is_sorted = header.get_remittance_layout() == Some(RemittanceLayout::Sorted);
            let limit = header.index.saturating_add(is_sorted.into());
            context.record(ChainRecord::LimitSortedLayout(header.payer, limit));
        }
    }
    if !permit.new_locks().is_empty() {
        context.record(ChainRecord::create_lock(permit.new_locks().iter().cloned()));
    }
    context.after_commit(Action::Endorse { aggregator, permit });
    Ok(())
}

/// Returns, in constant time, whether an endorser would find `batch` [`Validation::Behind`]. Its
/// payer must be a member.
pub(crate) fn is_ahead_of_cut(context: &Context, batch: &Batch) -> bool {
    !context.is_applied(batch)
        && context.get_voter().validate_new_header(batch) == Validation::Behind
}

fn find_applied<'a>(context: &'a Context, header: &Header) -> Option<&'a Head> {
    context.recent.get(header.payer, header.index).map(|applied| applied.head.as_ref())
}
