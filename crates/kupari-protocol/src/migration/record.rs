//! The records that only earlier releases wrote, and those that end their behavior.

use std::sync::Arc;

use kupari_types::ledger::v1;
use kupari_types::{AccountId, SignedHeader};

use crate::formats::define_tagged_enum;
use crate::state::{MemberState, QueueIndex};

define_tagged_enum! {
    #[derive(Clone, Debug)]
    pub(crate) enum MigrationRecord {
        /// In released logs: the member may have endorsed this header instead of its lock.
        Contest(Box<SignedHeader>) = 6,
        /// In released logs: drops the overtaken locks on these payers, which every peer has been shown.
        FinishAudit(Vec<AccountId>) = 13,
        /// `ObserveView` in released logs.
        ObserveLedger(Arc<v1::LedgerView>) = 15,
        /// What earlier versions wrote instead of `ReconcilePayee`.
        Reconcile(AccountId) = 18,
        /// What earlier versions wrote when a client submitted unconfirmed payments again.
        Confirm(Vec<QueueIndex>) = 21,
        /// From here on, the payments that a seal omits stay pending.
        EnableOmittedPayments = 50,
    }
}

impl MemberState {
    pub(crate) fn apply_migration_record(&mut self, record: &MigrationRecord) {
        match record {
            MigrationRecord::Contest(signed) => {
                self.chain.locks[signed.header.payer].contested_by =
                    Some(SignedHeader::clone(signed));
            }
            MigrationRecord::FinishAudit(payers) => {
                payers.iter().for_each(|&payer| self.chain.locks[payer].overtaken = None);
            }
            MigrationRecord::ObserveLedger(view) => self.observe_view(view.migrate().into()),
            MigrationRecord::Reconcile(payee) => self.remove_unrecovered(*payee),
            MigrationRecord::Confirm(queue_indexes) => queue_indexes
                .iter()
                .for_each(|&queue_index| self.payments.outbox.confirm(queue_index)),
            MigrationRecord::EnableOmittedPayments => {
                self.payments.omitted_payments.is_enabled = true
            }
        }
    }
}
