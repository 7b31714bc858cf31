//! The rules for the rows of a payment file, whatever its format.

use std::collections::{HashMap, HashSet};
use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use kupari_client::api::{Currency, FundsPolicy, Member, NewPayment, Timestamp};
use kupari_client::time::parse_timestamp;
use kupari_node::clock::to_unix_ms;
use kupari_protocol::api::{PaymentOptions, is_path_safe};
use kupari_types::text::normalize_text;
use kupari_types::{Genesis, MAX_ID_BYTES, REMITTANCE_TEXTS, format_account_id};
use xxhash_rust::xxh3::xxh3_128;

use super::amount::{parse_amount, strip_currency};
use super::csv_file::vocabulary::VOCABULARY;
use super::{MAX_ROW_COUNT, Row};

/// The number of errors or warnings whose texts are kept.
pub const MAX_MESSAGE_COUNT: usize = 100;

/// The text of one row. An absent column is empty.
#[derive(Default)]
pub struct Cells<'a> {
    pub id: &'a str,
    pub payee: &'a str,
    pub amount: &'a str,
    pub currency: &'a str,
    /// In the order of [`REMITTANCE_TEXTS`].
    pub texts: [&'a str; 5],
    /// The invoices of a row that pays several.
    pub listed_invoices: &'a [String],
    pub priority: &'a str,
    pub process_after: &'a str,
    pub expires_at: &'a str,
    pub on_insufficient_funds: &'a str,
    pub metadata: Vec<(&'a str, &'a str)>,
}

/// Collects the valid rows of a file and the messages about the others.
pub struct Validator {
    pub rows: Vec<Row>,
    /// For each invoice of a row that pays several, that row's index, and the row with that invoice.
    pub invoice_rows: Vec<(usize, Row)>,
    /// The first [`MAX_MESSAGE_COUNT`] of `error_count`.
    pub errors: Vec<String>,
    pub error_count: usize,
    /// The first [`MAX_MESSAGE_COUNT`] of `warning_count`.
    pub warnings: Vec<String>,
    pub warning_count: usize,
    /// The line of each row that may be a total, or whose repeat no check could recognize. Each has a
    /// warning. The key is the row's id, because one line of XML may have many rows.
    pub suspect_lines: HashMap<String, u64>,
    /// The ids of the rows with a text such as `On hold`. Each has a warning.
    pub blocked_ids: HashSet<String>,
    pub payer: String,
    pub currency: Currency,
    /// The command's options, for the fields that a file does not have.
    pub template: NewPayment,
    /// The rows above the header of a CSV file.
    pub titles: Vec<String>,
    /// The names of the CSV columns that set no field and have no condition.
    pub ignored_columns: Vec<String>,
    /// Whether a CSV column sets `process_after` or [`crate::REQUESTED_TIME_KEY`] from a date.
    pub has_date_column: bool,
    /// Whether the profile declares `stable_ids`.
    pub has_stable_ids: bool,
    /// The keys are the names and the account ids, which are unique in lower case.
    names_by_lowercase: HashMap<String, String>,
    /// The keys are 128-bit hashes of the normalized ids.
    lines_by_id: HashMap<[u8; 16], u32>,
}

impl Validator {
    pub fn new(
        payer: &str,
        currency: Currency,
        members: Vec<Member>,
        template: NewPayment,
    ) -> Self {
        let names = members.into_iter().flat_map(|Member { name, .. }| {
            [&name, &*format_account_id(&name)].map(|key| (key.to_ascii_lowercase(), name.clone()))
        });
        Self {
            rows: Vec::new(),
            invoice_rows: Vec::new(),
            errors: Vec::new(),
            error_count: 0,
            warnings: Vec::new(),
            warning_count: 0,
            suspect_lines: HashMap::new(),
            blocked_ids: HashSet::new(),
            payer: payer.to_owned(),
            currency,
            names_by_lowercase: names.collect(),
            template,
            titles: Vec::new(),
            ignored_columns: Vec::new(),
            has_date_column: false,
            has_stable_ids: false,
            lines_by_id: HashMap::new(),
        }
    }

