//! What a contract keeps from a backup and from discarded forks, and when its cut is whole again.

mod deposit_parts;

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::decode;
use kupari_types::ledger::{
    AccountStatus, DiscardedFunds, LedgerView, TransferKind, WalletTransfer,
};
use kupari_types::{Batch, Cut, CutEntry, Digest, Domain, MemberId};

use crate::account::Flows;
use crate::contract::compute_closing_height;
use crate::transfers::{RECENT_TRANSFER_COUNT, get_transfer_key};
use crate::{Contract, ExecutionError, checkpoint};

/// A member's own transactions add no pending deposit beyond this number, which bounds the view.
const MAX_DEFERRED_DEPOSITS: usize = 32;

/// The work that a restore leaves to later blocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RestoreState {
    /// The heads of the backup, which are merged with the first checkpoint. No member may hold them.
    backup_entries: Vec<CutEntry>,
    /// The candidates of the backup's seals, until the repeated seals end. No member may hold them.
    backup_candidates: BTreeMap<MemberId, Vec<Arc<Batch>>>,
    /// The payers whose seals were under way in the restored block, or that closed in a discarded fork.
    /// A lost block may have ended such a seal, and any single member may have saved its payments,
    /// so a quorum of reports does not end it.
    interrupted_payers: Vec<MemberId>,
    /// The `accepted_outflow` in the restored block of each payer whose seal is repeated.
    sealed_outflows: BTreeMap<MemberId, u128>,
    /// The deposits and credits of discarded blocks. A deposit stays here until its wallet funds it.
    pending_transfers: Vec<WalletTransfer>,
    /// By member, the largest total of withdrawals that a discarded fork had settled.
    #[borsh(deserialize_with = "decode_suffix")]
    discarded_withdrawals: BTreeMap<MemberId, u128>,
}

/// Decodes the rest of `reader`, which is empty in a state of a format version without that field.
pub(crate) fn decode_suffix<T: BorshDeserialize + Default>(
    reader: &mut impl Read,
) -> io::Result<T> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    if bytes.is_empty() { Ok(T::default()) } else { decode(&bytes) }
}

impl RestoreState {
    pub(crate) fn from_view(view: &LedgerView) -> Self {
        let accounts = (0..).map(MemberId).zip(&view.accounts);
        let mut state = Self {
            pending_transfers: view.discarded_funds.pending_deposits.clone(),
            discarded_withdrawals: view.discarded_funds.withdrawals.clone(),
            ..Self::default()
        };
        for (payer, account) in accounts.filter(|(_, account)| account.generation > 0) {
            let max_outflow = view.max_seal_outflows.get(&payer).copied();
            let outflow = account.accepted_outflow.max(max_outflow.unwrap_or(0));
            state.sealed_outflows.insert(payer, outflow);
            if account.seal.is_some() && max_outflow.is_none() {
                state.interrupted_payers.push(payer);
            }
        }
        state
    }

    /// Returns whether a seal of `payer` that ends with `outflow` may omit a payment that a lost
    /// seal has saved. A quorum of reports need not include a holder of that payment.
    pub(crate) fn may_omit_saved_payment(&self, payer: MemberId, outflow: u128) -> bool {
        self.interrupted_payers.contains(&payer)
            || self.sealed_outflows.get(&payer).is_some_and(|&sealed| outflow < sealed)
    }

    /// Returns the outflow with which the seal of `payer` that is being repeated had ended, if it had.
    fn find_sealed_outflow(&self, payer: MemberId) -> Option<u128> {
        self.sealed_outflows
            .get(&payer)
            .copied()
            .filter(|_| !self.interrupted_payers.contains(&payer))
    }

    /// Returns the outflow of the last of the `candidates` of `payer` that the backup has too.
    pub(crate) fn find_backup_outflow(
        &self,
        payer: MemberId,
        candidates: &[Arc<Batch>],
    ) -> Option<u128> {
        let backup = self.backup_candidates.get(&payer)?;
        let is_known = |batch: &&Arc<Batch>| backup.iter().any(|it| it.digest() == batch.digest());
        candidates.iter().rfind(is_known).map(|batch| batch.header().outflow)
    }

    /// Removes what was kept for the seal of `payer`, which has ended.
    pub(crate) fn remove_seal(&mut self, payer: MemberId) {
        self.interrupted_payers.retain(|&other| other != payer);
        self.sealed_outflows.remove(&payer);
        self.backup_candidates.remove(&payer);
    }

