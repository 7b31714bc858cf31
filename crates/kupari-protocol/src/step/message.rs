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
        /// Asks for a reading of the receiver's system clock.
        TimeQuery {
            /// Shows that the answer is younger than the query.
            nonce: u64,
        } = 21,
        /// Answers a `TimeQuery`.
        TimeAnswer {
            /// The nonce of the query.
            nonce: u64,
            /// What the sender's own clock shows.
            unix_ms: u64,
        } = 70,
    }
}

impl MessageLimits for ClockMessage {
    fn get_traffic(&self) -> Traffic {
        let (name, class, lifetime_ms) = match self {
            Self::TimeQuery { .. } | Self::TimeAnswer { .. } => {
                ("time", Control, ROUND_LIFETIME_MS)
            }
        };
        Traffic { name, class, lifetime_ms }
    }

    fn get_bound(&self, _member_count: usize) -> Bound {
        let (variable_bytes, work) = match self {
            // A query gets one answer of a fixed size, which replaces its sender's previous one.
            Self::TimeQuery { .. } | Self::TimeAnswer { .. } => (0, Linear),
        };
        Bound::new(variable_bytes, work)
    }
}
