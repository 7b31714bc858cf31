//! Upgrades a stopped devnet of each release. `scripts/create-devnet-fixture.py` wrote it, with
//! the answers that the released binary gave.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;

use kupari_client::{TrustRoots, create_http_client};
use kupari_devnet::{Devnet, NodeId, allocate_ports};
use kupari_files::{read_format_version, read_json, write_json, write_private_json};
use serde_json::{Value, json};

use crate::harness::{Cluster, expect_success, run_kupari, wait_until};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const CLOSING_MEMBER: u16 = 3;

/// Makes the files of the devnet in `directory` refer to that directory and to free ports.
fn relocate_devnet(directory: &Path) -> anyhow::Result<()> {
    let manifest_file = directory.join("devnet.json");
    let mut manifest: Value = read_json(&manifest_file)?;
    let old_ports: Range<u16> = serde_json::from_value(manifest["ports"].clone())?;
    let new_ports = allocate_ports(directory, old_ports.len())?;
    manifest["ports"] = json!(new_ports);
    write_private_json(&manifest_file, &manifest)?;

    let origin = manifest["genesis_file"].as_str().unwrap().trim_end_matches("/genesis.json");
    let relocate_text = |text: &str| {
        let text = text.replace(origin, directory.to_str().unwrap());
        // The placeholder keeps a new port from being replaced again if the ranges overlap.
        let replace_port = |text: String, (old, new)| {
            text.replace(&format!("127.0.0.1:{old}"), &format!("<host>:{new}"))
        };
        let text = old_ports.clone().zip(new_ports.clone()).fold(text, replace_port);
        text.replace("<host>", "127.0.0.1")
    };
    let nodes = iter_array(&manifest["members"]).flat_map(|member| iter_array(&member["nodes"]));
    let config_files = (nodes.chain([&manifest["ledger"]]).chain(manifest.get("ledger_mirror")))
        .map(|server| PathBuf::from(relocate_text(server["config_file"].as_str().unwrap())));
    for path in config_files.chain([manifest_file, directory.join("addresses.json")]) {
        fs::write(&path, relocate_text(&fs::read_to_string(&path)?))?;
    }
    Ok(())
}

/// Returns the stopped devnet and the contents of `expected.json`.
pub(super) async fn extract_devnet(release: &str, name: &str) -> (Cluster, Value) {
    let archive = format!("{DIRECTORY}/{release}/{name}.tar.xz");
    let cluster = Cluster::create_with(|directory, launcher| {
        let directory = directory.canonicalize()?;
        expect_success(
            Command::new("tar").args(["-xJmf", &archive, "-C"]).arg(&directory).output()?,
        );
        relocate_devnet(&directory)?;
        Devnet::open(&directory, launcher)
    })
    .await;
    // From version 4 on, a node notices that its directory is a copy.
    if ["version-4", "version-5", "version-6", "version-7", "version-8"].contains(&release) {
        for node in cluster.list_nodes() {
            let config_file = cluster.get_process(node).get_config_file();
            let config = config_file.to_str().unwrap();
            expect_success(run_kupari(["node", "confirm-move", "--config", config]).await);
        }
    }
    let expected = read_json(&cluster.directory().join("expected.json")).unwrap();
    (cluster, expected)
}

pub(super) async fn start_devnet(cluster: &Cluster) {
    let directory = cluster.directory().to_str().unwrap();
    expect_success(run_kupari(["devnet", "up", "--directory", directory]).await);
}

fn iter_array(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().unwrap().iter()
}

fn parse_amount(value: &Value) -> i64 {
    value.as_str().unwrap().parse().unwrap()
}

