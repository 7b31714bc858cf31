//! Idempotency, the statuses of a payment, and receipts.

use std::time::Duration;

use kupari_client::api::{
    ErrorCode, FundsPolicy, NewPayment, Payment, PaymentStatus, ReceiptDocument, RefusalReason,
    Timestamp, WaitingOn,
};
use kupari_types::CertificateVerifier;
use kupari_types::encoding::encode;

use super::{FIRST_NODE, LONG_WAIT, create_request, expect_problem};
use crate::harness::{Cluster, DEPOSIT, wait_until};

#[tokio::test]
async fn id_names_one_payment_on_every_node() {
    let cluster = Cluster::start(4).await;
    let request = NewPayment { reference: "leg 1".into(), ..cluster.create_payment("a", 1, 5) };
    for node in cluster.list_member_nodes(0) {
        let post = create_request(&cluster, node, "POST /v1/payments?wait=60s").json(&request);
        let response = post.send().await.unwrap();
        assert_eq!(response.status(), 201);
        assert_eq!(response.headers()["idempotent-replayed"], (node != FIRST_NODE).to_string());
        assert_eq!(response.headers()["location"], "/v1/payments/a");
        let payment: Payment = response.json().await.unwrap();
        assert_eq!((payment.sequence, &*payment.payer), (Some(1), "member-0"));

        let client = cluster.create_node_client(node);
        for (field, changed) in [
            ("payee", NewPayment { payee: "member-2".into(), ..request.clone() }),
            ("amount_minor", NewPayment { amount_minor: 6, ..request.clone() }),
            ("reference", NewPayment { reference: String::new(), ..request.clone() }),
        ] {
            let result = client.submit_payment(&changed, Duration::ZERO).await;
            assert_eq!(expect_problem(result), (ErrorCode::IdConflict, field.to_owned()));
        }
        assert_eq!(client.get_payment("a").await.unwrap().reference, "leg 1");
        assert_eq!(client.get_balance().await.unwrap().available_minor, u128::from(DEPOSIT - 5));
    }

    let client = cluster.create_node_client(FIRST_NODE);
    for id in ["bulk", "a/b?c#d %2F", "a/cancel", "ä\n\"", "...", &"x".repeat(200)] {
        let sequence = cluster.pay(id, 0, 1, 1).await.sequence;
        assert_eq!(client.get_payment(id).await.unwrap().sequence, sequence, "{id}");
    }
}

#[tokio::test]
async fn unfunded_payment_blocks_nothing_and_is_paid_when_funds_arrive() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_node_client(FIRST_NODE);
    let unfunded = cluster.create_payment("unfunded", 1, DEPOSIT + 100);
    let post = create_request(&cluster, FIRST_NODE, "POST /v1/payments?wait=100ms").json(&unfunded);
    assert_eq!(post.send().await.unwrap().status(), 202);

    assert_eq!(cluster.pay("funded", 0, 2, 10).await.sequence, Some(1));
    let payment = client.get_payment("unfunded").await.unwrap();
    let expected = (PaymentStatus::Queued, Some(WaitingOn::Funds), None);
    assert_eq!((payment.status, payment.waiting_on, payment.sequence), expected);
    assert_eq!(client.get_balance().await.unwrap().queued_minor, u128::from(DEPOSIT + 100));

    cluster.pay("funds", 3, 0, 110).await;
    let payment = wait_until("the queued payment is saved", async || {
        Some(client.get_payment("unfunded").await.unwrap())
            .filter(|payment| payment.status.is_saved())
    });
    assert_eq!(payment.await.sequence, Some(2));
    assert_eq!(client.get_balance().await.unwrap().available_minor, 0);
}

