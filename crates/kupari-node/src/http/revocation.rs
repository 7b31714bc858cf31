//! Ends the open requests of a token that has been revoked, or whose scope has been lowered.

use std::cell::OnceCell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use axum::BoxError;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use kupari_client::api::{ErrorCode, Problem};
use kupari_protocol::api::Permission;

use super::ApiState;
use super::authorization::{Caller, is_read};
use super::error::ApiError;

/// How often a request that is waiting authenticates again.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

tokio::task_local! {
    /// The caller of the request that is being handled, once it has authenticated.
    static CALLER: OnceCell<Caller>;
}

/// Makes the rest of the current request depend on the token of `caller`.
pub(super) fn register_caller(caller: Caller) {
    CALLER.with(|cell| _ = cell.set(caller));
}

/// Returns whether the current request's caller is known to lack the `read` permission. Its answers
/// then omit the figures that would reveal the balance or a received amount.
pub(super) fn lacks_read_permission() -> bool {
    let result =
        CALLER.try_with(|cell| cell.get().is_some_and(|it| !it.has_permission(Permission::Read)));
    result == Ok(true)
}

/// Runs `future` until `check_token` fails, which is called before each poll of `future`, and at
/// least once in each `CHECK_INTERVAL`.
pub(super) async fn run_until_revoked<T>(
    future: impl Future<Output = T>,
    check_token: impl Fn() -> Result<(), ApiError>,
) -> Result<T, ApiError> {
    let mut future = pin!(future);
    let mut guarded_future = pin!(poll_fn(move |context| match check_token() {
        Ok(()) => future.as_mut().poll(context).map(Ok),
        Err(error) => Poll::Ready(Err(error)),
    }));
    loop {
        if let Ok(result) = tokio::time::timeout(CHECK_INTERVAL, &mut guarded_future).await {
            return result;
        }
    }
}

/// Authenticates again whenever the handler or its streamed response resumes, so that neither runs
/// with a revoked token, whatever it was waiting for.
pub(super) async fn enforce_revocation(
    State(api): ApiState,
    request: Request,
    next: Next,
) -> Response {
    let is_read = is_read(request.method(), request.uri().path());
    let handler = async { (next.run(request).await, CALLER.with(|cell| cell.get().cloned())) };
    let guarded_handler = run_until_revoked(handler, || {
        // The leader decides whether a revoked token may change anything, and its refusal is definite.
        CALLER.with(|cell| match cell.get() {
            Some(caller) if is_read => caller.reauthenticate(&api.tokens),
            Some(caller) => caller.check_configuration(&api.tokens),
            None => Ok(()),
        })
    });
    match CALLER.scope(OnceCell::new(), guarded_handler).await {
        Ok((response, Some(caller))) if is_download(&response) => response.map(|body| {
            Body::from_stream(body.into_data_stream().map(move |chunk| {
                caller.reauthenticate(&api.tokens).map_err(|ApiError(problem)| problem.detail)?;
                Ok::<_, BoxError>(chunk?)
            }))
        }),
        Ok((response, _)) => response,
        Err(error) if is_read => error.into_response(),
        // A 401 would tell the client that nothing was done.
        Err(_) => {
            let detail =
                "the token was revoked during the request, which may have taken effect before";
            ApiError(Problem::new(ErrorCode::NotReady, detail)).into_response()
        }
    }
}

/// An event stream is no download: it authenticates for each page, and ends with an `error` event.
fn is_download(response: &Response) -> bool {
    response.body().size_hint().exact().is_none()
        && response.headers().get(CONTENT_TYPE).is_none_or(|value| value != "text/event-stream")
}
