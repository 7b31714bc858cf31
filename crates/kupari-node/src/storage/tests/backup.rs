//! Backup and restore.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use kupari_types::AccountId;
use kupari_types::encoding::encode;
use kupari_types::ledger::{AcceptedHeads, LedgerSigned, LedgerView, SignedCut};
use kupari_types::testing::TestNetwork;
use tokio_util::sync::CancellationToken;

use super::corruption::{NEWEST_LOG, create_files, damage_file, find_frame_offsets};
use super::disk::TestDisk;
use super::model::{IDENTITY, Model, TestNode, create_random};
use crate::storage::{
    self, BackupOptions, BackupSummary, ExistingData, Identity, LagFlag, RestoreSummary,
    StorageError, verify_directory,
};

pub static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::new(4, 0));

pub fn create_backup(
    source: &Path,
    identity: Identity,
    output: &Path,
) -> Result<BackupSummary, StorageError> {
    storage::create_backup(source, identity, &NETWORK.membership, output, &BackupOptions::default())
}

pub fn restore_backup(
    backup: &Path,
    identity: Identity,
    output: &Path,
    existing_data: ExistingData,
) -> Result<RestoreSummary, StorageError> {
    storage::restore_backup(
        backup,
        identity,
        &NETWORK.membership,
        output,
        existing_data,
        &CancellationToken::new(),
    )
}

/// Asserts that `data_directory` holds a state of `model`, and returns its index.
pub fn find_state_index(data_directory: &Path, model: &Model) -> usize {
    let (mut node, mut model) = (TestNode::open(data_directory).unwrap(), model.clone());
    assert_eq!(node.repair, None);
    let index = model.adopt_recovered_state(&node);
    model.compare_history(&mut node.history).unwrap();
    index
}

/// Returns a `ledger-cut` file without a checksum, as earlier programs wrote it.
fn encode_cut(height: u64) -> Vec<u8> {
    let TestNetwork { membership, ledger_keys, .. } = &*NETWORK;
    let view = LedgerView { height, ..LedgerView::from_genesis(membership) };
    let heads = AcceptedHeads { block: view.get_block_id(), entries: Vec::new() };
    encode(&SignedCut {
        view: LedgerSigned::sign(membership, &**ledger_keys, view),
        heads: LedgerSigned::sign(membership, &**ledger_keys, heads),
    })
}

/// Returns a `ledger-cut` file with its checksum.
fn encode_file(height: u64) -> Vec<u8> {
    let bytes = encode_cut(height);
    [&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat()
}

#[test]
fn ledger_cut_without_a_checksum_is_accepted_without_a_committee() {
    let disk = TestDisk::new();
    let read_height = |bytes: &[u8]| {
        fs::write(disk.get_path().join("ledger-cut"), bytes).unwrap();
        crate::ledger_link::read_stored_cut(disk.get_path(), None)
            .map(|cut| cut.unwrap().get_height())
    };
    assert_eq!(read_height(&encode_cut(5)).unwrap(), 5);

    // A file with a wrong checksum does not count as one without a checksum.
    let intact_bytes = encode_file(5);
    for index in 0..intact_bytes.len() {
        let mut corrupt_bytes = intact_bytes.clone();
        corrupt_bytes[index] ^= 1;
        assert!(read_height(&corrupt_bytes).is_err(), "byte {index} is corrupt");
    }
}

#[test]
fn restore_installs_the_ledger_cut_of_the_backup_unless_the_directory_has_a_later_one() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let backup = backups.get_path().join("backup");
    let mut node = TestNode::open(disk.get_path()).unwrap();
    Model::new().run_workload(&mut node, &mut create_random(1), 1).unwrap();
    fs::write(disk.get_path().join("ledger-cut"), encode_cut(5)).unwrap();
    create_backup(disk.get_path(), IDENTITY, &backup).unwrap();
    for (existing_height, expected_height) in [(None, 5), (Some(4), 5), (Some(6), 6)] {
        let restored = TestDisk::new();
        let path = restored.get_path().join("ledger-cut");
        if let Some(height) = existing_height {
            fs::write(&path, encode_file(height)).unwrap();
        }
        restore_backup(&backup, IDENTITY, restored.get_path(), ExistingData::Refuse).unwrap();
        assert_eq!(fs::read(path).ok(), Some(encode_file(expected_height)));
    }

    // A corrupt cut neither outranks nor replaces an intact one, and is not copied.
    let mut corrupt_bytes = encode_cut(6);
    corrupt_bytes[20] ^= 1;
    let restored = TestDisk::new();
    let path = restored.get_path().join("ledger-cut");
    let install_backup =
        || restore_backup(&backup, IDENTITY, restored.get_path(), ExistingData::MoveAside);
    // A cut whose read fails, here with ELOOP, may be the later one.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(install_backup().unwrap_err().to_string().contains("cannot read"));
    fs::remove_file(&path).unwrap();
    fs::write(&path, &corrupt_bytes).unwrap();
    install_backup().unwrap();
    fs::write(backup.join("ledger-cut"), &corrupt_bytes).unwrap();
    assert!(install_backup().unwrap_err().to_string().contains("ledger-cut is corrupt"));
    assert_eq!(fs::read(path).unwrap(), encode_file(5));
    fs::write(disk.get_path().join("ledger-cut"), &corrupt_bytes).unwrap();
    let error = create_backup(disk.get_path(), IDENTITY, &backup.with_extension("2")).unwrap_err();
    assert!(error.to_string().contains("ledger-cut is corrupt"));
}

