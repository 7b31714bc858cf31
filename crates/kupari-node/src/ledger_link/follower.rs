//! Fetches the ledger's blocks, and passes on only descendants of the stored one.
//!
//! A view is durable before the core sees it. So the node never acts on a ledger that has lost a
//! block that the node has acted on, and can always prove that loss to the ledger.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kupari_client::{LedgerClient, LedgerError};
use kupari_protocol::Input;
use kupari_protocol::watcher::{LedgerLinkEvent, SettlementStall};
use kupari_types::Committee;
use kupari_types::ledger::api::Problem;
use kupari_types::ledger::{LedgerSigned, LedgerUpdate, LedgerView, UpdateAnswer, UpdateQuery};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::ViewStore;
use crate::Setup;
use crate::backoff::Backoff;
use crate::clock::read_unix_time_ms;

const POLL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// Short, so that a connection that was silently discarded is soon replaced.
const POLL_WAIT_MS: u64 = 3_000;

pub(super) struct Follower {
    client: LedgerClient,
    committee: Arc<Committee>,
    store: ViewStore,
    /// The latest view that this node or its member has acted on.
    view: Arc<LedgerView>,
    /// The same with its signature, if `store` has it.
    signed_view: Option<LedgerSigned<LedgerView>>,
}

impl Follower {
    pub fn new(client: LedgerClient, setup: &Setup, observed: Arc<LedgerView>) -> Self {
        let store = ViewStore::new(setup);
        let (view, signed_view) = match store.read_view() {
            Some((view, signed)) if view.height >= observed.height => (view.into(), Some(signed)),
            _ => (observed, None),
        };
        Self { client, committee: setup.committee.clone(), store, view, signed_view }
    }

    /// Runs until the receiver of `inputs` is dropped.
    pub async fn run(
        mut self,
        mut head_requests: watch::Receiver<Vec<u64>>,
        inputs: mpsc::Sender<Input>,
    ) {
        let (mut backoff, mut is_failing) = (POLL_BACKOFF, false);
        // The core needs an answer at once at the start, after a failure, and for missing heads.
        let (mut wait_ms, mut head_indexes) = (0, Vec::new());
        loop {
            let answer = tokio::select! {
                answer = self.fetch_answer(wait_ms, head_indexes.clone()) => answer,
                Ok(()) = head_requests.changed() => {
                    (wait_ms, head_indexes) = (0, head_requests.borrow_and_update().clone());
                    continue;
                }
            };
            let result = match answer {
                Ok(Some(answer)) => self.store_answer(answer, wait_ms > 0).await,
                Ok(None) => continue,
                Err(error) => Err(error.into()),
            };
            let was_failing = std::mem::replace(&mut is_failing, result.is_err());
            let input = match result {
                Ok(update) => {
                    if was_failing {
                        info!(height = update.view.height, "following the ledger again");
                    }
                    backoff.reset();
                    (wait_ms, head_indexes) = (POLL_WAIT_MS, Vec::new());
                    Input::LedgerUpdate(update)
                }
                Err(error) => {
                    let error = format!("{error:#}");
                    if !was_failing {
                        warn!(error, "cannot follow the ledger; retrying");
                    }
                    wait_ms = 0;
                    Input::LedgerLink(LedgerLinkEvent::FetchFailed(error))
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

    /// Presents the signed view if the ledger lacks its block.
    async fn fetch_answer(
        &self,
        wait_ms: u64,
        head_indexes: Vec<u64>,
    ) -> Result<Option<UpdateAnswer>, LedgerError> {
        let (after, has_view) = (self.view.get_block_id(), self.signed_view.is_some());
        let time_ms = read_unix_time_ms();
        let query = UpdateQuery { after, has_view, wait_ms, head_indexes, time_ms };
        let result = self.client.fetch_update(&query).await;
        if let (Err(LedgerError::Refused(problem)), Some(view)) = (&result, &self.signed_view)
            && problem.code == Problem::UNKNOWN_BLOCK
        {
            self.client.confirm_view(view).await?;
        }
        result
    }

    /// Verifies `answer` and makes its view durable.
    async fn store_answer(&mut self, answer: UpdateAnswer, is_next: bool) -> Result<LedgerUpdate> {
        let committee = &self.committee;
        let earlier = self.signed_view.as_ref().map(|_| &*self.view);
        let signed_view = answer.view.expand(earlier).ok_or(LedgerError::InvalidSignature)?;
        let view = signed_view.clone().verify(committee).ok_or(LedgerError::InvalidSignature)?;
        let (height, stored_height) = (view.height, self.view.height);
        ensure!(
            height >= stored_height + u64::from(is_next),
            "the answer has block {height}, but this node already has block {stored_height}"
        );
        ensure!(view.may_follow(&self.view), SettlementStall::LostBlock(stored_height));
        let mut entries = Vec::new();
        if let Some(heads) = answer.heads {
            entries =
                heads.verify_entries(committee, &view).ok_or(LedgerError::InvalidSignature)?;
        }
        let store = self.store.clone();
        let result = spawn_blocking(move || store.write_view(&answer.view)).await?;
        result.with_context(|| format!("cannot store block {height} in data_directory"))?;
        (self.view, self.signed_view) = (view.into(), Some(signed_view));
        Ok(LedgerUpdate { view: self.view.clone(), entries })
    }
}
