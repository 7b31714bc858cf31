//! The client of the ledger's HTTP API.
//!
//! The link may pass a proxy, so each result is checked against the ledger's signature and against
//! the request. An error response is not signed, and never means that a transaction had no effect.

mod connection;
mod redemption;
mod tls;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kupari_types::crypto::{SecretKeys, Signer};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::api::{
    ABSTAINER_HEADER, AccountList, BLOCK_DIGEST_HEADER, DepositList, DepositQuery, Outcome,
    Problem, SettlementQuery, TransactionStatus, TransferIdList, TransferIdQuery,
};
use kupari_types::ledger::{
    AccountStatus, Block, BlockId, FormatVersion, HeadCollector, HeightAnswer, LedgerSigned,
    LedgerStatement, LedgerTimestamp, LedgerUpdate, LedgerView, LightList, LightQuery, LightRecord,
    LightView, OwnerStatus, SettledHead, SettledHeadQuery, Settlement, SettlementList, SignedCut,
    SignedTransaction, StatusAnswer, TimeAnswer, TimestampQuery, Transaction, UpdateAnswer,
    UpdateQuery,
};
use kupari_types::{AccountId, Digest, Membership};
use reqwest::{RequestBuilder, StatusCode};

use self::connection::Connection;
pub use self::redemption::RedemptionAttempts;

/// How long the ledger holds a long poll before the client repeats it.
const POLL_WAIT: Duration = Duration::from_secs(20);
/// How long after the end of its wait the response to an update query must begin.
const UPDATE_RESPONSE_TIME: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Why a call to the ledger failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum LedgerError {
    #[error("cannot reach the ledger")]
    Transport(#[from] reqwest::Error),
    #[error("the ledger refused the request: {0}")]
    Refused(Problem),
    #[error("the ledger's response (HTTP {0}) is malformed, too large, or answers another request")]
    Malformed(StatusCode),
    #[error("the ledger's signature is not valid for this genesis file")]
    InvalidSignature,
    #[error("the ledger rejected the transaction in block {height}: {reason}")]
    Rejected { height: u64, reason: String },
    #[error("the ledger, or a proxy in front of it, responded with HTTP {0}")]
    UnexpectedStatus(StatusCode),
    #[error("there is no result after {0:?}")]
    Timeout(Duration),
    #[error("cannot reach the ledger: its response timed out after {0:?}")]
    ResponseTimeout(Duration),
    #[error(transparent)]
    Outdated(#[from] kupari_types::ledger::OutdatedProgram),
}

impl LedgerError {
    /// Returns whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Transport(error) => !error.is_builder(),
            Self::Refused(problem) => problem.retryable,
            Self::UnexpectedStatus(status) => crate::http::is_transient_status(status.as_u16()),
            Self::ResponseTimeout(_) => true,
            _ => false,
        }
    }
}

/// Who sends a transaction.
#[derive(Clone, Copy)]
pub enum Sender<'a> {
    /// A member, or [`AccountId::ISSUER`], with its keys.
    Member(AccountId, &'a dyn Signer),
    /// Anyone else. The ledger takes only a fraud proof from an outsider.
    Outsider,
}

/// A connection pool to one ledger. Clones share it.
#[derive(Clone)]
pub struct LedgerClient {
    connection: Connection,
    membership: Arc<Membership>,
    /// The height of the latest view, to which new transactions refer.
    height: Arc<AtomicU64>,
}

impl LedgerClient {
    /// Creates a client of the ledger at `base_url`. It connects on first use. An
    /// `http` URL of another machine is used with TLS.
    pub fn new(base_url: &str, membership: Arc<Membership>) -> Result<Self, LedgerError> {
        let connection = Connection::new(base_url, membership.clone())?;
        Ok(Self { connection, membership, height: Arc::default() })
    }

