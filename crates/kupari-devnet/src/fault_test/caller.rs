//! Sends the requests and runs the commands of a fault test, and holds its transcript.

use std::ffi::OsStr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{bail, ensure};
use kupari_client::{TrustRoots, create_http_client};
use rand::seq::IndexedRandom;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{RECOVERY_TIMEOUT, Random};
use crate::transcript::{Exchange, MemberTranscript, Transcript};
use crate::{Devnet, NodeId};

pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Caller {
    pub devnet: Devnet,
    pub http: reqwest::Client,
    /// Ends the creation of payments and deposits.
    pub writers_stop: CancellationToken,
    pub readers_stop: CancellationToken,
    start: Instant,
    start_time: SystemTime,
    transcript: Mutex<Transcript>,
}

#[derive(Clone, Debug)]
pub(super) enum Reply<T> {
    Success(T),
    /// An error that is not retryable, with its `code`.
    Refusal(String),
    /// A timeout or a retryable error, with its cause.
    Unknown(String),
}

#[derive(Deserialize)]
pub(super) struct Page<T> {
    pub data: Vec<T>,
    pub next_cursor: Option<String>,
}

#[derive(Deserialize)]
pub(super) struct Problem {
    code: String,
    detail: String,
    retryable: bool,
}

impl<T> From<Problem> for Reply<T> {
    fn from(problem: Problem) -> Self {
        if problem.retryable { Self::Unknown(problem.detail) } else { Self::Refusal(problem.code) }
    }
}

impl Caller {
    pub fn new(devnet: &Devnet) -> anyhow::Result<Self> {
        let create_member = |member| MemberTranscript {
            name: devnet.get_name(member).to_owned(),
            is_light: devnet.get_light_indexes().contains(&member),
            ..MemberTranscript::default()
        };
        let members = (0..devnet.account_count() as u16).map(create_member).collect();
        Ok(Self {
            devnet: devnet.clone(),
            http: create_http_client(&TrustRoots::None)?,
            writers_stop: CancellationToken::new(),
            readers_stop: CancellationToken::new(),
            start: Instant::now(),
            start_time: SystemTime::now(),
            transcript: Mutex::new(Transcript { members, ..Transcript::default() }),
        })
    }

    pub fn lock_transcript(&self) -> MutexGuard<'_, Transcript> {
        self.transcript.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn update_member<T>(
        &self,
        member: u16,
        update: impl FnOnce(&mut MemberTranscript) -> T,
    ) -> T {
        update(&mut self.lock_transcript().members[usize::from(member)])
    }

    pub fn record_unexpected(&self, exchange: Exchange, description: &str) {
        let response = format!("{description} in {exchange:?}");
        self.update_member(exchange.node.member, |member| {
            member.unexpected_responses.push(response)
        });
    }

    pub fn get_time_ms(&self) -> u32 {
        self.start.elapsed().as_millis() as u32
    }

    pub fn format_time(&self, time_ms: u32) -> String {
        humantime::format_rfc3339_millis(self.start_time + Duration::from_millis(time_ms.into()))
            .to_string()
    }

    /// Returns whether `payer` pays light accounts. A member that does so never loses all of its disks, because it
    /// would get no ids back from them, and would need an operator.
    pub fn pays_light_accounts(&self, payer: u16) -> bool {
        let light_indexes = self.devnet.get_light_indexes();
        !light_indexes.is_empty() && (payer.is_multiple_of(2) || light_indexes.contains(&payer))
    }

    pub fn choose_node(&self, member: u16, random: &mut Random) -> NodeId {
        *self.devnet.list_member_nodes(member).choose(random).expect("a member has a node")
    }

    pub fn create_request(&self, node: NodeId, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.devnet.get_url(node)));
        request.bearer_auth(self.devnet.get_token(node.member)).timeout(REQUEST_TIMEOUT)
    }

    /// Sends `request`, which is addressed to `node`, once.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: RequestBuilder,
    ) -> (Exchange, Reply<T>) {
        let requested_ms = self.get_time_ms();
        let receive_response = async {
            let response = request.send().await?;
            reqwest::Result::Ok((response.status(), response.bytes().await?))
        };
        let result = receive_response.await;
        let exchange = Exchange { node, requested_ms, answered_ms: self.get_time_ms() };
        let reply = match result {
            Ok((status, body)) if status.is_success() => {
                serde_json::from_slice(&body).map(Reply::Success)
            }
            Ok((_, body)) => serde_json::from_slice::<Problem>(&body).map(Reply::from),
            Err(error) => Ok(Reply::Unknown(error.to_string())),
        };
        (
            exchange,
            reply.unwrap_or_else(|error| Reply::Refusal(format!("a malformed body: {error}"))),
        )
    }

    pub async fn fetch_once<T: DeserializeOwned>(
        &self,
        node: NodeId,
        path: &str,
    ) -> (Exchange, Reply<T>) {
        self.send_request(node, self.create_request(node, Method::GET, path)).await
    }

    /// Repeats `GET path` until `node` gives a definite answer: the body, or the code of an error.
    pub async fn fetch_definite<T: DeserializeOwned>(
        &self,
        node: NodeId,
        path: &str,
    ) -> anyhow::Result<Result<T, String>> {
        let start = Instant::now();
        loop {
            let request = self.create_request(node, Method::GET, path).timeout(RECOVERY_TIMEOUT);
            match self.send_request(node, request).await.1 {
                Reply::Success(body) => return Ok(Ok(body)),
                Reply::Refusal(code) => return Ok(Err(code)),
                Reply::Unknown(cause) => ensure!(
                    start.elapsed() < RECOVERY_TIMEOUT,
                    "node {node} does not serve {path}: {cause}"
                ),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Like [`Self::fetch_definite`], for a request that must succeed.
    pub async fn fetch_body<T: DeserializeOwned>(
        &self,
        node: NodeId,
        path: &str,
    ) -> anyhow::Result<T> {
        self.fetch_definite(node, path)
            .await?
            .or_else(|code| bail!("node {node} answers {path} with {code}"))
    }

    /// Runs the binary under test with `arguments`.
    pub async fn run_command(
        &self,
        arguments: &[&(dyn AsRef<OsStr> + Sync)],
    ) -> anyhow::Result<()> {
        let mut command = tokio::process::Command::new(self.devnet.executable());
        let output = command.args(arguments).kill_on_drop(true).output().await?;
        ensure!(
            output.status.success(),
            "{:?} failed: {}",
            command.as_std(),
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }
}
