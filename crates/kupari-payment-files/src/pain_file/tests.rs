use kupari_client::api::{Currency, Member, NewPayment, Priority};
use kupari_node::reports::list_invoices;
use kupari_types::Remittance;

use super::*;

const FILE: &str = include_str!("../../../../docs/examples/pain.001.001.09.xml");
const HELSINKI: &str = "EET-2EEST,M3.5.0/3,M10.5.0/4";

fn validate_text(text: &str) -> Result<Validator> {
    validate_with_template(text, NewPayment::default())
}

fn validate_with_template(text: &str, template: NewPayment) -> Result<Validator> {
    let members =
        (0..3).map(|index| Member { name: format!("member-{index}"), ..Member::default() });
    let mut validator = Validator::new("member-0", Currency::DEFAULT, members.collect(), template);
    read_rows(text, &mut validator, &TimeZone::posix(HELSINKI).unwrap()).map(|()| validator)
}

#[test]
fn every_variant_and_every_spelling_of_an_amount_give_the_same_rows() {
    let expected = [
        ("INV-88", "member-1", 125_050, "Invoice 88 & leg 2"),
        ("RUN-7/2", "member-2", 9_900, "RF18539007547034"),
    ];
    let namespace = "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09";
    let date = "<ReqdExctnDt><Dt>2024-01-05</Dt></ReqdExctnDt>";
    for text in [
        FILE.to_owned(),
        FILE.replace("001.001.09", "001.003.03"),
        FILE.replace("001.001.09", "001.001.12"),
        FILE.replace(
            namespace,
            "http://www.six-interbank-clearing.com/de/pain.001.001.03.ch.02.xsd",
        ),
        FILE.replace(namespace, "ISO:pain.001.001.03:APC:STUZZA:payments:004"),
        FILE.replace("<Document", "<Envelope><AppHdr/><Document") + "</Envelope>",
        FILE.replace("CstmrCdtTrfInitn", "pain.001.001.02").replace("Ref>", "CdtrRef>"),
        FILE.replace("member-1", "1234-5678").replace("Pori Warehouse", "member-1"),
        FILE.replace("001.09", "001.03").replace(date, "<ReqdExctnDt>2024-01-05</ReqdExctnDt>"),
        FILE.replace(date, "<PoolgAdjstmntDt>2999-01-05</PoolgAdjstmntDt>"),
        FILE.replace("</Amt>", "</Amt><RgltryRptg><Dtls><Dt>2999-01-05</Dt></Dtls></RgltryRptg>"),
        FILE.replace(
            "</Dbtr>",
            "<Id><PrvtId><DtAndPlcOfBirth><BirthDt>1970-01-05</BirthDt></DtAndPlcOfBirth></PrvtId></Id></Dbtr>",
        ),
        FILE.replace("</Amt>", "</Amt><Tax><Dt>2999-01-05</Dt></Tax>"),
        FILE.replace("1250.50", "+12<!-- -->50.50000").replace("99.00", "\n 99 "),
    ] {
        let validator = validate_text(&text).unwrap();
        assert_eq!(validator.errors, [""; 0], "{text}");
        let payments = validator.rows.iter();
        let fields = payments.map(|payment| {
            (payment.id(), payment.payee(), payment.amount_minor, payment.list_texts()[0])
        });
        assert_eq!(fields.collect::<Vec<_>>(), expected, "{text}");
    }
}