    /// Reads with the credentials of `keys`: those of a member, the issuer or the ledger.
    pub fn with_keys(self, keys: Arc<SecretKeys>) -> Self {
        Self { connection: self.connection.with_keys(keys), ..self }
    }

    /// Reads a devnet's ledger without credentials. It is for test tools that have no current key.
    pub fn into_devnet_observer(mut self) -> Self {
        self.connection.is_strict = false;
        self
    }

    /// Returns a verified height that was the latest at some time during this call, if `nonce` is
    /// random. It needs no credentials.
    pub async fn get_height(&self, nonce: u64) -> Result<u64, LedgerError> {
        self.fetch_height(self.connection.create_get_request("height"), nonce).await
    }

    /// Like [`Self::get_height`], for the end of the abstention of `member`. A ledger that may have started
    /// from two old copies refuses it.
    pub async fn get_confirmed_height(
        &self,
        nonce: u64,
        member: AccountId,
    ) -> Result<u64, LedgerError> {
        let request = self.connection.create_get_request("height");
        self.fetch_height(request.header(ABSTAINER_HEADER, member.0), nonce).await
    }

    async fn fetch_height(&self, request: RequestBuilder, nonce: u64) -> Result<u64, LedgerError> {
        let request = request.query(&[("nonce", nonce)]);
        let is_requested = |answer: &HeightAnswer| answer.nonce == nonce;
        let HeightAnswer { height, .. } = self.fetch_statement(request, is_requested).await?;
        self.height.store(height, Ordering::Relaxed);
        Ok(height)
    }

    /// Returns the format version that the ledger has activated. It needs no credentials, and is not signed.
    pub async fn get_active_version(&self) -> Result<FormatVersion, LedgerError> {
        self.get_height(0).await?;
        Ok(self.connection.active_version.load(Ordering::Relaxed))
    }

    /// Returns this client's membership with the ledger's latest roster. It needs no credentials.
    ///
    /// The ledger of an earlier release has the roster only in its view. If this client may not read that,
    /// its membership is returned as it is.
    pub async fn get_membership(&self) -> Result<Arc<Membership>, LedgerError> {
        Ok(self.find_membership().await?.unwrap_or_else(|| self.membership.clone()))
    }

    /// Like [`Self::get_membership`], but returns `None` if this client may not read the roster.
    pub async fn find_membership(&self) -> Result<Option<Arc<Membership>>, LedgerError> {
        match self.connection.send_request(self.connection.create_get_request("roster")).await {
            Ok((_, body)) => self
                .membership
                .with_encoded_roster(&body)
                .map(Some)
                .ok_or(LedgerError::InvalidSignature),
            Err(LedgerError::Refused(problem)) if problem.code == "not_found" => {
                match self.get_view().await {
                    Err(LedgerError::Refused(problem)) if problem.code == Problem::UNAUTHORIZED => {
                        Ok(None)
                    }
                    result => Ok(Some(self.membership.with_roster(&result?.governance.roster))),
                }
            }
            Err(error) => Err(error),
        }
    }

    /// Returns what the next request of the owner of `account` needs, without and with the ledger's signature.
    /// It needs no credentials.
    pub async fn get_owner_status(
        &self,
        account: AccountId,
    ) -> Result<(OwnerStatus, LedgerSigned<OwnerStatus>), LedgerError> {
        let request = self.connection.create_get_request("owner").query(&[("account", account.0)]);
        let (status, body) = self.connection.send_request(request).await?;
        let owner: OwnerStatus = self.verify_statement(status, &body)?;
        let signed = decode(&body).ok().filter(|_| owner.account == account);
        Ok((owner, signed.ok_or(LedgerError::Malformed(status))?))
    }

    /// Returns the verified Unix time in milliseconds that the ledger's system clock showed during this
    /// call, if `nonce` is random. It needs no credentials.
    pub async fn get_time_ms(&self, nonce: u64) -> Result<u64, LedgerError> {
        let request = self.connection.create_get_request("time").query(&[("nonce", nonce)]);
        let is_requested = |answer: &TimeAnswer| answer.nonce == nonce;
        Ok(self.fetch_statement(request, is_requested).await?.unix_ms)
    }

