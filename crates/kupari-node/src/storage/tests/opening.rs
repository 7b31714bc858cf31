//! The lock, the format version and the owner of a data directory.

use std::fs;

use kupari_replication::StoredLog;
use kupari_types::{AccountId, Digest};

use super::disk::TestDisk;
use super::model::{IDENTITY, Model, TestNode, create_random};
use crate::storage::{Identity, LockedDirectory, Storage, StorageError, read_stored_log};

fn create_disk() -> (TestDisk, Model) {
    let (disk, mut model) = (TestDisk::new(), Model::new());
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.run_workload(&mut node, &mut create_random(0), 1).unwrap();
    drop(node);
    (disk, model)
}

fn assert_refused(disk: &TestDisk, identity: Identity, expected_message: &str) {
    let files = disk.read_files();
    let message = Storage::open(disk.get_path(), identity).err().unwrap().to_string();
    assert!(message.contains(expected_message), "{message}");
    assert!(disk.read_files() == files);
}

#[test]
fn missing_directory_is_created_small_and_empty() {
    let disk = TestDisk::new();
    assert!(matches!(read_stored_log(disk.get_path()), Err(StorageError::NoLog { .. })));
    let storage = Storage::open(&disk.get_path().join("nested/data"), IDENTITY).unwrap();
    assert_eq!((storage.stored, storage.repair), (StoredLog::default(), None));
    assert!(disk.read_files().values().map(Vec::len).sum::<usize>() < 1 << 20);
}

#[test]
fn directory_stays_locked_until_the_log_and_the_history_are_dropped() {
    let (disk, _) = create_disk();
    let Storage { history, log, .. } = Storage::open(disk.get_path(), IDENTITY).unwrap();
    drop(log);
    assert_refused(&disk, IDENTITY, "in use by a running node");
    drop(history);
    let Storage { history, log, .. } = Storage::open(disk.get_path(), IDENTITY).unwrap();
    drop(history);
    assert_refused(&disk, IDENTITY, "in use by a running node");
    drop(log);
}

#[test]
fn data_of_another_network_member_or_format_is_refused_unchanged() {
    let (disk, _) = create_disk();
    assert_refused(
        &disk,
        Identity { network_id: Digest([8; 32]), ..IDENTITY },
        "belongs to network 0707",
    );
    assert_refused(
        &disk,
        Identity { member: AccountId(4), ..IDENTITY },
        "member 3, not to member 4",
    );
    fs::write(disk.get_path().join("format-version"), "99\n").unwrap();
    assert_refused(&disk, IDENTITY, "format version 99");
    assert!(matches!(read_stored_log(disk.get_path()), Err(StorageError::UnknownFormat { .. })));
}

#[test]
fn copy_of_a_sibling_directory_is_accepted() {
    let (disk, model) = create_disk();
    let storage = Storage::open(disk.get_path(), Identity { replica: 2, ..IDENTITY }).unwrap();
    assert_eq!(&storage.stored, model.get_log());
}

#[test]
fn unreadable_format_version_is_rewritten() {
    let (disk, model) = create_disk();
    let path = disk.get_path().join("format-version");
    fs::write(&path, [0xff, 0]).unwrap();
    assert_eq!(&Storage::open(disk.get_path(), IDENTITY).unwrap().stored, model.get_log());
    assert_eq!(fs::read_to_string(path).unwrap(), "8\n");
}

#[test]
fn shared_lock_outlives_the_storage_and_follows_a_replaced_directory() {
    let disk = TestDisk::new();
    let path = disk.get_path().join("data");
    let mut lock = LockedDirectory::lock(&path).unwrap();
    for _ in 0..2 {
        drop(
            Storage::open_with_archive(lock.share_lock().unwrap(), IDENTITY, None, &mut |_| {
                Ok(None)
            })
            .unwrap(),
        );
        assert!(matches!(LockedDirectory::lock(&path), Err(StorageError::Locked { .. })));
        fs::remove_dir_all(&path).unwrap();
    }
}
