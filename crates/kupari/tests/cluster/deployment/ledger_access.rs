//! Who can read the ledger of a real network, and who can create funds on it.

use kupari_client::{LedgerClient, LedgerError, Sender, TrustRoots, create_http_client};
use kupari_files::read_key_file;
use kupari_types::ledger::api::AccountList;
use kupari_types::ledger::{FraudProof, Transaction};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Cut, Digest, Membership};

use super::*;
use crate::harness::TIMEOUT;

impl Deployment {
    fn load_membership(&self) -> std::sync::Arc<Membership> {
        Membership::new(read_json(&self.get_path("acme/genesis.json")).unwrap()).unwrap().into()
    }

    async fn read_accounts(&self, options: &str) -> AccountList {
        let output = self.run_command(&format!("ledger accounts --json {options}")).await;
        serde_json::from_str(&expect_success(output)).unwrap()
    }
}

#[tokio::test]
async fn only_the_issuer_creates_and_redeems_funds() {
    let mut deployment = Deployment::create().await;
    let output = deployment.run_command("keys generate --key-file issuer.key").await;
    deployment.ledger_key += &format!(" --issuer-key {}", expect_success(output));
    for name in ["acme", "borealis"] {
        fs::remove_file(deployment.get_path(&format!("{name}/genesis.json"))).unwrap();
    }
    deployment.found_network("issuer.key").await;
    // No node runs, so only this file shows that the network is new.
    let config = kupari_ledger::Config::load(&deployment.get_path("ledger.toml")).unwrap();
    fs::create_dir_all(&config.data_directory).unwrap();
    fs::write(config.data_directory.join("new-network"), "").unwrap();
    let _ledger = deployment.start_ledger();
    let deposit = "deposit --config acme/node-0.toml --amount 30 --id first";
    let error = expect_failure(deployment.run_command(deposit).await);
    assert!(error.contains("the wallet has only 0") && !error.contains("repeat"), "{error}");

    let port = deployment.ledger_port;
    let options =
        format!("--genesis acme/genesis.json --ledger-url https://127.0.0.1:{port} --key-file");
    let credit = format!("ledger credit --member acme --amount 50 --id wire-1 {options}");
    for key_file in ["acme/member.key", "ledger.key"] {
        let error = expect_failure(deployment.run_command(&format!("{credit} {key_file}")).await);
        assert!(error.contains("is not that of the issuer"), "{error}");
    }
    for _ in 0..2 {
        expect_success(deployment.run_command(&format!("{credit} issuer.key")).await);
        expect_success(deployment.run_command(deposit).await);
    }
    let account = &deployment.read_accounts(&format!("{options} issuer.key")).await.data[ACME];
    assert_eq!((account.wallet_minor, account.deposited_minor), (2_000, 103_000));

    let request =
        "member redeem --config acme/node-0.toml --amount 15 --id out-1 --output out.json";
    expect_success(deployment.run_command(request).await);
    let redeem = format!("ledger redeem out.json --yes {options} issuer.key");
    let error = expect_failure(deployment.run_command(&redeem).await);
    assert!(error.contains("not signed"), "{error}");
    let sign = "member sign out.json --yes --genesis acme/genesis.json --owner-key";
    let error = expect_failure(deployment.run_command(&format!("{sign} issuer.key")).await);
    assert!(error.contains("not the owner key"), "{error}");
    // That check rests on a field without a signature, so the ledger must refuse the key too.
    let mut file: serde_json::Value = read_json(&deployment.get_path("out.json")).unwrap();
    file.as_object_mut().unwrap().remove("owner_key").unwrap();
    fs::write(deployment.get_path("out.json"), file.to_string()).unwrap();
    expect_success(deployment.run_command(&format!("{sign} issuer.key")).await);
    let error = expect_failure(deployment.run_command(&redeem).await);
    assert!(error.contains("owner key"), "{error}");
    expect_success(deployment.run_command(&format!("{sign} acme/member.key")).await);
    for _ in 0..2 {
        let output = expect_success(deployment.run_command(&redeem).await);
        assert!(output.starts_with("acme redeems 15.00 EUR"), "{output}");
    }
    let accounts = deployment.read_accounts(&format!("{options} issuer.key")).await;
    assert_eq!(accounts.data[ACME].wallet_minor, 500);
}

#[tokio::test]
async fn members_read_over_tls_and_an_outsider_can_only_submit_a_fraud_proof() {
    let deployment = Deployment::create().await;
    for replica in 0..3 {
        deployment.edit_file(&format!("acme/node-{replica}.toml"), "'http://", "'https://");
    }
    let _servers = deployment.start_network().await;
    deployment.pay_other_firm(ACME, 0, 100_100).await;

    let (http, port) = (create_http_client(&TrustRoots::None).unwrap(), deployment.ledger_port);
    let transaction = format!("transactions/{}", Digest::default());
    let settlements = "settlements?member=0&last=1&limit=1&with_pairs=true";
    for path in ["accounts", "view", "blocks/1", settlements, &transaction] {
        let response = http.get(format!("http://127.0.0.1:{port}/v1/{path}")).send().await;
        assert_eq!(response.unwrap().status(), 401, "{path}");
    }
    let url = format!("https://127.0.0.1:{port}");
    let foreign_client = LedgerClient::new(&url, TestNetwork::new(2, 0).membership).unwrap();
    assert!(matches!(foreign_client.get_height(1).await, Err(LedgerError::Transport(_))));

    let membership = deployment.load_membership();
    let keys = std::sync::Arc::new(read_key_file(&deployment.get_path("acme/member.key")).unwrap());
    let network = TestNetwork {
        membership: membership.clone(),
        keys: vec![keys.clone()],
        ledger_keys: keys,
        has_legacy_headers: false,
    };
    let headers = [1, 2].map(|amount| {
        let payments = [(AccountId(1), amount)];
        network.create_batch(&Cut::new(&membership), AccountId(0), &payments).signed().clone()
    });
    let proof = Transaction::SubmitFraudProof(FraudProof::DoubleSpend(headers.into()));
    let outsider = LedgerClient::new(&url, membership).unwrap();
    assert!(matches!(outsider.get_view().await, Err(LedgerError::Refused(_))));
    outsider.execute_transaction(Sender::Outsider, &proof, TIMEOUT).await.unwrap();
    let accounts = deployment.read_accounts("--config borealis/node-0.toml").await;
    assert_eq!(accounts.data[ACME].bond_minor, 0);
}