#[test]
fn remittance_fills_each_field_and_drops_no_text() {
    let create_document = |code: &str, number: &str| {
        format!(
            "<RfrdDocInf><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Nb>{number}</Nb></RfrdDocInf>"
        )
    };
    let invoice = create_document("CINV", "88");
    let untyped = "<RfrdDocInf><Nb>89</Nb></RfrdDocInf>";
    let additional = "<AddtlRmtInf>shipment S-7</AddtlRmtInf><AddtlRmtInf>leg 2</AddtlRmtInf>";
    let creditor = "<CdtrRefInf><Ref>RF18</Ref></CdtrRefInf><AddtlRmtInf>late</AddtlRmtInf>";
    let others = create_document("BOLD", "B-1") + &create_document("CREN", "C-2");
    let note = "shipment arrived two days late, so the fee is reduced";
    for (remittance, expected) in [
        (format!("<Strd><AddtlRmtInf>{note}</AddtlRmtInf></Strd>"), ["", note, "", "", ""]),
        (
            format!("<Ustrd>a</Ustrd><Ustrd>b</Ustrd><Strd>{invoice}{additional}</Strd>"),
            ["a", "b", "88", "S-7", "2"],
        ),
        (
            format!("<Ustrd>a</Ustrd><Strd>{untyped}{creditor}</Strd>"),
            ["RF18", "a late", "89", "", ""],
        ),
        (
            format!("<Strd>{invoice}</Strd><Strd>{untyped}{others}</Strd>"),
            ["", "C-2 88 89", "", "B-1", ""],
        ),
    ] {
        let text = FILE.replace("<Ustrd>Invoice 88 &amp; leg 2</Ustrd>", &remittance);
        let it = validate_text(&text).unwrap().rows.remove(0).to_payment();
        assert_eq!([it.reference, it.memo, it.invoice, it.shipment, it.leg], expected);
    }
}

#[test]
fn invalid_element_is_reported_with_its_line() {
    for (from, to, expected) in [
        ("<NbOfTxs>2", "<NbOfTxs>3", "line 4: NbOfTxs is \"3\", but there are 2"),
        ("1349.50</CtrlSum><Initg", "1349.51</CtrlSum><Initg", "line 4: CtrlSum is \"1349.51\""),
        ("1349.50</CtrlSum>\n", "1</CtrlSum>\n", "line 8: CtrlSum is \"1\""),
        ("1250.50", "1250.501", "line 15: InstdAmt \"1250.501\": more than two decimal places"),
        ("1250.50", "1250,50", "line 15: InstdAmt \"1250,50\": expected digits"),
        ("1250.50", "-1250.50", "line 15: InstdAmt \"-1250.50\": must be greater than 0"),
        ("</Amt>", "</Amt><Amt/>", "line 15: Amt occurs more than once"),
        ("<Id>member-1", "<Id>member-9", "line 15: payee \"member-9\" is not a member"),
        ("EUR\">1250", "USD\">1250", "line 15: currency is \"USD\", but the network's"),
        ("EUR\">99", "SEK\">99", "line 22: currency is \"SEK\""),
        ("NOTPROVIDED<", "INV-88<", "line 22: id \"INV-88\" is also on line 15"),
        ("<Id>member-0", "<Id>member-2", "line 8: the debtor is \"member-2\""),
        ("<Dbtr><Nm>Oulu Freight", "<Dbtr><Nm>MEMBER-2", "line 8: the debtor is \"member-2\""),
        ("Pori Warehouse", "member-2", "line 15: the creditor is both"),
        ("<Dt>2024-01-05", "<Dt>05.01.2999", "line 8: ReqdExctnDt \"05.01.2999\" is not"),
        ("<Dt>2024-01-05</Dt>", "<Date>2999-01-05</Date>", "line 8: ReqdExctnDt must have"),
        (
            "<Dt>2024-01-05",
            "<Dt>2024-01-05T24:00:01",
            "line 8: ReqdExctnDt \"2024-01-05T24:00:01\" is not",
        ),
        (" Ccy=\"EUR\"", "", "line 15: InstdAmt has no Ccy"),
        (
            "1349.50</CtrlSum><Initg",
            "<Value>9.99</Value></CtrlSum><Initg",
            "line 4: CtrlSum has elements",
        ),
        ("<Dbtr><Nm>Oulu Freight", "<Dbtr><Nm><Value>member-2</Value>", "line 8: Nm has elements"),
        (">TRF<", ">CHK<", "line 8: PmtMtd is \"CHK\""),
        ("</PmtMtd>", "</PmtMtd><ReqExctnDt>2999-01-01</ReqExctnDt>", "line 8: ReqExctnDt may be"),
        ("</PmtMtd>", "</PmtMtd><RqstdDt>5.1.2999</RqstdDt>", "line 8: RqstdDt may be"),
        ("</PmtMtd>", "</PmtMtd><PayOn>2999-01-05</PayOn>", "line 8: PayOn may be"),
        ("</PmtId>", "</PmtId><Due><Dt>2999-01-05</Dt></Due>", "line 15: Dt may be"),
        ("</PmtId>", "<ReqdExctnDt>2999-01-05</ReqdExctnDt></PmtId>", "line 15: ReqdExctnDt may"),
        ("</PmtId>", "</PmtId><ChqInstr/>", "line 15: ChqInstr asks for a cheque"),
    ] {
        let errors = validate_text(&FILE.replacen(from, to, 1)).unwrap().errors;
        assert!(errors.len() == 1 && errors[0].starts_with(expected), "{to}: {errors:?}");
    }
}

