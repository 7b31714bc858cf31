//! Breadth-first search over 64-bit state fingerprints, with detection of non-progress cycles.

use std::collections::{HashMap, VecDeque};
use std::fmt::Debug;
use std::hash::{BuildHasher, BuildHasherDefault, Hash, Hasher};

pub trait TransitionSystem: Debug {
    type State: Copy + Hash;
    type Action: Copy + Debug;
    type Violation: Copy + Debug + PartialEq;

    fn create_initial_state(&self) -> Self::State;

    fn list_actions(&self, state: &Self::State, actions: &mut Vec<Self::Action>);

    /// Returns `None` if `action` is not enabled. `state` is then unspecified.
    fn apply_action(&self, state: &mut Self::State, action: Self::Action) -> Option<()>;

    fn check_state(&self, state: &Self::State) -> Result<(), Self::Violation>;

    /// Returns the representative of the symmetry class of `state`.
    fn canonicalize_state(&self, state: Self::State) -> Self::State {
        state
    }

    /// Returns a violation if no execution may take `action` in `state` infinitely often without
    /// also taking a transition for which this returns `None`.
    fn get_cycle_violation(&self, _: &Self::State, _: Self::Action) -> Option<Self::Violation> {
        None
    }
}

/// Returns `None`, which disables an action, unless `condition` holds.
pub fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

pub fn has_bit(set: u8, index: usize) -> bool {
    set >> index & 1 == 1
}

pub fn ensure<V>(condition: bool, violation: V) -> Result<(), V> {
    require(condition).ok_or(violation)
}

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

struct Edge<S: TransitionSystem> {
    source: usize,
    target: usize,
    action: S::Action,
    violation: S::Violation,
}

/// Returns the edges of one cycle, in order, or nothing. `edges` is sorted by source.
fn find_cycle<S: TransitionSystem>(edges: &[Edge<S>], state_count: usize) -> Vec<&Edge<S>> {
    let mut in_degrees = vec![0_u32; state_count];
    edges.iter().for_each(|edge| in_degrees[edge.target] += 1);
    let mut sources: Vec<_> = (0..state_count).filter(|&index| in_degrees[index] == 0).collect();
    while let Some(source) = sources.pop() {
        let start = edges.partition_point(|edge| edge.source < source);
        for edge in edges[start..].iter().take_while(|edge| edge.source == source) {
            in_degrees[edge.target] -= 1;
            sources.extend((in_degrees[edge.target] == 0).then_some(edge.target));
        }
    }
    // Each state that the topological sort left has a predecessor that it left too.
    let remaining = edges.iter().rev().filter(|edge| in_degrees[edge.source] > 0);
    let mut incoming: HashMap<_, _> = remaining.map(|edge| (edge.target, edge)).collect();
    let mut index = incoming.keys().copied().min().unwrap_or_default();
    let mut path = Vec::new();
    while let Some(edge) = incoming.remove(&index) {
        path.insert(0, edge);
        index = edge.source;
    }
    path.truncate(path.iter().position(|edge| edge.target == index).map_or(0, |last| last + 1));
    path
}

struct Outcome<S: TransitionSystem> {
    state_count: usize,
    violation: Option<S::Violation>,
    /// A shortest path to the violating state, or to the start of `cycle`.
    trace: Vec<S::Action>,
    cycle: Vec<S::Action>,
}

fn build_trace<A: Copy>(parents: &[Option<(u32, A)>], mut state_index: usize) -> Vec<A> {
    let mut trace = Vec::new();
    while let Some((parent_index, action)) = parents[state_index] {
        trace.insert(0, action);
        state_index = parent_index as usize;
    }
    trace
}

fn explore_states<S: TransitionSystem>(system: &S, initial_state: S::State) -> Outcome<S> {
    let hasher = BuildHasherDefault::<FingerprintHasher>::default();
    let compute_fingerprint = |state| hasher.hash_one(system.canonicalize_state(state));
    let mut indexes = HashMap::with_hasher(hasher.clone());
    indexes.insert(compute_fingerprint(initial_state), 0);
    let mut parents = vec![None];
    let mut queue = VecDeque::from([(initial_state, 0)]);
    let (mut actions, mut edges) = (Vec::new(), Vec::<Edge<S>>::new());
    while let Some((state, source)) = queue.pop_front() {
        if let violation @ Some(_) = system.check_state(&state).err() {
            let trace = build_trace(&parents, source);
            return Outcome { state_count: parents.len(), violation, trace, cycle: Vec::new() };
        }
        system.list_actions(&state, &mut actions);
        for action in actions.drain(..) {
            let mut next = state;
            if system.apply_action(&mut next, action).is_none() {
                continue;
            }
            let target = *indexes.entry(compute_fingerprint(next)).or_insert_with(|| {
                queue.push_back((next, parents.len()));
                parents.push(Some((source as u32, action)));
                parents.len() - 1
            });
            let violation = system.get_cycle_violation(&state, action);
            edges.extend(violation.map(|violation| Edge { source, target, action, violation }));
        }
    }
    let cycle = find_cycle(&edges, parents.len());
    Outcome {
        state_count: parents.len(),
        violation: cycle.first().map(|edge| edge.violation),
        trace: cycle.first().map_or(Vec::new(), |edge| build_trace(&parents, edge.source)),
        cycle: cycle.iter().map(|edge| edge.action).collect(),
    }
}

/// Explores `system`, prints the outcome, and asserts that its first violation is `expected`.
pub fn assert_outcome<S: TransitionSystem>(system: &S, expected: Option<S::Violation>) {
    assert_outcome_after(system, &[], expected);
}

/// Like [`assert_outcome`], for the executions that start with the actions in `prefix`.
pub fn assert_outcome_after<S: TransitionSystem>(
    system: &S,
    prefix: &[S::Action],
    expected: Option<S::Violation>,
) {
    let mut state = system.create_initial_state();
    for &action in prefix {
        assert!(system.apply_action(&mut state, action).is_some(), "{action:?} is not enabled");
    }
    let Outcome { state_count, violation, trace, cycle } = explore_states(system, state);
    println!("{state_count} states, {violation:?}: {system:?}");
    if violation.is_some() {
        println!("    trace: {trace:?}, cycle: {cycle:?}");
    }
    assert_eq!(violation, expected, "{system:?}");
}
