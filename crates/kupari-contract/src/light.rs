//! The opening of light accounts, and their part of each block.
//!
//! Apart from the queue of seals, they follow the rules of members' accounts. A block visits only those that
//! it has changed, which it finds by comparing persistent maps.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::ledger::{
    AccountStatus, AccountView, LightAccount, LightAccounts, LightApplication, LightRecord,
    MAX_PAYEE_LIMIT_SUM, OpeningError,
};
use kupari_types::{AccountId, AccountMap, Cut, MAX_LIGHT_ACCOUNT_COUNT, Membership};

use crate::account::{Account, Flows};
use crate::checkpoint::StagedUpload;
use crate::contract::compute_closing_height;
use crate::seal::REQUEST_INTERVAL_BLOCKS;
use crate::{Contract, ExecutionError};

/// The most seals that light accounts start in one block. Every member has to answer each.
pub const LIGHT_SEALS_PER_BLOCK: usize = 16;

/// What the contract keeps for light accounts besides their [`Account`]s and chains.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LightState {
    /// As of the latest block, with the accounts that the present one has opened.
    pub(crate) views: LightAccounts,
    payee_limit_sum: u64,
    /// The accounts that wait for the start of a seal, oldest first.
    seal_queue: VecDeque<AccountId>,
    /// For each of them, whether that seal closes it.
    waiting_seals: BTreeMap<AccountId, bool>,
    /// The accounts whose flows have changed since the latest challenge window started.
    unsettled: BTreeSet<AccountId>,
    /// For each pending cut, by the block that started its window, the flows that it changes.
    pending_flows: BTreeMap<u64, Vec<(AccountId, Flows)>>,
    /// The closed accounts that still have a bond, by the block that returns it.
    bond_returns: BTreeSet<(u64, AccountId)>,
    pub(crate) upload: Option<StagedUpload>,
}

/// The accounts and the accepted cut before a block.
pub(crate) struct Baseline {
    accounts: AccountMap<Account>,
    accepted: Cut,
}

impl LightState {
    /// Rebuilds the state from a view. The owners of the accounts that waited for a seal ask again.
    pub(crate) fn from_views(membership: &Membership, views: &LightAccounts) -> Self {
        let mut state = Self { views: views.clone(), ..Self::default() };
        for (id, entry) in views.iter_from(AccountId::FIRST_LIGHT) {
            state.payee_limit_sum += entry.record.get_payee_limit(membership.config.genesis());
            state.unsettled.insert(id);
            state.schedule_bond_return(membership, id, &entry.account);
            if entry.account.is_slashed && entry.account.status == AccountStatus::Active {
                state.queue_seal(id, true);
            }
        }
        state
    }

    /// Lets `account` wait for a seal. Returns whether that is new.
    pub(crate) fn queue_seal(&mut self, account: AccountId, is_closing: bool) -> bool {
        let was_closing = self.waiting_seals.get(&account).copied();
        self.seal_queue.extend(was_closing.is_none().then_some(account));
        self.waiting_seals.insert(account, is_closing || was_closing == Some(true));
        was_closing < Some(is_closing)
    }

    /// Returns whether a seal is under way or waits.
    pub(crate) fn has_seals(&self) -> bool {
        !self.seal_queue.is_empty() || self.views.iter_sealing().next().is_some()
    }

    /// The bond stays for one closing window, in which a payee can still present a conflicting header.
    fn schedule_bond_return(&mut self, membership: &Membership, id: AccountId, view: &AccountView) {
        if let Some(height) = view.closing_height
            && view.status == AccountStatus::Closed
            && view.bond > 0
        {
            self.bond_returns.insert((compute_closing_height(membership, height), id));
        }
    }
}

impl Contract {
    /// Opens those of `applications` that have no account yet, or none. Returns whether there was one.
    pub(crate) fn open_light_accounts(
        &mut self,
        applications: &[LightApplication],
    ) -> Result<bool, ExecutionError> {
        let (membership, height, light) =
            (&self.membership, self.state.height, &mut self.state.light);
        let (genesis, directory) = (membership.config.genesis(), membership.registry.light());
        // The directory gets the accounts of a block only once that is durable.
        let changed = light.views.iter_changed(height - 1);
        let block_records = BTreeMap::from_iter(
            changed.map(|(_, entry)| (entry.record.name.to_ascii_lowercase(), &*entry.record)),
        );
        let find_record = |id: Option<AccountId>| Some(&*light.views.get(id?)?.record);
        let mut keys = HashSet::<_>::from_iter(block_records.values().map(|it| it.signing_key));
        let (mut names, mut records, mut limit_sum) =
            (HashSet::new(), Vec::new(), light.payee_limit_sum);
        for application in applications {
            let (record, name) =
                (&application.record, application.record.name.to_ascii_lowercase());
            let create_error = |error| ExecutionError::InvalidOpening(record.name.clone(), error);
            let namesake =
                find_record(directory.find_by_name(&name)).or(block_records.get(&name).copied());
            if namesake == Some(record) {
                continue;
            }
            if namesake.is_some()
                || find_record(directory.find_by_key(&record.signing_key)).is_some()
                || !(names.insert(name) && keys.insert(record.signing_key))
            {
                return Err(create_error(OpeningError::Duplicate));
            }
            application.verify(membership).map_err(create_error)?;
            limit_sum += record.get_payee_limit(genesis);
            if self.state.governance.is_dissolved
                || limit_sum > MAX_PAYEE_LIMIT_SUM
                || light.views.count() + records.len() == MAX_LIGHT_ACCOUNT_COUNT
            {
                return Err(create_error(OpeningError::NoCapacity));
            }
            records.push(Arc::new(record.clone()));
        }
        let has_changed = !records.is_empty();
        light.payee_limit_sum = limit_sum;
        for record in records {
            let LightRecord { deposit_minor, bond_minor, .. } = *record;
            let account = AccountView::new(deposit_minor, bond_minor, genesis.get_opening_wallet());
            let id = AccountId::from_light_index(light.views.count());
            self.state.accounts[id] = Account::from_view(&account);
            let entry =
                LightAccount { record, opening_height: height, changed_height: height, account };
            light.views.set_account(id, entry.into());
        }
        Ok(has_changed)
    }

