//! The replicated log on disk.
//!
//! The log alternates between two files. A *generation* starts at offset 0 of one of them with a
//! `Write::Replace`, and each group commit adds one frame. The next generation overwrites the
//! other file, so the current one stays intact until its successor is durable, and a commit
//! rarely changes file system metadata, which is what makes a sync slow.
//!
//! Three rules make a crash at any point safe:
//!
//! 1. A frame is written only after the previous one is durable, and shares no sector with it. So
//!    only the last frame can be torn, and a later frame of the same generation proves corruption.
//! 2. Every frame carries its generation's random salt. Bytes left by an earlier generation never
//!    pass as a frame, even if a peer chose them.
//! 3. A generation is never reopened for writing: recovery copies what it read into a new one. So
//!    a frame beyond a damaged one never becomes reachable again, and the state that recovery
//!    returns is durable even if the previous run's last sync failed.
//!
//! Damage that looks like a crash, and a copy of the files, show in the [`end_record`].

mod end_record;
mod files;
mod frame;
mod reader;
mod writer;

pub(crate) use end_record::EndRecordSyncer;
pub(super) use end_record::{EndRecordFile, LogEnd};
pub(super) use files::LogFiles;
pub(super) use reader::{Generation, LogScan};
pub use writer::{LogQueue, LogWriter};
