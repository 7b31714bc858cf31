//! Arbitrary transaction sequences. [`Fixture::produce_block`] checks conservation and solvency
//! after every block.

use std::sync::Arc;

use kupari_contract::{AuthenticatedTransaction, Contract};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{LedgerView, Transaction};
use kupari_types::{AccountId, Batch, Cut, Digest};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::fixture::*;

const MEMBER_COUNT: u32 = 4;
const QUORUM: [AccountId; 3] = [PAYEE, ACCOMPLICE, ENDORSER];

#[derive(Clone, Debug)]
enum Step {
    /// A quorum endorses a payment by its rules, with a view that is `view_age` blocks old.
    /// The certificate stays hidden.
    Endorse {
        payer: AccountId,
        payee: AccountId,
        percent: u64,
        view_age: usize,
    },
    /// The members apply the hidden certificate of a payer.
    Reveal(AccountId),
    /// Submits the payers in `mask` of some earlier cut.
    SubmitEntries {
        sender: AccountId,
        cut: Index,
        mask: u8,
    },
    /// A payer posts a header of its own as a lock.
    SubmitLock {
        payer: AccountId,
        index_offset: u64,
        amount: u64,
    },
    Deposit {
        sender: AccountId,
        id: u8,
        amount: u64,
    },
    Close(AccountId),
    ReportDoubleSpend {
        sender: AccountId,
        payer: AccountId,
    },
    ProduceBlocks(u64),
    Restart,
    /// More than f Byzantine members certify any payment after any earlier cut.
    CertifyFork {
        cut: Index,
        payer: AccountId,
        payee: AccountId,
        amount: u64,
    },
    ReportConflictingCertificates(AccountId),
}

fn generate_member() -> impl Strategy<Value = AccountId> {
    (0..MEMBER_COUNT).prop_map(AccountId)
}

/// Includes the ledger, for withdrawals.
fn generate_payee() -> impl Strategy<Value = AccountId> {
    (0..=MEMBER_COUNT).prop_map(AccountId)
}

/// Returns the steps that at most f Byzantine members can cause.
fn generate_tolerated_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (generate_member(), generate_payee(), 1..=100u64, 0..20usize).prop_map(
            |(payer, payee, percent, view_age)| Step::Endorse { payer, payee, percent, view_age }
        ),
        5 => generate_member().prop_map(Step::Reveal),
        4 => (generate_member(), any::<Index>(), prop_oneof![Just(u8::MAX), any::<u8>()])
            .prop_map(|(sender, cut, mask)| Step::SubmitEntries { sender, cut, mask }),
        3 => (generate_member(), 0..3u64, 1..3_000u64)
            .prop_map(|(payer, index_offset, amount)| Step::SubmitLock { payer, index_offset, amount }),
        2 => (generate_member(), 0..3u8, 0..500u64)
            .prop_map(|(sender, id, amount)| Step::Deposit { sender, id, amount }),
        1 => generate_member().prop_map(Step::Close),
        1 => (generate_member(), generate_member())
            .prop_map(|(sender, payer)| Step::ReportDoubleSpend { sender, payer }),
        6 => (1..25u64).prop_map(Step::ProduceBlocks),
        1 => Just(Step::Restart),
    ]
}

fn generate_any_step() -> impl Strategy<Value = Step> {
    let amount = prop_oneof![9 => 1..2_000u64, 1 => Just(u64::MAX / 128)];
    prop_oneof![
        60 => generate_tolerated_step(),
        12 => (any::<Index>(), generate_member(), generate_payee(), amount)
            .prop_map(|(cut, payer, payee, amount)| Step::CertifyFork { cut, payer, payee, amount }),
        1 => generate_member().prop_map(Step::ReportConflictingCertificates),
    ]
}

struct Model {
    fixture: Fixture,
    /// What the honest members have applied.
    public: Cut,
    /// Each payer's lock, which has a certificate that only its payee holds.
    hidden: Vec<Option<Batch>>,
    cuts: Vec<Cut>,
    views: Vec<Arc<LedgerView>>,
    /// Executes only the blocks, and is rebuilt from its encoded state before each.
    replica: Contract,
}

