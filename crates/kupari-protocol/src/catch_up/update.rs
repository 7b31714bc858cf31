//! Verifies a peer's answer to a `CutRequest` over several steps, and then applies it.
//!
//! Every head can have a certificate of its own, so even an honest answer can take seconds to verify.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::vec;

use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::{LedgerUpdate, SignedView};
use kupari_types::{AccountId, CutEntry, Head, PaymentList};

use crate::catch_up::cut_sync::MAX_PAGE_BYTES;
use crate::catch_up::message::cut::MAX_UPDATE_BATCHES;
use crate::catch_up::recovery::unfunded::note_unfunded_heads;
use crate::chain::Chain;
use crate::chain::apply::{CutChange, apply_with_view, is_unknown};
use crate::chain::fetch_queue::FetchReason;
use crate::chain::verified::{Verified, verify_entry, verify_header};
use crate::message::CutUpdate;
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_payer_ids, check_payer_order};
use crate::step::peers::{BATCH_COST_US, PAIRING_COST_US};

const PAIRINGS_PER_STEP: u64 = 8;
/// Each head has its payer's signature, also if it shares its certificate.
const HEADS_PER_STEP: usize = 512;

pub(crate) struct PendingUpdate {
    unverified_entries: vec::IntoIter<CutEntry>,
    unverified_batches: vec::IntoIter<(Arc<Head>, PaymentList)>,
    entries: Vec<Verified<CutEntry>>,
    batches: Vec<(Verified<Arc<Head>>, PaymentList)>,
    /// The sender's verified view, without entries.
    ledger_update: Option<LedgerUpdate>,
    /// Whether the sender may have further payers.
    is_partial: bool,
    pairing_count: u64,
    pub byte_count: usize,
}

impl PendingUpdate {
    /// Checks the structure of `update`, which names each header at most once.
    pub fn new(step: &Step, update: CutUpdate) -> Result<Self, InvalidData> {
        check_payer_order(step, update.entries.iter().map(CutEntry::payer))?;
        let positions =
            update.batches.iter().map(|(head, _)| (head.header().payer, head.header().index));
        if positions.len() > MAX_UPDATE_BATCHES
            || !positions.clone().is_sorted_by(|left, right| left < right)
        {
            return Err(InvalidData(
                "update with too many batches, or not in order of payer and index",
            ));
        }
        check_payer_ids(step, positions.map(|(payer, _)| payer))?;
        let byte_count = get_encoded_size(&update);
        let ledger_update = update.view.as_ref().and_then(|signed| {
            let signed = signed.expand(Some(step.state().ledger()))?;
            let signature = signed.signature();
            let view = signed.verify(&step.membership)?;
            Some(LedgerUpdate::from_view(view.into(), signature))
        });
        // Changes do not fit if the member has observed a later block since, or one of another chain.
        if ledger_update.is_none() && matches!(update.view, Some(SignedView::Whole(_))) {
            return Err(InvalidData("invalid ledger view"));
        }
        Ok(Self {
            byte_count,
            ledger_update,
            is_partial: get_encoded_size(&(&update.entries, &update.batches)) > MAX_PAGE_BYTES,
            unverified_entries: update.entries.into_iter(),
            unverified_batches: update.batches.into_iter(),
            entries: Vec::new(),
            batches: Vec::new(),
            pairing_count: 0,
        })
    }

    /// Does one step's work on the update from `peer`. Returns the update unless it is finished.
    pub fn advance(
        self,
        step: &mut Step,
        chain: &mut Chain,
        peer: AccountId,
    ) -> Result<ControlFlow<CutChange, Self>, InvalidData> {
        let (earlier_count, first_count) = (self.pairing_count, chain.verifier.pairing_count());
        let unverified_count = self.unverified_entries.len() + self.unverified_batches.len();
        let head_count = (self.entries.len() + self.batches.len() + unverified_count) as u64;
        // The sender may not be banned. Its view may explain the error, and otherwise it pays for the attempt.
        self.verify_and_apply(step, chain, peer).inspect_err(|_| {
            let pairing_count = earlier_count + chain.verifier.pairing_count() - first_count;
            let cost_us = pairing_count * PAIRING_COST_US + head_count * BATCH_COST_US;
            step.peers.verification_us.charge_units(step.now.monotonic_ms, peer, cost_us);
            chain.fetch_queue.request_view(step.now_ms());
        })
    }

