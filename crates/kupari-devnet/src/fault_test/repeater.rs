//! A client that repeats ids at a high rate while they are in flight.
//!
//! A payment passes through several stages within milliseconds. A node that loses track of its id
//! between two of them pays twice only if a repeat arrives at that moment.

use std::time::Duration;

use futures_util::future::join_all;
use reqwest::Method;
use tokio::time::sleep;

use super::caller::{Caller, Page, RETRY_DELAY, Reply};
use super::payer::{BulkRow, SUBMIT, format_payment, record_call};
use crate::NodeId;
use crate::history::Status;
use crate::transcript::{Answer, PaymentTerms};

const REQUEST_INTERVAL: Duration = Duration::from_millis(4);
const REQUESTS_PER_NEW_ID: usize = 4;
const ROW_COUNT: usize = 8;

/// Sends `node` a sliding window of new payments for `duration`, and waits until all are final.
pub(super) async fn repeat_in_flight(caller: &Caller, node: NodeId, duration: Duration) {
    let request_count = duration.div_duration_f64(REQUEST_INTERVAL) as usize;
    let payee = (node.member + 1) % caller.devnet.member_count() as u16;
    let terms = PaymentTerms {
        payer: node.member,
        payees: [payee; 2],
        is_funded: true,
        ..PaymentTerms::default()
    };
    let payment_count = request_count / REQUESTS_PER_NEW_ID + ROW_COUNT;
    let payments =
        &Vec::from_iter((0..payment_count).map(|_| caller.lock_transcript().add_payment(terms)));
    join_all((0..request_count).map(|index| async move {
        sleep(REQUEST_INTERVAL * index as u32).await;
        submit_rows(caller, node, &payments[index / REQUESTS_PER_NEW_ID..][..ROW_COUNT]).await
    }))
    .await;
    while !submit_rows(caller, node, payments).await {
        sleep(RETRY_DELAY).await;
    }
}

/// Submits `payments` in one request. Returns whether all of them are final.
async fn submit_rows(caller: &Caller, node: NodeId, payments: &[PaymentTerms]) -> bool {
    let rows = Vec::from_iter(payments.iter().map(|terms| format_payment(caller, terms, 0)));
    let request = caller.create_request(node, Method::POST, "/v1/payments/bulk").json(&rows);
    let (exchange, reply) = caller.send_request::<Page<BulkRow>>(node, request).await;
    let replies = match reply {
        Reply::Success(page) if page.data.len() == rows.len() => {
            page.data.into_iter().map(BulkRow::into_reply).collect()
        }
        Reply::Success(page) => {
            vec![Reply::Refusal(format!("{} rows", page.data.len())); rows.len()]
        }
        Reply::Refusal(code) => vec![Reply::Refusal(code); rows.len()],
        Reply::Unknown(cause) => vec![Reply::Unknown(cause); rows.len()],
    };
    let mut is_final = true;
    for (terms, reply) in payments.iter().zip(replies) {
        let answer = record_call(caller, terms, SUBMIT, exchange, reply);
        is_final &=
            matches!(answer, Answer::Payment(payment) if payment.status >= Some(Status::Saved));
    }
    is_final
}
