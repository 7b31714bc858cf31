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
async fn cancellation_with_a_normalized_path_takes_effect_or_is_rejected() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_node_client(FIRST_NODE);
    for (id, path, expected) in [("a/1", "a/1", 400), ("/b", "b", 200), ("c//", "c", 200)] {
        submit_unfunded_payment(&cluster, id, id).await;
        assert_eq!(cancel_at_path(&cluster, path).await, expected, "{id}");
        let status = client.get_payment(id).await.unwrap().status;
        assert_eq!(status == PaymentStatus::Cancelled, expected == 200, "{id}");
    }
    assert_eq!(cancel_at_path(&cluster, "late").await, 404);
    let payment = submit_unfunded_payment(&cluster, "/late", "").await;
    assert_eq!(payment.status, PaymentStatus::Cancelled);
    let result = client.submit_payment(&cluster.create_payment("a/../d", 1, 1), LONG_WAIT).await;
    assert_eq!(expect_problem(result).0, ErrorCode::InvalidField);
}

#[tokio::test]
async fn quoted_idempotency_key_is_cancelled_in_either_form() {
    let cluster = Cluster::start(4).await;
    // An earlier version stored the quotes.
    submit_unfunded_payment(&cluster, r#""old""#, r#""old""#).await;
    for (key, expected_id, path) in
        [(r#""a""#, "a", "a"), (r#""b""#, "b", "%22b%22"), (r#""old""#, r#""old""#, "%22old%22")]
    {
        assert_eq!(submit_unfunded_payment(&cluster, key, "").await.id, expected_id);
        assert_eq!(cancel_at_path(&cluster, path).await, 200, "{key}");
    }
}
