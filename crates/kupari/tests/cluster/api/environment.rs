//! A node that takes its settings from the environment, as in a container.

use std::time::Duration;

use kupari_client::api::{ErrorCode, Problem};
use toml_edit::DocumentMut;

use super::{FIRST_NODE, create_request};
use crate::harness::{Cluster, EXECUTABLE, wait_until};

#[tokio::test]
async fn node_runs_without_a_configuration_file() {
    let cluster = Cluster::start(4).await;
    cluster.kill(&[FIRST_NODE]).unwrap();
    let config_file = cluster.get_process(FIRST_NODE).get_config_file();
    let config = kupari_node::Config::load(&config_file).unwrap();
    let settings: DocumentMut = toml_edit::ser::to_document(&config).unwrap();
    let variables = settings.iter().map(|(name, value)| {
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        (format!("KUPARI_CONFIG_{}", name.to_uppercase()), text)
    });
    let mut command = tokio::process::Command::new(EXECUTABLE);
    command.args(["node", "run", "--config", "/dev/null"]).envs(variables);
    command.env("KUPARI_CONFIG_API__MAX_REQUESTS_PER_SECOND", "1").env("KUPARI_LOG", "error");
    let mut child = command.kill_on_drop(true).spawn().unwrap();

    let client = cluster.create_node_client(FIRST_NODE).with_timeout(Duration::from_secs(5));
    wait_until("the node is ready", async || client.check_ready().await.ok()).await;
    wait_until("the overridden rate limit applies", async || {
        let response =
            create_request(&cluster, FIRST_NODE, "GET /v1/members").send().await.unwrap();
        response
            .json::<Problem>()
            .await
            .ok()
            .filter(|problem| problem.code == ErrorCode::RateLimited)
    })
    .await;
    child.kill().await.unwrap();
}
