//! A payer that starts while clocks are wrong, and sources are down, late or Byzantine.

use std::cell::RefCell;
use std::rc::Rc;

use kupari_protocol::PeerMessage;
use kupari_protocol::api::{
    DEFAULT_EXPIRY_MS, EventBody, Failure, FundsPolicy, PaymentOptions, PaymentStatus, Priority,
};
use kupari_protocol::message::ClockMessage;
use kupari_types::AccountId;
use kupari_types::ledger::DAY_MS;

use super::{DEPOSIT, create_config, start_network};
use crate::byzantine::Behavior;
use crate::client::AMOUNT_UNIT;
use crate::report::Outcome;
use crate::simulation::{START_UNIX_MS, Simulation};

const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(1);
/// In a list of sources, whose other values are member indexes.
const LEDGER: usize = usize::MAX;
const HOUR_MS: i64 = 3_600_000;
const TWO_DAYS_MS: i64 = 2 * DAY_MS as i64;
const UNFUNDED_UNIT_COUNT: u64 = DEPOSIT / AMOUNT_UNIT + 1;

#[derive(Clone, Copy, Debug)]
struct Faults {
    member_count: usize,
    wrong_sources: &'static [usize],
    offset_ms: i64,
    stopped_sources: &'static [usize],
}

/// In each of these, a restarted payer must learn the true time.
fn list_tolerated_faults() -> impl Iterator<Item = Faults> {
    let cases: [(_, &[_], _, &[_]); _] = [
        (4, &[0], HOUR_MS, &[]),
        (4, &[0, LEDGER], TWO_DAYS_MS, &[]),
        (4, &[0], HOUR_MS, &[LEDGER]),
        (4, &[0], TWO_DAYS_MS, &[3, LEDGER]),
        (4, &[1], TWO_DAYS_MS, &[3, LEDGER]),
        (3, &[0], 20_000, &[2]),
        (3, &[1], TWO_DAYS_MS, &[2]),
        (2, &[1], TWO_DAYS_MS, &[]),
        (7, &[0, 2], TWO_DAYS_MS, &[5, 6, LEDGER]),
    ];
    cases.into_iter().flat_map(|(member_count, wrong_sources, offset_ms, stopped_sources)| {
        [offset_ms, -offset_ms].map(|offset_ms| Faults {
            member_count,
            wrong_sources,
            offset_ms,
            stopped_sources,
        })
    })
}

/// Each member has one node, whose host has the member's index.
fn start_single_nodes(member_count: usize) -> Outcome<Simulation> {
    let mut config = create_config(member_count, 0);
    config.members.iter_mut().for_each(|member| member.node_count = 1);
    config.parameters.closing_window_blocks = 3_600;
    start_network(config)
}

impl Simulation {
    fn get_true_ms(&self) -> u64 {
        START_UNIX_MS + self.queue.now_ms()
    }

    fn restart_payer(&mut self, faults: Faults) -> Outcome {
        println!("{faults:?}");
        self.crash_member(PAYER);
        for &source in faults.wrong_sources {
            match source {
                LEDGER => self.ledger.clock_offset_ms = faults.offset_ms,
                host => self.hosts[host].clock_offset_ms = faults.offset_ms,
            }
        }
        for &source in faults.stopped_sources {
            match source {
                LEDGER => self.ledger.is_down = true,
                host => self.crash_process(host),
            }
        }
        self.start_member(PAYER)
    }

    /// Returns the index of the payment, which the client submits until it is finished.
    fn add_payment(&mut self, unit_count: u64, options: PaymentOptions) -> usize {
        let client = &mut self.groups[PAYER.index()].client;
        let index = client.add_payment(PAYEE, unit_count);
        client.payments[index].request.options = options.into();
        self.submit_payments(PAYER.index(), &[index]);
        index
    }

    fn get_payment_status(&self, index: usize) -> Option<PaymentStatus> {
        self.groups[PAYER.index()].client.payments[index].status
    }

    /// Waits until the payment at `index` is saved or has failed, and returns the failure.
    fn wait_for_outcome(&mut self, index: usize) -> Outcome<Option<Failure>> {
        self.wait_for("a final status", |simulation| {
            simulation.groups[PAYER.index()].client.payments[index].get_rank() >= 3
        })?;
        Ok(match self.get_payment_status(index) {
            Some(PaymentStatus::Failed(failure)) => Some(failure),
            _ => None,
        })
    }

