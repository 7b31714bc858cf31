//! The state as ledger format version 1 stored it. Its encoding never changes: before a type that
//! it contains gets a new one, a copy of the old type moves here.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::crypto::Signer;
use kupari_types::ledger::v1::NodeSet;
use kupari_types::ledger::{AccountStatus, Lineage, Reservation, TransferKind, WalletTransfer};
use kupari_types::{Cut, Digest, Membership};

use crate::Contract;
use crate::account::{self, Flows};
use crate::contract::compute_closing_height;
use crate::seal::Seal;
use crate::settlement::{PendingCut, SettlementQueue};

/// The first encoding of [`ContractState`](crate::ContractState).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContractState {
    height: u64,
    time_ms: u64,
    block_digest: Digest,
    checkpoint_height: u64,
    is_halted: bool,
    forfeited: u128,
    accounts: Vec<Account>,
    accepted: Cut,
    pending: VecDeque<PendingCut>,
    settlement_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Account {
    matured: Flows,
    rewarded: u128,
    is_slashed: bool,
    status: AccountStatus,
    deposited: u128,
    released: u128,
    bond: u64,
    closing_height: Option<u64>,
    reservation: Option<Reservation>,
    node_set: NodeSet,
    recent_deposits: VecDeque<(Digest, u64)>,
}

impl ContractState {
    /// Returns the contract that continues from this state. Earlier withdrawals and releases have
    /// left the ledger, so the wallets have their opening balances.
    ///
    /// Every closing or closed account gets a seal with a whole closing window, whose outcome
    /// replaces its reservation.
    pub fn migrate(self, membership: Arc<Membership>, signer: Arc<dyn Signer>) -> Contract {
        let mut transfers = Vec::new();
        for (member, account) in membership.registry.accounts().zip(&self.accounts) {
            for &(id, amount) in &account.recent_deposits {
                let kind = TransferKind::Deposit;
                transfers.push(WalletTransfer { height: 0, member, kind, id, amount });
            }
        }
        let accounts = self.accounts.into_iter().map(|account| account::Account {
            matured: account.matured,
            rewarded: account.rewarded,
            is_slashed: account.is_slashed,
            status: account.status,
            wallet: membership.config.genesis().get_opening_wallet(),
            deposited: account.deposited,
            released: account.released,
            bond: account.bond,
            closing_height: account
                .closing_height
                .and(Some(compute_closing_height(&membership, self.height))),
            generation: account.closing_height.is_some().into(),
            seal: account.closing_height.map(|_| Seal::new(self.height)),
            next_request_height: 0,
            reservation: None,
            writer_record: account.node_set.into(),
        });
        let state = crate::ContractState {
            height: self.height,
            time_ms: self.time_ms,
            block_digest: self.block_digest,
            lineage: Lineage::default(),
            checkpoint_height: self.checkpoint_height,
            is_halted: self.is_halted,
            forfeited: self.forfeited,
            accounts: Vec::from_iter(accounts).into(),
            accepted: self.accepted,
            settlements: SettlementQueue {
                pending: self.pending,
                count: self.settlement_count,
                time_ms: self.time_ms,
                is_window_due: false,
            },
            legacy_restore: Default::default(),
            governance: Default::default(),
            sealed_rows: Default::default(),
            frozen_seals: Default::default(),
            light: Default::default(),
        };
        Contract::from_state(membership, signer, state, transfers)
    }
}
