//! Reports a member as disconnected while its machine acknowledges nothing.
//!
//! A ping's timeout must be long, because a node without CPU time answers late, and closing its link would cost a
//! handshake. But that node's kernel still acknowledges. So segments that time out repeatedly show within about a second
//! that a machine or a path has failed. The link stays open until its ping times out, so a short outage or a burst of
//! losses costs no handshake.

use super::{Endpoint, Event, Transport};

/// The consecutive retransmission timeouts after which a link is stalled. With the kernel's loss probe, that is three
/// transmissions without an answer, in 0.8 s plus four round trips.
pub(super) const MIN_STALLED_TIMEOUT_COUNT: u8 = 2;
/// With a timeout on this many links at once, others have probably failed too.
const MIN_SWEEP_LINK_COUNT: usize = 3;

impl Transport {
    /// Asks the kernel about the sending links that may have unacknowledged data, and reports the changes.
    pub(super) fn poll_stalled_links(&mut self) {
        self.has_suspect_link = false;
        let (mut timed_out_count, mut has_new_timeout) = (0, false);
        for (&endpoint, state) in &mut self.endpoints {
            let (Endpoint::Peer(_), Some(link)) = (endpoint, state.get_sending_link_mut()) else {
                continue;
            };
            let (previous_count, was_stalled) = (link.timeout_count, link.is_stalled());
            link.update_timeout_count();
            timed_out_count += usize::from(link.timeout_count > 0);
            has_new_timeout |= previous_count == 0 && link.timeout_count > 0;
            self.has_suspect_link |= link.timeout_count > 0 && !link.is_stalled();
            if link.is_stalled() != was_stalled {
                tracing::debug!(remote = ?link.remote, is_stalled = !was_stalled, "peer link changed");
                self.link_events.push_back(Event::Link { endpoint, is_connected: was_stalled });
            }
        }
        if has_new_timeout && timed_out_count >= MIN_SWEEP_LINK_COUNT {
            self.peers.scheduler.update(|scheduler, now_ms| scheduler.request_sweep(now_ms));
        }
    }
}
