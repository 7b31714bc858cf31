//! Payers that double-spend, hide certificates or try to close with their payees' money.

use kupari_protocol::PeerMessage;
use kupari_protocol::message::AggregationMessage;
use kupari_types::ledger::{AccountStatus, Transaction};
use kupari_types::{AccountId, Head, Header, PaymentList, SignedHeader, Totals};

use super::{BYZANTINE, DEPOSIT, create_config, start_network};
use crate::Config;
use crate::report::Outcome;
use crate::simulation::Simulation;

const PAYEE: AccountId = AccountId(1);
/// With the Byzantine member, a quorum of four members.
const ENDORSERS: [AccountId; 2] = [AccountId(2), AccountId(3)];
const HONEST_MEMBERS: [AccountId; 3] = [PAYEE, ENDORSERS[0], ENDORSERS[1]];
const AMOUNT: u64 = 700;

/// Keeps endorsers from finishing their locks, so that a hidden certificate stays the only one.
fn create_config_without_lock_completers() -> Config {
    let mut config = create_config(4, 1);
    config.tuning.finish_delay_ms = 10_000_000;
    config
}

#[test]
fn double_spend_across_a_split_is_certified_at_most_once_and_slashed() -> Outcome {
    for (member_count, byzantine_count) in [(4, 1), (5, 1), (7, 2)] {
        for split_index in 1..member_count - byzantine_count {
            let mut simulation = start_network(create_config(member_count, byzantine_count))?;
            simulation.certify_publicly(&[])?;
            let honest_members: Vec<_> = simulation.iter_honest_members().collect();
            let boundary = honest_members[split_index];
            simulation.set_filter(move |from, to, _| {
                from == BYZANTINE || (from < boundary) == (to < boundary)
            });
            let cut = simulation.checker.chains.cut().clone();
            let (left, right) = honest_members.split_at(split_index);
            let bundles = [left, right].map(|side| {
                let batch = simulation.create_batch(&cut, BYZANTINE, &[(side[0], DEPOSIT)]);
                simulation.propose_bundle(BYZANTINE, vec![batch], side)
            });
            simulation.run_for(500)?;
            // Each side also sees the other's header.
            for bundle in &bundles {
                simulation.propose_bundle(BYZANTINE, bundle.batches.clone(), &honest_members);
                simulation.run_for(500)?;
            }
            assert!(bundles.iter().any(|bundle| simulation.create_certificate(bundle).is_none()));
            simulation.finish()?;
            assert!(simulation.ledger.view().get_account(BYZANTINE).is_slashed);
        }
    }
    Ok(())
}

#[test]
fn double_spender_that_keeps_paying_until_its_batch_is_no_longer_retained_is_slashed() -> Outcome {
    let mut config = create_config(4, 1);
    (config.tuning.recent_bytes, config.tuning.details_timeout_ms) = (0, 5_000);
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    simulation.set_filter(|from, to, _| from == BYZANTINE || (from == PAYEE) == (to == PAYEE));
    simulation.propose_next_batch(&[(PAYEE, AMOUNT)], &[PAYEE])?;
    assert!(simulation.get_lock(PAYEE, BYZANTINE).is_some());
    for _ in 0..3 {
        let bundle = simulation.propose_next_batch(&[(ENDORSERS[0], 1)], &ENDORSERS)?;
        simulation.reveal_certificate(&bundle, &ENDORSERS)?;
    }
    // Without resubmissions, only the audit can bring the two headers together.
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Aggregation(AggregationMessage::Submit(_)))
    });
    simulation.wait_for("the slashing", |simulation| {
        simulation.ledger.view().get_account(BYZANTINE).is_slashed
    })
}

#[test]
fn overdraft_is_not_endorsed() -> Outcome {
    let mut simulation = start_network(create_config(4, 1))?;
    simulation.certify_publicly(&[])?;
    let bundle = simulation.propose_next_batch(&[(PAYEE, DEPOSIT + 1)], &HONEST_MEMBERS)?;
    simulation.run_for(5_000)?;
    assert_eq!(simulation.create_certificate(&bundle), None);
    simulation.certify_publicly(&[(PAYEE, DEPOSIT)])?;
    simulation.wait_for_settled_balance(PAYEE, 2 * DEPOSIT)
}

