//! The remittance information of a transaction.

use anyhow::Result;
use kupari_types::REMITTANCE_TEXTS;
use roxmltree::Node;

use super::xml::{find_element, iter_children, list_texts, read_text};

/// The document types of commercial, metered-service, hire and self-billed invoices.
const INVOICE_CODES: [&str; 4] = ["CINV", "MSIN", "HIRI", "SBIN"];
const BILL_OF_LADING_CODE: &str = "BOLD";
/// The limit of the reference and of the memo.
const MAX_TEXT_CHARS: usize = REMITTANCE_TEXTS[1].1;
/// The limit of the shipment and of the leg.
const MAX_ID_CHARS: usize = REMITTANCE_TEXTS[3].1;

#[derive(Default)]
pub struct RemittanceFields {
    /// The reference, memo, invoice, shipment and leg.
    pub texts: [String; 5],
    /// The invoices, if there are several.
    pub listed_invoices: Vec<String>,
    /// The items that fit into none of `texts`.
    pub omitted_items: Vec<String>,
}

/// Inverts the camt.053 export.
///
/// The reference is the creditor's own, or else the first unstructured line. Every text that has no
/// field of its own goes into the memo, and into an unused reference if the memo is too short.
pub fn read_remittance(transaction: Node) -> Result<RemittanceFields> {
    let Some(remittance) = find_element(transaction, "RmtInf")? else {
        return Ok(Default::default());
    };
    let [mut references, mut notes, mut invoices, mut shipments, mut legs]: [Vec<String>; 5] =
        Default::default();
    for structured in iter_children(remittance, "Strd") {
        references.extend(list_texts(structured, &["CdtrRefInf/Ref", "CdtrRefInf/CdtrRef"])?);
        for document in iter_children(structured, "RfrdDocInf") {
            let codes = list_texts(document, &["Tp/CdOrPrtry/Cd", "RfrdDocTp/Cd"])?;
            let numbers = match codes.first().map(String::as_str) {
                Some(BILL_OF_LADING_CODE) => &mut shipments,
                Some(code) if !INVOICE_CODES.contains(&code) => &mut notes,
                _ => &mut invoices,
            };
            numbers.extend(list_texts(document, &["Nb", "RfrdDocNb"])?);
        }
        for text in iter_children(structured, "AddtlRmtInf").filter_map(read_text) {
            match text.split_once(' ').filter(|(_, id)| id.chars().count() <= MAX_ID_CHARS) {
                Some(("shipment", id)) => shipments.push(id.to_owned()),
                Some(("leg", id)) => legs.push(id.to_owned()),
                _ => notes.push(text),
            }
        }
    }
    references.extend(iter_children(remittance, "Ustrd").filter_map(read_text));
    let mut references = references.into_iter();
    let mut reference = references.next().unwrap_or_default();
    let listed_invoices = if invoices.len() > 1 { invoices.clone() } else { Vec::new() };
    let [invoice, shipment, leg] = [invoices, shipments, legs].map(|mut values| {
        if values.len() > 1 {
            notes.append(&mut values);
        }
        values.pop().unwrap_or_default()
    });
    let mut items = references.chain(notes).collect();
    let mut memo = take_text(&mut items);
    if reference.is_empty() && !items.is_empty() {
        (reference, memo) = (memo, take_text(&mut items));
    }
    let texts = [reference, memo, invoice, shipment, leg];
    Ok(RemittanceFields { texts, listed_invoices, omitted_items: items })
}

/// Removes the longest prefix of `items` that fits into one text, and joins it with spaces.
fn take_text(items: &mut Vec<String>) -> String {
    let mut char_count = 0;
    let fitting_items = items.iter().take_while(|item| {
        char_count += item.chars().count() + 1;
        char_count <= MAX_TEXT_CHARS + 1
    });
    let item_count = fitting_items.count();
    items.drain(..item_count).collect::<Vec<_>>().join(" ")
}
