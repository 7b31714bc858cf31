//! The block loop: select, execute, commit, and only then publish.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::body::Bytes;
use kupari_contract::{Contract, DepositIndex, ExecutedBlock, IncomingIndex, Mempool};
use kupari_mirror::{Catalog, Commit, Disk, FileName, Head};
use kupari_types::crypto::SecretKeys;
use kupari_types::encoding::{encode, encode_extension};
use kupari_types::ledger::api::AccountList;
use kupari_types::ledger::{
    AcceptedHeads, BlockId, LedgerSigned, LedgerView, SealedRows, SignedView, UpdateQuery,
};
use kupari_types::{AccountId, Cut, Digest, LatestMembership, MemberSet, Membership};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout};

use crate::Config;
use crate::clock::{BlockClock, Reading};
use crate::former_members::{FormerMembers, LastBlock};
use crate::lost_blocks::{ChainEvidence, DigestFile};
use crate::mirror::MirroredStore;
use crate::rebase::rebase_chain;
use crate::rollback::RollbackDetector;
use crate::settlements::{SettlementReader, encode_settlement_files};
use crate::shared_body::SharedBody;
use crate::start_delay::wait_for_first_block;
use crate::storage::{
    DataDirectory, decode_contract, encode_state, encode_transfer_files, open_storage,
};

/// Every running node reconnects within this time after the ledger starts to listen.
pub(crate) const RECONNECT_TIME: Duration = Duration::from_secs(5);
/// How long a request waits for the mirror.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

/// Nearly all nodes have one of the latest few blocks, or none.
const MAX_ENCODED_UPDATE_COUNT: usize = 8;
/// What follows the view in an answer without heads: the tag of `None`, and no extension.
const NO_HEADS: [u8; 1] = [0];

/// The block whose view a node has, if it gets only the changes since.
type ViewBase = Option<BlockId>;

/// The encoding of an [`UpdateAnswer`](kupari_types::ledger::UpdateAnswer).
pub(crate) enum EncodedUpdate {
    /// The view, and the rest.
    Parts([Bytes; 2]),
    /// A changed view without heads, which every node fetches.
    Shared(Arc<SharedBody>),
}

/// The latest durable state, signed and encoded once for all readers.
pub(crate) struct Publication {
    pub(crate) view: Arc<LedgerView>,
    /// Filled on first use, because it has every light account.
    encoded_view: OnceLock<SharedBody>,
    /// Filled on first use, and shared by the publications with one roster.
    encoded_roster: Arc<OnceLock<Bytes>>,
    /// The latest answers to an [`UpdateQuery`] without `head_indexes`, oldest first.
    encoded_updates: Mutex<VecDeque<(ViewBase, Arc<SharedBody>)>>,
    pub(crate) accounts_json: Bytes,
    pub(crate) deposits: DepositIndex,
    pub(crate) incoming: IncomingIndex,
    signed_view: Arc<LedgerSigned<LedgerView>>,
    accepted: Cut,
    sealed_rows: SealedRows,
    catalog: Arc<Catalog>,
    /// The views from this height on differ only in their stamps.
    unchanged_height: u64,
}

impl Publication {
    fn new(
        membership: &Membership,
        keys: &SecretKeys,
        Chain { contract, catalog, .. }: &Chain,
        previous: Option<&Self>,
    ) -> Result<Arc<Self>> {
        let view = contract.create_view();
        let signed_view = Arc::new(LedgerSigned::sign(membership, keys, view.clone()));
        let unchanged = previous.filter(|previous| previous.view.has_same_state(&view));
        // An earlier version may have published the stored block with a `legacy_suffix`.
        let may_differ = previous.is_none() && view.lineage.has_restore();
        let unchanged_height = unchanged
            .map_or(view.height + u64::from(may_differ), |previous| previous.unchanged_height);
        let mut deposits = previous.map(|previous| previous.deposits.clone()).unwrap_or_default();
        deposits.extend(membership, &view, contract.transfers());
        let mut incoming = previous.map(|previous| previous.incoming.clone()).unwrap_or_default();
        incoming.update(contract.accepted_cut());
        membership.registry.light().insert_all(&view.light);
        Ok(Arc::new(Self {
            deposits,
            incoming,
            encoded_view: OnceLock::new(),
            encoded_roster: (previous
                .filter(|it| it.view.governance.roster == view.governance.roster))
            .map_or_else(Arc::default, |previous| previous.encoded_roster.clone()),
            encoded_updates: Mutex::default(),
            accounts_json: serde_json::to_vec(&AccountList::from_view(membership, &view))?.into(),
            signed_view,
            accepted: contract.accepted_cut().clone(),
            sealed_rows: contract.sealed_rows().clone(),
            catalog: catalog.clone(),
            unchanged_height,
            view: view.into(),
        }))
    }

