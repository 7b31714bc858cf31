//! The ledger's state, and the execution of one block.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::crypto::Signer;
use kupari_types::ledger::api::{Outcome, TransactionStatus};
use kupari_types::ledger::{
    AccountView, ApplicationError, Block, FormatVersion, FraudProof, FraudProofError, Governance,
    LedgerStatement, LedgerView, Lineage, NEWEST_FORMAT_VERSION, OpeningError, SealedRows,
    SettlementBlock, SignedTransaction, Transaction, TransferKind, WalletTransfer,
};
use kupari_types::{
    AccountId, AccountMap, CertificateVerifier, Cut, CutError, Digest, Generation, Membership,
};

use crate::account::Account;
use crate::frozen_seal::FrozenSeal;
use crate::light::LightState;
use crate::settlement::{MaturedCut, SettlementQueue};
use crate::transfers::{TransferLog, merge_transfers};
use crate::{AuthenticatedTransaction, v7};

/// The reporter gets one part in this many of a slashed bond. A Byzantine member can report itself through
/// an accomplice, so most of the bond must go to nobody.
const REWARD_DIVISOR: u64 = 10;
pub(crate) const VERIFIED_CERTIFICATE_CAPACITY: usize = 8_192;

/// Why a transaction changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ExecutionError {
    #[error(transparent)]
    InvalidEntry(#[from] CutError),
    #[error("a total of payer {0} is smaller than in the accepted cut")]
    ShrunkTotals(AccountId),
    #[error("merged cut is insolvent: outflow of payer {payer} is {outflow}, limit is {limit}")]
    Insolvent { payer: AccountId, outflow: u128, limit: u128 },
    #[error("invalid fraud proof: {0}")]
    InvalidProof(#[from] FraudProofError),
    #[error("generation {0} has not started, or is the last that a chain can have")]
    UnsealableGeneration(Generation),
    #[error("the member may request its next seal in block {0}")]
    EarlySealRequest(u64),
    #[error("amount must be greater than 0")]
    ZeroAmount,
    #[error("id was already used with an amount of {earlier_amount} minor units")]
    IdConflict { earlier_amount: u64 },
    #[error("id was already used for a credit to the member with index {earlier_member}")]
    MemberConflict { earlier_member: AccountId },
    #[error("a redemption needs both its owner's request to redeem and the issuer's signature")]
    InvalidRedemption,
    #[error("amount is {amount} minor units, but the wallet has only {wallet}")]
    InsufficientWallet { amount: u64, wallet: u128 },
    #[error("the member has made its {quota} deposits, and gets one more per {block_count} blocks")]
    DepositQuotaExceeded { quota: u64, block_count: u64 },
    #[error(
        "the writer record of ballot {current_ballot} cannot be swapped from {expected_ballot} to {new_ballot}"
    )]
    WrongWriterRecord { current_ballot: u64, expected_ballot: u64, new_ballot: u64 },
    #[error("the certificate of payer {0} is of a retired epoch")]
    RetiredEpoch(AccountId),
    #[error("the account has a separate owner key, which must sign this")]
    NeedsOwnerKey,
    #[error("the request has serial number {found}, but the account's next one is {expected}")]
    WrongSerial { found: u64, expected: u64 },
    #[error("the request expired after block {0}")]
    ExpiredRequest(u64),
    #[error(
        "expiry_height is {found}, but must be at most {max}, which is one closing window ahead"
    )]
    DistantExpiry { found: u64, max: u64 },
    #[error(
        "the new owner key is not a valid public key, or is a key of a node, the ledger or the issuer"
    )]
    InvalidOwnerKey,
    #[error("the node key is also the owner key, so the request must name a new owner key")]
    SharedOwnerKey,
    #[error(
        "the new node key is not valid, has been used before, or is an owner key or an applicant's"
    )]
    InvalidNodeKey,
    #[error(
        "format version {0} has become active, which has another form for new keys; repeat the command"
    )]
    WrongForm(FormatVersion),
    #[error("the account has replaced its node key {0} times, which is the limit")]
    TooManyKeys(u32),
    #[error("the node key that signed the transaction is frozen")]
    FrozenKey,
    #[error("account {0} is not in the committee")]
    NotInCommittee(AccountId),
    #[error("the committee has changed: its version is {expected}, not {found}")]
    WrongCommittee { found: u32, expected: u32 },
    #[error("the fault tolerance must be below the member count, which is {0}")]
    InvalidFaultTolerance(usize),
    #[error(
        "a member is open, and no change of the committee has lacked a quorum for two closing windows"
    )]
    NotDissolvable,
    #[error(transparent)]
    InvalidApplication(#[from] ApplicationError),
    #[error("the network is dissolved, or has too many open applications")]
    ApplicationsClosed,
    #[error("the open application {0} has the same name or key")]
    DuplicateApplication(Digest),
    #[error("the issuer has not confirmed application {0}, or it has lapsed or been admitted")]
    UnknownApplication(Digest),
    #[error("cannot open the light account {0:?}: {1}")]
    InvalidOpening(String, OpeningError),
    #[error("the owner of a light account can only close it")]
    NeedsMember,
    #[error("part {0} of the checkpoint does not follow an accepted part")]
    UnexpectedPart(u16),
}

