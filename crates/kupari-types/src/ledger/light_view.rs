//! What a light node reads from the ledger, which is never the whole view.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AccountStatus, AccountView, AddressRecord, FormatVersion, Governance, LedgerStatement,
    LedgerView, LightAccount, LightAccounts, LightRecord, Upgrade,
};
use crate::crypto::PublicKey;
use crate::{AccountId, CutEntry, Domain, Epoch, LightDirectory, MemberSet, Membership, Roster};

/// The most accounts in a [`LightQuery`] or its answer.
pub const MAX_LOOKUP_COUNT: usize = 1_024;

/// The ledger's state as far as it concerns one light account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LightView {
    /// The random value in the request.
    pub nonce: u64,
    /// The latest block.
    pub height: u64,
    /// Its time, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// Whether conflicting certificates have stopped maturing and payouts.
    pub is_halted: bool,
    /// The number of the latest settlement, or 0.
    pub settlement_count: u64,
    /// The network's active format version.
    pub active_version: FormatVersion,
    /// The members whose accounts are closing or closed.
    pub closed_members: MemberSet,
    /// The light accounts that are, in increasing order.
    pub closed_light_accounts: Vec<AccountId>,
    /// The committees.
    pub roster: Arc<Roster>,
    /// See [`Governance::first_bonded_epoch`](super::Governance::first_bonded_epoch).
    pub first_bonded_epoch: Epoch,
    /// The peer addresses that members have published.
    pub addresses: BTreeMap<AccountId, AddressRecord>,
    /// The number of light accounts.
    pub light_count: u32,
    /// The account in the request.
    pub id: AccountId,
    /// The terms on which it was opened.
    pub record: Arc<LightRecord>,
    /// Its state.
    pub account: AccountView,
    /// Its head in the accepted cut.
    pub head: Option<CutEntry>,
    /// Each payer with its nonzero total for the account and its next sequence number in the accepted cut, in payer order.
    pub incoming: Vec<(AccountId, u64, u64)>,
    /// For each entry of `incoming`, the sequence number below which that payer's payments are settled.
    pub settled_sequences: Vec<u64>,
}

impl LedgerView {
    /// Returns what a light node stores of `light_view`. It shows no other account's funds, and no settlement.
    pub fn from_light_view(membership: &Membership, light_view: &LightView) -> Self {
        let LightView { height, time_ms, is_halted, first_bonded_epoch, id, .. } = *light_view;
        let (record, account) = (light_view.record.clone(), light_view.account.clone());
        let entry = LightAccount { record, account, opening_height: 0, changed_height: 0 };
        let light =
            LightAccounts::from_single_account(light_view.light_count as usize, id, entry.into());
        let roster = light_view.roster.clone();
        let mut view = Self::from_genesis(membership).with_admitted(roster.admitted());
        for member in light_view.closed_members.iter() {
            if let Some(account) = view.accounts.get_mut(member.index()) {
                account.status = AccountStatus::Closed;
            }
        }
        let upgrade = Upgrade { active_version: light_view.active_version, ..Upgrade::default() };
        let governance =
            Governance { roster, first_bonded_epoch, upgrade, ..Governance::default() }.into();
        Self { height, time_ms, is_halted, governance, light, ..view }
    }
}

impl LedgerStatement for LightView {
    const DOMAIN: Domain = Domain::LedgerLightView;

    fn update_directory(&self, directory: &LightDirectory) {
        directory.insert(self.id, self.record.clone());
    }
}

/// Selects at most [`MAX_LOOKUP_COUNT`] light accounts. Names match in any letter case.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LightQuery {
    /// The accounts with these names.
    Names(Vec<String>),
    /// The accounts with these node keys.
    Keys(Vec<PublicKey>),
    /// The accounts with these ids.
    Ids(Vec<AccountId>),
    /// A page of accounts, in order of their names.
    Prefix {
        /// Starts each name.
        prefix: String,
        /// The last name of the previous page, or nothing.
        after: String,
        /// The most accounts.
        limit: u32,
    },
}

/// The answer to a [`LightQuery`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LightList {
    /// The query that this answers.
    pub query: LightQuery,
    /// The selected accounts that exist, in the order of the query.
    pub accounts: Vec<(AccountId, Arc<LightRecord>, AccountStatus)>,
}

impl LedgerStatement for LightList {
    const DOMAIN: Domain = Domain::LedgerLightList;

    fn update_directory(&self, directory: &LightDirectory) {
        self.accounts.iter().for_each(|(id, record, _)| directory.insert(*id, record.clone()));
    }
}
