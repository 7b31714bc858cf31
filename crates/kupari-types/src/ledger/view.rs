//! The public state of the ledger after one block.

use std::io::{self, Read, Write};
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};

use super::Upgrade;
use super::v7::ViewSuffix;
use super::{
    AccountStatus, AccountView, BlockId, Governance, LightAccount, LightAccounts, LightChanges,
    Lineage, WalletTransfer,
};
use crate::encoding::create_decode_error;
use crate::{AccountId, Digest, MemberRecord, MemberSet, Membership};

/// The other bits of their byte belong to [`ViewSuffix`].
const HALTED_FLAG: u8 = 1;
/// The view has a [`Governance`] other than the default, so the views of earlier releases keep their bytes.
const GOVERNANCE_FLAG: u8 = 8;
/// The view has light accounts.
const LIGHT_FLAG: u8 = 16;

/// Stands for a light account that a view lacks.
static UNKNOWN_ACCOUNT: LazyLock<AccountView> = LazyLock::new(AccountView::default);

/// The public state of the ledger after one block. A ledger that has lost both copies is rebuilt from
/// this and the members' cuts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerView {
    /// The height of the block; 0 for genesis.
    pub height: u64,
    /// The time of the block, in milliseconds since the Unix epoch; 0 for genesis.
    pub time_ms: u64,
    /// The digest of the block; the network id for genesis.
    pub block_digest: Digest,
    /// The latest block that advanced the accepted cut, or 0.
    pub checkpoint_height: u64,
    /// The number of the latest settlement, or 0.
    pub settlement_count: u64,
    /// Whether conflicting certificates have stopped maturing and payouts.
    pub is_halted: bool,
    /// The sum of the slashed bonds, less the rewards.
    pub forfeited: u128,
    /// One entry per member, in member order.
    pub accounts: Vec<AccountView>,
    /// Identifies this block and its ancestors.
    pub lineage: Lineage,
    /// The number of deposits and credits, including those whose ids a restore has lost.
    pub transfer_count: u64,
    /// The latest of them, oldest first, so that a backup that lacks them can be completed.
    pub recent_transfers: Vec<WalletTransfer>,
    /// The owners, the committees and their changes.
    pub governance: Arc<Governance>,
    /// The light accounts, which are not in `accounts`.
    pub light: LightAccounts,
    /// Empty, unless an earlier version signed the view.
    pub legacy_suffix: ViewSuffix,
}

impl BorshSerialize for LedgerView {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_governance = *self.governance != Governance::default();
        let flags = (u8::from(self.is_halted) * HALTED_FLAG)
            | (u8::from(has_governance) * GOVERNANCE_FLAG)
            | (u8::from(self.light.count() > 0) * LIGHT_FLAG)
            | self.legacy_suffix.get_flags();
        (self.get_stamp(), self.checkpoint_height, self.settlement_count, flags)
            .serialize(writer)?;
        (self.forfeited, &self.accounts, &self.lineage).serialize(writer)?;
        (self.transfer_count, &self.recent_transfers).serialize(writer)?;
        if has_governance {
            self.governance.serialize(writer)?;
        }
        if self.light.count() > 0 {
            self.light.serialize(writer)?;
        }
        self.legacy_suffix.write_fields(writer)
    }
}

impl BorshDeserialize for LedgerView {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let BlockStamp { height, time_ms, block_digest } = BlockStamp::deserialize_reader(reader)?;
        let (checkpoint_height, settlement_count, flags) =
            <(_, _, u8)>::deserialize_reader(reader)?;
        let (forfeited, accounts, lineage, transfer_count, recent_transfers) =
            BorshDeserialize::deserialize_reader(reader)?;
        let governance: Option<Governance> = (flags & GOVERNANCE_FLAG != 0)
            .then(|| Governance::deserialize_reader(reader))
            .transpose()?;
        let light = (flags & LIGHT_FLAG != 0).then(|| LightAccounts::deserialize_reader(reader));
        let light = light.transpose()?;
        if governance == Some(Governance::default()) || light == Some(LightAccounts::default()) {
            return Err(create_decode_error("a view has invalid flags"));
        }
        Ok(Self {
            height,
            time_ms,
            block_digest,
            checkpoint_height,
            settlement_count,
            is_halted: flags & HALTED_FLAG != 0,
            forfeited,
            accounts,
            lineage,
            transfer_count,
            recent_transfers,
            governance: governance.unwrap_or_default().into(),
            light: light.unwrap_or_default(),
            legacy_suffix: ViewSuffix::read_fields(
                reader,
                flags & !(HALTED_FLAG | GOVERNANCE_FLAG | LIGHT_FLAG),
            )?,
        })
    }
}

