//! Search and statements on a random history, against a list of its payments.

mod fixture;

use std::fs;
use std::time::Duration;

use kupari_client::api::{self as json, Direction, EntryKind, Order, Statement};
use kupari_protocol::api::Failure;
use kupari_protocol::history::{HistoryBody, HistoryStore};
use kupari_types::AccountId;
use kupari_types::ledger::DAY_MS;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::fixture::{Fixture, MEMBER_COUNT, create_payment};
use super::search::PageBudget;
use super::*;
use crate::storage::SEARCH_RUNS_DIRECTORY;

fn create_random_filter(rng: &mut StdRng, end_ms: u64) -> Filter {
    use json::PaymentStatus::*;
    let statuses = [Queued, Pending, Saved, Settled, Refused, Cancelled, Expired];
    let [a, b, c, d, e, f, g, h] = [(); 8].map(|()| rng.random_bool(0.2));
    Filter {
        counterparty: a.then(|| AccountId(rng.random_range(0..=MEMBER_COUNT))),
        direction: [Direction::Incoming, Direction::Outgoing].choose(rng).copied().filter(|_| b),
        status: statuses.choose(rng).copied().filter(|_| c),
        id: d.then(|| format!("Text {}", rng.random_range(0..300))),
        texts: [e.then(|| format!("Text {}", rng.random_range(0..9))), None, None, None, None],
        text_parts: [f.then(|| "text 3".to_owned()), None, None],
        since_ms: g.then(|| rng.random_range(0..end_ms)),
        until_ms: h.then(|| rng.random_range(0..end_ms)),
        ..Filter::default()
    }
}

#[test]
fn pages_equal_a_filtered_list_of_all_payments() {
    let (mut fixture, mut rng) = (Fixture::new(1), StdRng::seed_from_u64(2));
    fixture.queue_payments(25);
    for round in 0..3 {
        let reports = fixture.open_reports();
        fixture.settle(round);
        for _ in 0..20 {
            fixture.append_entries(5);
            for order in [Order::Newest, Order::Oldest].repeat(5) {
                let filter = create_random_filter(&mut rng, fixture.time_ms + 1);
                let rows = fixture.search_all(&reports, &filter, order, rng.random_range(1..40));
                assert_eq!(rows.unwrap(), fixture.list_expected(&filter, order), "{filter:?}");
            }
        }
    }
}

#[test]
fn late_details_hide_no_batch_of_another_generation() {
    let mut fixture = Fixture::new(1);
    fixture.append_late_details_after_seal();
    fixture.assert_complete(&fixture.open_reports());
}

#[test]
fn pages_that_run_out_of_time_omit_and_repeat_nothing() {
    let (mut fixture, mut rng) = (Fixture::new(7), StdRng::seed_from_u64(8));
    fixture.queue_payments(25);
    fixture.append_entries(100);
    let (reports, mut short_page_count) = (fixture.open_reports(), 0);
    for order in [Order::Newest, Order::Oldest].repeat(100) {
        fixture.append_entries(1);
        let filter = create_random_filter(&mut rng, fixture.time_ms + 1);
        let (mut rows, mut next_cursor) = (Vec::new(), Some(SearchCursor::new(order)));
        while let Some(cursor) = next_cursor {
            let mut search = Search::new(filter.clone(), cursor, 10);
            search.budget = PageBudget::new(Duration::ZERO, rng.random_range(1..100));
            let page_rows;
            (page_rows, next_cursor) = fixture.read_page(&reports, search).unwrap();
            short_page_count += usize::from(page_rows.len() < 10 && next_cursor.is_some());
            rows.extend(page_rows);
        }
        assert_eq!(rows, fixture.list_expected(&filter, order), "{filter:?}");
    }
    assert!(short_page_count > 100, "{short_page_count}");
}