#[test]
fn backup_of_a_running_node_includes_every_earlier_write() {
    let (disk, backups) = (TestDisk::new_on_block_device(), TestDisk::new());
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
    model.run_workload(&mut node, &mut create_random(12), 1).unwrap();
    let durable_index = AtomicUsize::new(0);
    let mut taken_backups = Vec::new();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for seed in 0..12 {
                model.run_workload(&mut node, &mut create_random(seed), 1).unwrap();
                durable_index.store(model.durable_index, Ordering::SeqCst);
            }
        });
        while taken_backups.is_empty() || (!writer.is_finished() && taken_backups.len() < 60) {
            let path = backups.get_path().join(taken_backups.len().to_string());
            let minimum_index = durable_index.load(Ordering::SeqCst);
            create_backup(disk.get_path(), IDENTITY, &path).unwrap();
            taken_backups.push((path, minimum_index));
        }
    });
    for (path, minimum_index) in taken_backups {
        let restored = TestDisk::new();
        restore_backup(&path, IDENTITY, restored.get_path(), ExistingData::Refuse).unwrap();
        assert!(find_state_index(restored.get_path(), &model) >= minimum_index);
    }
}

#[test]
fn restore_never_overwrites_and_rejects_a_wrong_or_damaged_backup() {
    let (disk, backups, mut model) = (TestDisk::new(), TestDisk::new(), Model::new());
    let (data, backup) = (disk.get_path(), &backups.get_path().join("backup"));
    let mut node = TestNode::open(data).unwrap();
    model.run_workload(&mut node, &mut create_random(0), 2).unwrap();
    create_backup(data, IDENTITY, backup).unwrap();
    let backup_index = model.durable_index;
    model.run_workload(&mut node, &mut create_random(1), 1).unwrap();
    assert!(matches!(
        create_backup(data, IDENTITY, backup),
        Err(StorageError::AlreadyExists { .. })
    ));

    let restore_as =
        |identity, existing_data| restore_backup(backup, identity, data, existing_data);
    assert!(matches!(
        restore_as(IDENTITY, ExistingData::MoveAside),
        Err(StorageError::Locked { .. })
    ));
    drop(node);
    let files = disk.read_files();
    assert!(matches!(
        restore_as(IDENTITY, ExistingData::Refuse),
        Err(StorageError::NotEmpty { .. })
    ));
    let other_member = Identity { member: AccountId(9), ..IDENTITY };
    assert!(matches!(
        restore_as(other_member, ExistingData::MoveAside),
        Err(StorageError::WrongMember { .. })
    ));
    for name in ["history", "log-1"] {
        let mut contents = fs::read(backup.join(name)).unwrap();
        let original = contents.clone();
        contents[20] ^= 1;
        fs::write(backup.join(name), contents).unwrap();
        let message = restore_as(IDENTITY, ExistingData::MoveAside).unwrap_err().to_string();
        assert!(message.contains(&format!("{name} is corrupt")), "{message}");
        fs::write(backup.join(name), original).unwrap();
    }
    assert!(disk.read_files() == files);

    let replaced_directory =
        restore_as(IDENTITY, ExistingData::MoveAside).unwrap().replaced_directory;
    assert_eq!(find_state_index(data, &model), backup_index);
    assert_eq!(find_state_index(&replaced_directory.unwrap(), &model), model.durable_index);
}

