//! Connections. Anyone may open one, so the oldest unreserved ones are closed to make room for new ones.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;

use super::access::Channel;
use super::capacity::{Allocation, Capacity};
use super::tls::negotiate_tls;

/// How long a connection may be idle or take to send a request's headers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// The size of a connection's read buffer, and so of a request's headers.
const MAX_BUFFER_BYTES: usize = 32 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves up to `max_connections` until the future is dropped.
pub(crate) async fn accept_connections(
    listener: TcpListener,
    tls: TlsAcceptor,
    router: Router,
    max_connections: usize,
) -> Infallible {
    let (slots, mut tasks) = (Capacity::new(max_connections), JoinSet::new());
    let routers = [Channel::Confidential, Channel::RemotePlaintext]
        .map(|channel| router.clone().layer(Extension(channel)));
    loop {
        let stream = accept_socket(&listener).await;
        while tasks.try_join_next().is_some() {}
        // An evicted connection keeps its descriptor until its task has ended.
        while tasks.len() > max_connections && tasks.join_next().await.is_some() {}
        let (slot, eviction) = (Arc::new(slots.allocate_units(1)), CancellationToken::new());
        let connection =
            serve_connection(stream, tls.clone(), routers.clone(), slot.clone(), eviction.clone());
        tasks.spawn(async move {
            let result = tokio::select! {
                biased;
                () = slot.wait_for_eviction() => None,
                result = eviction.run_until_cancelled(connection) => result,
            };
            if let Some(Err(error)) = result {
                tracing::debug!(%error, "connection failed");
            }
        });
    }
}

/// Waits for the next connection, despite errors such as a lack of descriptors.
pub(crate) async fn accept_socket(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: TlsAcceptor,
    [confidential_router, plaintext_router]: [Router; 2],
    slot: Arc<Allocation>,
    eviction: CancellationToken,
) -> anyhow::Result<()> {
    let is_local = stream.peer_addr()?.ip().to_canonical().is_loopback();
    let stream = tokio::time::timeout(IDLE_TIMEOUT, negotiate_tls(&tls, stream)).await??;
    let is_confidential = is_local || matches!(stream, Either::Right(_));
    let router = if is_confidential { confidential_router } else { plaintext_router };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: hyper::Request<_>| {
        request.extensions_mut().insert(slot.clone());
        request.extensions_mut().insert(eviction.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    Ok(connection.await?)
}

#[cfg(test)]
mod tests {
    use kupari_types::crypto::SecretKeys;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn idle_connections_do_not_lock_a_new_client_out() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let tls = crate::http::create_tls_acceptor(&SecretKeys::from_seed(&[0; 32])).unwrap();
        tokio::spawn(accept_connections(listener, tls, Router::new(), 2));
        let mut streams = Vec::new();
        for _ in 0..3 {
            streams.push(TcpStream::connect(address).await.unwrap());
        }
        let mut response = String::new();
        streams[2].write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        streams[2].read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.0 404"), "{response}");
        let closing = tokio::time::timeout(IDLE_TIMEOUT / 2, streams[0].read_u8());
        assert!(closing.await.unwrap().is_err());
    }
}
