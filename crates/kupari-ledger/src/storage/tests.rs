use std::fs;
use std::os::unix::fs::MetadataExt;

use kupari_mirror::Disk;
use kupari_types::ledger::{BlockId, LedgerView};
use kupari_types::testing::TestNetwork;

use super::*;

const NAME: FileName = FileName::Omissions(0);

fn open_directory(data_directory: &Path) -> Result<Storage> {
    let TestNetwork { membership, ledger_keys, .. } = TestNetwork::new(4, 100);
    open_storage(Paths { data_directory, settlement_directory: None }, &membership, &ledger_keys)
}

#[test]
fn directory_is_private_to_one_user_process_and_network() {
    let (directory, network) = (tempfile::tempdir().unwrap(), TestNetwork::new(4, 100));
    let mut storage = open_directory(directory.path()).unwrap();
    install_base(&mut storage, &Contract::new(network.membership, network.ledger_keys)).unwrap();
    storage.disk().replace_file(FileName::Block(1), b"block").unwrap();
    for name in [STATE_FILE_NAME, "blocks/1.block"] {
        assert_eq!(directory.path().join(name).metadata().unwrap().mode() & 0o077, 0, "{name}");
    }
    let error = open_directory(directory.path()).err().unwrap();
    assert!(error.to_string().contains("another ledger process"));
    let error = check_directory(directory.path(), &Digest::default()).unwrap_err();
    assert!(error.to_string().contains("another genesis file"));
}

#[test]
fn corrupt_or_missing_state_is_not_taken_for_a_new_directory() {
    for (name, is_damaged) in [("state", true), ("blocks/2.block", true), ("state.tmp", false)] {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("blocks")).unwrap();
        fs::write(directory.path().join(name), "partial").unwrap();
        assert_eq!(
            open_directory(directory.path()).unwrap().is_manifest_damaged(),
            is_damaged,
            "{name}"
        );
    }
}

#[test]
fn each_base_selects_its_own_version_or_else_the_one_without_a_block_id() {
    let create_view = |run_id| {
        let mut view = LedgerView::from_genesis(&TestNetwork::new(4, 100).membership);
        view.lineage.start_run(BlockId { run_id, height: 1 });
        LedgerView { height: 1, ..view }
    };
    let encode_version =
        |run_id: u64| encode_checked(&(vec![run_id], BlockId { run_id, height: 1 }));
    for legacy_version in [None, Some(encode_checked(&vec![7_u64]))] {
        let directory = tempfile::tempdir().unwrap();
        let disk = open_directory(directory.path()).unwrap().disk().clone();
        for contents in legacy_version.iter().chain(&[1, 2].map(encode_version)) {
            disk.replace_file(NAME, contents).unwrap();
        }
        let select_contents = |run_id| {
            let names = versions::select_settlement_files(&disk, &create_view(run_id)).unwrap();
            names.first().and_then(|&name| disk.read_file(name))
        };
        let expected = [Some(encode_version(1)), Some(encode_version(2)), legacy_version];
        assert_eq!([1, 2, 3].map(select_contents), expected);
        fs::write(disk.get_path(NAME).with_added_extension("9"), "truncated").unwrap();
        assert_eq!(select_contents(3), None);
    }
}
