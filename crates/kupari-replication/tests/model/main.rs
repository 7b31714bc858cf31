//! Exhaustive checks of an abstract model of promotion.
//!
//! Each model takes the guard to leave out. With every guard in place no state may violate its
//! invariant, and without any one of them the checker must find a state that does.

mod promotion;
mod replication;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

/// The name of each model's invariant. Its other properties are states that must be reachable.
const SAFETY: &str = "safety";

fn get_thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |count| count.get().min(8))
}

fn assert_safe<M>(model: M)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().threads(get_thread_count()).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_unsafe<M>(model: M)
where
    M: Model<
            State: Debug + Hash + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let builder = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = builder.threads(get_thread_count()).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(SAFETY).into_actions());
}
