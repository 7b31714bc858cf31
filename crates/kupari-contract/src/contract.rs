//! The ledger's state, and the execution of one block.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::api::{Outcome, TransactionStatus};
use kupari_types::ledger::{
    Block, FraudProof, FraudProofError, LedgerStatement, LedgerView, SettledAccount,
    SettlementBlock, SignedTransaction, Transaction,
};
use kupari_types::{CertificateVerifier, Committee, Cut, CutError, Digest, MemberId};

use crate::account::{Account, Flows};
use crate::{AuthenticatedTransaction, checkpoint};

/// The reporter gets one part in this many of a slashed bond. A Byzantine member can report itself through
/// an accomplice, so most of the bond must go to nobody.
const REWARD_DIVISOR: u64 = 10;
const VERIFIED_CERTIFICATE_CAPACITY: usize = 8_192;

/// Why a transaction changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ExecutionError {
    #[error(transparent)]
    InvalidEntry(#[from] CutError),
    #[error("a total of payer {0} is smaller than in the accepted cut")]
    ShrunkTotals(MemberId),
    #[error("merged cut is insolvent: outflow of payer {payer} is {outflow}, limit is {limit}")]
    Insolvent { payer: MemberId, outflow: u128, limit: u128 },
    #[error("invalid fraud proof: {0}")]
    InvalidProof(#[from] FraudProofError),
    #[error("deposit amount must be greater than 0")]
    ZeroDeposit,
    #[error("deposit id was already used with an amount of {earlier_amount} minor units")]
    DepositIdConflict { earlier_amount: u64 },
    #[error("node set has version {found}, but the next version is {expected}")]
    WrongNodeSetVersion { found: u64, expected: u64 },
}

/// Everything that the ledger must keep. Its size does not depend on the number of payments.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContractState {
    height: u64,
    time_ms: u64,
    block_digest: Digest,
    checkpoint_height: u64,
    is_halted: bool,
    forfeited: u128,
    accounts: Vec<Account>,
    /// The merge of every accepted checkpoint.
    accepted: Cut,
    /// Earlier values of `accepted` that are in their challenge windows, oldest first.
    pending: VecDeque<PendingCut>,
    /// The number of cuts that have matured.
    settlement_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct PendingCut {
    checkpoint_height: u64,
    maturity_height: u64,
    flows: Vec<Flows>,
}

/// Every account after a block in which a cut matured.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MaturedCut {
    /// The block.
    pub block: SettlementBlock,
    /// One entry per member, in member order.
    pub accounts: Vec<SettledAccount>,
}

/// The result of [`Contract::execute_block`].
#[derive(Clone, Debug)]
pub struct ExecutedBlock {
    /// The block. Executing its transactions on the previous state gives the same `view`.
    pub block: Block,
    /// The state after the block.
    pub view: Arc<LedgerView>,
    /// The outcome of every executed transaction, including those that are not in the block.
    pub statuses: Vec<TransactionStatus>,
    /// The cut that matured in the block, if one did.
    pub matured: Option<MaturedCut>,
}

/// The ledger's rules. The next state depends only on the state, the time and the transactions.
pub struct Contract {
    committee: Arc<Committee>,
    verifier: CertificateVerifier,
    state: ContractState,
}

impl Contract {
    /// Returns the contract before its first block.
    pub fn new(committee: Arc<Committee>) -> Self {
        let state = ContractState {
            height: 0,
            time_ms: 0,
            block_digest: *committee.network_id(),
            checkpoint_height: 0,
            is_halted: false,
            forfeited: 0,
            accounts: committee.genesis().members.iter().map(Account::new).collect(),
            accepted: Cut::new(&committee),
            pending: VecDeque::new(),
            settlement_count: 0,
        };
        Self::from_state(committee, state)
    }

    /// Resumes from a `state` that a contract of the same `committee` produced.
    pub fn from_state(committee: Arc<Committee>, state: ContractState) -> Self {
        let verifier = CertificateVerifier::new(committee.clone(), VERIFIED_CERTIFICATE_CAPACITY);
        Self { committee, verifier, state }
    }

    /// Returns the state, for storage.
    pub fn state(&self) -> &ContractState {
        &self.state
    }

    /// Returns the merge of every accepted checkpoint.
    pub fn accepted_cut(&self) -> &Cut {
        &self.state.accepted
    }

    /// Returns the number of cuts that have matured.
    pub fn get_settlement_count(&self) -> u64 {
        self.state.settlement_count
    }

    /// Returns the public state after the latest block.
    pub fn create_view(&self) -> LedgerView {
        let state = &self.state;
        let accounts = self.committee.members().zip(&state.accounts);
        LedgerView {
            height: state.height,
            time_ms: state.time_ms,
            block_digest: state.block_digest,
            checkpoint_height: state.checkpoint_height,
            is_halted: state.is_halted,
            forfeited: state.forfeited,
            accounts: accounts.map(|(id, it)| it.create_view(&state.accepted, id)).collect(),
        }
    }

