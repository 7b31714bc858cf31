//! What a light node stores beyond a member's state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::{AccountId, CertifiedHeader, Digest, Header, HeaderBody};

use crate::access::state::Revocation;
use crate::api::Failure;
use crate::formats::Section;
use crate::history::AcceptedPayment;
use crate::state::{MemberState, Stage};

/// A failure that becomes final when the header that lists it is certified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ListedFailure {
    Payment(Box<AcceptedPayment>, Failure),
    UnusedId(String),
    Revocation(Revocation),
}

/// The last header of the account's chain whose payments and failures the history has. Skips and seals have none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Anchor {
    /// 0 if there is no such header.
    pub index: u64,
    pub digest: Digest,
}

impl Anchor {
    /// Identifies `header` or, if that is a seal, the last header that the seal has kept.
    pub fn from_last_signed_header(header: &Header) -> Self {
        match header.body {
            HeaderBody::Seal { previous_index } => {
                Self { index: previous_index, digest: header.previous }
            }
            _ => Self { index: header.index, digest: header.compute_digest() },
        }
    }
}

/// Empty in a member, whose snapshots omit it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LightState {
    /// The failures of the latest header that this disk has built.
    pub listed_failures: Vec<ListedFailure>,
    /// The ids that were unused when a client cancelled them, until that is final.
    pub cancelled_ids: BTreeSet<String>,
    /// The revocations that no certified header lists yet.
    pub revocations: Vec<Revocation>,
    pub anchor: Anchor,
    /// The digests of the latest skips that are known to follow `anchor`.
    pub skips: Vec<Digest>,
    /// The index of the head for which an operator has retired the missing ids, until the replay ends.
    pub resumed_index: Option<u64>,
    /// By payer, the proven total and its proof, while the ledger's accepted cut has less.
    pub unaccepted_certificates: BTreeMap<AccountId, (u64, Box<CertifiedHeader>)>,
    /// By payer, a sequence number below which its payments are settled.
    pub settled_sequences: BTreeMap<AccountId, u64>,
    /// The light accounts that are closing or closed. The stored ledger view has only the own one.
    pub closed_accounts: Arc<BTreeSet<AccountId>>,
}

impl Section for LightState {
    const NAME: &str = "light";
    const VERSION: u32 = 1;
}

impl MemberState {
    pub(crate) fn listed_failures(&self) -> &[ListedFailure] {
        &self.light.listed_failures
    }

    pub(crate) fn cancelled_ids(&self) -> &BTreeSet<String> {
        &self.light.cancelled_ids
    }

    pub(crate) fn uncertified_revocations(&self) -> &[Revocation] {
        &self.light.revocations
    }

    /// Returns the closed light accounts that a light node knows. It is empty on a member.
    pub(crate) fn closed_light_accounts(&self) -> &Arc<BTreeSet<AccountId>> {
        &self.light.closed_accounts
    }

    pub(crate) fn anchor(&self) -> Anchor {
        self.light.anchor
    }

    pub(crate) fn resumed_index(&self) -> Option<u64> {
        self.light.resumed_index
    }

    pub(crate) fn unaccepted_certificates(
        &self,
    ) -> &BTreeMap<AccountId, (u64, Box<CertifiedHeader>)> {
        &self.light.unaccepted_certificates
    }

    /// Returns the sequence number below which the payments of `payer` are settled, on any kind of node.
    pub(crate) fn get_settled_sequence(&self, payer: AccountId) -> u64 {
        match self.member.is_light() && payer != self.member {
            true => self.light.settled_sequences.get(&payer).copied().unwrap_or(1),
            false => self.statements().get_settled_next_sequence(payer),
        }
    }

    /// Returns whether the history has every payment and failure of a light account's chain.
    pub(crate) fn is_own_chain_replayed(&self) -> bool {
        self.cut().get_head(self.member).is_none_or(|head| self.is_replayed_through(head.header()))
    }

    /// Returns whether that holds for the chain that ends with the certified `header`.
    pub(crate) fn is_replayed_through(&self, header: &Header) -> bool {
        let last = Anchor::from_last_signed_header(header);
        last.index == 0 || last == self.light.anchor || self.light.skips.contains(&last.digest)
    }

    /// Returns whether a light account's failure of `id` still waits for a certificate.
    pub(crate) fn has_uncertified_failure(&self, id: &str) -> bool {
        self.light.cancelled_ids.contains(id)
            || self.member.is_light()
                && matches!(self.outbox().find(id), Some((_, Stage::Queued(queue_index)))
                    if self.decided_failures().contains_key(&queue_index))
    }
}
