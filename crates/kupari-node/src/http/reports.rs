//! Access to this node's [`Reports`], for the handlers of search and statements.

use std::sync::Arc;

use kupari_client::api::{ErrorCode, Problem};
use kupari_protocol::api::{ListQuery, Listing, QueueRequest, Request, RequestError, Response};

use super::Api;
use super::error::ApiError;
use crate::reports::{ReportError, Reports};

pub(super) fn get_reports(api: &Api) -> Result<Arc<Reports>, ApiError> {
    let reason = || RequestError::NotReady("this node to open its storage".to_owned());
    Ok(api.node.get_reports().ok_or_else(reason)?)
}

/// Returns the leader's answer to `query`, once this node's history is as long as the leader's.
pub(super) async fn fetch_listing(
    api: &Api,
    query: ListQuery,
) -> Result<(Arc<Reports>, Listing), ApiError> {
    let Response::Listing(listing) = api.call(Request::Queue(QueueRequest::List(query))).await?
    else {
        return Err(ApiError::unexpected_response());
    };
    let reports = get_reports(api)?;
    reports.wait_for_history(listing.history_end).await?;
    Ok((reports, listing))
}

impl From<ReportError> for ApiError {
    fn from(error: ReportError) -> Self {
        match &error {
            ReportError::UnknownCursor => {
                return Self::new(ErrorCode::UnknownCursor, "cursor", error);
            }
            ReportError::Io(error) => {
                tracing::warn!(%error, "cannot read the history for a report")
            }
            _ => {}
        }
        Self(Problem::new(ErrorCode::NotReady, error))
    }
}
