//! A history whose beginning is in the archive.

use std::fs;
use std::path::PathBuf;
use std::sync::mpsc::channel;

use kupari_protocol::history::{HistoryPosition, HistoryStore};
use kupari_replication::StoredLog;
use rand::RngExt;

use super::backup::{create_backup, restore_backup};
use super::disk::TestDisk;
use super::model::{IDENTITY, Model, TestNode, create_batch_entry, create_random, read_entries};
use crate::storage::file::DataFile;
use crate::storage::{ExistingData, LockedDirectory};

const LOCAL_BYTES: u64 = 16 << 10;
const SEGMENT_DAMAGES: [fn(&mut Vec<u8>); 4] = [
    |contents| contents[20] ^= 1,
    |contents| *contents.last_mut().unwrap() ^= 1,
    |contents| contents.fill(0),
    |contents| contents.truncate(20),
];

/// A data directory and an archive, whose operations fail at the same count.
struct Disks(TestDisk);

impl Disks {
    fn new() -> Self {
        let disks = Self(TestDisk::new());
        fs::create_dir(disks.get_archive_path()).unwrap();
        disks
    }

    fn get_data_path(&self) -> PathBuf {
        self.0.get_path().join("data")
    }

    fn get_archive_path(&self) -> PathBuf {
        self.0.get_path().join("archive")
    }

    fn open_node(&self) -> TestNode {
        TestNode::open(&self.get_data_path()).unwrap()
    }

    fn archive_history(&self, node: &TestNode) -> std::io::Result<()> {
        let (_stop_sender, stop_receiver) = channel();
        let task = node.history.create_archive_task(&self.get_archive_path(), LOCAL_BYTES)?;
        task.archive_segments(&stop_receiver)
    }

    /// Returns a stopped node's model. Most of its history is archived.
    fn create_archived_history(&self) -> Model {
        let (mut node, mut model) = (self.open_node(), Model::new());
        while model.history.get_end().offset < 4 * LOCAL_BYTES {
            model.run_workload(&mut node, &mut create_random(1), 3).unwrap();
        }
        self.archive_history(&node).unwrap();
        model
    }

    /// Applies `damage` to every segment, and returns their paths and original contents.
    fn damage_segments(&self, damage: fn(&mut Vec<u8>)) -> Vec<(PathBuf, Vec<u8>)> {
        let damage_segment = |path: PathBuf| {
            let original = fs::read(&path).unwrap();
            let mut contents = original.clone();
            damage(&mut contents);
            fs::write(&path, contents).unwrap();
            (path, original)
        };
        let entries = self.get_archive_path().read_dir().unwrap();
        entries.map(|entry| damage_segment(entry.unwrap().path())).collect()
    }

    fn assert_intact(&self, model: &mut Model) -> TestNode {
        let mut node = self.open_node();
        assert_eq!((&node.stored, &node.repair), (model.get_log(), &None));
        model.adopt_recovered_state(&node);
        model.compare_history(&mut node.history).unwrap();
        node
    }
}

#[test]
fn archived_history_leaves_the_data_directory_and_answers_as_before() {
    let disks = Disks::new();
    let mut model = disks.create_archived_history();
    let contents = fs::read(disks.get_data_path().join("history")).unwrap();
    let released_count = contents.iter().take_while(|&&byte| byte == 0).count() as u64;
    assert!(model.history.get_end().offset - released_count < LOCAL_BYTES * 17 / 16);
    let reader = disks.assert_intact(&mut model).history.create_reader();
    // Each read of this scanner spans several segments.
    let mut scanner = reader.create_scanner(LOCAL_BYTES / 3);
    for (start, entry) in read_entries(&mut model.history).unwrap() {
        assert_eq!(scanner.read_entry(start.offset).unwrap().0, *entry);
    }
    fs::remove_dir_all(disks.get_data_path().join("index")).unwrap();
    disks.assert_intact(&mut model).history.enable_scrubbing().unwrap();
}

#[test]
fn appends_truncations_and_restarts_match_the_reference_while_the_archiver_runs() {
    let (disks, random) = (Disks::new(), &mut create_random(2));
    let mut model = disks.create_archived_history();
    for _ in 0..12 {
        let mut node = disks.assert_intact(&mut model);
        node.history.start_archiver(&disks.get_archive_path(), LOCAL_BYTES).unwrap();
        let snapshot_end = model.history.get_end();
        model.append_history(&mut node, random, 120).unwrap();
        model.compare_history(&mut node.history).unwrap();
        let mut starts: Vec<HistoryPosition> =
            read_entries(&mut model.history).unwrap().into_iter().map(|entry| entry.0).collect();
        starts.retain(|start| start.offset >= snapshot_end.offset);
        let end = starts[random.random_range(0..starts.len() / 4)];
        model.history.truncate(end).unwrap();
        node.history.truncate(end).unwrap();
        model.run_workload(&mut node, random, 1).unwrap();
        model.append_history(&mut node, random, 60).unwrap();
    }
}

