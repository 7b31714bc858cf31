//! The log records that only a light node writes.

use kupari_types::AccountId;

use super::state::ListedFailure;
use crate::formats::define_tagged_enum;
use crate::state::MemberState;

define_tagged_enum! {
    /// One change to a light node's state.
    #[derive(Clone, Debug)]
    pub(crate) enum LightNodeRecord {
        /// Raises the proven total of a payer to this account.
        RaiseTotal(AccountId, u64) = 200,
        /// Sets the failures of the header that the same log entry builds.
        ListFailures(Vec<ListedFailure>) = 201,
        /// Notes that a client has cancelled this unused id.
        BeginCancellation(String) = 202,
        /// Forgets that, because the id is no longer unused.
        EndCancellation(String) = 203,
        /// Begins a recovery, because the chain has a header that this disk lacks.
        Suspend = 204,
    }
}

impl MemberState {
    pub(crate) fn apply_light_record(&mut self, record: &LightNodeRecord) {
        match record {
            &LightNodeRecord::RaiseTotal(payer, total) => {
                self.chain.cut.raise_total(payer, self.member, total)
            }
            LightNodeRecord::ListFailures(list) => self.light.listed_failures = list.clone(),
            LightNodeRecord::BeginCancellation(id) => {
                self.light.cancelled_ids.insert(id.clone());
            }
            LightNodeRecord::EndCancellation(id) => _ = self.light.cancelled_ids.remove(id),
            LightNodeRecord::Suspend => self.begin_recovery(),
        }
    }
}
