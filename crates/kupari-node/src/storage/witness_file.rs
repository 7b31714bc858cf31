//! The file in which a node keeps the other members' registers: a CRC-32, then the table.

use std::io;
use std::path::Path;

use kupari_files::replace_file;
use kupari_protocol::WitnessTable;
use kupari_types::encoding::{decode, encode};

const WITNESS_FILE: &str = "witness";

/// Reads the table in `data_directory`. A missing or damaged file is an old disk to the protocol,
/// which refills the table from the node's siblings and from the registers' owners.
pub fn read_witness_table(data_directory: &Path) -> io::Result<WitnessTable> {
    let path = data_directory.join(WITNESS_FILE);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(WitnessTable::default()),
        result => result?,
    };
    match bytes.split_first_chunk() {
        Some((checksum, table)) if *checksum == crc32fast::hash(table).to_le_bytes() => {
            decode(table)
        }
        _ => {
            tracing::warn!(path = %path.display(), "ignoring a witness file with a wrong checksum");
            Ok(WitnessTable::default())
        }
    }
}

/// Atomically and durably replaces the table in `data_directory`.
pub fn write_witness_table(data_directory: &Path, table: &WitnessTable) -> io::Result<()> {
    let table = encode(table);
    let bytes = [&crc32fast::hash(&table).to_le_bytes()[..], &table].concat();
    replace_file(&data_directory.join(WITNESS_FILE), &bytes, 0o600)
}
