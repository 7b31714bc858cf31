//! Shows members the certificates, and the ledger the fraud proofs, that only this light node may have.
//!
//! A dishonest payer and gateway can give a payee a receipt whose certificate no honest member has seen. Its endorsers
//! still hold the batch, and apply it when they get the certificate. So the node keeps each payer's latest one until
//! the ledger has accepted that total, and shows it whenever a gateway's status has less.

use kupari_types::AccountId;
use kupari_types::ledger::{LightView, Transaction};
use rand::seq::IteratorRandom;

use super::message::LightMessage;
use super::uplink::Uplink;
use crate::Effect;
use crate::step::Step;

const MAX_CERTIFICATES_PER_STATUS: usize = 2;
/// The ledger normally accepts a payment within one settlement interval.
const OVERDUE_INTERVAL_COUNT: u64 = 2;
const MIN_OVERDUE_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct CertificateWatcher {
    /// The proven totals that the ledger has to accept by `deadline_ms`.
    expected_totals: Vec<(AccountId, u64)>,
    deadline_ms: u64,
    /// The number of fraud proofs, and the views since that changed.
    proof_count: usize,
    proof_view_count: u64,
}

impl CertificateWatcher {
    /// Takes a gateway's `totals`, which are in payer order.
    pub fn handle_status(&self, step: &mut Step, uplink: &Uplink, totals: &[(AccountId, u64)]) {
        let get_total =
            |payer| totals.binary_search_by_key(&payer, |it| it.0).map(|it| totals[it].1);
        let certificates = step.state().unaccepted_certificates().iter();
        let unknown = certificates.filter(|&(&payer, it)| get_total(payer).unwrap_or(0) < it.0);
        let unknown = Vec::from_iter(unknown.map(|(_, (_, certified))| certified.clone()));
        for certified in unknown.into_iter().sample(&mut step.rng, MAX_CERTIFICATES_PER_STATUS) {
            uplink.send_message(step, LightMessage::ShowCertificate(certified));
        }
    }

    pub fn handle_view(&mut self, step: &mut Step, uplink: &mut Uplink, view: &LightView) {
        self.submit_fraud_proofs(step);
        if step.now_ms() < self.deadline_ms {
            return;
        }
        let is_overdue = |&(payer, total): &(AccountId, u64)| {
            let index = view.incoming.binary_search_by_key(&payer, |it| it.0);
            index.map_or(0, |index| view.incoming[index].1) < total
        };
        // This gateway may have claimed totals that no other member has.
        if self.expected_totals.iter().any(is_overdue) {
            uplink.change_gateway(step);
        }
        let certificates = step.state().unaccepted_certificates().iter();
        self.expected_totals = certificates.map(|(&payer, &(total, _))| (payer, total)).collect();
        let interval_ms = step.membership.config.genesis().parameters.settlement_interval_ms;
        let delay_ms = interval_ms.saturating_mul(OVERDUE_INTERVAL_COUNT).max(MIN_OVERDUE_MS);
        self.deadline_ms = step.now_ms().saturating_add(delay_ms);
    }

    /// A view does not show whether another account is slashed, so each proof is repeated with a doubling delay.
    fn submit_fraud_proofs(&mut self, step: &mut Step) {
        let proof_count = step.state().iter_evidence().count();
        let is_unchanged = std::mem::replace(&mut self.proof_count, proof_count) == proof_count;
        self.proof_view_count = if is_unchanged { self.proof_view_count + 1 } else { 1 };
        if self.proof_view_count.is_power_of_two() {
            let proofs = Vec::from_iter(step.state().iter_evidence().cloned());
            let transactions = proofs.into_iter().map(Transaction::SubmitFraudProof);
            step.effects.extend(transactions.map(Effect::SubmitTransaction));
        }
    }
}