    /// Of two payments that are due for the same two seconds, the funded one must be paid and the
    /// other must expire. The checker compares both with the true time.
    fn check_short_window(&mut self) -> Outcome {
        let options = PaymentOptions {
            process_after_ms: Some(self.get_true_ms() + 8_000),
            expires_at_ms: Some(self.get_true_ms() + 10_000),
            ..PaymentOptions::default()
        };
        let [funded, unfunded] = [1, UNFUNDED_UNIT_COUNT]
            .map(|unit_count| self.add_payment(unit_count, options.clone()));
        assert_eq!(self.wait_for_outcome(funded)?, None);
        assert_eq!(self.wait_for_outcome(unfunded)?, Some(Failure::Expired));
        Ok(())
    }

    /// Queues a payment that becomes due and then expires while its payer is down.
    fn expire_payment_during_outage(&mut self) -> Outcome<usize> {
        let options = PaymentOptions {
            process_after_ms: Some(self.get_true_ms() + 2_000),
            expires_at_ms: Some(self.get_true_ms() + 3_000),
            ..PaymentOptions::default()
        };
        let index = self.add_payment(1, options);
        self.run_for(1_000)?;
        // The call may be one that waits for a second.
        self.wait_for("the acceptance", |simulation| {
            simulation.get_payment_status(index).is_some()
        })?;
        assert!(matches!(self.get_payment_status(index), Some(PaymentStatus::Queued { .. })));
        self.crash_member(PAYER);
        Ok(index)
    }

    #[track_caller]
    fn assert_events_have_true_times(&self) {
        for event in self.groups[PAYER.index()].client.feed.events() {
            assert!(
                (START_UNIX_MS..self.get_true_ms() + 1_000).contains(&event.time_ms),
                "{event:?}"
            );
        }
    }
}

#[test]
fn payments_become_due_and_expire_in_true_time() -> Outcome {
    list_tolerated_faults().try_for_each(|faults| {
        let mut simulation = start_single_nodes(faults.member_count)?;
        simulation.restart_payer(faults)?;
        simulation.check_short_window()?;
        simulation.assert_events_have_true_times();
        Ok(())
    })
}

#[test]
fn payment_that_expired_while_its_payer_was_down_is_not_paid() -> Outcome {
    list_tolerated_faults().try_for_each(|faults| {
        let mut simulation = start_single_nodes(faults.member_count)?;
        let index = simulation.expire_payment_during_outage()?;
        simulation.run_for(2_000)?;
        simulation.restart_payer(faults)?;
        assert_eq!(simulation.wait_for_outcome(index)?, Some(Failure::Expired));
        Ok(())
    })
}

#[test]
fn delayed_answers_do_not_pay_an_expired_payment() -> Outcome {
    for (offset_ms, delay_ms) in [(0, 3_000), (0, 15_000), (-HOUR_MS, 15_000)] {
        let mut simulation = start_single_nodes(4)?;
        let index = simulation.expire_payment_during_outage()?;
        let answers = Rc::new(RefCell::new(Vec::new()));
        let withheld_answers = answers.clone();
        simulation.set_filter(move |from, to, message| {
            let is_withheld = to == PAYER
                && matches!(message, PeerMessage::Clock(ClockMessage::TimeAnswer { .. }));
            withheld_answers.borrow_mut().extend(is_withheld.then(|| (from, message.clone())));
            !is_withheld
        });
        let faults =
            Faults { member_count: 4, wrong_sources: &[0], offset_ms, stopped_sources: &[LEDGER] };
        simulation.restart_payer(faults)?;
        // These were read while the payment was due or about to be.
        simulation.run_for(1_500)?;
        let early_answers = answers.take();
        simulation.run_for(delay_ms)?;
        simulation.network.filter = None;
        for (from, answer) in early_answers {
            simulation.send_on_link(from.index(), PAYER, answer, 0);
        }
        simulation.set_filter(|_, _, message| {
            !matches!(message, PeerMessage::Clock(ClockMessage::TimeAnswer { .. }))
        });
        assert_eq!(simulation.wait_for_outcome(index)?, Some(Failure::Expired));
    }
    Ok(())
}