/// The fields of a [`LedgerView`] that every block changes. Most blocks change no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockStamp {
    height: u64,
    time_ms: u64,
    block_digest: Digest,
}

/// A view with only those light accounts that have changed since an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewChanges {
    /// Has no light account.
    view: LedgerView,
    light: LightChanges,
}

impl ViewChanges {
    /// Returns the number of changed light accounts.
    pub fn count_accounts(&self) -> usize {
        self.light.iter().count()
    }

    /// Returns the whole view, given the `earlier` one or a view between the two. With another, it returns
    /// `None` or a view that the ledger has not signed.
    pub fn expand(&self, earlier: &LedgerView) -> Option<LedgerView> {
        Some(LedgerView { light: earlier.light.with_changes(&self.light)?, ..self.view.clone() })
    }
}

impl LedgerView {
    /// Returns this view relative to that of the block `earlier`.
    pub fn create_changes(&self, earlier: BlockId) -> ViewChanges {
        let changed = self.light.iter_changed(self.find_common_height(earlier));
        let light = changed.map(|(account, entry)| (account, entry.clone())).collect();
        ViewChanges { view: self.omit_light_accounts(), light }
    }

    pub(super) fn omit_light_accounts(&self) -> Self {
        Self { light: LightAccounts::default(), ..self.clone() }
    }

    /// Returns a height up to which the chains of this view and of `block` are equal.
    fn find_common_height(&self, block: BlockId) -> u64 {
        if self.contains_block(block) { block.height } else { 0 }
    }

    /// Iterates over the members, and the light accounts that may differ in the view of the block `earlier`.
    pub fn iter_changed_accounts(
        &self,
        earlier: BlockId,
    ) -> impl Iterator<Item = (AccountId, &AccountView)> + Clone {
        let light = self.light.iter_changed(self.find_common_height(earlier));
        let members = (0..).map(AccountId).zip(&self.accounts);
        members.chain(light.map(|(account, entry)| (account, &entry.account)))
    }

    /// Iterates over all members and light accounts, in increasing order.
    pub fn iter_accounts(&self) -> impl Iterator<Item = (AccountId, &AccountView)> + Clone {
        self.iter_changed_accounts(BlockId::default())
    }

    /// Iterates over the members and light accounts with a seal under way, in increasing order.
    pub fn iter_sealing_accounts(&self) -> impl Iterator<Item = (AccountId, &AccountView)> + Clone {
        let members = (0..).map(AccountId).zip(&self.accounts);
        let light = self.light.iter_sealing().map(|account| (account, self.get_account(account)));
        members.filter(|(_, account)| account.seal.is_some()).chain(light)
    }

    /// Returns whether the network is dissolved and its last seal has ended, so that no chain can advance.
    pub fn is_final(&self) -> bool {
        self.governance.is_dissolved && self.iter_sealing_accounts().next().is_none()
    }

    /// Returns whether `member` is one of [`Self::iter_closed_accounts`].
    pub fn is_member_closed(&self, member: AccountId) -> bool {
        self.accounts.get(member.index()).is_some_and(|it| it.status != AccountStatus::Active)
    }

    /// Iterates over the members whose accounts are closing or closed.
    pub fn iter_closed_accounts(&self) -> impl Iterator<Item = AccountId> {
        let accounts = (0..).map(AccountId).zip(&self.accounts);
        accounts.filter(|(_, account)| account.status != AccountStatus::Active).map(|(id, _)| id)
    }

