//! Clients that race submissions, repeats, cancellations and reads of one id across a member's nodes.
//!
//! They keep the manual's rules: they neither confirm an id that they cancelled or changed, nor
//! submit one again that they know to have failed.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::RngExt;
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::Random;
use super::caller::{Caller, Page, Problem, REQUEST_TIMEOUT, RETRY_DELAY, Reply};
use crate::NodeId;
use crate::history::Status;
use crate::transcript::{Answer, Call, Exchange, Item, Operation, PaymentTerms};

pub(super) const SUBMIT: Operation = Operation::Submit { variant: 0 };
const SUBMIT_CHANGED: Operation = Operation::Submit { variant: 1 };
const PAYMENT_INTERVAL: Duration = Duration::from_millis(50);
const DEPOSIT_INTERVAL: Duration = Duration::from_secs(3);

/// How one request is sent.
#[derive(Clone, Copy)]
struct Attempt {
    operation: Operation,
    node: NodeId,
    delay: Duration,
    wait_ms: u32,
    timeout: Duration,
    is_bulk: bool,
}

#[derive(Deserialize)]
pub(super) struct BulkRow {
    error: Option<Problem>,
    #[serde(flatten)]
    payment: Item,
}

impl BulkRow {
    pub fn into_reply(self) -> Reply<Item> {
        self.error.map_or(Reply::Success(self.payment), Reply::from)
    }
}

struct Payer {
    caller: Arc<Caller>,
    member: u16,
    random: Random,
}

/// Makes one payment of `member` after another, and returns to saved ones in between.
pub(super) async fn make_payments(caller: Arc<Caller>, member: u16, random: Random) {
    let (mut payer, mut saved_payments) = (Payer { caller, member, random }, Vec::new());
    while !payer.caller.writers_stop.is_cancelled() {
        let terms = payer.create_terms();
        if payer.run_payment(&terms).await.is_saved() {
            saved_payments.push(terms);
        }
        // A rollback forgets the latest ones.
        let recent = &saved_payments[saved_payments.len().saturating_sub(10)..];
        if let Some(terms) = recent.choose(&mut payer.random) {
            let operations =
                [SUBMIT, SUBMIT_CHANGED, Operation::Lookup, Operation::Search, Operation::Cancel];
            let operation = payer.choose_from(&operations);
            let attempt = payer.plan_attempt(operation);
            send_attempt(&payer.caller, terms, attempt).await;
        }
        sleep(PAYMENT_INTERVAL).await;
    }
}

/// Deposits for random members, and repeats each command until it has succeeded twice.
pub(super) async fn make_deposits(caller: Arc<Caller>, mut random: Random) {
    for index in (0..).take_while(|_| !caller.writers_stop.is_cancelled()) {
        let member = random.random_range(0..caller.devnet.account_count() as u16);
        let config_file = caller.devnet.get_process(NodeId::new(member, 0)).get_config_file();
        let id = format!("deposit-{index}");
        for _ in 0..2 {
            while caller
                .run_command(&[
                    &"deposit",
                    &"--amount=1.00",
                    &"--timeout=2s",
                    &"--id",
                    &id,
                    &"--config",
                    &config_file,
                ])
                .await
                .is_err()
            {
                sleep(RETRY_DELAY).await;
            }
        }
        caller.update_member(member, |member| member.deposited += 100);
        caller.writers_stop.run_until_cancelled(sleep(DEPOSIT_INTERVAL)).await;
    }
}

