//! Real transports on loopback. Every address in a test belongs to a listener that the test holds.

mod budgets;
mod decoders;
mod dials;
mod forwarding;
mod links;
mod refusals;

use std::net::Ipv4Addr;

use kupari_protocol::MAX_PEER_MESSAGE_BYTES;
use kupari_protocol::scheduler::{CHUNK_BYTES, FrameHeader};
use kupari_types::testing::TestNetwork;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Members with three listeners each. A listener without a transport acts as a paused node.
struct Fixture {
    network: TestNetwork,
    listeners: Vec<Vec<Arc<TcpListener>>>,
}

type Command = Box<dyn FnOnce(&mut Transport) + Send>;

/// A transport on its own task. It stops reading while the test takes no events.
struct TestNode {
    commands: mpsc::UnboundedSender<Command>,
    events: mpsc::Receiver<Event>,
    _task: Task,
}

fn create_node_id(member: u32, replica: ReplicaId) -> NodeId {
    NodeId { member: AccountId(member), replica }
}

fn create_peer(member: u32) -> Endpoint {
    Endpoint::Peer(AccountId(member))
}

/// Returns the frames of `message`, which must not be empty.
fn encode_frames(message: &[u8]) -> Vec<u8> {
    let mut frames = Vec::new();
    for (index, chunk) in message.chunks(CHUNK_BYTES).enumerate() {
        let remaining_bytes = (message.len() - index * CHUNK_BYTES) as u32;
        frames.extend(FrameHeader::Chunk { class: Class::Bundles, remaining_bytes }.to_bytes());
        frames.extend_from_slice(chunk);
    }
    frames
}

/// Keeps a raw connection from timing out, so that only the limit under test can close it.
fn spawn_pinger(mut stream: tls::Stream) -> Task {
    Task::new(tokio::spawn(async move {
        while stream.write_all(&FrameHeader::Ping(0).to_bytes()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }))
}

fn bind_loopback() -> Arc<TcpListener> {
    Arc::new(bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap())
}

impl Fixture {
    fn new(member_count: usize) -> Self {
        let listeners = (0..member_count).map(|_| (0..3).map(|_| bind_loopback()).collect());
        Self { network: TestNetwork::new(member_count, 0), listeners: listeners.collect() }
    }

    fn get_routes(&self) -> Routes {
        let get_address = |listener: &Arc<TcpListener>| listener.local_addr().unwrap().into();
        let addresses = self.listeners.iter().map(|nodes| nodes.iter().map(get_address).collect());
        Routes { addresses: addresses.collect(), ..Routes::default() }
    }

    fn start_transport(&self, member: u32, replica: ReplicaId) -> Transport {
        let (node, index) = (create_node_id(member, replica), (member as usize));
        let listener = self.listeners[index][usize::from(replica)].clone();
        let (membership, keys) = (self.network.membership.clone(), &self.network.keys[index]);
        Transport::start(membership, node, keys, listener, self.get_routes()).unwrap()
    }

    fn start_follower(&self, member: u32, replica: ReplicaId) -> TestNode {
        let mut transport = self.start_transport(member, replica);
        let (commands, mut command_receiver) = mpsc::unbounded_channel::<Command>();
        let (event_sender, events) = mpsc::channel(16);
        let task = tokio::spawn(async move {
            while let Ok(permit) = event_sender.reserve().await {
                tokio::select! {
                    biased;
                    Some(command) = command_receiver.recv() => command(&mut transport),
                    event = transport.receive_event() => permit.send(event),
                }
            }
        });
        TestNode { commands, events, _task: Task::new(task) }
    }

    /// Starts a leader that knows no address, so every link to it is one that the test dials.
    fn start_listening_leader(&self, member: u32, replica: ReplicaId) -> TestNode {
        let (node, mut routes) = (self.start_follower(member, replica), self.get_routes());
        routes.addresses.iter_mut().for_each(Vec::clear);
        node.set_routes(routes);
        node.set_leading(true);
        node
    }

    fn start_leader(&self, member: u32, replica: ReplicaId) -> TestNode {
        let node = self.start_follower(member, replica);
        node.set_leading(true);
        node
    }
}

impl TestNode {
    fn run_command(&self, command: impl FnOnce(&mut Transport) + Send + 'static) {
        assert!(self.commands.send(Box::new(command)).is_ok());
    }

    fn set_leading(&self, is_leading: bool) {
        self.run_command(move |transport| transport.set_leading(is_leading));
    }

    fn set_routes(&self, routes: Routes) {
        self.run_command(|transport| transport.set_routes(routes));
    }

    fn send_message(&self, to: Endpoint, bytes: impl Into<Bytes>) {
        let bytes = bytes.into();
        self.run_command(move |transport| transport.send_message(to, Traffic::ORDERED, bytes));
    }

    /// Returns the next event about `endpoint`, and discards those about others.
    async fn receive_event(&mut self, endpoint: Endpoint) -> Event {
        loop {
            let event = timeout(TIMEOUT, self.events.recv()).await.unwrap().unwrap();
            let (Event::Message { from: source, .. } | Event::Link { endpoint: source, .. }) =
                event
            else {
                panic!("unexpected {event:?}")
            };
            if source == endpoint {
                return event;
            }
        }
    }

    async fn expect_link(&mut self, endpoint: Endpoint, is_connected: bool) {
        assert_eq!(self.receive_event(endpoint).await, Event::Link { endpoint, is_connected });
    }

    /// Returns the next message from `from`. A further link may open first, but none may close.
    async fn receive_message(&mut self, from: Endpoint) -> Bytes {
        loop {
            match self.receive_event(from).await {
                Event::Message { bytes, .. } => return bytes,
                Event::Link { is_connected, .. } => assert!(is_connected, "lost {from:?}"),
                event => panic!("unexpected {event:?}"),
            }
        }
    }
}
