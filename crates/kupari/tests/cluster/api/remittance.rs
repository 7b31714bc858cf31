//! The texts for the payee, private metadata, and the `Idempotency-Key` header.

use std::path::Path;
use std::time::Duration;

use kupari_client::api::{
    ErrorCode, NewPayment, Payment, PaymentQuery, Priority, Problem, RemittanceDetails, Timestamp,
};
use serde_json::json;

use super::{FIRST_NODE, LONG_WAIT, create_request, expect_problem, kill_leader};
use crate::harness::{Cluster, wait_until};

/// Returns whether a file in or below `path` contains `text`.
fn contains_text(path: &Path, text: &str) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| contains_text(&entry.path(), text)),
        Err(_) => {
            std::fs::read(path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(text))
        }
    }
}

#[tokio::test]
async fn texts_reach_only_the_payee_and_metadata_reaches_nobody() {
    let cluster = Cluster::start(4).await;
    let (payer, payee) = (cluster.create_client(0), cluster.create_client(2));
    let details = RemittanceDetails {
        memo: format!("Toll {}", "ö".repeat(135)),
        invoice: "invoice-2027-0088".into(),
        shipment: "shipment-77".into(),
        leg: "2".into(),
    };
    let RemittanceDetails { memo, invoice, shipment, leg } = details.clone();
    let request = NewPayment {
        reference: "ä".repeat(140),
        memo,
        invoice,
        shipment,
        leg,
        metadata: [("order".into(), "private-order-5".into())].into(),
        ..cluster.create_payment("a", 2, 5)
    };
    let change_request = |change: fn(&mut NewPayment)| {
        let mut changed = request.clone();
        change(&mut changed);
        changed
    };
    for (field, invalid) in [
        ("reference", change_request(|request| request.reference.push('x'))),
        ("memo", change_request(|request| request.memo.push('x'))),
        ("leg", change_request(|request| request.leg = "x".repeat(36))),
        (
            "metadata",
            change_request(|request| request.metadata.extend([("k".into(), "x".repeat(1_024))])),
        ),
    ] {
        let result = payer.call(|node| node.submit_payment(&invalid, Duration::ZERO)).await;
        assert_eq!(expect_problem(result), (ErrorCode::InvalidField, field.to_owned()));
    }
    payer.call(|node| node.submit_payment(&request, LONG_WAIT)).await.unwrap();
    let other = NewPayment { invoice: "shipment-77".into(), ..cluster.create_payment("b", 2, 6) };
    payer.call(|node| node.submit_payment(&other, LONG_WAIT)).await.unwrap();
    let received = wait_until("the payee has both", async || {
        Some(cluster.list_received(2).await).filter(|payments| payments.len() == 2)
    });
    assert_eq!(received.await[0].details, details);

    kill_leader(&cluster, 0).await;
    kill_leader(&cluster, 2).await;
    let replay = payer.call(|node| node.submit_payment(&request, LONG_WAIT)).await.unwrap();
    assert_eq!(
        (replay.replayed, replay.payment.private.metadata),
        (true, request.metadata.clone())
    );
    for (field, changed) in [
        ("memo", change_request(|request| request.memo.clear())),
        ("invoice", change_request(|request| request.invoice.clear())),
        ("shipment", change_request(|request| request.shipment.clear())),
        ("leg", change_request(|request| request.leg.clear())),
        ("metadata", change_request(|request| request.metadata.clear())),
        ("priority", change_request(|request| request.priority = Priority::High)),
        (
            "process_after",
            change_request(|request| request.process_after = Some(Timestamp::UNIX_EPOCH)),
        ),
    ] {
        let result = payer.call(|node| node.submit_payment(&changed, Duration::ZERO)).await;
        assert_eq!(expect_problem(result), (ErrorCode::IdConflict, field.to_owned()));
    }
    for query in [
        PaymentQuery { invoice: Some(details.invoice.clone()), ..PaymentQuery::default() },
        PaymentQuery { shipment: Some(details.shipment.clone()), ..PaymentQuery::default() },
        PaymentQuery { leg: Some(details.leg.clone()), ..PaymentQuery::default() },
        PaymentQuery { memo_contains: Some("TOLL Ö".into()), ..PaymentQuery::default() },
    ] {
        for (client, metadata_count) in [(&payer, 1), (&payee, 0)] {
            let rows = client.call(|node| node.list_payments(&query)).await.unwrap().data;
            let found: Vec<_> =
                rows.iter().map(|row| (&row.details, row.private.metadata.len())).collect();
            assert_eq!(found, [(&details, metadata_count)], "{query:?}");
        }
    }
    let mut receipt = payee.call(|node| node.get_receipt("member-0", 1)).await.unwrap();
    assert_eq!(receipt.details.take().as_ref(), Some(&details));
    assert!(receipt.decode_proof(cluster.membership()).is_err());

    for member in 0..4 {
        let nodes = cluster.list_member_nodes(member);
        let is_stored = |text| {
            nodes
                .iter()
                .any(|&node| contains_text(&cluster.get_process(node).get_data_directory(), text))
        };
        assert_eq!(is_stored(&details.invoice), matches!(member, 0 | 2), "member {member}");
        assert_eq!(is_stored(&request.metadata["order"]), member == 0, "member {member}");
    }
}

#[tokio::test]
async fn idempotency_key_header_is_the_id() {
    let cluster = Cluster::start(4).await;
    let (key, body) = ("k".repeat(200), json!({"payee": "member-1", "amount_minor": "5"}));
    let post = async |node, key: &str, body: &serde_json::Value| {
        let request = create_request(&cluster, node, "POST /v1/payments?wait=60s");
        request.header("Idempotency-Key", key).json(body).send().await.unwrap()
    };
    for node in cluster.list_member_nodes(0) {
        let response = post(node, &key, &body).await;
        assert_eq!(response.headers()["idempotent-replayed"], (node != FIRST_NODE).to_string());
        let payment: Payment = response.json().await.unwrap();
        assert_eq!((&payment.id, payment.sequence), (&key, Some(1)));
    }
    let changed = json!({"payee": "member-1", "amount_minor": "6"});
    let problem: Problem = post(FIRST_NODE, &key, &changed).await.json().await.unwrap();
    assert_eq!((problem.status, problem.payment_id.as_deref()), (409, Some(&*key)));
    let with_id = json!({"id": "other", "payee": "member-1", "amount_minor": "5"});
    for (key, body) in [(&*key, &with_id), (&format!("{key}k"), &body), ("", &body)] {
        let problem: Problem = post(FIRST_NODE, key, body).await.json().await.unwrap();
        assert_eq!((problem.status, problem.field.as_deref()), (400, Some("Idempotency-Key")));
    }

    kill_leader(&cluster, 0).await;
    let (client, request) = (cluster.create_client(0), cluster.create_payment(&key, 1, 5));
    assert!(client.call(|node| node.submit_payment(&request, LONG_WAIT)).await.unwrap().replayed);
    let query = PaymentQuery { id: Some(key), ..PaymentQuery::default() };
    assert_eq!(client.call(|node| node.list_payments(&query)).await.unwrap().data.len(), 1);
}
