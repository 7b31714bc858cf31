//! The index keys and lookups of [`HistoryBody::EvictedHeader`].
//!
//! Every key ends in the serial number, so no later header replaces the key of an earlier one.

use std::io;
use std::ops::Range;

use kupari_types::{AccountId, Header, MAX_LOCKED_HEADERS, SignedHeader};

use super::{HistoryBody, HistoryStore};

const SERIAL_PREFIX: &[u8] = b"es";
const INDEX_PREFIX: &[u8] = b"ei";
const SEQUENCE_PREFIX: &[u8] = b"eq";

fn create_serial_key(serial: u64) -> Vec<u8> {
    [SERIAL_PREFIX, &serial.to_be_bytes()].concat()
}

fn create_payer_key(prefix: &[u8], payer: AccountId, position: u64, serial: u64) -> Vec<u8> {
    [prefix, &payer.to_key_bytes(), &position.to_be_bytes(), &serial.to_be_bytes()].concat()
}

pub(super) fn list_keys(serial: u64, header: &Header) -> Vec<Vec<u8>> {
    let index_key = create_payer_key(INDEX_PREFIX, header.payer, header.index, serial);
    let last_sequence = header.has_payments().then(|| header.next_sequence().saturating_sub(1));
    let sequence_key =
        last_sequence.map(|last| create_payer_key(SEQUENCE_PREFIX, header.payer, last, serial));
    [create_serial_key(serial), index_key].into_iter().chain(sequence_key).collect()
}

fn read_range(
    history: &mut dyn HistoryStore,
    [first, last]: [Vec<u8>; 2],
    limit: usize,
) -> io::Result<Vec<(u64, SignedHeader)>> {
    let mut headers = Vec::new();
    for start in history.find_range(&first, &last, limit)? {
        if let HistoryBody::EvictedHeader(serial, signed) = &history.read(start)?.0.body {
            headers.push((*serial, signed.clone()));
        }
    }
    Ok(headers)
}

/// Returns the first `limit` headers in `serials`, with their serial numbers.
pub(crate) fn list_evicted_headers(
    history: &mut dyn HistoryStore,
    mut serials: Range<u64>,
    limit: usize,
) -> io::Result<Vec<(u64, SignedHeader)>> {
    let first = serials.start;
    let Some(last) = serials.next_back() else { return Ok(Vec::new()) };
    read_range(history, [first, last].map(create_serial_key), limit)
}

/// Returns a header that proves a double spend together with `header`.
pub(crate) fn find_evicted_conflict(
    history: &mut dyn HistoryStore,
    header: &Header,
) -> io::Result<Option<SignedHeader>> {
    let Header { payer, index, first_sequence, .. } = *header;
    let index_keys =
        [0, u64::MAX].map(|serial| create_payer_key(INDEX_PREFIX, payer, index, serial));
    let sequence_keys = [(first_sequence, 0), (u64::MAX, u64::MAX)]
        .map(|(sequence, serial)| create_payer_key(SEQUENCE_PREFIX, payer, sequence, serial));
    // A member locks an index at most once from each head below it, and a sequence number once.
    let mut candidates = read_range(history, index_keys, MAX_LOCKED_HEADERS)?;
    candidates.extend(read_range(history, sequence_keys, 1)?);
    let mut candidates = candidates.into_iter().map(|(_, signed)| signed);
    Ok(candidates.find(|signed| signed.header.is_double_spend_with(header)))
}
