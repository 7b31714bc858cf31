//! The safety checks that need a view of every signature, disk and node.
//!
//! The checker trusts no node. It derives what is certified from the endorsements that the signers
//! recorded, assuming that the Byzantine members endorse everything and that no share is ever lost.

mod chains;
mod nodes;
mod rollbacks;
mod times;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use kupari_protocol::PeerMessage;
use kupari_protocol::api::MissingRange;
use kupari_protocol::message::{AggregationMessage, Objection};
use kupari_types::ledger::LedgerView;
use kupari_types::{
    AccountId, Certificate, Cut, Digest, Epoch, Generation, Header, MemberSet, Membership,
    MerkleTree,
};

pub(crate) use self::chains::Chains;
use crate::Config;
use crate::light::is_hostile;
use crate::report::{Outcome, require, violation};
use crate::simulation::BOND;

/// A bundle that some member proposed.
#[derive(Clone)]
struct Proposal {
    root: Digest,
    epoch: Epoch,
    headers: Vec<(Header, Digest)>,
    honest_endorsers: MemberSet,
}

pub(crate) struct Checker {
    membership: Arc<Membership>,
    /// By member, the epoch below which its report on a handover has promised to sign nothing.
    pub stopped_epochs: BTreeMap<AccountId, Epoch>,
    fault_tolerance: usize,
    pub byzantine: MemberSet,
    /// Honest members that lost acknowledged writes on every disk.
    rolled_back: MemberSet,
    /// By member.
    rollback_counts: Vec<u32>,
    /// Those of them that still count toward f, with the ledger's height at their latest rollback.
    unrecovered: BTreeMap<AccountId, u64>,
    /// Those that have contradicted an endorsement of their own. They count toward f for good.
    equivocators: MemberSet,
    ledger_height: u64,
    pub chains: Chains,
    /// By the message that endorsers sign.
    proposals: HashMap<Digest, Proposal>,
    /// By payer and index: the endorsers of each header.
    endorsements: HashMap<(AccountId, u64), Vec<(Digest, MemberSet)>>,
    /// By honest payer: the headers that it signed.
    pub signed_headers: Vec<Vec<Header>>,
    /// By member and offset: the checksum of the history there.
    history_checksums: HashMap<(AccountId, u64), u64>,
    /// The payer, payee and amount of each batched payment that has a `process_after` or `expires_at`.
    timed_payments: HashSet<(AccountId, AccountId, u64)>,
}

impl Checker {
    pub fn new(config: &Config, membership: &Arc<Membership>) -> Self {
        let (member_count, fault_tolerance) = (config.members.len(), config.get_fault_tolerance());
        let is_byzantine =
            |member: &AccountId| !config.members[member.index()].behaviors.is_empty();
        Self {
            membership: membership.clone(),
            stopped_epochs: BTreeMap::new(),
            fault_tolerance,
            byzantine: membership.registry.accounts().filter(is_byzantine).collect(),
            rolled_back: MemberSet::default(),
            rollback_counts: vec![0; member_count],
            unrecovered: BTreeMap::new(),
            equivocators: MemberSet::default(),
            ledger_height: 0,
            chains: Chains::new(membership),
            proposals: HashMap::new(),
            endorsements: HashMap::new(),
            signed_headers: vec![Vec::new(); member_count],
            history_checksums: HashMap::new(),
            timed_payments: HashSet::new(),
        }
    }

    /// A light account is scripted, sends no details and keeps no promise of a member.
    pub fn is_honest(&self, member: AccountId) -> bool {
        !self.byzantine.contains(member) && !member.is_light()
    }

    /// Returns whether `member` is honest and has kept every acknowledged write.
    pub fn is_intact(&self, member: AccountId) -> bool {
        self.is_honest(member) && !self.rolled_back.contains(member)
    }

    /// Returns whether `payer` has signed a header that uses `sequence` in an earlier generation.
    pub fn has_signed_before_generation(
        &self,
        payer: AccountId,
        sequence: u64,
        generation: Generation,
    ) -> bool {
        self.signed_headers[payer.index()].iter().any(|header| {
            header.generation() < generation
                && (header.first_sequence..header.next_sequence()).contains(&sequence)
        })
    }