    /// Returns whether the present block has opened a light account with this name.
    pub(crate) fn has_opened_name(&self, name: &str) -> bool {
        let mut changed = self.state.light.views.iter_changed(self.state.height - 1);
        changed.any(|(_, it)| it.record.name.eq_ignore_ascii_case(name))
    }

    /// Starts closing `account`, or lets a light one wait for that. Returns whether that is new.
    pub(crate) fn close_account(&mut self, account: AccountId) -> bool {
        let (height, state) = (self.state.height, &mut self.state);
        let closing_height = compute_closing_height(&self.membership, height);
        match account.is_light() {
            true => state.accounts[account].is_active() && state.light.queue_seal(account, true),
            false => state.accounts[account].start_closing(height, closing_height),
        }
    }

    /// Starts the seals that have waited for longest.
    pub(crate) fn start_light_seals(&mut self) {
        let (height, state) = (self.state.height, &mut self.state);
        let count = state.light.seal_queue.len().min(LIGHT_SEALS_PER_BLOCK);
        for id in state.light.seal_queue.drain(..count) {
            let account = &mut state.accounts[id];
            if state.light.waiting_seals.remove(&id) == Some(true) {
                account.start_closing(height, compute_closing_height(&self.membership, height));
            } else if account.is_active() {
                account.next_request_height = height + REQUEST_INTERVAL_BLOCKS;
                account.start_seal(height);
            }
        }
    }

    pub(crate) fn create_baseline(&self) -> Baseline {
        self.membership.registry.light().insert_all(&self.state.light.views);
        Baseline { accounts: self.state.accounts.clone(), accepted: self.state.accepted.clone() }
    }

    /// Matures the flows of the window that started at `start_height`.
    pub(crate) fn mature_light_flows(&mut self, start_height: u64) {
        for (id, flows) in self.state.light.pending_flows.remove(&start_height).unwrap_or_default()
        {
            self.state.accounts[id].mature_flows(flows);
        }
    }

    /// Gives the window that starts in this block the flows that have changed since the previous one.
    pub(crate) fn start_light_window(&mut self) {
        let (state, membership) = (&mut self.state, &self.membership);
        let ids = std::mem::take(&mut state.light.unsettled).into_iter();
        let flows =
            Vec::from_iter(ids.map(|id| (id, Flows::from_cut(membership, &state.accepted, id))));
        if !flows.is_empty() {
            state.light.pending_flows.insert(state.height, flows);
        }
    }

    /// Pays out the closed light accounts, and updates the views of all that differ from `baseline`.
    pub(crate) fn finish_light_accounts(&mut self, baseline: &Baseline) {
        let (height, state) = (self.state.height, &mut self.state);
        while let Some(&(_, id)) =
            state.light.bond_returns.first().filter(|(due, _)| *due <= height)
            && !state.is_halted
        {
            state.light.bond_returns.pop_first();
            state.accounts[id].return_bond();
        }
        let accepted = &state.accepted;
        let moved = (accepted.iter_changed_light_payers(&baseline.accepted))
            .chain(accepted.iter_changed_light_payees(&baseline.accepted));
        let mut ids = BTreeSet::from_iter(moved.filter(|&id| state.light.views.get(id).is_some()));
        state.light.unsettled.extend(&ids);
        ids.extend(state.accounts.iter_light_changes(&baseline.accounts));
        for id in ids {
            let state = &mut self.state;
            if !state.is_halted && !state.accounts[id].is_active() {
                state.accounts[id].release_funds(height, state.accepted.get_outflow(id));
            }
            self.update_light_view(id, height);
        }
    }

    /// Makes the view of the light account `id` current, as of the block at `height`.
    pub(crate) fn update_light_view(&mut self, id: AccountId, height: u64) {
        let state = &mut self.state;
        let account = state.accounts[id].create_view(&state.accepted, id);
        if let Some(entry) = state.light.views.get(id).filter(|entry| entry.account != account) {
            let entry =
                LightAccount { changed_height: height, account, ..LightAccount::clone(entry) };
            state.light.schedule_bond_return(&self.membership, id, &entry.account);
            state.light.views.set_account(id, entry.into());
        }
    }
}
