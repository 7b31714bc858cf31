//! Certified bundles that are ahead of the cut.
//!
//! More bundles are certified while an update is on its way. A member that dropped them would be
//! behind again after each update, and would never stop asking.

use std::collections::VecDeque;
use std::sync::Arc;

use kupari_types::{AccountId, Batch};

use crate::chain::verified::VerifiedCertificate;
use crate::message::{Bundle, MAX_BUNDLE_BYTES};

const MAX_COUNT: usize = 64;
const MAX_BYTES: usize = 2 * MAX_BUNDLE_BYTES;

pub(crate) struct EarlyBundle {
    pub aggregator: AccountId,
    pub bundle: Arc<Bundle>,
    /// Verified.
    pub certificate: VerifiedCertificate,
}

struct KeptBundle {
    early: EarlyBundle,
    byte_count: usize,
    has_honest_payer: bool,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct EarlyBundles(VecDeque<KeptBundle>);

impl EarlyBundles {
    /// Keeps `early`, if necessary in place of the oldest ones. Neither copies of a bundle nor bundles of
    /// Byzantine payers alone can displace one with an honest payer.
    pub fn push(&mut self, early: EarlyBundle, has_honest_payer: bool) {
        if self.0.iter().any(|kept| kept.early.certificate.root == early.certificate.root) {
            return;
        }
        let byte_count = early.bundle.estimate_size();
        self.0.push_back(KeptBundle { early, byte_count, has_honest_payer });
        while self.0.len() > MAX_COUNT
            || self.0.iter().map(|kept| kept.byte_count).sum::<usize>() > MAX_BYTES
        {
            let index = self.0.iter().position(|kept| !kept.has_honest_payer);
            self.0.remove(index.unwrap_or(0));
        }
    }

    /// Removes the oldest bundle that has no chain for which `is_ahead` holds.
    pub fn pop_reached(&mut self, is_ahead: impl Fn(&[Arc<Batch>]) -> bool) -> Option<EarlyBundle> {
        let is_reached = |early: &EarlyBundle| !early.bundle.iter_chains().any(&is_ahead);
        let index = self.0.iter().position(|kept| is_reached(&kept.early))?;
        self.0.remove(index).map(|kept| kept.early)
    }
}
