//! Random operations and restarts, without faults.

use std::os::unix::fs::MetadataExt;

use kupari_protocol::history::{HistoryPosition, HistoryStore};
use kupari_replication::Write;
use kupari_types::encoding::encode;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::disk::TestDisk;
use super::model::{
    Model, TestNode, create_batch_entry, create_payment, create_random, read_entries,
};
use crate::storage::{get_history_position, read_stored_log};

#[test]
fn random_operations_match_the_reference_implementations() {
    for seed in 0..12 {
        let disk = if seed == 0 { TestDisk::new_on_block_device() } else { TestDisk::new() };
        let (random, mut model) = (&mut create_random(seed), Model::new());
        let mut node = TestNode::open(disk.get_path()).unwrap();
        for _ in 0..120 {
            let entries = read_entries(&mut model.history).unwrap();
            let snapshot_end = get_history_position(model.get_log()).unwrap();
            let mut boundaries: Vec<_> = entries.iter().map(|(start, _)| *start).collect();
            boundaries.push(model.history.get_end());
            boundaries.retain(|boundary| *boundary >= snapshot_end);
            let boundary = *boundaries.choose(random).unwrap();
            match random.random_range(0..40) {
                0..16 => model.append_history(&mut node, random, 6).unwrap(),
                16..24 => model.commit_append(&mut node, random).unwrap(),
                24..29 => model.commit_snapshot(&mut node, random, boundary).unwrap(),
                29..33 => {
                    model.history.truncate(boundary).unwrap();
                    node.history.truncate(boundary).unwrap();
                    model.compare_history(&mut node.history).unwrap();
                }
                33 => {
                    let reset = Write::Replace { snapshot: None, entries: Vec::new() };
                    model.commit_writes(&mut node, vec![reset]).unwrap();
                }
                _ => {
                    drop(node);
                    node = TestNode::open(disk.get_path()).unwrap();
                    assert_eq!(
                        (&node.stored, &node.repair),
                        (model.get_log(), &None),
                        "seed {seed}"
                    );
                    model.adopt_recovered_state(&node);
                    node.history.enable_scrubbing().unwrap();
                    model.compare_history(&mut node.history).unwrap();
                    // Replay a prefix of the removed entries. Later appends may then diverge.
                    for (_, entry) in entries
                        .iter()
                        .filter(|position| (snapshot_end..boundary).contains(&position.0))
                    {
                        model.history.append(entry.clone()).unwrap();
                        node.history.append(entry.clone()).unwrap();
                    }
                }
            }
            assert_eq!(node.history.get_end(), model.history.get_end(), "seed {seed}");
        }
        model.compare_history(&mut node.history).unwrap();
        assert_eq!(&read_stored_log(disk.get_path()).unwrap().1, model.get_log(), "seed {seed}");
    }
}

#[test]
fn deep_index_matches_the_reference_at_earlier_positions() {
    let (disk, random, mut model) = (TestDisk::new(), &mut create_random(1), Model::new());
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.append_history(&mut node, random, 3_000).unwrap();
    let entries = read_entries(&mut model.history).unwrap();
    for index in [2_999, 1_500, 40] {
        model.history.truncate(entries[index].0).unwrap();
        node.history.truncate(entries[index].0).unwrap();
        model.compare_history(&mut node.history).unwrap();
    }
    let file_count = disk.read_files().len();
    assert!(file_count < 100, "obsolete tables or manifests remain among {file_count} files");
}

#[test]
fn restart_and_replay_keep_the_index() {
    let (disk, random, mut model) = (TestDisk::new(), &mut create_random(2), Model::new());
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.run_workload(&mut node, random, 2).unwrap();
    model.append_history(&mut node, random, 50).unwrap();
    drop(node);
    // The open handle keeps a rebuilt directory from getting the same inode number.
    let index_path = disk.get_path().join("index");
    let index_directory = std::fs::File::open(&index_path).unwrap();

    let mut node = TestNode::open(disk.get_path()).unwrap();
    let snapshot_end = node.history.get_end();
    for (start, entry) in read_entries(&mut model.history).unwrap() {
        if start >= snapshot_end {
            node.history.append(entry).unwrap();
        }
    }
    model.compare_history(&mut node.history).unwrap();
    assert_eq!(index_directory.metadata().unwrap().ino(), index_path.metadata().unwrap().ino());
}

#[test]
fn entries_larger_than_the_cache_are_read_back() {
    let disk = TestDisk::new();
    let mut node = TestNode::open(disk.get_path()).unwrap();
    let create_entry = |batch: u64| {
        let payments =
            (0..16_384).map(|index| create_payment(format!("{batch}-{index}"), "r".repeat(140)));
        create_batch_entry(batch, payments.collect())
    };
    let entries = [create_entry(1), create_entry(2)];
    entries.iter().for_each(|entry| node.history.append(entry.clone()).unwrap());
    for (key, entry) in [b"i1-16383", b"i2-10000"].into_iter().zip(entries) {
        let start = node.history.find(key).unwrap().unwrap();
        assert!(node.history.read(start).unwrap().0 == entry);
    }
}

#[test]
fn position_inside_an_entry_is_rejected_without_a_repair() {
    let disk = TestDisk::new();
    let mut node = TestNode::open(disk.get_path()).unwrap();
    // Within this reference, any eight bytes look like the checksum 0 at the end of a frame.
    let entry = create_batch_entry(1, vec![create_payment("id".to_owned(), "\0".repeat(140))]);
    node.history.append(entry.clone()).unwrap();
    for offset in (1..encode(&entry).len() as u64 + 100).chain([u64::MAX]) {
        let position = HistoryPosition { offset, checksum: 0 };
        assert!(!node.history.contains(position).unwrap());
        assert_eq!(
            node.history.read(position).unwrap_err().kind(),
            std::io::ErrorKind::InvalidInput
        );
    }
    assert!(!disk.get_path().join("index/invalid").exists());
}

#[test]
fn end_of_the_last_read_is_no_boundary_after_a_truncation() {
    let disk = TestDisk::new();
    let history = &mut TestNode::open(disk.get_path()).unwrap().history;
    let create_entry = |id: &str| create_batch_entry(1, vec![create_payment(id.into(), "".into())]);
    history.append(create_entry("first")).unwrap();
    let first_end = history.get_end();
    history.append(create_entry("second")).unwrap();
    // This truncation empties the cache, so that the read goes to the file.
    history.truncate(first_end).unwrap();
    assert_eq!(history.read(HistoryPosition::default()).unwrap().1, first_end);
    history.truncate(HistoryPosition::default()).unwrap();
    history.append(create_entry("longer than the first")).unwrap();
    assert!(!history.contains(first_end).unwrap());
}

#[test]
fn snapshots_bound_the_log_files() {
    let (disk, random, mut model) = (TestDisk::new(), &mut create_random(3), Model::new());
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.run_workload(&mut node, random, 60).unwrap();
    for name in ["log-0", "log-1"] {
        assert_eq!(disk.get_path().join(name).metadata().unwrap().len(), 256 << 10);
    }
}
