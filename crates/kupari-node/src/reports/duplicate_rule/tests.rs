//! The duplicate rule on labelled pairs of payments. The labels are model-labelled.

use Criterion::{Cancelled, Content, Id, Invoice, Number, Reference, Shipment};

use super::*;
use crate::reports::FingerprintMap;

/// Parses `NAME=VALUE` pairs that `;` separates.
fn parse_fields<'a>(default_id: &'a str, text: &'a str) -> PaymentFields<'a> {
    let values: HashMap<_, _> = text.split(';').filter_map(|pair| pair.split_once('=')).collect();
    PaymentFields {
        payee: AccountId(values.get("payee").map_or(1, |text| text.parse().unwrap())),
        amount: values.get("amount").map_or(100, |text| text.parse().unwrap()),
        id: values.get("id").unwrap_or(&default_id),
        texts: kupari_types::REMITTANCE_TEXTS.map(|(name, _)| *values.get(name).unwrap_or(&"")),
        refunded_sequence: values.get("refund_of").map(|text| text.parse().unwrap()),
    }
}

fn match_history(
    earlier: PaymentFields,
    status: PaymentStatus,
    new: PaymentFields,
) -> Option<Probe> {
    let mut recorded = FingerprintMap::default();
    for fingerprint in earlier.list_fingerprints(&BTreeMap::new(), status, !status.is_failed()) {
        recorded.insert(fingerprint, ());
    }
    let mut probes = new.list_probes(&Criterion::ALL).into_iter();
    probes.find(|probe| recorded.find_match(probe.fingerprint).is_some())
}

