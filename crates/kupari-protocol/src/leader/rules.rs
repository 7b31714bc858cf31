//! When a member may endorse a batch. Aggregators apply the same rules before they bundle one.
//!
//! Two quorums share an honest member, and an honest member endorses one header per payer and
//! index: its lock, or else the header that is already certified there. So at most one header per
//! index is ever certified (P2). The first certificate of a header includes an honest member whose
//! solvent cut funded it, so a solvent cut that contains it exists (P3), and that member keeps the
//! batch and the cut until it has applied them (P1). `docs/testing.md` numbers the promises.

use kupari_types::{Batch, Header, SignedHeader};

use super::context::Context;

/// What a member may do with a batch whose signature is yet to be checked.
pub(super) enum Validation {
    /// Lock it, then endorse it.
    Fresh,
    /// Endorse it: it is locked or certified already.
    Known,
    /// Decide later: the member lacks the payer's previous batch, or the funds for this one.
    Behind,
    /// Refuse: the payer signed this other header at the same index.
    Conflict(Box<SignedHeader>),
    /// Refuse: the head is at or past its index, and the member's record does not confirm it.
    Stale,
    /// Refuse: the payer's account is closing, and the ledger has not reserved funds for it.
    Closing,
    /// No honest member would forward it.
    Invalid,
}

#[cfg(test)]
thread_local! {
    /// The calls of [`validate_batch`] on this thread, by which tests measure work.
    pub(super) static VALIDATED_COUNT: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

pub(super) fn validate_batch(context: &Context, batch: &Batch) -> Validation {
    #[cfg(test)]
    VALIDATED_COUNT.set(VALIDATED_COUNT.get() + 1);
    let (state, header) = (context.state(), batch.header());
    if !context.committee.contains(header.payer) {
        return Validation::Invalid;
    }
    let head_index = state.cut().get_index(header.payer);
    if header.index <= head_index {
        return validate_applied_batch(context, batch);
    }
    if header.index > head_index + 1 {
        return Validation::Behind;
    }
    let slot = state.get_lock_slot(header.payer);
    let validation = match (&slot.batch, &slot.contested_by) {
        (Some(lock), _) if lock.digest() != batch.digest() => {
            return Validation::Conflict(Box::new(lock.signed().clone()));
        }
        (Some(_), Some(other)) => return Validation::Conflict(Box::new(other.clone())),
        // The digest covers only the header. An aggregator that took other payments for the locked
        // ones would send them to members without the lock, and be banned by them.
        (Some(lock), None) if lock.payments() != batch.payments() => return Validation::Invalid,
        (Some(_), None) => Validation::Known,
        (None, _) => match state.cut().check_extension(batch) {
            Ok(()) => Validation::Fresh,
            Err(_) => return Validation::Invalid,
        },
    };
    if !state.ledger().get_account(header.payer).permits_endorsement(header) {
        Validation::Closing
    } else if is_unfunded(context, header) {
        Validation::Behind
    } else {
        validation
    }
}

fn is_unfunded(context: &Context, header: &Header) -> bool {
    let state = context.state();
    !header.is_skip() && header.outflow > state.get_outflow_limit(header.payer)
}

/// Returns, in constant time, whether a valid `batch` would be validated as [`Validation::Behind`]. Its payer
/// must be a member. This only postpones [`validate_batch`], and never replaces it.
pub(super) fn is_ahead_of_cut(context: &Context, batch: &Batch) -> bool {
    let (state, header) = (context.state(), batch.header());
    let next_index = state.cut().get_index(header.payer) + 1;
    header.index > next_index
        || header.index == next_index
            && is_unfunded(context, header)
            && state.ledger().get_account(header.payer).permits_endorsement(header)
            && state.get_lock(header.payer).is_none_or(|lock| lock.digest() == batch.digest())
}

/// A batch that went to two aggregators reaches members that have applied it already.
fn validate_applied_batch(context: &Context, batch: &Batch) -> Validation {
    let header = batch.header();
    let head = context.state().cut().get_head(header.payer);
    let certified = head
        .filter(|head| head.header().index == header.index)
        .or_else(|| context.recent.get(header.payer, header.index).map(|applied| &applied.head));
    match certified {
        Some(head) if head.header() != header => Validation::Conflict(Box::new(head.to_signed())),
        Some(_) if header.index > context.state().get_lock_slot(header.payer).floor => {
            Validation::Known
        }
        _ => Validation::Stale,
    }
}
