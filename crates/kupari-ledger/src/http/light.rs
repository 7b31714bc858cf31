//! The calls by which a light node reads its own account, and looks up other ones.

use axum::Extension;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::response::Response;
use kupari_types::AccountId;
use kupari_types::encoding::decode;
use kupari_types::ledger::{LightList, LightQuery, MAX_LOOKUP_COUNT};

use super::access::{Reader, RestrictedReader};
use super::upload::Upload;
use super::{ApiError, NonceQuery, ServerState, create_signed_response};

/// Enough for the longest names.
const MAX_QUERY_BYTES: usize = 72 * MAX_LOOKUP_COUNT;

pub(super) async fn get_view(
    State(server): ServerState,
    Extension(reader): Extension<RestrictedReader>,
    id: Result<Path<AccountId>, PathRejection>,
    query: Result<Query<NonceQuery>, QueryRejection>,
) -> Result<Response, ApiError> {
    let (Path(id), nonce) = (id?, query?.nonce);
    reader.check_account(id)?;
    let latest = server.confirm_publication().await?;
    let view = latest.incoming.create_light_view(&latest.view, id, nonce);
    Ok(create_signed_response(&server.shared, view.ok_or(ApiError::UnknownLightAccount(id))?))
}

pub(super) async fn find_accounts(
    State(server): ServerState,
    Extension(reader): Extension<Reader>,
    body: Body,
) -> Result<Response, ApiError> {
    let bytes = Upload::new(&server.upload_memory, reader).read_body(body, MAX_QUERY_BYTES).await?;
    let create_error = || {
        ApiError::InvalidRequest(format!(
            "body is not an encoded query for at most {MAX_LOOKUP_COUNT} accounts"
        ))
    };
    let query: LightQuery = decode(&bytes).map_err(|_| create_error())?;
    let membership = server.shared.membership.get();
    let (directory, view) =
        (membership.registry.light(), server.shared.get_publication().view.clone());
    let ids: Vec<_> = match &query {
        LightQuery::Names(names) => {
            names.iter().filter_map(|it| directory.find_by_name(it)).collect()
        }
        LightQuery::Keys(keys) => keys.iter().filter_map(|it| directory.find_by_key(it)).collect(),
        LightQuery::Ids(ids) => ids.clone(),
        LightQuery::Prefix { prefix, after, limit } => {
            directory.list(prefix, after, MAX_LOOKUP_COUNT.min(*limit as usize))
        }
    };
    if ids.len() > MAX_LOOKUP_COUNT {
        return Err(create_error());
    }
    let find_account = |id| view.light.get(id).map(|it| (id, it.record.clone(), it.account.status));
    let accounts = ids.into_iter().filter_map(find_account).collect();
    Ok(create_signed_response(&server.shared, LightList { query, accounts }))
}
