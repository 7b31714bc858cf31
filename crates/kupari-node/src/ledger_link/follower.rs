//! Fetches the ledger's blocks, and passes on only descendants of the stored one.
//!
//! A view is durable before the core sees it. So the node never acts on a ledger that has lost a
//! block that the node has acted on, and can always prove that loss to the ledger. The same holds
//! for a block that only its member has acted on, whose signature is in the replicated state.
//!
//! A restore from a view needs a settled head of every payer. After a seal the member's cut may lack
//! one, so the node stores the accepted heads that [`RestoreBase`] selects before the first view that
//! shows the end of that seal.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kupari_client::{LedgerClient, LedgerError, Sender};
use kupari_protocol::Input;
use kupari_protocol::watcher::{LedgerLinkEvent, RestoreBase, SettlementStall};
use kupari_types::ledger::api::Problem;
use kupari_types::ledger::{
    BlockId, HeadCollector, LedgerUpdate, LedgerView, ObservedView, SignedCut, Transaction,
    TransferKind, UpdateAnswer, UpdateQuery, WalletTransfer,
};
use kupari_types::{AccountId, CertifiedRows, CutEntry, HeadIndexes, Membership};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;
use tracing::{debug, info, warn};

use super::ViewStore;
use crate::Setup;
use crate::backoff::Backoff;
use crate::clock::read_unix_time_ms;

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// Short, so that a connection that was silently discarded is soon replaced.
const POLL_WAIT_MS: u64 = 3_000;

/// The `latest` view of a restored chain, which lacks the effects of a block that the member has acted on.
#[derive(Debug, thiserror::Error)]
#[error("{}", SettlementStall::DiscardedBlock { height: discarded.height, latest_height: latest.height })]
struct RefusedView {
    discarded: Arc<LedgerView>,
    latest: LedgerView,
}

impl RefusedView {
    /// Returns the deposits of `member` that the restore has discarded, unless it has made others since.
    /// The ledger keeps their ids, so each executes once, whoever repeats it.
    fn list_discarded_deposits(&self, member: AccountId) -> Vec<Transaction> {
        let Self { discarded, latest } = self;
        let get_total = |view: &LedgerView| Some(view.find_account(member)?.deposited);
        let missing_amount =
            get_total(discarded).zip(get_total(latest)).map(|(old, new)| old.saturating_sub(new));
        let fork_height = latest.lineage.find_fork_height(&discarded.lineage).unwrap_or(u64::MAX);
        let is_own_deposit =
            |it: &&WalletTransfer| (it.member, it.kind) == (member, TransferKind::Deposit);
        let is_repeated =
            |id| latest.recent_transfers.iter().filter(is_own_deposit).any(|it| it.id == id);
        let deposits = discarded.recent_transfers.iter().filter(is_own_deposit);
        let deposits =
            Vec::from_iter(deposits.filter(|it| it.height >= fork_height && !is_repeated(it.id)));
        // After a deposit with a new id, only the operator knows which ones it replaces.
        if missing_amount < Some(deposits.iter().map(|it| u128::from(it.amount)).sum()) {
            return Vec::new();
        }
        deposits.iter().map(|it| Transaction::Deposit { id: it.id, amount: it.amount }).collect()
    }
}

pub(super) struct Follower {
    client: LedgerClient,
    setup: Arc<Setup>,
    membership: Arc<Membership>,
    store: ViewStore,
    /// The latest view in `store`, or genesis.
    stored: ObservedView,
    /// The block of the whole view in `store`, if this process has written that.
    base_block: Option<BlockId>,
    /// The verified cut in `store`. It replaces a file that is lost while the node runs.
    cut: Option<Arc<SignedCut>>,
    /// The view of `cut`, or genesis.
    cut_view: LedgerView,
    observed_views: watch::Receiver<Option<ObservedView>>,
    restore_base_requests: mpsc::Sender<oneshot::Sender<RestoreBase>>,
}

