//! Runs the real [`kupari_replication::Replica`] against simulated disks, links, witnesses and a ledger.
//! Every test runs under [`checker::Checker`], which panics at the first broken promise.

mod checker;
mod cluster;
mod fitness;
mod memory_snapshot;
mod migration;
mod node;
mod pair;
mod probes;
mod random_faults;
mod rollback;
mod single;
mod snapshots;
mod starvation;
mod three_nodes;
mod witnesses;
