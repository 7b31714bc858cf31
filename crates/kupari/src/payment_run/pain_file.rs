//! The transactions of an ISO 20022 CustomerCreditTransferInitiation, pain.001.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kupari_client::amount::{format_decimal, parse_decimal};
use kupari_client::api::Timestamp;
use roxmltree::{Document, Node, ParsingOptions};

use super::validate::{Cells, Validator};

const NAMESPACES: [&str; 2] = [
    "urn:iso:std:iso:20022:tech:xsd:pain.001.001.03",
    "urn:iso:std:iso:20022:tech:xsd:pain.001.001.09",
];
/// The `EndToEndId` of a transaction that has none.
const PLACEHOLDER_ID: &str = "NOTPROVIDED";
/// The document types of commercial, metered-service, hire and self-billed invoices.
const INVOICE_CODES: [&str; 4] = ["CINV", "MSIN", "HIRI", "SBIN"];
const BILL_OF_LADING_CODE: &str = "BOLD";
/// Bounds memory. The largest file has about half as many nodes if it is indented.
const MAX_NODE_COUNT: u32 = 30_000_000;
const MAX_ATTRIBUTE_COUNT: u32 = 64;
/// The largest offset of a time zone. A date is in the future only if it is so in every zone.
const MAX_UTC_OFFSET: Duration = Duration::from_secs(14 * 60 * 60);

/// Returns whether `text` is XML rather than CSV.
pub fn is_xml(text: &str) -> bool {
    text.trim_start().starts_with('<')
}

/// Passes each transaction of `text` to `validator`. Fails only if the file as a whole is unusable.
pub fn read_rows(text: &str, validator: &mut Validator) -> Result<()> {
    let options = ParsingOptions {
        nodes_limit: MAX_NODE_COUNT,
        attributes_limit: MAX_ATTRIBUTE_COUNT,
        namespaces_limit: MAX_ATTRIBUTE_COUNT,
        ..ParsingOptions::default()
    };
    let document = Document::parse_with_options(text, options).context("invalid XML")?;
    let root = document.root_element();
    let namespace = root.tag_name().namespace().unwrap_or_default();
    ensure!(
        NAMESPACES.contains(&namespace),
        "the XML namespace is {namespace:?}, but must be {}",
        NAMESPACES.join(" or ")
    );
    let message = find_element(root, "CstmrCdtTrfInitn")?.context("CstmrCdtTrfInitn is missing")?;
    let header = find_element(message, "GrpHdr")?.context("GrpHdr is missing")?;
    let due_time = validator.get_process_after().unwrap_or_default().max(Timestamp::now());
    let mut reader = Reader {
        validator,
        message_id: require_text(header, "MsgId")?,
        line_starts: text.match_indices('\n').map(|(index, _)| index + 1).collect(),
        latest_date: due_time.saturating_add(MAX_UTC_OFFSET)?.strftime("%F").to_string(),
    };
    require_text(header, "NbOfTxs")?;

    let mut totals = Totals::default();
    for group in iter_children(message, "PmtInf") {
        let result = reader.check_group(group);
        reader.report_error(group, result);
        let mut group_totals = Totals::default();
        for transaction in iter_children(group, "CdtTrfTxInf") {
            let result = reader.read_transaction(transaction, totals.count + 1);
            let amount = reader.report_error(transaction, result);
            totals.add_transaction(amount);
            group_totals.add_transaction(amount);
        }
        reader.check_totals(group, &group_totals);
    }
    ensure!(totals.count > 0, "the file has no PmtInf with a CdtTrfTxInf");
    reader.check_totals(header, &totals);
    Ok(())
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

struct Reader<'a> {
    validator: &'a mut Validator,
    message_id: String,
    /// The offset of each line after the first.
    line_starts: Vec<usize>,
    /// The latest execution date that has begun when the payments are due, as `YYYY-MM-DD`.
    latest_date: String,
}

