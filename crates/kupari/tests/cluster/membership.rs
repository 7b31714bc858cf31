//! Members join, leave, are voted out and dissolve the network, while the others pay.

use std::time::Duration;

use kupari_client::api::ReceiptDocument;
use kupari_devnet::{DevnetOptions, NodeId};
use kupari_types::AccountId;
use kupari_types::ledger::api::Account;

use crate::harness::*;

const BOND: u128 = 100_000_000;

async fn start_cluster(member_count: usize, closing_window: Duration) -> Cluster {
    let (closing_window, settlement_interval) = (Some(closing_window), Duration::from_secs(2));
    Cluster::start_with(&DevnetOptions {
        closing_window,
        settlement_interval,
        ..create_options(member_count)
    })
    .await
}

async fn wait_for_bond(cluster: &Cluster, member: usize) -> Account {
    wait_until("the bond has returned", async || {
        let account = cluster.ledger().get_accounts().await.unwrap().data.remove(member);
        (account.bond_minor == 0 && account.settled_minor == 0).then_some(account)
    })
    .await
}

/// Has each of `payers` pay the next one without a pause, while `scenario` runs. Asserts that each
/// payment arrives exactly once.
async fn run_under_load(cluster: &Cluster, payers: &[u16], scenario: impl AsyncFnOnce()) {
    let is_finished = std::cell::Cell::new(false);
    let run_client = async |(&payer, &payee): (&u16, &u16)| {
        let mut ids = Vec::new();
        while !is_finished.get() {
            ids.push(format!("load-{}", ids.len()));
            cluster.pay(&ids[ids.len() - 1], payer, payee, 1).await;
        }
        let received_ids = wait_until("the payee has every payment", async || {
            let payments = cluster.list_received(payee).await.into_iter();
            let payments = payments.filter(|payment| payment.payer == cluster.get_name(payer));
            Some(Vec::from_iter(payments.filter_map(|it| it.id))).filter(|it| it.len() >= ids.len())
        });
        assert_eq!(received_ids.await, ids);
    };
    let clients = payers.iter().zip(payers.iter().cycle().skip(1)).map(run_client);
    tokio::join!(futures_util::future::join_all(clients), async {
        scenario().await;
        is_finished.set(true);
    });
}

#[tokio::test]
async fn one_member_leaves_and_a_vanished_one_is_voted_out_while_the_others_pay() {
    let cluster = start_cluster(5, Duration::from_secs(20)).await;
    let directory = cluster.directory().to_str().unwrap();
    let opening_wallet = cluster.ledger().get_accounts().await.unwrap().data[3].wallet_minor;
    cluster.pay("to-leaver", 0, 3, 70).await;
    run_under_load(&cluster, &[0, 1, 2], async || {
        cluster.kill(&cluster.list_member_nodes(4)).unwrap();
        for arguments in ["--member 4 --evict", "--member 3"] {
            let command = ["devnet", "remove-member", "--directory", directory];
            expect_success(run_kupari(command.into_iter().chain(arguments.split(' '))).await);
        }
        // Three of the first five are no quorum, and the pair has only new witnesses.
        cluster.kill(&cluster.list_member_nodes(3)).unwrap();
        cluster.kill(&[cluster.find_leader(1).await.unwrap_or(NodeId::new(1, 0))]).unwrap();
        cluster.pay("after-failover", 1, 0, 5).await;
    })
    .await;

    // A repeat still gets its payment, but a new one needs the override.
    cluster.pay("to-leaver", 0, 3, 70).await;
    let command = "pay --payee member-3 --amount 0.30 --id late";
    let error = expect_failure(cluster.run_as_member(0, command).await);
    assert!(error.contains("closing or closed"), "{error}");
    expect_success(cluster.run_as_member(0, &format!("{command} --allow-closed-payee")).await);

    let payment = cluster.pay("after", 0, 2, 9).await;
    let export =
        format!("receipt export --payer member-0 --sequence {}", payment.sequence.unwrap());
    let receipt_file = cluster.directory().join("receipt.json");
    std::fs::write(&receipt_file, expect_success(cluster.run_as_member(0, &export).await)).unwrap();
    let (receipt, genesis) =
        (receipt_file.to_str().unwrap(), cluster.genesis_file().to_str().unwrap());
    expect_success(run_kupari(["receipt", "verify", receipt, "--genesis", genesis]).await);

    for (member, inflow) in [(3, 100), (4, 0)] {
        let account = wait_for_bond(&cluster, member).await;
        assert_eq!(account.returned_bond_minor, BOND);
        assert_eq!(account.wallet_minor, opening_wallet + u128::from(DEPOSIT) + inflow + BOND);
    }
    let status = expect_success(cluster.run_as_member(0, "member status").await);
    assert!(
        status.contains("committee: member-0, member-1, member-2\n  a quorum is 3"),
        "{status}"
    );
}

