//! How well a node can do the member's work, compared with a sibling.
//!
//! A node is impaired only in a respect in which a sibling is clearly better, and has been for some
//! time. An outage of the network or the ledger, or a machine that is slow for everybody, therefore
//! impairs nobody. No measure depends on whether the node leads. A node whose thread hangs reports
//! nothing, and its siblings replace it as they would a dead one.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Timeouts;

/// A slow disk takes at least this many times as long as the sibling's.
const SLOW_WRITE_FACTOR: u64 = 4;
/// A slow disk must keep up for this many times [`Timeouts::impairment_ms`] to count again.
const RECOVERY_FACTOR: u64 = 2;

/// What a node measures about itself.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fitness {
    /// It exchanges messages with a quorum of members. A follower has no links unless it is asked.
    pub has_uplink: bool,
    /// The latest block that it has read.
    pub ledger_height: u64,
    /// The duration of its latest write, or of a pending one if that is longer.
    pub write_delay_ms: u64,
}

/// A respect in which a node is worse than a sibling, from the least to the most serious.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Impairment {
    /// It gets far less CPU time, or its process keeps stalling.
    Starved,
    /// It lacks a ledger block that the sibling has read.
    StaleLedger,
    /// Its writes take several times as long.
    SlowDisk,
    /// It does not reach a quorum of members.
    NoUplink,
    /// It is still copying the history.
    PartialHistory,
}

impl fmt::Display for Impairment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Starved => "gets far less CPU time than a sibling",
            Self::StaleLedger => "does not get the ledger blocks that a sibling gets",
            Self::SlowDisk => {
                "has a slow disk, whose writes take several times as long as a sibling's"
            }
            Self::NoUplink => "does not reach the quorum of members that a sibling reaches",
            Self::PartialHistory => {
                "is still copying the history, and cannot lead until it has all of it"
            }
        })
    }
}

/// The respects in which one node has been worse than another.
#[derive(Debug, Default)]
struct Deficits {
    lacks_uplink_since_ms: Option<u64>,
    is_slow: bool,
    /// Since when the measurements have contradicted `is_slow`.
    contradicted_since_ms: Option<u64>,
    is_starved: bool,
    is_ledger_stale: bool,
    /// A height that only the other node has read, and since when.
    missing_block: Option<(u64, u64)>,
}

impl Deficits {
    fn update(&mut self, own: Fitness, other: Fitness, timeouts: &Timeouts, now_ms: u64) {
        let since_ms = self.lacks_uplink_since_ms.unwrap_or(now_ms);
        self.lacks_uplink_since_ms = (other.has_uplink && !own.has_uplink).then_some(since_ms);

        let threshold_ms = timeouts.slow_write_ms.max(SLOW_WRITE_FACTOR * other.write_delay_ms);
        // Between two slow disks, which one is slower changes from write to write.
        let is_slow =
            own.write_delay_ms >= threshold_ms && other.write_delay_ms < timeouts.slow_write_ms;
        let timeout_ms = timeouts.impairment_ms * if is_slow { 1 } else { RECOVERY_FACTOR };
        let since_ms = self.contradicted_since_ms.unwrap_or(now_ms);
        if now_ms - since_ms >= timeout_ms {
            self.is_slow = is_slow;
        }
        self.contradicted_since_ms = (is_slow != self.is_slow).then_some(since_ms);

        let newest = (other.ledger_height, now_ms);
        let mut blocks = self.missing_block.into_iter().chain([newest]);
        self.missing_block = blocks.find(|&(height, _)| height > own.ledger_height);
        self.is_ledger_stale = self
            .missing_block
            .is_some_and(|(_, since_ms)| now_ms - since_ms >= timeouts.impairment_ms);
    }

    /// Counts a write of `delay_ms` as proof of a slow disk, if the latest measurements suggest one.
    fn confirm_slow_disk(&mut self, delay_ms: u64, timeouts: &Timeouts) {
        if !self.is_slow
            && self.contradicted_since_ms.is_some()
            && delay_ms >= timeouts.stuck_write_ms
        {
            (self.is_slow, self.contradicted_since_ms) = (true, None);
        }
    }

    fn iter_impairments(&self) -> impl Iterator<Item = Impairment> + use<> {
        let flags = [
            (self.is_starved, Impairment::Starved),
            (self.is_ledger_stale, Impairment::StaleLedger),
            (self.is_slow, Impairment::SlowDisk),
            (self.lacks_uplink_since_ms.is_some(), Impairment::NoUplink),
        ];
        flags.into_iter().filter_map(|(is_set, impairment)| is_set.then_some(impairment))
    }
}

/// This node's comparison of itself with one process of a sibling.
#[derive(Debug, Default)]
pub(super) struct Comparison {
    own: Deficits,
    sibling: Deficits,
    pub sibling_fitness: Fitness,
}

impl Comparison {
    /// Takes a new measurement of both nodes.
    pub fn update(&mut self, own: Fitness, sibling: Fitness, timeouts: &Timeouts, now_ms: u64) {
        self.own.update(own, sibling, timeouts, now_ms);
        self.sibling.update(sibling, own, timeouts, now_ms);
        self.sibling_fitness = sibling;
    }

    /// Records whether each node gets far less CPU time than the other.
    pub fn set_starvation(&mut self, is_own_starved: bool, is_sibling_starved: bool) {
        (self.own.is_starved, self.sibling.is_starved) = (is_own_starved, is_sibling_starved);
    }

    /// Notes that the sibling's disk has completed several writes that follow this node's pending one.
    pub fn confirm_own_slow_disk(&mut self, own: Fitness, timeouts: &Timeouts) {
        self.own.confirm_slow_disk(own.write_delay_ms, timeouts);
    }

    /// Notes that this node's disk has completed several writes that follow the sibling's pending one.
    pub fn confirm_sibling_slow_disk(&mut self, timeouts: &Timeouts) {
        self.sibling.confirm_slow_disk(self.sibling_fitness.write_delay_ms, timeouts);
    }

    /// Drops every measurement, except that a slow sibling stays slow if `keeps_slow_disk`.
    pub fn reset(&mut self, keeps_slow_disk: bool) {
        let is_slow = keeps_slow_disk && self.sibling.is_slow;
        *self = Self { sibling: Deficits { is_slow, ..Deficits::default() }, ..Self::default() };
    }

    /// Returns this node's worst impairment, if the sibling has none that is as serious.
    pub fn find_disadvantage(&self, timeouts: &Timeouts, now_ms: u64) -> Option<Impairment> {
        // At the end of an outage, one node reconnects a little before the other.
        let is_reconnecting = (self.own.lacks_uplink_since_ms)
            .is_some_and(|since_ms| now_ms - since_ms < timeouts.election_ms / 2);
        let worst = self.iter_own_impairments().max();
        worst.filter(|_| !is_reconnecting && worst > self.iter_sibling_impairments().max())
    }

    pub fn iter_own_impairments(&self) -> impl Iterator<Item = Impairment> + use<> {
        self.own.iter_impairments()
    }

    pub fn iter_sibling_impairments(&self) -> impl Iterator<Item = Impairment> + use<> {
        self.sibling.iter_impairments()
    }

    pub fn is_sibling_slow(&self) -> bool {
        self.sibling.is_slow
    }

    /// Returns whether the sibling is slow, or will be unless its next writes are faster.
    pub fn may_sibling_be_slow(&self) -> bool {
        self.sibling.is_slow || self.sibling.contradicted_since_ms.is_some()
    }
}
