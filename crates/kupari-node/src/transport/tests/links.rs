//! Delivery, failover and flow control.

use super::*;

#[tokio::test]
async fn siblings_exchange_messages_in_order_and_reconnect() {
    let fixture = Fixture::new(1);
    let (mut first, mut second) = (fixture.start_follower(0, 0), fixture.start_follower(0, 1));
    first.expect_link(Endpoint::Sibling(1), true).await;
    second.expect_link(Endpoint::Sibling(0), true).await;
    let create_message = |length| (0..length).map(|index| (index % 251) as u8).collect::<Bytes>();
    let messages = [0, 1, MAX_PEER_MESSAGE_BYTES + 1, 16_384, 70_000].map(create_message);
    for message in &messages {
        first.send_message(Endpoint::Sibling(1), message.clone());
        second.send_message(Endpoint::Sibling(0), message.clone());
    }
    for message in messages {
        assert!(second.receive_message(Endpoint::Sibling(0)).await == message);
        assert!(first.receive_message(Endpoint::Sibling(1)).await == message);
    }

    drop(second);
    first.expect_link(Endpoint::Sibling(1), false).await;
    let _restarted = fixture.start_follower(0, 1);
    first.expect_link(Endpoint::Sibling(1), true).await;
}

#[tokio::test]
async fn leaders_that_dial_at_once_form_a_mesh_past_paused_nodes() {
    let fixture = Fixture::new(6);
    let mut nodes: Vec<_> = (0..6).map(|member| fixture.start_leader(member, 2)).collect();
    for node in &mut nodes {
        let mut endpoints = std::collections::HashSet::new();
        while endpoints.len() < 5 {
            let event = timeout(TIMEOUT, node.events.recv()).await.unwrap();
            let Some(Event::Link { endpoint, is_connected: true }) = event else {
                panic!("unexpected {event:?}")
            };
            endpoints.insert(endpoint);
        }
    }
    nodes[3]
        .run_command(|transport| transport.broadcast_message(Traffic::ORDERED, &"bundle".into()));
    for member in [0, 1, 2, 4, 5] {
        assert_eq!(nodes[member].receive_message(create_peer(3)).await, "bundle");
    }
}

/// Returns the leaders of members 0 and 1, with exactly one link between them.
async fn connect_leaders(fixture: &Fixture) -> (TestNode, TestNode) {
    let mut second = fixture.start_listening_leader(1, 0);
    let mut first = fixture.start_leader(0, 0);
    first.expect_link(create_peer(1), true).await;
    second.expect_link(create_peer(0), true).await;
    (first, second)
}

#[tokio::test]
async fn live_message_overtakes_a_large_repair_message_and_both_are_counted() {
    let fixture = Fixture::new(2);
    let (sender, mut receiver) = connect_leaders(&fixture).await;
    let repair = Bytes::from_iter((0..1 << 18).map(|index| (index % 251) as u8));
    let sent_repair = repair.clone();
    sender.run_command(move |transport| {
        let traffic = Traffic { name: "repair", class: Class::Repair, lifetime_ms: u64::MAX };
        transport.send_message(create_peer(1), traffic, sent_repair);
        transport.send_message(create_peer(1), Traffic::ORDERED, "bundle".into());
    });
    assert_eq!(receiver.receive_message(create_peer(0)).await, "bundle");
    assert!(receiver.receive_message(create_peer(0)).await == repair);
    let (responder, response) = tokio::sync::oneshot::channel();
    sender.run_command(|transport| {
        drop(responder.send((transport.take_send_report(), transport.list_round_trips())));
    });
    let (report, round_trips) = response.await.unwrap();
    assert_eq!(report.counters["repair"].sent_bytes, repair.len() as u64);
    assert!(matches!(round_trips[..], [(AccountId(1), _)]));
}

#[tokio::test]
async fn link_that_answers_no_ping_is_closed_and_an_idle_one_stays_open() {
    let fixture = Fixture::new(3);
    let mut node = fixture.start_listening_leader(0, 1);
    let _idle = fixture.start_leader(2, 0);
    node.expect_link(create_peer(2), true).await;
    let _silent = fixture.open_raw_link(&mut node, 1).await;
    let event = timeout(TIMEOUT, node.events.recv()).await.unwrap();
    assert_eq!(event, Some(Event::Link { endpoint: create_peer(1), is_connected: false }));
}

