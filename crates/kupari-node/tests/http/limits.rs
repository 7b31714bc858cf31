//! Slow, large and numerous requests.

use std::num::NonZeroU16;
use std::time::Duration;

use kupari_client::api::{ErrorCode, Problem};
use kupari_node::handle::Call;
use kupari_node::http::ApiConfig;
use kupari_protocol::api::{Cursor, RequestError, Response};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut, Head, Receipt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Server, create_payment, read_problem};

/// Sends a request, and returns either the call that reaches the core or the error response.
async fn start_read(server: &mut Server, request: &str) -> Result<(TcpStream, Call), Problem> {
    let stream = server.send_head(request, 0).await;
    let mut first_byte = [0];
    tokio::select! {
        call = server.receive_call() => Ok((stream, call)),
        _ = stream.peek(&mut first_byte) => Err(read_problem(stream).await),
    }
}

#[tokio::test]
async fn client_that_sends_a_whole_oversize_body_still_reads_the_error() {
    let server = Server::start().await;
    let body = vec![b' '; 9 << 20];
    let mut stream = server.send_head("POST /v1/payments/bulk", body.len()).await;
    stream.write_all(&body).await.unwrap();
    assert_eq!(read_problem(stream).await.code, ErrorCode::RequestTooLarge);
}

#[tokio::test]
async fn chunked_body_is_limited_too() {
    let server = Server::start().await;
    let request = format!(
        "POST /v1/payments HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {}\r\n\
         Transfer-Encoding: chunked\r\n\r\n8000\r\n{}\r\n",
        server.token,
        " ".repeat(0x8000)
    );
    let mut stream = TcpStream::connect(server.address).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    assert_eq!(read_problem(stream).await.code, ErrorCode::RequestTooLarge);
}

