//! Locks and hidden certificates that meet a handover.

use kupari_protocol::message::AggregationMessage;
use kupari_types::MAX_LOCKED_HEADERS;
use kupari_types::ledger::FraudProof;
use kupari_types::legacy::SortedPayments;

use super::*;

const ENDORSERS: [AccountId; 4] = [AccountId(1), AccountId(3), AccountId(4), AccountId(5)];

/// Starts seven members, of which [`BYZANTINE`] hides a certificate that pays [`PAYEE`] its whole deposit.
fn start_with_hidden_certificate() -> Outcome<Simulation> {
    let mut simulation = start_with_cheater(7)?;
    let bundle = simulation.propose_next_batch(&[(PAYEE, DEPOSIT)], &ENDORSERS)?;
    assert!(simulation.create_certificate(&bundle).is_some());
    Ok(simulation)
}

#[test]
fn hidden_certificate_is_paid_when_its_payer_is_evicted_or_slashed() -> Outcome {
    for is_slashed in [false, true] {
        let mut simulation = start_with_hidden_certificate()?;
        if is_slashed {
            // The fork is above the hidden header, and unfunded.
            let cut = simulation.checker.chains.cut().clone();
            let fork = [1, 2].map(|it| {
                simulation.create_batch(&cut, BYZANTINE, &[(PAYER, it)]).signed().clone()
            });
            simulation.submit_as_member(
                PAYER,
                Transaction::SubmitFraudProof(FraudProof::DoubleSpend(fork.into())),
            );
            simulation.wait_for("the slashing", |it| {
                it.ledger.view().get_account(BYZANTINE).is_slashed
            })?;
        }
        simulation.pass_motion(Motion::Evict(BYZANTINE))?;
        simulation.wait_for_epoch(4)?;
        simulation.wait_for_settled_balance(PAYEE, 2 * DEPOSIT)?;
    }
    Ok(())
}

#[test]
fn hidden_certificate_of_a_full_window_is_paid_when_its_payer_is_evicted_or_slashed() -> Outcome {
    for is_slashed in [false, true] {
        let mut simulation = start_with_cheater(7)?;
        let cut = simulation.checker.chains.cut().clone();
        let mut payments = [(PAYEE, 1); MAX_LOCKED_HEADERS];
        payments[0].1 = DEPOSIT + 1 - MAX_LOCKED_HEADERS as u64;
        let bundles = simulation.lock_window(&payments, &ENDORSERS)?;
        assert!(simulation.create_certificate(&bundles[MAX_LOCKED_HEADERS - 1]).is_some());
        if is_slashed {
            let rival = simulation.create_batch(&cut, BYZANTINE, &[(PAYER, 1)]);
            let fork = [&rival, &bundles[0].batches[0]].map(|batch| batch.signed().clone());
            let proof = Transaction::SubmitFraudProof(FraudProof::DoubleSpend(fork.into()));
            simulation.submit_as_member(PAYER, proof);
        }
        simulation.pass_motion(Motion::Evict(BYZANTINE))?;
        simulation.wait_for_epoch(4)?;
        simulation.wait_for_settled_balance(PAYEE, 2 * DEPOSIT)?;
        assert_eq!(simulation.ledger.view().get_account(BYZANTINE).is_slashed, is_slashed);
    }
    Ok(())
}

#[test]
fn hidden_certificate_outlasts_a_handover_that_ends_the_abstention_of_its_signer() -> Outcome {
    let mut simulation = start_with_hidden_certificate()?;
    let signer = ENDORSERS[0];
    simulation.restore_member(signer, DiskImage::default())?;
    let get_abstention = |simulation: &Simulation| {
        let process = simulation.hosts[simulation.get_hosts(signer)[0]].process.as_ref();
        process.and_then(|process| process.node.get_committed_state().get_abstention_height())
    };
    simulation.wait_for("the abstention", |simulation| get_abstention(simulation).is_some())?;
    simulation.pass_motion(Motion::Evict(AccountId(6)))?;
    // The abstainer is not ready, so the smaller committee needs the cheater.
    simulation.repeat_until("the handover", |simulation| {
        simulation.submit_as_member(BYZANTINE, Transaction::Ready);
        simulation.membership.epoch() == 1
    })?;
    simulation.submit_as_member(
        BYZANTINE,
        Transaction::ReportHandover { epoch: 1, requests: Vec::new() },
    );
    simulation
        .wait_for("the end of the abstention", |simulation| get_abstention(simulation).is_none())?;
    assert_eq!(simulation.ledger.view().get_account(BYZANTINE).accepted_outflow, DEPOSIT.into());
    // The payee needs nobody else now.
    (3..7).chain([1]).for_each(|member| simulation.crash_member(AccountId(member)));
    simulation.wait_for_settled_balance(PAYEE, 2 * DEPOSIT)
}

