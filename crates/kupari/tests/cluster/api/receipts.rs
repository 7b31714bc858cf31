//! Receipts as auditors get them: edited, or saved by another program.

use kupari_client::api::{ErrorCode, NewPayment, Problem, ReceiptDocument};
use serde_json::json;

use super::{FIRST_NODE, LONG_WAIT, create_request, expect_problem};
use crate::harness::{Cluster, expect_failure, expect_success, run_kupari, wait_until};

#[tokio::test]
async fn receipt_is_valid_only_if_all_that_it_shows_is_proven() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_client(1);
    let request = NewPayment { invoice: "INV-1".into(), ..cluster.create_payment("a", 0, 900) };
    let submission = client.call(|node| node.submit_payment(&request, LONG_WAIT)).await.unwrap();
    let sequence = submission.payment.sequence.unwrap();
    let receipt = client.call(|node| node.get_receipt("member-1", sequence)).await.unwrap();
    let [path, genesis] =
        ["receipt.json", "genesis.json"].map(|name| cluster.directory().join(name));
    let verify_file = async |bytes: Vec<u8>| {
        std::fs::write(&path, bytes).unwrap();
        let [path, genesis] = [&path, &genesis].map(|path| path.to_str().unwrap());
        run_kupari(["receipt", "verify", path, "--genesis", genesis]).await
    };
    let import_text = async |text: String| {
        create_request(&cluster, FIRST_NODE, "POST /v1/receipts").body(text).send().await.unwrap()
    };

    let text = format!("\u{feff}{}", json!(receipt));
    for bytes in [text.clone().into(), text.encode_utf16().flat_map(u16::to_le_bytes).collect()] {
        let output = expect_success(verify_file(bytes).await);
        assert!(output.contains("\"INV-1\"") && output.contains(&receipt.network_id), "{output}");
    }
    assert_eq!(import_text(text.clone()).await.status(), 202);

    for details in [r#"{"invoice":"INV-1","leg":""}"#, r#"["","INV-1"]"#] {
        let edited = text.replace(r#"{"invoice":"INV-1"}"#, details);
        expect_failure(verify_file(edited.clone().into()).await);
        assert_eq!(import_text(edited).await.status(), 400, "{details}");
    }
    for field in
        [r#""Invoice":"INV-2""#, r#""invoice":"INV-2""#, r#""leg":"2""#, r#""status":"settled""#]
    {
        for next_key in [r#""invoice":"#, r#""payer":"#] {
            let edited = text.replace(next_key, &format!("{field},{next_key}"));
            expect_failure(verify_file(edited.clone().into()).await);
            let problem: Problem = import_text(edited).await.json().await.unwrap();
            assert!(problem.status == 400 && problem.code != ErrorCode::MalformedBody, "{problem}");
        }
    }
}

#[tokio::test]
async fn settled_receipt_proves_offline_when_its_payment_settled() {
    let cluster = Cluster::start(4).await;
    let (payee, path) = (cluster.create_client(0), cluster.directory().join("receipt.json"));
    let verify_receipt = async |receipt: &ReceiptDocument| {
        std::fs::write(&path, json!(receipt).to_string()).unwrap();
        let [path, genesis] =
            [&path, cluster.genesis_file()].map(|it| it.to_str().unwrap().to_owned());
        run_kupari(["receipt", "verify", &path, "--genesis", &genesis]).await
    };
    let mut receipts = Vec::<ReceiptDocument>::new();
    for id in ["a", "b", "c"] {
        let sequence = cluster.pay(id, 1, 0, 5).await.sequence.unwrap();
        let fetch_receipt =
            async || payee.call(|node| node.get_settled_receipt("member-1", sequence)).await;
        wait_until("the payee has the payment", async || {
            payee.call(|node| node.get_receipt("member-1", sequence)).await.ok()
        })
        .await;
        assert_eq!(expect_problem(fetch_receipt().await), (ErrorCode::NotFound, "settled".into()));
        expect_success(cluster.run_as_member(1, "settle").await);
        receipts.push(wait_until("it has settled", async || fetch_receipt().await.ok()).await);
    }
    for (receipt, number) in receipts.iter().zip(1..) {
        let arguments = format!("receipt export --payer member-1 --sequence {number} --settled");
        let exported = expect_success(cluster.run_as_member(1, &arguments).await);
        assert_eq!(serde_json::from_str::<ReceiptDocument>(&exported).unwrap(), *receipt);
        let request = create_request(&cluster, FIRST_NODE, &format!("GET /v1/statements/{number}"));
        let statement: serde_json::Value = request.send().await.unwrap().json().await.unwrap();
        let expected = format!(
            "settled: {} in statement {number}",
            statement["summary"]["settled_at"].as_str().unwrap()
        );
        assert!(expect_success(verify_receipt(receipt).await).contains(&expected), "{expected}");
    }
    let mut backdated = receipts[1].settlement.clone().unwrap();
    backdated.settled_at = receipts[0].settlement.as_ref().unwrap().settled_at;
    for settlement in
        [Some(backdated), receipts[0].settlement.clone(), receipts[2].settlement.clone()]
    {
        expect_failure(
            verify_receipt(&ReceiptDocument { settlement, ..receipts[1].clone() }).await,
        );
    }
}
