//! The ledger of a load simulation, and the members that join and leave through it.

use kupari_protocol::Input;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::{
    AcceptedHeads, ApplicationTerms, LedgerUpdate, Motion, OwnerAction, OwnerRequest,
    SignedTransaction, Transaction,
};
use kupari_types::{AccountId, Digest, Domain, HeadIndexes};
use rand::RngExt;

use super::{LoadSimulation, Member};
use crate::crypto::{RecordingSigner, get_ledger_keys};
use crate::ledger::sign_view;
use crate::simulation::{BOND, START_UNIX_MS};

/// The spread of a block's arrival times, as between the sites of a network.
const MAX_BLOCK_DELAY_MS: u64 = 150;

/// Alternating admissions and departures, each of which starts when the previous one has ended.
pub(super) struct MembershipChanges {
    applications: Vec<ApplicationTerms>,
    leavers: Vec<AccountId>,
    /// The number of changes that have ended.
    pub finished_count: usize,
    /// The block after which the latest request was submitted.
    height: u64,
}

impl LoadSimulation {
    /// Plans `count` admissions and as many departures. The members that leave get no load.
    pub(super) fn plan_membership_changes(&mut self, count: usize) -> MembershipChanges {
        let create_application = |number: usize| {
            let keys = create_applicant_keys(&format!("applicant-{number}"));
            let member = keys.create_member_record(format!("applicant-{number}"), BOND, BOND);
            ApplicationTerms { member, owner_key: None, addresses: vec!["host:1".to_owned()] }
        };
        let leavers = self.members.len() - count..self.members.len();
        self.workload.exclude_members(leavers.clone());
        self.max_block_delay_ms = MAX_BLOCK_DELAY_MS;
        MembershipChanges {
            applications: (0..count).map(create_application).collect(),
            leavers: leavers.map(|index| AccountId(index as u32)).collect(),
            finished_count: 0,
            height: 0,
        }
    }

    /// Submits what the current one of `changes` needs next, at most once per block.
    pub(super) fn advance_membership_changes(&mut self, changes: &mut MembershipChanges) {
        let (membership, view) = (self.membership.clone(), self.ledger.view().clone());
        let number = changes.finished_count / 2;
        let Some(terms) = changes.applications.get(number) else { return };
        if std::mem::replace(&mut changes.height, view.height) == view.height {
            return;
        }
        let (digest, leaver) = (terms.compute_digest(&membership), changes.leavers[number]);
        if changes.finished_count % 2 == 1 {
            changes.finished_count += usize::from(!membership.committee.contains(leaver));
            if view.get_account(leaver).status == kupari_types::ledger::AccountStatus::Active {
                self.submit_as_owner(leaver, OwnerAction::Leave);
            }
        } else if let Some(account) = membership.registry.find_account(&terms.member.name) {
            changes.finished_count += usize::from(membership.committee.contains(account));
        } else if view.governance.applications.contains_key(&digest) {
            let (committee_version, motions) =
                (membership.get_committee_version(), vec![Motion::Admit(digest)]);
            let action = OwnerAction::Vote { committee_version, motions };
            for voter in membership.committee.members().take(membership.committee.quorum_size()) {
                self.submit_as_owner(voter, action.clone());
            }
        } else {
            let keys = create_applicant_keys(&terms.member.name);
            let transaction = Transaction::create_confirmation(
                terms.clone().sign(&membership, &keys),
                view.governance.upgrade.active_version,
            );
            let (issuer, keys) = (AccountId::ISSUER, get_ledger_keys());
            let signed =
                SignedTransaction::sign(&membership, issuer, &*keys, view.height, transaction);
            self.ledger.submit_transaction(signed).expect("the application is valid");
        }
    }

    fn submit_as_owner(&mut self, account: AccountId, action: OwnerAction) {
        let request = OwnerRequest::new(&self.membership, self.ledger.view(), account, action);
        let signed = request.sign(&self.membership, &*RecordingSigner::new(account));
        let (transaction, reference_height) =
            (Transaction::Owner(signed), self.ledger.view().height);
        let transaction = SignedTransaction { reference_height, transaction, authorization: None };
        self.ledger.submit_transaction(transaction).expect("the request is valid");
    }

    /// A node repeats a transaction that the ledger refuses.
    pub(super) fn submit_transaction(&mut self, index: usize, transaction: Transaction) {
        let (sender, height) = (AccountId(index as u32), self.ledger.view().height);
        let signer = RecordingSigner::new(sender);
        let signed =
            SignedTransaction::sign(&self.membership, sender, &*signer, height, transaction);
        drop(self.ledger.submit_transaction(signed));
    }

    pub(super) fn publish_block(&mut self) {
        self.ledger.produce_block(START_UNIX_MS + self.now_ms);
        self.membership = self.ledger.contract().membership().clone();
        self.start_admitted_members();
        let update = self.create_update();
        (0..self.members.len()).for_each(|index| self.send_update(index, update.clone()));
    }

    pub(super) fn send_heads(&mut self, index: usize, head_indexes: &HeadIndexes) {
        let (block_id, accepted) =
            (self.ledger.view().get_block_id(), self.ledger.contract().accepted_cut());
        let entries = AcceptedHeads::select(block_id, accepted, head_indexes).entries;
        self.send_update(index, LedgerUpdate { entries, ..self.create_update() });
    }

    fn create_update(&self) -> LedgerUpdate {
        let view = self.ledger.view().clone();
        let signature = sign_view(&self.membership, &view);
        LedgerUpdate::from_view(view, signature)
    }

    fn send_update(&mut self, index: usize, update: LedgerUpdate) {
        match self.max_block_delay_ms {
            0 => self.members[index].push_to_all_nodes(Input::LedgerUpdate(update)),
            max_delay_ms => (self.delayed_inputs).schedule(
                self.rng.random_range(1..=max_delay_ms),
                (index, Input::LedgerUpdate(update)),
            ),
        }
    }

    /// Connects each to all others. The id of the withdrawals' payee gets a member that never runs.
    fn start_admitted_members(&mut self) {
        let (membership, ledger_payee) =
            (self.membership.clone(), self.membership.config.ledger_payee());
        for account in membership.registry.accounts().skip(self.members.len()) {
            let is_placeholder = account == ledger_payee;
            let id = if is_placeholder { AccountId(0) } else { account };
            let member = Member::new(&membership, id, self.rng.random(), &self.tuning, self.now_ms);
            self.members.push(Member { is_scheduled: is_placeholder, ..member });
            self.links.add_host(self.members.len());
            let peers = (0..account.index()).filter(|&peer| peer != ledger_payee.index());
            for peer in peers.filter(|_| !is_placeholder) {
                self.links.connect_hosts(peer, account.index());
                self.report_link([peer, account.index()]);
            }
        }
    }
}

fn create_applicant_keys(name: &str) -> SecretKeys {
    SecretKeys::from_seed(&Digest::compute(Domain::KeyDerivation, &name).0)
}
