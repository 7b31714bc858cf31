//! Owners' requests: their keys, leaving, votes and the dissolution.

use kupari_types::crypto::PublicKey;
use kupari_types::ledger::{
    Governance, Motion, OwnerAction, OwnerRequest, SignedOwnerRequest, Tally, TransferKind,
    WalletTransfer,
};
use kupari_types::{AccountId, Digest, Domain, KeyProof, MemberSet};

use crate::contract::compute_closing_height;
use crate::{Contract, ExecutionError};

impl Contract {
    /// Executes `signed`, unless it is the account's latest request. Returns whether it did.
    pub(crate) fn execute_owner_request(
        &mut self,
        signed: &SignedOwnerRequest,
        key_proof: Option<&KeyProof>,
    ) -> Result<bool, ExecutionError> {
        let (request, governance) = (&signed.request, &self.state.governance);
        let (account, digest) = (request.account, request.compute_digest(&self.membership));
        let owner = governance.get_owner(account);
        if owner.latest_request == digest {
            return Ok(false);
        }
        // An earlier request of this block may have replaced the key that the mempool has checked.
        if !signed.verify(&self.membership, governance) {
            return Err(ExecutionError::NeedsOwnerKey);
        }
        // Closing is all that the owner of a light account can do, so a replay is harmless.
        if account.is_light() {
            return match request.action {
                OwnerAction::Leave => {
                    self.check_expiry(request).map(|()| self.close_account(account))
                }
                _ => Err(ExecutionError::NeedsMember),
            };
        }
        if request.serial != owner.request_count {
            let (found, expected) = (request.serial, owner.request_count);
            return Err(ExecutionError::WrongSerial { found, expected });
        }
        self.check_expiry(request)?;
        match &request.action {
            &OwnerAction::SetOwnerKey(key) => self.set_owner_key(account, key)?,
            OwnerAction::Leave => self.remove_member(account),
            OwnerAction::Vote { committee_version, motions } => {
                self.add_votes(account, *committee_version, motions)?
            }
            OwnerAction::Redeem { .. } => return Err(ExecutionError::InvalidRedemption),
            OwnerAction::Dissolve => self.dissolve_network(account)?,
            OwnerAction::ChangeNodeKey { owner_key, node_keys } => {
                self.change_node_key(account, *owner_key, node_keys.as_deref(), key_proof)?
            }
        }
        let owner = self.state.governance.owners.entry(account).or_default();
        (owner.request_count, owner.latest_request) = (request.serial + 1, digest);
        Ok(true)
    }

    /// Executes `signed`, which the issuer has sent, unless its id is used. Returns whether it did.
    pub(crate) fn execute_redemption(
        &mut self,
        signed: &SignedOwnerRequest,
    ) -> Result<bool, ExecutionError> {
        let (request, height) = (&signed.request, self.state.height);
        let OwnerAction::Redeem { ref id, amount } = request.action else {
            return Err(ExecutionError::InvalidRedemption);
        };
        // The admission has checked that `id` has its normal form.
        let id = Digest::compute(Domain::DepositId, id);
        let transfer = WalletTransfer {
            height,
            member: request.account,
            kind: TransferKind::Redemption,
            id,
            amount,
        };
        // A repeat succeeds even after the request has expired, or the owner key has changed.
        if !self.transfers.validate_transfer(&transfer)? {
            Ok(false)
        } else if !signed.verify(&self.membership, &self.state.governance) {
            Err(ExecutionError::NeedsOwnerKey)
        } else {
            self.check_expiry(request)?;
            self.execute_transfer(transfer)
        }
    }

    /// Checks that `request` expires within one closing window from this block on.
    fn check_expiry(&self, request: &OwnerRequest) -> Result<(), ExecutionError> {
        let (found, height) = (request.expiry_height, self.state.height);
        let max = compute_closing_height(&self.membership, height);
        if found < height {
            return Err(ExecutionError::ExpiredRequest(found));
        }
        (found <= max).then_some(()).ok_or(ExecutionError::DistantExpiry { found, max })
    }

    /// Starts closing the account of `sender`, if its node key is also its owner key.
    pub(crate) fn close_with_node_key(
        &mut self,
        sender: AccountId,
    ) -> Result<bool, ExecutionError> {
        match self.state.governance.get_owner(sender).key {
            Some(_) => Err(ExecutionError::NeedsOwnerKey),
            None if sender.is_light() => Err(ExecutionError::NeedsOwnerKey),
            None => Ok(self.close_account(sender)),
        }
    }

