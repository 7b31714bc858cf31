//! Finds conflicting certificates, which exist only if more than f members are faulty.
//!
//! Catch-up compares indexes, so members on different branches of a chain would never notice. Each
//! member therefore shows one head to one peer per gossip interval, and to everybody a head that it has
//! reason to doubt. Two members that find a conflict then compare the headers below it, because only
//! the first pair implicates the endorsers.

use std::io;
use std::sync::Arc;

use kupari_types::ledger::FraudProof;
use kupari_types::{Head, MemberId};
use rand::seq::IndexedRandom;

use super::comparison::compare_header;
use crate::leader::Committed;
use crate::message::ChainMessage;
use crate::step::context::Context;
use crate::step::invalid::InvalidData;

/// The gossip intervals between two broadcasts.
const BROADCAST_INTERVAL_COUNT: u64 = 5;

#[derive(Default)]
pub(crate) struct HeadGossip {
    payer_index: usize,
    next_send_ms: u64,
    next_broadcast_ms: u64,
}

impl HeadGossip {
    pub fn advance(&mut self, context: &mut Context) {
        if !context.poll_deadline(self.next_send_ms) {
            return;
        }
        self.next_send_ms = context.schedule(context.tuning.gossip_ms);
        self.payer_index = (self.payer_index + 1) % context.committee.member_count();
        if let Some(head) =
            context.state().cut().get_head(MemberId(self.payer_index as u16)).cloned()
            && let Some(&peer) = context.list_reachable_peers().choose(&mut context.rng)
        {
            context.send(peer, ChainMessage::AuditHead(head));
        }
        if self.next_broadcast_ms <= context.now_ms()
            && let Some(payer) =
                context.diverged_payer.take().or_else(|| find_ledger_mismatch(context))
            && let Some(head) = context.state().cut().get_head(payer).cloned()
        {
            self.next_broadcast_ms =
                context.now_ms() + BROADCAST_INTERVAL_COUNT * context.tuning.gossip_ms;
            context.broadcast(ChainMessage::AuditHead(head));
        }
    }
}

/// Returns a payer whose head in the ledger's accepted cut cannot be on the chain of the member's own.
fn find_ledger_mismatch(context: &Context) -> Option<MemberId> {
    let (cut, view) = (context.state().cut(), context.state().ledger());
    context.committee.members().find(|&payer| {
        let account = view.get_account(payer);
        account.accepted_index == cut.get_index(payer)
            && account.accepted_outflow != cut.get_outflow(payer)
    })
}

/// Records any fraud that the unverified `head` from `peer` proves. Its payer is a member.
pub(crate) fn compare_head(
    context: &mut Context,
    committed: &mut Committed<'_>,
    peer: MemberId,
    head: Arc<Head>,
) -> io::Result<Result<(), InvalidData>> {
    if head.is_from_ledger() {
        return Ok(Ok(()));
    }
    let Some(own_head) = compare_header(context, committed, &head.to_signed())? else {
        return Ok(Ok(()));
    };
    if context.verifier.verify_head(&head).is_err() {
        return Ok(Err(InvalidData("invalid certificate")));
    }
    let (header, own_header) = (head.header(), own_head.header());
    // The index falls with every answer, so the exchange ends.
    let lower_index = own_header.index.min(header.index.saturating_sub(1));
    if header.previous != own_header.previous
        && let Some(applied) = context.recent.get(header.payer, lower_index)
    {
        context.send(peer, ChainMessage::AuditHead(applied.head.clone()));
    }
    context.record_evidence(FraudProof::ConflictingCertificates([own_head, head]));
    Ok(Ok(()))
}
