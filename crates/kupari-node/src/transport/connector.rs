//! The tasks that produce connections: one listener, and one dialer per unreached node.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use kupari_files::Address;
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::{debug, warn};

use super::NodeId;
use super::handshake::{CONNECT_TIMEOUT, Connection, Handshaker};
use super::hello::{HandshakeError, Refusal};
use super::pacing::{DialRole, PERMIT_TIME, RetryBudget};

/// The number of inbound handshakes in progress, beyond one per member.
const SPARE_HANDSHAKE_COUNT: usize = 64;
/// The pause after a failed `accept`, such as at the open-file limit.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time limit for the TCP handshake of a first attempt to reach another member. It ends before the kernel repeats
/// the SYN, because that would be a retry without a permit.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_millis(900);

/// How long a sibling's address may drop packets before its published one is dialed. It exceeds the longest backoff.
const PUBLISHED_DIAL_DELAY: Duration = Duration::from_millis(300);

/// A task that is cancelled when its handle is dropped.
pub(super) type Task = AbortOnDropHandle<()>;

/// Starts tasks that deliver authenticated connections to the transport.
#[derive(Clone)]
pub(super) struct Connector {
    pub handshaker: Arc<Handshaker>,
    pub connections: mpsc::Sender<Connection>,
    pub retry_budget: RetryBudget,
}

impl Connector {
    pub fn spawn_listener(&self, listener: Arc<TcpListener>) -> Task {
        Task::new(tokio::spawn(self.clone().run_listener(listener)))
    }

    /// Dials `remote` from `start` on, until one attempt succeeds.
    pub fn spawn_dialer(
        &self,
        remote: NodeId,
        address: Address,
        start: Instant,
        role: DialRole,
    ) -> Task {
        Task::new(tokio::spawn(self.clone().run_dialer(remote, address, start, role)))
    }

    /// Dials a sibling from `start` on, until one attempt succeeds. Its `address` in the address book may be on a
    /// private network or be outdated, so the `published` one is dialed whenever that fails.
    pub fn spawn_sibling_dialer(
        &self,
        remote: NodeId,
        (address, published): (Address, Option<Address>),
        start: Instant,
    ) -> Task {
        let (connector, failures) = (self.clone(), Arc::new(Notify::new()));
        let dialer =
            self.clone().run_dialer(remote, address, start, DialRole::Sibling(failures.clone()));
        Task::new(tokio::spawn(async move {
            let Some(published) = published else { return dialer.await };
            sleep_until(start).await;
            tokio::select! {
                biased;
                connection = connector.dial_after_failures(remote, &published, &failures) => {
                    connector.deliver_connection(connection).await
                }
                () = dialer => {}
            }
        }))
    }

    async fn dial_after_failures(
        &self,
        remote: NodeId,
        address: &Address,
        failures: &Notify,
    ) -> Connection {
        let mut has_warned = false;
        loop {
            let has_failed = timeout(PUBLISHED_DIAL_DELAY, failures.notified()).await.is_ok();
            if !has_failed && self.handshaker.lock_policy().is_dialing(remote) {
                continue;
            }
            match Box::pin(self.handshaker.dial(remote, address, CONNECT_TIMEOUT)).await {
                Ok(connection) => return connection,
                Err(error) if is_connection_refused(&error) => {
                    self.handshaker.lock_policy().stopped_siblings.insert(remote.replica);
                }
                Err(error)
                    if is_misconfiguration(&error) && !std::mem::replace(&mut has_warned, true) =>
                {
                    warn!(replica = remote.replica, %address, %error, "cannot connect to a sibling");
                }
                Err(_) => {}
            }
        }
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
        start: Instant,
        mut role: DialRole,
    ) {
        let member = self.handshaker.membership.get().registry.get_name(remote.member).to_owned();
        let is_sibling = matches!(role, DialRole::Sibling(_));
        let mut backoff = self.handshaker.get_limits(remote).backoff;
        let mut connect_timeout = match role {
            DialRole::Sibling(_) | DialRole::Passive => CONNECT_TIMEOUT,
            DialRole::Primary(_) | DialRole::Secondary { .. } => FIRST_CONNECT_TIMEOUT,
        };
        let (mut has_warned, mut permit) = (false, None);
        sleep_until(start).await;
        role.wait_for_start().await;
        let connection = loop {
            let start = Instant::now();
            let attempt = async {
                match Box::pin(self.handshaker.dial(remote, &address, connect_timeout)).await {
                    Ok(connection) => Err(connection),
                    Err(error) => {
                        if is_inactive_node(&error) {
                            role.report_refusal();
                        }
                        Ok(error)
                    }
                }
            };
            let hold_permit = async {
                if let Some(_permit) = permit.take() {
                    sleep(PERMIT_TIME).await;
                }
                Ok(())
            };
            // A connection is the `Err`, so that it releases the permit at once.
            let error = match tokio::try_join!(attempt, hold_permit) {
                Ok((error, ())) => error,
                Err(connection) => break connection,
            };
            if is_misconfiguration(&error) && !std::mem::replace(&mut has_warned, true) {
                warn!(member, replica = remote.replica, %address, %error, "cannot connect");
            } else {
                debug!(member, replica = remote.replica, %address, %error, "cannot connect");
            }
            if let DialRole::Sibling(failures) = &role {
                failures.notify_waiters();
            }
            if matches!(role, DialRole::Passive) {
                return;
            } else if !is_sibling && is_inactive_node(&error) {
                backoff.skip_to_max();
            } else if is_connection_refused(&error) {
                self.handshaker.lock_policy().stopped_siblings.insert(remote.replica);
            }
            // An overloaded node too must reach a returning sibling before a copy of it does.
            let slowdown = if is_sibling { 1 } else { self.handshaker.lock_policy().slowdown };
            sleep_until(start + backoff.take_delay() * slowdown).await;
            connect_timeout = CONNECT_TIMEOUT;
            if !is_transient_refusal(&error) {
                permit = role.acquire_permit(&self.retry_budget).await;
            }
        };
        let is_leader = connection.remote_process.is_leading;
        self.deliver_connection(connection).await;
        if is_leader && let DialRole::Primary(refusals) = role {
            // The link cancels the secondary dialers, which the end of this one would start.
            refusals.closed().await;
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

/// Returns whether the remote node runs, and will soon accept a link or open one.
fn is_transient_refusal(error: &HandshakeError) -> bool {
    use Refusal::{AlreadyDialing, RateLimited, StillConnected};
    matches!(error, HandshakeError::Refused(AlreadyDialing | RateLimited | StillConnected))
}

/// Returns whether `error` lasts until an operator acts.
fn is_misconfiguration(error: &HandshakeError) -> bool {
    !(matches!(error, HandshakeError::Io(_))
        || is_inactive_node(error)
        || is_transient_refusal(error))
}