#[test]
fn segment_of_many_pages_finds_every_id() {
    let mut fixture = Fixture::new(3);
    fixture.append_entries(2_000);
    let reports = Reports { segment_bytes: 400_000, ..fixture.open_reports() };
    fixture.assert_complete(&reports);
    for index in 0..300 {
        let filter = Filter { id: Some(format!("Text {index}")), ..Filter::default() };
        let rows = fixture.search_all(&reports, &filter, Order::Oldest, 100).unwrap();
        assert_eq!(rows, fixture.list_expected(&filter, Order::Oldest));
    }
}

#[test]
fn payment_that_finishes_between_pages_is_not_left_out() {
    for order in [Order::Newest, Order::Oldest] {
        let mut fixture = Fixture::new(4);
        fixture.append_entries(3);
        fixture.queue_payments(40);
        let (reports, mut ids) = (fixture.open_reports(), Vec::new());
        let mut next_cursor = Some(SearchCursor::new(order));
        while let Some(cursor) = next_cursor {
            let page =
                fixture.read_page(&reports, Search::new(Filter::default(), cursor, 3)).unwrap();
            ids.extend(page.0.into_iter().filter_map(|row| Some(row.remittance?.id.clone())));
            next_cursor = page.1;
            if !fixture.unfinished.is_empty() {
                let index = fixture.rng.random_range(0..fixture.unfinished.len());
                let payment = create_payment(&fixture.unfinished.remove(index).1.into());
                fixture.append_entry(HistoryBody::Failed(payment, Failure::Expired), Vec::new());
            }
        }
        assert!(
            (0..40).all(|queue_index| ids.contains(&format!("queued {queue_index}"))),
            "{ids:?}"
        );
    }
}

#[test]
fn damaged_index_gives_at_most_one_error_and_is_rebuilt() {
    let mut fixture = Fixture::new(5);
    fixture.append_entries(60);
    fixture.assert_complete(&fixture.open_reports());
    let path = fixture.directory.path().join(SEARCH_INDEX_FILE);
    let intact_bytes = fs::read(&path).unwrap();
    let (filter, order) = (Filter::default(), Order::Newest);
    for index in (0..intact_bytes.len()).step_by(97) {
        let mut flipped_bytes = intact_bytes.clone();
        flipped_bytes[index] ^= 0x10;
        for bytes in [&flipped_bytes[..], &intact_bytes[..index]] {
            fs::write(&path, bytes).unwrap();
            let reports = fixture.open_reports();
            if let Ok(rows) = fixture.search_all(&reports, &filter, order, 100) {
                assert_eq!(rows, fixture.list_expected(&filter, order));
            }
            fixture.assert_complete(&reports);
        }
    }
}

#[test]
fn damaged_directory_gives_at_most_one_error_and_is_rebuilt() {
    let mut fixture = Fixture::new(5);
    fixture.append_entries(60);
    let ids = fixture.list_expected(&Filter::default(), Order::Oldest).into_iter();
    let id = ids.filter_map(|row| Some(row.remittance?.id.clone())).next();
    let (filter, order) = (Filter { id, ..Filter::default() }, Order::Newest);
    let expected = fixture.list_expected(&filter, order);
    assert!(filter.id.is_some() && !expected.is_empty());
    for percent in (0..100).step_by(7) {
        fixture.assert_complete(&fixture.open_reports());
        for entry in fs::read_dir(fixture.directory.path().join(SEARCH_RUNS_DIRECTORY)).unwrap() {
            let path = entry.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            let start = bytes.len() * percent / 100;
            bytes.iter_mut().skip(start).take(300).for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes).unwrap();
        }
        let reports = fixture.open_reports();
        let search = || fixture.search_all(&reports, &filter, order, 100);
        assert_eq!(search().or_else(|_| search()).unwrap(), expected);
    }
}

