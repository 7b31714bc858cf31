//! The rate limits of a token.

use std::time::Duration;

use kupari_client::NodeClient;
use kupari_client::api::{ErrorCode, Problem};

use super::{FIRST_NODE, LONG_WAIT, create_request, expect_problem, set_api_options};
use crate::harness::{Cluster, expect_success, run_kupari, wait_until};

#[tokio::test]
async fn token_above_its_request_rate_gets_a_delay_that_suffices() {
    let cluster = Cluster::start(4).await;
    set_api_options(&cluster, "max_requests_per_second = 1").await;
    let send_request =
        async || create_request(&cluster, FIRST_NODE, "GET /v1/members").send().await.unwrap();
    let response = wait_until("the token is limited", async || {
        Some(send_request().await).filter(|response| response.status() == 429)
    })
    .await;
    assert_eq!(response.headers()["retry-after"], "1");
    let problem: Problem = response.json().await.unwrap();
    assert_eq!((problem.code, problem.retryable), (ErrorCode::RateLimited, true));
    tokio::time::sleep(Duration::from_millis(problem.retry_after_ms.unwrap().into())).await;
    assert_eq!(send_request().await.status(), 200);
}

#[tokio::test]
async fn bulk_rows_above_the_rate_use_no_id_and_do_not_limit_another_token() {
    let cluster = Cluster::start(4).await;
    let config_file = cluster.get_process(FIRST_NODE).get_config_file();
    let arguments = "token create --name other --scope pay --config".split(' ');
    let other_token = expect_success(run_kupari(arguments.chain(config_file.to_str())).await);
    set_api_options(&cluster, "max_bulk_rows_per_second = 1").await;
    let create_rows = |prefix: &str| -> Vec<_> {
        (0..500).map(|index| cluster.create_payment(&format!("{prefix}{index}"), 1, 1)).collect()
    };
    let client = cluster.create_node_client(FIRST_NODE);
    client.submit_payments(&create_rows("a"), LONG_WAIT).await.unwrap();
    let rows = create_rows("b");
    let result = client.submit_payments(&rows, LONG_WAIT).await;
    assert_eq!(expect_problem(result).0, ErrorCode::RateLimited);

    let other_client = NodeClient::new(cluster.get_url(FIRST_NODE), other_token.trim()).unwrap();
    let results = other_client.submit_payments(&rows, LONG_WAIT).await.unwrap();
    assert!(results.into_iter().all(|result| !result.unwrap().replayed));
}
