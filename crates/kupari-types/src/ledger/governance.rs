//! The ledger's state of owners, votes, handovers and bonds.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{AddressRecord, ApplicationTerms, Motion, Upgrade};
use crate::crypto::PublicKey;
use crate::{
    AccountId, Certificate, Committee, Digest, Epoch, Generation, Head, MemberSet, Membership,
    Roster,
};

/// The number of blocks for which a [`Transaction::Ready`](super::Transaction::Ready) counts.
pub const READY_BLOCK_COUNT: u64 = 20;
/// The number of blocks from a demand to its seal. A member waits as long before it demands one.
pub const DEMAND_BLOCK_COUNT: u64 = 20;
/// The handovers that an account may request in a row. It gets one more per closing window.
const HANDOVER_REQUEST_BURST: u64 = 3;
/// The most applications that are open at once.
pub const MAX_APPLICATION_COUNT: usize = 128;
/// The most headers in one [`Transaction::DemandSeals`](super::Transaction::DemandSeals).
pub const MAX_DEMAND_COUNT: usize = 8;

/// The part of the ledger's state that concerns the membership. All of it is in each view.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Governance {
    /// The committees and the epoch.
    pub roster: Arc<Roster>,
    /// The block that started the latest epoch.
    pub epoch_height: u64,
    /// The block that started the latest finished handover, or 0.
    pub finished_handover_height: u64,
    /// The members that have reported on the handover that is under way.
    pub reporters: MemberSet,
    /// By payer, the pending demands of that handover, with increasing indexes.
    pub demands: BTreeMap<AccountId, Vec<Demand>>,
    /// The payers whose seal a demand has started, and which has no deadline yet.
    pub demanded_seals: BTreeSet<AccountId>,
    /// By payer with a reserve, the first epoch that was live when its seal ended.
    pub claim_epochs: BTreeMap<AccountId, Epoch>,
    /// By pair, the highest ballot that a witness has reported in a handover.
    pub promised_ballots: BTreeMap<AccountId, u64>,
    /// Certificates of earlier epochs are no evidence, because their signers may have no bond.
    pub first_bonded_epoch: Epoch,
    /// Each later value of `first_bonded_epoch` with the block in which it applies, in order.
    pub expiries: Vec<(Epoch, u64)>,
    /// By payer with a frozen key, the first generation whose headers are evidence of a double spend.
    pub first_evidence_generations: BTreeMap<AccountId, Generation>,
    /// The later values of those, in order.
    pub evidence_expiries: Vec<EvidenceExpiry>,
    /// The accounts whose owners have signed a request.
    pub owners: BTreeMap<AccountId, Owner>,
    /// The motions that lack a quorum of votes.
    pub votes: BTreeMap<Motion, Tally>,
    /// By digest, the applications that the issuer has confirmed, with the block in which each lapses.
    pub applications: BTreeMap<Digest, (ApplicationTerms, u64)>,
    /// The peer addresses that members have published.
    pub addresses: BTreeMap<AccountId, AddressRecord>,
    /// The admitted accounts that are in no committee yet. Each joins the next one for which it is ready.
    pub arrivals: MemberSet,
    /// By admitted account, the number of settlements before its admission.
    pub earlier_settlement_counts: BTreeMap<AccountId, u64>,
    /// By admitted account, the block of its admission.
    pub admission_heights: BTreeMap<AccountId, u64>,
    /// The members that the next committee omits.
    pub departures: MemberSet,
    /// The f of the next committee, if a vote has changed it.
    pub next_fault_tolerance: Option<u32>,
    /// By account, the block of its latest `Ready` while a handover waits.
    pub ready_heights: BTreeMap<AccountId, u64>,
    /// The block since which a handover waits without a ready quorum of the present committee.
    pub stall_height: Option<u64>,
    /// The format versions.
    pub upgrade: Upgrade,
    /// Whether an owner has dissolved the network.
    pub is_dissolved: bool,
    /// Whether a member has requested a handover that has not started yet.
    pub is_handover_requested: bool,
    /// By account that has requested handovers, the block in which it has its whole quota again.
    pub request_refill_heights: BTreeMap<AccountId, u64>,
}

