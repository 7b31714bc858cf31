//! A statement as an ISO 20022 BankToCustomerStatement, camt.053.001.08.
//!
//! Its balances are settled balances, so every entry is booked on the UTC day of the settlement.
//! Importers require some of what the schema makes optional: dates rather than times, `TtlNtries`
//! and the account's servicer.

use std::borrow::Cow;
use std::io::{self, Write};

use kupari_client::amount::format_decimal;
use kupari_client::api::{Direction, RemittanceDetails, StatementEntry, StatementSummary};
use kupari_client::time::format_timestamp;
use kupari_types::format_account_id;
use quick_xml::escape::escape;

use super::describe_closing;
use crate::reports::statement::EntryId;
use crate::reports::{IndexView, Period};

/// The schema gives amounts and sums 18 digits.
const AMOUNT_LIMIT: u128 = 10u128.pow(18);
const MAX_IDENTIFIER_CHARS: usize = 35;

/// Returns the sums of the credit entries, of the debit entries and of all entries.
fn compute_sums(summary: &StatementSummary) -> [u128; 3] {
    let offsetting_sum = summary.slashed_minor + summary.rewarded_minor;
    let debit_sum =
        offsetting_sum + summary.sent_minor + summary.withdrawn_minor + summary.released_minor;
    let credit_sum = offsetting_sum + summary.received_minor + summary.deposited_minor;
    [credit_sum, debit_sum, credit_sum + debit_sum]
}

pub(super) fn can_represent(summary: &StatementSummary) -> bool {
    let mut amounts =
        compute_sums(summary).into_iter().chain([summary.opening_minor, summary.closing_minor]);
    amounts.all(|amount| amount < AMOUNT_LIMIT)
}

/// Escapes markup, and replaces the characters that XML 1.0 cannot represent.
fn escape_text(text: &str) -> Cow<'_, str> {
    let is_forbidden = |character| matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}');
    if text.contains(is_forbidden) {
        return escape(text.replace(is_forbidden, "\u{fffd}"));
    }
    escape(text)
}

pub(super) fn write_document(
    period: &Period,
    view: &IndexView,
    output: &mut impl Write,
) -> io::Result<()> {
    let summary = &period.summary;
    let StatementSummary { number, member, currency, settled_at, .. } = summary;
    let created_at = format_timestamp(*settled_at);
    let network_prefix = hex::encode(&period.membership.config.network_id().0[..4]);
    let mut id = format!("{network_prefix}-{}-{}", period.member.0, period.first_number);
    if let Some([from, to]) = period.find_days_without_settlement() {
        let [from, to] = [from, to].map(|date| date.strftime("%Y%m%d"));
        id = format!("{network_prefix}-{}-{from}-{to}", period.member.0);
    } else if period.first_number != *number {
        id += &format!("-{number}");
    }
    let pagination = match period.is_incomplete() {
        true => "<StmtPgntn><PgNb>1</PgNb><LastPgInd>false</LastPgInd></StmtPgntn>",
        false => "",
    };
    write!(
        output,
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\
         <Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:camt.053.001.08\"><BkToCstmrStmt>\n\
         <GrpHdr><MsgId>{id}</MsgId><CreDtTm>{created_at}</CreDtTm></GrpHdr>\n\
         <Stmt><Id>{id}</Id>{pagination}\
         <ElctrncSeqNb>{number}</ElctrncSeqNb><CreDtTm>{created_at}</CreDtTm>\n"
    )?;
    if let Some([start, end]) = period.get_time_range().map(|times| times.map(format_timestamp)) {
        writeln!(output, "<FrToDt><FrDtTm>{start}</FrDtTm><ToDtTm>{end}</ToDtTm></FrToDt>")?;
    }
    let account_id = format_account_id(member);
    // A member's name has no character that needs escaping.
    writeln!(
        output,
        "<Acct><Id><Othr><Id>{account_id}</Id></Othr></Id><Ccy>{currency}</Ccy>\
         <Ownr><Nm>{member}</Nm></Ownr><Svcr><FinInstnId><Nm>Kupari</Nm>\
         <Othr><Id>kupari-{network_prefix}</Id></Othr></FinInstnId></Svcr></Acct>"
    )?;
    // The date of the previous settlement would be that of `PRCD`, not of `OPBD`.
    let balances = [("OPBD", summary.opening_minor), ("CLBD", summary.closing_minor)];
    for ((code, amount), date) in balances.into_iter().zip(period.get_balance_dates()) {
        writeln!(
            output,
            "<Bal><Tp><CdOrPrtry><Cd>{code}</Cd></CdOrPrtry></Tp><Amt Ccy=\"{currency}\">{}</Amt>\
             <CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>{date}</Dt></Dt></Bal>",
            format_decimal(amount),
        )?;
    }
    let [credit_sum, debit_sum, total_sum] = compute_sums(summary).map(format_decimal);
    writeln!(
        output,
        "<TxsSummry><TtlNtries><Sum>{total_sum}</Sum></TtlNtries>\
         <TtlCdtNtries><Sum>{credit_sum}</Sum></TtlCdtNtries>\
         <TtlDbtNtries><Sum>{debit_sum}</Sum></TtlDbtNtries></TxsSummry>"
    )?;
    let counts = period.write_entries(view, |entry, id| write_entry(period, entry, id, output))?;
    writeln!(
        output,
        "<AddtlStmtInf>{}</AddtlStmtInf></Stmt>\n</BkToCstmrStmt></Document>",
        describe_closing(period, counts)
    )
}

