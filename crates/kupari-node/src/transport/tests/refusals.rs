//! Connections that must not become links, and input that must close one.

use kupari_types::encoding::encode;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::super::hello::{HandshakeError, Hello, Process, Refusal};
use super::*;

impl Fixture {
    /// Returns a handshaker that claims to be `local`, with the key of member `key_index`.
    pub fn create_handshaker(&self, local: NodeId, key_index: usize) -> Handshaker {
        let tls = Tls::new(&self.network.keys[key_index]).unwrap();
        let membership = self.network.membership.clone();
        let policy = Mutex::new(Policy::new(&membership));
        policy.lock().unwrap().is_leading = true;
        let membership = kupari_types::LatestMembership::new(membership);
        let local_key = self.network.keys[local.member.index()].get_public_key();
        Handshaker { membership, local, local_key, replica_count: 3, tls, policy }
    }

    /// Dials node 0.1, which is the one under test.
    pub async fn dial(&self, handshaker: &Handshaker) -> Result<Connection, HandshakeError> {
        let address = &self.get_routes().addresses[0][1];
        handshaker.dial(create_node_id(0, 1), address, handshake::CONNECT_TIMEOUT).await
    }

    pub async fn connect_tcp(&self) -> TcpStream {
        TcpStream::connect(self.listeners[0][1].local_addr().unwrap()).await.unwrap()
    }

    pub fn create_hello(&self) -> Hello {
        let (dialer, listener) = (create_node_id(1, 0), create_node_id(0, 1));
        Hello {
            network_id: *self.network.membership.config.network_id(),
            dialer,
            listener,
            replica_count: 3,
            process: Process { id: 0, is_leading: true },
        }
    }
}

/// Returns what arrives on `stream` before it closes.
async fn read_until_closed(mut stream: impl AsyncRead + Unpin) -> Vec<u8> {
    let mut bytes = Vec::new();
    // A reset and a missing close_notify are errors, and both mean that the stream is closed.
    let _ = timeout(TIMEOUT, stream.read_to_end(&mut bytes)).await.unwrap();
    bytes
}

#[tokio::test]
async fn invalid_hello_gets_the_matching_refusal() {
    let fixture = Fixture::new(2);
    let _follower = fixture.start_follower(0, 1);
    let valid = fixture.create_hello();
    let cases = [
        (Hello { network_id: Default::default(), ..valid }, Refusal::Network),
        (Hello { listener: create_node_id(0, 2), ..valid }, Refusal::WrongNode),
        (Hello { dialer: create_node_id(2, 0), ..valid }, Refusal::WrongNode),
        (Hello { dialer: create_node_id(1, 3), ..valid }, Refusal::WrongNode),
        (Hello { dialer: valid.listener, ..valid }, Refusal::WrongNode),
        (Hello { dialer: create_node_id(0, 0), replica_count: 2, ..valid }, Refusal::ReplicaCount),
        (valid, Refusal::NotLeading),
    ];
    for (hello, expected) in cases {
        let result = hello.send(&mut fixture.connect_tcp().await, 8).await;
        assert!(matches!(result, Err(HandshakeError::Refused(it)) if it == expected), "{result:?}");
    }
}

#[tokio::test]
async fn unknown_wire_version_is_refused_with_the_supported_one() {
    let fixture = Fixture::new(1);
    let _node = fixture.start_follower(0, 1);
    let mut stream = fixture.connect_tcp().await;
    stream.write_all(b"KUPARI\x00\x63 and a body in a future format").await.unwrap();
    assert_eq!(read_until_closed(stream).await, b"KUPARI\x00\x08\x01\x00");
}

#[tokio::test]
async fn dialer_names_an_unknown_wire_version() {
    let fixture = Fixture::new(2);
    let mut stream = fixture.connect_tcp().await;
    let (mut future_node, _) = fixture.listeners[0][1].accept().await.unwrap();
    future_node.write_all(b"KUPARI\x00\x63").await.unwrap();
    let error = fixture.create_hello().send(&mut stream, 8).await.unwrap_err().to_string();
    assert_eq!(error, "the remote wire version is 99, but this program supports only 8 to 9");
}

#[tokio::test]
async fn dialer_with_another_members_key_gets_no_link() {
    let fixture = Fixture::new(3);
    let mut node = fixture.start_listening_leader(0, 1);
    for claimed_node in [create_node_id(1, 0), create_node_id(0, 0)] {
        let connection = fixture.dial(&fixture.create_handshaker(claimed_node, 2)).await.unwrap();
        assert_eq!(read_until_closed(connection.stream).await, b"");
    }
    let _valid = fixture.dial(&fixture.create_handshaker(create_node_id(2, 0), 2)).await.unwrap();
    let expected = Event::Link { endpoint: create_peer(2), is_connected: true };
    assert_eq!(node.events.recv().await, Some(expected));
}

#[tokio::test]
async fn listener_with_another_members_key_is_rejected() {
    let mut fixture = Fixture::new(3);
    fixture.network.keys.swap(0, 2);
    let _node = fixture.start_listening_leader(0, 1);
    let result = fixture.dial(&fixture.create_handshaker(create_node_id(1, 0), 1)).await;
    assert!(matches!(result, Err(HandshakeError::WrongKey)));
}

#[tokio::test]
async fn hello_that_was_altered_in_transit_gets_no_link() {
    let fixture = Fixture::new(2);
    let mut node = fixture.start_listening_leader(0, 1);
    let (mut tcp_stream, hello) = (fixture.connect_tcp().await, fixture.create_hello());
    let welcome = hello.send(&mut tcp_stream, 8).await.unwrap();
    let (tls, key) = (Tls::new(&fixture.network.keys[1]), fixture.network.keys[0].get_public_key());
    let mut stream = tls.unwrap().connect(BufReader::new(tcp_stream), &key).await.unwrap();
    stream
        .write_all(&encode(&(Hello { dialer: create_node_id(1, 1), ..hello }, welcome)))
        .await
        .unwrap();
    assert_eq!(read_until_closed(stream).await, b"");
    assert!(node.events.try_recv().is_err());
}

#[tokio::test]
async fn oversize_message_closes_the_link() {
    let fixture = Fixture::new(2);
    let mut node = fixture.start_listening_leader(0, 1);
    let handshaker = fixture.create_handshaker(create_node_id(1, 0), 1);
    let mut stream = fixture.dial(&handshaker).await.unwrap().stream;
    stream.write_all(&encode_frames(b"valid")).await.unwrap();
    let remaining_bytes = MAX_PEER_MESSAGE_BYTES as u32 + 1;
    let header = FrameHeader::Chunk { class: Class::Repair, remaining_bytes };
    stream.write_all(&header.to_bytes()).await.unwrap();
    let _pinger = spawn_pinger(stream);
    assert_eq!(node.receive_message(create_peer(1)).await, "valid");
    node.expect_link(create_peer(1), false).await;
}

#[tokio::test]
async fn idle_connections_are_evicted_and_do_not_lock_members_out() {
    let fixture = Fixture::new(2);
    let mut node = fixture.start_listening_leader(0, 1);
    let mut idle_streams = Vec::new();
    for _ in 0..100 {
        idle_streams.push(fixture.connect_tcp().await);
    }
    let _valid = fixture.dial(&fixture.create_handshaker(create_node_id(1, 0), 1)).await.unwrap();
    node.expect_link(create_peer(1), true).await;
    // An eviction closed this one. The handshake timeout would have closed the last one too.
    assert_eq!(read_until_closed(idle_streams.remove(0)).await, b"");
    fixture.create_hello().send(idle_streams.last_mut().unwrap(), 8).await.unwrap();
}
