//! The structure of a CSV payment file: its titles, its header and its rows.

mod ambiguity;
mod columns;
mod currencies;
mod date_shapes;
mod readings;
mod rows;
mod titles;
mod total_rows;
pub(crate) mod vocabulary;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use jiff::ZonedDateTime;
use kupari_files::table::{DELIMITERS, MAX_TITLE_ROW_COUNT, Record, Records};
use xxhash_rust::xxh3::xxh3_64;

use self::columns::{Classifier, find_field, index_fields};
use self::currencies::{check_caption, check_title_scale};
use self::readings::Layout;
use self::rows::{RowReader, find_check};
use self::titles::{format_title, list_unclear_titles};
use crate::MAX_ROW_COUNT;
use crate::dates::DateParser;
use crate::profile::{Column, Field, Profile, ProfileDraft, Rule, fold_name};
use crate::validate::Validator;

/// Bounds the work per row.
const MAX_COLUMN_COUNT: usize = 1_024;
/// Bounds the work per row. Rows may fill different ones.
const MAX_METADATA_COLUMNS: usize = 64;

/// The title rows, the header and the rows after it.
type Table<'a> = (Vec<Record<'a>>, Record<'a>, Records<'a>);

/// Passes each data row of `text` to `validator`. Fails only if the file as a whole is unusable: with a
/// [`ProfileDraft`] if `profile` does not describe it. Dates without an offset are in the time zone of `now`.
pub fn read_rows(
    text: &str,
    profile: &Profile,
    validator: &mut Validator,
    now: &ZonedDateTime,
) -> Result<()> {
    let (titles, header, records) = find_header(text, profile, validator)?;
    let describe_header = || format!("line {}", header.line);
    header.check_quotes().with_context(describe_header)?;
    ensure!(
        header.iter_fields().skip(MAX_COLUMN_COUNT).all(str::is_empty),
        "line {}: there are more than {MAX_COLUMN_COUNT} columns",
        header.line
    );
    let row_count = records.iter_remaining().take(MAX_ROW_COUNT + 1).count();
    ensure!(row_count > 0, "the file has no payment below its header");
    ensure!(row_count <= MAX_ROW_COUNT, "the file exceeds {MAX_ROW_COUNT} rows; split it");
    for title in &titles {
        check_title_scale(title.source.trim_end())
            .with_context(|| format!("line {}", title.line))?;
    }

    let mut payment_date_parser = DateParser::new(profile.date_format.as_deref(), now.date())?;
    let date_parser = &payment_date_parser.with_common_formats();
    let columns = Classifier { profile, validator, date_parser, now }
        .classify_columns(&header, &records, MAX_COLUMN_COUNT)
        .with_context(describe_header)?;
    check_declared_columns(profile, &columns).with_context(describe_header)?;
    let fields = &index_fields(&columns)?;
    let draft = ProfileDraft {
        base: profile.clone(),
        columns,
        missing_fields: Field::REQUIRED
            .into_iter()
            .filter(|field| !fields.contains_key(field))
            .collect(),
        unclear_date: (fields.get(&Field::PaymentDate).filter(|_| profile.date_format.is_none()))
            .and_then(|&index| infer_date_format(&mut payment_date_parser, &records, index).err()),
        unclear_titles: list_unclear_titles(
            &titles,
            profile,
            validator,
            &date_parser.without_serial_format(),
            now,
        ),
    };
    ensure!(draft.is_complete(), draft);

    let (payee_index, amount_index) = (fields[&Field::Payee], fields[&Field::Amount]);
    let amount_name = header.get_field(amount_index);
    check_caption(amount_name, validator.currency)
        .and_then(|()| check_title_scale(amount_name))
        .with_context(describe_header)?;
    let reader = RowReader {
        fields,
        metadata_indexes: index_metadata(&draft.columns).with_context(describe_header)?,
        checks: draft
            .columns
            .iter()
            .filter_map(|column| Some((column, find_check(column)?)))
            .collect(),
        title_error: titles
            .iter()
            .find_map(|title| check_caption(title.source.trim_end(), validator.currency).err()),
        date_parser,
        payment_date_parser: &payment_date_parser,
        now,
    };
    validator.titles = titles.iter().map(format_title).collect();
    validator.has_stable_ids = profile.has_stable_ids;
    validator.has_date_column = fields.contains_key(&Field::PaymentDate)
        || draft.columns.iter().any(|column| column.rule == Some(Rule::PastDate));
    let layout = Layout::new(&header, records.iter_remaining(), fields.clone(), validator.currency);
    let ignored = draft
        .columns
        .iter()
        .filter(|column| matches!(column.rule, Some(Rule::Ignore | Rule::FreeText)));
    validator.ignored_columns = ignored.map(|column| column.name.clone()).collect();
    let data_records = records.iter_remaining();
    for record in records {
        match check_structure(&record, &header, amount_index)
            .and_then(|()| check_enclosed_rows(&record, payee_index, validator))
            .and_then(|()| layout.check_row(&record, validator))
        {
            Ok(()) => reader.read_row(&record, validator),
            Err(error) => validator.add_error(record.line, error),
        }
    }
    if validator.error_count == 0 {
        total_rows::report_total_rows(data_records, validator);
    }
    Ok(())
}

