//! Light nodes with dishonest gateways, lost archives and copied memory.

use kupari_protocol::api::{FeedRequest, QueueRequest};
use kupari_protocol::message::{AggregationMessage, LightMessage};
use kupari_protocol::{MemberState, PeerMessage};
use kupari_types::{AccountId, Head, Receipt};

use super::{BYZANTINE, TIMEOUT_MS, create_config, start_network};
use crate::Config;
use crate::disk::DiskImage;
use crate::light_nodes::{MachineId, Reader};
use crate::report::{Outcome, require};
use crate::simulation::Simulation;

const FIRM: AccountId = AccountId::FIRST_LIGHT;
const OTHER_FIRM: AccountId = AccountId(FIRM.0 + 1);
/// Their first machines.
const PAYER: MachineId = 0;
const PAYEE: MachineId = 1;

/// Starts two light nodes. Members have at most `node_count` nodes.
fn start_light_nodes(mut config: Config, node_count: u8) -> Outcome<Simulation> {
    config.members.iter_mut().for_each(|it| it.node_count = it.node_count.min(node_count));
    config.tuning.details_timeout_ms = 5_000;
    let mut simulation = start_network(config.with_light_nodes(2))?;
    simulation.light_nodes.filter = Some(Box::new(|_, _| true));
    Ok(simulation)
}

impl Simulation {
    /// Repeats a payment of [`FIRM`] until `machine` reports it as saved, and returns its sequence number.
    fn repeat_until_saved(&mut self, machine: MachineId, index: usize) -> Outcome<u64> {
        let client = self.light_nodes.clients.get_mut(&FIRM).expect("it has a node");
        let earlier = client.payments[index].outcome.take();
        let end_ms = self.queue.now_ms() + TIMEOUT_MS;
        while self.get_light_outcome(index).is_none() {
            require!(self.queue.now_ms() < end_ms, Progress, "payment {index} is not saved");
            self.submit_light_payment(machine, index);
            self.run_for(50)?;
        }
        let sequence = self.get_light_outcome(index).expect("checked above");
        assert!(earlier.is_none_or(|earlier| earlier == Ok(sequence)), "paid twice");
        Ok(sequence)
    }

    fn get_light_outcome(&self, index: usize) -> Option<u64> {
        self.light_nodes.clients[&FIRM].payments[index].outcome.map(|it| it.expect("it is saved"))
    }

    /// Has [`FIRM`] pay [`OTHER_FIRM`], and returns the index of the saved payment.
    fn pay_other_firm(&mut self) -> Outcome<usize> {
        let index = self.add_light_payment(FIRM, OTHER_FIRM, 5);
        self.repeat_until_saved(PAYER, index).map(|_| index)
    }

    fn wait_for_reader(
        &mut self,
        machine: MachineId,
        condition: impl Fn(&Reader) -> bool,
    ) -> Outcome {
        self.wait_for("the state of a light node", |simulation| {
            let process = simulation.light_nodes.machines[machine].process.as_ref();
            process.is_some_and(|process| condition(&process.reader))
        })
    }

    /// Makes every gateway pass uploads only to the archives of the first `member_count` members.
    fn limit_archives(&mut self, member_count: usize) {
        self.light_nodes.filter = Some(Box::new(move |_, message| {
            if let LightMessage::Submit { archives, .. } | LightMessage::Store { archives, .. } =
                message
            {
                archives.retain(|member| member.index() < member_count);
            }
            true
        }));
    }

    fn check_light_accounts(&mut self) -> Outcome {
        self.wait_until(TIMEOUT_MS, |simulation| simulation.check_light_nodes())
    }
}

#[test]
fn payment_is_not_saved_while_gateways_drop_its_texts_and_its_details_arrive_late() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    simulation.pay_other_firm()?;
    simulation.limit_archives(0);
    let index = simulation.add_light_payment(FIRM, OTHER_FIRM, 7);
    simulation.submit_light_payment(PAYER, index);
    simulation.wait_for_reader(PAYEE, |reader| reader.range_count == 1)?;
    simulation.submit_light_payment(PAYER, index);
    simulation.run_for(1_000)?;
    assert_eq!(simulation.get_light_outcome(index), None);

    simulation.limit_archives(4);
    simulation.repeat_until_saved(PAYER, index)?;
    simulation.replace_light_disk(PAYER, DiskImage::default());
    simulation.repeat_until_saved(PAYER, index)?;
    simulation.check_light_accounts()
}