#[test]
fn demanded_seal_waits_for_honest_members_that_all_miss_a_closing_window() -> Outcome {
    let mut simulation = start_with_hidden_certificate()?;
    simulation.pass_motion(Motion::SetFaultTolerance(3))?;
    simulation.wait_for("a demand", |it| !it.ledger.view().governance.demands.is_empty())?;
    let members = Vec::from_iter(simulation.iter_honest_members());
    members.iter().for_each(|&member| simulation.crash_member(member));
    let parameters = simulation.config.parameters;
    let block_count = DEMAND_BLOCK_COUNT + 2 * parameters.closing_window_blocks;
    simulation.run_for(block_count * parameters.block_interval_ms)?;
    assert!(simulation.ledger.view().get_account(BYZANTINE).seal.is_some());
    members.iter().try_for_each(|&member| simulation.start_member(member))?;
    simulation.wait_for_settled_balance(PAYEE, 2 * DEPOSIT)?;
    simulation.finish()
}

#[test]
fn lock_in_the_old_format_needs_no_seal_in_a_handover() -> Outcome {
    let mut simulation = start_network(create_config(7, 1))?;
    let header = simulation
        .checker
        .chains
        .cut()
        .get_tip(BYZANTINE)
        .with_legacy_child()
        .create_skip_header(0, [0; 16]);
    assert!(header.is_legacy());
    let batch = simulation.sign_batch(header, SortedPayments::new([]).into());
    simulation.propose_bundle(BYZANTINE, vec![batch], &ENDORSERS[..3]);
    simulation.pass_motion(Motion::SetFaultTolerance(3))?;
    simulation.run_for(100)?;
    assert!(simulation.get_lock(ENDORSERS[0], BYZANTINE).is_some());
    simulation.wait_for_epoch(2)?;
    assert_eq!(simulation.get_certified_index(BYZANTINE), 1);
    assert_eq!(simulation.list_generations(), [0; 7]);
    Ok(())
}

#[test]
fn locks_in_the_old_format_that_outlast_their_epoch_need_no_seal() -> Outcome {
    let (mut simulation, payers) = (start_network(create_config(14, 3))?, [0, 1, 2].map(AccountId));
    let (cut, endorsers) =
        (simulation.checker.chains.cut().clone(), [3, 4, 5, 6, 7].map(AccountId));
    // No lock is certified until the members have stopped signing epoch 0.
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Aggregation(AggregationMessage::Endorse { .. }))
    });
    let batches = payers.map(|payer| {
        let header = cut.get_tip(payer).with_legacy_child().create_skip_header(0, [0; 16]);
        simulation.sign_batch(header, SortedPayments::new([]).into())
    });
    simulation.propose_bundle(BYZANTINE, batches.into(), &endorsers);
    simulation.run_for(300)?;
    simulation.pass_motion(Motion::SetFaultTolerance(5))?;
    simulation.wait_for_epoch(1)?;
    simulation.run_for(3_000)?;
    assert!(payers.iter().all(|&payer| simulation.get_lock(endorsers[0], payer).is_some()));
    simulation.network.filter = None;
    simulation.wait_for_epoch(2)?;
    assert_eq!(payers.map(|payer| simulation.get_certified_index(payer)), [1; 3]);
    assert_eq!(simulation.list_generations(), [0; 14]);
    Ok(())
}
