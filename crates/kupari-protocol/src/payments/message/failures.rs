//! The log of a member's failed payment ids, in a form that other members can store but not read.

use std::collections::{HashMap, HashSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::Digest;

/// The largest [`compute_failure_capacity`].
pub(crate) const MAX_FAILURE_CAPACITY: usize = 32_768;

/// Returns the number of ids that an owner copies to other members. The logs of 256 members fit in 8 MiB.
///
/// An admission lowers it, and members learn of that at different times. So a log or a copy may be longer.
pub(crate) fn compute_failure_capacity(member_count: usize) -> usize {
    ((1 << 20) / member_count).clamp(4_096, MAX_FAILURE_CAPACITY)
}

/// Iterates over every value of [`compute_failure_capacity`].
pub(crate) fn iter_failure_capacities() -> impl Iterator<Item = usize> {
    (32..=256).map(compute_failure_capacity)
}

/// A payment that will never be paid, in a form that only its payer can recognize.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct FailedId {
    /// A keyed hash of the id and its [`Failure`](crate::api::Failure).
    pub fingerprint: u64,
}

/// A boundary between the entries of a [`FailureLog`]. The default value is the beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailurePosition {
    /// The number of entries before the boundary.
    pub count: u64,
    /// A weighted sum of those entries. It tells apart two logs that diverged in a rollback.
    pub checksum: u64,
}

/// The latest entries of an append-only sequence of failed ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailureLog {
    /// The position after the last entry.
    pub end: FailurePosition,
    /// Oldest first.
    pub ids: VecDeque<FailedId>,
    /// In a copy for another member, the owner's keyed hash of `end` and of the latest ids, up to its capacity.
    pub tag: Digest,
}

impl FailedId {
    fn compute_checksum_term(self, index: u64) -> u64 {
        self.fingerprint.wrapping_mul(index << 1 | 1)
    }
}

impl FailureLog {
    /// Returns whether `ids` is no longer than the whole sequence. The methods below require that.
    pub(crate) fn is_valid(&self) -> bool {
        self.ids.len() as u64 <= self.end.count
    }

    /// Returns a log with only the latest `max_length` entries.
    pub(crate) fn select_latest(&self, max_length: usize) -> Self {
        let ids = self.ids.range(self.ids.len().saturating_sub(max_length)..).copied().collect();
        Self { ids, ..*self }
    }

    /// Returns whether the log has all entries that its owner retains.
    pub(crate) fn is_complete(&self, capacity: usize) -> bool {
        self.ids.len() as u64 == self.end.count.min(capacity as u64)
    }

    pub(crate) fn get_start_count(&self) -> u64 {
        self.end.count - self.ids.len() as u64
    }

    /// Returns the position before the oldest retained entry.
    pub(crate) fn get_start(&self) -> FailurePosition {
        self.find_position(self.get_start_count()).unwrap_or_default()
    }

    /// Iterates over the retained entries after the first `count` of the sequence.
    pub(crate) fn iter_ids_after(&self, count: u64) -> impl Iterator<Item = FailedId> {
        let skip_count = count.min(self.end.count).saturating_sub(self.get_start_count());
        self.ids.range(skip_count as usize..).copied()
    }

    fn find_position(&self, count: u64) -> Option<FailurePosition> {
        (self.get_start_count()..=self.end.count).contains(&count).then(|| {
            let entries = self.iter_ids_after(count).zip(count..self.end.count);
            let terms = entries.map(|(id, index)| id.compute_checksum_term(index));
            FailurePosition { count, checksum: terms.fold(self.end.checksum, u64::wrapping_sub) }
        })
    }

    /// Returns whether the log passes through `position`, and has every entry after it.
    pub(crate) fn contains(&self, position: FailurePosition) -> bool {
        self.find_position(position.count) == Some(position)
    }

    pub(crate) fn push(&mut self, id: FailedId, capacity: usize) {
        let FailurePosition { count, checksum } = self.end;
        let checksum = checksum.wrapping_add(id.compute_checksum_term(count));
        self.end = FailurePosition { count: count + 1, checksum };
        if self.ids.len() == capacity {
            self.ids.pop_front();
        }
        self.ids.push_back(id);
    }

    /// Returns whether `suffix` is later than this copy, and either continues or replaces it.
    pub(crate) fn can_apply_suffix(&self, suffix: &Self, capacity: usize) -> bool {
        suffix.end.count > self.end.count
            && suffix.ids.len() <= capacity
            && (suffix.is_complete(capacity) || suffix.contains(self.end))
    }