#[tokio::test]
async fn receipt_with_an_unbonded_signer_needs_an_ancestor_path() {
    let cluster = start_cluster(4, Duration::from_secs(8)).await;
    // Every signer of three is needed, so the certificate has that of member 3.
    cluster.kill(&cluster.list_member_nodes(2)).unwrap();
    let sequence = cluster.pay("old", 0, 1, 70).await.sequence.unwrap();
    cluster.restart(&cluster.list_member_nodes(2)).await.unwrap();
    cluster.pay("later", 0, 1, 1).await;
    cluster.remove_member(3, false).await.unwrap();
    wait_for_bond(&cluster, 3).await;

    let receipt_file = cluster.directory().join("receipt.json");
    let verify_receipt = async |document: &ReceiptDocument, options: &[&str]| {
        std::fs::write(&receipt_file, serde_json::to_string(document).unwrap()).unwrap();
        let files = [&receipt_file, cluster.genesis_file()].map(|path| path.to_str().unwrap());
        run_kupari([&["receipt", "verify", files[0], "--genesis", files[1]], options].concat())
            .await
    };
    for member in [0, 1] {
        let document = wait_until("the receipt has a path", async || {
            let client = cluster.create_client(member);
            let document = client.call(|node| node.get_receipt("member-0", sequence)).await.ok()?;
            document.settlement.as_ref()?.ancestry_proven.then_some(document)
        })
        .await;
        let document = ReceiptDocument { timestamp_proof: None, ..document };
        assert!(expect_success(verify_receipt(&document, &[]).await).contains("ancestry: proven"));
        let document = ReceiptDocument { settlement: None, ..document };
        assert!(expect_failure(verify_receipt(&document, &[]).await).contains("no ancestor path"));
        expect_success(verify_receipt(&document, &["--trust-former-members"]).await);
    }
}

#[tokio::test]
async fn owner_signs_offline_and_the_node_key_can_no_longer_close_or_vote() {
    let cluster = Cluster::start(4).await;
    let get_path = |name: &str| cluster.directory().join(name).to_str().unwrap().to_owned();
    let (key_file, request, genesis) =
        (get_path("owner.key"), get_path("leave.json"), get_path("genesis.json"));
    let key = expect_success(run_kupari(["keys", "generate", "--key-file", &key_file]).await);
    expect_success(cluster.run_as_member(3, &format!("member set-owner-key {}", key.trim())).await);
    for command in ["close --yes", "member leave --yes", "member evict member-0"] {
        let error = expect_failure(cluster.run_as_member(3, command).await);
        assert!(error.contains("owner key"), "{error}");
    }

    expect_success(
        cluster.run_as_member(3, &format!("member leave --yes --output {request}")).await,
    );
    let submit =
        ["member", "submit", &request, "--genesis", &genesis, "--ledger-url", cluster.ledger_url()];
    assert!(expect_failure(run_kupari(submit).await).contains("not signed"));
    let sign =
        ["member", "sign", &request, "--genesis", &genesis, "--owner-key", &key_file, "--yes"];
    assert!(expect_success(run_kupari(sign).await).contains("member-3 closes its account"));
    for _ in 0..2 {
        expect_success(run_kupari(submit).await);
    }
    wait_until("the member has left", async || {
        let (_, membership) = cluster.fetch_membership().await.unwrap();
        (!membership.committee.contains(AccountId(3))).then_some(())
    })
    .await;
    cluster.down().unwrap();
    cluster.up().await.unwrap();
    cluster.pay("after-restart", 1, 2, 5).await;
}

