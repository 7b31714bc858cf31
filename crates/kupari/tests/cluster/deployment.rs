//! The steps of `docs/operations.md`, with no devnet: each firm has its own directory and key.

mod confirmation;
mod ledger_access;
mod node_directories;
mod stolen_key;

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Output, Stdio};

use kupari_client::NodeClient;
use kupari_devnet::allocate_ports;
use kupari_files::read_json;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::sync::SemaphorePermit;

use crate::harness::{
    EXECUTABLE, acquire_cluster_slot, expect_failure, expect_success, wait_until,
};

const ACME: usize = 0;
const BOREALIS: usize = 1;

/// Two members, so a payment needs the link between them. Acme has three nodes and Borealis two.
struct Deployment {
    firms: Vec<Firm>,
    ledger_key: String,
    ledger_port: u16,
    free_ports: Range<u16>,
    directory: TempDir,
    _slot: SemaphorePermit<'static>,
}

struct Firm {
    name: &'static str,
    peer_ports: Vec<u16>,
    api_ports: Vec<u16>,
}

impl Deployment {
    /// Writes every file, and starts nothing.
    async fn create() -> Self {
        let _slot = acquire_cluster_slot().await;
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let mut free_ports = allocate_ports(directory.path(), 14).unwrap();
        let firms = [("acme", 3), ("borealis", 2)].map(|(name, node_count)| {
            let mut take_ports = || free_ports.by_ref().take(node_count).collect();
            Firm { name, peer_ports: take_ports(), api_ports: take_ports() }
        });
        let (firms, ledger_port) = (firms.into(), free_ports.next().unwrap());
        let mirror_port = free_ports.next().unwrap();
        let ledger_key = String::new();
        let mut deployment = Self { firms, ledger_key, ledger_port, free_ports, directory, _slot };

        let output = deployment.run_command("keys generate --key-file ledger.key").await;
        deployment.ledger_key = expect_success(output);
        let ledger_config = format!(
            "genesis_file = 'acme/genesis.json'\nkey_file = 'ledger.key'\n\
             data_directory = 'ledger'\nlisten_address = '127.0.0.1:{ledger_port}'\n\
             mirror_address = 'localhost:{mirror_port}'\n"
        );
        fs::write(deployment.get_path("ledger.toml"), ledger_config).unwrap();
        let mirror_config = format!(
            "genesis_file = 'acme/genesis.json'\nkey_file = 'ledger.key'\n\
             data_directory = 'mirror'\nmirror_listen_address = '127.0.0.1:{mirror_port}'\n"
        );
        fs::write(deployment.get_path("mirror.toml"), mirror_config).unwrap();
        for firm in &deployment.firms {
            let name = firm.name;
            fs::create_dir(deployment.get_path(name)).unwrap();
            let command = format!("keys generate --key-file {name}/member.key");
            expect_success(deployment.run_command(&command).await);
            deployment.register_firm(firm).await;
        }
        deployment.found_network("ledger.key").await;
        for firm in &deployment.firms {
            deployment.configure_nodes(firm).await;
        }
        deployment
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace()).current_dir(&self.directory).kill_on_drop(true);
        command
    }

    async fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().await.unwrap()
    }

    async fn register_firm(&self, Firm { name, peer_ports, .. }: &Firm) {
        let addresses: String =
            peer_ports.iter().map(|port| format!(" --address 127.0.0.1:{port}")).collect();
        let command = format!(
            "genesis register --network freight --member {name} --key-file {name}/member.key \
             --deposit 100000 --bond 1000 --output {name}.json {addresses}"
        );
        expect_success(self.run_command(&command).await);
    }

    /// The issuer signs its own copy of the genesis file, and each firm adds that signature.
    async fn found_network(&self, issuer_key_file: &str) {
        self.assemble_files("").await;
        fs::copy(self.get_path("acme/genesis.json"), self.get_path("genesis.json")).unwrap();
        let command =
            format!("genesis confirm --genesis genesis.json --key-file {issuer_key_file} --yes");
        let output = expect_success(self.run_command(&command).await);
        let (_, signature) = output.rsplit_once("issuer signature: ").unwrap();
        self.assemble_files(&format!("--issuer-signature {signature}")).await;
    }

    /// Each firm assembles its own copy, from the records in a different order.
    async fn assemble_files(&self, options: &str) {
        for (name, other_name) in [("acme", "borealis"), ("borealis", "acme")] {
            let command = format!(
                "genesis assemble --network freight --ledger-key {} --block-interval 250ms \
                 --min-bond 1000 --output-directory {name} {name}.json {other_name}.json {options}",
                self.ledger_key
            );
            expect_success(self.run_command(&command).await);
        }
    }

    async fn configure_nodes(&self, Firm { name, peer_ports, api_ports }: &Firm) {
        let mut token_command = "token create --name test --scope pay".to_owned();
        for (replica, (peer_port, api_port)) in std::iter::zip(peer_ports, api_ports).enumerate() {
            let config = format!(
                "genesis_file = 'genesis.json'\naddress_book_file = 'addresses.json'\n\
                 member = '{name}'\nreplica = {replica}\nkey_file = 'member.key'\n\
                 data_directory = 'data-{replica}'\npeer_listen_address = '127.0.0.1:{peer_port}'\n\
                 ledger_url = 'http://127.0.0.1:{}'\n\
                 [api]\nlisten_address = '127.0.0.1:{api_port}'\n",
                self.ledger_port
            );
            let path = format!("{name}/node-{replica}.toml");
            fs::write(self.get_path(&path), config).unwrap();
            expect_success(self.run_command(&format!("config check --config {path}")).await);
            token_command += &format!(" --config {path}");
        }
        let token = expect_success(self.run_command(&token_command).await);
        fs::write(self.get_path(&format!("{name}/token")), token).unwrap();
    }

    fn edit_file(&self, relative_path: &str, from: &str, to: &str) {
        let text = fs::read_to_string(self.get_path(relative_path)).unwrap();
        assert!(text.contains(from), "{relative_path} lacks {from:?}");
        fs::write(self.get_path(relative_path), text.replacen(from, to, 1)).unwrap();
    }

    fn start_server(&self, command: &str, stem: &str) -> Child {
        let log = File::create(self.get_path(&format!("{stem}.log"))).unwrap();
        let mut command = self.create_command(&format!("{command} --config {stem}.toml"));
        command.stdout(Stdio::null()).stderr(log).spawn().unwrap()
    }

    fn start_ledger(&self) -> [Child; 2] {
        [self.start_server("ledger run", "ledger"), self.start_server("ledger mirror", "mirror")]
    }

    fn start_node(&self, firm: usize, replica: usize) -> Child {
        self.start_server("node run", &format!("{}/node-{replica}", self.firms[firm].name))
    }

    /// Returns the ledger and each firm's nodes, once all are ready.
    async fn start_network(&self) -> ([Child; 2], [Vec<Child>; 2]) {
        let ledger = self.start_ledger();
        let list_replicas = |firm: usize| 0..self.firms[firm].api_ports.len();
        let nodes = [ACME, BOREALIS].map(|firm| {
            list_replicas(firm).map(|replica| self.start_node(firm, replica)).collect()
        });
        for firm in [ACME, BOREALIS] {
            for replica in list_replicas(firm) {
                self.wait_until_ready(firm, replica).await;
            }
        }
        (ledger, nodes)
    }

    fn get_url(&self, firm: usize, replica: usize) -> String {
        format!("http://127.0.0.1:{}", self.firms[firm].api_ports[replica])
    }

    fn create_client(&self, firm: usize, replica: usize) -> NodeClient {
        let token = fs::read_to_string(self.get_path(&format!("{}/token", self.firms[firm].name)));
        NodeClient::new(&self.get_url(firm, replica), token.unwrap().trim()).unwrap()
    }

    async fn wait_until_ready(&self, firm: usize, replica: usize) {
        let client = self.create_client(firm, replica);
        let condition = format!("node {firm}.{replica} is ready");
        wait_until(&condition, async || client.check_ready().await.ok()).await;
    }

    /// Waits until the node's status says that it waits for something that includes `text`.
    async fn wait_until_blocked(&self, firm: usize, replica: usize, text: &str) {
        let client = self.create_client(firm, replica);
        wait_until(&format!("node {firm}.{replica} waits on {text:?}"), async || {
            client.get_status().await.ok()?.waiting_on.filter(|reason| reason.contains(text))
        })
        .await;
    }

    /// Pays 1.00 to the other firm through one node, and waits until its balance is `expected`.
    /// One node of the payee may be down.
    async fn pay_other_firm(&self, firm: usize, replica: usize, expected: u128) {
        let (url, payee) = (self.get_url(firm, replica), 1 - firm);
        let command = format!(
            "pay --url {url} --token-file {}/token --payee {} --amount 1.00 --retry-timeout 60s",
            self.firms[firm].name, self.firms[payee].name
        );
        expect_success(self.run_command(&command).await);
        let clients = [0, 1].map(|replica| self.create_client(payee, replica));
        wait_until(&format!("the payee's balance is {expected}"), async || {
            let (first, second) = tokio::join!(clients[0].get_balance(), clients[1].get_balance());
            first.or(second).ok().filter(|balance| balance.saved_minor == expected)
        })
        .await;
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the logs and data are in {}", self.directory.path().display());
        }
    }
}

