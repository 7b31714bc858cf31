//! The file in which a node keeps the other members' registers: a CRC-32, then the table.

use std::path::Path;
use std::time::Duration;
use std::{fs, io, thread};

use kupari_files::replace_file;
use kupari_protocol::WitnessTable;
use kupari_types::encoding::{decode, encode};

use super::file::{describe_error, is_media_error};

const WITNESS_FILE: &str = "witness";

/// A media error counts as damage once it has recurred in this many further reads.
const READ_RETRY_COUNT: usize = 3;
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Reads the table in `data_directory`. A missing or damaged file is an old disk to the protocol,
/// which refills the table from the node's siblings and from the registers' owners.
pub fn read_witness_table(data_directory: &Path) -> io::Result<WitnessTable> {
    let path = data_directory.join(WITNESS_FILE);
    let bytes = match read_with_retries(&path) {
        Err(error) if is_media_error(&error) => {
            tracing::warn!(%error, "ignoring an unreadable witness file");
            return Ok(WitnessTable::default());
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(WitnessTable::default()),
        result => result?,
    };
    match bytes.split_first_chunk() {
        Some((checksum, table)) if *checksum == crc32fast::hash(table).to_le_bytes() => {
            // Up to data version 7, the table ended before its committee and key versions. Up to version 5, it
            // also lacked the optional index of its node.
            let decode_padded = |byte_count| decode(&[table, &[0; 9][..byte_count]].concat());
            decode(table).or_else(|_| decode_padded(8)).or_else(|_| decode_padded(9))
        }
        _ => {
            tracing::warn!(path = %path.display(), "ignoring a witness file with a wrong checksum");
            Ok(WitnessTable::default())
        }
    }
}

fn read_with_retries(path: &Path) -> io::Result<Vec<u8>> {
    let read_file = || fs::read(path).map_err(describe_error("read", path));
    for _ in 0..READ_RETRY_COUNT {
        match read_file() {
            Err(error) if is_media_error(&error) => thread::sleep(READ_RETRY_INTERVAL),
            result => return result,
        }
    }
    read_file()
}

/// Atomically and durably replaces the table in `data_directory`.
pub fn write_witness_table(data_directory: &Path, table: &WitnessTable) -> io::Result<()> {
    let table = encode(table);
    let bytes = [&crc32fast::hash(&table).to_le_bytes()[..], &table].concat();
    let path = data_directory.join(WITNESS_FILE);
    replace_file(&path, &bytes, 0o600).map_err(describe_error("replace", &path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_of_data_version_5_keeps_its_sole_writer_flag() {
        let (directory, table) = (tempfile::tempdir().unwrap(), [0, 0, 0, 0, 1]);
        let bytes = [&crc32fast::hash(&table).to_le_bytes()[..], &table].concat();
        fs::write(directory.path().join(WITNESS_FILE), bytes).unwrap();
        assert_eq!(
            encode(&read_witness_table(directory.path()).unwrap()),
            [0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0]
        );
    }
}