    fn update_former_members(&self, membership: &Membership, former_members: &FormerMembers) {
        former_members.add_block(membership, &self.view, || LastBlock {
            view: LedgerSigned::clone(&self.signed_view),
            accepted: self.accepted.clone(),
            sealed_rows: self.sealed_rows.clone(),
        });
    }

    pub(crate) fn encode_view(&self) -> &SharedBody {
        self.encoded_view.get_or_init(|| SharedBody::new(encode(&self.signed_view)))
    }

    pub(crate) fn encode_roster(&self) -> Bytes {
        self.encoded_roster.get_or_init(|| encode(&self.view.governance.roster).into()).clone()
    }

    /// Encodes a [`SignedView`] and [`NO_HEADS`] once for all nodes. With 20,000 changed accounts it has megabytes.
    fn encode_update_view(&self, base: ViewBase) -> Arc<SharedBody> {
        let mut cache = self.encoded_updates.lock().expect("no holder of the cache panics");
        if let Some((_, body)) = cache.iter().find(|(cached_base, _)| *cached_base == base) {
            return body.clone();
        }
        let mut bytes = encode(&match base {
            Some(block) => SignedView::create_changed(&self.signed_view, block),
            None => SignedView::Whole(self.signed_view.clone()),
        });
        bytes.extend(NO_HEADS);
        if cache.len() == MAX_ENCODED_UPDATE_COUNT {
            cache.pop_front();
        }
        let body = Arc::new(SharedBody::new(bytes));
        cache.push_back((base, body.clone()));
        body
    }

    /// Returns the answer to `query`.
    pub(crate) fn encode_update(&self, shared: &Shared, query: &UpdateQuery) -> EncodedUpdate {
        let is_unchanged = query.has_view
            && query.after.height >= self.unchanged_height
            && self.view.contains_block(query.after);
        let view = if is_unchanged {
            encode(&SignedView::create_unchanged(&self.signed_view)).into()
        } else {
            let body = self.encode_update_view(
                (query.has_view && self.view.light.count() > 0).then_some(query.after),
            );
            if query.head_indexes.is_none() {
                return EncodedUpdate::Shared(body);
            }
            body.bytes.slice(..body.bytes.len() - NO_HEADS.len())
        };
        let block = self.view.get_block_id();
        EncodedUpdate::Parts([
            view,
            shared.encode_heads(query, block, &self.accepted, &self.sealed_rows),
        ])
    }
}

/// What the block loop shares with the HTTP handlers.
pub(crate) struct Shared {
    /// As of the latest publication.
    pub(crate) membership: LatestMembership,
    pub(crate) keys: Arc<SecretKeys>,
    pub(crate) directory: DataDirectory,
    pub(crate) store: Arc<MirroredStore>,
    pub(crate) publication: watch::Sender<Arc<Publication>>,
    pub(crate) rollback: RollbackDetector,
    pub(crate) former_members: FormerMembers,
    /// The members that have asked for an update since the previous block started.
    followers: Mutex<MemberSet>,
    evidence: Mutex<ChainEvidence>,
    mempool: Mutex<Mempool>,
    clock: Mutex<BlockClock>,
}

impl Shared {
    pub(crate) fn get_publication(&self) -> Arc<Publication> {
        self.publication.borrow().clone()
    }

    /// Returns what follows the view in the answer to `query`, from the `accepted` cut and the `rows` of `block`.
    pub(crate) fn encode_heads(
        &self,
        query: &UpdateQuery,
        block: BlockId,
        accepted: &Cut,
        rows: &SealedRows,
    ) -> Bytes {
        let mut sealed_rows = Vec::new();
        let heads = query.head_indexes.as_ref().map(|head_indexes| {
            let heads = AcceptedHeads::select(block, accepted, head_indexes);
            sealed_rows = rows.select(&heads.entries);
            LedgerSigned::sign(&self.membership.get(), &*self.keys, heads)
        });
        let mut suffix = encode(&heads);
        encode_extension(&sealed_rows, &mut suffix).expect("writing to a Vec cannot fail");
        suffix.into()
    }

