//! A whole ledger in memory, for simulations and tests.

use std::sync::Arc;

use kupari_types::Membership;
use kupari_types::crypto::Signer;
use kupari_types::ledger::api::TransactionStatus;
use kupari_types::ledger::{LedgerView, SignedTransaction};

use crate::{AdmissionError, AuthenticatedTransaction, Contract, ExecutedBlock, Mempool};

/// The [`Mempool`] and [`Contract`] of the ledger process, without its storage and network.
pub struct MemoryLedger {
    contract: Contract,
    mempool: Mempool,
    view: Arc<LedgerView>,
}

impl MemoryLedger {
    /// Returns the ledger before its first block.
    pub fn new(membership: Arc<Membership>, signer: Arc<dyn Signer>) -> Self {
        Self::from_contract(membership.clone(), Contract::new(membership, signer))
    }

    /// Returns the ledger after the latest block of `contract`, which belongs to `membership`.
    pub fn from_contract(membership: Arc<Membership>, contract: Contract) -> Self {
        let view = Arc::new(contract.create_view());
        Self { mempool: Mempool::new(membership, view.clone()), contract, view }
    }

    /// Authenticates and queues `signed`.
    pub fn submit_transaction(
        &mut self,
        signed: SignedTransaction,
    ) -> Result<TransactionStatus, AdmissionError> {
        self.mempool
            .admit_transaction(AuthenticatedTransaction::new(self.contract.membership(), signed)?)
    }

    /// Executes the next block at `time_ms`, in milliseconds since the Unix epoch.
    pub fn produce_block(&mut self, time_ms: u64) -> ExecutedBlock {
        self.produce_block_while(time_ms, |_| {})
    }

    /// Like [`Self::produce_block`], and calls `admit` when the ledger process would be storing that block.
    pub fn produce_block_while(
        &mut self,
        time_ms: u64,
        admit: impl FnOnce(&mut Mempool),
    ) -> ExecutedBlock {
        let executed = self.contract.execute_block(time_ms, self.mempool.select_transactions());
        admit(&mut self.mempool);
        self.mempool.finish_block(&executed);
        self.view = executed.view.clone();
        executed
    }

    /// Loses what a restart of the ledger process loses: the queue and the outcomes.
    pub fn restart(&mut self) {
        self.mempool = Mempool::new(self.contract.membership().clone(), self.view.clone());
    }

    /// Returns the public state after the latest block.
    pub fn view(&self) -> &Arc<LedgerView> {
        &self.view
    }

    /// Returns the contract.
    pub fn contract(&self) -> &Contract {
        &self.contract
    }

    /// See [`Contract::set_supported_version`].
    pub fn set_supported_version(&mut self, version: kupari_types::ledger::FormatVersion) {
        self.contract.set_supported_version(version);
    }
}