    /// Returns the pending transfer that has the member, kind and id of `transfer`.
    fn find_pending_transfer(&self, transfer: &WalletTransfer) -> Option<&WalletTransfer> {
        self.pending_transfers
            .iter()
            .find(|pending| get_transfer_key(pending) == get_transfer_key(transfer))
    }

    fn add_pending_transfer(&mut self, transfer: WalletTransfer) {
        if self.find_pending_transfer(&transfer).is_none() {
            self.pending_transfers.push(transfer);
        }
    }
}

impl Contract {
    /// Keeps the heads and candidates of `backup` that the chain of `view` has accepted. This contract
    /// is the result of [`Contract::from_view`], and shares the blocks below `fork_height` with `backup`.
    pub fn keep_backup_heads(&mut self, backup: &Self, view: &LedgerView, fork_height: u64) {
        let get_entry = |payer| {
            let mut earlier_entries = backup.state.restore.backup_entries.iter();
            (earlier_entries.find(|entry| entry.payer() == payer).cloned())
                .or_else(|| backup.state.accepted.get_entry(payer))
        };
        // After an earlier restore, `accepted_index` can be below a head that this chain has accepted.
        let is_ancestor = backup.state.height < fork_height;
        let is_accepted = |entry: &CutEntry| {
            let header = entry.head.header();
            (is_ancestor || header.index <= view.get_account(header.payer).accepted_index)
                && header.block_height < fork_height
        };
        let entries = self.committee.members().filter_map(get_entry);
        self.state.restore.backup_entries = entries.filter(is_accepted).collect();
        // A view of data version 5 does not list pending transfers. One whose id is forgotten would be
        // executed twice. Those of a fork may be parts of a deposit, which only `discard_fork` matches.
        if is_ancestor && self.count_forgotten_ids() == 0 {
            for &transfer in &backup.state.restore.pending_transfers {
                self.state.restore.add_pending_transfer(transfer);
            }
        }
        if is_ancestor {
            // A view of an earlier version does not list the maximum outflow of a repeated seal.
            let RestoreState { interrupted_payers, sealed_outflows, .. } = &mut self.state.restore;
            interrupted_payers.retain(|&payer| {
                let Some(max_outflow) = backup.find_max_seal_outflow(payer) else { return true };
                sealed_outflows
                    .insert(payer, max_outflow.max(view.get_account(payer).accepted_outflow));
                false
            });
            let candidates = &mut self.state.restore.backup_candidates;
            candidates.clone_from(&backup.state.restore.backup_candidates);
            for (payer, account) in self.committee.members().zip(&backup.state.accounts) {
                if let Some(seal) = account.seal.as_ref().filter(|seal| !seal.candidates.is_empty())
                {
                    candidates.insert(payer, seal.candidates.clone());
                }
            }
        }
    }

    /// Adds `entries`, the accepted cut of an earlier block of this chain, to the heads of the backup.
    pub fn add_backup_heads(&mut self, entries: &[CutEntry]) {
        let backup_entries = &mut self.state.restore.backup_entries;
        *backup_entries = select_latest_entries(backup_entries, entries);
        self.prune_backup_heads();
    }

    /// Restarts the seals that are under way in a stored contract that a restore continues. The
    /// contract may be a backup, so a lost block may have ended them.
    pub fn restart_seals(&mut self) {
        let accounts = self.committee.members().zip(&self.state.accounts);
        // No lost block can have saved a payment above a seal's maximum outflow.
        let sealed = accounts.filter(|&(payer, account)| {
            account.seal.is_some() && self.find_max_seal_outflow(payer).is_none()
        });
        self.state.restore.interrupted_payers = sealed.map(|(payer, _)| payer).collect();
        self.restart_unfinished_seals();
    }

    /// Returns the outflow that the repeated seal of `payer` may not exceed. A closed payer has refused
    /// the payments that its last seal omitted, so a repeat omits them too.
    pub(crate) fn find_max_seal_outflow(&self, payer: MemberId) -> Option<u128> {
        (self.state.restore.find_sealed_outflow(payer))
            .filter(|_| self.state.accounts[payer.index()].status == AccountStatus::Closed)
    }

    /// Like [`Contract::restart_seals`], if no lost block can have ended one. No seal then needs more
    /// reports than before.
    pub fn restart_unfinished_seals(&mut self) {
        let height = self.state.height;
        let closing_height = compute_closing_height(&self.committee, height);
        for account in &mut self.state.accounts {
            account.restart_seal(height, closing_height);
        }
    }