    /// Returns a verified view that was the latest at some time during this call. `nonce` must be
    /// random.
    pub async fn get_current_view(&self, nonce: u64) -> Result<LedgerView, LedgerError> {
        self.wait_for_view(self.get_height(nonce).await?.checked_sub(1)).await
    }

    /// Returns the verified view of the latest block, unless the network replays an older one.
    pub async fn get_view(&self) -> Result<LedgerView, LedgerError> {
        self.wait_for_view(None).await
    }

    /// Returns the verified view of the last block that the ledger shows a former member. `time_ms` is its Unix time.
    pub async fn get_last_view(&self, time_ms: u64) -> Result<LedgerView, LedgerError> {
        let after = BlockId::default();
        let query = UpdateQuery { after, has_view: false, head_indexes: None, time_ms, wait_ms: 0 };
        let answer = self.fetch_update(&query, None).await?;
        let view = answer.and_then(|it| it.view.expand(None)?.verify(&self.membership));
        view.ok_or(LedgerError::InvalidSignature)
    }

    /// Returns the verified view of the latest block, once its height exceeds `after_height`.
    /// With `None` it does not wait.
    pub async fn wait_for_view(
        &self,
        after_height: Option<u64>,
    ) -> Result<LedgerView, LedgerError> {
        loop {
            let mut request = self.connection.create_get_request("view");
            if let Some(height) = after_height {
                request =
                    request.query(&[("after", height), ("wait_ms", POLL_WAIT.as_millis() as u64)]);
            }
            let (status, body) = self.connection.send_request(request).await?;
            if status == StatusCode::NO_CONTENT {
                continue;
            }
            let view: LedgerView = self.verify_statement(status, &body)?;
            if view.accounts.len() < self.membership.config.ledger_payee().index()
                || after_height.is_some_and(|height| view.height <= height)
            {
                return Err(LedgerError::Malformed(status));
            }
            self.height.store(view.height, Ordering::Relaxed);
            return Ok(view);
        }
    }

    /// Returns the unverified answer to `query`, or `None` if no block followed within its wait.
    /// `after_digest` is the digest of the query's block, if the caller can present its view.
    pub async fn fetch_update(
        &self,
        query: &UpdateQuery,
        after_digest: Option<Digest>,
    ) -> Result<Option<UpdateAnswer>, LedgerError> {
        self.height.store(query.after.height, Ordering::Relaxed);
        let mut request = self.connection.create_post_request("updates", encode(query));
        if let Some(digest) = after_digest {
            request = request.header(BLOCK_DIGEST_HEADER, digest.to_string());
        }
        let timeout = Duration::from_millis(query.wait_ms) + UPDATE_RESPONSE_TIME;
        match self.connection.send_request_within(request, timeout).await? {
            (StatusCode::NO_CONTENT, _) => Ok(None),
            (status, body) => decode(&body).map(Some).map_err(|_| {
                self.connection.discard_connections();
                LedgerError::Malformed(status)
            }),
        }
    }

    /// Like [`LedgerClient::get_current_view`], with every head of the accepted cut. Only a member
    /// may call it. `time_ms` is its Unix time.
    pub async fn get_current_update(
        &self,
        nonce: u64,
        time_ms: u64,
    ) -> Result<LedgerUpdate, LedgerError> {
        let (membership, view) = (&self.membership, self.get_current_view(nonce).await?);
        let mut heads = HeadCollector::new(vec![0; view.accounts.len()].into());
        let (mut view, mut has_view) = (view, false);
        loop {
            let (after, head_indexes) = (view.get_block_id(), Some(heads.indexes().clone()));
            let query = UpdateQuery { after, has_view, head_indexes, time_ms, wait_ms: 0 };
            let verify_answer = |answer: UpdateAnswer| {
                let signed_view = answer.view.expand(Some(&view))?;
                let (signature, view) = (signed_view.signature(), signed_view.verify(membership)?);
                let entries = answer.heads?.verify_entries(membership, &view)?;
                view.contains_block(after).then_some((view, signature, entries))
            };
            let page = self.fetch_update(&query, None).await?.and_then(verify_answer);
            let (latest, signature, entries) =
                page.ok_or(LedgerError::Malformed(StatusCode::OK))?;
            if let Some(entries) = heads.add_page(&latest, entries) {
                return Ok(LedgerUpdate {
                    entries,
                    ..LedgerUpdate::from_view(latest.into(), signature)
                });
            }
            (view, has_view) = (latest, true);
        }
    }

