//! The runbook's steps for a stolen node key, on a network whose ledger needs credentials.

use super::*;

#[tokio::test]
async fn owner_freezes_and_replaces_a_key_offline_and_both_firms_pay_again() {
    let deployment = Deployment::create().await;
    let (_ledger, mut nodes) = deployment.start_network().await;
    deployment.pay_other_firm(BOREALIS, 0, 100_100).await;
    let run = async |command: &str| expect_success(deployment.run_command(command).await);
    let owner_key = run("keys generate --key-file owner.key").await;
    run("keys generate --key-file new.key").await;
    let (config, genesis) = ("--config borealis/node-0.toml", "--genesis acme/genesis.json");
    let error = expect_failure(deployment.run_command(&format!("member freeze {config}")).await);
    assert!(error.contains("must name a new owner key"), "{error}");
    run(&format!("member set-owner-key {owner_key} {config}")).await;

    for (command, expected) in [
        ("freeze", "borealis freezes its node key"),
        ("rotate-keys --new-key-file new.key", "and replaces it by"),
    ] {
        run(&format!("member {command} {config} --output request.json")).await;
        let output =
            run(&format!("member sign request.json {genesis} --owner-key owner.key --yes")).await;
        assert!(output.contains(expected), "{output}");
        let url = format!("http://127.0.0.1:{}", deployment.ledger_port);
        run(&format!("member submit request.json {genesis} --ledger-url {url}")).await;
        fs::remove_file(deployment.get_path("request.json")).unwrap();
        // The frozen key reads only the public roster, and its nodes lose their links.
        expect_failure(deployment.run_command(&format!("ledger accounts {config}")).await);
        let status = run(&format!("member status {config}")).await;
        assert!(status.contains("need a current member's node key"), "{status}");
        deployment.wait_until_blocked(ACME, 0, "quorum").await;
    }

    for node in &mut nodes[BOREALIS] {
        stop_cleanly(node).await;
    }
    fs::rename(deployment.get_path("new.key"), deployment.get_path("borealis/member.key")).unwrap();
    nodes[BOREALIS] = (0..2).map(|replica| deployment.start_node(BOREALIS, replica)).collect();
    deployment.pay_other_firm(BOREALIS, 1, 100_200).await;
    deployment.pay_other_firm(ACME, 0, 99_900).await;
}
