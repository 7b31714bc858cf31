//! The copies of a sole writer's queue across changes of the committee and of its node key.

use kupari_types::ledger::OwnerAction;

use crate::report::Outcome;
use crate::scenarios::queue_copies::{HOLDERS, PAYER, is_copy_page, start_sole_writer};

#[test]
fn queued_payment_survives_the_departure_of_its_holders() -> Outcome {
    let (mut simulation, [writer, sibling]) = start_sole_writer()?;
    simulation.queue_unfunded_payment()?;
    for holder in HOLDERS {
        simulation.submit_as_owner(holder, OwnerAction::Leave)?;
        simulation.repeat_until("a departure", |it| !it.membership.committee.contains(holder))?;
        simulation.run_for(3_000)?;
        simulation.crash_member(holder);
    }
    simulation.wipe_sole_writer(writer);
    simulation.start_member(PAYER)?;
    simulation.wait_for_requeue(sibling)
}

/// Returns the length of the queue after its loss and a new key, while one holder is silent and after it has answered.
fn count_payments_around_a_silent_holder() -> Outcome<[usize; 2]> {
    let (mut simulation, [writer, sibling]) = start_sole_writer()?;
    simulation.queue_unfunded_payment()?;
    simulation.wipe_sole_writer(writer);
    simulation.set_filter(|from, _, message| from != HOLDERS[0] || !is_copy_page(message));
    simulation.rotate_keys(PAYER, 0)?;
    simulation.run_for(150_000)?;
    let early_count = simulation.count_unfinished_payments(sibling);
    simulation.network.filter = None;
    simulation.run_for(20_000)?;
    Ok([early_count, simulation.count_unfinished_payments(sibling)])
}

#[test]
fn copy_under_a_replaced_key_returns_once_more_than_f_holders_have_answered() -> Outcome {
    assert_eq!(count_payments_around_a_silent_holder()?, [0, 1]);
    Ok(())
}

#[test]
#[should_panic(expected = "the queued payment is lost")]
fn queue_of_a_sole_writer_survives_its_disk_a_new_key_and_a_silent_holder() {
    let [early_count, _] = count_payments_around_a_silent_holder().unwrap();
    assert_eq!(early_count, 1, "the queued payment is lost");
}

/// An open bug: see journal/bugs/replication/stale-sole-writer-flag.md.
#[test]
#[should_panic(expected = "the former sole writer has continued without its sibling")]
fn former_sole_writer_with_a_stale_flag_waits_for_its_sibling_after_a_new_key() {
    let leads_after_new_key = |is_flag_stale: bool| -> Outcome<bool> {
        let (mut simulation, [former_writer, sibling]) = start_sole_writer()?;
        let stale_table = simulation.hosts[former_writer].disk.durable.witness_table.clone();
        simulation.start_process(sibling)?;
        simulation.run_for(10_000)?;
        simulation.crash_process(former_writer);
        if is_flag_stale {
            simulation.hosts[former_writer].disk.durable.witness_table = stale_table;
        }
        simulation.queue_unfunded_payment()?;
        simulation.crash_process(sibling);
        simulation.change_key(PAYER, Some(1))?;
        simulation.run_for(30_000)?;
        simulation.checker.note_rollback(PAYER);
        simulation.hosts[former_writer].key_version = 1;
        simulation.start_process(former_writer)?;
        simulation.run_for(30_000)?;
        let process = simulation.hosts[former_writer].process.as_ref().unwrap();
        Ok(process.node.get_status().leader.is_some())
    };
    assert!(!leads_after_new_key(false).unwrap());
    assert!(
        !leads_after_new_key(true).unwrap(),
        "the former sole writer has continued without its sibling"
    );
}
