//! Repairs the member's knowledge of the chains after lost messages or a rollback.

pub(crate) mod abstention;
pub(crate) mod audit;
pub(crate) mod cut_sync;
pub(crate) mod message;
pub(crate) mod recovery;
pub(crate) mod update;
