//! Decides when other members are dialed.
//!
//! A dialer's first attempt starts at once, because a failover waits for it. If the retries did too, all that
//! began during an outage would succeed in the same second, and their handshakes would take the cores of the
//! members that had no fault. So a retry needs a permit. It returns the permit when it succeeds, or else after
//! [`PERMIT_TIME`]. That limits both the failing attempts per second and the handshakes in progress.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, timeout_at};

/// The longest time for which a retry holds its permit.
pub(super) const PERMIT_TIME: Duration = Duration::from_secs(1);
/// The permits of a leader for the nodes that probably lead their members. With a round trip of 80 ms they allow 33 links per second.
pub(super) const PRIMARY_PERMIT_COUNT: usize = 8;
/// The permits for all other retries, which must leave the cores to the links between leaders.
pub(super) const SECONDARY_PERMIT_COUNT: usize = 2;

/// How much later than a member's presumed leader its other nodes are dialed. It is about the time that a new
/// leader's handshakes with all leaders take.
const SECONDARY_DELAY_PER_MEMBER: Duration = Duration::from_millis(3);
/// How long after it has begun to lead or stand by a node may hold links to nodes that failed together with its sibling.
const TAKEOVER_DURATION: Duration = Duration::from_secs(5);
/// How long a new process waits for a sibling that leads, before it dials other members without leading. It exceeds
/// the sibling's longest delay between dials.
const SIBLING_WAIT: Duration = Duration::from_millis(400);

/// When the dialers of one endpoint make their first attempts.
#[derive(Debug, PartialEq)]
pub(super) struct DialTimes {
    pub primary: Instant,
    /// The time for the secondary dialers if the primary one has been refused.
    pub earliest_secondary: Instant,
    pub latest_secondary: Instant,
}

/// What decides the [`DialTimes`] for other members. Of two nodes, the one that became active later opens the link.
pub(super) struct DialSchedule {
    started_at: Instant,
    /// When the node last began to lead or stand by.
    pub activated_at: Instant,
}

impl DialSchedule {
    pub fn new(now: Instant) -> Self {
        Self { started_at: now, activated_at: now }
    }

    /// Returns the times for a node that has become active, or has new routes.
    pub fn plan_first_dials(
        &self,
        now: Instant,
        member_count: usize,
        is_leading: bool,
    ) -> DialTimes {
        let primary = if is_leading { now } else { now.max(self.started_at + SIBLING_WAIT) };
        let latest_secondary = primary + SECONDARY_DELAY_PER_MEMBER * member_count as u32;
        DialTimes { primary, earliest_secondary: primary, latest_secondary }
    }

    /// Returns the times from `start` on for a member whose link has closed. Its next leader dials every member, and
    /// dials in the other direction would double that node's handshakes. But it dials none to which it has a stale link.
    pub fn plan_redials(&self, start: Instant, member_count: usize) -> DialTimes {
        let secondary = match start < self.activated_at + TAKEOVER_DURATION {
            true => start,
            false => start + SECONDARY_DELAY_PER_MEMBER * member_count as u32,
        };
        DialTimes { primary: start, earliest_secondary: secondary, latest_secondary: secondary }
    }
}

/// The permits of one node. Clones share them, and each kind is granted in the order of the requests.
#[derive(Clone)]
pub(super) struct RetryBudget {
    primary: Arc<Semaphore>,
    secondary: Arc<Semaphore>,
    is_leading: watch::Sender<bool>,
}

impl RetryBudget {
    pub fn new() -> Self {
        let [primary, secondary] = [PRIMARY_PERMIT_COUNT, SECONDARY_PERMIT_COUNT]
            .map(|permit_count| Arc::new(Semaphore::new(permit_count)));
        Self { primary, secondary, is_leading: watch::Sender::new(false) }
    }

    pub fn set_leading(&self, is_leading: bool) {
        self.is_leading.send_replace(is_leading);
    }

    /// Returns a secondary permit instead while the node does not lead.
    async fn acquire_primary_permit(&self) -> Option<OwnedSemaphorePermit> {
        let mut is_leading = self.is_leading.subscribe();
        tokio::select! {
            biased;
            () = async { drop(is_leading.wait_for(|&is_leading| is_leading).await) } => {}
            permit = self.acquire_secondary_permit() => return permit,
        }
        self.primary.clone().acquire_owned().await.ok()
    }

    async fn acquire_secondary_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.secondary.clone().acquire_owned().await.ok()
    }
}

/// How a dialer relates to the other dialers of its endpoint.
pub(super) enum DialRole {
    /// It dials a sibling, and is never paced.
    Sibling,
    /// It makes one attempt, for a [passive link](super::passive_links).
    Passive,
    /// It dials the node that probably leads another member, and reports each refusal to the secondary dialers.
    Primary(watch::Sender<()>),
    /// It dials another node of that member: first at `start`, and earlier whenever the primary dialer is refused.
    Secondary { refusals: watch::Receiver<()>, start: Instant },
}

impl DialRole {
    /// Waits until the first attempt is due.
    pub async fn wait_for_start(&mut self) {
        if let Self::Secondary { refusals, start } = self {
            // The primary dialer ends without a refusal if its node does not lead.
            let _ = timeout_at(*start, refusals.changed()).await;
        }
    }

    /// Waits until a retry may start, and returns its permit if it needs one.
    pub async fn acquire_permit(&mut self, budget: &RetryBudget) -> Option<OwnedSemaphorePermit> {
        match self {
            Self::Sibling | Self::Passive => None,
            Self::Primary(_) => budget.acquire_primary_permit().await,
            Self::Secondary { refusals, .. } => tokio::select! {
                biased;
                result = refusals.changed() => match result {
                    Ok(()) => None,
                    Err(_) => budget.acquire_primary_permit().await,
                },
                permit = budget.acquire_secondary_permit() => permit,
            },
        }
    }

    /// Notes that the dialed node is down or does not lead.
    pub fn report_refusal(&self) {
        if let Self::Primary(refusals) = self {
            refusals.send_replace(());
        }
    }
}
