//! The way back from a lost disk: continues from the latest view that the members' nodes hold.

mod election;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kupari_contract::{Contract, get_transfer_key};
use kupari_files::{HeightStore, read_uptime_ms};
use kupari_types::Committee;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::{BlockId, LedgerView, WalletTransfer};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

pub(crate) use self::election::ChainElection;
use crate::producer::{Producer, RECONNECT_TIME};
use crate::rollback::{RollbackDetector, is_block_lost};
use crate::storage::Storage;
use crate::{Config, Endpoint, http};

/// How long [`repeat_restore`] waits for a quorum.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(20);

/// What the operator accepts in a restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// The number of members that must follow the restored chain. `None` means a quorum, or fewer once a
    /// quorum has voted and the other members cannot change the winner.
    pub member_count: Option<usize>,
    /// Whether to go on without the ids of some deposits and credits.
    pub may_forget_ids: bool,
}

/// The result of [`restore_directory`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RestoreSummary {
    /// The block from which the ledger continues.
    pub height: u64,
    /// The number of members that follow its chain.
    pub member_count: usize,
    /// The number of blocks of other chains.
    pub discarded_block_count: u64,
    /// The number of deposits and credits that a repeat would execute again.
    pub forgotten_id_count: u64,
    /// An upper bound on the number of deposits and credits of other chains that were not kept.
    pub lost_transfer_count: u64,
}

/// Completes the `data_directory` of `config`, which may be old, damaged or empty. It listens in
/// place of the ledger until enough members have shown their latest blocks.
pub async fn restore_directory(config: &Config, options: RestoreOptions) -> Result<RestoreSummary> {
    let (committee, keys) = config.load_identity()?;
    let (max_count, quorum_size) = (committee.member_count(), committee.quorum_size());
    let required_count = options.member_count.unwrap_or(quorum_size);
    ensure!(
        (1..=max_count).contains(&required_count),
        "the member count is {required_count}, but must be 1 to {max_count}"
    );
    let restore = Restore::open(config, committee.into(), keys)?;
    let election = Arc::new(Mutex::new(restore.create_election()?));
    let count_members = |election: &ChainElection| match options.member_count {
        None if election.is_decided() => election.count_voters(),
        _ => election.find_winner().map_or(0, |(_, n)| n),
    };
    run_election(config, &restore, &election, required_count, count_members).await?;
    restore.commit_winner(&*election.lock().await, options.may_forget_ids)
}

/// Restores the `data_directory` of `config` again, if a block that its latest restore has missed
/// stopped the ledger. Returns `None` otherwise. Any member may withhold such a block, so this needs
/// no operator while a quorum follows the directory's chain, which shows that it is no stale copy.
pub(crate) async fn repeat_restore(config: &Config) -> Result<Option<RestoreSummary>> {
    let Some(lost_view) = RollbackDetector::new(config).read_lost_view()? else { return Ok(None) };
    let (committee, keys) = config.load_identity()?;
    let restore = Restore::open(config, committee.into(), keys)?;
    let view = restore.stored.as_ref().map(Contract::create_view);
    let Some(view) = view.filter(|view| is_missed_by_restore(view, &lost_view)) else {
        return Ok(None);
    };
    let election = Arc::new(Mutex::new(restore.create_election()?));
    let count_members = |election: &ChainElection| election.count_supporters(&view);
    let votes =
        run_election(config, &restore, &election, restore.committee.quorum_size(), count_members);
    timeout(REPEAT_TIMEOUT, votes).await.context("no quorum follows data_directory")??;
    restore.commit_winner(&*election.lock().await, false).map(Some)
}

/// Returns whether the chain of `view` lacks `lost_view` because of its latest restore.
fn is_missed_by_restore(view: &LedgerView, lost_view: &LedgerView) -> bool {
    is_block_lost(view, lost_view.get_block_id())
        && view.lineage.find_restore_height() >= Some(find_fork_height(view, lost_view))
        && !lost_view.has_discarded_block(view.get_block_id())
}

/// A locked data directory that is being restored.
struct Restore {
    committee: Arc<Committee>,
    keys: Arc<SecretKeys>,
    storage: Storage,
    rollback: RollbackDetector,
    /// Has the first block of the latest restore, and its age.
    height_store: HeightStore,
    /// The directory's own contract, unless its files are damaged.
    stored: Option<Contract>,
}

impl Restore {
    fn open(config: &Config, committee: Arc<Committee>, keys: Arc<SecretKeys>) -> Result<Self> {
        let mut storage = Storage::from_config(config, &committee)?;
        let stored = storage.read_intact_contract(&committee, &keys)?;
        let height_store = HeightStore::new(&config.data_directory, *committee.network_id(), 0);
        let rollback = RollbackDetector::new(config);
        Ok(Self { committee, keys, storage, rollback, height_store, stored })
    }

