//! Finds the double spends that a merged cut would hide.
//!
//! A lock is normally compared with the certified header that replaces it. A merge can jump past
//! the lock's index instead, so a Byzantine member that keeps paying during a partition would erase the
//! evidence. The member therefore shows such *overtaken* locks to every peer in turn. The payees
//! of the certified batch keep its signed header for good, and the others for a while.

use std::io;
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{MemberId, SignedHeader};

use super::Committed;
use super::context::Context;
use crate::history::query::find_signed_header;
use crate::message::PeerMessage;
use crate::state::Record;

/// Evidence is not urgent, and every member that was away has overtaken locks.
const PEER_SPACING_MS: u64 = 100;
/// The locks of 200 payers are 47 KB, and must not crowd out the repair that payments wait for.
const BYTES_PER_MS: u64 = 64;
const OVERLOADED_BYTES_PER_MS: u64 = 2;
/// Checking a header takes a lookup in the history, and counts like an answer of this size.
pub(super) const AUDIT_BYTES_PER_HEADER: usize = 4 << 10;

#[derive(Default)]
pub(super) struct Auditor {
    /// The locks being shown, in payer order.
    headers: Arc<Vec<SignedHeader>>,
    sent_count: usize,
    next_send_ms: u64,
    checked_version: Option<u64>,
}

impl Auditor {
    /// Makes two passes over all members. The second reaches a payee that was away during the first,
    /// or whose history still lacked the batch because the Byzantine member withheld its remittance.
    pub fn advance(&mut self, context: &mut Context) {
        if self.headers.is_empty() && self.checked_version != Some(context.cut_version()) {
            self.checked_version = Some(context.cut_version());
            let slots =
                context.committee.members().map(|payer| context.state().get_locked_chain(payer));
            self.headers =
                Arc::new(slots.filter_map(|slot| slot.overtaken.as_deref().cloned()).collect());
        }
        if self.headers.is_empty()
            || !context.has_quorum_connected()
            || !context.poll_deadline(self.next_send_ms)
        {
            return;
        }
        let member_count = context.committee.member_count();
        self.sent_count += 1;
        let peer = MemberId(((context.member.index() + self.sent_count) % member_count) as u16);
        context.send(peer, PeerMessage::Audit(self.headers.clone()));
        let bytes_per_ms =
            if context.cadence.is_overloaded() { OVERLOADED_BYTES_PER_MS } else { BYTES_PER_MS };
        self.next_send_ms = context.schedule(match self.sent_count == member_count {
            true => 2 * context.tuning.details_timeout_ms,
            false => PEER_SPACING_MS.max(get_encoded_size(&self.headers) as u64 / bytes_per_ms),
        });
        if self.sent_count == 2 * member_count {
            let payers = self.headers.iter().map(|signed| signed.header.payer).collect();
            context.record_lazily(Record::FinishAudit(payers));
            *self = Self::default();
        }
    }
}

/// Compares a peer's overtaken locks, whose payers are members, with the certified headers.
pub(super) fn check_overtaken_locks(
    context: &mut Context,
    committed: &mut Committed<'_>,
    headers: &[SignedHeader],
) -> io::Result<()> {
    for signed in headers {
        let header = &signed.header;
        let certified = match context.recent.get(header.payer, header.index) {
            Some(applied) => Some(applied.head.to_signed()),
            None => find_signed_header(committed.history, header.payer, header.first_sequence)?,
        };
        // A header that a seal has executed lacks its payer's signature.
        let is_evidence = |certified: &SignedHeader| {
            certified.header.conflicts_with(header) && certified.verify(&context.committee)
        };
        if let Some(certified) = certified.filter(is_evidence) {
            context.check_double_spend(&certified, signed);
        }
    }
    Ok(())
}
