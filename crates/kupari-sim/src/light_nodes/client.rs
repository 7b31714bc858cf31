//! The client of a light account, which calls every copy of its node and checks each answer against the earlier ones.

use std::collections::{BTreeMap, BTreeSet};

use kupari_protocol::Input;
use kupari_protocol::api::{
    AccountRequest, Cursor, Event, EventBody, EventStart, Failure, FeedRequest, HoldReason,
    PaymentRequest, PaymentStatus, PaymentView, QueueRequest, Request, RequestError, RequestId,
    Response, WaitingOn,
};
use kupari_types::{AccountId, Remittance};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::MachineId;
use crate::light::LIGHT_DEPOSIT;
use crate::report::{Outcome, require};
use crate::simulation::Simulation;

/// After the faults have ended, an operator leaves the archives this much time to answer.
const OPERATOR_DELAY_MS: u64 = 30_000;

pub(crate) struct LightPayment {
    pub request: PaymentRequest,
    /// The sequence number or the failure, once an answer has had one.
    pub outcome: Option<Result<u64, Failure>>,
    /// Whether it was unfinished when an operator retired the missing ids. It may have been paid, and is not repeated.
    pub is_retired: bool,
}

#[derive(Default)]
pub(crate) struct LightClient {
    /// The id of each is its index.
    pub payments: Vec<LightPayment>,
    /// Since when, after the faults, the node has asked for an operator.
    suspended_ms: Option<u64>,
    /// The finished payments that have been repeated since the faults have ended.
    repeated_count: usize,
}

/// The feed of one process from its start, and its latest status.
#[derive(Default)]
pub(crate) struct Reader {
    next_request_id: RequestId,
    /// The outstanding request for events.
    events_request_id: Option<RequestId>,
    cursor: Cursor,
    /// By payer, the total and the last sequence number.
    pub totals: BTreeMap<AccountId, (u64, u64)>,
    /// The id and the amount of each incoming payment with details, by payer and sequence number.
    pub details: BTreeMap<(AccountId, u64), (String, u64)>,
    pub range_count: usize,
    /// The ids whose failures have an event, except possible duplicates.
    pub failed_ids: BTreeSet<String>,
    pub waiting_on: Option<String>,
}

impl Reader {
    pub fn needs_operator(&self) -> bool {
        self.waiting_on.as_ref().is_some_and(|reason| reason.contains("kupari reconcile"))
    }

    fn check_event(&mut self, event: Event) -> Outcome {
        let (payer, sequences, amount) = match &event.body {
            &EventBody::Received { payer, sequence, amount, .. } => (payer, [sequence; 2], amount),
            EventBody::Missing(range) => {
                self.range_count += 1;
                (range.counterparty, [range.first_sequence, range.last_sequence], range.amount)
            }
            &EventBody::DetailsReceived { payer, sequence, .. } => (payer, [sequence; 2], 0),
            EventBody::Finished(PaymentView {
                status: PaymentStatus::Failed(failure),
                remittance,
                ..
            }) if *failure != Failure::PossibleDuplicate => {
                require!(
                    self.failed_ids.insert(remittance.id.clone()),
                    Feed,
                    "{event:?} is repeated"
                );
                return Ok(());
            }
            _ => return Ok(()),
        };
        let (total, last_sequence) = self.totals.entry(payer).or_default();
        if amount > 0 {
            let is_next = event.total == *total + amount && sequences[0] > *last_sequence;
            require!(is_next, Feed, "{event:?} follows total {total} and sequence {last_sequence}");
            (*total, *last_sequence) = (event.total, sequences[1]);
        }
        if let EventBody::Received { sequence, amount, remittance: Some(remittance), .. }
        | EventBody::DetailsReceived { sequence, amount, remittance, .. } = event.body
        {
            let earlier = self.details.insert((payer, sequence), (remittance.id, amount));
            require!(earlier.is_none(), Feed, "the details of {earlier:?} have two events");
        }
        Ok(())
    }
}

impl Simulation {
    pub fn call_light_node(&mut self, machine: MachineId, request: Request) -> Option<RequestId> {
        let reader = &mut self.find_light_process(machine)?.reader;
        reader.next_request_id += 1;
        let id = reader.next_request_id;
        self.deliver_light_input(machine, Input::Request { id, request });
        Some(id)
    }

    /// Returns the index of a new payment, which is not submitted yet.
    pub fn add_light_payment(&mut self, payer: AccountId, payee: AccountId, amount: u64) -> usize {
        let payments =
            &mut self.light_nodes.clients.get_mut(&payer).expect("it has a node").payments;
        let remittance = Remittance::new(payments.len().to_string(), String::new());
        let request = PaymentRequest { remittance, payee, amount, options: Default::default() };
        payments.push(LightPayment { request, outcome: None, is_retired: false });
        payments.len() - 1
    }

