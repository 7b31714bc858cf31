//! The remittance information of a transaction.

use std::collections::BTreeMap;

use anyhow::Result;
use kupari_files::table::normalize_column_name;
use kupari_node::reports::{INVOICE_LABELS, INVOICE_LIST_KEY, encode_invoice_list, list_invoices};
use kupari_protocol::api::PaymentOptions;
use kupari_types::{REMITTANCE_TEXTS, Remittance};
use roxmltree::Node;

use super::xml::{find_element, iter_children, list_child_texts, list_texts};

/// The document types of commercial, metered-service, hire and self-billed invoices.
const INVOICE_CODES: [&str; 4] = ["CINV", "MSIN", "HIRI", "SBIN"];
/// The document types of credit notes.
const CREDIT_CODES: [&str; 2] = ["CREN", "CNFA"];
/// The document types of debit notes, which are payable like invoices.
const DEBIT_CODES: [&str; 2] = ["DEBN", "DNFA"];
const BILL_OF_LADING_CODE: &str = "BOLD";
/// The limit of the reference and of the memo.
const MAX_TEXT_CHARS: usize = REMITTANCE_TEXTS[1].1;
/// The limit of the shipment and of the leg.
const MAX_ID_CHARS: usize = REMITTANCE_TEXTS[3].1;

#[derive(Default)]
pub struct RemittanceFields {
    /// The reference, memo, invoice, shipment and leg.
    pub texts: [String; 5],
    /// The identifiers of the invoices, unless the only one is the invoice of `texts`.
    pub listed_invoices: Vec<String>,
    /// The items that fit into none of `texts`.
    pub omitted_items: Vec<String>,
    /// Whether several documents have their own amounts, which a payment cannot carry.
    pub has_document_amounts: bool,
}

/// One `Strd` element, whose creditor reference belongs to its own documents.
#[derive(Default)]
struct Block {
    references: Vec<String>,
    invoices: Vec<String>,
    /// The numbers of other payable documents, such as debit notes.
    other_numbers: Vec<String>,
    has_invoice_code: bool,
    has_credit: bool,
    /// The `AddtlRmtInf` texts that are no shipment or leg.
    remarks: Vec<String>,
}

/// Returns the number in a text such as `INV-88` or `Invoice 88`.
fn find_invoice_number(text: &str) -> Option<&str> {
    let number = match Vec::from_iter(text.split_whitespace())[..] {
        [number] => number,
        [label, number] | [label, _, number]
            if INVOICE_LABELS.contains(&&*normalize_column_name(label)) =>
        {
            number
        }
        _ => return None,
    };
    (number.contains(char::is_numeric) && number.chars().count() <= MAX_ID_CHARS).then_some(number)
}

/// Returns each identifier of each payable document: its number and its creditor reference.
/// `lines` are the `Ustrd` texts.
fn list_invoice_identifiers(blocks: &[Block], lines: &[String]) -> Vec<String> {
    let blocks = Vec::from_iter(
        blocks.iter().filter(|block| !block.has_credit || !block.invoices.is_empty()),
    );
    let mut reference_counts = BTreeMap::<_, usize>::new();
    for reference in blocks.iter().flat_map(|block| &block.references) {
        *reference_counts.entry(reference).or_default() += 1;
    }
    let mut identifiers = Vec::new();
    for block in &blocks {
        let previous_count = identifiers.len();
        identifiers.extend(block.invoices.iter().chain(&block.other_numbers).map(String::as_str));
        // A reference that documents share, or a sole one, may be a customer's standing reference.
        let is_only_identifier = block.has_invoice_code && block.invoices.is_empty();
        let references = block.references.iter().filter(|reference| {
            reference_counts[reference] == 1 && (reference_counts.len() > 1 || is_only_identifier)
        });
        identifiers.extend(references.map(String::as_str));
        if identifiers.len() == previous_count && blocks.len() > 1 {
            identifiers.extend(block.remarks.iter().filter_map(|text| find_invoice_number(text)));
        }
    }
    if identifiers.is_empty()
        && lines.iter().filter_map(|text| find_invoice_number(text)).count() > 1
    {
        identifiers.extend(lines.iter().filter_map(|text| find_invoice_number(text)));
    }
    identifiers.into_iter().map(str::to_owned).collect()
}

