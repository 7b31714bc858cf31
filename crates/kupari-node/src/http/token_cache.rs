//! This node's copy of the member's replicated tokens.
//!
//! A submission may use any copy, because the leader checks its token again. Every other request waits
//! for a refresh that began after it, and so sees every revocation that was answered before.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use kupari_protocol::api::{AccessRequest, Request, RequestError, Response, Token, TokenHash};

use super::CALL_TIMEOUT;
use crate::handle::NodeHandle;

/// The longest time for which an open stream outlives its token while the leader answers.
const MAX_AGE: Duration = Duration::from_millis(500);

pub(super) struct TokenCache {
    node: NodeHandle,
    table: Mutex<TokenTable>,
    /// Held during a refresh, so that unknown tokens cause at most one call at a time.
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
struct TokenTable {
    version: Option<u64>,
    /// When the latest successful refresh began.
    requested_at: Option<Instant>,
    tokens: HashMap<TokenHash, Arc<Token>>,
    revoked_hashes: BTreeSet<TokenHash>,
}

impl TokenCache {
    pub fn new(node: NodeHandle) -> Arc<Self> {
        Arc::new(Self { node, table: Mutex::default(), refresh_lock: Arc::default() })
    }

    fn lock_table(&self) -> MutexGuard<'_, TokenTable> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn find_token(&self, hash: &TokenHash) -> Option<Arc<Token>> {
        self.lock_table().tokens.get(hash).cloned()
    }

    /// Returns whether the token of a configuration file with this `hash` is known to be revoked.
    pub fn is_revoked(&self, hash: &TokenHash) -> bool {
        self.lock_table().revoked_hashes.contains(hash)
    }

    /// Returns once the copy has every change from before this call.
    pub async fn refresh(&self, timeout: Duration) -> Result<(), RequestError> {
        let start = Instant::now();
        let refresh = async {
            let _guard = self.refresh_lock.lock().await;
            let is_current = self.lock_table().requested_at > Some(start);
            if is_current { Ok(()) } else { self.fetch_tokens().await }
        };
        let result = tokio::time::timeout(timeout, refresh).await;
        result.unwrap_or_else(|_| Err(RequestError::create_leader_timeout()))
    }

    /// Starts a refresh if the copy is old and none is in progress.
    pub fn refresh_in_background(self: &Arc<Self>) {
        if self.lock_table().requested_at.is_none_or(|time| time.elapsed() >= MAX_AGE)
            && let Ok(guard) = self.refresh_lock.clone().try_lock_owned()
        {
            let cache = self.clone();
            tokio::spawn(async move {
                // After an error, the next check of an open request repeats the attempt.
                let _ = tokio::time::timeout(CALL_TIMEOUT, cache.fetch_tokens()).await;
                drop(guard);
            });
        }
    }

    async fn fetch_tokens(&self) -> Result<(), RequestError> {
        let (requested_at, version) = (Instant::now(), self.lock_table().version);
        let response = self.node.call(Request::Access(AccessRequest::ListTokens(version))).await?;
        let mut table = self.lock_table();
        table.requested_at = Some(requested_at);
        if let Response::Tokens(Some(list)) = response {
            table.tokens = list.tokens.into_iter().map(|(it, _)| (it.hash, it.into())).collect();
            (table.version, table.revoked_hashes) = (Some(list.version), list.revoked_hashes);
        }
        Ok(())
    }
}
