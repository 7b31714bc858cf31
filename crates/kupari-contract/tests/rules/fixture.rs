//! A ledger together with every member's keys.

use kupari_contract::{AdmissionError, AuthenticatedTransaction, ExecutedBlock, MemoryLedger};
use kupari_types::ledger::api::{Outcome, TransactionStatus};
use kupari_types::ledger::{
    AccountView, FormatVersion, FraudProof, SignedTransaction, Transaction, TransferKind,
};
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Batch, Cut, Digest, SignedHeader};

pub const DEPOSIT: u64 = 1_000;
pub const CHALLENGE_WINDOW: u64 = 4;
pub const CLOSING_WINDOW: u64 = 40;
pub const PAYER: AccountId = AccountId(0);
pub const PAYEE: AccountId = AccountId(1);
pub const ACCOMPLICE: AccountId = AccountId(2);
pub const ENDORSER: AccountId = AccountId(3);

pub struct Fixture {
    pub network: TestNetwork,
    pub ledger: MemoryLedger,
}

pub fn create_id(number: u64) -> Digest {
    Digest::compute(kupari_types::Domain::DepositId, &number)
}

pub fn create_deposit(id: u64, amount: u64) -> Transaction {
    Transaction::Deposit { id: create_id(id), amount }
}

pub fn create_credit(id: u64, member: AccountId, amount: u64) -> Transaction {
    Transaction::Credit { id: create_id(id), member, amount }
}

/// Returns the transaction that submits the chain `batches` without a head.
pub fn create_locks(batches: &[Batch]) -> Transaction {
    let payer = batches[0].header().payer;
    Transaction::SubmitLocks {
        payer,
        head: None,
        batches: batches.iter().cloned().map(Into::into).collect(),
    }
}

impl Fixture {
    pub fn new(member_count: usize) -> Self {
        Self::from_network(TestNetwork::new(member_count, DEPOSIT))
    }

    /// Returns a network that has activated `version`.
    pub fn from_version(member_count: usize, version: FormatVersion) -> Self {
        let mut fixture = Self::new(member_count);
        while fixture.ledger.contract().get_active_version() < version {
            fixture.submit_from_each(0..member_count as u32, Transaction::SupportVersion(version));
        }
        fixture
    }

    pub fn from_network(network: TestNetwork) -> Self {
        Self {
            ledger: MemoryLedger::new(network.membership.clone(), network.ledger_keys.clone()),
            network,
        }
    }

    /// Returns the cut after one certified batch for each `(payer, payee, amount)`.
    pub fn create_cut(&self, payments: &[(AccountId, AccountId, u64)]) -> Cut {
        self.extend_cut(&Cut::new(&self.network.membership), payments)
    }

    pub fn extend_cut(&self, cut: &Cut, payments: &[(AccountId, AccountId, u64)]) -> Cut {
        let mut cut = cut.clone();
        for &(payer, payee, amount) in payments {
            self.network.pay(&mut cut, payer, &[(payee, amount)]);
        }
        cut
    }

    /// Signs the header that follows `cut`.
    pub fn sign_header(
        &self,
        cut: &Cut,
        payer: AccountId,
        payee: AccountId,
        amount: u64,
    ) -> SignedHeader {
        self.network.create_batch(cut, payer, &[(payee, amount)]).signed().clone()
    }

    pub fn apply_batch(&self, cut: &mut Cut, batch: &Batch, signers: &[AccountId]) {
        cut.apply_batch(batch, self.network.certify(batch, signers));
    }

    pub fn create_checkpoint(&self, cut: &Cut) -> Transaction {
        let entries =
            self.network.membership.registry.accounts().filter_map(|payer| cut.get_entry(payer));
        Transaction::SubmitCheckpoint { entries: entries.collect(), locks: Vec::new() }
    }

    /// Returns a valid proof against `payer`. Each `variant` gives another one.
    pub fn create_double_spend(&self, payer: AccountId, variant: u64) -> Transaction {
        let headers = [1, 2 + variant]
            .map(|amount| self.sign_header(&self.create_cut(&[]), payer, PAYEE, amount));
        Transaction::SubmitFraudProof(FraudProof::DoubleSpend(Box::new(headers)))
    }

    /// Returns a proof of two certified payments by `PAYER` at one index.
    pub fn create_conflicting_certificates(&self, signers: [&[AccountId]; 2]) -> Transaction {
        let heads = [0, 1].map(|side| {
            let batch = self.network.create_batch(
                &self.create_cut(&[]),
                PAYER,
                &[(PAYEE, 1 + side as u64)],
            );
            self.network.certify(&batch, signers[side])
        });
        Transaction::SubmitFraudProof(FraudProof::ConflictingCertificates(heads))
    }

    pub fn sign_transaction(
        &self,
        sender: AccountId,
        transaction: Transaction,
    ) -> SignedTransaction {
        let keys = &*match sender {
            AccountId::ISSUER => self.network.ledger_keys.clone(),
            _ => self.network.get_keys(sender),
        };
        SignedTransaction::sign(
            &self.network.membership,
            sender,
            keys,
            self.get_height(),
            transaction,
        )
    }

