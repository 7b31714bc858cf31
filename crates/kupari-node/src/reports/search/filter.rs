//! The conditions of a search, as a test of one payment and as a lookup in the index.

use std::borrow::Cow;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use kupari_client::api::{Direction, PaymentStatus, TextMatch, WaitingOn};
use kupari_types::AccountId;
use kupari_types::text::{fold_text, is_equivalent, is_same_identifier, iter_spellings};

use crate::reports::index::{Class, Key, KeysBySegment, Segment, TimeRange};
use crate::reports::row::{Row, convert_waiting_on};
use crate::reports::{IndexView, PaymentSelector};

/// Keys of which a matching payment has at least one, and the segments that have them.
type Lookup<'a> = (Cow<'a, [RangeInclusive<Key>]>, Arc<KeysBySegment>);

/// A payment must satisfy every condition that is set.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "PaymentQuery documents the fields")]
pub struct Filter {
    pub counterparty: Option<AccountId>,
    pub direction: Option<Direction>,
    pub status: Option<PaymentStatus>,
    pub waiting_on: Option<WaitingOn>,
    pub id: Option<String>,
    pub amount: Option<u64>,
    pub atomic_id: Option<String>,
    /// Whole texts, in the order of [`kupari_types::REMITTANCE_TEXTS`].
    pub texts: [Option<String>; 5],
    pub text_match: TextMatch,
    pub selector: Option<Arc<PaymentSelector>>,
    /// Parts of the first texts, after [`fold_text`].
    pub text_parts: [Option<String>; 3],
    pub since_ms: Option<u64>,
    pub until_ms: Option<u64>,
}

impl Filter {
    pub(in crate::reports) fn matches(&self, row: &Row<'_>) -> bool {
        let remittance = row.remittance.as_deref();
        let (id, texts) =
            remittance.map(|remittance| (&remittance.id, remittance.list_texts())).unzip();
        self.counterparty.is_none_or(|counterparty| counterparty == row.counterparty)
            && self.direction.is_none_or(|direction| direction == row.direction)
            && self.status.is_none_or(|status| status == row.get_public_status())
            && self.waiting_on.is_none_or(|cause| convert_waiting_on(row.status) == Some(cause))
            && self.amount.is_none_or(|amount| amount == row.amount)
            && self.atomic_id.as_ref().is_none_or(|expected| {
                let group = row.options.as_ref().and_then(|options| options.get_group());
                group.is_some_and(|group| group.format_id() == *expected)
            })
            && self.overlaps_times(TimeRange::new(row.time_ms))
            && self
                .id
                .as_ref()
                .is_none_or(|expected| id.is_some_and(|id| self.matches_text(id, expected)))
            && iter_present(&self.texts).all(|(index, text)| {
                texts.is_some_and(|texts| self.matches_text(texts[index], text))
            })
            && iter_present(&self.text_parts).all(|(index, part)| {
                texts.is_some_and(|texts| self.contains_part(index, texts[index], part))
            })
            && self.selector.as_ref().is_none_or(|selector| selector.matches(row))
    }

    /// `index` is that of `text` among the remittance's texts.
    fn contains_part(&self, index: usize, text: &str, part: &str) -> bool {
        const INVOICE_INDEX: usize = 2;
        let text = fold_text(text);
        let remove_punctuation = |text: &str| text.replace(|it: char| !it.is_alphanumeric(), "");
        text.contains(part)
            || self.text_match == TextMatch::Loose
                && index == INVOICE_INDEX
                && part.contains(char::is_alphanumeric)
                && remove_punctuation(&text).contains(&remove_punctuation(part))
    }

    fn matches_text(&self, text: &str, expected: &str) -> bool {
        match self.text_match {
            TextMatch::Exact => is_equivalent(text, expected),
            TextMatch::Loose => is_same_identifier(text, expected),
        }
    }

    fn overlaps_times(&self, TimeRange { earliest_ms, latest_ms }: TimeRange) -> bool {
        self.since_ms.is_none_or(|since_ms| since_ms <= latest_ms)
            && self.until_ms.is_none_or(|until_ms| earliest_ms < until_ms)
    }

