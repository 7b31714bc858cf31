//! The peer messages about the members' clocks.

use crate::formats::define_tagged_enum;
use crate::formats::limits::Work::Linear;
use crate::formats::limits::{Bound, MessageLimits, ROUND_LIFETIME_MS};
use crate::scheduler::Class::Control;
use crate::scheduler::Traffic;

define_tagged_enum! {
    /// A message about the members' clocks.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum ClockMessage {
        /// Lets the receiver check its own clock and the ledger's.
        Time {
            /// What the sender's own clock shows.
            unix_ms: u64,
        } = 21,
    }
}

impl MessageLimits for ClockMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::Time { .. } => ("time", Control, ROUND_LIFETIME_MS),
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, _member_count: usize) -> Bound {
        let (variable_bytes, work) = match self {
            Self::Time { .. } => (0, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
