//! Evidence and receipts that travel as files.

use kupari_client::api::{EntryKind, EventData, ReceiptDocument};
use kupari_devnet::Coalition;
use kupari_types::Receipt;
use kupari_types::ledger::FraudProof;

use super::*;
use crate::harness::{DEPOSIT, expect_failure};
use crate::scenario::read_feed;

const WITNESS: NodeId = NodeId { member: 0, replica: 0 };
const BYZANTINE: u16 = 3;

/// Shows `WITNESS` a double spend while the ledger is down. Only the ledger runs afterwards.
async fn store_evidence() -> Cluster {
    let options = DevnetOptions { external_members: vec![BYZANTINE], ..create_options(4) };
    let cluster = Cluster::start_with(&options).await;
    let mut coalition = Coalition::start(&cluster).await.unwrap();
    cluster.kill_ledger().unwrap();
    // Without a quorum, nobody can finish the first payment.
    kill_members(&cluster, [1, 2]);
    for payee in [1, 2] {
        let batch = coalition.sign_payment(payee, DEPOSIT).await.unwrap();
        coalition.collect_answers(vec![batch], &[WITNESS.member]).await.unwrap();
    }
    let probe = async || read_state(&cluster, WITNESS).iter_evidence().next().map(drop);
    wait_until("the witness has stored the evidence", probe).await;
    kill_members(&cluster, [WITNESS.member]);
    cluster.restart_ledger().await.unwrap();
    cluster
}

/// Returns whether the Byzantine member is slashed, and the witness's reward.
async fn get_verdict(cluster: &Cluster) -> (bool, u128) {
    let view = cluster.ledger().get_view().await.unwrap();
    let reward = view.get_account(AccountId(WITNESS.member.into())).rewarded;
    (view.get_account(AccountId(BYZANTINE.into())).is_slashed, reward)
}

#[tokio::test]
async fn exported_evidence_lets_an_outsider_slash() {
    let cluster = store_evidence().await;
    let (config, path) = (get_config_file(&cluster, WITNESS), cluster.directory().join("evidence"));
    let (path, genesis) = (path.to_str().unwrap(), cluster.genesis_file().to_str().unwrap());
    let report = run_json_command(&["challenge", "--config", &config, "--export", path]).await;
    assert_eq!(report["exported_count"], 1);
    assert_eq!(get_verdict(&cluster).await, (false, 0));

    let url = cluster.ledger_url();
    let arguments = ["challenge", "--evidence", path, "--genesis", genesis, "--ledger-url", url];
    assert_eq!(run_json_command(&arguments).await["slashed"][0], "member-3");
    assert_eq!(get_verdict(&cluster).await, (true, 0));
    // The first reporter was an outsider, so a repeat earns nothing.
    run_json_command(&["challenge", "--config", &config, "--evidence", path]).await;
    assert_eq!(get_verdict(&cluster).await, (true, 0));
}

#[tokio::test]
async fn export_replaces_no_other_file_and_keeps_earlier_proofs() {
    let cluster = store_evidence().await;
    let path = cluster.directory().join("evidence");
    let export_evidence = async |node| {
        let config = get_config_file(&cluster, node);
        run_kupari(["challenge", "--config", &config, "--export", path.to_str().unwrap()]).await
    };
    std::fs::write(&path, "a key").unwrap();
    let error = expect_failure(export_evidence(WITNESS).await);
    assert!(error.contains("is not an evidence file"), "{error}");
    assert_eq!(std::fs::read(&path).unwrap(), b"a key");

    std::fs::write(&path, "").unwrap();
    for node in [WITNESS, WITNESS, NodeId::new(1, 0)] {
        // The last node has no evidence. If it stopped out of sync, the command writes and then fails.
        export_evidence(node).await;
        let file: Value = kupari_files::read_json(&path).unwrap();
        assert_eq!(file["proofs"].as_array().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn stopped_node_challenges_with_stored_evidence_and_is_rewarded_once() {
    let cluster = store_evidence().await;
    let config = get_config_file(&cluster, WITNESS);
    let bond = cluster.membership().config.genesis().members[usize::from(BYZANTINE)].bond_minor;
    for _ in 0..2 {
        let report = run_json_command(&["challenge", "--config", &config]).await;
        assert_eq!(report["slashed"][0], "member-3");
        assert_eq!(get_verdict(&cluster).await, (true, u128::from(bond / 10)));
    }

    cluster
        .restart_and_wait(&[0, 1, 2].map(|member| cluster.list_member_nodes(member)).concat())
        .await;
    let (client, reward) = (cluster.create_client(WITNESS.member), u128::from(bond / 10));
    let find_number = async || {
        let events = read_feed(&client, None).await.into_iter().map(|event| event.data);
        let mut later_events = events.skip_while(
            |data| !matches!(data, EventData::Rewarded(change) if change.amount_minor == reward),
        );
        later_events.find_map(|data| match data {
            EventData::StatementCreated(summary) if summary.rewarded_minor > 0 => {
                Some(summary.number)
            }
            _ => None,
        })
    };
    let number = wait_until("the reward has an event and a statement", find_number).await;
    let entries = client.call(|node| node.get_statement(number)).await.unwrap().entries;
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| (entry.kind, entry.amount_minor))),
        [(EntryKind::Reward, reward), (EntryKind::RewardLock, reward)]
    );
}

