//! Bad requests.

use kupari_client::api::{BulkResponse, BulkResult, ErrorCode, Problem};
use kupari_protocol::api::Cursor;
use kupari_protocol::history::HistoryPosition;
use kupari_types::encoding::encode;
use reqwest::RequestBuilder;
use serde_json::{Value, json};

use super::{FIRST_NODE, create_request};
use crate::harness::Cluster;

fn create_valid_body() -> Value {
    json!({"id": "a", "payee": "member-1", "amount_minor": "5"})
}

/// Returns payments with one bad field each, and the expected code and field.
fn list_invalid_payments() -> Vec<(Value, ErrorCode, &'static str)> {
    let invalid_values = [
        ("id", json!(["", ".", "..", "ä".repeat(101), 7, null])),
        ("payee", json!(["member-0", 1, null, ["member-1"]])),
        ("amount_minor", json!(["0", "-5", "+5", "05", "5.0", "1e3", " 5", "", 5, 5.5, -5, true])),
        ("amount_minor", json!(["18446744073709551616", "9".repeat(1_000)])),
        ("currency", json!(["USD", "eur", "EURO", "", 978])),
        ("reference", json!(["ä".repeat(141), 7, {}])),
        ("invoice", json!(["x".repeat(36), 7])),
        ("metadata", json!([{"": "a"}, {"a": 7}, {"a": {}}, "a"])),
        ("priority", json!(["urgent", 1, null])),
        ("process_after", json!(["2030-01-01", 1_900_000_000])),
        ("on_insufficient_funds", json!(["wait", "QUEUE", 0, null])),
        ("expires_at", json!(["tomorrow", "2030-01-01", "2030-01-01T00:00:00", 1_900_000_000])),
    ];
    let set_field = |field: &'static str, value: Value, code| {
        let mut body = create_valid_body();
        body[field] = value;
        (body, code, field)
    };
    let mut cases = vec![
        set_field("payee", json!("member-4"), ErrorCode::UnknownPayee),
        set_field("payee", json!("Member-1"), ErrorCode::UnknownPayee),
        set_field("amount", json!("5"), ErrorCode::UnknownField),
        (json!(["a", "member-1", "5"]), ErrorCode::MalformedBody, "body"),
        (json!(null), ErrorCode::MalformedBody, "body"),
    ];
    for (field, values) in invalid_values {
        let values = values.as_array().unwrap().iter().cloned();
        cases.extend(values.map(|value| set_field(field, value, ErrorCode::InvalidField)));
    }
    for field in ["id", "payee", "amount_minor"] {
        let mut body = create_valid_body();
        body.as_object_mut().unwrap().remove(field);
        cases.push((body, ErrorCode::MissingField, field));
    }
    cases
}

async fn assert_problem(request: RequestBuilder, code: ErrorCode, field: &str) {
    let response = request.send().await.unwrap();
    let (status, url) = (response.status(), response.url().clone());
    assert!(status.is_client_error(), "{url}: {status}, expected {code} for {field}");
    assert_eq!(response.headers()["content-type"], Problem::CONTENT_TYPE, "{url}");
    let problem: Problem = response.json().await.unwrap();
    let actual = (problem.status, problem.code, problem.field.as_deref(), problem.retryable);
    assert_eq!(actual, (status.as_u16(), code, Some(field), false), "{url}: {problem}");
}

