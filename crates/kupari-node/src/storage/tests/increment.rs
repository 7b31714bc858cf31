//! Incremental backups.

use std::fs;
use std::path::{Path, PathBuf};

use kupari_protocol::history::HistoryStore;
use kupari_types::AccountId;

use super::backup::{NETWORK, create_backup, find_state_index, restore_backup};
use super::disk::TestDisk;
use super::model::{IDENTITY, Model, TestNode, create_random};
use crate::storage::{
    self, BackupOptions, BackupSummary, ExistingData, Identity, StorageError, verify_directory,
};

fn create_increment(
    source: &Path,
    base: &Path,
    output: &Path,
) -> Result<BackupSummary, StorageError> {
    let options = BackupOptions { base: Some(base.to_owned()), ..BackupOptions::default() };
    storage::create_backup(source, IDENTITY, &NETWORK.membership, output, &options)
}

fn extend_history(node: &mut TestNode, model: &mut Model, seed: u64) {
    let (random, old_end) = (&mut create_random(seed), model.history.get_end());
    while model.history.get_end() == old_end {
        model.run_workload(node, random, 3).unwrap();
    }
    model.commit_snapshot(node, random, model.history.get_end()).unwrap();
}

fn list_history_files(backup: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(backup).unwrap().map(Result::unwrap);
    let entries = entries.filter(|it| it.file_name().to_string_lossy().starts_with("history"));
    entries.map(|entry| entry.path()).collect()
}

fn count_history_bytes(backup: &Path) -> u64 {
    list_history_files(backup).iter().map(|path| fs::metadata(path).unwrap().len()).sum()
}

fn assert_restores(backup: &Path, model: &Model) {
    verify_directory(backup).unwrap();
    let restored = TestDisk::new();
    restore_backup(backup, IDENTITY, restored.get_path(), ExistingData::Refuse).unwrap();
    find_state_index(restored.get_path(), model);
    let restored_end = TestNode::open(restored.get_path()).unwrap().history.get_end();
    assert_eq!(restored_end, model.history.get_end());
}

#[test]
fn each_increment_holds_only_new_history_and_restores_after_a_move_of_the_chain() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
    let (root, moved_root) = (backups.get_path().join("root"), backups.get_path().join("moved"));
    fs::create_dir(&root).unwrap();
    extend_history(&mut node, &mut model, 0);
    let mut previous = create_backup(disk.get_path(), IDENTITY, &root.join("0")).unwrap();
    let mut models = vec![model.clone()];
    for number in 1..5 {
        // The third increment has no new history.
        if number != 3 {
            extend_history(&mut node, &mut model, number);
        }
        let [base, output] = [number - 1, number].map(|number| root.join(number.to_string()));
        let summary = create_increment(disk.get_path(), &base, &output).unwrap();
        assert_eq!(count_history_bytes(&output), summary.history_bytes - previous.history_bytes);
        previous = summary;
        models.push(model.clone());
    }
    fs::rename(&root, &moved_root).unwrap();
    for (number, model) in models.iter().enumerate() {
        assert_restores(&moved_root.join(number.to_string()), model);
    }
}

#[test]
fn increment_shares_only_the_history_that_precedes_a_rollback() {
    let (disk, restored, backups) = (TestDisk::new(), TestDisk::new(), TestDisk::new());
    let [full, abandoned, output] =
        ["full", "abandoned", "output"].map(|it| backups.get_path().join(it));
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
    extend_history(&mut node, &mut model, 0);
    let shared_bytes = create_backup(disk.get_path(), IDENTITY, &full).unwrap().history_bytes;
    let mut fork = model.clone();
    extend_history(&mut node, &mut model, 1);
    create_increment(disk.get_path(), &full, &abandoned).unwrap();

    restore_backup(&full, IDENTITY, restored.get_path(), ExistingData::Refuse).unwrap();
    let mut node = TestNode::open(restored.get_path()).unwrap();
    fork.adopt_recovered_state(&node);
    // The fork is first shorter or longer than the abandoned history, and finally longer.
    for seed in 2..8 {
        extend_history(&mut node, &mut fork, seed);
        let summary = create_increment(restored.get_path(), &abandoned, &output).unwrap();
        assert_eq!(count_history_bytes(&output), summary.history_bytes - shared_bytes);
        assert_restores(&output, &fork);
        fs::remove_dir_all(&output).unwrap();
    }
    assert!(fork.history.get_end().offset > model.history.get_end().offset);
}