/// Everything that the ledger must keep, except [`Contract::transfers`]. Its size does not depend
/// on the number of payments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContractState {
    pub(crate) height: u64,
    pub(crate) time_ms: u64,
    pub(crate) block_digest: Digest,
    pub(crate) lineage: Lineage,
    pub(crate) checkpoint_height: u64,
    pub(crate) is_halted: bool,
    pub(crate) forfeited: u128,
    pub(crate) accounts: AccountMap<Account>,
    /// The merge of every accepted checkpoint.
    pub(crate) accepted: Cut,
    pub(crate) settlements: SettlementQueue,
    pub(crate) legacy_restore: v7::RestoreState,
    pub(crate) governance: Governance,
    pub(crate) light: LightState,
    pub(crate) sealed_rows: SealedRows,
    pub(crate) frozen_seals: BTreeMap<AccountId, FrozenSeal>,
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
    /// Whether the challenge window of the accepted cut started in the block.
    pub has_started_window: bool,
    /// The cut that matured in the block, if one did.
    pub matured: Option<MaturedCut>,
}

/// The ledger's rules. The next state depends only on the state, the time, the transactions,
/// [`Contract::set_supported_version`] and [`Contract::set_time_confirmed`].
pub struct Contract {
    pub(crate) membership: Arc<Membership>,
    /// The ledger's key, which certifies the outcome of a seal. Its signatures are deterministic.
    pub(crate) signer: Arc<dyn Signer>,
    pub(crate) verifier: CertificateVerifier,
    pub(crate) state: ContractState,
    pub(crate) transfers: TransferLog,
    pub(crate) supported_version: FormatVersion,
    is_time_confirmed: bool,
}

impl Contract {
    /// Returns the contract before its first block.
    pub fn new(membership: Arc<Membership>, signer: Arc<dyn Signer>) -> Self {
        let view = LedgerView::from_genesis(&membership);
        Self::from_view(membership, signer, &view, Vec::new())
    }

    /// Resumes from a `view` that a contract of the same `membership` produced, and those of the
    /// `earlier_transfers` up to it that are known.
    ///
    /// The accepted cut is empty, so a `view` with accepted heads needs [`Contract::rebuild`].
    pub fn from_view(
        membership: Arc<Membership>,
        signer: Arc<dyn Signer>,
        view: &LedgerView,
        earlier_transfers: Vec<WalletTransfer>,
    ) -> Self {
        let membership = membership.with_roster(&view.governance.roster);
        let state = ContractState {
            height: view.height,
            time_ms: view.time_ms,
            block_digest: view.block_digest,
            lineage: view.lineage.clone(),
            checkpoint_height: view.checkpoint_height,
            is_halted: view.is_halted,
            forfeited: view.forfeited,
            accounts: view.iter_accounts().map(|(id, it)| (id, Account::from_view(it))).collect(),
            accepted: Cut::new(&membership),
            settlements: SettlementQueue {
                count: view.settlement_count,
                time_ms: view.time_ms,
                ..SettlementQueue::default()
            },
            legacy_restore: v7::RestoreState::default(),
            governance: Governance::clone(&view.governance),
            sealed_rows: SealedRows::default(),
            frozen_seals: BTreeMap::new(),
            light: LightState::from_views(&membership, &view.light),
        };
        Self::from_state(membership, signer, state, merge_transfers(earlier_transfers, view))
    }