#[test]
fn failed_restore_changes_no_file() {
    let ((files, _), backups) = (create_files(), TestDisk::new());
    let (disk, backup) = (TestDisk::from_files(&files), &backups.get_path().join("backup"));
    create_backup(disk.get_path(), IDENTITY, backup).unwrap();
    let original_files = disk.read_files();
    for failing_operation in 0.. {
        disk.fail_after(failing_operation);
        if restore_backup(backup, IDENTITY, disk.get_path(), ExistingData::MoveAside).is_ok() {
            assert!(disk.clear_failure().is_none() && failing_operation > 0);
            break;
        }
        assert!(disk.read_files() == original_files, "operation {failing_operation}");
    }
}

#[test]
fn failed_backup_leaves_nothing_behind() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let mut node = TestNode::open(disk.get_path()).unwrap();
    Model::new().run_workload(&mut node, &mut create_random(0), 1).unwrap();
    for failing_operation in 0..6 {
        backups.fail_after(failing_operation);
        create_backup(disk.get_path(), IDENTITY, &backups.get_path().join("backup")).unwrap_err();
        assert_eq!(fs::read_dir(backups.get_path()).unwrap().count(), 0);
    }
}

#[test]
fn data_directory_index_and_backup_are_private() {
    let disk = TestDisk::new();
    let [data_directory, backup] = ["data", "backup"].map(|name| disk.get_path().join(name));
    let (mut node, mut model) = (TestNode::open(&data_directory).unwrap(), Model::new());
    let index_directory = data_directory.join("index");
    for seed in (0..100).take_while(|_| !index_directory.exists()) {
        model.run_workload(&mut node, &mut create_random(seed), 1).unwrap();
    }
    create_backup(&data_directory, IDENTITY, &backup).unwrap();
    for path in [data_directory, index_directory, backup] {
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o700, "{}", path.display());
    }
}

#[test]
fn backup_fails_if_the_node_may_lack_acknowledged_writes() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let (data, backup) = (disk.get_path(), &backups.get_path().join("backup"));
    let get_error = || create_backup(data, IDENTITY, backup).unwrap_err();
    let mut node = TestNode::open(data).unwrap();
    assert!(matches!(get_error(), StorageError::NoData { .. }));
    assert!(matches!(verify_directory(data), Err(StorageError::NoData { .. })));
    Model::new().run_workload(&mut node, &mut create_random(0), 1).unwrap();
    drop(node);

    let mut lag_flag = LagFlag::raise(data).unwrap();
    assert!(matches!(get_error(), StorageError::NotInSync { .. }));
    lag_flag.set_raised(false);
    create_backup(data, IDENTITY, backup).unwrap();

    restore_backup(backup, IDENTITY, data, ExistingData::MoveAside).unwrap();
    fs::remove_dir_all(backup).unwrap();
    assert!(matches!(get_error(), StorageError::NotInSync { .. }));
    let options = BackupOptions { allow_incomplete: true, ..BackupOptions::default() };
    storage::create_backup(data, IDENTITY, &NETWORK.membership, backup, &options).unwrap();
}

#[test]
fn running_node_is_in_sync_only_with_heartbeats() {
    let (disk, cancellation) = (TestDisk::new(), CancellationToken::new());
    let directory = disk.get_path();
    let wait_for_heartbeats = |seconds| {
        storage::wait_for_heartbeats(
            directory,
            std::time::Duration::from_secs(seconds),
            &cancellation,
        )
    };
    let node = TestNode::open(directory).unwrap();
    assert!(matches!(wait_for_heartbeats(0), Err(StorageError::NotInSync { .. })));
    let mut heartbeat = storage::Heartbeat::open(directory).unwrap();
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| wait_for_heartbeats(60).unwrap());
        while !waiter.is_finished() {
            heartbeat.toggle_lock();
            std::thread::sleep(storage::Heartbeat::MIN_INTERVAL);
        }
    });
    drop(node);
    wait_for_heartbeats(60).unwrap();
}

