//! The event feed, by long poll and as server-sent events.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::response::sse::{self, Sse};
use axum::response::{IntoResponse, Response as HttpResponse};
use futures_util::{Stream, StreamExt, stream};
use kupari_client::api::{ErrorCode, EventPage, LATEST_CURSOR};
use kupari_protocol::api::{
    Cursor, EVENT_BYTES, Event, EventStart, FeedRequest, MAX_EVENT_LIMIT, Request, RequestError,
    Response,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::authorization::Caller;
use super::budget::Reservation;
use super::error::ApiError;
use super::extract::{Query, WaitMs, check_limit};
use super::revocation::run_until_revoked;
use super::slots::try_acquire_lease;
use super::threads::ThreadPermit;
use super::views::{convert_event, format_cursor, parse_cursor, require_known_accounts};
use super::{Api, ApiState};

/// The event requests that one node may have open in the core. It is far below the core's own
/// limit on calls, so readers leave room for payments.
pub(super) const MAX_CALLS: usize = 2_048;
/// The pages that are built at once for readers with a backlog. However many of those there are, a
/// payment or a reader at the end of the feed then waits for at most this many pages, in the core
/// and on the API's threads.
pub(super) const MAX_BACKLOG_PAGES: usize = 2;
/// A reader has a backlog if this much history follows its cursor.
const BACKLOG_BYTES: u64 = 2 << 20;
/// The large pages that are encoded at once. Each takes tens of milliseconds, so it has a thread of its own.
pub(super) const MAX_ENCODING_THREADS: usize = 2;
/// A page is large from this estimated size.
const LARGE_PAGE_BYTES: usize = 256 << 10;
const STREAM_PAGE_LIMIT: u32 = 1_000;
/// The longest silence on a stream.
const STREAM_WAIT_MS: u32 = 15_000;
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// Keeps proxies from buffering, caching or compressing the stream.
const STREAM_HEADERS: [(&str, &str); 2] =
    [("x-accel-buffering", "no"), ("cache-control", "no-cache, no-transform")];
const LAST_EVENT_ID: &str = "Last-Event-ID";

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct PageParameters {
    /// A cursor from an earlier response, or `latest`. The default is the beginning of the feed.
    #[serde(default)]
    after: String,
    /// The largest number of events to return. A page of long texts has fewer.
    #[param(minimum = 1, maximum = 10_000, default = 100, nullable = false)]
    limit: Option<u32>,
    /// How long to wait for the first event, from `0s` (the default) to `60s`.
    #[serde(default)]
    #[param(inline)]
    wait: WaitMs,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamParameters {
    /// As for `/v1/events`. A `Last-Event-ID` header takes precedence.
    #[serde(default)]
    after: String,
    /// A token with only the `read` scope, for an `EventSource`, which cannot set headers.
    #[param(nullable = false)]
    access_token: Option<String>,
}

struct Page {
    events: Vec<Event>,
    next_cursor: Cursor,
    /// Held until the events are encoded.
    _backlog_permit: Option<ThreadPermit>,
}

impl Page {
    /// Returns the result of `encode`, which for a large page does not run on the API's threads.
    async fn encode_with<T: Send + 'static>(
        self,
        api: &Arc<Api>,
        encode: impl FnOnce(&Api, Self) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let mut byte_count = 0;
        if self.events.iter().all(|event| {
            byte_count += event.estimate_bytes();
            byte_count < LARGE_PAGE_BYTES
        }) {
            return Ok(encode(api, self));
        }
        let (permit, api) = (api.encoding_threads.acquire_permit().await?, api.clone());
        permit.run_blocking(move || encode(&api, self)).await
    }
}

fn parse_start(field: &str, text: &str) -> Result<EventStart, ApiError> {
    match text {
        "" => Ok(EventStart::Cursor(Cursor::default())),
        LATEST_CURSOR => Ok(EventStart::Latest),
        _ => parse_cursor(text).map(EventStart::Cursor).ok_or_else(|| {
            let detail = format!("{field} must be a cursor from this API, or {LATEST_CURSOR:?}");
            ApiError::new(ErrorCode::InvalidParameter, field, detail)
        }),
    }
}

async fn fetch_page(
    api: &Api,
    after: EventStart,
    limit: u32,
    wait_ms: u32,
) -> Result<Page, ApiError> {
    // A client that disconnects drops its handler, and the core then ends the call too.
    let _lease = try_acquire_lease(&api.event_calls, 1).ok_or(RequestError::Overloaded)?;
    let request_page = async |wait_ms, _backlog_permit| match api
        .call(Request::Feed(FeedRequest::GetEvents { after, limit, wait_ms }))
        .await?
    {
        Response::Events { events, next_cursor } => {
            Ok(Page { events, next_cursor, _backlog_permit })
        }
        _ => Err(ApiError::unexpected_response()),
    };
    if let EventStart::Cursor(cursor) = after
        && api.node.get_history_bytes().saturating_sub(cursor.position.offset) >= BACKLOG_BYTES
    {
        // No permit is held during a long poll.
        let page = request_page(0, Some(api.backlog_pages.acquire_permit().await?)).await?;
        if !page.events.is_empty() {
            return Ok(page);
        }
    }
    request_page(wait_ms, None).await
}

/// Read the event feed
///
/// Oldest first, without gaps or repeats. A cursor is valid on every node of the member. After 410,
/// read again from the beginning. Every event that moves money has `data.total_minor`: credit the
/// amount by which it exceeds what you have credited for that counterparty and direction, or for that
/// type of account event.
#[utoipa::path(
    get, path = "/v1/events", tag = "events", params(PageParameters),
    responses((status = 200, description = "The next events.", body = EventPage)),
)]
pub(super) async fn get_events(
    api: ApiState,
    _: Caller,
    Query(parameters): Query<PageParameters>,
) -> Result<HttpResponse, ApiError> {
    let limit = check_limit(parameters.limit, MAX_EVENT_LIMIT)?;
    let after = parse_start("after", &parameters.after)?;
    let reservation = api.event_budget.reserve(limit as usize * EVENT_BYTES)?;
    let page = fetch_page(&api, after, limit, parameters.wait.0).await?;
    let create_response = |api: &Api, page: Page| {
        reservation.into_json_response(&EventPage {
            data: page.events.into_iter().map(|event| convert_event(&api.node, event)).collect(),
            next_cursor: format_cursor(page.next_cursor),
        })
    };
    page.encode_with(&api, create_response).await
}

