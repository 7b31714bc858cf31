//! What each type of message can cost its receiver.
//!
//! The transport gives every member a fair share of messages and bytes per second. That bounds all
//! work that is linear in the size of a message. Anything beyond that must be charged to the sender
//! in a [`FairShare`](kupari_types::FairShare), and anything that is kept must have a limit per
//! sender, or be evicted by the sender's [`Usage`](kupari_types::Usage). So a member that floods uses
//! up its own share and the spare one, but never an honest member's.

use kupari_types::ledger::{MAX_PAYEE_LIMIT_SUM, PAYEES_PER_MIN_BOND};
use kupari_types::{MAX_LOCKED_HEADERS, MAX_LOCKED_PAYMENTS, legacy};

use crate::scheduler::Traffic;

/// The largest encoded peer message: a full cut of 1,024 members plus the recent batches.
pub const MAX_PEER_MESSAGE_BYTES: usize = 16 << 20;
/// The largest sum of `Batch::estimate_size` in a bundle.
pub const MAX_BUNDLE_BYTES: usize = 4 << 20;
/// For a message about one round. By then the round is over, or has been repeated.
pub(crate) const ROUND_LIFETIME_MS: u64 = 2_000;
/// For any other message. By then its receiver has asked another member.
pub(crate) const LIFETIME_MS: u64 = 10_000;
/// Enough for a header with its certificate and path.
const FIXED_BYTES: usize = 4 << 10;
/// Enough for a signed header.
pub(crate) const LIST_ITEM_BYTES: usize = 512;
/// Enough for an id and an index of each light account that the payee limits allow.
pub(crate) const LIGHT_LIST_BYTES: usize =
    14 * (MAX_PAYEE_LIMIT_SUM / PAYEES_PER_MIN_BOND) as usize;
/// Enough for the headers of a window.
pub(crate) const WINDOW_HEADER_BYTES: usize = MAX_LOCKED_HEADERS * LIST_ITEM_BYTES;
/// Enough for the batches of a window.
pub(crate) const WINDOW_BYTES: usize = WINDOW_HEADER_BYTES + 12 * MAX_LOCKED_PAYMENTS;
/// Enough for the payments of a batch in format 1 or 2, which exceed any rows.
pub(crate) const BATCH_BYTES: usize = 12 * legacy::MAX_BATCH_PAYMENTS;

/// The work of handling a message, beyond what is linear in its size or in the number of members.
pub(crate) enum Work {
    /// None.
    Linear,
    /// Done later, at a pace that the role or the job queue sets.
    Paced,
    /// Done at once, so the message is dropped while its sender has no allowance for verification.
    /// Unless it advances the cut, the sender pays this much, and for each certificate that was checked.
    Verification { base_cost_us: u64 },
}

pub(crate) struct Bound {
    /// No honest member sends a larger encoding.
    pub max_bytes: usize,
    pub work: Work,
}

impl Bound {
    pub fn new(variable_bytes: usize, work: Work) -> Self {
        Self { max_bytes: FIXED_BYTES + variable_bytes, work }
    }
}

/// What a domain states about each of its peer messages.
pub(crate) trait MessageLimits {
    /// Returns how the message is sent.
    fn get_traffic(&self) -> Traffic;

    /// Returns what the message can cost its receiver.
    fn get_bound(&self, member_count: usize) -> Bound;
}