    pub fn submit_light_payment(&mut self, machine: MachineId, index: usize) {
        let client = &self.light_nodes.clients[&self.light_nodes.machines[machine].account];
        let payments = vec![client.payments[index].request.clone()];
        self.call_light_node(machine, QueueRequest::Submit { payments, wait_ms: 500 }.into());
    }

    pub fn cancel_light_payment(&mut self, machine: MachineId, index: usize) {
        let request = QueueRequest::Cancel { id: index.to_string(), may_cancel_withdrawal: true };
        self.call_light_node(machine, request.into());
    }

    /// Declares the unfinished ids retired, as an operator does.
    pub fn resume_light_node(&mut self, machine: MachineId) {
        let account = self.light_nodes.machines[machine].account;
        let client = self.light_nodes.clients.get_mut(&account).expect("it has a node");
        client.payments.iter_mut().for_each(|it| it.is_retired |= it.outcome.is_none());
        client.repeated_count = 0;
        self.report.increment("light account's missing ids retired");
        self.call_light_node(machine, QueueRequest::Reconcile { payee: account }.into());
    }

    pub(super) fn run_light_client(&mut self, id: MachineId) -> Outcome {
        let (machine, now_ms) = (&self.light_nodes.machines[id], self.queue.now_ms());
        let Some(process) = machine.process.as_ref().filter(|_| machine.resume_ms <= now_ms) else {
            return Ok(());
        };
        let (account, needs_operator) = (machine.account, process.reader.needs_operator());
        if process.reader.events_request_id.is_none() {
            let after = EventStart::Cursor(process.reader.cursor);
            let request = FeedRequest::GetEvents { after, limit: 1_000, wait_ms: 1_000 };
            let request_id = self.call_light_node(id, request.into());
            self.find_light_process(id).expect("found above").reader.events_request_id = request_id;
        }
        self.call_light_node(id, AccountRequest::GetMemberStatus.into());
        if !self.light_nodes.is_random {
            return Ok(());
        }
        let client = self.light_nodes.clients.get_mut(&account).expect("it has a node");
        let suspended_ms = client.suspended_ms.take().unwrap_or(now_ms);
        if needs_operator && self.is_healed {
            match suspended_ms + OPERATOR_DELAY_MS <= now_ms {
                true => self.resume_light_node(id),
                false => client.suspended_ms = Some(suspended_ms),
            }
            return Ok(());
        }
        let live = client.payments.iter().enumerate().filter(|(_, it)| !it.is_retired);
        let unfinished = live.clone().filter(|(_, payment)| payment.outcome.is_none());
        let mut indexes = unfinished.map(|(index, _)| index).sample(&mut self.rng, 3);
        let any_index = live.clone().map(|(index, _)| index).choose(&mut self.rng);
        if self.is_healed {
            indexes
                .extend(live.map(|(index, _)| index).find(|&index| index >= client.repeated_count));
        } else {
            match (self.rng.random_range(0..12), any_index) {
                (0..=2, _) => {
                    let (member, ledger) =
                        (self.choose_member(), self.membership.config.ledger_payee());
                    let payee = self.choose_light_account().filter(|_| self.rng.random_ratio(2, 3));
                    let payee = Some(payee.unwrap_or(member)).filter(|&it| it != account);
                    let amount = self.rng.random_range(1..=LIGHT_DEPOSIT / 10);
                    indexes.push(self.add_light_payment(account, payee.unwrap_or(ledger), amount));
                }
                (3, _) => {
                    indexes.pop().into_iter().for_each(|it| self.cancel_light_payment(id, it))
                }
                (4, Some(index)) => self.cancel_light_payment(id, index),
                (5 | 6, Some(index)) => indexes.push(index),
                _ => {}
            }
        }
        indexes.into_iter().for_each(|index| self.submit_light_payment(id, index));
        Ok(())
    }

    pub(super) fn handle_light_response(
        &mut self,
        machine: MachineId,
        request_id: RequestId,
        result: Result<Response, RequestError>,
    ) -> Outcome {
        let reader = &mut self.find_light_process(machine).expect("it has just run").reader;
        reader.events_request_id.take_if(|id| *id == request_id);
        match result {
            Ok(Response::Events { events, next_cursor }) => {
                reader.cursor = next_cursor;
                events.into_iter().try_for_each(|event| reader.check_event(event))
            }
            Ok(Response::MemberStatus(status)) => {
                reader.waiting_on = status.waiting_on;
                Ok(())
            }
            Ok(Response::Payment(view)) => self.check_light_payment(machine, view),
            Ok(Response::Submitted(results)) => (results.into_iter().flatten())
                .try_for_each(|submission| self.check_light_payment(machine, submission.payment)),
            _ => Ok(()),
        }
    }