#[test]
fn certificate_shown_only_to_the_payee_settles_after_all_endorsers_restart() -> Outcome {
    let mut simulation = start_network(create_config(4, 1))?;
    simulation.certify_publicly(&[])?;
    simulation.set_filter(|from, _, _| from == BYZANTINE);
    let bundle = simulation.propose_next_batch(&[(PAYEE, AMOUNT)], &HONEST_MEMBERS)?;
    simulation.reveal_certificate(&bundle, &[PAYEE])?;
    for endorser in ENDORSERS {
        simulation.crash_member(endorser);
        simulation.start_member(endorser)?;
        // Otherwise it would learn of the certificate from the payee's checkpoint.
        simulation.ledger.disconnected_hosts.extend(simulation.get_hosts(endorser));
    }
    simulation.wait_for_settled_balance(PAYEE, DEPOSIT + AMOUNT)?;
    assert!(ENDORSERS.iter().all(|&endorser| simulation.get_lock(endorser, BYZANTINE).is_some()));
    simulation.finish()
}

#[test]
fn skip_of_a_pretended_recovery_is_never_certified_over_a_hidden_certificate() -> Outcome {
    let mut simulation = start_network(create_config_without_lock_completers())?;
    simulation.certify_publicly(&[])?;
    let skip = simulation.create_batch(&simulation.checker.chains.cut().clone(), BYZANTINE, &[]);
    let hidden = simulation.propose_next_batch(&[(PAYEE, AMOUNT)], &ENDORSERS)?;
    for restarted in HONEST_MEMBERS {
        let bundle = simulation.propose_bundle(BYZANTINE, vec![skip.clone()], &HONEST_MEMBERS);
        simulation.run_for(1_000)?;
        assert_eq!(simulation.create_certificate(&bundle), None);
        simulation.crash_member(restarted);
        simulation.start_member(restarted)?;
        simulation.run_for(5_000)?;
    }
    simulation.reveal_certificate(&hidden, &ENDORSERS[..1])?;
    simulation.wait_for_settled_balance(PAYEE, DEPOSIT + AMOUNT)?;
    simulation.finish()
}

#[test]
fn closing_payers_certificate_that_only_the_ledger_saw_reaches_the_payees_feed() -> Outcome {
    let mut simulation = start_network(create_config(4, 1))?;
    simulation.certify_publicly(&[])?;
    simulation.set_filter(|from, _, _| from == BYZANTINE);
    let bundle = simulation.propose_next_batch(&[(PAYEE, AMOUNT)], &ENDORSERS)?;
    let (certified, signature) =
        (simulation.get_certified_header(&bundle), bundle.batches[0].signed().signature);
    let tip = simulation.checker.chains.cut().get_tip(BYZANTINE);
    let entries = vec![tip.into_entry(Head { certified, signature }.into())];
    simulation
        .submit_as_member(BYZANTINE, Transaction::SubmitCheckpoint { entries, locks: vec![] });
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    simulation.wait_for_settled_balance(PAYEE, DEPOSIT + AMOUNT)?;
    simulation.network.filter = None;
    simulation.wait_for("the event", |simulation| {
        simulation.groups[PAYEE.index()].client.feed.get_received_total(BYZANTINE) == AMOUNT
    })
}

/// The Byzantine member pays the offline payee `amount` with a hidden certificate, and closes. It posts
/// `create_lock(hidden header)` to the ledger in every block, the window's last included, and
/// shows it to the endorsers. The certificate surfaces only after the release.
fn run_closing_attack(
    mut simulation: Simulation,
    amount: u64,
    create_lock: impl FnOnce(&mut Simulation, Header) -> SignedHeader,
) -> Outcome {
    let expected = simulation.get_balance(PAYEE) + amount;
    simulation.crash_member(PAYEE);
    let hidden = simulation.propose_next_batch(&[(PAYEE, amount)], &ENDORSERS)?;
    let lock = create_lock(&mut simulation, hidden.batches[0].header().clone());
    let decoy = simulation.sign_batch(lock.header, hidden.batches[0].payments().clone());
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    while simulation.ledger.view().get_account(BYZANTINE).status != AccountStatus::Closed {
        simulation.submit_locks(BYZANTINE, vec![decoy.clone()]);
        simulation.run_for(simulation.config.parameters.block_interval_ms)?;
    }
    simulation.run_for(20_000)?;
    simulation.reveal_certificate(&hidden, &ENDORSERS[..1])?;
    simulation.propose_bundle(BYZANTINE, vec![decoy], &ENDORSERS);
    simulation.wait_for_settled_balance(PAYEE, expected)?;
    simulation.finish()
}

fn start_with_earlier_payment() -> Outcome<Simulation> {
    let mut simulation = start_network(create_config_without_lock_completers())?;
    simulation.certify_publicly(&[])?;
    simulation.certify_publicly(&[(PAYEE, 5)])?;
    Ok(simulation)
}

fn sign_header(simulation: &Simulation, header: Header) -> SignedHeader {
    simulation.sign_batch(header, PaymentList::default()).signed().clone()
}

