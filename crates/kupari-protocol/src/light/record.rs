//! The log records that only a light node writes.

use std::sync::Arc;

use kupari_types::{AccountId, CertifiedHeader, Digest};

use super::state::{Anchor, ListedFailure};
use crate::access::state::Revocation;
use crate::formats::define_tagged_enum;
use crate::state::MemberState;

/// A seal drops at most one window of skips.
const MAX_SKIP_COUNT: usize = 2 * kupari_types::ledger::LIGHT_WINDOW;

define_tagged_enum! {
    /// One change to a light node's state.
    #[derive(Clone, Debug)]
    pub(crate) enum LightNodeRecord {
        /// Raises the proven total of a payer to this account. The proof is this certificate, or else the ledger.
        RaiseTotal(AccountId, u64, Option<Box<CertifiedHeader>>) = 200,
        /// Sets the failures of the header that the same log entry builds.
        ListFailures(Vec<ListedFailure>) = 201,
        /// Notes that a client has cancelled this unused id.
        BeginCancellation(String) = 202,
        /// Forgets that, because the id is no longer unused.
        EndCancellation(String) = 203,
        /// Begins a recovery, because the chain has a header that this disk lacks.
        Suspend = 204,
        /// Notes that the history has every payment and failure up to this header.
        SetAnchor(Anchor) = 205,
        /// Notes that the skip with this digest follows the anchor.
        AddSkip(Digest) = 206,
        /// Sets or clears the index of the head for which an operator has retired the missing ids.
        SetResumedIndex(Option<u64>) = 207,
        /// Notes that the payments of this payer below this sequence number are settled.
        SetSettledSequence(AccountId, u64) = 208,
        /// Notes that a header must list this revocation.
        BeginRevocation(Revocation) = 209,
        /// Notes that a certified header lists it.
        EndRevocation(Revocation) = 210,
        /// Adds each of these light accounts to the closed ones, or removes it after a restore of the ledger.
        ToggleClosedAccounts(Vec<AccountId>) = 211,
    }
}

impl MemberState {
    pub(crate) fn apply_light_record(&mut self, record: &LightNodeRecord) {
        match record {
            &LightNodeRecord::RaiseTotal(payer, total, ref certified) => {
                if total > self.chain.cut.get_totals(payer).get(self.member) {
                    self.chain.cut.raise_total(payer, self.member, total);
                }
                let certificates = &mut self.light.unaccepted_certificates;
                match certified {
                    Some(certified) => certificates.insert(payer, (total, certified.clone())),
                    None => certificates.remove(&payer),
                };
            }
            &LightNodeRecord::SetAnchor(anchor) => {
                (self.light.anchor, self.light.skips) = (anchor, Vec::new())
            }
            &LightNodeRecord::AddSkip(digest) => {
                let skips = &mut self.light.skips;
                skips.push(digest);
                skips.drain(..skips.len().saturating_sub(MAX_SKIP_COUNT));
            }
            &LightNodeRecord::SetResumedIndex(index) => self.light.resumed_index = index,
            &LightNodeRecord::SetSettledSequence(payer, sequence) => {
                self.light.settled_sequences.insert(payer, sequence);
            }
            LightNodeRecord::ListFailures(list) => self.light.listed_failures = list.clone(),
            LightNodeRecord::BeginCancellation(id) => {
                self.light.cancelled_ids.insert(id.clone());
            }
            LightNodeRecord::EndCancellation(id) => _ = self.light.cancelled_ids.remove(id),
            LightNodeRecord::BeginRevocation(revocation) => {
                self.light.revocations.push(revocation.clone())
            }
            LightNodeRecord::EndRevocation(revocation) => {
                self.light.revocations.retain(|it| it != revocation)
            }
            LightNodeRecord::ToggleClosedAccounts(accounts) => {
                let closed = Arc::make_mut(&mut self.light.closed_accounts);
                accounts.iter().for_each(|&it| _ = closed.remove(&it) || closed.insert(it));
            }
            LightNodeRecord::Suspend => self.begin_recovery(),
        }
    }
}
