//! Fuzzing of the bytes that arrive on a connection.

use std::cell::RefCell;

use kupari_types::encoding::{decode, encode};
use kupari_types::testing::iter_mutations;
use tokio_util::sync::CancellationToken;

use super::super::hello::{Hello, Refusal};
use super::super::reader::{Received, read_frames};
use super::*;

/// A change here needs a new format version.
#[test]
fn wire_format_of_the_hello_is_unchanged() {
    let fields = [&[7; 32][..], &[1, 0, 2], &[3, 0, 1], &[3], &9u64.to_le_bytes(), &[1]];
    let hello: Hello = decode(&fields.concat()).unwrap();
    assert_eq!((hello.dialer, hello.listener), (create_node_id(1, 2), create_node_id(3, 1)));
    assert_eq!((hello.network_id.0, hello.replica_count, hello.process.id), ([7; 32], 3, 9));
    use Refusal::*;
    let refusals = [
        WireVersion,
        Network,
        WrongNode,
        ReplicaCount,
        Denied,
        NotLeading,
        AlreadyDialing,
        RateLimited,
    ];
    assert_eq!(encode(&refusals), [0, 1, 2, 3, 4, 5, 6, 7]);
}

#[tokio::test]
async fn fuzz_hello() {
    let fixture = Fixture::new(2);
    let handshaker = fixture.create_handshaker(create_node_id(0, 1), 0);
    handshaker.lock_policy().is_leading = true;
    let valid = fixture.create_hello();
    for bytes in iter_mutations(&encode(&(b"KUPARI", 8_u16.to_be_bytes(), valid))) {
        let mut stream = tokio::io::join(&bytes[..], tokio::io::sink());
        let admit = |hello: &Hello| handshaker.admit_hello(Ipv4Addr::LOCALHOST.into(), hello);
        if let Ok((hello, _)) = Hello::receive(&mut stream, 8, admit).await {
            assert_eq!((hello.network_id, hello.listener), (valid.network_id, valid.listener));
            assert!(
                fixture.network.membership.registry.contains(hello.dialer.member)
                    && hello.dialer.replica < 3
            );
        }
    }
}

#[tokio::test]
async fn fuzz_frames() {
    let ping = FrameHeader::Ping(7).to_bytes().to_vec();
    for bytes in iter_mutations(&[encode_frames(b"first"), ping, encode_frames(b"second")].concat())
    {
        let (delivered, eviction) = (RefCell::new(Vec::new()), CancellationToken::new());
        let deliver = |received| match received {
            Received::Header(header) => delivered.borrow_mut().extend(header.to_bytes()),
            Received::Message(message) => delivered.borrow_mut().extend(message.bytes),
        };
        let budget = Some((PeerBudget::new(2), AccountId(0)));
        let Err(_) = read_frames(&bytes[..], &PEER_LIMITS, budget, &eviction, deliver).await;
        assert!(bytes.starts_with(&delivered.borrow()), "{bytes:?}");
    }
}

#[tokio::test]
async fn chunk_that_changes_the_size_of_its_message_is_an_error() {
    let frames = encode_frames(&[0; 2 * CHUNK_BYTES]);
    let (bytes, eviction) = (frames[..frames.len() / 2].repeat(2), CancellationToken::new());
    let Err(error) = read_frames(&bytes[..], &PEER_LIMITS, None, &eviction, drop).await;
    assert_eq!(error.to_string(), "chunk announces 16374 remaining bytes, expected 8187");
}
