//! How tokens share a listener's connections, and the memory that those connections hold.
//!
//! A new connection is always accepted, into a pool for connections without a token in which it
//! displaces the oldest. So a health check gets through however many clients are connected. Its first
//! valid token moves it to the pool of `max_connections`. If that is full, the token either displaces
//! a connection of a token that has more than its share, or is refused.

use std::cell::RefCell;

use kupari_client::api::{ErrorCode, Problem};
use kupari_pool::{Lease, Pool};
use tokio_util::sync::CancellationToken;

use super::error::ApiError;

/// The least number of connections without a token that a listener keeps open.
const MIN_ANONYMOUS_CONNECTIONS: usize = 64;

tokio::task_local! {
    /// The slot of the connection that the task serves. Handlers and response bodies run in that task.
    static SLOT: RefCell<Slot>;
}

/// The slots of one listener.
pub(super) struct SlotPools {
    anonymous: Pool,
    authenticated: Pool,
}

struct Slot {
    _lease: Lease,
    authenticated: Pool,
    /// Identifies the token of the latest request. `None` while the lease is an anonymous one.
    owner_id: Option<u64>,
    eviction: CancellationToken,
}

/// Returns how many connections without a token are open besides `max_connections`.
pub(super) fn count_anonymous_connections(max_connections: usize) -> usize {
    (max_connections / 2).max(MIN_ANONYMOUS_CONNECTIONS)
}

impl SlotPools {
    pub fn new(max_connections: usize) -> Self {
        let anonymous = Pool::new(count_anonymous_connections(max_connections));
        Self { anonymous, authenticated: Pool::new(max_connections) }
    }

    /// Takes a slot, and returns a future that runs `connection` in it until it is evicted.
    pub fn assign_slot<F: Future>(&self, connection: F) -> impl Future<Output = ()> + use<F> {
        let eviction = CancellationToken::new();
        let slot = Slot {
            _lease: self.anonymous.acquire_lease(1, &eviction),
            authenticated: self.authenticated.clone(),
            owner_id: None,
            eviction: eviction.clone(),
        };
        let connection = SLOT.scope(RefCell::new(slot), connection);
        async move { drop(eviction.run_until_cancelled(connection).await) }
    }
}

/// Charges the calling task's connection, and its later leases, to the token with `token_hash`.
pub(super) fn assign_token(token_hash: [u8; 32]) -> Result<(), ApiError> {
    let owner_id = u64::from_le_bytes(std::array::from_fn(|index| token_hash[index]));
    update_slot(|slot| {
        if slot.owner_id.is_none() {
            let lease = slot.authenticated.for_owner(owner_id).try_acquire_lease(1, &slot.eviction);
            slot._lease = lease.ok_or_else(|| {
                let detail = "the token has its whole share of api.max_connections";
                ApiError(Problem::new(ErrorCode::Overloaded, detail))
            })?;
        }
        slot.owner_id = Some(owner_id);
        Ok(())
    })
}

/// Takes `units` of `pool` for the token of the calling task's request. Eviction closes its connection.
pub(super) fn try_acquire_lease(pool: &Pool, units: usize) -> Option<Lease> {
    update_slot(|slot| pool.for_owner(slot.owner_id?).try_acquire_lease(units, &slot.eviction))
}

/// Returns the number that identifies the token of the calling task's request.
pub(super) fn get_owner_id() -> Option<u64> {
    update_slot(|slot| slot.owner_id)
}

fn update_slot<T>(operation: impl FnOnce(&mut Slot) -> T) -> T {
    SLOT.with(|slot| operation(&mut slot.borrow_mut()))
}
