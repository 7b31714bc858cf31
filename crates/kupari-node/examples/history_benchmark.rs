//! Measures the history of a busy payer whose ids are random UUIDs.
//!
//! Usage: `history_benchmark DIRECTORY PAYMENT_COUNT`. If `DIRECTORY` does not exist, it first looks up
//! and appends that many payments at full speed. It then times a start, new ids and old ids, with a
//! warm and with a cold page cache. It reads `/proc`.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use kupari_node::storage::{DiskHistory, Identity, Storage};
use kupari_protocol::api::PaymentRequest;
use kupari_protocol::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, IdState, ReadHint, SentBatch,
};
use kupari_replication::{Position, Snapshot, Write};
use kupari_types::encoding::encode;
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, CertifiedHeader, Cut, Digest, Remittance};
use rustix::time::{ClockId, clock_gettime};

const BATCH_PAYMENT_COUNT: u64 = 4_000;
const OLD_ID_COUNT: u64 = 10_000;
const IDENTITY: Identity =
    Identity { network_id: Digest([0; 32]), member: AccountId(0), replica: 0 };

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, payment_count] = &arguments[..] else {
        bail!("usage: DIRECTORY PAYMENT_COUNT")
    };
    let (directory, payment_count) = (Path::new(directory), payment_count.parse()?);
    if !directory.exists() {
        load_payments(directory, payment_count)?;
    }
    for (round, name) in
        [(0, "cold"), (0, "warm"), (1, "cold"), (1, "warm"), (2, "cold"), (2, "warm")]
    {
        if name == "cold" {
            evict_files(directory)?;
        }
        let start = Instant::now();
        let history = &mut Storage::open(directory, IDENTITY)?.history;
        println!(
            "{name}: start {:.0?}, memory {} MiB",
            start.elapsed(),
            read_counter("status", "VmRSS:")? >> 10
        );
        let first_new = payment_count + round * BATCH_PAYMENT_COUNT;
        time_lookups(history, first_new..first_new + BATCH_PAYMENT_COUNT, IdState::Unused)?;
        let old_numbers = (0..OLD_ID_COUNT)
            .map(|index| hash_number(index + (round << 32)) as u64 % payment_count);
        time_lookups(history, old_numbers, IdState::Used)?;
    }
    Ok(())
}

fn load_payments(directory: &Path, payment_count: u64) -> Result<()> {
    ensure!(
        payment_count.is_multiple_of(BATCH_PAYMENT_COUNT),
        "PAYMENT_COUNT must be a multiple of {BATCH_PAYMENT_COUNT}"
    );
    fs::create_dir(directory)?;
    let network = TestNetwork::new(1, 0);
    let batch = network.create_batch(&Cut::new(&network.membership), AccountId(0), &[]);
    let certified = &network.certify(&batch, &[AccountId(0)]).certified;
    let Storage { mut history, log, .. } = Storage::open(directory, IDENTITY)?;
    let (start, [mut lookup_time, mut append_time, mut longest_append]) =
        (Instant::now(), [Duration::ZERO; 3]);
    for first_number in (0..payment_count).step_by(BATCH_PAYMENT_COUNT as usize) {
        let ids = Vec::from_iter((first_number..first_number + BATCH_PAYMENT_COUNT).map(create_id));
        lookup_time += look_up_ids(&mut history, &ids, IdState::Unused)?;
        let entry = create_entry(certified, first_number, ids);
        let (append_start, cpu_start) = (Instant::now(), read_cpu_time(ClockId::ThreadCPUTime));
        history.append(entry)?;
        append_time += read_cpu_time(ClockId::ThreadCPUTime) - cpu_start;
        longest_append = longest_append.max(append_start.elapsed());
    }
    let rate = payment_count as f64 / start.elapsed().as_secs_f64();
    let background_time =
        read_cpu_time(ClockId::ProcessCPUTime) - read_cpu_time(ClockId::ThreadCPUTime);
    let [lookup_us, append_us, background_us] = [lookup_time, append_time, background_time]
        .map(|time| time.as_secs_f64() * 1e6 / payment_count as f64);
    println!("load: {rate:.0} payments/s, longest append {longest_append:.0?}");
    println!(
        "CPU µs per payment: lookup {lookup_us:.2}, append {append_us:.2}, other threads {background_us:.2}"
    );
    let history_bytes = history.get_end().offset;
    // Without the marker and the version, a start would migrate the snapshot and scan the history.
    let state = encode(&(u64::MAX, 8u32, history.get_end())).into();
    let snapshot = Some(Snapshot { position: Position::default(), state });
    let (sender, results) = mpsc::channel();
    let log = log.start(move |result| drop(sender.send(result)))?;
    // A start verifies the history between the last two snapshots.
    for _ in 0..2 {
        log.submit(vec![Write::Replace { snapshot: snapshot.clone(), entries: Vec::new() }]);
        results.recv()??;
    }
    // Lets the last merges finish.
    let mut written_bytes = 0;
    while std::mem::replace(&mut written_bytes, read_counter("io", "wchar:")?) != written_bytes {
        thread::sleep(Duration::from_secs(2));
    }
    let runs = fs::read_dir(directory.join("index/runs"))?;
    let run_sizes: Vec<u64> =
        runs.map(|entry| Ok(entry?.metadata()?.len())).collect::<Result<_>>()?;
    println!(
        "bytes per payment: history {}, index {} in {} runs, index writes {}; peak memory {} MiB",
        history_bytes / payment_count,
        run_sizes.iter().sum::<u64>() / payment_count,
        run_sizes.len(),
        (written_bytes - history_bytes) / payment_count,
        read_counter("status", "VmHWM:")? >> 10
    );
    Ok(())
}

