//! The part of a light account's chain that an archive holds.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode_bounded_list;

/// Beyond this, the lowest gap is closed, and so is never refilled.
const MAX_RANGE_COUNT: usize = 64;

/// A set of indexes. Each range excludes its start and includes its end. They are in order, and do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexRanges(
    #[borsh(deserialize_with = "decode_bounded_list::<_, MAX_RANGE_COUNT>")] Vec<(u64, u64)>,
);

impl IndexRanges {
    /// Adds the indexes above `start`, up to and including `end`.
    pub fn insert(&mut self, start: u64, end: u64) {
        let touching = self.0.extract_if(.., |range| range.0 <= end && start <= range.1);
        let union = touching.fold((start, end), |union, it| (union.0.min(it.0), union.1.max(it.1)));
        self.0.insert(self.0.partition_point(|range| *range < union), union);
        if self.0.len() > MAX_RANGE_COUNT {
            self.0[0].1 = self.0.remove(1).1;
        }
    }

    /// Returns the highest index up to which the set has every index above `start`. That may be `start`.
    pub fn find_end(&self, start: u64) -> u64 {
        self.0.iter().find(|range| (range.0..range.1).contains(&start)).map_or(start, |it| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touching_ranges_merge_and_their_number_is_bounded() {
        let mut ranges = IndexRanges::default();
        [(5, 7), (0, 2), (9, 10), (7, 8)].into_iter().for_each(|it| ranges.insert(it.0, it.1));
        assert_eq!([0, 2, 4, 5, 8].map(|start| ranges.find_end(start)), [2, 2, 4, 8, 8]);
        ranges.insert(2, 9);
        assert_eq!(ranges.0, [(0, 10)]);
        (10..100).for_each(|index| ranges.insert(2 * index, 2 * index + 1));
        assert_eq!((ranges.0.len(), ranges.find_end(198)), (MAX_RANGE_COUNT, 199));
    }
}