#[tokio::test]
async fn bad_request_names_its_field_and_uses_no_id_or_sequence_number() {
    use ErrorCode::*;

    let cluster = Cluster::start(4).await;
    let create = |method_and_path: &str| create_request(&cluster, FIRST_NODE, method_and_path);
    for (body, code, field) in list_invalid_payments() {
        assert_problem(create("POST /v1/payments").json(&body), code, field).await;
    }
    let valid = create_valid_body().to_string();
    for (path, body, code, field) in [
        ("", String::new(), MalformedBody, "body"),
        ("", valid.replace('}', ""), MalformedBody, "body"),
        ("", valid.repeat(2), MalformedBody, "body"),
        ("", valid.replace('}', r#","amount_minor":"6"}"#), InvalidField, "amount_minor"),
        ("", valid.replace(r#""5""#, "1e999"), InvalidField, "amount_minor"),
        ("", valid.replace(r#""a""#, r#""\ud800""#), InvalidField, "id"),
        ("", valid.clone() + &" ".repeat(20_000), RequestTooLarge, "body"),
        ("?wait=soon", valid.clone(), InvalidParameter, "wait"),
        ("?wait=61s", valid.clone(), InvalidParameter, "wait"),
        ("?wait=-1s", valid.clone(), InvalidParameter, "wait"),
        ("?wait=1s&wait=2s", valid.clone(), InvalidParameter, "wait"),
        ("?dry_run=true", valid.clone(), InvalidParameter, "dry_run"),
        ("/bulk", "{}".to_owned(), MissingField, "payments"),
        ("/bulk", r#"{"payments": 5}"#.to_owned(), InvalidField, "payments"),
        ("/bulk", format!(r#"{{"payments": [{valid}], "atomic": true}}"#), UnknownField, "atomic"),
        ("/bulk", format!("[{valid},"), MalformedBody, "body"),
        ("/bulk", "[".repeat(1 << 20), MalformedBody, "body"),
        ("/bulk", format!("[{}]", vec![&*valid; 10_001].join(",")), RequestTooLarge, "payments"),
    ] {
        assert_problem(create(&format!("POST /v1/payments{path}")).body(body), code, field).await;
    }
    let create_cursor = |value| {
        let position = HistoryPosition { offset: value, checksum: value };
        hex::encode(encode(&Cursor { position, ..Cursor::default() }))
    };
    for (request, code, field) in [
        ("GET /v1/payments?limit=1&invoice=l%E4hetys", InvalidParameter, "invoice"),
        ("GET /v1/events?limit=0", InvalidParameter, "limit"),
        ("GET /v1/events?limit=10001", InvalidParameter, "limit"),
        ("GET /v1/events?limit=1.5", InvalidParameter, "limit"),
        ("GET /v1/events?after=7", InvalidParameter, "after"),
        ("GET /v1/events?cursor=7", InvalidParameter, "cursor"),
        (&format!("GET /v1/events?after={}", create_cursor(u64::MAX)), UnknownCursor, "after"),
        (&format!("GET /v1/events/stream?after={}", create_cursor(1)), UnknownCursor, "after"),
        ("GET /v1/balance?member=1", InvalidParameter, "member"),
        ("GET /v1/payments/a", NotFound, "id"),
        ("GET /v1/payments/%ff", InvalidParameter, "path"),
        ("POST /v1/payments/unknown/cancel", NotFound, "id"),
        ("GET /v1/receipts/nobody/1", NotFound, "payer"),
        ("GET /v1/receipts/member-1/0", NotFound, "sequence"),
        ("GET /v1/receipts/member-1/18446744073709551615", NotFound, "sequence"),
        ("GET /v1/receipts/member-1/-1", InvalidParameter, "sequence"),
        ("POST /v1/receipts", MalformedBody, "body"),
        ("GET /v2/balance", UnknownRoute, "path"),
        ("DELETE /v1/payments/a", MethodNotAllowed, "method"),
    ] {
        assert_problem(create(request), code, field).await;
    }
    assert_eq!(cluster.pay("a", 0, 2, 9).await.sequence, Some(1));
}

#[tokio::test]
async fn bulk_rows_stand_alone() {
    let cluster = Cluster::start(4).await;
    let invalid_payments = list_invalid_payments();
    let mut rows = vec![create_valid_body()];
    rows.extend(invalid_payments.iter().map(|(body, ..)| body.clone()));
    rows.push(create_valid_body());
    rows.push(json!({"id": "a", "payee": "member-1", "amount_minor": "6"}));
    rows.push(json!({"id": "b", "payee": "member-2", "amount_minor": "7", "reference": null}));

    for (body, is_repeat) in [(json!({"payments": rows}), false), (json!(rows), true)] {
        let request = create_request(&cluster, FIRST_NODE, "POST /v1/payments/bulk?wait=60s");
        let response: BulkResponse =
            request.json(&body).send().await.unwrap().json().await.unwrap();
        let results = response.data.into_iter().map(|result| match result {
            BulkResult::Accepted(row) => {
                assert!(row.payment.status.is_saved(), "{row:?}");
                Ok((row.payment.sequence.unwrap(), row.replayed))
            }
            BulkResult::Rejected { error } => Err((error.code, error.field.unwrap())),
        });
        let mut expected = vec![Ok((1, is_repeat))];
        expected.extend(invalid_payments.iter().map(|&(_, code, field)| Err((code, field.into()))));
        let conflict = Err((ErrorCode::IdConflict, "amount_minor".to_owned()));
        expected.extend([Ok((1, true)), conflict, Ok((2, is_repeat))]);
        assert_eq!(results.collect::<Vec<_>>(), expected);
    }
    let client = cluster.create_node_client(FIRST_NODE);
    assert_eq!(client.submit_payments(&[], super::LONG_WAIT).await.unwrap(), []);
}
