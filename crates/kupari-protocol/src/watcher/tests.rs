//! Watchers against the real contract.

mod lone_node;

use kupari_contract::MemoryLedger;
use kupari_types::ledger::{AcceptedHeads, SignedTransaction};
use kupari_types::testing::TestNetwork;
use kupari_types::{Batch, Cut};

use super::*;

const DEPOSIT: u64 = 10_000;
const BLOCK_MS: u64 = 1_000;
const INTERVAL_BLOCKS: u64 = 10;
const PAYER: AccountId = AccountId(0);
const PAYEE: AccountId = AccountId(1);

struct State {
    cut: Cut,
    locks: BTreeMap<AccountId, Vec<Arc<Batch>>>,
    observed_time_ms: u64,
    evidence: Vec<FraudProof>,
}

impl SettlementState for State {
    fn cut(&self) -> &Cut {
        &self.cut
    }

    fn get_locks(&self, payer: AccountId) -> &[Arc<Batch>] {
        self.locks.get(&payer).map_or(&[], Vec::as_slice)
    }

    fn iter_evidence(&self) -> impl Iterator<Item = &FraudProof> {
        self.evidence.iter()
    }

    fn get_observed_time_ms(&self) -> u64 {
        self.observed_time_ms
    }
}

/// Nodes that share one state.
struct Fixture {
    network: TestNetwork,
    ledger: MemoryLedger,
    state: State,
    watchers: Vec<Watcher>,
    time_ms: u64,
    /// Whether a payment is saved before each call of the watchers.
    is_loaded: bool,
    is_losing_submissions: bool,
    submission_count: usize,
}

impl Fixture {
    fn new(member_count: usize, nodes: impl IntoIterator<Item = (u32, ReplicaId)>) -> Self {
        let network = TestNetwork::new(member_count, DEPOSIT);
        let membership = &network.membership;
        let create_watcher =
            |(id, replica)| Watcher::new(membership.clone(), AccountId(id), replica);
        Self {
            ledger: MemoryLedger::new(membership.clone(), network.ledger_keys.clone()),
            state: State {
                cut: Cut::new(membership),
                locks: BTreeMap::new(),
                observed_time_ms: 0,
                evidence: Vec::new(),
            },
            watchers: nodes.into_iter().map(create_watcher).collect(),
            network,
            time_ms: 0,
            is_loaded: false,
            is_losing_submissions: false,
            submission_count: 0,
        }
    }

    fn with_all_nodes(member_count: u32) -> Self {
        Self::new(
            member_count as usize,
            (0..member_count).flat_map(|id| [(id, 0), (id, 1), (id, 2)]),
        )
    }

    fn send_payment(&mut self, amount: u64) {
        self.network.pay(&mut self.state.cut, PAYER, &[(PAYEE, amount)]);
    }

    fn submit_transaction(&mut self, sender: AccountId, transaction: Transaction) {
        let (keys, height) =
            (self.network.keys[sender.index()].as_ref(), self.ledger.view().height);
        let signed =
            SignedTransaction::sign(&self.network.membership, sender, keys, height, transaction);
        self.ledger.submit_transaction(signed).unwrap();
    }

    fn submit_cut(&mut self, cut: &Cut) {
        let entries = cut.get_entry(PAYER).into_iter().collect();
        self.submit_transaction(PAYER, Transaction::SubmitCheckpoint { entries, locks: vec![] });
    }

    fn advance_watchers(&mut self, offset_ms: u64) {
        if self.is_loaded {
            self.send_payment(1);
        }
        let now = Time { monotonic_ms: self.time_ms + offset_ms, unix_ms: 0 };
        for index in 0..self.watchers.len() {
            for transaction in self.watchers[index].advance(now, &self.state, self.ledger.view()) {
                self.submission_count += 1;
                if !self.is_losing_submissions {
                    self.submit_transaction(self.watchers[index].member, transaction);
                }
            }
            if let Some(indexes) = self.watchers[index].take_head_request() {
                let (block, cut) =
                    (self.ledger.view().get_block_id(), self.ledger.contract().accepted_cut());
                self.watchers[index]
                    .handle_heads(&AcceptedHeads::select(block, cut, &indexes).entries);
            }
            assert!(self.watchers[index].get_deadline_ms() > now.monotonic_ms);
        }
    }

