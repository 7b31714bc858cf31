//! The queues in front of limited bandwidth, which all connections that cross them share.

use std::collections::BTreeMap;

use super::shape::NetworkShape;

/// A router drops a packet that would wait longer. The emulated paths that were measured queue
/// 50 ms. The rest stands for the time over which a real sender's pacing spreads a burst.
pub(super) const MAX_QUEUE_MS: u64 = 90;
/// The queue of a slower path holds at least this much.
const MIN_QUEUE_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bottleneck {
    Uplink { machine: usize },
    Downlink { machine: usize },
    MachineToSite { machine: usize, site: usize },
    SiteToSite { from: usize, to: usize },
}

#[derive(Default)]
pub(super) struct Bottlenecks {
    /// When each queue is empty.
    empty_at_us: BTreeMap<Bottleneck, u64>,
}

impl Bottlenecks {
    /// Queues `byte_count` between two machines, and returns the time until the slowest bottleneck
    /// has sent them. Returns `None` if a queue is full.
    pub fn enqueue_bytes(
        &mut self,
        now_ms: u64,
        shape: &NetworkShape,
        [from, to]: [usize; 2],
        byte_count: usize,
    ) -> Option<u64> {
        let (sender, receiver) = (shape.machines[from], shape.machines[to]);
        let path = shape.paths[sender.site][receiver.site];
        let limits = [
            (Bottleneck::Uplink { machine: from }, Some(sender.kbit_s)),
            (Bottleneck::MachineToSite { machine: from, site: receiver.site }, path.machine_kbit_s),
            (Bottleneck::SiteToSite { from: sender.site, to: receiver.site }, path.site_kbit_s),
            (Bottleneck::Downlink { machine: to }, Some(receiver.kbit_s)),
        ];
        let limits = limits.into_iter().filter(|_| from != to);
        let limits = limits.filter_map(|(bottleneck, kbit_s)| Some((bottleneck, kbit_s?)));
        let is_full = |(bottleneck, kbit_s): (Bottleneck, u64)| {
            let capacity_ms = MAX_QUEUE_MS.max(MIN_QUEUE_BYTES * 8 / kbit_s);
            self.empty_at_us.get(&bottleneck) > Some(&((now_ms + capacity_ms) * 1_000))
        };
        if limits.clone().any(is_full) {
            return None;
        }
        let delays_ms = limits
            .map(|(bottleneck, kbit_s)| self.occupy_queue(now_ms, bottleneck, kbit_s, byte_count));
        Some(delays_ms.max().unwrap_or(0))
    }

    /// Occupies the uplink of `machine` with traffic that is not between members. Its few connections
    /// fill at most half of the queue.
    pub fn occupy_uplink(
        &mut self,
        now_ms: u64,
        shape: &NetworkShape,
        machine: usize,
        byte_count: usize,
    ) {
        let (uplink, kbit_s) = (Bottleneck::Uplink { machine }, shape.machines[machine].kbit_s);
        if self.occupy_queue(now_ms, uplink, kbit_s, 0) < MAX_QUEUE_MS / 2 {
            self.occupy_queue(now_ms, uplink, kbit_s, byte_count);
        }
    }

    /// Like [`Self::enqueue_bytes`] within a site, for a sender that is never dropped.
    pub fn occupy_path(
        &mut self,
        now_ms: u64,
        shape: &NetworkShape,
        [from, to]: [usize; 2],
        byte_count: usize,
    ) -> u64 {
        let [sender, receiver] = [from, to].map(|machine| shape.machines[machine].kbit_s);
        self.occupy_queue(now_ms, Bottleneck::Uplink { machine: from }, sender, byte_count).max(
            self.occupy_queue(now_ms, Bottleneck::Downlink { machine: to }, receiver, byte_count),
        )
    }

    fn occupy_queue(
        &mut self,
        now_ms: u64,
        bottleneck: Bottleneck,
        kbit_s: u64,
        byte_count: usize,
    ) -> u64 {
        let empty_at_us = self.empty_at_us.entry(bottleneck).or_default();
        *empty_at_us = (*empty_at_us).max(now_ms * 1_000) + byte_count as u64 * 8_000 / kbit_s;
        *empty_at_us / 1_000 - now_ms
    }
}
