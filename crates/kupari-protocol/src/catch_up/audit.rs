//! Brings together the signed headers of a double spend that no certificate has compared.
//!
//! A lock that is applied as a batch stays in the recent batches and in its payees' receipts. Any other
//! would lose its signature when a merge, a seal or a conflicting certificate releases it, and nobody
//! can tell locally whether it is one half of a double spend. So the member keeps it, and shows it to
//! every peer in turn, however long that peer is away. The list in the state is bounded, and a payer can
//! fill it. So a header that is evicted from it moves to the history, from where it is shown and compared
//! all the same. A payee also keeps such a header in its history after every peer has seen it.

mod certificates;
mod comparison;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, MAX_LOCKED_HEADERS, Membership, Receipt, SignedHeader};

pub(crate) use self::certificates::{HeadGossip, compare_head};
pub(crate) use self::comparison::compare_headers;
use crate::api::RequestError;
use crate::chain::Chain;
use crate::chain::pacemaker::Pacemaker;
use crate::chain::record::ChainRecord;
use crate::chain::released::keep_headers;
use crate::feed::imports::{check_receipt, keep_receipt};
use crate::history::catch_damage;
use crate::history::evicted::list_evicted_headers;
use crate::history::query::find_certified_header;
use crate::message::CatchUpMessage;
use crate::state::Committed;
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_ids};

/// Evidence is not urgent, and every member that was away has released locks.
const PEER_SPACING_MS: u64 = 100;
/// The locks of 200 payers are 47 KB, and must not crowd out the repair that payments wait for.
const BYTES_PER_MS: u64 = 64;
const OVERLOADED_BYTES_PER_MS: u64 = 2;
/// Checking a header takes lookups in the history, and counts like an answer of this size.
pub(crate) const AUDIT_BYTES_PER_HEADER: usize = 8 << 10;

/// What one peer has been shown over its present link.
///
/// It gets each header twice. The second time its history has any batch whose remittance the payer
/// withheld, and a link that is still up has delivered the first copy.
#[derive(Default)]
struct PeerAudit {
    /// The headers below this serial number have been sent once.
    sent_serial: u64,
    /// The serial numbers that are sent again, from `repeat_ms` on.
    repeated_serials: Range<u64>,
    repeat_ms: u64,
}

#[derive(Default)]
pub(crate) struct Auditor {
    audits: BTreeMap<AccountId, PeerAudit>,
    /// The distance from this member to the last recipient, in member order.
    peer_offset: usize,
    next_send_ms: u64,
    /// The next serial number at the time when no peer was due, until one is.
    idle_serial: Option<u64>,
}

impl Auditor {
    /// Starts the unfinished audit of `peer` again, because its previous link may have lost messages.
    pub fn handle_connected(&mut self, peer: AccountId) {
        self.audits.remove(&peer);
    }

    /// Shows only committed headers, because the history has no others.
    pub fn advance(
        &mut self,
        step: &mut Step,
        pacemaker: &Pacemaker,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        let next_serial = committed.state.released_headers().next_serial();
        if self.idle_serial.take_if(|serial| *serial != next_serial).is_some() {
            self.next_send_ms = 0;
        }
        if step.state().released_headers().is_empty()
            || !step.has_quorum_connected()
            || pacemaker.is_rejoining()
            || !step.poll_deadline(self.next_send_ms)
        {
            return Ok(());
        }
        let member_count = step.membership.registry.account_count();
        for _ in 0..member_count {
            self.peer_offset = (self.peer_offset + 1) % member_count;
            let peer = AccountId(((step.member.index() + self.peer_offset) % member_count) as u32);
            if step.peers.is_reachable(peer, step.now_ms())
                && let Ok(Some(headers)) = catch_damage(
                    self.audits.entry(peer).or_default().take_page(step, committed, peer),
                )?
            {
                let is_overloaded = pacemaker.is_overloaded();
                let bytes_per_ms =
                    if is_overloaded { OVERLOADED_BYTES_PER_MS } else { BYTES_PER_MS };
                let delay_ms =
                    PEER_SPACING_MS.max(get_encoded_size(&headers) as u64 / bytes_per_ms);
                (self.next_send_ms, self.idle_serial) = (step.schedule(delay_ms), None);
                step.send(peer, CatchUpMessage::Audit(Arc::new(headers)));
                return Ok(());
            }
        }
        self.next_send_ms = step.schedule(step.tuning.gossip_ms);
        self.idle_serial = Some(next_serial);
        Ok(())
    }
}

