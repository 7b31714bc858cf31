//! What each type of message can cost its receiver.
//!
//! The transport gives every member a fair share of messages and bytes per second. That bounds all
//! work that is linear in the size of a message. Anything beyond that must be charged to the sender
//! in a [`FairShare`](kupari_types::FairShare), and anything that is kept must have a limit per
//! sender, or be evicted by the sender's [`Usage`](kupari_types::Usage). So a member that floods uses
//! up its own share and the spare one, but never an honest member's.

use kupari_types::{MAX_BATCH_PAYMENTS, MAX_BATCH_REMITTANCE_BYTES};

use crate::message::{
    MAX_BUNDLE_BYTES, MAX_FAILURE_CAPACITY, MAX_PEER_MESSAGE_BYTES, MAX_SHARD_BYTES, PeerMessage,
};
use crate::step::peers::BATCH_COST_US;

/// Enough for a header with its certificate and path.
const FIXED_BYTES: usize = 4 << 10;
/// Enough for a signed header.
const LIST_ITEM_BYTES: usize = 512;
const FUNDS_QUERY_COST_US: u64 = 100;
const BATCH_BYTES: usize = 12 * MAX_BATCH_PAYMENTS;
const FAILURE_LOG_BYTES: usize = 8 * MAX_FAILURE_CAPACITY;
/// The texts of one batch, and their lengths.
const REMITTANCE_BYTES: usize = MAX_BATCH_REMITTANCE_BYTES + 32 * MAX_BATCH_PAYMENTS;

/// The work of handling a message, beyond what is linear in its size or in the number of members.
pub(super) enum Work {
    /// None.
    Linear,
    /// Done later, at a pace that the role or the job queue sets.
    Paced,
    /// Done at once, so the message is dropped while its sender has no allowance for verification.
    /// Unless it advances the cut, the sender pays this much, and for each certificate that was checked.
    Verification { base_cost_us: u64 },
}

pub(super) struct Bound {
    /// No honest member sends a larger encoding.
    pub max_bytes: usize,
    pub work: Work,
}

pub(super) fn get_bound(message: &PeerMessage, member_count: usize) -> Bound {
    use PeerMessage as Message;
    use Work::{Linear, Paced, Verification};

    let list_bytes = LIST_ITEM_BYTES * member_count;
    let (variable_bytes, work) = match message {
        // One batch per payer is queued, and bundled on that payer's share of bytes.
        Message::Submit(_) => (BATCH_BYTES, Verification { base_cost_us: BATCH_COST_US }),
        // One pairing each. Certified bundles that are ahead of the cut are kept up to 8 MiB.
        Message::Certificate { .. } | Message::Certified(_) => {
            (0, Verification { base_cost_us: 0 })
        }
        // Three per sender and 32 MiB in all are held for 20 s, and examined in turns.
        Message::Bundle(_) => (MAX_BUNDLE_BYTES + list_bytes, Paced),
        // Hashed, and then dropped unless it counts as the `Bundle` of a notice.
        Message::RelayedBundle(_) => (MAX_BUNDLE_BYTES + list_bytes, Linear),
        // 12 MiB per sender is awaited for 10 s. Decoding and forwarding have a rate per expected
        // aggregator, and one for all others, beyond which the bundle is fetched.
        Message::BundleNotice(..) => (MAX_PEER_MESSAGE_BYTES, Paced),
        // Hashed once. Without a notice, it is kept for 2 s in the sender's equal share of memory.
        Message::Shard(_) => (MAX_SHARD_BYTES, Linear),
        // Kept unverified for 20 s, in 32 MiB for all payers.
        Message::Remittances { .. } => (REMITTANCE_BYTES, Linear),
        // One per sender and round. An invalid share costs a bisection, and bans its sender.
        Message::Endorse { .. } => (0, Paced),
        // One per sender and round. A checked signature isolates its payer, or bans the sender.
        Message::Refuse { .. } => (list_bytes, Linear),
        // One is kept per sender and round.
        Message::Defer { .. } => (0, Linear),
        // One job of each type per sender, which waits for the sender's share of answer bytes.
        Message::CutRequest(_) | Message::LockQuery { .. } | Message::Audit(_) => {
            (list_bytes, Paced)
        }
        Message::ReceiptQuery(_) | Message::FetchBundle(_) => (0, Paced),
        // One job per sender. A pairing yields a proof of conflicting certificates, or bans the sender.
        Message::AuditHead(_) => (0, Paced),
        // Dropped unless asked for. Each header is checked once, and the sender pays for unusable ones.
        Message::CutReply(_) => (MAX_PEER_MESSAGE_BYTES, Verification { base_cost_us: 0 }),
        // Dropped unless asked for. At most 16 pairings, on another thread. A receipt is stored once.
        Message::ReceiptPage(_) => (MAX_PEER_MESSAGE_BYTES, Paced),
        // Dropped unless asked for. One signature is checked per sender and recovery.
        Message::LockReport(_) => (BATCH_BYTES + FAILURE_LOG_BYTES + list_bytes, Paced),
        // Each replaces the sender's previous one.
        Message::Announce(_) | Message::LinkReport { .. } => (list_bytes, Linear),
        Message::Time { .. } | Message::ProbeReply { .. } | Message::LinkReportAck(_) => {
            (0, Linear)
        }
        // Affects only the sender's own relays.
        Message::MissingShards { .. } => (0, Linear),
        // The answer has a fixed size, and counts once per sender and query.
        Message::HeightBoundQuery { .. } | Message::HeightBound { .. } => (0, Linear),
        // The answer sums the locked payments to the sender.
        Message::FundsQuery { .. } => (0, Verification { base_cost_us: FUNDS_QUERY_COST_US }),
        // Dropped unless asked for. One is kept per sender.
        Message::FundsReport { .. } => (list_bytes, Linear),
        // Gets one answer of two bytes.
        Message::Probe => (0, Linear),
        // Any number of them cause one header per block.
        Message::NameBlock { .. } => (0, Linear),
        // A query gets one report, and one report is kept per sender.
        Message::HeightQuery { .. } | Message::HeightReport { .. } => (0, Linear),
        // Has a fixed size, and is handled by the node. Ten requests per second are verified for each
        // sender, and replace its one register. A reply counts once per round.
        Message::Failover(_) => (0, Paced),
        // One job per sender, which waits for the sender's share of answer bytes. One log each is kept.
        Message::FailedIds { .. } => (FAILURE_LOG_BYTES, Paced),
        // Dropped unless asked for.
        Message::FailedIdsAck { .. } => (FAILURE_LOG_BYTES, Paced),
    };
    Bound { max_bytes: FIXED_BYTES + variable_bytes, work }
}
