//! The client of one node.

mod access;
mod activity;
mod download;
mod events;
mod reports;

use std::time::Duration;

use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;

pub(crate) use self::activity::NodeActivity;
use self::activity::record_response_part;
pub use self::download::StatementDownload;
pub use self::events::EncodedEventPage;
use crate::api::{
    AccountPage, AccountQuery, Balance, BulkRequest, BulkResponse, BulkResult, Deposit, ErrorCode,
    Member, MemberList, NewBalanceAlert, NewDeposit, NewPayment, Payment, Problem, REPLAYED_HEADER,
    ReceiptDocument, Status, Submission, encode_path_segment,
};
use crate::{TrustRoots, create_http_client};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the whole of one export or page of events may take, while its bytes keep arriving.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// Why a call to a node failed.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The node responded with an error.
    #[error(transparent)]
    Api(#[from] Problem),
    /// No complete response arrived. The request may or may not have taken effect.
    #[error("no response from the node")]
    Transport(#[from] reqwest::Error),
    /// The node has sent nothing of an export or a page of events for this time.
    #[error("no data from the node for {0:?}")]
    Stalled(Duration),
    /// The node was silent while a sibling was ready. The request may or may not have taken effect.
    #[error("no response from the node, although another node is ready")]
    Abandoned,
    /// The response is not one that a node sends. It may come from a proxy.
    #[error("unexpected response with status {status}: {cause}")]
    InvalidResponse {
        /// The HTTP status code.
        status: u16,
        /// Why the body could not be decoded.
        cause: String,
    },
    /// The URL or the token cannot be used.
    #[error("{0}")]
    InvalidArgument(String),
}

impl NodeError {
    /// Returns the HTTP status code, if there was a response.
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Api(Problem { status, .. }) | Self::InvalidResponse { status, .. } => {
                Some(*status)
            }
            Self::Transport(_) | Self::Stalled(_) | Self::Abandoned | Self::InvalidArgument(_) => {
                None
            }
        }
    }

    /// Returns the node's error code, if the node responded.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(problem) => Some(problem.code),
            _ => None,
        }
    }

    /// Returns whether the same call may succeed later or on another node. Every call is
    /// idempotent, so a retry is always safe.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Api(problem) => problem.retryable,
            Self::Transport(_) | Self::Stalled(_) | Self::Abandoned => true,
            Self::InvalidResponse { status, .. } => crate::http::is_transient_status(*status),
            Self::InvalidArgument(_) => false,
        }
    }

    /// Returns whether the member may have executed the call in spite of the error.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Transport(error) => !error.is_connect(),
            Self::Abandoned => true,
            _ => self.status().is_some_and(|status| !(400..500).contains(&status)),
        }
    }
}

/// Calls one node, without retries. Clones share their connections.
#[derive(Clone, Debug)]
pub struct NodeClient {
    http: reqwest::Client,
    url: Url,
    authorization: HeaderValue,
    timeout: Duration,
}

impl NodeClient {
    /// Creates a client of the node at `url`, with its own connection pool.
    pub fn new(url: &str, token: &str) -> Result<Self, NodeError> {
        Self::with_http_client(create_http_client(&TrustRoots::select_for_url(url))?, url, token)
    }

