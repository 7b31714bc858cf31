//! The columns of a CSV payment file.

mod ambiguity;
mod constraints;
mod currencies;
pub mod dates;
mod readings;
mod titles;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use jiff::ZonedDateTime;
use kupari_files::table::{
    DELIMITERS, MAX_TITLE_ROW_COUNT, Record, Records, normalize_column_name,
};

use self::ambiguity::check_id;
use self::constraints::{Constraints, is_constraint_name};
use self::currencies::{
    check_caption, check_currency_field, check_title_scale, check_unit_field,
    find_currency_columns, is_unit_name,
};
use self::readings::Layout;
use self::titles::{check_title_payer, find_title_date};
use super::validate::{Cells, Validator};

const MAX_ROW_COUNT: usize = 1_000_000;
/// Bounds the work per row.
const MAX_COLUMN_COUNT: usize = 1_024;
/// Bounds the work per row. Rows may fill different ones.
const MAX_METADATA_COLUMNS: usize = 64;

/// The columns that are read. Names are compared in lower case, without punctuation or spaces.
const COLUMNS: [&[&str]; 13] = [
    &["id", "key", "paymentid"],
    &["payee"],
    &["amount"],
    &["currency", "currencycode", "ccy", "cur", "curr"],
    &["priority"],
    &["processafter"],
    &["expiresat"],
    &["oninsufficientfunds"],
    &["reference"],
    &["memo"],
    &["invoice", "invoicenumber", "invoiceno"],
    &["shipment", "shipmentid"],
    &["leg"],
];
/// Without one of these columns, a row would be paid at another time, in another currency or instead
/// of being refused. So a name that is at most [`MAX_TYPO_COUNT`] edits from an absent one is an error.
const CRITICAL_COLUMNS: [&str; 4] =
    ["currency", "process_after", "expires_at", "on_insufficient_funds"];
const MAX_TYPO_COUNT: usize = 2;
/// A column named `metadata.KEY` holds the metadata value of `KEY` in lower case.
const METADATA_PREFIX: &str = "metadata.";
const REQUIRED_COLUMN_COUNT: usize = 3;
const PAYEE_COLUMN: usize = 1;
const AMOUNT_COLUMN: usize = 2;
const CURRENCY_COLUMN: usize = 3;
const FIRST_TEXT_COLUMN: usize = 8;

/// The field index of each of [`COLUMNS`].
type ColumnIndexes = [Option<usize>; COLUMNS.len()];

