//! A fault of one file or volume discards no intact data.

use std::fs;
use std::time::{Duration, Instant};

use kupari_protocol::history::{DamagedEntryError, HistoryStore};
use kupari_replication::{StoredLog, Term};

use super::corruption::{NEWEST_LOG, create_files, damage_file};
use super::disk::{TestDisk, overwrite_file};
use super::model::{IDENTITY, Model, TestNode, create_batch_entry, create_random, read_entries};
use crate::storage::directory::{END_RECORD_FILE, LockedDirectory};
use crate::storage::{DiskHistory, get_history_position, has_discarded_log, read_discarded_log};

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
    for name in ["runs/@eaDir/file", "runs/Thumbs.db", "@eaDir/file", "runs/999/file", "current"] {
        let mut files = files.clone();
        files.insert(format!("index/{name}").into(), Vec::new());
        assert_no_loss(&TestDisk::from_files(&files), &model);
    }
}

#[test]
fn corrupt_entry_of_a_small_history_keeps_the_log_and_every_key() {
    let (disk, mut model, random) = (TestDisk::new(), Model::new(), &mut create_random(0));
    let mut node = TestNode::open(disk.get_path()).unwrap();
    // These are too few keys to fill the memtable.
    for _ in 0..2 {
        model.append_history(&mut node, random, 1).unwrap();
        model.commit_snapshot(&mut node, random, model.history.get_end()).unwrap();
        node.history.poll_damage().unwrap();
    }
    drop(node);
    let files = damage_file(&disk.read_files(), "history", |bytes| bytes[10] ^= 1);
    let disk = TestDisk::from_files(&files);
    for _ in 0..2 {
        let mut node = TestNode::open(disk.get_path()).unwrap();
        assert!(node.stored == *model.get_log() && !node.is_restored);
        for (start, entry) in read_entries(&mut model.history).unwrap() {
            let error = node.history.read(start).err();
            let damage = error.map(|error| error.downcast::<DamagedEntryError>().unwrap());
            assert_eq!(damage.is_some(), start.offset == 0);
            for key in entry.get_index_keys() {
                assert_eq!(node.history.find(&key).unwrap(), model.history.find(&key).unwrap());
            }
        }
    }
}

#[test]
fn new_index_location_keeps_the_log_despite_a_corrupt_entry() {
    let (files, model) = create_files();
    let disk = TestDisk::from_files(&files);
    TestNode::open(disk.get_path()).unwrap().history.poll_damage().unwrap();
    let files = damage_file(&disk.read_files(), "history", |bytes| bytes[10] ^= 1);
    for failing_operation in 0..30 {
        let disk = TestDisk::from_files(&files);
        let open_node = |index_parent: Option<&str>| {
            let directory = LockedDirectory::lock(disk.get_path())?;
            TestNode::open_locked(match index_parent {
                Some(name) => directory.with_index_parent(&disk.get_path().join(name))?,
                None => directory,
            })
        };
        for index_parent in [Some("first"), Some("second"), None] {
            disk.fail_after(failing_operation);
            drop(open_node(index_parent));
            disk.clear_failure();
            disk.lose_power(&mut create_random(failing_operation));
            let node = open_node(index_parent).unwrap();
            assert!(node.stored == *model.get_log() && !node.is_restored, "{index_parent:?}");
            assert_eq!(disk.get_path().join("index").exists(), index_parent.is_none());
        }
    }
}

#[test]
fn damage_that_the_log_covers_reopens_the_storage_once() {
    // The log cannot be replayed across a snapshot with another term, as from a leader.
    for snapshot_term in [Term::default(), Model::new().snapshot_term] {
        let (disk, random) = (TestDisk::new(), &mut create_random(0));
        let mut model = Model { snapshot_term, ..Model::new() };
        let mut node = TestNode::open(disk.get_path()).unwrap();
        let mut start = model.history.get_end();
        for _ in 0..2 {
            start = model.history.get_end();
            model.append_history(&mut node, random, 1).unwrap();
            model.commit_append(&mut node, random).unwrap();
            model.commit_snapshot(&mut node, random, model.history.get_end()).unwrap();
        }
        let path = disk.get_path().join("history");
        let mut contents = fs::read(&path).unwrap();
        contents[start.offset as usize + 10] ^= 1;
        overwrite_file(&path, &contents);
        let read_entry = |node: &TestNode| {
            node.history.create_reader().create_scanner(0).read_entry(start.offset).map(drop)
        };
        read_entry(&node).unwrap_err();
        node.history.poll_damage().unwrap_err();
        drop(node);

        let mut node = TestNode::open(disk.get_path()).unwrap();
        assert!(node.repair.is_none() && !node.is_restored);
        if snapshot_term == Term::default() {
            assert_eq!(node.history.get_end(), start);
        } else {
            read_entry(&node).unwrap_err();
            assert!(node.history.poll_damage().unwrap().is_some());
        }
    }
}

