//! Builds the dishonest member's transactions of every kind, from the ledger's present state, and then mutates and signs them.

use kupari_types::crypto::{SecretKeys, Signer};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{
    AddressRecord, ApplicationTerms, CheckpointPart, ClaimReport, FraudProof, LightLocks, Motion,
    OwnerAction, OwnerRequest, SignedTransaction, Transaction, WriterRecord,
};
use kupari_types::testing::generate_value;
use kupari_types::{AccountId, Digest, KeyProof, NodeKeys};
use rand::RngExt;

use super::{Attacker, DISHONEST, EXTREME_VALUES};
use crate::crypto::{RecordingSigner, create_key_record};
use crate::report::{Outcome, require};

impl Attacker {
    /// Submits a transaction about the member's batches, or those of others.
    pub(super) fn submit_chain_transaction(&mut self) -> Outcome {
        let [first, second] = [(); 2].map(|()| self.choose_batch());
        let (payer, head) = (first.header().payer, self.find_own_entry());
        let accepted = self.simulation.ledger.server.contract().accepted_cut().clone();
        let view = self.simulation.ledger.view().clone();
        let generation = view.find_account(payer).map_or(0, |account| account.generation);
        let headers = [&first, &second].map(|batch| batch.signed().clone());
        let others = accepted.iter_payers().filter(|&it| it != DISHONEST);
        let entries = Vec::from_iter(
            head.clone().into_iter().chain(others.filter_map(|it| accepted.get_entry(it))),
        );
        let (index, count) = self.choose(&[(0, 1), (0, 2), (1, 2)]);
        let part =
            CheckpointPart { upload_id: Digest::default(), index, count, entries: entries.clone() };
        let claims = vec![*first.digest(), *second.digest()];
        let batches = self.choose(&[vec![first.clone()], vec![first, second]]);
        let mut transactions = vec![
            Transaction::SubmitLocks { payer, head: head.clone(), batches: batches.clone() },
            Transaction::SubmitLocks { payer, head: None, batches: batches.clone() },
            Transaction::SubmitLightLocks(vec![LightLocks { payer, head: head.clone(), batches }]),
            Transaction::SubmitCheckpoint { entries, locks: Vec::new() },
            Transaction::UploadCheckpoint(part),
            Transaction::DemandSeals(headers[..1].to_vec()),
            Transaction::SubmitFraudProof(FraudProof::DoubleSpend(headers.into())),
            Transaction::RequestSeal { generation },
            Transaction::ReportSeals(vec![(payer, generation)]),
            Transaction::ReportClaims(vec![ClaimReport { payer, generation, claims }]),
        ];
        if let (Some(own), Some(other)) = (head, accepted.get_entry(DISHONEST)) {
            let heads = [own.head.clone(), other.head.clone()];
            let proofs = [
                FraudProof::ConflictingCertificates(heads),
                FraudProof::ShrunkTotals([other, own].into()),
            ];
            transactions.extend(proofs.map(Transaction::SubmitFraudProof));
        }
        let transaction = self.choose(&transactions);
        self.submit_mutated(transaction)
    }

    /// Submits a transaction about the member's funds or the committee.
    pub(super) fn submit_account_transaction(&mut self) -> Outcome {
        let (view, membership) =
            (self.simulation.ledger.view().clone(), self.simulation.membership.clone());
        let (id, amount) =
            (Digest([self.rng.random_range(0..4); 32]), self.choose(&EXTREME_VALUES));
        let expected = view.get_account(DISHONEST).writer_record;
        let record = WriterRecord { ballot: self.choose(&EXTREME_VALUES), ..expected };
        let (member, addresses) = (self.choose_account(), vec!["host:1".to_owned()]);
        let (credited_member, version) = (self.choose(&[None, Some(member)]), self.choose(&[8, 9]));
        let key_version = self.count_keys();
        let (owner_key, signer) = (None, RecordingSigner::from_version(DISHONEST, key_version));
        let applicant = create_key_record(DISHONEST, key_version);
        let terms = ApplicationTerms { member: applicant, owner_key, addresses: addresses.clone() };
        let transaction = self.choose(&[
            Transaction::create_confirmation(terms.sign(&membership, signer.as_ref()), version),
            Transaction::Deposit { id, amount },
            Transaction::Credit { id, member, amount },
            Transaction::AliasedTransfer { credited_member, ids: [id; 3], amount },
            Transaction::create_swap(membership.get_committee_version(), expected, record),
            Transaction::SetAddresses(AddressRecord { serial: amount, addresses }),
            Transaction::SupportVersion(version),
            Transaction::RequestHandover,
            Transaction::Ready,
            Transaction::ReportHandover { epoch: membership.epoch(), requests: Vec::new() },
            Transaction::CloseAccount,
        ]);
        self.submit_mutated(transaction)
    }