fn get_pid(child: &Child) -> Pid {
    Pid::from_raw(child.id().unwrap() as i32).unwrap()
}

async fn stop_cleanly(child: &mut Child) {
    kill_process(get_pid(child), Signal::TERM).unwrap();
    assert!(child.wait().await.unwrap().success());
}

#[tokio::test]
async fn firms_with_no_shared_secret_assemble_one_network_that_pays_and_stops_cleanly() {
    let deployment = Deployment::create().await;
    for file in ["genesis.json", "addresses.json"] {
        let read_copy = |name| fs::read(deployment.get_path(&format!("{name}/{file}"))).unwrap();
        assert_eq!(read_copy("acme"), read_copy("borealis"));
    }
    let (_ledger, mut nodes) = deployment.start_network().await;
    deployment.pay_other_firm(ACME, 2, 100_100).await;
    for node in nodes.iter_mut().flatten() {
        stop_cleanly(node).await;
    }

    // With another number of nodes, this one would compute other majorities than its siblings.
    let address = format!("\"127.0.0.1:{}\",", deployment.firms[ACME].peer_ports[1]);
    deployment.edit_file("acme/addresses.json", &address, "");
    let error =
        expect_failure(deployment.run_command("config check --config acme/node-0.toml").await);
    assert!(error.contains("lists 2 nodes for this member"), "{error}");
}

