//! A whole network on one machine or several, and the tools that test it from outside.
//!
//! A [`Devnet`] runs the ledger and every node as separate processes. [`run_bench`] offers it a
//! [`Workload`] while it applies [`Fault`]s, and records a [`History`](history::History), which
//! [`check_history`] checks. [`run_fault_test`] races every kind of call under every kind of fault,
//! and gives the same checker a more detailed [`Transcript`]. `docs/devnet.md` is the manual.

mod bench;
mod byzantine_links;
mod byzantine_member;
mod checker;
mod concurrency;
mod demo;
mod disk_usage;
mod fault_test;
mod faults;
pub mod history;
mod input;
mod network;
mod outcome;
mod recovery_times;
mod report;
mod topology;
mod transcript;
mod workload;

pub use bench::{
    BenchOptions, CallMode, Load, RemoteReport, WorkerReport, run_bench, run_scenario, run_worker,
};
pub use bench::{SoakOptions, SoakReport, run_soak};
pub use byzantine_links::ByzantineLinks;
pub use byzantine_member::{Answers, Branch, Coalition};
pub use checker::{Verdict, ViolationKind, Violations, check_history};
use concurrency::join_bounded;
pub use demo::{create_demo, run_demo};
pub use fault_test::{FaultKind, FaultTestOptions, FaultTestReport, run_fault_test};
pub use faults::{Action, Fault, generate_faults, read_faults};
pub use input::{read_deposits, read_groups, read_sites, read_trace};
pub use network::{
    Devnet, DevnetOptions, Launcher, Layout, LedgerRole, NodeState, Process, allocate_ports,
};
pub use recovery_times::{Outage, RecoveryTimes, measure_recovery};
pub use report::{GroupReport, MemberGroup, Percentiles, Report, Resources};
pub use topology::{NodeId, Target};
pub use transcript::Transcript;
pub use workload::{ScheduledPayment, Workload, WorkloadKind, WorkloadOptions};
