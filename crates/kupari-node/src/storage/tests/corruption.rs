//! Bit flips, truncations and missing files.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use kupari_protocol::history::{HistoryPosition, HistoryStore};
use kupari_replication::{StoredLog, Write};
use rand::RngExt;

use super::disk::TestDisk;
use super::model::{Model, TestNode, create_batch_entry, create_random};
use crate::storage::file::{BLOCK_BYTES, is_corruption};
use crate::storage::get_history_position;

pub type Files = BTreeMap<PathBuf, Vec<u8>>;

/// The workload's last generation is in this file, and has this many frames.
pub const NEWEST_LOG: &str = "log-0";
const FRAME_COUNT: usize = 5;

pub fn create_files() -> (Files, Model) {
    create_files_for(Model::new())
}

fn create_files_for(mut model: Model) -> (Files, Model) {
    let disk = TestDisk::new();
    let mut node = TestNode::open(disk.get_path()).unwrap();
    model.run_workload(&mut node, &mut create_random(0), 3).unwrap();
    drop(node);
    (disk.read_files(), model)
}

pub fn damage_file(
    files: &Files,
    name: impl AsRef<Path>,
    damage: impl FnOnce(&mut Vec<u8>),
) -> Files {
    let mut files = files.clone();
    damage(files.get_mut(name.as_ref()).unwrap());
    files
}

/// Frames are recognized by their first bytes, which are the generation's number and salt.
pub fn find_frame_offsets(contents: &[u8]) -> impl Iterator<Item = usize> {
    (0..contents.len()).filter(|&offset| contents[offset..].starts_with(&contents[..16]))
}

fn get_used_length(contents: &[u8]) -> usize {
    contents.iter().rposition(|&byte| byte != 0).unwrap() + 1
}

/// Opens `disk` as a node does, again after a run-time error, and asserts that the result is a
/// submitted state with exact answers. Returns the node and how many groups it lost.
fn recover_node(disk: &TestDisk, model: &Model) -> (TestNode, usize) {
    for _ in 0..2 {
        let (mut node, mut recovered) = (TestNode::open(disk.get_path()).unwrap(), model.clone());
        let index = recovered.adopt_recovered_state(&node);
        match recovered.compare_history(&mut node.history) {
            Ok(()) => return (node, model.durable_index - index),
            Err(error) => assert!(is_corruption(&error), "{error}"),
        }
    }
    panic!("the second open did not repair the corruption");
}

/// Asserts that the quarantine holds the logs of `damaged`, and the history that `node` lost.
fn assert_quarantined(node: &TestNode, damaged: &Files) {
    let directory = &node.repair.as_ref().expect("a repair").quarantine_directory;
    for name in ["log-0", "log-1"] {
        assert!(fs::read(directory.join(name)).ok().as_ref() == damaged.get(Path::new(name)));
    }
    let offset = node.history.get_end().offset as usize;
    let name = if offset == 0 { "history".to_owned() } else { format!("history-from-{offset}") };
    assert!(fs::read(directory.join(name)).unwrap() == damaged[Path::new("history")][offset..]);
}

#[test]
fn bit_flip_in_the_log_loses_the_frames_from_there_on_and_marks_the_log() {
    let ((files, model), random) = (create_files(), &mut create_random(1));
    let used_length = get_used_length(&files[Path::new(NEWEST_LOG)]);
    let header_offsets = find_frame_offsets(&files[Path::new(NEWEST_LOG)])
        .take(2)
        .flat_map(|start| start..start + 70);
    let mut lost_counts = std::collections::BTreeSet::new();
    for offset in (0..used_length).step_by(151).chain(header_offsets).chain([used_length]) {
        let damaged = damage_file(&files, NEWEST_LOG, |bytes| {
            bytes[offset] ^= 1 << random.random_range(0..8)
        });
        let disk = TestDisk::from_files(&damaged);
        let (node, lost_count) = recover_node(&disk, &model);
        assert_eq!(node.is_restored, lost_count > 0, "offset {offset}");
        if lost_count > 0 {
            assert_quarantined(&node, &damaged);
        } else {
            assert_eq!(node.repair, None);
        }
        lost_counts.insert(lost_count);
    }
    assert!(lost_counts.into_iter().eq(0..=FRAME_COUNT));
}

#[test]
fn truncated_log_yields_its_valid_prefix() {
    let (files, model) = create_files();
    let mut previous_lost_count = FRAME_COUNT;
    for length in (0..get_used_length(&files[Path::new(NEWEST_LOG)]) + 2 * BLOCK_BYTES).step_by(499)
    {
        let disk =
            TestDisk::from_files(&damage_file(&files, NEWEST_LOG, |bytes| bytes.truncate(length)));
        let (node, lost_count) = recover_node(&disk, &model);
        assert!(node.is_restored || lost_count == 0, "length {length}");
        assert!(lost_count <= previous_lost_count, "length {length}");
        previous_lost_count = lost_count;
    }
    assert_eq!(previous_lost_count, 0);
}

