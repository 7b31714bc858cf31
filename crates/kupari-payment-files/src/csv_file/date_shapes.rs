//! Finds what has the shape of a date in a text of any language. An unknown word may be a month name.

use std::ops::Range;

use jiff::civil::Date;
use kupari_client::months::has_month_stem;

use super::titles::follows_past_day;
use super::vocabulary::{VOCABULARY, list_terms, normalize_term};
use crate::dates::DateParser;

/// A later four-digit number is not taken for a year.
const MAX_YEARS_AHEAD: i16 = 10;
const MIN_YEAR: i16 = 2000;
const MAX_LABEL_WORD_COUNT: usize = 3;

/// Where a text is. Unlike a title, a cell often has payment terms and document numbers.
#[derive(Clone, Copy, PartialEq)]
pub enum TextKind {
    Title,
    Cell,
}

/// A run of digits or of letters.
struct Token {
    range: Range<usize>,
    term: String,
}

/// Returns whether `text` has a date that may be after `today`, and that is in a spelling which `parser`
/// does not read as whole words: `15. März`, `15.3.` or `run-2027-03-15.csv`.
pub fn has_unread_date(text: &str, kind: TextKind, parser: &DateParser, today: Date) -> bool {
    let tokens = &split_tokens(text);
    let is_about_payment =
        tokens.iter().any(|token| VOCABULARY.payment_parts.has_substring_of(&token.term));
    let scanner = Scanner { text, kind, tokens, parser, today, is_about_payment };
    let (mut index, mut previous_date) = (0, None::<Range<usize>>);
    while index < tokens.len() {
        let Some((token_count, may_be_later)) = scanner.match_date(index) else {
            index += 1;
            continue;
        };
        let range = tokens[index].range.start..tokens[index + token_count - 1].range.end;
        // It ends a period, or is the time of day of the previous date.
        let is_continuation = previous_date.is_some_and(|previous| {
            text[previous.end..range.start]
                .split_whitespace()
                .next_back()
                .is_some_and(is_range_separator)
                || VOCABULARY.is_export_label(&list_terms(&text[..previous.start]))
                    && !parser.list_interpretations(&text[previous.start..range.end]).is_empty()
        });
        let ends_period = || {
            let words = Vec::from_iter(text[..range.start].split_whitespace());
            let dates = parser.list_interpretations(&text[range.clone()]);
            matches!(dates[..], [end] if follows_past_day(&words, end.time.date(), today))
        };
        if may_be_later && !is_continuation && !ends_period() && !scanner.has_harmless_label(index)
        {
            return true;
        }
        index += token_count;
        previous_date = Some(range);
    }
    false
}

/// Returns whether `word` joins the start and the end of a period.
pub fn is_range_separator(word: &str) -> bool {
    matches!(word.trim_start_matches('.'), "-" | "–")
        || VOCABULARY.range_words.contains(&normalize_term(word))
}

/// Omits the words inside a date, as in `15th day of March` and `15 de marzo`.
fn split_tokens(text: &str) -> Vec<Token> {
    let classify = |character: char| (character.is_ascii_digit(), character.is_alphabetic());
    let characters = Vec::from_iter(text.char_indices());
    let runs = characters.chunk_by(|left, right| classify(left.1) == classify(right.1));
    let tokens = runs.filter(|run| classify(run[0].1) != (false, false)).map(|run| {
        let (last_offset, last_character) = run[run.len() - 1];
        let range = run[0].0..last_offset + last_character.len_utf8();
        Token { term: normalize_term(&text[range.clone()]), range }
    });
    let is_filler = |token: &Token| {
        VOCABULARY.date_fillers.contains(&token.term)
            || token.term == "day"
                && ["st ", "nd ", "rd ", "th "]
                    .iter()
                    .any(|it| text[..token.range.start].ends_with(it))
                && text[token.range.end..].starts_with(" of ")
    };
    tokens.filter(|token| !is_filler(token)).collect()
}

struct Scanner<'a> {
    text: &'a str,
    kind: TextKind,
    tokens: &'a [Token],
    parser: &'a DateParser,
    today: Date,
    is_about_payment: bool,
}

