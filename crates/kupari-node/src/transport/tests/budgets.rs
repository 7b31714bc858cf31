//! What many misbehaving members can cost a leader together.

use std::cell::Cell;

use futures_util::future::join_all;
use kupari_types::ShareLimits;
use tokio_util::io::StreamReader;
use tokio_util::sync::CancellationToken;

use super::super::budget::{BYTE_LIMITS, FRAME_LIMITS, PEER_POOL_BYTES};
use super::super::hello::{HandshakeError, Refusal};
use super::super::reader::{Received, read_frames};
use super::*;

/// The number of largest messages that a pool holds.
const POOL_MESSAGE_COUNT: u32 = (PEER_POOL_BYTES / MAX_PEER_MESSAGE_BYTES) as u32;

impl Fixture {
    /// Connects as `member` to `node`, which is node 0.1, without a transport that would read.
    pub async fn open_raw_link(&self, node: &mut TestNode, member: u32) -> Connection {
        let handshaker = self.create_handshaker(create_node_id(member, 0), member as usize);
        let connection = self.dial(&handshaker).await.unwrap();
        node.expect_link(create_peer(member), true).await;
        connection
    }
}

#[tokio::test]
async fn stalled_large_messages_are_evicted_in_favor_of_a_new_one() {
    let fixture = Fixture::new((POOL_MESSAGE_COUNT as usize) + 2);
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
    let fixture = Fixture::new((POOL_MESSAGE_COUNT as usize) + 2);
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

/// Reads `frames` again and again from each of `members` for `duration_ms`. Returns their message counts.
async fn read_flood(
    budget: &PeerBudget,
    members: &[u32],
    frames: &Bytes,
    duration_ms: u64,
) -> Vec<u64> {
    let read_link = async |&member: &u32| {
        let (message_count, eviction) = (Cell::new(0), CancellationToken::new());
        let deliver = |received| {
            message_count
                .update(|count| count + u64::from(matches!(received, Received::Message(_))))
        };
        let reader =
            StreamReader::new(futures_util::stream::repeat(frames.clone()).map(io::Result::Ok));
        let budget = Some((budget.clone(), AccountId(member)));
        let reading = read_frames(reader, &PEER_LIMITS, budget, &eviction, deliver);
        assert!(timeout(Duration::from_millis(duration_ms), reading).await.is_err());
        message_count.get()
    };
    join_all(members.iter().map(read_link)).await
}

/// Checks that 99 of 300 members get no more than `limits` permit, when a message costs `units`.
async fn assert_flood_is_limited(limits: ShareLimits, message_bytes: usize, units: u64) {
    let (budget, flooders) = (PeerBudget::new(300), Vec::from_iter(1..100));
    let frames = Bytes::from(encode_frames(&vec![0; message_bytes]));
    read_flood(&budget, &flooders, &frames, 1).await;
    // These are new links, which inherit the debt.
    let (counts, honest_counts) = tokio::join!(
        read_flood(&budget, &flooders, &frames, 1_000),
        read_flood(&budget, &[299], &frames, 1)
    );
    let expected_count = (limits.spare_per_second / 99 + limits.reserved_per_second / 300) / units;
    assert!(
        counts.iter().all(|count| count.abs_diff(expected_count) <= 3),
        "{expected_count}: {counts:?}"
    );
    assert!(honest_counts[0] >= limits.reserved_burst / units);
}

#[tokio::test(start_paused = true)]
async fn flooders_divide_the_spare_message_rate_and_do_not_delay_another_member() {
    assert_flood_is_limited(FRAME_LIMITS, 1, 1).await;
}

#[tokio::test(start_paused = true)]
async fn flooders_divide_the_spare_byte_rate_and_do_not_delay_another_member() {
    assert_flood_is_limited(BYTE_LIMITS, 16 << 10, 16 << 10).await;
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
