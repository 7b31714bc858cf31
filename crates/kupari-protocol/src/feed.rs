//! Explains every change of the member's balance by an entry in its history.

pub(crate) mod account_changes;
pub(crate) mod backfill;
pub(crate) mod checkpoints;
pub(crate) mod imports;
pub(crate) mod incoming;
pub(crate) mod message;
pub(crate) mod page_check;
pub(crate) mod record;
pub(crate) mod request;
pub(crate) mod stalls;
pub(crate) mod state;
pub(crate) mod statements;