    fn run_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            self.time_ms += BLOCK_MS;
            self.ledger.produce_block(self.time_ms);
            self.advance_watchers(0);
            self.advance_watchers(BLOCK_MS / 2);
        }
    }

    fn get_accepted_outflow(&self) -> u128 {
        self.ledger.view().get_account(PAYER).accepted_outflow
    }
}

#[test]
fn continuous_load_takes_one_checkpoint_per_interval() {
    let mut fixture = Fixture::with_all_nodes(10);
    fixture.is_loaded = true;
    fixture.run_blocks(5 * INTERVAL_BLOCKS + 5);
    assert_eq!(fixture.submission_count, 5);
    assert_eq!(fixture.get_accepted_outflow(), u128::from(2 * 5 * INTERVAL_BLOCKS));
}

#[test]
fn skips_alone_cause_no_checkpoint() {
    let mut fixture = Fixture::with_all_nodes(4);
    fixture.network.pay(&mut fixture.state.cut, PAYER, &[]);
    fixture.run_blocks(3 * INTERVAL_BLOCKS);
    assert_eq!(fixture.submission_count, 0);
    assert_eq!(fixture.watchers[0].get_status().next_settlement_ms, Some(40 * BLOCK_MS));
}

#[test]
fn last_ranked_survivor_of_300_members_is_included_within_6_blocks() {
    let mut fixture = Fixture::new(300, [(0, 2)]);
    fixture.send_payment(7);
    fixture.run_blocks(INTERVAL_BLOCKS);
    assert_eq!(fixture.watchers[0].get_status().next_submission_height, Some(INTERVAL_BLOCKS + 5));
    fixture.run_blocks(6);
    assert_eq!(fixture.get_accepted_outflow(), 7);
}

#[test]
fn stale_checkpoint_is_answered_within_its_window() {
    for delay_blocks in 0..4 {
        let mut fixture = Fixture::new(10, [(5, 1)]);
        fixture.send_payment(1);
        let stale = fixture.state.cut.clone();
        fixture.run_blocks(1);
        fixture.send_payment(2);
        fixture.run_blocks(delay_blocks);
        fixture.submit_cut(&stale);
        fixture.run_blocks(2);
        let deadline_height = fixture.watchers[0].get_status().deadline_height.unwrap();
        assert_eq!(deadline_height, delay_blocks + 2 + 4);
        fixture.run_blocks(deadline_height - 1 - fixture.ledger.view().height);
        assert_eq!(fixture.get_accepted_outflow(), 3);
    }
}

#[test]
fn stale_checkpoint_in_every_block_gets_few_answers() {
    let mut fixture = Fixture::with_all_nodes(10);
    fixture.is_loaded = true;
    let mut cuts = VecDeque::new();
    for _ in 0..4 * INTERVAL_BLOCKS {
        fixture.run_blocks(1);
        cuts.push_back(fixture.state.cut.clone());
        if cuts.len() > 3 {
            fixture.submit_cut(&cuts.pop_front().unwrap());
        }
    }
    assert!((4..=4 + 5).contains(&fixture.submission_count), "{}", fixture.submission_count);
}

#[test]
fn answer_under_load_is_not_answered_again() {
    let mut fixture = Fixture::with_all_nodes(10);
    fixture.is_loaded = true;
    fixture.run_blocks(1);
    let stale = fixture.state.cut.clone();
    fixture.run_blocks(3);
    fixture.submit_cut(&stale);
    fixture.run_blocks(5);
    assert_eq!(fixture.submission_count, 1);
    assert!(fixture.get_accepted_outflow() > stale.get_outflow(PAYER));
}

