//! The peer messages of aggregators, relays and endorsers.

pub(crate) mod links;
pub(crate) mod relay;
