//! Scopes, and the creation and revocation of tokens on a running node.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use kupari_client::NodeClient;
use kupari_client::api::{ErrorCode, NewPayment};
use kupari_node::Config;

use super::{FIRST_NODE, create_request, expect_problem};
use crate::harness::{Cluster, expect_failure, expect_success, run_kupari, wait_until};

#[tokio::test]
async fn token_is_limited_to_its_scope_and_revoked_alone() {
    let cluster = Cluster::start(4).await;
    let config_file = cluster.get_process(FIRST_NODE).get_config_file();
    let comment = "# An operator's comment.\n";
    let read_config = || std::fs::read_to_string(&config_file).unwrap();
    std::fs::write(&config_file, format!("{comment}{}", read_config())).unwrap();
    let run_token = async |arguments: &str| {
        run_kupari(arguments.split(' ').chain(["--config", config_file.to_str().unwrap()])).await
    };
    let create_client = async |scope: &str| {
        let output = run_token(&format!("token create --name {scope}er --scope {scope}")).await;
        let token = expect_success(output);
        assert!(read_config().starts_with(comment) && !read_config().contains(token.trim()));
        let client = NodeClient::new(cluster.get_url(FIRST_NODE), token.trim()).unwrap();
        wait_until("the node accepts the token", async || client.get_balance().await.ok()).await;
        client
    };
    let (reader, payer) = (create_client("read").await, create_client("pay").await);
    let error = expect_failure(run_token("token create --name payer --scope admin").await);
    assert!(error.contains("already has a token"), "{error}");

    let forbidden = (ErrorCode::InsufficientScope, "Authorization".to_owned());
    let payment = cluster.create_payment("a", 1, 5);
    let withdrawal = NewPayment { id: "b".into(), payee: "ledger".into(), ..payment.clone() };
    let both = [payment.clone(), withdrawal.clone()];
    assert_eq!(expect_problem(reader.submit_payment(&payment, Duration::ZERO).await), forbidden);
    assert_eq!(expect_problem(reader.submit_payments(&both, Duration::ZERO).await), forbidden);
    assert_eq!(expect_problem(reader.cancel_payment("a").await), forbidden);
    assert_eq!(expect_problem(payer.submit_payment(&withdrawal, Duration::ZERO).await), forbidden);
    assert_eq!(expect_problem(payer.request_settlement().await), forbidden);
    let results = payer.submit_payments(&both, Duration::ZERO).await.unwrap();
    assert!(
        results[0].is_ok() && results[1].as_ref().is_err_and(|problem| problem.code == forbidden.0)
    );
    assert_eq!(expect_problem(reader.get_payment("b").await).0, ErrorCode::NotFound);
    let admin = cluster.create_node_client(FIRST_NODE);
    let unfunded = NewPayment { amount_minor: u64::MAX / 2, ..withdrawal };
    admin.submit_payment(&unfunded, Duration::ZERO).await.unwrap();
    assert_eq!(expect_problem(payer.cancel_payment("b").await), forbidden);
    assert!(!reader.get_payment("b").await.unwrap().status.is_final());
    admin.cancel_payment("b").await.unwrap();

    let other_member = NodeClient::new(cluster.get_url(FIRST_NODE), cluster.get_token(1)).unwrap();
    assert_eq!(expect_problem(other_member.get_status().await).0, ErrorCode::Unauthenticated);
    expect_success(run_token("token revoke --name payer").await);
    let error = wait_until("the token is revoked", async || payer.get_balance().await.err()).await;
    assert_eq!(error.code(), Some(ErrorCode::Unauthenticated));
    reader.get_payment("a").await.unwrap();
    let list = expect_success(run_token("token list").await);
    assert!(list.contains("reader\tread") && !list.contains("payer"), "{list}");
}

#[tokio::test]
async fn stream_of_a_revoked_token_ends_without_further_events() {
    let cluster = Cluster::start(4).await;
    let stream =
        create_request(&cluster, FIRST_NODE, "GET /v1/events/stream").send().await.unwrap();
    let config_file = cluster.get_process(FIRST_NODE).get_config_file();
    let name = Config::load(&config_file).unwrap().api.tokens.remove(0).name;
    let arguments = ["token", "revoke", "--name", &name, "--config", config_file.to_str().unwrap()];
    expect_success(run_kupari(arguments).await);
    let client = cluster.create_node_client(FIRST_NODE);
    wait_until("the token is revoked", async || client.get_balance().await.err()).await;
    cluster.pay("a", 1, 0, 5).await;
    let text = stream.text().await.unwrap();
    assert!(text.contains("event: error") && !text.contains("payment.received"), "{text}");
}

#[tokio::test]
async fn devnet_manifest_with_the_tokens_is_private() {
    let cluster = Cluster::start(4).await;
    let metadata = cluster.directory().join("devnet.json").metadata().unwrap();
    assert_eq!(metadata.mode() & 0o777, 0o600);
}
