//! The real primary and mirror under seeded faults, and the cases outside the fault model.

mod simulation;

use std::cell::RefCell;
use std::rc::Rc;

use crate::memory::{MemoryDisk, MemoryPrimary, MirrorHost};
use crate::{Commit, Error, FileName, Head, Mirror, RETAINED_BLOCK_COUNT, Request};

type Host = Rc<RefCell<MirrorHost>>;

/// The state is the sequence of all tags, and each block has a settlement that contains its tag.
fn create_commit(primary: &MemoryPrimary, tag: u8) -> Commit {
    let (previous, state) = (primary.store().head(), [primary.store().state(), &[tag]].concat());
    let files = vec![(FileName::Settlement(previous.height + 1), vec![tag])];
    Commit { previous, state, block: vec![tag], files }
}

fn create_chain(tags: &[u8]) -> (MemoryPrimary, Host) {
    let host = Host::default();
    let mut primary = MemoryPrimary::start_process(MemoryDisk::default(), &host);
    for &tag in tags {
        assert!(primary.commit_block(&create_commit(&primary, tag)).unwrap());
    }
    (primary, host)
}

fn create_disk(tags: &[u8]) -> MemoryDisk {
    create_chain(tags).0.disk_mut().clone()
}

fn start_pair([local, remote]: [MemoryDisk; 2]) -> (MemoryPrimary, Host) {
    let host = Host::default();
    host.borrow_mut().restart_process(remote);
    (MemoryPrimary::start_process(local, &host), host)
}

fn list_orders(first: MemoryDisk, second: MemoryDisk) -> [[MemoryDisk; 2]; 2] {
    [[first.clone(), second.clone()], [second, first]]
}

fn finish_repairs(primary: &mut MemoryPrimary) {
    while primary.get_repair_status().pending_file_count > 0 {
        primary.advance_repair().unwrap();
    }
}

#[test]
fn diverged_chains_halt_and_neither_is_changed() {
    for length in [2, 3, 4, 5, 20] {
        let other = create_disk(&vec![1; length]);
        let pairs = list_orders(create_disk(&[2, 2]), other.clone()).into_iter();
        let longer_pairs =
            [[create_disk(&[1, 2]), other.clone()], [other, create_disk(&[1, 2, 2])]];
        for disks in pairs.chain(longer_pairs.into_iter().filter(|_| length > 2)) {
            let (mut primary, host) = start_pair(disks.clone());
            assert!(matches!(primary.confirm_head(), Err(Error::Diverged { .. })), "{length}");
            assert!(primary.commit_block(&create_commit(&primary, 0)).is_err());
            assert_eq!(primary.disk_mut().files, disks[0].files);
            assert_eq!(host.borrow_mut().disk_mut().files, disks[1].files);
        }
    }
}

#[test]
fn mirror_with_an_abandoned_block_is_refilled_and_keeps_none_of_its_files() {
    for (common_count, later_count) in (0..10).flat_map(|count| [1, 2, 9].map(|it| (count, it))) {
        let local = create_disk(&vec![1; common_count + later_count]);
        let remote = create_disk(&[vec![1; common_count], vec![2]].concat());
        for write_count in [None, Some(0), Some(1), Some(2)] {
            let (mut primary, host) = start_pair([local.clone(), remote.clone()]);
            host.borrow_mut().disk_mut().remaining_write_count = write_count;
            assert_eq!(primary.confirm_head().is_ok(), write_count.is_none());
            primary.confirm_head().unwrap();
            finish_repairs(&mut primary);
            assert_eq!(primary.disk_mut().files, local.files);
            assert_eq!(host.borrow_mut().disk_mut().files, local.files);
        }
    }
}

#[test]
fn corrupt_manifest_beside_an_empty_copy_does_not_restart_from_genesis() {
    let mut corrupt = create_disk(&[1]);
    corrupt.is_manifest_corrupt = true;
    for disks in list_orders(corrupt, MemoryDisk::default()) {
        assert!(matches!(start_pair(disks).0.confirm_head(), Err(Error::LostState(_))));
    }
}

