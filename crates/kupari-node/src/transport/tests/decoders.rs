//! Fuzzing of the bytes that arrive on a connection.

use std::cell::RefCell;

use kupari_types::encoding::encode;
use kupari_types::testing::iter_mutations;
use tokio_util::sync::CancellationToken;

use super::super::hello::Hello;
use super::super::link::{QueuedFrame, read_frames};
use super::*;

#[tokio::test]
async fn fuzz_hello() {
    let fixture = Fixture::new(2);
    let handshaker = fixture.create_handshaker(create_node_id(0, 1), 0);
    handshaker.lock_policy().is_leading = true;
    let valid = fixture.create_hello();
    for bytes in iter_mutations(&encode(&(b"KUPARI", WIRE_VERSION.to_be_bytes(), valid))) {
        let mut stream = tokio::io::join(&bytes[..], tokio::io::sink());
        let admit = |hello: &Hello| handshaker.admit_hello(Ipv4Addr::LOCALHOST.into(), hello);
        if let Ok(hello) = Hello::receive(&mut stream, admit).await {
            assert_eq!((hello.network_id, hello.listener), (valid.network_id, valid.listener));
            assert!(
                fixture.network.committee.contains(hello.dialer.member) && hello.dialer.replica < 3
            );
        }
    }
}

#[tokio::test]
async fn fuzz_frames() {
    for bytes in iter_mutations(b"\0\0\0\x05first\0\0\0\0\0\0\0\x06second") {
        let (delivered, eviction) = (RefCell::new(Vec::new()), CancellationToken::new());
        let deliver_frame = |frame: QueuedFrame| {
            let prefix = (frame.bytes.len() as u32).to_be_bytes();
            delivered.borrow_mut().extend(prefix.iter().chain(&frame.bytes));
        };
        let budget = Some((PeerBudget::new(2), MemberId(0)));
        let Err(_) = read_frames(&bytes[..], &PEER_LIMITS, budget, &eviction, deliver_frame).await;
        assert!(bytes.starts_with(&delivered.borrow()), "{bytes:?}");
    }
}
