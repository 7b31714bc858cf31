//! Deposits, which the node signs with its own key and sends to the ledger.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use kupari_client::api::{Deposit, ErrorCode, NewDeposit};
use kupari_client::{LedgerClient, LedgerError, Sender};
use kupari_contract::ExecutionError;
use kupari_protocol::api::{AccountRequest, Operation, Permission, RequestError, Response};
use kupari_types::ledger::api::TransferIdQuery;
use kupari_types::ledger::{Transaction, TransferKind};
use kupari_types::{AccountId, Digest, Domain, MAX_ID_BYTES};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use utoipa::IntoParams;

use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{MAX_SMALL_BODY_BYTES, Query, WaitMs, read_body};
use super::json::parse_object;
use super::{Api, ApiState, CALL_TIMEOUT};
use crate::Setup;
use crate::ledger_link::ViewStore;

const DEFAULT_WAIT_MS: u32 = 10_000;
/// How long each of the lookups of an executed deposit, on the ledger and in the balance, may exceed `wait`.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
const BALANCE_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a node needs to send a transaction in its member's name.
pub struct LedgerAccess {
    /// Has the key, and the directory with the latest view.
    pub setup: Arc<Setup>,
    /// The ledger.
    pub client: LedgerClient,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DepositParameters {
    /// How long to wait for the ledger's block, from `0s` to `60s`. The default is `10s`.
    #[param(inline, nullable = false)]
    wait: Option<WaitMs>,
}

/// Deposit funds from the wallet
///
/// The same `id` never moves funds twice, so repeat the request until the response has a
/// `ledger_height`. The feed then reports `account.deposited`. Requires the `withdraw` permission.
#[utoipa::path(
    post, path = "/v1/deposits", tag = "account", params(DepositParameters), request_body = NewDeposit,
    responses(
        (status = 201, description = "The ledger has executed the deposit, and the balance includes it.", body = Deposit),
        (status = 202, description = "The deposit waits for a block, or the member for that block.", body = Deposit),
    ),
)]
pub(super) async fn submit_deposit(
    api: ApiState,
    caller: Caller,
    Query(parameters): Query<DepositParameters>,
    body: Body,
) -> Result<(StatusCode, Json<Deposit>), ApiError> {
    caller.require_permission(Permission::Withdraw)?;
    let (body, _) = read_body(body, MAX_SMALL_BODY_BYTES, &api.write_budget).await?;
    let NewDeposit { id, amount_minor: amount } = parse_object(&body)?;
    if !(1..=MAX_ID_BYTES).contains(&id.len())
        || !id.bytes().all(|byte| matches!(byte, b' '..=b'~'))
    {
        let detail = format!("id must have 1 to {MAX_ID_BYTES} printable ASCII characters");
        return Err(ApiError::new(ErrorCode::InvalidField, "id", detail));
    } else if amount == 0 {
        let detail = "amount_minor must be greater than 0";
        return Err(ApiError::new(ErrorCode::InvalidField, "amount_minor", detail));
    }
    let no_ledger = || RequestError::NotReady("a connection to the ledger".to_owned());
    let LedgerAccess { setup, client } = api.ledger.as_ref().ok_or_else(no_ledger)?;
    caller.execute(&api, Operation::LogDeposit { id: id.clone(), amount }).await?;
    let digest = Digest::compute(Domain::DepositId, &id);
    let transaction = Transaction::Deposit { id: digest, amount };
    let sender = Sender::Member(setup.member, setup.keys.as_ref());
    let submission = async {
        // A ledger that lacks this node's latest block may have forgotten the id.
        let store = ViewStore::new(setup);
        if let Ok(Some((_, view))) = tokio::task::spawn_blocking(move || store.read_view()).await {
            client.confirm_view(&view).await?;
        }
        client.submit_transaction(sender, &transaction).await
    };
    let status = timeout(CALL_TIMEOUT, submission)
        .await
        .unwrap_or(Err(LedgerError::Timeout(CALL_TIMEOUT)))?;
    let wait_ms = parameters.wait.map_or(DEFAULT_WAIT_MS, |wait| wait.0);
    let execution = client.wait_for_execution(sender, &transaction, status);
    let deadline = Instant::now() + Duration::from_millis(wait_ms.into());
    let execution_height = match timeout_at(deadline, execution).await {
        Ok(result) => Some(result?),
        Err(_) => {
            let lookup = find_earlier_execution(client, setup.member, digest, amount);
            timeout(LOOKUP_TIMEOUT, lookup).await.ok().flatten()
        }
    };
    let deadline = deadline.max(Instant::now() + LOOKUP_TIMEOUT);
    let ledger_height = match execution_height {
        Some(height) => wait_for_balance(&api, height, deadline).await.then_some(height),
        None => None,
    };
    let status = if ledger_height.is_some() { StatusCode::CREATED } else { StatusCode::ACCEPTED };
    Ok((status, Json(Deposit { id, amount_minor: amount, ledger_height })))
}

/// Returns a height by which the ledger has executed the deposit, if it has. A repeat would otherwise
/// get its outcome only from the next block.
async fn find_earlier_execution(
    client: &LedgerClient,
    member: AccountId,
    id: Digest,
    amount: u64,
) -> Option<u64> {
    let list = client.list_transfer_ids(&TransferIdQuery { member, amount }).await.ok()?;
    list.ids.contains(&(TransferKind::Deposit, id)).then_some(())?;
    client.get_height(rand::random()).await.ok()
}

/// Returns whether the member's balance includes the block at `height` by `deadline`.
async fn wait_for_balance(api: &Api, height: u64, deadline: Instant) -> bool {
    loop {
        let result = api.call(AccountRequest::GetBalance.into()).await;
        if matches!(result, Ok(Response::Balance(balance)) if balance.ledger_height >= height) {
            return true;
        } else if Instant::now() >= deadline {
            return false;
        }
        sleep(BALANCE_POLL_INTERVAL).await;
    }
}

impl From<LedgerError> for ApiError {
    fn from(error: LedgerError) -> Self {
        match &error {
            // The ledger checks the key first, so an earlier call may have executed a deposit that fails for that.
            LedgerError::Rejected { reason, .. }
                if *reason != ExecutionError::FrozenKey.to_string() =>
            {
                Self::new(ErrorCode::DepositRejected, "amount_minor", error)
            }
            _ => RequestError::NotReady(format!("the ledger: {error}")).into(),
        }
    }
}
