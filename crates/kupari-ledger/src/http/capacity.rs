//! Connections or bytes that anyone may use, and of which the oldest are evicted to make room.
//!
//! A flood would thus evict every slow request. So the members can reserve half of the capacity, in
//! fair shares, and a reserved allocation is renewed instead. Without a reservation it is like any other.

use std::sync::{Mutex, MutexGuard};

use kupari_pool::{Lease, Pool};
use kupari_types::AccountId;
use tokio_util::sync::CancellationToken;

/// Clones share the units.
#[derive(Clone)]
pub(super) struct Capacity {
    allocations: Pool,
    reservations: Pool,
}

/// A part of a [`Capacity`], which dropping it returns. Its holder must await [`Self::wait_for_eviction`].
pub(super) struct Allocation {
    capacity: Capacity,
    state: Mutex<State>,
}

struct State {
    unit_count: usize,
    lease: Lease,
    eviction: CancellationToken,
    /// The token is cancelled if a member with a smaller share takes the reservation.
    reservation: Option<(Lease, CancellationToken)>,
}

impl Capacity {
    pub fn new(unit_count: usize) -> Self {
        Self { allocations: Pool::new(unit_count), reservations: Pool::new(unit_count / 2) }
    }

    pub fn allocate_units(&self, unit_count: usize) -> Allocation {
        let eviction = CancellationToken::new();
        let lease = self.allocations.acquire_lease(unit_count, &eviction);
        let state = State { unit_count, lease, eviction, reservation: None };
        Allocation { capacity: self.clone(), state: Mutex::new(state) }
    }

    #[cfg(test)]
    pub fn get_used_units(&self) -> usize {
        self.allocations.get_used_units()
    }
}

impl Allocation {
    pub fn add_units(&self, unit_count: usize) {
        let mut state = self.lock_state();
        state.unit_count += unit_count;
        state.lease.add_units(unit_count);
    }

    /// Reserves the allocation if the share of `member` has room. It must not exceed `max_unit_count` later.
    pub fn reserve_units(&self, member: AccountId, max_unit_count: usize) {
        let mut state = self.lock_state();
        if !state.is_reserved() {
            let pool = self.capacity.reservations.for_owner(member.0.into());
            let eviction = CancellationToken::new();
            state.reservation =
                pool.try_acquire_lease(max_unit_count, &eviction).zip(Some(eviction));
        }
    }

    /// Returns once the holder must free the units.
    pub async fn wait_for_eviction(&self) {
        loop {
            let eviction = self.lock_state().eviction.clone();
            eviction.cancelled().await;
            let mut state = self.lock_state();
            if !state.is_reserved() {
                return;
            }
            // This evicts the next oldest, and half of a full capacity is not reserved.
            state.eviction = CancellationToken::new();
            state.lease =
                self.capacity.allocations.acquire_lease(state.unit_count, &state.eviction);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the allocation panics")
    }
}

impl State {
    fn is_reserved(&self) -> bool {
        self.reservation.as_ref().is_some_and(|(_, eviction)| !eviction.is_cancelled())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn member_takes_its_share_from_one_that_has_reserved_everything() {
        let capacity = Capacity::new(8);
        let allocate = |member| {
            let allocation = capacity.allocate_units(1);
            allocation.reserve_units(AccountId(member), 1);
            allocation
        };
        let mut allocations = Vec::from_iter([1, 1, 1, 1, 1, 1, 0].map(allocate).map(Some));
        let mut flood = Vec::new();
        for _ in 0..20 {
            flood.push(capacity.allocate_units(1));
            for allocation in &mut allocations {
                allocation.take_if(|held| held.wait_for_eviction().now_or_never().is_some());
            }
        }
        let survivors = Vec::from_iter(allocations.iter().map(Option::is_some));
        assert_eq!(survivors, [false, true, true, true, false, false, true]);
        assert_eq!(capacity.get_used_units(), 8);
    }
}
