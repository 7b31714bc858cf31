use std::cell::Cell;
use std::convert::Infallible;
use std::future::{pending, ready};

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::routing::get;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::*;
use crate::api::Problem;

/// Ends a test that would otherwise hang.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Leading,
    Following,
    /// It says that it leads, but its siblings no longer confirm that.
    Deposed,
    Leaderless,
    /// Its API reports a timeout, because its protocol thread does not answer.
    Hung,
    Silent,
}

/// Serves probes, the status and one page of events. A test's operation stands in for the other calls.
struct MockNode {
    client: NodeClient,
    behavior: watch::Sender<Behavior>,
    probe_count: watch::Receiver<usize>,
}

impl MockNode {
    async fn start(behavior: Behavior) -> Self {
        let (behavior, probe_count) = (watch::Sender::new(behavior), watch::Sender::new(0));
        let (probe_behavior, status_behavior) = (behavior.clone(), behavior.clone());
        let counter = probe_count.clone();
        let answer_probe = async move || {
            counter.send_modify(|count| *count += 1);
            let behavior = *probe_behavior.borrow();
            match behavior {
                Behavior::Leading | Behavior::Following => return StatusCode::OK,
                Behavior::Leaderless => {}
                Behavior::Deposed | Behavior::Hung => sleep(Duration::from_secs(1)).await,
                Behavior::Silent => pending().await,
            }
            StatusCode::SERVICE_UNAVAILABLE
        };
        let answer_status = async move || Json(create_status(*status_behavior.borrow()));
        let router = axum::Router::new()
            .route("/readyz", get(answer_probe))
            .route("/v1/events", get(send_page_slowly))
            .route("/v1/status", get(answer_status));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let client = NodeClient::new(&url, "token").unwrap();
        Self { client, behavior, probe_count: probe_count.subscribe() }
    }

    async fn wait_for_probes(&self, expected_count: usize) {
        self.probe_count.clone().wait_for(|&count| count >= expected_count).await.unwrap();
    }
}

/// Sends a byte every 100 ms, which takes 3 s.
async fn send_page_slowly() -> Body {
    Body::from_stream(stream::iter(*br#"{"data":[],"next_cursor":"end"}"#).then(async |byte| {
        sleep(Duration::from_millis(100)).await;
        Ok::<_, Infallible>(vec![byte])
    }))
}

fn create_status(behavior: Behavior) -> serde_json::Value {
    let member_status = json!({
        "accepting": true, "endorsing": true, "connected_member_count": 4, "absent_members": [],
        "link_quality": "good", "aggregator": "a", "next_sequence": 1, "queued_count": 0,
        "pending_count": 0, "abstained_payer_count": 0, "incomplete_feed_count": 0,
        "waiting_for_funds": false, "holding_payments": false, "failed_ids_lost": false,
        "clock_error_ms": 0, "unrecovered": [],
    });
    let node = json!({
        "leading": matches!(behavior, Behavior::Leading | Behavior::Deposed), "vouched": true,
        "single_node": false, "in_sync_count": 3, "siblings": [], "unapplied_entry_count": 0,
        "history_bytes": 0, "archived_bytes": 0, "ledger_height": 1, "ledger_lag_blocks": 0,
        "uncovered_payer_count": 0, "conflict_count": 0, "unresolved_proof_count": 0,
    });
    let has_leader = matches!(behavior, Behavior::Leading | Behavior::Following);
    json!({
        "member": "a", "currency": "EUR", "replica": 0, "ready": has_leader, "checks": [],
        "warnings": [], "member_count": 4, "quorum_size": 3, "max_safe_outage_seconds": 1,
        "node": node, "member_status": has_leader.then_some(member_status),
    })
}

async fn start_member<const N: usize>(behaviors: [Behavior; N]) -> (Vec<MockNode>, MemberClient) {
    let nodes = join_all(behaviors.map(MockNode::start)).await;
    let clients = nodes.iter().map(|node| node.client.clone()).collect();
    (nodes, MemberClient::new(clients, Duration::MAX))
}

fn find_index(client: &MemberClient, node: &NodeClient) -> usize {
    client.nodes().iter().position(|other| std::ptr::eq(other, node)).unwrap()
}

/// Returns the node that answers a call which node 0 answers only after `delay`.
async fn call_with_delay(client: &MemberClient, delay: impl AsyncFn()) -> (usize, EarlierAttempts) {
    let call = client.call_traced(async |node| {
        let index = find_index(client, node);
        if index == 0 {
            delay().await;
        }
        Ok(index)
    });
    let (result, earlier) = tokio::time::timeout(TEST_TIMEOUT, call).await.unwrap();
    (result.unwrap(), earlier)
}

#[tokio::test]
async fn calls_leave_a_silent_or_hung_node_for_the_ready_sibling() {
    for behavior in [Behavior::Silent, Behavior::Hung] {
        let (_nodes, client) = start_member([behavior, Behavior::Silent, Behavior::Leading]).await;
        let results = join_all([(); 20].map(|()| call_with_delay(&client, pending))).await;
        assert_eq!(results, [(2, EarlierAttempts::PossiblyExecuted); 20]);
        assert_eq!(call_with_delay(&client, pending).await, (2, EarlierAttempts::NotExecuted));
    }
}

