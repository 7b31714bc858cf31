//! Comparison of users' text. Text is stored as it was submitted; only comparisons use these forms.
//!
//! Each form is coarser than the previous one: [`normalize_text`], [`fold_text`], [`simplify_text`].
//! [`is_same_identifier`] also considers where an identifier's numbers are separated.

use std::borrow::Cow;

use icu_casemap::CaseMapperBorrowed;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};

/// Returns the NFC form, which canonically equivalent texts share, such as `ä` as one code point
/// and as two.
pub fn normalize_text(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    ComposingNormalizerBorrowed::new_nfc().normalize(text)
}

/// Returns the NFD form.
pub fn decompose_text(text: &str) -> Cow<'_, str> {
    DecomposingNormalizerBorrowed::new_nfd().normalize(text)
}

/// Returns the NFC form unless it is `text` itself.
pub fn find_other_normal_form(text: &str) -> Option<String> {
    match normalize_text(text) {
        Cow::Owned(normalized) if normalized != text => Some(normalized),
        _ => None,
    }
}

/// Returns whether another text may be canonically equivalent to `text`. Only three ASCII characters
/// have an equivalent, such as the Kelvin sign.
pub fn may_have_equivalent(text: &str) -> bool {
    text.bytes().any(|byte| matches!(byte, b'K' | b';' | b'`' | 0x80..))
}

/// Returns whether two texts are canonically equivalent.
pub fn is_equivalent(left: &str, right: &str) -> bool {
    // Most texts are empty, and `memcmp` with AVX-512 is slow on their dangling pointers.
    if left.len() + right.len() == 0 || left == right {
        return true;
    }
    // Normalization never changes ASCII digits, and the ids of one batch mostly differ in the last.
    let [left_digits, right_digits] =
        [left, right].map(|text| text.bytes().rev().filter(u8::is_ascii_digit));
    left_digits.eq(right_digits) && normalize_text(left) == normalize_text(right)
}

/// Returns the form for Unicode's compatibility caseless matching, in which `STRASSE` equals
/// `straße`. The text's language is unknown, so the Turkish `İ` and `ı` also equal `i`.
pub fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let decomposed = DecomposingNormalizerBorrowed::new_nfkd().normalize(text);
    let folded = CaseMapperBorrowed::new().fold_string(&decomposed);
    let folded = folded.replace('ı', "i").replace("i\u{307}", "i");
    // Composed, so that a search for `a` does not match the first half of `ä`.
    ComposingNormalizerBorrowed::new_nfkc().normalize(&folded).into_owned()
}

/// Returns the folded letters and digits of `text`, without the leading zeros of each run of digits
/// in the result. For each separator between two digits, calls `on_separator` with the result so far
/// and that separator. A text without letters or digits is only folded.
fn join_characters(text: &str, mut on_separator: impl FnMut(&mut String, &str)) -> String {
    // ASCII letters are folded as they are copied, which saves an allocation.
    let is_ascii = text.is_ascii();
    let folded = if is_ascii { Cow::Borrowed(text) } else { fold_text(text).into() };
    let is_significant = |character: char| character.is_alphanumeric() && character != '0';
    let Some(start) = folded.find(is_significant) else {
        return if folded.contains('0') { "0".to_owned() } else { folded.into_owned() };
    };
    let ends_with_digit = |text: &str| text.as_bytes().last().is_some_and(u8::is_ascii_digit);
    let significant = &folded[start..];
    let (mut joined, mut separator_start) = (String::with_capacity(significant.len()), 0);
    for (index, character) in significant.char_indices().filter(|(_, it)| it.is_alphanumeric()) {
        if character.is_ascii_digit() {
            if separator_start < index && ends_with_digit(&joined) {
                on_separator(&mut joined, &significant[separator_start..index]);
            }
            if joined.strip_suffix('0').is_some_and(|prefix| !ends_with_digit(prefix)) {
                joined.pop();
            }
        }
        joined.push(if is_ascii { character.to_ascii_lowercase() } else { character });
        separator_start = index + character.len_utf8();
    }
    joined
}

/// Returns an identifier without separators, and then without leading zeros: `INV-02027-001`
/// becomes `inv2027001`.
pub fn simplify_text(text: &str) -> String {
    join_characters(text, |_, _| {})
}

/// Like [`simplify_text`], but separated numbers stay separate: `INV-02027-001` becomes `inv2027-1`.
pub fn separate_numbers(text: &str) -> String {
    join_characters(text, |joined, _| joined.push('-'))
}

/// Iterates over `text` and, if that may drop more zeros, its [`separate_numbers`] form. Two texts
/// that are the same identifier have spellings with an equal [`simplify_text`].
pub fn iter_spellings(text: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let is_padding = |pair: &[u8]| pair[1] == b'0' && !pair[0].is_ascii_alphanumeric();
    let may_have_padding = !text.is_ascii() || text.as_bytes().windows(2).any(is_padding);
    [text.into()].into_iter().chain(may_have_padding.then(|| separate_numbers(text).into()))
}

/// The offsets in [`simplify_text`], modulo 64, at which punctuation separates two digits. White
/// space does not count, because long numbers are printed in groups of various sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PunctuationMask(u64);

