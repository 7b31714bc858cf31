//! The transactions of an ISO 20022 CustomerCreditTransferInitiation, pain.001.

mod outline;
mod parties;
mod remittance;
#[cfg(test)]
mod tests;
mod xml;

use anyhow::{Context, Result, anyhow, bail, ensure};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use kupari_client::amount::format_decimal;
use kupari_client::api::Timestamp;
use roxmltree::Node;

use self::outline::{Group, Outline};
use self::parties::{check_debtor, find_creditor};
use self::remittance::{RemittanceFields, read_remittance, record_invoices};
pub use self::xml::find_declared_encoding;
use self::xml::{
    find_element, find_text, join_text_nodes, list_texts, parse_xml_amount, parse_xml_time,
    require_text,
};
use super::validate::{Cells, Validator};

/// The message's element from version 3 on, in version 2, and in Italy's CBI variant.
const MESSAGE_NAMES: [&str; 3] = ["CstmrCdtTrfInitn", "pain.001.001.02", "CBIPaymentRequest"];
const NAMESPACE_PARTS: [&str; 2] = ["pain.001.", "CBIPaymentRequest"];
/// The elements that have dates of their own, none of which says when to pay.
const DATED_NAMES: [&str; 5] = ["RmtInf", "Tax", "RgltryRptg", "MndtRltdInf", "SplmtryData"];
/// Parts of the names of the standard's elements whose texts, such as a name or a code, may look like a date.
const TEXT_NAME_PARTS: [&str; 11] =
    ["Dbtr", "Cdtr", "Agt", "Acct", "Pty", "Id", "PmtTpInf", "Purp", "Rmt", "Xchg", "Authstn"];
const LOCAL_DATE_FORMATS: [&str; 3] = ["%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y"];
/// The `EndToEndId` of a transaction that has none.
const PLACEHOLDER_ID: &str = "NOTPROVIDED";
/// The metadata key of a row's date that is not its `process_after`. Rows that differ only in
/// that date thus conflict.
pub const REQUESTED_TIME_KEY: &str = "requested_execution_time";

/// Returns whether `text` is XML rather than CSV.
pub fn is_xml(text: &str) -> bool {
    text.trim_start().starts_with('<')
}

/// Passes each transaction of `text` to `validator`. Fails only if the file as a whole is unusable.
/// Dates and times without an offset are in `zone`.
pub fn read_rows(text: &str, validator: &mut Validator, zone: &TimeZone) -> Result<()> {
    let outline = Outline::new(text)?;
    outline.extract_root()?.visit_element(|root| {
        let message = find_message(root)?;
        check_stray_dates(message, &["GrpHdr", "PmtInf"])?;
        let header = find_element(message, "GrpHdr")?.context("GrpHdr is missing")?;
        let message_id = require_text(header, "MsgId")?;
        let mut reader = Reader { validator, message_id, line: 0, zone };
        require_text(header, "NbOfTxs")?;
        check_stray_dates(header, &["CreDtTm"])?;

        let mut totals = Totals::default();
        for group in &outline.groups {
            let fragment = outline.extract_group(group)?;
            fragment.visit_element(|element| {
                reader.read_transactions(&outline, group, element, &mut totals)
            })??;
        }
        ensure!(totals.count > 0, "the file has no PmtInf with a CdtTrfTxInf");
        reader.line = outline.header_line;
        reader.check_totals(header, &totals);
        Ok(())
    })?
}

#[derive(Default)]
struct Totals {
    count: u64,
    sum: u128,
    has_unknown_amount: bool,
}

impl Totals {
    fn add_transaction(&mut self, amount: Option<u64>) {
        self.count += 1;
        self.sum += u128::from(amount.unwrap_or(0));
        self.has_unknown_amount |= amount.is_none();
    }

    fn check_count(&self, element: Node) -> Result<()> {
        if let Some(text) = find_text(element, "NbOfTxs")? {
            let count = self.count;
            ensure!(
                text.parse() == Ok(count),
                "NbOfTxs is {text:?}, but there are {count} transactions"
            );
        }
        Ok(())
    }

    fn check_sum(&self, element: Node) -> Result<()> {
        if let Some(text) = find_text(element, "CtrlSum")?.filter(|_| !self.has_unknown_amount) {
            ensure!(
                parse_xml_amount(&text).ok().map(u128::from) == Some(self.sum),
                "CtrlSum is {text:?}, but the amounts add up to {}",
                format_decimal(self.sum)
            );
        }
        Ok(())
    }
}

/// What a `PmtInf` specifies for its transactions, each of which may override it.
#[derive(Clone, Copy, Default)]
struct Options {
    due_time: Option<Timestamp>,
    is_high_priority: bool,
}

