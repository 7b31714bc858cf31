//! Which epochs the member signs, and when it may report on a handover.
//!
//! # Why a handover loses no certified payment
//!
//! A quorum of reports includes an honest signer of every certificate below the joint epoch. That member
//! had stopped signing those epochs when it took its [`Marks`], so they bound every header that it has
//! signed in one. It reports only once the accepted cut has reached them, or a seal has ended the chain.

use std::ops::RangeInclusive;

use kupari_types::ledger::{AccountStatus, SignedRequest, Transaction};
use kupari_types::{AccountId, Epoch};

use super::{Abstention, ReportPermit, Voter};

/// By payer, an index at or above every header that the member may have endorsed below the joint `epoch`.
#[derive(Debug, PartialEq)]
pub(crate) struct Marks {
    pub epoch: Epoch,
    /// The latest block when they were taken.
    pub height: u64,
    /// Only those above the accepted cut of that block.
    indexes: Vec<(AccountId, u64)>,
}

impl Voter<'_> {
    /// Returns the epochs in which the member endorses.
    ///
    /// Members see a block at different times, so the previous epoch stays until the block after its
    /// successor's first. A rollback may have lost that stop, so it waits for the block that it was told of.
    pub(super) fn list_signed_epochs(&self) -> Option<RangeInclusive<Epoch>> {
        let (governance, height) = (&self.view.governance, self.view.height);
        let epoch = governance.roster.epoch();
        let is_stop_known = match self.abstention {
            Some(Abstention::Through(answered_height)) => answered_height <= height,
            abstention => abstention.is_none(),
        };
        is_stop_known
            .then(|| epoch.saturating_sub((height <= governance.epoch_height).into())..=epoch)
    }

    /// Returns whether the member could endorse every open account, and report on a handover.
    pub fn is_ready(&self) -> bool {
        self.get_blocker().is_none() && self.iter_abstained_chains().next().is_none()
    }

    /// Iterates over the accounts on which the member abstains, unless their last seal has ended.
    pub fn iter_abstained_chains(&self) -> impl Iterator<Item = AccountId> {
        let accounts = self.abstention.into_iter().flat_map(|_| self.view.iter_accounts());
        let payers = accounts.map(|(payer, _)| payer);
        payers.filter(|&payer| !self.is_chain_closed(payer) && self.abstains_on(payer))
    }

    /// Returns the marks, if the member has stopped signing the epochs before a handover and has
    /// forgotten no endorsement that matters.
    pub fn create_marks(&self) -> Option<Marks> {
        let (governance, height) = (&self.view.governance, self.view.height);
        let has_stopped = governance.roster.is_joint() && height > governance.epoch_height;
        (has_stopped && self.is_ready()).then(|| Marks {
            epoch: governance.roster.epoch(),
            height,
            indexes: (self.view.iter_accounts())
                .map(|(payer, _)| (payer, self.get_highest_index(payer)))
                .filter(|&(payer, index)| self.view.get_account(payer).accepted_index < index)
                .collect(),
        })
    }

    /// Iterates over the payers whose mark the ledger lacks, each with that mark. A released lock no
    /// longer counts, because a certificate has decided it.
    pub fn iter_unreached_marks(&self, marks: &Marks) -> impl Iterator<Item = (AccountId, u64)> {
        let indexes = marks
            .indexes
            .iter()
            .map(|&(payer, index)| (payer, index.min(self.get_highest_index(payer))));
        indexes.filter(|&(payer, index)| {
            self.view.get_account(payer).accepted_index < index && !self.is_chain_closed(payer)
        })
    }

    /// Returns the permit to report on the handover of `marks`, with the witness's `requests`.
    pub fn permit_handover_report(
        &self,
        marks: &Marks,
        requests: Vec<(AccountId, SignedRequest)>,
    ) -> Option<ReportPermit> {
        let is_covered = self.iter_unreached_marks(marks).next().is_none();
        (marks.epoch == self.view.governance.roster.epoch() && self.is_ready() && is_covered)
            .then_some(ReportPermit(Transaction::ReportHandover { epoch: marks.epoch, requests }))
    }

    /// Returns whether a handover has retired every epoch that the member can have signed before its rollback.
    pub fn is_abstention_retired(&self) -> bool {
        let start_height = self.view.governance.finished_handover_height;
        matches!(self.abstention, Some(Abstention::Through(height)) if height < start_height)
    }

    fn get_highest_index(&self, payer: AccountId) -> u64 {
        let lock = self.locks[payer].batches.last();
        let contested = self.locks[payer].contested_by.as_ref();
        let headers =
            lock.map(|lock| lock.header()).into_iter().chain(contested.map(|it| &it.header));
        headers.map(|header| header.index).fold(self.cut.get_index(payer), u64::max)
    }

    /// Returns whether the last seal of `payer` has executed or reserved whatever can be certified.
    fn is_chain_closed(&self, payer: AccountId) -> bool {
        let account = self.view.get_account(payer);
        account.status == AccountStatus::Closed && account.seal.is_none()
    }
}
