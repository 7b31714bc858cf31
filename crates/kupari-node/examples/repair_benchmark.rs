//! Measures how repair delays live messages on a shared uplink. A hub sends 4 MB of repair to each of
//! ten members, and a live message of 1,200 bytes to each of twenty every 100 ms, which they answer.
//!
//! `scripts/repair-benchmark.sh` runs it in a network namespace in which the hub's uplink is limited.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::{Buf, Bytes};
use kupari_files::Routes;
use kupari_node::transport::{Endpoint, Event, NodeId, Transport, bind_listener};
use kupari_protocol::scheduler::{Class, Traffic};
use kupari_types::AccountId;
use kupari_types::testing::TestNetwork;
use tokio::time::{Instant, timeout_at};

const SPOKE_COUNT: u32 = 20;
const ROUND_COUNT: u32 = 150;
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const LIVE_BYTES: usize = 1_200;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let class_name = std::env::args().nth(1).unwrap_or_default();
    let mut hub = start_network()?;
    for _ in 0..SPOKE_COUNT {
        hub.receive_event().await;
    }
    // Lets every link measure its round trip.
    tokio::time::sleep(Duration::from_secs(1)).await;
    if let Some(&class) = Class::ALL.iter().find(|class| class.get_name() == class_name) {
        let traffic = Traffic { name: "repair", class, ..Traffic::ORDERED };
        for member in (1..=SPOKE_COUNT / 2).map(AccountId) {
            hub.send_message(Endpoint::Peer(member), traffic, vec![0; 4_000_000].into());
        }
    }
    let (start, mut round_trips_ms) = (Instant::now(), Vec::new());
    let read_time_ms = || start.elapsed().as_millis() as u64;
    for round in 1..=ROUND_COUNT {
        let message = Bytes::from(read_time_ms().to_be_bytes().repeat(LIVE_BYTES / 8));
        hub.broadcast_message(Traffic::ORDERED, &message);
        let end = start + ROUND_INTERVAL * if round == ROUND_COUNT { round + 10 } else { round };
        while let Ok(event) = timeout_at(end, hub.receive_event()).await {
            if let Event::Message { mut bytes, .. } = event {
                round_trips_ms.push(read_time_ms() - bytes.get_u64());
            }
        }
    }
    round_trips_ms.sort_unstable();
    let sent_count = ROUND_COUNT as usize * SPOKE_COUNT as usize;
    let [median_ms, tail_ms] =
        [50, 99].map(|percent| round_trips_ms.get(sent_count * percent / 100));
    let repair_bytes =
        hub.take_send_report().counters.get("repair").map_or(0, |sent| sent.sent_bytes);
    println!(
        "{class_name}: {} of {sent_count} answered, p50 {median_ms:?} ms, p99 {tail_ms:?} ms, repair {:.1} Mbit/s",
        round_trips_ms.len(),
        repair_bytes as f64 * 8e-6 / start.elapsed().as_secs_f64()
    );
    Ok(())
}

/// Starts the spokes on 127.0.0.2, and returns the hub, which dials them from 127.0.0.1.
fn start_network() -> Result<Transport> {
    let network = TestNetwork::new(SPOKE_COUNT as usize + 1, 0);
    let mut addresses = vec![Vec::new(); network.keys.len()];
    let start_leader = |member: AccountId, addresses| {
        let listener = Arc::new(bind_listener(([127, 0, 0, 2], 0).into())?);
        let (address, routes) = (listener.local_addr()?, Routes { addresses, ..Routes::default() });
        let (node, keys) = (NodeId { member, replica: 0 }, &network.keys[member.index()]);
        let mut transport =
            Transport::start(network.membership.clone(), node, keys, listener, routes)?;
        transport.set_leading(true);
        anyhow::Ok((transport, address))
    };
    for member in (1..=SPOKE_COUNT).map(AccountId) {
        let (mut spoke, address) = start_leader(member, vec![Vec::new(); addresses.len()])?;
        addresses[member.index()].push(address.into());
        tokio::spawn(async move {
            loop {
                if let Event::Message { from, bytes } = spoke.receive_event().await
                    && bytes.len() == LIVE_BYTES
                {
                    spoke.send_message(from, Traffic::ORDERED, bytes.slice(..8));
                }
            }
        });
    }
    Ok(start_leader(AccountId(0), addresses)?.0)
}
