//! Small committees with as many Byzantine processes as the protocol tolerates.
//!
//! The tool itself fails on a violation, a ban of an honest member or a payment that is not saved.
//! These tests add that each attack occurred and that the honest members noticed it.

use std::process::Command;
use std::sync::{Mutex, PoisonError};

use serde_json::Value;

/// One network at a time, so that the tests also pass on two cores.
static NETWORK_SLOT: Mutex<()> = Mutex::new(());

/// Returns the `byzantine` part of the report of a successful run.
fn run_experiment(arguments: &str) -> Value {
    let _slot = NETWORK_SLOT.lock().unwrap_or_else(PoisonError::into_inner);
    let output = Command::new(env!("CARGO_BIN_EXE_kupari-byzantine"))
        .args("--json --replicas 1 --rate 50 --block-interval 500ms".split(' '))
        .args(arguments.split(' '))
        .output()
        .unwrap();
    let [report, log] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "{log}{report}");
    let mut report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["bench"]["is_settlement_checked"], true);
    report["byzantine"].take()
}

#[track_caller]
fn assert_positive(counts: &Value, names: &str) {
    for name in names.split(", ") {
        assert!(counts[name].as_u64() > Some(0), "{name:?} is not counted in {counts}");
    }
}

#[test]
fn payments_continue_among_byzantine_payers_endorsers_and_peers() {
    let report = run_experiment("--members 25 --duration 15s");
    assert_positive(
        &report["attack_counts"],
        "twins, equivocate, overdraw, invalid-shares, cancelling-shares, false-refusals, \
         lie-in-catch-up, mutate-messages, flood, flood-requests, silence, lie-about-links",
    );
    assert_positive(&report["ban_counts"], "invalid endorsement, false conflict");
    assert_positive(&report, "branch_endorsement_count");
    assert_ne!(report["slashed_members"], serde_json::json!([]));
}

#[test]
fn payments_continue_when_the_first_four_aggregators_cheat_and_the_other_byzantine_members_flood() {
    let report = run_experiment(
        "--members 19 --duration 35s --attacks flood \
         --first-aggregators forge-certificates,censor,withhold,stall",
    );
    assert_positive(&report["attack_counts"], "forge-certificates, censor, withhold, stall, flood");
    assert_positive(&report["ban_counts"], "invalid certificate");
}

#[test]
fn payments_continue_when_relays_drop_and_alter_shards() {
    let report = run_experiment(
        "--members 13 --duration 8s --attacks sabotage-relaying --max-direct-bytes 0",
    );
    assert_positive(&report["attack_counts"], "sabotage-relaying");
}