    pub fn submit_transaction(
        &mut self,
        sender: AccountId,
        transaction: Transaction,
    ) -> Result<TransactionStatus, AdmissionError> {
        self.ledger.submit_transaction(self.sign_transaction(sender, transaction))
    }

    /// Submits `transaction`, produces one block and returns the outcome.
    pub fn execute_transaction(&mut self, sender: AccountId, transaction: Transaction) -> Outcome {
        let status = self.submit_transaction(sender, transaction).unwrap();
        let statuses = self.produce_block().statuses;
        statuses.into_iter().find(|executed| executed.id == status.id).unwrap_or(status).outcome
    }

    #[track_caller]
    pub fn assert_applied(&mut self, sender: AccountId, transaction: Transaction) {
        let outcome = self.execute_transaction(sender, transaction);
        assert_eq!(outcome, Outcome::Applied { height: self.get_height() });
    }

    #[track_caller]
    pub fn assert_redundant(&mut self, sender: AccountId, transaction: Transaction) {
        let outcome = self.execute_transaction(sender, transaction);
        assert!(matches!(outcome, Outcome::Redundant { .. }), "{outcome:?}");
    }

    #[track_caller]
    pub fn assert_rejected(&mut self, sender: AccountId, transaction: Transaction, cause: &str) {
        let outcome = self.execute_transaction(sender, transaction);
        let is_expected =
            matches!(&outcome, Outcome::Rejected { reason, .. } if reason.contains(cause));
        assert!(is_expected, "{outcome:?}");
    }

    /// Submits `cut` and waits until it has matured.
    #[track_caller]
    pub fn settle_cut(&mut self, cut: &Cut) {
        let outcome = self.execute_transaction(PAYEE, self.create_checkpoint(cut));
        assert!(
            matches!(outcome, Outcome::Applied { .. } | Outcome::Redundant { .. }),
            "{outcome:?}"
        );
        self.produce_blocks(CHALLENGE_WINDOW);
    }

    /// Produces one block, and checks conservation and solvency after it.
    pub fn produce_block(&mut self) -> ExecutedBlock {
        self.produce_block_while(Vec::new())
    }

    /// Like [`Self::produce_block`], and submits `transactions` during that block.
    pub fn produce_block_while(&mut self, transactions: Vec<SignedTransaction>) -> ExecutedBlock {
        let executed = self.ledger.produce_block_while(self.get_height() * 1_000, |mempool| {
            for signed in transactions {
                let result = AuthenticatedTransaction::new(mempool.membership(), signed);
                _ = result.and_then(|transaction| mempool.admit_transaction(transaction));
            }
        });
        self.network.membership = self.ledger.contract().membership().clone();
        let mut returned_sum = 0;
        let (view, cut) = (&executed.view, self.ledger.contract().accepted_cut());
        let (mut funds_in, mut funds_out) = (0, view.forfeited);
        let firms = Vec::from_iter(self.network.membership.registry.iter_firms().map(|it| it.0));
        let light = view.light.iter_from(AccountId::FIRST_LIGHT);
        for member in firms.iter().copied().chain(light.clone().map(|(id, _)| id)) {
            let account = view.get_account(member);
            let bond = view.light.get(member).map_or(TestNetwork::BOND, |it| it.record.bond_minor);
            funds_in += account.deposited + u128::from(bond);
            let returned_bond =
                u128::from(view.get_returned_bond(&self.network.membership, member));
            if view.governance.roster.is_unbonded(member) || returned_bond > 0 {
                returned_sum += returned_bond + account.rewarded;
            }
            funds_out += returned_bond
                + account.settled
                + u128::from(account.bond)
                + account.withdrawn
                + account.rewarded;
            assert!(
                cut.get_outflow(member) + account.released
                    <= account.deposited + cut.get_inflow(member)
            );
        }
        assert_eq!(funds_in, funds_out);
        let sum_transfers = |kind| {
            let transfers = self.ledger.contract().transfers().iter().filter(|it| it.kind == kind);
            transfers.map(|transfer| u128::from(transfer.amount)).sum::<u128>()
        };
        let opening_sum = u128::from(DEPOSIT) * firms.len() as u128
            + light.map(|(_, it)| u128::from(it.record.deposit_minor)).sum::<u128>();
        assert_eq!(
            view.iter_accounts().map(|(_, account)| account.wallet + account.settled).sum::<u128>(),
            opening_sum + returned_sum + sum_transfers(TransferKind::Credit)
                - sum_transfers(TransferKind::Redemption)
        );
        executed
    }

    pub fn produce_blocks(&mut self, block_count: u64) {
        (0..block_count).for_each(|_| drop(self.produce_block()));
    }

    pub fn get_height(&self) -> u64 {
        self.ledger.view().height
    }

    pub fn get_account(&self, member: AccountId) -> &AccountView {
        self.ledger.view().get_account(member)
    }

    pub fn get_settled_balances(&self) -> Vec<u128> {
        self.ledger.view().accounts.iter().map(|account| account.settled).collect()
    }
}
