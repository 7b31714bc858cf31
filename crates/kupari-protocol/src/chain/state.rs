//! The replicated state of the payers' chains.

pub(crate) mod batches;
pub(crate) mod evidence;
pub(crate) mod logged_batch;
pub(crate) mod released;
pub(crate) mod voting;
