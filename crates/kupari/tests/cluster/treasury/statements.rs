//! `GET /v1/statements` and `kupari statement`.

use std::time::Duration;

use kupari_client::api::{
    DailyStatementQuery, Direction, EntryKind, ErrorCode, ExportQuery, NewPayment, Statement,
    StatementFormat, StatementQuery, StatementSummary,
};
use kupari_client::{MemberClient, NodeClient};
use kupari_devnet::NodeId;

use crate::harness::{
    Cluster, DEPOSIT, TIMEOUT, expect_failure, expect_success, run_kupari, wait_until,
};
use crate::scenario::read_feed;

/// Settles until the ledger has matured everything that `member` has saved.
pub(super) async fn settle_member(cluster: &Cluster, member: u16) {
    let client = cluster.create_client(member);
    wait_until("the saved balance is settled", async || {
        client.call(NodeClient::request_settlement).await.unwrap();
        let balance = client.call(NodeClient::get_balance).await.unwrap();
        (balance.settled_minor == balance.saved_minor).then_some(())
    })
    .await;
}

/// Returns the statements of `member`, oldest first, after checking that they add up and chain.
pub(super) async fn read_statements(cluster: &Cluster, member: u16) -> Vec<Statement> {
    let client = cluster.create_client(member);
    let (mut query, mut summaries) = (StatementQuery { cursor: None, limit: Some(2) }, Vec::new());
    while summaries.is_empty() || query.cursor.is_some() {
        let page = client.call(|node| node.list_statements(&query)).await.unwrap();
        summaries.extend(page.data);
        query.cursor = page.next_cursor;
    }
    let (mut statements, mut balance) = (Vec::new(), i128::from(DEPOSIT));
    for (number, summary) in (1..).zip(summaries.into_iter().rev()) {
        let statement = client.call(|node| node.get_statement(number)).await.unwrap();
        assert_eq!(statement.summary, summary);
        assert_eq!(summary.opening_minor as i128, balance);
        for entry in &statement.entries {
            balance += entry.direction.apply_sign(entry.amount_minor);
            assert_eq!(entry.balance_minor, balance);
        }
        assert_eq!(summary.closing_minor as i128, balance);
        let incoming =
            statement.entries.iter().filter(|entry| entry.direction == Direction::Incoming);
        assert_eq!(statement.incoming_count, incoming.count() as u64);
        assert_eq!(statement.incoming_count + statement.outgoing_count, statement.entry_count);
        assert_eq!(
            summary.opening_minor + summary.received_minor + summary.deposited_minor,
            summary.closing_minor
                + summary.sent_minor
                + summary.withdrawn_minor
                + summary.released_minor
        );
        statements.push(statement);
    }
    statements
}

/// Returns the statement number, type, id and amount of each entry in `direction`.
fn list_entries(
    statements: &[Statement],
    direction: Direction,
) -> Vec<(u64, EntryKind, &str, u128)> {
    let entries = statements.iter().flat_map(|statement| {
        let entries = statement.entries.iter().filter(move |entry| entry.direction == direction);
        entries.map(|entry| {
            (
                statement.summary.number,
                entry.kind,
                entry.id.as_deref().unwrap_or(""),
                entry.amount_minor,
            )
        })
    });
    entries.collect()
}

async fn export_text(
    client: &MemberClient,
    replica: usize,
    number: u64,
    format: StatementFormat,
) -> String {
    let query = ExportQuery { format: Some(format) };
    let export = client.call(|_| client.nodes()[replica].export_statement(number, &query));
    let (mut download, mut bytes) = (export.await.unwrap(), Vec::new());
    while let Some(chunk) = download.read_chunk().await.unwrap() {
        bytes.extend_from_slice(chunk.as_ref());
    }
    String::from_utf8(bytes).unwrap()
}

