//! The client of the ledger's HTTP API.
//!
//! The link may be plain HTTP, so each result is checked against the ledger's signature and against
//! the request. An error response is not signed, and never means that a transaction had no effect.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kupari_types::crypto::Signer;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::api::{
    AccountList, Outcome, Problem, SettlementQuery, TransactionStatus,
};
use kupari_types::ledger::{
    Block, HeightAnswer, LedgerSigned, LedgerStatement, LedgerView, Settlement, SettlementList,
    SignedTransaction, StatusAnswer, Transaction,
};
use kupari_types::{Committee, Digest, MemberId};
use reqwest::{RequestBuilder, Response, StatusCode};

/// How long the ledger holds a long poll before the client repeats it.
const POLL_WAIT: Duration = Duration::from_secs(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(40);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Above the size of any block.
const MAX_RESPONSE_BYTES: usize = 32 << 20;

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
    #[error("the transaction is not in a block after {0:?}; it is safe to repeat")]
    Timeout(Duration),
}

impl LedgerError {
    /// Returns whether the same call may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Transport(error) => !error.is_builder(),
            Self::Refused(problem) => problem.retryable,
            _ => false,
        }
    }
}

/// Who sends a transaction.
#[derive(Clone, Copy)]
pub enum Sender<'a> {
    /// A member, with its keys.
    Member(MemberId, &'a dyn Signer),
    /// Anyone else. The ledger takes only a fraud proof from an outsider.
    Outsider,
}

/// A connection pool to one ledger. Clones share it.
#[derive(Clone)]
pub struct LedgerClient {
    http: reqwest::Client,
    base_url: String,
    committee: Arc<Committee>,
    /// The height of the latest view, to which new transactions refer.
    height: Arc<AtomicU64>,
}

impl LedgerClient {
    /// Creates a client of the ledger at `base_url`. It connects on first use.
    pub fn new(base_url: &str, committee: Arc<Committee>) -> Result<Self, LedgerError> {
        let http = crate::create_http_client(&crate::TrustRoots::select_for_url(base_url))?;
        let base_url = base_url.trim_end_matches('/').to_owned();
        Ok(Self { http, base_url, committee, height: Arc::default() })
    }

    /// Returns a verified view that was the latest at some time during this call. `nonce` must be
    /// random.
    pub async fn get_current_view(&self, nonce: u64) -> Result<LedgerView, LedgerError> {
        let request = self.create_get_request("height").query(&[("nonce", nonce)]);
        let answer = self.fetch_statement(request, |it: &HeightAnswer| it.nonce == nonce).await?;
        self.wait_for_view(answer.height.checked_sub(1)).await
    }

    /// Returns the verified view of the latest block, unless the network replays an older one.
    pub async fn get_view(&self) -> Result<LedgerView, LedgerError> {
        self.wait_for_view(None).await
    }

    /// Returns the verified view of the latest block, once its height exceeds `after_height`.
    /// With `None` it does not wait.
    pub async fn wait_for_view(
        &self,
        after_height: Option<u64>,
    ) -> Result<LedgerView, LedgerError> {
        Ok(self.wait_for_signed_view(after_height).await?.0)
    }

    /// Like [`LedgerClient::wait_for_view`], but also returns the view's signed encoding.
    pub async fn wait_for_signed_view(
        &self,
        after_height: Option<u64>,
    ) -> Result<(LedgerView, Vec<u8>), LedgerError> {
        loop {
            let mut request = self.create_get_request("view");
            if let Some(height) = after_height {
                request =
                    request.query(&[("after", height), ("wait_ms", POLL_WAIT.as_millis() as u64)]);
            }
            let (status, body) = send_request(request).await?;
            if status == StatusCode::NO_CONTENT {
                continue;
            }
            let view: LedgerView = self.verify_statement(status, &body)?;
            if view.accounts.len() != self.committee.member_count()
                || after_height.is_some_and(|height| view.height <= height)
            {
                return Err(LedgerError::Malformed(status));
            }
            self.height.store(view.height, Ordering::Relaxed);
            return Ok((view, body));
        }
    }

    /// Shows the ledger a `signed_view` that it published earlier. A ledger that no longer has that
    /// block refuses the call and stops.
    pub async fn confirm_view(&self, signed_view: Vec<u8>) -> Result<(), LedgerError> {
        let url = format!("{}/v1/view/confirm", self.base_url);
        send_request(self.http.post(url).body(signed_view)).await.map(drop)
    }

