//! A benchmark whose clients run in worker processes on several machines.
//!
//! The coordinator assigns each member to one worker, which submits that member's payments and
//! reads its feed. Workers stream their records to the coordinator, so the drain, the checker and
//! the report see one [`History`](crate::history::History), as on a single machine.

mod clock;
mod connection;
mod coordinator;
mod messages;
mod worker;

pub use coordinator::{RemoteReport, WorkerReport};
pub(super) use coordinator::{collect_records, start_workers};
pub use worker::run_worker;