struct Reader<'a> {
    validator: &'a mut Validator,
    message_id: String,
    /// The line of the element that is being read.
    line: u64,
    zone: &'a TimeZone,
}

impl Reader<'_> {
    fn report_error<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.validator.add_error(self.line, error)).ok()
    }

    fn check_totals(&mut self, element: Node, totals: &Totals) {
        self.report_error(totals.check_count(element));
        self.report_error(totals.check_sum(element));
    }

    /// Reads `group`, whose `element` lacks its transactions, and adds those to `totals`.
    fn read_transactions(
        &mut self,
        outline: &Outline,
        group: &Group,
        element: Node,
        totals: &mut Totals,
    ) -> Result<()> {
        self.line = group.part.line;
        let result = self.read_group(element);
        let options = self.report_error(result).unwrap_or_default();
        let mut group_totals = Totals::default();
        for transaction in outline.get_transactions(group) {
            self.line = transaction.line;
            let fragment = outline.extract_transaction(group, transaction)?;
            let result = fragment
                .visit_element(|it| self.read_transaction(it, totals.count + 1, options))?;
            let amount = self.report_error(result);
            totals.add_transaction(amount);
            group_totals.add_transaction(amount);
        }
        self.line = group.part.line;
        self.check_totals(element, &group_totals);
        Ok(())
    }

    fn read_group(&mut self, group: Node) -> Result<Options> {
        if let Some(method) = find_text(group, "PmtMtd")? {
            let is_transfer = matches!(&*method.to_ascii_uppercase(), "TRF" | "TRA");
            ensure!(is_transfer, "PmtMtd is {method:?}, but only transfers are supported");
        }
        if let Some(warning) = check_debtor(group, self.validator)? {
            self.validator.add_warning(self.line, warning);
        }
        self.read_options(group, Options::default())
    }

    /// Returns the options that `element` states, and `defaults` for the others.
    fn read_options(&self, element: Node, defaults: Options) -> Result<Options> {
        check_stray_dates(element, &["ReqdExctnDt", "PoolgAdjstmntDt"])?;
        let date_element = find_element(element, "ReqdExctnDt")?;
        let texts = match date_element.and_then(join_text_nodes) {
            Some(_) => list_texts(element, &["ReqdExctnDt"])?,
            None => list_texts(element, &["ReqdExctnDt/Dt", "ReqdExctnDt/DtTm"])?,
        };
        let due_time = match (date_element, &texts[..]) {
            (None, _) => defaults.due_time,
            (_, [text]) => Some(
                parse_xml_time(text, self.zone).map_err(|error| anyhow!("ReqdExctnDt {error}"))?,
            ),
            _ => bail!("ReqdExctnDt must have one Dt or DtTm"),
        };
        let is_high_priority = find_high_priority(element)?.unwrap_or(defaults.is_high_priority);
        Ok(Options { due_time, is_high_priority })
    }

    /// Returns the amount of the file's transaction at `position`, from 1.
    fn read_transaction(
        &mut self,
        transaction: Node,
        position: u64,
        group_options: Options,
    ) -> Result<u64> {
        let is_cheque = find_element(transaction, "ChqInstr")?.is_some();
        ensure!(!is_cheque, "ChqInstr asks for a cheque, but only transfers are supported");
        let amount_element = find_element(transaction, "Amt/InstdAmt")?;
        let text = require_text(transaction, "Amt/InstdAmt")?;
        let amount = parse_xml_amount(&text).with_context(|| format!("InstdAmt {text:?}"))?;
        let currency = amount_element.and_then(|element| element.attribute("Ccy"));
        let currency = currency.filter(|code| !code.is_empty()).context("InstdAmt has no Ccy")?;
        let own_id = find_text(transaction, "PmtId/EndToEndId")?
            .filter(|id| !id.replace(' ', "").eq_ignore_ascii_case(PLACEHOLDER_ID));
        let has_own_id = own_id.is_some();
        let id = own_id.unwrap_or_else(|| format!("{}/{position}", self.message_id));
        let payee = find_creditor(transaction, self.validator)?;
        let options = self.read_options(transaction, group_options)?;
        // A past time is kept, so that a row is the same whenever its file is sent, and an id that
        // another date's file has used is a conflict instead of a repeat.
        let due_time = options.due_time.max(self.validator.template.process_after);
        let mut metadata = self.validator.template.metadata.clone();
        let requested_time =
            (options.due_time).filter(|&time| Some(time) <= self.validator.template.process_after);
        metadata
            .extend(requested_time.map(|time| (REQUESTED_TIME_KEY.to_owned(), time.to_string())));
        let RemittanceFields { texts, listed_invoices, omitted_items, has_document_amounts } =
            read_remittance(transaction)?;
        if has_document_amounts {
            let warning =
                "the payee will receive only the total, and not each document's RfrdDocAmt";
            self.validator.add_warning(self.line, warning);
        }
        if let Some(first) = omitted_items.first() {
            let count = omitted_items.len();
            let warning = format!(
                "the payee will not receive {count} remittance items from {first:?} on, which exceed the memo"
            );
            self.validator.add_warning(self.line, warning);
        }
        let [reference, _, invoice, ..] = &texts;
        if !has_own_id && reference.is_empty() && invoice.is_empty() {
            let cause =
                "has no EndToEndId, reference or invoice, so another MsgId may have paid it";
            self.validator.add_suspect_line(self.line, &id, cause);
        }
        if let count @ 1.. = record_invoices(&texts, &listed_invoices, &mut metadata) {
            bail!(
                "{count} invoices exceed both the memo and the metadata, so their repeats could not be \
                 recognized; split the transaction"
            );
        }
        let cells = Cells {
            id: &id,
            payee: &payee,
            amount: &format_decimal(amount),
            currency,
            texts: texts.each_ref().map(String::as_str),
            listed_invoices: &listed_invoices,
            priority: if options.is_high_priority { "high" } else { "" },
            process_after: &due_time.map(|time| time.to_string()).unwrap_or_default(),
            metadata: metadata.iter().map(|(key, value)| (&**key, &**value)).collect(),
            ..Cells::default()
        };
        self.validator.add_row(self.line, &cells);
        Ok(amount)
    }
}

