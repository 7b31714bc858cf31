//! The way back from a lost disk: continues from the latest view that the members' nodes hold.

mod election;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use kupari_contract::Contract;
use kupari_types::Committee;
use kupari_types::crypto::SecretKeys;
use kupari_types::ledger::LedgerView;
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::sleep;

pub(crate) use self::election::ChainElection;
use crate::producer::{Producer, RECONNECT_TIME};
use crate::rollback::RollbackDetector;
use crate::storage::Storage;
use crate::{Config, Endpoint, http};

/// What the operator accepts in a restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct RestoreOptions {
    /// The number of members that must follow the restored chain. `None` means a quorum.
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
    let (committee, rollback) = (Arc::new(committee), RollbackDetector::new(config));
    let mut storage = Storage::from_config(config, &committee)?;
    let stored = storage.read_intact_contract(&committee)?;
    let stored_view = stored.as_ref().map(Contract::create_view);

    let mut election = ChainElection::new(max_count);
    let known_views = stored_view.clone().into_iter().chain(rollback.read_lost_view());
    known_views.for_each(|view| election.add_candidate(view));
    let election = Arc::new(Mutex::new(election));
    let (view, member_count) =
        run_election(config, &committee, &keys, &election, required_count).await?;

    let mut contract = match stored {
        Some(contract) if stored_view.as_ref() == Some(&view) => contract,
        _ => {
            let fork_height = stored_view.as_ref().map(|fork| find_fork_height(&view, fork));
            let mut transfers = storage.read_intact_transfers(view.transfer_count as usize);
            transfers.retain(|transfer| transfer.height < fork_height.unwrap_or(view.height + 1));
            let contract = Contract::from_view(committee.clone(), &view, transfers);
            let missing_count = count_missing_ids(&view, &contract);
            ensure!(
                missing_count == 0 || options.may_forget_ids,
                "data_directory lacks the ids of {missing_count} deposits and credits, so a \
                 repeat of one would move funds again. Start from a later backup, or pass \
                 --forget-ids to kupari ledger restore"
            );
            storage.discard_chain(stored_view.as_ref().zip(fork_height))?;
            contract
        }
    };
    let mut discarded_block_count = 0;
    for fork in election.lock().await.candidates().iter().filter(|&fork| *fork != view) {
        let fork_height = find_fork_height(&view, fork);
        contract.lineage_mut().discard_fork(&fork.lineage, fork_height);
        discarded_block_count += fork.height + 1 - fork_height;
    }
    let forgotten_id_count = count_missing_ids(&view, &contract);
    // The restored state differs from the published one at this height, so it takes a new block.
    let producer = Producer::new(committee, keys, contract, storage, rollback)?;
    let producer = producer.produce_block(view.time_ms).context("cannot commit the restore")?;
    producer.get_shared().rollback.remove_marker()?;
    let height = view.height;
    Ok(RestoreSummary { height, member_count, discarded_block_count, forgotten_id_count })
}

/// Collects votes until every running node has had time to vote, and `required_count` members
/// follow one chain. Returns its latest view and the number of those members.
async fn run_election(
    config: &Config,
    committee: &Arc<Committee>,
    keys: &SecretKeys,
    election: &Arc<Mutex<ChainElection>>,
    required_count: usize,
) -> Result<(Arc<LedgerView>, usize)> {
    let endpoint = Endpoint::bind(config, committee, keys)?;
    let router = http::create_restore_router(endpoint.access.clone(), election.clone());
    let wait_for_winner = async {
        let mut has_enough_votes = false;
        loop {
            // The node that has the latest block may connect after those that make up the count.
            sleep(if has_enough_votes { RECONNECT_TIME } else { RECONNECT_TIME / 5 }).await;
            let winner = election.lock().await.find_winner();
            let member_count = winner.as_ref().map_or(0, |(_, member_count)| *member_count);
            tracing::info!(member_count, required_count, "collecting the members' latest blocks");
            match winner.filter(|_| member_count >= required_count) {
                Some(winner) if has_enough_votes => return winner,
                winner => has_enough_votes = winner.is_some(),
            }
        }
    };
    tokio::select! {
        never = endpoint.serve(router) => match never {},
        winner = wait_for_winner => Ok(winner),
    }
}

/// Returns the height after the last block that the chains of both views have.
fn find_fork_height(view: &LedgerView, other: &LedgerView) -> u64 {
    let end_height = view.height.min(other.height) + 1;
    view.lineage
        .find_fork_height(&other.lineage)
        .map_or(end_height, |height| height.min(end_height))
}

fn count_missing_ids(view: &LedgerView, contract: &Contract) -> u64 {
    view.transfer_count.saturating_sub(contract.transfers().len() as u64)
}
