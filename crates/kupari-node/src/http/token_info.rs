//! What the caller's own token may do.

use axum::Json;
use kupari_client::api as json;
use kupari_protocol::api::Permission;
use serde::Serialize;
use utoipa::ToSchema;

use super::Scope;
use super::authorization::Caller;
use super::extract::{NoParameters, Query};
use super::tokens::convert_permission;

/// The caller's token.
#[derive(Serialize, ToSchema)]
pub(super) struct TokenInfo {
    /// What payments and the audit log record.
    name: String,
    /// What it may do.
    permissions: Vec<json::Permission>,
    /// The highest of `read`, `pay` and `admin` that `permissions` has, or else `read`.
    #[schema(value_type = String)]
    scope: Scope,
}

/// Get the name and permissions of the calling token
#[utoipa::path(
    get, path = "/v1/token", tag = "operations",
    responses((status = 200, description = "The token.", body = TokenInfo)),
)]
pub(super) async fn get_token_info(caller: Caller, _: Query<NoParameters>) -> Json<TokenInfo> {
    let scopes = [(Permission::Admin, Scope::Admin), (Permission::Pay, Scope::Pay)];
    let scope = scopes.into_iter().find(|&(permission, _)| caller.has_permission(permission));
    Json(TokenInfo {
        name: caller.credential.name.to_string(),
        permissions: caller.list_permissions().into_iter().map(convert_permission).collect(),
        scope: scope.map_or(Scope::Read, |(_, scope)| scope),
    })
}
