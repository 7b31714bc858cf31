//! The tags that the release of format version 8 decodes. These lists never change.
//!
//! Until version 9 is active, that release may run on any sibling or peer. Builds with debug assertions, which
//! include the simulator, panic on any other tag.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use borsh::BorshSerialize;
use kupari_types::encoding::encode;

type Tags = &'static [RangeInclusive<u8>];

pub(crate) const RECORD_TAGS: Tags = &[
    0..=58,
    80..=80,
    90..=90,
    95..=95,
    120..=121,
    124..=124,
    126..=127,
    140..=140,
    160..=163,
    176..=177,
];
pub(crate) const HISTORY_TAGS: Tags = &[0..=25];
pub(crate) const PEER_MESSAGE_TAGS: Tags =
    &[0..=14, 17..=29, 32..=36, 50..=55, 70..=70, 79..=86, 140..=143];
pub(crate) const SIBLING_MESSAGE_TAGS: Tags = &[0..=10];
pub(crate) const REQUEST_TAGS: Tags = &[0..=17, 176..=177];
pub(crate) const TRANSACTION_TAGS: Tags = &[0..=22];

/// Panics in a build with debug assertions, unless the encoding of `value` starts with one of `tags`.
///
/// This crate's unit tests are exempt, because they apply records to a state without any block.
#[track_caller]
pub(crate) fn assert_tag(tags: Tags, value: &(impl BorshSerialize + Debug)) {
    debug_assert!(
        cfg!(test) || has_tag(tags, value),
        "format version 9 is not active, and version 8 cannot decode {value:?}"
    );
}

fn has_tag(tags: Tags, value: &impl BorshSerialize) -> bool {
    let tag = encode(value)[0];
    tags.iter().any(|range| range.contains(&tag))
}
