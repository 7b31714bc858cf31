//! Admission of transactions, and the selection of each block's share.
//!
//! Nothing here is durable. Every transaction is idempotent, and its sender repeats it until a
//! view shows its effect.

mod checkpoint_lane;
mod light_lane;
mod owner_lane;
mod proof_lane;
mod seal_lane;
mod upload_lane;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use kupari_types::ledger::api::{Outcome, TransactionStatus};
use kupari_types::ledger::{FraudProofError, LedgerView, OwnerAction, Transaction};
use kupari_types::{AccountId, Digest, Membership};

use self::checkpoint_lane::{CheckpointLane, LaneBudget};
use self::light_lane::LightLane;
use self::owner_lane::OwnerLane;
use self::proof_lane::ProofLane;
use self::seal_lane::SealLane;
use self::upload_lane::UploadLane;
use crate::limits::{ACCOUNT_TRANSACTIONS_PER_MEMBER, CREDITS_PER_BLOCK};
use crate::{AdmissionError, AuthenticatedTransaction, ExecutedBlock, MAX_BLOCK_BYTES};

/// The number of blocks for which a `reference_height` is valid. An outcome is kept for as long
/// after its block, so an executed transaction is either recognized or too old.
const REFERENCE_LIFETIME_BLOCKS: u64 = 32;

/// Bounds the bytes of a signed block besides its transactions.
const BLOCK_OVERHEAD_BYTES: usize = 256;

/// The transactions that wait for a block, and the outcomes of recent ones.
///
/// For each block, call [`Mempool::select_transactions`] and then [`Mempool::finish_block`].
/// [`Mempool::admit_transaction`] may be called at any time.
pub struct Mempool {
    /// As of `view`.
    membership: Arc<Membership>,
    view: Arc<LedgerView>,
    /// The height at startup. A transaction that refers to it or a later block was in no block
    /// before the restart, so the outcomes need not be durable to stop replays.
    start_height: u64,
    outcomes: HashMap<Digest, Outcome>,
    proofs: ProofLane,
    owners: OwnerLane,
    /// In order of arrival.
    credits: Vec<AuthenticatedTransaction>,
    /// Per member, in order of arrival.
    account_transactions: Vec<Vec<AuthenticatedTransaction>>,
    checkpoints: CheckpointLane,
    seals: SealLane,
    uploads: UploadLane,
    light: LightLane,
}

impl Mempool {
    /// Returns an empty mempool for the block after `view`.
    pub fn new(membership: Arc<Membership>, view: Arc<LedgerView>) -> Self {
        let membership = membership.with_view(&view);
        Self {
            start_height: view.height,
            view,
            outcomes: HashMap::new(),
            credits: Vec::new(),
            account_transactions: vec![Vec::new(); membership.registry.account_count()],
            checkpoints: CheckpointLane::new(&membership),
            seals: SealLane::new(&membership),
            proofs: ProofLane::new(membership.clone()),
            owners: OwnerLane::default(),
            uploads: UploadLane::default(),
            light: LightLane::default(),
            membership,
        }
    }

    /// Returns the membership after the latest block.
    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// Queues `transaction`. A repeat returns the known outcome and uses no quota. For a fraud
    /// proof that adds nothing to a queued one, the result has the queued one's id.
    pub fn admit_transaction(
        &mut self,
        transaction: AuthenticatedTransaction,
    ) -> Result<TransactionStatus, AdmissionError> {
        self.admit_upload(transaction, self.view.height)
    }