    pub fn add_warning(&mut self, line: u64, warning: impl fmt::Display) {
        self.push_warning(format_args!("line {line}: {warning}"));
    }

    fn push_warning(&mut self, warning: fmt::Arguments<'_>) {
        self.warning_count += 1;
        if self.warning_count <= MAX_MESSAGE_COUNT {
            self.warnings.push(warning.to_string());
        }
    }

    pub fn add_suspect_line(&mut self, line: u64, id: &str, cause: impl fmt::Display) {
        self.suspect_lines.insert(id.to_owned(), line);
        self.push_warning(format_args!("line {line} {cause}"));
    }

    pub fn add_error(&mut self, line: u64, error: impl fmt::Display) {
        self.error_count += 1;
        if self.error_count <= MAX_MESSAGE_COUNT {
            self.errors.push(format!("line {line}: {error:#}"));
        }
    }

    /// Adds the row to `rows`, or an error for each of its invalid fields to `errors`.
    pub fn add_row(&mut self, line: u64, cells: &Cells) {
        let results = (
            self.register_id(line, cells.id),
            self.find_payee(cells.payee),
            parse_amount(strip_currency(cells.amount, self.currency))
                .with_context(|| format!("amount {}", quote(cells.amount))),
            read_optional_fields(cells, self.template.clone()),
            self.check_currency(cells.currency),
        );
        let payment = match results {
            (Ok(()), Ok(payee), Ok(amount_minor), Ok(fields), Ok(())) => {
                NewPayment { id: cells.id.to_owned(), payee, amount_minor, ..fields }
            }
            (id, payee, amount, fields, currency) => {
                let errors = [id.err(), payee.err(), amount.err(), fields.err(), currency.err()];
                return errors.into_iter().flatten().for_each(|error| self.add_error(line, error));
            }
        };
        if self.invoice_rows.len() + cells.listed_invoices.len() > MAX_ROW_COUNT {
            return self.add_error(
                line,
                format!("the file lists more than {MAX_ROW_COUNT} invoices; split it"),
            );
        }
        let mut texts = cells.texts.iter().chain(cells.metadata.iter().map(|(_, value)| value));
        if let Some(text) = texts.find(|text| VOCABULARY.forbids_payment(text)) {
            self.blocked_ids.insert(payment.id.clone());
            self.add_warning(
                line,
                format_args!("the text {} may forbid this payment", quote(text)),
            );
        }
        for invoice in cells.listed_invoices.iter().cloned() {
            let payment = NewPayment { invoice, ..payment.clone() };
            self.invoice_rows.push((self.rows.len(), Row::new(line, &payment)));
        }
        self.rows.push(Row::new(line, &payment));
    }

    /// Returns the registered name of the member that `text` names.
    pub fn find_member(&self, text: &str) -> Option<&str> {
        self.names_by_lowercase.get(&text.to_ascii_lowercase()).map(String::as_str)
    }

    /// Returns the members whose names start with `prefix` and are longer, in order.
    pub fn list_members_extending(&self, prefix: &str) -> Vec<&str> {
        let prefix = prefix.to_ascii_lowercase();
        let entries = self.names_by_lowercase.iter();
        let entries =
            entries.filter(|(key, _)| key.len() > prefix.len() && key.starts_with(&prefix));
        let mut names = Vec::from_iter(entries.map(|(_, name)| name.as_str()));
        names.sort_unstable();
        names
    }

    /// Returns the registered name of another member.
    pub fn find_payee(&self, text: &str) -> Result<String> {
        match self.find_member(text) {
            Some(name) if name == self.payer => bail!("payee {name:?} is the payer"),
            Some(name) => Ok(name.to_owned()),
            None if text.eq_ignore_ascii_case(Genesis::LEDGER_NAME) => {
                bail!("a payment run cannot pay the ledger; use kupari withdraw")
            }
            None if text.is_empty() => bail!("payee is empty; delete any total or footer row"),
            None => bail!("payee {} is not a member", quote(text)),
        }
    }

