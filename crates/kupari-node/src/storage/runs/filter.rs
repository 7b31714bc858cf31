//! A split-block Bloom filter: each key sets eight bits within half a cache line.

const BITS_PER_KEY: u64 = 16;
/// A run with more keys has no filter, so that memory stops growing with the history.
const MAX_KEY_COUNT: u64 = 48 << 20;

type Block = [u8; 32];

/// About 0.1% of the absent keys pass. All pass a filter without blocks.
pub(super) struct Filter(pub Vec<u8>);

impl Filter {
    pub fn new(key_count: u64) -> Self {
        let block_count = (key_count * BITS_PER_KEY).div_ceil(8 * size_of::<Block>() as u64).max(1);
        let block_count = if key_count <= MAX_KEY_COUNT { block_count } else { 0 };
        Self(vec![0; block_count as usize * size_of::<Block>()])
    }

    /// Increases with `hash`, so adding sorted hashes writes memory sequentially.
    fn compute_block_index(&self, hash: u64) -> usize {
        ((u128::from(hash) * (self.0.len() / size_of::<Block>()) as u128) >> 64) as usize
    }

    pub fn insert_hash(&mut self, hash: u64) {
        let index = self.compute_block_index(hash);
        if let Some(block) = self.0.as_chunks_mut::<32>().0.get_mut(index) {
            for (word, mask) in block.as_chunks_mut().0.iter_mut().zip(compute_masks(hash)) {
                *word = (u32::from_le_bytes(*word) | mask).to_le_bytes();
            }
        }
    }

    /// Has no branch that depends on the block, so the cache misses of several filters overlap.
    pub fn may_contain(&self, hash: u64) -> bool {
        self.0.as_chunks::<32>().0.get(self.compute_block_index(hash)).is_none_or(|block| {
            let words = block.as_chunks().0.iter().zip(compute_masks(hash));
            words.fold(0, |missing, (word, mask)| missing | mask & !u32::from_le_bytes(*word)) == 0
        })
    }
}

/// Selects one bit of each word, independently of the high bits that select the block.
fn compute_masks(hash: u64) -> [u32; 8] {
    let bits = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
    std::array::from_fn(|index| 1 << (bits >> (5 * index) & 31))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn filter_passes_every_key_and_few_others() {
        let (mut filter, hash_key) = (Filter::new(100_000), |key: u32| xxh3_64(&key.to_le_bytes()));
        (0..100_000).for_each(|key| filter.insert_hash(hash_key(key)));
        assert!((0..100_000).all(|key| filter.may_contain(hash_key(key))));
        assert!((100_000..200_000).filter(|&key| filter.may_contain(hash_key(key))).count() < 200);
        assert!(Filter::new(MAX_KEY_COUNT + 1).may_contain(0));
    }
}