    /// Like [`Mempool::admit_transaction`], but `reference_height` need only have been recent at `upload_height`, when
    /// the sender began to upload `transaction`. So no link is too slow for it.
    pub fn admit_upload(
        &mut self,
        transaction: AuthenticatedTransaction,
        upload_height: u64,
    ) -> Result<TransactionStatus, AdmissionError> {
        let id = transaction.id;
        if let Some(status) = self.get_status(&id) {
            return Ok(status);
        }
        let (found, max) = (transaction.signed.reference_height, self.view.height);
        let min =
            max.min(upload_height).saturating_sub(REFERENCE_LIFETIME_BLOCKS).max(self.start_height);
        if !(min..=max).contains(&found) {
            return Err(AdmissionError::StaleReference { found, min, max });
        }
        let active_version = self.view.governance.upgrade.active_version;
        if !transaction.signed.transaction.is_allowed_in(active_version) {
            return Err(AdmissionError::WrongForm(active_version));
        }
        match (&transaction.signed.transaction, transaction.signed.sender()) {
            (Transaction::SubmitFraudProof(proof), sender) => {
                if proof.has_taken_effect(&self.view) {
                    return Ok(TransactionStatus {
                        id,
                        outcome: Outcome::Redundant { height: max },
                    });
                }
                if proof.is_expired(&self.view.governance) {
                    return Err(FraudProofError::Expired.into());
                }
                if let Some(id) = self.proofs.find_equivalent(proof, &self.view) {
                    return Ok(TransactionStatus { id, outcome: Outcome::Queued });
                }
                self.proofs.register_proof(id, proof, sender)?;
                self.proofs.push(transaction);
            }
            (Transaction::Owner(signed), _) if signed.request.account.is_light() => {
                let (account, request) = (signed.request.account, &signed.request);
                if request.action != OwnerAction::Leave {
                    return Err(AdmissionError::NeedsMember);
                } else if !signed.verify(&self.membership, &self.view.governance) {
                    return Err(AdmissionError::NotOwner(account));
                } else if request.expiry_height <= max {
                    return Err(AdmissionError::ObsoleteRequest);
                }
                self.light.push(account, transaction)?;
            }
            (Transaction::Owner(signed) | Transaction::ReplaceNodeKey(signed, _), _) => {
                let (membership, view, signed) = (&self.membership, &self.view, signed.clone());
                if let Some(status) = self.owners.push(membership, view, &signed, transaction)? {
                    return Ok(status);
                }
            }
            (_, None) => return Err(AdmissionError::Unsigned),
            (_, Some(sender)) if sender.is_light() => self.light.push(sender, transaction)?,
            (Transaction::OpenLightAccounts(applications), _) => {
                self.light.push_openings(applications.len(), transaction)?
            }
            // A checkpoint of the members alone fits one transaction.
            (Transaction::UploadCheckpoint(_), _) if self.view.light.count() == 0 => {
                return Err(AdmissionError::NeedlessUpload);
            }
            (Transaction::UploadCheckpoint(_), Some(sender)) => {
                let result = self.uploads.push(&self.view, sender, transaction);
                self.forget_dropped_parts();
                result?
            }
            (kind, Some(sender))
                if is_report(kind) && self.seals.has_room(sender, &transaction) =>
            {
                self.seals.push(sender, transaction);
            }
            (kind, Some(sender))
                if is_report(kind) || matches!(kind, Transaction::SubmitCheckpoint { .. }) =>
            {
                if let Some(evicted_id) = self.checkpoints.push(sender, transaction)? {
                    self.outcomes.remove(&evicted_id);
                }
            }
            (_, Some(sender)) => {
                let (queue, quota) = match sender {
                    AccountId::ISSUER => (&mut self.credits, CREDITS_PER_BLOCK),
                    _ => (
                        &mut self.account_transactions[sender.index()],
                        ACCOUNT_TRANSACTIONS_PER_MEMBER,
                    ),
                };
                if queue.len() == quota {
                    return Err(AdmissionError::QuotaExceeded);
                }
                queue.push(transaction);
            }
        }
        self.outcomes.insert(id, Outcome::Queued);
        Ok(TransactionStatus { id, outcome: Outcome::Queued })
    }

    /// Returns the status of a queued or recently executed transaction.
    pub fn get_status(&self, id: &Digest) -> Option<TransactionStatus> {
        Some(TransactionStatus { id: *id, outcome: self.outcomes.get(id)?.clone() })
    }

    /// Removes and returns the next block's transactions, in execution order.
    ///
    /// Locks come last, so that the checkpoints of the same block can fund them. A member's highest
    /// writer record is swapped first, because its witnesses refuse a lower ballot.
    pub fn select_transactions(&mut self) -> Vec<AuthenticatedTransaction> {
        let mut selection = self.proofs.select_transactions();
        let seal_transactions = self.seals.select_transactions(&selection);
        selection.append(&mut self.credits);
        selection.extend(self.owners.take_transactions());
        for queue in &mut self.account_transactions {
            queue.sort_by_key(|queued| match queued.signed.transaction {
                Transaction::SwapWriterRecord { record, .. }
                | Transaction::SwapWitnessedRecord { record, .. } => Reverse(Some(record)),
                _ => Reverse(None),
            });
            selection.append(queue);
        }
        let (view, budget) = (&*self.view, &mut LaneBudget::new());
        selection.extend(self.uploads.continue_upload(view, budget));
        let checkpoints = self.checkpoints.select_transactions(view, budget);
        self.uploads.start_upload(view);
        selection.extend(std::iter::from_fn(|| self.uploads.continue_upload(view, budget)));
        selection.extend(checkpoints.into_iter().chain(seal_transactions));
        let byte_count: usize = selection.iter().map(|transaction| transaction.byte_count).sum();
        let free_bytes = MAX_BLOCK_BYTES.saturating_sub(byte_count + BLOCK_OVERHEAD_BYTES);
        selection.extend(self.light.select_transactions(free_bytes));
        self.forget_dropped_parts();
        selection
    }

    fn forget_dropped_parts(&mut self) {
        self.uploads.dropped_ids.drain(..).for_each(|id| _ = self.outcomes.remove(&id));
    }

    /// Records the outcomes of `executed`, which must be durable.
    pub fn finish_block(&mut self, executed: &ExecutedBlock) {
        self.view = executed.view.clone();
        self.membership = self.membership.with_view(&self.view);
        let account_count = self.membership.registry.account_count();
        self.account_transactions.resize(account_count, Vec::new());
        self.seals.add_accounts(account_count);
        self.checkpoints.add_accounts(&self.membership);
        for id in self.proofs.finish_block(&self.membership, &self.view) {
            self.outcomes.remove(&id);
        }
        self.uploads.finish_block(&self.view, &executed.statuses);
        self.forget_dropped_parts();
        self.outcomes
            .extend(executed.statuses.iter().map(|status| (status.id, status.outcome.clone())));
        let oldest_height = self.view.height.saturating_sub(REFERENCE_LIFETIME_BLOCKS);
        self.outcomes.retain(|_, outcome| {
            outcome.get_height().is_none_or(|outcome_height| outcome_height > oldest_height)
        });
    }
}

/// Returns whether `transaction` tells a seal or a handover what a member holds.
fn is_report(transaction: &Transaction) -> bool {
    matches!(
        transaction,
        Transaction::SubmitLocks { .. }
            | Transaction::SubmitLightLocks(_)
            | Transaction::ReportSeals(_)
            | Transaction::ReportClaims(_)
            | Transaction::ReportHandover { .. }
            | Transaction::DemandSeals(_)
    )
}
