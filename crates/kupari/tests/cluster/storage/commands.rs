//! Commands that must not report success for what fails.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use kupari_devnet::NodeId;
use rcgen::{CertificateParams, KeyPair, date_time_ymd};
use toml_edit::{DocumentMut, value};

use crate::harness::{Cluster, EXECUTABLE, expect_failure, expect_success, run_kupari};

/// Runs `kupari config check` on a copy of `config_file` that `edit` has changed.
async fn check_config(config_file: &Path, edit: impl FnOnce(&mut DocumentMut)) -> Output {
    let mut config: DocumentMut = fs::read_to_string(config_file).unwrap().parse().unwrap();
    edit(&mut config);
    let path = config_file.with_file_name("edited.toml");
    fs::write(&path, config.to_string()).unwrap();
    run_kupari(["config", "check", "--config", path.to_str().unwrap()]).await
}

#[track_caller]
fn assert_fails_with(output: Output, expected: &str) {
    let message = expect_failure(output);
    assert!(message.contains(expected), "{message}");
}

#[tokio::test]
async fn config_check_refuses_what_would_not_run() {
    let other_ledger = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let other_network = Cluster::start(2).await;
    other_network.down().unwrap();
    fs::rename(other_network.get_ledger_process().get_data_directory(), &other_ledger).unwrap();
    drop(other_network);
    let cluster = Cluster::start(2).await;
    let node_config = &cluster.get_process(NodeId::new(0, 0)).get_config_file();
    let ledger_config = &cluster.get_ledger_process().get_config_file();
    for config_file in [node_config, ledger_config] {
        expect_success(check_config(config_file, |_| {}).await);
    }

    let other_member = cluster.get_process(NodeId::new(1, 0)).get_data_directory();
    for (config_file, directory, expected) in [
        (node_config, other_member.as_path(), "belongs to member 1"),
        (node_config, other_ledger.path(), "directory of a ledger"),
        (ledger_config, other_member.as_path(), "directory of a node"),
        (ledger_config, other_ledger.path(), "another genesis file"),
        (node_config, &cluster.genesis_file().join("data"), "is not a directory"),
        (ledger_config, cluster.genesis_file(), "is not a directory"),
    ] {
        let path = value(directory.to_str().unwrap());
        assert_fails_with(
            check_config(config_file, |config| config["data_directory"] = path).await,
            expected,
        );
    }
    let output =
        check_config(node_config, |config| config["ledger_url"] = value("http://a b")).await;
    assert_fails_with(output, "ledger_url");
    let share_port = |config: &mut DocumentMut| {
        config["api"]["listen_address"] = config["peer_listen_address"].clone()
    };
    assert_fails_with(check_config(node_config, share_port).await, "the same port");

    for (years, expected) in [
        ([2000, 2999], None),
        ([2000, 2001], Some("expired at 2001-01-01")),
        ([2998, 2999], Some("not valid before 2998-01-01")),
    ] {
        let mut parameters = CertificateParams::new(["localhost".to_owned()]).unwrap();
        [parameters.not_before, parameters.not_after] = years.map(|year| date_time_ymd(year, 1, 1));
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.self_signed(&key).unwrap();
        fs::write(node_config.with_file_name("api.crt"), certificate.pem()).unwrap();
        fs::write(node_config.with_file_name("api.key"), key.serialize_pem()).unwrap();
        let output = check_config(node_config, |config| {
            config["api"]["tls"]["certificate_file"] = value("api.crt");
            config["api"]["tls"]["key_file"] = value("api.key");
        });
        match expected {
            Some(expected) => assert_fails_with(output.await, expected),
            None => drop(expect_success(output.await)),
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn command_finishes_without_a_reader_and_reports_lost_output() {
    let cluster = Cluster::start(2).await;
    let run_command = |arguments: &str, stdout: Stdio, stderr: Stdio| {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).arg("--directory").arg(cluster.directory());
        command.stdout(stdout).stderr(stderr).output().unwrap()
    };
    let create_closed_pipe = || Stdio::from(std::io::pipe().unwrap().1);
    for (arguments, expected_code) in [
        ("pay --member 0 --payee member-1 --amount 1 --id a", 0),
        ("balance --member 0", 0),
        ("status --member 0", 0),
        ("deposit --member 0 --amount 1 --id a", 0),
        ("devnet status", 0),
        ("cancel --member 0 --id a", 1),
        // The output is this command's only job, and it is incomplete.
        ("payments --member 0", 1),
    ] {
        let output = run_command(arguments, create_closed_pipe(), create_closed_pipe());
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}");
    }
    cluster.create_client(0).call(|node| node.get_payment("a")).await.unwrap();
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let output = run_command("balance --member 0", full_device.into(), Stdio::piped());
    assert_fails_with(output, "output could not be written: No space left");
}
