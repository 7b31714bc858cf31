//! Connections, and the limits that keep slow or numerous clients from exhausting the node.

use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::Api;
use super::disconnection::register_socket;
use super::invalid_head::{RejectionFilter, encode_rejection};
use super::slots::SlotPools;

/// How long a connection may be idle or take to send a request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long input is discarded after the last response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// The size of a connection's read buffer, and so of a request's headers.
const MAX_BUFFER_BYTES: usize = 64 * 1024;
/// How long a shutdown waits for responses. It exceeds `CALL_DRAIN_TIMEOUT`.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves each connection of `listener` in its own task. At shutdown, closes `listener` and lets
/// the requests in progress finish.
pub(super) async fn accept_connections(
    listener: TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
    max_connections: usize,
    router: Router,
    api: Arc<Api>,
) {
    let (slots, mut tasks) = (SlotPools::new(max_connections), JoinSet::new());
    loop {
        let accepted = tokio::select! {
            biased;
            () = api.shutdown.cancelled() => break,
            Some(_) = tasks.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        let stream = match accepted {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let connection = Connection { router: router.clone(), api: api.clone() };
        let socket = stream.as_raw_fd();
        let connection = connection.serve_tcp(stream, tls_acceptor.clone());
        tasks.spawn(slots.assign_slot(register_socket(socket, connection)));
        // An evicted connection closes, and an earlier one presents its token, only when it runs.
        tokio::task::yield_now().await;
    }
    drop(listener);
    if timeout(DRAIN_TIMEOUT, async { while tasks.join_next().await.is_some() {} }).await.is_err() {
        tracing::warn!(timeout = ?DRAIN_TIMEOUT, "closing API connections that did not finish");
    }
}

struct Connection {
    router: Router,
    api: Arc<Api>,
}

impl Connection {
    async fn serve_tcp(self, stream: TcpStream, tls_acceptor: Option<TlsAcceptor>) {
        // This fails only on a connection that is already closed.
        let Ok(stream) = kupari_pool::configure_http_socket(stream) else { return };
        let Some(acceptor) = tls_acceptor else { return self.serve_http(stream).await };
        // Boxed so that plain connections do not carry the TLS state in their futures.
        Box::pin(async {
            match timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await {
                Ok(Ok(stream)) => self.serve_http(stream).await,
                Ok(Err(error)) => tracing::debug!(%error, "API TLS handshake failed"),
                Err(_) => tracing::debug!("API TLS handshake timed out"),
            }
        })
        .await;
    }

    async fn serve_http(self, stream: impl AsyncRead + AsyncWrite) {
        let mut stream = pin!(stream);
        let (router, api) = (TowerToHyperService::new(self.router), &self.api);
        let service = service_fn(|request: hyper::Request<_>| {
            let (method, uri) = (request.method().clone(), request.uri().clone());
            let response = api.request_log.trace_request(method, uri, router.call(request));
            async {
                response.await.inspect(|response| api.metrics.count_response(response.status()))
            }
        });
        let mut filter = RejectionFilter { stream: stream.as_mut(), status: None };
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_BUFFER_BYTES)
            .serve_connection(TokioIo::new(&mut filter), service);
        let result = {
            let mut connection = pin!(connection);
            match self.api.shutdown.run_until_cancelled(connection.as_mut()).await {
                Some(result) => result,
                None => {
                    connection.as_mut().graceful_shutdown();
                    connection.await
                }
            }
        };
        let result = match filter.status {
            // Boxed so that every connection does not carry this state in its future.
            Some(status) => {
                Box::pin(async {
                    stream.write_all(&encode_rejection(api, status).await?).await?;
                    stream.shutdown().await
                })
                .await
            }
            None => result.map_err(std::io::Error::other),
        };
        match result {
            // Closing a socket with unread input resets the connection, and a client that is still
            // sending a rejected body would see the reset instead of the error response.
            Ok(()) => {
                let mut sink = tokio::io::sink();
                let _ = timeout(LINGER_TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await;
            }
            Err(error) => tracing::debug!(%error, "API connection failed"),
        }
    }
}