/// Two payments, and the expected criterion in different files and in one file.
const PAIRS: &[(&str, &str, Option<Criterion>, Option<Criterion>)] = &[
    ("invoice=INV-88", "invoice=inv 088;amount=5", Some(Invoice), Some(Invoice)),
    ("invoice=INV-88", "invoice=INV-88;payee=2", None, None),
    ("invoice=8;memo=run 41", "invoice=8;memo=run 42", Some(Invoice), Some(Invoice)),
    ("invoice=8;leg=1", "invoice=8;leg=2", Some(Invoice), None),
    ("invoice=8;shipment=S1", "invoice=8;shipment=S2;amount=5", Some(Invoice), None),
    ("invoice=8", "invoice=8;leg=2", Some(Invoice), None),
    ("invoice=8;leg=pickup", "invoice=8;leg=Pickup", Some(Invoice), Some(Invoice)),
    ("invoice=2027-1-12", "invoice=2027-11-2;amount=5", None, None),
    ("invoice=RE-2027-1045", "invoice=RE-20271-045", Some(Number), Some(Number)),
    ("invoice=INV-4711", "invoice=4711", Some(Number), Some(Number)),
    ("invoice=INV-4711", "invoice=4711;amount=5", None, None),
    ("invoice=INV-4711;leg=1", "invoice=4711;leg=2", Some(Number), None),
    ("invoice=INV-4711", "invoice=Invoice no. 4711", Some(Invoice), Some(Invoice)),
    ("invoice=INV-4711", "invoice=#4711", Some(Number), Some(Number)),
    ("invoice=INV-2027-001", "invoice=Invoice INV-2027-001", Some(Invoice), Some(Invoice)),
    ("invoice=INV-2027-001", "reference=Invoice INV-2027-001", Some(Invoice), Some(Invoice)),
    ("invoice=A-100", "invoice=B-100", None, None),
    ("invoice=G 2027 001", "invoice=H-2027-001", None, None),
    ("invoice=8842", "reference=Invoice 8842, thank you", Some(Invoice), Some(Invoice)),
    ("reference=Invoice 8842", "reference=Invoice 8842;invoice=8842", Some(Invoice), Some(Invoice)),
    ("invoice=INV-88", "reference=INV-88", Some(Invoice), Some(Invoice)),
    ("invoice=INV-88;leg=2", "reference=INV-88", Some(Invoice), None),
    ("reference=Freight;invoice=7", "reference=Freight", Some(Reference), Some(Reference)),
    ("reference=Freight;invoice=7", "reference=Freight;invoice=8", None, None),
    ("reference=Yard rent", "reference=YARD RENT", Some(Reference), Some(Reference)),
    ("reference=Yard rent", "reference=Yard rent;amount=5", None, None),
    ("reference=2027-001", "reference=2027-1", Some(Reference), Some(Reference)),
    ("reference=2027-1-12", "reference=2027-11-2", Some(Reference), None),
    ("reference=INV-27-1", "reference=Invoice INV-27-1", Some(Invoice), Some(Invoice)),
    ("reference=Rent January 2027", "reference=Rent February 2027", None, None),
    ("reference=JAN-2027", "reference=JUN-2027", None, None),
    ("reference=Shuttle;shipment=S1;leg=1", "reference=Shuttle;shipment=S2;leg=1", None, None),
    ("reference=ROUTE-7;shipment=S1", "reference=ROUTE-7;shipment=S2", None, None),
    ("reference=Shuttle;shipment=S1;leg=1", "reference=Shuttle;shipment=S1;leg=2", None, None),
    ("reference=Shuttle;shipment=S1", "reference=Shuttle", Some(Reference), None),
    ("shipment=S1;leg=1", "shipment=S1;leg=1", Some(Shipment), Some(Shipment)),
    ("shipment=S1;leg=1", "shipment=S1", Some(Shipment), None),
    ("shipment=S1;leg=1", "shipment=S1;leg=2", None, None),
    ("shipment=S1", "shipment=S2", None, None),
    ("shipment=S1", "shipment=S1;amount=5", None, None),
    ("shipment=S1;leg=1;invoice=7", "shipment=S1;leg=1;invoice=8", Some(Shipment), Some(Shipment)),
    ("shipment=S1;reference=Loading", "shipment=S1;reference=Unloading", None, None),
    ("id=00123;invoice=A", "id=123", Some(Id), Some(Id)),
    ("id=T13-11", "id=T131-1", Some(Id), None),
    ("memo=Linehaul", "memo=Linehaul", Some(Content), None),
    ("memo=week 1", "memo=week 2", None, None),
    ("", "invoice=7", None, None),
    ("reference=INV-9;leg=1", "reference=INV-9;leg=pickup", Some(Invoice), None),
    ("reference=INV-9;shipment=S1", "reference=INV-9;shipment=SHP-1", Some(Invoice), None),
    ("reference=Invoice 77", "reference=Inv. 77", Some(Invoice), Some(Invoice)),
    ("reference=Invoice 77", "reference=Invoice no. 77, reminder", Some(Invoice), Some(Invoice)),
    ("reference=Invoice 2027 001", "reference=Invoice 2027 002", None, None),
    ("reference=Invoice January 2027", "reference=Invoice February 2027", None, None),
    ("reference=Invoice Jan 2027", "reference=Invoice Feb 2027", None, None),
    ("memo=Invoice 77", "invoice=77", Some(Invoice), Some(Invoice)),
    ("invoice=A-7, A-8", "invoice=A-8;amount=5", Some(Invoice), Some(Invoice)),
    ("invoice=A-7, leg 2", "invoice=A-8, leg 2", None, None),
    ("invoice=1,001", "invoice=1,002", None, None),
    ("invoice=4711", "invoice=4711.0", Some(Invoice), Some(Invoice)),
    ("invoice=RF181234", "reference=RF181234;amount=5", Some(Invoice), Some(Invoice)),
    ("invoice=12", "reference=12;amount=5", None, None),
    ("reference=RF181234", "reference=RF181234;amount=5", None, None),
    ("id=2027-01-02;memo=run 1", "id=02/01/2027;memo=run 2", Some(Content), Some(Content)),
    ("id=2027-01-02", "id=46389;invoice=7", Some(Content), Some(Content)),
    ("id=2027-01-02;reference=Freight", "id=2.1.2027", Some(Content), Some(Content)),
    ("id=12-JAN-2027;memo=run 1", "id=12/01/2027;memo=run 2", Some(Content), Some(Content)),
    ("id=2027-01-12 09:30:45;memo=a", "id=2027-01-12 09:30;memo=b", Some(Content), Some(Content)),
    ("id=12-JAN-2027;memo=run 1", "id=2-FEB-2027;memo=run 2", None, None),
    ("invoice=3-2027", "invoice=Mar-27", Some(Number), Some(Number)),
    ("invoice=3-2027", "invoice=Mrz 27", Some(Number), Some(Number)),
    ("invoice=3-2027", "invoice=01/03/2027", Some(Number), Some(Number)),
    ("invoice=3/2027", "invoice=46447", Some(Number), Some(Number)),
    ("invoice=1.3.27", "invoice=01.03.2027", Some(Number), Some(Number)),
    ("invoice=3-2027", "invoice=12-2027", None, None),
    ("invoice=12-2027", "invoice=13-2027", None, None),
    ("invoice=3-2027", "invoice=INV-27", None, None),
    ("invoice=7701", "memo=7701 7702;amount=5", Some(Invoice), Some(Invoice)),
    ("invoice=88", "memo=87 88;amount=5", Some(Invoice), Some(Invoice)),
    ("memo=Invoices 88, 89", "memo=Invoices 89 and 90;amount=5", Some(Invoice), Some(Invoice)),
    ("memo=Invoices 2027 001 2027 002", "memo=Invoices 2027 003 2027 004;amount=5", None, None),
    ("memo=Week 2 2027;shipment=S1", "memo=Week 3 2027;shipment=S2", None, None),
    (
        "reference=RF181234;memo=RF191235",
        "reference=RF191235;amount=5",
        Some(Invoice),
        Some(Invoice),
    ),
    (
        "reference=RF181234;memo=RF191235",
        "reference=RF181234;amount=5",
        Some(Invoice),
        Some(Invoice),
    ),
    ("reference=RF181234;memo=202701", "reference=RF181234;memo=202702;amount=5", None, None),
    ("id=2027-01-02;memo=run 1", "id=2027-01-09;memo=run 2", None, None),
    ("id=2027-01-02;invoice=7", "id=1001;invoice=8", None, None),
    ("", "amount=5", None, None),
    ("reference=1232", "reference=1232.0", Some(Reference), Some(Reference)),
    ("shipment=S1;leg=2", "shipment=S1;leg=2.0", Some(Shipment), Some(Shipment)),
    ("invoice=57114,00", "invoice=57115,00", None, None),
    ("reference=Invoice 5509 12 pallets", "reference=Invoice 5509", Some(Invoice), Some(Invoice)),
    ("refund_of=7", "refund_of=7;reference=Damage", Some(Reference), Some(Reference)),
    ("invoice=88, 4711", "invoice=88;amount=5", Some(Invoice), Some(Invoice)),
    ("memo=Invoice 2031 thanks", "memo=Invoice 2031, reminder", Some(Invoice), Some(Invoice)),
    ("memo=Invoice 88 thanks", "memo=Invoice 88 reminder", Some(Number), Some(Number)),
    ("reference=RE-4711 (reminder)", "reference=RE-4711 copy", Some(Number), Some(Number)),
    ("reference=Invoice 12 Jan 2027", "reference=Invoice 12 Feb 2027;amount=5", None, None),
    ("reference=Invoice 27 / 28", "reference=Invoice 27 / 29", None, None),
    ("refund_of=7", "refund_of=7;amount=5", None, None),
    ("refund_of=7", "refund_of=8", None, None),
    ("refund_of=7;reference=Damage", "refund_of=8;reference=Damage", None, None),
    ("refund_of=7;reference=Damage", "reference=Damage", Some(Reference), Some(Reference)),
];