    /// Resumes from the `state` and `transfers` of a contract of the same `membership`.
    pub fn from_state(
        membership: Arc<Membership>,
        signer: Arc<dyn Signer>,
        state: ContractState,
        transfers: Vec<WalletTransfer>,
    ) -> Self {
        let membership = membership.with_roster(&state.governance.roster);
        membership.registry.light().insert_all(&state.light.views);
        let verifier = CertificateVerifier::new(membership.clone(), VERIFIED_CERTIFICATE_CAPACITY);
        let (transfers, supported_version) = (TransferLog::new(transfers), NEWEST_FORMAT_VERSION);
        Self {
            membership,
            signer,
            verifier,
            state,
            transfers,
            supported_version,
            is_time_confirmed: true,
        }
    }

    /// Returns the membership after the latest block.
    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// Returns the state, for storage.
    pub fn state(&self) -> &ContractState {
        &self.state
    }

    /// Returns the merge of every accepted checkpoint.
    pub fn accepted_cut(&self) -> &Cut {
        &self.state.accepted
    }

    /// Returns the batches that recent seals have executed.
    pub fn sealed_rows(&self) -> &SealedRows {
        &self.state.sealed_rows
    }

    /// Returns every deposit and credit, in execution order, for storage.
    pub fn transfers(&self) -> &[WalletTransfer] {
        self.transfers.as_slice()
    }

    /// Returns the number of [`Contract::transfers`] whose ids a restore has lost.
    pub fn count_forgotten_ids(&self) -> u64 {
        self.transfers.count_forgotten_ids()
    }

    /// Returns the lineage that the next views have.
    pub fn lineage_mut(&mut self) -> &mut Lineage {
        &mut self.state.lineage
    }

    /// Sets whether other clocks have confirmed the blocks' time. No settlement is dated before the previous one, so
    /// the first waits for that, unless it has a payment.
    pub fn set_time_confirmed(&mut self, is_confirmed: bool) {
        self.is_time_confirmed = is_confirmed;
    }

    /// Makes the accepted cut settle once more, unless a later settlement is pending already.
    pub fn repeat_settlement(&mut self) {
        let settlements = &mut self.state.settlements;
        settlements.is_window_due |= settlements.pending.is_empty();
    }

    /// Returns the public state after the latest block.
    pub fn create_view(&self) -> LedgerView {
        let state = &self.state;
        let accounts = self.membership.registry.accounts().zip(state.accounts.members());
        LedgerView {
            height: state.height,
            time_ms: state.time_ms,
            block_digest: state.block_digest,
            checkpoint_height: state.checkpoint_height,
            settlement_count: state.settlements.count,
            is_halted: state.is_halted,
            forfeited: state.forfeited,
            accounts: accounts
                .map(|(member, account)| account.create_view(&state.accepted, member))
                .collect(),
            lineage: state.lineage.clone(),
            transfer_count: self.transfers().len() as u64,
            recent_transfers: self.transfers.get_recent_transfers().to_vec(),
            governance: Arc::new(state.governance.clone()),
            light: state.light.views.clone(),
            legacy_suffix: Default::default(),
        }
    }

    /// Executes `transactions` in order, then ends seals and handovers, matures cuts and releases funds. So a transaction in
    /// the last block of a window is within that window.
    pub fn execute_block(
        &mut self,
        time_ms: u64,
        transactions: Vec<AuthenticatedTransaction>,
    ) -> ExecutedBlock {
        let (previous_view, baseline) = (self.create_view(), self.create_baseline());
        let (height, previous) = (previous_view.height + 1, previous_view.block_digest);
        (self.state.height, self.state.time_ms) = (height, time_ms);
        let mut block = Block { height, time_ms, previous, transactions: Vec::new() };
        let mut statuses = Vec::with_capacity(transactions.len());
        for AuthenticatedTransaction { id, signed, .. } in transactions {
            let result = self.execute_transaction(id, &signed);
            let outcome = match &result {
                Ok(true) => Outcome::Applied { height },
                Ok(false) => Outcome::Redundant { height },
                Err(error) => Outcome::Rejected { height, reason: error.to_string() },
            };
            if result == Ok(true) {
                block.transactions.push(signed);
            }
            statuses.push(TransactionStatus { id, outcome });
        }
        self.state.block_digest = block.compute_digest(&self.membership);
        let mut matured = None;
        self.state.light.upload.take_if(|upload| upload.height < height);
        self.start_light_seals();
        if !self.state.is_halted {
            self.advance_demands();
            self.finish_seals();
            self.expire_sealed_rows();
            self.expire_evidence();
            self.expire_votes();
            self.advance_handover();
            self.advance_upgrade();
            self.return_bonds();
            matured = self.pay_out_funds();
        }
        self.finish_light_accounts(&baseline);
        let has_started_window =
            !self.state.is_halted && self.start_window(&previous_view, matured.is_some());
        if has_started_window {
            self.start_light_window();
        }
        let view = Arc::new(self.create_view());
        ExecutedBlock { block, view, statuses, has_started_window, matured }
    }

