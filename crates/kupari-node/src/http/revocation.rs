//! Ends the open requests of a token that has been revoked, or whose scope has been lowered.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use axum::BoxError;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use kupari_client::api::{ErrorCode, Problem};

use super::ApiState;
use super::authorization::Caller;
use super::error::ApiError;

tokio::task_local! {
    /// The caller of the request that is being handled, once it has authenticated.
    static CALLER: Cell<Option<Caller>>;
}

/// Makes the rest of the current request depend on the token of `caller`.
pub(super) fn register_caller(caller: Caller) {
    CALLER.with(|cell| cell.set(Some(caller)));
}

/// Authenticates again whenever the handler or its streamed response resumes, so that neither runs
/// with a revoked token, whatever it was waiting for.
pub(super) async fn enforce_revocation(
    State(api): ApiState,
    request: Request,
    next: Next,
) -> Response {
    let is_read = request.method().is_safe();
    let mut handler = pin!(next.run(request));
    let guarded_handler = poll_fn(|context| {
        if let Some(caller) = CALLER.with(Cell::get) {
            caller.reauthenticate(&api.tokens)?;
        }
        let Poll::Ready(response) = handler.as_mut().poll(context) else { return Poll::Pending };
        Poll::Ready(Ok::<_, ApiError>((response, CALLER.with(Cell::get))))
    });
    match CALLER.scope(Cell::new(None), guarded_handler).await {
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