#[tokio::test]
async fn stalled_body_times_out_and_idle_connection_is_closed() {
    let server = Server::start().await;
    let mut idle_stream = TcpStream::connect(server.address).await.unwrap();
    let stalled_stream = server.send_head("POST /v1/payments", 100).await;
    // Connections are served in order, so both are being read once this one is answered.
    server.create_request("/livez").send().await.unwrap();
    tokio::time::pause();
    assert_eq!(read_problem(stalled_stream).await.code, ErrorCode::RequestTimeout);
    assert_eq!(idle_stream.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn connection_above_the_limit_gets_429_until_another_closes() {
    let max_connections = NonZeroU16::MIN;
    let mut server =
        Server::start_with(ApiConfig { max_connections, ..ApiConfig::default() }).await;
    let (first_stream, _call) = start_read(&mut server, "GET /v1/balance").await.unwrap();
    let send_request = || server.create_request("/v1/members").bearer_auth(&server.token).send();
    let response = send_request().await.unwrap();
    assert_eq!(response.status(), 429);
    assert_eq!(response.headers()["retry-after"], "1");
    drop(first_stream);
    while start_read(&mut server, "GET /v1/balance").await.is_err() {}
}

/// Repeats `request` until it is refused as overloaded.
async fn start_reads(server: &mut Server, request: &str) -> Vec<(TcpStream, Call)> {
    let mut reads = Vec::new();
    let problem = loop {
        assert!(reads.len() < 200, "{request} is not limited");
        match start_read(server, request).await {
            Ok(read) => reads.push(read),
            Err(problem) => break problem,
        }
    };
    assert_eq!((problem.code, problem.retryable), (ErrorCode::Overloaded, true));
    reads
}

#[tokio::test]
async fn token_that_holds_every_connection_blocks_no_other_token_or_health_check() {
    let max_connections = NonZeroU16::new(8).unwrap();
    let mut server =
        Server::start_with(ApiConfig { max_connections, ..ApiConfig::default() }).await;
    let mut first_reads = start_reads(&mut server, "GET /v1/events?wait=60s").await;
    assert_eq!(first_reads.len(), 8);
    std::mem::swap(&mut server.token, &mut server.second_token);
    let second_reads = start_reads(&mut server, "GET /v1/events?wait=60s").await;
    assert_eq!(second_reads.len(), 4);
    assert!(first_reads[0].0.read_u8().await.is_err());
    assert_eq!(server.create_request("/livez").send().await.unwrap().status(), 200);
    let response = server.create_request("/readyz").send().await.unwrap();
    assert_eq!(response.json::<Problem>().await.unwrap().code, ErrorCode::NotReady);
}

#[tokio::test]
async fn token_that_holds_the_whole_memory_budget_gives_half_to_another() {
    const READ_REQUEST: &str = "GET /v1/events?limit=10000&wait=60s";
    let mut server = Server::start().await;
    let first_reads = start_reads(&mut server, READ_REQUEST).await;
    std::mem::swap(&mut server.token, &mut server.second_token);
    assert_eq!(start_reads(&mut server, READ_REQUEST).await.len(), first_reads.len() / 2);
}

#[tokio::test]
async fn readers_that_exhaust_their_memory_budget_do_not_block_payments() {
    const READ_REQUEST: &str = "GET /v1/events?limit=10000&wait=60s";
    let mut server = Server::start().await;
    let mut readers = start_reads(&mut server, READ_REQUEST).await;

    let (client, payments) = (server.create_client(), vec![create_payment(); 1_000]);
    let (results, ()) =
        tokio::join!(client.submit_payments(&payments, Duration::ZERO), server.save_next_payment());
    assert!(results.unwrap()[0].is_ok());

    // A response that has been read returns its share of the budget.
    let (mut stream, call) = readers.pop().unwrap();
    let page = Response::Events { events: Vec::new(), next_cursor: Cursor::default() };
    call.responder.send(Ok(page)).unwrap();
    stream.read_to_end(&mut Vec::new()).await.unwrap();
    assert!(start_read(&mut server, READ_REQUEST).await.is_ok());
}

/// Starts searches that the core does not answer, until they have used up the read budget.
async fn exhaust_read_budget(server: &mut Server) -> Vec<(TcpStream, Call)> {
    let mut searches = Vec::new();
    // The smaller pages are just too large to be unmetered, and use what the larger ones leave.
    for request in ["GET /v1/payments?limit=1000", "GET /v1/payments?limit=26"] {
        searches.extend(start_reads(server, request).await);
    }
    searches
}

/// Fails the last of `searches`, and waits for its response.
async fn fail_last_search(searches: &mut Vec<(TcpStream, Call)>) {
    let (stream, call) = searches.pop().unwrap();
    call.responder.send(Err(RequestError::NotReady("a leader".into()))).unwrap();
    assert_eq!(read_problem(stream).await.code, ErrorCode::NotReady);
}

#[tokio::test]
async fn search_reserves_memory_for_its_limit_until_it_ends() {
    let mut server = Server::start().await;
    let mut searches = exhaust_read_budget(&mut server).await;
    let _unmetered = start_read(&mut server, "GET /v1/payments?limit=25").await.unwrap();
    fail_last_search(&mut searches).await;
    assert!(start_read(&mut server, "GET /v1/payments?limit=26").await.is_ok());
}

/// Returns the status with which `server` answers for a receipt of `payment_count` payments in
/// format 2, which is exported whole.
async fn fetch_receipt_status(server: &mut Server, payment_count: usize) -> u16 {
    let (network, [payer, payee]) =
        (TestNetwork::new(4, 0).with_legacy_headers(), [0, 1].map(AccountId));
    let mut cut = Cut::new(&network.membership);
    let batch = network.pay(&mut cut, payer, &vec![(payee, 1); payment_count]);
    let receipt = Receipt::new(Head::clone(cut.get_head(payer).unwrap()), &batch, payee).unwrap();
    let request = server.create_request("/v1/receipts/member-0/1").bearer_auth(&server.token);
    let answer_call = async {
        let call = server.receive_call().await;
        call.responder.send(Ok(Response::Receipt(Box::new(receipt)))).unwrap();
    };
    tokio::join!(request.send(), answer_call).0.unwrap().status().as_u16()
}

#[tokio::test]
async fn large_receipt_needs_room_in_the_read_budget() {
    const LARGE_COUNT: usize = 20_000;
    let mut server = Server::start().await;
    let mut searches = exhaust_read_budget(&mut server).await;
    assert_eq!(fetch_receipt_status(&mut server, LARGE_COUNT).await, 429);
    assert_eq!(fetch_receipt_status(&mut server, 1).await, 200);
    while !searches.is_empty() {
        fail_last_search(&mut searches).await;
    }
    assert_eq!(fetch_receipt_status(&mut server, LARGE_COUNT).await, 200);
}

#[tokio::test]
async fn long_poll_of_a_closed_connection_frees_its_share_and_is_reported_to_the_core() {
    const READ_REQUEST: &str = "GET /v1/events?limit=10000&wait=60s";
    let mut server = Server::start().await;
    let mut reads = start_reads(&mut server, READ_REQUEST).await;
    let (stream, call) = reads.pop().unwrap();
    drop(stream);
    let abandonment = server.backend.abandonment.notified();
    tokio::time::timeout(Duration::from_secs(30), abandonment).await.unwrap();
    assert!(call.responder.is_closed());
    assert_eq!(start_reads(&mut server, READ_REQUEST).await.len(), 1);
}

#[tokio::test]
async fn connections_without_a_token_displace_only_each_other() {
    let max_connections = NonZeroU16::new(8).unwrap();
    let mut server =
        Server::start_with(ApiConfig { max_connections, ..ApiConfig::default() }).await;
    let (mut reader, call) = start_read(&mut server, "GET /v1/events?wait=60s").await.unwrap();
    let mut anonymous_streams = Vec::new();
    for _ in 0..100 {
        anonymous_streams.push(TcpStream::connect(server.address).await.unwrap());
    }
    assert!(start_read(&mut server, "GET /v1/events").await.is_ok());
    assert!(anonymous_streams[0].read_u8().await.is_err());

    let page = Response::Events { events: Vec::new(), next_cursor: Cursor::default() };
    call.responder.send(Ok(page)).unwrap();
    let mut response = String::new();
    reader.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

#[tokio::test]
async fn concurrent_health_checks_do_not_each_call_the_core() {
    let mut server = Server::start().await;
    let checks = (0..50).map(|_| server.create_request("/readyz").send());
    for response in futures_util::future::join_all(checks).await {
        assert_eq!(response.unwrap().status(), 503);
    }
    let call_count = std::iter::from_fn(|| server.backend.calls.try_recv().ok()).count();
    assert!((1..25).contains(&call_count), "{call_count} calls reached the core");
}