/// Does what a node does for a submission of `ids`. Returns the CPU time of its protocol thread.
fn look_up_ids(history: &mut DiskHistory, ids: &[String], expected: IdState) -> Result<Duration> {
    let (ids, start) =
        (Vec::from_iter(ids.iter().map(String::as_str)), read_cpu_time(ClockId::ThreadCPUTime));
    if let Some(read_ahead) = history.start_read_ahead(ReadHint { ids: ids.clone(), query: None }) {
        history.finish_read_ahead(
            thread::spawn(|| read_ahead.run()).join().ok().context("a read panicked")?,
        );
    }
    for id in &ids {
        ensure!(history.find_id_state(id)? == expected, "{id} is not {expected:?}");
    }
    if expected == IdState::Used {
        let payments = history.find_payments(&ids)?;
        ensure!(ids.iter().all(|&id| payments.contains_key(id)), "a payment is missing");
    }
    Ok(read_cpu_time(ClockId::ThreadCPUTime) - start)
}

fn time_lookups(
    history: &mut DiskHistory,
    numbers: impl Iterator<Item = u64>,
    expected: IdState,
) -> Result<()> {
    let (ids, start) = (Vec::from_iter(numbers.map(create_id)), Instant::now());
    let cpu_time = look_up_ids(history, &ids, expected)? / ids.len() as u32;
    println!(
        "  {} {expected:?} ids: {:.1?}, and {cpu_time:.1?} each on the protocol thread",
        ids.len(),
        start.elapsed()
    );
    Ok(())
}

fn hash_number(number: u64) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes())
}

fn create_id(number: u64) -> String {
    let digits = format!("{:032x}", hash_number(number));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]).join("-")
}

fn create_entry(
    certified: &CertifiedHeader,
    first_number: u64,
    ids: Vec<String>,
) -> Arc<HistoryEntry> {
    let mut certified = certified.clone();
    certified.header.first_sequence = 2 + first_number;
    let create_payment = |id| {
        let remittance = Remittance::new(id, String::new());
        let request = PaymentRequest {
            remittance,
            payee: AccountId(1),
            amount: 1,
            options: Default::default(),
        };
        Arc::new(AcceptedPayment { request, accepted_at_ms: 0 })
    };
    let payments = ids.into_iter().map(create_payment).collect();
    let signature = kupari_types::crypto::Signature([0; 64]);
    let body = HistoryBody::Sent(SentBatch {
        certified,
        signature,
        salt_seed: [0; 16],
        payments,
        rows: Default::default(),
    });
    Arc::new(HistoryEntry { time_ms: 0, body })
}

/// Removes the files below `path` from the page cache.
fn evict_files(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_files(&entry?.path()));
    }
    Ok(rustix::fs::fadvise(fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

fn read_cpu_time(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn read_counter(file_name: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file_name))?;
    let value = text.split_whitespace().skip_while(|word| *word != label).nth(1);
    Ok(value.with_context(|| format!("{file_name} has no {label}"))?.parse()?)
}
