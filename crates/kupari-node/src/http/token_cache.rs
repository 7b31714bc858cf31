//! This node's copy of the member's replicated tokens.
//!
//! A submission, cancellation or revocation may use any copy, because the leader checks its token again. Every
//! other request needs a copy that is younger than [`LEASE`], and a revocation is answered only after that long.
//! So a request sees every revocation that was answered before it, and a busy reader never waits for the leader.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use kupari_protocol::api::{
    AccessRequest, Credential, Operation, QueueRequest, REGISTRATION_GRACE_MS, RequestError,
    Response, Token, TokenHash,
};

use super::CALL_TIMEOUT;
use crate::handle::NodeHandle;

/// How long after the start of a refresh its result is valid.
const LEASE: Duration = Duration::from_millis(750);
// A token that is created after the answer to a revocation must be a new one.
const _: () = assert!(LEASE.as_millis() >= REGISTRATION_GRACE_MS as u128);
/// The age at which a copy that is in use is refreshed. It bounds the time for which an open stream
/// outlives its token while the leader answers.
const MAX_AGE: Duration = Duration::from_millis(500);

/// Returns once no node of the member has a valid copy from before this call, even if its clock is 10% slower.
pub(super) async fn wait_for_lease_expiry() {
    tokio::time::sleep(LEASE.mul_f32(1.1)).await;
}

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
    /// The tokens of the configuration file that clients have used, each with the time of its first use.
    configured_hashes: HashMap<TokenHash, Instant>,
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

    /// Returns whether the token of a configuration file with this `hash` is known to be revoked,
    /// or the replicated one may have expired.
    pub fn is_revoked(&self, hash: &TokenHash) -> bool {
        self.lock_table().revoked_hashes.contains(hash)
    }

    /// Returns once the copy has every revocation of `credential` that was answered before this call.
    pub async fn renew_lease(
        self: &Arc<Self>,
        credential: &Credential,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let now = Instant::now();
        let mut start = now.checked_sub(LEASE).unwrap_or(now);
        if credential.is_configured {
            let mut table = self.lock_table();
            start = start.max(*table.configured_hashes.entry(credential.hash).or_insert(now));
        }
        if self.lock_table().requested_at > Some(start) {
            self.refresh_in_background();
            return Ok(());
        }
        self.refresh_since(start, timeout).await
    }

    /// Has the leader authenticate `credential`, and register it if it is from a configuration file.
    pub async fn present_token(&self, credential: Credential) -> Result<(), RequestError> {
        let no_operation = Operation::Queue(QueueRequest::FindIdFailures(Vec::new()));
        let request = AccessRequest::Execute(credential, no_operation);
        let result = tokio::time::timeout(CALL_TIMEOUT, self.node.call(request.into())).await;
        result.unwrap_or_else(|_| Err(RequestError::create_leader_timeout())).map(drop)
    }

    /// Returns once the copy has every change from before `start`.
    pub async fn refresh_since(
        &self,
        start: Instant,
        timeout: Duration,
    ) -> Result<(), RequestError> {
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
        let requested_at = Instant::now();
        let request = {
            let table = self.lock_table();
            let configured_hashes = table.configured_hashes.keys().copied().collect();
            AccessRequest::ListTokens { known_version: table.version, configured_hashes }
        };
        let response = self.node.call(request.into()).await?;
        let mut table = self.lock_table();
        table.requested_at = Some(requested_at);
        if let Response::Tokens(Some(list)) = response {
            table.tokens = list.tokens.into_iter().map(|(it, _)| (it.hash, it.into())).collect();
            (table.version, table.revoked_hashes) = (Some(list.version), list.revoked_hashes);
        }
        Ok(())
    }
}
