//! Files that another process removes, replaces or overwrites while the node runs.

use std::fs;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use super::disk::TestDisk;
use super::model::{IDENTITY, Model, TestNode, create_random};
use crate::storage::Storage;

/// Asserts that the node acknowledges no write after `change_file`, which gets the path and older
/// contents of each file whose name starts with `prefix`.
fn assert_change_stops_commits(prefix: &str, change_file: impl Fn(&Path, &[u8])) {
    let (disk, mut model, random) = (TestDisk::new(), Model::new(), &mut create_random(0));
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.run_workload(&mut node, random, 1).unwrap();
    let old_files = disk.read_files();
    model.commit_append(&mut node, random).unwrap();
    // Modification times may be as coarse as the kernel's timer.
    std::thread::sleep(Duration::from_millis(20));
    for (name, contents) in &old_files {
        if name.to_str().unwrap().starts_with(prefix) {
            change_file(&disk.get_path().join(name), contents);
        }
    }
    let message = model.commit_append(&mut node, random).unwrap_err().to_string();
    assert!(message.contains(prefix) && message.contains("another process"), "{message}");
}

#[test]
fn removed_or_replaced_file_stops_commits() {
    for name in ["log-0", "log-1", "history"] {
        assert_change_stops_commits(name, |path, _| fs::remove_file(path).unwrap());
    }
    for prefix in ["log-", "history"] {
        assert_change_stops_commits(prefix, |path, contents| {
            fs::rename(path, path.with_extension("moved")).unwrap();
            fs::write(path, contents).unwrap();
        });
        assert_change_stops_commits(prefix, |path, _| fs::write(path, "").unwrap());
    }
}

#[test]
fn log_that_is_overwritten_in_place_with_an_older_copy_stops_commits() {
    assert_change_stops_commits("log-", |path, contents| fs::write(path, contents).unwrap());
}

#[test]
fn changed_modification_time_alone_is_no_fault() {
    let (disk, mut model, random) = (TestDisk::new(), Model::new(), &mut create_random(0));
    let mut node = TestNode::open(disk.get_path()).unwrap();
    for _ in 0..10 {
        for name in ["log-0", "log-1"] {
            let file = fs::File::open(disk.get_path().join(name)).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
        }
        model.commit_append(&mut node, random).unwrap();
    }
}

#[test]
fn idle_node_notices_that_its_directory_was_removed() {
    let disk = TestDisk::new();
    let directory = disk.get_path().join("data");
    let (sender, results) = mpsc::channel();
    let storage = Storage::open(&directory, IDENTITY).unwrap();
    let _queue = storage.log.start(move |result| sender.send(result).unwrap()).unwrap();
    fs::remove_dir_all(directory).unwrap();
    results.recv_timeout(Duration::from_secs(60)).unwrap().unwrap_err();
}

#[test]
fn log_that_is_overwritten_during_a_write_stops_commits() {
    let (disk, mut model, random) = (TestDisk::new(), Model::new(), &mut create_random(0));
    let mut node = TestNode::open(disk.get_path()).unwrap();
    let old_files = disk.read_files();
    (0..20).for_each(|_| model.commit_append(&mut node, random).unwrap());
    for name in ["log-0", "log-1"] {
        disk.overwrite_before_write(name, old_files[Path::new(name)].clone());
    }
    let message = model.commit_append(&mut node, random).unwrap_err().to_string();
    assert!(message.contains("overwritten by another process"), "{message}");
}