    /// Returns whether the state changed. On an error it did not.
    fn execute_transaction(
        &mut self,
        id: Digest,
        signed: &SignedTransaction,
    ) -> Result<bool, ExecutionError> {
        let get_sender = || signed.sender().expect("the transaction needs a sender");
        let key_result = self.check_sender_key(id, signed);
        // A proof needs no sender, so a frozen key only loses the reward.
        if !matches!(signed.transaction, Transaction::SubmitFraudProof(_)) {
            key_result.clone()?;
        }
        if !signed.transaction.is_allowed_in(self.get_active_version()) {
            return Err(ExecutionError::WrongForm(self.get_active_version()));
        }
        match &signed.transaction {
            Transaction::SubmitCheckpoint { entries, .. } => self.merge_checkpoint(entries),
            Transaction::SubmitFraudProof(proof) => {
                if proof.is_expired(&self.state.governance) {
                    return Err(FraudProofError::Expired.into());
                }
                proof.verify(&self.membership, &mut self.verifier)?;
                Ok(self.slash_offenders(proof, signed.sender().filter(|_| key_result.is_ok())))
            }
            Transaction::RequestSeal { generation } => self.request_seal(get_sender(), *generation),
            Transaction::SubmitLocks { payer, head, batches } => {
                self.add_locks(get_sender(), *payer, head.as_ref(), batches)
            }
            Transaction::SubmitLightLocks(submissions) => {
                Ok(self.add_light_locks(get_sender(), submissions))
            }
            Transaction::UploadCheckpoint(part) => self.add_checkpoint_part(get_sender(), part),
            Transaction::OpenLightAccounts(applications) => self.open_light_accounts(applications),
            Transaction::ReportSeals(reports) => Ok(self.add_reports(get_sender(), reports)),
            Transaction::ReportClaims(reports) => Ok(self.add_claim_reports(get_sender(), reports)),
            Transaction::Deposit { .. }
            | Transaction::Credit { .. }
            | Transaction::AliasedTransfer { .. } => {
                self.execute_transfer(self.resolve_transfer(signed).expect("is a transfer"))
            }
            Transaction::CloseAccount => self.close_with_node_key(get_sender()),
            &Transaction::SwapWriterRecord { expected, record } => {
                self.swap_writer_record(get_sender(), 0, [expected, record])
            }
            &Transaction::SwapWitnessedRecord { committee_version, expected, record } => {
                self.swap_writer_record(get_sender(), committee_version, [expected, record])
            }
            Transaction::Redeem(request) => self.execute_redemption(request),
            Transaction::Owner(request) => self.execute_owner_request(request, None),
            Transaction::ReplaceNodeKey(request, proof) => {
                self.execute_owner_request(request, Some(proof))
            }
            Transaction::ConfirmEndorsedApplication(application, endorsement) => {
                application.terms.verify_endorsement(&self.membership, endorsement)?;
                self.add_application(application)
            }
            Transaction::ConfirmApplication(application) => self.add_application(application),
            Transaction::SetAddresses(record) => self.set_addresses(get_sender(), record),
            &Transaction::SupportVersion(version) => self.set_member_version(get_sender(), version),
            Transaction::RequestHandover => Ok(self.request_handover(get_sender())),
            Transaction::Ready => Ok(self.add_ready(get_sender())),
            Transaction::ReportHandover { epoch, requests } => {
                Ok(self.add_handover_report(get_sender(), *epoch, requests))
            }
            Transaction::DemandSeals(headers) => Ok(self.add_demands(get_sender(), headers)),
            Transaction::Reconfigure { .. } => Ok(false),
        }
    }

    /// Returns the deposit or credit that `signed` requests, with the spelling of its id that is in use.
    fn resolve_transfer(&self, signed: &SignedTransaction) -> Option<WalletTransfer> {
        let (credited_member, ids, amount) = match signed.transaction {
            Transaction::Deposit { id, amount } => (None, [id; 3], amount),
            Transaction::Credit { id, member, amount } => (Some(member), [id; 3], amount),
            Transaction::AliasedTransfer { credited_member, ids, amount } => {
                (credited_member, ids, amount)
            }
            _ => return None,
        };
        let (kind, member) = match credited_member {
            Some(member) => (TransferKind::Credit, member),
            None => (TransferKind::Deposit, signed.sender()?),
        };
        let height = self.state.height;
        let transfers = ids.map(|id| WalletTransfer { height, member, kind, id, amount });
        let used = transfers.iter().find(|it| self.transfers.is_used(member, kind, it.id));
        Some(*used.unwrap_or(&transfers[0]))
    }

