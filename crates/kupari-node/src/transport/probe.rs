//! Tests whether a sibling's machine runs. Its kernel answers a connection attempt even while the
//! node's process waits for a core or a disk.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kupari_protocol::scheduler::RoundTrip;
use kupari_types::ledger::ReplicaId;
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::{Endpoint, Transport};

/// The kernel repeats a lost SYN only after a second, so each attempt has its own socket.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(25);
/// The attempts of a probe, and one more for each interval in two round trips.
const MIN_ATTEMPT_COUNT: u64 = 8;

impl Transport {
    /// Starts a probe of `replica`. If it gets no answer, [`Event::Unreachable`](super::Event) follows.
    pub fn probe_sibling(&mut self, replica: ReplicaId) {
        let state = self.endpoints.get(&Endpoint::Sibling(replica));
        let Some(link) = state.and_then(|state| state.get_sending_link()) else { return };
        let round_trip =
            self.siblings.scheduler.update(|scheduler, _| scheduler.get_round_trip(link.id));
        let Some(RoundTrip { recent_min_ms, .. }) = round_trip else { return };
        let attempt_count =
            MIN_ATTEMPT_COUNT + 2 * recent_min_ms / ATTEMPT_INTERVAL.as_millis() as u64;
        let member = self.connector.handshaker.local.member;
        let lists = [&self.addresses[member.index()], &self.published_siblings];
        let names = lists.map(|list| list.get(usize::from(replica)).cloned());
        let link_address = self.sibling_addresses.get(&replica).copied();
        self.probes.push(Box::pin(async move {
            let mut addresses = Vec::new();
            for name in names.iter().flatten() {
                let resolved = kupari_client::resolve_address(name.as_str()).await;
                addresses.extend(resolved.into_iter().flatten());
            }
            // Another machine may answer at the address that the link does not use.
            let is_linked =
                |address: &SocketAddr| Some(address.ip().to_canonical()) == link_address;
            if names[1].is_some() && addresses.iter().any(is_linked) {
                addresses.retain(is_linked);
            }
            addresses.first()?;
            (!is_answered(&addresses, attempt_count).await).then_some(replica)
        }));
    }
}

/// Connects to `addresses` up to `attempt_count` times, and returns whether one attempt finishes.
/// An error counts as an answer: it is a refusal, or says nothing about the remote machine.
///
/// Attempts are counted instead of time, so a pause of this process lengthens the probe.
async fn is_answered(addresses: &[SocketAddr], attempt_count: u64) -> bool {
    let mut attempts = FuturesUnordered::new();
    for _ in 0..attempt_count {
        attempts.extend(addresses.iter().copied().map(TcpStream::connect));
        tokio::select! {
            biased;
            _ = attempts.next() => return true,
            () = sleep(ATTEMPT_INTERVAL) => {}
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn only_an_address_that_drops_packets_is_unanswered() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let addresses = [socket.local_addr().unwrap()];
        let probe = || is_answered(&addresses, MIN_ATTEMPT_COUNT);
        assert!(probe().await, "a refusal is an answer");

        let _listener = socket.listen(2).unwrap();
        assert!(probe().await, "the kernel answers for a process that accepts nothing");

        // Linux drops every SYN once the backlog is full.
        let mut answered_count = 0;
        while probe().await {
            answered_count += 1;
            assert!(answered_count < 8, "a listener with a full backlog still answers");
        }
    }
}
