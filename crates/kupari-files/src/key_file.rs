//! Key files: a 32-byte seed as 64 hexadecimal digits. No error message quotes the contents.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kupari_types::crypto::SecretKeys;

/// Stores a random seed at `path` with mode 0600. Never overwrites a file.
pub fn create_key_file(path: &Path) -> Result<SecretKeys> {
    write_key_file(path, rand::random())
}

/// Stores `seed` at `path` with mode 0600. Never overwrites a file.
pub fn write_key_file(path: &Path, seed: [u8; 32]) -> Result<SecretKeys> {
    let write_seed = || -> io::Result<()> {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(seed))?;
        file.sync_all()?;
        crate::sync_parent(path)
    };
    write_seed().with_context(|| format!("cannot create key file {}", path.display()))?;
    Ok(SecretKeys::from_seed(&seed))
}

/// Derives the keys from the seed at `path`. Refuses a file that other users can access.
/// Like PostgreSQL, it lets root share a file with a group, which is how containers get secrets.
pub fn read_key_file(path: &Path) -> Result<SecretKeys> {
    let name = path.display();
    let create_context = || format!("cannot read key file {name}");
    let metadata = fs::metadata(path).with_context(create_context)?;
    let mode = metadata.mode() & 0o777;
    ensure!(
        is_private(mode, metadata.uid()),
        "key file {name} has mode {mode:04o}, which gives other users access; run chmod 600 on it"
    );
    let mut seed = [0; 32];
    let digits = fs::read(path).with_context(create_context)?;
    ensure!(
        hex::decode_to_slice(digits.trim_ascii(), &mut seed).is_ok(),
        "key file {name} must contain exactly 64 hexadecimal digits"
    );
    Ok(SecretKeys::from_seed(&seed))
}

fn is_private(mode: u32, owner_id: u32) -> bool {
    mode & if owner_id == 0 { 0o037 } else { 0o077 } == 0
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    fn get_read_error(path: &Path) -> String {
        format!("{:#}", read_key_file(path).err().expect("the key file is refused"))
    }

    #[test]
    fn only_root_may_let_a_group_read_a_key_file() {
        assert!(is_private(0o440, 0) && is_private(0o640, 0) && is_private(0o600, 1_000));
        assert!(!is_private(0o640, 1_000) && !is_private(0o660, 0) && !is_private(0o604, 0));
    }

    #[test]
    fn key_file_round_trips_and_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("member.key");
        let public_key = create_key_file(&path).unwrap().get_public_key();
        assert!(create_key_file(&path).is_err());
        assert_eq!(read_key_file(&path).unwrap().get_public_key(), public_key);
    }

    #[test]
    fn readable_or_malformed_key_file_is_refused_without_quoting_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("member.key");
        create_key_file(&path).unwrap();
        fs::write(&path, "abcdef").unwrap();
        let error = get_read_error(&path);
        assert!(error.contains("64 hexadecimal digits") && !error.contains("abcdef"), "{error}");
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        assert!(get_read_error(&path).contains("mode 0644"));
    }
}