#[test]
fn failure_and_power_loss_at_any_step_of_archiving_lose_nothing() {
    // The first segments cover every kind of step, so the later ones are not tried.
    for failing_operation in 0..30 {
        let (disks, random) = (Disks::new(), &mut create_random(failing_operation));
        let (mut node, mut model) = (disks.open_node(), Model::new());
        model.run_workload(&mut node, random, 1).unwrap();
        // The archive overtakes the snapshot, so the next start has to take a segment back.
        model.append_history(&mut node, random, 200).unwrap();
        disks.0.fail_after(failing_operation);
        assert!(disks.archive_history(&node).is_err());
        disks.0.clear_failure();
        model.compare_history(&mut node.history).unwrap();
        if random.random() {
            disks.archive_history(&node).unwrap();
        }
        drop(node);
        let recover_after_failure = |recovery_operation| {
            disks.0.lose_power(random);
            disks.0.fail_after(recovery_operation);
            TestNode::open(&disks.get_data_path()).ok()
        };
        drop((0..100).find_map(recover_after_failure).unwrap());
        disks.0.clear_failure();
        disks.0.lose_power(random);
        disks.assert_intact(&mut model);
    }
}

#[test]
fn missing_or_corrupt_archive_is_an_error_that_discards_nothing() {
    let disks = Disks::new();
    let mut model = disks.create_archived_history();
    let (archive_path, moved_path) = (disks.get_archive_path(), disks.0.get_path().join("moved"));
    fs::rename(&archive_path, &moved_path).unwrap();
    let files = disks.0.read_files();
    let error = TestNode::open(&disks.get_data_path()).err().unwrap().to_string();
    assert!(error.contains("archive is unusable") && error.contains("archive/history-"), "{error}");
    assert_eq!(disks.0.read_files(), files);
    fs::rename(&moved_path, &archive_path).unwrap();

    let segment_path =
        archive_path.read_dir().unwrap().map(|entry| entry.unwrap().path()).min().unwrap();
    let contents = fs::read(&segment_path).unwrap();
    fs::write(&segment_path, vec![1; contents.len()]).unwrap();
    let error = disks.open_node().history.read(HistoryPosition::default()).unwrap_err();
    assert!(error.to_string().contains("is corrupt"), "{error}");
    fs::write(&segment_path, contents).unwrap();
    disks.assert_intact(&mut model);
}

#[test]
fn corrupt_segment_with_the_position_of_the_snapshot_discards_nothing() {
    let (disks, random) = (Disks::new(), &mut create_random(0));
    let (mut node, mut model) = (disks.open_node(), Model::new());
    model.run_workload(&mut node, random, 1).unwrap();
    model.append_history(&mut node, random, 200).unwrap();
    disks.archive_history(&node).unwrap();
    drop(node);
    for entry in disks.get_archive_path().read_dir().unwrap() {
        let path = entry.unwrap().path();
        fs::write(&path, Vec::from_iter(fs::read(&path).unwrap().iter().map(|byte| !byte)))
            .unwrap();
    }
    let files = disks.0.read_files();
    let error = TestNode::open(&disks.get_data_path()).err().unwrap().to_string();
    assert!(error.contains("archive/history-"), "{error}");
    assert!(disks.0.read_files() == files);
}

#[test]
fn corrupt_segments_without_an_index_are_repaired_only_by_their_original_entries() {
    for damage in SEGMENT_DAMAGES {
        let disks = Disks::new();
        let mut model = disks.create_archived_history();
        let originals = disks.damage_segments(damage);
        fs::remove_dir_all(disks.get_data_path().join("index")).unwrap();
        let lock_directory = || LockedDirectory::lock(&disks.get_data_path()).unwrap();
        for entry in [None, Some(create_batch_entry(1, Vec::new()))] {
            let result = TestNode::open_with_sibling(lock_directory(), &mut |_| Ok(entry.clone()));
            let error = result.err().unwrap().to_string();
            assert!(
                error.contains("archive is unusable") && error.contains("/history-"),
                "{error}"
            );
        }
        let fetch_entry = &mut |start| Ok(Some(model.history.read(start)?.0));
        let node = TestNode::open_with_sibling(lock_directory(), fetch_entry).unwrap();
        assert!(!node.is_restored && node.repair.is_none());
        let get_last_index = |log: &StoredLog| log.get_snapshot_index() + log.entries.len() as u64;
        assert_eq!(get_last_index(&node.stored), get_last_index(model.get_log()));
        node.history.verify_from(HistoryPosition::default()).unwrap();
        let (path, original) = originals.iter().min().unwrap();
        assert!(fs::read(path).unwrap() == *original);
    }
}

