//! Passes the signed copies of failed ids to a new committee, because their owners may be down.
//!
//! # The argument
//!
//! A quorum of reports on a handover includes an honest holder of every entry that a quorum had stored.
//! That member offers its copies, and reports only once a quorum of the new committee has committed them.
//! A later entry needs no offer: its owner counts a quorum in both committees, or else gets no acknowledgement.
//!
//! The receiver fetches each copy from one sender at a time, and verifies its owner's signature. It acknowledges a copy
//! without storing it if that omits an entry which the receiver had before the handover, or has from the owner. Otherwise a thief
//! could remove the entry, or a dishonest owner could block the handover. An honest owner repairs such a fork when it connects.

use std::collections::BTreeMap;

use kupari_types::encoding::get_encoded_size;
use kupari_types::ledger::AccountStatus;
use kupari_types::{AccountId, Epoch, MemberSet};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::backup_replica::{is_later_copy, omits_stored_ids, store_verified_copy};
use crate::message::{
    CopyVersion, FailureLog, FailurePosition, MAX_FAILURE_CAPACITY, MAX_QUERIED_LOG_COUNT,
    PaymentsMessage, SignedSuffix,
};
use crate::state::MemberState;
use crate::step::Step;

const TIMEOUT_MS: u64 = 2_000;
const SCAN_INTERVAL_MS: u64 = 20;
/// Bounds the answers that are on their way to 8 MiB.
const MAX_QUERY_COUNT: usize = 8;

struct Offer {
    /// By owner. Of a received offer, only those that the committed state lacks.
    versions: Vec<(AccountId, CopyVersion)>,
    nonce: u64,
}

struct Query {
    owners: Vec<AccountId>,
    deadline_ms: u64,
}

#[derive(Default)]
pub(crate) struct LogHandover {
    /// The joint epoch that the other fields are about.
    epoch: Option<Epoch>,
    own_offer: Option<Offer>,
    /// The members that have committed `own_offer`, this one included.
    holders: MemberSet,
    next_offer_ms: u64,
    /// By sender.
    offers: BTreeMap<AccountId, Offer>,
    /// By receiver.
    queries: BTreeMap<AccountId, Query>,
    /// The owners for which a suffix did not continue the stored copy. They are fetched whole.
    failed_owners: MemberSet,
    fetched_copies: FetchedCopies,
    next_scan_ms: u64,
}

/// What the member has done with the copies that it has fetched in one handover, by owner.
#[derive(Default)]
pub(super) struct FetchedCopies {
    /// The latest valid copy that it has not stored.
    refused_versions: BTreeMap<AccountId, CopyVersion>,
    /// The end of the latest one that it has stored, and the copy that it had before any of them.
    replaced_logs: BTreeMap<AccountId, (FailurePosition, FailureLog)>,
}

impl FetchedCopies {
    pub fn is_needed(&self, state: &MemberState, owner: AccountId, version: CopyVersion) -> bool {
        self.refused_versions.get(&owner) < Some(&version)
            && state.lacks_failure_copy(owner, version)
    }

    /// Returns whether `signed` is valid, and later than the stored copy of the log of `owner`.
    pub fn handle_copy(&mut self, step: &mut Step, owner: AccountId, signed: SignedSuffix) -> bool {
        let (stored, end) = (step.state().get_failure_log(owner), signed.suffix.end);
        // A dishonest sender may have been first, with a copy that its owner has lost in a rollback.
        let replaced = self.replaced_logs.get(&owner).filter(|it| it.0 == stored.end);
        let required = replaced.map_or(stored, |it| &it.1).clone();
        if [stored, &required].iter().all(|log| omits_stored_ids(step, owner, &signed, log)) {
            let is_valid = is_later_copy(step, owner, &signed, MAX_FAILURE_CAPACITY);
            if is_valid && self.is_needed(step.state(), owner, signed.get_version()) {
                self.refused_versions.insert(owner, signed.get_version());
            }
            return is_valid;
        }
        let is_stored = store_verified_copy(step, owner, signed, MAX_FAILURE_CAPACITY, true);
        if is_stored {
            self.replaced_logs.insert(owner, (end, required));
        }
        is_stored
    }
}

