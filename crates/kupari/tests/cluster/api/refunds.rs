//! Refunds that are linked to the payments that they return.

use std::time::Duration;

use kupari_client::api::{ErrorCode, NewPayment, PaymentKey, PaymentQuery};

use super::{LONG_WAIT, expect_problem};
use crate::harness::{Cluster, expect_success, wait_until};
use crate::scenario::MEMBER;

#[tokio::test]
async fn refunds_are_linked_on_both_sides_and_never_exceed_their_original() {
    let cluster = Cluster::start(4).await;
    let sequence = cluster.pay("original", 2, MEMBER, 100).await.sequence.unwrap();
    let other_sequence = cluster.pay("other", 2, 3, 100).await.sequence.unwrap();
    wait_until("the payment arrives", async || cluster.list_received(MEMBER).await.pop()).await;
    let create_key = |sequence| Some(Box::new(PaymentKey { payer: "member-2".into(), sequence }));
    let create_refund = |id, amount| NewPayment {
        refund_of: create_key(sequence),
        ..cluster.create_payment(id, 2, amount)
    };
    let client = cluster.create_client(MEMBER);
    let submit_payment = async |request: NewPayment| {
        client.call(|node| node.submit_payment(&request, LONG_WAIT)).await
    };
    let invalid = (ErrorCode::InvalidField, "refund_of".to_owned());
    for request in [
        NewPayment { payee: "member-3".into(), ..create_refund("a", 1) },
        NewPayment { refund_of: create_key(other_sequence), ..create_refund("a", 1) },
    ] {
        assert_eq!(expect_problem(submit_payment(request).await), invalid);
    }
    let command = format!("pay --id a --payee member-2 --amount 0.30 --refund-of {sequence}");
    expect_success(cluster.run_as_member(MEMBER, &command).await);
    let repeat = submit_payment(create_refund("a", 30)).await.unwrap();
    assert_eq!((repeat.replayed, repeat.payment.refund_of), (true, create_key(sequence)));
    let result = submit_payment(cluster.create_payment("a", 2, 30)).await;
    assert_eq!(expect_problem(result), (ErrorCode::IdConflict, "refund_of".to_owned()));
    let received =
        wait_until("the refund arrives", async || cluster.list_received(2).await.pop()).await;
    let (payer, query) =
        (cluster.create_client(2), PaymentQuery { id: Some("a".into()), ..<_>::default() });
    let listed = payer.call(|node| node.list_payments(&query)).await.unwrap().data.remove(0);
    assert_eq!(
        [received.refund_of, listed.refund_of],
        [create_key(sequence), create_key(sequence)]
    );

    let rows = [("b", 40), ("c", 31)]
        .map(|(id, amount)| NewPayment { hold: true, ..create_refund(id, amount) });
    let results = client.call(|node| node.submit_payments(&rows, Duration::ZERO)).await.unwrap();
    assert_eq!(results[1].as_ref().unwrap_err().code, ErrorCode::RefundExceeded);
    assert_eq!(
        expect_problem(submit_payment(create_refund("c", 31)).await).0,
        ErrorCode::RefundExceeded
    );
    client.call(|node| node.cancel_payment("b")).await.unwrap();
    assert!(submit_payment(create_refund("c", 69)).await.unwrap().payment.status.is_saved());

    let nodes = cluster.list_member_nodes(MEMBER);
    cluster.wipe(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    wait_until("the member has its records back", async || {
        let problem = submit_payment(create_refund("d", 2)).await.unwrap_err();
        (problem.code() == Some(ErrorCode::RefundExceeded)).then_some(())
    })
    .await;
    assert!(submit_payment(create_refund("d", 1)).await.unwrap().payment.status.is_saved());
}

#[tokio::test]
async fn refund_of_a_payment_that_a_restored_member_has_yet_to_fetch_is_retryable() {
    let cluster = Cluster::start_with(&crate::scenario::create_uniform_options(7, 1)).await;
    let (nodes, payer_nodes) = (cluster.list_member_nodes(MEMBER), cluster.list_member_nodes(2));
    cluster.copy_disks(&nodes);
    let sequence = cluster.pay("original", 2, MEMBER, 100).await.sequence.unwrap();
    cluster.kill(&payer_nodes).unwrap();
    cluster.roll_back_disks(&nodes);
    // Peers keep their recent batches in memory, and would supply the receipt.
    for member in (0..7).filter(|member| ![MEMBER, 2].contains(member)) {
        let others = cluster.list_member_nodes(member);
        cluster.kill(&others).unwrap();
        cluster.restart_and_wait(&others).await;
    }
    cluster.restart(&nodes).await.unwrap();
    let client = cluster.create_client(MEMBER);
    wait_until("the balance has the payment", async || {
        let balance = client.call(|node| node.get_balance()).await.ok()?;
        (balance.saved_minor == u128::from(crate::harness::DEPOSIT) + 100).then_some(())
    })
    .await;
    let refund = NewPayment {
        refund_of: Some(Box::new(PaymentKey { payer: "member-2".into(), sequence })),
        ..cluster.create_payment("refund", 2, 30)
    };
    let result = cluster.create_node_client(nodes[0]).submit_payment(&refund, Duration::ZERO).await;
    assert_eq!(expect_problem(result).0, ErrorCode::NotReady);
    cluster.restart_and_wait(&payer_nodes).await;
    let submission = client.call(|node| node.submit_payment(&refund, LONG_WAIT)).await.unwrap();
    assert_eq!(submission.payment.refund_of, refund.refund_of);
}