#[test]
fn closing_payer_cannot_move_a_total_to_an_accomplice() -> Outcome {
    run_closing_attack(start_with_earlier_payment()?, AMOUNT, |simulation, hidden| {
        let payments = PaymentList::new([(ENDORSERS[0], 5 + AMOUNT)]);
        let totals = Totals::default().with_payments(&payments).unwrap();
        sign_header(simulation, Header { totals_digest: totals.compute_digest(), ..hidden })
    })
}

#[test]
fn closing_payer_gains_nothing_from_a_fork_of_an_old_index() -> Outcome {
    run_closing_attack(start_with_earlier_payment()?, AMOUNT, |simulation, hidden| {
        sign_header(simulation, Header { index: 2, first_sequence: 1, outflow: 1, ..hidden })
    })
}

#[test]
fn closing_payer_gains_nothing_from_a_far_ahead_decoy() -> Outcome {
    run_closing_attack(start_with_earlier_payment()?, AMOUNT, |simulation, hidden| {
        sign_header(simulation, Header { index: 999, first_sequence: 999, outflow: 1, ..hidden })
    })
}

#[test]
fn unfunded_lock_of_a_closing_payer_keeps_no_checkpoint_out() -> Outcome {
    run_closing_attack(start_with_earlier_payment()?, AMOUNT, |simulation, hidden| {
        sign_header(simulation, Header { outflow: u128::MAX, ..hidden })
    })
}

#[test]
fn closing_payer_cannot_claim_late_inflow_that_funds_a_hidden_certificate() -> Outcome {
    let mut config = create_config_without_lock_completers();
    config.parameters.settlement_interval_ms = 100_000;
    let mut simulation = start_network(config)?;
    simulation.certify_publicly(&[])?;
    let inflow = simulation.pay_and_wait(ENDORSERS[0], BYZANTINE)?;
    run_closing_attack(simulation, DEPOSIT + inflow, |simulation, hidden| {
        sign_header(simulation, Header { outflow: 1, ..hidden })
    })
}

#[test]
fn payer_with_split_locks_keeps_them_and_leaves_by_the_ledger() -> Outcome {
    let mut simulation = start_network(create_config(4, 1))?;
    simulation.certify_publicly(&[])?;
    // A skip is not evidence, so this split blocks the chain without a slash.
    let payment = simulation.propose_next_batch(&[(PAYEE, AMOUNT)], &[PAYEE])?;
    let skip = simulation.propose_next_batch(&[], &ENDORSERS[..1])?;
    for (holder, held, conflicting) in [(PAYEE, &payment, &skip), (ENDORSERS[0], &skip, &payment)] {
        simulation.propose_bundle(BYZANTINE, conflicting.batches.clone(), &[holder]);
        simulation.run_for(300)?;
        assert_eq!(simulation.get_lock(holder, BYZANTINE).as_ref(), held.batches.first());
    }
    simulation.submit_as_member(BYZANTINE, Transaction::CloseAccount);
    simulation.wait_for("the release of the funds beyond the locked payment", |simulation| {
        simulation.ledger.view().get_account(BYZANTINE).released == u128::from(DEPOSIT - AMOUNT)
    })?;
    simulation.finish()
}

#[test]
fn conflict_has_one_outcome_before_and_after_pruning_and_settlement() -> Outcome {
    for rotation in 0..HONEST_MEMBERS.len() {
        let mut config = create_config(4, 1);
        config.tuning.recent_bytes = 0;
        let mut simulation = start_network(config)?;
        simulation.certify_publicly(&[])?;
        let cut = simulation.checker.chains.cut().clone();
        let conflicting = simulation.create_batch(&cut, BYZANTINE, &[(ENDORSERS[0], AMOUNT)]);
        simulation.certify_publicly(&[(PAYEE, AMOUNT)])?;
        simulation.certify_publicly(&[(PAYEE, AMOUNT)])?;
        // One member sees the conflicting header before the first settlement, and the others after later ones.
        for &member in HONEST_MEMBERS.iter().cycle().skip(rotation).take(HONEST_MEMBERS.len()) {
            let bundle = simulation.propose_bundle(BYZANTINE, vec![conflicting.clone()], &[member]);
            simulation.run_for(simulation.config.parameters.settlement_interval_ms + 5_000)?;
            assert!(simulation.create_certificate(&bundle).is_none());
        }
        simulation.wait_for_settled_balance(PAYEE, DEPOSIT + 2 * AMOUNT)?;
        simulation.wait_for_settled_balance(ENDORSERS[0], DEPOSIT)?;
        simulation.finish()?;
    }
    Ok(())
}
