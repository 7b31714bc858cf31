//! Passes each [`ChainMessage`] to the role that it concerns.

use kupari_types::{AccountId, CertifiedHeader, Head};

use super::Chain;
use super::message::ChainMessage;
use crate::chain::apply::{CutChange, apply_lock};
use crate::chain::fetch_queue::FetchReason;
use crate::chain::named_blocks::handle_block_request;
use crate::chain::verified::verify_header;
use crate::chain::view_age::{answer_bound_query, handle_bound};
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_ids, check_payer_order};
use std::sync::Arc;

impl Chain {
    pub fn handle_message(
        &mut self,
        step: &mut Step,
        from: AccountId,
        message: ChainMessage,
    ) -> Result<Option<CutChange>, InvalidData> {
        match message {
            ChainMessage::Certified(certified) => {
                return handle_certified(step, self, from, *certified).map(Some);
            }
            ChainMessage::Announce(heads) => {
                handle_announcement(step, self, from, heads)?;
            }
            ChainMessage::HeadQuery { index } => {
                if index <= step.state().cut().get_index(step.member) {
                    step.send(from, ChainMessage::Announce(vec![(step.member, index)]));
                }
            }
            ChainMessage::NameBlock { height } => handle_block_request(step, self, from, height),
            ChainMessage::HeightBoundQuery { nonce } => answer_bound_query(step, self, from, nonce),
            ChainMessage::HeightBound { nonce, height_ms } => {
                handle_bound(step, self, from, nonce, height_ms)
            }
        }
        Ok(None)
    }
}

/// Queues a request to `peer` if one of the `heads` that it claims is ahead of the cut.
/// Returns whether one is.
pub(crate) fn handle_announcement(
    step: &mut Step,
    chain: &mut Chain,
    peer: AccountId,
    mut heads: Vec<(AccountId, u64)>,
) -> Result<bool, InvalidData> {
    check_payer_order(step, heads.iter().map(|&(payer, _)| payer))?;
    heads.retain(|&(payer, index)| index > step.state().cut().get_index(payer));
    let is_ahead = !heads.is_empty();
    if is_ahead {
        chain.fetch_queue.push(peer, FetchReason::Heads(heads));
    }
    Ok(is_ahead)
}

/// Applies the member's lock if `certified` is for it, and tells `peer` if the cut now has it.
fn handle_certified(
    step: &mut Step,
    chain: &mut Chain,
    peer: AccountId,
    certified: CertifiedHeader,
) -> Result<CutChange, InvalidData> {
    // A head needs a certificate of its own. The locks below it are applied with it.
    let certified = certified.into_bundled();
    let (payer, index) = (certified.header.payer, certified.header.index);
    check_payer_ids(step, [payer].into_iter())?;
    let (locked_chain, mut change) = (step.state().get_locked_chain(payer), CutChange::default());
    if let Some(lock) = locked_chain.batches.iter().find(|lock| *lock.header() == certified.header)
    {
        let head = Arc::new(Head { certified, signature: lock.signed().signature });
        let head = verify_header(&mut chain.verifier, head)?;
        change = apply_lock(step, chain, lock.clone(), head)?;
    }
    if index <= step.state().cut().get_index(payer) {
        step.send(peer, ChainMessage::Announce(vec![(payer, index)]));
    }
    Ok(change)
}