/// Asserts that `actual` has every value of `expected`. Later versions may add fields. An expected
/// object may stand for some elements of an array, by index.
pub(super) fn assert_contains(actual: &Value, expected: &Value, path: &str) {
    match expected {
        Value::Object(fields) => {
            for (key, value) in fields {
                let field = key.parse::<usize>().map_or(&actual[key], |index| &actual[index]);
                assert_contains(field, value, &format!("{path}.{key}"));
            }
        }
        // Earlier versions omitted a timestamp's trailing zeros.
        Value::String(text) if text.parse::<jiff::Timestamp>().is_ok() => {
            let timestamp: jiff::Timestamp = text.parse().unwrap();
            assert_eq!(actual, &format!("{timestamp:.3}"), "{path}");
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// Returns the body of `GET url`, after repeating the request while the error is retryable.
async fn fetch_url(url: &str, token: Option<&str>) -> Value {
    let http = create_http_client(&TrustRoots::None).unwrap();
    wait_until(&format!("{url} answers"), async || {
        let request = token.iter().fold(http.get(url), |request, token| request.bearer_auth(token));
        let body: Value = request.send().await.unwrap().json().await.unwrap();
        assert_ne!(body["retryable"], false, "{url}: {body}");
        (body["retryable"] != true).then_some(body)
    })
    .await
}

async fn fetch_json(cluster: &Cluster, node: NodeId, path: &str) -> Value {
    let url = format!("{}{path}", cluster.get_url(node));
    fetch_url(&url, Some(cluster.get_token(node.member))).await
}

pub(super) async fn fetch_events(cluster: &Cluster, node: NodeId, after: &str) -> Vec<Value> {
    let (mut events, mut cursor) = (Vec::new(), after.to_owned());
    loop {
        let page =
            fetch_json(cluster, node, &format!("/v1/events?limit=2000&after={cursor}")).await;
        if page["data"] == json!([]) {
            return events;
        }
        events.extend(iter_array(&page["data"]).cloned());
        cursor = page["next_cursor"].as_str().unwrap().to_owned();
    }
}

/// Checks the feed, cursors, queue, statements and receipt of the member of `node`.
async fn check_released_answers(cluster: &Cluster, node: NodeId, expected: &Value) {
    let events = fetch_events(cluster, node, "").await;
    assert_contains(&events.into(), &expected["events"], "events");
    let check_answer = async |path: &str, expected: &Value| {
        assert_contains(&fetch_json(cluster, node, path).await, expected, path);
    };
    for payment in iter_array(&expected["queued"]) {
        let mut payment = payment.clone();
        // The pending payment has changed the balance.
        payment.as_object_mut().unwrap().remove("shortfall_minor");
        check_answer(&format!("/v1/payments/{}", payment["id"].as_str().unwrap()), &payment).await;
    }
    for (statement, number) in iter_array(&expected["statements"]).zip(1..) {
        check_answer(&format!("/v1/statements/{number}"), statement).await;
    }
    let search_page = json!({"data": {"0": expected["search_rows"][0]}});
    check_answer(expected["search_path"].as_str().unwrap(), &search_page).await;
    check_answer("/v1/balance", &json!({"alert": expected["balance"]["alert"]})).await;

    let receipt = &expected["receipt"];
    check_answer(&format!("/v1/receipts/member-{}/{}", node.member, receipt["sequence"]), receipt)
        .await;
    let receipt_file = cluster.directory().join("receipt.json");
    write_json(&receipt_file, receipt).unwrap();
    let [receipt_file, genesis_file] =
        [&receipt_file, cluster.genesis_file()].map(|path| path.to_str().unwrap());
    expect_success(
        run_kupari(["receipt", "verify", receipt_file, "--genesis", genesis_file]).await,
    );
}

/// Settles, and waits until each member's funds on the ledger have changed by `changes`. A closing
/// account may have been paid out meanwhile.
async fn wait_for_settlement(cluster: &Cluster, expected: &Value, changes: [i64; 4]) {
    let get_funds = |account: &Value| {
        parse_amount(&account["settled_minor"]) + parse_amount(&account["withdrawn_minor"])
    };
    let old_funds = iter_array(&expected["accounts"]).map(get_funds);
    let expected: Vec<i64> = old_funds.zip(changes).map(|(funds, change)| funds + change).collect();
    let url = format!("{}/v1/accounts", cluster.ledger_url());
    wait_until(&format!("the settled funds are {expected:?}"), async || {
        expect_success(cluster.run_as_member(2, "settle").await);
        let accounts = fetch_url(&url, None).await;
        assert_ne!(accounts["data"][usize::from(CLOSING_MEMBER)]["status"], "active");
        assert_eq!(accounts["forfeited_minor"], "0");
        iter_array(&accounts["data"]).map(get_funds).eq(expected.clone()).then_some(())
    })
    .await;
}

#[tokio::test]
async fn released_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("0.1.0").await;
}

#[tokio::test]
async fn version_3_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("version-3").await;
}

#[tokio::test]
async fn version_4_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("version-4").await;
}

#[tokio::test]
async fn version_5_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("version-5").await;
}

#[tokio::test]
async fn version_6_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("version-6").await;
}

#[tokio::test]
async fn version_7_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("version-7").await;
}

#[tokio::test]
async fn version_8_devnet_keeps_all_its_data_and_pays() {
    check_devnet_upgrade("version-8").await;
}

/// Returns the versions that the data directories of a node and of the ledger declare.
fn read_data_versions(cluster: &Cluster) -> [Option<u32>; 2] {
    [cluster.get_process(NodeId::new(0, 0)), cluster.get_ledger_process()]
        .map(|process| read_format_version(&process.get_data_directory()))
}

