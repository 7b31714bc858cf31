//! How long the stages of a payment's path have taken, for the node's metrics.

/// A caller that never drains the times costs no more memory than this many.
const MAX_TIME_COUNT: usize = 64;

/// The name of each stage that has ended, with its duration in milliseconds.
#[derive(Default)]
pub(crate) struct StageTimes(Vec<(&'static str, u64)>);

impl StageTimes {
    pub fn add_time(&mut self, stage: &'static str, duration_ms: u64) {
        if self.0.len() < MAX_TIME_COUNT {
            self.0.push((stage, duration_ms));
        }
    }

    pub fn drain_times(&mut self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.drain(..)
    }
}
