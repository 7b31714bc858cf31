//! The cycle in which a network runs if a round is mostly work.
//!
//! A certificate reaches all members at once. Each applies it and builds its next batch in one sync, the
//! batches reach the aggregator in one wave, and the next bundle takes the whole wave. A cycle then costs
//! each node two syncs, and each payer one header.

#[derive(Default)]
pub(crate) struct Wave {
    /// When the latest certificate arrived.
    pub started_ms: u64,
    round_ms: u64,
    certified_count: usize,
    /// The likely number of payers. The bundle after a long cycle overstates it.
    expected_count: usize,
}

impl Wave {
    pub(super) fn start_next(&mut self, now_ms: u64, payer_count: usize, round_ms: u64) {
        self.expected_count = self.certified_count.clamp(payer_count * 2 / 3, payer_count);
        (self.started_ms, self.certified_count, self.round_ms) = (now_ms, payer_count, round_ms);
    }

    /// Returns the usual time between two certificates.
    pub fn get_cycle_ms(&self) -> u64 {
        2 * self.round_ms
    }

    /// Returns when an aggregator stops waiting for the wave, however little of it has arrived.
    pub fn get_deadline_ms(&self) -> u64 {
        self.started_ms + self.round_ms * 3 / 2
    }

    /// Returns when an aggregator with the batches of `payer_count` payers, the last of which arrived at
    /// `last_arrival_ms`, stops waiting for the wave. `early_count` of them came before the wave began.
    pub fn get_launch_time_ms(
        &self,
        payer_count: usize,
        early_count: usize,
        last_arrival_ms: u64,
    ) -> u64 {
        // If those passed for the wave, two halves of the payers would keep alternating, at twice the fixed cost.
        let payer_count =
            payer_count.saturating_sub(early_count.saturating_sub(self.expected_count / 4));
        if 4 * payer_count < 3 * self.expected_count {
            return self.get_deadline_ms();
        }
        // Every member is idle during this pause, so it shrinks as the wave nears its previous size:
        // from an eighth of a round with a quarter of the payers missing, to a 32nd with none.
        let missing_count = self.expected_count.saturating_sub(payer_count) as u64;
        let pause_32nds = 1 + 12 * missing_count / self.expected_count.max(1) as u64;
        self.get_deadline_ms().min(last_arrival_ms + self.round_ms * pause_32nds / 32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payers_that_missed_the_previous_bundle_do_not_pass_for_the_wave() {
        let mut wave = Wave::default();
        (0..2).for_each(|_| wave.start_next(1_000, 200, 320));
        assert_eq!(wave.get_launch_time_ms(200, 0, 1_100), 1_110);
        assert_eq!(wave.get_launch_time_ms(200, 200, 900), wave.get_deadline_ms());
        assert_eq!(wave.get_launch_time_ms(400, 200, 1_100), 1_110);
    }
}
