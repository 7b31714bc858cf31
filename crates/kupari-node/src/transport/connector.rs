//! The tasks that produce connections: one listener, and one dialer per unreached node.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kupari_files::Address;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, warn};

use super::NodeId;
use super::handshake::{Connection, Handshaker};
use super::hello::{HandshakeError, Refusal};
use crate::backoff::Backoff;

/// The number of inbound handshakes in progress, beyond one per member.
const SPARE_HANDSHAKE_COUNT: usize = 64;
/// The pause after a failed `accept`, such as at the open-file limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A task that is cancelled when its handle is dropped.
pub(super) type Task = AbortOnDropHandle<()>;

/// Starts tasks that deliver authenticated connections to the transport.
#[derive(Clone)]
pub(super) struct Connector {
    pub handshaker: Arc<Handshaker>,
    pub connections: mpsc::Sender<Connection>,
}

impl Connector {
    pub fn spawn_listener(&self, listener: Arc<TcpListener>) -> Task {
        Task::new(tokio::spawn(self.clone().run_listener(listener)))
    }

    /// Dials `remote` from `start` on, until one attempt succeeds.
    pub fn spawn_dialer(&self, remote: NodeId, address: Address, start: Instant) -> Task {
        let backoff = self.handshaker.get_limits(remote).backoff;
        Task::new(tokio::spawn(self.clone().run_dialer(remote, address, start, backoff)))
    }

    async fn run_listener(self, listener: Arc<TcpListener>) {
        let max_handshake_count =
            self.handshaker.membership.get().registry.account_count() + SPARE_HANDSHAKE_COUNT;
        let mut handshakes = VecDeque::<Task>::new();
        loop {
            let (stream, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            // Cancelling the oldest, not refusing the newest, keeps idle connections from locking
            // members out.
            handshakes.retain(|handshake| !handshake.is_finished());
            if handshakes.len() >= max_handshake_count {
                handshakes.pop_front();
            }
            let connector = self.clone();
            handshakes.push_back(Task::new(tokio::spawn(async move {
                match connector.handshaker.accept(stream).await {
                    Ok(connection) => connector.deliver_connection(connection).await,
                    // Anyone can cause this, so it must not fill the log. The dialer reports it.
                    Err(error) => debug!(%address, %error, "inbound handshake failed"),
                }
            })));
        }
    }

    async fn run_dialer(
        self,
        remote: NodeId,
        address: Address,
        mut start: Instant,
        mut backoff: Backoff,
    ) {
        let member = self.handshaker.membership.get().registry.get_name(remote.member);
        let mut has_warned = false;
        loop {
            sleep_until(start).await;
            start = Instant::now();
            let error = match Box::pin(self.handshaker.dial(remote, &address)).await {
                Ok(connection) => return self.deliver_connection(connection).await,
                Err(error) => error,
            };
            if is_misconfiguration(&error) && !std::mem::replace(&mut has_warned, true) {
                warn!(member, replica = remote.replica, %address, %error, "cannot connect");
            } else {
                debug!(member, replica = remote.replica, %address, %error, "cannot connect");
            }
            let is_sibling = remote.member == self.handshaker.local.member;
            if !is_sibling && is_inactive_node(&error) {
                backoff.skip_to_max();
            } else if is_connection_refused(&error) {
                self.handshaker.lock_policy().stopped_siblings.insert(remote.replica);
            }
            // An overloaded node too must reach a returning sibling before a copy of it does.
            let slowdown = if is_sibling { 1 } else { self.handshaker.lock_policy().slowdown };
            start += backoff.take_delay() * slowdown;
        }
    }

    async fn deliver_connection(&self, connection: Connection) {
        // An error means that the transport was dropped.
        let _ = self.connections.send(connection).await;
    }
}

/// Returns whether the remote node is down or wants no link. It dials this node when that changes,
/// so frequent retries would only add load.
fn is_inactive_node(error: &HandshakeError) -> bool {
    matches!(error, HandshakeError::Refused(Refusal::NotLeading | Refusal::Denied))
        || is_connection_refused(error)
}

fn is_connection_refused(error: &HandshakeError) -> bool {
    matches!(error, HandshakeError::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused)
}

/// Returns whether `error` lasts until an operator acts.
fn is_misconfiguration(error: &HandshakeError) -> bool {
    !matches!(
        error,
        HandshakeError::Io(_)
            | HandshakeError::Refused(
                Refusal::NotLeading
                    | Refusal::Denied
                    | Refusal::AlreadyDialing
                    | Refusal::RateLimited
                    | Refusal::StillConnected
            )
    )
}
