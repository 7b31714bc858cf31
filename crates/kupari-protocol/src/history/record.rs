//! The log records that belong to no domain.

use super::HistoryBody;
use crate::formats::define_tagged_enum;

define_tagged_enum! {
    /// A record that affects only the entries of the history.
    #[derive(Clone, Debug)]
    #[allow(clippy::large_enum_variant, reason = "it is only stored as a `Record`, which is as large")]
    pub(crate) enum HistoryRecord {
        /// Sets the Unix time of the records that follow.
        SetTime(u64) = 0,
        /// Adds an entry to the history, and changes nothing else.
        AppendHistory(HistoryBody) = 24,
    }
}