/// Returns an identifier that all files with the same column names as `text` share.
pub fn compute_layout_id(text: &str, validator: &Validator) -> Result<String> {
    let (_, header, _) = find_header(text, &Profile::default(), validator)?;
    let names =
        BTreeSet::from_iter(header.iter_fields().filter(|name| !name.is_empty()).map(fold_name));
    Ok(format!("{:016x}", xxh3_64(Vec::from_iter(names).join("\n").as_bytes())))
}

/// The header is the first row that names two required columns, or else the row above the first payee.
fn find_header<'a>(text: &'a str, profile: &Profile, validator: &Validator) -> Result<Table<'a>> {
    let names_required_columns = |record: &Record, _: &Records| {
        let names = record.iter_fields().take(MAX_COLUMN_COUNT);
        let fields = names.filter_map(|name| find_field(name, profile, validator.currency));
        fields.filter(|field| Field::REQUIRED.contains(field)).count() >= 2
    };
    let has_payee = |record: &Record| {
        record
            .iter_fields()
            .filter_map(|field| validator.find_member(field))
            .any(|name| name != validator.payer)
    };
    let precedes_payee = |record: &Record, records: &Records| {
        record.iter_fields().filter(|field| field.contains(char::is_alphabetic)).count()
            >= Field::REQUIRED.len()
            && !has_payee(record)
            && records.iter_remaining().next().is_some_and(|next| has_payee(&next))
    };
    split_table(text, names_required_columns)
        .or_else(|| split_table(text, precedes_payee))
        .context("the file has no header row with the columns id, payee and amount")
}

fn split_table(text: &str, is_header: impl Fn(&Record, &Records) -> bool) -> Option<Table<'_>> {
    DELIMITERS.into_iter().find_map(|delimiter| {
        let (mut records, mut titles) = (Records::new(text, delimiter), Vec::new());
        while titles.len() < MAX_TITLE_ROW_COUNT {
            let record = records.next()?;
            if is_header(&record, &records) {
                return Some((titles, record, records));
            }
            titles.push(record);
        }
        None
    })
}

/// Fails if a column that `profile` reads or checks is absent, because its rule would have no effect.
fn check_declared_columns(profile: &Profile, columns: &[Column]) -> Result<()> {
    let names = BTreeSet::from_iter(columns.iter().map(|column| fold_name(&column.name)));
    for (name, rule) in &profile.rules {
        ensure!(
            matches!(rule, Rule::Ignore | Rule::FreeText) || names.contains(name),
            "the header lacks the profile's column {name:?}"
        );
    }
    Ok(())
}

/// Restricts `parser` to the format of the column at `index`. The error is a cell that does not have
/// exactly one interpretation.
fn infer_date_format(
    parser: &mut DateParser,
    records: &Records,
    index: usize,
) -> Result<(), String> {
    let cells = records.iter_remaining().map(|record| record.get_field(index).to_owned());
    let cells = BTreeSet::from_iter(cells.filter(|cell| !cell.is_empty()));
    cells.iter().for_each(|cell| parser.restrict_formats(cell));
    cells.into_iter().find(|cell| parser.find_payment_date(cell).is_none()).map_or(Ok(()), Err)
}

/// Returns each metadata key with the index of its column.
fn index_metadata(columns: &[Column]) -> Result<Vec<(&str, usize)>> {
    let mut indexes = BTreeMap::new();
    for Column { index, name, rule, .. } in columns {
        if let Some(Rule::Metadata(key)) = rule {
            ensure!(indexes.insert(&**key, *index).is_none(), "the column {name:?} occurs twice");
        }
    }
    ensure!(
        indexes.len() <= MAX_METADATA_COLUMNS,
        "there are more than {MAX_METADATA_COLUMNS} metadata columns"
    );
    Ok(indexes.into_iter().collect())
}