#[test]
fn base_supersedes_only_a_lower_copy() {
    let mut store = create_disk(&[1, 1]).open_store();
    assert!(store.install_base(6, vec![9], &[1, 2, 3].map(FileName::Settlement)).is_err());
    store.install_base(6, vec![9], &[1, 2].map(FileName::Settlement)).unwrap();
    for (length, is_superseded) in [(0, true), (5, true), (6, false), (7, false)] {
        for disks in list_orders(store.disk().clone(), create_disk(&vec![1; length])) {
            let (mut primary, _host) = start_pair(disks);
            assert_eq!(primary.confirm_head().is_ok(), is_superseded, "{length}");
            if is_superseded {
                assert_eq!((primary.store().state(), primary.catalog().len()), (&[9][..], 2));
            }
        }
    }
}

#[test]
fn blocks_resume_before_a_refill_which_copies_only_the_missing_files() {
    let (old, latest) = (create_disk(&[1; 990]), create_disk(&[1; 1_000]));
    for disks in list_orders(old, latest) {
        let (mut primary, host) = start_pair(disks);
        primary.confirm_head().unwrap();
        assert!(primary.commit_block(&create_commit(&primary, 2)).unwrap());
        assert!(primary.get_repair_status().repaired_file_count <= 2);
        finish_repairs(&mut primary);
        // Nine blocks with their settlements, and two segments. The manifest had the tenth.
        assert_eq!(primary.get_repair_status().repaired_file_count, 20);
        let files = &primary.disk_mut().files;
        assert_eq!(*files, host.borrow_mut().disk_mut().files);
        let block_count = files.keys().filter(|name| matches!(name, FileName::Block(_))).count();
        assert_eq!(block_count as u64, RETAINED_BLOCK_COUNT);
    }
}

#[test]
fn no_file_is_pending_only_after_a_corrupt_one_is_repaired() {
    let (intact, name) = (create_disk(&[1; 200]), FileName::Settlement(7));
    let mut corrupt = intact.clone();
    corrupt.files.insert(name, [0].into()).unwrap();
    for disks in list_orders(corrupt, intact.clone()) {
        let (mut primary, host) = start_pair(disks);
        primary.confirm_head().unwrap();
        finish_repairs(&mut primary);
        assert_eq!(primary.disk_mut().files, intact.files);
        assert_eq!(host.borrow_mut().disk_mut().files, intact.files);
    }
}

#[test]
fn file_that_both_copies_lose_is_an_error_until_it_is_put_back() {
    let ((mut primary, host), name) = (create_chain(&[7, 8, 9]), FileName::Settlement(1));
    let scrub_files = |primary: &mut MemoryPrimary| {
        primary.advance_scrub().unwrap();
        finish_repairs(primary);
        primary.get_repair_status().lost_files
    };
    let backup = primary.disk_mut().files.remove(&name).unwrap();
    host.borrow_mut().disk_mut().files.insert(name, [0].into());
    assert_eq!(scrub_files(&mut primary), [name]);
    assert!(matches!(primary.read_file(name), Err(Error::LostFile(_))));
    assert!(primary.commit_block(&create_commit(&primary, 1)).unwrap());
    host.borrow_mut().disk_mut().files.insert(name, backup);
    assert_eq!(scrub_files(&mut primary), []);
    assert_eq!(primary.read_file(name).unwrap(), [7]);
}

#[test]
fn resumed_primary_with_an_open_session_confirms_no_stale_head() {
    let (mut primary, _host) = create_chain(&[1]);
    let mut snapshot = primary.clone();
    assert!(primary.commit_block(&create_commit(&primary, 2)).unwrap());
    assert_eq!(snapshot.confirm_head().unwrap(), primary.store().head());
}

/// The primary's memory is captured between its comparison of the heads and its request to adopt.
#[test]
fn resumed_request_to_adopt_reverts_no_block() {
    let mut mirror = Mirror::new(create_disk(&[1, 2]).open_store());
    let request = Request::Adopt(Head::default(), create_disk(&[1]).open_store().manifest);
    let session = mirror.start_session();
    mirror.handle_request(session, request).unwrap();
    assert_eq!(mirror.store.state(), [1, 2]);
}
