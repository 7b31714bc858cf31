//! Keeps a light node connected to one of its gateways. It only dials, so it works behind NAT.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kupari_protocol::Input;
use kupari_protocol::message::LightMessage;
use kupari_types::{AccountId, LatestMembership};
use rand::seq::SliceRandom;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::debug;

use super::connection::{Connection, HANDSHAKE_TIMEOUT, MessageQueue};
use crate::Setup;
use crate::backoff::Backoff;
use crate::transport::tls::Tls;

/// Applies after every gateway has been tried once.
const DIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), Duration::from_secs(5));
/// A connection that lasted this long resets the backoff.
const STABLE_LINK_TIME: Duration = Duration::from_secs(1);

type SharedQueue = Arc<Mutex<Option<(AccountId, MessageQueue)>>>;

pub(crate) struct GatewayLink {
    queue: SharedQueue,
    _dialer: AbortOnDropHandle<()>,
}

fn lock_queue(queue: &SharedQueue) -> MutexGuard<'_, Option<(AccountId, MessageQueue)>> {
    queue.lock().expect("no holder of the lock panics")
}

impl GatewayLink {
    /// The link's state and messages go to `inputs`.
    pub fn start(
        setup: Arc<Setup>,
        membership: LatestMembership,
        inputs: mpsc::Sender<Input>,
    ) -> io::Result<Self> {
        let tls = Tls::new(&setup.keys).map_err(io::Error::other)?;
        let dialer = Dialer { setup, membership, tls, inputs, queue: SharedQueue::default() };
        let queue = dialer.queue.clone();
        Ok(Self { queue, _dialer: AbortOnDropHandle::new(tokio::spawn(dialer.dial_gateways())) })
    }

    pub fn send_message(&self, to: AccountId, message: &LightMessage) {
        if let Some((_, queue)) = lock_queue(&self.queue).as_ref().filter(|it| it.0 == to) {
            queue.send_message(message);
        }
    }

    /// Closes the connection, and dials the next gateway.
    pub fn change_gateway(&self) {
        *lock_queue(&self.queue) = None;
    }
}

struct Dialer {
    setup: Arc<Setup>,
    membership: LatestMembership,
    tls: Tls,
    inputs: mpsc::Sender<Input>,
    queue: SharedQueue,
}

impl Dialer {
    async fn dial_gateways(self) {
        let (mut addresses, mut backoff) = (self.setup.config.gateways.clone(), DIAL_BACKOFF);
        addresses.shuffle(&mut rand::rng());
        loop {
            for address in addresses.iter().map(ToString::to_string) {
                let start = Instant::now();
                if let Err(error) = self.run_connection(&address).await {
                    debug!(address, %error, "no connection to the gateway");
                }
                if start.elapsed() >= STABLE_LINK_TIME {
                    backoff.reset();
                }
            }
            sleep(backoff.take_delay()).await;
        }
    }

    async fn run_connection(&self, address: &str) -> io::Result<()> {
        let connect = async {
            let (socket, membership) = (TcpStream::connect(address).await?, self.membership.get());
            Connection::run_handshake(socket, &self.tls, membership, self.setup.member).await
        };
        let Connection { remote: member, mut reader, writer, queue } =
            timeout(HANDSHAKE_TIMEOUT, connect).await??;
        let send_input = async |input| self.inputs.send(input).await.map_err(io::Error::other);
        *lock_queue(&self.queue) = Some((member, queue));
        send_input(Input::PeerLink { member, is_connected: true }).await?;
        let read_messages = async {
            loop {
                let message = reader.read_message().await?.0.into();
                send_input(Input::PeerMessage { from: member, message }).await?;
            }
        };
        let result = tokio::select! {
            result = read_messages => result,
            result = writer.write_messages() => result,
        };
        send_input(Input::PeerLink { member, is_connected: false }).await?;
        result
    }
}
