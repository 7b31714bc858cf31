//! The minimum bond, the issuer's signature, and networks that were founded without them.

use super::*;

impl Deployment {
    /// Runs `genesis assemble` for Acme with `options` in addition to the fixed ones.
    async fn assemble_with_options(&self, options: &str) -> Output {
        let command = format!(
            "genesis assemble --network freight --ledger-key {} --block-interval 250ms \
             --output-directory acme acme.json borealis.json {options}",
            self.ledger_key
        );
        self.run_command(&command).await
    }
}

#[track_caller]
fn assert_error_contains(output: Output, expected: &str) {
    let error = expect_failure(output);
    assert!(error.contains(expected), "{error}");
}

#[tokio::test]
async fn no_server_starts_before_the_issuer_has_confirmed_the_printed_amounts() {
    let deployment = Deployment::create().await;
    let path = deployment.get_path("acme/genesis.json");
    let confirmed_bytes = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert_error_contains(deployment.assemble_with_options("").await, "requires --min-bond");
    let output = deployment.assemble_with_options("--min-bond 1001").await;
    assert_error_contains(output, r#""acme" has bond_minor 1000, below min_bond_minor 1001"#);
    assert!(!path.exists());

    let text = expect_success(deployment.assemble_with_options("--min-bond 1000").await);
    let (summary, status) = text.trim_end().rsplit_once('\n').unwrap();
    assert!(status.starts_with("not confirmed"), "{text}");
    let expected_table = "minimum bond: 10.00 EUR\n\
        member       deposit   bond\n\
        acme         1000.00  10.00\n\
        borealis     1000.00  10.00\n\
        all members  2000.00  20.00\n\
        total of deposits and bonds: 2020.00 EUR";
    assert!(summary.ends_with(expected_table), "{text}");

    let confirm = "genesis confirm --genesis acme/genesis.json --key-file";
    let output = deployment.run_command(&format!("{confirm} acme/member.key --yes")).await;
    assert_error_contains(output, "is not that of the issuer");
    let mut command = deployment.create_command(&format!("{confirm} ledger.key"));
    assert_error_contains(command.stdin(Stdio::null()).output().await.unwrap(), "pass --yes");
    let options = format!("--min-bond 1000 --issuer-signature {}", "0".repeat(128));
    let output = deployment.assemble_with_options(&options).await;
    assert_error_contains(output, "is not the issuer's signature");
    for command in [
        "node run --config acme/node-0.toml",
        "ledger run --config ledger.toml",
        "ledger mirror --config mirror.toml",
    ] {
        assert_error_contains(deployment.run_command(command).await, "issuer_signature is missing");
    }

    let text = expect_success(deployment.run_command(&format!("{confirm} ledger.key --yes")).await);
    assert!(text.starts_with(summary), "{text}");
    expect_success(deployment.assemble_with_options("--min-bond 1000").await);
    assert_eq!(fs::read(&path).unwrap(), confirmed_bytes);
}

#[tokio::test]
async fn legacy_network_is_reproduced_only_from_its_genesis_file_or_network_id() {
    let deployment = Deployment::create().await;
    let path = deployment.get_path("acme/genesis.json");
    let genesis = kupari_types::Genesis {
        format_version: 1,
        issuer_signature: None,
        min_bond_minor: None,
        ..read_json(&path).unwrap()
    };
    kupari_files::write_json(&path, &genesis).unwrap();
    let expected_bytes = fs::read(&path).unwrap();
    expect_success(deployment.assemble_with_options("").await);
    let output = deployment.assemble_with_options("--min-bond 1000").await;
    assert_error_contains(output, "its --min-bond is absent");
    let confirm = "genesis confirm --genesis acme/genesis.json --key-file ledger.key --yes";
    assert_error_contains(deployment.run_command(confirm).await, "cannot be confirmed");
    assert_eq!(fs::read(&path).unwrap(), expected_bytes);

    fs::remove_file(&path).unwrap();
    let options = format!("--network-id {}", "0".repeat(64));
    assert_error_contains(deployment.assemble_with_options(&options).await, "do not produce");
    let options = format!("--network-id {}", genesis.compute_network_id());
    expect_success(deployment.assemble_with_options(&options).await);
    assert_eq!(fs::read(&path).unwrap(), expected_bytes);
}
