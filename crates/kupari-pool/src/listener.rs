//! The listening socket of every server.

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpSocket};

/// Room for a simultaneous connection from every node of the largest network.
const LISTEN_BACKLOG: u32 = 4_096;

/// Listens at `address`, even if connections of an earlier process are still closing there.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}