    pub(crate) fn set_owner_key(
        &mut self,
        account: AccountId,
        key: PublicKey,
    ) -> Result<(), ExecutionError> {
        if !self.membership.is_valid_owner_key(key) {
            return Err(ExecutionError::InvalidOwnerKey);
        }
        self.state.governance.owners.entry(account).or_default().key = Some(key);
        Ok(())
    }

    /// Closes `account`, and omits it from the next committee.
    fn remove_member(&mut self, account: AccountId) {
        self.close_account(account);
        self.state.governance.arrivals.remove(account);
        if self.membership.get_latest_committees()[1].contains(account) {
            self.state.governance.departures.insert(account);
        }
    }

    fn add_votes(
        &mut self,
        voter: AccountId,
        committee_version: u32,
        motions: &[Motion],
    ) -> Result<(), ExecutionError> {
        let membership = self.membership.clone();
        let (committee, expected) = (&membership.committee, membership.get_committee_version());
        if !committee.contains(voter) {
            return Err(ExecutionError::NotInCommittee(voter));
        }
        if committee_version != expected {
            return Err(ExecutionError::WrongCommittee { found: committee_version, expected });
        }
        motions.iter().try_for_each(|&motion| self.validate_motion(motion))?;
        for &motion in motions {
            let votes = &mut self.state.governance.votes;
            let empty = Tally { start_height: self.state.height, voters: MemberSet::default() };
            let tally = votes.entry(motion).or_insert(empty);
            tally.voters.insert(voter);
            let needs_quorum = match motion {
                Motion::Evict(member) => self.state.accounts[member].is_active(),
                _ => true,
            };
            if !needs_quorum || committee.has_quorum(&tally.voters) {
                votes.remove(&motion);
                self.execute_motion(motion);
            }
        }
        Ok(())
    }

    fn validate_motion(&self, motion: Motion) -> Result<(), ExecutionError> {
        let committee = self.membership.get_latest_committees()[1];
        match motion {
            Motion::Evict(member) if self.membership.registry.find_record(member).is_none() => {
                Err(ExecutionError::NotInCommittee(member))
            }
            Motion::SetFaultTolerance(count) if count as usize >= committee.member_count() => {
                Err(ExecutionError::InvalidFaultTolerance(committee.member_count()))
            }
            Motion::Admit(digest) => self.validate_admission(digest),
            _ => Ok(()),
        }
    }

    fn execute_motion(&mut self, motion: Motion) {
        match motion {
            Motion::Evict(member) => self.remove_member(member),
            Motion::Admit(digest) => self.admit_member(&digest),
            Motion::SetFaultTolerance(count) => {
                self.state.governance.next_fault_tolerance = Some(count)
            }
        }
    }

    /// Deletes the applications and tallies that are one closing window old.
    pub(crate) fn expire_votes(&mut self) {
        let (membership, height) = (&self.membership, self.state.height);
        let Governance { votes, applications, .. } = &mut self.state.governance;
        applications.retain(|_, (_, expiry_height)| height < *expiry_height);
        votes.retain(|_, tally| height < compute_closing_height(membership, tally.start_height));
    }

    /// Closes every account, if no member is open or the committee has lacked a quorum for two closing windows.
    fn dissolve_network(&mut self, sender: AccountId) -> Result<(), ExecutionError> {
        let (membership, state) = (self.membership.clone(), &self.state);
        let has_bond =
            !state.accounts[sender].is_slashed && !membership.roster().is_unbonded(sender);
        if !has_bond && !membership.committee.contains(sender) {
            return Err(ExecutionError::NotInCommittee(sender));
        }
        let window = membership.config.genesis().parameters.closing_window_blocks;
        let is_old = |height: u64| height.saturating_add(window.saturating_mul(2)) <= state.height;
        let iter_heads =
            || state.accepted.iter_payers().filter_map(|it| state.accepted.get_head(it));
        let is_stalled = state.governance.find_stall_height().is_some_and(is_old)
            && iter_heads()
                .filter(|head| !head.is_from_ledger())
                .all(|head| is_old(head.header().block_height));
        let mut members =
            membership.get_latest_committees().into_iter().flat_map(|it| it.members());
        if !is_stalled && members.any(|member| state.accounts[member].is_active()) {
            return Err(ExecutionError::NotDissolvable);
        }
        let accounts = Vec::from_iter(state.accounts.iter().map(|(account, _)| account));
        accounts.into_iter().for_each(|account| _ = self.close_account(account));
        self.state.governance.is_dissolved = true;
        Ok(())
    }
}