#[test]
fn restored_history_rebuilds_the_index_and_refuses_old_cursors() {
    let mut fixture = Fixture::new(6);
    fixture.append_entries(30);
    let (backup_end, row_count) = (fixture.storage.history.get_end(), fixture.rows.len());
    fixture.append_entries(30);
    let reports = fixture.open_reports();
    let search = Search::new(Filter::default(), SearchCursor::new(Order::Newest), 1);
    let cursor = fixture.read_page(&reports, search).unwrap().1.unwrap();

    fixture.storage.history.truncate(backup_end).unwrap();
    fixture.rows.truncate(row_count);
    for added_count in [5, 60] {
        fixture.append_entries(added_count);
        fixture.assert_complete(&reports);
        let result = fixture.read_page(&reports, Search::new(Filter::default(), cursor, 1));
        assert!(matches!(result, Err(ReportError::UnknownCursor)));
    }
}

#[test]
fn statement_adds_up_and_does_not_change_as_the_history_grows() {
    let mut fixture = Fixture::new(7);
    let (reports, mut exports) = (fixture.open_reports(), Vec::new());
    let export_json = |fixture: &Fixture, period: &Period| {
        period.check_complete(&fixture.create_listing()).unwrap();
        let (view, mut bytes) = (reports.open_view(fixture.storage.history.get_end()), Vec::new());
        export_statement(period, &view.unwrap(), json::StatementFormat::Json, &mut bytes).unwrap();
        serde_json::from_slice::<Statement>(&bytes).unwrap()
    };
    for number in 1..=5 {
        let (earlier_listing, earlier_row_count) = (fixture.create_listing(), fixture.rows.len());
        assert!(fixture.append_entries(50) > 0, "no details arrived late");
        let period = Period::new(fixture.network.membership.clone(), fixture.settle(number));
        let result = period.check_complete(&earlier_listing);
        assert!(matches!(result, Err(ReportError::DetailsPending { .. })));

        let statement = export_json(&fixture, &period);
        let Statement { summary, entries, entry_count, .. } = &statement;
        let sum = |kind| {
            entries
                .iter()
                .filter(|entry| entry.kind == kind)
                .map(|entry| entry.amount_minor)
                .sum::<u128>()
        };
        assert_eq!(sum(EntryKind::Undetailed), 0);
        assert_eq!(
            sum(EntryKind::Payment) + sum(EntryKind::Undetailed),
            summary.received_minor + summary.sent_minor
        );
        assert_eq!(sum(EntryKind::Withdrawal), summary.withdrawn_minor);
        assert_eq!([EntryKind::Deposit, EntryKind::Release].map(sum), [50, 7]);
        assert_eq!([EntryKind::Reward, EntryKind::RewardLock].map(sum), [3, 3]);
        let penalty = if number == 2 { summary.opening_bond_minor } else { 0 };
        assert_eq!([EntryKind::Bond, EntryKind::Penalty].map(sum), [penalty; 2]);
        let saved_rows = fixture.rows[earlier_row_count..]
            .iter()
            .filter(|row| row.get_public_status().is_saved());
        assert_eq!(
            entries.iter().filter(|entry| entry.id.is_some()).count(),
            saved_rows.filter(|row| row.remittance.is_some()).count()
        );
        assert_eq!(entries.last().unwrap().balance_minor, summary.closing_minor as i128);
        assert_eq!(*entry_count, entries.len() as u64);
        exports.push((period, statement));
    }
    for (period, statement) in &exports {
        assert_eq!(&export_json(&fixture, period), statement);
    }
}

fn export_text(fixture: &Fixture, period: &Period, format: json::StatementFormat) -> String {
    let view = fixture.open_reports().open_view(fixture.storage.history.get_end()).unwrap();
    let mut bytes = Vec::new();
    export_statement(period, &view, format, &mut bytes).unwrap();
    String::from_utf8(bytes).unwrap()
}

