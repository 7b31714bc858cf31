//! A log that may lack an acknowledged write is marked as restored, and no other log is.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use super::corruption::{Files, NEWEST_LOG, create_files, damage_file, find_frame_offsets};
use super::disk::{TestDisk, overwrite_file};
use super::model::{IDENTITY, Model, TestNode, create_random};
use crate::storage::directory::END_RECORD_FILE;
use crate::storage::{StorageError, confirm_move, verify_directory};

fn is_restored(directory: &Path) -> bool {
    TestNode::open(directory).unwrap().is_restored
}

/// Returns a running node, and its files from before its last commit.
fn commit_after_copy(disk: &TestDisk) -> (TestNode, Files) {
    let (mut model, random) = (Model::new(), &mut create_random(0));
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.commit_append(&mut node, random).unwrap();
    let old_files = disk.read_files();
    model.commit_append(&mut node, random).unwrap();
    (node, old_files)
}

#[test]
fn log_that_is_zeroed_from_any_frame_on_is_marked_despite_a_crash_of_the_repair() {
    let (files, _) = create_files();
    for offset in find_frame_offsets(&files[Path::new(NEWEST_LOG)]) {
        let damaged = damage_file(&files, NEWEST_LOG, |bytes| bytes[offset..].fill(0));
        for failing_operation in 0.. {
            let disk = TestDisk::from_files(&damaged);
            let message = verify_directory(disk.get_path()).unwrap_err().to_string();
            assert!(message.contains(NEWEST_LOG), "{message}");
            disk.fail_after(failing_operation);
            drop(TestNode::open(disk.get_path()));
            let has_failed = disk.clear_failure().is_some();
            disk.lose_power(&mut create_random(failing_operation));
            assert!(is_restored(disk.get_path()), "offset {offset}, operation {failing_operation}");
            if !has_failed {
                break;
            }
        }
    }
}

#[test]
fn missing_or_overwritten_file_marks_the_log_unless_it_is_the_previous_generation() {
    let disk = TestDisk::new();
    let (_, files) = commit_after_copy(&disk);
    for (name, expected) in [("log-0", false), ("log-1", true), (END_RECORD_FILE, true)] {
        let mut missing = files.clone();
        missing.remove(Path::new(name));
        let overwritten = [0, 1].map(|byte| damage_file(&files, name, |bytes| bytes.fill(byte)));
        for damaged in overwritten.into_iter().chain([missing]) {
            assert_eq!(is_restored(TestDisk::from_files(&damaged).get_path()), expected, "{name}");
        }
    }
}

#[test]
fn copy_is_marked_until_it_has_a_new_entry() {
    let (files, mut model) = create_files();
    let disk = TestDisk::from_copied_files(&files);
    assert!(is_restored(disk.get_path()));
    let mut node = TestNode::open(disk.get_path()).unwrap();
    assert_eq!((&node.stored, &node.repair, node.is_restored), (model.get_log(), &None, true));
    model.adopt_recovered_state(&node);
    model.run_workload(&mut node, &mut create_random(1), 1).unwrap();
    drop(node);
    assert!(!is_restored(disk.get_path()));
}

#[test]
#[cfg(target_os = "linux")]
fn copy_over_the_existing_files_is_marked() {
    let disk = TestDisk::new();
    let (_, old_files) = commit_after_copy(&disk);
    for (name, contents) in old_files {
        fs::write(disk.get_path().join(name), contents).unwrap();
    }
    assert!(is_restored(disk.get_path()));
}

#[test]
fn files_that_are_reverted_under_a_running_node_are_marked() {
    let disk = TestDisk::new();
    let (node, old_files) = commit_after_copy(&disk);
    // Modification times may be as coarse as the kernel's timer.
    std::thread::sleep(Duration::from_millis(20));
    for (name, contents) in old_files {
        overwrite_file(&disk.get_path().join(name), &contents);
    }
    node.reports.recv().unwrap().unwrap_err();
    drop(node);
    assert!(is_restored(disk.get_path()));
}

#[test]
fn rename_and_new_permissions_are_no_copy() {
    let disk = TestDisk::new();
    let [source, destination] = ["source", "destination"].map(|name| disk.get_path().join(name));
    let mut node = TestNode::open(&source).unwrap();
    Model::new().commit_append(&mut node, &mut create_random(0)).unwrap();
    drop(node);
    fs::rename(source, &destination).unwrap();
    for entry in fs::read_dir(&destination).unwrap() {
        fs::set_permissions(entry.unwrap().path(), fs::Permissions::from_mode(0o660)).unwrap();
    }
    assert!(!is_restored(&destination));
}

#[test]
fn move_of_a_copy_with_a_truncated_history_is_not_confirmed() {
    let (files, _) = create_files();
    confirm_move(TestDisk::from_copied_files(&files).get_path(), IDENTITY).unwrap();
    let truncated = TestDisk::from_copied_files(&damage_file(&files, "history", Vec::clear));
    let message = confirm_move(truncated.get_path(), IDENTITY).unwrap_err().to_string();
    assert!(message.contains("history"), "{message}");
}

#[test]
fn confirmed_move_applies_to_one_complete_copy() {
    let disk = TestDisk::new();
    let (node, mut live_copy) = commit_after_copy(&disk);
    assert!(matches!(confirm_move(disk.get_path(), IDENTITY), Err(StorageError::Locked { .. })));
    drop(node);
    let files = disk.read_files();
    let moved = TestDisk::from_copied_files(&files);
    confirm_move(moved.get_path(), IDENTITY).unwrap();
    assert!(is_restored(TestDisk::from_copied_files(&moved.read_files()).get_path()));
    assert!(!is_restored(moved.get_path()));

    live_copy.insert(END_RECORD_FILE.into(), files[Path::new(END_RECORD_FILE)].clone());
    let result = confirm_move(TestDisk::from_copied_files(&live_copy).get_path(), IDENTITY);
    assert!(matches!(result, Err(StorageError::IncompleteCopy { .. })), "{result:?}");
}
