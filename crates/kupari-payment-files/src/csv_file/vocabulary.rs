//! The built-in column names and values of `vocabulary.toml`, which documents each list.

use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;

use kupari_client::api::Currency;
use kupari_files::table::normalize_column_name;
use kupari_types::text::decompose_text;
use serde::Deserialize;

use crate::profile::Field;

/// Bounds the work per name or value. No longer text is in the vocabulary.
pub const MAX_TERM_BYTES: usize = 64;
/// The length of `not to be paid`.
const MAX_PROHIBITION_WORD_COUNT: usize = 4;
const CLAUSE_SEPARATORS: [char; 14] =
    [',', ';', ':', '.', '(', ')', '[', ']', '!', '*', '/', '|', '–', '\n'];

pub static VOCABULARY: LazyLock<Vocabulary> = LazyLock::new(|| {
    toml::from_str(include_str!("vocabulary.toml")).expect("vocabulary.toml is valid")
});

/// Returns `text` in lower case, without diacritics, punctuation or spaces.
pub fn normalize_term(text: &str) -> String {
    if text.is_ascii() {
        return normalize_column_name(text);
    }
    let term = normalize_column_name(&decompose_text(text));
    term.replace('ß', "ss").replace('ø', "o").replace('ł', "l").replace('º', "")
}

/// Returns the normalized words of `text`.
pub fn list_terms(text: &str) -> Vec<String> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(normalize_term).collect()
}

/// A set of normalized terms.
#[derive(Deserialize)]
#[serde(from = "String")]
pub struct Terms(HashSet<String>);

impl From<String> for Terms {
    fn from(text: String) -> Self {
        Self(text.split_whitespace().map(normalize_term).collect())
    }
}

impl Terms {
    pub fn contains(&self, term: &str) -> bool {
        self.0.contains(term)
    }

    pub fn has_suffix_of(&self, term: &str) -> bool {
        self.0.iter().any(|part| term.ends_with(part))
    }

    pub fn has_substring_of(&self, term: &str) -> bool {
        self.0.iter().any(|part| term.contains(part))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vocabulary {
    subjects: Terms,
    qualifiers: Terms,
    ignored_names: Terms,
    pub date_or_amount_suffixes: Terms,
    pub time_parts: Terms,
    pub address_parts: Terms,
    pub note_parts: Terms,
    pub condition_parts: Terms,
    pub amount_parts: Terms,
    pub payable_values: Terms,
    pub blocking_values: Terms,
    prohibitions: Terms,
    remittance_values: Terms,
    document_parts: Terms,
    attribute_parts: Terms,
    pub description_parts: Terms,
    pub title_labels: Terms,
    pub period_labels: Terms,
    pub date_names: Terms,
    pub payer_names: Terms,
    pub sender_names: Terms,
    pub deadline_labels: Terms,
    pub range_words: Terms,
    pub export_labels: Terms,
    pub list_labels: Terms,
    pub payment_parts: Terms,
    pub date_fillers: Terms,
    pub date_prepositions: Terms,
    pub number_labels: Terms,
    pub identifier_labels: Terms,
    pub duration_words: Terms,
    pub history_words: Terms,
    counted_words: Terms,
    blocking_words: Terms,
    pub schedule_parts: Terms,
    pub party_names: Terms,
    pub common_currencies: Terms,
    pub condition_names: Terms,
    pub approver_names: Terms,
    pub approving_values: Terms,
    pub net_amount_names: Terms,
    pub tax_amount_names: Terms,
    pub flag_values: Terms,
    pub total_words: Terms,
    pub total_fillers: Terms,
    identifier_qualifiers: Terms,
    text_subjects: BTreeMap<Field, Terms>,
    fields: BTreeMap<Field, Terms>,
    proposed_fields: BTreeMap<Field, Terms>,
}

impl Vocabulary {
    pub fn find_field(&self, term: &str) -> Option<Field> {
        find_key(&self.fields, term)
    }

    pub fn is_field_name(&self, term: &str, field: Field) -> bool {
        self.fields[&field].contains(term)
    }

    pub fn find_proposed_field(&self, term: &str) -> Option<Field> {
        let mut subjects = self.text_subjects.iter();
        let is_match = |subjects| is_composed_of(term, subjects, &self.identifier_qualifiers);
        find_key(&self.proposed_fields, term)
            .or_else(|| Some(*subjects.find(|(_, terms)| is_match(terms))?.0))
    }

    fn is_invoice_label(&self, term: &str) -> bool {
        self.text_subjects[&Field::Invoice].contains(term.trim_end_matches(char::is_numeric))
    }

    /// Returns the digits of the first number after a word for an invoice, as in `Freight, invoice 4711`.
    pub fn find_invoice_number<'a>(&self, terms: &'a [String]) -> Option<&'a str> {
        let mut terms = terms.iter().skip_while(|term| !self.is_invoice_label(term));
        let term = terms.find(|term| term.contains(char::is_numeric))?;
        Some(term.trim_matches(|character: char| !character.is_numeric()))
    }

    /// Returns whether the column named `term` may have the numbers of invoices.
    pub fn is_document_name(&self, term: &str) -> bool {
        let has_part = |parts: &&Terms| parts.has_substring_of(term);
        [&self.document_parts, &self.text_subjects[&Field::Invoice]].iter().any(has_part)
            && ![&self.attribute_parts, &self.date_names, &self.time_parts, &self.amount_parts]
                .iter()
                .any(has_part)
    }

