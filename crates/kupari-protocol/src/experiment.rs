//! Temporary switches and trace.
#![allow(missing_docs, clippy::all, unsafe_code)]
use std::cell::RefCell;
use std::io::Write;

#[derive(Default)]
struct State {
    read_ms: u64,
    period_ms: u64,
    variants: Vec<Vec<(String, u64)>>,
    buffer: Vec<u8>,
    flush_ms: u64,
    directory: Option<Option<String>>,
}
thread_local! { static STATE: RefCell<State> = RefCell::default(); }

fn get_unix_us() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

pub fn get_cpu_us() -> u64 {
    unsafe extern "C" {
        fn clock_gettime(id: i32, time: *mut [i64; 2]) -> i32;
    }
    let mut time = [0; 2];
    unsafe { clock_gettime(3, &mut time) };
    (time[0] * 1_000_000 + time[1] / 1_000) as u64
}

pub fn get(name: &str) -> Option<u64> {
    STATE.with_borrow_mut(|state| {
        let directory = state.directory.get_or_insert_with(|| std::env::var("TRACE").ok()).as_ref()?;
        let now_ms = get_unix_us() / 1_000;
        if now_ms > state.read_ms + 1_000 {
            state.read_ms = now_ms;
            let text = std::fs::read_to_string(format!("{directory}/switches")).unwrap_or_default();
            let mut parts = text.trim().split(';');
            state.period_ms = parts.next().and_then(|it| it.parse().ok()).unwrap_or(1_000);
            state.variants = parts
                .map(|part| {
                    let pairs = part.split(',').filter_map(|it| it.split_once('='));
                    pairs.map(|(k, v)| (k.to_owned(), v.parse().unwrap_or(0))).collect()
                })
                .collect();
        }
        let index = (now_ms / state.period_ms) as usize % state.variants.len().max(1);
        state.variants.get(index)?.iter().find(|it| it.0 == name).map(|it| it.1)
    })
}

pub fn id(root: &kupari_types::Digest) -> u32 {
    let bytes = kupari_types::encoding::encode(root);
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0])
}

thread_local! { static COUNTS: RefCell<(u64, Vec<(&'static str, u8, u64)>)> = RefCell::default(); }

pub fn count(name: &'static str, direction: u8, count: u64) {
    COUNTS.with_borrow_mut(|(slot, counts)| {
        let now = get_unix_us() / 250_000;
        if std::mem::replace(slot, now) != now {
            for (name, direction, count) in counts.drain(..) {
                if count >= if name == "shard" { 50 } else if name == "remittances" { 60 } else { 15 } {
                    let hash = name.bytes().fold(0_u32, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte.into()));
                    trace(21 + direction, hash, count, 0);
                }
            }
        }
        match counts.iter_mut().find(|it| it.0 == name && it.1 == direction) {
            Some(entry) => entry.2 += count,
            None => counts.push((name, direction, count)),
        }
    })
}

pub fn trace(kind: u8, id: u32, x: u64, y: u64) {
    STATE.with_borrow_mut(|state| {
        let Some(directory) = state.directory.get_or_insert_with(|| std::env::var("TRACE").ok()) else {
            return;
        };
        let now_us = get_unix_us();
        state.buffer.extend((kind as u16).to_le_bytes());
        state.buffer.extend((x.min(65535) as u16).to_le_bytes());
        state.buffer.extend((y as u32).to_le_bytes());
        state.buffer.extend(id.to_le_bytes());
        state.buffer.extend(((now_us / 500) as u32).to_le_bytes());
        if now_us / 1_000 > state.flush_ms + 1_500 {
            state.flush_ms = now_us / 1_000;
            let path = format!("{directory}/{}.bin", std::process::id());
            if let Ok(mut file) = std::fs::OpenOptions::new().create(true).append(true).open(path) {
                _ = file.write_all(&state.buffer);
            }
            state.buffer.clear();
        }
    })
}