impl Model {
    fn run_steps(steps: Vec<Step>) -> Self {
        let fixture = Fixture::new(MEMBER_COUNT as usize);
        let mut public = fixture.create_cut(&[]);
        for payer in fixture.network.membership.registry.accounts() {
            fixture.network.pay(&mut public, payer, &[]);
        }
        let mut model = Self {
            hidden: vec![None; MEMBER_COUNT as usize],
            cuts: vec![public.clone()],
            views: vec![fixture.ledger.view().clone()],
            replica: Contract::new(
                fixture.network.membership.clone(),
                fixture.network.ledger_keys.clone(),
            ),
            public,
            fixture,
        };
        steps.into_iter().for_each(|step| model.run_step(step));
        model
    }

    fn run_step(&mut self, step: Step) {
        let fixture = &self.fixture;
        let (sender, transaction) = match step {
            Step::Endorse { payer, payee, percent, view_age } => {
                return self.endorse_payment(payer, payee, percent, view_age);
            }
            Step::Reveal(payer) => return self.reveal_certificate(payer),
            Step::ProduceBlocks(count) => return (0..count).for_each(|_| self.produce_block()),
            Step::Restart => return self.fixture.ledger.restart(),
            Step::CertifyFork { cut, payer, payee, amount } => {
                let fork = fixture.extend_cut(cut.get(&self.cuts), &[(payer, payee, amount)]);
                return self.cuts.push(fork);
            }
            Step::SubmitEntries { sender, cut, mask } => {
                let payers = fixture
                    .network
                    .membership
                    .registry
                    .accounts()
                    .filter(|payer| mask >> payer.0 & 1 == 1);
                let entries =
                    payers.filter_map(|payer| cut.get(&self.cuts).get_entry(payer)).collect();
                (sender, Transaction::SubmitCheckpoint { entries, locks: Vec::new() })
            }
            Step::SubmitLock { payer, index_offset, amount } => {
                let batch = fixture.network.create_batch(&self.public, payer, &[(PAYEE, amount)]);
                let mut header = batch.header().clone();
                header.index = header.index + index_offset - 1;
                let signed = fixture.network.sign_batch(header).signed().clone();
                (payer, create_locks(&[Batch::new(signed, batch.payments().clone())]))
            }
            Step::Deposit { sender, id, amount } => {
                let credit = create_credit(id.into(), sender, amount / 2 * u64::from(id));
                self.fixture.submit_transaction(AccountId::ISSUER, credit).unwrap();
                (sender, Transaction::Deposit { id: Digest([id; 32]), amount })
            }
            Step::Close(sender) => (sender, Transaction::CloseAccount),
            Step::ReportDoubleSpend { sender, payer } => {
                (sender, fixture.create_double_spend(payer, 0))
            }
            Step::ReportConflictingCertificates(sender) => (
                sender,
                fixture.create_conflicting_certificates([&QUORUM, &[PAYER, PAYEE, ENDORSER]]),
            ),
        };
        // A refusal is one more valid behavior.
        let _ = self.fixture.submit_transaction(sender, transaction);
    }

    fn endorse_payment(
        &mut self,
        payer: AccountId,
        payee: AccountId,
        percent: u64,
        view_age: usize,
    ) {
        let account = self.views[self.views.len().saturating_sub(view_age + 1)].get_account(payer);
        let limit = account.compute_outflow_limit(self.public.get_inflow(payer));
        let amount = limit.saturating_sub(self.public.get_outflow(payer)) as u64 * percent / 100;
        // No honest member endorses a payment to its own payer, so that becomes a withdrawal.
        let payee = if payee == payer { AccountId(MEMBER_COUNT) } else { payee };
        if amount > 0 && self.hidden[payer.index()].is_none() {
            let batch = self.fixture.network.create_batch(&self.public, payer, &[(payee, amount)]);
            self.hidden[payer.index()] = Some(batch).filter(|_| account.generation == 0);
        }
    }

    fn reveal_certificate(&mut self, payer: AccountId) {
        if let Some(batch) = self.hidden[payer.index()].take() {
            self.fixture.apply_batch(&mut self.public, &batch, &QUORUM);
            self.cuts.push(self.public.clone());
        }
    }