#[test]
fn running_node_repairs_corrupt_segments() {
    for damage in SEGMENT_DAMAGES {
        let disks = Disks::new();
        let mut model = disks.create_archived_history();
        drop(disks.assert_intact(&mut model));
        // A restart empties the cache of entries.
        let mut node = disks.open_node();
        let originals = disks.damage_segments(damage);
        for (start, entry) in read_entries(&mut model.history).unwrap() {
            if node.history.read(start).is_err() {
                assert_eq!(node.history.get_damaged_position(), Some(start));
                node.history.repair_entry(&entry).unwrap();
            }
        }
        assert_eq!(node.history.get_damaged_position(), None);
        // The start has taken back the segment that reached beyond the snapshot.
        let catalog = fs::read_to_string(disks.get_data_path().join("archive.json")).unwrap();
        for (path, original) in originals {
            let is_used = catalog.contains(path.to_str().unwrap());
            assert_eq!(fs::read(&path).unwrap() == original, is_used, "{}", path.display());
        }
    }
}

#[test]
fn local_history_is_not_freed_while_its_segment_is_corrupt() {
    for damage in SEGMENT_DAMAGES {
        let disks = Disks::new();
        let mut model = disks.create_archived_history();
        let node = disks.assert_intact(&mut model);
        let catalog = fs::read(disks.get_data_path().join("archive.json")).unwrap();
        let segment =
            serde_json::from_slice::<Vec<serde_json::Value>>(&catalog).unwrap().pop().unwrap();
        let segment_path = segment["path"].as_str().unwrap();
        let original = fs::read(segment_path).unwrap();
        // A crash has preceded the release of the last segment.
        let history = DataFile::open(&disks.get_data_path().join("history")).unwrap();
        history.write_at(&original, segment["start_offset"].as_u64().unwrap()).unwrap();
        let mut contents = original.clone();
        damage(&mut contents);
        fs::write(segment_path, contents).unwrap();
        disks.archive_history(&node).unwrap();
        assert!(fs::read(segment_path).unwrap() == original, "the only intact copy was freed");
    }
}

#[test]
fn backup_includes_the_archived_history() {
    let disks = Disks::new();
    let mut model = disks.create_archived_history();
    let (data_path, backup_path) = (disks.get_data_path(), disks.0.get_path().join("backup"));
    create_backup(&data_path, IDENTITY, &backup_path).unwrap();
    fs::remove_dir_all(disks.get_archive_path()).unwrap();
    restore_backup(&backup_path, IDENTITY, &data_path, ExistingData::MoveAside).unwrap();
    disks.assert_intact(&mut model);
}

#[test]
fn wrong_offset_in_the_catalog_erases_no_history() {
    let disks = Disks::new();
    let mut model = disks.create_archived_history();
    let [catalog_path, history_path] =
        ["archive.json", "history"].map(|name| disks.get_data_path().join(name));
    let history = fs::read(&history_path).unwrap();
    let mut catalog: Vec<serde_json::Value> =
        serde_json::from_slice(&fs::read(&catalog_path).unwrap()).unwrap();
    // An operator may have renamed a segment.
    let renamed_path = disks.get_archive_path().join("renamed");
    fs::rename(catalog[0]["path"].as_str().unwrap(), &renamed_path).unwrap();
    catalog[0]["path"] = renamed_path.to_str().into();
    for index in [catalog.len() - 1, 0] {
        for field in ["end_offset", "start_offset"] {
            for bit in (0..20).rev() {
                let mut damaged = catalog.clone();
                damaged[index][field] =
                    (catalog[index][field].as_u64().unwrap() ^ (1 << bit)).into();
                fs::write(&catalog_path, serde_json::to_vec(&damaged).unwrap()).unwrap();
                let error = TestNode::open(&disks.get_data_path()).err();
                assert!(
                    fs::read(&history_path).unwrap() == history,
                    "bit {bit} of {field} {index}"
                );
                assert!(error.unwrap().to_string().contains("wrong offsets"));
            }
        }
    }
    fs::write(&catalog_path, serde_json::to_vec(&catalog).unwrap()).unwrap();
    disks.assert_intact(&mut model);
}
