//! The event feed.

use std::collections::BTreeSet;
use std::time::Duration;

use kupari_client::api::{Event, EventData, LATEST_CURSOR};
use kupari_client::feed::{Booking, FeedConsumer};
use kupari_protocol::api::EVENT_BYTES;
use reqwest::Response;

use super::{FIRST_NODE, LONG_WAIT, create_request};
use crate::harness::{Cluster, LEDGER, TIMEOUT, create_options, wait_until};

fn get_received_sequence(event: &Event) -> u64 {
    match &event.data {
        EventData::Received(payment) => payment.sequence,
        other => panic!("expected payment.received, got {other:?}"),
    }
}

#[tokio::test]
async fn cursor_continues_on_every_node_without_gaps_or_repeats() {
    let cluster = Cluster::start(4).await;
    let payments: Vec<_> =
        (1..=50).map(|id| cluster.create_payment(&id.to_string(), 0, id)).collect();
    let payer = cluster.create_client(1);
    for chunk in payments.chunks(20) {
        payer.call(|node| node.submit_payments(chunk, LONG_WAIT)).await.unwrap();
    }

    let payee = cluster.create_client(0);
    let (mut nodes, mut cursor, mut events) = (payee.nodes().iter().cycle(), None, Vec::new());
    while events.len() < payments.len() {
        let page = nodes.next().unwrap().get_events(cursor.as_deref(), 7, LONG_WAIT).await.unwrap();
        assert!((1..=7).contains(&page.data.len()));
        events.extend(page.data);
        cursor = Some(page.next_cursor);
    }
    assert!(events.iter().map(get_received_sequence).eq(1..=50));
    for (index, event) in events.iter().enumerate() {
        let page = nodes.next().unwrap().get_events(Some(&event.cursor), 100, Duration::ZERO).await;
        assert_eq!(page.unwrap().data, events[index + 1..]);
    }

    let node = &payee.nodes()[1];
    let latest = node.get_events(Some(LATEST_CURSOR), 100, Duration::ZERO).await.unwrap();
    assert_eq!(latest.data, []);
    let long_poll = node.get_events(Some(&latest.next_cursor), 100, LONG_WAIT);
    let (page, _) = tokio::join!(long_poll, cluster.pay("51", 1, 0, 1));
    assert!(page.unwrap().data.iter().map(get_received_sequence).eq([51]));
}

/// Reads server-sent events up to the next one with data, and checks its `id` and `event` lines.
async fn read_stream_event(response: &mut Response, buffer: &mut String) -> Event {
    loop {
        while let Some(end) = buffer.find("\n\n") {
            let frame: String = buffer.drain(..end + 2).collect();
            let find_value = |name| frame.lines().find_map(|line| line.strip_prefix(name));
            if let Some(data) = find_value("data: ") {
                let event: Event = serde_json::from_str(data).unwrap();
                assert_eq!(find_value("id: "), Some(&*event.cursor));
                assert_eq!(find_value("event: "), Some(event.data.get_type()));
                return event;
            }
        }
        let chunk = tokio::time::timeout(TIMEOUT, response.chunk()).await.unwrap();
        buffer.push_str(str::from_utf8(&chunk.unwrap().unwrap()).unwrap());
    }
}

#[tokio::test]
async fn stream_delivers_new_events_and_resumes_on_another_node() {
    let cluster = Cluster::start(4).await;
    let request = create_request(&cluster, FIRST_NODE, "GET /v1/events/stream");
    let (mut response, mut buffer) = (request.send().await.unwrap(), String::new());
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    let mut events = Vec::new();
    for id in ["a", "b"] {
        cluster.pay(id, 1, 0, 5).await;
        events.push(read_stream_event(&mut response, &mut buffer).await);
    }
    assert!(events.iter().map(get_received_sequence).eq([1, 2]));

    let other_node = cluster.list_member_nodes(0)[2];
    let request = create_request(&cluster, other_node, "GET /v1/events/stream?after=latest");
    let mut response = request.header("Last-Event-ID", &events[0].cursor).send().await.unwrap();
    assert_eq!(read_stream_event(&mut response, &mut String::new()).await, events[1]);
}

#[tokio::test]
async fn consumer_books_each_amount_once_across_a_restart_and_a_loss_of_all_disks() {
    check_bookings_across_a_loss_of_all_disks(Cluster::start(4).await, "payment.saved").await;
}

/// The ledger keeps no ids, so without copies the withdrawals return as one range.
#[tokio::test]
async fn consumer_books_each_amount_once_if_withdrawals_return_as_a_range() {
    let cluster = Cluster::start_without_receipt_backup(&create_options(4)).await;
    check_bookings_across_a_loss_of_all_disks(cluster, "payment.unrecovered_range").await;
}

