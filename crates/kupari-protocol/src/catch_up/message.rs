//! The peer messages of catch-up, audits and recovery.

pub(crate) mod cut;
pub(crate) mod recovery;
