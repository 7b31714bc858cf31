//! Rebuilds a whole contract from a view and the members' heads, after the loss of both copies.
//!
//! The result meets every invariant of a contract that never stopped, so no other rule has a case
//! for a missing cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::crypto::Signer;
use kupari_types::ledger::{AccountStatus, LedgerView, WalletTransfer};
use kupari_types::{
    AccountId, AccountMap, CertificateVerifier, Cut, CutEntry, CutError, Membership, get_generation,
};

use crate::Contract;
use crate::account::Flows;
use crate::contract::{VERIFIED_CERTIFICATE_CAPACITY, compute_closing_height};

/// The heads lack a seal, or a settled payment, from or to this member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the heads lack a seal or a settled payment of member {0}")]
pub struct IncompleteCut(pub AccountId);

/// Verified heads from any number of cuts.
pub struct HeadPool {
    membership: Arc<Membership>,
    verifier: CertificateVerifier,
    /// By payer, and then by index.
    entries: AccountMap<BTreeMap<u64, CutEntry>>,
}

impl HeadPool {
    /// Returns an empty pool.
    pub fn new(membership: Arc<Membership>) -> Self {
        Self {
            verifier: CertificateVerifier::new(membership.clone(), VERIFIED_CERTIFICATE_CAPACITY),
            entries: vec![BTreeMap::new(); membership.registry.account_count()].into(),
            membership,
        }
    }

    /// Takes the committees of a verified `view`, if it has later ones.
    pub fn update_roster(&mut self, view: &LedgerView) {
        if view.governance.roster.extends(self.membership.roster()) {
            self.membership = self.membership.with_roster(&view.governance.roster);
            self.verifier.update_membership(&self.membership);
            self.entries
                .members_mut()
                .resize(self.membership.registry.account_count(), BTreeMap::new());
        }
    }

    /// Verifies and adds `entry`, unless the pool has its index. Returns whether it did.
    pub fn insert_entry(&mut self, entry: &CutEntry) -> Result<bool, CutError> {
        let (payer, index) = (entry.payer(), entry.head.header().index);
        if self.entries.get(payer).is_some_and(|entries| entries.contains_key(&index)) {
            return Ok(false);
        }
        entry.verify(&self.membership, &mut self.verifier)?;
        Ok(self.entries[payer].insert(index, entry.clone()).is_none())
    }

    /// Returns the greatest cut that the accounts of `view` fund. A member's cut may have a head that
    /// spends a payment which a seal has omitted, so an insolvent head is replaced by an earlier one.
    pub fn select_solvent_cut(&self, view: &LedgerView) -> Cut {
        let membership = self.membership.with_roster(&view.governance.roster);
        // The accepted cut of `view` has every retired head that is not forged.
        let is_acceptable =
            |entry: &&CutEntry| {
                let payee_count = membership.registry.payee_count();
                entry.totals.iter().all(|(payee, _)| {
                    payee.index() < payee_count || view.light.get(payee).is_some()
                }) && (view.governance.accepts_head(&entry.head)
                    || entry.head.header().index <= view.get_account(entry.payer()).accepted_index)
            };
        let known = self.entries.iter().filter(|&(payer, _)| view.find_account(payer).is_some());
        let mut chains = AccountMap::from_iter(
            known.map(|(payer, it)| (payer, Vec::from_iter(it.values().filter(is_acceptable)))),
        );
        loop {
            let mut cut = Cut::new(&membership);
            for entry in chains.iter().filter_map(|(_, chain)| chain.last()) {
                cut.merge_entry(entry);
            }
            let insolvent_payers = Vec::from_iter(cut.iter_payers().filter(|&payer| {
                let limit = view.get_account(payer).compute_outflow_limit(cut.get_inflow(payer));
                cut.get_outflow(payer) > limit
            }));
            if insolvent_payers.is_empty() {
                return cut;
            }
            for payer in insolvent_payers {
                chains[payer].pop();
            }
        }
    }
}

impl Contract {
    /// Like [`Contract::from_view`], with an accepted cut from `heads`.
    ///
    /// That cut may lack a certified head of `view` that has not matured, because it may have been
    /// shown only to the ledger. No payout depends on it, and its holder can submit it again.
    /// Once an epoch has retired that is no longer so, and the cut must be whole.
    pub fn rebuild(
        signer: Arc<dyn Signer>,
        view: &LedgerView,
        heads: &HeadPool,
        earlier_transfers: Vec<WalletTransfer>,
    ) -> Result<Self, IncompleteCut> {
        let (membership, cut) =
            (heads.membership.with_roster(&view.governance.roster), heads.select_solvent_cut(view));
        let mut contract = Self::from_view(membership.clone(), signer, view, earlier_transfers);
        let has_retired_epoch = view.governance.roster.get_first_live_epoch() > 0;
        for (payer, account) in view.iter_accounts() {
            if get_generation(cut.get_index(payer)) < get_generation(account.accepted_index)
                || has_retired_epoch && cut.get_index(payer) < account.accepted_index
                || account.status == AccountStatus::Closed
                    && cut.get_outflow(payer) < account.accepted_outflow
            {
                return Err(IncompleteCut(payer));
            }
            contract.state.accounts[payer].handle_new_head(&cut, payer);
        }
        contract.state.accepted = cut;
        contract.find_uncovered_member().map(IncompleteCut).map_or(Ok(contract), Err)
    }

    /// Makes the next block the first of the restore `epoch`. The accepted cut gets a new challenge
    /// window in it, and each seal that is under way starts again.
    pub fn start_restore(&mut self, epoch: u64) {
        let (height, state) = (self.state.height, &mut self.state);
        let closing_height = compute_closing_height(&self.membership, height);
        let ids = Vec::from_iter(state.accounts.iter().map(|(id, _)| id));
        ids.iter().for_each(|&id| state.accounts[id].restart_seal(height, closing_height));
        state.lineage.mark_restore(height + 1, epoch);
        state.checkpoint_height = height + 1;
        state.legacy_restore = Default::default();
        state.frozen_seals.clear();
        // The reports were made against a cut that the rebuilt one may not cover.
        let governance = &mut state.governance;
        (governance.reporters, governance.demands, governance.demanded_seals) = Default::default();
        ids.into_iter().for_each(|id| self.update_light_view(id, height + 1));
    }

    /// Returns a member with matured flows that the accepted cut lacks.
    pub(crate) fn find_uncovered_member(&self) -> Option<AccountId> {
        self.state.accounts.iter().map(|(member, _)| member).find(|&member| {
            let accepted = Flows::from_cut(&self.membership, &self.state.accepted, member);
            !accepted.covers(&self.state.accounts[member].matured)
        })
    }
}