#[test]
fn labelled_pairs_match_in_both_orders() {
    let mut failures = Vec::new();
    for &(left_text, right_text, expected_in_history, expected_in_file) in PAIRS {
        let (left, right) = (parse_fields("left", left_text), parse_fields("right", right_text));
        for (earlier, new) in [(left, right), (right, left)] {
            let in_history = match_history(earlier, PaymentStatus::Saved, new);
            let in_file = find_file_duplicates(&[(0, earlier), (1, new)]);
            let actual = (in_history.map(|probe| probe.criterion), in_file.get(&1).map(|it| it.0));
            if actual != (expected_in_history, expected_in_file) {
                failures.push(format!("{left_text} and {right_text}: {actual:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// Returns the `pairs` whose verdict is not `expected` in some order, in the history or in one file.
fn find_wrong_verdicts(pairs: &[(String, String)], expected: bool) -> Vec<String> {
    let is_wrong = |(left, right): &&(String, String)| {
        let (left, right) = (parse_fields("left", left), parse_fields("right", right));
        [(left, right), (right, left)].into_iter().any(|(earlier, new)| {
            let in_history = match_history(earlier, PaymentStatus::Saved, new).is_some();
            let in_file = !find_file_duplicates(&[(0, earlier), (1, new)]).is_empty();
            (in_history, in_file) != (expected, expected)
        })
    };
    Vec::from_iter(pairs.iter().filter(is_wrong).map(|pair| format!("{pair:?}")))
}

/// Lists each of `texts` in each of `fields`.
fn list_forms(fields: &[&str], texts: &[&str]) -> Vec<String> {
    let list_field = |field| texts.iter().map(move |text| format!("{field}={text}"));
    Vec::from_iter(fields.iter().flat_map(list_field))
}

fn list_pairs(left: &[String], right: &[String], suffix: &str) -> Vec<(String, String)> {
    let pair_with = |left: &String| {
        Vec::from_iter(right.iter().map(|right| (left.clone(), format!("{right}{suffix}"))))
    };
    Vec::from_iter(left.iter().flat_map(pair_with))
}

fn list_single_forms() -> Vec<String> {
    let labelled = [
        "Invoice 5509",
        "Invoice No.5509",
        "Invoice no: 5509",
        "Invoice #5509",
        "Inv. 5509",
        "INV-5509",
        "Rechnung-5509",
        "Rechnungsnr. 5509",
        "Rg.Nr.5509",
        "Lasku nro 5509",
        "Facture n° 5509",
        "INV-5509 (reminder)",
        "INV-5509 copy",
        "Invoice 5509.0",
    ];
    let sentences = [
        "Invoice 5509, 12 pallets",
        "Invoice 5509 12 pallets",
        "Invoice 5509, 1250.00",
        "Invoice 5509/04.01.2026",
        "Invoice 5509 / 04.01.2026",
        "Invoice 5509 of 4 January 2026",
        "Invoice 5509, EUR 1,250.00",
        "Your invoice 5509",
        "Invoice 5509/Oulu",
        "Invoice 5509-Oulu",
        "Invoice_5509_Oulu",
        "Invoice 5509/leg 2",
        "PO 55/Invoice 5509",
        "Freight invoice 5509, thank you.",
        "Payment of INV-5509.",
    ];
    let numbers =
        ["5509", "05509", "5509.00", "5509,00", "5,509.00", "No.5509", "Nr.5509", "#5509"];
    [
        list_forms(&["invoice", "reference", "memo"], &labelled),
        list_forms(&["reference", "memo"], &sentences),
        list_forms(&["invoice"], &numbers),
    ]
    .concat()
}

fn list_list_forms() -> Vec<String> {
    let lists = [
        "Invoices 5508, 5509",
        "Invoices 5509 and 5510",
        "Invoices 5508 5509",
        "Invoices 5508,5509",
        "Invoices 998, 5509, 10001",
        "Invoices 5507-5511",
        "Invoices 5507-11",
        "Invoices 5507 - 11",
        "Invoices 5507 to 11",
        "Invoices 5507..5511",
        "Invoices 5507–5511",
        "Invoices 5507/09",
        "Invoices 5508/9",
        "Invoices 5507/08/09",
        "Invoices 5507, 08, 09",
        "Invoices 5498/09",
        "Invoice 5508 & 09",
        "Invoice 5508-5509",
        "Rechnung 5508 u. 5509",
        "Bills 5508, 5509",
        "Invoices no. 5508, no. 5509",
        "Invoices 5508 (1.00), 5509 (2.00)",
        "Invoices 5507 to 5511",
        "Invoice 5508 + 5509",
        "Invoice 5508, invoice 5509",
        "Rechnungen 5508 und 5509",
        "Your invoices 5508 & 5509, thanks",
        "INV-5508, INV-5509",
        "INV-5508/INV-5509",
        "INV-5508 INV-5509",
        "INV-5508, 5509",
        "5508, 5509",
        "5508/5509",
        "5508 5509",
    ];
    list_forms(&["invoice", "reference", "memo"], &lists)
}

#[test]
fn every_form_of_an_invoice_matches_every_other() {
    let singles = list_single_forms();
    assert_eq!(find_wrong_verdicts(&list_pairs(&singles, &singles, ""), true), [""; 0]);
}

#[test]
fn listed_invoice_matches_at_any_amount() {
    let lists = list_list_forms();
    let others =
        [list_single_forms(), lists.clone(), list_forms(&["reference"], &["5509"])].concat();
    let mut pairs = list_pairs(&lists, &others, ";amount=5");
    let series_lists = ["A-73 A-74", "A-73/A-74", "A-73 and A-74", "A-74, A-100", "A 73, A 74"];
    let fields = ["invoice", "reference", "memo"];
    let singles = list_forms(&fields, &["A-74", "Invoice A-74", "Invoice 74"]);
    pairs.extend(list_pairs(&list_forms(&fields, &series_lists), &singles, ";amount=5"));
    assert_eq!(find_wrong_verdicts(&pairs, true), [""; 0]);
}

/// Each word may also be one invoice number, so it matches only an invoice that is certain.
#[test]
fn word_that_may_be_a_list_matches_its_invoices_at_any_amount() {
    let mut pairs = Vec::new();
    for (texts, numbers) in [
        (&["Inv 88/89", "Inv. 88-89", "Invoice 88 / 89", "INV-88/89", "88/89"][..], ["88", "89"]),
        (&["Invoice 5088/90", "Inv 5088-90", "INV-5088/90", "5088/90"], ["5088", "5090"]),
        (&["Invoices 5088/90", "Invoice 5087-5090", "INV-5087 to 5090"], ["5088", "5089"]),
        (&["Invoice 27/28"], ["27", "28"]),
    ] {
        let others = numbers.map(|it| [format!("invoice={it}"), format!("memo=Invoice {it}")]);
        let forms = list_forms(&["invoice", "reference", "memo"], texts);
        pairs.extend(list_pairs(&forms, others.as_flattened(), ";amount=5"));
    }
    pairs.push(("reference=Inv 88/89".into(), "reference=Inv 89/90;amount=5".into()));
    assert_eq!(find_wrong_verdicts(&pairs, true), [""; 0]);
}

#[test]
fn invoice_beside_other_words_matches_its_number() {
    let texts = [
        "INV-4711 Oulu",
        "Oulu INV-4711",
        "4711 Oulu",
        "RE-4711 Oulu",
        "INV-4711-Oulu",
        "4711/Oulu",
        "INV-4711 week 3",
        "INV-4711 January",
        "Invoice 2027/4711",
        "Invoice number is 4711",
    ];
    let forms = list_forms(&["invoice", "reference", "memo"], &texts);
    let others = ["invoice=4711", "reference=4711", "memo=Invoice 4711"].map(str::to_owned);
    let mut pairs = list_pairs(&forms, &others, "");
    pairs.push(("invoice=INV-4711 Oulu".into(), "invoice=INV-4711 Pori;amount=5".into()));
    assert_eq!(find_wrong_verdicts(&pairs, true), [""; 0]);
}

#[test]
fn other_invoice_in_the_same_form_does_not_match() {
    let forms = [list_single_forms(), list_list_forms()].concat();
    let change_numbers = |form: &String| {
        form.replace("55", "77")
            .replace("5,5", "7,7")
            .replace("54", "76")
            .replace("08", "18")
            .replace("09", "19")
            .replace("998", "997")
            .replace("10001", "10002")
    };
    let others = Vec::from_iter(forms.iter().map(change_numbers));
    assert_eq!(find_wrong_verdicts(&list_pairs(&forms, &others, ""), false), [""; 0]);
}

#[test]
fn weekly_fee_does_not_match() {
    let create_pair = |form: &str| (form.replace('*', "3"), form.replace('*', "4"));
    let mut forms = Vec::from_iter(
        list_forms(
            &["reference", "memo"],
            &[
                "Shuttle",
                "Shuttle week * 2027",
                "TRK-12, TRK-14",
                "Trucks 1042, 1043",
                "Customer 123456",
                "Freight invoice 12 pallets",
                "Invoice 2027 week *",
                "Weekly invoice 2027",
                "Invoice date 04.01.2027",
                "INVOICE FOR 12 PALLETS",
                "Invoice 50% deposit",
                "RF18 5390 0754 7034",
            ],
        )
        .into_iter()
        .map(|form| format!("{form};shipment=S*")),
    );
    let invoices = ["K-100 week *", "2027 00*", "2027/203*", "RE 2027 / *", "4711/000*", "100,10*"];
    forms.extend(list_forms(&["invoice"], &invoices));
    let invoices =
        ["4711/*", "4711-0*", "12/1*", "5*/26", "551*/26", "Invoice 2*/27", "Lane 4711-*"];
    forms.extend(list_forms(&["invoice"], &invoices));
    forms.push("invoice=A-*;reference=Collective invoice 2027-01".to_owned());
    let mut pairs = Vec::from_iter(forms.iter().map(|form| create_pair(form)));
    pairs.push(("invoice=INV-100 January".into(), "invoice=INV-100 February".into()));
    pairs.push(("invoice=4711/2".into(), "invoice=4712".into()));
    assert_eq!(find_wrong_verdicts(&pairs, false), [""; 0]);
}

#[test]
fn any_text_is_parsed_without_a_panic() {
    let tokens =
        ["Invoices", "No.", "ä", "A", "1", "20", "99", "0", " ", " ", ",", "/", "-", ".", "º", "–"];
    for seed in 0u64..20_000 {
        let hash = xxh3_64(&seed.to_le_bytes());
        let text =
            String::from_iter((0..12).map(|index| tokens[(hash >> (4 * index)) as usize & 15]));
        for texts in [[&text, "", "", "", ""], ["", "", &text, "", ""]] {
            let invoices = extract_invoices(texts);
            assert!(
                invoices.single_invoices.iter().all(|invoice| text.contains(invoice)),
                "{text}"
            );
        }
    }
}

#[test]
fn rewritten_id_matches_for_35_days_in_any_spelling() {
    for (original_id, rewritten_id) in [
        ("2027-01-12", "12/01/2027"),
        ("2027-01-12", "46399"),
        ("2027-01-12 09:30:45", "12/01/2027 09:30"),
        ("2027-01-12 23:59:59.7", "13/01/2027 00:00"),
        ("Jan 2027", "01/01/2027"),
        ("March 15", "15/03/2027"),
        ("2027-07-05", "Monday, July 5, 2027"),
        ("2027-07-10", "10.7.2027 г."),
        ("202701080000012345", "202701080000012000"),
    ] {
        let (earlier, new) = (parse_fields(original_id, ""), parse_fields(rewritten_id, ""));
        for (status, expected) in
            [(PaymentStatus::Saved, Content), (PaymentStatus::Cancelled, Cancelled)]
        {
            let probe = match_history(earlier, status, new).expect(rewritten_id);
            assert_eq!(probe.criterion, expected);
            assert!(probe.accepts_age(status, CONTENT_WINDOW_MS));
            assert!(!probe.accepts_age(status, CONTENT_WINDOW_MS + 1));
            assert!(probe.accepts_age(PaymentStatus::Queued, u64::MAX));
        }
        assert!(match_history(earlier, PaymentStatus::Refused, new).is_none());
    }
}

fn matches_at_any_age(earlier: PaymentFields, new: PaymentFields) -> bool {
    let status = PaymentStatus::Saved;
    let recorded =
        FingerprintMap::from_iter(earlier.list_fingerprints(&BTreeMap::new(), status, true));
    let mut probes = new.list_probes(&Criterion::ALL).into_iter();
    probes
        .any(|it| recorded.find_match(it.fingerprint).is_some() && it.accepts_age(status, u64::MAX))
}

#[test]
fn id_that_may_be_a_date_matches_another_format_at_any_age() {
    for (earlier, new, expected) in [
        ("2027-01-12", "12/01/2027", true),
        ("2027-01-12", "46399", true),
        ("Jan 2027", "01/01/2027", true),
        ("12-JAN-2027", "12. Januar 27", true),
        ("2027-01-12", "2027-03-12", false),
        ("Jan 2027", "Mar 2027", false),
    ] {
        let is_match = matches_at_any_age(parse_fields(earlier, ""), parse_fields(new, ""));
        assert_eq!(is_match, expected, "{earlier}, then {new}");
    }
}

/// Each pair equals two legitimate payments of a recurring fee.
#[test]
#[should_panic(expected = "the rewritten id is not recognized")]
fn row_matches_under_an_id_that_is_rewritten_in_the_same_format() {
    let pairs = [("202701080000012345", "202701080000012000"), ("01/02/2027", "02/01/2027")];
    let has_match = pairs
        .into_iter()
        .any(|(earlier, new)| matches_at_any_age(parse_fields(earlier, ""), parse_fields(new, "")));
    assert!(has_match, "the rewritten id is not recognized");
}

#[test]
fn invoice_group_may_be_completed_but_not_extended() {
    let texts = [
        "invoice=INV-7;leg=1",
        "invoice=inv 7;leg=2;amount=5",
        "invoice=7;shipment=S3",
        "invoice=INV-8;leg=1",
        "invoice=INV-7;leg=1;payee=2",
    ];
    let rows = texts.iter().zip(["a", "b", "c", "d", "e"]).map(|(text, id)| parse_fields(id, text));
    let groups = InvoiceGroups::new(&Vec::from_iter(rows.enumerate()));
    let row_counts = [0, 1, 2, 3, 4].map(|index| groups.get_row_count(index));
    assert_eq!(row_counts, [Some(3), Some(3), Some(3), None, None]);
    for (recorded_count, expected_count) in [("", 2), ("2", 2), ("3", 0), ("4", 0)] {
        let metadata = BTreeMap::from([(INVOICE_ROW_COUNT_KEY.into(), recorded_count.into())]);
        let added_rows = groups.find_added_rows(
            [1, 3].into_iter().map(|index| (index, InvoiceGroups::parse_row_count(&metadata))),
        );
        assert_eq!(added_rows.len(), expected_count, "{recorded_count}");
    }
}

#[test]
fn invoice_matches_an_earlier_memo_or_id_but_no_failed_payment() {
    for (earlier, status, new, expected) in [
        ("memo=987 2013", PaymentStatus::Saved, "invoice=987;amount=5;leg=2", Some(Invoice)),
        ("memo=27 / 99 27 / 100", PaymentStatus::Queued, "invoice=27/100", Some(Invoice)),
        ("invoice=2", PaymentStatus::Saved, "memo=Week 2 2027;shipment=S2", None),
        ("memo=Weeks 27 - 30", PaymentStatus::Saved, "invoice=2730", None),
        ("id=INV-9", PaymentStatus::Saved, "invoice=inv9", Some(Number)),
        ("invoice=7", PaymentStatus::Cancelled, "invoice=7", None),
        ("id=1001;invoice=7", PaymentStatus::Cancelled, "id=1002;invoice=7", None),
        (
            "memo=RF181234 RF191235",
            PaymentStatus::Saved,
            "reference=RF191235;amount=5",
            Some(Invoice),
        ),
        ("invoice=7", PaymentStatus::Expired, "invoice=7", None),
    ] {
        let probe = match_history(parse_fields("a", earlier), status, parse_fields("b", new));
        assert_eq!(probe.map(|probe| probe.criterion), expected, "{earlier}, then {new}");
        assert!(probe.is_none_or(|probe| probe.accepts_age(status, u64::MAX)));
    }
}

#[test]
fn truck_and_day_identifiers_are_distinct_in_one_file() {
    for field in ["id", "invoice", "reference"] {
        let days = |truck| (1..32).map(move |day| format!("{field}=T{truck}-{day}"));
        let mut texts = Vec::from_iter((1..151).flat_map(days));
        texts.extend(["id=row-a", "reference=row-a"].map(str::to_owned));
        let ids = Vec::from_iter((0..texts.len()).map(|index| format!("row-{index}")));
        let rows = ids.iter().zip(&texts).map(|(id, text)| parse_fields(id, text));
        let duplicates = find_file_duplicates(&Vec::from_iter(rows.enumerate()));
        assert_eq!(duplicates, HashMap::new(), "{field}");
    }
}

/// Stored search indexes have these hashes. If the digest changes, the index needs a new version.
#[test]
fn fingerprints_of_generated_payments_are_stable() {
    let tokens = [
        "Invoices", "No.", "Ä", "INV", "1", "20", "99", "0", " ", " ", ",", "/", "-", ".", "x",
        "2027",
    ];
    let create_text = |seed: u64| {
        let hash = xxh3_64(&seed.to_le_bytes());
        let indexes = 0..(hash >> 60).saturating_sub(5);
        String::from_iter(indexes.map(|index| tokens[(hash >> (4 * index)) as usize & 15]))
    };
    let mut digest = 0;
    for seed in 0..20_000 {
        let [id, texts @ ..] = [0, 1, 2, 3, 4, 5].map(|index| create_text(6 * seed + index));
        let texts = texts.each_ref().map(String::as_str);
        let payment = PaymentFields {
            payee: AccountId(1),
            amount: 100,
            id: &id,
            texts,
            refunded_sequence: None,
        };
        let recorded = payment.list_fingerprints(&BTreeMap::new(), PaymentStatus::Saved, true);
        let probed =
            payment.list_probes(&Criterion::ALL).into_iter().map(|probe| probe.fingerprint);
        let fingerprints = Vec::from_iter(recorded.into_iter().chain(probed));
        digest = xxh3_64(format!("{digest}{fingerprints:?}").as_bytes());
    }
    assert_eq!(digest, 0xa3775979140657a9);
}
