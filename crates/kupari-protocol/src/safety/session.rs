//! When the member may sign a header of its own chain.
//!
//! Fraud is two different headers that continue one session at one index. A leader continues only
//! a session that it opened itself, with a nonce that it drew itself, and only from the last header
//! that it built. So at most one such header per session and index ever exists, on any disk or
//! backup, committed or not. Whoever finds that header may sign it again: the bytes are the same.

use kupari_types::{Digest, Header};

/// The right to sign a header, once the record that makes it the pending one is committed.
#[derive(Debug, PartialEq)]
pub(crate) struct HeaderPermit(Header);

impl HeaderPermit {
    pub fn into_header(self) -> Header {
        self.0
    }
}

/// The headers of one leader. It is never stored, so it ends with its process or term.
#[derive(Default)]
pub(crate) struct Session {
    /// The pending header that the leader found in the member's state.
    inherited: Option<Digest>,
    /// The last header that this leader built.
    tip: Option<Digest>,
    /// Whether that header continues a session of this leader, whose skip is therefore certified.
    is_continued: bool,
}

impl Session {
    pub fn new(inherited: Option<&Header>) -> Self {
        Self { inherited: inherited.map(Header::compute_digest), ..Self::default() }
    }

    /// Returns whether the header after `head_digest` may be other than a skip.
    pub fn can_continue(&self, head_digest: &Digest) -> bool {
        self.tip == Some(*head_digest)
    }

    /// Returns whether this leader's skip is certified, and every later header is its own.
    pub fn is_open(&self, head_digest: &Digest, has_pending_header: bool) -> bool {
        self.can_continue(head_digest) || self.is_continued && has_pending_header
    }

    /// Returns the permit for the pending `header`, unless signing it could be fraud.
    pub fn permit_header(&mut self, header: &Header) -> Option<HeaderPermit> {
        let digest = Some(header.compute_digest());
        if digest != self.inherited && digest != self.tip {
            if !header.is_skip() && !self.can_continue(&header.previous) {
                return None;
            }
            (self.tip, self.is_continued) = (digest, !header.is_skip());
        }
        Some(HeaderPermit(header.clone()))
    }
}
