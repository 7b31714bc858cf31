//! Whether the client of the current request has closed its connection.
//!
//! hyper drops a handler when it reads the end of the stream, but that may be arbitrarily late: another
//! thread of the runtime may be the one that polls the sockets, and hyper does not read past a pipelined
//! request. So a handler whose correctness depends on the answer asks the kernel.

use std::os::fd::RawFd;

use kupari_protocol::api::RequestError;

/// Unlike a read, this event does not wait for the data before the end of the stream to be consumed.
#[cfg(target_os = "linux")]
const CLOSED_EVENT: libc::c_short = libc::POLLRDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED_EVENT: libc::c_short = libc::POLLHUP;

tokio::task_local! {
    /// The socket of the connection that the task serves. Handlers run in that task.
    static SOCKET: RawFd;
}

/// Returns a future that runs `connection`, which must own `socket`.
pub(super) fn register_socket<F: Future>(
    socket: RawFd,
    connection: F,
) -> impl Future<Output = F::Output> {
    SOCKET.scope(socket, connection)
}

/// Fails if the client has closed the connection of the calling task's request, or its sending half.
#[allow(unsafe_code, reason = "hyper owns the socket, so there is no `BorrowedFd` for a safe API")]
pub(super) fn require_open_connection() -> Result<(), RequestError> {
    let mut entry = libc::pollfd { fd: SOCKET.get(), events: CLOSED_EVENT, revents: 0 };
    loop {
        // SAFETY: the pointer refers to one initialized entry, which outlives the call.
        match unsafe { libc::poll(&raw mut entry, 1, 0) } {
            0 => return Ok(()),
            -1 if std::io::Error::last_os_error().kind() == std::io::ErrorKind::Interrupted => {}
            _ => return Err(RequestError::NotReady("a request on an open connection".to_owned())),
        }
    }
}
