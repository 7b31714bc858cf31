//! The newest events about the account, for a reader that follows the feed from its end.

use axum::Json;
use kupari_client::api::EventPage;
use kupari_protocol::api::{Cursor, Event, ListQuery};

use super::ApiState;
use super::authorization::Caller;
use super::error::ApiError;
use super::extract::{NoParameters, Query};
use super::reports::fetch_listing;
use super::views::{convert_event, format_cursor};
use crate::reports::{ReportError, Topic, TopicEntry};

/// Get the newest account events
///
/// Returns the newest rollback, restart, change by the ledger, statement event and balance event,
/// oldest first. `next_cursor` is the end of the feed. It is for displays: to credit money, read the feed.
#[utoipa::path(
    get, path = "/v1/account-events", tag = "events",
    responses((status = 200, description = "At most five events.", body = EventPage)),
)]
pub(super) async fn list_account_events(
    api: ApiState,
    _: Caller,
    _: Query<NoParameters>,
) -> Result<Json<EventPage>, ApiError> {
    let permit = api.search_threads.acquire_permit().await?;
    let (reports, listing) = fetch_listing(&api, ListQuery::default()).await?;
    let end = listing.history_end;
    let list_entries = move || {
        let (view, mut entries) = (reports.open_view(end)?, Vec::new());
        for topic in Topic::EVENTS {
            entries.extend(view.list_topic_entries(topic, end.offset, 1)?);
        }
        entries.sort_by_key(|entry| entry.start);
        Ok::<_, ReportError>(entries)
    };
    let entries = permit.run_blocking(list_entries).await??.into_iter();
    let events = entries.filter_map(|TopicEntry { start, end, entry }| {
        let cursor = Cursor { position: start, event_count: 1, entry_checksum: end.checksum };
        let body = entry.find_account_event()?;
        Some(convert_event(&api.node, Event { cursor, time_ms: entry.time_ms, total: 0, body }))
    });
    let next_cursor = format_cursor(Cursor { position: end, ..Cursor::default() });
    Ok(Json(EventPage { data: events.collect(), next_cursor }))
}
