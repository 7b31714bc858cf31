//! Cancellations whose id a proxy or a header's syntax has changed.

use kupari_client::api::{ErrorCode, Payment, PaymentStatus};
use serde_json::json;

use super::{FIRST_NODE, LONG_WAIT, create_request, expect_problem};
use crate::harness::{Cluster, DEPOSIT};

async fn cancel_at_path(cluster: &Cluster, path: &str) -> u16 {
    let request = create_request(cluster, FIRST_NODE, &format!("POST /v1/payments/{path}/cancel"));
    request.send().await.unwrap().status().as_u16()
}

async fn submit_unfunded_payment(cluster: &Cluster, key: &str, id: &str) -> Payment {
    let mut body = json!({"payee": "member-1", "amount_minor": (2 * DEPOSIT).to_string()});
    if !id.is_empty() {
        body["id"] = id.into();
    }
    let request = create_request(cluster, FIRST_NODE, "POST /v1/payments").json(&body);
    request.header("Idempotency-Key", key).send().await.unwrap().json().await.unwrap()
}

#[tokio::test]
async fn cancellation_with_a_normalized_path_is_rejected_and_changes_no_other_id() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_node_client(FIRST_NODE);
    submit_unfunded_payment(&cluster, "a/1", "a/1").await;
    assert_eq!(cancel_at_path(&cluster, "a/1").await, 400);
    assert_eq!(client.get_payment("a/1").await.unwrap().status, PaymentStatus::Queued);
    assert_eq!(cancel_at_path(&cluster, "a%2F1").await, 200);
    assert_eq!(cancel_at_path(&cluster, "c").await, 404);
    for id in ["/b", "b/", "c//", "a/../d"] {
        let result = client.submit_payment(&cluster.create_payment(id, 1, 1), LONG_WAIT).await;
        assert_eq!(expect_problem(result).0, ErrorCode::InvalidField, "{id}");
    }
}

#[tokio::test]
async fn cancellation_of_a_quoted_key_changes_no_other_id() {
    use PaymentStatus::{Cancelled, Queued};
    let cluster = Cluster::start(4).await;
    // An earlier version stored the quotes.
    submit_unfunded_payment(&cluster, r#""old""#, r#""old""#).await;
    for (key, expected_id, path, expected_code, expected_status) in [
        (r#""a""#, "a", "a", 200, Cancelled),
        (r#""b""#, "b", "%22b%22", 409, Queued),
        (r#""old""#, r#""old""#, "%22old%22", 200, Cancelled),
    ] {
        assert_eq!(submit_unfunded_payment(&cluster, key, "").await.id, expected_id);
        assert_eq!(cancel_at_path(&cluster, path).await, expected_code, "{key}");
        assert_eq!(submit_unfunded_payment(&cluster, key, "").await.status, expected_status);
    }
    assert_eq!(cancel_at_path(&cluster, "%22late%22").await, 404);
    assert_eq!(submit_unfunded_payment(&cluster, r#""late""#, "").await.status, Cancelled);
    assert_eq!(submit_unfunded_payment(&cluster, "late", "").await.status, Queued);
}