impl Follower {
    pub fn new(
        client: LedgerClient,
        setup: &Arc<Setup>,
        observed_views: watch::Receiver<Option<ObservedView>>,
        restore_base_requests: mpsc::Sender<oneshot::Sender<RestoreBase>>,
    ) -> Self {
        let (store, membership) = (ViewStore::new(setup), setup.membership.clone());
        let (view, signature) = match store.read_view() {
            Some((view, signed)) => (view, Some(signed.signature())),
            None => (LedgerView::from_genesis(&membership), None),
        };
        let stored = ObservedView { view: view.into(), signature };
        let cut = store.read_cut();
        let verified_cut = cut.clone().and_then(|cut| cut.verify(&membership));
        let cut_view =
            verified_cut.map_or_else(|| LedgerView::from_genesis(&membership), |(view, _)| view);
        Self {
            client,
            setup: setup.clone(),
            membership,
            store,
            stored,
            base_block: None,
            cut: cut.map(Arc::new),
            cut_view,
            observed_views,
            restore_base_requests,
        }
    }

    /// Runs until the receiver of `inputs` is dropped.
    pub async fn run(
        mut self,
        mut head_requests: watch::Receiver<HeadIndexes>,
        inputs: mpsc::Sender<Input>,
    ) {
        if self.observed_views.wait_for(Option::is_some).await.is_err() {
            return;
        }
        let (mut backoff, mut is_failing, mut refused_height) = (POLL_BACKOFF, false, 0);
        // The core needs an answer at once at the start, after a failure, and for missing heads.
        let (mut wait_ms, mut heads) = (0, None::<HeadCollector>);
        // A new request would discard the earlier pages, and the core repeats it with every block.
        let (mut has_earlier_page, mut sealed_rows) = (false, Vec::new());
        loop {
            let answer = tokio::select! {
                answer = self.fetch_answer(wait_ms, heads.as_ref().map(|it| it.indexes().clone())) => answer,
                Ok(()) = head_requests.changed(), if !has_earlier_page => {
                    (wait_ms, heads) = (0, Some(HeadCollector::new(head_requests.borrow_and_update().clone())));
                    continue;
                }
            };
            let is_cut_required = has_problem_code(&answer, Problem::CUT_REQUIRED);
            if is_cut_required || has_problem_code(&answer, Problem::RESTORING) {
                drop(inputs.send(Input::LedgerLink(LedgerLinkEvent::Restoring)).await);
            }
            if let Some(cut) = self.cut.as_ref().filter(|_| is_cut_required) {
                // A restore answers with an error, and asks again if it still needs the cut.
                drop(self.client.present_cut(cut).await);
            }
            let result = match answer {
                Ok(Some(answer)) => self.store_answer(answer, wait_ms > 0).await,
                Ok(None) => continue,
                Err(error) => Err(error.into()),
            };
            // Only this member may hold the heads of a discarded block, so it submits them after each block.
            let refusal = result.as_ref().err().and_then(|error| error.downcast_ref());
            let refusal = refusal.filter(|RefusedView { latest, .. }| {
                std::mem::replace(&mut refused_height, latest.height) != latest.height
            });
            if let Some(refusal @ RefusedView { latest, .. }) = refusal {
                self.repeat_deposits(refusal).await;
                let event = LedgerLinkEvent::ViewDiscarded(latest.governance.roster.clone());
                drop(inputs.send(Input::LedgerLink(event)).await);
            }
            if is_cut_required || refusal.is_some() {
                drop(inputs.send(Input::LedgerLink(LedgerLinkEvent::CutRequired)).await);
            }
            let was_failing = std::mem::replace(&mut is_failing, result.is_err());
            let input = match result {
                Ok(mut update) => {
                    if let Some(collector) = &mut heads {
                        let entries = collector.add_page(&update.view, update.entries);
                        has_earlier_page = entries.is_none();
                        sealed_rows.append(&mut update.sealed_rows);
                        let Some(entries) = entries else { continue };
                        update.entries = entries;
                        update.sealed_rows = std::mem::take(&mut sealed_rows);
                    }
                    if was_failing {
                        info!(height = update.view.height, "following the ledger again");
                    }
                    backoff.reset();
                    (wait_ms, heads) = (POLL_WAIT_MS, None);
                    Input::LedgerUpdate(update)
                }
                Err(error) => {
                    let is_undecodable = matches!(
                        error.downcast_ref(),
                        Some(LedgerError::Malformed(_) | LedgerError::Outdated(_))
                    );
                    let error = format!("{error:#}");
                    if !was_failing {
                        warn!(error, "cannot follow the ledger; retrying");
                    }
                    wait_ms = 0;
                    Input::LedgerLink(match is_undecodable {
                        true => LedgerLinkEvent::AnswerUndecodable(error),
                        false => LedgerLinkEvent::FetchFailed(error),
                    })
                }
            };
            if inputs.send(input).await.is_err() {
                return;
            }
            if is_failing {
                tokio::time::sleep(backoff.take_delay()).await;
            }
        }
    }

