//! Attacks on the window, on abstention and on seals.

use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::message::ChainMessage;
use kupari_types::ledger::Transaction;
use kupari_types::{AccountId, Batch, Digest, Header, PaymentList};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::client::AMOUNT_UNIT;
use crate::simulation::Simulation;

/// An endorser holds this many bundles of one aggregator.
const MAX_WINDOW_LENGTH: usize = 3;

impl Simulation {
    /// Proposes a chain of `payer` to some members, and with `has_fork` another to others.
    pub(super) fn propose_window(&mut self, payer: AccountId, has_fork: bool) -> &'static str {
        let mut window = Vec::new();
        for _ in 0..=usize::from(has_fork) {
            window.truncate(self.rng.random_range(0..MAX_WINDOW_LENGTH));
            while window.len() < MAX_WINDOW_LENGTH {
                window.push(self.create_random_child(payer, &window));
            }
            for batches in window.chunks(self.rng.random_range(1..=MAX_WINDOW_LENGTH)) {
                self.propose_to_random_members(payer, batches.to_vec(), 0.85);
            }
        }
        "attack: window"
    }

    /// Returns a valid batch of any kind above `ancestors`. It names an old, new or future block.
    fn create_random_child(&mut self, payer: AccountId, ancestors: &[Arc<Batch>]) -> Arc<Batch> {
        let cut = self.checker.chains.cut().clone();
        let tip = cut.get_tip(payer).append_checked(ancestors.iter().map(Arc::as_ref));
        let (mut header, mut payments) = (tip.create_empty_header(), PaymentList::default());
        if header.session.is_none() || self.rng.random_bool(0.25) {
            header = tip.create_skip_header(self.rng.random_range(0..8), self.rng.random());
        } else if self.rng.random_bool(0.8) {
            let payee = Some(self.choose_member()).filter(|&payee| payee != payer);
            payments = PaymentList::new([(
                payee.unwrap_or(self.membership.config.ledger_payee()),
                AMOUNT_UNIT,
            )]);
            header = tip.create_payment_header(&payments, Digest::default()).expect("valid totals");
        }
        let height = self.ledger.view().height;
        let named_height = *[0, 0, height, height + 1].choose(&mut self.rng).expect("four options");
        self.sign_batch(
            Header { block_height: header.block_height.max(named_height), ..header },
            payments,
        )
    }

    /// Ends seals with as few honest reports as possible, and with any header that was ever signed.
    pub(super) fn abuse_seals(&mut self, member: AccountId, requests_seal: bool) -> &'static str {
        let view = self.ledger.view().clone();
        if requests_seal {
            let generation = view.get_account(member).generation;
            self.submit_as_member(member, Transaction::RequestSeal { generation });
        }
        let recipients = [self.choose_member()];
        let request =
            PeerMessage::Chain(ChainMessage::NameBlock { height: view.height.saturating_sub(1) });
        self.send_as_member(member, &recipients, request);
        let sealed: Vec<_> = self
            .membership
            .registry
            .accounts()
            .filter(|&payer| view.get_account(payer).seal.is_some())
            .collect();
        let Some(&payer) = sealed.choose(&mut self.rng) else { return "attack: block request" };
        let account = view.get_account(payer);
        let seen = self.adversary.observations.batches.iter();
        let is_next = |batch: &&Arc<Batch>| {
            (batch.header().payer, batch.header().index) == (payer, account.accepted_index + 1)
        };
        if let Some(&batch) = seen.filter(is_next).collect::<Vec<_>>().choose(&mut self.rng) {
            self.submit_locks(member, vec![batch.clone()]);
        }
        for reporter in self.checker.byzantine.clone().iter() {
            self.submit_as_member(
                reporter,
                Transaction::ReportSeals(vec![(payer, account.generation)]),
            );
        }
        "attack: early report"
    }
}
