//! The duplicate rule in `kupari pay --file` and `/v1/payment-checks`.

use std::ops::Range;
use std::time::Duration;

use kupari_client::api::{DuplicateCriterion, DuplicateQuery, ErrorCode, NewPayment};

use super::FIRST_NODE;
use super::payment_runs::{get_spent_amount, pay_file};
use crate::harness::{Cluster, expect_success};

const HEADER: &str = "id;payee;amount;invoice;leg;reference;shipment;process_after\n";

/// Pays `rows` with `--yes`, and asserts that `expected_count` duplicates stop the run.
async fn assert_duplicate_count(
    cluster: &Cluster,
    rows: &str,
    options: &str,
    expected_count: usize,
) {
    let (is_success, output) =
        pay_file(cluster, format!("{HEADER}{rows}"), format!("--yes {options}").trim_end()).await;
    let last_line = output.lines().last().unwrap();
    assert_eq!(is_success, expected_count == 0, "{rows:.200}: {last_line}");
    assert!(
        is_success || last_line.contains(&format!(" {expected_count} rows, from line")),
        "{rows:.200}: {last_line}"
    );
}

#[tokio::test]
async fn likely_duplicate_stops_an_unattended_run_unless_its_id_is_allowed() {
    let cluster = Cluster::start(4).await;
    let list_path = cluster.directory().join("allowed.txt");
    std::fs::write(&list_path, "f\r\n").unwrap();
    let list_option =
        format!("--allow-duplicate e --allow-duplicates-from {}", list_path.display());
    let (first_leg, repeats) = ("00123;member-1;1;A;1\n", "e;member-1;8;A;1\nf;member-1;16;A;3\n");
    for (rows, options, expected_count) in [
        (first_leg, "", 0),
        ("123;member-1;1\n", "", 1),
        ("b;member-2;2;B\nc;member-2;2;B\n", "", 1),
        (&format!("{first_leg}d;member-1;4;A;2\n"), "", 1),
        (&format!("{first_leg}d;member-1;4;A;2\n"), "--allow-duplicate d", 0),
        // A new export has renumbered the rows.
        ("00123;member-2;5;C\nx;member-1;1;A;1\nd;member-1;4;A;2\n", "", 1),
        (&format!("x;member-1;1;a;1\n{first_leg}"), "", 1),
        (repeats, "--stable-ids", 2),
        (repeats, "--allow-duplicate e", 1),
        (repeats, &list_option, 0),
        (repeats, "", 0),
        ("g;member-1;32;A\n", "--allow-duplicates", 0),
        ("Jan 2027;member-3;64\n2027-01-14;member-3;7;;;;;2999-01-01T00:00Z\n", "", 0),
        ("01/01/2027;member-3;64\n", "", 1),
    ] {
        assert_duplicate_count(&cluster, rows, options, expected_count).await;
    }
    expect_success(cluster.run_as_member(0, "cancel --id 2027-01-14").await);
    assert_duplicate_count(&cluster, "14/01/2027;member-3;7\n", "", 1).await;
    assert_eq!(get_spent_amount(&cluster).await, 12_500);
}

#[tokio::test]
async fn weekly_run_of_equal_fees_needs_no_override_and_reads_no_earlier_fee() {
    let cluster = Cluster::start(4).await;
    let create_rows = |run: u32, week: u32| {
        String::from_iter(
            (0..20).map(|trip| format!("run{run}/{trip};member-1;1;;1;Shuttle;W{week}T{trip}\n")),
        )
    };
    for (run, week, expected_count) in [(1, 1, 0), (2, 2, 0), (3, 2, 20)] {
        assert_duplicate_count(&cluster, &create_rows(run, week), "", expected_count).await;
    }
    for (id, options, expected_count) in [("a", "", 0), ("b", "", 1), ("b", "--stable-ids", 0)] {
        assert_duplicate_count(
            &cluster,
            &format!("{id};member-2;1;;;Rent\n"),
            options,
            expected_count,
        )
        .await;
    }
    assert_duplicate_count(&cluster, &create_rows(3, 2), "--stable-ids", 20).await;
    assert_eq!(get_spent_amount(&cluster).await, 4_200);

    let (reference, shipment) = ("Shuttle".to_owned(), "W3T0".to_owned());
    let rows = [NewPayment { reference, shipment, ..cluster.create_payment("46300", 1, 100) }];
    let client = cluster.create_node_client(FIRST_NODE);
    assert_eq!(client.list_duplicates(&rows, &DuplicateQuery::default()).await.unwrap().data, []);
}

