//! What a member whose disks may be old gets from a peer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_bounded_list;
use kupari_types::{AccountId, Batch, MAX_LOCKED_HEADERS};

use crate::message::FailureLog;

/// What a member knows that a recovering member may have forgotten.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LockReport {
    /// The nonce of the query.
    pub nonce: u64,
    /// The sender's heads that are ahead of the query's.
    pub later_heads: Vec<(AccountId, u64)>,
    /// The sender's locked chain on the recovering member, above that member's own head.
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_LOCKED_HEADERS>")]
    pub locks: Vec<Arc<Batch>>,
    /// The sender's copy of the recovering member's failed ids, if that member may lack some.
    pub failed_ids: Option<Box<FailureLog>>,
}