    fn verify_and_apply(
        mut self,
        step: &mut Step,
        chain: &mut Chain,
        peer: AccountId,
    ) -> Result<ControlFlow<CutChange, Self>, InvalidData> {
        // The restore may discard any later block of the lost chain than those that the nodes have presented.
        let restore_epoch = step.state().ledger().lineage.get_restore_epoch();
        self.ledger_update.take_if(|update| {
            chain.is_restore_pending && update.view.lineage.get_restore_epoch() <= restore_epoch
        });
        if let Some(update) = &self.ledger_update {
            let roster = &update.view.governance.roster;
            chain.verifier.update_membership(&step.membership.with_roster(roster));
        }
        let (first_count, mut has_more) = (chain.verifier.pairing_count(), true);
        for _ in 0..HEADS_PER_STEP {
            if !has_more || chain.verifier.pairing_count() >= first_count + PAIRINGS_PER_STEP {
                break;
            }
            has_more = self.verify_next_head(step, chain)?;
        }
        self.pairing_count += chain.verifier.pairing_count() - first_count;
        if has_more {
            return Ok(Continue(self));
        }
        let entry_heads = self.entries.iter().map(|entry| entry.head.clone());
        let heads: Vec<_> =
            entry_heads.chain(self.batches.iter().map(|(head, _)| Arc::clone(head))).collect();
        let sender_height = self.ledger_update.as_ref().map_or(0, |update| update.view.height);
        let (cut_version, has_new_entry) =
            (step.cut_version(), self.entries.iter().any(|it| chain.pages.is_new(it)));
        let entries = chain.pages.add_page(step.state().cut(), self.entries, self.is_partial);
        let change = apply_with_view(step, chain, entries, self.batches, self.ledger_update)?;
        if self.is_partial && (has_new_entry || step.cut_version() != cut_version) {
            chain.fetch_queue.push(peer, FetchReason::Unknown);
            return Ok(Break(change));
        }
        if sender_height <= step.state().ledger().height {
            note_unfunded_heads(step, chain, peer, &heads);
        }
        let unused_count = heads.iter().filter(|head| is_unknown(step, head)).count() as u64;
        if unused_count > 0 {
            chain.fetch_queue.request_view(step.now.monotonic_ms);
        }
        let cost_us =
            unused_count.min(self.pairing_count) * PAIRING_COST_US + unused_count * BATCH_COST_US;
        step.peers.verification_us.charge_units(step.now.monotonic_ms, peer, cost_us);
        Ok(Break(change))
    }

