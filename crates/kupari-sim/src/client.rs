//! A member's own systems: they pay, retry on any node, follow the feed, and check every answer.

mod books;
mod consumer;
mod controls;
mod feed;
mod payments;

use kupari_protocol::Input;
use kupari_protocol::api::{
    AccountRequest, Balance, BalanceAlert, FeedRequest, FundsPolicy, PaymentError, PaymentOptions,
    PaymentRequest, PaymentStatus, Priority, QueueRequest, Request, RequestError, Response,
};
use kupari_types::{AccountId, CertificateVerifier, Remittance};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use self::consumer::Consumer;
pub(crate) use self::consumer::TotalKey;
use self::controls::Tokens;
use self::feed::Feed;
pub(crate) use self::payments::TrackedPayment;
use crate::config::MAX_CLOCK_SKEW_MS;
use crate::faults::FaultKind;
use crate::report::{Outcome, require, violation};
use crate::simulation::{Event, GroupId, START_UNIX_MS, Simulation};

/// An amount is a multiple of this plus the payment's index at its client. So the checker can tell
/// from the payer's chain alone which id a payment has.
pub(crate) const AMOUNT_UNIT: u64 = 10_000;
const MAX_PAYMENT_COUNT: usize = 150;
const MAX_RETRY_COUNT: usize = 8;
/// Beyond any skew, but within the offset of a broken clock.
const EXPIRED_AGE_MS: u64 = 2 * MAX_CLOCK_SKEW_MS;
const HEALED_INTERVAL_MS: u64 = 400;

pub(crate) struct Client {
    member: AccountId,
    pub payments: Vec<TrackedPayment>,
    tokens: Tokens,
    pub feed: Feed,
    pub consumer: Consumer,
    pub latest_balance: Option<Balance>,
    /// The `waiting_on` of the latest member status.
    pub waiting_reason: Option<String>,
}

/// A request in progress, with what the client knew when it sent it.
#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub sent_ms: u64,
    /// The member's rollbacks before `sent_ms`.
    rollback_count: u32,
    /// The accounts that one of the member's nodes had committed by then.
    account_count: usize,
    /// The restart events that the client had read by then.
    restart_count: usize,
    kind: CallKind,
}

#[derive(Clone, Debug)]
enum CallKind {
    /// Each payment's index, and its binding status.
    Payments(Vec<(usize, Option<PaymentStatus>)>),
    /// The same for a cancellation.
    Cancel(usize, Option<PaymentStatus>),
    /// Reuses an accepted id with another reference.
    ConflictingSubmit,
    Confirm,
    /// Revokes the token with this number.
    Revoke(u64),
    /// Uses a token whose revocation was answered before.
    RevokedToken,
    /// Creates a token, or approves or releases a payment. Later answers show the effect.
    Control,
    Events {
        generation: u32,
        start_index: usize,
        /// The number of events that the client had read, or 0 if a rollback may have removed some.
        known_count: usize,
    },
    Receipt {
        sequence: u64,
        amount: u64,
    },
    /// Expects the path from the header with this digest to the later header.
    #[cfg(test)]
    AncestorPath(kupari_types::Digest, Box<kupari_types::Header>),
    Other,
}

fn create_id(amount: u64) -> String {
    format!("payment-{amount}")
}

impl Client {
    pub fn new(member: AccountId) -> Self {
        Self {
            member,
            payments: Vec::new(),
            tokens: Tokens::default(),
            feed: Feed::default(),
            consumer: Consumer::default(),
            latest_balance: None,
            waiting_reason: None,
        }
    }

    /// Adds a payment of about `unit_count` units, and returns its index.
    pub fn add_payment(&mut self, payee: AccountId, unit_count: u64) -> usize {
        let amount = unit_count * AMOUNT_UNIT + self.payments.len() as u64;
        self.payments.push(TrackedPayment::new(PaymentRequest {
            remittance: Remittance::new(create_id(amount), "leg".to_owned()),
            payee,
            amount,
            options: Default::default(),
        }));
        self.payments.len() - 1
    }
}

