//! A fault of one file or volume discards no intact data.

use std::fs;

use super::corruption::{NEWEST_LOG, create_files};
use super::disk::TestDisk;
use super::model::{Model, TestNode};
use crate::storage::directory::END_RECORD_FILE;

fn assert_no_loss(disk: &TestDisk, model: &Model) {
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), model.clone());
    assert!(node.stored == *model.get_log() && !node.is_restored);
    model.adopt_recovered_state(&node);
    model.compare_history(&mut node.history).unwrap();
}

#[test]
fn read_errors_discard_nothing() {
    let (files, model) = create_files();
    for name in [NEWEST_LOG, "history", END_RECORD_FILE, "log-1"] {
        let disk = TestDisk::from_files(&files);
        disk.set_unreadable_file(Some(name));
        match TestNode::open(disk.get_path()) {
            Ok(_) => assert_eq!(name, "log-1"),
            Err(error) => assert!(name != "log-1" && error.to_string().contains(name), "{error}"),
        }
        disk.set_unreadable_file(None);
        assert_no_loss(&disk, &model);
    }
}

#[test]
fn failed_rebuild_of_the_index_discards_nothing() {
    let (files, model) = create_files();
    let disk = TestDisk::from_files(&files);
    let index_path = disk.get_path().join("index");
    fs::remove_dir_all(&index_path).unwrap();
    std::os::unix::fs::symlink("unmounted/index", &index_path).unwrap();
    assert!(TestNode::open(disk.get_path()).is_err());
    fs::remove_file(index_path).unwrap();
    assert_no_loss(&disk, &model);
}

#[test]
fn index_with_a_foreign_directory_or_file_is_rebuilt() {
    let (files, model) = create_files();
    for name in ["tables/@eaDir/file", "tables/Thumbs.db", "@eaDir/file", "v999/file"] {
        let mut files = files.clone();
        files.insert(format!("index/{name}").into(), Vec::new());
        assert_no_loss(&TestDisk::from_files(&files), &model);
    }
}