#[tokio::test]
async fn statements_tie_to_the_ledger_and_are_the_same_on_every_node_and_later() {
    let cluster = Cluster::start(4).await;
    let (payer, payee) = (cluster.create_client(1), cluster.create_client(0));
    let reference = "=1+1 <b>&\u{1}".to_owned();
    let payment = NewPayment {
        reference,
        invoice: "=7".into(),
        leg: "2".into(),
        ..cluster.create_payment("@a", 0, 125_050)
    };
    payer.call(|node| node.submit_payment(&payment, TIMEOUT / 2)).await.unwrap();
    settle_member(&cluster, 1).await;
    expect_success(cluster.run_as_member(0, "deposit --amount 7").await);
    expect_success(cluster.run_as_member(0, "withdraw --amount 3 --id w").await);
    settle_member(&cluster, 0).await;

    let statements = read_statements(&cluster, 0).await;
    let [(number, EntryKind::Payment, "@a", 125_050), (_, EntryKind::Deposit, "", 700)] =
        list_entries(&statements, Direction::Incoming)[..]
    else {
        panic!("{statements:#?}")
    };
    let outgoing = list_entries(&statements, Direction::Outgoing);
    assert!(matches!(outgoing[..], [(_, EntryKind::Withdrawal, "w", 300)]), "{outgoing:?}");
    let latest = &statements.last().unwrap().summary;
    let ledger = cluster.ledger();
    assert_eq!(latest.closing_minor, ledger.get_accounts().await.unwrap().data[0].settled_minor);
    let next_block = wait_until("the next block exists", async || {
        ledger.get_block(latest.ledger_height + 1).await.ok()
    });
    assert_eq!(latest.block_digest, next_block.await.previous.to_string());

    let formats = [StatementFormat::Csv, StatementFormat::Camt053, StatementFormat::Json];
    let mut texts = Vec::new();
    for format in formats {
        texts.push(export_text(&payee, 0, number, format).await);
    }
    assert!(texts[0].contains(",'@a,'=1+1 <b>&\u{1},1250.50,10001250.50,"), "{}", texts[0]);
    assert!(texts[0].contains("Z,,'=7,,2,EUR\r\n"), "{}", texts[0]);
    assert!(texts[1].contains(r#"<Amt Ccy="EUR">1250.50<"#), "{}", texts[1]);
    assert!(texts[1].contains("<Nb>=7</Nb></RfrdDocInf><AddtlRmtInf>leg 2</AddtlRmtInf></Strd>"));
    assert!(texts[2].contains(r#""invoice":"=7","leg":"2""#), "{}", texts[2]);
    let document = roxmltree::Document::parse(&texts[1]).unwrap();
    let text = document.descendants().find(|node| node.has_tag_name("Ustrd")).unwrap().text();
    assert_eq!(text, Some("=1+1 <b>&\u{fffd}"));

    let wiped_node = [NodeId { member: 0, replica: 2 }];
    cluster.wipe(&wiped_node).unwrap();
    cluster.pay("later", 1, 0, 1).await;
    settle_member(&cluster, 1).await;
    cluster.restart_and_wait(&wiped_node).await;
    for (format, expected) in formats.into_iter().zip(&texts) {
        for replica in 0..3 {
            assert_eq!(&export_text(&payee, replica, number, format).await, expected);
        }
    }

    let path = cluster.directory().join("statement.csv");
    let arguments = format!("statement {number} --output-file {}", path.display());
    expect_success(cluster.run_as_member(0, &arguments).await);
    assert_eq!(std::fs::read_to_string(path).unwrap(), texts[0]);
    assert!(expect_success(cluster.run_as_member(0, "statement --list").await).contains("1250.50"));
    assert!(
        expect_failure(cluster.run_as_member(0, "statement 999").await).contains("no statement")
    );
    let error = payee.call(|node| node.get_statement(0)).await.unwrap_err();
    assert_eq!(error.code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn payee_that_was_down_across_settlements_agrees_with_the_payer() {
    let cluster = Cluster::start(4).await;
    let payee_nodes = cluster.list_member_nodes(3);
    cluster.kill(&payee_nodes).unwrap();
    for (id, amount) in [("a", 10), ("b", 20), ("c", 30)] {
        cluster.pay(id, 0, 3, amount).await;
        settle_member(&cluster, 0).await;
    }
    cluster.restart_and_wait(&payee_nodes).await;
    let payer_statements = read_statements(&cluster, 0).await;
    let sent = list_entries(&payer_statements, Direction::Outgoing);
    assert!(sent.len() == 3 && sent.is_sorted_by(|left, right| left.0 < right.0), "{sent:?}");
    assert_eq!(list_entries(&read_statements(&cluster, 3).await, Direction::Incoming), sent);
}

#[tokio::test]
async fn payments_without_details_are_a_sum_in_the_right_statement_until_those_arrive() {
    let cluster = Cluster::start(7).await;
    let [payer_nodes, payee_nodes] = [1, 3].map(|member| cluster.list_member_nodes(member));
    cluster.kill(&payee_nodes).unwrap();
    for (id, amount) in [("a", 10), ("b", 20)] {
        cluster.pay(id, 1, 3, amount).await;
        settle_member(&cluster, 1).await;
    }
    let payer_statements = read_statements(&cluster, 1).await;
    let sent = list_entries(&payer_statements, Direction::Outgoing);
    let expected: Vec<_> =
        sent.iter().map(|payment| (payment.0, EntryKind::Undetailed, "", payment.3)).collect();
    let payer = cluster.create_client(1);
    let receipt = payer.call(|node| node.get_receipt(cluster.get_name(1), 1)).await.unwrap();
    // The other members retain the batches only in memory.
    for peer in [0, 2, 4, 5, 6] {
        cluster.restart_and_wait(&cluster.list_member_nodes(peer)).await;
    }
    cluster.kill(&payer_nodes).unwrap();
    cluster.restart_and_wait(&payee_nodes).await;
    // The payee waits a minute for the details.
    let payee = cluster.create_member_client(3, TIMEOUT + Duration::from_secs(60));
    payee.call(|node| node.get_statement(expected[1].0)).await.unwrap();
    let statements = read_statements(&cluster, 3).await;
    assert_eq!(list_entries(&statements, Direction::Incoming), expected);

    for _ in 0..2 {
        payee.call(|node| node.import_receipt(&receipt)).await.unwrap();
    }
    assert_eq!(
        list_entries(&read_statements(&cluster, 3).await, Direction::Incoming),
        [sent[0], expected[1]]
    );
    cluster.restart_and_wait(&payer_nodes).await;
    let query = Default::default();
    wait_until("search has the late details", async || {
        (payee.call(|node| node.list_payments(&query)).await.unwrap().data.len() == 2).then_some(())
    })
    .await;
    assert_eq!(list_entries(&read_statements(&cluster, 3).await, Direction::Incoming), sent);
    let events = read_feed(&payee, None).await;
    let types = events
        .iter()
        .map(|event| event.data.get_type())
        .filter(|kind| kind.starts_with("payment."));
    assert_eq!(
        Vec::from_iter(types),
        ["payment.missing_range", "payment.details_received", "payment.details_received"]
    );
}

#[tokio::test]
async fn daily_roll_ups_are_the_sums_of_their_statements_on_every_node() {
    let cluster = Cluster::start(4).await;
    let (client, query) = (cluster.create_client(0), DailyStatementQuery::default());
    assert_eq!(client.call(|node| node.list_daily_statements(&query)).await.unwrap().data, []);
    for (id, payer, payee, amount) in [("a", 0, 1, 10), ("b", 1, 0, 200), ("c", 0, 2, 3_000)] {
        cluster.pay(id, payer, payee, amount).await;
        settle_member(&cluster, payer).await;
    }
    let statements = read_statements(&cluster, 0).await;
    let days = client.call(|node| node.list_daily_statements(&query)).await.unwrap().data;
    // There are two days if the test runs at midnight.
    let mut remaining: Vec<_> = statements.iter().map(|statement| &statement.summary).collect();
    for day in &days {
        let summaries = remaining.split_off(day.first_number as usize - 1);
        let date = day.date.to_string();
        assert!(summaries.iter().all(|summary| summary.settled_at.to_string().starts_with(&date)));
        let expected = StatementSummary {
            opened_at: summaries[0].opened_at,
            opening_minor: summaries[0].opening_minor,
            received_minor: summaries.iter().map(|summary| summary.received_minor).sum(),
            sent_minor: summaries.iter().map(|summary| summary.sent_minor).sum(),
            ..summaries[summaries.len() - 1].clone()
        };
        assert_eq!(day.summary, expected);
        let output = cluster.run_as_member(0, &format!("statement --json --day {date}")).await;
        let export: Statement = serde_json::from_str(&expect_success(output)).unwrap();
        let parts = &statements[day.first_number as usize - 1..expected.number as usize];
        let entries = parts.iter().flat_map(|Statement { summary, entries, .. }| {
            entries.iter().cloned().map(|mut entry| {
                (entry.statement, entry.settled_at) =
                    (Some(summary.number), Some(summary.settled_at));
                entry
            })
        });
        assert_eq!(export.entries, Vec::from_iter(entries));
        assert_eq!(export.summary, expected);
    }
    assert!(remaining.is_empty() && statements.len() >= 3);
    for node in client.nodes() {
        let page = client.call(|_| node.list_daily_statements(&query)).await.unwrap();
        assert!(
            page.data
                .iter()
                .map(|statement| &statement.summary)
                .eq(days.iter().map(|statement| &statement.summary))
        );
    }

    let table = expect_success(cluster.run_as_member(0, "statement --daily").await);
    assert!(table.lines().nth(1).unwrap().ends_with(" 9999971.90"), "{table}");
    let arguments = "statement --daily --last-day 2001-01-01";
    assert_eq!(expect_success(cluster.run_as_member(0, arguments).await).lines().count(), 1);
}

#[tokio::test]
async fn statements_continue_after_the_ledger_moves_its_settlements_to_another_volume() {
    let cluster = Cluster::start(4).await;
    cluster.pay("a", 0, 1, 10).await;
    settle_member(&cluster, 0).await;
    let earlier_statements = read_statements(&cluster, 0).await;
    cluster.kill_ledger().unwrap();
    let (ledger, volume) = (cluster.get_ledger_process(), cluster.directory().join("volume"));
    let config_file = ledger.get_config_file();
    let config = std::fs::read_to_string(&config_file).unwrap();
    std::fs::write(&config_file, format!("settlement_directory = {volume:?}\n{config}")).unwrap();
    let arguments = ["ledger", "run", "--config", config_file.to_str().unwrap()];
    assert!(expect_failure(run_kupari(arguments).await).contains("does not exist"));
    std::fs::create_dir(&volume).unwrap();
    assert!(expect_failure(run_kupari(arguments).await).contains("move the files"));

    let default_directory = ledger.get_data_directory().join("settlements");
    std::fs::rename(&default_directory, &volume).unwrap();
    cluster.restart_ledger().await.unwrap();
    cluster.pay("b", 0, 1, 20).await;
    settle_member(&cluster, 0).await;
    let statements = read_statements(&cluster, 0).await;
    assert!(
        statements.starts_with(&earlier_statements) && statements.len() > earlier_statements.len()
    );
    assert_eq!(default_directory.read_dir().unwrap().count(), 0);
}