#[test]
fn payee_leaves_a_gateway_that_drops_its_queries_for_late_details() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    simulation.pay_other_firm()?;
    simulation.check_light_accounts()?;
    let mut dishonest = None;
    simulation.light_nodes.filter = Some(Box::new(move |gateway, message| {
        !matches!(message, LightMessage::Query(_)) || *dishonest.get_or_insert(gateway) != gateway
    }));
    simulation.pay_other_firm()?;
    simulation.wait_for_reader(PAYEE, |reader| reader.range_count == 1)?;
    simulation.check_light_accounts()
}

#[test]
fn id_that_a_copy_cancels_before_it_accepts_it_has_one_event() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    let copy = simulation.add_machine(FIRM, DiskImage::default());
    let index = simulation.add_light_payment(FIRM, OTHER_FIRM, 2 * crate::light::LIGHT_DEPOSIT);
    simulation.run_for(5_000)?;
    simulation.submit_light_payment(PAYER, index);
    simulation.run_for(5_000)?;
    simulation.cancel_light_payment(copy, index);
    simulation.run_for(30_000)?;
    simulation.submit_light_payment(copy, index);
    simulation.run_for(30_000)?;
    [PAYER, copy]
        .into_iter()
        .try_for_each(|it| simulation.wait_for_reader(it, |reader| reader.failed_ids.len() == 1))
}

#[test]
fn homes_that_a_gateway_has_left_out_are_refilled() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    simulation.crash_machine(PAYEE, u64::MAX);
    simulation.limit_archives(2);
    let indexes = (0..70).map(|_| simulation.pay_other_firm()).collect::<Outcome<Vec<_>>>()?;
    simulation.limit_archives(4);
    simulation.run_for(20_000)?;
    simulation.light_nodes.archives.retain(|&host, _| host == 3);
    [PAYER, PAYEE]
        .into_iter()
        .for_each(|it| simulation.replace_light_disk(it, DiskImage::default()));
    indexes
        .into_iter()
        .try_for_each(|index| simulation.repeat_until_saved(PAYER, index).map(drop))?;
    simulation.check_light_accounts()
}

#[test]
fn spares_replace_silent_homes() -> Outcome {
    let mut simulation = start_light_nodes(create_config(10, 0), 1)?;
    let homes = kupari_protocol::list_homes(&simulation.membership, FIRM);
    simulation.set_filter(move |from, to, message| {
        !matches!(message, PeerMessage::Light(_)) || !homes.contains(&to) && !homes.contains(&from)
    });
    let index = simulation.pay_other_firm()?;
    simulation.replace_light_disk(PAYER, DiskImage::default());
    simulation.repeat_until_saved(PAYER, index)?;
    simulation.check_light_accounts()
}

#[test]
fn archives_outlast_a_failover_of_every_member() -> Outcome {
    for are_siblings_informed in [true, false] {
        let mut simulation = start_light_nodes(create_config(4, 0), 3)?;
        simulation.crash_machine(PAYEE, u64::MAX);
        if !are_siblings_informed {
            simulation.network.sibling_filter =
                |message| !matches!(message, kupari_protocol::SiblingMessage::ArchiveTasks(_));
        }
        simulation.pay_other_firm()?;
        simulation.crash_machine(PAYER, u64::MAX);
        simulation.run_for(100)?;
        simulation.network.sibling_filter = |_| true;
        let leaders = Vec::from_iter((0..4).filter_map(|it| simulation.find_leader(AccountId(it))));
        leaders.iter().for_each(|&host| simulation.crash_process(host));
        simulation.run_for(3_000)?;
        for &host in leaders.iter().filter(|_| !are_siblings_informed) {
            simulation.start_process(host)?;
        }
        simulation.replace_light_disk(PAYEE, DiskImage::default());
        simulation.wait_for_reader(PAYEE, |reader| reader.details.len() == 1)?;
    }
    Ok(())
}

