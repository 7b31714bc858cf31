//! Applies the rules of `safety` to the leader's working state.

use std::sync::Arc;

use kupari_types::{AccountId, Batch, Head, Header};

use crate::chain::Chain;
use crate::chain::record::ChainRecord;
use crate::safety::EndorsementPermit;
pub(crate) use crate::safety::{ChainValidation, PartialEndorsement, Refusal, Validation};
use crate::step::Step;
use crate::step::gate::Action;

#[cfg(test)]
thread_local! {
    /// The batches that this thread has validated, by which tests measure work.
    pub(crate) static VALIDATED_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Decides whether an aggregator bundles `batch`, on top of the head or of locked ancestors.
pub(crate) fn validate_batch(step: &Step, chain: &Chain, batch: &Arc<Batch>) -> Validation {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + 1);
    chain.get_voter(step).validate_submission(batch, |header| find_applied(chain, header))
}

/// Decides how many of `batches`, which are consecutive ones of one payer, an aggregator bundles.
pub(crate) fn validate_chain(
    step: &Step,
    chain: &Chain,
    batches: &[Arc<Batch>],
) -> ChainValidation {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + batches.len());
    chain.get_voter(step).validate_submissions(batches, |header| find_applied(chain, header))
}

/// Locks `batches`, and endorses their bundle once the locks are committed.
pub(crate) fn endorse_bundle(
    step: &mut Step,
    chain: &Chain,
    aggregator: AccountId,
    batches: &[Arc<Batch>],
) -> Result<(), Refusal> {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + batches.len());
    let permit = chain.get_voter(step).permit_endorsement(
        batches,
        |header| find_applied(chain, header),
        |batches| verify_signatures(step, chain, aggregator, batches),
    )?;
    record_locks(step, chain, &permit);
    step.after_commit(Action::Endorse { aggregator, permit });
    Ok(())
}

/// Locks the batches of the payers that the member could endorse, and signs nothing.
pub(crate) fn lock_endorsable_payers(
    step: &mut Step,
    chain: &Chain,
    aggregator: AccountId,
    batches: &[Arc<Batch>],
) -> Result<PartialEndorsement, Refusal> {
    let partial = chain.get_voter(step).permit_partial_endorsement(
        batches,
        |header| find_applied(chain, header),
        |batches| verify_signatures(step, chain, aggregator, batches),
    )?;
    partial.permit.iter().for_each(|permit| record_locks(step, chain, permit));
    Ok(partial)
}

fn verify_signatures(
    step: &Step,
    chain: &Chain,
    aggregator: AccountId,
    batches: &[Arc<Batch>],
) -> bool {
    // The member's own aggregator has verified each signature on arrival.
    aggregator == step.member
        || chain.preverifier.verify_signatures(&step.membership, batches.iter().map(Arc::as_ref))
}

fn record_locks(step: &mut Step, chain: &Chain, permit: &EndorsementPermit) {
    for (payer, limit) in chain.get_voter(step).list_new_layout_limits(permit) {
        step.record(ChainRecord::LimitSortedLayout(payer, limit));
    }
    if !permit.new_locks().is_empty() {
        step.record(ChainRecord::create_lock(permit.new_locks().iter().cloned()));
    }
}

/// Returns, without reading payments, whether an endorser would find one of `batches` [`Validation::Behind`].
/// They are consecutive batches of one member.
pub(crate) fn is_ahead_of_cut(step: &Step, chain: &Chain, batches: &[Arc<Batch>]) -> bool {
    chain.get_voter(step).is_chain_ahead(batches)
}

fn find_applied<'a>(chain: &'a Chain, header: &Header) -> Option<&'a Head> {
    chain.recent.get(header.payer, header.index).map(|applied| applied.head.as_ref())
}
