//! Compares a peer's headers with every signed header that the member holds.

use std::io;
use std::sync::Arc;

use kupari_types::{AccountId, Head, Header, SignedHeader};

use crate::chain::Chain;
use crate::history::evicted::find_evicted_conflict;
use crate::history::query::{find_certified_header, find_released_lock};
use crate::message::CatchUpMessage;
use crate::state::Committed;
use crate::step::Step;

/// Returns the headers with a quorum's certificate that the member holds and that conflict with
/// `header`, whose payer is a member.
fn list_conflicting_heads(
    step: &Step,
    chain: &Chain,
    committed: &mut Committed<'_>,
    header: &Header,
) -> io::Result<Vec<Arc<Head>>> {
    let (state, Header { payer, index, first_sequence, .. }) = (step.state(), header.clone());
    let mut heads =
        Vec::from_iter(chain.recent.get(payer, index).map(|applied| applied.head.clone()));
    heads.extend(state.cut().get_head(payer).cloned());
    if heads.iter().all(|head| head.header() != header) {
        heads
            .extend(find_certified_header(committed.history, payer, first_sequence)?.map(Arc::new));
    }
    heads.extend(
        state.imported_receipts().get(&(payer, index)).map(|receipt| receipt.to_head().into()),
    );
    heads.retain(|head| !head.is_from_ledger() && head.header().conflicts_with(header));
    Ok(heads)
}

/// Records the double spends that the unverified `headers` from `peer` prove. Their payers are members.
/// Answers with each certified header that conflicts with one, because `peer` may hold its certificate.
pub(crate) fn compare_headers(
    step: &mut Step,
    chain: &mut Chain,
    committed: &mut Committed<'_>,
    peer: AccountId,
    headers: &[SignedHeader],
) -> io::Result<()> {
    for signed in headers {
        if let Some(head) = compare_header(step, chain, committed, signed)? {
            step.send(peer, CatchUpMessage::AuditHead(head));
        }
    }
    Ok(())
}

/// Records any double spend that `signed` proves, and returns a certified header that conflicts with it.
pub(super) fn compare_header(
    step: &mut Step,
    chain: &mut Chain,
    committed: &mut Committed<'_>,
    signed: &SignedHeader,
) -> io::Result<Option<Arc<Head>>> {
    let (state, header) = (step.state(), &signed.header);
    let heads = list_conflicting_heads(step, chain, committed, header)?;
    let certified = Vec::from_iter(heads.iter().map(|head| head.to_signed()));
    let stored = find_released_lock(committed.history, header.payer, header.first_sequence)?;
    let evicted = find_evicted_conflict(committed.history, header)?;
    let locked = state.get_locked_chain(header.payer);
    let other = (certified.iter().chain(&stored).chain(&evicted).chain(&locked.voided))
        .chain(locked.batches.iter().map(|lock| lock.signed()))
        .chain(state.released_headers().iter_headers(header.payer))
        .find(|other| other.header.is_double_spend_with(header));
    if let Some(other) = other.or(certified.first()).cloned() {
        chain.check_double_spend(step, &other, signed);
    }
    Ok(heads.into_iter().next())
}