fn write_entry(
    period: &Period,
    entry: &StatementEntry<'_>,
    EntryId { statement, entry_number }: EntryId,
    output: &mut impl Write,
) -> io::Result<()> {
    let StatementEntry { kind, counterparty, .. } = entry;
    let (currency, date) = (period.summary.currency, period.get_date(statement.time_ms));
    let (indicator, family, role, payer) = match entry.direction {
        Direction::Incoming => {
            ("CRDT", "RCDT", "Dbtr", period.membership.registry.find_account(counterparty))
        }
        Direction::Outgoing => ("DBIT", "ICDT", "Cdtr", Some(period.member)),
    };
    write!(
        output,
        "<Ntry><Amt Ccy=\"{currency}\">{}</Amt><CdtDbtInd>{indicator}</CdtDbtInd>\
         <Sts><Cd>BOOK</Cd></Sts><BookgDt><Dt>{date}</Dt></BookgDt><ValDt><Dt>{date}</Dt></ValDt>",
        format_decimal(entry.amount_minor)
    )?;
    if let Some((payer, sequence)) = payer.zip(entry.sequence) {
        write!(output, "<AcctSvcrRef>{}-{sequence}</AcctSvcrRef>", payer.0)?;
    } else {
        // OFX converters need a reference for every entry.
        write!(output, "<AcctSvcrRef>S{}-{entry_number}</AcctSvcrRef>", statement.number)?;
    }
    let account_id = format_account_id(counterparty);
    let id = entry.id.as_deref();
    let short_id = id.filter(|id| id.chars().count() <= MAX_IDENTIFIER_CHARS);
    write!(
        output,
        "<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>{family}</Cd><SubFmlyCd>BOOK</SubFmlyCd></Fmly></Domn>\
         <Prtry><Cd>{kind}</Cd></Prtry></BkTxCd><NtryDtls><TxDtls>\
         <Refs><EndToEndId>{}</EndToEndId></Refs>\
         <RltdPties><{role}><Pty><Nm>{counterparty}</Nm></Pty></{role}><{role}Acct><Id><Othr>\
         <Id>{account_id}</Id></Othr></Id></{role}Acct></RltdPties>",
        escape_text(short_id.unwrap_or("NOTPROVIDED"))
    )?;
    write_remittance(entry, output)?;
    if let Some(saved_at) = entry.saved_at.map(format_timestamp) {
        write!(output, "<RltdDts><AccptncDtTm>{saved_at}</AccptncDtTm></RltdDts>")?;
    }
    // Importers would show `AddtlTxInf` or `AddtlNtryInf` instead of the reference.
    if let Some(long_id) = id.filter(|_| short_id.is_none()) {
        write!(
            output,
            "<SplmtryData><Envlp><PaymentId xmlns=\"urn:kupari\">{}</PaymentId></Envlp></SplmtryData>",
            escape_text(long_id)
        )?;
    }
    output.write_all(b"</TxDtls></NtryDtls></Ntry>\n")
}

/// Returns whether `reference` has the form of a creditor's reference, by which importers match
/// invoices: one word with a digit, a grouped number, or a grouped ISO 11649 reference.
fn is_creditor_reference(reference: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let is_iso_11649 = reference.strip_prefix("RF").is_some_and(|rest| rest.starts_with(is_digit));
    let is_grouped = |group: &str| group.chars().all(is_digit) || is_iso_11649 && group.len() <= 4;
    reference.contains(is_digit)
        && reference.chars().count() <= MAX_IDENTIFIER_CHARS
        && (!reference.contains(char::is_whitespace) || reference.split(' ').all(is_grouped))
}

fn write_remittance(entry: &StatementEntry<'_>, output: &mut impl Write) -> io::Result<()> {
    let RemittanceDetails { memo, invoice, shipment, leg } = &entry.details;
    let reference = entry.reference.as_deref().unwrap_or_default();
    let unstructured = [("<Ustrd>", reference, "</Ustrd>"), ("<Ustrd>", memo, "</Ustrd>")];
    let structured = [
        (
            "<RfrdDocInf><Tp><CdOrPrtry><Cd>CINV</Cd></CdOrPrtry></Tp><Nb>",
            &**invoice,
            "</Nb></RfrdDocInf>",
        ),
        (
            "<CdtrRefInf><Tp><CdOrPrtry><Cd>SCOR</Cd></CdOrPrtry></Tp><Ref>",
            if is_creditor_reference(reference) { reference } else { "" },
            "</Ref></CdtrRefInf>",
        ),
        ("<AddtlRmtInf>shipment ", shipment, "</AddtlRmtInf>"),
        ("<AddtlRmtInf>leg ", leg, "</AddtlRmtInf>"),
    ];
    // An element whose text is empty is left out, and so is a parent without children.
    let append_elements = |xml: &mut String, elements: &[(&str, &str, &str)]| {
        for &(start, text, end) in elements.iter().filter(|(_, text, _)| !text.is_empty()) {
            xml.extend([start, &escape_text(text), end]);
        }
    };
    let (mut children, mut structured_children) = (String::new(), String::new());
    append_elements(&mut children, &unstructured);
    append_elements(&mut structured_children, &structured);
    if !structured_children.is_empty() {
        children.extend(["<Strd>", &structured_children, "</Strd>"]);
    }
    if children.is_empty() { Ok(()) } else { write!(output, "<RmtInf>{children}</RmtInf>") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_identifiers_are_creditor_references() {
        for text in ["RF712348231", "RF45 G72U UR", "12345 67890 7", "INV/2027/0088"] {
            assert!(is_creditor_reference(text), "{text}");
        }
        for text in ["", "Freight", "Invoice 88", "RF18 and others", &"1".repeat(36)] {
            assert!(!is_creditor_reference(text), "{text}");
        }
    }
}
