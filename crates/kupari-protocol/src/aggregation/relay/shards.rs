//! Splits a byte string into Reed-Solomon shards under one Merkle root, and restores it.

use std::cell::OnceCell;

use fec_rs::ReedSolomon;
use kupari_types::{Digest, Domain, MAX_MEMBER_COUNT, MerkleTree};

use crate::aggregation::message::relay::MAX_SHARD_COUNT;
use crate::message::{MAX_BUNDLE_BYTES, MAX_SHARD_BYTES, Shard, ShardLayout};

/// Packed amounts have at least 16 bits, so a packed batch can exceed its estimated size by 2 KiB.
const MAX_PAYLOAD_BYTES: usize = MAX_BUNDLE_BYTES + MAX_MEMBER_COUNT * (2 << 10);
// A shard can be the whole payload, and its recipient bans the relay above this size.
const _: () = assert!(MAX_PAYLOAD_BYTES <= MAX_SHARD_BYTES);

/// The verified shards of one payload.
pub(super) struct ShardCollector {
    layout: ShardLayout,
    shards: Vec<Option<Vec<u8>>>,
}

/// A shard that is hashed at most once. Byzantine members can send any number of short notices with its root,
/// and only the notices are charged as work.
pub(super) struct ReceivedShard {
    shard: Shard,
    matches_root: OnceCell<bool>,
}

impl From<Shard> for ReceivedShard {
    fn from(shard: Shard) -> Self {
        Self { shard, matches_root: OnceCell::new() }
    }
}

impl ReceivedShard {
    pub fn get_index(&self) -> u16 {
        self.shard.proof.leaf_index
    }

    /// Returns whether the shard has the root and the length of `layout`, and a valid proof.
    pub fn matches_layout(&self, layout: &ShardLayout) -> bool {
        let Self { shard, matches_root } = self;
        let verify_proof = || shard.proof.verify(hash_shard(&shard.bytes), &shard.root);
        shard.root == layout.root
            && shard.proof.leaf_count == u16::from(layout.total_count)
            && shard.bytes.len()
                == get_shard_bytes(layout.payload_bytes as usize, layout.data_count)
            && *matches_root.get_or_init(verify_proof)
    }
}

fn hash_shard(bytes: &[u8]) -> Digest {
    Digest::compute(Domain::BundleShard, bytes)
}

fn get_shard_bytes(payload_bytes: usize, data_count: u8) -> usize {
    payload_bytes.div_ceil(data_count.into())
}

fn create_codec(data_count: u8, total_count: u8) -> Option<ReedSolomon> {
    ReedSolomon::new(data_count.into(), (total_count - data_count).into()).ok()
}

/// Returns `total_count` shards, any `data_count` of which restore the non-empty `payload`.
///
/// # Panics
///
/// Unless `0 < data_count < total_count`.
pub(super) fn create_shards(
    payload: &[u8],
    data_count: u8,
    total_count: u8,
) -> (ShardLayout, Vec<Shard>) {
    let shard_bytes = get_shard_bytes(payload.len(), data_count);
    let mut shards = vec![vec![0; shard_bytes]; total_count.into()];
    for (shard, chunk) in shards.iter_mut().zip(payload.chunks(shard_bytes)) {
        shard[..chunk.len()].copy_from_slice(chunk);
    }
    let codec = create_codec(data_count, total_count).expect("both counts are positive");
    codec.encode(&mut shards).expect("the shards have one positive length");
    let tree = MerkleTree::new(shards.iter().map(|shard| hash_shard(shard)).collect());
    let (root, payload_bytes) = (tree.root(), payload.len() as u32);
    let create_shard = |(index, bytes): (usize, Vec<u8>)| Shard {
        root,
        proof: tree.create_proof(index),
        bytes: bytes.into(),
    };
    let layout = ShardLayout { root, payload_bytes, data_count, total_count };
    (layout, shards.into_iter().enumerate().map(create_shard).collect())
}

/// Returns a valid layout, with the least parity, for a payload of which no shard exists.
pub(super) fn create_empty_layout(payload_bytes: usize) -> ShardLayout {
    let (root, payload_bytes) = (Digest::default(), payload_bytes as u32);
    ShardLayout {
        root,
        payload_bytes,
        data_count: MAX_SHARD_COUNT - 1,
        total_count: MAX_SHARD_COUNT,
    }
}

impl ShardCollector {
    /// Returns `None` if `layout` has invalid counts or an invalid size.
    pub fn new(layout: &ShardLayout) -> Option<Self> {
        let is_valid = (1..layout.total_count).contains(&layout.data_count)
            && layout.total_count <= MAX_SHARD_COUNT
            && (1..=MAX_PAYLOAD_BYTES).contains(&(layout.payload_bytes as usize));
        let shards = vec![None; layout.total_count.into()];
        is_valid.then(|| Self { layout: layout.clone(), shards })
    }