#[test]
fn damage_to_the_previous_generation_loses_nothing() {
    let (files, model) = create_files();
    for offset in (0..get_used_length(&files[Path::new("log-1")])).step_by(997) {
        let disk = TestDisk::from_files(&damage_file(&files, "log-1", |bytes| bytes[offset] ^= 1));
        assert_eq!(recover_node(&disk, &model).1, 0);
    }
}

#[test]
fn damaged_history_without_an_index_falls_back_to_the_newest_snapshot_before_the_damage() {
    let (mut files, model) = create_files();
    files.retain(|name, _| !name.starts_with("index"));
    assert_history_damage_falls_back(files, model);
}

#[test]
fn damaged_history_of_version_2_falls_back_to_the_newest_snapshot_before_the_damage() {
    let (files, model) = create_files_for(Model { snapshot_prefix: Vec::new(), ..Model::new() });
    assert_history_damage_falls_back(files, model);
}

fn assert_history_damage_falls_back(files: Files, model: Model) {
    let get_end = |lost_count| {
        get_history_position(&model.logs[model.durable_index - lost_count]).unwrap().offset as usize
    };
    for offset in (0..get_end(0)).step_by(307).chain([get_end(FRAME_COUNT), get_end(0) - 1]) {
        let flipped = damage_file(&files, "history", |bytes| bytes[offset] ^= 0x10);
        for damaged in [flipped, damage_file(&files, "history", |bytes| bytes.truncate(offset))] {
            let disk = TestDisk::from_files(&damaged);
            let (node, lost_count) = recover_node(&disk, &model);
            let is_previous_intact = offset >= get_end(FRAME_COUNT);
            assert_eq!(
                lost_count,
                if is_previous_intact { FRAME_COUNT } else { model.durable_index }
            );
            assert!(node.repair.unwrap().causes[0].contains("history"), "offset {offset}");
        }
    }
}

#[test]
fn scrubbing_finds_corruption_that_nothing_reads() {
    let (files, model) = create_files();
    // The first is verified in the foreground, and the second in the background.
    for offset in [10, 6_000] {
        let disk =
            TestDisk::from_files(&damage_file(&files, "history", |bytes| bytes[offset] ^= 1));
        let (mut node, start) = (TestNode::open(disk.get_path()).unwrap(), Instant::now());
        assert_eq!(node.repair, None);
        node.history.enable_scrubbing().unwrap();
        assert_eq!(node.history.get_damaged_position().is_some(), offset == 10);
        while node.history.poll_damage().unwrap().is_none() {
            assert!(start.elapsed() < Duration::from_secs(60), "the scrub found nothing");
            std::thread::sleep(Duration::from_millis(5));
        }
        let (position, mut model) = (node.history.get_damaged_position().unwrap(), model.clone());
        node.history.repair_entry(&create_batch_entry(1, Vec::new())).unwrap();
        assert_eq!(node.history.get_damaged_position(), Some(position));
        node.history.repair_entry(&model.history.read(position).unwrap().0).unwrap();
        assert_eq!(node.history.poll_damage().unwrap(), None);
        assert!(node.stored == *model.get_log());
        model.adopt_recovered_state(&node);
        model.compare_history(&mut node.history).unwrap();
    }
}

#[test]
fn damaged_index_is_rebuilt_and_never_gives_a_wrong_answer() {
    let ((files, model), random) = (create_files(), &mut create_random(2));
    let index_files: Vec<_> = files.iter().filter(|(name, _)| name.starts_with("index")).collect();
    assert!(index_files.len() >= 3);
    for (name, contents) in index_files {
        let mut missing = files.clone();
        missing.remove(name);
        let offsets: Vec<_> = (0..40).map(|_| random.random_range(0..contents.len())).collect();
        let flipped =
            offsets.iter().map(|&at| damage_file(&files, name, |bytes| bytes[at] ^= 1 << (at % 8)));
        let truncated =
            offsets[..4].iter().map(|&at| damage_file(&files, name, |bytes| bytes.truncate(at)));
        for damaged in flipped.chain(truncated).chain([missing]) {
            let disk = TestDisk::from_files(&damaged);
            let (node, lost_count) = recover_node(&disk, &model);
            assert_eq!((lost_count, node.repair), (0, None), "{}", name.display());
        }
    }
}

