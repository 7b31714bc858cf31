//! Rebuilds the ledger after the loss of both copies, from the latest view that the members' nodes
//! hold, their cuts, and a backup if there is one. It continues one chain, and merges nothing.
//!
//! A quorum of members includes an honest endorser of every certified payment. So the latest view
//! of a quorum has every deposit that such a payment spends.

mod collector;
mod directory;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_contract::{Contract, IncompleteCut};
use kupari_types::LatestMembership;
use kupari_types::Membership;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::LedgerView;
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use self::collector::Chain;
pub(crate) use self::collector::{Collector, CutSource};
pub(crate) use self::directory::commit_base_block;
use self::directory::{read_intact_contract, read_intact_transfers};
use crate::clock::Reading;
use crate::mirror::refill_copies;
use crate::producer::RECONNECT_TIME;
use crate::rollback::RollbackDetector;
use crate::storage::{Storage, decode_contract_state, open_storage};
use crate::{Config, Endpoint, http};

/// What the operator accepts in a restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// The number of members that must follow the restored chain. `None` means a quorum.
    pub member_count: Option<usize>,
    /// Whether to go on without the ids of some deposits and credits.
    pub may_forget_ids: bool,
    /// Whether to go on although a node has presented a block of another chain.
    pub may_discard_forks: bool,
}

/// The result of [`restore_directory`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct RestoreSummary {
    /// The block from which the ledger continues.
    pub height: u64,
    /// The number of members that follow its chain.
    pub member_count: usize,
    /// The number of blocks of other chains. Their transactions are lost.
    pub discarded_block_count: u64,
    /// The number of deposits and credits that a repeat would execute again.
    pub forgotten_id_count: u64,
}

/// Completes the `data_directory` of `config`, which may be old, damaged or empty. It listens in
/// place of the ledger until enough members have presented their latest blocks and their cuts.
pub async fn restore_directory(config: &Config, options: RestoreOptions) -> Result<RestoreSummary> {
    let (membership, keys) = config.load_identity()?;
    let required_count = options.member_count;
    ensure!(required_count != Some(0), "the member count is 0, but must be at least 1");
    // The restored chain supersedes the mirror's, so it must include all that the mirror has.
    let cloned_config = config.clone();
    tokio::task::spawn_blocking(move || refill_copies(&cloned_config)).await??;
    let restore = Restore::open(config, membership.into(), keys)?;
    let collector = Arc::new(Mutex::new(restore.create_collector()?));
    // No node presents a view that the collector has, so those must supply their keys here.
    let latest = LatestMembership::new(restore.membership.clone());
    for chain in &collector.lock().await.chains {
        latest.update(&restore.membership.with_roster(&chain.view.governance.roster));
    }
    let endpoint = Endpoint::bind(config, latest, &restore.keys)?;
    let router = http::create_restore_router(endpoint.access.clone(), collector.clone());
    tokio::select! {
        never = endpoint.serve(router) => match never {},
        result = wait_for_members(&restore.membership, &collector, required_count) => result?,
    }
    restore.commit_chain(&*collector.lock().await, options)
}

/// Restores the `data_directory` of `config` again if an earlier version has left a restore unfinished.
pub(crate) async fn finish_legacy_restore(config: &Config) -> Result<()> {
    let (membership, keys) = config.load_identity()?;
    let membership = Arc::new(membership);
    let state = open_storage(config.get_paths(), &membership, &keys)?.state().to_vec();
    // The state alone shows it. The files of the transfers may need the mirror.
    let stored = decode_contract_state(&state)
        .map(|state| Contract::from_state(membership, keys, state, Vec::new()));
    if stored.is_some_and(|contract| contract.find_unfinished_restore().is_some()) {
        tracing::warn!("finishing the restore that an earlier version started");
        let summary = restore_directory(config, RestoreOptions::default()).await?;
        tracing::info!(?summary, "restored data_directory");
    }
    Ok(())
}

/// Waits until `required_count` members follow one chain, their cuts suffice to continue it, and every
/// running node has had time to present a later block. The default is a quorum of that chain's committee.
/// Fails if that committee has fewer members, once a quorum has shown that it is the latest one.
async fn wait_for_members(
    membership: &Arc<Membership>,
    collector: &Mutex<Collector>,
    required_count: Option<usize>,
) -> Result<()> {
    let (mut deadline, mut committee_size) = (None, 0);
    while deadline.is_none_or(|deadline| Instant::now() < deadline) {
        sleep(RECONNECT_TIME / 5).await;
        let mut collector = collector.lock().await;
        let chain = collector.find_main_chain();
        let roster = chain.map_or(membership.roster(), |chain| &chain.view.governance.roster);
        let membership = membership.with_roster(roster);
        let member_count =
            chain.map_or(0, |chain| membership.committee.count_members(&chain.followers));
        committee_size = membership.committee.member_count();
        let required_count = (required_count.filter(|&count| count <= committee_size))
            .unwrap_or(membership.committee.quorum_size());
        tracing::info!(member_count, required_count, "collecting the members' latest blocks");
        let heads = collector.check_heads().inspect_err(|&IncompleteCut(member)| {
            let member = membership.registry.get_name(member);
            tracing::info!(
                member,
                "waiting for a node with this member's seal or settled payments"
            );
        });
        deadline = (member_count >= required_count && heads.is_ok())
            .then(|| deadline.unwrap_or_else(|| Instant::now() + RECONNECT_TIME));
    }
    let required_count = required_count.unwrap_or(0);
    ensure!(
        required_count <= committee_size,
        "the member count is {required_count}, but must be 1 to {committee_size}"
    );
    Ok(())
}

