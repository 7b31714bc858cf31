//! What an operator sees: request ids, readiness checks, metrics and `kupari status`.

use std::fs;
use std::time::Duration;

use kupari_client::NodeClient;
use kupari_client::api::{
    CheckName, FundsPolicy, Health, NewPayment, Problem, REQUEST_ID_HEADER, ReadinessCheck,
    Timestamp, UnreadyProblem,
};
use kupari_client::{TrustRoots, create_http_client};
use kupari_devnet::{DevnetOptions, NodeId};

use super::{FIRST_NODE, create_request, set_api_options};
use crate::harness::{Cluster, DEPOSIT, create_options, expect_success, wait_until};

fn list_failed_checks(checks: &[ReadinessCheck]) -> Vec<CheckName> {
    assert_eq!(checks.len(), 5);
    checks.iter().filter(|check| !check.passed).map(|check| check.name).collect()
}

async fn read_metric(cluster: &Cluster, node: NodeId, name: &str) -> Option<i64> {
    let response = create_request(cluster, node, "GET /metrics").send().await.unwrap();
    let (text, prefix) = (response.text().await.unwrap(), format!("kupari_{name} "));
    text.lines().find_map(|line| line.strip_prefix(&prefix)).map(|value| value.parse().unwrap())
}

#[tokio::test]
async fn request_id_of_an_error_is_in_its_body_its_header_and_the_log() {
    let cluster = Cluster::start(4).await;
    let send_request =
        async |path| create_request(&cluster, FIRST_NODE, path).send().await.unwrap();
    let success = send_request("GET /v1/balance").await;
    let failure = send_request("GET /v1/payments?reference=private&limit=0").await;
    let [success_id, failure_id] = [&success, &failure]
        .map(|response| response.headers()[REQUEST_ID_HEADER].to_str().unwrap().to_owned());
    assert_ne!(success_id, failure_id);
    assert_eq!(failure.json::<Problem>().await.unwrap().request_id.as_deref(), Some(&*failure_id));

    let long_method = "X".repeat(30_000);
    let request = create_request(&cluster, FIRST_NODE, &format!("{long_method} /v1/balance"));
    assert_eq!(request.send().await.unwrap().status(), 405);

    let log = wait_until("the last request is in the log", async || {
        let log = fs::read_to_string(cluster.get_process(FIRST_NODE).get_log_file()).unwrap();
        log.contains(&long_method[..16]).then_some(log)
    })
    .await;
    assert!(!log.contains(&long_method[..300]));
    let line = log.lines().find(|line| line.contains(&failure_id)).unwrap();
    assert!(line.contains("invalid_parameter") && line.contains("/v1/payments"), "{line}");
    for absent in [&success_id, "private", cluster.get_token(0)] {
        assert!(!log.contains(absent), "{absent} is in:\n{log}");
    }
}