    /// Returns the state before the first block.
    pub fn from_genesis(membership: &Membership) -> Self {
        let founders =
            membership.registry.accounts().take(membership.config.ledger_payee().index());
        let founders: Vec<_> = founders.collect();
        let accounts = founders.iter().map(|&founder| membership.create_opening_account(founder));
        let version = membership.config.genesis().get_first_active_version();
        let upgrade = Upgrade::new(version, founders.iter().copied());
        Self {
            height: 0,
            time_ms: 0,
            block_digest: *membership.config.network_id(),
            checkpoint_height: 0,
            settlement_count: 0,
            is_halted: false,
            forfeited: 0,
            accounts: accounts.collect(),
            lineage: Lineage::default(),
            transfer_count: 0,
            recent_transfers: Vec::new(),
            governance: Arc::new(Governance { upgrade, ..Governance::default() }),
            light: LightAccounts::default(),
            legacy_suffix: ViewSuffix::default(),
        }
    }

    /// Returns the state of `account`, which may be any id, if the view has it.
    pub fn find_account(&self, account: AccountId) -> Option<&AccountView> {
        self.accounts.get(account.index()).or_else(|| Some(&self.light.get(account)?.account))
    }

    /// Returns the state of `account`. One that the view lacks is closed, and has no funds.
    pub fn get_account(&self, account: AccountId) -> &AccountView {
        self.find_account(account).unwrap_or_else(|| &UNKNOWN_ACCOUNT)
    }

    /// Returns whether `generation` of `payer` has started, so that no later freeze can take its key.
    pub fn has_started_generation(&self, payer: AccountId, generation: crate::Generation) -> bool {
        let account = self.get_account(payer);
        generation < account.generation
            || generation == account.generation && account.seal.is_none()
    }

    /// Returns the bond of `member` if that has returned to its wallet, and 0 otherwise.
    pub fn get_returned_bond(&self, membership: &Membership, member: AccountId) -> u64 {
        if let Some(entry) = self.light.get(member) {
            let is_returned = !entry.account.is_slashed;
            return u64::from(is_returned) * (entry.record.bond_minor - entry.account.bond);
        }
        let is_returned = self.governance.roster.is_unbonded(member);
        if is_returned { membership.registry.get_record(member).bond_minor } else { 0 }
    }

    /// Returns the firms that have left for good: their bonds are returned or slashed, and their keys count in no
    /// certificate that is evidence. They may no longer see the other firms' funds. The last committee of a dissolved
    /// network is not among them. `membership` must have this view's roster, or a later one.
    pub fn list_former_members(&self, membership: &Membership) -> MemberSet {
        let roster = &self.governance.roster;
        let bonded_epochs = self.governance.first_bonded_epoch.min(roster.epoch())..=roster.epoch();
        let is_former = |&(id, account): &(AccountId, &AccountView)| {
            (roster.is_unbonded(id) || account.is_slashed)
                && account.status == AccountStatus::Closed
                && !bonded_epochs.clone().any(|epoch| membership.is_endorser(epoch, id))
        };
        (0..).map(AccountId).zip(&self.accounts).filter(is_former).map(|(id, _)| id).collect()
    }

    /// Returns this view with the accounts of all `admitted` members, which later blocks have opened. Their
    /// wallets are empty. The ledger has not signed the result.
    pub fn with_admitted(&self, admitted: &[MemberRecord]) -> Self {
        let (mut view, roster) = (self.clone(), &self.governance.roster);
        let Some(added @ [_, ..]) = admitted.get(roster.admitted().len()..) else { return view };
        let placeholder = roster.admitted().is_empty().then_some(None);
        let records = placeholder.into_iter().chain(added.iter().map(Some));
        view.accounts.extend(records.map(|record| AccountView::from_record(record, 0)));
        Arc::make_mut(&mut view.governance).roster = roster.with_admitted(admitted).into();
        view
    }

    /// Returns the id of the block.
    pub fn get_block_id(&self) -> BlockId {
        self.lineage.get_block_id(self.height)
    }