/// A locked data directory that is being restored.
struct Restore {
    membership: Arc<Membership>,
    keys: Arc<SecretKeys>,
    storage: Storage,
    rollback: RollbackDetector,
    /// The directory's own contract, unless its files are damaged.
    stored: Option<Contract>,
}

impl Restore {
    fn open(config: &Config, membership: Arc<Membership>, keys: Arc<SecretKeys>) -> Result<Self> {
        let storage = open_storage(config.get_paths(), &membership, &keys)?;
        let stored = read_intact_contract(&storage, &membership, &keys)?;
        let membership = stored.as_ref().map_or(membership, |it| it.membership().clone());
        Ok(Self { membership, keys, storage, rollback: RollbackDetector::new(config), stored })
    }

    /// Returns a collector with the views and heads in the directory.
    fn create_collector(&self) -> Result<Collector> {
        let mut collector = Collector::new(self.membership.clone(), self.keys.clone());
        let views = self.stored.iter().map(Contract::create_view);
        views.chain(self.rollback.read_lost_view()?).for_each(|view| collector.add_view(view));
        if let Some(stored) = &self.stored {
            let cut = stored.accepted_cut();
            let entries = cut.iter_payers().filter_map(|payer| cut.get_entry(payer));
            let legacy = stored.find_unfinished_restore().map(|it| it.backup_entries.clone());
            for entry in entries.chain(legacy.unwrap_or_default()) {
                collector.heads.insert_entry(&entry).context("a stored head is invalid")?;
            }
        }
        Ok(collector)
    }

    /// Makes the directory continue the main chain of `collector`. A refusal changes nothing.
    fn commit_chain(
        mut self,
        collector: &Collector,
        options: RestoreOptions,
    ) -> Result<RestoreSummary> {
        let Chain { view, followers } =
            collector.find_main_chain().context("no node presented a view")?;
        let stored_view = self.stored.as_ref().map(Contract::create_view);
        if let Some(stored_view) = stored_view.filter(|it| !view.contains_block(it.get_block_id()))
        {
            anyhow::bail!(
                "data_directory forks from the members' chain at block {}. Replace it with an earlier \
                 backup or an empty directory, empty the mirror's, and later repeat its deposits and \
                 credits with their ids",
                find_fork_height(view, &stored_view)
            );
        }
        let views = || collector.chains.iter().map(|chain| &chain.view);
        let forks = views().filter(|fork| !view.has_discarded_view(fork));
        let discarded_block_count =
            forks.map(|fork| fork.height + 1 - find_fork_height(view, fork)).sum();
        ensure!(
            discarded_block_count == 0 || options.may_discard_forks,
            "the ledger has forked: {} members follow block {}, but nodes hold {discarded_block_count} \
             blocks of another chain. Pass --discard-forks to kupari ledger restore to lose those \
             blocks, and repeat their deposits, credits and closings",
            followers.len(),
            view.height
        );
        let mut contract = self.rebuild_contract(view, collector, options.may_forget_ids)?;
        // The time orders this restore after those of which no node has presented a block.
        let max_epoch = views().map(|view| view.lineage.get_restore_epoch()).max().unwrap_or(0);
        contract.start_restore(Reading::read_system_clock().unix_ms.max(max_epoch + 1));
        let summary = RestoreSummary {
            height: view.height,
            member_count: followers.len(),
            discarded_block_count,
            forgotten_id_count: contract.count_forgotten_ids(),
        };
        // The restored state differs from the published one at this height, so it takes a new block.
        let identity = (&*self.membership, &*self.keys);
        commit_base_block(&mut self.storage, identity, &mut contract, view.time_ms, Vec::new())
            .context("cannot commit the restore")?;
        self.rollback.remove_marker()?;
        Ok(summary)
    }

    /// Returns the contract after `view`, which descends from the stored block.
    fn rebuild_contract(
        &mut self,
        view: &LedgerView,
        collector: &Collector,
        may_forget_ids: bool,
    ) -> Result<Contract> {
        let transfers = match &self.stored {
            Some(stored) => stored.transfers().to_vec(),
            None => read_intact_transfers(&self.storage, view)?,
        };
        let contract = Contract::rebuild(self.keys.clone(), view, &collector.heads, transfers)?;
        let accepted_count = self.stored.as_ref().map_or(0, Contract::count_forgotten_ids);
        let missing_count = contract.count_forgotten_ids();
        ensure!(
            missing_count <= accepted_count || may_forget_ids,
            "data_directory lacks the ids of {missing_count} deposits and credits, so a repeat of \
             one would move funds again. Start from a later backup, or pass --forget-ids to \
             kupari ledger restore"
        );
        let legacy = self.stored.as_ref().and_then(Contract::find_unfinished_restore);
        for deposit in legacy.iter().flat_map(|restore| &restore.pending_transfers) {
            let (member, amount_minor) =
                (self.membership.registry.get_name(deposit.member), deposit.amount);
            tracing::warn!(
                member,
                amount_minor,
                "dropping a deferred deposit; repeat it with its id"
            );
        }
        Ok(contract)
    }
}

/// Returns the height after the last block that the chains of both views have.
fn find_fork_height(view: &LedgerView, other: &LedgerView) -> u64 {
    let end_height = view.height.min(other.height) + 1;
    view.lineage
        .find_fork_height(&other.lineage)
        .map_or(end_height, |height| height.min(end_height))
}