    /// Blocks while a fraud proof is verified, so call it outside the asynchronous threads.
    pub(crate) fn lock_mempool(&self) -> MutexGuard<'_, Mempool> {
        self.mempool.lock().expect("no holder of the mempool panics")
    }

    /// Notes that `member` has named a block that this ledger has not lost.
    pub(crate) fn add_follower(&self, member: AccountId) {
        if self.membership.get().committee.contains(member) {
            self.lock_followers().insert(member);
        }
    }

    /// Returns the number of members that have asked for an update since the previous block started.
    pub(crate) fn count_followers(&self) -> usize {
        self.lock_followers().len()
    }

    pub(crate) fn lock_evidence(&self) -> MutexGuard<'_, ChainEvidence> {
        self.evidence.lock().expect("no holder of the evidence panics")
    }

    /// Returns whether the chain of the `latest` view has `block`, with its `digest` if that is known.
    pub(crate) fn has_block(
        &self,
        latest: &LedgerView,
        block: BlockId,
        digest: Option<Digest>,
    ) -> bool {
        latest.contains_block(block)
            && !digest.is_some_and(|it| self.lock_evidence().has_other_block(block.height, it))
    }

    fn lock_followers(&self) -> MutexGuard<'_, MemberSet> {
        self.followers.lock().expect("no holder of the followers panics")
    }

    /// Returns a publication that no block published before this call exceeds, even if this process
    /// was resumed from a memory snapshot or has been replaced.
    pub(crate) async fn confirm_publication(&self) -> Result<Arc<Publication>> {
        let confirmation = async {
            let (head, mut publications) =
                (self.store.confirm_head().await?, self.publication.subscribe());
            Ok(publications.wait_for(|latest| latest.view.height >= head.height).await?.clone())
        };
        (timeout(CONFIRMATION_TIMEOUT, confirmation).await)
            .with_context(|| format!("the mirror did not answer within {CONFIRMATION_TIMEOUT:?}"))?
    }

    /// Returns a blocking reader of the settlements up to `publication`.
    pub(crate) fn create_settlement_reader<'a>(
        &self,
        publication: &'a Publication,
    ) -> SettlementReader<'a, impl Fn(FileName, Digest) -> Result<Vec<u8>>> {
        let read_file = |name, digest| match self.directory.read_intact_file(name, digest) {
            Some(contents) => Ok(contents),
            None => self.store.read_file(name),
        };
        SettlementReader { catalog: &publication.catalog, read_file }
    }

    pub(crate) fn lock_clock(&self) -> MutexGuard<'_, BlockClock> {
        self.clock.lock().expect("no holder of the clock panics")
    }
}

/// A stored head, and what it describes.
struct Chain {
    head: Head,
    contract: Contract,
    catalog: Arc<Catalog>,
}

impl Chain {
    /// Waits until both copies of `store` have the same head.
    async fn load(
        store: &Arc<MirroredStore>,
        membership: &Arc<Membership>,
        keys: &Arc<SecretKeys>,
    ) -> Result<Self> {
        let (membership, keys) = (membership.clone(), keys.clone());
        let common_version = store.common_version.clone();
        let call = store.repeat_call(move |primary| {
            let mut load_chain = || -> Result<Self> {
                let head = match primary.confirm_head() {
                    Err(_) if primary.has_lost_history() => {
                        let version = common_version.load(Ordering::Relaxed);
                        rebase_chain(primary, (&membership, &keys), version)?;
                        primary.confirm_head()?
                    }
                    result => result?,
                };
                let state = primary.store().state().to_vec();
                let read_file = |name| Ok(primary.read_file(name)?);
                let contract = decode_contract(&state, read_file, &membership, &keys)?;
                Ok(Self { head, contract, catalog: primary.catalog().clone() })
            };
            match load_chain() {
                Ok(chain) => Ok(Ok(chain)),
                Err(error) => error.downcast().map_or_else(|error| Ok(Err(error)), Err),
            }
        });
        call.await?.0
    }
}