#[test]
fn operator_retires_only_the_ids_of_the_missing_batches() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    let first = simulation.pay_other_firm()?;
    simulation.limit_archives(0);
    simulation.add_light_payment(FIRM, OTHER_FIRM, 7);
    simulation.submit_light_payment(PAYER, first + 1);
    simulation.run_for(500)?;
    simulation.limit_archives(4);
    // The second loss meets the same gap, and batches behind it.
    let mut indexes = vec![first];
    for _ in 0..2 {
        simulation.replace_light_disk(PAYER, DiskImage::default());
        simulation.wait_for_reader(PAYER, Reader::needs_operator)?;
        simulation.run_for(1_500)?;
        simulation.resume_light_node(PAYER);
        for &index in &indexes {
            simulation.repeat_until_saved(PAYER, index)?;
        }
        indexes.extend([simulation.pay_other_firm()?, simulation.pay_other_firm()?]);
    }
    simulation.check_light_accounts()
}

#[test]
fn forgotten_batch_that_a_seal_executes_is_not_paid_again() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    simulation.pay_other_firm()?;
    // Members lock the batch, and never certify it.
    let forgotten_index = simulation.get_certified_index(FIRM) + 1;
    simulation.set_filter(|_, to, message| {
        to.index() < 2
            || !matches!(message, PeerMessage::Aggregation(AggregationMessage::Bundle(_)))
    });
    let index = simulation.add_light_payment(FIRM, OTHER_FIRM, 7);
    simulation.submit_light_payment(PAYER, index);
    simulation.wait_for("a lock", |it| it.get_lock(AccountId(0), FIRM).is_some())?;
    simulation.replace_light_disk(PAYER, DiskImage::default());
    simulation.set_filter(|_, _, message| !matches!(message, PeerMessage::Aggregation(_)));
    simulation.repeat_until_saved(PAYER, index)?;
    assert!(simulation.get_certified_index(FIRM) > forgotten_index, "the chain is sealed");
    simulation.network.filter = None;
    simulation.pay_other_firm()?;
    simulation.check_light_accounts()
}

#[test]
fn memory_image_that_is_resumed_twice_is_not_slashed() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    simulation.pay_other_firm()?;
    simulation.run_for(500)?;
    let machines = [PAYER, simulation.clone_machine(PAYER)?];
    for (machine, day_count) in machines.into_iter().zip([20, 21]) {
        simulation.light_nodes.machines[machine].clock_offset_ms = day_count * 86_400_000;
        simulation.close_light_link(machine);
    }
    simulation.run_for(300)?;
    let indexes = [7, 9].map(|amount| simulation.add_light_payment(FIRM, OTHER_FIRM, amount));
    for (machine, index) in machines.into_iter().zip(indexes) {
        simulation.submit_light_payment(machine, index);
    }
    for (machine, index) in machines.into_iter().zip(indexes) {
        simulation.call_light_node(machine, QueueRequest::Confirm { id: index.to_string() }.into());
        simulation.repeat_until_saved(machine, index)?;
    }
    simulation.run_for(5_000)?;
    simulation.check_light_accounts()
}

#[test]
fn payee_shows_members_a_hidden_certificate() -> Outcome {
    let mut config = create_config(4, 1);
    config.tuning.finish_delay_ms = u32::MAX.into();
    let mut simulation = start_light_nodes(config, 1)?;
    simulation.certify_publicly(&[])?;
    let endorsers = Vec::from_iter(simulation.iter_honest_members());
    let bundle = simulation.propose_next_batch(&[(FIRM, 5)], &endorsers)?;
    let (batch, certified) = (&bundle.batches[0], simulation.get_certified_header(&bundle));
    let head = Head { certified, signature: batch.signed().signature };
    let receipt = Receipt::new(head, batch, FIRM).expect("the batch has its totals");
    simulation.call_light_node(PAYER, FeedRequest::ImportReceipt(receipt.into()).into());
    simulation.wait_for("the ledger to accept the payment", |simulation| {
        simulation.ledger.server.contract().accepted_cut().get_totals(BYZANTINE).get(FIRM) == 5
    })?;
    simulation.wait_for_reader(PAYER, |reader| reader.totals.contains_key(&BYZANTINE))
}