#[tokio::test]
async fn connection_that_a_proxy_stops_serving_is_dialed_again() {
    let fixture = Fixture::new(1);
    let (proxy, mut routes) = (bind_loopback(), fixture.get_routes());
    routes.addresses[0][1] = proxy.local_addr().unwrap().into();
    let mut dialer = fixture.start_follower(0, 0);
    dialer.set_routes(routes);
    let connect_proxy = async || {
        let (inbound, _) = proxy.accept().await.unwrap();
        let address = fixture.listeners[0][1].local_addr().unwrap();
        (inbound, tokio::net::TcpStream::connect(address).await.unwrap())
    };
    let mut abandoned_streams = vec![connect_proxy().await];
    let _listener = fixture.start_follower(0, 1);
    for _ in 0..2 {
        let (inbound, outbound) = abandoned_streams.last_mut().unwrap();
        tokio::select! {
            result = tokio::io::copy_bidirectional(inbound, outbound) => panic!("{result:?}"),
            () = dialer.expect_link(Endpoint::Sibling(1), true) => {}
        }
        dialer.expect_link(Endpoint::Sibling(1), false).await;
        abandoned_streams.push(connect_proxy().await);
    }
}

#[tokio::test]
async fn sibling_is_reached_at_either_address_although_the_other_never_answers() {
    for is_book_outdated in [false, true] {
        let fixture = Fixture::new(1);
        let (silent, mut routes) = (bind_loopback(), fixture.get_routes());
        routes.published_siblings = routes.addresses[0].clone();
        let list = match is_book_outdated {
            true => &mut routes.addresses[0],
            false => &mut routes.published_siblings,
        };
        list[1] = silent.local_addr().unwrap().into();
        let mut dialer = fixture.start_follower(0, 0);
        dialer.set_routes(routes);
        let _listener = fixture.start_follower(0, 1);
        dialer.expect_link(Endpoint::Sibling(1), true).await;
    }
}

#[tokio::test]
async fn dials_that_are_never_answered_do_not_keep_the_dialed_member_out() {
    let fixture = Fixture::new(2);
    let (firewall, mut routes) = (bind_loopback(), fixture.get_routes());
    routes.addresses[1][0] = firewall.local_addr().unwrap().into();
    let mut node = fixture.start_follower(0, 0);
    node.set_routes(routes);
    node.set_leading(true);
    let _unanswered = firewall.accept().await.unwrap();
    let _hidden = fixture.start_leader(1, 0);
    node.expect_link(create_peer(1), true).await;
}

#[tokio::test]
async fn newest_leader_takes_the_traffic_until_it_steps_down() {
    let fixture = Fixture::new(2);
    let (mut sender, mut old_leader) = connect_leaders(&fixture).await;
    let mut new_leader = fixture.start_leader(1, 1);
    sender.expect_link(create_peer(1), true).await;
    sender.send_message(create_peer(1), "first");
    assert_eq!(new_leader.receive_message(create_peer(0)).await, "first");

    // The older link is still open, so it takes over with no disconnection.
    new_leader.set_leading(false);
    new_leader.expect_link(create_peer(0), false).await;
    sender.expect_link(create_peer(1), true).await;
    sender.send_message(create_peer(1), "second");
    assert_eq!(old_leader.receive_message(create_peer(0)).await, "second");

    old_leader.set_leading(false);
    sender.expect_link(create_peer(1), false).await;
}

#[tokio::test]
async fn reloaded_routes_cut_a_link_and_restore_it_at_a_new_address() {
    let mut fixture = Fixture::new(2);
    let (mut first, mut second) = connect_leaders(&fixture).await;
    let mut routes = fixture.get_routes();
    routes.deny_list.0.insert((AccountId(1), None));
    first.set_routes(routes);
    first.expect_link(create_peer(1), false).await;
    second.expect_link(create_peer(0), false).await;

    drop(second);
    let _old_listener = std::mem::replace(&mut fixture.listeners[1][0], bind_loopback());
    let (mut moved, routes) = (fixture.start_listening_leader(1, 0), fixture.get_routes());
    first.set_routes(routes);
    first.expect_link(create_peer(1), true).await;
    moved.expect_link(create_peer(0), true).await;
}

