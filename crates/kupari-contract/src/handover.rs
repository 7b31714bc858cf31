//! The handover from one committee to the next, and the return of bonds.
//!
//! A handover starts the joint epoch, whose certificates need a quorum of both committees. An old member
//! reports once it has stopped signing earlier epochs and the accepted cut covers all that it signed in
//! them. A quorum of reports includes an honest signer of every such certificate, so those epochs then
//! *retire* without a loss. They *expire* one closing window later, when no member can still rely on them.

use std::sync::Arc;

use kupari_types::ledger::{AccountStatus, READY_BLOCK_COUNT, SignedRequest, WriterRecord};
use kupari_types::{AccountId, Epoch, MemberSet, Roster};

use crate::contract::compute_closing_height;
use crate::{Contract, ExecutionError};

impl Contract {
    /// Notes that `sender` is ready, if a handover waits. Returns whether that is new.
    pub(crate) fn add_ready(&mut self, sender: AccountId) -> bool {
        let (governance, height) = (&mut self.state.governance, self.state.height);
        let is_awaited = governance.arrivals.contains(sender) && !governance.roster.is_joint()
            || self.membership.committee.contains(sender)
                && governance.find_next_committee(&self.membership).is_some();
        is_awaited && governance.ready_heights.insert(sender, height) != Some(height)
    }

    /// Makes a handover wait for ready members, unless one does or `sender` has used its quota. Returns whether it did.
    pub(crate) fn request_handover(&mut self, sender: AccountId) -> bool {
        let (governance, height) = (&mut self.state.governance, self.state.height);
        if !governance.can_request_handover(&self.membership, sender, height) {
            return false;
        }
        let refill_heights = &mut governance.request_refill_heights;
        refill_heights.retain(|_, refill_height| height < *refill_height);
        let refill_height = refill_heights.entry(sender).or_insert(height);
        *refill_height = compute_closing_height(&self.membership, *refill_height);
        governance.is_handover_requested = true;
        true
    }

    /// Counts the report of `sender`, and keeps the highest of the pairs' `requests`. Returns whether
    /// the report is new.
    pub(crate) fn add_handover_report(
        &mut self,
        sender: AccountId,
        epoch: Epoch,
        requests: &[(AccountId, SignedRequest)],
    ) -> bool {
        let (membership, governance) = (&self.membership, &mut self.state.governance);
        if !governance.roster.is_joint()
            || epoch != membership.epoch()
            || !membership.committee.contains(sender)
            || !governance.reporters.insert(sender)
        {
            return false;
        }
        for &(pair, signed) in requests {
            let (ballot, record) = (signed.request.get_ballot(), signed.get_record());
            let promised = governance.promised_ballots.get(&pair).copied().unwrap_or(0);
            let stored = &mut self.state.accounts[pair].writer_record;
            // Witnesses check no signature, so an invalid one is not the reporter's fault.
            if (ballot > promised || record > Some(*stored)) && signed.verify(membership, pair) {
                governance.promised_ballots.insert(pair, promised.max(ballot));
                *stored = record.unwrap_or_default().max(*stored);
            }
        }
        true
    }

    /// Swaps the writer record of `sender`, unless the witnesses that it has asked are replaced.
    pub(crate) fn swap_writer_record(
        &mut self,
        sender: AccountId,
        committee_version: u32,
        [expected, record]: [WriterRecord; 2],
    ) -> Result<bool, ExecutionError> {
        let current_version = self.membership.get_committee_version();
        if committee_version != current_version {
            let (found, expected) = (committee_version, current_version);
            return Err(ExecutionError::WrongCommittee { found, expected });
        }
        self.state.accounts[sender].swap_writer_record(expected, record)
    }

    /// Starts or ends a handover. A block starts at most one epoch.
    pub(crate) fn advance_handover(&mut self) {
        let governance = &self.state.governance;
        if !governance.roster.is_joint() {
            self.start_handover();
        } else if self.membership.committee.has_quorum(&governance.reporters) {
            self.finish_handover();
        }
    }

    /// Without a ready quorum of the new committee, the joint epoch would stop all payments.
    fn start_handover(&mut self) {
        let (governance, height) = (&mut self.state.governance, self.state.height);
        governance
            .ready_heights
            .retain(|_, ready_height| height < *ready_height + READY_BLOCK_COUNT);
        let accounts = &self.state.accounts;
        governance.arrivals =
            governance.arrivals.iter().filter(|&it| accounts[it].is_active()).collect();
        let Some(next) = governance.find_next_committee(&self.membership) else {
            (governance.ready_heights, governance.stall_height) = Default::default();
            // A vote that changes nothing must not lower f after a later departure.
            governance.next_fault_tolerance = None;
            return;
        };
        let ready_members = MemberSet::from_iter(governance.ready_heights.keys().copied());
        if !self.membership.committee.has_quorum(&ready_members) {
            // A request alone must not make the network dissolvable.
            let is_required = governance.find_required_committee(&self.membership).is_some();
            governance.stall_height =
                is_required.then(|| governance.stall_height.unwrap_or(height));
            return;
        }
        governance.stall_height = None;
        if next.has_quorum(&ready_members) {
            (governance.ready_heights, governance.departures) = Default::default();
            (governance.next_fault_tolerance, governance.is_handover_requested) = (None, false);
            governance.arrivals =
                governance.arrivals.iter().filter(|&it| !next.contains(it)).collect();
            self.start_epoch(|roster| roster.start_handover(next));
        }
    }

