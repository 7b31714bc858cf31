//! The replicated state of the member's own payments.

pub(crate) mod balance;
pub(crate) mod claims;
pub(crate) mod failures;
pub(crate) mod holds;
pub(crate) mod omitted;
pub(crate) mod outbox;
pub(crate) mod queued_ids;
pub(crate) mod rollback;