    /// One honest endorser reports only in the last block of each closing window.
    fn produce_block(&mut self) {
        let next_height = Some(self.fixture.get_height() + 1);
        if self
            .fixture
            .ledger
            .view()
            .accounts
            .iter()
            .any(|account| account.closing_height == next_height)
        {
            let locks =
                self.hidden.iter().flatten().map(|batch| create_locks(std::slice::from_ref(batch)));
            let report: Vec<_> =
                locks.chain([self.fixture.create_checkpoint(&self.public)]).collect();
            let submit_report = |fixture: &mut Fixture| {
                report.iter().try_for_each(|part| {
                    fixture.submit_transaction(ENDORSER, part.clone()).map(drop)
                })
            };
            if submit_report(&mut self.fixture).is_err() {
                // Earlier steps used this member's quota, which an honest member would not do.
                self.fixture.ledger.restart();
                submit_report(&mut self.fixture).unwrap();
            }
        }
        let executed = self.fixture.produce_block();
        let membership = &self.fixture.network.membership;
        let transactions = (executed.block.transactions.into_iter())
            .map(|signed| AuthenticatedTransaction::new(membership, signed).unwrap());
        let state = decode(&encode(self.replica.state())).unwrap();
        self.replica = Contract::from_state(
            membership.clone(),
            self.fixture.network.ledger_keys.clone(),
            state,
            self.replica.transfers().into(),
        );
        let replayed = self.replica.execute_block(executed.block.time_ms, transactions.collect());
        assert_eq!(replayed.view, executed.view);
        self.views.push(executed.view);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(4),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn funds_are_conserved_with_any_number_of_byzantine_members(
        steps in prop::collection::vec(generate_any_step(), 0..80),
    ) {
        let mut model = Model::run_steps(steps);
        model.run_step(Step::ProduceBlocks(CLOSING_WINDOW + CHALLENGE_WINDOW));
        for pair in model.views.windows(2) {
            for (before, after) in pair[0].accounts.iter().zip(&pair[1].accounts) {
                prop_assert!(before.withdrawn <= after.withdrawn && before.bond >= after.bond);
                prop_assert!(before.accepted_outflow <= after.accepted_outflow);
                prop_assert!(!pair[1].is_halted || before.withdrawn == after.withdrawn);
            }
        }
    }

    #[test]
    fn every_certified_payment_settles_however_late_it_is_revealed(
        steps in prop::collection::vec(generate_tolerated_step(), 0..80),
    ) {
        let mut model = Model::run_steps(steps);
        model.run_step(Step::ProduceBlocks(CLOSING_WINDOW + 2 * CHALLENGE_WINDOW));
        let members = || (0..MEMBER_COUNT).map(AccountId);
        members().for_each(|payer| model.reveal_certificate(payer));
        let Model { mut fixture, public, .. } = model;
        fixture.settle_cut(&public);
        for member in members() {
            let account = fixture.get_account(member);
            // A seal also executes the uncertified locks that a payer submits itself.
            let cut = fixture.ledger.contract().accepted_cut();
            prop_assert!(cut.get_totals(member).is_at_least(public.get_totals(member)));
            prop_assert!(account.generation > 0 || cut.get_totals(member) == public.get_totals(member));
            let expected = account.deposited + cut.get_inflow(member) - cut.get_outflow(member);
            prop_assert_eq!(account.settled + account.released, expected);
        }
    }

    #[test]
    fn order_and_timing_of_checkpoints_do_not_affect_the_result(
        payments in prop::collection::vec((generate_member(), generate_payee(), 1..60u64), 1..8),
        schedule in prop::collection::vec((any::<Index>(), generate_member(), 0..6u64), 1..6)
            .prop_flat_map(|schedule| (Just(schedule.clone()), Just(schedule).prop_shuffle())),
    ) {
        // Each checkpoint holds one payer's chain up to some point, so no cut contains all others.
        let builder = Fixture::new(MEMBER_COUNT as usize);
        let mut cuts = vec![builder.create_cut(&[])];
        for payment in payments {
            cuts.push(builder.extend_cut(&cuts[cuts.len() - 1], &[payment]));
        }
        let [left, right] = [schedule.0, schedule.1].map(|schedule| {
            let mut fixture = Fixture::new(MEMBER_COUNT as usize);
            for (cut, payer, block_count) in schedule {
                let entries = cut.get(&cuts).get_entry(payer).into_iter().collect();
                fixture.execute_transaction(payer, Transaction::SubmitCheckpoint { entries, locks: vec![] });
                fixture.produce_blocks(block_count);
            }
            fixture.produce_blocks(CHALLENGE_WINDOW);
            (fixture.ledger.contract().accepted_cut().clone(), fixture.ledger.view().accounts.clone())
        });
        prop_assert_eq!(left, right);
    }
}