#[tokio::test]
async fn slow_reader_is_disconnected_and_redialed() {
    let fixture = Fixture::new(2);
    let (mut sender, _slow_reader) = connect_leaders(&fixture).await;
    let message = Bytes::from(vec![0; 1 << 20]);
    // More than the reader's queues, both kernel buffers and the send queue can hold.
    for _ in 0..256 {
        sender.send_message(create_peer(1), message.clone());
        tokio::task::yield_now().await;
    }
    sender.expect_link(create_peer(1), false).await;
    sender.expect_link(create_peer(1), true).await;
}

#[tokio::test]
async fn flooding_peer_occupies_one_receive_window_and_siblings_go_first() {
    let fixture = Fixture::new(2);
    let mut flooder = fixture.start_listening_leader(1, 0);
    let mut receiver = fixture.start_transport(0, 0);
    receiver.set_leading(true);
    let mut sibling = fixture.start_follower(0, 1);
    for _ in 0..2 {
        let event = timeout(TIMEOUT, receiver.receive_event()).await;
        assert!(matches!(event, Ok(Event::Link { is_connected: true, .. })));
    }
    sibling.expect_link(Endpoint::Sibling(0), true).await;
    flooder.expect_link(create_peer(0), true).await;

    for _ in 0..1_000 {
        flooder.send_message(create_peer(0), "flood");
    }
    sibling.send_message(Endpoint::Sibling(0), "heartbeat");
    let start = Instant::now();
    while receiver.peers.reports.len() < PEER_LIMITS.receive_window_messages {
        assert!(start.elapsed() < TIMEOUT);
        tokio::task::yield_now().await;
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert_eq!(receiver.peers.reports.len(), PEER_LIMITS.receive_window_messages);
    let heartbeat = Event::Message { from: Endpoint::Sibling(1), bytes: "heartbeat".into() };
    assert_eq!(receiver.receive_event().await, heartbeat);
    for _ in 0..1_000 {
        let event = timeout(TIMEOUT, receiver.receive_event()).await;
        assert!(matches!(event, Ok(Event::Message { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_keeps_the_newest_small_and_recent_messages() {
    let mut state = EndpointState::new(&PEER_LIMITS);
    state.dialers.push((create_node_id(1, 0), Task::new(tokio::spawn(async {}))));
    for index in 0..20 {
        state.defer_message(Traffic::ORDERED, vec![index].into());
    }
    state.defer_message(Traffic::ORDERED, vec![0; 1 << 20].into());
    assert_eq!(
        state.take_backlog().map(|(_, bytes)| bytes[0]).collect::<Vec<_>>(),
        Vec::from_iter(12..20)
    );
    state.defer_message(Traffic::ORDERED, "expired".into());
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(state.take_backlog().count(), 0);
}

#[tokio::test]
async fn standby_node_gets_member_traffic_only_once_it_leads() {
    let fixture = Fixture::new(2);
    let (mut sender, mut leader) = connect_leaders(&fixture).await;
    let mut standby = fixture.start_follower(1, 1);
    standby.run_command(|transport| transport.set_standby(true));
    standby.expect_link(create_peer(0), true).await;
    standby.send_message(create_peer(0), "request");
    assert_eq!(sender.receive_message(create_peer(1)).await, "request");
    sender.send_message(create_peer(1), "bundle");
    sender.run_command(|transport| {
        transport.send_to_all_nodes(AccountId(1), Traffic::ORDERED, &"reply".into());
    });
    assert_eq!(leader.receive_message(create_peer(0)).await, "bundle");
    assert_eq!(standby.receive_message(create_peer(0)).await, "reply");

    standby.set_leading(true);
    sender.expect_link(create_peer(1), true).await;
    sender.send_message(create_peer(1), "certificate");
    let expected = Event::Message { from: create_peer(0), bytes: "certificate".into() };
    assert_eq!(standby.receive_event(create_peer(0)).await, expected);
}

#[tokio::test]
async fn messages_in_the_socket_are_delivered_after_the_sender_resets_the_connection() {
    let fixture = Fixture::new(2);
    let mut node = fixture.start_listening_leader(0, 1);
    let handshaker = fixture.create_handshaker(create_node_id(1, 0), 1);
    let mut stream = fixture.dial(&handshaker).await.unwrap().stream;
    node.expect_link(create_peer(1), true).await;
    // These exceed the receive window, and the answer to each ping is a write that fails.
    let ping = FrameHeader::Ping(0).to_bytes().to_vec();
    let frames = (0..100).map(|index| [ping.clone(), encode_frames(&[index])].concat());
    stream.write_all(&Vec::from_iter(frames.flatten())).await.unwrap();
    stream.flush().await.unwrap();
    let socket = socket2::SockRef::from(stream.get_ref().0.get_ref());
    socket.set_linger(Some(Duration::ZERO)).unwrap();
    drop(stream);
    for index in 0..100 {
        assert_eq!(node.receive_message(create_peer(1)).await, vec![index]);
    }
    node.expect_link(create_peer(1), false).await;
}

#[tokio::test]
async fn follower_that_is_far_from_a_quorum_takes_over_without_a_handshake() {
    let fixture = Fixture::new(2);
    let (mut sender, mut leader) = connect_leaders(&fixture).await;
    let mut follower = fixture.start_follower(1, 1);
    leader.set_routes(fixture.get_routes());
    leader.run_command(|transport| {
        transport.update_role(|policy| policy.is_far_from_quorum = true);
        transport.leader_hints.is_unsent = true;
    });
    follower.expect_link(create_peer(0), true).await;
    follower.send_message(create_peer(0), "request");
    assert_eq!(sender.receive_message(create_peer(1)).await, "request");
    sender.send_message(create_peer(1), "bundle");
    assert_eq!(leader.receive_message(create_peer(0)).await, "bundle");

    // Without addresses, neither end can open another link.
    let mut routes = fixture.get_routes();
    routes.addresses.iter_mut().for_each(Vec::clear);
    [&sender, &follower].iter().for_each(|node| node.set_routes(routes.clone()));
    follower.set_leading(true);
    sender.expect_link(create_peer(1), true).await;
    sender.send_message(create_peer(1), "certificate");
    let expected = Event::Message { from: create_peer(0), bytes: "certificate".into() };
    assert_eq!(follower.receive_event(create_peer(0)).await, expected);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn peer_whose_machine_acknowledges_nothing_is_reported_but_keeps_its_link() {
    let (fixture, endpoint) = (Fixture::new(2), create_peer(1));
    let mut node = fixture.start_transport(0, 1);
    node.set_routes(Routes { addresses: vec![Vec::new(); 2], ..Routes::default() });
    node.set_leading(true);
    let handshaker = fixture.create_handshaker(create_node_id(1, 0), 1);
    let stream = fixture.dial(&handshaker).await.unwrap().stream;
    assert_eq!(node.receive_event().await, Event::Link { endpoint, is_connected: true });
    // The transport gets no further tick, so no ping times out.
    let wait_for_event = async |node: &mut Transport| {
        while node.link_events.is_empty() {
            tokio::time::sleep(Duration::from_millis(20)).await;
            node.poll_stalled_links();
        }
        node.link_events.pop_front().unwrap()
    };
    let socket = socket2::SockRef::from(stream.get_ref().0.get_ref());
    let drop_packet = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket.attach_filter(&[drop_packet]).unwrap();
    node.send_message(endpoint, Traffic::ORDERED, "bundle".into());
    let event = timeout(TIMEOUT, wait_for_event(&mut node)).await.unwrap();
    assert_eq!(event, Event::Link { endpoint, is_connected: false });
    socket.detach_filter().unwrap();
    let event = timeout(TIMEOUT, wait_for_event(&mut node)).await.unwrap();
    assert_eq!(event, Event::Link { endpoint, is_connected: true });
}
