//! Identifies states that differ only in the numbering of headers and members.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;

use crate::safety::config::Config;
use crate::safety::protocol::*;

pub fn mix_hash(left: u64, right: u64) -> u64 {
    let mut value = left.wrapping_mul(0x9e3779b97f4a7c15).rotate_left(23)
        ^ right.wrapping_add(0x632be59bd9b4e019);
    value = (value ^ value >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d049bb133111eb);
    value ^ value >> 31
}

/// Hashes the header tree, annotated with the references of the sorted members and of the ledger.
/// No header id and no member index enters the hash.
pub fn compute_fingerprint(config: &Config, state: &State) -> u64 {
    let encode_option = |value: Option<u8>| value.map_or(0, |value| value + 1);
    let mut labels = [0; MAX_HEADERS];
    for (id, header) in state.headers[..state.header_count.into()].iter().enumerate() {
        let fields = [
            header.kind as u8,
            encode_option(header.session.map(|session| state.get_header(session).index)),
            header.last_sequence,
            header.outflow,
            header.named_block,
            0,
            encode_option(state.get_generation(header.generation).seal_height),
            0,
        ];
        labels[id] = mix_hash(labels[usize::from(header.parent)], u64::from_le_bytes(fields));
    }
    let get_references = |member: &Member| -> [HeaderSet; 5] {
        let (head, tip) =
            member.report.map_or((0, 0), |report| (1 << report.head, 1 << report.locked_tip));
        [member.shares, 1 << member.head, 1 << member.locked_tip, head, tip]
    };
    let mut sort_keys = [(0, 0, 0); MAX_MEMBERS];
    let sort_keys = &mut sort_keys[..config.get_member_count()];
    for (index, (sort_key, member)) in sort_keys.iter_mut().zip(&state.members).enumerate() {
        let fields = [
            member.view_height,
            encode_option(member.abstains_until),
            member.sequence_floor,
            member.has_lost_disk.into(),
        ];
        let scalars = u64::from(u32::from_le_bytes(fields));
        let references = get_references(member).into_iter().fold(0u64, |hash, set| {
            iter_bits(set)
                .fold(hash.rotate_left(11), |sum, id| sum.wrapping_add(labels[usize::from(id)]))
        });
        *sort_key = (scalars, references, index);
    }
    sort_keys.sort_unstable();

    let ledger = &state.ledger;
    let reserved_outflow = ledger.reserve.map(|reserve| reserve.outflow);
    let fields =
        [ledger.height, encode_option(ledger.released), encode_option(reserved_outflow), 0];
    let mut hash = mix_hash(ledger.recovery_heights.into(), u32::from_le_bytes(fields).into());
    let mut annotations = [0u64; MAX_HEADERS];
    annotations[usize::from(ledger.head)] |= 1 << 62;
    annotations[usize::from(ledger.reserve.map_or(0, |reserve| reserve.sealed_head))] |= 1 << 63;
    for (position, &(scalars, _, index)) in sort_keys.iter().enumerate() {
        hash = mix_hash(hash, scalars);
        for (role, set) in get_references(&state.members[index]).into_iter().enumerate() {
            iter_bits(set)
                .for_each(|id| annotations[usize::from(id)] |= 1 << (5 * position + role));
        }
    }
    let mut child_sums = [0u64; MAX_HEADERS];
    let mut subtree_hash = 0;
    for id in (0..state.header_count.into()).rev() {
        subtree_hash = mix_hash(mix_hash(labels[id], annotations[id]), child_sums[id]);
        let parent = usize::from(state.headers[id].parent);
        child_sums[parent] = child_sums[parent].wrapping_add(subtree_hash);
    }
    mix_hash(hash, subtree_hash).max(1)
}

/// A lock-free hash set with linear probing. The value 0 marks an empty slot.
#[derive(Default)]
pub struct FingerprintSet(Vec<AtomicU64>);

impl FingerprintSet {
    pub fn insert(&self, fingerprint: u64) -> bool {
        let mask = self.0.len() - 1;
        for offset in 0..self.0.len() {
            let slot = &self.0[(fingerprint as usize).wrapping_add(offset) & mask];
            if slot.load(Relaxed) == 0
                && slot.compare_exchange(0, fingerprint, Relaxed, Relaxed).is_ok()
            {
                return true;
            }
            if slot.load(Relaxed) == fingerprint {
                return false;
            }
        }
        panic!("all {} slots of the fingerprint set are occupied", self.0.len());
    }

    /// Grows the set so that it holds `entry_count` entries.
    pub fn reserve(&mut self, entry_count: usize) {
        let slot_count = (entry_count * 4 / 3).next_power_of_two();
        if slot_count > self.0.len() {
            let larger = Self((0..slot_count).into_par_iter().map(|_| AtomicU64::new(0)).collect());
            let entries = self.0.par_iter().map(|slot| slot.load(Relaxed));
            entries.filter(|&entry| entry != 0).for_each(|entry| _ = larger.insert(entry));
            *self = larger;
        }
    }
}