/// Rejects a row whose fields may not be the ones that its writer meant.
fn check_structure(record: &Record, header: &Record, amount_index: usize) -> Result<()> {
    record.check_quotes()?;
    let (field_count, expected_count) = (record.field_count(), header.field_count());
    // No delimiter can shift a value into the first column, which may have unnamed row numbers.
    let has_unnamed_value = (record.iter_fields().enumerate().skip(1))
        .any(|(index, field)| !field.is_empty() && header.get_field(index).is_empty());
    // An unquoted `12,50` or `1,250.00` shifts the later fields, of which the last may be blank.
    let next_field = record.get_field(amount_index + 1);
    let is_amount_split = next_field.starts_with(|character: char| character.is_ascii_digit())
        && (field_count > expected_count || has_unnamed_value);
    let has_excess_value = field_count > expected_count && has_unnamed_value;
    ensure!(
        !is_amount_split && !has_excess_value,
        "the row has more fields than the header names; quote a field that contains the delimiter"
    );
    ensure!(
        field_count >= expected_count || record.source.ends_with('\n'),
        "the last row has {field_count} of {expected_count} fields; the file may be truncated"
    );
    Ok(())
}

/// Rejects a field between two stray quotes, which has consumed the rows between them.
fn check_enclosed_rows(record: &Record, payee_index: usize, validator: &Validator) -> Result<()> {
    for (index, field) in (0..record.field_count())
        .map(|index| record.get_raw_field(index))
        .enumerate()
        .filter(|(_, field)| field.contains('\n'))
    {
        // The field's first line starts at its own column.
        let payee_offsets = [payee_index.checked_sub(index)]
            .into_iter()
            .chain(std::iter::repeat(Some(payee_index)));
        for (line, offset) in
            field.lines().zip(payee_offsets).filter(|(line, _)| line.contains(record.delimiter))
        {
            let payee = offset.and_then(|offset| line.split(record.delimiter).nth(offset));
            ensure!(
                payee.is_none_or(|payee| validator.find_member(payee.trim()).is_none()),
                "a quoted field is not closed, and includes the row {line:?}"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kupari_client::api::{Currency, FundsPolicy, Member, NewPayment, Priority};

    use super::*;

    const HEADER: &str = "id,payee,amount,reference\n";

    pub(super) fn create_validator(template: NewPayment) -> Validator {
        let members = ["payer", "Acme", "beta"]
            .map(|name| Member { name: name.to_owned(), ..Member::default() });
        Validator::new("payer", Currency::DEFAULT, members.into(), template)
    }

    pub(super) fn validate_text(text: &str) -> Result<Validator> {
        validate_with(text, create_validator(NewPayment::default()))
    }

    pub(super) fn validate_with(text: &str, mut validator: Validator) -> Result<Validator> {
        read_rows(text, &Profile::default(), &mut validator, &"2027-03-05T12:00Z[UTC]".parse()?)
            .map(|()| validator)
    }

    #[test]
    fn spreadsheet_variants_equal_the_clean_file() {
        let expected = [("a1", "Acme", 125_050, "leg 1, Oulu"), ("a2", "beta", 700, "")];
        for text in [
            "id,payee,amount,reference\na1,Acme,1250.50,\"leg 1, Oulu\"\na2,beta,7.00,\n",
            "Run 7;;;\n\nID;Payee;Amount;Reference\na1;ACME;1.250,50;leg 1, Oulu\n;;;\na2;beta;7;",
            "Reference\tnote\tamount\tpayee\tKey\nleg 1, Oulu\tx\t 1,250.5 \tacme\ta1\n\t\t7\tbeta\ta2\n",
            "sep=,\n,Payment ID,payee,amount,reference\n0,a1,Acme,1250.5,\"leg 1, Oulu\"\n1,a2,beta,7\n",
        ] {
            let validator = validate_text(text).unwrap();
            assert_eq!(validator.errors, [""; 0], "{text}");
            let payments = validator.rows.iter();
            let fields = payments.map(|payment| {
                (payment.id(), payment.payee(), payment.amount_minor, payment.list_texts()[0])
            });
            assert_eq!(fields.collect::<Vec<_>>(), expected, "{text}");
        }
    }

    #[test]
    fn every_invalid_row_is_reported_with_its_line() {
        let long_reference = format!("h,Acme,1,{}", "ä".repeat(141));
        let cases = [
            ("a,Acme,12,50,", "more fields than the header"),
            ("b,Acme,1,leg 1, Oulu", "more fields than the header"),
            ("c,Acme,1.250,", "amount \"1.250\""),
            ("c,Acme,1,", "id \"c\" is also on line"),
            ("d,Acne,1,", "payee \"Acne\" is not a member"),
            ("Total,,1,", "payee is empty"),
            ("e,payer,1,", "is the payer"),
            ("f,ledger,1,", "kupari withdraw"),
            (",Acme,1,", "id is empty"),
            ("=A1,Acme,1,", "formula"),
            ("1.23457E+15,Acme,1,", "scientific notation"),
            ("1001.0,Acme,1,", "that a spreadsheet has formatted"),
            ("\"1,001\",Acme,1,", "that a spreadsheet has formatted"),
            ("Jan-27,Acme,1,", "a date that a spreadsheet has formatted"),
            ("2-Jan,Acme,1,", "a date that a spreadsheet has formatted"),
            ("30:45.1,Acme,1,", "a date that a spreadsheet has formatted"),
            ("j,Acme,$1.00,", "another currency"),
            (&long_reference, "reference has 141 characters"),
            ("i,Acme,1,\"leg\nj,Acme,1,", "a quoted field is not closed"),
        ];
        let rows: String = cases.iter().map(|(row, _)| format!("{row}\n\n")).collect();
        let errors = validate_text(&format!("{HEADER}{rows}")).unwrap().errors;
        assert_eq!(errors.len(), cases.len(), "{errors:#?}");
        for ((error, (_, expected)), line) in errors.iter().zip(cases).zip((2..).step_by(2)) {
            assert!(
                error.starts_with(&format!("line {line}: ")) && error.contains(expected),
                "{error}"
            );
        }
    }

    #[test]
    fn amount_that_a_comma_may_have_split_or_shifted_is_rejected() {
        let header = "id,payee,vat,amount,reference,memo,leg\n";
        for cells in [
            ",1,250.50",
            ",1,250",
            ",1250,50,Invoice 88",
            ",1250,5",
            ",1,250,000.00",
            ",12,50,000",
            ",1 250,50",
            ",1.250.000,50",
            ",€1,250.50",
            ",1250,50 €",
            ",1250,50 eur",
            ",1, 250.50",
            ",1,250.50 USD",
            "1,200.00,900.00",
            "1000,50,1240,62",
        ] {
            let errors = validate_text(&format!("{header}a,Acme,{cells}\n")).unwrap().errors;
            assert!(errors.len() == 1 && errors[0].contains("ambiguous"), "{cells}: {errors:?}");
        }
        for (cells, expected) in [
            (",\"1,250.50\"", 125_050),
            (",1.00,250.50", 100),
            (",\"1\",250.50", 100),
            (",1,\"50\"", 100),
            (",100,1100", 10_000),
            (",1250,123", 125_000),
            (",7,2 pallets", 700),
            (",7,12/2027", 700),
            ("2,250.50,Invoice 88", 25_050),
        ] {
            let validator = validate_text(&format!("{header}a,Acme,{cells}\n")).unwrap();
            assert_eq!(validator.errors, [""; 0], "{cells}");
            assert_eq!(validator.rows[0].to_payment().amount_minor, expected, "{cells}");
        }
        assert_eq!(validate_text("id;payee;amount;leg\na;Acme;1250;50\n").unwrap().errors, [""; 0]);
    }

    #[test]
    fn rows_between_stray_quotes_are_not_dropped() {
        for end in ["12\" pipes", "pipes 12\""] {
            let text =
                format!("{HEADER}a,Acme,1,\"Star\nb,beta,2,toll\nc,Acme,3,{end}\nd,Acme,4,\n");
            let errors = validate_text(&text).unwrap().errors;
            assert!(errors[0].starts_with("line 2: a quoted field is not closed"), "{errors:?}");
        }
        let text =
            format!("{HEADER}a,Acme,1.00,\"12\"\" pipes,\nOulu, Pori\"\nb,Acme,2.00,12\" pipes\n");
        let file = validate_text(&text).unwrap();
        assert_eq!((file.errors.len(), file.rows.len()), (0, 2));
    }

    #[test]
    fn ids_in_two_normal_forms_are_one_id() {
        let text = format!("{HEADER}\u{e4},Acme,1,\na\u{308},Acme,1,\n");
        let errors = validate_text(&text).unwrap().errors;
        assert!(errors[0].ends_with("is also on line 2"), "{errors:?}");
    }

    #[test]
    fn truncated_file_and_other_currency_are_rejected() {
        let errors = validate_text(&format!("{HEADER}a,Acme,12")).unwrap().errors;
        assert!(errors[0].contains("may be truncated"), "{errors:?}");
        let errors = validate_text("id,payee,amount\na,Acme,\"1,25").unwrap().errors;
        assert!(errors[0].contains("not closed"), "{errors:?}");
        let text = "id,payee,amount,currency\na,Acme,1,EUR\nb,Acme,2,eur\nc,Acme,3,SEK\nd,Acme,4,\ne,Acme,5,€\n";
        let expected = "line 4: currency is \"SEK\", but the network's currency is EUR";
        assert_eq!(validate_text(text).unwrap().errors, [expected]);
    }

    #[test]
    fn unusable_header_names_the_cause() {
        for (text, expected) in [
            ("a,Acme,1\n", "no header row"),
            ("payee,amount\nAcme,1\n", "no id column"),
            ("id,payee,amount_minor\na,Acme,100\n", "no amount column"),
            ("id,payee,amount,Amount\na,Acme,1,2\n", "both the amount column"),
            ("id,payee,amount,procss_after\na,Acme,1,\n", "\"procss_after\" is unknown"),
            ("id,payee,amount,Curency\na,Acme,1,USD\n", "\"Curency\" is unknown"),
            (HEADER, "no payment"),
        ] {
            let error = format!("{:#}", validate_text(text).err().expect(text));
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn optional_columns_are_read_and_never_guessed() {
        let header = "key,payee,amount,Invoice No.,Shipment ID,leg,memo,Priority,Process after,expires_at,Metadata.Order\n";
        let rows =
            "a,Acme,1.00,7,S1,2,toll,HIGH,2027-01-08 09:00+02:00,,x\nb,Acme,1.00,#07,S1,2,,,,,\n";
        let validator = validate_text(&format!("{header}{rows}")).unwrap();
        let expected = NewPayment {
            id: "a".into(),
            payee: "Acme".into(),
            amount_minor: 100,
            memo: "toll".into(),
            invoice: "7".into(),
            shipment: "S1".into(),
            leg: "2".into(),
            metadata: [("order".into(), "x".into())].into(),
            priority: Priority::High,
            process_after: "2027-01-08T07:00:00Z".parse().ok(),
            ..NewPayment::default()
        };
        assert_eq!(validator.rows[0].to_payment(), expected);
        assert!(validator.rows[1].to_payment().metadata.is_empty());

        for (cells, expected) in [
            ("1,,", "priority \"1\" is not"),
            (",2027-01-08,", "process_after \"2027-01-08\" is not a time with a UTC offset"),
            (",,01/08/2027 09:00", "expires_at \"01/08/2027 09:00\" is not"),
            (",2027-01-08T09:00Z,2027-01-08T09:00Z", "expires_at must be later"),
        ] {
            let errors = validate_text(&format!("{header}a,Acme,1,,,,,{cells},\n")).unwrap().errors;
            assert!(errors.len() == 1 && errors[0].contains(expected), "{errors:?}");
        }
    }

    #[test]
    fn funds_policy_column_overrides_the_option() {
        let text = "id,payee,amount,On insufficient funds\n\
                    a,Acme,1.00,Queue\nb,Acme,2.00,\nc,Acme,3.00,refuse\nd,Acme,4.00,fail\n";
        for on_insufficient_funds in [FundsPolicy::Queue, FundsPolicy::Refuse] {
            let template = NewPayment { on_insufficient_funds, ..NewPayment::default() };
            let file = validate_with(text, create_validator(template)).unwrap();
            let policies = file.rows.iter().map(|row| row.to_payment().on_insufficient_funds);
            assert!(policies.eq([FundsPolicy::Queue, on_insufficient_funds, FundsPolicy::Refuse]));
            let expected = "line 5: on_insufficient_funds \"fail\" is not queue or refuse";
            assert_eq!(file.errors, [expected]);
        }
    }

    #[test]
    fn fuzz_payment_file() {
        let original = format!("{HEADER}a1,Acme,1250.50,\"leg 1, Oulu\"\na2,beta,7.00,\n");
        for text in kupari_types::testing::iter_text_mutations(&original) {
            let valid_file = validate_text(&text).ok().filter(|file| file.errors.is_empty());
            for payment in valid_file.iter().flat_map(|file| &file.rows).map(|row| row.to_payment())
            {
                assert!(["Acme", "beta"].contains(&&*payment.payee), "{text:?}");
                assert!(payment.amount_minor > 0 && !payment.id.is_empty(), "{text:?}");
            }
        }
    }
}