/// Inverts the camt.053 export.
///
/// The reference is the creditor's own, or else the first unstructured line. Every text that has no
/// field of its own goes into the memo, and into an unused reference if the memo is too short.
pub fn read_remittance(transaction: Node) -> Result<RemittanceFields> {
    let Some(remittance) = find_element(transaction, "RmtInf")? else {
        return Ok(Default::default());
    };
    let [mut notes, mut shipments, mut legs]: [Vec<String>; 3] = Default::default();
    let (mut blocks, mut amount_count) = (Vec::new(), 0);
    for structured in iter_children(remittance, "Strd") {
        let mut block = Block {
            references: list_texts(structured, &["CdtrRefInf/Ref", "CdtrRefInf/CdtrRef"])?,
            ..Block::default()
        };
        for amounts in iter_children(structured, "RfrdDocAmt") {
            let has_child = |name| iter_children(amounts, name).next().is_some();
            block.has_credit |=
                has_child("CdtNoteAmt") && !has_child("RmtdAmt") && !has_child("DuePyblAmt");
            amount_count += 1;
        }
        for document in iter_children(structured, "RfrdDocInf") {
            let codes = list_texts(document, &["Tp/CdOrPrtry/Cd", "RfrdDocTp/Cd"])?;
            let numbers = list_texts(document, &["Nb", "RfrdDocNb"])?;
            match codes.first().map(String::as_str) {
                Some(BILL_OF_LADING_CODE) => shipments.extend(numbers),
                Some(code) if !INVOICE_CODES.contains(&code) => {
                    block.has_credit |= CREDIT_CODES.contains(&code);
                    block
                        .other_numbers
                        .extend(numbers.iter().filter(|_| DEBIT_CODES.contains(&code)).cloned());
                    notes.extend(numbers);
                }
                code => {
                    block.has_invoice_code |= code.is_some();
                    block.invoices.extend(numbers);
                }
            }
        }
        for text in list_child_texts(structured, "AddtlRmtInf")? {
            match text.split_once(' ').filter(|(_, id)| id.chars().count() <= MAX_ID_CHARS) {
                Some(("shipment", id)) => shipments.push(id.to_owned()),
                Some(("leg", id)) => legs.push(id.to_owned()),
                _ => block.remarks.push(text),
            }
        }
        notes.extend_from_slice(&block.remarks);
        blocks.push(block);
    }
    let lines = list_child_texts(remittance, "Ustrd")?;
    let invoices = Vec::from_iter(blocks.iter().flat_map(|block| block.invoices.clone()));
    let mut listed_invoices = list_invoice_identifiers(&blocks, &lines);
    if listed_invoices.len() == 1 && listed_invoices == invoices {
        listed_invoices.clear();
    }
    // The payee's statement pairs the reference with the invoice, so it is never another document's.
    let is_other_document = |block: &Block| {
        let is_other_payable = block.has_invoice_code || !block.other_numbers.is_empty();
        block.invoices.is_empty() && (block.has_credit || invoices.len() == 1 && is_other_payable)
    };
    let block_references = blocks
        .iter()
        .flat_map(|block| block.references.iter().map(move |text| (text, Some(block))));
    let mut references =
        Vec::from_iter(block_references.chain(lines.iter().map(|text| (text, None))));
    let reference_index = (references.iter())
        .position(|(_, block)| {
            invoices.len() == 1 && block.is_some_and(|block| !block.invoices.is_empty())
        })
        .or_else(|| references.iter().position(|(_, block)| !block.is_some_and(is_other_document)));
    let mut reference =
        reference_index.map(|index| references.remove(index).0.clone()).unwrap_or_default();
    let references = references.into_iter().map(|(text, _)| text.clone());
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
    Ok(RemittanceFields {
        texts,
        listed_invoices,
        omitted_items: items,
        has_document_amounts: amount_count > 1,
    })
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
