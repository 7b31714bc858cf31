//! What the member locks of a bundle that it cannot endorse whole.
//!
//! The aggregator will reduce the bundle to the payers that enough members can endorse, and later
//! bundles extend those payers' chains. So the member locks them at once. A lock only restricts what
//! it signs, and each is one that an endorsement of those payers alone would take. A reduced bundle
//! needs a permit like any other.

use std::sync::Arc;

use kupari_types::{AccountId, Batch, Head, Header, SignedHeader};

use super::{EndorsementPermit, Refusal, Voter, iter_chains};

/// The member's position on each payer of a bundle.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct PartialEndorsement {
    /// For the batches of the payers that neither list names. `None` if there are none.
    pub permit: Option<EndorsementPermit>,
    /// The index of each refused payer's first refused batch, and the header that it conflicts with.
    pub objections: Vec<(usize, Option<SignedHeader>)>,
    /// The payers whose batches may become endorsable.
    pub deferred_payers: Vec<AccountId>,
}

impl<'a> Voter<'a> {
    /// Decides each payer of `batches` by itself. The parameters are those of
    /// [`Voter::permit_endorsement`].
    pub fn permit_partial_endorsement(
        &self,
        batches: &[Arc<Batch>],
        find_applied: impl Fn(&Header) -> Option<&'a Head>,
        verify_signatures: impl FnOnce(&[Arc<Batch>]) -> bool,
    ) -> Result<PartialEndorsement, Refusal> {
        let (mut partial, mut endorsable, mut offset) =
            (PartialEndorsement::default(), Vec::new(), 0);
        for chain in iter_chains(batches) {
            match self.permit_endorsement(chain, &find_applied, |_| true) {
                Ok(_) => endorsable.extend_from_slice(chain),
                Err(Refusal::Behind) => partial.deferred_payers.push(chain[0].header().payer),
                Err(Refusal::Objections(objections)) => {
                    let first = objections.into_iter().next();
                    partial.objections.extend(first.map(|(index, other)| (offset + index, other)));
                }
                Err(refusal) => return Err(refusal),
            }
            offset += chain.len();
        }
        if !endorsable.is_empty() {
            partial.permit =
                Some(self.permit_endorsement(&endorsable, find_applied, verify_signatures)?);
        }
        Ok(partial)
    }
}
