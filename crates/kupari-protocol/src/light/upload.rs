//! Encrypts the texts of a light account's batch or receipt, so that gateways can carry and store them,
//! and signs the requests and the acknowledgements of archives.

use std::sync::Arc;

use bytes::Bytes;
use kupari_types::crypto::PublicKey;
use kupari_types::{
    AccountId, Batch, Digest, Domain, Head, Membership, PaymentProof, Receipt, RemittanceProof,
    RemittanceSet,
};
use rand::RngExt;

use super::message::{ChainItem, QueryReply, ReplyBody, StoreAck, StoreRequest, Upload};
use super::state::ListedFailure;
use crate::step::Step;
use crate::step::cipher::Cipher;

/// Iterates over the ciphers between each key of this account and each key of `counterparty`, latest first. The
/// ledger has no key, and reads no withdrawal, so those use the account's own cipher.
pub(super) fn iter_pair_ciphers(
    step: &Step,
    counterparty: AccountId,
) -> impl Iterator<Item = Cipher> {
    let keys = Vec::from_iter(step.membership.registry.iter_signing_keys(counterparty));
    let own_cipher = keys.is_empty().then(|| create_own_cipher(step));
    let list_secrets = |key: &PublicKey| step.gate.list_shared_secrets(key).into_iter().rev();
    let create_cipher = |secret: [u8; 32]| {
        Cipher(Digest::compute(Domain::PairSecret, &(step.membership.config.network_id(), secret)))
    };
    keys.into_iter().rev().flat_map(list_secrets).map(create_cipher).chain(own_cipher)
}

pub(super) fn create_pair_cipher(step: &Step, counterparty: AccountId) -> Cipher {
    iter_pair_ciphers(step, counterparty).next().expect("there is a key or the own cipher")
}

/// Returns a random value. It also depends on the time, because every process that is resumed from one memory
/// image draws the same random numbers.
pub(super) fn create_nonce(step: &mut Step) -> Digest {
    let seed: (u128, _, _) = (step.rng.random(), step.now.unix_ms, step.now.monotonic_ms);
    Digest::compute(Domain::KeyDerivation, &("nonce", seed))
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
        let (anchor_index, failures) =
            (step.state().anchor().index, step.state().listed_failures());
        let private = (*batch.digest(), anchor_index, failures.to_vec());
        let private = create_own_cipher(step).encrypt_value(&mut step.rng, &private);
        Self { batch: Arc::new(batch), rows, anchor_index, private }
    }

    /// Returns whether the batch has format 3, follows its anchor, and has a ciphertext for each row.
    pub(super) fn is_well_formed(&self) -> bool {
        let (header, payments) = (self.batch.header(), self.batch.payments());
        !header.is_legacy()
            && !header.is_seal()
            && self.anchor_index < header.index
            && payments.as_legacy().is_none()
            && self.rows.len() == payments.iter().len()
    }

    /// Returns the encrypted receipt of `payee`, given the `head` of a well-formed upload.
    pub(super) fn create_receipt(&self, head: &Head, payee: AccountId) -> Option<(Receipt, Bytes)> {
        let (payments, totals) = (self.batch.payments(), self.rows.iter().map(|row| row.0));
        let row_index = payments.iter().position(|row| row.payee == payee)?;
        let proof = PaymentProof::new(payments, totals, payee)?;
        let receipt = Receipt::from_proofs(head.clone(), payee, proof, None);
        Some((receipt, self.rows[row_index].1.clone()))
    }

    /// Returns the failures that this account has listed with the batch, if it has also set `anchor_index`.
    pub(super) fn decrypt_failures(&self, step: &Step) -> Option<Vec<ListedFailure>> {
        let (digest, anchor_index, failures): (Digest, u64, _) =
            create_own_cipher(step).decrypt_value(&self.private)?;
        ((&digest, anchor_index) == (self.batch.digest(), self.anchor_index)).then_some(failures)
    }
}

impl StoreRequest {
    pub(super) fn new(step: &mut Step, items: Vec<ChainItem>) -> Arc<Self> {
        let (payer, nonce) = (step.member, create_nonce(step));
        let signature = step.gate.sign_store_request(&step.membership, &(payer, nonce, &items));
        Arc::new(Self { payer, nonce, items, signature })
    }

    /// Returns whether a light account has signed the request, and all items are well-formed batches of its own.
    /// Their certificates are left to readers.
    pub(super) fn verify(&self, membership: &Membership) -> bool {
        let Self { payer, nonce, items, signature } = self;
        let contents = (membership.config.network_id(), (payer, nonce, items));
        let message = Digest::compute(Domain::ArchiveRequest, &contents);
        let is_valid = |ChainItem { upload, head }: &ChainItem| {
            upload.batch.header().payer == *payer
                && upload.is_well_formed()
                && head.as_ref().is_none_or(|head| head.header() == upload.batch.header())
        };
        payer.is_light()
            && items.iter().all(is_valid)
            && membership.registry.verifier().verify_signatures(&[(*payer, message, *signature)])
    }
}

impl QueryReply {
    /// Returns what the source signs, if this is the acknowledgement of a [`StoreRequest`].
    pub fn find_signed_message(&self, membership: &Membership) -> Option<Digest> {
        let ReplyBody::Stored(ack) = &self.body else { return None };
        Some(ack.compute_message(membership, self.requester))
    }
}

impl StoreAck {
    fn compute_message(&self, membership: &Membership, payer: AccountId) -> Digest {
        let contents = (payer, self.nonce, &self.ranges);
        Digest::compute(Domain::ArchiveAck, &(membership.config.network_id(), contents))
    }

    pub(super) fn sign(&mut self, step: &Step, payer: AccountId) {
        let contents = (payer, self.nonce, &self.ranges);
        self.signature = Some(step.gate.sign_store_ack(&step.membership, &contents));
    }

    /// Returns whether the member `source` has signed this for the light node of `step`.
    pub(super) fn verify(&self, step: &Step, source: AccountId) -> bool {
        let membership = &step.membership;
        let message = self.compute_message(membership, step.member);
        self.signature.is_some_and(|signature| {
            membership.registry.verifier().verify_signatures(&[(source, message, signature)])
        })
    }
}
