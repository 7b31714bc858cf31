//! One member's funds on the ledger, and the rules for closing.
//!
//! # Why closing cannot take a payee's money
//!
//! Funds are released only after a seal. From then on either the accepted outflow or the
//! reservation is at least the outflow of every certified header. Every release leaves
//! `deposited + matured inflow - released` at or above both, and inflow only grows, so a hidden
//! certificate is solvent whenever it appears.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{AccountStatus, AccountView, Reservation, SettledAccount, WriterRecord};
use kupari_types::{AccountId, Cut, Generation, Membership, get_generation};

use crate::ExecutionError;
use crate::seal::Seal;

/// All that maturing needs of one member's part of a cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Flows {
    inflow: u128,
    /// Includes `withdrawals`.
    outflow: u128,
    withdrawals: u64,
    next_sequence: u64,
}

impl Flows {
    pub(crate) fn from_cut(membership: &Membership, cut: &Cut, member: AccountId) -> Self {
        let is_placeholder = member == membership.config.ledger_payee();
        Self {
            inflow: if is_placeholder { 0 } else { cut.get_inflow(member) },
            outflow: cut.get_outflow(member),
            withdrawals: cut.get_totals(member).get(membership.config.ledger_payee()),
            next_sequence: cut.get_next_sequence(member),
        }
    }

    /// Returns whether no field is smaller than in `other`.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        self.inflow >= other.inflow
            && self.outflow >= other.outflow
            && self.withdrawals >= other.withdrawals
            && self.next_sequence >= other.next_sequence
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Account {
    pub(crate) matured: Flows,
    /// Locked like the bond. If rewards could be spent while bonds cannot, a member that leaves
    /// would gain by cheating and having an accomplice report it.
    pub(crate) rewarded: u128,
    pub(crate) is_slashed: bool,
    pub(crate) status: AccountStatus,
    pub(crate) wallet: u128,
    pub(crate) deposited: u128,
    pub(crate) released: u128,
    pub(crate) bond: u64,
    pub(crate) closing_height: Option<u64>,
    /// The number of seals that have started.
    pub(crate) generation: Generation,
    pub(crate) seal: Option<Seal>,
    /// The first block in which the member may request another seal.
    pub(crate) next_request_height: u64,
    pub(crate) reservation: Option<Reservation>,
    pub(crate) writer_record: WriterRecord,
}

/// A light account that has not been opened.
impl Default for Account {
    fn default() -> Self {
        Self::from_view(&AccountView::default())
    }
}

impl Account {
    /// Rebuilds the account of `view`. A seal that is under way loses its candidates and reports.
    pub(crate) fn from_view(view: &AccountView) -> Self {
        Self {
            matured: Flows {
                inflow: view.settled + view.settled_outflow + view.released - view.deposited,
                outflow: view.settled_outflow,
                withdrawals: view.get_settled_withdrawals() as u64,
                next_sequence: view.settled_next_sequence,
            },
            rewarded: view.rewarded,
            is_slashed: view.is_slashed,
            status: view.status,
            wallet: view.wallet,
            deposited: view.deposited,
            released: view.released,
            bond: view.bond,
            closing_height: view.closing_height,
            generation: view.generation,
            seal: view.seal.as_ref().map(|seal| Seal::new(seal.start_height)),
            next_request_height: 0,
            reservation: view.reservation,
            writer_record: view.writer_record,
        }
    }

    pub(crate) fn debit_wallet(&mut self, amount: u64) -> Result<(), ExecutionError> {
        let error = ExecutionError::InsufficientWallet { amount, wallet: self.wallet };
        self.wallet = self.wallet.checked_sub(amount.into()).ok_or(error)?;
        Ok(())
    }

    /// Moves `amount` from the wallet to the deposit.
    pub(crate) fn add_deposit(&mut self, amount: u64) -> Result<(), ExecutionError> {
        self.debit_wallet(amount)?;
        self.deposited += u128::from(amount);
        Ok(())
    }

    /// Takes the `flows` of a cut that has matured, and moves its new withdrawals to the wallet.
    pub(crate) fn mature_flows(&mut self, flows: Flows) {
        self.wallet += u128::from(flows.withdrawals - self.matured.withdrawals);
        self.matured = flows;
    }

    /// Compares and swaps the writer record. Returns whether it changed.
    pub(crate) fn swap_writer_record(
        &mut self,
        expected: WriterRecord,
        record: WriterRecord,
    ) -> Result<bool, ExecutionError> {
        if record == self.writer_record {
            return Ok(false);
        }
        if expected != self.writer_record || record < expected {
            return Err(ExecutionError::WrongWriterRecord {
                current_ballot: self.writer_record.ballot,
                expected_ballot: expected.ballot,
                new_ballot: record.ballot,
            });
        }
        self.writer_record = record;
        Ok(true)
    }

    pub(crate) fn is_active(&self) -> bool {
        self.status == AccountStatus::Active
    }