#[tokio::test]
async fn half_paid_file_resumes_and_its_rows_hide_no_other_payment() {
    let cluster = Cluster::start(4).await;
    // Legs of one invoice, and daily rates with only an id. They need two requests.
    let create_rows = |indexes: Range<u32>| {
        String::from_iter(indexes.map(|index| match index % 2 {
            0 => format!("leg-{index};member-1;0.01;INV-88;{index}\n"),
            _ => format!("T{}-{};member-1;0.01\n", index / 31, index % 31),
        }))
    };
    let manual = "pay --id manual --payee member-1 --amount 1 --invoice inv88 --process-after 2999-01-01T00:00Z";
    expect_success(cluster.run_as_member(0, manual).await);
    // What an interrupted run of the whole file has submitted.
    let submitted = Vec::from_iter((10..4_050).map(|index| match index % 2 {
        0 => NewPayment {
            invoice: "INV-88".into(),
            leg: index.to_string(),
            metadata: [("invoice_row_count".into(), "2050".into())].into(),
            ..cluster.create_payment(&format!("leg-{index}"), 1, 1)
        },
        _ => cluster.create_payment(&format!("T{}-{}", index / 31, index % 31), 1, 1),
    }));
    let client = cluster.create_node_client(FIRST_NODE);
    client.submit_payments(&submitted, Duration::from_secs(30)).await.unwrap();
    assert_duplicate_count(&cluster, &create_rows(0..4_100), "", 30).await;
    expect_success(cluster.run_as_member(0, "cancel --id manual").await);
    assert_duplicate_count(&cluster, &create_rows(0..4_100), "", 0).await;
    let resumed = client.get_payment("leg-0").await.unwrap();
    assert_eq!(resumed.private.metadata, submitted[0].metadata);
    assert_duplicate_count(&cluster, &create_rows(0..4_101), "", 1).await;
    assert_eq!(get_spent_amount(&cluster).await, 4_100);
}

#[tokio::test]
async fn leg_inserted_into_a_fully_paid_file_stops_the_run() {
    let cluster = Cluster::start(4).await;
    let (paid_rows, new_row) = (
        "a;member-1;1;INV-7;1
b;member-1;1;INV-7;2
",
        "c;member-1;1;7;;;S3
",
    );
    for (rows, options, expected_count) in [
        (paid_rows.to_owned(), "", 0),
        (paid_rows.to_owned(), "", 0),
        (format!("{new_row}{paid_rows}"), "", 1),
        (format!("{paid_rows}{new_row}"), "--stable-ids", 1),
        (format!("{paid_rows}{new_row}"), "--allow-duplicate c", 0),
        (format!("{paid_rows}{new_row}"), "", 0),
        (
            format!(
                "{paid_rows}{new_row}d;member-1;9;INV-7;4
"
            ),
            "",
            1,
        ),
    ] {
        assert_duplicate_count(&cluster, &rows, options, expected_count).await;
    }
    assert_eq!(get_spent_amount(&cluster).await, 300);
}