/// The payer's leader is paused while a payment expires and its funds arrive, and loses that time on
/// both clocks.
fn expire_payment_during_hidden_pause(
    mut simulation: Simulation,
    pauses_siblings: bool,
) -> Outcome {
    const PAUSE_MS: u64 = 30_000;
    simulation.run_for(10_000)?;
    let expires_at_ms = Some(simulation.get_true_ms() + PAUSE_MS / 2);
    let options = PaymentOptions { expires_at_ms, ..PaymentOptions::default() };
    let index = simulation.add_payment(UNFUNDED_UNIT_COUNT, options);
    simulation.run_for(2_000)?;
    let mut hosts = Vec::from_iter(simulation.get_hosts(PAYER));
    hosts.retain(|&host| pauses_siblings || Some(host) == simulation.find_leader(PAYER));
    hosts.iter().for_each(|&host| simulation.set_paused(host, true));
    simulation.run_for(PAUSE_MS - 1_000)?;
    let payee = &mut simulation.groups[PAYEE.index()].client;
    let funds_index = payee.add_payment(PAYER, 2);
    simulation.submit_payments(PAYEE.index(), &[funds_index]);
    simulation.run_for(1_000)?;
    for host in hosts {
        simulation.hide_pause(host, PAUSE_MS);
        simulation.set_paused(host, false);
    }
    assert_eq!(simulation.wait_for_outcome(index)?, Some(Failure::Expired));
    Ok(())
}

#[test]
fn payment_that_expires_during_a_hidden_pause_of_its_leader_is_not_paid() -> Outcome {
    for member_count in [3, 4, 7] {
        expire_payment_during_hidden_pause(start_single_nodes(member_count)?, false)?;
    }
    expire_payment_during_hidden_pause(start_network(create_config(4, 0))?, false)
}

/// A known issue: a leader with siblings relies on them to replace it.
#[test]
#[should_panic(expected = "PaymentTime")]
fn payment_that_expires_during_a_hidden_pause_of_every_node_is_not_paid() {
    expire_payment_during_hidden_pause(start_network(create_config(4, 0)).unwrap(), true).unwrap();
}

#[test]
fn long_confirmation_of_the_clock_keeps_the_order_of_priorities() -> Outcome {
    let mut simulation = start_single_nodes(4)?;
    simulation.run_for(10_000)?;
    simulation.ledger.is_down = true;
    simulation.set_filter(|_, _, message| {
        !matches!(message, PeerMessage::Clock(ClockMessage::TimeAnswer { .. }))
    });
    let expires_at_ms = Some(simulation.get_true_ms() + DAY_MS);
    let mut indexes = Vec::new();
    for priority in [Priority::Low, Priority::High] {
        let options = PaymentOptions { priority, expires_at_ms, ..PaymentOptions::default() };
        indexes.push(simulation.add_payment(UNFUNDED_UNIT_COUNT * 2 / 3, options));
        simulation.run_for(2_000)?;
    }
    simulation.network.filter = None;
    assert_eq!(simulation.wait_for_outcome(indexes[1])?, None);
    Ok(())
}

#[test]
fn default_expiry_counts_from_the_first_synchronization() -> Outcome {
    for (offset_ms, is_restarted) in
        [(-TWO_DAYS_MS, false), (TWO_DAYS_MS, false), (TWO_DAYS_MS, true)]
    {
        let mut simulation = start_network(create_config(4, 0))?;
        simulation.ledger.is_down = true;
        simulation.set_filter(|_, to, _| to != PAYER);
        for host in simulation.get_hosts(PAYER) {
            simulation.hosts[host].clock_offset_ms = offset_ms;
        }
        simulation.crash_process(simulation.find_leader(PAYER).unwrap());
        let index = simulation.add_payment(UNFUNDED_UNIT_COUNT, PaymentOptions::default());
        let get_expiry = |simulation: &Simulation| match simulation.get_payment_status(index)? {
            PaymentStatus::Queued { expires_at_ms, .. } => Some(expires_at_ms),
            status => panic!("status is {status:?}"),
        };
        simulation.wait_for("the acceptance", |simulation| get_expiry(simulation).is_some())?;
        assert_eq!(get_expiry(&simulation), Some(None));
        if is_restarted {
            simulation.crash_member(PAYER);
        }
        simulation.start_member(PAYER)?;
        simulation.network.filter = None;
        let healed_ms = simulation.get_true_ms();
        simulation.wait_for("the anchor", |simulation| get_expiry(simulation) != Some(None))?;
        let anchor_ms = get_expiry(&simulation).flatten().unwrap() - DEFAULT_EXPIRY_MS;
        assert!((healed_ms - 1_000..simulation.get_true_ms() + 1_000).contains(&anchor_ms));
    }
    Ok(())
}

#[test]
fn members_that_answer_falsely_or_late_move_no_payment() -> Outcome {
    let mut config = create_config(7, 0);
    config.parameters.closing_window_blocks = 3_600;
    for member in &mut config.members[5..] {
        (member.node_count, member.behaviors) = (1, vec![Behavior::LieAboutTime]);
    }
    let mut simulation = start_network(config)?;
    simulation.ledger.is_down = true;
    [3, 4].into_iter().for_each(|member| simulation.crash_member(AccountId(member)));
    for _ in 0..8 {
        simulation.crash_member(PAYER);
        simulation.start_member(PAYER)?;
        simulation.check_short_window()?;
    }
    assert!(simulation.report.counts["attack: false or late time"] > 0);
    Ok(())
}

