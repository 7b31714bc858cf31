//! Sheds load while members vanish or return, or several aggregators are active and rounds are long.
//!
//! A quorum normally omits the slowest machines. Without a third of the members it needs them, and they cannot keep the usual
//! pace. If late batches then went to further aggregators, each of those bundles would delay the same machines again. So the
//! interval doubles at the first sign of that, and follows the rounds without another aggregator's confirmation.
//!
//! # What Byzantine members gain
//!
//! They can cause the longer interval, but no more than a false signal of congestion does. Only a minimal quorum also
//! lengthens the timeouts. For that, most of them must be absent, and an absent member is no aggregator.

use super::{CONGESTED_INTERVAL_MS, DISTANT_INTERVAL_MS};

/// A change of turn has two aggregators.
pub(super) const CONTENDED_AGGREGATOR_COUNT: usize = 3;
const MIN_INTERVAL_MS: u64 = 2 * DISTANT_INTERVAL_MS;

/// How many members are reachable and current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Attendance {
    #[default]
    Normal,
    /// Many members are catching up, which loads the others.
    Rejoining,
    /// A quorum needs nearly all of the present members.
    Minimal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Backoff {
    attendance: Attendance,
    /// Whether rounds are long while several aggregators are active.
    is_contended: bool,
}

impl Backoff {
    /// There is no backoff unless the network `is_loaded`.
    pub fn update(&mut self, is_loaded: bool, attendance: Attendance, is_contended: bool) {
        let new = if is_loaded { Self { attendance, is_contended } } else { Self::default() };
        if std::mem::replace(self, new) != new {
            tracing::debug!(?new.attendance, new.is_contended, "the backoff has changed");
        }
    }

    pub fn is_active(self) -> bool {
        self != Self::default()
    }

    pub fn has_absent_members(self) -> bool {
        self.attendance != Attendance::Normal
    }

    pub fn is_quorum_minimal(self) -> bool {
        self.attendance == Attendance::Minimal
    }

    /// Returns the least interval, if the latest rounds call for `overload_ms`.
    pub fn get_interval_ms(self, overload_ms: u64) -> u64 {
        if self.is_active() { overload_ms.clamp(MIN_INTERVAL_MS, CONGESTED_INTERVAL_MS) } else { 0 }
    }
}
