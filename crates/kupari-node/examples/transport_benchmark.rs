//! Measures memory per link and CPU per handshake and message, on an aggregator's traffic: one hub
//! broadcasts to 299 members on loopback, and each answers with a message of an endorsement's size.
//!
//! `cargo run --release -p kupari-node --example transport_benchmark` (Linux only)

use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use kupari_files::Routes;
use kupari_node::transport::{Event, NodeId, Transport, bind_listener};
use kupari_protocol::scheduler::Traffic;
use kupari_types::AccountId;
use kupari_types::testing::TestNetwork;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

const SPOKE_COUNT: usize = 299;
const ROUND_COUNT: usize = 200;
const REPLY: Bytes = Bytes::from_static(&[0; 81]);

fn main() -> Result<()> {
    let network = TestNetwork::new(SPOKE_COUNT + 1, 0);
    let hub_runtime = Builder::new_current_thread().enable_all().build()?;
    let spoke_runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let get_runtime = |index| if index == 0 { &hub_runtime } else { &spoke_runtime };

    let (mut listeners, mut addresses) = (Vec::new(), Vec::new());
    for index in 0..=SPOKE_COUNT {
        let _context = get_runtime(index).enter();
        listeners.push(Arc::new(bind_listener((Ipv4Addr::LOCALHOST, 0).into())?));
        addresses.push(vec![listeners[index].local_addr()?.into()]);
    }
    let start_transport = |index: usize| {
        let _context = get_runtime(index).enter();
        let mut routes = Routes { addresses: addresses.clone(), ..Routes::default() };
        if index > 0 {
            // A spoke knows no address, so it only accepts.
            routes.addresses.iter_mut().for_each(Vec::clear);
        }
        let node = NodeId { member: AccountId(index as u32), replica: 0 };
        let (membership, listener) = (network.membership.clone(), listeners[index].clone());
        Transport::start(membership, node, &network.keys[index], listener, routes)
    };
    for index in 1..=SPOKE_COUNT {
        let mut spoke = start_transport(index)?;
        spoke.set_leading(true);
        spoke_runtime.spawn(answer_messages(spoke));
    }
    hub_runtime.block_on(measure_hub(start_transport(0)?))
}

async fn answer_messages(mut spoke: Transport) {
    loop {
        if let Event::Message { from, .. } = spoke.receive_event().await {
            spoke.send_message(from, Traffic::ORDERED, REPLY);
        }
    }
}

async fn measure_hub(mut hub: Transport) -> Result<()> {
    let (start_kib, start) = (read_resident_kib()?, read_cpu_us());
    hub.set_leading(true);
    receive_events(&mut hub).await;
    report_cpu("handshake", start, SPOKE_COUNT);
    for message_bytes in [100, 10_000, 100_000] {
        let (message, start) = (Bytes::from(vec![0; message_bytes]), read_cpu_us());
        for _ in 0..ROUND_COUNT {
            hub.broadcast_message(Traffic::ORDERED, &message);
            receive_events(&mut hub).await;
        }
        report_cpu(&format!("{message_bytes} bytes and a reply"), start, ROUND_COUNT * SPOKE_COUNT);
        let growth_kib = read_resident_kib()?.saturating_sub(start_kib) as f64;
        println!(
            "  resident memory per link end: {:.1} KiB",
            growth_kib / (2 * SPOKE_COUNT) as f64
        );
    }
    Ok(())
}

/// Waits for one event per spoke.
async fn receive_events(hub: &mut Transport) {
    for _ in 0..SPOKE_COUNT {
        let event = hub.receive_event().await;
        assert!(!matches!(event, Event::Link { is_connected: false, .. }), "{event:?}");
    }
}

/// Returns the user and system time of the hub's thread, and of the spokes' thread.
fn read_cpu_us() -> [f64; 2] {
    let [hub_us, process_us] = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime]
        .map(clock_gettime)
        .map(|time| time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3);
    [hub_us, process_us - hub_us]
}

fn report_cpu(operation: &str, start: [f64; 2], operation_count: usize) {
    let end = read_cpu_us();
    let [hub_us, spoke_us] = [0, 1].map(|side| (end[side] - start[side]) / operation_count as f64);
    println!("{operation}: hub {hub_us:.1} us, spoke {spoke_us:.1} us");
}

fn read_resident_kib() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
    Ok(value.context("/proc/self/status has no RssAnon")?.trim().parse()?)
}