fn read_first_payment(text: &str) -> NewPayment {
    let mut validator = validate_text(text).unwrap();
    assert_eq!(validator.errors, [""; 0], "{text}");
    validator.rows.remove(0).to_payment()
}

#[test]
fn execution_date_or_time_schedules_the_payment() {
    for (element, expected) in [
        ("<Dt>2030-01-05</Dt>", "2030-01-04T22:00Z"),
        ("2030-07-05", "2030-07-04T21:00Z"),
        ("<Dt>2030-01-05-05:00</Dt>", "2030-01-05T05:00Z"),
        ("<DtTm>2029-12-31T24:00:00Z</DtTm>", "2030-01-01T00:00Z"),
        ("<DtTm>2030-03-31T24:00:00.000</DtTm>", "2030-03-31T21:00Z"),
        ("<DtTm>2030-01-05T18:00:00Z</DtTm>", "2030-01-05T18:00Z"),
        ("<DtTm>2030-01-05T18:00:00.000</DtTm>", "2030-01-05T16:00Z"),
    ] {
        let payment = read_first_payment(&FILE.replace("<Dt>2024-01-05</Dt>", element));
        assert_eq!(payment.process_after, Some(expected.parse().unwrap()), "{element}");
    }
}

#[test]
fn process_after_can_only_delay_the_execution_date() {
    for (time, expected) in
        [("2024-01-03T09:00Z", "2024-01-04T22:00Z"), ("2024-01-05T09:00Z", "2024-01-05T09:00Z")]
    {
        let template = NewPayment { process_after: time.parse().ok(), ..NewPayment::default() };
        let rows = validate_with_template(FILE, template).unwrap().rows;
        assert_eq!(rows[0].to_payment().process_after, Some(expected.parse().unwrap()), "{time}");
    }
}

#[test]
fn priority_of_a_transaction_overrides_that_of_its_group() {
    let text = FILE
        .replace("</PmtMtd>", "</PmtMtd><PmtTpInf><InstrPrty>HIGH</InstrPrty></PmtTpInf>")
        .replacen("</PmtId>", "</PmtId><PmtTpInf><InstrPrty>NORM</InstrPrty></PmtTpInf>", 1);
    let rows = validate_text(&text).unwrap().rows;
    assert!(
        rows.iter().map(|row| row.to_payment().priority).eq([Priority::Normal, Priority::High])
    );
}

#[test]
fn date_in_an_unknown_element_is_refused_at_any_depth() {
    let cases = [
        ("<Sched><PayOn>2999-01-01</PayOn></Sched>", true),
        ("<DueDT>05.01.2999</DueDT>", true),
        ("<Sched><PayOn>1/25/2999</PayOn></Sched>", true),
        ("<Purp><Prtry>2999-01-01</Prtry></Purp>", false),
        ("<UltmtCdtr><Nm>05.01.2999</Nm></UltmtCdtr>", false),
        ("<InstrForCdtrAgt><InstrInf>2999-01-01</InstrInf></InstrForCdtrAgt>", false),
        ("<Export><BatchId>2999-01-01</BatchId><Version>1.2.3</Version></Export>", false),
    ];
    let outcomes = cases.map(|(element, _)| {
        let text = FILE.replace("</Amt>", &format!("</Amt>{element}"));
        let errors = validate_text(&text).unwrap().errors;
        assert!(errors.iter().all(|error| error.contains("misplaced ReqdExctnDt")), "{errors:?}");
        (element, !errors.is_empty())
    });
    assert_eq!(outcomes, cases);
}

#[test]
fn ids_need_not_survive_a_spreadsheet() {
    for id in ["24.001", "1001.0", "+358-1"] {
        assert_eq!(read_first_payment(&FILE.replace("INV-88", id)).id, id);
    }
}

