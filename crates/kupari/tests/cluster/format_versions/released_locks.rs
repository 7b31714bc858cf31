//! Upgrades devnets in which an earlier release has left locks.

use std::time::Duration;

use kupari_types::{AccountId, CertificateVerifier};

use super::released_devnet::extract_devnet;
use crate::harness::{Cluster, TIMEOUT, expect_success, wait_until};

const PAYER: u16 = 1;
/// The only member that endorsed the payment that the payer has forgotten.
const PAYEE: u16 = 2;
const DEPOSIT: u128 = 1_000_000;
const FORGOTTEN_AMOUNT: u128 = 900_000;

async fn wait_for_forgotten_payment(cluster: &Cluster) {
    let is_paid = async || {
        let view = cluster.ledger().get_view().await.ok()?;
        (view.get_account(AccountId(PAYEE.into())).settled == DEPOSIT + FORGOTTEN_AMOUNT)
            .then_some(())
    };
    wait_until("the forgotten payment has settled", is_paid).await;
}

/// The first starts are killed at different points, and the payee upgrades last.
#[tokio::test]
async fn released_payer_with_split_locks_pays_again() {
    let (cluster, _) = extract_devnet("0.1.0", "split-locks").await;
    let nodes = [0, PAYER, 3].map(|member| cluster.list_member_nodes(member)).concat();
    for delay_ms in [0, 20, 100, 400, 2_000] {
        cluster.kill_all().unwrap();
        cluster.restart_ledger().await.unwrap();
        cluster.restart(&nodes).await.unwrap();
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
    cluster.restart(&cluster.list_member_nodes(PAYEE)).await.unwrap();
    wait_for_forgotten_payment(&cluster).await;
    cluster.wait_until_ready(&nodes, TIMEOUT).await.unwrap();
    let (client, payee) = (cluster.create_client(PAYER), cluster.get_name(PAYEE));
    client.call(|node| node.reconcile_payee(payee)).await.unwrap();
    cluster.pay("rest", PAYER, 0, (DEPOSIT - FORGOTTEN_AMOUNT) as u64).await;
}

#[tokio::test]
async fn released_reserve_of_a_closed_account_reaches_its_payee() {
    let (cluster, expected) = extract_devnet("0.1.0", "frozen-funds").await;
    let payer_index = usize::from(PAYER);
    assert_eq!(expected["accounts"][payer_index]["reserved_minor"], FORGOTTEN_AMOUNT.to_string());
    cluster.restart_ledger().await.unwrap();
    cluster.restart(&cluster.list_nodes()).await.unwrap();
    wait_for_forgotten_payment(&cluster).await;
    let account = &cluster.ledger().get_accounts().await.unwrap().data[payer_index];
    assert_eq!((account.reserved_minor, account.settled_minor), (0, 0));
    assert_eq!(account.withdrawn_minor, DEPOSIT - FORGOTTEN_AMOUNT);
}

#[tokio::test]
async fn locked_batches_of_format_2_are_finished_without_a_seal() {
    let (cluster, expected) = extract_devnet("version-7", "locked-batches").await;
    cluster.restart_ledger().await.unwrap();
    cluster.restart(&cluster.list_nodes()).await.unwrap();
    let mut verifier = CertificateVerifier::new(cluster.membership().clone(), 8);
    for (payer, payments) in (0..).zip(expected["payments"].as_array().unwrap()) {
        let later = cluster.pay("later", payer, 2, 1).await;
        let rows = payments.as_array().unwrap().iter().map(|payment| {
            let [id, payee] = ["id", "payee"].map(|field| payment[field].as_str().unwrap());
            (id, payee, payment["sequence"].as_u64().unwrap())
        });
        for (id, payee, sequence) in rows.chain([("later", "member-2", later.sequence.unwrap())]) {
            let payee = cluster.membership().registry.find_account(payee).unwrap();
            for client in [payer, payee.0 as u16].map(|member| cluster.create_client(member)) {
                let document = wait_until("the member has the receipt", async || {
                    client
                        .call(|node| node.get_receipt(cluster.get_name(payer), sequence))
                        .await
                        .ok()
                })
                .await;
                let receipt = document.decode_proof(cluster.membership()).unwrap();
                receipt.verify(&mut verifier).unwrap();
                let header = &receipt.certified.header;
                assert_eq!((document.id.as_deref(), receipt.payee), (Some(id), payee));
                assert_eq!((header.is_legacy(), header.generation()), (id != "later", 0));
            }
        }
    }
}

#[tokio::test]
async fn locked_batches_of_format_2_need_no_seal_in_a_handover() {
    let (cluster, _) = extract_devnet("version-7", "locked-batches").await;
    cluster.restart_ledger().await.unwrap();
    let mut votes = Vec::new();
    for member in 0..cluster.membership().committee.quorum_size() as u16 {
        votes.push(cluster.run_as_member(member, "member set-fault-tolerance 2"));
    }
    futures_util::future::join_all(votes).await.into_iter().map(expect_success).for_each(drop);
    cluster.restart(&cluster.list_nodes()).await.unwrap();
    let view = wait_until("the handover has ended", async || {
        cluster.ledger().get_view().await.ok().filter(|view| view.governance.roster.epoch() == 2)
    })
    .await;
    assert!(view.accounts.iter().all(|account| account.generation == 0 && account.seal.is_none()));
    assert!(view.accounts[..2].iter().all(|account| account.accepted_outflow > 0));
}