#[tokio::test]
async fn long_poll_leaves_a_node_that_becomes_silent_later() {
    let (nodes, client) = start_member([Behavior::Leading, Behavior::Following]).await;
    let become_silent = async || {
        nodes[0].wait_for_probes(2).await;
        nodes[0].behavior.send_replace(Behavior::Silent);
        pending().await
    };
    assert_eq!(call_with_delay(&client, become_silent).await.0, 1);
}

#[tokio::test]
async fn slow_call_stays_on_a_follower_that_answers_probes() {
    let (nodes, client) = start_member([Behavior::Following, Behavior::Leading]).await;
    let delay = async || {
        client.select_leader().await;
        nodes[0].wait_for_probes(5).await;
    };
    assert_eq!(call_with_delay(&client, delay).await, (0, EarlierAttempts::NotExecuted));
}

#[tokio::test]
async fn page_that_keeps_arriving_outlasts_unanswered_probes() {
    let (_nodes, client) = start_member([Behavior::Silent, Behavior::Following]).await;
    let call = client.call_traced(|node| node.get_events(None, 1, Duration::ZERO));
    let (page, earlier) = call.await;
    assert_eq!((&*page.unwrap().next_cursor, earlier), ("end", EarlierAttempts::NotExecuted));
}

#[tokio::test]
async fn call_stays_on_a_silent_node_while_no_sibling_is_ready() {
    let (nodes, client) = start_member([Behavior::Silent, Behavior::Leaderless]).await;
    let result = call_with_delay(&client, async || nodes[1].wait_for_probes(5).await).await;
    assert_eq!(result, (0, EarlierAttempts::NotExecuted));
}

#[tokio::test]
async fn new_calls_move_to_the_confirmed_leader_without_a_failure() {
    let behaviors = [Behavior::Following, Behavior::Leading, Behavior::Deposed];
    let (_nodes, client) = start_member(behaviors).await;
    let start = Instant::now();
    while call_with_delay(&client, async || sleep(RETRY_DELAY).await).await.0 == 0 {
        assert!(start.elapsed() < TEST_TIMEOUT, "the calls stay on the follower");
    }
    client.select_leader().await;
    assert_eq!(call_with_delay(&client, async || ()).await.0, 1);
}

#[tokio::test]
async fn overloaded_leader_keeps_the_later_calls() {
    let (_nodes, client) = start_member([Behavior::Leading, Behavior::Following]).await;
    let call = client.call(|node| match find_index(&client, node) {
        0 => ready(Err(Problem::new(ErrorCode::Overloaded, "").into())),
        index => ready(Ok(index)),
    });
    assert_eq!(call.await.unwrap(), 1);
    assert_eq!(call_with_delay(&client, async || ()).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn waiting_calls_retry_one_at_a_time_and_all_resume_after_a_success() {
    let node = NodeClient::new("http://127.0.0.1:1", "token").unwrap();
    let client = MemberClient::new(vec![node], Duration::MAX);
    let (recovery_time, failure_count) = (Instant::now() + 10 * RETRY_DELAY, Cell::new(0));
    let operation = async |_| {
        if Instant::now() >= recovery_time {
            return Ok(());
        }
        failure_count.set(failure_count.get() + 1);
        Err(Problem::new(ErrorCode::NotReady, "").into())
    };
    join_all([(); 100].map(|()| client.call(operation))).await;
    assert!(failure_count.get() <= 110, "{} attempts failed", failure_count.get());
    assert!(recovery_time.elapsed() <= RETRY_DELAY, "{:?}", recovery_time.elapsed());
}

#[tokio::test]
async fn answering_nodes_get_one_more_round_after_a_hung_node() {
    let node = NodeClient::new("http://127.0.0.1:1", "token").unwrap();
    let timeout = Duration::from_secs(2);
    let client = MemberClient::new(vec![node; 3], timeout);
    let mut attempt_count = 0;
    let result = client.call(|_| {
        attempt_count += 1;
        let is_hung = attempt_count == 3;
        async move {
            if is_hung {
                tokio::time::sleep(timeout).await;
            }
            Err::<(), _>(Problem::new(ErrorCode::NotReady, "").into())
        }
    });
    assert!(result.await.is_err());
    assert_eq!(attempt_count, 6);
}

#[tokio::test]
async fn later_error_does_not_hide_an_unknown_outcome() {
    let node = NodeClient::new("http://127.0.0.1:1", "token").unwrap();
    for (codes, expected) in [
        ([ErrorCode::NotReady, ErrorCode::QueueFull], true),
        ([ErrorCode::NotReady, ErrorCode::Unauthenticated], true),
        ([ErrorCode::QueueFull, ErrorCode::Unauthenticated], false),
    ] {
        let client = MemberClient::new(vec![node.clone(); 2], Duration::ZERO);
        let mut results = codes.map(|code| Err::<(), _>(Problem::new(code, "").into())).into_iter();
        let result = client.call(|_| std::future::ready(results.next().unwrap())).await;
        assert_eq!(result.unwrap_err().is_outcome_unknown(), expected, "{codes:?}");
    }
}