#[test]
fn misspelled_account_does_not_fall_back_to_the_name() {
    let text = FILE.replace("member-1", "member-9").replace("Pori Warehouse", "member-1");
    assert_eq!(
        validate_text(&text).unwrap().errors,
        ["line 15: payee \"member-9\" is not a member"]
    );
}

/// Returns a file whose first transaction lists `invoices`.
fn create_list_file(invoices: &[String]) -> String {
    let elements = (invoices.iter())
        .map(|number| format!("<Strd><RfrdDocInf><Nb>{number}</Nb></RfrdDocInf></Strd>"));
    FILE.replace("<Ustrd>Invoice 88 &amp; leg 2</Ustrd>", &elements.collect::<String>())
}

#[test]
fn many_invoices_fill_the_reference_and_the_memo_and_the_rest_is_a_warning() {
    for (invoice_count, expected_count, warning_count) in [(12, 12, 0), (30, 18, 1)] {
        let numbers: Vec<_> =
            (0..invoice_count).map(|index| format!("INV-2024-{index:05}")).collect();
        let text = create_list_file(&numbers);
        let NewPayment { reference, memo, .. } = read_first_payment(&text);
        assert_eq!(format!("{reference} {memo}"), numbers[..expected_count].join(" "));
        assert_eq!(validate_text(&text).unwrap().warnings.len(), warning_count);
    }
}

#[test]
fn declaration_names_the_encoding() {
    for (label, expected) in
        [("ISO-8859-15", "ISO-8859-15"), ("latin1", "windows-1252"), ("utf-16", "UTF-8")]
    {
        let encoding = find_declared_encoding(FILE.replace("UTF-8", label).as_bytes()).unwrap();
        assert_eq!(encoding.unwrap().name(), expected);
    }
    assert!(find_declared_encoding(FILE.replace("UTF-8", "EBCDIC").as_bytes()).is_err());
    assert_eq!(find_declared_encoding(b"id,payee,amount\n\xe4").unwrap(), None);
}

#[test]
fn element_inside_a_value_is_an_error() {
    for (value, split_value) in
        [("1250.50", "12<x/>50.50"), ("member-1", "member-<x>2</x>1"), ("INV-88", "INV-88<x>b</x>")]
    {
        let errors = validate_text(&FILE.replace(value, split_value)).unwrap().errors;
        assert!(errors.iter().any(|error| error.contains("both text and elements")), "{errors:?}");
    }
}

#[test]
fn element_inside_a_remittance_text_or_around_a_value_is_an_error() {
    let line = "<Ustrd>Invoice 88 &amp; leg 2</Ustrd>";
    for (from, to, expected) in [
        (line, "<Ustrd>Invoice <b>88</b></Ustrd>", "Ustrd has both text and elements"),
        (line, "<Ustrd><b>88</b></Ustrd>", "Ustrd has elements instead of text"),
        (line, "<Strd><AddtlRmtInf>leg 1<b>2</b></AddtlRmtInf></Strd>", "AddtlRmtInf has both"),
        (line, "<Strd><RfrdDocInf><Nb><b>88</b></Nb></RfrdDocInf></Strd>", "Nb has elements"),
        ("INV-88", "<b>INV-88</b>", "EndToEndId has elements"),
        ("<Dt>2024", "2999-01-05<Dt>2024", "ReqdExctnDt has both"),
    ] {
        let errors = validate_text(&FILE.replace(from, to)).unwrap().errors;
        assert!(errors.len() == 1 && errors[0].contains(expected), "{to}: {errors:?}");
    }
}

