//! The last block that each former member may read.
//!
//! The return of a bond settles one challenge window later. The ledger keeps the block after that for the firm, whose
//! nodes thus get its last statement whenever they run, and learn that it has left. No rule reads these files, and the
//! mirror lacks them: for a lost one, the ledger keeps a later block.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::encode;
use kupari_types::ledger::{BlockId, LedgerSigned, LedgerView, SealedRows};
use kupari_types::{AccountId, Cut, Membership};

use crate::rebase::MAX_WINDOW_DELAY_BLOCKS;
use crate::storage::{decode_checked, replace_checked_file};

/// All that a node needs to act on a block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct LastBlock {
    pub(crate) view: LedgerSigned<LedgerView>,
    pub(crate) accepted: Cut,
    pub(crate) sealed_rows: SealedRows,
}

/// How far a former member may follow the ledger.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Access {
    /// Its last block will be the first from this height on.
    Until(u64),
    /// That block is stored.
    Ended { block: BlockId, settlement_count: u64 },
}

pub(crate) struct FormerMembers {
    data_directory: PathBuf,
    accesses: Mutex<BTreeMap<AccountId, Access>>,
}

impl FormerMembers {
    pub(crate) fn new(data_directory: &Path) -> Self {
        Self { data_directory: data_directory.to_owned(), accesses: Mutex::default() }
    }

    /// Returns the access of `member`, if it is a former one.
    pub(crate) fn find_access(&self, member: AccountId) -> Option<Access> {
        self.lock_accesses().get(&member).copied()
    }

    /// Takes the durable block of `view`, before it is published. Blocks.
    pub(crate) fn add_block(
        &self,
        membership: &Membership,
        view: &LedgerView,
        create_last_block: impl Fn() -> LastBlock,
    ) {
        let genesis = membership.config.genesis();
        let delay =
            MAX_WINDOW_DELAY_BLOCKS.saturating_add(genesis.parameters.challenge_window_blocks);
        for member in view.list_former_members(membership).iter() {
            let known = self.find_access(member).or_else(|| Some(self.read_file(member).ok()?.0));
            let access = match known {
                Some(Access::Until(height)) if height <= view.height => {
                    let (block, settlement_count) = (view.get_block_id(), view.settlement_count);
                    let access = Access::Ended { block, settlement_count };
                    self.write_file(member, access, Some(create_last_block()))
                }
                Some(access @ Access::Until(_)) => access,
                Some(access @ Access::Ended { block, .. }) if view.contains_block(block) => access,
                _ => {
                    self.write_file(member, Access::Until(view.height.saturating_add(delay)), None)
                }
            };
            self.lock_accesses().insert(member, access);
        }
    }

    /// Returns the access and the last block that are stored for `member`. Blocks.
    pub(crate) fn read_file(&self, member: AccountId) -> Result<(Access, Option<LastBlock>)> {
        let path = self.get_path(member);
        decode_checked(&path, &std::fs::read(&path)?)
    }

    fn write_file(&self, member: AccountId, access: Access, block: Option<LastBlock>) -> Access {
        if let Err(error) = replace_checked_file(&self.get_path(member), &encode(&(access, block)))
        {
            tracing::warn!(%error, "cannot store the last block of a former member");
        }
        access
    }

    fn get_path(&self, member: AccountId) -> PathBuf {
        self.data_directory.join(format!("former-member-{}", member.0))
    }

    fn lock_accesses(&self) -> MutexGuard<'_, BTreeMap<AccountId, Access>> {
        self.accesses.lock().expect("no holder of the accesses panics")
    }
}
