//! Search, statements and ISO 20022 files, as a member's treasurer uses them.

mod account_changes;
mod benchmark;
mod periods;
mod search;
mod statements;

use crate::harness::{Cluster, expect_failure, expect_success};

#[tokio::test]
async fn pain_001_file_is_checked_whole_and_paid_once() {
    let cluster = Cluster::start(4).await;
    let path = cluster.directory().join("run.xml");
    let arguments = format!("pay --yes --file {}", path.display());
    let text = include_str!("../../../../docs/examples/pain.001.001.09.xml");

    std::fs::write(&path, text.replace("99.00", "99.01")).unwrap();
    let error = expect_failure(cluster.run_as_member(0, &arguments).await);
    assert!(
        error.contains("line 4: CtrlSum") && error.contains("nothing was submitted"),
        "{error}"
    );
    std::fs::write(&path, text).unwrap();
    for expected in ["0 were submitted before", "2 were submitted before"] {
        let summary = expect_success(cluster.run_as_member(0, &arguments).await);
        assert!(
            summary.contains("2 saved (total 1349.50)") && summary.contains(expected),
            "{summary}"
        );
    }
    assert_eq!(expect_success(cluster.run_as_member(0, "payments").await).lines().count(), 2);
}