async fn check_devnet_upgrade(release: &str) {
    let (cluster, expected) = extract_devnet(release, "devnet").await;
    let released_versions = read_data_versions(&cluster);
    start_devnet(&cluster).await;
    for (answers, member) in iter_array(&expected["members"]).zip(0..) {
        check_released_answers(&cluster, NodeId::new(member, 1), answers).await;
    }

    // Members 0 and 1 have three and two nodes. Each had a pending batch, which needs no client.
    for member in [0, 1] {
        let cursor =
            expected["members"][usize::from(member)]["balance"]["cursor"].as_str().unwrap();
        wait_until("the pending payment follows the saved cursor", async || {
            let events = fetch_events(&cluster, NodeId::new(member, 0), cursor).await;
            assert!(events.iter().all(|event| event["type"] != "member.rolled_back"), "{events:?}");
            events.iter().any(|event| event["id"] == "payment.saved:pending").then_some(())
        })
        .await;
        for (id, amount) in [("unsettled", 700), ("pending", 90), ("new", 5)] {
            cluster.pay(id, member, 2, amount).await;
        }
    }
    cluster.pay("new", 2, 0, 3).await;
    // Neither of these repeats moves money.
    cluster.pay("ma\u{308}rz-1", 0, 1, 17).await;
    expect_success(cluster.run_as_member(1, "deposit --amount 500.00 --id deposit-1").await);
    wait_for_settlement(&cluster, &expected, [3 - 795, -795, 2 * 795 - 3, 0]).await;

    // The released program refuses the migrated directories, and this one opens them again.
    if release == "version-8" {
        let is_activated = async || (read_data_versions(&cluster) == [Some(9); 2]).then_some(());
        wait_until("format version 9 is active", is_activated).await;
    }
    cluster.down().unwrap();
    for (version, released) in read_data_versions(&cluster).into_iter().zip(released_versions) {
        assert!(version > released, "format-version is {version:?}, expected above {released:?}");
    }
    start_devnet(&cluster).await;
    check_released_answers(&cluster, NodeId::new(1, 0), &expected["members"][1]).await;
    cluster.pay("restarted", 1, 0, 1).await;
}

#[tokio::test]
async fn released_backup_restores_a_member() {
    check_backup_restore("0.1.0").await;
}

#[tokio::test]
async fn version_3_backup_restores_a_member() {
    check_backup_restore("version-3").await;
}

#[tokio::test]
async fn version_4_backup_restores_a_member() {
    check_backup_restore("version-4").await;
}

#[tokio::test]
async fn version_5_backup_restores_a_member() {
    check_backup_restore("version-5").await;
}

#[tokio::test]
async fn version_6_backup_restores_a_member() {
    check_backup_restore("version-6").await;
}

#[tokio::test]
async fn version_7_backup_restores_a_member() {
    check_backup_restore("version-7").await;
}

#[tokio::test]
async fn version_8_backup_restores_a_member() {
    check_backup_restore("version-8").await;
}

async fn check_backup_restore(release: &str) {
    let (cluster, expected) = extract_devnet(release, "devnet").await;
    let backup_directory = cluster.directory().join("backup");
    let backup = backup_directory.to_str().unwrap();
    expect_success(run_kupari(["verify", "--directory", backup]).await);
    for node in cluster.list_member_nodes(0) {
        let config_file = cluster.get_process(node).get_config_file();
        let config = config_file.to_str().unwrap();
        expect_success(run_kupari(["config", "check", "--config", config]).await);
        let restore = ["restore", "--config", config, "--backup-directory", backup, "--replace"];
        expect_success(run_kupari(restore).await);
    }
    start_devnet(&cluster).await;

    // Only the backup knows these: no other member has seen them.
    for (id, status) in [("snapshot-cancelled", "cancelled"), ("snapshot-unfunded", "queued")] {
        let payment = fetch_json(&cluster, NodeId::new(0, 0), &format!("/v1/payments/{id}")).await;
        assert_eq!(payment["status"], status);
    }
    // The backup has the first payment, and predates the second. Neither is paid again.
    for (id, payee, amount) in [("ma\u{308}rz-1", 1, 17), ("unsettled", 2, 700)] {
        let mut events = expected["members"][0]["events"].as_object().unwrap().values();
        let released = events.find(|event| event["data"]["id"] == id).unwrap();
        let payment = cluster.pay(id, 0, payee, amount).await;
        assert_eq!(payment.sequence, released["data"]["sequence"].as_u64());
    }
}
