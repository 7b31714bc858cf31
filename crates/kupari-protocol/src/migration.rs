//! Converts what earlier releases stored.

pub(crate) mod feed_correction;
pub(crate) mod v2;
pub(crate) mod v3;
