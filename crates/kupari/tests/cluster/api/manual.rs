//! The examples in `docs/api.md` and `docs/tutorial.md`.

use super::FIRST_NODE;
use crate::harness::{
    Cluster, EXECUTABLE, TIMEOUT, acquire_cluster_slot, expect_success, run_kupari,
};

const MANUAL: &str = include_str!("../../../../../docs/api.md");

#[tokio::test]
#[ignore = "requires curl and python3"]
async fn examples_in_the_manual_pay() {
    let cluster = Cluster::start(4).await;
    for (language, program, option, expected) in
        [("sh", "sh", "-ec", r#""proof":"#), ("python", "python3", "-c", "payment.saved 5000\n")]
    {
        let (_, rest) = MANUAL.split_once(&format!("```{language}\n")).unwrap();
        let (source, _) = rest.split_once("```").unwrap();
        let mut command = tokio::process::Command::new(program);
        command.args([option, source]).env("no_proxy", "*");
        command.env("URL", cluster.get_url(FIRST_NODE)).env("TOKEN", cluster.get_token(0));
        let output = expect_success(command.output().await.unwrap());
        assert!(output.contains(expected), "{output}");
    }
}

#[tokio::test]
async fn tutorial_works_as_written() {
    const TUTORIAL: &str = include_str!("../../../../../docs/tutorial.md");
    let _slot = acquire_cluster_slot().await;
    let blocks = TUTORIAL.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let script = format!("kupari() {{ '{EXECUTABLE}' \"$@\"; }}\n{}", String::from_iter(blocks));
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let mut command = tokio::process::Command::new("sh");
    command.args(["-ec", &script]).current_dir(&directory).kill_on_drop(true);
    let result = tokio::time::timeout(3 * TIMEOUT, command.output()).await;
    let network = directory.path().join("net");
    run_kupari(["devnet", "down", "--directory", network.to_str().unwrap()]).await;
    let output = expect_success(result.unwrap().unwrap());
    assert!(output.contains("sequence 1 (submitted before)"), "{output}");
    assert!(output.contains("\nsettled: "), "{output}");
    assert!(output.contains("2 saved (total 579.00)"), "{output}");
}
