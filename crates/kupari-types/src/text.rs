//! Comparison of users' text. Text is stored as it was submitted; only comparisons use these forms.
//!
//! Each form is coarser than the previous one: [`normalize_text`], [`fold_text`], [`simplify_text`].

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

/// Returns the part of an identifier that retyping preserves: its folded letters and digits,
/// without leading zeros. A text that has no such part is only folded.
pub fn simplify_text(text: &str) -> String {
    let mut folded = fold_text(text);
    let is_significant = |character: char| character.is_alphanumeric() && character != '0';
    if let Some(start) = folded.find(is_significant) {
        folded.drain(..start);
        folded.retain(char::is_alphanumeric);
    }
    folded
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
