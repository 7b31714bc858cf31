//! The block loop: select, execute, commit, and only then publish.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use axum::body::Bytes;
use kupari_contract::{Contract, DepositIndex, Mempool};
use kupari_files::{HeightStore, read_uptime_ms};
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::encode;
use kupari_types::ledger::api::AccountList;
use kupari_types::ledger::{
    AcceptedHeads, BlockId, LedgerSigned, LedgerView, SignedView, UpdateAnswer, UpdateQuery,
};
use kupari_types::{Committee, Cut, MemberId, MemberSet};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::clock::{BlockClock, Reading};
use crate::rollback::RollbackDetector;
use crate::settlements::SettlementDirectory;
use crate::storage::{BlockDirectory, Storage};

/// Every running node reconnects within this time after the ledger starts to listen.
pub(crate) const RECONNECT_TIME: Duration = Duration::from_secs(5);

/// The latest durable state, signed and encoded once for all readers.
pub(crate) struct Publication {
    pub(crate) view: Arc<LedgerView>,
    pub(crate) encoded_view: Bytes,
    pub(crate) accounts_json: Bytes,
    pub(crate) deposits: DepositIndex,
    signed_view: Arc<LedgerSigned<LedgerView>>,
    accepted: Cut,
    /// The views from this height on differ only in their stamps.
    unchanged_height: u64,
}

impl Publication {
    fn new(
        committee: &Committee,
        keys: &SecretKeys,
        contract: &Contract,
        previous: Option<&Self>,
    ) -> Result<Arc<Self>> {
        let view = contract.create_view();
        let signed_view = Arc::new(LedgerSigned::sign(committee, keys, view.clone()));
        let unchanged = previous.filter(|previous| previous.view.has_same_state(&view));
        // An earlier version may have published the stored block with a `legacy_suffix`.
        let may_differ = previous.is_none() && view.lineage.has_restore();
        let unchanged_height = unchanged
            .map_or(view.height + u64::from(may_differ), |previous| previous.unchanged_height);
        let mut deposits = previous.map(|previous| previous.deposits.clone()).unwrap_or_default();
        deposits.extend(committee, &view, contract.transfers());
        Ok(Arc::new(Self {
            deposits,
            encoded_view: encode(&signed_view).into(),
            accounts_json: serde_json::to_vec(&AccountList::from_view(committee, &view))?.into(),
            signed_view,
            accepted: contract.accepted_cut().clone(),
            unchanged_height,
            view: view.into(),
        }))
    }

    /// Answers `query`, which has at most one head index per member.
    pub(crate) fn create_update(&self, shared: &Shared, query: &UpdateQuery) -> UpdateAnswer {
        let is_unchanged = query.has_view
            && query.after.height >= self.unchanged_height
            && self.view.contains_block(query.after);
        let view = match is_unchanged {
            true => SignedView::create_unchanged(&self.signed_view),
            false => SignedView::Whole(self.signed_view.clone()),
        };
        let heads = (!query.head_indexes.is_empty()).then(|| {
            let block = self.view.get_block_id();
            let heads = AcceptedHeads::select(block, &self.accepted, &query.head_indexes);
            LedgerSigned::sign(&shared.committee, &*shared.keys, heads)
        });
        UpdateAnswer { view, heads }
    }
}

/// What the block loop shares with the HTTP handlers.
pub(crate) struct Shared {
    pub(crate) committee: Arc<Committee>,
    pub(crate) keys: Arc<SecretKeys>,
    pub(crate) blocks: BlockDirectory,
    pub(crate) settlements: SettlementDirectory,
    pub(crate) publication: watch::Sender<Arc<Publication>>,
    pub(crate) rollback: RollbackDetector,
    /// The members that have asked for an update since the previous block started.
    followers: Mutex<MemberSet>,
    /// Whether a member may have missed the latest settlement, from this process or an earlier one.
    is_settlement_check_due: AtomicBool,
    mempool: Mutex<Mempool>,
    clock: Mutex<BlockClock>,
}

impl Shared {
    pub(crate) fn get_publication(&self) -> Arc<Publication> {
        self.publication.borrow().clone()
    }

    /// Blocks while a fraud proof is verified, so call it outside the asynchronous threads.
    pub(crate) fn lock_mempool(&self) -> MutexGuard<'_, Mempool> {
        self.mempool.lock().expect("no holder of the mempool panics")
    }

    /// Notes that `member` has named a block that this ledger has not lost.
    pub(crate) fn add_follower(&self, member: MemberId) {
        self.lock_followers().insert(member);
    }

    fn lock_followers(&self) -> MutexGuard<'_, MemberSet> {
        self.followers.lock().expect("no holder of the followers panics")
    }

    /// Makes the next block check the files of the latest settlement.
    pub(crate) fn request_settlement_check(&self) {
        self.is_settlement_check_due.store(true, Ordering::Relaxed);
    }

    pub(crate) fn lock_clock(&self) -> MutexGuard<'_, BlockClock> {
        self.clock.lock().expect("no holder of the clock panics")
    }
}

pub(crate) struct Producer {
    shared: Arc<Shared>,
    contract: Contract,
    storage: Storage,
    /// Whether more than f members had asked for the previous block, if this process produced it.
    was_followed: Option<bool>,
}

