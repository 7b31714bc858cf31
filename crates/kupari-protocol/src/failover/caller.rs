//! Sends a request of this member to its witnesses, until a quorum has replied.
//!
//! The n - 1 other members are the witnesses. A complete quorum is q complete replies, and a partial
//! one is q - 1 replies of either kind. They share at least 2q - n > f members, so an honest one.
//! f silent members can prevent only the complete quorum. A member outside the committee has n witnesses,
//! and needs q replies of either kind.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use kupari_replication::{WitnessQuorum, WitnessRequest};
use kupari_types::crypto::Signer;
use kupari_types::ledger::{LedgerView, WriterRecord};
use kupari_types::{AccountId, Epoch, MemberSet, Membership, SignedHeader};

use super::create_send;
use crate::Effect;
use crate::message::{FailoverMessage, Register, SignedRequest};

/// The delay before a request is repeated doubles, within these bounds.
const MIN_RESEND_MS: u64 = 250;
const MAX_RESEND_MS: u64 = 16_000;
/// A witness that has a copy, or an open link with one, is slow rather than unaware until then.
const REPLY_TIMEOUT_MS: u64 = 2_000;

struct WitnessRound {
    signed: SignedRequest,
    repliers: MemberSet,
    complete_repliers: MemberSet,
    /// The members whose reply had an invalid signature. Their further ones are ignored.
    forgers: MemberSet,
    promised: u64,
    record: WriterRecord,
    started_ms: u64,
    resend_ms: u64,
}

impl WitnessRound {
    fn get_quorum(&self, membership: &Membership, member: AccountId) -> Option<WitnessQuorum> {
        let own_count = usize::from(membership.committee.contains(member));
        (self.repliers.len() + own_count >= membership.committee.quorum_size()).then(|| {
            WitnessQuorum {
                committee_version: membership.get_committee_version(),
                request: self.signed.request,
                is_complete: self.complete_repliers.len() >= membership.committee.quorum_size(),
                promised: self.promised,
                record: self.record,
            }
        })
    }
}

pub(crate) struct WitnessCaller {
    /// As of the latest view, which may precede the member's key.
    membership: Arc<Membership>,
    /// Verifies the member's own signatures.
    key_membership: Arc<Membership>,
    member: AccountId,
    signer: Arc<dyn Signer>,
    /// The highest ballot and record that earlier committees have left on the ledger. Each quorum includes them.
    inherited: (u64, WriterRecord),
    round: Option<WitnessRound>,
    latest_signed: Option<SignedRequest>,
    /// The highest verified record in any reply.
    highest_record: WriterRecord,
    /// The highest index of a verified header in any reply.
    highest_header_index: u64,
    /// The members that sent a higher record or header with an invalid signature, which costs one check each.
    record_forgers: MemberSet,
}

impl WitnessCaller {
    pub fn new(membership: Arc<Membership>, member: AccountId, signer: Arc<dyn Signer>) -> Self {
        Self {
            membership: membership.to_genesis().into(),
            key_membership: membership,
            member,
            signer,
            inherited: Default::default(),
            round: None,
            latest_signed: None,
            highest_record: WriterRecord::default(),
            highest_header_index: 0,
            record_forgers: MemberSet::default(),
        }
    }

    /// Takes the `membership` of `view`. A new committee gets the current request again.
    pub fn set_membership(&mut self, membership: &Arc<Membership>, view: &LedgerView) {
        if membership.get_committee_version() != self.membership.get_committee_version() {
            let promised = view.governance.promised_ballots.get(&self.member).copied();
            let record = view.get_account(self.member).writer_record;
            let key_version = view.governance.roster.find_key_version(self.member);
            if key_version == Some(self.signer.key_version()) {
                self.inherited = (promised.unwrap_or(0).max(record.ballot), record);
            }
            self.round = None;
        }
        self.membership = membership.clone();
    }

    pub fn epoch(&self) -> Epoch {
        self.membership.epoch()
    }

    /// Returns whether a reply of `witness` for `committee_version` counts.
    pub fn is_witness(&self, witness: AccountId, committee_version: u32) -> bool {
        self.membership.committee.contains(witness)
            && committee_version == self.membership.get_committee_version()
    }

    /// Sends the current request to a witness that has just connected. Without one, it sends the
    /// `record` under which this node leads, because the witness may have lost its disks.
    pub fn handle_connected(
        &mut self,
        witness: AccountId,
        record: Option<WriterRecord>,
    ) -> Option<Effect> {
        let current = self.round.as_ref().map(|round| round.signed.request);
        let signed = self.sign_request(current.or(record.map(WitnessRequest::Store))?);
        Some(create_send(witness, FailoverMessage::Request(signed)))
    }