impl Simulation {
    fn describe_payments(&self, group: GroupId, indexes: &[usize]) -> CallKind {
        CallKind::Payments(
            indexes.iter().map(|&index| (index, self.get_binding_status(group, index))).collect(),
        )
    }

    pub fn run_client(&mut self, group: GroupId) {
        let is_generating = !self.is_healed && self.config.fault_phase_ms > 0;
        let interval_ms =
            if is_generating { self.config.mean_client_interval_ms } else { HEALED_INTERVAL_MS };
        self.schedule_with_jitter(interval_ms, Event::RunClient(group));
        if self.is_healed && !self.checker.is_honest(self.groups[group].member) {
            return;
        }
        if is_generating {
            self.manage_tokens(group);
            self.submit_random_payments(group);
            self.send_random_query(group);
        } else {
            self.send_request(
                group,
                1,
                Request::Account(AccountRequest::GetBalance),
                CallKind::Other,
            );
        }
        let payments = self.groups[group].client.payments.iter().enumerate();
        let unfinished = payments.filter(|(_, payment)| !payment.is_finished());
        let indexes = unfinished.map(|(index, _)| index).sample(&mut self.rng, MAX_RETRY_COUNT);
        self.submit_payments(group, &indexes);
        // A member that was rolled back is asked again for payments that had finished.
        if !self.checker.is_intact(self.groups[group].member) {
            let index = (0..self.groups[group].client.payments.len()).choose(&mut self.rng);
            match index {
                Some(index) if self.rng.random() => self.redirect_payment(group, index),
                _ => self.submit_payments(group, index.as_slice()),
            }
        }
        self.poll_feed(group);
    }

    fn submit_random_payments(&mut self, group: GroupId) {
        let member = self.groups[group].member;
        // The first payers are much busier than the others, and send bursts.
        let max_count =
            if member.0 < 2 { *[1, 1, 3, 40].choose(&mut self.rng).unwrap() } else { 1 };
        let mut indexes = Vec::new();
        for _ in 0..self.rng.random_range(0..=max_count) {
            let light_payee = self.choose_light_account().filter(|_| self.rng.random_bool(0.3));
            let payee = light_payee.or(Some(self.choose_member()).filter(|&payee| payee != member));
            let client = &mut self.groups[group].client;
            let elapsed_share = self.queue.now_ms() as f64 / self.config.fault_phase_ms as f64;
            if client.payments.len() as f64 > MAX_PAYMENT_COUNT as f64 * elapsed_share + 20.0 {
                break;
            }
            let payee = payee.unwrap_or(self.membership.config.ledger_payee());
            let index = client.add_payment(payee, self.rng.random_range(1..=4));
            let (mut options, unix_ms) =
                (PaymentOptions::default(), START_UNIX_MS + self.queue.now_ms());
            let request = &mut client.payments[index].request;
            match self.rng.random_range(0..10) {
                0 => options.on_insufficient_funds = FundsPolicy::Refuse,
                1 => options.expires_at_ms = Some(unix_ms + 2_000),
                2 => options.process_after_ms = Some(unix_ms + 100 * (index as u64 % 7).pow(3)),
                3 => options.priority = Priority::High,
                4 => options.priority = Priority::Low,
                5 => {
                    options.metadata.insert("index".to_owned(), index.to_string());
                    let texts = ["leg", "memo", "invoice", "", "2"].map(str::to_owned);
                    request.remittance = Remittance::from_texts(create_id(request.amount), texts);
                }
                6 if self.rng.random_bool(0.2) => {
                    options.expires_at_ms = Some(unix_ms - EXPIRED_AGE_MS)
                }
                _ => {}
            }
            request.options = options.into();
            let is_expired = request.options.expires_at_ms.is_some_and(|time_ms| time_ms < unix_ms);
            client.payments[index].is_created_expired = is_expired;
            indexes.push(index);
        }
        self.add_controls(group, &indexes);
        self.submit_payments(group, &indexes);
        for _ in 0..self.config.max_follow_up_count {
            if let Some(&index) = indexes.choose(&mut self.rng) {
                let event = Event::FollowUpPayment(group, index);
                self.schedule_with_jitter(self.config.estimate_finality_ms(), event);
            }
        }
    }