impl PeerAudit {
    /// Returns the next headers for `peer`, if any are due. The second copies go first, or a payer
    /// could postpone them for good with new headers.
    fn take_page(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
        peer: AccountId,
    ) -> io::Result<Option<Vec<SignedHeader>>> {
        let (released, limit) =
            (committed.state.released_headers(), get_page_limit(&step.membership));
        let audited_serial = step.state().released_headers().get_audited_serial(peer);
        self.sent_serial = self.sent_serial.max(audited_serial);
        if self.repeated_serials.is_empty() {
            self.repeated_serials = audited_serial..self.sent_serial;
            self.repeat_ms = step.now_ms() + 2 * step.tuning.details_timeout_ms;
        }
        let is_repeat = !self.repeated_serials.is_empty() && self.repeat_ms <= step.now_ms();
        let serials = match is_repeat {
            true => self.repeated_serials.clone(),
            false => self.sent_serial..released.next_serial(),
        };
        if serials.is_empty() {
            return Ok(None);
        }
        let evicted = list_evicted_headers(committed.history, serials.clone(), limit + 1)?;
        let (headers, next_serial) = released.list_page(&evicted, serials, limit);
        if is_repeat {
            self.repeated_serials.start = next_serial;
            step.record_lazily(ChainRecord::FinishPeerAudit { peer, next_serial });
        } else {
            self.sent_serial = next_serial;
        }
        Ok(Some(headers))
    }
}

/// Returns the most headers in one message.
fn get_page_limit(membership: &Membership) -> usize {
    membership.registry.account_count() + MAX_LOCKED_HEADERS
}

/// Checks the number of a peer's `headers`, and that their payers are members.
pub(crate) fn check_page(step: &Step, headers: &[SignedHeader]) -> Result<(), InvalidData> {
    if headers.len() > get_page_limit(&step.membership) {
        return Err(InvalidData::OTHER_ACCOUNT_COUNT);
    }
    check_payer_ids(step, headers.iter().map(|signed| signed.header.payer))
}

/// Verifies a client's `receipt`, audits its header, and passes it to the feed.
pub(crate) fn import_receipt(
    step: &mut Step,
    chain: &mut Chain,
    committed: &mut Committed<'_>,
    receipt: &Receipt,
) -> io::Result<Result<(), RequestError>> {
    if let Err(error) = check_receipt(step, &mut chain.verifier, committed, receipt)? {
        return Ok(Err(error));
    }
    audit_receipt(step, chain, committed, receipt)?;
    keep_receipt(step, committed, receipt)
}

/// Has the header of an imported, verified `receipt` compared here and by every peer, unless the history
/// has its batch.
fn audit_receipt(
    step: &mut Step,
    chain: &mut Chain,
    committed: &mut Committed<'_>,
    receipt: &Receipt,
) -> io::Result<()> {
    let head = Arc::new(receipt.to_head());
    let (signed, payer) = (head.to_signed(), receipt.payer());
    let known = find_certified_header(committed.history, payer, signed.header.first_sequence)?;
    if !head.is_from_ledger()
        && known.is_none_or(|known| *known.header() != signed.header)
        && step.state().released_headers().iter_headers(payer).all(|kept| *kept != signed)
        && compare_head(step, chain, committed, step.member, head)?.is_ok()
    {
        keep_headers(step, vec![signed]);
    }
    Ok(())
}