pub(crate) struct Producer {
    shared: Arc<Shared>,
    chain: Chain,
    digest_file: DigestFile,
    /// Whether more than f members had asked for the previous block, if this process produced it.
    was_followed: Option<bool>,
    /// Whether the latest settlement of the loaded chain may be a gap.
    is_gap_check_due: bool,
}

impl Producer {
    /// Waits for the mirror, and continues the longer of the two chains.
    pub(crate) async fn new(
        membership: Arc<Membership>,
        keys: Arc<SecretKeys>,
        config: &Config,
    ) -> Result<Self> {
        let address = config.get_mirror_address()?;
        let storage = open_storage(config.get_paths(), &membership, &keys)?;
        let directory = storage.disk().clone();
        let store = MirroredStore::new(storage, address, &membership, &keys)?;
        let chain = Chain::load(&store, &membership, &keys).await?;
        let membership = chain.contract.membership().clone();
        let publication = Publication::new(&membership, &keys, &chain, None)?;
        let view = publication.view.clone();
        let clock = BlockClock::new(
            membership.committee.member_count(),
            view.time_ms,
            Instant::now().into(),
        );
        let former_members = FormerMembers::new(&config.data_directory);
        publication.update_former_members(&membership, &former_members);
        let digest_file = DigestFile::new(&config.data_directory);
        let shared = Shared {
            former_members,
            keys,
            rollback: RollbackDetector::new(config),
            directory,
            store,
            publication: watch::Sender::new(publication),
            followers: Mutex::default(),
            evidence: Mutex::new(ChainEvidence::new(&view, &digest_file)),
            mempool: Mutex::new(Mempool::new(membership.clone(), view)),
            clock: Mutex::new(clock),
            membership: LatestMembership::new(membership),
        };
        Ok(Self {
            shared: Arc::new(shared),
            chain,
            digest_file,
            was_followed: None,
            is_gap_check_due: true,
        })
    }

    pub(crate) fn get_shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    /// Blocks start at least one interval apart, also across a restart, and missed ones are not
    /// made up. So a window of k blocks lasts at least k intervals, which closing relies on.
    pub(crate) async fn run(mut self, data_directory: &Path) -> Result<()> {
        let interval_ms =
            self.shared.membership.get().config.genesis().parameters.block_interval_ms;
        let interval = Duration::from_millis(interval_ms);
        let first_view = self.shared.get_publication().view.clone();
        let (mut start, mut statuses) = (None, self.shared.store.status.subscribe());
        loop {
            let delay = async {
                match start {
                    Some(start) => sleep_until(start).await,
                    None => wait_for_first_block(data_directory, &first_view, interval).await,
                }
            };
            let has_adopted = tokio::select! {
                biased;
                _ = statuses.wait_for(|status| status.head != self.chain.head) => true,
                () = delay => false,
            };
            if has_adopted {
                self.reload_chain().await?;
                start = Some(Instant::now() + interval);
                continue;
            }
            start = Some(Instant::now() + interval);
            let time_ms = self.shared.lock_clock().choose_block_time(Reading::read_system_clock());
            let is_delayed;
            (self, is_delayed) = self.produce_block(time_ms).await?;
            if is_delayed {
                start = Some(Instant::now() + interval);
            }
        }
    }

    /// Continues from the blocks that another process has stored on the mirror.
    async fn reload_chain(&mut self) -> Result<()> {
        let Shared { membership, keys, store, .. } = &*self.shared;
        self.chain = Chain::load(store, &membership.get(), keys).await?;
        let membership = self.chain.contract.membership();
        (self.was_followed, self.is_gap_check_due) = (None, true);
        tracing::warn!(
            height = self.chain.head.height,
            "the mirror had later blocks: this process was resumed from a snapshot, or a second ledger runs"
        );
        let publication = Publication::new(membership, keys, &self.chain, None)?;
        publication.update_former_members(membership, &self.shared.former_members);
        let view = publication.view.clone();
        *self.shared.lock_clock() = BlockClock::new(
            membership.committee.member_count(),
            view.time_ms,
            Instant::now().into(),
        );
        let mut mempool = self.shared.lock_mempool();
        self.shared.membership.update(membership);
        *mempool = Mempool::new(membership.clone(), view);
        self.shared.publication.send_replace(publication);
        Ok(())
    }

