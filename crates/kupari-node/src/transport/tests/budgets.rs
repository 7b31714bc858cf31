//! What many misbehaving members can cost a leader together.

use std::cell::Cell;

use tokio_util::sync::CancellationToken;

use super::super::hello::{HandshakeError, Refusal};
use super::super::limits::{
    PEER_BURST_BYTES, PEER_BURST_FRAMES, PEER_BYTES_PER_SECOND, PEER_FRAMES_PER_SECOND,
    PEER_POOL_BYTES,
};
use super::super::reader::{Received, read_frames};
use super::*;

/// The number of largest messages that a pool holds.
const POOL_MESSAGE_COUNT: u16 = (PEER_POOL_BYTES / MAX_PEER_MESSAGE_BYTES) as u16;

impl Fixture {
    /// Connects as `member` to `node`, which is node 0.1, without a transport that would read.
    pub async fn open_raw_link(&self, node: &mut TestNode, member: u16) -> Connection {
        let handshaker = self.create_handshaker(create_node_id(member, 0), member.into());
        let connection = self.dial(&handshaker).await.unwrap();
        node.expect_link(create_peer(member), true).await;
        connection
    }
}

#[tokio::test]
async fn stalled_large_messages_are_evicted_in_favor_of_a_new_one() {
    let fixture = Fixture::new(usize::from(POOL_MESSAGE_COUNT) + 2);
    let mut node = fixture.start_listening_leader(0, 1);
    let (body, mut pingers) = (vec![7; MAX_PEER_MESSAGE_BYTES], Vec::new());
    let frames = encode_frames(&body);
    let last_frame_bytes = encode_frames(&body[..body.len() % CHUNK_BYTES]).len();
    for member in 1..=POOL_MESSAGE_COUNT + 1 {
        let mut stream = fixture.open_raw_link(&mut node, member).await.stream;
        let withheld_bytes = if member <= POOL_MESSAGE_COUNT { last_frame_bytes } else { 0 };
        stream.write_all(&frames[..frames.len() - withheld_bytes]).await.unwrap();
        pingers.push(spawn_pinger(stream));
    }
    node.expect_link(create_peer(1), false).await;
    assert!(node.receive_message(create_peer(POOL_MESSAGE_COUNT + 1)).await == body);
}

#[tokio::test]
async fn unread_answers_to_many_members_close_the_link_with_the_oldest() {
    let fixture = Fixture::new(usize::from(POOL_MESSAGE_COUNT) + 2);
    let mut node = fixture.start_listening_leader(0, 1);
    let mut pingers = Vec::new();
    for member in 1..=POOL_MESSAGE_COUNT + 1 {
        pingers.push(spawn_pinger(fixture.open_raw_link(&mut node, member).await.stream));
    }
    node.run_command(|transport| {
        for member in 1..=POOL_MESSAGE_COUNT + 1 {
            transport.send_message(
                create_peer(member),
                Traffic::ORDERED,
                vec![0; MAX_PEER_MESSAGE_BYTES - 1_024].into(),
            );
        }
    });
    let event = timeout(TIMEOUT, node.events.recv()).await.unwrap();
    assert_eq!(event, Some(Event::Link { endpoint: create_peer(1), is_connected: false }));
}

fn count_message(count: &Cell<u64>, received: &Received) {
    count.set(count.get() + u64::from(matches!(received, Received::Message(_))));
}

#[tokio::test(start_paused = true)]
async fn endless_small_frames_are_read_at_the_members_share_of_the_rate() {
    let (budget, message_count) = (Some((PeerBudget::new(100), MemberId(1))), Cell::new(0u64));
    let (empty_frames, eviction) = (tokio::io::repeat(0), CancellationToken::new());
    let deliver = |received| count_message(&message_count, &received);
    let reading = read_frames(empty_frames, &PEER_LIMITS, budget, &eviction, deliver);
    assert!(timeout(Duration::from_secs(3), reading).await.is_err());
    let expected = PEER_BURST_FRAMES + 3 * PEER_FRAMES_PER_SECOND / 100;
    assert!(message_count.get().abs_diff(expected) <= 2, "{} frames", message_count.get());
}

#[tokio::test(start_paused = true)]
async fn large_messages_are_read_at_the_members_share_of_the_byte_rate_across_its_links() {
    const MESSAGE_BYTES: usize = 1 << 20;
    let frames = encode_frames(&vec![0; MESSAGE_BYTES]).repeat(50);
    let budget = PeerBudget::new(1_024);
    let count_messages = async |member: u16| {
        let (message_count, eviction) = (Cell::new(0u64), CancellationToken::new());
        let deliver = |received| count_message(&message_count, &received);
        let budget = Some((budget.clone(), MemberId(member)));
        let reading = read_frames(&frames[..], &PEER_LIMITS, budget, &eviction, deliver);
        assert!(timeout(Duration::from_millis(3_500), reading).await.is_err());
        message_count.get()
    };
    let expected = (PEER_BURST_BYTES + 3 * PEER_BYTES_PER_SECOND / 1_024) / MESSAGE_BYTES as u64;
    assert_eq!(count_messages(1).await, expected);
    assert_eq!(count_messages(1).await, 3);
    assert_eq!(count_messages(2).await, expected);
}

#[tokio::test]
async fn member_that_keeps_reconnecting_is_refused_before_tls_and_admitted_again_later() {
    let fixture = Fixture::new(3);
    let mut node = fixture.start_listening_leader(0, 1);
    let mut connections = Vec::new();
    let handshaker = fixture.create_handshaker(create_node_id(1, 0), 1);
    let error = loop {
        assert!(connections.len() < 100, "reconnecting is not limited");
        match fixture.dial(&handshaker).await {
            Ok(connection) => connections.push(connection),
            Err(error) => break error,
        }
        while node.events.try_recv().is_ok() {}
    };
    assert!(matches!(error, HandshakeError::Refused(Refusal::RateLimited)), "{error}");
    fixture.open_raw_link(&mut node, 2).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(fixture.dial(&handshaker).await.is_ok());
}
