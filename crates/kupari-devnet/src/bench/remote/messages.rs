//! What a coordinator and a worker send after the handshake. No message contains a token.

use std::mem::take;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bench::ids::IdScheme;
use crate::history::{Arrival, MemberHistory, MissingRange, Observation};
use crate::{CallMode, Workload};

/// A message from the coordinator. A run is `Prepare`, `Start`, any number of `Collect`, and `Stop`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    /// Answered with `()` once the worker has found its members' leaders.
    Prepare(Assignment),
    /// Answered with the microseconds since the origin of the worker's clock, as a `u64`.
    ReadClock,
    /// Starts the load when the worker's clock reads `time_us`, and makes that its origin.
    /// Answered with `()`.
    Start { time_us: u64 },
    /// Answered with a [`Delta`].
    Collect,
    /// Ends the clients, so that the next [`Delta`] is the last. Answered with the mean number of
    /// cores that the worker used during the load, as an `f64`.
    Stop,
}

/// One worker's share of a run.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Assignment {
    /// The payments of all members.
    pub workload: Arc<Workload>,
    pub ids: IdScheme,
    pub call_mode: CallMode,
    /// The worker's members, each with the cursor after which to read its feed.
    pub cursors: Vec<(u16, Option<String>)>,
}

/// What a worker has recorded since its previous delta.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Delta {
    /// The increments of [`Session::get_progress`](crate::bench::session::Session::get_progress).
    pub progress: [u64; 2],
    /// In the order of [`Assignment::cursors`].
    pub members: Vec<MemberRecords>,
}

/// The part of a [`MemberHistory`] that the member's submitter and reader write.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct MemberRecords {
    observations: Vec<Observation>,
    arrivals: Vec<Arrival>,
    missing_ranges: Vec<MissingRange>,
    unexpected_responses: Vec<String>,
}

impl MemberRecords {
    /// Moves the records out of `history`.
    pub fn take_from(history: &mut MemberHistory) -> Self {
        Self {
            observations: take(&mut history.observations),
            arrivals: take(&mut history.arrivals),
            missing_ranges: take(&mut history.missing_ranges),
            unexpected_responses: take(&mut history.unexpected_responses),
        }
    }

    /// Returns whether every index that the checker relies on is in range.
    pub fn is_valid(&self, member_count: usize, payment_count: usize) -> bool {
        self.observations.iter().all(|observation| (observation.payment as usize) < payment_count)
            && self.arrivals.iter().all(|arrival| usize::from(arrival.payer) < member_count)
    }

    /// Appends the records to `history`.
    pub fn append_to(self, history: &mut MemberHistory) {
        history.observations.extend(self.observations);
        history.arrivals.extend(self.arrivals);
        history.missing_ranges.extend(self.missing_ranges);
        history.unexpected_responses.extend(self.unexpected_responses);
    }
}
