//! Messages between members 0 and 1, which have links only to the other members.

use super::*;

const MEMBER_COUNT: u32 = 5;

/// Returns the leaders of members 0 and 1, and those of the carriers.
async fn start_leaders(fixture: &Fixture) -> ([TestNode; 2], Vec<TestNode>) {
    let carriers = (2..MEMBER_COUNT).map(|member| fixture.start_leader(member, 0)).collect();
    let mut nodes = [0, 1].map(|member| fixture.start_listening_leader(member, 0));
    for node in &mut nodes {
        for _ in 2..MEMBER_COUNT {
            let event = timeout(TIMEOUT, node.events.recv()).await.unwrap();
            assert!(matches!(event, Some(Event::Link { is_connected: true, .. })));
        }
    }
    (nodes, carriers)
}

fn forward_message(sender: &TestNode, bytes: Vec<u8>) {
    sender.run_command(|transport| {
        transport.send_or_forward_message(AccountId(1), Traffic::ORDERED, bytes.into());
    });
}

#[tokio::test]
async fn message_arrives_once_through_several_carriers() {
    let fixture = Fixture::new(MEMBER_COUNT as usize);
    let ([sender, mut receiver], _carriers) = start_leaders(&fixture).await;
    for byte_count in [1, 100_000, 2, 3] {
        forward_message(&sender, vec![7; byte_count]);
        assert!(receiver.receive_message(create_peer(0)).await == vec![7; byte_count]);
    }
}

#[tokio::test]
async fn carrier_cannot_forge_a_message_or_name_an_unknown_member() {
    let fixture = Fixture::new(MEMBER_COUNT as usize);
    let ([sender, mut receiver], carriers) = start_leaders(&fixture).await;
    for tag in [0xfd, 0xfe] {
        carriers[0].send_message(create_peer(1), vec![tag]);
        for member in [0, 1, MEMBER_COUNT as u8] {
            carriers[0].send_message(create_peer(1), [&[tag, 0, member][..], &[0; 64]].concat());
        }
    }
    carriers[0].send_message(create_peer(1), "direct");
    let expected = Event::Message { from: create_peer(2), bytes: "direct".into() };
    assert_eq!(timeout(TIMEOUT, receiver.events.recv()).await.unwrap(), Some(expected));
    forward_message(&sender, b"genuine".to_vec());
    assert_eq!(receiver.receive_message(create_peer(0)).await, "genuine");
}
