//! When the member may sign a header of its own chain.
//!
//! Fraud is two different headers that continue one session at one index. A leader continues only
//! a session that it opened itself, with a nonce that it drew itself, and only from the last header
//! that it built. So at most one such header per session and index ever exists, on any disk or
//! backup, committed or not. Whoever finds that header may sign it again: the bytes are the same.

use kupari_types::{Digest, Header};

/// The right to sign a header, once the record that makes it a pending one is committed.
#[derive(Debug, PartialEq)]
pub(crate) struct HeaderPermit(Header);

impl HeaderPermit {
    pub fn into_header(self) -> Header {
        self.0
    }
}

/// The right to sign a header again at once, for its receipt. The member has signed it before its descendant.
pub(crate) struct AncestorPermit(Header);

impl AncestorPermit {
    /// Returns the permits for the `pending` headers below the one that is `certified`, if that is among them.
    pub fn list_permits<'a>(
        pending: impl Iterator<Item = &'a Header> + Clone,
        certified: &Header,
    ) -> Vec<Self> {
        let count = pending.clone().position(|header| header == certified).unwrap_or(0);
        pending.take(count).cloned().map(Self).collect()
    }

    pub fn into_header(self) -> Header {
        self.0
    }
}

/// The headers of one leader. It is never stored, so it ends with its process or term.
#[derive(Default)]
pub(crate) struct Session {
    /// The pending headers that the leader found in the member's state.
    inherited: Vec<Digest>,
    /// The last header that this leader built.
    tip: Option<Digest>,
    /// Whether that header continues a session of this leader, whose skip is therefore certified.
    is_continued: bool,
}

impl Session {
    pub fn new<'a>(inherited: impl IntoIterator<Item = &'a Header>) -> Self {
        Self {
            inherited: inherited.into_iter().map(Header::compute_digest).collect(),
            ..Self::default()
        }
    }

    /// Returns whether the child of the header with the digest `parent` may be other than a skip.
    pub fn can_continue(&self, parent: &Digest) -> bool {
        self.tip == Some(*parent)
    }

    /// Returns whether this leader's skip is certified, and every later header is its own.
    pub fn is_open(&self, head_digest: &Digest, has_pending_header: bool) -> bool {
        self.can_continue(head_digest) || self.is_continued && has_pending_header
    }

    /// Returns the permit for the pending `header`, unless signing it could be fraud.
    pub fn permit_header(&mut self, header: &Header) -> Option<HeaderPermit> {
        let digest = header.compute_digest();
        if !self.inherited.contains(&digest) && self.tip != Some(digest) {
            if !header.is_skip() && !self.can_continue(&header.previous) {
                return None;
            }
            (self.tip, self.is_continued) = (Some(digest), !header.is_skip());
        }
        Some(HeaderPermit(header.clone()))
    }
}