#[test]
fn missing_log_files_leave_the_history_in_quarantine() {
    let (mut files, model) = create_files();
    for (name, expected_lost_count) in [(NEWEST_LOG, FRAME_COUNT), ("log-1", model.durable_index)] {
        files.remove(Path::new(name));
        let disk = TestDisk::from_files(&files);
        let (node, lost_count) = recover_node(&disk, &model);
        assert_eq!(lost_count, expected_lost_count);
        let directory = node.repair.unwrap().quarantine_directory;
        assert!(
            fs::read_dir(directory).unwrap().any(|entry| entry
                .unwrap()
                .file_name()
                .to_string_lossy()
                .starts_with("history"))
        );
    }
}

#[test]
fn interrupted_repair_has_the_same_result_and_keeps_the_same_files() {
    // A truncated history needs a fallback only with a snapshot of version 2, or without its index.
    let (files, model) = create_files_for(Model { snapshot_prefix: Vec::new(), ..Model::new() });
    assert_interrupted_repair_is_equivalent(files, model);
    let (mut files, model) = create_files();
    files.retain(|name, _| !name.starts_with("index"));
    assert_interrupted_repair_is_equivalent(files, model);
}

fn assert_interrupted_repair_is_equivalent(files: Files, model: Model) {
    let damaged_header = damage_file(&files, NEWEST_LOG, |bytes| bytes[3] ^= 1);
    let damaged_snapshot = damage_file(&files, NEWEST_LOG, |bytes| bytes[80] ^= 1);
    let truncated_history = damage_file(&files, "history", |bytes| bytes.truncate(100));
    for damaged in [damaged_header, damaged_snapshot, truncated_history] {
        let expected_lost_count = recover_node(&TestDisk::from_files(&damaged), &model).1;
        for failing_operation in 0.. {
            let disk = TestDisk::from_files(&damaged);
            disk.fail_after(failing_operation);
            if TestNode::open(disk.get_path()).is_ok() {
                break;
            }
            disk.lose_power(&mut create_random(failing_operation));
            let (mut node, lost_count) = recover_node(&disk, &model);
            assert_eq!(lost_count, expected_lost_count);
            let quarantine_directory = disk.get_path().join("damaged/1");
            node.repair = Some(crate::storage::Repair { causes: Vec::new(), quarantine_directory });
            assert_quarantined(&node, &damaged);
            assert_eq!(fs::read_dir(disk.get_path().join("damaged")).unwrap().count(), 1);
        }
    }
}

#[test]
fn frames_after_a_damaged_one_stay_unreachable_when_it_is_written_again() {
    let disk = TestDisk::new();
    let (mut node, mut model) = (TestNode::open(disk.get_path()).unwrap(), Model::new());
    let empty_append = Write::Append { first_index: 1, entries: Vec::new(), committed_index: 0 };
    model.commit_writes(&mut node, vec![empty_append.clone()]).unwrap();
    (0..3).for_each(|seed| model.commit_append(&mut node, &mut create_random(seed)).unwrap());
    drop(node);

    let disk = TestDisk::from_files(&damage_file(&disk.read_files(), "log-1", |bytes| {
        let offset = find_frame_offsets(bytes).nth(1).unwrap();
        bytes[offset] ^= 1
    }));
    for _ in 0..3 {
        let mut node = TestNode::open(disk.get_path()).unwrap();
        assert_eq!(node.stored, StoredLog::default());
        node.commit_writes(vec![empty_append.clone()]).unwrap();
    }
}

#[test]
fn truncation_to_an_unknown_position_is_corruption() {
    let disk = TestDisk::from_files(&create_files().0);
    let mut node = TestNode::open(disk.get_path()).unwrap();
    let end = node.history.get_end();
    for offset in [5, end.offset, end.offset + 1] {
        let error = node.history.truncate(HistoryPosition { offset, checksum: 1 }).unwrap_err();
        assert!(is_corruption(&error), "{error}");
    }
}

#[test]
fn quarantine_is_bounded_and_keeps_the_first_incident() {
    let disk = TestDisk::from_files(&create_files().0);
    for incident in 0..6 {
        fs::write(disk.get_path().join("log-0"), [incident + 1; BLOCK_BYTES]).unwrap();
        assert!(TestNode::open(disk.get_path()).unwrap().repair.is_some());
        assert_eq!(TestNode::open(disk.get_path()).unwrap().repair, None);
    }
    let files = disk.read_files();
    let logs =
        files.iter().filter(|(name, _)| name.starts_with("damaged") && name.ends_with("log-0"));
    assert!(logs.map(|(_, contents)| contents[0]).eq([1, 2, 6]));
}