    /// Returns the honest members that have endorsed `root`.
    pub fn get_honest_endorsers(&self, root: &Digest) -> MemberSet {
        let message = Certificate::get_endorsed_message(&self.membership, root);
        self.proposals
            .get(&message)
            .map(|proposal| proposal.honest_endorsers.clone())
            .unwrap_or_default()
    }

    pub fn observe_message(&mut self, message: &PeerMessage) {
        if let PeerMessage::Aggregation(AggregationMessage::Reduce { root, omitted }) = message {
            return self.observe_reduction(root, omitted);
        }
        let (PeerMessage::Aggregation(AggregationMessage::Bundle(bundle))
        | PeerMessage::Aggregation(AggregationMessage::RelayedBundle(bundle))) = message
        else {
            return;
        };
        self.chains.observe_batches(&bundle.batches);
        let root = bundle.build_tree().root();
        let headers = bundle.batches.iter().map(|batch| (batch.header().clone(), *batch.digest()));
        let headers = Vec::from_iter(headers);
        (0..=self.membership.epoch()).for_each(|epoch| self.add_proposal(root, epoch, &headers));
    }

    fn add_proposal(&mut self, root: Digest, epoch: Epoch, headers: &[(Header, Digest)]) {
        let message = Certificate::get_epoch_message(&self.membership, epoch, &root);
        self.proposals.entry(message).or_insert_with(|| Proposal {
            root,
            epoch,
            headers: headers.to_vec(),
            honest_endorsers: MemberSet::default(),
        });
    }

    /// Takes the roster of `view`. Any earlier bundle may be endorsed in a new epoch.
    fn follow_roster(&mut self, view: &LedgerView) {
        let earlier_epoch = self.membership.epoch();
        self.membership = self.membership.with_roster(&view.governance.roster);
        let account_count = self.membership.registry.account_count();
        self.rollback_counts.resize(account_count, 0);
        self.signed_headers.resize(account_count, Vec::new());
        self.chains.set_membership(&self.membership);
        for epoch in earlier_epoch + 1..=self.membership.epoch() {
            let proposals = self.proposals.values().filter(|proposal| proposal.epoch == 0);
            for proposal in Vec::from_iter(proposals.cloned()) {
                self.add_proposal(proposal.root, epoch, &proposal.headers);
            }
        }
    }

    fn observe_reduction(&mut self, root: &Digest, omitted: &[Objection]) {
        let message = Certificate::get_endorsed_message(&self.membership, root);
        let Some(whole) = self.proposals.get(&message) else { return };
        let mut headers = whole.headers.clone();
        headers.retain(|(header, _)| omitted.iter().all(|it| it.payer != header.payer));
        let root = MerkleTree::compute_root(headers.iter().map(|&(_, digest)| digest));
        (0..=self.membership.epoch()).for_each(|epoch| self.add_proposal(root, epoch, &headers));
    }

