//! The paths that prove a receipt once its signers are unbonded.

use super::*;

#[test]
fn payer_and_payee_get_the_path_of_each_header_across_failovers_and_a_seal() -> Outcome {
    let mut config = create_config(4, 0);
    config.members[PAYER.index()].node_count = 3;
    let (mut simulation, mut headers) = (start_network(config)?, Vec::new());
    // More than one history entry holds.
    for number in 0..140 {
        simulation.pay_and_wait(PAYER, PAYEE)?;
        headers.push(simulation.checker.chains.cut().get_head(PAYER).unwrap().header().clone());
        if number % 50 == 10 {
            let leader = simulation.find_leader(PAYER).expect("it has paid");
            simulation.crash_process(leader);
            simulation.start_process(leader)?;
        } else if number == 135 {
            simulation.submit_as_member(PAYER, Transaction::RequestSeal { generation: 0 });
            simulation.wait_for("the seal", |it| it.list_generations()[PAYER.index()] == 1)?;
        }
    }
    simulation.run_for(2_000)?;
    let head = headers.pop().expect("there are payments");
    for (header, member) in headers.iter().zip([PAYER, PAYEE].into_iter().cycle()) {
        simulation.request_ancestor_path(member, [header, &head]);
        simulation.run_for(200)?;
    }
    simulation.run_for(2_000)?;
    assert_eq!(simulation.report.counts["ancestor path verified"], headers.len() as u64);
    Ok(())
}