    /// Repeats, looks up or cancels the payment at `index`, without waiting for earlier answers.
    pub fn follow_up_payment(&mut self, group: GroupId, index: usize) {
        match self.rng.random_range(0..30) {
            0 => self.cancel_payment(group, index),
            1..10 => self.look_up_payment(group, index),
            _ => self.submit_payments(group, &[index]),
        }
    }

    pub fn cancel_payment(&mut self, group: GroupId, index: usize) {
        let client = &mut self.groups[group].client;
        for index in client.list_atomic_indexes(index) {
            client.payments[index].is_cancel_requested = true;
        }
        let payment = &client.payments[index];
        let request = Request::Queue(QueueRequest::Cancel {
            id: payment.request.remittance.id.clone(),
            may_cancel_withdrawal: true,
        });
        let kind = CallKind::Cancel(index, self.get_binding_status(group, index));
        self.send_request(group, 1, request, kind);
    }

    /// Confirms a held payment, even one that is paid: no confirmation may pay an unchanged retry.
    fn confirm_payment(&mut self, group: GroupId, index: usize) {
        let id = self.groups[group].client.payments[index].request.remittance.id.clone();
        self.send_request(
            group,
            1,
            Request::Queue(QueueRequest::Confirm { id }),
            CallKind::Confirm,
        );
    }

    /// Submits the id of a saved payment with another payee. The chain checker fails if that is paid.
    fn redirect_payment(&mut self, group: GroupId, index: usize) {
        let others = self.iter_honest_members().filter(|&other| other != self.groups[group].member);
        let Some(&payee) = Vec::from_iter(others).choose(&mut self.rng) else { return };
        let payment = &self.groups[group].client.payments[index];
        if payment.get_saved_sequence().is_some() && payment.request.payee != payee {
            // Nobody confirms it, so it must not occupy the queue for ever.
            let expires_at_ms = Some(START_UNIX_MS + self.queue.now_ms() + 5_000);
            let options = PaymentOptions { expires_at_ms, ..PaymentOptions::default() }.into();
            let payments = vec![PaymentRequest { payee, options, ..payment.request.clone() }];
            self.report.increment("saved id submitted with another payee");
            self.send_request(
                group,
                1,
                Request::Queue(QueueRequest::Submit { payments, wait_ms: 0 }),
                CallKind::ConflictingSubmit,
            );
        }
    }

    fn look_up_payment(&mut self, group: GroupId, index: usize) {
        let client = &self.groups[group].client;
        let id = client.payments[index].request.remittance.id.clone();
        self.send_request(
            group,
            1,
            Request::Queue(QueueRequest::GetPayment { id }),
            self.describe_payments(group, &[index]),
        );
    }

    /// Submits the payments at `indexes`, sometimes to all nodes at once.
    pub fn submit_payments(&mut self, group: GroupId, indexes: &[usize]) {
        for indexes in self.groups[group].client.split_requests(indexes) {
            self.send_submission(group, &indexes);
        }
    }

    fn send_submission(&mut self, group: GroupId, indexes: &[usize]) {
        let client = &self.groups[group].client;
        let payments =
            indexes.iter().map(|&index| client.payments[index].request.clone()).collect();
        let wait_ms = *[0, 0, 1_000].choose(&mut self.rng).unwrap();
        let kind = self.describe_payments(group, indexes);
        let node_count = if self.rng.random_bool(0.2) { 3 } else { 1 };
        let request = self.add_credential(group, QueueRequest::Submit { payments, wait_ms });
        self.send_request(group, node_count, request, kind);
    }

