//! An accepted connection of an HTTP server.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio_io_timeout::TimeoutWriter;

/// How long a client may read nothing of a response.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// A connection whose writes fail once its client has stopped reading.
pub type HttpSocket = Pin<Box<TimeoutWriter<TcpStream>>>;

/// Sets the options and the write timeout of `stream`.
pub fn configure_http_socket(stream: TcpStream) -> io::Result<HttpSocket> {
    stream.set_nodelay(true)?;
    // Otherwise the socket is writable only once a third of its buffer, which can have megabytes,
    // is free. A slow but steady reader would then time out.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(64 << 10)?;
    let mut socket = TimeoutWriter::new(stream);
    socket.set_timeout(Some(WRITE_TIMEOUT));
    Ok(Box::pin(socket))
}
