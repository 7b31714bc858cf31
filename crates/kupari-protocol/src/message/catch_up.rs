//! What a member that is behind gets from a peer.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_member_list;
use kupari_types::{CutEntry, Head, PaymentList};

/// Brings the receiver's cut up to the sender's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutUpdate {
    /// Payers whose missing batches the sender no longer has.
    #[borsh(deserialize_with = "decode_member_list")]
    pub entries: Vec<CutEntry>,
    /// The missing batches of the other payers, in index order for each.
    pub batches: Vec<(Arc<Head>, PaymentList)>,
}