#[tokio::test]
async fn assembling_another_network_over_a_genesis_file_names_the_difference() {
    let deployment = Deployment::create().await;
    for (arguments, expected) in [
        ("--block-interval 250ms --currency SEK acme.json borealis.json", "its --currency is EUR"),
        ("acme.json borealis.json", "block_interval_ms: 250"),
        ("--block-interval 250ms acme.json", r#"the record of "borealis" is missing"#),
    ] {
        let command = format!(
            "genesis assemble --network freight --ledger-key {} --min-bond 1000 \
             --output-directory acme {arguments}",
            deployment.ledger_key
        );
        let error = expect_failure(deployment.run_command(&command).await);
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn edited_record_or_genesis_file_is_refused() {
    let deployment = Deployment::create().await;
    deployment.edit_file("acme.json", "100000", "900000");
    let command = format!(
        "genesis assemble --network freight --ledger-key {} --output-directory edited \
         --min-bond 1000 acme.json borealis.json",
        deployment.ledger_key
    );
    let error = expect_failure(deployment.run_command(&command).await);
    assert!(error.contains(r#"member "acme" has an invalid signature"#), "{error}");

    // A node verifies the keys of the other members too: Borealis gets Acme's proof of possession.
    let path = "acme/genesis.json";
    let genesis: serde_json::Value = read_json(&deployment.get_path(path)).unwrap();
    let [own_proof, other_proof] = [ACME, BOREALIS]
        .map(|firm| genesis["members"][firm]["proof_of_possession"].as_str().unwrap());
    let text = fs::read_to_string(deployment.get_path(path)).unwrap();
    deployment.edit_file(path, other_proof, own_proof);
    // `genesis confirm` refuses that file, but a dishonest issuer can sign it.
    let mut edited: kupari_types::Genesis = read_json(&deployment.get_path(path)).unwrap();
    edited.confirm(&kupari_files::read_key_file(&deployment.get_path("ledger.key")).unwrap());
    kupari_files::write_json(&deployment.get_path(path), &edited).unwrap();
    let error = expect_failure(deployment.run_command("node run --config acme/node-0.toml").await);
    assert!(error.contains("invalid genesis file") && error.contains("borealis"), "{error}");
    fs::write(deployment.get_path(path), text).unwrap();

    deployment.edit_file("borealis/genesis.json", ": 100000", ": 900000");
    let error =
        expect_failure(deployment.run_command("node run --config borealis/node-0.toml").await);
    assert!(error.contains("is not the issuer's signature"), "{error}");

    // A valid file with another deposit is another network, which no other firm joins.
    let command = "genesis confirm --genesis borealis/genesis.json --key-file ledger.key --yes";
    expect_success(deployment.run_command(command).await);
    let _ledger = deployment.start_ledger();
    let _acme = [0, 1, 2].map(|replica| deployment.start_node(ACME, replica));
    let _borealis = [0, 1].map(|replica| deployment.start_node(BOREALIS, replica));
    wait_until("a node of Acme logs the mismatch", async || {
        let read_log =
            |replica| fs::read_to_string(deployment.get_path(&format!("acme/node-{replica}.log")));
        (0..3).find(|&replica| read_log(replica).unwrap().contains("the genesis files differ"))
    })
    .await;
    assert!(deployment.create_client(ACME, 0).check_ready().await.is_err());
}

#[tokio::test]
async fn node_moves_to_a_new_address_while_the_others_keep_running() {
    let mut deployment = Deployment::create().await;
    let (_ledger, mut nodes) = deployment.start_network().await;
    // Both nodes move in turn, so one of them leads at the time, and no original address remains.
    for (replica, expected_balance) in [(1, 100_100), (0, 100_200)] {
        stop_cleanly(&mut nodes[BOREALIS][replica]).await;
        let new_port = deployment.free_ports.next().unwrap();
        let old_port =
            std::mem::replace(&mut deployment.firms[BOREALIS].peer_ports[replica], new_port);
        deployment.register_firm(&deployment.firms[BOREALIS]).await;
        deployment.assemble_files("").await;
        let config_file = format!("borealis/node-{replica}.toml");
        deployment.edit_file(&config_file, &format!(":{old_port}"), &format!(":{new_port}"));
        fs::remove_dir_all(deployment.get_path(&format!("borealis/data-{replica}"))).unwrap();
        // Replica 0 dials replica 1, which is then reachable only through the reloaded file.
        for node in nodes[ACME].iter().chain([&nodes[BOREALIS][1 - replica]]) {
            kill_process(get_pid(node), Signal::HUP).unwrap();
        }
        nodes[BOREALIS][replica] = deployment.start_node(BOREALIS, replica);
        deployment.wait_until_ready(BOREALIS, replica).await;
        deployment.pay_other_firm(BOREALIS, replica, expected_balance).await;
    }
    assert!(nodes.iter_mut().flatten().all(|node| node.try_wait().unwrap().is_none()));
}

#[tokio::test]
async fn member_pays_again_once_its_missing_node_is_declared_lost_and_after_it_is_replaced() {
    let deployment = Deployment::create().await;
    let (_ledger, mut nodes) = deployment.start_network().await;
    deployment.pay_other_firm(ACME, 0, 100_100).await;
    for mut node in nodes[ACME].drain(..) {
        node.kill().await.unwrap();
    }
    let mut survivors = [0, 1].map(|replica| deployment.start_node(ACME, replica));
    deployment.wait_until_blocked(ACME, 0, "declared lost").await;

    for (replica, node) in survivors.iter_mut().enumerate() {
        stop_cleanly(node).await;
        let path = format!("acme/node-{replica}.toml");
        deployment.edit_file(&path, "key_file", "lost_replicas = [2]\nkey_file");
        *node = deployment.start_node(ACME, replica);
    }
    deployment.wait_until_ready(ACME, 1).await;
    deployment.pay_other_firm(ACME, 1, 100_200).await;

    for (replica, node) in survivors.iter_mut().enumerate() {
        stop_cleanly(node).await;
        deployment.edit_file(&format!("acme/node-{replica}.toml"), "lost_replicas = [2]\n", "");
    }
    fs::remove_dir_all(deployment.get_path("acme/data-2")).unwrap();
    let _nodes = [0, 1, 2].map(|replica| deployment.start_node(ACME, replica));
    deployment.wait_until_ready(ACME, 2).await;
    deployment.pay_other_firm(ACME, 2, 100_300).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn node_reports_failed_writes_and_rejoins_without_a_restart() {
    use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

    let deployment = Deployment::create().await;
    let (_ledger, nodes) = deployment.start_network().await;
    let normal_limit = getrlimit(Resource::Fsize);
    for (replica, node) in nodes[ACME].iter().enumerate() {
        let set_limit = |limit| prlimit(Some(get_pid(node)), Resource::Fsize, limit).unwrap();
        set_limit(Rlimit { current: Some(0), ..normal_limit });
        deployment.pay_other_firm(BOREALIS, 0, 100_100 + 100 * replica as u128).await;
        deployment.wait_until_blocked(ACME, replica, "File too large").await;
        set_limit(normal_limit);
        deployment.wait_until_ready(ACME, replica).await;
    }
}

#[tokio::test]
async fn config_check_and_node_run_name_each_mistake() {
    let deployment = Deployment::create().await;
    let path = "acme/node-0.toml";
    let cases = [
        ("replica = 0", "replica = 3", "replica 3 does not exist"),
        ("replica = 0", "replica = 0\nlost_replicas = [0]", "this node's own replica 0"),
        ("replica = 0", "replica = 0\nreplicas = 3", "unknown field `replicas`"),
        ("'acme'", "'acme-2'", r#"member "acme-2" is not in"#),
        ("'member.key'", "'../borealis/member.key'", r#"does not hold the keys of member "acme""#),
        ("'http://", "'ftp://", "must start with http://"),
    ];
    for (from, to, expected) in cases {
        deployment.edit_file(path, from, to);
        for command in ["config check", "node run"] {
            let output = deployment.run_command(&format!("{command} --config {path}")).await;
            let error = expect_failure(output);
            assert!(error.contains(expected), "{error}");
        }
        deployment.edit_file(path, to, from);
    }

    let command = "config check --config ledger.toml";
    assert!(expect_success(deployment.run_command(command).await).starts_with("valid: the ledger"));
    deployment.edit_file("ledger.toml", "ledger.key", "acme/member.key");
    assert!(expect_failure(deployment.run_command(command).await).contains("match ledger_key"));
}