    /// Extends the candidates of each repeated seal with the backup's, as far as those are valid.
    pub(crate) fn add_backup_candidates(&mut self) {
        for (payer, batches) in self.state.restore.backup_candidates.clone() {
            let batches = self.select_valid_batches(payer, &batches);
            let account = &mut self.state.accounts[payer.index()];
            if let (Some(seal), None) = (&mut account.seal, account.reservation)
                && batches.starts_with(&seal.candidates)
            {
                seal.candidates = batches.to_vec();
            }
        }
    }

    /// Discards the blocks of `fork` from `fork_height` on, but keeps what they confirmed and no
    /// member submits again: deposits, credits, closings, slashings, writer records and a halt.
    pub fn discard_fork(&mut self, fork: &LedgerView, fork_height: u64) {
        // A fork can be presented again at any time. An operator may have replaced what an earlier release
        // discarded, and a transfer whose id is forgotten would be executed twice.
        let view = self.create_view();
        if view.has_discarded_block(fork.get_block_id())
            && !view.lineage.keeps_transfers(fork.get_block_id(), fork_height)
        {
            return;
        }
        // The view may be from a later run of a fork whose first run was discarded.
        let is_repeat = view.has_discarded_block(fork.get_block_id())
            || view.has_discarded_block(fork.lineage.get_block_id(fork_height));
        if !(is_repeat && self.transfers.may_have_forgotten_since(fork_height)) {
            self.keep_transfers(fork, fork_height, |_| true);
        } else if !view.has_discarded_block(fork.get_block_id()) {
            // No earlier restore has seen the runs that are not discarded yet.
            self.keep_transfers(fork, fork_height, |transfer| {
                transfer.height >= fork_height
                    && !view.has_discarded_block(fork.lineage.get_block_id(transfer.height))
            });
        }
        let closing_height = compute_closing_height(&self.committee, self.state.height);
        let state = &mut self.state;
        state.lineage.discard_fork(&fork.lineage, fork_height);
        let mut slashed_amount = 0;
        for (payer, account) in self.committee.members().zip(&mut state.accounts) {
            let discarded = fork.get_account(payer);
            account.writer_record = account.writer_record.max(discarded.writer_record);
            let earlier = fork.discarded_funds.withdrawals.get(&payer).copied();
            let total = state.restore.discarded_withdrawals.entry(payer).or_default();
            *total = (*total).max(earlier.unwrap_or(discarded.get_settled_withdrawals()));
            if account.is_active() && discarded.status != AccountStatus::Active {
                state.restore.interrupted_payers.push(payer);
            }
            if discarded.is_slashed {
                let bond = account.slash_bond(state.height, closing_height);
                slashed_amount += bond.map_or(0, u128::from);
            } else if discarded.status != AccountStatus::Active {
                account.start_closing(state.height, closing_height);
            }
        }
        state.settlements.is_window_due |= slashed_amount > 0;
        for (account, discarded) in state.accounts.iter_mut().zip(&fork.accounts) {
            let reward = discarded.rewarded.saturating_sub(account.rewarded).min(slashed_amount);
            account.rewarded += reward;
            slashed_amount -= reward;
        }
        state.forfeited += slashed_amount;
        state.is_halted |= fork.is_halted;
    }

    /// Makes the transfers of `fork` from `fork_height` on pending, if they satisfy `is_selected`.
    fn keep_transfers(
        &mut self,
        fork: &LedgerView,
        fork_height: u64,
        is_selected: impl Fn(&WalletTransfer) -> bool,
    ) {
        let executed = fork.recent_transfers.iter().filter(|it| it.height >= fork_height);
        let transfers =
            Vec::from_iter(executed.clone().chain(&fork.discarded_funds.pending_deposits).copied());
        let shared_keys = self.collect_shared_deposit_keys(&transfers, fork_height);
        for &transfer in transfers
            .iter()
            .filter(|it| is_selected(it) && !shared_keys.contains(&get_transfer_key(it)))
        {
            let has_conflict = |transfer: &WalletTransfer| {
                self.find_deposit_amount(transfer).is_some_and(|amount| amount != transfer.amount)
            };
            let mut transfer = self.subtract_parts(transfer);
            // Both deposits were confirmed, and a saved payment may have spent either. The member
            // may have used derived ids too.
            while has_conflict(&transfer) {
                transfer.id = derive_deposit_id(transfer.id, transfer.amount);
                transfer = self.subtract_parts(transfer);
            }
            self.state.restore.add_pending_transfer(transfer);
        }
        // If the view does not list all of them, the others are repeated with their ids.
        let mut listed = fork.recent_transfers.iter().rev().take(RECENT_TRANSFER_COUNT);
        if fork.recent_transfers.len() as u64 == fork.transfer_count
            || listed.any(|it| (1..fork_height).contains(&it.height))
        {
            for deposit in executed.filter(|it| it.kind == TransferKind::Deposit && is_selected(it))
            {
                self.add_missing_part(deposit, fork.get_account(deposit.member).deposited);
            }
        }
    }