#[test]
fn day_has_the_entries_of_its_statements_and_says_whether_it_is_complete() {
    use json::StatementFormat::{Camt053, Csv, Json};
    let mut fixture = Fixture::new(7);
    let membership = fixture.network.membership.clone();
    let mut parts = Vec::from_iter((1..=4).map(|number| {
        fixture.append_entries(20);
        fixture.settle(number)
    }));
    parts.remove(0);
    parts.iter_mut().for_each(|part| part.closing.block.time_ms += 400 * DAY_MS);
    let merged =
        kupari_protocol::api::Statement { closing: parts[2].closing.clone(), ..parts[0].clone() };
    let summary = summarize_statement(&membership, &merged);
    let date = jiff::tz::Offset::UTC.to_datetime(summary.settled_at).date();
    let create_day = |complete| {
        let day =
            json::DailyStatement { date, complete, first_number: 2, summary: summary.clone() };
        Period::new(membership.clone(), merged.clone())
            .with_roll_up(RollUp::Day(day), parts.clone())
    };

    // The CSV rows lack the running balance, which depends on the order.
    let list_entries = |period: &Period| {
        let [csv, xml] = [Csv, Camt053].map(|format| export_text(&fixture, period, format));
        let rows = csv::Reader::from_reader(csv.as_bytes()).into_records().map(Result::unwrap);
        let rows = rows.filter(|row| !row[2].is_empty()).map(|row| {
            let cells = Vec::from_iter(&row);
            [&cells[..8], &cells[9..]].concat().join(",")
        });
        let entries = xml.split("<Ntry>").filter_map(|text| text.split_once("</Ntry>"));
        Vec::from_iter(rows.chain(entries.map(|(entry, _)| entry.to_owned())))
    };
    let periods = parts.iter().map(|part| Period::new(membership.clone(), part.clone()));
    let mut expected = Vec::from_iter(periods.flat_map(|period| list_entries(&period)));
    let mut entries = list_entries(&create_day(true));
    expected.sort();
    entries.sort();
    assert_eq!(entries, expected);

    for complete in [false, true] {
        let period = create_day(complete);
        assert_eq!(period.format_label().ends_with("-incomplete"), !complete);
        for (format, marker) in
            [(Json, r#""complete":false"#), (Csv, "incomplete day"), (Camt053, "<LastPgInd>false")]
        {
            assert_eq!(export_text(&fixture, &period, format).contains(marker), !complete);
        }
        let xml = export_text(&fixture, &period, Camt053);
        let opening = xml.lines().find(|line| line.contains("OPBD")).unwrap();
        assert!(opening.contains(&format!("<Dt>{date}</Dt>")), "{opening}");
    }
}

#[test]
fn statement_that_was_opened_with_a_discarded_settlement_replaces_the_discarded_ones() {
    let mut fixture = Fixture::new(7);
    fixture.append_entries(20);
    let mut statement = fixture.settle(1);
    let first = statement.clone();
    // The ledger discarded settlements 2 and 3 with their deposits.
    for (number, deposit) in [(2, 70), (3, 90), (4, 5)] {
        statement.opening = Some(statement.closing.clone());
        statement.closing.block.number = number;
        statement.closing.account.deposited = first.closing.account.deposited + deposit;
        fixture.append_entry(HistoryBody::Statement(statement.clone().into()), Vec::new());
    }
    let view = fixture.open_reports().open_view(fixture.storage.history.get_end()).unwrap();
    let mut catalog = StatementCatalog::new(&view).unwrap();
    assert_eq!(Vec::from_iter(catalog.ids.iter().map(|id| id.number)), [1, 4]);
    let reopened = catalog.read_statement(1).unwrap().clone();
    assert_eq!(reopened.opening, Some(first.closing));
    let period = Period::new(fixture.network.membership.clone(), reopened);
    let text = export_text(&fixture, &period, json::StatementFormat::Json);
    let Statement { summary, entries, .. } = serde_json::from_str(&text).unwrap();
    assert_eq!((entries.len(), summary.closing_minor - summary.opening_minor), (1, 5));
}
