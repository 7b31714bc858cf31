//! Bounds on the offset between two monotonic clocks, from round trips.
//!
//! A remote clock is read between the sending of a request and the arrival of its response. That
//! bounds the offset from both sides, however the round trip is split between the two directions.

use tokio::time::Instant;

use super::connection::Connection;
use super::messages::Request;

const ROUND_TRIP_COUNT: usize = 16;

/// The interval that contains a remote clock's reading minus the local one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct OffsetBounds {
    min_us: i64,
    max_us: i64,
}

impl OffsetBounds {
    const UNKNOWN: Self = Self { min_us: i64::MIN, max_us: i64::MAX };

    /// Measures the offset of the worker's clock from a local clock that reads 0 at `origin`.
    pub async fn measure(connection: &mut Connection, origin: Instant) -> anyhow::Result<Self> {
        let mut bounds = Self::UNKNOWN;
        for _ in 0..ROUND_TRIP_COUNT {
            let sent_us = origin.elapsed().as_micros() as i64;
            let remote_us: u64 = connection.call(&Request::ReadClock).await?;
            let received_us = origin.elapsed().as_micros() as i64;
            bounds.add_round_trip(sent_us, remote_us.try_into()?, received_us);
        }
        Ok(bounds)
    }

    fn add_round_trip(&mut self, sent_us: i64, remote_us: i64, received_us: i64) {
        self.min_us = self.min_us.max(remote_us - received_us);
        self.max_us = self.max_us.min(remote_us - sent_us);
    }

    /// Returns the best estimate of the offset.
    pub fn get_midpoint_us(self) -> i64 {
        self.min_us.midpoint(self.max_us)
    }

    /// Returns the bounds that remain after the remote clock is corrected by the midpoint.
    pub fn subtract_midpoint(self) -> Self {
        let midpoint_us = self.get_midpoint_us();
        Self { min_us: self.min_us - midpoint_us, max_us: self.max_us - midpoint_us }
    }

    /// Returns the most by which any two of the clocks with `offsets`, or one of them and the local
    /// clock, can differ.
    pub fn compute_max_error_us(offsets: impl Iterator<Item = Self>) -> u64 {
        let (min_us, max_us) = offsets
            .fold((0, 0), |(min_us, max_us), it| (it.min_us.min(min_us), it.max_us.max(max_us)));
        max_us.abs_diff(min_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_contain_the_offset_when_delays_are_asymmetric() {
        let (offset_us, mut bounds) = (-60_000_000, OffsetBounds::UNKNOWN);
        for (sent_us, request_us, response_us) in [(0, 900, 50), (2_000, 300, 7_000)] {
            let read_us = sent_us + request_us;
            bounds.add_round_trip(sent_us, read_us + offset_us, read_us + response_us);
        }
        assert_eq!(bounds, OffsetBounds { min_us: offset_us - 50, max_us: offset_us + 300 });
        assert_eq!(bounds.subtract_midpoint(), OffsetBounds { min_us: -175, max_us: 175 });
    }

    #[test]
    fn error_includes_drift_in_opposite_directions() {
        let offsets = [(-100, 100), (400, 600), (-900, -700)];
        let offsets = offsets.map(|(min_us, max_us)| OffsetBounds { min_us, max_us });
        assert_eq!(OffsetBounds::compute_max_error_us(offsets.into_iter()), 1_500);
        assert_eq!(OffsetBounds::compute_max_error_us(offsets[1..2].iter().copied()), 600);
    }
}
