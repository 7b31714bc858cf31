//! What commands and nodes report while the ledger, or a proxy in front of it, fails.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Router;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use kupari_client::{TrustRoots, create_http_client};
use tokio::net::TcpListener;

use super::*;
use crate::harness::{DEPOSIT, expect_failure};

/// Starts a proxy of `server_url` and returns its URL. It answers a request itself if `choose_status`
/// returns a status for its path.
pub(super) async fn start_proxy(
    server_url: &str,
    choose_status: impl Fn(&str) -> Option<StatusCode> + Send + Sync + 'static,
) -> String {
    let http = create_http_client(&TrustRoots::None).unwrap();
    let (server_url, choose_status) = (server_url.to_owned(), Arc::new(choose_status));
    let forward_request = move |request: Request| async move {
        if let Some(status) = choose_status(request.uri().path()) {
            return Err(status);
        }
        let (parts, body) = request.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.or(Err(StatusCode::BAD_REQUEST))?;
        let request = http.request(parts.method, format!("{server_url}{}", parts.uri));
        let response = request.headers(parts.headers).body(body).send().await;
        let response = response.or(Err(StatusCode::BAD_GATEWAY))?;
        let (status, headers) = (response.status(), response.headers().clone());
        let body = response.bytes().await.or(Err(StatusCode::BAD_GATEWAY))?;
        Ok((status, headers, body).into_response())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward_request)).into_future());
    url
}

/// Waits until every node of member 0 reports a stall with `cause`, or none.
async fn wait_for_stall(cluster: &Cluster, cause: Option<&str>) {
    let http = create_http_client(&TrustRoots::None).unwrap();
    let gauge = format!("kupari_settlement_stalled {}\n", u8::from(cause.is_some()));
    for node in cluster.list_member_nodes(0) {
        let client = cluster.create_node_client(node);
        let metrics_url = format!("{}/metrics", client.url().trim_end_matches('/'));
        wait_until(&format!("node {node} reports {cause:?}"), async || {
            let warnings = client.get_status().await.ok()?.warnings.join("\n");
            let metrics = http.get(&metrics_url).send().await.ok()?.text().await.ok()?;
            let is_expected = warnings.contains("settlement has stopped") == cause.is_some()
                && warnings.contains(cause.unwrap_or_default());
            (is_expected && metrics.contains(&gauge)).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn refused_uploads_and_an_outage_are_reported_by_settle_status_and_metrics() {
    let cluster = Cluster::create(&create_options(4)).await;
    let is_refusing = Arc::new(AtomicBool::new(false));
    let proxy_flag = is_refusing.clone();
    let choose_status = move |path: &str| {
        let is_refused = path == "/v1/transactions" && proxy_flag.load(Ordering::Relaxed);
        is_refused.then_some(StatusCode::PAYLOAD_TOO_LARGE)
    };
    let url = start_proxy(cluster.ledger_url(), choose_status).await;
    for path in cluster.list_nodes().into_iter().map(|node| get_config_file(&cluster, node)) {
        let config = fs::read_to_string(&path).unwrap();
        fs::write(path, config.replace(cluster.ledger_url(), &url)).unwrap();
    }
    cluster.up().await.unwrap();
    cluster.pay("first", 0, 1, 5).await;

    is_refusing.store(true, Ordering::Relaxed);
    let error = expect_failure(cluster.run_as_member(0, "settle").await);
    assert!(error.contains("HTTP 413"), "{error}");
    wait_for_stall(&cluster, Some("HTTP 413")).await;
    is_refusing.store(false, Ordering::Relaxed);
    wait_for_settled_balance(&cluster, 1, DEPOSIT + 5).await;
    wait_for_stall(&cluster, None).await;

    cluster.kill_ledger().unwrap();
    wait_for_stall(&cluster, Some("cannot follow the ledger")).await;
    expect_failure(cluster.run_as_member(0, "settle").await);
}

fn parse_advised_id(error: &str) -> &str {
    let (_, advice) = error.split_once("repeat the command with --id \"").expect(error);
    advice.split('"').next().unwrap()
}

#[tokio::test]
async fn pay_and_withdraw_survive_transient_errors_and_name_the_id_of_an_unknown_outcome() {
    let cluster = Cluster::start(4).await;
    let (node_url, token_file) =
        (cluster.get_url(NodeId::new(0, 0)), cluster.directory().join("token"));
    fs::write(&token_file, cluster.get_token(0)).unwrap();
    let run_behind_proxy = async |command: &str, statuses: &[u16]| {
        let statuses = std::sync::Mutex::new(statuses.to_vec());
        let choose_status = move |path: &str| {
            let status = statuses.lock().unwrap().pop_if(|_| path == "/v1/payments")?;
            StatusCode::from_u16(status).ok()
        };
        let url = start_proxy(node_url, choose_status).await;
        let options = ["--url", &url, "--token-file", token_file.to_str().unwrap()];
        run_kupari(command.split(' ').chain(options)).await
    };
    for command in ["pay --payee member-1 --amount 1", "withdraw --amount 1"] {
        expect_success(run_behind_proxy(command, &[408, 429, 502]).await);
        // A success without its body.
        let error = expect_failure(run_behind_proxy(command, &[201]).await);
        let repeat = format!("{command} --id {}", parse_advised_id(&error));
        for _ in 0..2 {
            expect_success(run_behind_proxy(&repeat, &[]).await);
        }
    }
    let balance = cluster.create_client(0).call(|node| node.get_balance()).await.unwrap();
    assert_eq!(balance.saved_minor, u128::from(DEPOSIT - 400));
}

#[tokio::test]
async fn deposit_survives_a_transient_error_and_a_failed_one_says_how_to_repeat_it() {
    let cluster = Cluster::create(&create_options(4)).await;
    cluster.restart_ledger().await.unwrap();
    let is_outcome_path = |path: &str| path.starts_with("/v1/transactions/");
    let has_failed = AtomicBool::new(false);
    let fail_once = move |path: &str| {
        let is_failing = is_outcome_path(path) && !has_failed.swap(true, Ordering::Relaxed);
        is_failing.then_some(StatusCode::BAD_GATEWAY)
    };
    let command = format!(
        "deposit --amount 1 --ledger-url {}",
        start_proxy(cluster.ledger_url(), fail_once).await
    );
    expect_success(cluster.run_as_member(0, &command).await);

    let fail_always = move |path: &str| is_outcome_path(path).then_some(StatusCode::FORBIDDEN);
    let command = format!(
        "deposit --amount 2 --ledger-url {}",
        start_proxy(cluster.ledger_url(), fail_always).await
    );
    let error = expect_failure(cluster.run_as_member(0, &command).await);
    let id = parse_advised_id(&error);
    wait_for_settled_balance(&cluster, 0, DEPOSIT + 300).await;
    expect_success(cluster.run_as_member(0, &format!("deposit --amount 2 --id {id}")).await);
    let view = cluster.ledger().get_view().await.unwrap();
    assert_eq!(view.accounts[0].deposited, u128::from(DEPOSIT + 300));
}