impl Scanner<'_> {
    /// Returns the token count of the date that starts at `index`, and whether it may be after today.
    fn match_date(&self, index: usize) -> Option<(usize, bool)> {
        let tokens = &self.tokens[index..];
        if let Some(may_be_later) = tokens.first_chunk().and_then(|date| self.match_full_date(date))
        {
            return Some((3, may_be_later));
        }
        // In `Acme 8 Jan 2027`, the day belongs to the following word.
        if tokens[1..].first_chunk().is_some_and(|date| self.match_full_date(date).is_some()) {
            return None;
        }
        let label = self.tokens[..index].last().map_or("", |token| &token.term);
        if self.kind == TextKind::Cell && self.is_duration_or_identifier(label, tokens) {
            return None;
        }
        Some((2, self.match_date_without_year(label, tokens.first_chunk()?)?))
    }

    /// Returns whether `tokens` start like `30 days`, `net 30` or `receipt 14 days`, or like `10/12`
    /// after the `label` `order`.
    fn is_duration_or_identifier(&self, label: &str, tokens: &[Token]) -> bool {
        let [first, second, rest @ ..] = tokens else { return false };
        let is_number = |token: &Token| token.term.parse::<u8>().is_ok();
        let is_duration_word = |token: &Token| VOCABULARY.duration_words.contains(&token.term);
        match (is_number(first), is_number(second)) {
            (true, true) => {
                VOCABULARY.identifier_labels.contains(label)
                    && self.get_separator(first, second) == "/"
            }
            (true, false) => is_duration_word(second),
            (false, _) => {
                is_duration_word(first)
                    || rest.first().is_some_and(is_duration_word)
                        && !has_month_stem(self.get_text(first))
            }
        }
    }

    /// Returns whether the words before `index` say that a date is a deadline, or that of the export.
    fn has_harmless_label(&self, index: usize) -> bool {
        (index.saturating_sub(MAX_LABEL_WORD_COUNT)..index).any(|start| {
            let label =
                String::from_iter(self.tokens[start..index].iter().map(|token| &*token.term));
            VOCABULARY.deadline_labels.contains(&label) || VOCABULARY.export_labels.contains(&label)
        })
    }

    fn match_full_date(&self, tokens: &[Token; 3]) -> Option<bool> {
        let [first, second, third] = tokens;
        if tokens.iter().all(|token| token.term.parse::<u16>().is_ok()) {
            return self.parse_is_later(&self.text[first.range.start..third.range.end]);
        }
        let orders = [(first, second, third), (second, first, third), (third, second, first)];
        orders.into_iter().find_map(|(day, month, year)| {
            let year: i16 = match year.term.len() {
                2 if self.get_separator(month, year) == "-" => {
                    MIN_YEAR + year.term.parse::<i16>().ok()?
                }
                // `Fuel 2/2027` is a sequence number.
                4 if !matches!(self.get_separator(day, year), "/" | "-" | ".") => {
                    year.term.parse().ok()?
                }
                _ => return None,
            };
            let is_year = (MIN_YEAR..=self.today.year() + MAX_YEARS_AHEAD).contains(&year);
            self.match_day_and_month(day, month, year).filter(|_| is_year)
        })
    }

    /// `label` is the term before the two tokens.
    fn match_date_without_year(&self, label: &str, [first, second]: &[Token; 2]) -> Option<bool> {
        let (separator, year) = (self.get_separator(first, second), self.today.year());
        // As in `10:15` and `12.25`.
        let continues_number = (self.text[..first.range.start].strip_suffix([':', '.', ',']))
            .is_some_and(|prefix| prefix.ends_with(char::is_numeric));
        if continues_number
            || separator == " - "
            || separator.contains([',', ':', '('])
            || VOCABULARY.number_labels.contains(label)
        {
            return None;
        }
        let has_preposition = VOCABULARY.date_prepositions.contains(label);
        if [first, second].iter().all(|token| token.term.parse::<u8>().is_ok()) {
            let is_date = match separator {
                "." => (self.text[second.range.end..].strip_prefix('.'))
                    .map_or(has_preposition, |suffix| !suffix.starts_with(char::is_numeric)),
                "/" => has_preposition || first.term.len() == 2 && second.term.len() == 2,
                _ => false,
            };
            let text = [&*first.term, &second.term, &year.to_string()].join(separator);
            return self.parse_is_later(&text).filter(|_| is_date);
        }
        // Otherwise a number beside an unknown word is more often an address or a count.
        let is_ordinal = separator == ". " || separator.starts_with(char::is_alphabetic);
        let is_date_expected = self.is_about_payment && has_month_stem(self.get_text(second))
            || has_preposition
            || is_ordinal;
        (self.parse_english_date(first, second, year))
            .or_else(|| self.parse_english_date(second, first, year))
            .or_else(|| self.match_day_and_month(first, second, year).filter(|_| is_date_expected))
            .or_else(|| self.match_day_and_month(second, first, year).filter(|_| has_preposition))
    }

    /// Any word may be a month, unless the vocabulary knows it as something else.
    fn match_day_and_month(&self, day: &Token, month: &Token, year: i16) -> Option<bool> {
        let is_day = day.term.len() <= 2 && matches!(day.term.parse::<u8>(), Ok(1..=31));
        let may_be_month = month.range.len() >= 3
            && month.term.starts_with(char::is_alphabetic)
            && !VOCABULARY.is_known_word(&month.term);
        (is_day && may_be_month)
            .then(|| self.parse_date(day, month, year).unwrap_or(year >= self.today.year()))
    }

    fn get_text(&self, token: &Token) -> &str {
        &self.text[token.range.clone()]
    }

    /// Returns whether any interpretation is after today, or `None` if `month` is no known name.
    fn parse_date(&self, day: &Token, month: &Token, year: i16) -> Option<bool> {
        let text = format!("{} {} {year}", day.term, self.get_text(month));
        Some(self.parser.list_interpretations(&text).last()?.time.date() > self.today)
    }

    /// Short words of other languages, such as `set` and `out`, name months too.
    fn parse_english_date(&self, day: &Token, month: &Token, year: i16) -> Option<bool> {
        let text = format!("{} {} {year}", day.term, month.term);
        let date = ["%d %b %Y", "%d %B %Y"].iter().find_map(|it| Date::strptime(it, &text).ok())?;
        Some(date > self.today)
    }

    /// Returns whether every interpretation of `text` is after today, or `None` if it is no date.
    fn parse_is_later(&self, text: &str) -> Option<bool> {
        Some(self.parser.list_interpretations(text).first()?.time.date() > self.today)
    }

    /// Returns an empty text unless `left` precedes `right`.
    fn get_separator(&self, left: &Token, right: &Token) -> &str {
        self.text.get(left.range.end..right.range.start).unwrap_or_default()
    }
}