    /// Submits transactions of any tag, whose fields are drawn as their decoders read them.
    pub(super) fn submit_generated_transactions(&mut self) -> Outcome {
        let generated =
            (0..16).filter_map(|_| generate_value(&[self.rng.random_range(0..40)], &mut self.rng));
        let transactions = Vec::from_iter(generated.take(4));
        transactions.into_iter().try_for_each(|(transaction, _)| self.submit_mutated(transaction))
    }

    /// Submits a request that is mutated before the owner's key signs it.
    pub(super) fn submit_owner_request(&mut self) -> Outcome {
        let (view, membership) =
            (self.simulation.ledger.view().clone(), self.simulation.membership.clone());
        let (owner, key_version) = (SecretKeys::from_seed(&[1; 32]), self.count_keys());
        let (owner_key, signer) =
            (Some(owner.get_public_key()), RecordingSigner::from_version(DISHONEST, key_version));
        let keys =
            NodeKeys::new(&create_key_record(DISHONEST, key_version), signer.as_ref(), Vec::new());
        let motions = vec![Motion::Evict(self.choose_account()), Motion::SetFaultTolerance(0)];
        let action = self.choose(&[
            OwnerAction::SetOwnerKey(owner.get_public_key()),
            OwnerAction::Leave,
            OwnerAction::Dissolve,
            OwnerAction::Vote { committee_version: membership.get_committee_version(), motions },
            OwnerAction::Redeem { id: "payout".to_owned(), amount: 1 },
            OwnerAction::ChangeNodeKey { owner_key, node_keys: None },
            OwnerAction::ChangeNodeKey { owner_key, node_keys: Some(keys.clone().into()) },
        ]);
        let request = OwnerRequest::new(&membership, &view, DISHONEST, action);
        let Some(request) = self.transmit_value(&request, 0.3) else { return Ok(()) };
        let key_proof = (request.find_node_keys())
            .map(|keys| KeyProof::new(&membership, DISHONEST, keys, signer.as_ref()));
        let node_signer = RecordingSigner::from_version(DISHONEST, key_version - 1);
        let signer: &dyn Signer = match view.governance.get_owner(DISHONEST).key {
            Some(_) => &owner,
            None => node_signer.as_ref(),
        };
        let version = view.governance.upgrade.active_version;
        let transaction = Transaction::create_owner_request(
            request.sign(&membership, signer),
            key_proof,
            version,
        );
        let reference_height = view.height;
        self.submit_signed(SignedTransaction { reference_height, transaction, authorization: None })
    }

    fn submit_mutated(&mut self, transaction: Transaction) -> Outcome {
        let Some(transaction) = self.transmit_value(&transaction, 0.3) else { return Ok(()) };
        let mut signed = self.simulation.sign_transaction(DISHONEST, transaction);
        signed.authorization.take_if(|_| self.rng.random_ratio(1, 16));
        self.submit_signed(signed)
    }

    /// Usually leaves the block open, so that several transactions share it.
    fn submit_signed(&mut self, signed: SignedTransaction) -> Outcome {
        self.sent_tags.transactions.insert(encode(&signed.transaction)[0]);
        self.simulation.admit_transaction(signed)?;
        if self.rng.random_ratio(2, 3) {
            return Ok(());
        }
        self.simulation.run_for(self.simulation.config.parameters.block_interval_ms)?;
        self.check_contract()
    }

    /// Checks what the simulator's checks of each block leave out.
    pub(super) fn check_contract(&self) -> Outcome {
        let (state, view) =
            (self.simulation.ledger.server.contract().state(), &**self.simulation.ledger.view());
        require!(
            decode(&encode(state)).ok().as_ref() == Some(state)
                && decode(&encode(view)).ok().as_ref() == Some(view),
            SettledBalance,
            "the ledger's state or view of block {} does not survive its encoding",
            view.height
        );
        let is_open = |member: AccountId| view.get_account(member).closing_height.is_none();
        require!(
            !view.governance.is_dissolved && self.simulation.iter_honest_members().all(is_open),
            SettledBalance,
            "one member has dissolved the network or closed an honest account"
        );
        Ok(())
    }
}
