//! The I/O around `kupari-mirror`: its link, the mirror process, and the ledger's handle to both copies.

mod link;
mod server;
mod store;
mod tls;

pub use self::server::run_mirror;
#[cfg(test)]
pub(crate) use self::server::serve_mirror;
pub(crate) use self::store::{MirrorStatus, MirroredStore, refill_copies};
