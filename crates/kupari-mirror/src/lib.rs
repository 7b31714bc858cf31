//! Keeps the ledger's data on two machines, so that either may come back old, empty or corrupt.
//!
//! The [`Primary`] runs in the process that produces blocks, and sends every request. The [`Mirror`]
//! only stores bytes. Both are deterministic, and reach the world through [`Disk`] and [`Link`].
//!
//! 1. A block is appended to the mirror by compare-and-swap, then stored locally, then published.
//! 2. At each connection the shorter chain adopts the longer. Chains that diverge are a fatal error,
//!    unless the difference is only the mirror's latest block, which the primary never stored.
//! 3. A new connection invalidates the requests of earlier ones.
//! 4. A height counts as the latest only after the mirror has confirmed it.
//! 5. A file that one side lacks or has corrupted is copied from the other.
//!
//! Adoption copies only the [`Manifest`], so blocks resume at once. All other files are immutable
//! and named by it with their digests, so rule 5 copies them in the background.

mod manifest;
pub mod memory;
mod mirror;
mod primary;
mod store;
#[cfg(test)]
mod tests;

pub use manifest::{Catalog, Commit, FileName, Head, Manifest, RETAINED_BLOCK_COUNT};
pub use mirror::{CheckDepth, Mirror, Request, Response, SessionId};
pub use primary::{Error, Link, Primary, RepairStatus};
pub use store::{Disk, Store};