/// The test signs two conflicting headers with a copy of the key of a member whose nodes run.
#[tokio::test]
async fn slashed_member_gets_an_event_and_a_statement_line() {
    let (cluster, member) = (Cluster::start(4).await, AccountId(BYZANTINE.into()));
    let (network, cut) = (load_network(&cluster), Cut::new(cluster.membership()));
    let headers = [1, 2].map(|amount| {
        network.create_batch(&cut, member, &[(AccountId(0), amount)]).signed().clone()
    });
    let transaction = Transaction::SubmitFraudProof(FraudProof::DoubleSpend(Box::new(headers)));
    cluster.ledger().submit_transaction(Sender::Outsider, &transaction).await.unwrap();

    let client = cluster.create_client(BYZANTINE);
    let find_statement_number = async || {
        read_feed(&client, None).await.into_iter().find_map(|event| match event.data {
            EventData::StatementCreated(summary) if summary.slashed_minor > 0 => {
                Some(summary.number)
            }
            _ => None,
        })
    };
    let number = wait_until("the penalty has a statement", find_statement_number).await;
    let bond = u128::from(
        cluster.membership().config.genesis().members[usize::from(BYZANTINE)].bond_minor,
    );
    let penalties =
        read_feed(&client, None).await.into_iter().filter_map(|event| match event.data {
            EventData::Slashed(change) => Some((change.amount_minor, change.total_minor)),
            _ => None,
        });
    assert_eq!(Vec::from_iter(penalties), [(bond, bond)]);

    let statement = client.call(|node| node.get_statement(number)).await.unwrap();
    let summary = statement.summary;
    assert_eq!(
        (summary.opening_bond_minor, summary.slashed_minor, summary.bond_minor),
        (bond, bond, 0)
    );
    // The payout of the closed account may be in the same statement.
    let entries = statement.entries.iter().filter(|entry| entry.kind != EntryKind::Release);
    assert_eq!(
        Vec::from_iter(entries.map(|entry| (entry.kind, entry.amount_minor))),
        [(EntryKind::Bond, bond), (EntryKind::Penalty, bond)]
    );
}

/// No quorum is up and no node has the certificate, so only the import can save the payment.
#[tokio::test]
async fn imported_receipt_saves_a_payment_whose_certificate_no_node_has() {
    let (payer, payee, amount) = (0, 1, 250);
    let cluster = Cluster::start(4).await;
    kill_members(&cluster, [2, 3]);
    let (client, payment) =
        (cluster.create_client(payer), cluster.create_payment("a", payee, amount));
    client.call(|node| node.submit_payment(&payment, Duration::ZERO)).await.unwrap();
    let probe = async || {
        let state = read_state(&cluster, NodeId::new(payee, 0));
        state.get_lock(AccountId(payer.into())).filter(|lock| !lock.header().is_skip()).cloned()
    };
    let batch = wait_until("the payee has locked the payment", probe).await;
    kill_members(&cluster, [payer]);
    let head = load_network(&cluster).certify(&batch, &[payer, payee, 2].map(AccountId::from));
    let receipt = Receipt::new(head.as_ref().clone(), &batch, AccountId(payee.into())).unwrap();
    let document =
        ReceiptDocument::new(cluster.membership(), &receipt, batch.header().first_sequence);
    let path = cluster.directory().join("receipt.json");
    kupari_files::write_json(&path, &document.unwrap()).unwrap();
    let client = cluster.create_client(payee);
    let get_saved = async || client.call(|node| node.get_balance()).await.unwrap().saved_minor;
    assert_eq!(get_saved().await, DEPOSIT.into());

    run_json_as_member(&cluster, payee, &["receipt", "import", path.to_str().unwrap()]).await;
    let probe = async || (get_saved().await == (DEPOSIT + amount).into()).then_some(());
    wait_until("the payee has saved the payment", probe).await;
    run_json_as_member(&cluster, payee, &["settle"]).await;
    wait_for_settled_balance(&cluster, payee, DEPOSIT + amount).await;
}