/// Returns the joint epoch, if a handover to another committee is under way.
fn find_changing_epoch(step: &Step) -> Option<Epoch> {
    let is_changing = step.membership.roster().is_joint() && {
        let [old, new] = step.membership.get_latest_committees();
        old != new
    };
    (is_changing && step.is_version_9_active()).then(|| step.membership.epoch())
}

impl LogHandover {
    /// Returns whether the member may report on the handover.
    pub fn is_complete(&self, step: &Step) -> bool {
        let Some(epoch) = find_changing_epoch(step) else { return true };
        let [_, new] = step.membership.get_latest_committees();
        let offer = self.own_offer.as_ref().filter(|_| self.epoch == Some(epoch));
        offer.is_some_and(|offer| offer.versions.is_empty() || new.has_quorum(&self.holders))
    }

    /// Returns whether an owner that has missed the latest committee may get an acknowledgement. That
    /// is so until the member could have reported. If `has_new_entries`, it then repeats its offer.
    pub fn admit_stale_owner(&mut self, step: &Step, has_new_entries: bool) -> bool {
        let view = step.state().ledger();
        let is_admitted =
            view.governance.roster.is_joint() && view.height <= view.governance.epoch_height;
        self.own_offer.take_if(|_| is_admitted && has_new_entries);
        is_admitted
    }

    pub fn advance(&mut self, step: &mut Step, committed: &MemberState) {
        let epoch = find_changing_epoch(step);
        if self.epoch != epoch {
            // An offer may precede the block that starts its epoch.
            let offers = epoch.map(|_| std::mem::take(&mut self.offers)).unwrap_or_default();
            *self = Self { epoch, offers, ..Self::default() };
        }
        let Some(epoch) = epoch else { return };
        if step.membership.get_current_committee().contains(step.member) {
            self.send_offers(step, epoch);
        }
        if !self.offers.is_empty() && step.poll_deadline(self.next_scan_ms) {
            self.next_scan_ms = step.schedule(SCAN_INTERVAL_MS);
            self.acknowledge_offers(step, committed);
            self.send_queries(step);
        }
    }

    fn send_offers(&mut self, step: &mut Step, epoch: Epoch) {
        let offer = self.own_offer.get_or_insert_with(|| {
            (self.holders, self.next_offer_ms) = (MemberSet::from_iter([step.member]), 0);
            Offer { versions: list_copy_versions(step.state()), nonce: step.rng.random() }
        });
        if offer.versions.is_empty() || !step.poll_deadline(self.next_offer_ms) {
            return;
        }
        self.next_offer_ms = step.schedule(TIMEOUT_MS);
        for peer in step.membership.clone().get_latest_committees()[1].members() {
            if !self.holders.contains(peer) && step.peers.is_connected(peer) {
                let (versions, nonce) = (offer.versions.clone(), offer.nonce);
                step.send(peer, PaymentsMessage::FailureLogOffer { epoch, versions, nonce });
            }
        }
    }

    pub fn handle_ack(&mut self, peer: AccountId, nonce: u64) {
        if self.own_offer.as_ref().is_some_and(|offer| offer.nonce == nonce) {
            self.holders.insert(peer);
        }
    }

    pub fn handle_offer(
        &mut self,
        step: &mut Step,
        sender: AccountId,
        epoch: Epoch,
        mut versions: Vec<(AccountId, CopyVersion)>,
        nonce: u64,
    ) {
        // The sender may see the joint epoch first. It repeats an offer that precedes this member's activation.
        if step.is_version_9_active()
            && step.membership.registry.are_ordered_accounts(versions.iter().map(|it| it.0))
            && (step.membership.epoch()..=step.membership.epoch() + 1).contains(&epoch)
            && step.membership.get_current_committee().contains(sender)
        {
            versions.retain(|&(owner, _)| owner != step.member);
            self.offers.insert(sender, Offer { versions, nonce });
        }
    }