    fn check_light_payment(&mut self, machine: MachineId, view: PaymentView) -> Outcome {
        let (account, id) = (self.light_nodes.machines[machine].account, view.remittance.id);
        let index: usize = id.parse().expect("an id is an index");
        let client = self.light_nodes.clients.get_mut(&account).expect("it has a node");
        let outcome = match view.status {
            _ if client.payments[index].is_retired => return Ok(()),
            PaymentStatus::Saved { sequence } | PaymentStatus::Settled { sequence, .. } => {
                Ok(sequence)
            }
            PaymentStatus::Failed(failure) => Err(failure),
            PaymentStatus::Queued {
                waiting_on: WaitingOn::Hold(HoldReason::Confirmation), ..
            } => {
                self.call_light_node(machine, QueueRequest::Confirm { id }.into());
                return Ok(());
            }
            PaymentStatus::Queued { waiting_on: WaitingOn::Funds, .. } if self.is_healed => {
                self.cancel_light_payment(machine, index);
                return Ok(());
            }
            _ => return Ok(()),
        };
        client.repeated_count += usize::from(self.is_healed && index == client.repeated_count);
        while client.payments.get(client.repeated_count).is_some_and(|it| it.is_retired) {
            client.repeated_count += 1;
        }
        let earlier = *client.payments[index].outcome.get_or_insert(outcome);
        require!(
            earlier == outcome,
            DuplicatePayment,
            "payment {id} of light account {account} was {earlier:?}, and is now {outcome:?}"
        );
        Ok(())
    }

    /// Checks that each light node has finished and repeated every payment, that its chain has exactly the saved ones,
    /// and that its feed is complete.
    pub fn check_light_nodes(&self) -> Outcome {
        let (cut, accepted) =
            (self.checker.chains.cut(), self.ledger.server.contract().accepted_cut());
        for (&account, client) in &self.light_nodes.clients {
            let mut machines = self.light_nodes.machines.iter().filter(|it| it.account == account);
            let reader = machines.find_map(|it| Some(&it.process.as_ref()?.reader));
            require!(
                reader.is_some(),
                Progress,
                "the node of light account {account} has not started"
            );
            let reader = reader.expect("checked above");
            let is_due = |&(index, it): &(usize, &LightPayment)| {
                let needs_repeat = self.light_nodes.is_random && index >= client.repeated_count;
                !it.is_retired && (it.outcome.is_none() || needs_repeat)
            };
            let due = client.payments.iter().enumerate().find(is_due).map(|(index, _)| index);
            let reason = &reader.waiting_on;
            require!(
                due.is_none(),
                Progress,
                "payment {due:?} of light account {account} waits on {reason:?}"
            );
            self.check_light_totals(account, client)?;
            for payer in accepted.iter_payers() {
                let total = reader.totals.get(&payer).map_or(0, |it| it.0);
                let [min_total, max_total] =
                    [accepted, cut].map(|it| it.get_totals(payer).get(account));
                require!(
                    total <= max_total,
                    Feed,
                    "{account} has {total} of {max_total} from {payer}"
                );
                require!(
                    total >= min_total,
                    Progress,
                    "{account} has {total} of {min_total} from {payer}"
                );
            }
            for (&payer, payer_client) in &self.light_nodes.clients {
                for payment in payer_client.payments.iter().filter(|it| it.request.payee == account)
                {
                    let Some(Ok(sequence)) = payment.outcome else { continue };
                    let expected = (payment.request.remittance.id.clone(), payment.request.amount);
                    let details = reader.details.get(&(payer, sequence));
                    require!(
                        details.is_some(),
                        Progress,
                        "{account} lacks {expected:?} of {payer}"
                    );
                    require!(details == Some(&expected), Feed, "{details:?} is not {expected:?}");
                }
            }
        }
        Ok(())
    }

    fn check_light_totals(&self, account: AccountId, client: &LightClient) -> Outcome {
        let totals = self.checker.chains.cut().get_totals(account);
        let mut bounds = BTreeMap::from_iter(totals.iter().map(|(payee, _)| (payee, 0..=0)));
        for LightPayment { request, outcome, is_retired } in &client.payments {
            let bound = bounds.entry(request.payee).or_insert(0..=0);
            let saved_amount = if matches!(outcome, Some(Ok(_))) { request.amount } else { 0 };
            let possible_amount = if *is_retired { request.amount } else { saved_amount };
            *bound = bound.start() + saved_amount..=bound.end() + possible_amount;
        }
        for (payee, bound) in bounds {
            let total = totals.get(payee);
            require!(
                bound.contains(&total),
                DuplicatePayment,
                "{account} has paid {payee} {total}, expected {bound:?}"
            );
        }
        Ok(())
    }
}
