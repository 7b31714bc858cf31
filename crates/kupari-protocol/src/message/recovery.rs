//! What a member that lost its disks gets from a peer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_member_list;
use kupari_types::{Batch, Digest, MemberId};

/// A member's heads and locks, without their contents.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The index of each payer's head, in member order.
    pub indexes: Vec<u64>,
    /// The digest of each lock, in member order. A lock's index is the head's plus one.
    #[borsh(deserialize_with = "decode_member_list")]
    pub locks: Vec<Option<Digest>>,
}

/// What a member knows that a recovering member does not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockReport {
    /// The nonce of the query.
    pub nonce: u64,
    /// The sender's heads that are ahead of the query's.
    pub later_heads: Vec<(MemberId, u64)>,
    /// The sender's locks above the query's heads that differ from the query's locks.
    #[borsh(deserialize_with = "decode_member_list")]
    pub locks: Vec<Arc<Batch>>,
    /// Whether `locks` was cut short to fit the message.
    pub is_truncated: bool,
}