    fn finish_handover(&mut self) {
        let earlier_version = self.membership.get_committee_version();
        self.keep_earlier_claims();
        let governance = &mut self.state.governance;
        (governance.reporters, governance.demands) = Default::default();
        governance.finished_handover_height = governance.epoch_height;
        self.start_epoch(Roster::finish_handover);
        let expiry_height = compute_closing_height(&self.membership, self.state.height);
        let governance = &mut self.state.governance;
        governance.expiries.push((governance.roster.get_first_live_epoch(), expiry_height));
        if self.membership.get_committee_version() != earlier_version {
            governance.votes.clear();
        }
    }

    /// Lets a reserve of an earlier release take claims from epoch 0 on.
    fn keep_earlier_claims(&mut self) {
        for (payer, account) in
            self.membership.registry.accounts().zip(self.state.accounts.members())
        {
            if account.reservation.is_some() && account.seal.is_none() {
                self.state.governance.claim_epochs.entry(payer).or_insert(0);
            }
        }
    }

    fn start_epoch(&mut self, update_roster: impl FnOnce(&mut Roster)) {
        self.state.governance.epoch_height = self.state.height;
        let (membership, is_version_9_active) =
            (self.membership.clone(), self.state.governance.upgrade.is_version_9_active());
        self.update_roster(|roster| {
            update_roster(roster);
            if is_version_9_active {
                roster.mark_version_9_epoch(&membership.config);
            }
        });
    }

    /// Changes and signs the roster.
    pub(crate) fn update_roster(&mut self, update: impl FnOnce(&mut Roster)) {
        let governance = &mut self.state.governance;
        let roster = Arc::make_mut(&mut governance.roster);
        update(roster);
        roster.sign(&self.membership.config, self.signer.as_ref());
        self.membership = self.membership.with_roster(&governance.roster);
        self.verifier.update_membership(&self.membership);
    }

    /// Expires the epochs that are due, and returns the bond of each closed account that has no other.
    pub(crate) fn return_bonds(&mut self) {
        let (membership, state) = (&self.membership, &mut self.state);
        let governance = &mut state.governance;
        let is_final = |&(epoch, _): &(Epoch, u64)| epoch == Epoch::MAX;
        if governance.is_dissolved
            && governance.first_bonded_epoch < Epoch::MAX
            && !governance.expiries.iter().any(is_final)
            && state.accounts.members().iter().all(|account| account.seal.is_none())
            && !state.light.has_seals()
        {
            governance
                .expiries
                .push((Epoch::MAX, compute_closing_height(membership, state.height)));
        }
        for (epoch, _) in governance.expiries.extract_if(.., |(_, height)| *height <= state.height)
        {
            governance.first_bonded_epoch = governance.first_bonded_epoch.max(epoch);
        }
        // An account that was never in a committee has no epoch whose expiry leaves time for evidence.
        let is_late = |member, closing_height| {
            (0..=membership.epoch()).any(|epoch| membership.is_endorser(epoch, member))
                || compute_closing_height(membership, closing_height) <= state.height
        };
        let mut unbonded = Vec::new();
        for (member, account) in membership.registry.accounts().zip(state.accounts.members_mut()) {
            let mut bonded_epochs = governance.first_bonded_epoch..=membership.epoch();
            if account.status == AccountStatus::Closed
                && account.seal.is_none()
                && !account.is_slashed
                && !governance.roster.is_unbonded(member)
                && !bonded_epochs.any(|epoch| membership.is_endorser(epoch, member))
                && account.closing_height.is_some_and(|height| is_late(member, height))
            {
                account.return_bond();
                unbonded.push(member);
            }
        }
        if !unbonded.is_empty() {
            self.update_roster(|roster| {
                unbonded.into_iter().for_each(|it| roster.mark_unbonded(it))
            });
        }
        let governance = &self.state.governance;
        let epoch = governance.first_bonded_epoch;
        if governance.upgrade.is_version_9_active()
            && governance.roster.first_bonded_epoch() < epoch
        {
            self.update_roster(|roster| roster.set_first_bonded_epoch(epoch));
        }
    }
}
