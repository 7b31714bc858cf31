//! A client that creates and revokes tokens, and checks that no node ever exceeds or revives one.

use std::sync::Arc;
use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::caller::{Caller, REQUEST_TIMEOUT, Reply};
use crate::NodeId;

const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// A rollback forgets the latest revocations.
const CHECKED_TOKEN_COUNT: usize = 3;

/// Each round creates a token, tries a payment above its limit, and revokes it.
pub(super) async fn use_tokens(caller: Arc<Caller>, member: u16) {
    let (nodes, mut revoked_secrets) =
        (caller.devnet.list_member_nodes(member), Vec::<String>::new());
    for (round, &node) in nodes.iter().cycle().enumerate() {
        if caller.writers_stop.run_until_cancelled(sleep(ROUND_INTERVAL)).await.is_none() {
            return;
        }
        for secret in revoked_secrets.iter().rev().take(CHECKED_TOKEN_COUNT) {
            expect_refusal(&caller, node, secret, &["unauthenticated"]).await;
        }
        let name = format!("token-{round}");
        let rules = json!({"name": name, "permissions": ["pay"], "max_payment_minor": "1"});
        let request = caller.create_request(node, Method::POST, "/v1/tokens").json(&rules);
        let (_, Reply::Success(token)) = caller.send_request::<Value>(node, request).await else {
            continue;
        };
        let secret = token["token"].as_str().unwrap_or_default();
        // A rollback may have lost the token.
        let next_node = nodes[(round + 1) % nodes.len()];
        expect_refusal(&caller, next_node, secret, &["limit_exceeded", "unauthenticated"]).await;
        let request = caller.create_request(node, Method::DELETE, &format!("/v1/tokens/{name}"));
        if request.send().await.is_ok_and(|response| response.status().is_success()) {
            expect_refusal(&caller, next_node, secret, &["unauthenticated"]).await;
            revoked_secrets.push(secret.to_owned());
        }
    }
}

/// Submits a payment with `secret`, and records any definite answer but the errors `expected_codes`.
async fn expect_refusal(caller: &Caller, node: NodeId, secret: &str, expected_codes: &[&str]) {
    let payee = caller.devnet.get_name((node.member + 1) % caller.devnet.member_count() as u16);
    let payment = json!({"id": "beyond-limit", "payee": payee, "amount_minor": "2"});
    let request = caller.http.post(format!("{}/v1/payments", caller.devnet.get_url(node)));
    let request = request.bearer_auth(secret).json(&payment).timeout(REQUEST_TIMEOUT);
    match caller.send_request::<Value>(node, request).await {
        (_, Reply::Unknown(_)) => {}
        (_, Reply::Refusal(code)) if expected_codes.contains(&code.as_str()) => {}
        (exchange, reply) => caller.record_unexpected(
            exchange,
            &format!("a token got {reply:?} instead of {expected_codes:?}"),
        ),
    }
}
