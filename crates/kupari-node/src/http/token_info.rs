//! What the caller's own token may do.

use axum::Json;
use serde::Serialize;
use utoipa::ToSchema;

use super::Scope;
use super::authorization::Caller;
use super::extract::{NoParameters, Query};

/// The caller's token.
#[derive(Serialize, ToSchema)]
pub(super) struct TokenInfo {
    /// `read`, `pay` or `admin`.
    #[schema(value_type = String)]
    scope: Scope,
}

/// Get the scope of the calling token
#[utoipa::path(
    get, path = "/v1/token", tag = "operations",
    responses((status = 200, description = "The token.", body = TokenInfo)),
)]
pub(super) async fn get_token_info(caller: Caller, _: Query<NoParameters>) -> Json<TokenInfo> {
    Json(TokenInfo { scope: caller.scope })
}