    /// Submits the member's discarded deposits, which saved payments may have spent. The next block repeats a failure.
    async fn repeat_deposits(&self, refusal: &RefusedView) {
        let Setup { member, keys, .. } = &*self.setup;
        for deposit in refusal.list_discarded_deposits(*member) {
            let sender = Sender::Member(*member, &**keys);
            if let Err(error) = self.client.submit_transaction(sender, &deposit).await {
                return debug!(%error, "cannot repeat a deposit of a discarded block");
            }
        }
    }

    /// Returns the view that the member has acted on, unless the stored one is that or follows it.
    fn find_unstored_view(&self) -> Option<ObservedView> {
        let observed = self.observed_views.borrow().clone();
        observed.filter(|observed| !self.stored.view.may_follow(&observed.view))
    }

    /// Names the latest block that the node or its member has acted on.
    /// Presents that view if the ledger lacks its block.
    async fn fetch_answer(
        &self,
        wait_ms: u64,
        head_indexes: Option<HeadIndexes>,
    ) -> Result<Option<UpdateAnswer>, LedgerError> {
        let unstored = self.find_unstored_view();
        let latest = unstored.as_ref().unwrap_or(&self.stored);
        if !latest.view.may_follow(&self.stored.view)
            && let Err(error) = self.present_view(&self.stored).await
        {
            // A restore answers every call with an error, and still needs the query.
            debug!(%error, "cannot confirm a block of another fork than the member's");
        }
        let query = UpdateQuery {
            after: latest.view.get_block_id(),
            has_view: unstored.is_none() && latest.signature.is_some(),
            wait_ms: if unstored.is_some() { 0 } else { wait_ms },
            head_indexes,
            time_ms: read_unix_time_ms(),
        };
        let digest = latest.signature.map(|_| latest.view.block_digest);
        let result = self.client.fetch_update(&query, digest).await;
        // A ledger that has lost blocks may lack this node's key, which the view's roster has.
        if has_problem_code(&result, Problem::UNAUTHORIZED) {
            self.present_view(latest).await?;
        }
        if !has_problem_code(&result, Problem::UNKNOWN_BLOCK) {
            return result;
        } else if latest.signature.is_some() {
            self.present_view(latest).await?;
        } else if self.client.present_unsigned_view(&latest.view).await.is_err() {
            return result;
        }
        // The ledger has not stopped, so a restore has discarded that block.
        let query = UpdateQuery { after: BlockId::default(), has_view: false, wait_ms: 0, ..query };
        self.client.fetch_update(&query, None).await
    }

