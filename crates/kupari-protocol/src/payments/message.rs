//! The peer messages about a member's funds and failed payment ids.

pub(crate) mod failures;
pub(crate) mod funds;
