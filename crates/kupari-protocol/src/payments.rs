//! The member's own payments, from a client's request to a batch or a failure.

pub(crate) mod batch_builder;
pub(crate) mod failure_backup;
pub(crate) mod failures;
pub(crate) mod id_registry;
pub(crate) mod message;
pub(crate) mod record;
pub(crate) mod request;
pub(crate) mod state;