    /// Returns whether `text` has a prohibition such as `on hold`, or a clause that is only a blocking
    /// value, as in `Invoice 88 (disputed)`. `Cancelled trip fee` has neither.
    pub fn forbids_payment(&self, text: &str) -> bool {
        if !text.contains(char::is_alphabetic) {
            return false;
        }
        let is_blocking = |clause: &str| {
            let mut terms = list_terms(clause);
            let has_prohibition = self.has_prohibition(&terms);
            terms.retain(|term| !term.contains(char::is_numeric) && !self.is_invoice_label(term));
            has_prohibition || self.is_blocking_clause(&terms.concat())
        };
        // As in `HOLD damaged goods`.
        let is_emphasized = |word: &str| {
            word.chars().all(char::is_uppercase)
                && text.contains(char::is_lowercase)
                && self.is_blocking_clause(&normalize_term(word))
        };
        text.split(CLAUSE_SEPARATORS).flat_map(|part| part.split(" - ")).any(is_blocking)
            || text.split_whitespace().any(is_emphasized)
    }

    pub fn has_prohibition(&self, terms: &[String]) -> bool {
        let mut phrase = String::new();
        (0..terms.len()).any(|start| {
            phrase.clear();
            terms[start..].iter().take(MAX_PROHIBITION_WORD_COUNT).any(|term| {
                phrase += term;
                self.prohibitions.contains(&phrase)
            })
        })
    }

    fn is_blocking_clause(&self, term: &str) -> bool {
        self.blocking_values.contains(term) && !self.remittance_values.contains(term)
    }

    /// Returns whether `terms` end with a label such as `printed on`.
    pub fn is_export_label(&self, terms: &[String]) -> bool {
        (terms.len().saturating_sub(2)..terms.len())
            .any(|start| self.export_labels.contains(&terms[start..].concat()))
    }

    /// Returns whether `cell` is the code of a common currency other than `currency`.
    pub fn is_other_currency(&self, cell: &str, currency: Currency) -> bool {
        cell.len() == 3
            && cell.bytes().all(|byte| byte.is_ascii_uppercase())
            && cell != currency.as_str()
            && self.common_currencies.contains(&cell.to_ascii_lowercase())
    }

    /// Returns whether the column named `term` may name the payer or the payee.
    pub fn is_party_name(&self, term: &str) -> bool {
        self.is_qualified_name(&self.party_names, term.strip_suffix("account").unwrap_or(term))
    }

    /// Returns whether `term` is one of `names`, with at most one qualifier after it.
    pub fn is_qualified_name(&self, names: &Terms, term: &str) -> bool {
        let mut suffixes = names.0.iter().filter_map(|name| term.strip_prefix(name));
        suffixes.any(|suffix| suffix.is_empty() || ["name", "id", "number", "no"].contains(&suffix))
    }

    /// Returns whether a column named `term` cannot affect a payment.
    pub fn is_harmless(&self, term: &str) -> bool {
        is_composed_of(term, &self.subjects, &self.qualifiers) || self.ignored_names.contains(term)
    }

    /// Returns whether `term` has a meaning in the vocabulary, and so is no month.
    pub fn is_known_word(&self, term: &str) -> bool {
        [&self.counted_words, &self.qualifiers, &self.range_words, &self.common_currencies]
            .iter()
            .any(|terms| terms.contains(term))
            || self.payment_parts.has_substring_of(term)
            || self.is_harmless(term)
    }

    /// Returns whether `terms` have a blocking word or phrase at any position.
    pub fn has_blocking_phrase(&self, terms: &[String]) -> bool {
        (0..terms.len()).any(|start| {
            self.blocking_words.contains(&terms[start])
                || self.starts_with_blocking_phrase(&terms[start..])
        })
    }

    /// Returns whether `terms` start with a blocking value of several words, such as `credit note`.
    pub fn starts_with_blocking_phrase(&self, terms: &[String]) -> bool {
        (2..=terms.len().min(3))
            .any(|count| self.blocking_values.contains(&terms[..count].concat()))
    }
}

fn find_key(names: &BTreeMap<Field, Terms>, term: &str) -> Option<Field> {
    names.iter().find(|(_, terms)| terms.contains(term)).map(|(&field, _)| field)
}

/// Returns whether `term` consists only of `subjects` and `qualifiers`, with at least one subject.
fn is_composed_of(term: &str, subjects: &Terms, qualifiers: &Terms) -> bool {
    if term.len() > MAX_TERM_BYTES {
        return false;
    }
    // By prefix length: `None` unless the prefix consists of entries, else whether one is a subject.
    let mut prefixes = vec![Some(false)];
    for end in 1..=term.len() {
        let splits = (0..end).filter_map(|start| {
            let (has_subject, part) = (prefixes[start]?, term.get(start..end)?);
            let is_subject = subjects.contains(part);
            // A linking `s` cannot start a name: `Skonto` is no `Konto`.
            (is_subject || qualifiers.contains(part) && (start > 0 || part != "s"))
                .then_some(has_subject || is_subject)
        });
        prefixes.push(splits.max());
    }
    prefixes[term.len()] == Some(true)
}