/// Stream the event feed
///
/// Server-sent events: `id` is the cursor, `event` the type and `data` the event as JSON. On a
/// failure the stream ends with an `error` event that holds a problem; reconnect to any node. A
/// retryable failure has that form even at the start, because an `EventSource` never reconnects
/// after a status other than 200.
#[utoipa::path(
    get, path = "/v1/events/stream", tag = "events", params(StreamParameters),
    responses((
        status = 200, description = "An endless stream.", body = String,
        content_type = "text/event-stream",
    )),
)]
pub(super) async fn stream_events(
    api: ApiState,
    caller: Result<Caller, ApiError>,
    Query(parameters): Query<StreamParameters>,
    headers: HeaderMap,
) -> Result<HttpResponse, ApiError> {
    let after = match headers.get(LAST_EVENT_ID).filter(|value| !value.is_empty()) {
        Some(value) => parse_start(LAST_EVENT_ID, &String::from_utf8_lossy(value.as_bytes())),
        None => parse_start("after", &parameters.after),
    };
    let start = after.as_ref().ok().copied();
    let frames = match open_stream(api.0, caller, parameters, headers, after).await {
        Ok(frames) => frames.left_stream(),
        Err(ApiError(problem)) if problem.retryable => {
            let mut frame = create_frame("error", &problem).retry(RECONNECT_DELAY);
            // By the HTML standard, a first frame without an `id` clears the client's position.
            if let Some(EventStart::Cursor(cursor)) = start {
                frame = frame.id(format_cursor(cursor));
            }
            stream::iter([frame]).right_stream()
        }
        Err(error) => return Err(error),
    };
    Ok((STREAM_HEADERS, Sse::new(frames.map(Ok::<_, Infallible>))).into_response())
}

async fn open_stream(
    api: Arc<Api>,
    header_caller: Result<Caller, ApiError>,
    parameters: StreamParameters,
    headers: HeaderMap,
    after: Result<EventStart, ApiError>,
) -> Result<impl Stream<Item = sse::Event>, ApiError> {
    let caller = match &parameters.access_token {
        Some(token) if !headers.contains_key(AUTHORIZATION) => {
            Caller::from_query_token(&api, token).await?
        }
        _ => header_caller?,
    };
    let after = after?;
    let reservation = api.event_budget.reserve(STREAM_PAGE_LIMIT as usize * EVENT_BYTES)?;
    // The first page precedes the response's headers, so a bad cursor gets an error status.
    let first_page = fetch_page(&api, after, STREAM_PAGE_LIMIT, 0).await?;
    let mut subscription = Subscription { api, caller, cursor: None, _reservation: reservation };
    let first_frames = subscription.create_frames(first_page).await?;
    // The stream is pulled, so a client that reads nothing holds one page and causes no work.
    let later_frames = stream::unfold(subscription, Subscription::fetch_frames);
    Ok(stream::iter([first_frames]).chain(later_frames).flat_map(stream::iter))
}

struct Subscription {
    api: Arc<Api>,
    caller: Caller,
    /// Where the next page starts, or `None` if the stream has ended.
    cursor: Option<Cursor>,
    _reservation: Reservation,
}

impl Subscription {
    async fn fetch_frames(mut self) -> Option<(Vec<sse::Event>, Self)> {
        let after = EventStart::Cursor(self.cursor.take()?);
        let page = fetch_page(&self.api, after, STREAM_PAGE_LIMIT, STREAM_WAIT_MS);
        let page = run_until_revoked(page, || self.caller.reauthenticate(&self.api.tokens)).await;
        let frames = match page.flatten() {
            Ok(page) => self.create_frames(page).await,
            Err(error) => Err(error),
        };
        let frames =
            frames.unwrap_or_else(|ApiError(problem)| vec![create_frame("error", &problem)]);
        Some((frames, self))
    }

    /// Ends the stream if it fails.
    async fn create_frames(&mut self, page: Page) -> Result<Vec<sse::Event>, ApiError> {
        let next_cursor = page.next_cursor;
        let frames = page.encode_with(&self.api, Self::convert_page);
        let frames = require_known_accounts(&self.api.node, frames).await??;
        self.cursor = Some(next_cursor);
        Ok(frames)
    }

    fn convert_page(api: &Api, page: Page) -> Vec<sse::Event> {
        if page.events.is_empty() {
            // A frame without data is not dispatched. It keeps the connection alive, and gives a
            // client that started at `latest` a cursor to reconnect with.
            return vec![sse::Event::default().id(format_cursor(page.next_cursor))];
        }
        let events = page.events.into_iter().map(|event| convert_event(&api.node, event));
        events.map(|event| create_frame(event.data.get_type(), &event).id(&event.cursor)).collect()
    }
}

fn create_frame(name: &str, data: &impl serde::Serialize) -> sse::Event {
    sse::Event::default().event(name).json_data(data).expect("API types serialize without error")
}
