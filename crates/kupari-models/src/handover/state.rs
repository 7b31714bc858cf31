//! The state of the ledger and of the honest members.

use super::headers::{get_index, is_prefix};
use crate::search::has_bit;

pub const MEMBER_COUNT: usize = 6;
pub const NEVER: u8 = u8::MAX;

/// Returns the first epoch that a view of `epoch` does not show as retired.
pub fn get_first_live_epoch(epoch: u8) -> u8 {
    (epoch & !1).saturating_sub(1)
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    pub view_epoch: u8,
    /// Its view includes the second block of the joint `view_epoch`.
    pub has_stopped: bool,
    /// `NEVER` while it has stopped and still abstains.
    pub mark: u8,
    pub head: u8,
    /// The last locked header, or `head`.
    pub tip: u8,
    pub has_seen_seal: bool,
    pub abstains_until_epoch: u8,
    /// The bit set of headers that can name a block after its rollback.
    pub fresh_headers: u8,
    /// The next fields have left the member, so they survive its rollback. By header, the signed epochs.
    pub shares: [u8; 5],
    pub has_reported: bool,
    pub has_reported_seal: bool,
}

impl Member {
    pub fn is_abstaining(&self) -> bool {
        self.view_epoch < self.abstains_until_epoch
            && !has_bit(self.fresh_headers, self.head as usize)
    }

    pub fn merge_head(&mut self, header: u8) {
        if get_index(header) > get_index(self.head) {
            self.head = header;
            if !is_prefix(header, self.tip) {
                self.tip = header;
            }
        }
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    pub members: [Member; MEMBER_COUNT],
    pub epoch: u8,
    pub accepted: u8,
    /// By handover, the accepted head in its last block.
    pub final_heads: [u8; 2],
    pub seal_epoch: u8,
    pub has_seal_ended: bool,
    /// The latest even epoch when the seal ended with a reserve.
    pub reserve_epoch: u8,
    /// These two are bit sets of headers. After the seal, `candidates` are the reserved branches.
    pub candidates: u8,
    pub saved: u8,
    pub rollback_count: u8,
    pub unbonded_set: u8,
    /// Every view of an earlier epoch is stale.
    pub min_view_epoch: u8,
    /// The nodes of member 0 that have only its frozen key.
    pub old_nodes: Option<Member>,
    /// The bit set of headers that name a block which shows that key as frozen.
    pub headers_after_freeze: u8,
    pub is_migrated: bool,
    /// Only in the progress check.
    pub is_byzantine_silent: bool,
}