#[tokio::test]
async fn rewritten_id_stops_a_run_unless_the_profile_declares_stable_ids() {
    let cluster = Cluster::start(4).await;
    let profile_path = cluster.directory().join("profile.toml");
    std::fs::write(&profile_path, "stable_ids = true\n").unwrap();
    let profile_option = &format!("--profile {}", profile_path.display());
    assert_duplicate_count(&cluster, "2027-01-14;member-1;1;;;Rent;;2999-01-01T00:00Z\n", "", 0)
        .await;
    expect_success(cluster.run_as_member(0, "cancel --id 2027-01-14").await);
    for (id, options, expected_count) in
        [("14/01/2027", "", 1), ("a", "", 0), ("b", "", 1), ("b", profile_option, 0)]
    {
        assert_duplicate_count(
            &cluster,
            &format!("{id};member-1;1;;;Rent\n"),
            options,
            expected_count,
        )
        .await;
    }
    assert_eq!(get_spent_amount(&cluster).await, 200);
}

#[tokio::test]
async fn files_that_version_7_half_paid_resume() {
    let cluster = Cluster::start(4).await;
    let create_block = |code: &str, number: &str, reference: &str| {
        format!(
            "<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Nb>{number}</Nb></RfrdDocInf>\
             <CdtrRefInf><Ref>{reference}</Ref></CdtrRefInf></Strd>"
        )
    };
    let create_pain_file = |reference: &str| {
        let blocks = create_block("CREN", "C1", "RF11") + &create_block("CINV", "I2", reference);
        format!(
            "<Document><CstmrCdtTrfInitn><GrpHdr><MsgId>M</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><PmtInf><CdtTrfTxInf>\
             <PmtId><EndToEndId>xml</EndToEndId></PmtId><Amt><InstdAmt Ccy='EUR'>1</InstdAmt></Amt>\
             <Cdtr><Nm>member-1</Nm></Cdtr><RmtInf>{blocks}</RmtInf></CdtTrfTxInf></PmtInf></CstmrCdtTrfInitn></Document>"
        )
    };
    // Version 7 took the first reference, and did not record a CSV payment date.
    let [reference, memo, invoice] = ["RF11", "RF22 C1", "I2"].map(str::to_owned);
    let xml_payment =
        NewPayment { reference, memo, invoice, ..cluster.create_payment("xml", 1, 100) };
    cluster
        .create_node_client(FIRST_NODE)
        .submit_payment(&xml_payment, Duration::ZERO)
        .await
        .unwrap();
    expect_success(cluster.run_as_member(0, "pay --id csv --payee member-2 --amount 2").await);
    let create_csv_file = |date| {
        format!(
            "id,payee,amount,Payment date\ncsv,member-2,2.00,{date}\nnew,member-3,4.00,2020-01-02\n"
        )
    };
    for (text, is_resumed) in [
        (create_pain_file("RF22"), true),
        (create_pain_file("RF33"), false),
        (create_csv_file("2020-01-02"), true),
        (create_csv_file("2999-01-02"), false),
    ] {
        let (is_success, output) = pay_file(&cluster, text, "--yes").await;
        assert_eq!(is_success, is_resumed, "{output}");
    }
    assert_eq!(get_spent_amount(&cluster).await, 700);
}

#[tokio::test]
async fn check_treats_its_request_as_one_file() {
    let cluster = Cluster::start(4).await;
    assert_duplicate_count(&cluster, "a;member-1;1;INV-7;1\n", "", 0).await;
    let create_row = |(id, invoice, leg): (&str, &str, &str)| NewPayment {
        id: id.into(),
        payee: "member-1".into(),
        amount_minor: 100,
        invoice: invoice.into(),
        leg: leg.into(),
        ..NewPayment::default()
    };
    let (client, paid_row) = (cluster.create_node_client(FIRST_NODE), ("a", "INV-7", "1"));
    for (rows, expected) in [
        (vec![("b", "INV-7", "2")], Some(DuplicateCriterion::Invoice)),
        (vec![("b", "INV-7", "2"), paid_row], Some(DuplicateCriterion::Invoice)),
        (vec![("b", "INV-8", "1"), ("c", "INV-8", "2"), paid_row], None),
        (vec![("b", "7", "1"), paid_row], Some(DuplicateCriterion::Number)),
    ] {
        let checks =
            client.check_payments(&Vec::from_iter(rows.into_iter().map(create_row))).await.unwrap();
        assert_eq!(checks[0].duplicate_criterion, expected);
        assert_eq!(checks[0].duplicate_of.is_some(), expected.is_some());
    }
}

