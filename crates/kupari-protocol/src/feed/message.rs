//! The peer messages that carry the details of payments.

pub(crate) mod receipts;