    /// Starts a new run after a load, and if the members have stopped or resumed following the ledger.
    ///
    /// A process that is resumed from a memory snapshot repeats heights. A member that connects proves
    /// that, but only until the process passes its height. So the blocks that are produced without
    /// the members need another run than those that they may have fetched.
    fn update_run(&mut self, time_ms: u64) {
        let follower_count = std::mem::take(&mut *self.shared.lock_followers()).len();
        let is_followed = follower_count > self.shared.membership.get().committee.fault_tolerance();
        if self.was_followed.replace(is_followed) != Some(is_followed) {
            // The snapshot includes the state of the random number generator.
            let run_id = (rand::random::<u64>() ^ time_ms).clamp(1, u64::MAX - 1);
            let height = self.shared.get_publication().view.height + 1;
            self.chain.contract.lineage_mut().start_run(BlockId { run_id, height });
        }
    }

    /// Settles again if the latest settlement is a gap, because an idle network has no next one.
    fn cover_settlement_gap(&mut self) -> Result<()> {
        let publication = self.shared.get_publication();
        let LedgerView { settlement_count, is_halted, .. } = *publication.view;
        let reader = self.shared.create_settlement_reader(&publication);
        if settlement_count > 0 && !is_halted && reader.is_gap(settlement_count)? {
            self.chain.contract.repeat_settlement();
        }
        Ok(())
    }

    /// Executes the next block in memory, and returns its outputs.
    fn execute_block(&mut self, time_ms: u64) -> (ExecutedBlock, Commit) {
        self.update_run(time_ms);
        self.is_gap_check_due = self.is_gap_check_due && self.cover_settlement_gap().is_err();
        let (Shared { membership, keys, .. }, Chain { head, contract, catalog }) =
            (&*self.shared, &mut self.chain);
        let transfer_count = contract.transfers().len();
        contract.set_supported_version(self.shared.store.common_version.load(Ordering::Relaxed));
        // A devnet's processes share one clock.
        let is_devnet = membership.get().config.genesis().is_devnet();
        contract.set_time_confirmed(is_devnet || self.shared.lock_clock().has_heard_majority());
        let transactions = self.shared.lock_mempool().select_transactions();
        let executed = contract.execute_block(time_ms, transactions);
        let block = encode(&LedgerSigned::sign(&membership.get(), &**keys, executed.block.clone()));
        let mut files = encode_settlement_files(
            contract.membership(),
            catalog,
            &executed,
            contract.accepted_cut(),
        );
        files.extend(encode_transfer_files(contract, transfer_count));
        (executed, Commit { previous: *head, state: encode_state(contract), block, files })
    }

    /// Also returns whether the block had to wait for the mirror, or lost to another.
    async fn produce_block(mut self, time_ms: u64) -> Result<(Self, bool)> {
        let start = Instant::now();
        let (executed, commit);
        ((executed, commit), self) =
            spawn_blocking(move || (self.execute_block(time_ms), self)).await?;
        let call = self.shared.store.repeat_call(move |primary| {
            Ok(primary
                .commit_block(&commit)?
                .then(|| (primary.store().head(), primary.catalog().clone())))
        });
        let (Some(stored), is_delayed) = call.await? else {
            return self.reload_chain().await.map(|()| (self, true));
        };
        (self.chain.head, self.chain.catalog) = stored;
        spawn_blocking(move || self.publish_block(&executed, start).map(|()| (self, is_delayed)))
            .await?
    }

    fn publish_block(&self, executed: &ExecutedBlock, start: Instant) -> Result<()> {
        let (membership, height) = (self.chain.contract.membership(), executed.block.height);
        let (keys, previous) = (&self.shared.keys, self.shared.get_publication());
        let publication = Publication::new(membership, keys, &self.chain, Some(&previous))?;
        self.shared.lock_clock().set_committee(&membership.committee);
        publication.update_former_members(membership, &self.shared.former_members);
        self.shared.lock_evidence().add_block(&publication.view);
        self.digest_file.write_digest(&publication.view);
        // Under one lock, so a client that sees either the view or an outcome can see the other, and
        // the mempool has every account that an authenticated transaction names.
        let mut mempool = self.shared.lock_mempool();
        mempool.finish_block(executed);
        self.shared.membership.update(membership);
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
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests;