    /// Returns an election whose candidates are the views in the directory.
    fn create_election(&self) -> Result<ChainElection> {
        let mut election = ChainElection::new(self.committee.member_count());
        let views = self.stored.iter().map(Contract::create_view);
        views.chain(self.rollback.read_lost_view()?).for_each(|view| election.add_candidate(view));
        Ok(election)
    }

    /// Makes the directory continue the winner of `election`, and discards the other candidates.
    fn commit_winner(
        mut self,
        election: &ChainElection,
        may_forget_ids: bool,
    ) -> Result<RestoreSummary> {
        let (view, member_count) = election.find_winner().context("no node presented a view")?;
        let forks = election.candidates().iter().filter(|&fork| *fork != view);
        let forks = Vec::from_iter(forks.map(|fork| self.complete_fork(&view, fork)));
        let lost_transfer_count: u64 = forks.iter().map(|(_, lost_count)| lost_count).sum();
        ensure!(
            lost_transfer_count == 0 || may_forget_ids,
            "a discarded fork has up to {lost_transfer_count} deposits and credits that are neither \
             in its view nor in data_directory. Start from a backup of that fork, or pass \
             --forget-ids to kupari ledger restore and repeat them with their ids"
        );
        let stored = self.stored.take_if(|stored| stored.create_view() == *view);
        let unsigned_blocks = || election.attestations.iter_blocks();
        // One member could name any run, and so hide a later block that a stopped node holds. So a
        // restore from a signed view leaves this to a second one.
        let discards_unsigned_blocks =
            stored.is_some() || unsigned_blocks().any(|block| block == view.get_block_id());
        let mut contract = match stored {
            Some(mut contract) => {
                let restore_age = self.height_store.read_height();
                match election.is_restore_unseen(&self.committee, &view, restore_age) {
                    true => contract.restart_unfinished_seals(),
                    false => contract.restart_seals(),
                }
                contract
            }
            None => self.rebuild_contract(&view, may_forget_ids)?,
        };
        contract.add_backup_heads(election.find_cut(&view));
        contract.lineage_mut().mark_restore(view.height + 1);
        let (mut discarded_block_count, mut max_height) = (0, view.height);
        for (fork, _) in &forks {
            let fork_height = find_fork_height(&view, fork);
            contract.discard_fork(fork, fork_height);
            discarded_block_count += fork.height + 1 - fork_height;
            max_height = max_height.max(fork.height);
        }
        if discards_unsigned_blocks {
            let lost_blocks = unsigned_blocks().filter(|&block| !view.contains_block(block));
            contract.lineage_mut().truncate_runs(lost_blocks.map(|block| block.run_id));
        }
        // Nodes take only increasing heights, so the holder of a longer fork would ignore the next blocks.
        if max_height > view.height {
            let run_id = rand::random_range(1..=u64::MAX);
            contract.lineage_mut().start_run(BlockId { run_id, height: view.height + 1 });
            contract.skip_blocks(max_height - view.height);
            self.storage.discard_chain(None)?;
        }
        let (height, forgotten_id_count) = (view.height, contract.count_forgotten_ids());
        let uptime_ms = read_uptime_ms();
        // The restored state differs from the published one at this height, so it takes a new block.
        let producer =
            Producer::new(self.committee, self.keys, contract, self.storage, self.rollback)?;
        let producer = producer.produce_block(view.time_ms).context("cannot commit the restore")?;
        producer.get_shared().rollback.remove_marker()?;
        if let Err(error) = self.height_store.write_height(height + 1, uptime_ms) {
            tracing::warn!(%error, "cannot store the time of the restore");
        }
        Ok(RestoreSummary {
            height,
            member_count,
            discarded_block_count,
            forgotten_id_count,
            lost_transfer_count,
        })
    }

    /// Returns `fork` with the earlier transfers that the directory has of it in `recent_transfers`,
    /// and an upper bound on the number of those that neither it nor the chain of `view` has then.
    /// If the directory is a backup of that fork, its pending deposits are added too.
    fn complete_fork(&self, view: &LedgerView, fork: &LedgerView) -> (LedgerView, u64) {
        let (mut fork, fork_height) = (fork.clone(), find_fork_height(view, fork));
        let earlier_count = fork.transfer_count.saturating_sub(fork.recent_transfers.len() as u64);
        let mut known_count =
            count_transfers_below(view, fork_height).max(count_transfers_below(&fork, fork_height));
        if let Some(stored) = &self.stored {
            let stored_view = stored.create_view();
            let end_height = find_fork_height(&stored_view, &fork);
            let transfers = stored.transfers().iter().take(earlier_count as usize);
            let transfers = Vec::from_iter(transfers.take_while(|it| it.height < end_height));
            known_count = known_count.max(transfers.len() as u64);
            fork.recent_transfers.splice(..0, transfers.into_iter().copied());
            if fork.contains_block(stored_view.get_block_id()) && stored_view.height >= fork_height
            {
                add_unlisted_deposits(&mut fork, stored_view.discarded_funds.pending_deposits);
            }
        }
        // The restore that discarded a block has reported its lost transfers.
        let is_discarded = view.has_discarded_block(fork.get_block_id());
        (fork, if is_discarded { 0 } else { earlier_count.saturating_sub(known_count) })
    }