/// Encodes the fields in `version_8`, and then those in `version_9` if that version is active. Until then, the latter must
/// keep their default values.
macro_rules! implement_governance_encoding {
    (version_8: [$($field:ident,)*], version_9: [$($extension:ident,)*],) => {
        impl BorshSerialize for Governance {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                $(self.$field.serialize(writer)?;)*
                if self.upgrade.is_version_9_active() {
                    $(self.$extension.serialize(writer)?;)*
                } else {
                    $(debug_assert!(
                        is_default(&self.$extension),
                        concat!(stringify!($extension), " is set before format version 9 is active"),
                    );)*
                }
                Ok(())
            }
        }

        impl BorshDeserialize for Governance {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                let mut governance = Self {
                    $($field: BorshDeserialize::deserialize_reader(reader)?,)*
                    $($extension: Default::default(),)*
                };
                if governance.upgrade.is_version_9_active() {
                    $(governance.$extension = BorshDeserialize::deserialize_reader(reader)?;)*
                }
                Ok(governance)
            }
        }
    };
}

implement_governance_encoding! {
    version_8: [
        roster,
        epoch_height,
        finished_handover_height,
        reporters,
        demands,
        demanded_seals,
        claim_epochs,
        promised_ballots,
        first_bonded_epoch,
        expiries,
        first_evidence_generations,
        evidence_expiries,
        owners,
        votes,
        applications,
        addresses,
        arrivals,
        earlier_settlement_counts,
        admission_heights,
        departures,
        next_fault_tolerance,
        ready_heights,
        stall_height,
        upgrade,
        is_dissolved,
    ],
    version_9: [
        is_handover_requested,
        request_refill_heights,
    ],
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// A demand for a seal, which starts unless the accepted head reaches `index` by `deadline_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the type documents its fields")]
pub struct Demand {
    pub index: u64,
    pub deadline_height: u64,
}

/// The end of the time in which a frozen key can forfeit its account's bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EvidenceExpiry {
    /// The account.
    pub account: AccountId,
    /// The first generation after those of the key.
    pub generation: Generation,
    /// One closing window after the end of the freeze's seal, or `None` before that end.
    pub height: Option<u64>,
}

/// The owner of an account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    /// The owner key, or `None` while that is the node key.
    pub key: Option<PublicKey>,
    /// The number of executed requests, which is the `serial` of the next.
    pub request_count: u64,
    /// The digest of the latest one, by which a repeat is recognized.
    pub latest_request: Digest,
}

/// The votes for one motion. They lapse with their committee, or one closing window after the first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    /// The block of the first vote.
    pub start_height: u64,
    /// The members whose owners have voted.
    pub voters: MemberSet,
}

impl Governance {
    /// Returns the number of settlements before `account` existed. It has no statements for them.
    pub fn get_earlier_settlement_count(&self, account: AccountId) -> u64 {
        self.earlier_settlement_counts.get(&account).copied().unwrap_or(0)
    }

    /// Returns whether the format version of `account` counts, or may count after the next handover.
    pub fn can_announce_version(&self, membership: &Membership, account: AccountId) -> bool {
        self.arrivals.contains(account)
            || membership.get_latest_committees().iter().any(|it| it.contains(account))
    }

    /// Returns the owner of `account`.
    pub fn get_owner(&self, account: AccountId) -> Owner {
        self.owners.get(&account).copied().unwrap_or_default()
    }

    /// Returns whether `head` may advance a cut. A retired certificate counts only as a claim on a
    /// reserve, and only if its epoch was live when the seal ended: otherwise keys without a bond could
    /// forge the claim.
    pub fn accepts_head(&self, head: &Head) -> bool {
        self.accepts_certificate(head.header().payer, &head.certified.certificate)
    }

    /// Like [`Governance::accepts_head`], for a header of `payer` that `certificate` covers.
    pub fn accepts_certificate(&self, payer: AccountId, certificate: &Certificate) -> bool {
        let get_claim_epoch = || self.claim_epochs.get(&payer).copied();
        certificate.ledger_signature.is_some()
            || certificate.epoch >= self.roster.get_first_live_epoch()
            || get_claim_epoch().is_some_and(|epoch| certificate.epoch >= epoch)
    }