    /// Stores the accepted heads of `view` or a later block, if a restore from `view` could need them. Returns those
    /// of `view` itself with their rows, which the core would ask for next.
    async fn store_cut(
        &mut self,
        view: &LedgerView,
    ) -> Result<(Vec<CutEntry>, Vec<CertifiedRows>)> {
        let is_current = self.cut_view.contains_block(view.get_block_id())
            || view.contains_block(self.cut_view.get_block_id())
                && view.count_ended_seals() == self.cut_view.count_ended_seals();
        if is_current {
            return Ok(Default::default());
        }
        let (sender, receiver) = oneshot::channel();
        drop(self.restore_base_requests.send(sender).await);
        let base = receiver.await.context("the core has stopped")?;
        let (membership, stored) = (&self.membership, &self.stored.view);
        let mut earlier = view.clone();
        let (cut, cut_view, entries, sealed_rows) = loop {
            let query = UpdateQuery {
                after: earlier.get_block_id(),
                has_view: true,
                wait_ms: 0,
                head_indexes: Some(base.list_head_indexes(membership, stored, &earlier)),
                time_ms: read_unix_time_ms(),
            };
            let verify_answer = |answer: UpdateAnswer| {
                let cut =
                    SignedCut { view: answer.view.expand(Some(&earlier))?, heads: answer.heads? };
                let (cut_view, entries) = cut.clone().verify(membership)?;
                Some((cut, cut_view, entries, answer.sealed_rows))
            };
            let answer = self.client.fetch_update(&query, None).await?.and_then(verify_answer);
            let (cut, cut_view, entries, sealed_rows) =
                answer.ok_or(LedgerError::InvalidSignature)?;
            ensure!(
                cut_view.contains_block(earlier.get_block_id()),
                "the accepted cut of block {} does not follow block {}",
                cut_view.height,
                earlier.height
            );
            // A later block may need the whole cut.
            if base.is_usable(membership, stored, &cut_view)
                || !base.is_usable(membership, stored, &earlier)
            {
                break (cut, cut_view, entries, sealed_rows);
            }
            earlier = cut_view;
        };
        let store = self.store.clone();
        let result = spawn_blocking(move || store.write_cut(&cut).map(|()| cut)).await?;
        let cut = result.context("cannot store the accepted cut in data_directory")?;
        let is_same_block = cut_view.height == view.height;
        (self.cut, self.cut_view) = (Some(cut.into()), cut_view);
        Ok(if is_same_block { (entries, sealed_rows) } else { Default::default() })
    }

    async fn present_view(&self, observed: &ObservedView) -> Result<(), LedgerError> {
        match observed.to_signed() {
            Some(signed) => self.client.confirm_view(&signed).await,
            None => Ok(()),
        }
    }

    /// Verifies `answer` and makes its view durable.
    async fn store_answer(&mut self, answer: UpdateAnswer, is_next: bool) -> Result<LedgerUpdate> {
        let membership = &self.membership;
        let earlier = self.stored.signature.map(|_| &*self.stored.view);
        let signed_view = answer.view.expand(earlier).ok_or(LedgerError::InvalidSignature)?;
        let signature = signed_view.signature();
        let view = signed_view.clone().verify(membership).ok_or(LedgerError::InvalidSignature)?;
        let (height, stored_height) = (view.height, self.stored.view.height);
        for ObservedView { view: earlier, .. } in
            self.find_unstored_view().iter().chain([&self.stored])
        {
            ensure!(
                !view.has_discarded_view(earlier)
                    || height > earlier.height && view.may_follow(earlier),
                RefusedView { discarded: earlier.clone(), latest: view }
            );
        }
        ensure!(
            height >= stored_height + u64::from(is_next),
            "the answer has block {height}, but this node already has block {stored_height}"
        );
        ensure!(view.may_follow(&self.stored.view), SettlementStall::LostBlock(stored_height));
        if let Some(ObservedView { view: observed, .. }) = self.find_unstored_view() {
            // A sibling may have fetched a later block since the query.
            ensure!(
                view.may_follow(&observed) || observed.contains_block(view.get_block_id()),
                SettlementStall::LostBlock(observed.height)
            );
        }
        let requested_entries = (answer.heads)
            .map(|heads| {
                heads.verify_entries(membership, &view).ok_or(LedgerError::InvalidSignature)
            })
            .transpose()?;
        let stored_heads = self.store_cut(&view).await?;
        let (entries, sealed_rows) =
            requested_entries.map_or(stored_heads, |entries| (entries, answer.sealed_rows));
        let (store, cut, base) = (self.store.clone(), self.cut.clone(), self.base_block.take());
        let write_files = move || {
            cut.iter().for_each(|cut| store.repair_cut(cut));
            store.write_view(&answer.view, &signed_view, base)
        };
        let result = spawn_blocking(write_files).await?;
        self.base_block =
            result.with_context(|| format!("cannot store block {height} in data_directory"))?;
        self.stored = ObservedView { view: view.into(), signature: Some(signature) };
        Ok(LedgerUpdate { view: self.stored.view.clone(), signature, entries, sealed_rows })
    }
}

fn has_problem_code<T>(result: &Result<T, LedgerError>, code: &str) -> bool {
    matches!(result, Err(LedgerError::Refused(problem)) if problem.code == code)
}