#[test]
fn history_since_the_previous_snapshot_is_recreated_without_losing_a_log_entry() {
    let (disk, mut model) =
        (TestDisk::new(), Model { snapshot_term: Term::default(), ..Model::new() });
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.run_workload(&mut node, &mut create_random(0), 1).unwrap();
    let previous = model.get_log().clone();
    model.run_workload(&mut node, &mut create_random(1), 1).unwrap();
    drop(node);
    let (files, newest) = (disk.read_files(), model.get_log());
    let offset = get_history_position(&previous).unwrap().offset as usize + 10;
    let flipped = damage_file(&files, "history", |bytes| bytes[offset] ^= 1);
    let get_last_index = |log: &StoredLog| log.get_snapshot_index() + log.entries.len() as u64;
    for damaged in [flipped, damage_file(&files, "history", |bytes| bytes.truncate(offset))] {
        for failing_operation in 0..30 {
            let disk = TestDisk::from_files(&damaged);
            disk.fail_after(failing_operation);
            drop(TestNode::open(disk.get_path()));
            disk.clear_failure();
            disk.lose_power(&mut create_random(failing_operation));
            let TestNode { stored, is_restored, .. } = TestNode::open(disk.get_path()).unwrap();
            assert!(!is_restored && stored.snapshot == previous.snapshot);
            assert!(stored.entries.ends_with(&newest.entries));
            assert_eq!(get_last_index(&stored), get_last_index(newest));
        }
    }
}

#[test]
fn truncated_history_that_the_index_covers_is_refilled_without_losing_the_log() {
    let (files, mut model) = create_files();
    let disk = TestDisk::from_files(&files);
    TestNode::open(disk.get_path()).unwrap().history.poll_damage().unwrap();
    for length in [0, 1_000] {
        let files = damage_file(&disk.read_files(), "history", |bytes| bytes.truncate(length));
        let disk = TestDisk::from_files(&files);
        let mut node = TestNode::open(disk.get_path()).unwrap();
        node.history.enable_scrubbing().unwrap();
        while let Some(start) = node.history.get_damaged_position() {
            assert!(node.history.needs_repair());
            node.history.repair_entry(&model.history.read(start).unwrap().0).unwrap();
            assert_ne!(node.history.get_damaged_position(), Some(start));
        }
        assert!(node.history.needs_repair(), "the scrub has not reached the end");
        poll_until(&mut node, |history| !history.needs_repair());
        drop(node);
        disk.lose_power(&mut create_random(0));
        assert_no_loss(&disk, &model);
    }
}

#[test]
fn unfinished_repair_outlasts_a_restart() {
    let (files, mut model) = create_files();
    let disk = TestDisk::from_files(&files);
    TestNode::open(disk.get_path()).unwrap().history.poll_damage().unwrap();
    // The first entry that a start does not verify in the foreground.
    let mut starts = read_entries(&mut model.history).unwrap().into_iter().map(|entry| entry.0);
    let start = starts.find(|start| start.offset > 4 << 10).unwrap();
    let files =
        damage_file(&disk.read_files(), "history", |bytes| bytes[start.offset as usize + 10] ^= 1);
    let disk = TestDisk::from_files(&files);
    let open_node = || {
        let mut node = TestNode::open(disk.get_path()).unwrap();
        node.history.enable_scrubbing().unwrap();
        node
    };
    let mut node = open_node();
    assert!(!node.history.needs_repair());
    poll_until(&mut node, DiskHistory::needs_repair);
    drop(node);

    let mut node = open_node();
    assert!(node.history.needs_repair());
    poll_until(&mut node, |history| history.get_damaged_position().is_some());
    node.history.repair_entry(&model.history.read(start).unwrap().0).unwrap();
    poll_until(&mut node, |history| !history.needs_repair());
    drop(node);
    assert!(!open_node().history.needs_repair());
}

fn poll_until(node: &mut TestNode, condition: impl Fn(&DiskHistory) -> bool) {
    let start = Instant::now();
    while !condition(&node.history) {
        assert!(start.elapsed() < Duration::from_secs(60), "condition is false after 60 s");
        std::thread::sleep(Duration::from_millis(5));
        node.history.poll_damage().unwrap();
    }
}

