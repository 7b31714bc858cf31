//! A full disk, a failed sync or a power loss at every file operation.

use std::sync::mpsc::channel;

use kupari_replication::Write;
use rand::RngExt;

use super::disk::TestDisk;
use super::model::{IDENTITY, Model, TestNode, create_random};
use crate::storage::Storage;
use crate::storage::log::LogScan;

const EMPTY_APPEND: Write =
    Write::Append { first_index: 1, entries: Vec::new(), committed_index: 0 };

#[test]
fn no_durable_write_is_lost_at_any_failure_or_during_its_recovery() {
    for failing_operation in 0.. {
        let (disk, mut model) = (TestDisk::new(), Model::new());
        disk.fail_after(failing_operation);
        let result = TestNode::open(disk.get_path())
            .and_then(|mut node| Ok(model.run_workload(&mut node, &mut create_random(0), 3)?));
        assert_eq!(result.is_err(), disk.clear_failure().is_some());
        if result.is_ok() {
            assert!(failing_operation > 40);
            break;
        }

        // Each recovery fails one operation later, until one is complete.
        let random = &mut create_random(failing_operation);
        let recover_after_failure = |recovery_operation| {
            if random.random() {
                disk.lose_power(random);
            }
            disk.fail_after(recovery_operation);
            TestNode::open(disk.get_path()).ok()
        };
        let mut node = (0..100).find_map(recover_after_failure).unwrap();
        disk.clear_failure();
        assert!(!node.is_restored, "{failing_operation}");
        let durable_index = model.durable_index;
        assert!(model.adopt_recovered_state(&node) >= durable_index, "{failing_operation}");
        model.compare_history(&mut node.history).unwrap();

        // What recovery returned is durable, even if its original sync had failed.
        drop(node);
        disk.lose_power(random);
        let mut node = TestNode::open(disk.get_path()).unwrap();
        assert_eq!(&node.stored, model.get_log());
        model.run_workload(&mut node, random, 1).unwrap();
        model.compare_history(&mut node.history).unwrap();
    }
}

#[test]
fn repeated_failures_of_one_recovery_step_leave_a_durable_generation() {
    let (disk, random, mut model) = (TestDisk::new(), &mut create_random(2), Model::new());
    let mut node = TestNode::open(disk.get_path()).unwrap();
    for failing_operation in (0..12).cycle().take(120) {
        model.run_workload(&mut node, random, 1).unwrap();
        drop(node);
        for _ in 0..2 {
            disk.fail_after(failing_operation);
            drop(TestNode::open(disk.get_path()));
        }
        disk.clear_failure();
        disk.lose_power(random);
        node = TestNode::open(disk.get_path()).unwrap();
        assert!(node.stored == *model.get_log(), "operation {failing_operation}");
        model.adopt_recovered_state(&node);
    }
}

#[test]
fn power_loss_during_a_commit_is_not_reported_as_damage() {
    let (disk, random, mut model) = (TestDisk::new(), &mut create_random(1), Model::new());
    for _ in 0..60 {
        let mut node = TestNode::open(disk.get_path()).unwrap();
        assert_eq!((&node.repair, node.is_restored), (&None, false));
        let damage = LogScan::read(disk.get_path()).unwrap().list_damage(disk.get_path());
        assert!(damage.is_empty(), "{damage:?}");
        let durable_index = model.durable_index;
        assert!(model.adopt_recovered_state(&node) >= durable_index);
        model.compare_history(&mut node.history).unwrap();
        disk.fail_after(random.random_range(0..24));
        model.run_workload(&mut node, random, 2).unwrap_err();
        drop(node);
        disk.lose_power(random);
    }
}

#[test]
fn nothing_is_written_or_reported_after_a_failed_write_or_sync() {
    for failing_operation in [0, 1, 2] {
        let disk = TestDisk::new();
        let mut node = TestNode::open(disk.get_path()).unwrap();
        disk.fail_after(failing_operation);
        node.commit_writes(vec![EMPTY_APPEND]).unwrap_err();
        node.log.submit(vec![EMPTY_APPEND]);
        drop(node.log);
        assert_eq!(node.reports.iter().count(), 0);
        assert_eq!(disk.clear_failure(), Some(0));
    }
}

#[test]
fn writes_that_arrive_during_a_commit_share_the_next_sync() {
    let disk = TestDisk::new();
    let storage = Storage::open(disk.get_path(), IDENTITY).unwrap();
    let ((report_sender, reports), (resume_sender, resume_receiver)) = (channel(), channel::<()>());
    let log = storage.log.start(move |report| {
        report_sender.send(report.unwrap()).unwrap();
        resume_receiver.recv().unwrap_or_default();
    });
    let log = log.unwrap();
    log.submit(vec![EMPTY_APPEND]);
    assert_eq!(reports.recv().unwrap(), 1);

    let operation_count = disk.get_operation_count();
    (0..10).for_each(|_| log.submit(vec![EMPTY_APPEND; 2]));
    drop(resume_sender);
    assert_eq!(reports.recv().unwrap(), 21);
    assert_eq!(disk.get_operation_count() - operation_count, 3, "frame, sync and end record");
}