/// Passes each data row of `text` to `validator`. Fails only if the file as a whole is unusable.
/// Dates without an offset are in the time zone of `now`.
pub fn read_rows(text: &str, validator: &mut Validator, now: &ZonedDateTime) -> Result<()> {
    let (titles, header, records) = find_header(text, validator)?;
    let indexes = find_columns(&header)?;
    let (mut metadata_indexes, mut other_indexes) = (BTreeMap::new(), Vec::new());
    for (index, name) in header.iter_fields().enumerate() {
        if let Some(key) = find_metadata_key(name) {
            // Metadata is free text, unless its key is the name of a checked column.
            if find_column(key) == Some(CURRENCY_COLUMN)
                || is_unit_name(key)
                || is_constraint_name(key)
            {
                other_indexes.push(index);
            }
            let is_new = metadata_indexes.insert(key.to_lowercase(), index).is_none();
            ensure!(is_new, "line {}: the column {name:?} occurs twice", header.line);
            ensure!(
                metadata_indexes.len() <= MAX_METADATA_COLUMNS,
                "line {}: there are more than {MAX_METADATA_COLUMNS} metadata columns",
                header.line
            );
        } else if !name.is_empty() && !indexes.contains(&Some(index)) {
            other_indexes.push(index);
        }
    }
    ensure!(
        header.iter_fields().skip(MAX_COLUMN_COUNT).all(str::is_empty),
        "line {}: there are more than {MAX_COLUMN_COUNT} columns",
        header.line
    );
    other_indexes.extend(find_unnamed_columns(&header, &records));
    let [payee_index, amount_index] = [PAYEE_COLUMN, AMOUNT_COLUMN]
        .map(|column| indexes[column].expect("find_columns requires the payee and the amount"));
    check_caption(header.get_field(amount_index), validator.currency)
        .with_context(|| format!("line {}", header.line))?;
    let title_error = titles
        .iter()
        .find_map(|title| check_caption(title.source.trim_end(), validator.currency).err());
    for title in &titles {
        check_title_payer(title, validator)
            .and_then(|()| check_title_scale(title.source.trim_end()))
            .with_context(|| format!("line {}", title.line))?;
    }
    let title_date = find_title_date(&titles, now)?;
    let constraints =
        Constraints::new(&header, &records, &other_indexes, title_date, now, validator);
    // A metadata value such as the name `Ron` is not a currency code.
    other_indexes.retain(|&index| {
        !find_metadata_key(header.get_field(index)).is_some_and(is_constraint_name)
    });
    let currency_indexes = find_currency_columns(&header, &other_indexes, records.iter_remaining());
    let unit_indexes = Vec::from_iter(other_indexes.iter().copied().filter(|&index| {
        let name = header.get_field(index);
        is_unit_name(find_metadata_key(name).unwrap_or(name))
    }));
    let layout = Layout::new(&header, records.iter_remaining(), indexes, validator.currency);
    let mut row_count = 0;
    for record in records {
        row_count += 1;
        ensure!(row_count <= MAX_ROW_COUNT, "the file exceeds {MAX_ROW_COUNT} rows; split it");
        if let Err(error) = check_structure(&record, &header, amount_index)
            .and_then(|()| check_enclosed_rows(&record, payee_index, validator))
            .and_then(|()| layout.check_row(&record, validator))
        {
            validator.add_error(record.line, error);
            continue;
        }
        let [id, payee, amount, currency, priority, process_after, expires_at, policy, texts @ ..] =
            indexes.map(|index| index.map_or("", |index| record.get_field(index)));
        let check_other_currencies = || {
            title_error.iter().try_for_each(|error| bail!("the title {error}"))?;
            currency_indexes.iter().try_for_each(|&index| {
                check_currency_field(
                    header.get_field(index),
                    record.get_field(index),
                    validator.currency,
                )
            })
        };
        let check_units = |()| {
            unit_indexes.iter().try_for_each(|&index| {
                let implied_currency = currency.is_empty().then_some(validator.currency);
                check_unit_field(header.get_field(index), record.get_field(index), implied_currency)
            })
        };
        let results = [
            check_id(id),
            if currency.is_empty() { check_other_currencies() } else { Ok(()) }
                .and_then(check_units),
            constraints.check_row(&record, payee, process_after, validator),
        ];
        for error in results.into_iter().filter_map(Result::err) {
            validator.add_error(record.line, error);
        }
        let metadata = metadata_indexes
            .iter()
            .map(|(key, &index)| (&**key, record.get_field(index)))
            .collect();
        let cells = Cells {
            id,
            payee,
            amount,
            currency,
            texts,
            listed_invoices: &[],
            priority,
            process_after,
            expires_at,
            on_insufficient_funds: policy,
            metadata,
        };
        validator.add_row(record.line, &cells);
    }
    ensure!(row_count > 0, "the file has no payment below its header");
    Ok(())
}

fn find_metadata_key(name: &str) -> Option<&str> {
    let (prefix, key) = name.split_at_checked(METADATA_PREFIX.len())?;
    prefix.eq_ignore_ascii_case(METADATA_PREFIX).then_some(key)
}

/// Returns the indexes of the columns that have a value but no name, as under a merged header cell.
fn find_unnamed_columns(header: &Record, records: &Records) -> BTreeSet<usize> {
    let names = header.iter_fields().enumerate().take(MAX_COLUMN_COUNT);
    let indexes = Vec::from_iter(names.filter(|(_, name)| name.is_empty()).map(|(index, _)| index));
    let mut used_indexes = BTreeSet::new();
    for record in records.iter_remaining().take_while(|_| !indexes.is_empty()) {
        used_indexes.extend(indexes.iter().filter(|&&index| !record.get_field(index).is_empty()));
    }
    used_indexes
}

fn find_column(name: &str) -> Option<usize> {
    let name = normalize_column_name(name);
    COLUMNS.iter().position(|aliases| aliases.contains(&name.as_str()))
}

