//! The queue of owners' requests.
//!
//! Anyone may submit one, so each account has its own share, which only its owner key can fill.

use std::collections::BTreeMap;

use kupari_types::ledger::api::{Outcome, TransactionStatus};
use kupari_types::ledger::{LedgerView, SignedOwnerRequest};
use kupari_types::{AccountId, Digest, Membership};

use crate::{AdmissionError, AuthenticatedTransaction};

/// Only one can have the next serial number, but the ledger may reject it.
const REQUESTS_PER_ACCOUNT: usize = 2;

#[derive(Default)]
pub(super) struct OwnerLane {
    /// Each with the digest of its request.
    queues: BTreeMap<AccountId, Vec<(Digest, AuthenticatedTransaction)>>,
}

impl OwnerLane {
    /// Queues `transaction`, which carries `signed`. If that request is queued or executed, it
    /// returns the status of the earlier copy instead.
    pub(super) fn push(
        &mut self,
        membership: &Membership,
        view: &LedgerView,
        signed: &SignedOwnerRequest,
        transaction: AuthenticatedTransaction,
    ) -> Result<Option<TransactionStatus>, AdmissionError> {
        let request = &signed.request;
        let (digest, owner) =
            (request.compute_digest(membership), view.governance.get_owner(request.account));
        if digest == owner.latest_request {
            let outcome = Outcome::Redundant { height: view.height };
            return Ok(Some(TransactionStatus { id: transaction.id, outcome }));
        }
        if !signed.verify(membership, &view.governance) {
            return Err(AdmissionError::NotOwner(request.account));
        }
        if request.serial != owner.request_count || request.expiry_height <= view.height {
            return Err(AdmissionError::ObsoleteRequest);
        }
        let queue = self.queues.entry(request.account).or_default();
        if let Some((_, queued)) = queue.iter().find(|(other, _)| *other == digest) {
            return Ok(Some(TransactionStatus { id: queued.id, outcome: Outcome::Queued }));
        }
        if queue.len() == REQUESTS_PER_ACCOUNT {
            return Err(AdmissionError::QuotaExceeded);
        }
        queue.push((digest, transaction));
        Ok(None)
    }

    pub(super) fn take_transactions(&mut self) -> impl Iterator<Item = AuthenticatedTransaction> {
        std::mem::take(&mut self.queues).into_values().flatten().map(|(_, queued)| queued)
    }
}
