//! Marks each session with the node of a pair that opened it.
//!
//! A former sole writer whose log lacks a header must know which node built it. Its own header means
//! that its disk is old. Its sibling's means that the sibling may have writes that no other disk has.

use kupari_types::Header;

use crate::NodeOptions;

/// The lowest bit of a node's sessions. It is clear for the first of a member's remaining nodes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SessionTag(bool);

impl SessionTag {
    pub fn new(options: &NodeOptions) -> Self {
        Self(options.replicas.first() != Some(&options.replica))
    }

    /// Returns the `nonce` of a skip, changed so that its session has this tag.
    pub fn tag_nonce(self, nonce: [u8; 16]) -> [u8; 16] {
        (u128::from_le_bytes(nonce) & !1 | u128::from(self.0)).to_le_bytes()
    }

    /// Returns whether the session of `header`, if it has one, has this tag. Earlier releases drew
    /// that bit at random.
    pub fn matches_header(self, header: &Header) -> bool {
        header.session.is_none_or(|session| session & 1 == u64::from(self.0))
    }
}