impl Reader<'_> {
    fn get_line(&self, element: Node) -> u64 {
        1 + self.line_starts.partition_point(|&start| start <= element.range().start) as u64
    }

    fn report_error<T>(&mut self, element: Node, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.validator.add_error(self.get_line(element), error)).ok()
    }

    fn check_totals(&mut self, element: Node, totals: &Totals) {
        self.report_error(element, totals.check_count(element));
        self.report_error(element, totals.check_sum(element));
    }

    /// Rejects instructions that paying now, from this member, would not follow.
    fn check_group(&self, group: Node) -> Result<()> {
        let method = find_text(group, "PmtMtd")?.unwrap_or_default();
        ensure!(method != "CHK", "PmtMtd is CHK, but only transfers are supported");
        for path in ["ReqdExctnDt", "ReqdExctnDt/Dt", "ReqdExctnDt/DtTm"] {
            let text = find_text(group, path)?.unwrap_or_default();
            let date = text.get(..self.latest_date.len()).unwrap_or_default();
            ensure!(
                date <= self.latest_date.as_str(),
                "ReqdExctnDt is {text:?}, which does not schedule a payment; send the file on that day, or pass --process-after with a time on it"
            );
        }
        let debtor = find_party(group, "Dbtr")?.unwrap_or_default();
        if let Ok(name) = self.validator.find_payee(&debtor) {
            bail!("the debtor is {name:?}, which is not the paying member");
        }
        Ok(())
    }

    /// Returns the amount of the file's transaction at `position`, from 1.
    fn read_transaction(&mut self, transaction: Node, position: u64) -> Result<u64> {
        let amount_element = find_element(transaction, "Amt/InstdAmt")?;
        let currency = amount_element.and_then(|it| it.attribute("Ccy")).unwrap_or_default();
        let text = require_text(transaction, "Amt/InstdAmt")?;
        let amount = parse_xml_amount(&text).with_context(|| format!("InstdAmt {text:?}"))?;
        let id = find_text(transaction, "PmtId/EndToEndId")?
            .filter(|id| !id.replace(' ', "").eq_ignore_ascii_case(PLACEHOLDER_ID))
            .unwrap_or_else(|| format!("{}/{position}", self.message_id));
        let payee = find_party(transaction, "Cdtr")?
            .context("the payee is missing; put its name in CdtrAcct/Id/Othr/Id")?;
        let texts = read_remittance(transaction)?;
        let cells = Cells {
            id: &id,
            payee: &payee,
            amount: &format_decimal(amount),
            currency,
            texts: texts.each_ref().map(String::as_str),
            ..Cells::default()
        };
        self.validator.add_row(self.get_line(transaction), &cells);
        Ok(amount)
    }
}

/// Converts an `xs:decimal`, in which `1.250` has one meaning, to minor units.
fn parse_xml_amount(text: &str) -> Result<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let whole = whole.strip_prefix('+').unwrap_or(whole);
    Ok(parse_decimal(&format!("{whole:0>1}.{:0<2}", fraction.trim_end_matches('0')))?)
}

/// Returns the account id of the party `role`, or else its name.
fn find_party(element: Node, role: &str) -> Result<Option<String>> {
    let account_id = find_text(element, &format!("{role}Acct/Id/Othr/Id"))?;
    Ok(account_id.or(find_text(element, &format!("{role}/Nm"))?))
}

/// Returns the reference, memo, invoice, shipment and leg. This inverts the camt.053 export.
///
/// The reference is the creditor's own, or else the first unstructured line. Every text that has no
/// field of its own goes into the memo, so none is dropped.
fn read_remittance(transaction: Node) -> Result<[String; 5]> {
    let Some(remittance) = find_element(transaction, "RmtInf")? else {
        return Ok(Default::default());
    };
    let [mut references, mut notes, mut invoices, mut shipments, mut legs]: [Vec<String>; 5] =
        Default::default();
    for structured in iter_children(remittance, "Strd") {
        references.extend(find_text(structured, "CdtrRefInf/Ref")?);
        for document in iter_children(structured, "RfrdDocInf") {
            let numbers = match find_text(document, "Tp/CdOrPrtry/Cd")?.as_deref() {
                Some(BILL_OF_LADING_CODE) => &mut shipments,
                Some(code) if !INVOICE_CODES.contains(&code) => &mut notes,
                _ => &mut invoices,
            };
            numbers.extend(find_text(document, "Nb")?);
        }
        for text in iter_children(structured, "AddtlRmtInf").filter_map(read_text) {
            match text.split_once(' ') {
                Some(("shipment", id)) => shipments.push(id.to_owned()),
                Some(("leg", id)) => legs.push(id.to_owned()),
                _ => notes.push(text),
            }
        }
    }
    references.extend(iter_children(remittance, "Ustrd").filter_map(read_text));
    let mut references = references.into_iter();
    let reference = references.next().unwrap_or_default();
    let [invoice, shipment, leg] = [invoices, shipments, legs].map(|mut values| {
        if values.len() > 1 {
            notes.append(&mut values);
        }
        values.pop().unwrap_or_default()
    });
    let memo = references.chain(notes).collect::<Vec<_>>().join(" ");
    Ok([reference, memo, invoice, shipment, leg])
}

fn iter_children<'a, 'i>(parent: Node<'a, 'i>, name: &str) -> impl Iterator<Item = Node<'a, 'i>> {
    parent.children().filter(move |child| child.has_tag_name(name))
}