#[tokio::test]
async fn check_names_a_new_row_that_another_repeats() {
    let cluster = Cluster::start(4).await;
    let rows = [("a", "Invoice 7"), ("b", "Invoice 8"), ("c", "Invoice 7 (reminder)")]
        .map(|(id, memo)| NewPayment { memo: memo.into(), ..cluster.create_payment(id, 1, 100) });
    let checks = cluster.create_node_client(FIRST_NODE).check_payments(&rows).await.unwrap();
    let duplicates =
        checks.iter().map(|check| check.duplicate_of_row.zip(check.duplicate_criterion));
    assert_eq!(Vec::from_iter(duplicates), [None, None, Some((0, DuplicateCriterion::Invoice))]);
}

#[tokio::test]
async fn bulk_request_needs_the_current_check_version() {
    let cluster = Cluster::start(4).await;
    let client = cluster.create_node_client(FIRST_NODE);
    let submit_ids = async |ids: &[&str], version: &str| {
        let rows = Vec::from_iter(ids.iter().map(|id| cluster.create_payment(id, 1, 100)));
        let result = client.submit_checked(&rows, Duration::from_secs(30), false, Some(version));
        result.await.map(|(_, version)| version.unwrap()).map_err(|error| error.code())
    };
    let first = client.get_check_version().await.unwrap();
    // Equal payments with only an id are likely duplicates, unless they are rows of one run.
    let second = submit_ids(&["a", "b"], &first).await.unwrap();
    assert_eq!(submit_ids(&["a", "c"], &first).await, Err(Some(ErrorCode::CheckOutdated)));
    let repeated = submit_ids(&["a", "b"], &first).await.unwrap();
    assert_eq!(submit_ids(&["c"], &repeated).await, Err(Some(ErrorCode::CheckOutdated)));
    submit_ids(&["a", "c"], &second).await.unwrap();
    let unrelated = [cluster.create_payment("d", 1, 5)];
    client.submit_checked(&unrelated, Duration::from_secs(30), false, Some(&first)).await.unwrap();
    assert_eq!(get_spent_amount(&cluster).await, 305);
}

#[tokio::test]
async fn overlapping_runs_pay_each_invoice_once() {
    let cluster = Cluster::start(4).await;
    // Each needs two requests, and has equal fees, which a repeated check must not take for duplicates.
    let pay_rows = async |run: u32, last_invoice: &str| {
        let path = cluster.directory().join(format!("{last_invoice}-{run}.csv"));
        let create_fee =
            |index| format!("{last_invoice}-fee{run}x{index};member-{run};0.01;;{last_invoice}\n");
        let fees = String::from_iter((0..4_010).map(create_fee));
        let last_row = format!("{last_invoice}-last{run};member-3;100;{last_invoice}\n");
        std::fs::write(&path, format!("{HEADER}{fees}{last_row}")).unwrap();
        let command = format!("pay --yes --file {}", path.display());
        cluster.run_as_member(0, &command).await.status.success()
    };
    assert_eq!(tokio::join!(pay_rows(1, "A-1"), pay_rows(2, "A-2")), (true, true));
    assert_eq!(get_spent_amount(&cluster).await, 2 * 14_010);
    let (is_first_paid, is_second_paid) = tokio::join!(pay_rows(1, "A-3"), pay_rows(2, "A-3"));
    assert_ne!(is_first_paid, is_second_paid);
    let other_amount = get_spent_amount(&cluster).await - 3 * 14_010;
    assert!(other_amount <= 4_010, "{other_amount}");
}
