//! The links, dialers and unsent messages of one [`Endpoint`](super::Endpoint).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kupari_protocol::scheduler::Traffic;
use tokio::time::Instant;

use super::connector::Task;
use super::limits::Limits;
use super::link::Link;
use crate::backoff::Backoff;

/// A link that closes before this age does not reset the backoff.
const STABLE_LINK_AGE: Duration = Duration::from_secs(2);
/// A message that has waited this long for a link is not worth sending.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// Larger messages do not wait for a link.
const MAX_BACKLOG_MESSAGE_BYTES: usize = 16 * 1_024;

pub(super) struct EndpointState {
    /// Oldest first. The last one sends.
    pub links: Vec<Link>,
    /// Empty while there is a link.
    pub dialers: Vec<Task>,
    /// The newest messages that were sent while there was no link.
    backlog: VecDeque<(Instant, Traffic, Bytes)>,
    backoff: Backoff,
    limits: &'static Limits,
}

impl EndpointState {
    pub fn new(limits: &'static Limits) -> Self {
        let (links, dialers, backlog) = Default::default();
        Self { links, dialers, backlog, backoff: limits.backoff, limits }
    }

    /// Makes `link` the sending link.
    pub fn add_link(&mut self, link: Link) {
        for (traffic, bytes) in self.take_backlog() {
            link.send_message(traffic, bytes, None)
                .expect("a full backlog fits in an empty send queue");
        }
        if self.links.len() == self.limits.max_link_count {
            self.links.remove(0);
        }
        self.links.push(link);
        // A listener finishes its handshake after the dialer, so this never cancels a connection
        // that the remote end already uses.
        self.dialers.clear();
    }

    /// Keeps a small message for a link that is being established.
    pub fn defer_message(&mut self, traffic: Traffic, bytes: Bytes) {
        if self.dialers.is_empty() || bytes.len() > MAX_BACKLOG_MESSAGE_BYTES {
            return;
        }
        self.backlog.push_back((Instant::now(), traffic, bytes));
        if self.backlog.len() > self.limits.max_backlog_messages {
            self.backlog.pop_front();
        }
    }

    /// Empties the backlog, and returns the messages that are still worth sending.
    pub fn take_backlog(&mut self) -> impl Iterator<Item = (Traffic, Bytes)> {
        let messages = std::mem::take(&mut self.backlog).into_iter();
        messages
            .filter(|(queued_at, ..)| queued_at.elapsed() < MAX_BACKLOG_AGE)
            .map(|(_, traffic, bytes)| (traffic, bytes))
    }

    /// Returns how long to wait before dialing, now that `closed_link` was the last one to close.
    pub fn take_redial_delay(&mut self, closed_link: &Link) -> Duration {
        if closed_link.opened_at.elapsed() >= STABLE_LINK_AGE {
            self.backoff.reset();
        }
        self.backoff.take_delay()
    }
}
