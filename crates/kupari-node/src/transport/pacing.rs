//! Paces the dials to members that have not answered.
//!
//! A dialer's first attempt starts at once, because a failover waits for it. If the retries did too, all that
//! began during an outage would succeed in the same second, and their handshakes would take the cores of the
//! members that had no fault. So a retry needs a permit. It returns the permit when it succeeds, or else after
//! [`PERMIT_TIME`]. That limits both the failing attempts per second and the handshakes in progress.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, timeout_at};

/// The longest time for which a retry holds its permit.
pub(super) const PERMIT_TIME: Duration = Duration::from_secs(1);
/// The permits of a leader for the nodes that probably lead their members. With a round trip of 80 ms they allow 33 links per second.
pub(super) const PRIMARY_PERMIT_COUNT: usize = 8;
/// The permits for all other retries, which must leave the cores to the links between leaders.
pub(super) const SECONDARY_PERMIT_COUNT: usize = 2;

/// The permits of one node. Clones share them, and each kind is granted in the order of the requests.
#[derive(Clone)]
pub(super) struct RetryBudget {
    primary: Arc<Semaphore>,
    secondary: Arc<Semaphore>,
    is_leading: watch::Sender<bool>,
    has_quorum: Arc<AtomicBool>,
}

impl RetryBudget {
    pub fn new() -> Self {
        let [primary, secondary] = [PRIMARY_PERMIT_COUNT, SECONDARY_PERMIT_COUNT]
            .map(|permit_count| Arc::new(Semaphore::new(permit_count)));
        Self {
            primary,
            secondary,
            is_leading: watch::Sender::new(false),
            has_quorum: Arc::default(),
        }
    }

    pub fn set_leading(&self, is_leading: bool) {
        self.is_leading.send_replace(is_leading);
    }

    /// With links to a quorum, the node carries payments, and a retry takes two primary permits.
    pub fn set_quorum(&self, has_quorum: bool) {
        self.has_quorum.store(has_quorum, Ordering::Relaxed);
    }

    /// Returns a secondary permit instead while the node does not lead.
    async fn acquire_primary_permit(&self) -> Option<OwnedSemaphorePermit> {
        let mut is_leading = self.is_leading.subscribe();
        tokio::select! {
            biased;
            () = async { drop(is_leading.wait_for(|&is_leading| is_leading).await) } => {}
            permit = self.acquire_secondary_permit() => return permit,
        }
        let permit_count = 1 + u32::from(self.has_quorum.load(Ordering::Relaxed));
        self.primary.clone().acquire_many_owned(permit_count).await.ok()
    }

    async fn acquire_secondary_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.secondary.clone().acquire_owned().await.ok()
    }
}

/// How a dialer relates to the other dialers of its endpoint.
pub(super) enum DialRole {
    /// It dials a sibling, is never paced, and reports each failure.
    Sibling(Arc<Notify>),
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
            Self::Sibling(_) | Self::Passive => None,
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
