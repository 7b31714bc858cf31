//! Coverage-guided fuzzing of the peer handlers with [`FuzzCase`]s. `scripts/fuzz-peers.sh` builds this with
//! LLVM's edge counters, and starts one process per core, because the counters are global.

#![allow(unsafe_code, reason = "LLVM passes its counters as raw pointers")]

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::panic::catch_unwind;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use kupari_sim::FuzzCase;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static COUNTERS: Mutex<&[AtomicU8]> = Mutex::new(&[]);
/// The source location of the latest panic.
static PANIC_LOCATION: Mutex<String> = Mutex::new(String::new());

/// Receives the edge counters of the instrumented crates, before `main`.
///
/// # Safety
///
/// `start..end` must be one static array of bytes, which only the main thread changes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn __sanitizer_cov_8bit_counters_init(start: *mut u8, end: *mut u8) {
    // SAFETY: as required of the caller, and `AtomicU8` has the layout of `u8`.
    let counters = unsafe { std::slice::from_raw_parts(start.cast(), end.addr() - start.addr()) };
    *COUNTERS.lock().expect("no holder panics") = counters;
}

#[derive(Parser)]
struct Arguments {
    /// Runs only this case, with a log.
    #[arg(long)]
    replay: Option<FuzzCase>,
    /// Seeds the mutations.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Starts no case after this time.
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The cases to start from, one per line. Each case with new coverage is appended.
    #[arg(long, default_value = "target/fuzz-corpus.txt")]
    corpus_file: PathBuf,
}

/// Runs `case`, and returns the kind and the description of its failure.
fn find_failure(case: &FuzzCase) -> Option<(String, String)> {
    match catch_unwind(|| case.run()) {
        Ok(result) => result.err().map(|violation| {
            let words =
                violation.detail.split(' ').filter(|it| it.chars().all(char::is_alphabetic));
            let kind =
                format!("{:?}: {}", violation.check, Vec::from_iter(words.take(5)).join(" "));
            (kind, violation.to_string())
        }),
        Err(payload) => {
            let location = PANIC_LOCATION.lock().expect("no holder panics").clone();
            let message = (payload.downcast_ref::<String>().map(String::as_str))
                .or(payload.downcast_ref::<&str>().copied());
            Some((
                location.clone(),
                format!("panic at {location}: {}", message.unwrap_or_default()),
            ))
        }
    }
}

/// Resets the counters. Returns whether an edge has a count in a power of two that `seen_counts` lacked.
fn merge_coverage(seen_counts: &mut [u8]) -> bool {
    let mut is_new = false;
    for (counter, seen) in COUNTERS.lock().expect("no holder panics").iter().zip(seen_counts) {
        // The counters wrap, so only small counts mean anything.
        if let Some(exponent) = counter.load(Ordering::Relaxed).min(2).checked_ilog2() {
            is_new |= *seen & 1 << exponent == 0;
            *seen |= 1 << exponent;
            counter.store(0, Ordering::Relaxed);
        }
    }
    is_new
}

fn main() -> io::Result<ExitCode> {
    let Arguments { replay, seed, duration, corpus_file } = Arguments::parse();
    if let Some(case) = replay {
        let filter = tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or("info".into());
        tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).without_time().init();
        let result = case.run();
        println!("{result:?}");
        return Ok(if result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    std::panic::set_hook(Box::new(|info| {
        let location = info.location().map(ToString::to_string).unwrap_or_default();
        *PANIC_LOCATION.lock().expect("no holder panics") = location;
    }));
    let mut output = OpenOptions::new().create(true).append(true).open(&corpus_file)?;
    let text = fs::read_to_string(&corpus_file)?;
    let mut stored_cases = text.lines().filter_map(|line| line.parse::<FuzzCase>().ok());
    let mut seen_counts = vec![0; COUNTERS.lock().expect("no holder panics").len()];
    let (mut rng, start) = (Xoshiro256PlusPlus::seed_from_u64(seed), Instant::now());
    let (mut corpus, mut failure_kinds, mut case_count) =
        (Vec::<FuzzCase>::new(), BTreeSet::new(), 0);
    while start.elapsed() < duration {
        let stored_case = stored_cases.next();
        let parents = corpus.choose(&mut rng).zip(corpus.choose(&mut rng));
        let case = stored_case.clone().unwrap_or_else(|| {
            match parents.filter(|_| rng.random_ratio(9, 10)) {
                Some((parent, other)) => parent.mutate(other, &mut rng),
                None => FuzzCase::generate(&mut rng),
            }
        });
        case_count += 1;
        let failure = find_failure(&case);
        if merge_coverage(&mut seen_counts) && failure.is_none() {
            if stored_case.is_none() {
                output.write_all(format!("{case}\n").as_bytes())?;
            }
            corpus.push(case);
        } else if let Some((kind, description)) = failure
            && failure_kinds.insert(kind.clone())
        {
            let case = case.minimize(|it| find_failure(it).is_some_and(|(other, _)| other == kind));
            println!(
                "case {case_count}, after {:.0?}: {description}\n  --replay {case}",
                start.elapsed()
            );
            merge_coverage(&mut seen_counts);
        }
    }
    let (edge_count, failure_count) = (seen_counts.len(), failure_kinds.len());
    let covered_count = seen_counts.iter().filter(|&&seen| seen > 0).count();
    println!(
        "{case_count} cases, {covered_count} of {edge_count} edges, {failure_count} kinds of failure"
    );
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
