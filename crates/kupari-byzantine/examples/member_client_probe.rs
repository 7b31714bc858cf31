//! Submits one payment through `MemberClient::call`, and prints the classification of its error.
//! Arguments: TOKEN PAYMENT_ID URL...

use std::time::Duration;

use kupari_client::api::NewPayment;
use kupari_client::{MemberClient, NodeClient};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [token, id, urls @ ..] = &arguments[..] else { panic!("expected TOKEN PAYMENT_ID URL...") };
    let nodes = urls.iter().map(|url| NodeClient::new(url, token).expect("url is valid")).collect();
    let client = MemberClient::new(nodes, Duration::from_secs(5));
    let payment = NewPayment {
        id: id.clone(),
        payee: "member-1".into(),
        amount_minor: 500,
        ..Default::default()
    };
    match client.call(|node| node.submit_payment(&payment, Duration::from_secs(30))).await {
        Ok(submission) => println!("status={}", submission.payment.status),
        Err(error) => println!("is_outcome_unknown={}", error.is_outcome_unknown()),
    }
}
