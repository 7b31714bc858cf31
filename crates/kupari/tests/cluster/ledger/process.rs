//! The ledger process alone.

use std::collections::BTreeMap;

use kupari_client::{TrustRoots, create_http_client};
use kupari_types::Digest;
use kupari_types::encoding::encode;
use kupari_types::ledger::api::{Problem, Status};
use kupari_types::ledger::{FraudProof, LedgerStatement};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::harness::{DEPOSIT, expect_failure};

async fn start_ledger(block_interval_ms: u64) -> Cluster {
    let block_interval = Duration::from_millis(block_interval_ms);
    let cluster = Cluster::create(&DevnetOptions { block_interval, ..create_options(4) }).await;
    cluster.restart_ledger().await.unwrap();
    cluster
}

/// With 1 ms blocks the ledger is always writing, so most kills interrupt a commit.
#[tokio::test]
async fn kill_at_any_moment_loses_no_published_block_and_repeats_no_transaction() {
    let cluster = start_ledger(1).await;
    let (network, is_finished) = (load_network(&cluster), std::cell::Cell::new(false));
    let kill_repeatedly = async {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..25 {
            tokio::time::sleep(Duration::from_micros(rng.random_range(0..80_000))).await;
            let published = cluster.ledger().get_view().await.unwrap();
            cluster.kill_ledger().unwrap();
            cluster.restart_ledger().await.unwrap();
            assert!(cluster.ledger().get_view().await.unwrap().height >= published.height);
            if let Ok(block) = cluster.ledger().get_block(published.height).await {
                assert_eq!(block.compute_digest(cluster.membership()), published.block_digest);
            }
        }
        is_finished.set(true);
    };
    let submit_repeatedly = async {
        let (mut cut, mut count) = (Cut::new(cluster.membership()), 0u64);
        while !is_finished.get() {
            count += 1;
            let mut id = Digest::default();
            id.0[..8].copy_from_slice(&count.to_le_bytes());
            execute_transaction(&cluster, 2, &Transaction::Deposit { id, amount: 1 })
                .await
                .unwrap();
            network.pay(&mut cut, AccountId(0), &[(AccountId(1), 1)]);
            execute_transaction(&cluster, 1, &create_checkpoint(&cluster, &cut)).await.unwrap();
        }
        count
    };
    let observe_views = async {
        let mut views = BTreeMap::new();
        while !is_finished.get() {
            let Ok(view) = cluster.ledger().get_view().await else { continue };
            assert!(views.last_key_value().is_none_or(|(&height, _)| height <= view.height));
            assert_eq!(*views.entry(view.height).or_insert_with(|| view.clone()), view);
        }
    };
    let ((), count, ()) = tokio::join!(kill_repeatedly, submit_repeatedly, observe_views);
    for (member, expected) in [(0, DEPOSIT - count), (1, DEPOSIT + count), (2, DEPOSIT + count)] {
        wait_for_settled_balance(&cluster, member, expected).await;
    }
}

#[tokio::test]
async fn bad_request_gets_a_problem_that_names_the_cause() {
    let cluster = start_ledger(50).await;
    let http = create_http_client(&TrustRoots::None).unwrap();
    let create_url = |path: &str| format!("{}/v1/{path}", cluster.ledger_url());
    let cases = [
        (http.post(create_url("transactions")).body(vec![7; 100]), "invalid_request"),
        (http.get(create_url("view?after=-1")), "invalid_request"),
        (http.get(create_url("transactions/xyz")), "invalid_request"),
        (
            http.get(create_url(&format!("transactions/{}", Digest::default()))),
            "unknown_transaction",
        ),
        (http.get(create_url("blocks/99999999")), "not_found"),
    ];
    for (request, code) in cases {
        let response = request.send().await.unwrap();
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        assert_eq!(response.json::<Problem>().await.unwrap().code, code);
    }
    // The ledger answers without reading the body, which a client that sends one may never see.
    let address = cluster.ledger_url().trim_start_matches("http://");
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    let request = "POST /v1/transactions HTTP/1.1\r\nhost: ledger\r\nconnection: close\r\n\
                   content-length: 6400000\r\n\r\n";
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(
        response.contains("application/problem+json") && response.contains("too_large"),
        "{response}"
    );
    let result =
        cluster.ledger().submit_transaction(Sender::Outsider, &Transaction::CloseAccount).await;
    assert!(matches!(result, Err(LedgerError::Refused(it)) if it.code == "invalid_signature"));
}

#[tokio::test]
async fn proxy_may_not_cache_the_latest_view() {
    let (cluster, http) = (start_ledger(50).await, create_http_client(&TrustRoots::None).unwrap());
    let response = http.get(format!("{}/v1/view", cluster.ledger_url())).send().await.unwrap();
    assert_eq!(response.headers()["cache-control"], "no-store");
}

#[tokio::test]
async fn outsider_slashes_with_only_the_evidence_file() {
    let cluster = start_ledger(50).await;
    let (network, cut) = (load_network(&cluster), Cut::new(cluster.membership()));
    let path = cluster.directory().join("evidence.json");
    let run_challenge = async |amounts: [u64; 2]| {
        let headers = amounts.map(|amount| {
            network.create_batch(&cut, AccountId(3), &[(AccountId(0), amount)]).signed().clone()
        });
        let proof = hex::encode(encode(&FraudProof::DoubleSpend(Box::new(headers))));
        let evidence = serde_json::json!({"network_id": network.membership.config.network_id(), "proofs": [proof]});
        kupari_files::write_json(&path, &evidence).unwrap();
        let (evidence, genesis) =
            (path.to_str().unwrap(), cluster.genesis_file().to_str().unwrap());
        run_kupari([
            "challenge",
            "--evidence",
            evidence,
            "--genesis",
            genesis,
            "--ledger-url",
            cluster.ledger_url(),
        ])
        .await
    };
    assert!(expect_failure(run_challenge([1, 1]).await).contains("do not conflict"));
    let bond = cluster.ledger().get_accounts().await.unwrap().data[3].bond_minor;
    for amounts in [[1, 2], [2, 1], [1, 3]] {
        assert_eq!(expect_success(run_challenge(amounts).await), "member-3 is slashed\n");
        let accounts = cluster.ledger().get_accounts().await.unwrap();
        assert_eq!((accounts.data[3].status, accounts.forfeited_minor), (Status::Slashed, bond));
    }
}