    /// Returns the highest index that a pending demand names for `payer`, or 0.
    pub fn get_demanded_index(&self, payer: AccountId) -> u64 {
        self.demands.get(&payer).and_then(|demands| demands.last()).map_or(0, |demand| demand.index)
    }

    /// Returns whether a [`Transaction::RequestHandover`](super::Transaction::RequestHandover) of `account`
    /// has an effect in the block at `height`. Each handover lengthens the roster, so there is a quota.
    pub fn can_request_handover(
        &self,
        membership: &Membership,
        account: AccountId,
        height: u64,
    ) -> bool {
        let window = membership.config.genesis().parameters.closing_window_blocks;
        let last_height = height.saturating_add(window.saturating_mul(HANDOVER_REQUEST_BURST - 1));
        self.upgrade.is_version_9_active()
            && (membership.get_current_committee().contains(account)
                || self.arrivals.contains(account))
            && !(self.is_dissolved || self.is_handover_under_way(membership))
            && self.request_refill_heights.get(&account).is_none_or(|&it| it <= last_height)
    }

    /// Returns whether the key of `account` was frozen before the end of its seal, which then takes only claimed batches.
    pub fn is_sealing_frozen_key(&self, account: AccountId) -> bool {
        self.upgrade.is_version_9_active()
            && self.evidence_expiries.iter().any(|it| it.account == account && it.height.is_none())
    }

    /// Returns the block since which a required handover has made no progress, if there is one.
    pub fn find_stall_height(&self) -> Option<u64> {
        if self.roster.is_joint() { Some(self.epoch_height) } else { self.stall_height }
    }

    /// Returns the block that headers must name after the block at `height`, if a handover has stalled for
    /// half a closing window. A certified header that names it prevents a dissolution.
    ///
    /// It is at least half a window old, so every member that may endorse has seen it. It changes four
    /// times per window.
    pub fn find_liveness_height(&self, membership: &Membership, height: u64) -> Option<u64> {
        let window = membership.config.genesis().parameters.closing_window_blocks;
        let latest_height = height.checked_sub(window.div_ceil(2))?;
        (!self.is_dissolved && self.find_stall_height()? <= latest_height)
            .then(|| latest_height - latest_height % window.div_ceil(4))
    }

    /// Returns whether a handover has started, or waits for ready members.
    pub fn is_handover_under_way(&self, membership: &Membership) -> bool {
        self.roster.is_joint() || self.find_next_committee(membership).is_some()
    }

    /// Returns the committee of the next handover, if one waits for ready members. `membership` has
    /// this roster.
    pub fn find_next_committee(&self, membership: &Membership) -> Option<Committee> {
        let is_requested = self.is_handover_requested && !self.is_dissolved;
        (self.find_required_committee(membership))
            .or_else(|| is_requested.then(|| membership.get_current_committee().clone()))
    }

    /// Like [`Governance::find_next_committee`], without the members' requests.
    ///
    /// A handover that keeps the committee follows each departure, and retires the departed key's last epoch.
    /// One follows each key change too.
    pub fn find_required_committee(&self, membership: &Membership) -> Option<Committee> {
        if self.roster.is_joint() || self.is_dissolved {
            return None;
        }
        let current = membership.get_current_committee();
        let members = current.members().filter(|&member| !self.departures.contains(member));
        let members =
            members.chain(self.arrivals.iter().filter(|it| self.ready_heights.contains_key(it)));
        let fault_tolerance =
            self.next_fault_tolerance.map_or(current.fault_tolerance(), |count| count as usize);
        let next = Committee::new(&members.collect(), fault_tolerance)?;
        let [previous, _] = membership.find_committees(self.roster.get_first_live_epoch())?;
        let has_departed_key = previous.members().any(|member| !current.contains(member));
        (next != *current || has_departed_key || self.roster.has_pending_key_change())
            .then_some(next)
    }
}