#[tokio::test]
async fn verbose_readiness_names_the_checks_that_fail() {
    use CheckName::*;

    let cluster = Cluster::start(4).await;
    let send_request =
        async |path| create_request(&cluster, FIRST_NODE, path).send().await.unwrap();
    assert_eq!(send_request("GET /readyz").await.text().await.unwrap(), r#"{"healthy":true}"#);
    let health: Health = send_request("GET /readyz?verbose").await.json().await.unwrap();
    assert_eq!(list_failed_checks(&health.checks), []);
    let wait_for_failures = async |expected: &[CheckName]| {
        wait_until(&format!("the checks {expected:?} fail"), async || {
            let response = send_request("GET /readyz?verbose").await;
            let body: UnreadyProblem = response.json().await.ok()?;
            assert!(body.problem.status == 503 && body.problem.request_id.is_some());
            let mut failed = list_failed_checks(&body.checks);
            failed.retain(|&name| name != Replication);
            (failed == expected).then_some(())
        })
        .await;
    };

    cluster.kill(&[cluster.list_member_nodes(2), cluster.list_member_nodes(3)].concat()).unwrap();
    wait_for_failures(&[Quorum, Payments]).await;
    assert_eq!(read_metric(&cluster, FIRST_NODE, "quorum_margin").await, Some(-1));
    assert_eq!(send_request("GET /livez").await.status(), 200);
    let (client, request) = (cluster.create_client(0), cluster.create_payment("a", 1, 5));
    let submit = client.call(|node| node.submit_payment(&request, Duration::from_secs(1)));
    let payment = submit.await.unwrap().payment;
    let member = client.call(NodeClient::get_status).await.unwrap().member_status.unwrap();
    assert_eq!(member.oldest_pending_at.or(member.oldest_queued_at), Some(payment.accepted_at));

    cluster.kill(&cluster.list_member_nodes(0)[1..]).unwrap();
    wait_for_failures(&[Leader, Quorum, Payments]).await;
}

#[tokio::test]
async fn status_shows_the_challenge_window_and_the_safe_outage() {
    let challenge_window = Some(Duration::from_secs(600));
    let cluster =
        Cluster::start_with(&DevnetOptions { challenge_window, ..create_options(4) }).await;
    let output = expect_success(cluster.run_as_member(0, "status").await);
    assert!(output.contains("no checkpoint yet") && output.contains("safe for"), "{output}");
    cluster.pay("a", 0, 1, 5).await;
    cluster.create_client(0).call(NodeClient::request_settlement).await.unwrap();
    let seconds_left = wait_until("the ledger has a checkpoint", async || {
        read_metric(&cluster, FIRST_NODE, "challenge_window_seconds").await
    });
    assert!((500..=600).contains(&seconds_left.await));
    let output = wait_until("the status shows the window", async || {
        let output = expect_success(cluster.run_as_member(0, "status").await);
        output.contains("left in its challenge window").then_some(output)
    });
    let output = output.await;
    assert!(output.contains("leader") && output.contains("unapplied log entries"), "{output}");
    assert!(read_metric(&cluster, FIRST_NODE, "max_safe_outage_seconds").await > Some(600));
    assert_eq!(read_metric(&cluster, FIRST_NODE, "conflicts_seen").await, Some(0));
}

#[tokio::test]
async fn monitoring_address_serves_metrics_and_no_payments() {
    let cluster = Cluster::start(4).await;
    // The devnet has reserved this port on 127.0.0.1, and so no other test uses it.
    let address = cluster.get_url(FIRST_NODE).replace("http://127.0.0.1", "127.0.0.2");
    set_api_options(&cluster, &format!("monitoring_listen_address = '{address}'")).await;
    let http = create_http_client(&TrustRoots::None).unwrap();
    for (path, expected_status) in [("metrics", 200), ("readyz", 200), ("v1/balance", 404)] {
        let request =
            http.get(format!("http://{address}/{path}")).bearer_auth(cluster.get_token(0));
        assert_eq!(request.send().await.unwrap().status(), expected_status, "{path}");
    }
}

#[tokio::test]
async fn metrics_count_the_messages_and_bytes_of_each_type() {
    let cluster = Cluster::start(4).await;
    cluster.pay("a", 0, 1, 5).await;
    let sum_counter = async |member: u16, name: &str| {
        let name = format!(r#"peer_{name}_total{{type="remittances"}}"#);
        let mut sum = 0;
        for node in cluster.list_member_nodes(member) {
            sum += read_metric(&cluster, node, &name).await.unwrap_or(0);
        }
        sum
    };
    for unit in ["messages", "bytes"] {
        wait_until(&format!("payer and payee have counted the same {unit}"), async || {
            let sent = sum_counter(0, &format!("sent_{unit}")).await;
            (sent > 0 && sent == sum_counter(1, &format!("received_{unit}")).await).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn paused_nodes_are_not_connected_and_status_names_the_absent_members() {
    let cluster = Cluster::start(4).await;
    let leader = cluster.wait_until_in_sync(0).await;
    let mut paused_nodes = [cluster.list_member_nodes(2), cluster.list_member_nodes(3)].concat();
    paused_nodes.push(cluster.list_siblings(leader)[0]);
    let wait_for_absent_counts = async |expected: [i64; 2]| {
        wait_until(&format!("{expected:?} members and siblings are absent"), async || {
            let member_count = read_metric(&cluster, leader, "absent_members").await?;
            let sibling_count = read_metric(&cluster, leader, "absent_siblings").await?;
            ([member_count, sibling_count] == expected).then_some(())
        })
        .await;
    };
    cluster.pause(&paused_nodes).unwrap();
    wait_for_absent_counts([2, 1]).await;
    let output = String::from_utf8(cluster.run_as_member(0, "status").await.stdout).unwrap();
    assert!(output.contains("2 of 4 members") && output.contains("member-2, member-3"), "{output}");
    cluster.resume(&paused_nodes).unwrap();
    wait_for_absent_counts([0, 0]).await;
}

#[tokio::test]
async fn metrics_count_failed_and_unfunded_payments_and_leaders() {
    let cluster = Cluster::start(4).await;
    let (client, leader) = (cluster.create_client(0), cluster.wait_until_in_sync(0).await);
    let wait_for_samples = async |samples: &[&str]| {
        wait_until(&format!("the metrics have {samples:?}"), async || {
            let response = create_request(&cluster, leader, "GET /metrics").send().await.unwrap();
            let text = response.text().await.unwrap();
            samples
                .iter()
                .all(|sample| text.contains(&format!("\nkupari_{sample}\n")))
                .then_some(text)
        })
        .await
    };
    let create_payment = |id| cluster.create_payment(id, 1, 2 * DEPOSIT);
    let payments = [
        create_payment("unfunded"),
        NewPayment { process_after: Some(Timestamp::MAX), ..create_payment("scheduled") },
        NewPayment { expires_at: Some(Timestamp::UNIX_EPOCH), ..create_payment("expired") },
        NewPayment { on_insufficient_funds: FundsPolicy::Refuse, ..create_payment("refused") },
    ];
    client.call(|node| node.submit_payments(&payments, Duration::ZERO)).await.unwrap();
    wait_for_samples(&["waiting_for_funds 1"]).await;
    client.call(|node| node.cancel_payment("unfunded")).await.unwrap();
    let samples = ["waiting_for_funds 0", "refused_payments_total 1", "expired_payments_total 1"];
    let metrics = wait_for_samples(&samples).await;
    assert!(!metrics.contains("leader_terms_total 0"));
    for name in ["refusal", "expiry", "leader_term"] {
        let (_, value) =
            metrics.split_once(&format!("\nkupari_last_{name}_timestamp_seconds ")).unwrap();
        assert!(!value.starts_with('0'), "{name}");
    }
}