    /// Repeats a part of `deposit` if its member's deposits add up to less than `min_total`. That member
    /// has then used a derived id before the fork, so that `deposit` seems to have been executed.
    fn add_missing_part(&mut self, deposit: &WalletTransfer, min_total: u128) {
        let total = self.state.accounts[deposit.member.index()].deposited
            + self.sum_pending_deposits(deposit.member);
        if total < min_total {
            let part =
                self.create_part(deposit, (min_total - total).min(deposit.amount.into()) as u64);
            self.state.restore.pending_transfers.push(part);
        }
    }

    /// Adds `block_count` to the height, without shortening the window of any seal.
    pub fn skip_blocks(&mut self, block_count: u64) {
        self.state.height += block_count;
        self.state.accounts.iter_mut().for_each(|account| account.postpone_seal(block_count));
    }

    /// Returns the view's part of what discarded forks have left to later blocks.
    pub(crate) fn collect_discarded_funds(&self) -> DiscardedFunds {
        let restore = &self.state.restore;
        let deposits = restore.pending_transfers.iter().filter(|it| self.is_deferred(it));
        let withdrawals = (restore.discarded_withdrawals.iter())
            .filter(|&(&member, _)| self.sum_discarded_withdrawals(member) > 0);
        DiscardedFunds {
            pending_deposits: deposits.copied().collect(),
            withdrawals: withdrawals.map(|(&member, &total)| (member, total)).collect(),
        }
    }

    /// Returns the withdrawals of `member` that a discarded fork has settled, and this chain has not.
    fn sum_discarded_withdrawals(&self, member: MemberId) -> u128 {
        let total = self.state.restore.discarded_withdrawals.get(&member).copied().unwrap_or(0);
        total.saturating_sub(self.state.accounts[member.index()].matured.withdrawals.into())
    }

    /// Returns whether `transfer` has the id of a deposit that waits for its wallet.
    pub(crate) fn is_deferred(&self, transfer: &WalletTransfer) -> bool {
        transfer.kind == TransferKind::Deposit
            && !self.transfers.is_used(transfer.member, transfer.kind, transfer.id)
            && self.state.restore.find_pending_transfer(transfer).is_some()
    }

    /// Executes `transfer`. A deposit becomes pending instead if its wallet lacks only withdrawals that a
    /// discarded fork has settled, because it may repeat one of that fork, which their head spends.
    /// Returns whether the state changed.
    pub(crate) fn execute_or_defer_transfer(
        &mut self,
        transfer: WalletTransfer,
    ) -> Result<bool, ExecutionError> {
        let transfer = self.subtract_parts(transfer);
        let WalletTransfer { kind, member, id, amount, .. } = transfer;
        let pending = self.state.restore.find_pending_transfer(&transfer);
        let pending_amount = pending.filter(|it| self.is_deferred(it)).map(|it| it.amount);
        if let Some(earlier_amount) = pending_amount.filter(|&earlier| earlier != amount) {
            return Err(ExecutionError::IdConflict { earlier_amount });
        }
        let result = self.execute_transfer(kind, member, id, amount);
        let Err(ExecutionError::InsufficientWallet { wallet, .. }) = result else { return result };
        if pending_amount.is_some() {
            return Ok(false);
        }
        if self.iter_pending_deposits(member).count() >= MAX_DEFERRED_DEPOSITS
            || self.sum_pending_deposits(member) + u128::from(amount)
                > wallet + self.sum_discarded_withdrawals(member)
        {
            return result;
        }
        self.state.restore.pending_transfers.push(transfer);
        Ok(true)
    }

    /// Iterates over the deposits of `member` that wait for its wallet, with their indexes.
    fn iter_pending_deposits(
        &self,
        member: MemberId,
    ) -> impl Iterator<Item = (usize, &WalletTransfer)> {
        let transfers = self.state.restore.pending_transfers.iter().enumerate();
        transfers.filter(move |(_, it)| it.member == member && self.is_deferred(it))
    }

    fn sum_pending_deposits(&self, member: MemberId) -> u128 {
        self.iter_pending_deposits(member).map(|(_, it)| u128::from(it.amount)).sum()
    }

    pub(crate) fn execute_pending_transfers(&mut self) {
        self.execute_funded_transfers();
        self.split_unfunded_deposits();
        self.execute_funded_transfers();
    }

