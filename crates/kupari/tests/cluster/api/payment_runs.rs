//! `kupari pay --file`.

use std::fs;
use std::os::unix::fs::MetadataExt;

use kupari_client::NodeClient;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::FIRST_NODE;
use crate::harness::{Cluster, DEPOSIT, expect_failure, expect_success, run_kupari};

const HEADER: &str = "id,payee,amount,reference\n";

async fn get_spent_amount(cluster: &Cluster) -> u128 {
    let balance = cluster.create_client(0).call(NodeClient::get_balance).await.unwrap();
    u128::from(DEPOSIT) - balance.available_minor
}

#[tokio::test]
async fn file_is_validated_whole_and_paid_once_however_it_is_saved() {
    const ROW_COUNT: u64 = 9_000;
    let cluster = Cluster::start(4).await;
    let path = cluster.directory().join("run.csv");
    let run = async |options| {
        cluster.run_as_member(0, &format!("pay {options} --file {}", path.display())).await
    };
    let create_row = |index| format!("run-{index},member-{},1.25,leg {index}\n", index % 3 + 1);
    let text = HEADER.to_owned() + &(0..ROW_COUNT).map(create_row).collect::<String>();

    fs::write(&path, format!("{text}x,member-7,1.250,\n")).unwrap();
    let error = expect_failure(run("--yes").await);
    assert!(error.contains("line 9002: payee") && error.contains("line 9002: amount"), "{error}");
    fs::write(&path, &text).unwrap();
    let preview = expect_success(run("--dry-run").await);
    assert_eq!(preview, "9000 payments from member-0, total 11250.00 EUR\n");
    assert!(
        expect_failure(run("--yes --control-total 11250.01").await).contains("--control-total")
    );
    assert_eq!(get_spent_amount(&cluster).await, 0);

    let resaved =
        format!("\u{feff}{}", text.replace(',', ";").replace('.', ",").replace('\n', "\r\n"));
    for (text, replayed_count) in [(text, 0), (resaved, ROW_COUNT)] {
        fs::write(&path, text).unwrap();
        let summary: Value = expect_success(run("--yes --json").await).parse().unwrap();
        assert_eq!(summary["saved_count"], ROW_COUNT);
        assert_eq!(summary["replayed_count"], replayed_count);
        assert_eq!(get_spent_amount(&cluster).await, u128::from(ROW_COUNT * 125));
    }
}

#[tokio::test]
async fn result_file_gives_each_row_its_status() {
    let cluster = Cluster::start(4).await;
    cluster.pay("used", 0, 1, 1).await;
    let path = cluster.directory().join("run.csv");
    let rows = "used,member-1,2,\nlarge,member-1,99999999,\nsmall,member-2,3,=1+1\n";
    fs::write(&path, format!("{HEADER}{rows}")).unwrap();
    let arguments = "pay --yes --on-insufficient-funds refuse --file";
    let error =
        expect_failure(cluster.run_as_member(0, &format!("{arguments} {}", path.display())).await);
    assert!(error.contains("2 payments failed"), "{error}");
    let result_path = path.with_extension("result.csv");
    assert_eq!(result_path.metadata().unwrap().mode() & 0o777, 0o600);
    let results = fs::read_to_string(result_path).unwrap();
    let expected = [
        "2,used,member-1,2.00,,rejected,,,id belongs to a payment with a different amount_minor \
         (409 id_conflict)",
        "3,large,member-1,99999999.00,,refused,,false,insufficient_funds",
        "4,small,member-2,3.00,'=1+1,saved,2,false,",
    ];
    assert_eq!(results.lines().skip(1).collect::<Vec<_>>(), expected);
}

/// Relays connections to `node_address` until the node begins its first response to a POST, and
/// closes that connection instead. To a client, a change of leader has the same effect.
async fn relay_until_post_response(listener: &TcpListener, node_address: &str) {
    let (mut request, mut response) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    loop {
        let (mut client, _) = listener.accept().await.unwrap();
        let (mut node, mut is_post) = (TcpStream::connect(node_address).await.unwrap(), false);
        loop {
            tokio::select! {
                result = client.read(&mut request) => {
                    let Ok(length @ 1..) = result else { break };
                    is_post |= request.starts_with(b"POST ");
                    node.write_all(&request[..length]).await.unwrap();
                }
                result = node.read(&mut response) => {
                    if is_post {
                        return;
                    }
                    client.write_all(&response[..result.unwrap()]).await.unwrap();
                }
            }
        }
    }
}

#[tokio::test]
async fn rows_of_an_interrupted_request_are_not_reported_as_submitted_before() {
    let cluster = Cluster::start(4).await;
    let (path, token_file) =
        (cluster.directory().join("run.csv"), cluster.directory().join("token"));
    fs::write(&token_file, cluster.get_token(0)).unwrap();
    fs::write(&path, format!("{HEADER}a,member-1,1,\nb,member-2,2,\n")).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node_url = cluster.get_url(FIRST_NODE);
    let urls = format!("http://{},{node_url}", listener.local_addr().unwrap());
    let [path_text, token_text] = [&path, &token_file].map(|path| path.to_str().unwrap());
    let run = run_kupari([
        "pay",
        "--yes",
        "--file",
        path_text,
        "--url",
        &urls,
        "--token-file",
        token_text,
    ]);
    let relay = async move {
        relay_until_post_response(&listener, node_url.trim_start_matches("http://")).await;
    };
    let summary = expect_success(tokio::join!(run, relay).0);
    assert!(
        summary.contains("2 saved") && summary.contains("0 were submitted before, unknown for 2"),
        "{summary}"
    );
    let results = fs::read_to_string(path.with_extension("result.csv")).unwrap();
    assert_eq!(results.lines().nth(1), Some("2,a,member-1,1.00,,saved,1,,"));
    assert_eq!(get_spent_amount(&cluster).await, 300);
}
