//! Mutation tests: a model without one of its rules must violate a property.

use crate::search::{TransitionSystem, assert_outcome, require};

/// Every rule of type `R`, except at most one.
#[derive(Clone, Copy, Debug)]
pub struct RuleSet<R> {
    pub removed: Option<R>,
}

impl<R: PartialEq> RuleSet<R> {
    pub const ALL: Self = Self { removed: None };

    pub fn contains(&self, rule: R) -> bool {
        self.removed != Some(rule)
    }

    /// Requires `condition` unless `rule` is removed.
    pub fn require(&self, rule: R, condition: bool) -> Option<()> {
        require(condition || !self.contains(rule))
    }
}

/// Asserts that the removal of each rule in `mutations` causes the violation beside it.
pub fn assert_mutations_fail<R: Copy, S: TransitionSystem>(
    create_model: impl Fn(RuleSet<R>) -> S,
    mutations: &[(R, S::Violation)],
) {
    for &(rule, violation) in mutations {
        assert_outcome(&create_model(RuleSet { removed: Some(rule) }), Some(violation));
    }
}