    fn execute_funded_transfers(&mut self) {
        let mut transfers = std::mem::take(&mut self.state.restore.pending_transfers);
        transfers.retain(|&WalletTransfer { kind, member, id, amount, .. }| {
            let result = self.execute_transfer(kind, member, id, amount);
            matches!(
                result,
                Err(ExecutionError::InsufficientWallet { .. }
                    | ExecutionError::DepositQuotaExceeded { .. })
            )
        });
        self.state.restore.pending_transfers = transfers;
    }

    /// Merges `entries` together with the pending deposits that their withdrawals fund, or changes
    /// nothing. Returns whether it merged them.
    ///
    /// One head can have both a withdrawal and a payment that spends its redeposit, so neither the head
    /// nor the deposit is valid alone. The discarded fork had matured that withdrawal.
    pub(crate) fn merge_with_pending_deposits(&mut self, entries: &[CutEntry]) -> bool {
        let Self { committee, verifier, state, transfers, .. } = self;
        let (mut accounts, mut deposits) = (state.accounts.clone(), Vec::<WalletTransfer>::new());
        for &pending in &state.restore.pending_transfers {
            let deposit = WalletTransfer { height: state.height, ..pending };
            let WalletTransfer { member, id, amount, .. } = deposit;
            if deposit.kind == TransferKind::Deposit
                && transfers.validate_transfer(&deposit) == Ok(true)
                && !deposits.iter().any(|other| (other.member, other.id) == (member, id))
                && let Some(entry) = entries.iter().find(|entry| entry.payer() == member)
                && entry.head.header().index > state.accepted.get_index(member)
                && entry.verify(committee, verifier).is_ok()
                && accounts[member.index()]
                    .redeposit_withdrawals(amount, entry.totals.get(committee.ledger_payee()))
            {
                deposits.push(deposit);
            }
        }
        let accepted = &mut state.accepted;
        if state.is_halted
            || deposits.is_empty()
            || checkpoint::merge_entries(committee, verifier, accepted, &mut accounts, entries)
                .is_err()
        {
            return false;
        }
        state.accounts = accounts;
        deposits.into_iter().for_each(|deposit| transfers.insert(deposit));
        // These cuts may lack withdrawals that have now matured. The merged cut's window replaces theirs.
        state.settlements.pending.clear();
        true
    }

    /// Merges the later of `entries` and the backup's heads, if there are any of both. Returns whether
    /// it did. If not, `entries` may still be valid alone.
    pub(crate) fn merge_with_backup(&mut self, entries: &[CutEntry]) -> bool {
        let backup_entries = &self.state.restore.backup_entries;
        if backup_entries.is_empty() || entries.is_empty() {
            return false;
        }
        let merged = select_latest_entries(entries, backup_entries);
        self.merge_entries(&merged).is_ok_and(|has_advanced| has_advanced)
    }

    /// Drops the backup's heads once the accepted cut has them.
    pub(crate) fn prune_backup_heads(&mut self) {
        let accepted = &self.state.accepted;
        (self.state.restore.backup_entries)
            .retain(|entry| entry.head.header().index > accepted.get_index(entry.payer()));
    }

    /// Returns whether `cut` has every amount of the matured cut. The accepted cut lacks one only after
    /// a restore, until a checkpoint or a repeated seal supplies it.
    pub(crate) fn has_matured_amounts(&self, cut: &Cut) -> bool {
        let mut accounts = self.committee.members().zip(&self.state.accounts);
        accounts.all(|(member, account)| {
            Flows::from_cut(&self.committee, cut, member).has_amounts(&account.matured)
        })
    }

    /// Returns whether the accepted head of `payer` is below its matured one.
    pub(crate) fn is_behind_matured_cut(&self, payer: MemberId) -> bool {
        !self.state.accounts[payer.index()].matured.is_covered(&self.state.accepted, payer)
    }
}

/// Returns the id of a discarded deposit of `amount` whose `id` has been used with another amount.
fn derive_deposit_id(id: Digest, amount: u64) -> Digest {
    Digest::compute(Domain::DepositId, &(id, amount))
}

/// Returns the later entry of each payer, in payer order.
fn select_latest_entries(entries: &[CutEntry], other_entries: &[CutEntry]) -> Vec<CutEntry> {
    let mut merged = [entries, other_entries].concat();
    merged.sort_by_key(|entry| (entry.payer(), u64::MAX - entry.head.header().index));
    merged.dedup_by_key(|entry| entry.payer());
    merged
}
