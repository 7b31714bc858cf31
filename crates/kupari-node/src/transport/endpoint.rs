//! The links, dialers and unsent messages of one [`Endpoint`](super::Endpoint).

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kupari_protocol::scheduler::Traffic;
use kupari_types::RateLimit;
use tokio::time::Instant;

use super::NodeId;
use super::connector::Task;
use super::limits::Limits;
use super::link::{Link, LinkId};
use crate::backoff::Backoff;

/// A link that closes before this age does not reset the backoff.
const STABLE_LINK_AGE: Duration = Duration::from_secs(2);
/// A message that has waited this long for a link is not worth sending.
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(1);
/// Larger messages do not wait for a link.
const MAX_BACKLOG_MESSAGE_BYTES: usize = 16 * 1_024;
/// The announcements of leadership that one member may make. Each costs the core as much as a new link.
const ANNOUNCEMENT_LIMIT: RateLimit = RateLimit::new(2, 16);

pub(super) struct EndpointState {
    /// In the order in which they opened or last announced a role.
    pub links: Vec<Link>,
    /// A new link that sends cancels them all.
    pub dialers: Vec<(NodeId, Task)>,
    /// The newest messages that were sent while there was no link.
    backlog: VecDeque<(Instant, Traffic, Bytes)>,
    backoff: Backoff,
    announcements: RateLimit,
    created_at: Instant,
    limits: &'static Limits,
}

impl EndpointState {
    pub fn new(limits: &'static Limits) -> Self {
        let (links, dialers, backlog) = Default::default();
        Self {
            links,
            dialers,
            backlog,
            backoff: limits.backoff,
            announcements: ANNOUNCEMENT_LIMIT,
            created_at: Instant::now(),
            limits,
        }
    }

    pub fn get_sending_link(&self) -> Option<&Link> {
        self.links.iter().rfind(|link| link.may_send)
    }

    pub fn get_sending_link_mut(&mut self) -> Option<&mut Link> {
        self.links.iter_mut().rfind(|link| link.may_send)
    }

    pub fn has_link(&self, remote: NodeId) -> bool {
        self.links.iter().any(|link| link.remote == remote)
    }

    /// Adds `link`, which becomes the sending link if it may send.
    pub fn add_link(&mut self, link: Link) {
        if link.may_send {
            for (traffic, bytes) in self.take_backlog() {
                // If the queue is full, the next message closes the link.
                let _ = link.send_message(traffic, bytes, None);
            }
        }
        // A listener finishes its handshake after the dialer, so this never cancels a connection
        // that the remote end already uses.
        self.dialers.retain(|(remote, _)| !link.may_send && *remote != link.remote);
        self.links.push(link);
        if self.links.len() > self.limits.max_link_count {
            let is_oldest_sending = self.links.iter().rposition(|link| link.may_send) == Some(0);
            self.links.remove(usize::from(is_oldest_sending));
        }
    }

    pub fn remove_link(&mut self, id: LinkId) -> Option<Link> {
        let link = self.links.remove(self.links.iter().position(|link| link.id == id)?);
        if link.opened_at.elapsed() >= STABLE_LINK_AGE {
            self.backoff.reset();
        }
        Some(link)
    }

    /// Handles an announcement on link `id`. One above the rate limit closes the link.
    pub fn set_remote_role(&mut self, id: LinkId, is_leading: bool) {
        let now_ms = self.created_at.elapsed().as_millis() as u64;
        if let Some(mut link) = self.remove_link(id)
            && (!is_leading || self.announcements.try_acquire(now_ms))
        {
            link.may_send = is_leading;
            self.add_link(link);
        }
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

    /// Returns how long to wait before dialing, now that no link sends.
    pub fn take_redial_delay(&mut self) -> Duration {
        self.backoff.take_delay()
    }
}
