//! Which nodes are dialed, and how often.

use futures_util::FutureExt;

use super::super::hello::{HandshakeError, Hello, Refusal};
use super::super::pacing::{DialRole, PERMIT_TIME, PRIMARY_PERMIT_COUNT, SECONDARY_PERMIT_COUNT};
use super::*;

/// Makes `node` keep passive links, as after its leader's hints with `replicas`.
fn send_far_hints(node: &TestNode, replicas: &[ReplicaId]) {
    let message = [&[link::ROLE_TAG, 1], replicas].concat();
    node.run_command(move |transport| assert!(transport.handle_leader_hints(&message)));
}

impl Fixture {
    /// Closes every connection to the nodes of all members but 0 at once, and reports the dialed nodes.
    fn spawn_closing_listeners(&self) -> (mpsc::UnboundedReceiver<NodeId>, Vec<Task>) {
        let (sender, dialed_nodes) = mpsc::unbounded_channel();
        let mut tasks = Vec::new();
        for (member, listeners) in std::iter::zip(0.., &self.listeners).skip(1) {
            for (replica, listener) in std::iter::zip(0.., listeners.clone()) {
                let sender = sender.clone();
                tasks.push(Task::new(tokio::spawn(async move {
                    while listener.accept().await.is_ok() {
                        let _ = sender.send(create_node_id(member, replica));
                    }
                })));
            }
        }
        (dialed_nodes, tasks)
    }
}

#[tokio::test]
async fn retries_to_all_members_share_one_budget() {
    let (fixture, start) = (Fixture::new(31), Instant::now());
    let (mut dialed_nodes, _listeners) = fixture.spawn_closing_listeners();
    let _leader = fixture.start_leader(0, 0);
    let (first_attempt_count, permit_count) = (90, PRIMARY_PERMIT_COUNT + SECONDARY_PERMIT_COUNT);
    for _ in 0..first_attempt_count + 2 * permit_count + 1 {
        timeout(TIMEOUT, dialed_nodes.recv()).await.unwrap();
    }
    assert!(start.elapsed() >= 2 * PERMIT_TIME, "{:?}", start.elapsed());
}

#[tokio::test]
async fn node_that_stands_by_gets_the_primary_permits_as_soon_as_it_leads() {
    let budget = RetryBudget::new();
    let acquire_permit = async || {
        DialRole::Primary(tokio::sync::watch::Sender::new(())).acquire_permit(&budget).await
    };
    let mut waiting: FuturesUnordered<_> = (0..20).map(|_| acquire_permit()).collect();
    let mut permits = Vec::new();
    let total_count = PRIMARY_PERMIT_COUNT + SECONDARY_PERMIT_COUNT;
    for (is_leading, expected_count) in [(false, SECONDARY_PERMIT_COUNT), (true, total_count)] {
        budget.set_leading(is_leading);
        permits.extend(std::iter::from_fn(|| waiting.next().now_or_never()?));
        assert_eq!(permits.len(), expected_count);
    }
}

#[tokio::test]
async fn leader_with_a_quorum_has_half_as_many_retries_in_progress() {
    let budget = RetryBudget::new();
    budget.set_leading(true);
    budget.set_quorum(true);
    let mut role = DialRole::Primary(tokio::sync::watch::Sender::new(()));
    let permits =
        Vec::from_iter(std::iter::from_fn(|| role.acquire_permit(&budget).now_or_never()?));
    assert_eq!(permits.len(), PRIMARY_PERMIT_COUNT / 2);
}

#[tokio::test(start_paused = true)]
async fn secondary_dialer_starts_at_a_refusal_or_after_its_delay() {
    let delay = Duration::from_millis(900);
    for (is_refused, expected_delay) in [(false, delay), (true, Duration::ZERO)] {
        let ((sender, refusals), start) = (tokio::sync::watch::channel(()), Instant::now());
        let primary = DialRole::Primary(sender);
        if is_refused {
            primary.report_refusal();
        }
        DialRole::Secondary { refusals, start: start + delay }.wait_for_start().await;
        assert_eq!(start.elapsed(), expected_delay);
    }
}

#[tokio::test]
async fn follower_dials_only_the_leaders_that_its_own_leader_reaches() {
    let fixture = Fixture::new(4);
    let (mut dialed_nodes, _listeners) = fixture.spawn_closing_listeners();
    let follower = fixture.start_follower(0, 1);
    send_far_hints(&follower, &[ReplicaId::MAX, ReplicaId::MAX, 1, ReplicaId::MAX]);
    for _ in 0..2 {
        let dialed_node = timeout(TIMEOUT, dialed_nodes.recv()).await.unwrap();
        assert_eq!(dialed_node, Some(create_node_id(2, 1)));
    }
}

#[tokio::test]
async fn follower_with_passive_links_refuses_inbound_dials_before_tls() {
    let fixture = Fixture::new(2);
    let _leader = fixture.start_listening_leader(1, 2);
    let mut follower = fixture.start_follower(0, 1);
    send_far_hints(&follower, &[ReplicaId::MAX, 2]);
    follower.expect_link(create_peer(1), true).await;
    let result = Hello::send(&fixture.create_hello(), &mut fixture.connect_tcp().await, 8).await;
    assert!(matches!(result, Err(HandshakeError::Refused(Refusal::NotLeading))), "{result:?}");
}
