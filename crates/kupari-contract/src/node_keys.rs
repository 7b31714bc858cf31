//! The freeze and the replacement of a node key.
//!
//! A freeze seals the chain, so that each generation has one key. It applies to transactions at once, and
//! to endorsements from the next epoch, which a handover then starts.

use kupari_types::crypto::PublicKey;
use kupari_types::ledger::{EvidenceExpiry, Governance, SignedTransaction, WriterRecord};
use kupari_types::{
    AccountId, Digest, KeyChange, KeyProof, MAX_GENERATION, MAX_KEY_VERSION, NodeKeys,
};

use crate::contract::compute_closing_height;
use crate::{Contract, ExecutionError};

impl Contract {
    /// Sets the `owner_key` of `account`, freezes its node key unless that is frozen, and replaces it by `node_keys`.
    pub(crate) fn change_node_key(
        &mut self,
        account: AccountId,
        owner_key: Option<PublicKey>,
        node_keys: Option<&NodeKeys>,
        key_proof: Option<&KeyProof>,
    ) -> Result<(), ExecutionError> {
        // Whoever got the frozen key later would own the account.
        let next_owner_key = owner_key.or(self.state.governance.get_owner(account).key);
        let next_owner_key = next_owner_key.ok_or(ExecutionError::SharedOwnerKey)?;
        if let Some(keys) = node_keys {
            let registry = &self.membership.registry;
            if registry.iter_signing_keys(account).count() > MAX_KEY_VERSION as usize {
                return Err(ExecutionError::TooManyKeys(MAX_KEY_VERSION));
            }
            let record = keys.create_record(registry.get_record(account));
            if keys.signing_key == next_owner_key
                || self.membership.validate_new_keys(&record).is_err()
                || self.find_similar_application(&record).is_some()
                || key_proof
                    .is_some_and(|it| !it.verify_endorsement(&self.membership, account, keys))
            {
                return Err(ExecutionError::InvalidNodeKey);
            }
        }
        owner_key.map_or(Ok(()), |key| self.set_owner_key(account, key))?;
        if self.membership.roster().find_key_version(account).is_some() {
            self.freeze_key(account);
        }
        if let Some(keys) = node_keys {
            let mut changes = self.membership.roster().key_changes().iter();
            let freeze = changes.rfind(|it| it.account == account).expect("the key is frozen");
            let (generation, epoch) = (freeze.generation, self.membership.epoch() + 1);
            let change = KeyChange { account, generation, epoch, keys: Some(keys.clone()) };
            self.update_roster(|roster| roster.change_key(change));
        }
        Ok(())
    }

    /// Ignores the rate limit on seals, which a thief could use up.
    fn freeze_key(&mut self, id: AccountId) {
        self.start_seal_window(id);
        let (height, state) = (self.state.height, &mut self.state);
        let account = &mut state.accounts[id];
        // Closing needs one more generation.
        if account.is_active() && account.generation < MAX_GENERATION - 1 {
            account.start_seal(height);
        } else if account.seal.is_none() {
            account.start_closing(height, compute_closing_height(&self.membership, height));
        }
        // A thief may have stored the highest ballot. The pair recovers from both of its logs instead.
        account.writer_record = WriterRecord::default();
        state.governance.promised_ballots.remove(&id);
        let generation = account.generation.saturating_add(account.seal.is_none().into());
        state.governance.evidence_expiries.push(EvidenceExpiry {
            account: id,
            generation,
            height: None,
        });
        let change =
            KeyChange { account: id, generation, epoch: self.membership.epoch() + 1, keys: None };
        self.update_roster(|roster| roster.change_key(change));
    }

    /// Starts and ends the closing windows in which the headers of frozen keys are still evidence.
    pub(crate) fn expire_evidence(&mut self) {
        let (height, accounts) = (self.state.height, &self.state.accounts);
        let Governance { evidence_expiries, first_evidence_generations, .. } =
            &mut self.state.governance;
        evidence_expiries.retain_mut(|expiry| {
            if accounts[expiry.account].seal.is_none() {
                expiry.height.get_or_insert(compute_closing_height(&self.membership, height));
            }
            let is_due = expiry.height.is_some_and(|expiry_height| expiry_height <= height);
            if is_due {
                first_evidence_generations.insert(expiry.account, expiry.generation);
            }
            !is_due
        });
    }

    /// Checks that the key which signed the transaction `id` has not been frozen since its admission.
    pub(crate) fn check_sender_key(
        &self,
        id: Digest,
        signed: &SignedTransaction,
    ) -> Result<(), ExecutionError> {
        let Some((sender, signature)) = signed.authorization else { return Ok(()) };
        let is_valid = self.membership.roster().find_key_version(sender) == Some(0)
            || self.membership.registry.verifier().verify_signatures(&[(sender, id, signature)]);
        is_valid.then_some(()).ok_or(ExecutionError::FrozenKey)
    }
}
