//! The client requests about the member as a whole.

#[cfg(doc)]
use crate::api::*;
use crate::api::{AlertVersion, BalanceAlert};
use crate::formats::define_tagged_enum;

define_tagged_enum! {
    /// A client's call about the member as a whole.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum AccountRequest {
        /// Answered with [`Response::Balance`].
        GetBalance = 6,
        /// Submits a checkpoint now. Answered with [`Response::Done`] when it is sent to the ledger.
        Settle = 7,
        /// Answered with [`Response::MemberStatus`].
        GetMemberStatus = 8,
        /// Replaces or removes the low-balance alert. Answered with [`Response::Balance`].
        SetBalanceAlert {
            /// The new alert.
            alert: Option<BalanceAlert>,
            /// If set, any other [`Balance::alert_version`] causes [`RequestError::AlertChanged`].
            expected_version: Option<AlertVersion>,
        } = 11,
        /// Makes a member that abstains after a rollback vote again. It then counts toward f.
        EndAbstention = 13,
    }
}