    fn acknowledge_offers(&mut self, step: &mut Step, committed: &MemberState) {
        self.offers.retain(|&sender, offer| {
            offer.versions.retain(|&(owner, version)| {
                self.fetched_copies.is_needed(committed, owner, version)
            });
            if offer.versions.is_empty() {
                step.send(sender, PaymentsMessage::FailureLogOfferAck(offer.nonce));
            }
            !offer.versions.is_empty()
        });
    }

    /// A sender that has not answered loses its offer until it repeats that, so it cannot occupy a query.
    fn send_queries(&mut self, step: &mut Step) {
        let now_ms = step.now_ms();
        for (sender, _) in self.queries.extract_if(.., |_, query| query.deadline_ms <= now_ms) {
            self.offers.remove(&sender);
        }
        let mut queried =
            MemberSet::from_iter(self.queries.values().flat_map(|it| it.owners.clone()));
        let mut offers = Vec::from_iter(&self.offers);
        offers.shuffle(&mut step.rng);
        for (&sender, offer) in offers {
            if self.queries.len() >= MAX_QUERY_COUNT || self.queries.contains_key(&sender) {
                continue;
            }
            let state = step.state();
            let missing = offer.versions.iter().filter(|&&(owner, version)| {
                self.fetched_copies.is_needed(state, owner, version) && queried.insert(owner)
            });
            let owners = Vec::from_iter(missing.map(|it| it.0).take(MAX_QUERIED_LOG_COUNT));
            if !owners.is_empty() {
                let ends = owners.iter().map(|&owner| match self.failed_owners.contains(owner) {
                    true => (owner, FailurePosition::default()),
                    false => (owner, state.get_failure_log(owner).end),
                });
                step.send(sender, PaymentsMessage::FailureLogQuery(ends.collect()));
                self.queries.insert(sender, Query { owners, deadline_ms: now_ms + TIMEOUT_MS });
            }
        }
    }

    /// An answer without every queried copy leaves the query open until its timeout, which limits the
    /// signatures that a dishonest `sender` has verified.
    pub fn handle_logs(
        &mut self,
        step: &mut Step,
        sender: AccountId,
        logs: Vec<(AccountId, SignedSuffix)>,
    ) {
        let Some(query) = self.queries.get_mut(&sender).filter(|_| step.is_version_9_active())
        else {
            return;
        };
        let mut owners = std::mem::take(&mut query.owners);
        let mut is_complete = !owners.is_empty();
        for (owner, signed) in logs {
            if owners.extract_if(.., |queried| *queried == owner).next().is_some()
                && !self.fetched_copies.handle_copy(step, owner, signed)
            {
                self.failed_owners.insert(owner);
                is_complete = false;
            }
        }
        if is_complete && owners.is_empty() {
            self.queries.remove(&sender);
        }
    }
}

/// Omits the closed accounts, which pay nothing.
fn list_copy_versions(state: &MemberState) -> Vec<(AccountId, CopyVersion)> {
    let signatures = state.failure_signatures().iter();
    signatures
        .filter(|&(&owner, _)| state.ledger().get_account(owner).status != AccountStatus::Closed)
        .map(|(&owner, signature)| {
            let count = state.get_failure_log(owner).end.count;
            (owner, CopyVersion { key_version: signature.key_version, count })
        })
        .collect()
}

/// Sends `peer` what its copies, which have the `ends`, lack of the signed ones. Returns the answer's size.
pub(crate) fn answer_log_query(
    step: &mut Step,
    peer: AccountId,
    ends: &[(AccountId, FailurePosition)],
) -> usize {
    let create_suffix = |&(owner, end): &(AccountId, FailurePosition)| {
        let signature = *step.state().failure_signatures().get(&owner)?;
        let copy = step.state().get_failure_log(owner);
        let shared_count = if copy.contains(end) { end.count } else { 0 };
        let suffix = FailureLog { ids: copy.iter_ids_after(shared_count).collect(), ..*copy };
        Some((owner, SignedSuffix { suffix, start_count: copy.get_start_count(), signature }))
    };
    let answer = PaymentsMessage::FailureLogs(ends.iter().filter_map(create_suffix).collect());
    let byte_count = get_encoded_size(&answer);
    if step.is_version_9_active() {
        step.send(peer, answer);
    }
    byte_count
}
