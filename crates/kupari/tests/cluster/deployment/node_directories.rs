//! A firm writes its nodes' files with one command, and later changes their number.

use super::*;

#[tokio::test]
async fn initialized_nodes_pay_and_a_pair_becomes_a_trio_and_a_pair_again() {
    let mut deployment = Deployment::create().await;
    let [peer_port, api_port] = [(); 2].map(|()| deployment.free_ports.next().unwrap());
    let command = format!(
        "member init --genesis borealis/genesis.json --address-book borealis/addresses.json --key-file \
         borealis/member.key --ledger-url http://127.0.0.1:{} --data-directory data --output-directory new",
        deployment.ledger_port
    );
    let error = expect_failure(deployment.run_command(&command).await);
    assert!(error.contains("total of deposits and bonds: 2020.00 EUR"), "{error}");
    let token = expect_success(deployment.run_command(&format!("{command} --yes")).await);
    fs::write(deployment.get_path("borealis/token"), token).unwrap();
    // All nodes run on this machine, and share one address book.
    deployment.firms[BOREALIS].api_ports.push(api_port);
    for (replica, port) in deployment.firms[BOREALIS].api_ports.iter().enumerate() {
        let path = format!("borealis/node-{replica}.toml");
        let source = deployment.get_path(&format!("new/node-{}/node.toml", replica.min(1)));
        fs::copy(source, deployment.get_path(&path)).unwrap();
        deployment.edit_file(&path, "\"data\"", &format!("\"data-{replica}\""));
        deployment.edit_file(&path, "127.0.0.1:7001", &format!("127.0.0.1:{port}"));
        deployment.edit_file(&path, "0.0.0.0", "127.0.0.1");
    }
    let second_port = deployment.firms[BOREALIS].peer_ports[1];
    deployment.edit_file("borealis/node-2.toml", "replica = 1", "replica = 2");
    deployment.edit_file(
        "borealis/node-2.toml",
        &format!(":{second_port}"),
        &format!(":{peer_port}"),
    );
    deployment.firms[BOREALIS].api_ports.pop();
    deployment.firms[BOREALIS].peer_ports.push(peer_port);
    let (_ledger, mut nodes) = deployment.start_network().await;
    deployment.pay_other_firm(BOREALIS, 0, 100_100).await;

    deployment.firms[BOREALIS].api_ports.push(api_port);
    let create_command = |node_count: usize| {
        let ports = deployment.firms[BOREALIS].peer_ports[..node_count].iter();
        let addresses: String = ports.map(|port| format!(" 127.0.0.1:{port}")).collect();
        format!("member set-addresses --change-node-count --config borealis/node-0.toml{addresses}")
    };
    for (node_count, expected_balance) in [(3, 100_200), (2, 100_300)] {
        expect_success(deployment.run_command(&create_command(node_count)).await);
        // One after another, while the others run with the earlier number.
        for replica in 0..3 {
            if let Some(node) = nodes[BOREALIS].get_mut(replica) {
                stop_cleanly(node).await;
            }
            if replica < node_count {
                let node = deployment.start_node(BOREALIS, replica);
                nodes[BOREALIS].splice(replica..nodes[BOREALIS].len().min(replica + 1), [node]);
            }
        }
        deployment.pay_other_firm(BOREALIS, node_count - 1, expected_balance).await;
        if node_count == 3 {
            let error = expect_failure(deployment.run_command(&create_command(1)).await);
            assert!(error.contains("must become two"), "{error}");
        }
    }
    let client = deployment.create_client(BOREALIS, 0);
    let events = client.get_events(None, 1_000, std::time::Duration::ZERO).await.unwrap();
    assert!(!serde_json::to_string(&events).unwrap().contains("rolled_back"));
}
