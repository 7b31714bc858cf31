//! Commands whose link to the ledger returns forged or replayed answers.

use axum::Router;
use axum::body::Bytes;
use axum::routing::{get, post};
use kupari_client::{LedgerClient, TrustRoots, create_http_client};
use kupari_types::crypto::Signer;
use kupari_types::encoding::encode;
use kupari_types::ledger::api::{Outcome, SettlementQuery, TransactionStatus};
use kupari_types::ledger::{LedgerSigned, SignedTransaction, StatusAnswer};
use tokio::net::TcpListener;

use super::*;
use crate::harness::{DEPOSIT, expect_failure};

async fn fetch_bytes(cluster: &Cluster, path: &str) -> Bytes {
    let request = create_http_client(&TrustRoots::None).unwrap();
    let response = request.get(format!("{}/v1/{path}", cluster.ledger_url())).send().await;
    response.unwrap().error_for_status().unwrap().bytes().await.unwrap()
}

/// Runs `command` against a mock ledger that replays the real one's view, height and roster, and answers
/// each transaction with `create_answer`. Returns the error of the command.
async fn run_against_mock(
    cluster: &Cluster,
    command: &str,
    create_answer: impl Fn(SignedTransaction) -> Vec<u8> + Clone + Send + Sync + 'static,
) -> String {
    let view = fetch_bytes(cluster, "view").await;
    let height = fetch_bytes(cluster, "height?nonce=0").await;
    let roster = fetch_bytes(cluster, "roster").await;
    let answer = move |body: Bytes| {
        std::future::ready(create_answer(kupari_types::encoding::decode(&body).unwrap()))
    };
    let router = Router::new()
        .route("/v1/view", get(view))
        .route("/v1/view/confirm", post(async || ()))
        .route("/v1/height", get(height))
        .route("/v1/roster", get(roster))
        .route("/v1/transactions", post(answer));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let config_file = cluster.get_process(NodeId::new(0, 0)).get_config_file();
    let options = ["--ledger-url", &url, "--config", config_file.to_str().unwrap()];
    tokio::select! {
        output = run_kupari(command.split(' ').chain(options)) => expect_failure(output),
        result = axum::serve(listener, router) => panic!("the mock ledger stopped: {result:?}"),
    }
}

#[tokio::test]
async fn command_rejects_a_forged_outcome_a_replayed_outcome_and_a_replayed_view() {
    const DEPOSIT_COMMAND: &str = "deposit --amount 5 --id second";
    let cluster = Cluster::start(4).await;
    let (membership, keys) =
        (cluster.membership().clone(), Arc::new(cluster.read_keys(0).unwrap()));
    let deposit = Transaction::Deposit { id: Default::default(), amount: 5 };
    let sender = Sender::Member(AccountId(0), keys.as_ref());
    let id = cluster.ledger().submit_transaction(sender, &deposit).await.unwrap().id;
    let applied = fetch_bytes(&cluster, &format!("transactions/{id}?wait_ms=60000")).await;

    let forge_outcome = move |transaction: SignedTransaction| {
        let id = transaction.compute_id(&membership);
        let status = TransactionStatus { id, outcome: Outcome::Applied { height: 1 } };
        let signer: &dyn Signer = keys.as_ref();
        encode(&LedgerSigned::sign(&membership, signer, StatusAnswer { requested_id: id, status }))
    };
    let error = run_against_mock(&cluster, DEPOSIT_COMMAND, forge_outcome).await;
    assert!(error.contains("signature is not valid"), "{error}");
    let error = run_against_mock(&cluster, DEPOSIT_COMMAND, move |_| applied.to_vec()).await;
    assert!(error.contains("answers another request"), "{error}");
    let error = run_against_mock(&cluster, "settle", |_| panic!("the old view was used")).await;
    assert!(error.contains("answers another request"), "{error}");
}

/// A statement starts at the next settlement in the list, or at genesis if there is none.
#[tokio::test]
async fn client_rejects_the_settlements_of_a_query_with_a_lower_limit() {
    let cluster = Cluster::start(4).await;
    for count in 1..=2 {
        cluster.pay(&format!("payment-{count}"), 0, 1, 1).await;
        cluster.settle_balance(0, 0, u128::from(DEPOSIT) - count).await;
    }
    let answer = fetch_bytes(&cluster, "settlements?member=0&last=2&limit=1").await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = Router::new().route("/v1/settlements", get(answer));
    tokio::spawn(axum::serve(listener, router).into_future());
    let client = LedgerClient::new(&url, cluster.membership().clone()).unwrap();
    let query = SettlementQuery { last: 2, limit: 1, ..SettlementQuery::default() };
    assert_eq!(client.list_settlements(&query).await.unwrap()[0].block.number, 2);
    let result = client.list_settlements(&SettlementQuery { limit: 2, ..query }).await;
    assert!(matches!(result, Err(LedgerError::Malformed(_))), "{result:?}");
}
