//! A checked load that continues while a member loses every disk.
//!
//! The benchmark's checker assumes that each member keeps a disk, so it would report the statuses
//! and cursors that a rollback takes back. These clients follow `docs/recovery.md` instead: they
//! resubmit what they have not seen saved, and read the complete feeds at the end.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use kupari_client::api::{NewPayment, Payment};
use kupari_types::ledger::api::Status;

use crate::harness::{Cluster, wait_until};
use crate::scenario::MEMBER;

/// The time between the calls of [`MEMBER`]. Each call pays every other honest member.
const CALL_INTERVAL: Duration = Duration::from_millis(40);
/// The other members pay this many times less often.
const BUSIEST_PAYER_FACTOR: u32 = 4;
/// Bounds the size of a call while a member cannot pay.
const MAX_UNSAVED_COUNT: usize = 200;
const MAX_AMOUNT: u64 = 50;
/// Bounds the load's rows, each of which has the sum of a batch's payments to one payee.
pub const MAX_ROW_AMOUNT: u64 = MAX_UNSAVED_COUNT as u64 * MAX_AMOUNT;

/// The clients of all honest members.
pub struct RetryingLoad<'a> {
    cluster: &'a Cluster,
    payers: Vec<Payer>,
    /// The payee and amount of a saved payment from the Byzantine member.
    byzantine_payment: Cell<Option<(u16, u64)>>,
}

#[derive(Default)]
struct Payer {
    member: u16,
    is_paused: Cell<bool>,
    unsaved: RefCell<Vec<NewPayment>>,
    /// As first reported.
    saved: RefCell<Vec<Payment>>,
}

/// Keeps one member's client from creating payments until it is dropped.
#[must_use]
pub struct PauseGuard<'a>(&'a Cell<bool>);

impl Drop for PauseGuard<'_> {
    fn drop(&mut self) {
        self.0.set(false);
    }
}

impl Cluster {
    /// Has every honest member pay while `scenario` runs, and again afterwards. Asserts that each
    /// payment arrives once and keeps its sequence number, that all of them settle, and that nobody
    /// is slashed.
    pub async fn run_under_retrying_load(&self, scenario: impl AsyncFnOnce(&RetryingLoad)) {
        let payers = self.list_honest_members().into_iter();
        let payers = payers.map(|member| Payer { member, ..Payer::default() }).collect();
        let load = RetryingLoad { cluster: self, payers, byzantine_payment: Cell::new(None) };
        let run_scenario = async {
            load.wait_for_progress().await;
            scenario(&load).await;
            load.wait_for_progress().await;
            join_all(load.payers.iter().map(|payer| load.drain(payer.member))).await
        };
        tokio::select! {
            _ = join_all(load.payers.iter().map(|payer| load.run_client(payer))) => unreachable!(),
            _guards = run_scenario => {}
        }
        for Payer { member, saved, .. } in &load.payers {
            let client = self.create_client(*member);
            for payments in saved.take().chunks(1_000) {
                self.assert_retries_are_replayed(&client, payments).await;
            }
        }
        self.assert_honest_feeds_agree(load.byzantine_payment.get()).await;
        load.assert_balances_settle().await;
    }
}

impl RetryingLoad<'_> {
    /// Pauses the client of `member`, and waits until all of its payments are in their payees' feeds.
    ///
    /// The member then has no batch in flight, so the scenario decides who sees the next one. A
    /// payer that loses its disks before a payee has the remittance cannot get that id back.
    pub async fn drain(&self, member: u16) -> PauseGuard<'_> {
        let payer = self.payers.iter().find(|payer| payer.member == member).unwrap();
        payer.is_paused.set(true);
        let is_saved = async || payer.unsaved.borrow().is_empty().then_some(());
        wait_until(&format!("the payments of member {member} are saved"), is_saved).await;
        for payee in self.list_payees(member) {
            let has_arrived = async || {
                let received = self.cluster.list_received(payee).await;
                let ids: BTreeSet<_> =
                    received.into_iter().filter_map(|payment| payment.id).collect();
                let (saved, name) = (payer.saved.borrow(), self.cluster.get_name(payee));
                saved
                    .iter()
                    .all(|payment| payment.payee != name || ids.contains(&payment.id))
                    .then_some(())
            };
            let condition = format!("member {payee} has the payments of member {member}");
            wait_until(&condition, has_arrived).await;
        }
        PauseGuard(&payer.is_paused)
    }

    /// Makes the final check require that `payee` holds `amount` from the Byzantine member.
    pub fn expect_byzantine_payment(&self, payee: u16, amount: u64) {
        self.byzantine_payment.set(Some((payee, amount)));
    }

    /// Waits until each member has saved a payment that was created after this call.
    async fn wait_for_progress(&self) {
        let created_counts: Vec<_> = self.payers.iter().map(Payer::count_created).collect();
        for (payer, created_count) in self.payers.iter().zip(created_counts) {
            let has_paid = async || (payer.saved.borrow().len() > created_count).then_some(());
            wait_until(&format!("member {} pays", payer.member), has_paid).await;
        }
    }

    fn list_payees(&self, member: u16) -> Vec<u16> {
        self.payers.iter().map(|payer| payer.member).filter(|&payee| payee != member).collect()
    }

    async fn run_client(&self, payer: &Payer) {
        let client = self.cluster.create_member_client(payer.member, Duration::ZERO);
        let factor = if payer.member == MEMBER { 1 } else { BUSIEST_PAYER_FACTOR };
        loop {
            tokio::time::sleep(CALL_INTERVAL * factor).await;
            if !payer.is_paused.get() && payer.unsaved.borrow().len() < MAX_UNSAVED_COUNT {
                for payee in self.list_payees(payer.member) {
                    let index = payer.count_created() as u64;
                    let id = format!("load-{}-{index}", payer.member);
                    let payment = self.cluster.create_payment(&id, payee, 1 + index % MAX_AMOUNT);
                    payer.unsaved.borrow_mut().push(NewPayment { reference: id, ..payment });
                }
            }
            let requests = payer.unsaved.borrow().clone();
            if requests.is_empty() {
                continue;
            }
            match client.call(|node| node.submit_payments(&requests, Duration::ZERO)).await {
                Ok(results) => {
                    results.into_iter().for_each(|result| payer.record(result.unwrap().payment))
                }
                Err(error) => assert!(error.is_retryable(), "{error}"),
            }
        }
    }

    async fn assert_balances_settle(&self) {
        for payer in &self.payers {
            let client = self.cluster.create_client(payer.member);
            let balance = client.call(|node| node.get_balance()).await.unwrap().saved_minor;
            let account = self.cluster.settle_balance(payer.member, payer.member, balance).await;
            assert_eq!(account.status, Status::Active);
        }
    }
}

impl Payer {
    fn count_created(&self) -> usize {
        self.saved.borrow().len() + self.unsaved.borrow().len()
    }

    fn record(&self, payment: Payment) {
        assert!(!payment.status.is_failed(), "{payment:?}");
        if payment.status.is_saved() {
            self.unsaved.borrow_mut().retain(|request| request.id != payment.id);
            self.saved.borrow_mut().push(payment);
        }
    }
}
