//! Measures the history under the load of a busy payer: for each payment a `find` of its new id,
//! and one appended entry per 200 payments.
//!
//! Usage: `history_benchmark NEW_DIRECTORY KEY_COUNT`. It loads `KEY_COUNT` keys at full speed,
//! then runs for 20 s at 20,000 keys/s, then reopens the storage. It reads `/proc`.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kupari_node::storage::{Identity, Storage};
use kupari_protocol::api::PaymentRequest;
use kupari_protocol::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, SentBatch,
};
use kupari_replication::{Position, Snapshot, Write};
use kupari_types::encoding::encode;
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, CertifiedHeader, Cut, Digest, Remittance};

const BATCH_PAYMENTS: u64 = 200;
const PACED_BATCH_INTERVAL: Duration = Duration::from_millis(10);
const PACED_BATCH_COUNT: u64 = 2_000;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, key_count] = &arguments[..] else { bail!("usage: NEW_DIRECTORY KEY_COUNT") };
    let (directory, batch_count) =
        (Path::new(directory), key_count.parse::<u64>()? / BATCH_PAYMENTS);
    std::fs::create_dir(directory)?;
    let identity = Identity { network_id: Digest::default(), member: AccountId(0), replica: 0 };
    let network = TestNetwork::new(1, 0);
    let batch = network.create_batch(&Cut::new(&network.membership), AccountId(0), &[]);
    let certified = &network.certify(&batch, &[AccountId(0)]).certified;

    let Storage { mut history, log, .. } = Storage::open(directory, identity)?;
    let (start, start_rss_kb) = (Instant::now(), read_counter("status", "VmRSS:")?);
    for index in 0..batch_count {
        history.append(create_entry(certified, index))?;
    }
    let index_bytes = read_counter("io", "wchar:")? - history.get_end().offset;
    println!(
        "load: {:.0} keys/s, {} index bytes written per key",
        (batch_count * BATCH_PAYMENTS) as f64 / start.elapsed().as_secs_f64(),
        index_bytes / (batch_count * BATCH_PAYMENTS)
    );

    let (mut find_times, mut append_times, start) = (Vec::new(), Vec::new(), Instant::now());
    for round in 0..PACED_BATCH_COUNT {
        std::thread::sleep((PACED_BATCH_INTERVAL * round as u32).saturating_sub(start.elapsed()));
        let entry = create_entry(certified, batch_count + round);
        let (keys, find_start) = (entry.get_index_keys(), Instant::now());
        for key in &keys {
            ensure!(history.find(key)?.is_none(), "found a key that was never appended");
        }
        find_times.push(find_start.elapsed() / keys.len() as u32);
        let append_start = Instant::now();
        history.append(entry)?;
        append_times.push(append_start.elapsed());
    }
    print_percentiles("missing find, mean of a batch", find_times);
    print_percentiles("append of a batch", append_times);
    println!("peak memory: {} KB", read_counter("status", "VmHWM:")? - start_rss_kb);

    let state = encode(&history.get_end()).into();
    let snapshot = Some(Snapshot { position: Position::default(), state });
    log.start(|result| assert!(result.is_ok(), "{result:?}"))?
        .submit(vec![Write::Replace { snapshot, entries: Vec::new() }]);
    drop(history);
    for attempt in ["first", "second"] {
        let start = Instant::now();
        let mut history = Storage::open(directory, identity)?.history;
        println!("{attempt} reopen: {:.0?}", start.elapsed());
        for index in (0..batch_count).step_by(97) {
            let entry = create_entry(certified, index);
            let position = history.find(&entry.get_index_keys()[0])?.context("a key is missing")?;
            ensure!(history.read(position)?.0 == entry, "batch {index} differs");
        }
    }
    Ok(())
}

/// Creates batch `index`, whose ids are 32 random hexadecimal digits.
fn create_entry(certified: &CertifiedHeader, index: u64) -> Arc<HistoryEntry> {
    let mut certified = certified.clone();
    certified.header.first_sequence = 2 + index * BATCH_PAYMENTS;
    let create_payment = |offset| {
        let id = format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&encode(&(index, offset))));
        let request = PaymentRequest {
            remittance: Remittance::new(id, String::new()),
            payee: AccountId(1),
            amount: 1,
            options: Default::default(),
        };
        Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })
    };
    let payments = (0..BATCH_PAYMENTS).map(create_payment).collect();
    let signature = kupari_types::crypto::Signature([0; 64]);
    let body = HistoryBody::Sent(SentBatch {
        certified,
        signature,
        salt_seed: [0; 16],
        payments,
        totals: Vec::new(),
    });
    Arc::new(HistoryEntry { time_ms: 0, body })
}

fn read_counter(file_name: &str, label: &str) -> Result<u64> {
    let text = std::fs::read_to_string(Path::new("/proc/self").join(file_name))?;
    let value = text.split_whitespace().skip_while(|word| *word != label).nth(1);
    Ok(value.with_context(|| format!("{file_name} has no {label}"))?.parse()?)
}

fn print_percentiles(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}