#[test]
fn interrupted_or_killed_copy_leaves_no_partial_directory() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let (data, backup) = (disk.get_path(), &backups.get_path().join("backup"));
    Model::new()
        .run_workload(&mut TestNode::open(data).unwrap(), &mut create_random(0), 1)
        .unwrap();
    let abandoned_paths = [data, backups.get_path()].map(|path| path.join(".kupari-partial-old"));
    abandoned_paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    let options = BackupOptions::default();
    options.cancellation.cancel();
    storage::create_backup(data, IDENTITY, &NETWORK.membership, backup, &options).unwrap_err();
    assert_eq!(fs::read_dir(backups.get_path()).unwrap().count(), 0);
    drop(TestNode::open(data).unwrap());
    assert!(!abandoned_paths[0].exists());

    create_backup(data, IDENTITY, backup).unwrap();
    let files = disk.read_files();
    storage::restore_backup(
        backup,
        IDENTITY,
        &NETWORK.membership,
        data,
        ExistingData::MoveAside,
        &options.cancellation,
    )
    .unwrap_err();
    assert!(disk.read_files() == files);
}

#[test]
fn verify_and_backup_find_damage_to_any_frame_of_either_log_file() {
    let (disk, backups, mut model) = (TestDisk::new(), TestDisk::new(), Model::new());
    let (data, backup) = (disk.get_path(), &backups.get_path().join("backup"));
    let (mut node, random) = (TestNode::open(data).unwrap(), &mut create_random(0));
    (0..4).for_each(|_| model.commit_append(&mut node, random).unwrap());
    drop(node);
    create_backup(data, IDENTITY, backup).unwrap();
    for directory in [data, backup] {
        for name in ["log-0", "log-1"] {
            let path = directory.join(name);
            let intact = fs::read(&path).unwrap();
            let last_offset = intact.iter().rposition(|&byte| byte != 0).unwrap();
            let last_frame = intact.chunks(512).rposition(|sector| sector[..16] == intact[..16]);
            let frame_offset = 512 * last_frame.unwrap();
            let flip_bit = |offset: usize| {
                let mut contents = intact.clone();
                contents[offset] ^= 1;
                contents
            };
            let flipped = [70, frame_offset, frame_offset + 8, last_offset].map(flip_bit);
            let cut_off = [vec![0; intact.len()], intact[..frame_offset].to_vec()];
            for contents in flipped.into_iter().chain(cut_off) {
                fs::write(&path, contents).unwrap();
                let message = verify_directory(directory).unwrap_err().to_string();
                assert!(message.contains(name), "{message}");
                let result = create_backup(directory, IDENTITY, &backup.with_extension("2"));
                assert!(matches!(result, Err(StorageError::Damaged { .. })), "{result:?}");
            }
            fs::write(&path, intact).unwrap();
            verify_directory(directory).unwrap();
        }
    }
}

#[test]
fn restore_refuses_a_copy_that_lacks_the_newest_state() {
    let (files, _) = create_files();
    let last_frame = find_frame_offsets(&files[Path::new(NEWEST_LOG)]).last().unwrap();
    let mut missing = files.clone();
    missing.remove(Path::new(NEWEST_LOG));
    for damaged in [
        missing,
        damage_file(&files, NEWEST_LOG, |bytes| bytes.fill(0)),
        damage_file(&files, NEWEST_LOG, |bytes| bytes.truncate(last_frame)),
        damage_file(&files, NEWEST_LOG, |bytes| bytes[last_frame + 70] ^= 1),
    ] {
        let (copy, disk) = (TestDisk::from_copied_files(&damaged), TestDisk::new());
        let result =
            restore_backup(copy.get_path(), IDENTITY, disk.get_path(), ExistingData::Refuse);
        assert!(matches!(result, Err(StorageError::Damaged { .. })), "{result:?}");
    }
}