    /// Like [`NodeClient::new`], with a pool from [`create_http_client`] that clients may share.
    pub fn with_http_client(
        http: reqwest::Client,
        url: &str,
        token: &str,
    ) -> Result<Self, NodeError> {
        let parsed_url =
            Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let url = parsed_url.ok_or_else(|| {
            NodeError::InvalidArgument(format!("{url:?} is not an http:// or https:// URL"))
        })?;
        let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| NodeError::InvalidArgument("token contains a control character".into()))?;
        authorization.set_sensitive(true);
        Ok(Self { http, url, authorization, timeout: DEFAULT_TIMEOUT })
    }

    /// Sets the time that a call may take beyond its `wait`. The default is 15 s.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Returns the node's base URL.
    pub fn url(&self) -> &str {
        self.url.as_str()
    }

    /// Submits `payment` and waits up to `wait` for it to be saved.
    pub async fn submit_payment(
        &self,
        payment: &NewPayment,
        wait: Duration,
    ) -> Result<Submission, NodeError> {
        let request = self.create_waiting_request(Method::POST, &["v1", "payments"], wait);
        let response = send(request.json(payment)).await?;
        let replayed = response.headers().get(REPLAYED_HEADER).is_some_and(|value| value == "true");
        Ok(Submission { payment: read_json(response).await?, replayed })
    }

    /// Submits up to 10,000 `payments` and waits up to `wait` for all to be saved. Returns one
    /// result for each, in order.
    pub async fn submit_payments(
        &self,
        payments: &[NewPayment],
        wait: Duration,
    ) -> Result<Vec<Result<Submission, Problem>>, NodeError> {
        Ok(self.submit_checked(payments, wait, false, None).await?.0)
    }

    /// Like [`Self::submit_payments`], but all `payments` are saved in one batch, or none is.
    pub async fn submit_atomically(
        &self,
        payments: &[NewPayment],
        wait: Duration,
    ) -> Result<Vec<Result<Submission, Problem>>, NodeError> {
        Ok(self.submit_checked(payments, wait, true, None).await?.0)
    }

    /// Like [`Self::submit_payments`] or [`Self::submit_atomically`], but fails with `check_outdated`
    /// if `check_version` is given and outdated. Also returns its value for the next request.
    pub async fn submit_checked(
        &self,
        payments: &[NewPayment],
        wait: Duration,
        is_atomic: bool,
        check_version: Option<&str>,
    ) -> Result<(Vec<Result<Submission, Problem>>, Option<String>), NodeError> {
        let request = self
            .create_waiting_request(Method::POST, &["v1", "payments", "bulk"], wait)
            .query(&[("atomic", is_atomic.then_some("true")), ("check_version", check_version)]);
        let request = request.json(&BulkRequest { payments: payments.into() });
        let body = JsonBody::read(send(request).await?).await?;
        // Trying both variants of each row takes twice the time, and rejected rows are rare.
        #[derive(serde::Deserialize)]
        struct AcceptedRows {
            data: Vec<Submission>,
            check_version: Option<String>,
        }
        if let Ok(AcceptedRows { data, check_version }) = body.parse() {
            return Ok((data.into_iter().map(Ok).collect(), check_version));
        }
        let response: BulkResponse = body.parse()?;
        let results = response.data.into_iter().map(|result| match result {
            BulkResult::Accepted(submission) => Ok(submission),
            BulkResult::Rejected { error } => Err(error),
        });
        Ok((results.collect(), response.check_version))
    }

    /// Returns the member's own payment `id`.
    pub async fn get_payment(&self, id: &str) -> Result<Payment, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "payments", id])).await
    }

    /// Cancels the queued payment `id`.
    pub async fn cancel_payment(&self, id: &str) -> Result<Payment, NodeError> {
        let create_request =
            || self.create_request(Method::POST, &["v1", "payments", id, "cancel"]);
        // Only earlier versions accepted outer slashes. A proxy that decodes paths removes them, and the
        // node would cancel another id. A lookup shows that without any effect.
        let is_path_changed = id.trim_matches('/') != id
            && match self.get_payment(id).await {
                Err(error) if error.code() == Some(ErrorCode::InvalidParameter) => true,
                result => result.map(|found| found.id.trim_matches('/') == found.id)?,
            };
        if !is_path_changed {
            match fetch_json(create_request()).await {
                Err(NodeError::Api(problem))
                    if problem.code == ErrorCode::IdConflict
                        && problem.field.as_deref() == Some("path") => {}
                result => return result,
            }
        }
        // Release 0.8.0 rejects this parameter, so it is sent only if the path does not suffice.
        fetch_json(create_request().query(&[("exact_id", id)])).await
    }

    /// States that the payment `id`, which waits on `confirmation`, was neither cancelled nor paid.
    pub async fn confirm_payment(&self, id: &str) -> Result<Payment, NodeError> {
        fetch_json(self.create_request(Method::POST, &["v1", "payments", id, "confirm"])).await
    }

    /// Returns the receipt of a payment that the member sent or received.
    pub async fn get_receipt(
        &self,
        payer: &str,
        sequence: u64,
    ) -> Result<ReceiptDocument, NodeError> {
        let path = ["v1", "receipts", payer, &sequence.to_string()];
        fetch_json(self.create_request(Method::GET, &path)).await
    }

    /// Like [`Self::get_receipt`], with the proof that the payment has settled.
    pub async fn get_settled_receipt(
        &self,
        payer: &str,
        sequence: u64,
    ) -> Result<ReceiptDocument, NodeError> {
        let path = ["v1", "receipts", payer, &sequence.to_string()];
        fetch_json(self.create_request(Method::GET, &path).query(&[("settled", true)])).await
    }

    /// Makes the member fetch and apply the batch that `receipt` proves.
    pub async fn import_receipt(&self, receipt: &ReceiptDocument) -> Result<(), NodeError> {
        send(self.create_request(Method::POST, &["v1", "receipts"]).json(receipt)).await.map(drop)
    }

    /// Returns the member's funds.
    pub async fn get_balance(&self) -> Result<Balance, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "balance"])).await
    }

    /// Replaces the low-balance alert, or removes it. Returns the member's funds.
    pub async fn set_balance_alert(
        &self,
        alert: Option<NewBalanceAlert>,
    ) -> Result<Balance, NodeError> {
        let path = ["v1", "balance", "alert"];
        fetch_json(match alert {
            Some(alert) => self.create_request(Method::PUT, &path).json(&alert),
            None => self.create_request(Method::DELETE, &path),
        })
        .await
    }

    /// Moves funds from the member's wallet to its balance, and waits up to `wait` for the ledger's block.
    pub async fn submit_deposit(
        &self,
        deposit: &NewDeposit,
        wait: Duration,
    ) -> Result<Deposit, NodeError> {
        fetch_json(
            self.create_waiting_request(Method::POST, &["v1", "deposits"], wait).json(deposit),
        )
        .await
    }

    /// Returns the members of the network.
    pub async fn list_members(&self) -> Result<Vec<Member>, NodeError> {
        let request = self.create_request(Method::GET, &["v1", "members"]);
        Ok(fetch_json::<MemberList>(request).await?.data)
    }

    /// Returns one page of the members and light accounts.
    pub async fn list_accounts(&self, query: &AccountQuery) -> Result<AccountPage, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "accounts"]).query(query)).await
    }

    /// Makes the member submit a checkpoint to the ledger now.
    pub async fn request_settlement(&self) -> Result<(), NodeError> {
        send(self.create_request(Method::POST, &["v1", "settlements"])).await.map(drop)
    }

    /// Makes the member endorse again after a rollback, without waiting until that is safe.
    pub async fn end_abstention(&self) -> Result<(), NodeError> {
        send(self.create_request(Method::POST, &["v1", "abstention", "end"])).await.map(drop)
    }

    /// Ends the holds and refusals that the unrecovered payments to `payee` cause.
    pub async fn reconcile_payee(&self, payee: &str) -> Result<(), NodeError> {
        let path = ["v1", "unrecovered", payee, "reconcile"];
        send(self.create_request(Method::POST, &path)).await.map(drop)
    }

    /// Returns the state of the node and its member, whether or not they are ready.
    pub async fn get_status(&self) -> Result<Status, NodeError> {
        fetch_json(self.create_request(Method::GET, &["v1", "status"])).await
    }

    /// Succeeds if the node is in sync and the member can pay. The error says what it waits for.
    pub async fn check_ready(&self) -> Result<(), NodeError> {
        send(self.create_request(Method::GET, &["readyz"])).await.map(drop)
    }

    /// Succeeds if the node is in sync and a leader answers through it. It counts toward no rate limit.
    pub(crate) async fn probe_node(&self, timeout: Duration) -> Result<(), NodeError> {
        let request = self.create_request(Method::GET, &["readyz"]).query(&[("scope", "node")]);
        // The connection is reused only if the body is read.
        JsonBody::read(send(request.timeout(timeout)).await?).await.map(drop)
    }

    fn create_request(&self, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.url.clone();
        let suffix: String =
            path.iter().map(|segment| format!("/{}", encode_path_segment(segment))).collect();
        url.set_path(&format!("{}{suffix}", self.url.path().trim_end_matches('/')));
        let request = self.http.request(method, url).timeout(self.timeout);
        request.header(AUTHORIZATION, self.authorization.clone())
    }

    fn create_waiting_request(
        &self,
        method: Method,
        path: &[&str],
        wait: Duration,
    ) -> RequestBuilder {
        let request = self.create_request(method, path).timeout(self.timeout.saturating_add(wait));
        request.query(&[("wait", format!("{}ms", wait.as_millis()))])
    }
}

