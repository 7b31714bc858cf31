//! Encrypts the texts of a light account's batch or receipt, so that gateways can carry and store them.

use std::sync::Arc;

use bytes::Bytes;
use kupari_types::{
    AccountId, Batch, Digest, Domain, Head, Membership, PaymentProof, Receipt, RemittanceProof,
    RemittanceSet,
};

use super::message::Upload;
use super::state::ListedFailure;
use crate::step::Step;
use crate::step::cipher::Cipher;

/// Iterates over the ciphers of the texts between this account and each key of `counterparty`, latest first. The
/// ledger has no key, and reads no withdrawal, so those use the account's own cipher.
fn iter_pair_ciphers(step: &Step, counterparty: AccountId) -> impl Iterator<Item = Cipher> {
    let keys = Vec::from_iter(step.membership.registry.iter_signing_keys(counterparty));
    let own_cipher = keys.is_empty().then(|| create_own_cipher(step));
    let create_cipher = |key| {
        let secret = (step.membership.config.network_id(), step.gate.compute_shared_secret(key));
        Cipher(Digest::compute(Domain::PairSecret, &secret))
    };
    keys.into_iter().rev().map(create_cipher).chain(own_cipher)
}

fn create_pair_cipher(step: &Step, counterparty: AccountId) -> Cipher {
    iter_pair_ciphers(step, counterparty).next().expect("there is a key or the own cipher")
}

fn create_own_cipher(step: &Step) -> Cipher {
    Cipher(Digest::compute(Domain::PairSecret, &step.working.failure_key.0))
}

/// Separates the `receipts` of this account's payments to `payee` from their encrypted remittances.
pub(super) fn encrypt_receipts(
    step: &mut Step,
    payee: AccountId,
    receipts: Vec<Receipt>,
) -> Vec<(Receipt, Bytes)> {
    let cipher = (!receipts.is_empty()).then(|| create_pair_cipher(step, payee));
    let encrypt_receipt = |mut receipt: Receipt| {
        let parts = cipher.as_ref().zip(receipt.remittances.take());
        let ciphertext = parts.map(|(cipher, proof)| cipher.encrypt_value(&mut step.rng, &proof));
        (receipt, ciphertext.unwrap_or_default())
    };
    receipts.into_iter().map(encrypt_receipt).collect()
}

/// Reverses [`encrypt_receipts`]. A receipt whose ciphertext is invalid has no remittances. Nothing is verified.
pub(super) fn decrypt_receipts(
    step: &Step,
    counterparty: AccountId,
    receipts: Vec<(Receipt, Bytes)>,
) -> Vec<Receipt> {
    let ciphers =
        Vec::from_iter(iter_pair_ciphers(step, counterparty).take_while(|_| !receipts.is_empty()));
    let decrypt_receipt = |(receipt, ciphertext): (Receipt, Bytes)| Receipt {
        remittances: ciphers.iter().find_map(|it| it.decrypt_value::<RemittanceProof>(&ciphertext)),
        ..receipt
    };
    receipts.into_iter().map(decrypt_receipt).collect()
}

impl Upload {
    /// `batch` is the pending one, and `remittances` are its texts.
    pub(super) fn new(step: &mut Step, batch: Batch, remittances: RemittanceSet) -> Self {
        let mut rows = Vec::new();
        for (row, (payee, proof)) in batch.payments().iter().zip(remittances.into_proofs()) {
            let total = step.state().cut().get_totals(step.member).get(payee) + row.amount;
            rows.push((
                total,
                create_pair_cipher(step, payee).encrypt_value(&mut step.rng, &proof),
            ));
        }
        let failures = (*batch.digest(), step.state().listed_failures().to_vec());
        let failures = create_own_cipher(step).encrypt_value(&mut step.rng, &failures);
        let contents = (batch.signed(), batch.payments(), &rows, &failures);
        let signature = step.gate.sign_upload(&step.membership, &contents);
        Self { batch: Arc::new(batch), rows, failures, signature }
    }

    /// Returns whether a light account has signed the upload, and it has a ciphertext for each row.
    pub(super) fn verify(&self, membership: &Membership) -> bool {
        let Self { batch, rows, failures, signature } = self;
        let contents = (batch.signed(), batch.payments(), rows, failures);
        let message =
            Digest::compute(Domain::UploadSignature, &(membership.config.network_id(), &contents));
        let payer = batch.header().payer;
        payer.is_light()
            && !batch.header().is_legacy()
            && batch.payments().as_legacy().is_none()
            && rows.len() == batch.payments().iter().len()
            && membership.registry.verifier().verify_signatures(&[(payer, message, *signature)])
    }

    /// Returns the encrypted receipt of `payee`, given the `head` of a verified upload.
    pub(super) fn create_receipt(&self, head: &Head, payee: AccountId) -> Option<(Receipt, Bytes)> {
        let (payments, totals) = (self.batch.payments(), self.rows.iter().map(|row| row.0));
        let row_index = payments.iter().position(|row| row.payee == payee)?;
        let proof = PaymentProof::new(payments, totals, payee)?;
        let receipt = Receipt::from_proofs(head.clone(), payee, proof, None);
        Some((receipt, self.rows[row_index].1.clone()))
    }

    /// Returns the failures that this account has listed with the batch.
    pub(super) fn decrypt_failures(&self, step: &Step) -> Option<Vec<ListedFailure>> {
        let (digest, failures): (Digest, _) =
            create_own_cipher(step).decrypt_value(&self.failures)?;
        (digest == *self.batch.digest()).then_some(failures)
    }
}
