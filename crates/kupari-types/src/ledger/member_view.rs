//! A signed view without its light accounts, for a node that needs only the members' part.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{LedgerStatement, LedgerView, ObservedView};
use crate::crypto::Signature;
use crate::{Digest, Membership};

/// A [`LedgerView`] of which the ledger's signature covers the light accounts by their digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedMemberView {
    view: LedgerView,
    light_digest: Option<Digest>,
    signature: Signature,
}

impl SignedMemberView {
    /// Returns the members' part of `observed`, if that has a signature.
    pub fn new(observed: &ObservedView) -> Option<Self> {
        let (view, signature) = (&observed.view, observed.signature?);
        Some(Self {
            view: view.omit_light_accounts(),
            light_digest: view.find_light_digest(),
            signature,
        })
    }

    /// Returns the view without light accounts, if the signature is valid.
    pub fn verify(&self, membership: &Membership) -> Option<&LedgerView> {
        let digest = self.view.compute_partial_digest(membership, self.light_digest);
        (self.view.light.count() == 0
            && membership.config.genesis().ledger_key.verify(&digest, &self.signature))
        .then_some(&self.view)
    }
}

impl LedgerView {
    pub(super) fn find_light_digest(&self) -> Option<Digest> {
        (self.light.count() > 0).then(|| self.light.compute_digest())
    }

    /// Returns the digest that the ledger signs for this view, which has no light accounts, with those of `light_digest`.
    pub(super) fn compute_partial_digest(
        &self,
        membership: &Membership,
        light_digest: Option<Digest>,
    ) -> Digest {
        let network_id = membership.config.network_id();
        match light_digest {
            Some(light_digest) => Digest::compute(Self::DOMAIN, &(network_id, self, light_digest)),
            None => Digest::compute(Self::DOMAIN, &(network_id, self)),
        }
    }
}