#[test]
fn silent_sources_do_not_delay_the_first_payment_after_a_start() -> Outcome {
    let cases: [(_, &[_]); _] = [(3, &[2, LEDGER]), (4, &[3, LEDGER]), (7, &[5, 6, LEDGER])];
    for (member_count, stopped_sources) in cases {
        let mut simulation = start_single_nodes(member_count)?;
        let faults = Faults { member_count, wrong_sources: &[], offset_ms: 0, stopped_sources };
        simulation.restart_payer(faults)?;
        let start_ms = simulation.queue.now_ms();
        simulation.pay_and_wait(PAYER, PAYEE)?;
        let duration_ms = simulation.queue.now_ms() - start_ms;
        assert!(duration_ms <= 3_000, "duration_ms is {duration_ms}");
    }
    Ok(())
}

#[test]
fn wrong_clock_beside_silent_sources_does_not_delay_the_first_payment_after_a_start() -> Outcome {
    for (wrong_sources, offset_ms) in
        [(&[0], TWO_DAYS_MS), (&[1], TWO_DAYS_MS), (&[1], -TWO_DAYS_MS)]
    {
        let mut simulation = start_single_nodes(4)?;
        let stopped_sources = &[3, LEDGER];
        simulation.restart_payer(Faults {
            member_count: 4,
            wrong_sources,
            offset_ms,
            stopped_sources,
        })?;
        let start_ms = simulation.queue.now_ms();
        simulation.pay_and_wait(PAYER, PAYEE)?;
        let duration_ms = simulation.queue.now_ms() - start_ms;
        assert!(duration_ms <= 3_000, "duration_ms is {duration_ms}");
    }
    Ok(())
}

#[test]
fn payments_continue_when_the_clock_of_the_leader_steps() -> Outcome {
    let mut simulation = start_network(create_config(4, 0))?;
    let leader = simulation.find_leader(PAYER).unwrap();
    for offset_ms in [2 * TWO_DAYS_MS, -2 * TWO_DAYS_MS, 0] {
        simulation.hosts[leader].clock_offset_ms = offset_ms;
        simulation.pay_and_wait(PAYER, PAYEE)?;
        simulation.pay_and_wait(PAYEE, PAYER)?;
        simulation.check_short_window()?;
        simulation.assert_events_have_true_times();
    }
    simulation.finish()
}

#[test]
fn fast_clock_of_an_isolated_run_leaves_no_funds_reserved() -> Outcome {
    let mut simulation = start_single_nodes(4)?;
    for unit_count in [2 * UNFUNDED_UNIT_COUNT, DEPOSIT / AMOUNT_UNIT - 1] {
        let options = PaymentOptions {
            process_after_ms: Some(simulation.get_true_ms() + HOUR_MS as u64),
            on_insufficient_funds: FundsPolicy::Refuse,
            ..PaymentOptions::default()
        };
        simulation.add_payment(unit_count, options);
    }
    simulation.run_for(1_000)?;
    simulation.set_filter(|_, to, _| to != PAYER);
    for offset_ms in [3 * HOUR_MS, 0] {
        let faults =
            Faults { member_count: 4, wrong_sources: &[0], offset_ms, stopped_sources: &[] };
        simulation.restart_payer(faults)?;
        simulation.run_for(8_000)?;
        simulation.network.filter = None;
    }
    simulation.pay_and_wait(PAYER, PAYEE).map(drop)
}

#[test]
fn event_of_a_rollback_has_the_true_time() -> Outcome {
    list_tolerated_faults()
        .filter(|it| it.member_count == 4 && it.wrong_sources == [0])
        .try_for_each(|faults| {
            let mut simulation = start_single_nodes(faults.member_count)?;
            assert!(simulation.checker.permit_rollback(PAYER));
            simulation.restart_payer(faults)?;
            simulation.hosts[PAYER.index()].process.as_mut().unwrap().node.note_restored_log();
            simulation.wait_for("member.rolled_back", |simulation| {
                let events = simulation.groups[PAYER.index()].client.feed.events();
                events.iter().any(|event| matches!(event.body, EventBody::RolledBack { .. }))
            })?;
            simulation.assert_events_have_true_times();
            Ok(())
        })
}
