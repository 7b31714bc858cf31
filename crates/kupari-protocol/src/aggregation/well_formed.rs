//! Bundles that have passed every check that needs no chain. A member holds and serves no others.

use std::ops::Deref;
use std::sync::Arc;

use kupari_types::encoding::get_encoded_size;

use crate::message::{Bundle, MAX_BUNDLE_BYTES};
use crate::safety::are_ordered_chains;
use crate::step::Step;
use crate::step::invalid::{InvalidData, check_batch};

/// A bundle of known accounts that can be compacted, and that every member decodes and takes as within its size limit.
#[derive(Clone)]
pub(crate) struct WellFormedBundle(Arc<Bundle>);

impl WellFormedBundle {
    pub fn new(step: &Step, bundle: Arc<Bundle>) -> Result<Self, InvalidData> {
        let batches = &bundle.batches;
        if batches.is_empty()
            || bundle.estimate_size() > MAX_BUNDLE_BYTES
            || get_encoded_size(&bundle) > MAX_BUNDLE_BYTES
        {
            return Err(InvalidData("bundle is empty or too large"));
        }
        batches.iter().try_for_each(|batch| check_batch(step, batch))?;
        if !are_ordered_chains(&step.membership, batches) {
            return Err(InvalidData("bundle is not in order of payer and index"));
        }
        Ok(Self(bundle))
    }

    /// Returns a copy without the totals after each batch, which take several times the memory of the bundle.
    pub fn clone_without_totals(&self) -> Self {
        let batches = self.batches.iter().map(|batch| Arc::new(batch.clone_without_totals()));
        Self(Arc::new(Bundle { batches: batches.collect() }))
    }

    pub fn into_inner(self) -> Arc<Bundle> {
        self.0
    }
}

impl Deref for WellFormedBundle {
    type Target = Arc<Bundle>;

    fn deref(&self) -> &Arc<Bundle> {
        &self.0
    }
}