    /// Returns the quorum, if there is one with this reply.
    pub fn handle_reply(
        &mut self,
        from: AccountId,
        request: WitnessRequest,
        is_complete: bool,
        register: Register,
    ) -> Option<WitnessQuorum> {
        let round = self.round.as_mut().filter(|round| round.signed.request == request)?;
        let counted = if is_complete { &round.complete_repliers } else { &round.repliers };
        if counted.contains(from) || round.forgers.contains(from) {
            return None;
        }
        for signed in register.iter_requests() {
            let (ballot, record) =
                (signed.request.get_ballot(), signed.get_record().unwrap_or_default());
            if ballot <= round.promised && record <= round.record {
                continue;
            }
            if !signed.verify(&self.key_membership, self.member) {
                round.forgers.insert(from);
                return None;
            }
            (round.promised, round.record) = (round.promised.max(ballot), round.record.max(record));
        }
        round.repliers.insert(from);
        if is_complete {
            round.complete_repliers.insert(from);
        }
        round.get_quorum(&self.membership, self.member)
    }

    /// Returns the record in a reply's `register`, if it is the highest so far. A reply goes to every
    /// connected node of the member, so this shows a claim of a node that has no link to this one.
    pub fn find_new_record(&mut self, from: AccountId, register: Register) -> Option<WriterRecord> {
        let signed = register.iter_requests().max_by_key(SignedRequest::get_record)?;
        let record = signed.get_record().filter(|&record| record > self.highest_record)?;
        if self.record_forgers.contains(from) || !signed.verify(&self.key_membership, self.member) {
            self.record_forgers.insert(from);
            return None;
        }
        self.highest_record = record;
        Some(record)
    }

    /// Returns whether this member has signed `signed`, and its index is the highest in any reply.
    pub fn check_new_header(&mut self, from: AccountId, signed: &SignedHeader) -> bool {
        if signed.header.index <= self.highest_header_index || self.record_forgers.contains(from) {
            return false;
        }
        if signed.header.payer != self.member || !signed.verify(&self.key_membership) {
            self.record_forgers.insert(from);
            return false;
        }
        self.highest_header_index = signed.header.index;
        true
    }

    /// Starts, repeats or ends the call for `request`. Each repeat returns the quorum again, because
    /// its report to a sibling may have been lost.
    pub fn advance(
        &mut self,
        now_ms: u64,
        request: Option<WitnessRequest>,
        connected: &BTreeSet<AccountId>,
        effects: &mut VecDeque<Effect>,
    ) -> Option<WitnessQuorum> {
        if request != self.round.as_ref().map(|round| round.signed.request) {
            self.round =
                request.map(|request| self.sign_request(request)).map(|signed| WitnessRound {
                    signed,
                    repliers: MemberSet::default(),
                    complete_repliers: MemberSet::default(),
                    forgers: MemberSet::default(),
                    promised: signed.request.get_ballot().max(self.inherited.0),
                    record: signed.get_record().unwrap_or_default().max(self.inherited.1),
                    started_ms: now_ms,
                    resend_ms: now_ms,
                });
        }
        let round = self.round.as_mut().filter(|round| round.resend_ms <= now_ms)?;
        round.resend_ms = now_ms + (now_ms - round.started_ms).clamp(MIN_RESEND_MS, MAX_RESEND_MS);
        let awaited = (self.membership.committee.members()).filter(|&witness| {
            witness != self.member && !round.complete_repliers.contains(witness)
        });
        let is_early_repeat = (1..REPLY_TIMEOUT_MS).contains(&(now_ms - round.started_ms));
        let has_copy = |witness| connected.contains(&witness) || round.repliers.contains(witness);
        let awaited = awaited.filter(|&witness| !is_early_repeat || !has_copy(witness));
        effects.extend(awaited.map(|to| create_send(to, FailoverMessage::Request(round.signed))));
        round.get_quorum(&self.membership, self.member)
    }

    pub fn get_deadline_ms(&self) -> u64 {
        self.round.as_ref().map_or(u64::MAX, |round| round.resend_ms)
    }

    fn sign_request(&mut self, request: WitnessRequest) -> SignedRequest {
        self.latest_signed.take_if(|signed| signed.request != request);
        *self.latest_signed.get_or_insert_with(|| {
            let message = SignedRequest::get_signed_message(&self.membership, &request);
            SignedRequest { request, signature: self.signer.sign(&message) }
        })
    }
}
