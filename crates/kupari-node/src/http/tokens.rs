//! Creation, listing and revocation of the tokens that all of the member's nodes accept.

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use kupari_client::api::{self as json, ErrorCode, NewToken, Token, TokenList};
use kupari_protocol::api::{
    self as core, AccessError, AccessRequest, AccountRequest, Operation, Permission, RequestError,
    Response, TokenPolicy,
};

use super::authorization::{Caller, Grant, shorten_name};
use super::disconnection::require_open_connection;
use super::error::ApiError;
use super::extract::{MAX_SMALL_BODY_BYTES, NoParameters, Path, Query, read_body};
use super::json::parse_object;
use super::payments::find_payee;
use super::receipts::is_version_9_active;
use super::token::{REPLICATED_PREFIX, create_secret, hash_token};
use super::token_cache::wait_for_lease_expiry;
use super::views::get_name;
use super::{Api, ApiState};
use crate::clock::{to_timestamp, to_unix_ms};
use crate::handle::NodeHandle;

const MAX_NAME_BYTES: usize = 64;
const PERMISSIONS: [Permission; 5] = [
    Permission::Read,
    Permission::Pay,
    Permission::Approve,
    Permission::Withdraw,
    Permission::Admin,
];

pub(super) fn convert_permission(permission: Permission) -> json::Permission {
    match permission {
        Permission::Read => json::Permission::Read,
        Permission::Pay => json::Permission::Pay,
        Permission::Approve => json::Permission::Approve,
        Permission::Withdraw => json::Permission::Withdraw,
        Permission::Admin => json::Permission::Admin,
    }
}

/// Create a token
///
/// Every node of the member accepts it. Only this response has the secret, so after a timeout,
/// revoke the name and create it again. Requires the `admin` permission, and a token without limits or expiry.
#[utoipa::path(
    post, path = "/v1/tokens", tag = "access", request_body = NewToken,
    responses((status = 201, description = "The token, with its secret in `token`.", body = Token)),
)]
pub(super) async fn create_token(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    caller.require_permission(Permission::Admin)?;
    if matches!(&caller.grant, Grant::Token(it) if it.policy.has_limits() || it.policy.expires_at_ms.is_some())
    {
        let detail =
            "a token with limits or an expiry cannot create others, which could exceed them";
        return Err(ApiError::new(ErrorCode::InsufficientScope, "Authorization", detail));
    }
    let (body, _) = read_body(body, MAX_SMALL_BODY_BYTES, &api.write_budget).await?;
    let request: NewToken = parse_object(&body)?;
    let (policy, name) = (parse_policy(&api.node, &request)?, request.name.as_str().into());
    if api.tokens.find_configured_hash(&request.name).is_some() {
        return Err(RequestError::from(AccessError::NameInUse(name)).into());
    }
    if policy.expires_at_ms.is_some() {
        // The leader corrects its clock with those of the other members.
        let Response::Balance(balance) = api.call(AccountRequest::GetBalance.into()).await? else {
            return Err(ApiError::unexpected_response());
        };
        if policy.is_expired(balance.time_ms) {
            let detail = "expires_at must be in the future";
            return Err(ApiError::new(ErrorCode::InvalidField, "expires_at", detail));
        }
    }
    let secret = create_secret(REPLICATED_PREFIX);
    let operation = Operation::CreateToken { name, hash: hash_token(&secret), policy };
    let Response::Token(token) = caller.execute_unless_abandoned(&api, operation).await? else {
        return Err(ApiError::unexpected_response());
    };
    let token = Token { token: Some(secret), ..convert_token(&api.node, &token, 0) };
    Ok((StatusCode::CREATED, [(CACHE_CONTROL, "no-store")], Json(token)))
}

/// List the tokens
///
/// Requires the `admin` permission.
#[utoipa::path(
    get, path = "/v1/tokens", tag = "access",
    responses((status = 200, description = "The tokens, without their secrets.", body = TokenList)),
)]
pub(super) async fn list_tokens(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
) -> Result<Json<TokenList>, ApiError> {
    caller.require_permission(Permission::Admin)?;
    let list = fetch_tokens(&api).await?;
    let tokens = list.tokens.iter().map(|(token, usage)| convert_token(&api.node, token, *usage));
    Ok(Json(TokenList { data: tokens.collect() }))
}

async fn fetch_tokens(api: &Api) -> Result<core::TokenList, ApiError> {
    let request = AccessRequest::ListTokens { known_version: None, configured_hashes: Vec::new() };
    let Response::Tokens(Some(list)) = api.call(request.into()).await? else {
        return Err(ApiError::unexpected_response());
    };
    Ok(list)
}

