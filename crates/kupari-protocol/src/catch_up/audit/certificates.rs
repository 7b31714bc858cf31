//! Finds conflicting certificates, which exist only if more than f members are faulty.
//!
//! Catch-up compares indexes, so members on different branches of a chain would never notice. Each
//! member therefore shows one head to one peer per gossip interval, and to everybody a head that it has
//! reason to doubt. Two members that find a conflict then compare the headers below it, because only
//! the first pair implicates the endorsers.

use std::io;
use std::sync::Arc;

use kupari_types::ledger::FraudProof;
use kupari_types::{AccountId, Head};
use rand::seq::IndexedRandom;

use super::comparison::compare_header;
use crate::chain::Chain;
use crate::chain::apply::CutChange;
use crate::chain::evidence::record_evidence;
use crate::message::CatchUpMessage;
use crate::state::Committed;
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// The gossip intervals between two broadcasts.
const BROADCAST_INTERVAL_COUNT: u64 = 5;

#[derive(Default)]
pub(crate) struct HeadGossip {
    payer_index: usize,
    /// A payer whose head is broadcast next.
    diverged_payer: Option<AccountId>,
    next_send_ms: u64,
    next_broadcast_ms: u64,
}

impl HeadGossip {
    pub fn handle_cut_change(&mut self, change: &CutChange) {
        self.diverged_payer = change.diverged_payer.or(self.diverged_payer);
    }

    pub fn advance(&mut self, step: &mut Step) {
        if !step.poll_deadline(self.next_send_ms) {
            return;
        }
        self.next_send_ms = step.schedule(step.tuning.gossip_ms);
        self.payer_index = (self.payer_index + 1) % step.membership.registry.account_count();
        if let Some(head) = step.state().cut().get_head(AccountId(self.payer_index as u32)).cloned()
            && let Some(&peer) = step.list_reachable_peers().choose(&mut step.rng)
        {
            step.send(peer, CatchUpMessage::AuditHead(head));
        }
        if self.next_broadcast_ms <= step.now_ms()
            && let Some(payer) = self.diverged_payer.take().or_else(|| find_ledger_mismatch(step))
            && let Some(head) = step.state().cut().get_head(payer).cloned()
        {
            self.next_broadcast_ms =
                step.now_ms() + BROADCAST_INTERVAL_COUNT * step.tuning.gossip_ms;
            step.broadcast(CatchUpMessage::AuditHead(head));
        }
    }
}

/// Returns a payer whose head in the ledger's accepted cut cannot be on the chain of the member's own.
fn find_ledger_mismatch(step: &Step) -> Option<AccountId> {
    let (cut, view) = (step.state().cut(), step.state().ledger());
    step.membership.registry.accounts().find(|&payer| {
        let account = view.get_account(payer);
        account.accepted_index == cut.get_index(payer)
            && account.accepted_outflow != cut.get_outflow(payer)
    })
}

/// Records any fraud that the unverified `head` from `peer` proves. Its payer is a member.
pub(crate) fn compare_head(
    step: &mut Step,
    chain: &mut Chain,
    committed: &mut Committed<'_>,
    peer: AccountId,
    head: Arc<Head>,
) -> io::Result<Result<(), InvalidData>> {
    if head.is_from_ledger() {
        return Ok(Ok(()));
    }
    let Some(own_head) = compare_header(step, chain, committed, &head.to_signed())? else {
        return Ok(Ok(()));
    };
    if let Err(error) = chain.verifier.verify_head(&head) {
        return Ok(Err(InvalidData::from_certificate_error(error)));
    }
    let (header, own_header) = (head.header(), own_head.header());
    // The index falls with every answer, so the exchange ends.
    let lower_index = own_header.index.min(header.index.saturating_sub(1));
    if header.previous != own_header.previous
        && let Some(applied) = chain.recent.get(header.payer, lower_index)
    {
        step.send(peer, CatchUpMessage::AuditHead(applied.head.clone()));
    }
    record_evidence(step, FraudProof::ConflictingCertificates([own_head, head]));
    Ok(Ok(()))
}
