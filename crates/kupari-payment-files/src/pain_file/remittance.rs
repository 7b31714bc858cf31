//! The remittance information of a transaction.

use std::collections::BTreeMap;

use anyhow::Result;
use kupari_node::reports::{INVOICE_LIST_KEY, encode_invoice_list, list_invoices};
use kupari_protocol::api::PaymentOptions;
use kupari_types::{REMITTANCE_TEXTS, Remittance};
use roxmltree::Node;

use super::xml::{find_element, iter_children, list_child_texts, list_texts};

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
        for text in list_child_texts(structured, "AddtlRmtInf")? {
            match text.split_once(' ').filter(|(_, id)| id.chars().count() <= MAX_ID_CHARS) {
                Some(("shipment", id)) => shipments.push(id.to_owned()),
                Some(("leg", id)) => legs.push(id.to_owned()),
                _ => notes.push(text),
            }
        }
    }
    references.extend(list_child_texts(remittance, "Ustrd")?);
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

/// Adds the `invoices` that the member would not find in `texts` to `metadata`, as far as its limits
/// allow. Returns how many are in neither.
pub fn record_invoices(
    texts: &[String; 5],
    invoices: &[String],
    metadata: &mut BTreeMap<String, String>,
) -> usize {
    if invoices.is_empty() {
        return 0;
    }
    let recognized = list_invoices(&Remittance::from_texts(String::new(), texts.clone()), metadata);
    let unrecognized = invoices.iter().filter(|invoice| !recognized.contains(invoice));
    let unrecognized = Vec::from_iter(unrecognized.map(String::as_str));
    let extend_metadata = |count: usize| {
        let mut options = PaymentOptions { metadata: metadata.clone(), ..Default::default() };
        let value = encode_invoice_list(&unrecognized[..count])?;
        let is_key_unused = options.metadata.insert(INVOICE_LIST_KEY.to_owned(), value).is_none();
        (is_key_unused && options.validate().is_ok()).then_some(options.metadata)
    };
    let counts = Vec::from_iter(1..=unrecognized.len());
    let recorded_count = counts.partition_point(|&count| extend_metadata(count).is_some());
    if let Some(extended) = extend_metadata(recorded_count).filter(|_| recorded_count > 0) {
        *metadata = extended;
    }
    unrecognized.len() - recorded_count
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