#[tokio::test]
async fn refused_cancelled_and_expired_payments_stay_unpaid_when_funds_arrive() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_node_client(FIRST_NODE);
    let create_unfunded = |id| cluster.create_payment(id, 1, DEPOSIT + 1);
    let expires_at = Some(Timestamp::now() + Duration::from_millis(500));
    let cases = [
        (
            NewPayment { on_insufficient_funds: FundsPolicy::Refuse, ..create_unfunded("refused") },
            PaymentStatus::Refused,
        ),
        (create_unfunded("cancelled"), PaymentStatus::Cancelled),
        (NewPayment { expires_at, ..create_unfunded("expired") }, PaymentStatus::Expired),
    ];
    let refused = client.submit_payment(&cases[0].0, LONG_WAIT).await.unwrap().payment;
    assert_eq!(refused.refusal_reason, Some(RefusalReason::InsufficientFunds));
    client.submit_payment(&cases[1].0, Duration::ZERO).await.unwrap();
    for _ in 0..2 {
        assert_eq!(client.cancel_payment("cancelled").await.unwrap().status, cases[1].1);
    }
    client.submit_payment(&cases[2].0, LONG_WAIT).await.unwrap();

    cluster.pay("funds", 2, 0, DEPOSIT).await;
    wait_until("the funds arrive", async || cluster.list_received(0).await.pop()).await;
    for (request, expected_status) in &cases {
        let submission = client.submit_payment(request, LONG_WAIT).await.unwrap();
        assert_eq!((submission.payment.status, submission.replayed), (*expected_status, true));
    }
    assert_eq!(cluster.pay("saved", 0, 1, 1).await.sequence, Some(1));
    for id in ["saved", "expired"] {
        assert_eq!(expect_problem(client.cancel_payment(id).await).0, ErrorCode::NotCancellable);
    }
    let events = client.get_events(None, 100, Duration::ZERO).await.unwrap().data;
    let types: Vec<_> = events.iter().map(|event| event.data.get_type()).collect();
    let expected = ["refused", "cancelled", "expired", "received", "saved"];
    assert_eq!(types, expected.map(|name| format!("payment.{name}")));
}

#[tokio::test]
async fn receipt_verifies_offline_and_only_its_two_parties_serve_it() {
    let cluster = Cluster::start(4).await;
    let create_payment = |id: &str, payee, amount| NewPayment {
        reference: format!("invoice {id}"),
        ..cluster.create_payment(id, payee, amount)
    };
    let payments =
        [create_payment("a", 1, 5), create_payment("b", 2, 6), create_payment("c", 1, 7)];
    cluster.create_node_client(FIRST_NODE).submit_payments(&payments, LONG_WAIT).await.unwrap();
    wait_until("the payee has both", async || cluster.list_received(1).await.get(1).cloned()).await;

    let mut verifier = CertificateVerifier::new(cluster.membership().clone(), 1);
    for node in [cluster.list_member_nodes(0), cluster.list_member_nodes(1)].concat() {
        let receipt = cluster.create_node_client(node).get_receipt("member-0", 2).await.unwrap();
        let fields = (&*receipt.payee, receipt.amount_minor, receipt.reference.as_deref());
        assert_eq!(fields, ("member-1", 7, Some("invoice c")));
        let proof = receipt.decode_proof(cluster.membership()).unwrap();
        proof.verify(&mut verifier).unwrap();
        assert!(!encode(&proof).windows(9).any(|text| text == b"invoice a"));
    }

    let payee = &cluster.create_client(1).nodes()[0].clone();
    assert_eq!(expect_problem(payee.get_receipt("member-0", 3).await).0, ErrorCode::NotFound);
    let receipt = payee.get_receipt("member-0", 2).await.unwrap();
    payee.import_receipt(&receipt).await.unwrap();
    let edited = ReceiptDocument { amount_minor: 700, ..receipt.clone() };
    let expected = (ErrorCode::InvalidReceipt, "amount_minor".to_owned());
    assert_eq!(expect_problem(payee.import_receipt(&edited).await), expected);
    let mut proof = receipt.decode_proof(cluster.membership()).unwrap();
    proof.certified.header.index += 1;
    let uncertified = ReceiptDocument::new(cluster.membership(), &proof, 2).unwrap();
    let expected = (ErrorCode::InvalidReceipt, "proof".to_owned());
    assert_eq!(expect_problem(payee.import_receipt(&uncertified).await), expected);
    assert_eq!(cluster.list_received(1).await.len(), 2);
}