impl Payer {
    fn choose_from<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.random).expect("options is not empty")
    }

    fn create_terms(&mut self) -> PaymentTerms {
        let (devnet, now_ms) = (&self.caller.devnet, self.caller.get_time_ms());
        let payee_count = match self.caller.pays_light_accounts(self.member) {
            true => devnet.account_count() as u16,
            false => devnet.member_count() as u16,
        };
        let payees = [(); 2]
            .map(|()| (self.member + self.random.random_range(1..payee_count)) % payee_count);
        let is_funded = self.random.random_bool(0.85);
        let process_after_ms =
            self.random.random_bool(0.05).then(|| now_ms + self.random.random_range(0..1_500));
        let lifetime_ms = self.random.random_range(1..if is_funded { 60 } else { 1_200 });
        let has_expiry = !is_funded || self.random.random_bool(0.1);
        self.caller.lock_transcript().add_payment(PaymentTerms {
            index: 0,
            payer: self.member,
            payees,
            is_funded,
            refuses_if_unfunded: self.random.random_bool(0.5),
            process_after_ms,
            expires_at_ms: has_expiry.then(|| process_after_ms.unwrap_or(now_ms) + lifetime_ms),
        })
    }

    fn plan_attempt(&mut self, operation: Operation) -> Attempt {
        let max_delay_us = self.choose_from(&[1, 5_000, 40_000]);
        Attempt {
            operation,
            node: self.caller.choose_node(self.member, &mut self.random),
            delay: Duration::from_micros(self.random.random_range(0..max_delay_us)),
            wait_ms: self.choose_from(&[0, 500]),
            timeout: self.choose_from(&[
                Duration::from_millis(150),
                Duration::from_secs(1),
                REQUEST_TIMEOUT,
            ]),
            is_bulk: self.random.random_bool(0.7),
        }
    }

    /// Races several requests, and then repeats one until the id's fate is known. Returns that fate.
    async fn run_payment(&mut self, terms: &PaymentTerms) -> Status {
        use Operation::{Cancel, Confirm, Lookup, Search};
        let mut operations = vec![SUBMIT];
        let optional = [
            (SUBMIT, 0.6),
            (SUBMIT, 0.6),
            (SUBMIT_CHANGED, 0.15),
            (Cancel, 0.2),
            (Lookup, 0.4),
            (Search, 0.2),
        ];
        operations.extend(
            optional
                .iter()
                .filter(|(_, probability)| self.random.random_bool(*probability))
                .map(|&(operation, _)| operation),
        );
        let attempts: Vec<_> =
            operations.iter().map(|&operation| self.plan_attempt(operation)).collect();
        let answers =
            join_all(attempts.iter().map(|&attempt| send_attempt(&self.caller, terms, attempt)))
                .await;
        let is_abandoned = answers[0] == Answer::Unknown && self.random.random_bool(0.5);
        let mut is_cancelling = is_abandoned || operations.contains(&Cancel);
        let is_changed = operations.contains(&SUBMIT_CHANGED);
        let mut fate = operations
            .iter()
            .zip(&answers)
            .find_map(|(&operation, answer)| find_fate(operation, answer));

        let mut answer = Answer::Unknown;
        loop {
            if let Some(fate) = fate {
                return fate;
            }
            let needs_confirmation = matches!(&answer, Answer::Payment(payment) if payment.waiting_on.as_deref() == Some("confirmation"));
            is_cancelling |= needs_confirmation && is_changed;
            let operation = match answer {
                Answer::IdConflict | Answer::NotCancellable => Lookup,
                // A member that has lost ids cannot cancel one that it does not know.
                Answer::Unknown if self.random.random_bool(0.1) => SUBMIT,
                _ if is_cancelling => Cancel,
                _ if needs_confirmation => Confirm,
                _ => SUBMIT,
            };
            let attempt = Attempt { wait_ms: 500, ..self.plan_attempt(operation) };
            answer = send_attempt(&self.caller, terms, attempt).await;
            fate = find_fate(operation, &answer);
            if fate.is_none() {
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

fn find_fate(operation: Operation, answer: &Answer) -> Option<Status> {
    match answer {
        Answer::Payment(payment) => payment.status.filter(|&status| status >= Status::Saved),
        Answer::NotFound if operation == Operation::Cancel => Some(Status::Cancelled),
        _ => None,
    }
}

pub(super) fn format_payment(caller: &Caller, terms: &PaymentTerms, variant: usize) -> Value {
    let mut payment = json!({
        "id": terms.format_id(),
        "reference": terms.format_id(),
        "payee": caller.devnet.get_name(terms.payees[variant]),
        "amount_minor": terms.get_amount(variant).to_string(),
        "on_insufficient_funds": if terms.refuses_if_unfunded { "refuse" } else { "queue" },
    });
    for (field, time_ms) in
        [("process_after", terms.process_after_ms), ("expires_at", terms.expires_at_ms)]
    {
        if let Some(time_ms) = time_ms {
            payment[field] = caller.format_time(time_ms).into();
        }
    }
    payment
}

/// Sends one request and records it.
async fn send_attempt(caller: &Caller, terms: &PaymentTerms, attempt: Attempt) -> Answer {
    let (Attempt { operation, node, wait_ms, .. }, id) = (attempt, terms.format_id());
    sleep(attempt.delay).await;
    let create_request =
        |method, path: String| caller.create_request(node, method, &path).timeout(attempt.timeout);
    let (request, is_page) = match operation {
        Operation::Submit { variant } if attempt.is_bulk => {
            let request =
                create_request(Method::POST, format!("/v1/payments/bulk?wait={wait_ms}ms"));
            (request.json(&[format_payment(caller, terms, variant)]), true)
        }
        Operation::Submit { variant } => {
            let request = create_request(Method::POST, format!("/v1/payments?wait={wait_ms}ms"));
            (request.json(&format_payment(caller, terms, variant)), false)
        }
        Operation::Cancel => {
            (create_request(Method::POST, format!("/v1/payments/{id}/cancel")), false)
        }
        Operation::Confirm => {
            (create_request(Method::POST, format!("/v1/payments/{id}/confirm")), false)
        }
        Operation::Lookup => (create_request(Method::GET, format!("/v1/payments/{id}")), false),
        Operation::Search => {
            (create_request(Method::GET, format!("/v1/payments?direction=outgoing&id={id}")), true)
        }
    };
    let (exchange, reply) = if is_page {
        let (exchange, reply) = caller.send_request(node, request).await;
        (exchange, take_first_row(reply))
    } else {
        caller.send_request(node, request).await
    };
    record_call(caller, terms, operation, exchange, reply)
}

pub(super) fn record_call(
    caller: &Caller,
    terms: &PaymentTerms,
    operation: Operation,
    exchange: Exchange,
    reply: Reply<Item>,
) -> Answer {
    let id = terms.format_id();
    let answer = match reply {
        Reply::Success(payment) => Answer::Payment(Box::new(payment)),
        Reply::Unknown(_) => Answer::Unknown,
        Reply::Refusal(code) => match (code.as_str(), operation) {
            ("id_conflict", Operation::Submit { .. }) => Answer::IdConflict,
            ("not_cancellable", Operation::Cancel) => Answer::NotCancellable,
            ("not_found", _) if !matches!(operation, Operation::Submit { .. }) => Answer::NotFound,
            _ => {
                caller.record_unexpected(exchange, &format!("{operation:?} of {id} got {code}"));
                Answer::Unknown
            }
        },
    };
    caller.lock_transcript().calls.push(Call {
        payment: terms.index,
        exchange,
        operation,
        answer: answer.clone(),
    });
    answer
}

fn take_first_row(reply: Reply<Page<BulkRow>>) -> Reply<Item> {
    match reply {
        Reply::Success(page) => match (page.data.into_iter().next(), page.next_cursor) {
            (Some(row), _) => row.into_reply(),
            (None, None) => Reply::Refusal("not_found".to_owned()),
            (None, Some(_)) => Reply::Unknown("the page ended early".to_owned()),
        },
        Reply::Refusal(code) => Reply::Refusal(code),
        Reply::Unknown(cause) => Reply::Unknown(cause),
    }
}
