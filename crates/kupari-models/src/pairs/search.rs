//! Breadth-first search over 64-bit state fingerprints.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, Hasher};

use super::actions::Action;
use super::properties::Violation;
use super::rules::Model;
use super::state::State;

#[derive(Default)]
struct FingerprintHasher(u64);

impl Hasher for FingerprintHasher {
    fn write(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(8) {
            let mut word = [0; 8];
            word[..chunk.len()].copy_from_slice(chunk);
            let input = (self.0 ^ u64::from_le_bytes(word)).wrapping_add(0x2545_f491_4f6c_dd1d);
            let product = u128::from(input) * 0x9e37_79b9_7f4a_7c15;
            self.0 = (product >> 64) as u64 ^ product as u64;
        }
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

pub struct Outcome {
    pub state_count: usize,
    pub violation: Option<Violation>,
    /// A shortest path to the violation, as node indexes and actions.
    pub trace: Vec<(u8, Action)>,
}

pub fn explore_states(model: &Model, check: impl Fn(&State) -> Result<(), Violation>) -> Outcome {
    let hasher = BuildHasherDefault::<FingerprintHasher>::default();
    let mut fingerprints = HashSet::with_hasher(hasher.clone());
    fingerprints.insert(hasher.hash_one(State::create_initial()));
    let mut parents: Vec<Option<(u32, u8, Action)>> = vec![None];
    let mut queue = VecDeque::from([(State::create_initial(), 0_u32)]);
    let mut actions = Vec::new();
    while let Some((state, mut state_index)) = queue.pop_front() {
        if let Err(violation) = check(&state) {
            let mut trace = Vec::new();
            while let Some((parent_index, node_index, action)) = parents[state_index as usize] {
                trace.insert(0, (node_index, action));
                state_index = parent_index;
            }
            return Outcome { state_count: parents.len(), violation: Some(violation), trace };
        }
        for node_index in 0..2 {
            model.list_actions(&state, node_index, &mut actions);
            for action in actions.drain(..) {
                let mut next = state;
                if model.apply_action(&mut next, node_index, action).is_none() {
                    continue;
                }
                if !model.has_delays {
                    model.complete_exchanges(&mut next, node_index);
                }
                model.canonicalize_state(&mut next);
                if fingerprints.insert(hasher.hash_one(next)) {
                    queue.push_back((next, parents.len() as u32));
                    parents.push(Some((state_index, node_index as u8, action)));
                }
            }
        }
    }
    Outcome { state_count: parents.len(), violation: None, trace: Vec::new() }
}
