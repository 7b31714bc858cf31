//! Reads each CSV file in the tables of `cases/` as member-0 of a euro network, at [`NOW`].

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use encoding_rs::WINDOWS_1252;
use jiff::ZonedDateTime;
use kupari_client::api::{Currency, Member, NewPayment};
use kupari_payment_files::{Profile, ProfileDraft, Validator, csv_file, decode_file};
use serde::Deserialize;

const NOW: &str = "2027-01-09T12:00Z[UTC]";

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Case {
    file: String,
    profile: String,
    /// The value of `--process-after`.
    process_after: Option<String>,
    /// The expected minor units that are due at once.
    paid: u64,
    /// The expected minor units that are due later.
    scheduled: u64,
    /// A substring of the expected error.
    error: Option<String>,
}

fn read_payments(text: &str, profile: &Profile, template: NewPayment) -> Result<Vec<NewPayment>> {
    let members =
        (0..4).map(|index| Member { name: format!("member-{index}"), ..Member::default() });
    let mut validator = Validator::new("member-0", Currency::DEFAULT, members.collect(), template);
    csv_file::read_rows(&decode_file(text.into(), None)?, profile, &mut validator, &NOW.parse()?)?;
    ensure!(validator.errors.is_empty(), "{}", validator.errors.join("; "));
    ensure!(validator.suspect_lines.is_empty(), "{}", validator.warnings.join("; "));
    ensure!(validator.blocked_ids.is_empty(), "{}", validator.warnings.join("; "));
    Ok(validator.rows.into_iter().map(|row| row.to_payment()).collect())
}

/// Returns the sums that are due at once and later.
fn compute_totals(case: &Case) -> Result<[u64; 2]> {
    let process_after = case.process_after.as_deref().map(str::parse).transpose()?;
    let template = NewPayment { process_after, ..NewPayment::default() };
    let (now, mut totals) = (NOW.parse::<ZonedDateTime>()?.timestamp(), [0, 0]);
    for payment in read_payments(&case.file, &case.profile.parse()?, template)? {
        totals[usize::from(payment.process_after > Some(now))] += payment.amount_minor;
    }
    Ok(totals)
}

fn check_table(text: &str) {
    let groups: BTreeMap<String, Vec<Case>> = toml::from_str(text).unwrap();
    let mut failures = Vec::new();
    for (name, cases) in &groups {
        for (index, case) in cases.iter().enumerate() {
            let outcome = match (compute_totals(case), &case.error) {
                (Ok(totals), None) if totals == [case.paid, case.scheduled] => continue,
                (Err(error), Some(expected)) if format!("{error:#}").contains(expected) => continue,
                (Ok([paid, scheduled]), _) => format!("paid {paid}, scheduled {scheduled}"),
                (Err(error), _) => format!("{error:#}"),
            };
            failures.push(format!("{name}[{index}]: {outcome}"));
        }
    }
    assert!(!groups.is_empty() && failures.is_empty(), "\n{}", failures.join("\n"));
}

#[test]
fn realistic_exports_are_read_or_refused_with_their_cause() {
    check_table(include_str!("cases/exports.toml"));
}

#[test]
fn formerly_misread_files_are_read_or_refused_with_their_cause() {
    check_table(include_str!("cases/regressions.toml"));
}

fn read_with_profile(text: &str, profile: &Profile) -> Result<Vec<NewPayment>> {
    read_payments(text, profile, NewPayment::default())
}

fn read_with_column(name: &str, cell: &str) -> Result<Vec<NewPayment>> {
    read_with_profile(
        &format!("id;payee;amount;{name}\na;member-1;1,00;{cell}\n"),
        &Profile::default(),
    )
}

#[test]
fn only_harmless_column_names_need_no_profile() {
    let names: BTreeMap<String, String> =
        toml::from_str(include_str!("cases/column_names.toml")).unwrap();
    for (kind, is_harmless) in [("harmless", true), ("unknown", false)] {
        let mut names = Vec::from_iter(names[kind].trim().split(['|', '\n']));
        names.retain(|name| match read_with_column(name, "2031-03-15") {
            Ok(_) => !is_harmless,
            Err(error) => {
                is_harmless || !error.is::<ProfileDraft>() || !error.to_string().contains(name)
            }
        });
        assert_eq!(names, [""; 0], "{kind}");
    }
}

fn read_with_title(title: &str) -> Result<Vec<NewPayment>> {
    read_with_profile(&format!("{title}\nid;payee;amount\na;member-1;1,00\n"), &Profile::default())
}

