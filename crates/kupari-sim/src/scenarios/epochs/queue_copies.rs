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
    simulation.wait_for("the requeue", |it| it.count_unfinished_payments(sibling) == 1)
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
