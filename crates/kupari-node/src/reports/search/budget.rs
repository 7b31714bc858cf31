//! The bound on the time that one page of a search takes.

use std::time::{Duration, Instant};

/// The time after which a page ends, however few payments it has. The rest of the 50 ms that a
/// page may take is for the call to the leader, the entry in progress and the response.
const PAGE_DURATION: Duration = Duration::from_millis(15);
/// The work that a page may always do, so that a search of a short history does not depend on
/// timing, and one on a busy machine still advances.
const MIN_PAGE_COST: usize = 4_096;
/// The cost of one read from a file. Examining one payment costs 1.
pub(super) const READ_COST: usize = 16;

/// Decides when a page has done enough work. It measures time, not bytes, because a read from the
/// archive can take a thousand times as long as one from the page cache.
#[derive(Clone, Copy, Debug)]
pub(in crate::reports) struct PageBudget {
    duration: Duration,
    min_cost: usize,
    cost: usize,
    /// When the first work was done.
    start: Option<Instant>,
}

impl Default for PageBudget {
    fn default() -> Self {
        Self::new(PAGE_DURATION, MIN_PAGE_COST)
    }
}

impl PageBudget {
    /// The budget lasts for at least `duration` and `min_cost`, which must be positive.
    pub fn new(duration: Duration, min_cost: usize) -> Self {
        Self { duration, min_cost, cost: 0, start: None }
    }

    /// Records work by which the cursor has advanced.
    pub fn add_cost(&mut self, cost: usize) {
        self.start.get_or_insert_with(Instant::now);
        self.cost += cost;
    }

    pub fn is_exhausted(&self) -> bool {
        self.cost >= self.min_cost
            && self.start.is_some_and(|start| start.elapsed() >= self.duration)
    }
}