impl PunctuationMask {
    /// Returns the mask of `text`.
    pub fn from_text(text: &str) -> Self {
        simplify_with_mask(text).1.unwrap_or_default()
    }

    /// Returns whether omitting punctuation can turn one mask into the other.
    pub fn is_compatible(self, other: Self) -> bool {
        [self.0, other.0].contains(&(self.0 & other.0))
    }
}

/// Returns the [`simplify_text`] of `text`, and its mask if anything separates two digits. Without a
/// mask, [`separate_numbers`] returns the same text.
pub fn simplify_with_mask(text: &str) -> (String, Option<PunctuationMask>) {
    let mut mask = None;
    let joined = join_characters(text, |joined, separator| {
        let PunctuationMask(bits) = mask.get_or_insert_default();
        *bits |= u64::from(!separator.trim().is_empty()) << (joined.len() % 64);
    });
    (joined, mask)
}

/// Returns whether one text may be the other, retyped. This is not transitive: `2027-1-12` and
/// `2027-11-2` differ, but `2027112` may be either.
pub fn is_same_identifier(left: &str, right: &str) -> bool {
    separate_numbers(left) == separate_numbers(right)
        || simplify_text(left) == simplify_text(right)
            && PunctuationMask::from_text(left).is_compatible(PunctuationMask::from_text(right))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_equates_more_texts_than_the_previous_one() {
        for (left, right, expected) in [
            ("l\u{e4}hetys", "la\u{308}hetys", [true; 3]),
            ("\u{212b}bo", "A\u{30a}bo", [true; 3]),
            ("Vi\u{ea}\u{323}t", "Vie\u{323}\u{302}t", [true; 3]),
            ("\u{d55c}", "\u{1112}\u{1161}\u{11ab}", [true; 3]),
            ("Hafenstraße", "HAFENSTRASSE", [false, true, true]),
            ("ΟΔΟΣ", "οδος", [false, true, true]),
            ("DİYARBAKIR", "diyarbakır", [false, true, true]),
            ("ＩＮＶ-１ \u{fb01}", "inv-1 FI", [false, true, true]),
            ("INV-1001", " inv 1001.", [false, false, true]),
            ("001001", "#1001", [false, false, true]),
            ("1001", "10010", [false; 3]),
            ("l\u{e4}hetys", "lahetys", [false; 3]),
            ("-", "0", [false; 3]),
        ] {
            let actual = [
                is_equivalent(left, right),
                fold_text(left) == fold_text(right),
                simplify_text(left) == simplify_text(right),
            ];
            assert_eq!(actual, expected, "{left:?} and {right:?}");
        }
    }

    #[test]
    fn identifiers_ignore_padding_and_omitted_punctuation_but_not_moved_punctuation() {
        for (left, right, expected) in [
            ("INV-0042", "INV-42", true),
            ("INV0042", "inv 42", true),
            ("2027 001", "2027001", true),
            ("2027-001", "2027001", true),
            ("2027-001", "2027/1", true),
            ("2027-01-02", "2027-1-002", true),
            ("２０２７－００１", "2027-1", true),
            ("2027-1-12", "2027-112", true),
            ("RF18 5390 0754 7034", "RF18 53900 75470 34", true),
            ("A-000", "A0", true),
            ("00", "0", true),
            ("2027-1-12", "2027-11-2", false),
            ("2027-01-12", "2027-11-02", false),
            ("2027-10-1", "2027-1-01", false),
            ("1-01", "11", false),
            ("INV-402", "INV-42", false),
            ("INV-420", "INV-42", false),
            ("A0", "A", false),
        ] {
            assert_eq!(is_same_identifier(left, right), expected, "{left:?} and {right:?}");
            assert_eq!(is_same_identifier(right, left), expected, "{right:?} and {left:?}");
        }
    }

    #[test]
    fn same_identifiers_share_a_simplified_spelling() {
        let create_text = |number: usize| -> String {
            (0..5).map(|index| ['0', '1', 'a', '-'][number >> (2 * index) & 3]).collect()
        };
        let list_keys = |text: &str| -> Vec<_> {
            iter_spellings(text).map(|spelling| simplify_text(&spelling)).collect()
        };
        let texts: Vec<_> = (0..1 << 10).map(create_text).map(|it| (list_keys(&it), it)).collect();
        for (left_keys, left) in &texts {
            assert!(left_keys.contains(&simplify_text(&simplify_text(left))), "{left:?}");
            assert!(left_keys.contains(&simplify_text(&separate_numbers(left))), "{left:?}");
            for (right_keys, right) in texts.iter().filter(|it| is_same_identifier(left, &it.1)) {
                assert!(left_keys.iter().any(|key| right_keys.contains(key)), "{left} {right}");
            }
        }
    }

    #[test]
    fn every_normalized_character_may_have_an_equivalent() {
        for text in ('\u{80}'..=char::MAX).map(String::from) {
            assert!(may_have_equivalent(&normalize_text(&text)), "{text:?}");
        }
    }

    #[test]
    fn folded_prefix_is_a_prefix_of_the_folded_text() {
        for text in ["ΑΠΟΣΤΟΛΗ 17", "İZMİR 4", "Hafenstraße"] {
            for (index, _) in text.char_indices() {
                assert!(fold_text(text).starts_with(&fold_text(&text[..index])), "{text} {index}");
            }
        }
    }
}
