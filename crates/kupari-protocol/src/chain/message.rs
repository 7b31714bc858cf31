//! The peer messages about the payers' chains.

pub(crate) mod bundle;
