//! A limit on the memory or connections that untrusted parties hold together.
//!
//! A semaphore makes the newest arrival wait, so whoever takes its permits and stalls locks
//! everybody else out. A full [`Pool`] evicts the oldest lease of its heaviest owner instead. Parties
//! that cannot be told apart are one owner: an honest one finishes quickly, and is evicted only if
//! newer ones fill the pool meanwhile.

mod http_socket;
mod listener;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use self::http_socket::{HttpSocket, configure_http_socket};
pub use self::listener::bind_listener;

/// The time constant of an owner's moving average.
const AVERAGING_TIME: Duration = Duration::from_secs(60);

/// One owner's access to a number of units, such as bytes or connections. Clones share them.
#[derive(Clone)]
pub struct Pool {
    state: Arc<Mutex<State>>,
    owner_id: u64,
}

struct State {
    capacity: usize,
    used_units: usize,
    next_lease_id: u64,
    owners: BTreeMap<u64, Owner>,
}

struct Owner {
    units: usize,
    /// The moving average of `units` at `updated_at`.
    average_units: f64,
    updated_at: Instant,
    /// Oldest first.
    leases: BTreeMap<u64, (usize, CancellationToken)>,
}

/// A share of a [`Pool`], which dropping it returns.
pub struct Lease {
    pool: Pool,
    id: u64,
}

impl Pool {
    /// Creates a pool of `capacity` units, for owner 0.
    pub fn new(capacity: usize) -> Self {
        let state = State { capacity, used_units: 0, next_lease_id: 0, owners: BTreeMap::new() };
        Self { state: Arc::new(Mutex::new(state)), owner_id: 0 }
    }

    /// Returns the same pool for another owner. It remembers every owner, so only authenticated
    /// parties may determine `owner_id`.
    pub fn for_owner(&self, owner_id: u64) -> Self {
        Self { state: self.state.clone(), owner_id }
    }

    /// Takes `units`. Eviction cancels `eviction`, and the holder must then free them promptly.
    ///
    /// The heaviest owner is the one that has held the most in the last minute. So owners that keep
    /// the pool full lose their leases to one that briefly needs a large one.
    pub fn acquire_lease(&self, units: usize, eviction: &CancellationToken) -> Lease {
        self.insert_lease(&mut self.lock_state(), units, eviction)
    }

    /// Like [`Self::acquire_lease`], but for units that honest owners hold for long. Evicts only from an
    /// owner that holds more than this one would, and otherwise returns `None`.
    pub fn try_acquire_lease(&self, units: usize, eviction: &CancellationToken) -> Option<Lease> {
        let mut state = self.lock_state();
        let own_units = state.get_owner(self.owner_id).units + units;
        while state.used_units + units > state.capacity {
            let heavier_owners = state.owners.iter().filter(|(_, owner)| owner.units > own_units);
            let (&owner_id, _) = heavier_owners.max_by_key(|(_, owner)| owner.units)?;
            state.evict_oldest_lease(owner_id);
        }
        Some(self.insert_lease(&mut state, units, eviction))
    }

    /// Returns the units of all leases that are neither dropped nor evicted.
    pub fn get_used_units(&self) -> usize {
        self.lock_state().used_units
    }

    fn insert_lease(&self, state: &mut State, units: usize, eviction: &CancellationToken) -> Lease {
        let id = state.next_lease_id;
        state.next_lease_id += 1;
        state.get_owner(self.owner_id).leases.insert(id, (0, eviction.clone()));
        state.add_units(self.owner_id, id, units);
        Lease { pool: self.clone(), id }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder of the lock panics")
    }
}

impl State {
    fn get_owner(&mut self, owner_id: u64) -> &mut Owner {
        self.owners.entry(owner_id).or_insert_with(|| Owner {
            units: 0,
            average_units: 0.0,
            updated_at: Instant::now(),
            leases: BTreeMap::new(),
        })
    }

    fn add_units(&mut self, owner_id: u64, lease_id: u64, units: usize) {
        let owner = self.get_owner(owner_id);
        let Some((lease_units, _)) = owner.leases.get_mut(&lease_id) else { return };
        *lease_units += units;
        owner.set_units(owner.units + units);
        self.used_units += units;
        while self.used_units > self.capacity
            && let Some(owner_id) = self.find_highest_average()
        {
            self.evict_oldest_lease(owner_id);
        }
    }