    pub(crate) fn execute_transfer(
        &mut self,
        transfer: WalletTransfer,
    ) -> Result<bool, ExecutionError> {
        let WalletTransfer { member, kind, amount, .. } = transfer;
        if !self.transfers.validate_transfer(&transfer)? {
            return Ok(false);
        }
        let account = &mut self.state.accounts[member];
        match kind {
            TransferKind::Deposit => account.add_deposit(amount)?,
            TransferKind::Credit => account.wallet += u128::from(amount),
            TransferKind::Redemption => account.debit_wallet(amount)?,
        }
        self.transfers.insert(transfer);
        Ok(true)
    }

    /// Acts on a valid `proof`, and returns whether it had an effect.
    ///
    /// A bond is slashed per account, not per proof, so no replay or re-encoding pays twice.
    pub(crate) fn slash_offenders(
        &mut self,
        proof: &FraudProof,
        reporter: Option<AccountId>,
    ) -> bool {
        let mut bonds = Vec::new();
        for offender in proof.get_offenders() {
            bonds.extend(self.state.accounts[offender].slash_bond());
            self.close_account(offender);
        }
        let state = &mut self.state;
        let reporter = reporter.filter(|&reporter| match reporter.is_light() {
            true => state.accounts[reporter].bond > 0,
            false => !state.governance.roster.is_unbonded(reporter),
        });
        let reporter = reporter.map(|member| &mut state.accounts[member]);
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
        starts_halt || !bonds.is_empty()
    }

    /// Matures the cut whose window ends in this block, and releases the funds of closed accounts.
    fn pay_out_funds(&mut self) -> Option<MaturedCut> {
        let ContractState { height, time_ms, .. } = self.state;
        let ContractState { accounts, accepted, settlements, .. } = &mut self.state;
        let cut = settlements.pop_matured_cut(height, time_ms);
        for (member, account) in self.membership.registry.accounts().zip(accounts.members_mut()) {
            if let Some(&flows) = cut.as_ref().and_then(|cut| cut.flows.get(member.index())) {
                account.mature_flows(flows);
            }
            account.release_funds(height, accepted.get_outflow(member));
        }
        let (cut, parameters) = (cut?, self.membership.config.genesis().parameters);
        self.mature_light_flows(
            cut.maturity_height.saturating_sub(parameters.challenge_window_blocks),
        );
        Some(self.create_matured_cut(cut.checkpoint_height))
    }

    /// Returns this block's settlement, of the cut that the block at `checkpoint_height` accepted.
    fn create_matured_cut(&self, checkpoint_height: u64) -> MaturedCut {
        let ContractState { height, block_digest, .. } = self.state;
        let SettlementQueue { count: number, time_ms, .. } = self.state.settlements;
        MaturedCut {
            block: SettlementBlock { number, height, time_ms, block_digest, checkpoint_height },
            accounts: self
                .state
                .accounts
                .members()
                .iter()
                .map(Account::create_settled_account)
                .collect(),
        }
    }

    /// Starts a challenge window if the accepted cut has advanced, or if funds have moved since
    /// `previous_view` and no settlement will show that. Returns whether it did.
    fn start_window(&mut self, previous_view: &LedgerView, has_settled: bool) -> bool {
        let view = self.create_view();
        let get_funds = |account: &AccountView| (account.deposited, account.released, account.bond);
        let previous_funds = previous_view.accounts.iter().map(get_funds);
        let have_funds_moved = view.accounts.iter().map(get_funds).ne(previous_funds);
        let LedgerView { height, checkpoint_height, .. } = view;
        let ContractState { accepted, settlements, .. } = &mut self.state;
        settlements.is_window_due |= checkpoint_height == height
            || have_funds_moved && !has_settled && settlements.pending.is_empty();
        (self.is_time_confirmed || settlements.count > 0 || checkpoint_height > 0)
            && settlements.start_window(&self.membership, accepted, checkpoint_height, height)
    }
}

/// Returns the end of a closing window that starts in the block at `height`.
pub(crate) fn compute_closing_height(membership: &Membership, height: u64) -> u64 {
    height.saturating_add(membership.config.genesis().parameters.closing_window_blocks)
}