    /// Verifies the next head if the cut lacks it. Returns whether there was one.
    fn verify_next_head(
        &mut self,
        step: &mut Step,
        chain: &mut Chain,
    ) -> Result<bool, InvalidData> {
        let sender_epoch =
            self.ledger_update.as_ref().map_or(0, |it| it.view.governance.roster.epoch());
        let mut is_verifiable = |head: &Head| {
            let are_keys_known = head.certified.certificate.epoch
                <= step.membership.epoch().max(sender_epoch)
                && step.membership.registry.is_payer(head.header().payer);
            if !are_keys_known {
                chain.fetch_queue.request_view(step.now_ms());
            }
            are_keys_known && is_unknown(step, head)
        };
        if let Some(entry) = self.unverified_entries.find(|entry| is_verifiable(&entry.head)) {
            self.entries.push(verify_entry(step, &mut chain.verifier, entry)?);
        } else if let Some((head, payments)) =
            self.unverified_batches.find(|(head, _)| is_verifiable(head))
        {
            self.batches.push((verify_header(&mut chain.verifier, head)?, payments));
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::Cut;
    use kupari_types::ledger::{LedgerSigned, LedgerView};
    use kupari_types::testing::TestNetwork;

    use super::*;

    const PEER: AccountId = AccountId(1);

    /// Returns a skip and 19 payments of one minor unit by [`PEER`], each with its own certificate.
    fn create_update(network: &TestNetwork) -> CutUpdate {
        let mut cut = Cut::new(&network.membership);
        let create_batch = |index: usize| {
            let batch = network.pay(&mut cut, PEER, &[(AccountId(2), 1)][..index.min(1)]);
            (cut.get_head(PEER).unwrap().clone(), batch.payments().clone())
        };
        CutUpdate { batches: (0..20).map(create_batch).collect(), ..CutUpdate::default() }
    }

    #[test]
    fn update_is_verified_in_steps_and_its_sender_pays_only_for_unusable_heads() {
        for (deposit, expected_index) in [(19, 20), (0, 0)] {
            let network = TestNetwork::new(300, deposit);
            let mut step = Step::from_test_network(&network);
            let chain = &mut Chain::from_test_step(&step);
            let mut pending = PendingUpdate::new(&step, create_update(&network)).ok();
            let mut pairing_counts = Vec::new();
            while let Some(update) = pending {
                pending = update.advance(&mut step, chain, PEER).unwrap().continue_value();
                pairing_counts.push(chain.verifier.pairing_count());
            }
            assert_eq!(pairing_counts, [8, 16, 20]);
            assert_eq!(step.state().cut().get_index(PEER), expected_index);
            assert_eq!(step.peers.verification_us.is_in_debt(0, PEER), expected_index == 0);
        }
    }

    #[test]
    fn view_is_observed_only_with_the_ledgers_signature_and_its_accepted_cut() {
        let network = TestNetwork::new(4, 0);
        for (signer, accepted_index, expected) in [
            (&network.ledger_keys, 20, Some((20, 1))),
            (&network.ledger_keys, 21, Some((0, 0))),
            (&network.keys[PEER.index()], 20, None),
        ] {
            let mut step = Step::from_test_network(&network);
            let chain = &mut Chain::from_test_step(&step);
            let mut view =
                LedgerView { height: 1, ..LedgerView::from_genesis(&network.membership) };
            let account = &mut view.accounts[PEER.index()];
            (account.deposited, account.accepted_index) = (19, accepted_index);
            let view = Some(SignedView::Whole(
                LedgerSigned::sign(&network.membership, signer.as_ref(), view).into(),
            ));
            let update = CutUpdate { view, ..create_update(&network) };
            let outcome = PendingUpdate::new(&step, update).ok().map(|mut update| {
                while let Continue(rest) = update.advance(&mut step, chain, PEER).unwrap() {
                    update = rest;
                }
                (step.state().cut().get_index(PEER), step.state().ledger().height)
            });
            assert_eq!(outcome, expected, "accepted_index {accepted_index}");
        }
    }

    /// An aggregator can derive thousands of valid certificates for one header from its shares.
    #[test]
    fn update_that_repeats_a_header_or_has_too_many_is_invalid() {
        let network = TestNetwork::new(300, 0);
        let step = Step::from_test_network(&network);
        let head = network.certify(&network.create_batch(step.state().cut(), PEER, &[]), &[PEER]);
        let is_valid = |indexes: Vec<u64>| {
            let create_batch = |index| {
                let mut head = Head::clone(&head);
                head.certified.header.index = index;
                (Arc::new(head), PaymentList::default())
            };
            let batches = indexes.into_iter().map(create_batch).collect();
            PendingUpdate::new(&step, CutUpdate { batches, ..CutUpdate::default() }).is_ok()
        };
        let max_index = MAX_UPDATE_BATCHES as u64;
        assert!(is_valid((1..=max_index).collect()));
        assert!(!is_valid((0..=max_index).collect()) && !is_valid(vec![1, 1]));
    }
}
