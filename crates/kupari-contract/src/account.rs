//! One member's funds on the ledger, and the rules for closing.
//!
//! # Why closing cannot take a payee's money
//!
//! A certificate that the ledger has not seen has an honest endorser, which keeps its lock and
//! the cut that funds it, and submits both within the closing window. From then on either the
//! accepted outflow or the reservation is at least that header's outflow. Every release leaves
//! `deposited + matured inflow - released` at or above both, and inflow only grows, so the header
//! is solvent whenever its certificate appears. After the window starts, honest members endorse
//! only headers that are already reserved.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{AccountStatus, AccountView, NodeSet, Reservation, SettledAccount};
use kupari_types::{Committee, Cut, Digest, Header, MemberId, MemberRecord};

use crate::ExecutionError;

/// The number of a member's latest deposit ids that the ledger remembers. It bounds only how late
/// the sender may repeat a deposit; a replay by anyone else expires with its reference height.
const REMEMBERED_DEPOSIT_COUNT: usize = 1_024;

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
    pub(crate) fn from_cut(committee: &Committee, cut: &Cut, member: MemberId) -> Self {
        Self {
            inflow: cut.get_inflow(member),
            outflow: cut.get_outflow(member),
            withdrawals: cut.get_totals(member).get(committee.ledger_payee()),
            next_sequence: cut.get_next_sequence(member),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Account {
    pub(crate) matured: Flows,
    pub(crate) rewarded: u128,
    pub(crate) is_slashed: bool,
    status: AccountStatus,
    deposited: u128,
    released: u128,
    bond: u64,
    closing_height: Option<u64>,
    reservation: Option<Reservation>,
    node_set: NodeSet,
    recent_deposits: VecDeque<(Digest, u64)>,
}

impl Account {
    pub(crate) fn new(record: &MemberRecord) -> Self {
        Self {
            matured: Flows { inflow: 0, outflow: 0, withdrawals: 0, next_sequence: 1 },
            rewarded: 0,
            is_slashed: false,
            status: AccountStatus::Active,
            deposited: record.deposit_minor.into(),
            released: 0,
            bond: record.bond_minor,
            closing_height: None,
            reservation: None,
            node_set: NodeSet::default(),
            recent_deposits: VecDeque::new(),
        }
    }

    /// Returns whether the deposit is new.
    pub(crate) fn add_deposit(&mut self, id: Digest, amount: u64) -> Result<bool, ExecutionError> {
        if amount == 0 {
            return Err(ExecutionError::ZeroDeposit);
        }
        match self.recent_deposits.iter().find(|(earlier_id, _)| *earlier_id == id) {
            Some(&(_, earlier_amount)) if earlier_amount == amount => Ok(false),
            Some(&(_, earlier_amount)) => Err(ExecutionError::DepositIdConflict { earlier_amount }),
            None => {
                if self.recent_deposits.len() == REMEMBERED_DEPOSIT_COUNT {
                    self.recent_deposits.pop_front();
                }
                self.recent_deposits.push_back((id, amount));
                self.deposited += u128::from(amount);
                Ok(true)
            }
        }
    }

    /// Compares and swaps the node set. Returns whether it changed.
    pub(crate) fn replace_node_set(&mut self, node_set: NodeSet) -> Result<bool, ExecutionError> {
        if node_set == self.node_set {
            return Ok(false);
        }
        let expected = self.node_set.version + 1;
        if node_set.version != expected {
            return Err(ExecutionError::WrongNodeSetVersion { found: node_set.version, expected });
        }
        self.node_set = node_set;
        Ok(true)
    }

    /// Returns whether the account was active. A running window is never moved.
    pub(crate) fn start_closing(&mut self, closing_height: u64) -> bool {
        let was_active = self.status == AccountStatus::Active;
        if was_active {
            self.status = AccountStatus::Closing;
            self.closing_height = Some(closing_height);
        }
        was_active
    }

    /// Starts closing and returns the bond, unless the account was slashed before.
    pub(crate) fn slash_bond(&mut self, closing_height: u64) -> Option<u64> {
        if std::mem::replace(&mut self.is_slashed, true) {
            return None;
        }
        self.start_closing(closing_height);
        Some(std::mem::take(&mut self.bond))
    }

    /// Returns whether `header` would raise the reserve while the accepted head is at
    /// `accepted_index`.
    ///
    /// Only the next index counts, so one reservation is enough and a far-ahead decoy is inert.
    /// No certificate is missed: an endorser locks only the successor of its own head and submits
    /// that head with the lock, after which the lock is either next or behind the accepted head.
    pub(crate) fn would_raise_reserve(&self, header: &Header, accepted_index: u64) -> bool {
        self.status != AccountStatus::Active
            && !header.is_skip()
            && header.index == accepted_index + 1
            && self.reservation.is_none_or(|it| it.outflow < header.outflow)
    }

    pub(crate) fn raise_reserve(&mut self, header: &Header) {
        self.reservation = Some(Reservation { index: header.index, outflow: header.outflow });
    }

    /// Called when the accepted head advances. That decides the reserved index: no other header
    /// there can be certified.
    pub(crate) fn clear_reserve(&mut self) {
        self.reservation = None;
    }

    /// Returns the largest solvent outflow with this `inflow`. The reserve is not part of it, so
    /// an unfunded reservation cannot keep a checkpoint out. Members must compute the same, in
    /// [`AccountView::compute_outflow_limit`], or they could apply a cut that cannot be settled.
    pub(crate) fn compute_outflow_limit(&self, inflow: u128) -> u128 {
        (self.deposited + inflow).saturating_sub(self.released)
    }

    /// Ends the closing window if it is due, and pays out what a closed account can spare.
    pub(crate) fn release_funds(&mut self, height: u64, accepted_outflow: u128) {
        if self.closing_height.is_some_and(|closing_height| closing_height <= height) {
            self.status = AccountStatus::Closed;
            let committed = accepted_outflow.max(self.reservation.map_or(0, |it| it.outflow));
            self.released +=
                self.compute_outflow_limit(self.matured.inflow).saturating_sub(committed);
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

    pub(crate) fn create_view(&self, accepted: &Cut, member: MemberId) -> AccountView {
        AccountView {
            status: self.status,
            is_slashed: self.is_slashed,
            deposited: self.deposited,
            released: self.released,
            withdrawn: u128::from(self.matured.withdrawals) + self.released,
            // Not negative: the matured cut was solvent when it was accepted, and each release
            // since then left room for an outflow at least as large, out of an inflow no larger.
            settled: self.deposited + self.matured.inflow - self.matured.outflow - self.released,
            bond: self.bond,
            rewarded: self.rewarded,
            accepted_index: accepted.get_index(member),
            accepted_outflow: accepted.get_outflow(member),
            settled_next_sequence: self.matured.next_sequence,
            closing_height: self.closing_height,
            reservations: self.reservation.into_iter().collect(),
            node_set: self.node_set,
        }
    }
}