fn corrupt_middle_byte(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn increment_copies_the_history_again_from_a_damaged_backup_on() {
    for damaged_index in 0..2 {
        let (disk, backups) = (TestDisk::new(), TestDisk::new());
        let chain = ["full", "increment", "output"].map(|it| backups.get_path().join(it));
        let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
        extend_history(&mut node, &mut model, 0);
        let full_bytes = create_backup(disk.get_path(), IDENTITY, &chain[0]).unwrap().history_bytes;
        extend_history(&mut node, &mut model, 1);
        create_increment(disk.get_path(), &chain[0], &chain[1]).unwrap();
        let files = list_history_files(&chain[damaged_index]);
        corrupt_middle_byte(files.iter().max_by_key(|it| fs::metadata(it).unwrap().len()).unwrap());
        let summary = create_increment(disk.get_path(), &chain[1], &chain[2]).unwrap();
        let shared_bytes = [0, full_bytes][damaged_index];
        assert_eq!(count_history_bytes(&chain[2]), summary.history_bytes - shared_bytes);
        assert_restores(&chain[2], &model);
    }
}

#[test]
fn increment_of_a_damaged_node_fails_unless_an_incomplete_one_is_allowed() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let [full, output] = ["full", "output"].map(|it| backups.get_path().join(it));
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
    extend_history(&mut node, &mut model, 0);
    create_backup(disk.get_path(), IDENTITY, &full).unwrap();
    corrupt_middle_byte(&disk.get_path().join("history"));
    assert!(create_increment(disk.get_path(), &full, &output).is_err() && !output.exists());
    let options = BackupOptions { base: Some(full), allow_incomplete: true, ..Default::default() };
    storage::create_backup(disk.get_path(), IDENTITY, &NETWORK.membership, &output, &options)
        .unwrap();
    assert_restores(&output, &model);
}

#[test]
fn unusable_base_is_refused_and_a_node_does_not_run_in_an_increment() {
    let (disk, backups) = (TestDisk::new(), TestDisk::new());
    let [full, increment, output] =
        ["full", "increment", "output"].map(|it| backups.get_path().join(it));
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
    extend_history(&mut node, &mut model, 0);
    create_backup(disk.get_path(), IDENTITY, &full).unwrap();
    extend_history(&mut node, &mut model, 1);
    create_increment(disk.get_path(), &full, &increment).unwrap();
    let expect_error = |base: &Path, expected: &str| {
        let error = create_increment(disk.get_path(), base, &output).unwrap_err().to_string();
        assert!(error.contains(expected) && !output.exists(), "{error}");
    };
    expect_error(disk.get_path(), "is not a backup");
    expect_error(&backups.get_path().join("absent"), "absent");
    let options = BackupOptions { base: Some(full.clone()), ..BackupOptions::default() };
    let other = Identity { member: AccountId(IDENTITY.member.0 + 1), ..IDENTITY };
    storage::create_backup(disk.get_path(), other, &NETWORK.membership, &output, &options)
        .unwrap_err();

    let error = TestNode::open(&increment).err().unwrap().to_string();
    assert!(error.contains("install it with kupari restore"), "{error}");
    assert_restores(&increment, &model);

    let (path, mut bytes) = (full.join("history"), fs::read(full.join("history")).unwrap());
    bytes[20] ^= 1;
    fs::write(&path, &bytes).unwrap();
    assert!(verify_directory(&increment).unwrap_err().to_string().contains("full/history"));
    fs::write(&path, &bytes[..20]).unwrap();
    expect_error(&increment, "full/history");
    fs::remove_dir_all(&full).unwrap();
    expect_error(&increment, "needs its bases");
    assert!(verify_directory(&increment).unwrap_err().to_string().contains("needs its bases"));
}