#[test]
fn request_is_submitted_at_once_and_repeated_until_covered() {
    let mut fixture = Fixture::new(4, [(0, 0)]);
    fixture.run_blocks(1);
    fixture.send_payment(5);
    fixture.is_losing_submissions = true;
    fixture.watchers[0].request_settlement();
    fixture.advance_watchers(BLOCK_MS / 2);
    assert_eq!(fixture.submission_count, 1);
    fixture.is_losing_submissions = false;
    fixture.run_blocks(7);
    assert_eq!((fixture.submission_count, fixture.get_accepted_outflow()), (2, 5));
}

#[test]
fn first_block_after_a_ledger_outage_starts_a_settlement() {
    let mut fixture = Fixture::with_all_nodes(4);
    fixture.run_blocks(2);
    fixture.send_payment(5);
    fixture.time_ms += 3 * INTERVAL_BLOCKS * BLOCK_MS;
    fixture.ledger.restart();
    fixture.run_blocks(2);
    assert_eq!((fixture.submission_count, fixture.get_accepted_outflow()), (1, 5));
}

#[test]
fn closing_payer_gets_its_head_and_lock_submitted_once_per_node() {
    let mut fixture = Fixture::with_all_nodes(4);
    fixture.send_payment(100);
    let lock = fixture.network.create_batch(&fixture.state.cut, PAYER, &[(PAYEE, 50)]);
    fixture.state.locks.insert(PAYER, vec![Arc::new(lock)]);
    fixture.submit_transaction(PAYER, Transaction::CloseAccount);
    fixture.run_blocks(45);
    assert_eq!(
        (fixture.submission_count, fixture.get_accepted_outflow()),
        (fixture.watchers.len(), 150)
    );
    assert_eq!(fixture.ledger.view().get_account(PAYER).released, u128::from(DEPOSIT - 150));
}

#[test]
fn node_that_returns_just_before_the_last_block_reports_in_time() {
    let mut fixture = Fixture::new(4, []);
    fixture.send_payment(100);
    fixture.submit_transaction(PAYER, Transaction::CloseAccount);
    fixture.run_blocks(39);
    fixture.watchers.push(Watcher::new(fixture.network.membership.clone(), AccountId(3), 2));
    fixture.run_blocks(2);
    assert_eq!(fixture.ledger.view().get_account(PAYER).released, u128::from(DEPOSIT - 100));
}

#[test]
fn evidence_is_repeated_until_the_slash_shows() {
    let mut fixture = Fixture::new(4, [(2, 0)]);
    let headers = [1, 2].map(|amount| {
        fixture.network.create_batch(&fixture.state.cut, PAYER, &[(PAYEE, amount)]).signed().clone()
    });
    fixture.state.evidence.push(FraudProof::DoubleSpend(Box::new(headers)));
    fixture.is_losing_submissions = true;
    fixture.run_blocks(2);
    fixture.is_losing_submissions = false;
    fixture.run_blocks(5);
    assert_eq!(fixture.submission_count, 3);
    assert!(fixture.ledger.view().get_account(PAYER).is_slashed);
}

/// Sixteen accomplices of the closing payer start two seals in every block, each with a new head.
#[test]
fn stream_of_later_seals_does_not_keep_a_lock_from_the_ledger() {
    let mut fixture = Fixture::new(52, [(1, 0)]);
    let membership = fixture.network.membership.clone();
    fixture.send_payment(100);
    let lock = fixture.network.create_batch(&fixture.state.cut, PAYER, &[(PAYEE, 50)]);
    fixture.state.locks.insert(PAYER, vec![Arc::new(lock)]);
    fixture.submit_transaction(PAYER, Transaction::CloseAccount);
    for block_index in 0..45 {
        let mut reports = Vec::new();
        for payer in [2, 3].map(|first_id| AccountId(first_id + block_index % 8 * 2)) {
            if let Some(seal) = fixture.ledger.contract().accepted_cut().get_entry(payer) {
                fixture.state.cut.merge_entry(&seal);
            }
            fixture.network.pay(&mut fixture.state.cut, payer, &[]);
            let generation = fixture.ledger.view().get_account(payer).generation;
            fixture.submit_transaction(payer, Transaction::RequestSeal { generation });
            reports.push((payer, generation + 1));
        }
        fixture.run_blocks(1);
        for member in membership.registry.accounts() {
            fixture.submit_transaction(member, Transaction::ReportSeals(reports.clone()));
        }
    }
    assert_eq!(fixture.ledger.view().get_account(PAYER).released, u128::from(DEPOSIT - 150));
}

