//! Returns a light payee's receipts to a member that has lost them with its disks.
//!
//! The member does not know the payee's gateway, so it asks all members, and the one with the connection forwards
//! the query. The answer is encrypted for the pair, and repeats the query's nonce. So a gateway can drop it, but can
//! neither forge nor replay the claim that the payee has no further receipt.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, CertificateVerifier, Digest, RateLimit};

use super::message::{LightMessage, MAX_PAGE_LENGTH, MAX_UPLOAD_BYTES, ReturnQuery};
use super::uplink::Uplink;
use super::upload::{create_nonce, create_pair_cipher, iter_pair_ciphers};
use crate::feed::backfill::Backfill;
use crate::history::catch_damage;
use crate::history::query::read_receipts;
use crate::message::Direction::{Incoming, Outgoing};
use crate::message::{ReceiptPage, ReceiptQuery};
use crate::payments::batch_builder::BatchBuilder;
use crate::state::Committed;
use crate::step::Step;

/// The least time between two broadcasts of a member's queries.
const BROADCAST_INTERVAL_MS: u64 = 100;
/// The pages that a light node reads for all payers together.
const ANSWER_LIMIT: RateLimit = RateLimit::new(20, 4);
/// Leaves room for the other fields of the message, and for the encryption.
const MAX_PAGE_BYTES: usize = MAX_UPLOAD_BYTES - (4 << 10);

/// The member's side.
#[derive(Default)]
pub(crate) struct ReturnFetcher {
    nonce: Option<Digest>,
    next_broadcast_ms: u64,
    /// By payee, an authentic page whose receipts are not verified yet.
    pages: BTreeMap<AccountId, ReceiptPage>,
}

impl ReturnFetcher {
    /// Keeps the page in `ciphertext`, if `payee` has created it for the outstanding query.
    pub fn handle_ciphertext(
        &mut self,
        step: &Step,
        backfill: &Backfill,
        payee: AccountId,
        ciphertext: &Bytes,
    ) {
        if let Some(query) = backfill.get_outgoing_query(payee)
            && let Some::<(Digest, ReceiptPage)>((nonce, page)) =
                iter_pair_ciphers(step, payee).find_map(|it| it.decrypt_value(ciphertext))
            && (Some(nonce), page.query) == (self.nonce, query)
        {
            self.pages.insert(payee, page);
        }
    }

    /// Applies at most one page, because its verification runs in the step.
    pub fn advance(
        &mut self,
        step: &mut Step,
        verifier: &mut CertificateVerifier,
        backfill: &mut Backfill,
        batch_builder: &mut BatchBuilder,
    ) {
        if let Some((payee, page)) = self.pages.pop_first() {
            backfill.apply_light_page(step, verifier, batch_builder, payee, page);
            step.wake_at(0);
        }
        let unsent = &mut backfill.unsent_light_queries;
        if !unsent.is_empty() && step.poll_deadline(self.next_broadcast_ms) {
            self.next_broadcast_ms = step.schedule(BROADCAST_INTERVAL_MS);
            let nonce = *self.nonce.get_or_insert_with(|| create_nonce(step));
            let payees = std::iter::from_fn(|| unsent.pop_first()).take(MAX_PAGE_LENGTH).collect();
            let query = ReturnQuery { payer: step.member, nonce, payees };
            step.broadcast(LightMessage::ReturnQuery(query));
        }
    }
}

/// The light node's side.
pub(super) struct ReturnServer {
    /// By payer, the nonce and the `from_sequence` of its latest query.
    queries: BTreeMap<AccountId, (Digest, u64)>,
    /// Payers take turns.
    last_payer: AccountId,
    limit: RateLimit,
}

impl Default for ReturnServer {
    fn default() -> Self {
        Self { queries: BTreeMap::new(), last_payer: AccountId(0), limit: ANSWER_LIMIT }
    }
}

impl ReturnServer {
    pub fn handle_query(&mut self, step: &Step, query: ReturnQuery) {
        if step.membership.registry.contains(query.payer)
            && let Some(&(_, from_sequence)) = query.payees.first()
        {
            self.queries.insert(query.payer, (query.nonce, from_sequence));
        }
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        uplink: &Uplink,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        while !self.queries.is_empty() && step.poll_deadline(self.limit.get_ready_ms()) {
            self.limit.charge_units(step.now_ms(), 1);
            let mut payers = self.queries.keys().copied();
            let next_payer = payers.clone().find(|&it| it > self.last_payer).or(payers.next());
            let payer = next_payer.expect("there is a query");
            let (nonce, from_sequence) = self.queries.remove(&payer).expect("it is a key");
            self.last_payer = payer;
            // The payer would take the end of the committed history for the end of all receipts.
            let totals = [step.state(), committed.state].map(|it| it.get_coverage(Incoming, payer));
            if totals[0].total == totals[1].total
                && let Ok(page) = catch_damage(read_page(committed, payer, from_sequence))?
            {
                let ciphertext =
                    create_pair_cipher(step, payer).encrypt_value(&mut step.rng, &(nonce, page));
                let payee = step.member;
                uplink.send_message(step, LightMessage::Return { payer, payee, ciphertext });
            }
        }
        Ok(())
    }
}

/// Only `payer` is a source of these receipts, so the last page claims that none will ever follow.
fn read_page(
    committed: &mut Committed<'_>,
    payer: AccountId,
    from_sequence: u64,
) -> io::Result<ReceiptPage> {
    let pair = committed.state.get_pair(Incoming, payer);
    let (mut receipts, mut next_sequence) = read_receipts(committed.history, pair, from_sequence)?;
    let mut byte_count = 0;
    let excess_index = receipts.iter().position(|receipt| {
        byte_count += get_encoded_size(receipt);
        byte_count > MAX_PAGE_BYTES
    });
    if let Some(index) = excess_index {
        next_sequence = Some(receipts[index].get_sequences().start);
        receipts.truncate(index);
    }
    Ok(ReceiptPage {
        query: ReceiptQuery { direction: Outgoing, from_sequence },
        receipts,
        next_sequence: next_sequence.unwrap_or(u64::MAX),
        gap: committed.state.get_gap(Incoming, payer),
    })
}