/// Revoke a token
///
/// Once this returns, the token gets 401 on every node, also after a restore. The queued payments that
/// it has submitted, approved or released wait on `approval`. That includes the tokens with this name
/// in the configuration files of all nodes. Requires the `admin` permission.
#[utoipa::path(
    delete, path = "/v1/tokens/{name}", tag = "access",
    params(("name" = String, Path, description = "The token's name.", example = "erp")),
    responses((status = 204, description = "The token is revoked.")),
)]
pub(super) async fn revoke_token(
    api: ApiState,
    caller: Caller,
    _: Query<NoParameters>,
    Path(name): Path<String>,
) -> Result<StatusCode, ApiError> {
    caller.require_permission(Permission::Admin)?;
    let configured_hash = api.tokens.find_configured_hash(&name);
    // The token is read first, so that an attempt that its client has abandoned cannot revoke the replacement
    // that the client has created since. If the read returns the replacement, the connection is closed.
    loop {
        let (short_name, list) = (shorten_name(&name), fetch_tokens(&api).await?);
        require_open_connection()?;
        let operation = if is_version_9_active(&api) {
            let listed = list.tokens.iter().find(|(token, _)| token.name == short_name);
            let expected_hash = listed.map(|(token, _)| token.hash);
            Operation::RevokeListedToken { name: short_name, configured_hash, expected_hash }
        } else {
            Operation::RevokeToken { name: short_name, configured_hash }
        };
        match caller.execute(&api, operation).await {
            Ok(_) => break,
            Err(RequestError::Access(AccessError::NameInUse(_))) => {}
            Err(RequestError::NotFound) => {
                let detail = format!("no token is named {name:?}");
                return Err(ApiError::new(ErrorCode::NotFound, "name", detail));
            }
            Err(error) => return Err(error.into()),
        }
    }
    wait_for_lease_expiry().await;
    Ok(StatusCode::NO_CONTENT)
}

fn parse_policy(node: &NodeHandle, token: &NewToken) -> Result<TokenPolicy, ApiError> {
    let is_name_character = |it: char| it.is_ascii_alphanumeric() || "-_.@".contains(it);
    let expires_at_ms = token.expires_at.map(to_unix_ms);
    let error = if token.name.len() > MAX_NAME_BYTES
        || !token.name.starts_with(|it: char| it.is_ascii_alphanumeric())
        || !token.name.chars().all(is_name_character)
    {
        Some((
            "name",
            "name must have 1 to 64 letters, digits and -_.@, and start with a letter or digit",
        ))
    } else if token.permissions.is_empty() {
        Some(("permissions", "permissions must not be empty"))
    } else if token.payees.as_ref().is_some_and(Vec::is_empty) {
        Some(("payees", "payees must not be empty; omit it to allow every payee"))
    } else {
        None
    };
    if let Some((field, detail)) = error {
        return Err(ApiError::new(ErrorCode::InvalidField, field, detail));
    }
    let find_payee = |name: &String| {
        find_payee(node, name).map_err(|ApiError(it)| ApiError(it.with_field("payees")))
    };
    let is_granted =
        |permission: &Permission| token.permissions.contains(&convert_permission(*permission));
    Ok(TokenPolicy {
        permissions: PERMISSIONS.into_iter().filter(is_granted).collect(),
        max_payment: token.max_payment_minor,
        max_daily: token.max_daily_minor,
        approval_above: token.approval_above_minor,
        payees: token
            .payees
            .as_ref()
            .map(|names| names.iter().map(find_payee).collect())
            .transpose()?,
        expires_at_ms,
    })
}

pub(super) fn convert_policy(node: &NodeHandle, name: &str, policy: &TokenPolicy) -> NewToken {
    NewToken {
        name: name.to_owned(),
        permissions: policy.permissions.iter().copied().map(convert_permission).collect(),
        max_payment_minor: policy.max_payment,
        max_daily_minor: policy.max_daily,
        approval_above_minor: policy.approval_above,
        payees: policy
            .payees
            .as_ref()
            .map(|payees| payees.iter().map(|&it| get_name(node, it)).collect()),
        expires_at: policy.expires_at_ms.map(to_timestamp),
    }
}

fn convert_token(node: &NodeHandle, token: &core::Token, usage: u128) -> Token {
    let rules = convert_policy(node, &token.name, &token.policy);
    Token {
        name: rules.name,
        permissions: rules.permissions,
        max_payment_minor: rules.max_payment_minor,
        max_daily_minor: rules.max_daily_minor,
        used_daily_minor: rules.max_daily_minor.map(|_| usage.try_into().unwrap_or(u64::MAX)),
        approval_above_minor: rules.approval_above_minor,
        payees: rules.payees,
        expires_at: rules.expires_at,
        created_by: token.created_by.to_string(),
        created_at: to_timestamp(token.created_at_ms),
        token: None,
    }
}