    /// Executes `transactions` in order, then matures cuts and releases funds. So a transaction in
    /// the last block of a window is within that window.
    pub fn execute_block(
        &mut self,
        time_ms: u64,
        transactions: Vec<AuthenticatedTransaction>,
    ) -> ExecutedBlock {
        self.state.height += 1;
        self.state.time_ms = self.state.time_ms.max(time_ms);
        let ContractState { height, time_ms, block_digest: previous, .. } = self.state;
        let mut block = Block { height, time_ms, previous, transactions: Vec::new() };
        let mut statuses = Vec::with_capacity(transactions.len());
        for AuthenticatedTransaction { id, signed, .. } in transactions {
            let outcome = match self.execute_transaction(&signed) {
                Ok(true) => {
                    block.transactions.push(signed);
                    Outcome::Applied { height }
                }
                Ok(false) => Outcome::Redundant { height },
                Err(error) => Outcome::Rejected { height, reason: error.to_string() },
            };
            statuses.push(TransactionStatus { id, outcome });
        }
        let mut matured_checkpoint_height = None;
        if !self.state.is_halted {
            matured_checkpoint_height = self.mature_cuts();
            for (member, account) in self.committee.members().zip(&mut self.state.accounts) {
                account.release_funds(height, self.state.accepted.get_outflow(member));
            }
        }
        self.state.block_digest = block.compute_digest(&self.committee);
        let matured = matured_checkpoint_height.map(|checkpoint_height| {
            let ContractState { settlement_count: number, block_digest, .. } = self.state;
            MaturedCut {
                block: SettlementBlock { number, height, time_ms, block_digest, checkpoint_height },
                accounts: self.state.accounts.iter().map(Account::create_settled_account).collect(),
            }
        });
        ExecutedBlock { block, view: Arc::new(self.create_view()), statuses, matured }
    }

    /// Returns whether the state changed. On an error it did not.
    fn execute_transaction(&mut self, signed: &SignedTransaction) -> Result<bool, ExecutionError> {
        let closing_height = self.get_closing_height();
        let ContractState { accepted, accounts, .. } = &mut self.state;
        let get_sender = || signed.sender().expect("only fraud proofs are unsigned").index();
        match &signed.transaction {
            Transaction::SubmitCheckpoint { entries, locks } => {
                let (committee, verifier) = (&self.committee, &mut self.verifier);
                let has_advanced =
                    checkpoint::merge_entries(committee, verifier, accepted, accounts, entries)?;
                let has_reserved = checkpoint::reserve_locks(committee, accepted, accounts, locks);
                if has_advanced {
                    self.state.checkpoint_height = self.state.height;
                }
                Ok(has_advanced || has_reserved)
            }
            Transaction::SubmitFraudProof(proof) => self.slash_offenders(proof, signed.sender()),
            Transaction::Deposit { id, amount } => accounts[get_sender()].add_deposit(*id, *amount),
            Transaction::CloseAccount => Ok(accounts[get_sender()].start_closing(closing_height)),
            Transaction::Reconfigure { node_set } => {
                accounts[get_sender()].replace_node_set(*node_set)
            }
        }
    }

    /// A bond is slashed per account, not per proof, so no replay or re-encoding pays twice.
    fn slash_offenders(
        &mut self,
        proof: &FraudProof,
        reporter: Option<MemberId>,
    ) -> Result<bool, ExecutionError> {
        proof.verify(&self.committee, &mut self.verifier)?;
        let closing_height = self.get_closing_height();
        let state = &mut self.state;
        let bonds: Vec<u64> = (proof.get_offenders().iter())
            .filter_map(|offender| state.accounts[offender.index()].slash_bond(closing_height))
            .collect();
        let reporter = reporter.map(|member| &mut state.accounts[member.index()]);
        let mut reporter = reporter.filter(|account| !account.is_slashed);
        for &bond in &bonds {
            let reward = reporter.as_mut().map_or(0, |account| {
                account.rewarded += u128::from(bond / REWARD_DIVISOR);
                bond / REWARD_DIVISOR
            });
            state.forfeited += u128::from(bond - reward);
        }
        let starts_halt = proof.halts_payouts() && !state.is_halted;
        state.is_halted |= starts_halt;
        Ok(starts_halt || !bonds.is_empty())
    }

    /// Starts the challenge window of this block's cut, and settles the cut whose window ends.
    /// Returns the block that accepted the latter.
    fn mature_cuts(&mut self) -> Option<u64> {
        let (committee, state) = (&self.committee, &mut self.state);
        if state.checkpoint_height == state.height {
            let window = committee.genesis().parameters.challenge_window_blocks;
            let create_flows = |member| Flows::from_cut(committee, &state.accepted, member);
            let flows = committee.members().map(create_flows).collect();
            let maturity_height = state.height.saturating_add(window);
            state.pending.push_back(PendingCut {
                checkpoint_height: state.height,
                maturity_height,
                flows,
            });
        }
        // A block adds at most one cut and the window is constant, so at most one is due.
        let cut = state.pending.pop_front_if(|cut| cut.maturity_height <= state.height)?;
        state.accounts.iter_mut().zip(cut.flows).for_each(|(it, flows)| it.matured = flows);
        state.settlement_count += 1;
        Some(cut.checkpoint_height)
    }

    /// Returns the end of a closing window that starts in this block.
    fn get_closing_height(&self) -> u64 {
        self.state.height.saturating_add(self.committee.genesis().parameters.closing_window_blocks)
    }
}