async fn check_bookings_across_a_loss_of_all_disks(cluster: Cluster, withdrawal_event_type: &str) {
    let (client, mut consumer) = (cluster.create_client(0), FeedConsumer::default());
    let (mut balance_change, mut needs_resubmission) = (0, false);
    let mut read_until = async |event_type: &str| {
        let poll_events = async || {
            let update = consumer.poll_events(&client, Duration::from_secs(1)).await.unwrap();
            let bookings = update.events.iter().flat_map(|(_, booking)| booking);
            balance_change += bookings.map(Booking::get_balance_change).sum::<i128>();
            needs_resubmission |= update.needs_resubmission;
            update.events.iter().find(|(event, _)| event.data.get_type() == event_type).map(drop)
        };
        wait_until(event_type, poll_events).await;
        (balance_change, std::mem::take(&mut needs_resubmission))
    };
    for (id, payer, payee, amount) in [("a", 0, LEDGER, 1), ("b", 0, LEDGER, 20), ("c", 2, 0, 300)]
    {
        cluster.pay(id, payer, payee, amount).await;
    }
    assert_eq!(read_until("payment.received").await, (279, false));

    let nodes = cluster.list_member_nodes(0);
    cluster.kill(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    assert_eq!(read_until("member.restarted").await, (279, true));

    cluster.wipe(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    assert_eq!(read_until(withdrawal_event_type).await, (279, true));
    cluster.pay("d", 3, 0, 4_000).await;
    // The repeated event of the earlier payment may come first.
    let mut result = read_until("payment.received").await;
    if result.0 == 279 {
        result = read_until("payment.received").await;
    }
    assert_eq!(result, (4_279, false));
}

#[tokio::test]
async fn event_ids_survive_a_loss_of_all_disks() {
    let cluster = Cluster::start(4).await;
    for (id, payer, payee) in [("a", 1, 0), ("a", 2, 0), ("a", 0, 1), ("b", 1, 0)] {
        cluster.pay(id, payer, payee, 5).await;
    }
    let client = cluster.create_client(0);
    let read_ids = async || {
        let call = client.call(|node| node.get_events(None, 100, Duration::ZERO));
        let mut events = call.await.unwrap().data;
        events.retain(|event| {
            !matches!(event.data, EventData::RolledBack(_) | EventData::Restarted(_))
        });
        let ids: BTreeSet<_> = events.into_iter().map(|event| event.id).collect();
        (ids.len() == 4).then_some(ids)
    };
    let expected = wait_until("the feed has four ids", read_ids).await;
    let nodes = cluster.list_member_nodes(0);
    cluster.wipe(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    assert_eq!(wait_until("the rebuilt feed has four ids", read_ids).await, expected);
}

#[tokio::test]
async fn page_of_the_longest_texts_stays_within_its_memory_reservation() {
    const LIMIT: u32 = 40;
    let cluster = Cluster::start(4).await;
    // Each of these characters takes 6 bytes in JSON.
    let create_text = |length: usize| "\u{1}".repeat(length);
    let create_payment = |index| {
        let mut payment = cluster.create_payment(&format!("{index:02}{}", create_text(198)), 1, 1);
        payment.reference = create_text(140);
        payment.metadata.insert("k".to_owned(), create_text(1_023));
        payment
    };
    let (client, payments) = (cluster.create_client(0), (0..LIMIT).map(create_payment));
    let payments: Vec<_> = payments.collect();
    client.call(|node| node.submit_payments(&payments, TIMEOUT)).await.unwrap();

    let (mut cursor, mut ids) = (None, Vec::new());
    for limit in [1, LIMIT].into_iter().cycle() {
        let call = client.call(|node| node.get_events(cursor.as_deref(), limit, Duration::ZERO));
        let page = call.await.unwrap();
        if page.data.is_empty() {
            break;
        }
        let byte_count = serde_json::to_vec(&page).unwrap().len();
        assert!(limit == 1 || byte_count <= LIMIT as usize * EVENT_BYTES, "{byte_count} bytes");
        ids.extend(page.data.into_iter().map(|event| event.id));
        cursor = Some(page.next_cursor);
    }
    let expected_ids: Vec<_> =
        payments.iter().map(|payment| format!("payment.saved:{}", payment.id)).collect();
    assert_eq!(ids, expected_ids);
}

#[tokio::test]
async fn only_bulk_response_is_compressed_for_a_client_that_accepts_zstd() {
    let cluster = Cluster::start(4).await;
    let payments: Vec<_> =
        (1..=200).map(|id| cluster.create_payment(&id.to_string(), 1, id)).collect();
    cluster.create_client(0).call(|node| node.submit_payments(&payments, LONG_WAIT)).await.unwrap();
    for call in ["GET /v1/events?limit=200", "GET /v1/payments?limit=200"] {
        let request = create_request(&cluster, FIRST_NODE, call).header("accept-encoding", "zstd");
        assert!(request.send().await.unwrap().content_length() > Some(8 << 10), "{call}");
    }
    let mut pages = Vec::new();
    for (encoding, is_compressed) in [("zstd", true), ("gzip", false)] {
        let request =
            create_request(&cluster, FIRST_NODE, "POST /v1/payments/bulk").json(&payments);
        let response = request.header("accept-encoding", encoding).send().await.unwrap();
        // The client removes the length of a body that it decompresses.
        assert_eq!(response.headers().contains_key("content-length"), !is_compressed);
        let page = response.json::<serde_json::Value>().await.unwrap();
        let ids = page["data"].as_array().unwrap().iter().map(|row| &row["id"]);
        assert!(ids.eq(payments.iter().map(|payment| &payment.id)));
        pages.push(page);
    }
    assert_eq!(pages[0], pages[1]);
}

/// A follower forwards at most 20,000 calls at once, so the leader must end the abandoned ones.
#[tokio::test]
async fn abandoned_long_polls_do_not_accumulate_in_the_leader() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let cluster = Cluster::start(4).await;
    let follower = cluster.list_siblings(cluster.wait_until_in_sync(0).await)[0];
    let address = cluster.get_url(follower).trim_start_matches("http://");
    let request = format!(
        "GET /v1/events?wait=60s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer {}\r\n\r\n",
        cluster.get_token(0)
    );
    let client = cluster.create_node_client(follower);
    for _ in 0..220 {
        let mut streams = Vec::new();
        for _ in 0..100 {
            let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
            stream.set_zero_linger().unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            streams.push(stream);
        }
        // A new connection is served after the earlier ones.
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        stream.write_all(request.replace("60s", "0s").as_bytes()).await.unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 200");
    }
    client.check_ready().await.unwrap();
}
