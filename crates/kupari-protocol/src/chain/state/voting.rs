//! The part of the state on which the member's endorsements and reports depend.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kupari_types::ledger::AccountStatus;
use kupari_types::{AccountId, Batch, ChainTip, CutEntry, Membership, SignedHeader};

use crate::safety::{Abstention, LockedChain, ReleasedHeaders, Voter};
use crate::state::{MemberState, Recovery};

impl MemberState {
    pub(crate) fn get_voter<'a>(
        &'a self,
        membership: &'a Membership,
        view_age_ms: u64,
        has_quorum_connected: bool,
        has_current_key: bool,
    ) -> Voter<'a> {
        Voter {
            membership,
            cut: &self.chain.cut,
            locks: &self.chain.locks,
            view: &self.chain.ledger,
            view_age_ms,
            abstention: self.chain.abstention,
            is_rollback_unchecked: self.chain.recovery == Some(Recovery::Locks),
            has_quorum_connected,
            has_current_key,
            released_headers: &self.chain.released_headers,
            sorted_layout_limits: &self.chain.sorted_layout_limits,
        }
    }

    /// Returns the batch after the head of `payer`, if the member may have endorsed one.
    pub fn get_lock(&self, payer: AccountId) -> Option<&Arc<Batch>> {
        self.chain.locks[payer].batches.first()
    }

    pub(crate) fn find_lock(&self, payer: AccountId, index: u64) -> Option<&Arc<Batch>> {
        self.chain.locks[payer].batches.iter().find(|lock| lock.header().index == index)
    }

    /// Returns the index of the last lock on `payer`, or else of its head.
    pub(crate) fn get_locked_index(&self, payer: AccountId) -> u64 {
        self.chain.cut.get_index(payer) + self.chain.locks[payer].batches.len() as u64
    }

    pub(crate) fn locked_light_payers(&self) -> &BTreeSet<AccountId> {
        &self.chain.locked_light_payers
    }

    pub(crate) fn get_locked_chain(&self, payer: AccountId) -> &LockedChain {
        &self.chain.locks[payer]
    }

    /// Returns the highest header of `payer` among the locks and the head, unless that is a seal.
    pub(crate) fn find_latest_header(&self, payer: AccountId) -> Option<SignedHeader> {
        match self.chain.locks.get(payer)?.batches.last() {
            Some(lock) => Some(lock.signed().clone()),
            None => self
                .chain
                .cut
                .get_head(payer)
                .filter(|head| !head.header().is_seal())
                .map(|head| head.to_signed()),
        }
    }

    pub(crate) fn get_locked_tip(&self, payer: AccountId) -> ChainTip<'_> {
        let locks = self.chain.locks[payer].batches.iter();
        self.chain.cut.get_tip(payer).append_checked(locks.map(Arc::as_ref))
    }

    pub(crate) fn accepted_heads(&self) -> &BTreeMap<AccountId, CutEntry> {
        &self.chain.accepted_heads
    }

    pub(crate) fn abstention(&self) -> Option<Abstention> {
        self.chain.abstention
    }

    /// Returns the height that the ledger had after the latest rollback that the member found.
    pub fn get_abstention_height(&self) -> Option<u64> {
        match self.chain.abstention? {
            Abstention::Through(height) => Some(height),
            Abstention::AwaitingHeight => None,
        }
    }

    /// Returns whether the member is neither in a recovery nor has an abstention.
    pub fn has_recovered(&self) -> bool {
        self.chain.recovery.is_none() && self.chain.abstention.is_none()
    }

    /// Returns whether the account of `payer` is active, and the member abstains on it.
    pub fn abstains_on_active(&self, payer: AccountId) -> bool {
        let (cut, view) = (&self.chain.cut, &self.chain.ledger);
        self.chain.abstention.is_some_and(|abstention| abstention.covers(cut, view, payer))
            && view.get_account(payer).status == AccountStatus::Active
    }

    /// Iterates over the members with an active account on which the member abstains.
    pub fn iter_abstained_payers(&self) -> impl Iterator<Item = AccountId> {
        let members = (0..).map(AccountId).take(self.chain.cut.account_count());
        members.filter(|&payer| self.abstains_on_active(payer))
    }

    /// Notes that the member may have forgotten what it endorsed at the indexes that are certified.
    pub(crate) fn raise_floors(&mut self) {
        for payer in self.chain.cut.iter_payers() {
            let chain = &mut self.chain.locks[payer];
            chain.floor = chain.floor.max(self.chain.cut.get_index(payer));
        }
    }

    pub(crate) fn released_headers(&self) -> &ReleasedHeaders {
        &self.chain.released_headers
    }

    pub(crate) fn keep_released_headers(&mut self, headers: &[SignedHeader]) {
        for signed in headers {
            self.chain.locks[signed.header.payer].overtaken.take_if(|lock| **lock == *signed);
        }
        self.chain.released_headers.push_headers(self.chain.cut.account_count(), headers);
    }
}