#[tokio::test]
async fn last_member_dissolves_a_network_without_a_quorum() {
    let cluster = start_cluster(4, Duration::from_secs(5)).await;
    let opening_wallet = cluster.ledger().get_accounts().await.unwrap().data[0].wallet_minor;
    cluster.pay("last", 1, 0, 70).await;
    wait_until("the payee has it", async || cluster.list_received(0).await.pop()).await;
    (1..4).for_each(|member| cluster.kill(&cluster.list_member_nodes(member)).unwrap());
    let error = expect_failure(cluster.run_as_member(0, "member dissolve --yes").await);
    assert!(error.contains("two closing windows"), "{error}");
    expect_success(cluster.run_as_member(0, "member leave --yes").await);
    wait_until("the network is dissolved", async || {
        cluster.run_as_member(0, "member dissolve --yes").await.status.success().then_some(())
    })
    .await;
    for (member, balance) in [(0, DEPOSIT + 70), (1, DEPOSIT - 70), (2, DEPOSIT)] {
        let account = wait_for_bond(&cluster, member).await;
        assert_eq!(account.wallet_minor, opening_wallet + u128::from(balance) + BOND);
    }
}

/// Stops the devnet in a directory when dropped, because a [`Cluster`] knows only its founders' nodes.
struct DevnetGuard<'a>(&'a str);

impl Drop for DevnetGuard<'_> {
    fn drop(&mut self) {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_kupari"));
        command.args(["devnet", "down", "--directory", self.0]).output().ok();
    }
}

#[tokio::test]
async fn added_members_pay_endorse_and_settle_without_a_restart_of_the_others() {
    let cluster = start_cluster(4, Duration::from_secs(60)).await;
    let directory = cluster.directory().to_str().unwrap();
    let (founders, _guard) = (cluster.list_nodes(), DevnetGuard(directory));
    let list_pids =
        || Vec::from_iter(founders.iter().map(|&node| cluster.get_process(node).get_pid()));
    let pids = list_pids();
    run_under_load(&cluster, &[0, 1, 2], async || {
        for _ in 0..2 {
            expect_success(run_kupari(["devnet", "add-member", "--directory", directory]).await);
        }
    })
    .await;
    assert_eq!(list_pids(), pids);

    // Four of six are a quorum only with both new members.
    [2, 3].into_iter().for_each(|member| cluster.kill(&cluster.list_member_nodes(member)).unwrap());
    for (payer, command) in [
        (0, "pay --payee member-5 --amount 3.00 --id to-new"),
        (5, "pay --payee member-4 --amount 2.00 --id between-new"),
        (4, "pay --payee member-3 --amount 0.50 --id to-offline"),
        (4, "withdraw --amount 1.00 --id withdrawal"),
    ] {
        expect_success(cluster.run_as_member(payer, command).await);
    }
    let expected = [(3, DEPOSIT + 50), (4, DEPOSIT + 50), (5, DEPOSIT + 100)];
    wait_until("the payments have settled", async || {
        let accounts = cluster.ledger().get_accounts().await.unwrap().data;
        assert_eq!((accounts.len(), accounts[4].name.as_str()), (6, "member-4"));
        expected
            .iter()
            .all(|&(index, balance)| accounts[index].settled_minor == balance.into())
            .then_some(())
    })
    .await;

    for command in ["down", "up"] {
        expect_success(run_kupari(["devnet", command, "--directory", directory]).await);
    }
    let command = format!("statement --day {}", jiff::Timestamp::now().strftime("%F"));
    wait_until("the payment is in a statement of each party", async || {
        let mut texts = Vec::new();
        for member in [3, 4] {
            let output = cluster.run_as_member(member, &command).await;
            texts.push(String::from_utf8(output.stdout).unwrap());
        }
        texts.iter().all(|text| text.contains("to-offline")).then_some(())
    })
    .await;
    let payments = expect_success(cluster.run_as_member(5, "payments --json").await);
    assert!(payments.contains("to-new") && payments.contains("between-new"), "{payments}");
}