    /// Returns the verified state of the light `account`, which was the latest at some time during this call if
    /// `nonce` is random. Its record enters the directory of this client's membership.
    pub async fn fetch_light_view(
        &self,
        account: AccountId,
        nonce: u64,
    ) -> Result<LightView, LedgerError> {
        let request = self.connection.create_get_request(&format!("light-accounts/{account}"));
        let is_requested = |view: &LightView| (view.id, view.nonce) == (account, nonce);
        let view = self.fetch_statement(request.query(&[("nonce", nonce)]), is_requested).await?;
        self.height.store(view.height, Ordering::Relaxed);
        Ok(view)
    }

    /// Returns the verified light accounts that `query` selects. They enter the directory of this client's membership.
    pub async fn find_light_accounts(
        &self,
        query: LightQuery,
    ) -> Result<Vec<(AccountId, Arc<LightRecord>, AccountStatus)>, LedgerError> {
        let request = self.connection.create_post_request("light-accounts", encode(&query));
        Ok(self.fetch_statement(request, |list: &LightList| list.query == query).await?.accounts)
    }

    /// Like [`Self::find_light_accounts`], but keeps the ledger's signature for a third party.
    pub async fn fetch_signed_light_list(
        &self,
        query: LightQuery,
    ) -> Result<LedgerSigned<LightList>, LedgerError> {
        let request = self.connection.create_post_request("light-accounts", encode(&query));
        let (status, body) = self.connection.send_request(request).await?;
        let list: LightList = self.verify_statement(status, &body)?;
        decode(&body).ok().filter(|_| list.query == query).ok_or(LedgerError::Malformed(status))
    }

    /// Shows the ledger a `view` that it published earlier. A ledger that no longer has that block
    /// refuses the call and stops.
    pub async fn confirm_view(&self, view: &LedgerSigned<LedgerView>) -> Result<(), LedgerError> {
        let request = self.connection.create_post_request("view/confirm", encode(view));
        self.connection.send_request(request).await.map(drop)
    }

    /// Shows the ledger a `view` that release 0.1.0 stored without its signature. It succeeds if a restore has discarded
    /// that block. A running restore counts the view, and answers with an error.
    pub async fn present_unsigned_view(&self, view: &LedgerView) -> Result<(), LedgerError> {
        let request = self.connection.create_post_request("view/unsigned", encode(view));
        self.connection.send_request(request).await.map(drop)
    }

    /// Gives `cut` to a restore of the ledger.
    pub async fn present_cut(&self, cut: &SignedCut) -> Result<(), LedgerError> {
        let request = self.connection.create_post_request("cuts", encode(cut));
        self.connection.send_request(request).await.map(drop)
    }

    /// Returns the verified block at `height`. The ledger retains only recent blocks.
    pub async fn get_block(&self, height: u64) -> Result<Block, LedgerError> {
        let request = self.connection.create_get_request(&format!("blocks/{height}"));
        self.fetch_statement(request, |block: &Block| block.height == height).await
    }

    /// Returns the verified deposits that `query` selects.
    pub async fn list_deposits(&self, query: &DepositQuery) -> Result<DepositList, LedgerError> {
        let request = self.connection.create_get_request("deposits").query(query);
        self.fetch_statement(request, |answer: &DepositList| answer.query == *query).await
    }