impl Producer {
    /// Starts a new run after the latest block of `contract`.
    pub(crate) fn new(
        committee: Arc<Committee>,
        keys: Arc<SecretKeys>,
        mut contract: Contract,
        storage: Storage,
        rollback: RollbackDetector,
    ) -> Result<Self> {
        let publication = Publication::new(&committee, &keys, &contract, None)?;
        let view = publication.view.clone();
        let run_id = rand::random_range(1..=u64::MAX);
        contract.lineage_mut().start_run(BlockId { run_id, height: view.height + 1 });
        let clock = BlockClock::new(committee.member_count(), view.time_ms, Instant::now().into());
        let shared = Shared {
            keys,
            rollback,
            settlements: storage.settlements.clone(),
            blocks: storage.blocks.clone(),
            publication: watch::Sender::new(publication),
            followers: Mutex::default(),
            is_settlement_check_due: true.into(),
            mempool: Mutex::new(Mempool::new(committee.clone(), view)),
            clock: Mutex::new(clock),
            committee,
        };
        Ok(Self { shared: Arc::new(shared), contract, storage, was_followed: None })
    }

    pub(crate) fn get_shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    /// Blocks start at least one interval apart, also across a restart, and missed ones are not
    /// made up. So a window of k blocks lasts at least k intervals, which closing relies on.
    pub(crate) async fn run(mut self, data_directory: &Path) -> Result<()> {
        let interval_ms = self.shared.committee.genesis().parameters.block_interval_ms;
        let interval = Duration::from_millis(interval_ms);
        let delay =
            compute_start_delay(data_directory, &self.shared.get_publication().view, interval);
        let mut start = Instant::now() + delay;
        loop {
            sleep_until(start).await;
            start = Instant::now() + interval;
            let time_ms = self.shared.lock_clock().choose_block_time(Reading::read_system_clock());
            self = tokio::task::spawn_blocking(move || self.produce_block(time_ms)).await??;
        }
    }

    /// Starts a new run if the members have stopped or resumed following the ledger.
    ///
    /// A process that is resumed from a memory snapshot repeats heights. A member that connects proves
    /// that, but only until the process passes its height. So the blocks that are produced without
    /// the members need another run than those that they may have fetched.
    fn update_run(&mut self, time_ms: u64) {
        let follower_count = std::mem::take(&mut *self.shared.lock_followers()).len();
        let is_followed = follower_count > self.shared.committee.fault_tolerance();
        if self.was_followed.replace(is_followed) == Some(!is_followed) {
            // The snapshot includes the state of the random number generator.
            let run_id = (rand::random::<u64>() ^ time_ms).clamp(1, u64::MAX - 1);
            let height = self.shared.get_publication().view.height + 1;
            self.contract.lineage_mut().start_run(BlockId { run_id, height });
        }
    }

    /// Settles again if the latest settlement is lost, so that its payments get a statement.
    fn repeat_lost_settlement(&mut self) -> Result<()> {
        let (settlements, view) = (&self.shared.settlements, &self.shared.get_publication().view);
        if !settlements.is_latest_lost(view)? {
            return Ok(());
        }
        if !view.is_halted {
            self.contract.repeat_settlement();
        } else if let Some(checkpoint_height) = settlements.find_matured_height(view)? {
            self.contract.repeat_halted_settlement(checkpoint_height);
        }
        Ok(())
    }

    pub(crate) fn produce_block(mut self, time_ms: u64) -> Result<Self> {
        self.update_run(time_ms);
        if self.shared.is_settlement_check_due.swap(false, Ordering::Relaxed)
            && self.repeat_lost_settlement().is_err()
        {
            self.shared.request_settlement_check();
        }
        let Shared { committee, keys, settlements, .. } = &*self.shared;
        let start = Instant::now();
        let transactions = self.shared.lock_mempool().select_transactions();
        let executed = self.contract.execute_block(time_ms, transactions);
        let height = executed.block.height;
        let block = LedgerSigned::sign(committee, &**keys, executed.block.clone());
        settlements.record_block(committee, &executed, self.contract.accepted_cut())?;
        self.storage.commit_block(height, &block, &self.contract)?;
        let previous = self.shared.get_publication();
        // A halt cancels the window that was to replace a lost settlement.
        if executed.view.is_halted && !previous.view.is_halted {
            self.shared.request_settlement_check();
        }
        let publication = Publication::new(committee, keys, &self.contract, Some(&previous))?;
        // Under one lock, so a client that sees either the view or an outcome can see the other.
        let mut mempool = self.shared.lock_mempool();
        mempool.finish_block(&executed);
        self.shared.publication.send_replace(publication);
        drop(mempool);
        if !executed.statuses.is_empty() {
            tracing::info!(
                height,
                executed_count = executed.statuses.len(),
                applied_count = executed.block.transactions.len(),
                duration_ms = start.elapsed().as_millis(),
                "committed a block"
            );
        }
        Ok(self)
    }
}

/// Returns the delay of the block after `view`. The `interval` counts from this boot's first start
/// with `view`, which `data_directory` records, so frequent restarts do not stop the blocks.
fn compute_start_delay(data_directory: &Path, view: &LedgerView, interval: Duration) -> Duration {
    if view.height == 0 {
        return Duration::ZERO;
    }
    let store = HeightStore::from_block(data_directory, view.block_digest);
    if let Some((_, age_ms)) = store.read_height() {
        // Nodes prove a rollback and report their clocks before there is a new block.
        let min_delay = RECONNECT_TIME.min(interval);
        return interval.saturating_sub(Duration::from_millis(age_ms)).max(min_delay);
    }
    if let Err(error) = store.write_height(view.height, read_uptime_ms()) {
        tracing::warn!(%error, "cannot store the start time in data_directory");
    }
    interval
}

#[cfg(test)]
mod tests;
