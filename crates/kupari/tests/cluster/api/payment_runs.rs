//! `kupari pay --file`.

use std::fs;
use std::os::unix::fs::MetadataExt;

use encoding_rs::WINDOWS_1252;
use kupari_client::NodeClient;
use kupari_client::api::Timestamp;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::FIRST_NODE;
use crate::harness::{Cluster, DEPOSIT, expect_failure, expect_success, run_kupari};

const HEADER: &str = "id,payee,amount,reference\n";

pub(super) async fn get_spent_amount(cluster: &Cluster) -> u128 {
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

/// Returns the rows of a result file of member 0, without the column `payer`.
fn list_result_rows(results: &str) -> Vec<&str> {
    results.lines().skip(1).map(|line| line.rsplit_once(",member-0@").unwrap().0).collect()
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
    assert_eq!(list_result_rows(&results), expected);
}

const PAIN_FILE: &str = include_str!("../../../../../docs/examples/pain.001.001.09.xml");

/// Pays a file with `contents`. Returns whether that succeeded, and all of its output.
pub(super) async fn pay_file(
    cluster: &Cluster,
    contents: impl AsRef<[u8]>,
    options: &str,
) -> (bool, String) {
    let path = cluster.directory().join("run.txt");
    fs::write(&path, contents).unwrap();
    let output =
        cluster.run_as_member(0, &format!("pay {options} --file {}", path.display())).await;
    (output.status.success(), String::from_utf8([output.stderr, output.stdout].concat()).unwrap())
}

#[tokio::test]
async fn pain_file_is_paid_on_its_dates_and_a_reused_id_is_announced() {
    let cluster = Cluster::start(4).await;
    let text = PAIN_FILE.replace("NOTPROVIDED", "RENT");
    // Version 0.1.0 submitted this row without the file's date.
    let arguments = "pay --id RENT --payee member-2 --amount 99 --reference RF18539007547034";
    expect_success(cluster.run_as_member(0, arguments).await);
    let (is_success, output) = pay_file(&cluster, &text, "--yes").await;
    assert!(is_success && output.contains("only 1 new will be paid, total 1250.50"), "{output}");

    let next_month = text.replace("<Dt>2024-01", "<Dt>2024-02");
    let (_, output) = pay_file(&cluster, &next_month, "--dry-run").await;
    assert!(output.contains("nothing new will be paid"), "{output}");
    let (is_success, output) = pay_file(&cluster, &next_month, "--yes").await;
    assert!(!is_success && output.contains("line 15 will not be paid"), "{output}");

    let due_time = Timestamp::from_second(Timestamp::now().as_second() + 3_600).unwrap();
    let later = (text.replace("<EndToEndId>", "<EndToEndId>\u{e4}").replace("UTF-8", "ISO-8859-1"))
        .replace("<Dt>2024-01-05</Dt>", &format!("<DtTm>{due_time}</DtTm>"));
    let (is_success, output) =
        pay_file(&cluster, WINDOWS_1252.encode(&later).0, "--yes --allow-duplicates").await;
    assert!(is_success && output.contains("0 saved (total 0.00), 2 scheduled"), "{output}");
    let client = cluster.create_client(0);
    let payment = client.call(|node| node.get_payment("\u{e4}RENT")).await.unwrap();
    assert_eq!(payment.private.process_after, Some(due_time));
    assert_eq!(get_spent_amount(&cluster).await, 134_950);
}

#[tokio::test]
async fn run_warns_of_each_invoice_that_an_earlier_payment_pays() {
    let cluster = Cluster::start(4).await;
    let header = "id;payee;amount;invoice;reference;process_after;expires_at\n";
    let earlier_rows = "a;member-1;1;L\u{c4}-7;;;9999-12-31T23:59:59Z\nb;member-1;2;;Yard rent\n\
        INV-9;member-1;3\nc;member-1;4;later;;2999-01-01T00:00Z\nd;member-1;5;returned;;2999-01-01T00:00Z\n";
    let bytes = WINDOWS_1252.encode(&format!("{header}{earlier_rows}")).0.into_owned();
    let (is_success, output) = pay_file(&cluster, &bytes, "--yes").await;
    assert!(!is_success && output.contains("--encoding"), "{output}");
    let (is_success, output) = pay_file(&cluster, &bytes, "--yes --encoding windows-1252").await;
    assert!(is_success, "{output}");
    expect_success(cluster.run_as_member(0, "cancel --id d").await);

    for (row, expected_id) in [
        ("member-1;9;la\u{308} 7", Some("a")),
        ("member-1;2;;YARD RENT", Some("b")),
        ("member-1;3;inv9", Some("INV-9")),
        ("member-1;4;later", Some("c")),
        ("member-1;5;returned", None),
        ("member-2;1;L\u{c4}-7", None),
        ("member-1;9;;Yard rent", None),
    ] {
        let (is_success, output) =
            pay_file(&cluster, format!("{header}new;{row}\n"), "--dry-run").await;
        let warning = output.split_once("may pay the same invoice as an earlier payment: id \"");
        let id = warning.and_then(|(_, rest)| rest.split('"').next());
        assert!(is_success && id == expected_id, "{row}: {output}");
    }
}

/// Relays connections to `node_address` until the node begins its first response to a submission, and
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
                    is_post |= request.starts_with(b"POST /v1/payments/");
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
    assert_eq!(list_result_rows(&results)[0], "2,a,member-1,1.00,,saved,1,,");
    assert_eq!(get_spent_amount(&cluster).await, 300);
}