    /// Keeps `shard` if it is new and verifies. Returns whether the payload can now be restored.
    pub fn add_shard(&mut self, received: &ReceivedShard) -> bool {
        let shard = &received.shard;
        if shard.root != self.layout.root {
            return false;
        }
        if let Some(slot @ None) = self.shards.get_mut(usize::from(shard.proof.leaf_index))
            && received.matches_layout(&self.layout)
        {
            *slot = Some(shard.bytes.to_vec());
        }
        self.shards.iter().flatten().count() >= self.layout.data_count.into()
    }

    /// Returns a bit for each shard index that has not arrived.
    pub fn get_missing_mask(&self) -> u64 {
        self.shards.iter().enumerate().map(|(index, slot)| u64::from(slot.is_none()) << index).sum()
    }

    /// Returns a bit for each of the fewest shards that complete the payload. They are the last missing
    /// ones, which are the least likely to be on their way.
    pub fn get_needed_mask(&self) -> u64 {
        let present_count = self.shards.iter().flatten().count();
        let missing = self.shards.iter().enumerate().rev().filter(|(_, slot)| slot.is_none());
        let needed =
            missing.take(usize::from(self.layout.data_count).saturating_sub(present_count));
        needed.map(|(index, _)| 1 << index).sum()
    }

    /// Returns `None` if shards are missing. If their creator cheated, the result depends on which
    /// shards arrived, so the caller must verify it.
    pub fn restore_payload(&mut self) -> Option<Vec<u8>> {
        let ShardLayout { payload_bytes, data_count, total_count, .. } = self.layout;
        create_codec(data_count, total_count)?.reconstruct_data(&mut self.shards).ok()?;
        let data_shards = self.shards.iter().take(data_count.into()).flatten();
        let mut payload = data_shards.map(Vec::as_slice).collect::<Vec<_>>().concat();
        payload.truncate(payload_bytes as usize);
        Some(payload)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_data_count_of_the_shards_restore_the_payload() {
        let mut rng = StdRng::seed_from_u64(0);
        for (data_count, total_count) in [(1, 2), (3, 6), (8, 16), (32, 52)] {
            for payload_bytes in [1, 31, 32, 33, 1_000, 70_001] {
                let payload: Vec<u8> = (0..payload_bytes).map(|_| rng.random()).collect();
                let (layout, mut shards) = create_shards(&payload, data_count, total_count);
                shards.shuffle(&mut rng);
                let mut collector = ShardCollector::new(&layout).unwrap();
                let last_index =
                    shards.into_iter().position(|shard| collector.add_shard(&shard.into()));
                assert_eq!(last_index, Some(usize::from(data_count) - 1));
                assert_eq!(collector.restore_payload(), Some(payload));
            }
        }
    }

    #[test]
    fn altered_moved_and_repeated_shards_do_not_count() {
        let (layout, shards) = create_shards(b"twelve bytes", 2, 4);
        let mut collector = ShardCollector::new(&layout).unwrap();
        let altered = Shard { bytes: shards[1].bytes.clone(), ..shards[0].clone() };
        let mut moved = shards[0].clone();
        moved.proof.leaf_index = 9;
        for shard in [&altered, &moved, &shards[3], &shards[3]] {
            assert!(!collector.add_shard(&shard.clone().into()));
        }
        assert_eq!(collector.restore_payload(), None);
        assert!(collector.add_shard(&shards[0].clone().into()));
        assert_eq!(collector.restore_payload().unwrap(), b"twelve bytes");
    }

    #[test]
    fn shard_is_verified_once_and_counts_only_under_its_own_root() {
        let [(layout, shards), (other_layout, other_shards)] =
            [b"first", b"other"].map(|payload| create_shards(payload, 1, 2));
        let add_shard = |layout, shard| ShardCollector::new(layout).unwrap().add_shard(shard);
        let valid = ReceivedShard::from(shards[0].clone());
        let forged = ReceivedShard::from(Shard { root: layout.root, ..other_shards[0].clone() });
        assert!(add_shard(&layout, &valid) && !add_shard(&layout, &forged));
        assert_eq!(
            [&valid, &forged].map(|shard| shard.matches_root.get()),
            [Some(&true), Some(&false)]
        );
        assert!(!add_shard(&other_layout, &valid));
    }

    #[test]
    fn layout_with_invalid_counts_or_size_is_refused() {
        for (payload_bytes, data_count, total_count) in
            [(0, 1, 2), (u32::MAX, 1, 2), (9, 0, 2), (9, 2, 2), (9, 3, 2), (9, 1, 65)]
        {
            let root = Digest::default();
            let layout = ShardLayout { root, payload_bytes, data_count, total_count };
            assert!(ShardCollector::new(&layout).is_none(), "{layout:?}");
        }
    }
}
