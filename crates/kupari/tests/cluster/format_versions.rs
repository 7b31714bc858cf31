//! Files of an earlier or a later version. The transport's own tests cover the wire version.

mod released_devnet;
mod released_locks;
mod released_restore;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use kupari_devnet::NodeId;

use crate::harness::{Cluster, expect_failure, expect_success, run_kupari};

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in directory.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.append(&mut read_files(&path));
        } else {
            files.insert(path.clone(), fs::read(path).unwrap());
        }
    }
    files
}

#[tokio::test]
async fn unknown_version_is_refused_and_no_file_changes() {
    let cluster = Cluster::start(2).await;
    cluster.pay("first", 0, 1, 5).await;
    cluster.down().unwrap();
    let (node, ledger) = (cluster.get_process(NodeId::new(0, 0)), cluster.get_ledger_process());
    let backup_directory = cluster.directory().join("backup");
    let paths = [node.get_config_file(), ledger.get_config_file(), backup_directory.clone()];
    let [node_config, ledger_config, backup] = paths.each_ref().map(|path| path.to_str().unwrap());
    let new_backup = format!("{backup}-2");
    let run_node = &["node", "run", "--config", node_config][..];
    let run_ledger = &["ledger", "run", "--config", ledger_config][..];
    let settle = &["settle", "--config", node_config][..];
    let create_backup = &["backup", "--config", node_config, "--output-directory", &new_backup][..];
    let restore = &["restore", "--config", node_config, "--backup-directory", backup, "--replace"];
    let arguments =
        ["backup", "--allow-incomplete", "--config", node_config, "--output-directory", backup];
    expect_success(run_kupari(arguments).await);

    let cases = [
        (node.get_data_directory().join("format-version"), vec![run_node, create_backup, settle]),
        (ledger.get_data_directory().join("format-version"), vec![run_ledger]),
        (backup_directory.join("format-version"), vec![restore]),
        (cluster.genesis_file().to_owned(), vec![run_node, run_ledger, restore]),
    ];
    for (path, commands) in cases {
        // In each of these files, the version is the first number.
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replacen(|character: char| character.is_ascii_digit(), "99", 1))
            .unwrap();
        let files = read_files(cluster.directory());
        for command in commands {
            let error = expect_failure(run_kupari(command).await);
            assert!(error.contains("version") && error.contains(" 99"), "{command:?}: {error}");
            assert!(read_files(cluster.directory()) == files, "{command:?} changed a file");
        }
        fs::write(&path, text).unwrap();
    }
    cluster.up().await.unwrap();
    assert_eq!(cluster.list_received(1).await.len(), 1);
}
