//! What the kernel knows of a connection's timing.
//!
//! A ping waits in a socket until its node gets a core and reads it, and so does its acknowledgement. On a busy
//! machine that takes far longer than the network does. Counted as distance, it would make members that share
//! a machine use relays and collectors, and every change of the load would look like a new route.

use std::os::fd::RawFd;

/// All are 0 where the kernel does not report them.
#[derive(Clone, Copy, Default)]
pub(super) struct SocketTimes {
    /// The time since data last arrived. Everything that has been read has waited at least this long.
    pub wait_ms: u64,
    /// The shortest recent round trip of a segment. Behind a proxy, it covers only the way to the proxy.
    pub min_round_trip_ms: u64,
    /// The segments that the remote machine has yet to acknowledge.
    pub unacknowledged_count: u32,
    /// The retransmission timeouts since it last acknowledged one.
    pub timeout_count: u8,
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither rustix nor socket2 has TCP_INFO")]
pub(super) fn read_socket_times(socket: RawFd) -> SocketTimes {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, and the kernel writes at most `length` bytes of it. After an error
    // it is still zero.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let buffer = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &raw mut length);
        info
    };
    // The maximum stands for no sample.
    let min_round_trip_us = Some(info.tcpi_min_rtt).filter(|&us| us < u32::MAX).unwrap_or(0);
    SocketTimes {
        wait_ms: info.tcpi_last_data_recv.into(),
        min_round_trip_ms: u64::from(min_round_trip_us) / 1_000,
        unacknowledged_count: info.tcpi_unacked,
        timeout_count: info.tcpi_retransmits,
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_socket_times(_: RawFd) -> SocketTimes {
    SocketTimes::default()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn wait_counts_from_the_arrival_and_not_from_the_read() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        let start = Instant::now();
        sender.write_all(&[1]).unwrap();
        receiver.peek(&mut [0]).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        receiver.read_exact(&mut [0]).unwrap();
        let wait_ms = read_socket_times(receiver.as_raw_fd()).wait_ms;
        // The kernel counts in ticks of up to 10 ms, which a virtual machine may deliver late.
        assert!((50..=start.elapsed().as_millis() as u64 + 1_000).contains(&wait_ms), "{wait_ms}");
    }
}