    fn send_random_query(&mut self, group: GroupId) {
        let client = &mut self.groups[group].client;
        let Some(index) = (0..client.payments.len()).choose(&mut self.rng) else { return };
        let payment = &client.payments[index];
        let (request, kind) = match (self.rng.random_range(0..12), payment.get_saved_sequence()) {
            (0, _) => return self.cancel_payment(group, index),
            (1 | 2, _) => return self.look_up_payment(group, index),
            (3 | 4, _) => return self.submit_payments(group, &[index]),
            (5, Some(_)) => {
                let mut changed = payment.request.clone();
                payments::toggle_reference(&mut changed);
                (
                    Request::Queue(QueueRequest::Submit { payments: vec![changed], wait_ms: 0 }),
                    CallKind::ConflictingSubmit,
                )
            }
            (6, Some(sequence)) => {
                let kind = CallKind::Receipt { sequence, amount: payment.request.amount };
                (Request::Feed(FeedRequest::GetReceipt { payer: client.member, sequence }), kind)
            }
            (7, _) => (Request::Account(AccountRequest::GetBalance), CallKind::Other),
            (8, _) => (Request::Account(AccountRequest::GetMemberStatus), CallKind::Other),
            (9, _) if self.rng.random_bool(0.1) => {
                (Request::Account(AccountRequest::Settle), CallKind::Other)
            }
            (10, _) => return self.reread_feed(group),
            (11, _) => {
                // Near the latest balance, so that it is crossed.
                let available = client.latest_balance.map_or(0, |balance| balance.available as u64);
                let low_below = available.saturating_sub(AMOUNT_UNIT);
                let alert = BalanceAlert { low_below, restored_at: available + AMOUNT_UNIT };
                let request = Request::Account(AccountRequest::SetBalanceAlert {
                    alert: Some(alert),
                    expected_version: None,
                });
                (request, CallKind::Other)
            }
            _ => return,
        };
        self.send_request(group, 1, request, kind);
    }

    #[cfg(test)]
    pub fn request_member_status(&mut self, group: GroupId) {
        self.send_request(
            group,
            1,
            Request::Account(AccountRequest::GetMemberStatus),
            CallKind::Other,
        );
    }

    /// Sends `request` to `node_count` random nodes of `group`. Those that are down miss it.
    /// Has the client of `member` ask for the path from `header` to `head`, which must be given.
    #[cfg(test)]
    pub fn request_ancestor_path(
        &mut self,
        member: AccountId,
        [header, head]: [&kupari_types::Header; 2],
    ) {
        let [leaf_index, leaf_count] =
            [header, head].map(|it| it.commitments.expect("has format 3").ancestor_count);
        let query = kupari_protocol::message::AncestorQuery { leaf_index, leaf_count };
        let request = FeedRequest::GetAncestorProof { payer: header.payer, query };
        let kind = CallKind::AncestorPath(header.compute_digest(), head.clone().into());
        self.send_request(member.index(), 1, request.into(), kind);
    }

    fn send_request(
        &mut self,
        group: GroupId,
        node_count: usize,
        request: Request,
        kind: CallKind,
    ) {
        let hosts: Vec<_> =
            self.groups[group].hosts.sample(&mut self.rng, node_count).copied().collect();
        let processes = self.groups[group].hosts.iter().flat_map(|&it| &self.hosts[it].process);
        let account_counts =
            processes.map(|it| it.node.get_committed_state().cut().account_count());
        let call = Call {
            account_count: account_counts.max().unwrap_or(0),
            sent_ms: self.queue.now_ms(),
            rollback_count: self.checker.get_rollback_count(self.groups[group].member),
            restart_count: self.groups[group].client.consumer.get_restart_count(),
            kind,
        };
        for host in hosts {
            let Some(process) = &mut self.hosts[host].process else { continue };
            process.next_request_id += 1;
            let (process_id, id) = (process.id, process.next_request_id);
            process.calls.insert(id, call.clone());
            self.deliver_input(process_id, Input::Request { id, request: request.clone() });
        }
    }