/// Returns the title rows, the first row that names two required columns, and the rows after it.
fn find_header<'a>(
    text: &'a str,
    validator: &mut Validator,
) -> Result<(Vec<Record<'a>>, Record<'a>, Records<'a>)> {
    for delimiter in DELIMITERS {
        let mut records = Records::new(text, delimiter);
        let mut titles: Vec<Record> = Vec::new();
        for record in records.by_ref().take(MAX_TITLE_ROW_COUNT) {
            let columns = record.iter_fields().filter_map(find_column);
            if columns.filter(|&column| column < REQUIRED_COLUMN_COUNT).count() < 2 {
                titles.push(record);
                continue;
            }
            for title in &titles {
                // It may be a payment that sorting moved above the header.
                if title.iter_fields().any(|field| validator.find_payee(field).is_ok()) {
                    validator
                        .warnings
                        .push(format!("line {} is above the header and is ignored", title.line));
                }
            }
            record.check_quotes().with_context(|| format!("line {}", record.line))?;
            return Ok((titles, record, records));
        }
    }
    bail!("the file has no header row with the columns id, payee and amount")
}

fn find_columns(header: &Record) -> Result<ColumnIndexes> {
    let mut indexes = ColumnIndexes::default();
    for (index, name) in header.iter_fields().enumerate() {
        let Some(column) = find_column(name) else { continue };
        if let Some(previous) = indexes[column].replace(index) {
            let (line, previous) = (header.line, header.get_field(previous));
            bail!(
                "line {line}: {previous:?} and {name:?} are both the {} column",
                COLUMNS[column][0]
            );
        }
    }
    if let Some(column) = indexes[..REQUIRED_COLUMN_COUNT].iter().position(Option::is_none) {
        let name = COLUMNS[column][0];
        bail!(
            "line {}: the header has no {name} column; id, payee and amount are required",
            header.line
        );
    }
    for expected in CRITICAL_COLUMNS {
        let is_similar = |name: &&str| {
            let [name, expected] = [name, expected].map(normalize_column_name);
            name.len().abs_diff(expected.len()) <= MAX_TYPO_COUNT
                && strsim::osa_distance(&name, &expected) <= MAX_TYPO_COUNT
        };
        if find_column(expected).is_some_and(|column| indexes[column].is_none())
            && let Some(name) = header.iter_fields().find(is_similar)
        {
            bail!(
                "line {}: the column {name:?} may be a misspelled {expected}; rename it",
                header.line
            );
        }
    }
    Ok(indexes)
}

/// Rejects a row whose fields may not be the ones that its writer meant.
fn check_structure(record: &Record, header: &Record, amount_index: usize) -> Result<()> {
    record.check_quotes()?;
    let (field_count, expected_count) = (record.field_count(), header.field_count());
    let has_unnamed_value = (record.iter_fields().enumerate())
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
        let members = ["payer", "Acme", "beta"].map(|name| Member { name: name.to_owned() });
        Validator::new("payer", Currency::DEFAULT, members.into(), template)
    }

    pub(super) fn validate_text(text: &str) -> Result<Validator> {
        validate_with(text, create_validator(NewPayment::default()))
    }

    pub(super) fn validate_with(text: &str, mut validator: Validator) -> Result<Validator> {
        read_rows(text, &mut validator, &"2027-03-05T12:00Z[UTC]".parse()?).map(|()| validator)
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
            let payments = validator.rows.iter().map(|row| &row.payment);
            let fields = payments.map(|payment| {
                (&*payment.id, &*payment.payee, payment.amount_minor, &*payment.reference)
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
        let header = "id,payee,net,amount,reference,memo,leg\n";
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
            assert_eq!(validator.rows[0].payment.amount_minor, expected, "{cells}");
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
        let text =
            "id,payee,amount,currency\na,Acme,1,EUR\nb,Acme,2,eur\nc,Acme,3,SEK\nd,Acme,4,\n";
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
            ("id,payee,amount,procss_after\na,Acme,1,\n", "a misspelled process_after"),
            ("id,payee,amount,Curency\na,Acme,1,USD\n", "a misspelled currency"),
            (HEADER, "no payment"),
        ] {
            let error = validate_text(text).err().expect(text).to_string();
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
        assert_eq!(validator.rows[0].payment, expected);
        assert!(validator.rows[1].payment.metadata.is_empty());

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
            let policies = file.rows.iter().map(|row| row.payment.on_insufficient_funds);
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
            for payment in valid_file.iter().flat_map(|file| &file.rows).map(|row| &row.payment) {
                assert!(["Acme", "beta"].contains(&&*payment.payee), "{text:?}");
                assert!(payment.amount_minor > 0 && !payment.id.is_empty(), "{text:?}");
            }
        }
    }
}
