//! Seeded sequences of one dishonest member's transactions. Each is well formed, then mutated, and then signed.
//!
//! `KUPARI_CONTRACT_SEEDS=START..END` runs other seeds.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{
    AddressRecord, CheckpointPart, FraudProof, LedgerView, Motion, OwnerAction, OwnerRequest,
    SignedTransaction, Transaction, WriterRecord,
};
use kupari_types::{AccountId, Batch, Header, KeyProof, NodeKeys, SignedHeader};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

const DISHONEST: AccountId = PAYER;
const HONEST: [AccountId; 3] = [PAYEE, ACCOMPLICE, ENDORSER];
const BLOCK_COUNT: usize = 30;

struct Run {
    fixture: Fixture,
    rng: Xoshiro256PlusPlus,
    owner_keys: SecretKeys,
    /// Every node key that the dishonest member has created.
    node_keys: Vec<Arc<SecretKeys>>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut fixture = Fixture::from_version(4, 8 + (seed % 2) as u16);
        let owner_keys = SecretKeys::from_seed(&[1; 32]);
        fixture.execute_request(DISHONEST, OwnerAction::SetOwnerKey(owner_keys.get_public_key()));
        let node_keys = vec![fixture.network.keys[DISHONEST.index()].clone()];
        Self { fixture, rng: Xoshiro256PlusPlus::seed_from_u64(seed), owner_keys, node_keys }
    }

    /// Returns `value`, or half of the time a value whose encoding differs in one run of bytes.
    fn mutate_value<T: BorshSerialize + BorshDeserialize>(&mut self, value: T) -> T {
        let mut bytes = encode(&value);
        let (start, length) =
            (self.rng.random_range(0..bytes.len()), 1 << self.rng.random_range(0..4));
        let byte = [0, 1, u8::MAX, self.rng.random()][self.rng.random_range(0..4)];
        bytes.iter_mut().skip(start).take(length).for_each(|it| *it = byte);
        decode(&bytes).ok().filter(|_| self.rng.random()).unwrap_or(value)
    }

    fn sign_header(&self, header: Header) -> SignedHeader {
        let network = &self.fixture.network;
        header.sign(&network.membership, network.keys[DISHONEST.index()].as_ref())
    }

    /// Returns two headers of the dishonest member that conflict in `generation`.
    fn create_double_spend(&mut self, generation: u32) -> Transaction {
        let (cut, first_amount) = (self.fixture.create_cut(&[]), self.rng.random_range(1..1_000));
        let headers = [first_amount, first_amount + 1].map(|amount| {
            let header = self.fixture.sign_header(&cut, DISHONEST, PAYEE, amount).header;
            self.sign_header(Header {
                index: (u64::from(generation) << 40) + header.index,
                ..header
            })
        });
        Transaction::SubmitFraudProof(FraudProof::DoubleSpend(headers.into()))
    }

    fn create_owner_request(&mut self) -> Transaction {
        let (keys, membership) = (
            Arc::new(SecretKeys::from_seed(&self.rng.random())),
            self.fixture.network.membership.clone(),
        );
        let motions = vec![
            Motion::Evict(AccountId(self.rng.random_range(0..6))),
            Motion::SetFaultTolerance(0),
        ];
        let action = match self.rng.random_range(0..12) {
            0 => OwnerAction::Leave,
            1 => OwnerAction::Dissolve,
            2 => {
                OwnerAction::Vote { committee_version: membership.get_committee_version(), motions }
            }
            3 => OwnerAction::ChangeNodeKey { owner_key: None, node_keys: None },
            _ => {
                let node_keys = NodeKeys::new(
                    &keys.create_member_record(String::new(), 0, 0),
                    keys.as_ref(),
                    Vec::new(),
                );
                OwnerAction::ChangeNodeKey { owner_key: None, node_keys: Some(node_keys.into()) }
            }
        };
        let request = OwnerRequest::new(&membership, self.fixture.ledger.view(), DISHONEST, action);
        let request = self.mutate_value(request);
        let proof = request
            .find_node_keys()
            .map(|it| KeyProof::new(&membership, DISHONEST, it, keys.as_ref()));
        self.node_keys.push(keys);
        let version = self.fixture.ledger.contract().get_active_version();
        Transaction::create_owner_request(
            request.sign(&membership, &self.owner_keys),
            proof,
            version,
        )
    }

    fn create_transaction(&mut self) -> SignedTransaction {
        let (view, membership) =
            (self.fixture.ledger.view().clone(), self.fixture.network.membership.clone());
        let (cut, generation) = (
            self.fixture.ledger.contract().accepted_cut().clone(),
            view.get_account(DISHONEST).generation,
        );
        let batch = self.fixture.network.create_batch(
            &cut,
            DISHONEST,
            &[(PAYEE, self.rng.random_range(1..2 * DEPOSIT))],
        );
        let header = self.mutate_value(batch.header().clone());
        let signed = self.sign_header(header);
        let entries = Vec::from_iter(cut.iter_payers().filter_map(|payer| cut.get_entry(payer)));
        let record =
            WriterRecord { ballot: self.rng.random_range(0..3), ..WriterRecord::default() };
        let transaction = match self.rng.random_range(0..16) {
            0 => Transaction::SubmitCheckpoint { entries, locks: Vec::new() },
            1 => Transaction::UploadCheckpoint(CheckpointPart {
                upload_id: create_id(0),
                index: 0,
                count: 1,
                entries,
            }),
            2 => create_deposit(self.rng.random(), 1),
            3 => Transaction::RequestSeal { generation },
            4 | 5 => create_locks(&[Batch::new(signed, batch.payments().clone())]),
            6 => Transaction::ReportSeals(vec![(DISHONEST, generation)]),
            7 => Transaction::DemandSeals(vec![signed]),
            8 => Transaction::ReportHandover { epoch: membership.epoch(), requests: Vec::new() },
            9 => Transaction::RequestHandover,
            10 => Transaction::create_swap(
                membership.get_committee_version(),
                WriterRecord::default(),
                record,
            ),
            11 => Transaction::SetAddresses(AddressRecord {
                serial: 1,
                addresses: vec!["host:1".to_owned()],
            }),
            12 => Transaction::SupportVersion(9),
            _ => {
                let transaction = self.create_owner_request();
                return SignedTransaction {
                    authorization: None,
                    reference_height: view.height,
                    transaction,
                };
            }
        };
        let transaction = self.mutate_value(transaction);
        self.fixture.sign_transaction(DISHONEST, transaction)
    }

    /// Submits what the honest members' nodes would: a payment's checkpoint, and their reports.
    fn submit_honest_transactions(&mut self) {
        let (view, fixture) = (self.fixture.ledger.view().clone(), &mut self.fixture);
        let reports =
            Vec::from_iter(view.iter_sealing_accounts().map(|(payer, it)| (payer, it.generation)));
        let cut =
            fixture.extend_cut(fixture.ledger.contract().accepted_cut(), &[(PAYEE, DISHONEST, 1)]);
        _ = fixture.submit_transaction(PAYEE, fixture.create_checkpoint(&cut));
        let epoch = view.governance.roster.epoch();
        for member in HONEST {
            let handover_report = Transaction::ReportHandover { epoch, requests: Vec::new() };
            for transaction in
                [Transaction::ReportSeals(reports.clone()), Transaction::Ready, handover_report]
            {
                fixture.submit_transaction(member, transaction).unwrap();
            }
        }
    }

    fn produce_block(&mut self, concurrent: Vec<SignedTransaction>) {
        let executed = self.fixture.produce_block_while(concurrent);
        let (contract, view) = (self.fixture.ledger.contract(), executed.view.as_ref());
        assert_eq!(decode(&encode(contract.state())).ok().as_ref(), Some(contract.state()));
        assert_eq!(decode::<LedgerView>(&encode(view)).ok().as_ref(), Some(view));
        assert_eq!(decode(&encode(&executed.block)).ok().as_ref(), Some(&executed.block));
        assert!(!view.is_halted && !view.governance.is_dissolved);
        assert!(HONEST.iter().all(|&it| view.get_account(it).closing_height.is_none()));
        let registry = &contract.membership().registry;
        for key in registry.iter_signing_keys(DISHONEST) {
            assert!(
                self.owner_keys.compute_shared_secret(key).is_some(),
                "the roster has the invalid key {key:?}"
            );
        }
        if let Some(keys) = self.find_current_keys() {
            self.fixture.network.keys[DISHONEST.index()] = keys;
        }
    }

    fn find_current_keys(&self) -> Option<Arc<SecretKeys>> {
        let key = self.fixture.network.membership.registry.find_signing_key(DISHONEST)?;
        self.node_keys.iter().find(|keys| keys.get_public_key() == *key).cloned()
    }

    /// Checks that a valid proof slashes, although the member reports itself while it changes its key.
    /// Returns whether the member had a key with which to cheat.
    fn check_slashing(&mut self) -> bool {
        let account = self.fixture.get_account(DISHONEST).clone();
        if self.find_current_keys().is_none()
            || account.seal.is_some()
            || account.closing_height.is_some()
        {
            return false;
        }
        let (proof, decoy_generation) = (
            self.create_double_spend(account.generation),
            account.generation + self.rng.random_range(0..2),
        );
        let (decoy, request) =
            (self.create_double_spend(decoy_generation), self.create_owner_request());
        _ = self.fixture.submit_transaction(DISHONEST, request);
        self.produce_block(vec![self.fixture.sign_transaction(DISHONEST, decoy)]);
        self.fixture.submit_transaction(PAYEE, proof).unwrap();
        self.produce_block(Vec::new());
        assert!(self.fixture.get_account(DISHONEST).is_slashed);
        true
    }
}

#[test]
fn dishonest_transactions_break_no_invariant_and_every_valid_proof_slashes() {
    let range = std::env::var("KUPARI_CONTRACT_SEEDS").unwrap_or("0..32".to_owned());
    let (start, end) = range.split_once("..").unwrap();
    let mut slashed_count = 0;
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        for block_number in 0..BLOCK_COUNT {
            run.submit_honest_transactions();
            let count = if block_number + 2 < BLOCK_COUNT { 4 } else { 0 };
            let mut transactions = Vec::from_iter((0..count).map(|_| run.create_transaction()));
            let concurrent = transactions.split_off(count / 2);
            transactions.into_iter().for_each(|it| _ = run.fixture.ledger.submit_transaction(it));
            run.produce_block(concurrent);
        }
        slashed_count += usize::from(run.check_slashing());
    }
    assert!(slashed_count > 0, "no run has reached a fraud proof");
}