    /// Returns whether the index has a key for one of the texts.
    pub(super) fn is_lookup(&self) -> bool {
        self.id.is_some()
            || self.selector.is_some()
            || iter_present(&self.texts).any(|(_, text)| !text.is_empty())
    }

    pub(super) fn admits_unfinished(&self) -> bool {
        self.direction != Some(Direction::Incoming)
            && self.status.is_none_or(|status| !status.is_final())
    }

    /// Returns the classes that a matching payment of the history may have.
    pub(super) fn list_classes(&self) -> Vec<Class> {
        let status =
            self.status.map(|status| if status.is_saved() { PaymentStatus::Saved } else { status });
        let is_admitted = |class: &Class| {
            self.waiting_on.is_none()
                && self.direction.is_none_or(|direction| direction == class.0)
                && status.is_none_or(|status| status == class.1)
        };
        Class::ALL.into_iter().filter(is_admitted).collect()
    }

    /// Finds the segments of `view` that have the id, each text, and the keys of the selector.
    pub(super) fn locate_keys(&self, view: &IndexView) -> io::Result<Vec<Lookup<'_>>> {
        let id_keys = self.id.as_deref().map(|id| select_keys(id, |id| Some(Key::from_id(id))));
        let exact_keys = iter_present(&self.texts)
            .map(|(index, text)| select_keys(text, |text| Key::from_text(index, text)))
            .filter(|keys| !keys.is_empty());
        let text_lookups = id_keys.into_iter().chain(exact_keys).map(|keys| {
            let locations = view.locate_keys(&keys)?;
            Ok((keys.into(), locations.into()))
        });
        let selector_lookups = self
            .selector
            .iter()
            .map(|selector| Ok((Cow::from(&selector.key_ranges), selector.locate_keys(view)?)));
        text_lookups.chain(selector_lookups).collect()
    }

    /// Returns the increasing offsets of the entries of `segment` that may have a match.
    pub(super) fn find_entries(
        &self,
        (segment_index, segment): (usize, &Segment),
        lookups: &[Lookup<'_>],
        settled_next_sequences: &kupari_types::AccountMap<u64>,
    ) -> io::Result<Vec<u64>> {
        let summary = &segment.summary;
        let has_status = |(payer, sequences): &(AccountId, Range<u64>)| {
            let settled_end = settled_next_sequences.get(*payer).copied().unwrap_or(1).max(1);
            match self.status {
                Some(PaymentStatus::Settled) => sequences.start < settled_end,
                _ => sequences.end > settled_end,
            }
        };
        if !self.overlaps_times(summary.times)
            || self.status.is_some_and(PaymentStatus::is_saved)
                && !summary.sequences.iter().any(has_status)
        {
            return Ok(Vec::new());
        }

        let classes = self.list_classes().into_iter();
        let party_keys =
            Vec::from_iter(classes.map(|class| Key::select_parties(class, self.counterparty)));
        let lookup_keys =
            lookups.iter().map(|(keys, locations)| locations.select_keys(segment_index, keys));
        if lookup_keys.clone().any(<[_]>::is_empty) {
            return Ok(Vec::new());
        }
        let mut intersection: Option<Vec<u64>> = None;
        for key_ranges in lookup_keys.chain([&party_keys[..]]) {
            let mut offsets = segment.find_entries(key_ranges)?;
            if let Some(earlier) = &intersection {
                offsets.retain(|offset| earlier.binary_search(offset).is_ok());
            }
            if intersection.insert(offsets).is_empty() {
                break;
            }
        }
        let mut offsets = intersection.unwrap_or_default();
        offsets.retain(|&offset| self.overlaps_times(summary.get_times_near(offset)));
        Ok(offsets)
    }
}

/// Returns the key of each spelling of `text`. A matching payment has at least one of them.
fn select_keys(text: &str, create_key: impl Fn(&str) -> Option<Key>) -> Vec<RangeInclusive<Key>> {
    iter_spellings(text).filter_map(|text| create_key(&text)).map(|key| key..=key).collect()
}

/// Iterates over the `texts` that are set, with their indexes.
fn iter_present(texts: &[Option<String>]) -> impl Iterator<Item = (usize, &str)> {
    texts.iter().enumerate().filter_map(|(index, text)| Some((index, text.as_deref()?)))
}