    /// Requires [`Self::can_apply_suffix`].
    pub(crate) fn apply_suffix(&mut self, suffix: &Self, capacity: usize) {
        if suffix.is_complete(capacity) {
            self.clone_from(suffix);
        } else {
            suffix.iter_ids_after(self.end.count).for_each(|id| self.push(id, capacity));
            self.tag = suffix.tag;
        }
    }

    /// Returns whether `other` has dropped entries that this log never had.
    pub(crate) fn has_gap_before(&self, other: &Self) -> bool {
        let count = other.get_start_count();
        count > self.get_start_count() && self.find_position(count) != other.find_position(count)
    }

    /// Returns the entries that `later` has neither at their index or a higher one, nor evicted.
    ///
    /// If there is none, an owner that lacks an entry finds either that entry in `later`, or a gap.
    pub(crate) fn list_omitted_ids(&self, later: &Self) -> Vec<FailedId> {
        let start_count = self.get_start_count().max(later.get_start_count());
        let iter_entries = |log| Self::iter_ids_after(log, start_count).zip(start_count..u64::MAX);
        let shared_count = self.end.count.saturating_sub(start_count) as usize;
        if iter_entries(self).eq(iter_entries(later).take(shared_count)) {
            return Vec::new();
        }
        let last_indexes = HashMap::<_, _>::from_iter(iter_entries(later));
        let is_omitted = |(id, index): &_| last_indexes.get(id).is_none_or(|last| last < index);
        iter_entries(self).filter(is_omitted).map(|(id, _)| id).collect()
    }

    /// Returns the union of two complete logs, unless that is `self`. The union is either `other`
    /// or longer, so it replaces every copy of `other`.
    pub(crate) fn compute_union(&self, other: &Self, capacity: usize) -> Option<Self> {
        if self.contains(other.end) {
            return None;
        } else if other.contains(self.end) {
            return Some(other.clone());
        }
        // What `self` has dropped stays dropped, so a replay of `other` changes nothing.
        let (mut union, candidates) = match other.end.count > self.end.count {
            true => (other.clone(), self.iter_ids_after(0)),
            false => (self.clone(), other.iter_ids_after(self.get_start_count())),
        };
        let known_ids: HashSet<FailedId> = union.ids.iter().copied().collect();
        candidates.filter(|id| !known_ids.contains(id)).for_each(|id| union.push(id, capacity));
        if union.end.count == other.end.count && union.end != other.end {
            union.push(*other.ids.back()?, capacity);
        }
        (union.end != self.end).then_some(union)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 4;

    fn create_log(fingerprints: &[u64]) -> FailureLog {
        let mut log = FailureLog::default();
        fingerprints.iter().for_each(|&fingerprint| log.push(FailedId { fingerprint }, CAPACITY));
        log
    }

    #[test]
    fn union_has_both_logs_and_is_idempotent() {
        for (own, other, expected) in [
            (&[1][..], &[1, 2, 3, 4, 5][..], &[1, 2, 3, 4, 5][..]),
            (&[1, 7], &[1, 2, 3], &[1, 2, 3, 7]),
            (&[1, 7, 8, 9], &[1, 2], &[1, 7, 8, 9, 2]),
            (&[1, 2], &[2, 1], &[1, 2, 1]),
        ] {
            let (own, other) = (create_log(own), create_log(other));
            let union = own.compute_union(&other, CAPACITY).unwrap();
            assert_eq!(union, create_log(expected));
            assert_eq!(union.compute_union(&other, CAPACITY), None);
            assert!(!own.has_gap_before(&other) && !union.has_gap_before(&other));
        }
    }

    #[test]
    fn dropped_entry_that_the_owner_lacks_is_a_gap() {
        let other = create_log(&[1, 2, 3, 4, 5, 6]);
        for (own, expected) in [(&[][..], true), (&[1], true), (&[1, 7], true), (&[1, 2], false)] {
            assert_eq!(create_log(own).has_gap_before(&other), expected, "{own:?}");
        }
    }

    #[test]
    fn partial_suffix_applies_only_to_its_own_prefix() {
        let expected = create_log(&[1, 2, 3, 4, 5]);
        let suffix = FailureLog { ids: expected.iter_ids_after(3).collect(), ..expected };
        for rejected in [&[1, 2][..], &[1, 3, 2], &[1, 2, 3, 4, 5, 6]] {
            assert!(!create_log(rejected).can_apply_suffix(&suffix, CAPACITY), "{rejected:?}");
        }
        for mut copy in [&[1, 2, 3][..], &[1, 2, 3, 4]].map(create_log) {
            assert!(copy.can_apply_suffix(&suffix, CAPACITY));
            copy.apply_suffix(&suffix, CAPACITY);
            assert_eq!(copy, expected);
        }
    }
}