    /// Returns the verified ids of the deposits and credits that `query` selects.
    pub async fn list_transfer_ids(
        &self,
        query: &TransferIdQuery,
    ) -> Result<TransferIdList, LedgerError> {
        let request = self.connection.create_get_request("transfer-ids").query(query);
        self.fetch_statement(request, |answer: &TransferIdList| answer.query == *query).await
    }

    /// Returns the verified settlements that `query` selects, newest first.
    pub async fn list_settlements(
        &self,
        query: &SettlementQuery,
    ) -> Result<Vec<Settlement>, LedgerError> {
        let request = self.connection.create_get_request("settlements").query(query);
        let signed_query = SettlementQuery { block_run_id: None, block_height: None, ..*query };
        Ok(self
            .fetch_statement(request, |answer: &SettlementList| answer.query == signed_query)
            .await?
            .settlements)
    }

    /// Returns the head that `query` selects, if there is one. Its signature is not verified.
    pub async fn find_settled_head(
        &self,
        query: SettledHeadQuery,
    ) -> Result<Option<LedgerSigned<SettledHead>>, LedgerError> {
        let request = self.connection.create_get_request("settled-head").query(&query);
        match self.connection.send_request(request).await {
            Ok((status, body)) => decode(&body).map(Some).or(Err(LedgerError::Malformed(status))),
            Err(LedgerError::Refused(problem)) if problem.code == "not_found" => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns the ledger's verified timestamp of `root`, with its signature.
    pub async fn fetch_timestamp(
        &self,
        root: Digest,
    ) -> Result<LedgerSigned<LedgerTimestamp>, LedgerError> {
        let request =
            self.connection.create_get_request("timestamp").query(&TimestampQuery { root });
        let (status, body) = self.connection.send_request(request).await?;
        let timestamp: LedgerTimestamp = self.verify_statement(status, &body)?;
        decode(&body).ok().filter(|_| timestamp.root == root).ok_or(LedgerError::Malformed(status))
    }

    /// Returns `GET /v1/accounts`, which is not signed.
    pub async fn get_accounts(&self) -> Result<AccountList, LedgerError> {
        let (status, body) =
            self.connection.send_request(self.connection.create_get_request("accounts")).await?;
        serde_json::from_slice(&body).map_err(|_| LedgerError::Malformed(status))
    }

    /// Signs `transaction` and queues it for a block. The queue is not durable.
    pub async fn submit_transaction(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
    ) -> Result<TransactionStatus, LedgerError> {
        match self.post_transaction(sender, transaction).await {
            Err(LedgerError::Refused(problem)) if problem.code == Problem::STALE_REFERENCE => {
                self.get_height(0).await?;
                self.post_transaction(sender, transaction).await
            }
            result => result,
        }
    }

    /// Returns the outcome of a recent transaction, after waiting for a while if it is queued.
    pub async fn wait_for_outcome(&self, id: &Digest) -> Result<Outcome, LedgerError> {
        let request = self.connection.create_get_request(&format!("transactions/{id}"));
        let request = request.query(&[("wait_ms", POLL_WAIT.as_millis() as u64)]);
        Ok(self.fetch_status(request, id).await?.outcome)
    }

    /// Submits `transaction` until a block shows its effect, and returns that block's height.
    /// Repeats it across ledger restarts, which is safe because every transaction is idempotent.
    pub async fn execute_transaction(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
        timeout: Duration,
    ) -> Result<u64, LedgerError> {
        Self::retry_call(timeout, || self.attempt_transaction(sender, transaction)).await
    }

    /// Repeats `call` after each transient error, for at most `timeout`.
    pub async fn retry_call<T, F: Future<Output = Result<T, LedgerError>>>(
        timeout: Duration,
        call: impl Fn() -> F,
    ) -> Result<T, LedgerError> {
        let start = Instant::now();
        loop {
            let remaining = timeout.saturating_sub(start.elapsed());
            match tokio::time::timeout(remaining, call()).await {
                Err(_) => return Err(LedgerError::Timeout(timeout)),
                Ok(Err(error)) if error.is_retryable() && remaining > 2 * RETRY_DELAY => {}
                Ok(result) => return result,
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Like [`LedgerClient::execute_transaction`], but fails at the first error.
    pub async fn attempt_transaction(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
    ) -> Result<u64, LedgerError> {
        // The answer also proves that this ledger belongs to the genesis file.
        self.get_height(0).await?;
        let status = self.submit_transaction(sender, transaction).await?;
        // No block executes a part of an upload before its last part has arrived.
        if matches!(transaction, Transaction::UploadCheckpoint(part) if part.index + 1 < part.count)
        {
            return Ok(self.height.load(Ordering::Relaxed));
        }
        self.wait_for_execution(sender, transaction, status).await
    }

    /// Returns the height of a block that shows the effect of the submitted `transaction`.
    pub async fn wait_for_execution(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
        TransactionStatus { id, mut outcome }: TransactionStatus,
    ) -> Result<u64, LedgerError> {
        loop {
            outcome = match outcome {
                // An outsider may not read, but a repeated proof gets the outcome too.
                Outcome::Queued if matches!(sender, Sender::Outsider) => {
                    tokio::time::sleep(RETRY_DELAY).await;
                    self.submit_transaction(sender, transaction).await?.outcome
                }
                Outcome::Queued => self.wait_for_outcome(&id).await?,
                Outcome::Applied { height } | Outcome::Redundant { height } => return Ok(height),
                Outcome::Rejected { height, reason } => {
                    return Err(LedgerError::Rejected { height, reason });
                }
            };
        }
    }

    async fn post_transaction(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
    ) -> Result<TransactionStatus, LedgerError> {
        let (request, id) = self.create_transaction_request(sender, transaction);
        self.fetch_status(request, &id).await
    }

    /// Returns the request that submits `transaction`, and the id of the signed transaction.
    fn create_transaction_request(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
    ) -> (RequestBuilder, Digest) {
        let (reference_height, transaction) =
            (self.height.load(Ordering::Relaxed), transaction.clone());
        let signed = match sender {
            Sender::Member(id, signer) => {
                SignedTransaction::sign(&self.membership, id, signer, reference_height, transaction)
            }
            Sender::Outsider => {
                SignedTransaction { authorization: None, reference_height, transaction }
            }
        };
        let request = self.connection.create_post_request("transactions", encode(&signed));
        (request, signed.compute_id(&self.membership))
    }

    async fn fetch_status(
        &self,
        request: RequestBuilder,
        id: &Digest,
    ) -> Result<TransactionStatus, LedgerError> {
        Ok(self
            .fetch_statement(request, |answer: &StatusAnswer| answer.requested_id == *id)
            .await?
            .status)
    }

    /// Returns the signed answer to `request`. `is_requested` rejects the answer to another request.
    async fn fetch_statement<T: LedgerStatement + borsh::BorshDeserialize>(
        &self,
        request: RequestBuilder,
        is_requested: impl FnOnce(&T) -> bool,
    ) -> Result<T, LedgerError> {
        let (status, body) = self.connection.send_request(request).await?;
        let statement = self.verify_statement(status, &body)?;
        Some(statement).filter(is_requested).ok_or(LedgerError::Malformed(status))
    }

    fn verify_statement<T: LedgerStatement + borsh::BorshDeserialize>(
        &self,
        status: StatusCode,
        body: &[u8],
    ) -> Result<T, LedgerError> {
        let signed: LedgerSigned<T> = decode(body).map_err(|_| LedgerError::Malformed(status))?;
        signed.verify(&self.membership).ok_or(LedgerError::InvalidSignature)
    }
}
