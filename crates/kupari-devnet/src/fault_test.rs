//! Records what clients send and get through every node while nodes fail, for the checker.
//!
//! It uses only the documented HTTP API and commands, so it can test any version's binary.

mod caller;
mod final_views;
mod injector;
mod payer;
mod readers;
mod repeater;
mod token_user;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus as Random;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::caller::Caller;
pub use self::injector::FaultKind;
use crate::checker::check_transcript;
use crate::transcript::{Answer, Transcript};
use crate::{Devnet, Verdict};

/// How long anything may take to work again after the faults have ended. It exceeds the minute for
/// which a member waits for a payment's details.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(100);

/// The parameters of [`run_fault_test`].
#[derive(Clone, Debug)]
pub struct FaultTestOptions {
    /// Fixes the faults and each client's choices, but not their timing.
    pub seed: u64,
    /// The number of faults. They are drawn from `fault_kinds`, each once before any repeats.
    pub fault_count: usize,
    /// The kinds of fault to inject.
    pub fault_kinds: Vec<FaultKind>,
    /// The number of payments that each member has in progress.
    pub client_count: usize,
}

/// The result of a fault test.
#[derive(Debug, Serialize)]
pub struct FaultTestReport {
    /// How many faults, answers of each kind, events and statements the checker saw.
    pub counts: BTreeMap<String, usize>,
    /// The broken promises.
    pub violations: Verdict,
}

/// Tests the new, running `devnet`. It needs a runtime with several threads, because faults block.
pub async fn run_fault_test(
    devnet: &Devnet,
    options: &FaultTestOptions,
) -> anyhow::Result<(FaultTestReport, Transcript)> {
    let member_count = devnet.member_count() as u16;
    anyhow::ensure!(
        member_count >= 4,
        "a fault test needs 4 members, but there are {member_count}"
    );
    anyhow::ensure!(
        devnet.get_light_indexes().is_empty()
            || !options.fault_kinds.iter().any(|kind| kind.changes_committee()),
        "a devnet with light accounts cannot admit a member"
    );
    let caller = Arc::new(Caller::new(devnet)?);
    let mut random = Random::seed_from_u64(options.seed);
    let mut fork_random = || Random::from_rng(&mut random);
    readers::read_ledger(&caller).await?;

    let (mut writers, mut readers) = (JoinSet::new(), JoinSet::new());
    let fault_random = fork_random();
    writers.spawn(payer::make_deposits(caller.clone(), fork_random()));
    readers.spawn(readers::follow_ledger(caller.clone()));
    for member in 0..devnet.account_count() as u16 {
        for _ in 0..options.client_count {
            writers.spawn(payer::make_payments(caller.clone(), member, fork_random()));
        }
        // Each of two readers shows whether the other was told of the feed's end too early.
        for _ in 0..2 {
            readers.spawn(readers::follow_feed(caller.clone(), member, fork_random()));
        }
        readers.spawn(readers::follow_balance(caller.clone(), member, fork_random()));
        writers.spawn(token_user::use_tokens(caller.clone(), member));
    }

    let run_phases = async {
        injector::inject_faults(&caller, options, fault_random).await?;
        caller.writers_stop.cancel();
        let result = timeout(RECOVERY_TIMEOUT, writers.join_all()).await;
        result.map_err(|_| anyhow::anyhow!("some payments or deposits did not finish"))?;
        final_views::settle_payments(&caller).await?;
        caller.readers_stop.cancel();
        let result = timeout(RECOVERY_TIMEOUT, readers.join_all()).await;
        result.map_err(|_| anyhow::anyhow!("some feeds could not be read to their end"))?;
        final_views::record_final_views(&caller).await
    };
    let failure = run_phases.await.err();
    let mut transcript = caller.lock_transcript().clone();
    transcript.recovery_failures.extend(failure.map(|error| format!("{error:#}")));
    let report = FaultTestReport {
        counts: count_records(&transcript),
        violations: check_transcript(&transcript),
    };
    Ok((report, transcript))
}

fn count_records(transcript: &Transcript) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    let mut add_count =
        |name: &str, count: usize| *counts.entry(name.to_owned()).or_default() += count;
    add_count("faults", transcript.faults.len());
    add_count("payments", transcript.payments.len());
    for call in &transcript.calls {
        let name = match &call.answer {
            Answer::Payment(item) if item.is_in_doubt() => "answers in doubt",
            Answer::Payment(item) if item.replayed == Some(true) => "answers replayed",
            Answer::Payment(_) => "answers with a status",
            Answer::NotFound => "answers not_found",
            Answer::IdConflict => "answers id_conflict",
            Answer::NotCancellable => "answers not_cancellable",
            Answer::Unknown => "answers unknown",
        };
        add_count(name, 1);
    }
    for member in &transcript.members {
        add_count("balances", member.balance_reads.len());
        add_count("statements", member.final_views.iter().map(|view| view.statements.len()).sum());
        member
            .get_final_events()
            .iter()
            .for_each(|event| add_count(&format!("events {}", event.kind), 1));
    }
    counts
}

impl fmt::Display for FaultTestReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts
            .iter()
            .try_for_each(|(name, count)| writeln!(formatter, "{count:>9} {name}"))?;
        for (kind, violations) in &self.violations {
            writeln!(formatter, "VIOLATION {kind:?}: {} times", violations.count)?;
            violations
                .examples
                .iter()
                .try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        Ok(())
    }
}