/// Returns the payers whose heads a node with the fixture's cut stores for the latest view.
fn list_stored_payers(fixture: &Fixture, earlier: &Arc<LedgerView>) -> Vec<AccountId> {
    let (cut, view) = (fixture.state.cut.clone(), fixture.ledger.view());
    let base = RestoreBase { cut, view: earlier.clone(), has_unsettleable_payer: false };
    let indexes = base.list_head_indexes(&fixture.network.membership, earlier, view);
    indexes.iter_payers_ahead(fixture.ledger.contract().accepted_cut()).collect()
}

/// Returns a fixture whose ledger has accepted a head of each of three members, and has started a seal of `PAYER`.
fn create_sealing_fixture(is_version_9_active: bool) -> Fixture {
    let mut fixture = Fixture::with_all_nodes(4);
    for payer in [0, 1, 2].map(AccountId) {
        fixture.network.pay(&mut fixture.state.cut, payer, &[(AccountId(3), 1)]);
    }
    for id in (0..4).filter(|_| is_version_9_active) {
        fixture.submit_transaction(AccountId(id), Transaction::SupportVersion(9));
    }
    fixture.run_blocks(INTERVAL_BLOCKS + 1);
    while is_version_9_active && !fixture.ledger.view().governance.upgrade.is_version_9_active() {
        fixture.run_blocks(1);
    }
    fixture.submit_transaction(PAYER, Transaction::CloseAccount);
    fixture.run_blocks(1);
    fixture
}

#[test]
fn seal_with_a_quorum_needs_only_the_heads_that_are_ahead_of_the_cut() {
    assert_seal_needs_only_later_heads(create_sealing_fixture(true));
}

#[test]
#[should_panic(expected = "stores heads that its cut has")]
fn seal_in_version_8_needs_only_the_heads_that_are_ahead_of_the_cut() {
    assert_seal_needs_only_later_heads(create_sealing_fixture(false));
}

fn assert_seal_needs_only_later_heads(mut fixture: Fixture) {
    let earlier = fixture.ledger.view().clone();
    let mut hidden_cut = fixture.state.cut.clone();
    fixture.network.pay(&mut hidden_cut, AccountId(2), &[(PAYER, 1)]);
    let entries = hidden_cut.get_entry(AccountId(2)).into_iter().collect();
    fixture.submit_transaction(PAYER, Transaction::SubmitCheckpoint { entries, locks: vec![] });
    fixture.network.pay(&mut fixture.state.cut, PAYEE, &[(PAYER, 1)]);
    for member in (1..4).map(AccountId) {
        fixture.submit_transaction(member, Transaction::ReportSeals(vec![(PAYER, 1)]));
    }
    fixture.run_blocks(1);
    assert_eq!(fixture.ledger.view().count_ended_seals(), 1);
    let stored_payers = list_stored_payers(&fixture, &earlier);
    assert_eq!(stored_payers, [PAYER, AccountId(2)], "the node stores heads that its cut has");
}

#[test]
fn seal_that_may_have_timed_out_needs_every_head() {
    let mut fixture = create_sealing_fixture(true);
    let mut earlier = fixture.ledger.view().clone();
    while fixture.ledger.view().count_ended_seals() == 0 {
        earlier = fixture.ledger.view().clone();
        fixture.run_blocks(1);
    }
    assert_eq!(list_stored_payers(&fixture, &earlier), [0, 1, 2].map(AccountId));
}