    /// Starts a seal in the block at `height`, unless one is under way.
    pub(crate) fn start_seal(&mut self, height: u64) {
        if self.seal.is_none() {
            self.generation += 1;
            self.seal = Some(Seal::new(height));
        }
    }

    /// Restarts a seal that is under way. The generation is new, so that no report
    /// counts whose candidates are lost, and no header of a lost block has the index of the new one.
    pub(crate) fn restart_seal(&mut self, height: u64, closing_height: u64) {
        let Some(seal) = &mut self.seal else { return };
        *seal = Seal::new(height);
        self.generation += 1;
        if self.status == AccountStatus::Closing {
            self.closing_height = Some(closing_height);
        }
    }

    /// Makes the next seal the last. Returns whether the account was active.
    pub(crate) fn start_closing(&mut self, height: u64, closing_height: u64) -> bool {
        let was_active = self.is_active();
        if was_active {
            self.status = AccountStatus::Closing;
            self.closing_height = Some(closing_height);
            self.start_seal(height);
        }
        was_active
    }

    /// Closes the account at the end of a seal, unless it is active.
    pub(crate) fn finish_closing(&mut self, height: u64) {
        if !self.is_active() {
            self.status = AccountStatus::Closed;
            self.closing_height = Some(self.closing_height.unwrap_or(height).min(height));
        }
    }

    /// Takes and returns the bond, unless the account was slashed before.
    pub(crate) fn slash_bond(&mut self) -> Option<u64> {
        (!std::mem::replace(&mut self.is_slashed, true)).then(|| std::mem::take(&mut self.bond))
    }

    /// Moves the bond and the rewards to the wallet, unless the account is slashed.
    pub(crate) fn return_bond(&mut self) {
        if !self.is_slashed {
            self.wallet += u128::from(std::mem::take(&mut self.bond)) + self.rewarded;
        }
    }

    /// Updates the generation and a seal, because the `accepted` head of `member` has advanced.
    pub(crate) fn handle_new_head(&mut self, accepted: &Cut, member: AccountId) {
        let index = accepted.get_index(member);
        // This is higher only if a restore has discarded a whole seal, whose header a member kept.
        let min_generation = get_generation(index) + Generation::from(self.seal.is_some());
        self.generation = self.generation.max(min_generation);
        if let Some(seal) = &mut self.seal {
            seal.handle_new_head(accepted, member);
            // No branch of the fork can have a hidden certificate any more.
            self.reservation.take_if(|reservation| reservation.index <= index);
        }
    }

    /// Returns the largest solvent outflow with this `inflow`. The reserve is not part of it, so
    /// an unfunded reservation cannot keep a checkpoint out. Members must compute the same, in
    /// [`AccountView::compute_outflow_limit`], or they could apply a cut that cannot be settled.
    pub(crate) fn compute_outflow_limit(&self, inflow: u128) -> u128 {
        (self.deposited + inflow).saturating_sub(self.released)
    }

    /// Pays out what a closed account can spare.
    pub(crate) fn release_funds(&mut self, height: u64, accepted_outflow: u128) {
        if self.seal.is_none()
            && self.closing_height.is_some_and(|closing_height| closing_height <= height)
        {
            let reserve = self.reservation.map_or(0, |reservation| reservation.outflow);
            let committed = accepted_outflow.max(reserve);
            let amount = self.compute_outflow_limit(self.matured.inflow).saturating_sub(committed);
            self.released += amount;
            self.wallet += amount;
        }
    }

    pub(crate) fn create_settled_account(&self) -> SettledAccount {
        let withdrawn = self.matured.withdrawals.into();
        SettledAccount {
            deposited: self.deposited,
            received: self.matured.inflow,
            sent: self.matured.outflow - withdrawn,
            withdrawn,
            released: self.released,
            rewarded: self.rewarded,
            bond: self.bond,
        }
    }

    pub(crate) fn create_view(&self, accepted: &Cut, member: AccountId) -> AccountView {
        AccountView {
            status: self.status,
            is_slashed: self.is_slashed,
            wallet: self.wallet,
            deposited: self.deposited,
            released: self.released,
            withdrawn: u128::from(self.matured.withdrawals) + self.released,
            // Not negative: the matured cut was solvent when it was accepted, and each release
            // since then left room for an outflow at least as large, out of an inflow no larger.
            settled: self.deposited + self.matured.inflow - self.matured.outflow - self.released,
            settled_outflow: self.matured.outflow,
            bond: self.bond,
            rewarded: self.rewarded,
            accepted_index: accepted.get_index(member),
            accepted_outflow: accepted.get_outflow(member),
            settled_next_sequence: self.matured.next_sequence,
            closing_height: self.closing_height,
            generation: self.generation,
            seal: (self.seal.as_ref()).map(|seal| {
                seal.create_view(self.compute_outflow_limit(accepted.get_inflow(member)))
            }),
            reservation: self.reservation,
            writer_record: self.writer_record,
        }
    }
}