#[test]
fn every_listed_invoice_is_recognized_or_the_row_is_refused() {
    let full_metadata = (0..16).map(|index| (index.to_string(), "a".to_owned()));
    let full_template = NewPayment { metadata: full_metadata.collect(), ..NewPayment::default() };
    for (pattern, count, template, is_refused) in [
        ("123 #", 2, NewPayment::default(), false),
        ("RE NR 2027 / #", 2, NewPayment::default(), false),
        ("INV-#/2027", 150, NewPayment::default(), false),
        ("INVOICE-#", 500, NewPayment::default(), false),
        ("INVOICE-#", 600, NewPayment::default(), true),
        ("INVOICE-#", 2, full_template.clone(), false),
        ("123 #", 2, full_template, true),
    ] {
        let numbers =
            (1_000..1_000 + count).map(|number| pattern.replace('#', &number.to_string()));
        let numbers = Vec::from_iter(numbers);
        let mut file = validate_with_template(&create_list_file(&numbers), template).unwrap();
        let has_error = file.errors.iter().any(|error| error.contains("split the transaction"));
        assert_eq!(has_error, is_refused, "{pattern} {count}");
        if is_refused {
            continue;
        }
        let NewPayment { id, reference, memo, metadata, .. } = file.rows.remove(0).to_payment();
        let texts = [&*reference, &memo, "", "", ""].map(str::to_owned);
        let recognized = list_invoices(&Remittance::from_texts(id, texts), &metadata);
        assert!(numbers.iter().all(|number| recognized.contains(number)));
    }
}

/// Returns a `Strd` element. An empty argument omits its element.
fn format_block(code: &str, number: &str, reference: &str) -> String {
    let wrap_text = |start: &str, text: &str, end: &str| match text {
        "" => String::new(),
        _ => [start, text, end].concat(),
    };
    let document = wrap_text("<Tp><CdOrPrtry><Cd>", code, "</Cd></CdOrPrtry></Tp>")
        + &wrap_text("<Nb>", number, "</Nb>");
    let children = wrap_text("<RfrdDocInf>", &document, "</RfrdDocInf>")
        + &wrap_text("<CdtrRefInf><Ref>", reference, "</Ref></CdtrRefInf>");
    wrap_text("<Strd>", &children, "</Strd>")
}

fn parse_remittance(xml: &str) -> RemittanceFields {
    let text = format!("<CdtTrfTxInf><RmtInf>{xml}</RmtInf></CdtTrfTxInf>");
    read_remittance(roxmltree::Document::parse(&text).unwrap().root_element()).unwrap()
}

#[test]
fn each_invoice_is_listed_by_every_name_and_keeps_its_own_reference() {
    for (blocks, expected_list, expected_reference) in [
        (&[("CINV", "", "10016"), ("CINV", "", "20022")][..], "10016 20022", "10016"),
        (&[("", "", "10016"), ("", "", "20022")], "10016 20022", "10016"),
        (&[("CINV", "1", "10016"), ("CINV", "2", "20022")], "1 10016 2 20022", "10016"),
        (&[("CINV", "1", "777"), ("CINV", "2", "777")], "1 2", "777"),
        (&[("CINV", "", "10016"), ("CINV", "2", "")], "10016 2", ""),
        (&[("DEBN", "D1", "10016"), ("CINV", "2", "20022")], "D1 10016 2 20022", "20022"),
        (&[("CINV", "", "20022")], "20022", "20022"),
        (&[("", "", "777")], "", "777"),
        (&[("CINV", "2", ""), ("", "", "777")], "", "777"),
        (&[("CREN", "CN-5", "50050"), ("CINV", "8001", "60066")], "", "60066"),
        (&[("CREN", "CN-5", "50050"), ("CINV", "8001", "")], "", ""),
        (&[("CREN", "", "50050"), ("CINV", "", "60066")], "60066", "60066"),
    ] {
        let xml =
            blocks.iter().map(|(code, number, reference)| format_block(code, number, reference));
        let fields = parse_remittance(&String::from_iter(xml));
        assert_eq!(fields.listed_invoices.join(" "), expected_list, "{blocks:?}");
        assert_eq!(fields.texts[0], expected_reference, "{blocks:?}");
        let texts = fields.texts.join(" ");
        assert!(
            blocks
                .iter()
                .all(|(_, number, reference)| texts.contains(number) && texts.contains(reference))
        );
    }
    for (xml, expected_list) in [
        ("<Ustrd>Invoice 88</Ustrd><Ustrd>INV-89</Ustrd><Ustrd>Rent week 2</Ustrd>", "88 INV-89"),
        (
            "<Strd><AddtlRmtInf>Lasku 88</AddtlRmtInf></Strd><Strd><AddtlRmtInf>89</AddtlRmtInf></Strd>",
            "88 89",
        ),
        ("<Ustrd>RF471234567890</Ustrd><Ustrd>Rent week 2</Ustrd>", ""),
    ] {
        assert_eq!(parse_remittance(xml).listed_invoices.join(" "), expected_list, "{xml}");
    }
}

