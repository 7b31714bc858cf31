//! `kupari pay`, `withdraw`, `balance` and `status`.

use kupari_client::NodeClient;
use kupari_client::api::{Balance, ErrorCode, PaymentStatus, Status, Submission};
use kupari_devnet::DevnetOptions;

use super::{FIRST_NODE, create_request, expect_problem};
use crate::harness::{
    Cluster, DEPOSIT, create_options, expect_failure, expect_success, run_kupari, wait_until,
};

#[tokio::test]
async fn pay_and_withdraw_move_exact_amounts_once() {
    let cluster = Cluster::start(4).await;
    let run = async |arguments| cluster.run_as_member(0, arguments).await;
    for is_repeat in [false, true] {
        let output = expect_success(run("pay --payee member-1 --amount 12.5 --id a --json").await);
        let Submission { payment, replayed } = serde_json::from_str(&output).unwrap();
        assert_eq!((payment.amount_minor, payment.sequence, replayed), (1_250, Some(1), is_repeat));
    }
    for (arguments, expected) in [
        ("pay --payee member-1 --amount 12.505", "never rounded"),
        ("pay --payee member-1 --amount 1,250", "no grouping"),
        ("pay --payee member-1 --amount -1", "greater than 0"),
        ("pay --payee member-9 --amount 1", "is not a member"),
        ("pay --payee member-1 --amount 1 --id a", "different amount_minor"),
        ("pay --payee member-1 --amount 1 --dry-run", "--dry-run"),
        ("pay --payee member-1 --amount 99999999 --wait 100ms", "still queued"),
        (
            "pay --payee member-1 --amount 99999999 --on-insufficient-funds refuse",
            "insufficient_funds",
        ),
    ] {
        let error = expect_failure(run(arguments).await);
        assert!(error.contains(expected), "{arguments}: {error}");
    }

    expect_success(run("withdraw --amount 100.00 --id w").await);
    let client = cluster.create_client(0);
    client.call(NodeClient::request_settlement).await.unwrap();
    wait_until("the withdrawal is settled", async || {
        let payment = client.call(|node| node.get_payment("w")).await.unwrap();
        (payment.status == PaymentStatus::Settled).then_some(())
    })
    .await;
    let balance: Balance =
        serde_json::from_str(&expect_success(run("balance --json").await)).unwrap();
    let expected = u128::from(DEPOSIT - 11_250);
    assert_eq!((balance.available_minor, balance.settled_minor), (expected, expected));
    assert!(expect_success(run("balance").await).contains("9999887.50"));
}

#[tokio::test]
async fn commands_fail_over_and_status_says_why_the_member_cannot_pay() {
    let cluster = Cluster::start(4).await;
    let nodes = cluster.list_member_nodes(0);
    let token_file = cluster.directory().join("token");
    std::fs::write(&token_file, format!("{}\n", cluster.get_token(0))).unwrap();
    cluster.kill(&nodes[..1]).unwrap();
    let command = "pay --payee member-1 --amount 1 --retry-timeout 60s --token-file";
    let urls = nodes.iter().flat_map(|&node| ["--url", cluster.get_url(node)]);
    expect_success(run_kupari(command.split(' ').chain(token_file.to_str()).chain(urls)).await);
    let output = expect_success(cluster.run_as_member(0, "status --json").await);
    assert!(serde_json::from_str::<Status>(&output).unwrap().ready);

    // Two of four members are not a quorum.
    cluster.restart_and_wait(&nodes[..1]).await;
    cluster.kill(&[cluster.list_member_nodes(2), cluster.list_member_nodes(3)].concat()).unwrap();
    let client = cluster.create_node_client(FIRST_NODE);
    wait_until("the node is not ready", async || client.check_ready().await.err()).await;
    let error = expect_failure(cluster.run_as_member(0, "status").await);
    assert!(error.contains("cannot pay") && error.contains("quorum"), "{error}");

    // One of three nodes is not a majority.
    cluster.kill(&nodes[1..]).unwrap();
    let status = wait_until("the member has no leader", async || {
        Some(client.get_status().await.unwrap()).filter(|status| status.member_status.is_none())
    });
    assert!(status.await.waiting_on.is_some());
    assert_eq!(expect_problem(client.get_balance().await).0, ErrorCode::NotReady);
    let liveness = create_request(&cluster, FIRST_NODE, "GET /livez").send().await.unwrap();
    assert_eq!(liveness.status(), 200);
}

#[tokio::test]
async fn member_on_one_node_says_so() {
    let options = DevnetOptions { replica_count: Some(2), ..create_options(4) };
    let cluster = Cluster::start_with(&options).await;
    let client = cluster.create_node_client(FIRST_NODE);
    assert!(!client.get_status().await.unwrap().node.unwrap().single_node);
    cluster.kill(&cluster.list_member_nodes(0)[1..]).unwrap();
    cluster.pay("a", 0, 1, 5).await;
    let status = client.get_status().await.unwrap();
    assert!(status.warnings.iter().any(|warning| warning.contains("one node")), "{status:?}");
}

#[tokio::test]
async fn alert_rules_and_dashboard_use_only_exported_metrics() {
    let cluster = Cluster::start(4).await;
    cluster.pay("a", 0, 1, 5).await;
    let rules = include_str!("../../../../../packaging/prometheus/alerts.yml");
    let dashboard = include_str!("../../../../../packaging/grafana/dashboard.json");
    /// These exist only during a challenge, and while a member is late for an upgrade.
    const CONDITIONAL_GAUGES: [&str; 2] =
        ["kupari_challenge_deadline_blocks", "kupari_upgrade_deadline_seconds"];
    let list_names = |text: &'static str| {
        let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
        words.filter(|&word| word.starts_with("kupari_") && !CONDITIONAL_GAUGES.contains(&word))
    };
    let is_exported = |metrics: &str, name: &str| {
        metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name))
    };
    let response = create_request(&cluster, FIRST_NODE, "GET /metrics").send().await.unwrap();
    let metrics = response.text().await.unwrap();
    assert!(metrics.contains("\nkupari_ready 1\n"), "{metrics}");
    for name in list_names(rules) {
        assert!(is_exported(&metrics, name), "{name} is not in:\n{metrics}");
    }
    let http = kupari_client::create_http_client(&kupari_client::TrustRoots::None).unwrap();
    let response = http.get(format!("{}/metrics", cluster.ledger_url())).send().await.unwrap();
    let ledger_metrics = response.text().await.unwrap();
    // Only a leader has the metrics of its links, and only after their first report.
    let leader = wait_until("member 0 has a leader", async || cluster.find_leader(0).await).await;
    for name in list_names(dashboard).filter(|name| !is_exported(&ledger_metrics, name)) {
        wait_until(&format!("{name} is exported"), async || {
            let response = create_request(&cluster, leader, "GET /metrics").send().await.unwrap();
            is_exported(&response.text().await.unwrap(), name).then_some(())
        })
        .await;
    }
}
