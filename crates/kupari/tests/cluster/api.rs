//! The node API and the commands that call it, as a member's own systems use them.

mod access;
mod atomic;
mod cancellation;
mod commands;
mod duplicate_rows;
mod environment;
mod errors;
mod events;
mod lifecycle;
mod manual;
mod monitoring;
mod payment_runs;
mod queue;
mod rate_limits;
mod receipts;
mod refunds;
mod remittance;
mod tokens;
mod unicode;

use std::time::Duration;

use kupari_client::api::{ErrorCode, Problem};
use kupari_client::{NodeClient, NodeError, TrustRoots, create_http_client};
use kupari_devnet::NodeId;
use reqwest::RequestBuilder;

use crate::harness::Cluster;

/// A `wait` that a payment which can be saved never reaches.
const LONG_WAIT: Duration = Duration::from_secs(60);
const FIRST_NODE: NodeId = NodeId { member: 0, replica: 0 };

/// Creates a request such as `GET /v1/balance` to `node`, with its member's token.
fn create_request(cluster: &Cluster, node: NodeId, method_and_path: &str) -> RequestBuilder {
    let (method, path) = method_and_path.split_once(' ').unwrap();
    let http = create_http_client(&TrustRoots::None).unwrap();
    let request = http.request(method.parse().unwrap(), format!("{}{path}", cluster.get_url(node)));
    request.bearer_auth(cluster.get_token(node.member))
}

/// Returns the code and the field of the error that a node must have responded with.
#[track_caller]
fn expect_problem<T: std::fmt::Debug>(result: Result<T, NodeError>) -> (ErrorCode, String) {
    match result {
        Err(NodeError::Api(Problem { code, field, .. })) => (code, field.unwrap_or_default()),
        other => panic!("expected an error response, got {other:?}"),
    }
}

/// Kills the leader of `member`, which has three nodes, and waits until another node can pay.
async fn kill_leader(cluster: &Cluster, member: u16) {
    cluster.kill(&[cluster.wait_until_in_sync(member).await]).unwrap();
    cluster.create_client(member).call(NodeClient::check_ready).await.unwrap();
}

/// Replaces or adds the TOML `options` in the `api` section of [`FIRST_NODE`], and restarts it.
async fn set_api_options(cluster: &Cluster, options: &str) {
    let path = cluster.get_process(FIRST_NODE).get_config_file();
    let mut config: toml_edit::DocumentMut =
        std::fs::read_to_string(&path).unwrap().parse().unwrap();
    for (name, value) in options.parse::<toml_edit::DocumentMut>().unwrap().iter() {
        config["api"][name] = value.clone();
    }
    std::fs::write(&path, config.to_string()).unwrap();
    cluster.restart_and_wait(&[FIRST_NODE]).await;
}
