//! A silent outage of some members' links, and machines of uneven speed that amplify it.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::LoadSimulation;
use super::workload::Finality;

/// After an outage, each link opens at a random time within this.
const REDIAL_DURATION_MS: u64 = 3_000;
/// The slowdown factor of the members up to each percentile. On the two-core machines of
/// `journal/measurements/many-machines-figures.md`, a leader also waits for the other nodes' threads.
const SLOWDOWN_PERCENTILES: [(usize, u64); 5] = [(50, 2), (85, 3), (95, 4), (98, 5), (100, 7)];

impl LoadSimulation {
    /// Gives each member one core of its own, and multiplies its slowdown factor by one of `SLOWDOWN_PERCENTILES`.
    pub(super) fn set_uneven_cpu(&mut self) {
        let member_count = self.members.len();
        let mut indexes = Vec::from_iter(0..member_count);
        indexes.shuffle(&mut self.rng);
        for (rank, index) in indexes.into_iter().enumerate() {
            let percentile = 100 * (rank + 1) / member_count;
            let entry = SLOWDOWN_PERCENTILES.iter().find(|entry| percentile <= entry.0);
            self.members[index].slowdown_factor *= entry.map_or(1, |entry| entry.1);
            self.members[index].own_core = Some(Default::default());
        }
    }

    /// Drops all frames between `member_count` members of the last site and the others. Returns their indexes.
    pub(super) fn start_outage(&mut self, member_count: usize) -> BTreeSet<usize> {
        let shape = &self.links.shape;
        let is_in_site = |&index: &usize| shape.get_site(index) + 1 == shape.paths.len();
        let indexes = (0..self.members.len()).filter(is_in_site).take(member_count);
        self.links.isolated_hosts = indexes.collect();
        self.links.isolated_hosts.clone()
    }

    /// Replaces each link that the outage has interrupted.
    pub(super) fn end_outage(&mut self) {
        let isolated = std::mem::take(&mut self.links.isolated_hosts);
        for &first in &isolated {
            for second in (0..self.members.len()).filter(|index| !isolated.contains(index)) {
                if self.links.is_connected(first, second) {
                    self.links.disconnect_hosts(first, second);
                    self.report_link([first, second]);
                }
                let delay_ms = self.rng.random_range(0..REDIAL_DURATION_MS);
                self.links.schedule_connection(delay_ms, [first, second]);
            }
        }
    }

    /// Returns the finality of the payments of `duration_ms` from `start_ms` that involve none of `excluded`.
    pub(super) fn compute_finality_without(
        &self,
        excluded: &BTreeSet<usize>,
        start_ms: u64,
        duration_ms: u64,
    ) -> Finality {
        self.compute_finality(|payment| {
            (start_ms..start_ms + duration_ms).contains(&payment.scheduled_ms)
                && !excluded.contains(&payment.payer)
                && !excluded.contains(&payment.payee)
        })
    }
}