    fn register_id(&mut self, line: u64, id: &str) -> Result<()> {
        ensure!(!id.is_empty(), "id is empty");
        ensure!(
            id.len() <= MAX_ID_BYTES,
            "id has {} bytes, but the limit is {MAX_ID_BYTES}",
            id.len()
        );
        // Only the member knows whether an earlier version has accepted an id with outer slashes.
        ensure!(
            is_path_safe(id.trim_matches('/')),
            "id must not be {id:?}, which a URL path cannot carry"
        );
        match self
            .lines_by_id
            .insert(xxh3_128(normalize_text(id).as_bytes()).to_le_bytes(), line as u32)
        {
            Some(previous) => bail!("id {id:?} is also on line {previous}"),
            None => Ok(()),
        }
    }

    fn check_currency(&self, text: &str) -> Result<()> {
        ensure!(
            text.eq_ignore_ascii_case(self.currency.as_str())
                || strip_currency(text, self.currency).is_empty(),
            "currency is {}, but the network's currency is {}",
            quote(text),
            self.currency
        );
        Ok(())
    }
}

/// Returns `payment` with the texts and options of `cells`. An empty cell keeps the option.
fn read_optional_fields(cells: &Cells, mut payment: NewPayment) -> Result<NewPayment> {
    for (text, (column, max_chars)) in cells.texts.into_iter().zip(REMITTANCE_TEXTS) {
        let char_count = text.chars().count();
        ensure!(
            char_count <= max_chars,
            "{column} has {char_count} characters, but the limit is {max_chars}"
        );
    }
    [payment.reference, payment.memo, payment.invoice, payment.shipment, payment.leg] =
        cells.texts.map(str::to_owned);
    if !cells.priority.is_empty() {
        let priority = cells.priority.to_lowercase().parse().ok();
        payment.priority = priority.with_context(|| {
            format!("priority {} is not high, normal or low", quote(cells.priority))
        })?;
    }
    payment.on_insufficient_funds = match &*cells.on_insufficient_funds.to_lowercase() {
        "" => payment.on_insufficient_funds,
        "queue" => FundsPolicy::Queue,
        "refuse" => FundsPolicy::Refuse,
        policy => bail!("on_insufficient_funds {} is not queue or refuse", quote(policy)),
    };
    payment.process_after =
        parse_time("process_after", cells.process_after)?.or(payment.process_after);
    payment.expires_at = parse_time("expires_at", cells.expires_at)?.or(payment.expires_at);
    let entries = cells.metadata.iter().filter(|(_, value)| !value.is_empty());
    payment.metadata.extend(entries.map(|&(key, value)| (key.to_owned(), value.to_owned())));

    let options = PaymentOptions {
        process_after_ms: payment.process_after.map(to_unix_ms),
        expires_at_ms: payment.expires_at.map(to_unix_ms),
        metadata: payment.metadata.clone(),
        ..PaymentOptions::default()
    };
    options.validate()?;
    Ok(payment)
}

/// A date, or a time without an offset, is refused: its instant depends on an unknown time zone.
fn parse_time(column: &str, text: &str) -> Result<Option<Timestamp>> {
    let time = Some(text).filter(|text| !text.is_empty()).map(parse_timestamp).transpose().ok();
    if let Some(time) = time.flatten() {
        check_year(time).with_context(|| format!("{column} {}", quote(text)))?;
    }
    time.with_context(|| {
        format!(
            "{column} {} is not a time with a UTC offset; format the column as text, and write it \
             like 2027-01-08T09:00+02:00",
            quote(text)
        )
    })
}

/// Fails for a time such as `0027-03-01`, which would be due at once. The year 1 is a common placeholder for no date.
pub fn check_year(time: Timestamp) -> Result<()> {
    let year = jiff::tz::TimeZone::UTC.to_datetime(time).year();
    ensure!(!(10..100).contains(&year), "this is a two-digit year; write it like 20{year}");
    Ok(())
}

/// Quotes the start of `text`, with control characters escaped.
fn quote(text: &str) -> String {
    format!("{:?}", text.chars().take(80).collect::<String>())
}
