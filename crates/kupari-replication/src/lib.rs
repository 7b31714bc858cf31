//! Deterministic log replication between the one, two or three nodes of a member.
//!
//! The nodes trust each other, but any of them may restart with an old or empty disk, and cannot
//! tell that it did. The log is Raft's. Ballots are Paxos's and, as in Viewstamped Replication,
//! promises live in memory only. [`Replica`] is the entry point.
//!
//! # Safety
//!
//! A process is a **voter** while it holds every committed entry that its node ever acknowledged,
//! and no promise that its node has forgotten can still elect anybody. A process starts as a **learner**.
//!
//! 1. Only voters count toward a commit, a round or an ordinary election, so Raft's
//!    argument applies to them unchanged.
//! 2. A leader sends entries to a learner, and promotes it, only after every other node
//!    has confirmed the leader's term since that process started (`replica/leader.rs`).
//! 3. With too few voters, every node must vote and the best log wins. That log has each
//!    committed entry that any disk still holds. No disk may hold it, so the term is flagged as a
//!    recovery (`replica/election.rs`), and as a rollback unless every write quorum has an intact log
//!    (`replica/rollback.rs`).
//! 4. Both nodes of a pair acknowledge each write, unless a register at the other members names one
//!    that may write alone. For a pair, the register replaces 2 and 3 (`replica/takeover.rs`).
//! 5. Two nodes of three that have excluded the third need not hear from it for 2 or 3
//!    (`replica/exclusion.rs`).
//! 6. A leader that is resumed from a memory snapshot commits nothing with a follower that has a later
//!    entry (`replica/memory_revert.rs`).

mod config;
mod entry;
mod log;
mod message;
mod replica;
mod stored_log;
mod witness;

pub use config::{Config, Timeouts};
pub use entry::{Entry, Payload, Snapshot};
pub use kupari_types::{Position, Term};
pub use message::{Install, Message};
pub use replica::{CpuReport, CpuSample, Exclusion, Impairment, Output, Replica, Status};
pub use stored_log::{StoredLog, Write};
pub use witness::{WitnessQuorum, WitnessRequest};