    /// Records that the honest `endorser` signed `message`, and returns the endorsed headers.
    fn check_endorsement(
        &mut self,
        endorser: AccountId,
        message: &Digest,
        ledger: &LedgerView,
    ) -> Outcome<&[(Header, Digest)]> {
        let proposal = self.proposals.get_mut(message).ok_or_else(|| {
            violation!(NodeContract, "member {endorser} endorsed a bundle that nobody sent")
        })?;
        for (Header { payer, index, previous, .. }, digest) in &proposal.headers {
            let conflicts = self.endorsements.entry((*payer, *index)).or_default();
            if conflicts.iter().any(|(other, endorsers)| {
                other != digest
                    && endorsers.contains(endorser)
                    && !self.chains.has_void_parent_other_than(other, previous)
            }) {
                require!(
                    self.unrecovered.contains_key(&endorser),
                    ConflictingEndorsements,
                    "member {endorser} endorsed two headers of payer {payer} at index {index}"
                );
                self.equivocators.insert(endorser);
            }
            match conflicts.iter_mut().find(|(other, _)| other == digest) {
                Some((_, endorsers)) => drop(endorsers.insert(endorser)),
                None => conflicts.push((*digest, MemberSet::from_iter([endorser]))),
            }
        }
        require!(
            self.stopped_epochs.get(&endorser).is_none_or(|&epoch| epoch <= proposal.epoch),
            ConflictingEndorsements,
            "member {endorser} signed epoch {} after its report",
            proposal.epoch
        );
        let committees = self.membership.find_committees(proposal.epoch).expect("a known epoch");
        let has_quorum = |endorsers: &MemberSet| {
            committees.iter().all(|committee| {
                let signer_count =
                    committee.count_members(endorsers) + committee.count_members(&self.byzantine);
                2 * signer_count > committee.member_count() + committee.fault_tolerance()
            })
        };
        let had_quorum = has_quorum(&proposal.honest_endorsers);
        proposal.honest_endorsers.insert(endorser);
        if !had_quorum && has_quorum(&proposal.honest_endorsers) {
            tracing::info!(root = ?proposal.root, "a quorum has endorsed");
            for (header, _) in &proposal.headers {
                let is_honest = !self.byzantine.contains(header.payer) && !header.payer.is_light();
                self.chains.certify_header(header, is_honest)?;
                self.chains.check_solvency(header.payer, ledger)?;
            }
        }
        Ok(&proposal.headers)
    }

    /// Takes the report of `member` that it cannot recover the ids of the payments in `range`.
    fn check_unrecovered_range(&self, member: AccountId, range: &MissingRange) -> Outcome {
        require!(!self.is_intact(member), Status, "member {member} has lost {range:?}");
        Ok(())
    }

    fn check_signed_header(&mut self, header: Header) -> Outcome {
        let earlier = &mut self.signed_headers[header.payer.index()];
        if let Some(other) = earlier.iter().find(|other| other.is_double_spend_with(&header)) {
            return Err(violation!(ConflictingSignatures, "signed {other:?} and {header:?}"));
        }
        earlier.push(header);
        Ok(())
    }

    /// Checks the ledger after a block against the certified chains.
    pub fn check_ledger(&mut self, view: &LedgerView, accepted: &Cut) -> Outcome {
        self.ledger_height = view.height;
        self.follow_roster(view);
        for payer in accepted.iter_payers() {
            if let Some(entry) =
                accepted.get_entry(payer).filter(|entry| entry.head.header().is_seal())
            {
                self.chains.apply_seal(&entry, self.is_honest(payer))?;
            }
        }
        self.chains.check_cut(accepted, view, "the ledger")?;
        require!(!view.is_halted, ConflictingCertificates, "the ledger has halted");
        let settled_flows = self.chains.compute_settled_flows(view);
        let (mut deposit_sum, mut held_sum) = (0, view.forfeited);
        let members = self.membership.registry.iter_firms().map(|(member, _)| (member, BOND));
        let light = view.light.iter_from(AccountId::FIRST_LIGHT);
        for (member, bond) in members.chain(light.map(|(id, it)| (id, it.record.bond_minor))) {
            let account = view.get_account(member);
            require!(
                !account.is_slashed || self.byzantine.contains(member) || is_hostile(member),
                ConflictingSignatures,
                "honest member {member} was slashed"
            );
            self.chains.check_solvency(member, view)?;
            let (inflow, outflow) = settled_flows[member];
            require!(
                account.settled + account.released + outflow == account.deposited + inflow,
                SettledBalance,
                "member {member} received {inflow} and paid {outflow}, but has {account:?}"
            );
            deposit_sum += account.deposited + u128::from(bond);
            held_sum += u128::from(view.get_returned_bond(&self.membership, member));
            held_sum +=
                account.settled + account.withdrawn + account.rewarded + u128::from(account.bond);
        }
        require!(deposit_sum == held_sum, SettledBalance, "{deposit_sum} became {held_sum}");
        Ok(())
    }
}