#[test]
fn truncated_account_id_never_pays_another_member() {
    let prefix = "northern-baltic-cold-chain-freight";
    let [east, west] = &["east", "west"].map(|suffix| format!("{prefix}-{suffix}"));
    let [east_id, west_id] = [east, west].map(|name| kupari_types::format_account_id(name));
    assert_eq!([prefix.len(), east_id.len()], [kupari_types::MAX_ACCOUNT_ID_CHARS; 2]);
    for (account_id, name, expected) in [
        (&*east_id, "Baltic East Oy", Some(&**east)),
        (&west_id, "Baltic West Oy", Some(west)),
        (prefix, east, Some(east)),
        (prefix, prefix, Some(prefix)),
        (prefix, "Baltic East Oy", None),
        (prefix, "member-2", None),
        (&east_id, west, None),
    ] {
        let members = ["member-0", "member-2", prefix, east, west]
            .map(|name| Member { name: name.into(), ..Member::default() });
        let mut validator =
            Validator::new("member-0", Currency::DEFAULT, members.into(), NewPayment::default());
        let text = FILE.replace("member-1", account_id).replace("Pori Warehouse", name);
        read_rows(&text, &mut validator, &TimeZone::UTC).unwrap();
        let payee = validator.errors.is_empty().then(|| validator.rows[0].payee());
        assert_eq!(payee, expected, "{account_id} {name}: {:?}", validator.errors);
    }
}

#[test]
fn fuzz_pain_file() {
    let sum_amounts =
        |file: &Validator| file.rows.iter().map(|row| row.to_payment().amount_minor).sum();
    let expected: u64 = sum_amounts(&validate_text(FILE).unwrap());
    for text in kupari_types::testing::iter_text_mutations(FILE) {
        // The control sum catches any change to an amount.
        if let Some(valid_file) = validate_text(&text).ok().filter(|file| file.errors.is_empty()) {
            assert_eq!(sum_amounts(&valid_file), expected, "{text:?}");
        }
    }
}

#[test]
fn unusable_file_names_the_cause() {
    for (text, expected) in [
        (FILE[..FILE.len() / 2].to_owned(), "invalid XML"),
        (FILE.replace("pain.001.001.09", "pain.008.001.08"), "pain.008.001.08"),
        (FILE.replacen("<NbOfTxs>2</NbOfTxs>", "", 1), "NbOfTxs is missing"),
        (FILE.replace("<Document", "<!DOCTYPE a [<!ENTITY b \"c\">]><Document"), "DTD"),
    ] {
        let error = format!("{:#}", validate_text(&text).err().expect(expected));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn abnormal_structure_is_refused_before_it_is_parsed() {
    let insert = |tag: &str, text: String| FILE.replacen(tag, &format!("{text}{tag}"), 1);
    for (text, expected) in [
        (insert("<PmtInf>", "<a>".repeat(300)), "nested more than 256 deep"),
        (insert("<PmtInf>", "<a/>".repeat(2 << 20)), "too many elements"),
        (insert("</CdtTrfTxInf>", " ".repeat(5 << 20)), "the element exceeds 4194304 bytes"),
        (insert("</PmtInf>", "<CdtTrfTxInf/>".repeat(1_000_000)), "exceeds 1000000 transactions"),
        (insert("</CdtTrfTxInf>", "&unknown;".to_owned()), "invalid XML in the element on line"),
    ] {
        let error = format!("{:#}", validate_text(&text).err().unwrap());
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn white_space_and_comments_between_transactions_count_toward_no_limit() {
    let filler = format!("</CdtTrfTxInf><!-- -->{}<CdtTrfTxInf/>", "\n".repeat(5 << 20));
    let original_line = validate_text(FILE).unwrap().rows[0].line;
    let validator = validate_text(&FILE.replacen("</CdtTrfTxInf>", &filler, 1)).unwrap();
    assert_eq!(validator.rows[0].line, original_line);
    assert!(validator.rows[1].line > 5 << 20);
}
