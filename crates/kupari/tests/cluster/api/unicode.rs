//! Text that differs only in its Unicode form or letter case.

use std::time::Duration;

use kupari_client::api::{ErrorCode, NewPayment, PaymentQuery, PaymentStatus, Submission};
use serde_json::json;

use super::{LONG_WAIT, expect_problem, kill_leader};
use crate::harness::{Cluster, DEPOSIT};

/// One text in NFC, in NFD and in two forms that are neither.
const SPELLINGS: [&str; 4] =
    ["Vi\u{1ec7}t", "Vie\u{323}\u{302}t", "Vi\u{ea}\u{323}t", "Vie\u{302}\u{323}t"];

#[tokio::test]
async fn every_spelling_of_an_id_names_one_payment() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(0);
    let create_payment = |prefix: &str, text: &str, amount| NewPayment {
        reference: text.to_owned(),
        metadata: [(text.to_owned(), text.to_owned())].into(),
        ..cluster.create_payment(&format!("{prefix}{text}"), 1, amount)
    };
    let submit_payment = async |payment: NewPayment, wait| {
        client.call(|node| node.submit_payment(&payment, wait)).await
    };
    for (index, first) in SPELLINGS.into_iter().enumerate() {
        for (kind, amount) in [("saved", 1), ("queued", 2 * DEPOSIT)] {
            let texts = [first].into_iter().chain(SPELLINGS);
            let rows: Vec<_> =
                texts.map(|text| create_payment(&format!("{kind}{index}"), text, amount)).collect();
            let results =
                client.call(|node| node.submit_payments(&rows, Duration::ZERO)).await.unwrap();
            assert!(results.into_iter().all(|result| result.unwrap().payment.id == rows[0].id));
        }
        // Cancelling an unused id reports that there is no such payment, and blocks the id.
        let id = format!("blocked{index}{first}");
        client.call(|node| node.cancel_payment(&id)).await.unwrap_err();
    }
    kill_leader(&cluster, 0).await;

    for (index, first) in SPELLINGS.into_iter().enumerate() {
        for text in SPELLINGS.into_iter().filter(|&text| text != first) {
            let prefix = format!("saved{index}");
            let Submission { payment, replayed } =
                submit_payment(create_payment(&prefix, text, 1), LONG_WAIT).await.unwrap();
            assert!(replayed && payment.status.is_saved() && payment.id.ends_with(first));
            let result = submit_payment(create_payment(&prefix, text, 2), LONG_WAIT).await;
            assert_eq!(expect_problem(result).0, ErrorCode::IdConflict);

            let id = format!("queued{index}{text}");
            assert_eq!(client.call(|node| node.get_payment(&id)).await.unwrap().reference, first);
            client.call(|node| node.cancel_payment(&id)).await.unwrap();
            let result =
                submit_payment(create_payment(&format!("blocked{index}"), text, 1), LONG_WAIT)
                    .await;
            assert_eq!(result.unwrap().payment.status, PaymentStatus::Cancelled);
        }
    }
    let balance = client.call(|node| node.get_balance()).await.unwrap();
    assert_eq!((balance.available_minor, balance.queued_minor), (u128::from(DEPOSIT) - 4, 0));
}

#[tokio::test]
async fn search_finds_text_in_any_form() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(0);
    for text in ["La\u{308}hetys-7", "ΑΠΟΣΤΟΛΗ 17", "İZMİR 4", "Hafenstraße"] {
        let (reference, invoice) = (text.to_owned(), text.to_owned());
        let payment = NewPayment { reference, invoice, ..cluster.create_payment(text, 1, 1) };
        client.call(|node| node.submit_payment(&payment, LONG_WAIT)).await.unwrap();
    }
    for (query, expected_count) in [
        (json!({"id": "L\u{e4}hetys-7", "invoice": "L\u{e4}hetys-7"}), 1),
        (json!({"id": "l\u{e4}hetys-7"}), 0),
        (json!({"id": "l\u{e4}hetys 7", "invoice": "L\u{c4}HETYS7", "text_match": "loose"}), 1),
        (json!({"reference_contains": "L\u{c4}H"}), 1),
        (json!({"reference_contains": "ΑΠΟΣ"}), 1),
        (json!({"reference_contains": "izmir"}), 1),
        (json!({"reference_contains": "STRASSE", "until": "9999-12-31T23:59:59Z"}), 1),
    ] {
        let query: PaymentQuery = serde_json::from_value(query).unwrap();
        let page = client.call(|node| node.list_payments(&query)).await.unwrap();
        assert_eq!(page.data.len(), expected_count, "{query:?}");
    }
}
