//! Tests on real processes, one module per topic. [`harness::Cluster`] starts a devnet for each.

mod api;
mod catch_up;
mod counterexamples;
mod deployment;
mod devnet;
mod double_spend;
mod failover;
mod format_versions;
mod harness;
mod hosts;
mod ledger;
mod linearizability;
mod links;
mod membership;
mod payments;
mod preload;
mod promises;
mod recovery;
mod resource_limits;
mod retrying_load;
mod rollback;
mod runbook;
mod scenario;
mod soak;
mod storage;
mod treasury;