    /// Returns the fields that every block changes.
    pub fn get_stamp(&self) -> BlockStamp {
        BlockStamp { height: self.height, time_ms: self.time_ms, block_digest: self.block_digest }
    }

    /// Returns the view after the block of `stamp`, if no block up to it changes anything else.
    pub fn with_stamp(&self, stamp: BlockStamp) -> Self {
        let BlockStamp { height, time_ms, block_digest } = stamp;
        Self { height, time_ms, block_digest, ..self.clone() }
    }

    /// Returns whether this view differs from `other` only in its [`BlockStamp`].
    pub fn has_same_state(&self, other: &Self) -> bool {
        other.omit_light_accounts().with_stamp(self.get_stamp()) == self.omit_light_accounts()
            && other.light.compute_digest() == self.light.compute_digest()
    }

    /// Returns whether `block` is this view's block or an ancestor of it.
    pub fn contains_block(&self, block: BlockId) -> bool {
        block.height <= self.height && self.lineage.get_block_id(block.height) == block
    }

    /// Returns whether a restore of this chain has discarded the block of `other`. A restore discards
    /// every earlier block that it does not continue, whether or not it has seen that block.
    pub fn has_discarded_view(&self, other: &Self) -> bool {
        let block = other.get_block_id();
        !self.contains_block(block) && self.lineage.supersedes(&other.lineage, block.run_id)
    }

    /// Returns whether a node that has acted on `earlier` may act on this view. Members never revert
    /// anything, so one that has acted on a discarded block waits until this chain has its effects.
    pub fn may_follow(&self, earlier: &Self) -> bool {
        (self.contains_block(earlier.get_block_id()) || self.has_discarded_view(earlier))
            && !self.reverts(earlier)
    }

    /// Returns whether this view lacks an irreversible effect that `other` shows.
    fn reverts(&self, other: &Self) -> bool {
        let list_counters = |account: &AccountView| {
            let flags = [account.is_slashed, account.closing_height.is_some()].map(u128::from);
            let indexes = [account.generation.into(), account.settled_next_sequence];
            let amounts = [
                account.deposited,
                account.released,
                account.withdrawn,
                account.rewarded,
                account.settled_outflow,
            ];
            amounts.into_iter().chain(indexes.map(u128::from)).chain(flags)
        };
        let counters = self.accounts.iter().flat_map(list_counters);
        let other_counters = other.accounts.iter().flat_map(list_counters);
        // A freeze resets the writer record.
        let key_changes = self.governance.roster.key_changes().iter();
        let new_changes = key_changes.skip(other.governance.roster.key_changes().len());
        let mut accounts = (0..).map(AccountId).zip(self.accounts.iter().zip(&other.accounts));
        // No block of one chain reverts anything, so light accounts are compared only across a restore.
        let mut other_light =
            other.light.iter_changed(match self.contains_block(other.get_block_id()) {
                true => u64::MAX,
                false => 0,
            });
        let reverts_light_account = |(account, other): (_, &Arc<LightAccount>)| {
            self.light.get(account).is_none_or(|own| {
                let mut pairs = list_counters(&own.account).zip(list_counters(&other.account));
                own.record != other.record || pairs.any(|(own, other)| own < other)
            })
        };
        counters.zip(other_counters).any(|(counter, other_counter)| counter < other_counter)
            || other_light.any(reverts_light_account)
            || accounts.any(|(id, (account, other_account))| {
                account.writer_record.ballot < other_account.writer_record.ballot
                    && new_changes.clone().all(|change| change.account != id)
            })
            || !self.governance.roster.extends(&other.governance.roster)
            || self.governance.first_bonded_epoch < other.governance.first_bonded_epoch
            || self.governance.upgrade.active_version < other.governance.upgrade.active_version
    }

    /// Returns the number of members' seals that have ended, or that a restore has replaced.
    pub fn count_ended_seals(&self) -> u64 {
        let count_seals = |account: &AccountView| {
            u64::from(account.generation).saturating_sub(account.seal.is_some().into())
        };
        self.accounts.iter().map(count_seals).sum()
    }
}