#[tokio::test]
async fn firm_applies_and_joins_by_the_manual_and_its_new_address_spreads() {
    let cluster = Cluster::start(4).await;
    let directory = cluster.directory().join("acme");
    std::fs::create_dir(&directory).unwrap();
    for name in ["genesis.json", "addresses.json"] {
        std::fs::copy(cluster.directory().join(name), directory.join(name)).unwrap();
    }
    let ports = Vec::from_iter(kupari_devnet::allocate_ports(&directory, 3).unwrap());
    let create_command = |arguments: &str| {
        let mut command = tokio::process::Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(&directory).kill_on_drop(true);
        command
    };
    let run_command = async |arguments: &str| create_command(arguments).output().await.unwrap();
    let ledger = format!("--genesis genesis.json --ledger-url {}", cluster.ledger_url());
    expect_success(run_command("keys generate --key-file node.key").await);
    let apply = format!(
        "member apply --genesis genesis.json --member acme --key-file node.key --address 127.0.0.1:{} --deposit 500 --output acme.json --bond",
        ports[0]
    );
    assert!(expect_failure(run_command(&format!("{apply} 1")).await).contains("bond"));
    expect_success(run_command(&format!("{apply} {BOND}")).await);
    assert!(
        expect_failure(cluster.run_as_member(0, "member approve acme").await)
            .contains("no open application")
    );
    expect_success(
        run_command(&format!(
            "member confirm acme.json {ledger} --key-file ../ledger/ledger.key --yes"
        ))
        .await,
    );
    let join = format!("member join {ledger} --key-file node.key --address-book addresses.json");
    for member in 0..3 {
        assert!(expect_failure(run_command(&join).await).contains("not admitted"));
        expect_success(cluster.run_as_member(member, "member approve acme").await);
    }
    expect_success(run_command(&join).await);

    let start_node = |peer_port: u16| {
        let config = format!(
            "genesis_file = 'genesis.json'\naddress_book_file = 'addresses.json'\nmember = 'acme'\nreplica = 0\n\
             key_file = 'node.key'\ndata_directory = 'data'\npeer_listen_address = '127.0.0.1:{peer_port}'\n\
             ledger_url = '{}'\n[api]\nlisten_address = '127.0.0.1:{}'\n",
            cluster.ledger_url(),
            ports[2]
        );
        std::fs::write(directory.join("node.toml"), config).unwrap();
        let log = std::fs::File::options()
            .create(true)
            .append(true)
            .open(directory.join("node.log"))
            .unwrap();
        create_command("node run --config node.toml").stderr(log).spawn().unwrap()
    };
    let mut node = start_node(ports[0]);
    wait_until("acme is in the committee", async || {
        (cluster.fetch_membership().await.unwrap().1.committee.member_count() == 5).then_some(())
    })
    .await;
    node.kill().await.unwrap();

    // Only a node that has the new record dials this port.
    let listener = tokio::net::TcpListener::bind(("127.0.0.1", ports[1])).await.unwrap();
    expect_success(
        run_command(&format!("member set-addresses 127.0.0.1:{} --config node.toml", ports[1]))
            .await,
    );
    drop(tokio::time::timeout(TIMEOUT, listener.accept()).await.unwrap());
    drop(listener);
    let _node = start_node(ports[1]);
    cluster.kill(&cluster.list_member_nodes(3)).unwrap();
    expect_success(
        cluster.run_as_member(0, "pay --payee acme --amount 1.00 --id needs-acme").await,
    );
}

#[tokio::test]
async fn keys_are_replaced_under_load_and_earlier_receipts_and_backups_stay_valid() {
    let cluster = Cluster::start(4).await;
    let directory = cluster.directory().to_str().unwrap();
    let first = cluster.pay("first-key", 3, 0, 5).await;
    run_under_load(&cluster, &[0, 1, 2], async || {
        for member in ["0", "1", "3", "3"] {
            let command = ["devnet", "rotate-keys", "--directory", directory, "--member", member];
            expect_success(run_kupari(command).await);
        }
    })
    .await;
    let second = cluster.pay("third-key", 3, 0, 6).await;

    // The member gets both receipts back from its peers, which hold them under two of its keys.
    let nodes = cluster.list_member_nodes(3);
    cluster.wipe(&nodes).unwrap();
    cluster.restart_and_wait(&nodes).await;
    for payment in [first, second] {
        let export =
            format!("receipt export --payer member-3 --sequence {}", payment.sequence.unwrap());
        let receipt = wait_until("the receipt is back", async || {
            let output = cluster.run_as_member(3, &export).await;
            output
                .status
                .success()
                .then(|| expect_success(output))
                .filter(|it| it.contains(&payment.id))
        });
        let receipt_file = cluster.directory().join("receipt.json");
        std::fs::write(&receipt_file, receipt.await).unwrap();
        let (receipt, genesis) =
            (receipt_file.to_str().unwrap(), cluster.genesis_file().to_str().unwrap());
        expect_success(run_kupari(["receipt", "verify", receipt, "--genesis", genesis]).await);
    }
}