    fn find_highest_average(&self) -> Option<u64> {
        let (holders, now) =
            (self.owners.iter().filter(|(_, owner)| owner.units > 0), Instant::now());
        let averages = holders.map(|(&id, owner)| (id, owner.compute_average_units(now)));
        averages.max_by(|(_, left), (_, right)| left.total_cmp(right)).map(|(id, _)| id)
    }

    fn evict_oldest_lease(&mut self, owner_id: u64) {
        let oldest_id = self.get_owner(owner_id).leases.keys().next().copied();
        if let Some(eviction) = oldest_id.and_then(|id| self.remove_lease(owner_id, id)) {
            eviction.cancel();
        }
    }

    fn remove_lease(&mut self, owner_id: u64, lease_id: u64) -> Option<CancellationToken> {
        let owner = self.get_owner(owner_id);
        let (units, eviction) = owner.leases.remove(&lease_id)?;
        owner.set_units(owner.units - units);
        self.used_units -= units;
        Some(eviction)
    }
}

impl Owner {
    fn compute_average_units(&self, now: Instant) -> f64 {
        let weight = -(-(now - self.updated_at).div_duration_f64(AVERAGING_TIME)).exp_m1();
        self.average_units + weight * (self.units as f64 - self.average_units)
    }

    fn set_units(&mut self, units: usize) {
        let now = Instant::now();
        (self.average_units, self.updated_at) = (self.compute_average_units(now), now);
        self.units = units;
    }
}

impl Lease {
    /// Takes `units` more. The lease keeps its age.
    pub fn add_units(&self, units: usize) {
        self.pool.lock_state().add_units(self.pool.owner_id, self.id, units);
    }

    /// Returns the units before the lease is dropped. It can no longer be evicted.
    pub fn release_units(&self) {
        self.pool.lock_state().remove_lease(self.pool.owner_id, self.id);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.release_units();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_holders_are_evicted_until_the_rest_fit() {
        let (pool, tokens) = (Pool::new(10), [(); 4].map(|()| CancellationToken::new()));
        let leases = tokens.each_ref().map(|token| pool.acquire_lease(2, token));
        let list_evictions = || tokens.each_ref().map(CancellationToken::is_cancelled);
        leases[3].add_units(2);
        assert_eq!(list_evictions(), [false; 4]);
        leases[1].release_units();
        leases[3].add_units(5);
        assert_eq!(list_evictions(), [true, false, true, false]);
        leases[0].add_units(100);
        assert_eq!(pool.get_used_units(), 9);
        drop(leases);
        assert_eq!(pool.get_used_units(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn owners_that_keep_the_pool_full_do_not_evict_a_large_and_brief_lease() {
        let (pool, honest_eviction) = (Pool::new(6_400), CancellationToken::new());
        let fill_pool = || -> Vec<Lease> {
            (1..100).map(|id| pool.for_owner(id).acquire_lease(64, &Default::default())).collect()
        };
        let old_leases = fill_pool();
        tokio::time::advance(Duration::from_secs(60)).await;
        drop(old_leases);
        let _honest_lease = pool.acquire_lease(1_600, &honest_eviction);
        tokio::time::advance(Duration::from_secs(1)).await;
        let _new_leases = fill_pool();
        assert!(!honest_eviction.is_cancelled());
    }

    #[tokio::test(start_paused = true)]
    async fn new_owner_takes_free_units_but_not_the_share_of_another() {
        let (pool, eviction) = (Pool::new(10), CancellationToken::new());
        let acquire_all = |owner_id, limit| -> Vec<Lease> {
            (0..limit)
                .filter_map(|_| pool.for_owner(owner_id).try_acquire_lease(1, &eviction))
                .collect()
        };
        let _modest_leases = acquire_all(1, 3);
        tokio::time::advance(Duration::from_secs(60)).await;
        let greedy_leases = acquire_all(2, 100);
        assert_eq!((greedy_leases.len(), eviction.is_cancelled()), (7, false));
        let third_leases = acquire_all(3, 3);
        assert_eq!((third_leases.len(), eviction.is_cancelled()), (3, true));
        drop(greedy_leases);
        assert_eq!(pool.get_used_units(), 6);
    }
}
