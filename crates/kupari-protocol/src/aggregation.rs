//! Turns submitted batches into certified bundles.

pub(crate) mod aggregator;
pub(crate) mod endorser;
pub(crate) mod lock_completer;
pub(crate) mod message;
pub(crate) mod pacemaker;
pub(crate) mod ranking;
pub(crate) mod relay;
pub(crate) mod shares;
pub(crate) mod topology;
