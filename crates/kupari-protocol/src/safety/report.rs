//! When the member may tell the ledger that a seal has everything that the member knows.

use std::collections::BTreeSet;
use std::sync::Arc;

use kupari_types::ledger::{AccountStatus, ClaimReport, Transaction};
use kupari_types::{AccountId, Batch, Header};

use super::Voter;

/// The most seals in one report, which keeps it within the size of a transaction.
const MAX_REPORT_COUNT: usize = 16_384;
/// The most seals with claims in one report, which keeps it within the member's share of the seal lane.
pub(crate) const MAX_CLAIMED_SEAL_COUNT: usize = 2;

/// The right to report on seals or a handover, once the view that it rests on is committed. From then on
/// no leader of the member endorses the sealed generations or the stopped epochs.
#[derive(Debug, PartialEq)]
pub(crate) struct ReportPermit(pub(super) Transaction);

impl ReportPermit {
    pub fn into_transaction(self) -> Transaction {
        self.0
    }
}

impl Voter<'_> {
    /// Returns the permit for the seals on which `member`, this voter, can report and has not yet.
    ///
    /// An abstainer may have forgotten an endorsement, so its report must not count toward the quorum.
    /// It follows that quorum, because after a restore of the ledger a seal can need every member's.
    ///
    /// The heads of the `unsettleable_payers` spend a payment that an earlier seal has omitted. They hold up
    /// a seal without a deadline for one closing window, like any other seal.
    pub fn permit_reports(
        &self,
        member: AccountId,
        unsettleable_payers: &BTreeSet<AccountId>,
    ) -> Option<ReportPermit> {
        let committee = self.membership.get_current_committee();
        let window = self.membership.config.genesis().parameters.closing_window_blocks;
        let accounts = self.view.iter_sealing_accounts();
        let reportable = accounts.filter_map(|(payer, account)| {
            let seal = account.seal.as_ref()?;
            let has_quorum = committee.has_quorum(&seal.reporters);
            let is_abandoned = unsettleable_payers.contains(&payer)
                && seal.start_height.saturating_add(window) <= self.view.height;
            let may_report = committee.contains(member)
                && !seal.reporters.contains(member)
                && !self.is_rollback_unchecked
                && (!self.abstains_on(payer) || self.has_final_head(payer) || has_quorum);
            let claims = if !may_report {
                return None;
            } else if self.is_chain_on_ledger(payer) || is_abandoned {
                Vec::new()
            } else if self.is_head_on_ledger(payer)
                && self.view.governance.is_sealing_frozen_key(payer)
            {
                self.iter_missing_locks(payer).map(Header::compute_digest).collect()
            } else {
                return None;
            };
            Some(ClaimReport { payer, generation: account.generation, claims })
        });
        let (mut reports, mut claimed): (Vec<_>, Vec<_>) =
            reportable.partition(|report| report.claims.is_empty());
        reports.truncate(MAX_REPORT_COUNT);
        if claimed.is_empty() {
            let reports = Vec::from_iter(reports.iter().map(|it| (it.payer, it.generation)));
            return (!reports.is_empty())
                .then_some(ReportPermit(Transaction::ReportSeals(reports)));
        }
        // Each block has its turn at other seals, so that stalled ones displace none.
        let offset =
            (self.view.height as usize).wrapping_mul(MAX_CLAIMED_SEAL_COUNT) % claimed.len();
        claimed.rotate_left(offset);
        reports.extend(claimed.into_iter().take(MAX_CLAIMED_SEAL_COUNT));
        reports.sort_by_key(|report| report.payer);
        Some(ReportPermit(Transaction::ReportClaims(reports)))
    }

    /// Returns whether the head of `payer` is from the seal that closed its account, or a later one.
    /// No honest member has endorsed anything above it, so a rollback has lost nothing.
    fn has_final_head(&self, payer: AccountId) -> bool {
        let account = self.view.get_account(payer);
        account.status == AccountStatus::Closed
            && self.cut.get_head(payer).is_some_and(|head| head.header().is_seal())
            && account
                .closing_height
                .is_some_and(|height| height <= self.cut.get_block_height(payer))
    }

    fn is_chain_on_ledger(&self, payer: AccountId) -> bool {
        self.is_head_on_ledger(payer) && self.iter_missing_locks(payer).next().is_none()
    }

    fn is_head_on_ledger(&self, payer: AccountId) -> bool {
        self.cut.get_index(payer) == self.view.get_account(payer).accepted_index
    }

    /// Iterates over the headers of `payer` that the member may have endorsed, and that its seal lacks.
    fn iter_missing_locks(&self, payer: AccountId) -> impl Iterator<Item = &Header> {
        let (chain, account) = (&self.locks[payer], self.view.get_account(payer));
        let candidates = select_candidates(&chain.batches, self.get_outflow_limit(payer));
        let contested = chain.contested_by.iter().map(|signed| &signed.header);
        (candidates.iter().map(|batch| batch.header()))
            .chain(contested.filter(|header| !header.is_skip()))
            .filter(|header| !account.has_candidate(header))
    }
}

/// Returns the `locks` that a seal can execute: those below the first skip. An endorsed batch is
/// always within `outflow_limit`, but a lock that was only adopted from a peer need not be.
pub(crate) fn select_candidates(locks: &[Arc<Batch>], outflow_limit: u128) -> &[Arc<Batch>] {
    let is_candidate =
        |batch: &&Arc<Batch>| !batch.header().is_skip() && batch.header().outflow <= outflow_limit;
    &locks[..locks.iter().take_while(is_candidate).count()]
}