/// Fails if `element` has what may be an execution date outside its children with the `known_names`.
/// Ignoring it would pay at once.
fn check_stray_dates(element: Node, known_names: &[&str]) -> Result<()> {
    let get_name = |node: Node| node.tag_name().name().to_owned();
    let is_execution_date = |node: &Node| {
        let name = get_name(*node).to_ascii_lowercase();
        ["exctnd", "exctd", "execdt", "executiond"].iter().any(|part| name.contains(part))
    };
    // An id may look like a date.
    let has_date_value = |node: &Node| {
        let text = join_text_nodes(*node).filter(|text| text.contains('-'));
        !get_name(*node).ends_with("Id")
            && text.is_some_and(|text| parse_xml_time(&text, &TimeZone::UTC).is_ok())
    };
    let has_local_date_value = |node: &Node| {
        let text = join_text_nodes(*node).unwrap_or_default();
        let mut dates = LOCAL_DATE_FORMATS.iter().flat_map(|format| Date::strptime(format, &text));
        // A version such as `1.2.3` parses too.
        !get_name(*node).ends_with("Id") && dates.any(|date| date.year() >= 2000)
    };
    let has_date_name = |node: &Node| {
        let name = node.tag_name().name();
        name != "BirthDt"
            && ["Dt", "DtTm", "Date", "DateTime"].iter().any(|end| name.ends_with(end))
    };
    for child in element.children().filter(|&it| !known_names.contains(&&*get_name(it))) {
        let mut date = child.descendants().find(is_execution_date);
        if !DATED_NAMES.contains(&&*get_name(child)) {
            date = date.or(Some(child).filter(has_date_value));
            date = date.or_else(|| child.descendants().find(has_date_name));
            if !TEXT_NAME_PARTS.iter().any(|part| child.tag_name().name().contains(part)) {
                let is_date = |node: &Node| has_date_value(node) || has_local_date_value(node);
                date = date.or_else(|| child.descendants().find(is_date));
            }
        }
        if let Some(date) = date {
            bail!("{} may be a misspelled or misplaced ReqdExctnDt", get_name(date));
        }
    }
    Ok(())
}

/// Returns the only credit transfer initiation below `root`. Versions and national variants differ
/// in their namespaces and envelopes, but agree on the meaning of the elements that are read.
fn find_message<'a, 'i>(root: Node<'a, 'i>) -> Result<Node<'a, 'i>> {
    let is_message = |node: &Node| MESSAGE_NAMES.contains(&node.tag_name().name());
    let message = root.descendants().find(is_message).with_context(|| {
        let namespace = root.tag_name().namespace().unwrap_or_default();
        format!("the file is not pain.001: it has no CstmrCdtTrfInitn, and its namespace is {namespace:?}")
    })?;
    let namespace = message.tag_name().namespace().unwrap_or_default();
    ensure!(
        namespace.is_empty() || NAMESPACE_PARTS.iter().any(|part| namespace.contains(part)),
        "the XML namespace is {namespace:?}, but must be one of pain.001"
    );
    Ok(message)
}

/// Returns whether a `PmtInf` or a transaction has high priority, if it states a priority.
fn find_high_priority(element: Node) -> Result<Option<bool>> {
    Ok(find_text(element, "PmtTpInf/InstrPrty")?.map(|code| code.eq_ignore_ascii_case("HIGH")))
}