async fn send(request: RequestBuilder) -> Result<Response, NodeError> {
    let response = request.send().await?;
    if response.status().is_success() {
        Ok(response)
    } else {
        Err(NodeError::Api(read_json(response).await?))
    }
}

/// Waits for the next part of a large response, so that a hung node does not use up the whole timeout.
async fn limit_silence<T>(
    timeout: Duration,
    part: impl Future<Output = T>,
) -> Result<T, NodeError> {
    tokio::time::timeout(timeout, part).await.or(Err(NodeError::Stalled(timeout)))
}

struct JsonBody {
    status: u16,
    json: String,
}

impl JsonBody {
    async fn read(response: Response) -> Result<Self, NodeError> {
        Self::read_with_idle_timeout(response, Duration::MAX).await
    }

    async fn read_with_idle_timeout(
        mut response: Response,
        idle_timeout: Duration,
    ) -> Result<Self, NodeError> {
        let mut chunks = Vec::new();
        while let Some(chunk) = limit_silence(idle_timeout, response.chunk()).await?? {
            if response.status().is_success() {
                record_response_part();
            }
            chunks.push(chunk);
        }
        let status = response.status().as_u16();
        // Checking the whole body at once spares the parser a check of each string.
        match String::from_utf8(chunks.concat()) {
            Ok(json) => Ok(Self { status, json }),
            Err(error) => Err(NodeError::InvalidResponse { status, cause: error.to_string() }),
        }
    }

    fn parse<T: DeserializeOwned>(&self) -> Result<T, NodeError> {
        serde_json::from_str(&self.json).map_err(|error| NodeError::InvalidResponse {
            status: self.status,
            cause: error.to_string(),
        })
    }
}

async fn read_json<T: DeserializeOwned>(response: Response) -> Result<T, NodeError> {
    JsonBody::read(response).await?.parse()
}

async fn fetch_json<T: DeserializeOwned>(request: RequestBuilder) -> Result<T, NodeError> {
    read_json(send(request).await?).await
}