    /// Returns the contract after `view`. Changes the directory only if that succeeds.
    fn rebuild_contract(&mut self, view: &LedgerView, may_forget_ids: bool) -> Result<Contract> {
        let stored_view = self.stored.as_ref().map(Contract::create_view);
        let fork_height = stored_view.as_ref().map(|fork| find_fork_height(view, fork));
        let mut transfers = match &self.stored {
            Some(stored) => stored.transfers().to_vec(),
            None => self.storage.read_intact_transfers(view)?,
        };
        transfers.retain(|transfer| transfer.height < fork_height.unwrap_or(view.height + 1));
        let mut view = view.clone();
        if view.get_block_id().run_id == 0 {
            let genesis_view = LedgerView::from_genesis(&self.committee);
            view.complete_version_1(&genesis_view, stored_view.as_ref(), transfers.len() as u64);
        }
        let view = &view;
        let mut contract =
            Contract::from_view(self.committee.clone(), self.keys.clone(), view, transfers);
        if let Some((stored, fork_height)) = self.stored.as_ref().zip(fork_height) {
            contract.keep_backup_heads(stored, view, fork_height);
        }
        let missing_count = contract.count_forgotten_ids();
        ensure!(
            missing_count == 0 || may_forget_ids,
            "data_directory lacks the ids of {missing_count} deposits and credits, so a repeat of \
             one would move funds again. Start from a later backup, or pass --forget-ids to \
             kupari ledger restore"
        );
        self.storage.discard_chain(stored_view.as_ref().zip(fork_height))?;
        Ok(contract)
    }
}

/// Collects votes until every running node has had time to vote, and `count_members` returns at least
/// `required_count`.
async fn run_election(
    config: &Config,
    restore: &Restore,
    election: &Arc<Mutex<ChainElection>>,
    required_count: usize,
    count_members: impl Fn(&ChainElection) -> usize,
) -> Result<()> {
    let endpoint = Endpoint::bind(config, &restore.committee, &restore.keys)?;
    let router = http::create_restore_router(endpoint.access.clone(), election.clone());
    let wait_for_votes = async {
        let mut had_enough_votes = false;
        loop {
            // The node that has the latest block may connect after those that make up the count.
            sleep(if had_enough_votes { RECONNECT_TIME } else { RECONNECT_TIME / 5 }).await;
            let member_count = count_members(&*election.lock().await);
            tracing::info!(member_count, required_count, "collecting the members' latest blocks");
            let has_enough_votes = member_count >= required_count;
            if std::mem::replace(&mut had_enough_votes, has_enough_votes) && has_enough_votes {
                return;
            }
        }
    };
    tokio::select! {
        never = endpoint.serve(router) => match never {},
        () = wait_for_votes => Ok(()),
    }
}

/// Lists `deposits`, which were pending in an earlier block of `fork`, unless it has executed them.
/// A view of data version 5 lists no pending deposit, and only its complete transfers show which remain.
fn add_unlisted_deposits(fork: &mut LedgerView, mut deposits: Vec<WalletTransfer>) {
    let executed = &fork.recent_transfers;
    if fork.discarded_funds.pending_deposits.is_empty()
        && executed.len() as u64 >= fork.transfer_count
    {
        deposits.retain(|deposit| {
            executed.iter().all(|it| get_transfer_key(it) != get_transfer_key(deposit))
        });
        fork.discarded_funds.pending_deposits = deposits;
    }
}

/// Returns the number of transfers of `view` below `height`, or 0 if `recent_transfers` has none of them.
fn count_transfers_below(view: &LedgerView, height: u64) -> u64 {
    let later_count = view.recent_transfers.iter().rev().position(|it| it.height < height);
    later_count.map_or(0, |count| view.transfer_count.saturating_sub(count as u64))
}

/// Returns the height after the last block that the chains of both views have.
pub(crate) fn find_fork_height(view: &LedgerView, other: &LedgerView) -> u64 {
    let end_height = view.height.min(other.height) + 1;
    view.lineage
        .find_fork_height(&other.lineage)
        .map_or(end_height, |height| height.min(end_height))
}