#[test]
fn failed_read_of_a_scanner_starts_a_repair() {
    let (files, mut model) = create_files();
    let entries = read_entries(&mut model.history).unwrap();
    let start = entries[1].0;
    let files = damage_file(&files, "history", |bytes| bytes[start.offset as usize + 10] ^= 1);
    let disk = TestDisk::from_files(&files);
    let mut node = TestNode::open(disk.get_path()).unwrap();
    assert_eq!(node.history.poll_damage().unwrap(), None);
    assert!(node.history.create_reader().create_scanner(0).read_entry(start.offset).is_err());
    node.history.poll_damage().unwrap();
    assert_eq!(node.history.get_damaged_position(), Some(start));
}

#[test]
fn unreadable_index_is_not_abandoned_while_it_cannot_be_rebuilt() {
    let (files, model) = create_files();
    let disk = TestDisk::from_files(&files);
    TestNode::open(disk.get_path()).unwrap().history.poll_damage().unwrap();
    for is_damaged in [false, true] {
        let flip_bit = |bytes: &mut Vec<u8>| bytes[10] ^= u8::from(is_damaged);
        let disk = TestDisk::from_files(&damage_file(&disk.read_files(), "history", flip_bit));
        let open_node = || {
            let directory = LockedDirectory::lock(disk.get_path())?;
            TestNode::open_locked(directory.with_index_parent(&disk.get_path().join("new"))?)
        };
        let unreadable_path = disk.get_path().join("index/unreadable");
        std::os::unix::fs::symlink("unmounted", &unreadable_path).unwrap();
        assert_eq!(open_node().is_err(), is_damaged);
        assert_eq!(fs::remove_file(unreadable_path).is_ok(), is_damaged);
        let node = open_node().unwrap();
        assert!(node.stored == *model.get_log() && !node.is_restored);
    }
}

/// Returns disks without an index, whose history is missing, truncated or corrupt.
fn create_unindexed_damage() -> ([TestDisk; 3], Model) {
    let (mut files, model) = create_files();
    files.retain(|name, _| !name.starts_with("index"));
    let faults: [fn(&mut Vec<u8>); 3] =
        [Vec::clear, |bytes| bytes.truncate(100), |bytes| bytes[10] ^= 1];
    (faults.map(|fault| TestDisk::from_files(&damage_file(&files, "history", fault))), model)
}

#[test]
fn history_without_an_index_is_refilled_from_a_sibling_even_after_an_interruption() {
    let (disks, mut model) = create_unindexed_damage();
    let get_last_index = |log: &StoredLog| log.get_snapshot_index() + log.entries.len() as u64;
    for disk in disks {
        let lock_directory = || LockedDirectory::lock(disk.get_path()).unwrap();
        let fail_fetch = &mut |_| Err(std::io::Error::other("shutdown"));
        assert!(TestNode::open_with_sibling(lock_directory(), fail_fetch).is_err());
        let fetch_entry = &mut |start| Ok(Some(model.history.read(start)?.0));
        let node = TestNode::open_with_sibling(lock_directory(), fetch_entry).unwrap();
        assert!(!node.is_restored && node.repair.is_none());
        assert!(!has_discarded_log(disk.get_path()).unwrap());
        assert_eq!(get_last_index(&node.stored), get_last_index(model.get_log()));
        node.history.verify_from(Default::default()).unwrap();
    }
}

#[test]
fn diverged_history_of_a_sibling_is_not_copied() {
    for disk in create_unindexed_damage().0 {
        let expected = fs::read(disk.get_path().join("history")).unwrap();
        let directory = LockedDirectory::lock(disk.get_path()).unwrap();
        let fetch_entry = &mut |_| Ok(Some(create_batch_entry(1, Vec::new())));
        let node = TestNode::open_with_sibling(directory, fetch_entry).unwrap();
        assert!(node.is_restored);
        let quarantine_directory = node.repair.unwrap().quarantine_directory;
        assert!(fs::read(quarantine_directory.join("history")).unwrap() == expected);
    }
}

#[test]
fn log_that_is_given_up_is_kept_even_after_an_interruption() {
    let ((disks, model), random) = (create_unindexed_damage(), &mut create_random(0));
    for disk in disks {
        let recover_after_failure = |failing_operation| {
            disk.lose_power(random);
            disk.fail_after(failing_operation);
            TestNode::open(disk.get_path()).ok()
        };
        let node = (0..200).find_map(recover_after_failure).unwrap();
        disk.clear_failure();
        assert_ne!(&node.stored, model.get_log());
        let discarded = read_discarded_log(disk.get_path(), IDENTITY).unwrap();
        assert_eq!(discarded.as_ref(), Some(model.get_log()));
    }
}
