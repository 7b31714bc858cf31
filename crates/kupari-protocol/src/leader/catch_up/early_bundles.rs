//! Certified bundles that are ahead of the cut.
//!
//! More bundles are certified while an update is on its way. A member that dropped them would be
//! behind again after each update, and would never stop asking.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{Batch, Certificate, MemberId};

use crate::message::{Bundle, MAX_BUNDLE_BYTES};

const MAX_COUNT: usize = 64;
const MAX_BYTES: usize = 2 * MAX_BUNDLE_BYTES;

pub(in crate::leader) struct EarlyBundle {
    pub aggregator: MemberId,
    pub bundle: Arc<Bundle>,
    /// Verified.
    pub certificate: Arc<Certificate>,
}

/// Oldest first, with their sizes.
#[derive(Default)]
pub(in crate::leader) struct EarlyBundles(VecDeque<(EarlyBundle, usize)>);

impl EarlyBundles {
    /// Keeps `early`, if necessary in place of the oldest ones.
    pub fn push(&mut self, early: EarlyBundle) {
        let byte_count = early.bundle.estimate_size();
        self.0.push_back((early, byte_count));
        while self.0.len() > MAX_COUNT
            || self.0.iter().map(|(_, byte_count)| byte_count).sum::<usize>() > MAX_BYTES
        {
            self.0.pop_front();
        }
    }

    /// Removes the oldest bundle that has no batch for which `is_ahead` holds.
    pub fn pop_reached(&mut self, is_ahead: impl Fn(&Batch) -> bool) -> Option<EarlyBundle> {
        let is_reached =
            |early: &EarlyBundle| !early.bundle.batches.iter().any(|batch| is_ahead(batch));
        let index = self.0.iter().position(|(early, _)| is_reached(early))?;
        self.0.remove(index).map(|(early, _)| early)
    }
}