    /// Returns whether `member` recorded something at `time_ms` and denied it to a later call, which
    /// was sent at `denied_ms`. Only a run with exact clocks can tell.
    fn is_denied_after_recording(&self, member: AccountId, time_ms: u64, denied_ms: u64) -> bool {
        self.checker.is_intact(member)
            && !self.config.fault_kinds.contains(&FaultKind::SkewClock)
            && !self.config.fault_kinds.contains(&FaultKind::BreakClock)
            && denied_ms > 0
            && self.groups[member.index()]
                .hosts
                .iter()
                .all(|&host| self.hosts[host].clock_offset_ms == 0)
            && time_ms < START_UNIX_MS + denied_ms
    }

    pub fn handle_response(
        &mut self,
        group: GroupId,
        call: Call,
        result: Result<Response, RequestError>,
    ) -> Outcome {
        let member = self.groups[group].member;
        tracing::debug!(?call, ?result);
        if self.rng.random_bool(self.network.config.loss_probability) {
            return Ok(());
        }
        let is_intact = self.checker.is_intact(member);
        match (call.kind.clone(), result) {
            (kind, result) if self.check_control_answer(group, &kind, &result)? => Ok(()),
            (_, Err(RequestError::NotReady(_) | RequestError::Overloaded)) => Ok(()),
            (CallKind::Payments(known), result) => {
                self.check_payment_answer(group, &known, &call, result)
            }
            (CallKind::Cancel(index, status), result) => {
                let is_unknown = result == Err(RequestError::NotFound);
                self.groups[group].client.payments[index].is_id_cancelled |= is_unknown;
                self.report.add_count("unknown id cancelled", is_unknown.into());
                self.check_payment_answer(group, &[(index, status)], &call, result)
            }
            _ if !self.checker.is_honest(member) => Ok(()),
            (CallKind::Events { generation, start_index, known_count }, result) => {
                if matches!(&result, Ok(Response::Events { events, .. }) if events.is_empty()) {
                    self.check_feed_end(group, start_index, known_count, &call)?;
                }
                self.check_feed_page(group, generation, start_index, &call, result)
            }
            (CallKind::Receipt { sequence, amount }, Ok(Response::Receipt(receipt))) => {
                let mut verifier = CertificateVerifier::new(self.membership.clone(), 1);
                let mut transfers = receipt.iter_transfers();
                require!(
                    receipt.verify(&mut verifier).is_ok()
                        && receipt.payer() == member
                        && transfers
                            .any(|transfer| (transfer.sequence, transfer.amount)
                                == (sequence, amount)),
                    UncertifiedPayment,
                    "receipt of member {member} does not prove sequence {sequence}"
                );
                if self.membership.registry.contains(receipt.payee) {
                    let payee_group = receipt.payee.index();
                    self.send_request(
                        payee_group,
                        1,
                        Request::Feed(FeedRequest::ImportReceipt(receipt.clone())),
                        CallKind::Other,
                    );
                }
                Ok(())
            }
            #[cfg(test)]
            (CallKind::AncestorPath(ancestor, head), Ok(Response::AncestorProof(Some(path))))
                if path.verify(ancestor, &head) =>
            {
                self.report.increment("ancestor path verified");
                Ok(())
            }
            (CallKind::ConflictingSubmit, Ok(Response::Submitted(results)))
                if results.iter().all(Result::is_err) =>
            {
                Ok(())
            }
            (
                CallKind::ConflictingSubmit,
                Err(RequestError::AtomicRow(_, PaymentError::IdConflict { .. })),
            ) => Ok(()),
            (CallKind::ConflictingSubmit | CallKind::Confirm | CallKind::Receipt { .. }, _)
                if !is_intact =>
            {
                Ok(())
            }
            (CallKind::Other, Ok(response)) => {
                if let Response::Balance(balance) = response {
                    self.check_balance(group, &balance)?;
                    self.groups[group].client.latest_balance = Some(balance);
                } else if let Response::MemberStatus(status) = response {
                    self.groups[group].client.waiting_reason = status.waiting_on;
                }
                Ok(())
            }
            (kind, result) => Err(violation!(Status, "member {member}: {kind:?} got {result:?}")),
        }
    }
}