#[test]
fn payments_are_prompt_while_a_rolled_back_member_abstains() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    simulation.pay_other_firm()?;
    assert!(simulation.checker.permit_rollback(AccountId(0)));
    simulation.replace_disk(0, DiskImage::default());
    simulation.start_process(0)?;
    simulation.light_nodes.machines[PAYER].gateway = Some(AccountId(1));
    simulation.close_light_link(PAYER);
    // The members have all named a later block for long, and the light account has not.
    simulation.run_for(20_000)?;
    for _ in 0..40 {
        let start_ms = simulation.queue.now_ms();
        simulation.pay_other_firm()?;
        assert!(simulation.queue.now_ms() - start_ms < 1_000);
        simulation.run_for(1_000)?;
    }
    simulation.check_light_accounts()
}

impl Simulation {
    /// Wipes member 0, and waits until it has the head of its chain again.
    fn wipe_first_member(&mut self) -> Outcome {
        assert!(self.checker.permit_rollback(AccountId(0)));
        self.replace_disk(0, DiskImage::default());
        self.start_process(0)?;
        self.wait_for("the recovery of the member", |simulation| {
            simulation.get_first_state().is_some_and(MemberState::has_forgotten_ids)
        })
    }

    fn get_first_state(&self) -> Option<&MemberState> {
        Some(self.hosts[0].process.as_ref()?.node.get_committed_state())
    }

    /// Waits until member 0 has its ids back, or has reported that some are lost. Returns which.
    fn wait_for_returned_ids(&mut self) -> Outcome<bool> {
        self.wait_for("the payee's answer", |simulation| {
            let state = simulation.get_first_state();
            state.is_some_and(|it| !it.has_forgotten_ids() || !it.unrecovered().is_empty())
        })?;
        Ok(self.get_first_state().is_some_and(|state| state.unrecovered().is_empty()))
    }
}

#[test]
fn wiped_member_gets_its_ids_back_when_its_light_payee_returns() -> Outcome {
    let mut simulation = start_light_nodes(create_config(4, 0), 1)?;
    (0..120).try_for_each(|_| simulation.pay_and_wait(AccountId(0), FIRM).map(drop))?;
    simulation.run_for(2_000)?;
    simulation.crash_machine(PAYER, simulation.queue.now_ms() + 30_000);
    simulation.wipe_first_member()?;
    assert!(simulation.wait_for_returned_ids()?);
    simulation.pay_and_wait(AccountId(0), FIRM).map(drop)
}

#[test]
#[should_panic(expected = "the ids are lost")]
fn wiped_member_keeps_the_ids_that_its_light_payee_has_not_fetched() {
    let mut simulation = start_light_nodes(create_config(4, 0), 1).unwrap();
    simulation.crash_machine(PAYER, simulation.queue.now_ms() + 30_000);
    simulation.pay_and_wait(AccountId(0), FIRM).unwrap();
    simulation.wipe_first_member().unwrap();
    assert!(simulation.wait_for_returned_ids().unwrap(), "the ids are lost");
}

#[test]
#[should_panic(expected = "the node needs its operator")]
fn light_node_keeps_the_ids_of_a_certified_batch_that_no_archive_has() {
    let mut simulation = start_light_nodes(create_config(4, 0), 1).unwrap();
    simulation.pay_other_firm().unwrap();
    simulation.limit_archives(0);
    let index = simulation.add_light_payment(FIRM, OTHER_FIRM, 7);
    simulation.submit_light_payment(PAYER, index);
    simulation.wait_for_reader(PAYEE, |reader| reader.range_count == 1).unwrap();
    simulation.replace_light_disk(PAYER, DiskImage::default());
    simulation.run_for(60_000).unwrap();
    let process = simulation.light_nodes.machines[PAYER].process.as_ref().unwrap();
    assert!(!process.reader.needs_operator(), "the node needs its operator");
}
