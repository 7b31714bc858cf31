//! The replicated state of the feed.

pub(crate) mod coverage;
pub(crate) mod delivery;
pub(crate) mod deposits;
pub(crate) mod imports;
pub(crate) mod statements;