/// Follows `path`, each of whose elements may occur at most once.
fn find_element<'a, 'i>(mut element: Node<'a, 'i>, path: &str) -> Result<Option<Node<'a, 'i>>> {
    for name in path.split('/') {
        let mut children = iter_children(element, name);
        let Some(child) = children.next() else { return Ok(None) };
        ensure!(children.next().is_none(), "{name} occurs more than once");
        element = child;
    }
    Ok(Some(element))
}

/// Returns the element's text unless that is blank. A comment may split it into several nodes.
fn read_text(element: Node) -> Option<String> {
    let text: String =
        element.children().filter(Node::is_text).filter_map(|it| it.text()).collect();
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

fn find_text(element: Node, path: &str) -> Result<Option<String>> {
    Ok(find_element(element, path)?.and_then(read_text))
}

fn require_text(element: Node, path: &str) -> Result<String> {
    find_text(element, path)?.with_context(|| format!("{path} is missing"))
}

#[cfg(test)]
mod tests {
    use kupari_client::api::{Currency, Member, NewPayment};

    use super::*;

    const FILE: &str = include_str!("../../../../docs/examples/pain.001.001.09.xml");

    fn validate_text(text: &str) -> Result<Validator> {
        validate_with_template(text, NewPayment::default())
    }

    fn validate_with_template(text: &str, template: NewPayment) -> Result<Validator> {
        let members = (0..3).map(|index| Member { name: format!("member-{index}") });
        let mut validator =
            Validator::new("member-0", Currency::DEFAULT, members.collect(), template);
        read_rows(text, &mut validator).map(|()| validator)
    }

    #[test]
    fn both_versions_and_every_spelling_of_an_amount_give_the_same_rows() {
        let expected = [
            ("INV-88", "member-1", 125_050, "Invoice 88 & leg 2"),
            ("RUN-7/2", "member-2", 9_900, "RF18539007547034"),
        ];
        let date = "<ReqdExctnDt><Dt>2024-01-05</Dt></ReqdExctnDt>";
        for text in [
            FILE.to_owned(),
            FILE.replace("001.09", "001.03").replace(date, "<ReqdExctnDt>2024-01-05</ReqdExctnDt>"),
            FILE.replace("1250.50", "+12<!-- -->50.50000").replace("99.00", "\n 99 "),
        ] {
            let validator = validate_text(&text).unwrap();
            assert_eq!(validator.errors, [""; 0], "{text}");
            let payments = validator.rows.iter().map(|row| &row.payment);
            let fields = payments.map(|it| (&*it.id, &*it.payee, it.amount_minor, &*it.reference));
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
        for (remittance, expected) in [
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
            let it = validate_text(&text).unwrap().rows.remove(0).payment;
            assert_eq!([it.reference, it.memo, it.invoice, it.shipment, it.leg], expected);
        }
    }

    #[test]
    fn invalid_element_is_reported_with_its_line() {
        for (from, to, expected) in [
            ("<NbOfTxs>2", "<NbOfTxs>3", "line 4: NbOfTxs is \"3\", but there are 2"),
            (
                "1349.50</CtrlSum><Initg",
                "1349.51</CtrlSum><Initg",
                "line 4: CtrlSum is \"1349.51\"",
            ),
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
            ("<Dt>2024", "<Dt>2999", "line 8: ReqdExctnDt is \"2999-01-05\""),
        ] {
            let errors = validate_text(&FILE.replacen(from, to, 1)).unwrap().errors;
            assert!(errors.len() == 1 && errors[0].starts_with(expected), "{to}: {errors:?}");
        }
    }

    #[test]
    fn future_execution_date_needs_a_process_after_that_is_not_earlier() {
        let text = FILE.replace("<Dt>2024", "<Dt>2999");
        for (time, error_count) in
            [("2999-01-03T09:00Z", 1), ("2999-01-05T00:00+02:00", 0), ("9999-12-30T22:00Z", 0)]
        {
            let process_after = Some(time.parse().unwrap());
            let template = NewPayment { process_after, ..NewPayment::default() };
            let errors = validate_with_template(&text, template).unwrap().errors;
            assert_eq!(errors.len(), error_count, "{time}: {errors:?}");
        }
    }

    #[test]
    fn fuzz_pain_file() {
        let sum_amounts = |it: &Validator| it.rows.iter().map(|row| row.payment.amount_minor).sum();
        let expected: u64 = sum_amounts(&validate_text(FILE).unwrap());
        for text in kupari_types::testing::iter_text_mutations(FILE) {
            // The control sum catches any change to an amount.
            if let Some(valid_file) = validate_text(&text).ok().filter(|it| it.errors.is_empty()) {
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
}
