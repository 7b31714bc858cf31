//! Accepts light nodes while this node leads its member, and gives them turns within one budget.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kupari_protocol::Input;
use kupari_protocol::message::LightMessage;
use kupari_types::{AccountId, LatestMembership};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::debug;

use super::budget::{GatewayBudget, HANDSHAKE_COST, estimate_cost};
use super::connection::{Connection, HANDSHAKE_TIMEOUT, MessageQueue};
use crate::Setup;
use crate::transport::tls::Tls;

/// A light node that is refused tries its next gateway.
pub(crate) const MAX_CONNECTION_COUNT: usize = 4_096;
/// A further connection replaces the account's oldest, which may have ended unnoticed.
const MAX_ACCOUNT_CONNECTION_COUNT: usize = 2;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct GatewayListener(
    Arc<Shared>,
    #[expect(dead_code, reason = "it is only dropped")] AbortOnDropHandle<()>,
);

struct Shared {
    member: AccountId,
    membership: LatestMembership,
    tls: Tls,
    budget: GatewayBudget,
    inputs: mpsc::Sender<Input>,
    /// `None` unless this node leads.
    queues: Mutex<Option<HashMap<AccountId, Vec<MessageQueue>>>>,
}

impl GatewayListener {
    /// The connections run on `runtime`, and their messages go to `inputs`.
    pub fn start(
        setup: &Setup,
        membership: LatestMembership,
        listener: Arc<TcpListener>,
        runtime: &Handle,
        inputs: mpsc::Sender<Input>,
    ) -> io::Result<Self> {
        let (member, tls) = (setup.member, Tls::new(&setup.keys).map_err(io::Error::other)?);
        let (budget, queues) = (GatewayBudget::new(), Mutex::default());
        let shared = Arc::new(Shared { member, membership, tls, budget, inputs, queues });
        let task = runtime.spawn(shared.clone().accept_connections(listener));
        Ok(Self(shared, AbortOnDropHandle::new(task)))
    }

    /// Closes every connection, unless this node leads.
    pub fn set_leading(&self, is_leading: bool) {
        *self.0.lock_queues() = is_leading.then(HashMap::new);
    }

    pub fn send_message(&self, to: AccountId, message: &LightMessage) {
        if let Some(queues) = self.0.lock_queues().as_ref().and_then(|queues| queues.get(&to)) {
            queues.iter().for_each(|queue| queue.send_message(message));
        }
    }
}

impl Shared {
    fn lock_queues(&self) -> MutexGuard<'_, Option<HashMap<AccountId, Vec<MessageQueue>>>> {
        self.queues.lock().expect("no holder of the lock panics")
    }

    async fn accept_connections(self: Arc<Self>, listener: Arc<TcpListener>) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((socket, address)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            while connections.try_join_next().is_some() {}
            if connections.len() < MAX_CONNECTION_COUNT && self.lock_queues().is_some() {
                self.budget.wait_for_turn(HANDSHAKE_COST).await;
                let shared = self.clone();
                connections.spawn(async move {
                    if let Err(error) = shared.run_connection(socket).await {
                        debug!(%address, %error, "a light node's connection has ended");
                    }
                });
            }
        }
    }

    async fn run_connection(&self, socket: TcpStream) -> io::Result<()> {
        let handshake =
            Connection::run_handshake(socket, &self.tls, self.membership.get(), self.member);
        let Connection { remote: from, mut reader, writer, queue } =
            timeout(HANDSHAKE_TIMEOUT, handshake).await??;
        self.update_queues(from, Some(queue));
        let read_messages = async {
            loop {
                let (message, byte_count) = reader.read_message().await?;
                self.budget.wait_for_turn(estimate_cost(&message, byte_count)).await;
                let input = Input::PeerMessage { from, message: message.into() };
                self.inputs.send(input).await.map_err(io::Error::other)?;
            }
        };
        let result = tokio::select! {
            result = read_messages => result,
            result = writer.write_messages() => result,
        };
        self.update_queues(from, None);
        result
    }

    /// Removes the closed queues of `account`, and adds `new_queue`.
    fn update_queues(&self, account: AccountId, new_queue: Option<MessageQueue>) {
        if let Some(all_queues) = self.lock_queues().as_mut() {
            let mut queues = all_queues.remove(&account).unwrap_or_default();
            queues.retain(|queue| !queue.is_closed());
            queues.extend(new_queue);
            queues.drain(..queues.len().saturating_sub(MAX_ACCOUNT_CONNECTION_COUNT));
            all_queues.extend((!queues.is_empty()).then_some((account, queues)));
        }
    }
}