#[test]
fn only_titles_and_cells_that_may_change_a_payment_stop_a_run() {
    let table: BTreeMap<String, BTreeMap<String, String>> =
        toml::from_str(include_str!("cases/titles_and_cells.toml")).unwrap();
    let mut failures = Vec::new();
    for (kind, outcomes) in &table {
        for (outcome, texts) in outcomes {
            failures.extend(texts.trim().split(['|', '\n']).filter(|text| {
                let result = match text.split_once('=').filter(|_| kind == "cells") {
                    Some((name, cell)) => read_with_column(name, cell),
                    None => read_with_title(text),
                };
                match result {
                    Ok(_) => outcome != "paid",
                    Err(error) => outcome != "stopped" || !error.is::<ProfileDraft>(),
                }
            }));
        }
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
#[should_panic(expected = "an instruction in prose is ignored")]
fn instruction_in_prose_stops_a_run() {
    let results =
        [read_with_title("Pay next Friday"), read_with_column("Notes", "Ask the buyer first")];
    assert!(results.iter().any(Result::is_err), "an instruction in prose is ignored");
}

#[test]
fn past_written_dates_and_due_date_titles_need_no_profile() {
    let results = [
        read_with_title("Zahlungsliste vom 8. Januar 2027"),
        read_with_title("Maksuerä 5 kuljetukset"),
        read_with_title("Due date\n2027-02-18"),
        read_with_column("Date", "8. Januar 2027"),
    ];
    assert_eq!(results.map(|result| result.is_ok()), [true; 4]);
}

#[test]
fn saved_profile_keeps_stable_ids() {
    let text = "stable_ids = true\n[columns]\n";
    assert_eq!(text.parse::<Profile>().unwrap().to_toml(), text);
}

#[test]
fn same_id_with_another_date_is_another_request() {
    for name in ["Payment date", "Maksupäivä", "Date"] {
        let [first, respelled, second] = ["2026-12-28", "28.12.2026", "2027-01-04"]
            .map(|date| read_with_column(name, date).unwrap());
        assert!(first == respelled && first != second, "{name}");
    }
}

#[test]
fn unedited_draft_is_usable_only_if_nothing_suggests_another_payment() {
    for (name, cell, is_paid) in [
        ("Colour", "blue", true),
        ("Colour", "\"a\n[columns]\u{1b}\"", true),
        ("Status", "Open", true),
        ("Status", "Awaiting review", false),
        ("Status", "Approved\nb;member-1;2,00;Query", false),
        ("Document type", "Invoice\nb;member-1;2,00;Credit note", false),
        ("Belegart", "KG", false),
        ("Zahlsperre", "", false),
        ("Flag", "On hold", false),
        ("Authorized", "Yes\nb;member-1;2,00;No", false),
        ("Amount to pay", "0,40", false),
        ("Fizetendő", "0,40", false),
        ("Termin", "15.03.2027", false),
        ("Dies", "15 Martius 2028", false),
        ("WAERS", "USD", false),
    ] {
        let text = format!("id;payee;amount;{name}\na;member-1;1,00;{cell}\n");
        let draft: ProfileDraft = read_with_column(name, cell).unwrap_err().downcast().unwrap();
        let result = draft.to_toml().parse().and_then(|profile| read_with_profile(&text, &profile));
        assert_eq!(result.is_ok(), is_paid, "{}{result:?}", draft.to_toml());
    }
}

#[test]
fn answers_complete_a_profile_that_reads_the_next_file() {
    let text = "Run 12.03.2027\nKey no;Vendor;Amount;Amount to pay;Status;Pay date\n\
                a;member-1;10,00;4,00;Approved;04/01/2027\n";
    let mut profile = Profile::default();
    for answer in ["key NO", "y", "amount", "DD/MM/YYYY", "ignore"] {
        let draft: ProfileDraft =
            read_with_profile(text, &profile).unwrap_err().downcast().unwrap();
        draft.find_question().unwrap().apply_answer(answer, &mut profile).unwrap();
    }
    let saved_profile = profile.to_toml().parse().unwrap();
    assert!(read_with_profile(&text.replace("12.03", "9.4"), &saved_profile).is_err());
    let payment =
        read_with_profile(&text.replace("12.03", "8.1"), &saved_profile).unwrap().remove(0);
    assert_eq!(read_with_profile(text, &saved_profile).unwrap()[0], payment);
    assert_eq!(
        (payment.amount_minor, payment.process_after),
        (400, "2027-01-04T00:00Z".parse().ok())
    );
    assert!(read_with_profile(&text.replace("Approved", "Query"), &saved_profile).is_err());
}

#[test]
fn utf8_file_is_refused_under_another_encoding() {
    let error = decode_file("id,payee,amount\nMüller-7,member-1,5.00\n".into(), Some(WINDOWS_1252));
    assert!(error.unwrap_err().to_string().contains("the file is UTF-8"));
}

#[test]
fn fuzz_titles_dates_and_profile() {
    let text = "Erä: 1.1.-31.3.2027\nid;payee;amount;Pay date;Tila\na;member-1;1,00;4.1.2027 9.30 +02:00;OK\n";
    let profile = "date_format = \"D.M.YYYY\"\n[columns]\nTila = { require = [\"OK\"] }\n";
    let mutate = kupari_types::testing::iter_text_mutations;
    let inputs = mutate(text).map(|text| (text, profile.to_owned()));
    for (text, profile) in inputs.chain(mutate(profile).map(|profile| (text.to_owned(), profile))) {
        let payments = profile.parse().and_then(|profile| read_with_profile(&text, &profile));
        assert!(
            payments.iter().flatten().all(|payment| payment.amount_minor > 0),
            "{text:?} {profile:?}"
        );
    }
}

#[test]
fn proposed_rule_stops_a_later_file_with_an_instruction() {
    for first_cell in ["", "Fuel"] {
        let draft: ProfileDraft =
            read_with_column("Action", first_cell).unwrap_err().downcast().unwrap();
        let profile = draft.to_toml().parse().unwrap();
        let read_cell = |cell| {
            read_with_profile(
                &format!("id;payee;amount;Action\na;member-1;1,00;{cell}\n"),
                &profile,
            )
        };
        assert!(read_cell(first_cell).is_ok());
        for cell in ["On hold", "No", "2027-03-01", "1 March 2027", "Fuel, do not pay"] {
            assert!(read_cell(cell).is_err(), "{first_cell:?}, {cell:?}");
        }
    }
}

#[test]
fn column_with_an_identifier_or_another_payee_is_never_dropped() {
    let invoice_names = "Invoice Nr|Invoice ID|Invoice Ref|Supplier invoice no|Rechnungsnummer|Rechnungs-Nr.|Laskun numero|\
                         External Document No.|N° de facture|Inv #|Fakturanr|Numer faktury|Document No|Document number|\
                         Belegnummer|Voucher|Invoice details|Invoice description|Invoice text|Customer invoice no|Rechnungsbezeichnung";
    let reference_names =
        "Payment reference|Ref|Your ref|Verwendungszweck|Viite|Viitenumero|Payment details";
    for (names, cell, rule) in [
        (invoice_names, "RE-8101", "invoice"),
        (reference_names, "RE-8101", "reference"),
        ("Description|Notes|Selite|Libellé|Purpose", "Freight, invoice 8101", "reference"),
        ("Description|Details|Buchungstext", "RE-8101", "reference"),
        ("Shipment No", "S-1", "shipment"),
        ("Empfänger|Saaja|Payee account|To", "member-2", "?"),
    ] {
        for name in names.split('|') {
            let draft: ProfileDraft =
                read_with_column(name, cell).expect_err(name).downcast().unwrap();
            assert!(draft.to_toml().contains(&format!("= {rule:?}")), "{}", draft.to_toml());
        }
    }
}

#[test]
fn only_an_instruction_in_a_text_field_stops_a_run() {
    let instructions = "On hold|ON HOLD|DO NOT PAY|Don't pay yet|HOLD - damaged goods|HOLD damaged goods|Invoice 88 on hold|\
                        Invoice 88 (disputed)|Invoice 88 cancelled|4711 VOID|Freight, already paid|*** blocked ***|Not to be paid|\
                        Hold until delivery|Pay after 15.03.2027|Not approved|Nicht zahlen|Rechnung 88 gesperrt|Ne pas payer|Älä maksa";
    let descriptions = "Invoice 88|Cargo hold cleaning|Hold 2 cleaning|Cancelled trip fee|Draft survey|Paid parking|Blocked drain repair|\
                        Duplicate keys|Invoice 88, credit note 12|Carton holder|Lisbon holdings|Delivery 15.03.2027|CARGO HOLD CLEANING";
    let mut failures = Vec::new();
    for name in ["reference", "memo", "invoice", "metadata.note"] {
        for (texts, is_stopped) in [(instructions, true), (descriptions, false)] {
            let texts = texts.split('|');
            let is_wrong = |text: &&str| match read_with_column(name, text) {
                Ok(_) => is_stopped,
                Err(error) => !is_stopped || !error.to_string().contains("may forbid"),
            };
            failures.extend(texts.filter(is_wrong).map(|text| (name, text)));
        }
    }
    assert_eq!(failures, []);
}

/// The file is also a valid one, whose second row pays 500.00 for the shipment 1250.
#[test]
#[should_panic(expected = "a shifted row is paid")]
fn shifted_row_that_equals_a_valid_row_is_refused() {
    let text = "id,payee,reference,amount,shipment\na,member-1,Invoice 86,700,7001\nb,member-1,Invoice 87,500,1250\n";
    assert!(read_with_profile(text, &Profile::default()).is_err(), "a shifted row is paid");
}