    /// Returns the verified block at `height`. The ledger retains only recent blocks.
    pub async fn get_block(&self, height: u64) -> Result<Block, LedgerError> {
        let request = self.create_get_request(&format!("blocks/{height}"));
        self.fetch_statement(request, |block: &Block| block.height == height).await
    }

    /// Returns the verified settlements that `query` selects, newest first.
    pub async fn list_settlements(
        &self,
        query: &SettlementQuery,
    ) -> Result<Vec<Settlement>, LedgerError> {
        let request = self.create_get_request("settlements").query(query);
        Ok(self
            .fetch_statement(request, |it: &SettlementList| it.query == *query)
            .await?
            .settlements)
    }

    /// Returns `GET /v1/accounts`, which is not signed.
    pub async fn get_accounts(&self) -> Result<AccountList, LedgerError> {
        let (status, body) = send_request(self.create_get_request("accounts")).await?;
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
                self.get_view().await?;
                self.post_transaction(sender, transaction).await
            }
            result => result,
        }
    }

    /// Returns the outcome of a recent transaction, after waiting for a while if it is queued.
    pub async fn wait_for_outcome(&self, id: &Digest) -> Result<Outcome, LedgerError> {
        let request = self.create_get_request(&format!("transactions/{id}"));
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
        let start = Instant::now();
        loop {
            let remaining = timeout.saturating_sub(start.elapsed());
            let attempt = self.attempt_transaction(sender, transaction);
            match tokio::time::timeout(remaining, attempt).await {
                Err(_) => return Err(LedgerError::Timeout(timeout)),
                Ok(Err(error)) if error.is_retryable() && remaining > 2 * RETRY_DELAY => {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Ok(result) => return result,
            }
        }
    }

    async fn attempt_transaction(
        &self,
        sender: Sender<'_>,
        transaction: &Transaction,
    ) -> Result<u64, LedgerError> {
        // The view also proves that this ledger belongs to the genesis file.
        self.get_view().await?;
        let TransactionStatus { id, mut outcome } =
            self.submit_transaction(sender, transaction).await?;
        loop {
            outcome = match outcome {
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
        let (reference_height, transaction) =
            (self.height.load(Ordering::Relaxed), transaction.clone());
        let signed = match sender {
            Sender::Member(id, signer) => {
                SignedTransaction::sign(&self.committee, id, signer, reference_height, transaction)
            }
            Sender::Outsider => {
                SignedTransaction { authorization: None, reference_height, transaction }
            }
        };
        let url = format!("{}/v1/transactions", self.base_url);
        let request = self.http.post(url).body(encode(&signed));
        self.fetch_status(request, &signed.compute_id(&self.committee)).await
    }

    async fn fetch_status(
        &self,
        request: RequestBuilder,
        id: &Digest,
    ) -> Result<TransactionStatus, LedgerError> {
        Ok(self.fetch_statement(request, |it: &StatusAnswer| it.requested_id == *id).await?.status)
    }

    /// Returns the signed answer to `request`. `is_requested` rejects the answer to another request.
    async fn fetch_statement<T: LedgerStatement + borsh::BorshDeserialize>(
        &self,
        request: RequestBuilder,
        is_requested: impl FnOnce(&T) -> bool,
    ) -> Result<T, LedgerError> {
        let (status, body) = send_request(request).await?;
        let statement = self.verify_statement(status, &body)?;
        Some(statement).filter(is_requested).ok_or(LedgerError::Malformed(status))
    }

    fn create_get_request(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}/v1/{path}", self.base_url))
    }

    fn verify_statement<T: LedgerStatement + borsh::BorshDeserialize>(
        &self,
        status: StatusCode,
        body: &[u8],
    ) -> Result<T, LedgerError> {
        let signed: LedgerSigned<T> = decode(body).map_err(|_| LedgerError::Malformed(status))?;
        signed.verify(&self.committee).ok_or(LedgerError::InvalidSignature)
    }
}

/// Returns the status and body of a successful response.
async fn send_request(request: RequestBuilder) -> Result<(StatusCode, Vec<u8>), LedgerError> {
    let response = request.timeout(REQUEST_TIMEOUT).send().await?;
    let status = response.status();
    let body = read_body(response).await?;
    if status.is_success() {
        return Ok((status, body));
    }
    Err(serde_json::from_slice(&body).map_or(LedgerError::Malformed(status), LedgerError::Refused))
}

async fn read_body(mut response: Response) -> Result<Vec<u8>, LedgerError> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > MAX_RESPONSE_BYTES {
            return Err(LedgerError::Malformed(response.status()));
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}
