//! One test for each reason to withhold a signature.

mod light;

use std::sync::Arc;

use kupari_types::ledger::{
    AccountStatus, AccountView, ClaimReport, EvidenceExpiry, Reservation, SealView, Transaction,
};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    Batch, ChainTip, Digest, Header, MAX_BATCH_PAYMENTS, MAX_LOCKED_HEADERS, PaymentList, legacy,
};

use super::*;

const MEMBER: AccountId = AccountId(0);
const PAYER: AccountId = AccountId(1);
const DEPOSIT: u64 = 1_000_000;
const HEIGHT: u64 = 10;

struct Fixture {
    network: TestNetwork,
    cut: Cut,
    locks: AccountMap<LockedChain>,
    view: LedgerView,
    abstention: Option<Abstention>,
    released_headers: ReleasedHeaders,
    sorted_layout_limits: BTreeMap<AccountId, u64>,
}

impl Fixture {
    /// The chain of `PAYER` has one certified skip.
    fn new() -> Self {
        Self::from_network(TestNetwork::new(4, DEPOSIT))
    }

    fn from_network(network: TestNetwork) -> Self {
        let mut cut = Cut::new(&network.membership);
        network.pay(&mut cut, PAYER, &[]);
        let view = LedgerView { height: HEIGHT, ..LedgerView::from_genesis(&network.membership) };
        Self {
            network,
            cut,
            locks: vec![LockedChain::default(); 4].into(),
            view,
            abstention: None,
            released_headers: ReleasedHeaders::default(),
            sorted_layout_limits: BTreeMap::new(),
        }
    }

    fn get_voter(&self) -> Voter<'_> {
        let Self { network, cut, locks, view, abstention, released_headers, sorted_layout_limits } =
            self;
        let (membership, abstention) = (&*network.membership, *abstention);
        Voter {
            membership,
            cut,
            locks,
            view,
            view_age_ms: 0,
            abstention,
            is_rollback_unchecked: false,
            has_quorum_connected: true,
            has_current_key: true,
            released_headers,
            sorted_layout_limits,
        }
    }

    fn chain_mut(&mut self) -> &mut LockedChain {
        &mut self.locks[PAYER]
    }

    fn account_mut(&mut self) -> &mut AccountView {
        &mut self.view.accounts[PAYER.index()]
    }

    fn get_tip(&self) -> ChainTip<'_> {
        let locks = self.locks[PAYER].batches.iter().map(Arc::as_ref);
        self.network.get_tip(&self.cut, PAYER).append_checked(locks)
    }

    /// Returns a batch that extends the locked chain with one payment per amount.
    fn create_payments(&self, amounts: &[u64]) -> Arc<Batch> {
        let list = self.network.create_list(amounts.iter().map(|&amount| (MEMBER, amount)));
        let header = self.get_tip().create_payment_header(&list, Digest::default()).unwrap();
        Arc::new(Batch::new(self.network.sign_batch(header).signed().clone(), list))
    }

    fn create_skip(&self, sequence_count: u32) -> Arc<Batch> {
        self.network.sign_batch(self.get_tip().create_skip_header(sequence_count, [7; 16])).into()
    }

    fn create_empty(&self, block_height: u64) -> Arc<Batch> {
        let header = Header { block_height, ..self.get_tip().create_empty_header() };
        self.network.sign_batch(header).into()
    }

    fn endorse(&mut self, batch: &Arc<Batch>) -> Result<(), Refusal> {
        let permit = request_permit(self.get_voter(), batch)?;
        permit.new_locks().iter().for_each(|lock| self.chain_mut().push(lock.clone()));
        Ok(())
    }

    fn certify(&mut self, batch: &Batch) {
        self.cut.apply_batch(batch, self.network.certify(batch, &[PAYER]));
        self.chain_mut().release(batch.header(), batch.digest());
    }

    fn start_seal(&mut self) {
        let accepted_index = self.cut.get_index(PAYER);
        let account = self.account_mut();
        (account.generation, account.accepted_index) = (1, accepted_index);
        account.seal = Some(SealView::default());
    }

    fn can_report(&self) -> bool {
        self.get_voter().permit_reports(MEMBER, &Default::default()).is_some()
    }
}

fn request_permit(voter: Voter<'_>, batch: &Arc<Batch>) -> Result<EndorsementPermit, Refusal> {
    voter.permit_endorsement(std::slice::from_ref(batch), |_| None, |_| true)
}

fn create_objection(conflict: Option<&Arc<Batch>>) -> Result<(), Refusal> {
    Err(Refusal::Objections(vec![(0, conflict.map(|batch| batch.signed().clone()))]))
}

#[test]
fn header_that_conflicts_with_any_lock_is_refused() {
    let mut fixture = Fixture::new();
    for _ in 0..3 {
        let [locked, other] = [1, 2].map(|amount| fixture.create_payments(&[amount]));
        assert_eq!([fixture.endorse(&locked), fixture.endorse(&locked)], [Ok(()), Ok(())]);
        assert_eq!(fixture.endorse(&other), create_objection(Some(&locked)));
    }
}

#[test]
fn certificate_keeps_the_locks_on_its_descendants() {
    let mut fixture = Fixture::new();
    let parent = fixture.create_payments(&[1]);
    fixture.endorse(&parent).unwrap();
    let [locked, other] = [1, 2].map(|amount| fixture.create_payments(&[amount]));
    fixture.endorse(&locked).unwrap();
    fixture.certify(&parent);
    assert_eq!(fixture.endorse(&other), create_objection(Some(&locked)));
    assert_eq!(fixture.endorse(&parent), Ok(()));
}

#[test]
fn bundle_may_repeat_locks_and_extend_them_by_a_linked_chain() {
    let mut fixture = Fixture::new();
    let mut chain = Vec::new();
    for amount in [1, 2, 3, DEPOSIT] {
        chain.push(fixture.create_payments(&[amount]));
        fixture.chain_mut().push(chain[chain.len() - 1].clone());
    }
    fixture.chain_mut().batches.truncate(1);
    let count_new_locks = |fixture: &Fixture, indexes: &[usize]| {
        let batches = Vec::from_iter(indexes.iter().map(|&index| chain[index].clone()));
        let permit = fixture.get_voter().permit_endorsement(&batches, |_| None, |_| true);
        permit.map(|permit| permit.new_locks().len())
    };
    for (indexes, expected) in [
        (&[0, 1, 2][..], Ok(2)),
        (&[1, 2], Ok(2)),
        (&[2], Err(Refusal::Behind)),
        // Each batch alone is funded, but not on top of its ancestors.
        (&[1, 2, 3], Err(Refusal::Behind)),
        (&[0, 2], Err(Refusal::InvalidBatch)),
        (&[1, 0], Err(Refusal::InvalidBatch)),
        (&[1, 1], Err(Refusal::InvalidBatch)),
    ] {
        assert_eq!(count_new_locks(&fixture, indexes), expected, "{indexes:?}");
    }
    let other = fixture.create_payments(&[9]);
    fixture.endorse(&other).unwrap();
    let objections = vec![(1, Some(other.signed().clone()))];
    assert_eq!(count_new_locks(&fixture, &[0, 1, 2]), Err(Refusal::Objections(objections)));
}

#[test]
fn payment_waits_for_the_certificate_of_a_skip_in_its_own_bundle() {
    let mut fixture = Fixture::new();
    let skip = fixture.create_skip(0);
    fixture.chain_mut().push(skip.clone());
    let batches = [skip, fixture.create_payments(&[1])];
    fixture.chain_mut().batches.clear();
    let permit = fixture.get_voter().permit_endorsement(&batches, |_| None, |_| true);
    assert_eq!(permit, Err(Refusal::Behind));
}

#[test]
fn child_of_an_unknown_or_conflicting_parent_waits() {
    let [mut fixture, mut other] = [Fixture::new(), Fixture::new()];
    other.endorse(&other.create_payments(&[2])).unwrap();
    let child = other.create_payments(&[1]);
    assert_eq!(fixture.endorse(&child), Err(Refusal::Behind));
    fixture.endorse(&fixture.create_payments(&[1])).unwrap();
    assert_eq!(fixture.endorse(&child), Err(Refusal::Behind));
}

#[test]
fn window_bounds_headers_and_payments() {
    for (batch_count, payment_count) in
        [(MAX_LOCKED_HEADERS, MAX_BATCH_PAYMENTS / 8), (2, legacy::MAX_BATCH_PAYMENTS)]
    {
        let network =
            TestNetwork { has_legacy_headers: batch_count == 2, ..TestNetwork::new(4, DEPOSIT) };
        let mut fixture = Fixture::from_network(network);
        for _ in 0..batch_count {
            fixture.endorse(&fixture.create_payments(&vec![1; payment_count])).unwrap();
        }
        assert_eq!(fixture.endorse(&fixture.create_payments(&[1])), Err(Refusal::Behind));
    }
}

#[test]
fn payment_waits_for_the_certificate_of_its_skip() {
    let mut fixture = Fixture::new();
    let skip = fixture.create_skip(0);
    fixture.endorse(&skip).unwrap();
    let payment = fixture.create_payments(&[1]);
    assert_eq!(fixture.endorse(&payment), Err(Refusal::Behind));
    fixture.certify(&skip);
    assert_eq!(fixture.endorse(&payment), Ok(()));
}

#[test]
fn locked_payments_count_toward_the_funds() {
    let mut fixture = Fixture::new();
    fixture.endorse(&fixture.create_payments(&[DEPOSIT])).unwrap();
    assert_eq!(fixture.endorse(&fixture.create_payments(&[1])), Err(Refusal::Behind));
}

#[test]
fn header_that_names_an_unseen_block_waits() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.endorse(&fixture.create_empty(HEIGHT + 1)), Err(Refusal::Behind));
    assert_eq!(fixture.endorse(&fixture.create_empty(HEIGHT)), Ok(()));
}

#[test]
fn sequence_number_of_a_released_lock_is_not_endorsed_again() {
    for (skipped_count, conflict_index) in [(0, 0), (1, 0), (2, 1), (3, 2)] {
        let mut fixture = Fixture::new();
        let skip = fixture.create_skip(skipped_count);
        let locks = [&[1, 1][..], &[1]].map(|amounts| {
            let lock = fixture.create_payments(amounts);
            fixture.endorse(&lock).unwrap();
            lock
        });
        fixture.certify(&skip);
        let expected =
            locks.get(conflict_index).map_or(Ok(()), |lock| create_objection(Some(lock)));
        assert_eq!(fixture.endorse(&fixture.create_payments(&[1])), expected);
    }
}

#[test]
fn sequence_number_of_a_released_version_1_lock_is_not_endorsed_again() {
    let mut fixture = Fixture::from_network(TestNetwork::new(4, DEPOSIT).with_legacy_headers());
    fixture.cut = Cut::new(&fixture.network.membership);
    let remove_session = |fixture: &Fixture, batch: Arc<Batch>| {
        let header = Header { session: None, ..batch.header().clone() };
        assert!(header.is_version_1());
        let signed = fixture.network.sign_batch(header).signed().clone();
        Arc::new(Batch::new(signed, batch.payments().clone()))
    };
    fixture.certify(&remove_session(&fixture, fixture.create_skip(0)));
    let skip = remove_session(&fixture, fixture.create_skip(0));
    let lock = remove_session(&fixture, fixture.create_payments(&[1]));
    fixture.endorse(&lock).unwrap();
    fixture.certify(&skip);
    assert_eq!(fixture.endorse(&fixture.create_payments(&[2])), create_objection(Some(&lock)));
}

#[test]
fn certified_header_is_not_endorsed_after_a_conflicting_one() {
    let mut fixture = Fixture::new();
    let [locked, certified] = [1, 2].map(|amount| fixture.create_payments(&[amount]));
    fixture.endorse(&locked).unwrap();
    fixture.certify(&certified);
    assert_eq!(fixture.endorse(&certified), create_objection(None));
    assert_eq!(fixture.endorse(&locked), create_objection(Some(&certified)));
}

#[test]
fn invalid_contents_and_signatures_are_refused() {
    let mut fixture = Fixture::new();
    let batch = fixture.create_payments(&[1]);
    let bundle = [batch.clone(), fixture.create_payments(&[2])];
    let voter = fixture.get_voter();
    let result = voter.permit_endorsement(&bundle[..1], |_| None, |_| false);
    assert_eq!(result, Err(Refusal::InvalidSignature));
    assert_eq!(voter.permit_endorsement(&bundle, |_| None, |_| true), Err(Refusal::InvalidBatch));
    let altered = Arc::new(Batch::new(batch.signed().clone(), PaymentList::new([(MEMBER, 2)])));
    assert_eq!(fixture.endorse(&altered), Err(Refusal::InvalidBatch));
    fixture.endorse(&batch).unwrap();
    assert_eq!(fixture.endorse(&altered), Err(Refusal::InvalidBatch));
}

#[test]
fn sealed_generation_and_closed_account_are_refused() {
    let modifications: [fn(&mut Fixture); 2] =
        [Fixture::start_seal, |fixture| fixture.account_mut().status = AccountStatus::Closed];
    for modify in modifications {
        let mut fixture = Fixture::new();
        let locked = fixture.create_payments(&[1]);
        fixture.endorse(&locked).unwrap();
        modify(&mut fixture);
        assert_eq!(fixture.endorse(&locked), create_objection(None));
        assert_eq!(fixture.endorse(&fixture.create_skip(0)), create_objection(None));
    }
}

#[test]
fn next_generation_waits_for_the_block_that_ends_the_seal() {
    let mut fixture = Fixture::new();
    fixture.start_seal();
    let seal = fixture.network.create_seal(&fixture.get_tip(), 1, HEIGHT + 1);
    fixture.cut.merge_entry(&seal);
    let skip = fixture.create_skip(0);
    assert_eq!(fixture.endorse(&skip), Err(Refusal::Behind));
    fixture.account_mut().seal = None;
    // The head names the same block as the skip, but only a view shows whether that froze a key.
    assert_eq!(fixture.endorse(&skip), Err(Refusal::Behind));
    fixture.view.height = HEIGHT + 1;
    assert_eq!(fixture.endorse(&skip), Ok(()));
}

#[test]
fn old_view_and_unchecked_disks_stop_endorsements() {
    let mut fixture = Fixture::new();
    let (voter, batch) = (fixture.get_voter(), fixture.create_payments(&[1]));
    assert!(request_permit(Voter { view_age_ms: 20_000, ..voter }, &batch).is_ok());
    assert!(request_permit(Voter { view_age_ms: 20_001, ..voter }, &batch).is_err());
    assert!(request_permit(Voter { is_rollback_unchecked: true, ..voter }, &batch).is_err());
    fixture.start_seal();
    let voter = Voter { is_rollback_unchecked: true, ..fixture.get_voter() };
    assert_eq!(voter.permit_reports(MEMBER, &Default::default()), None);
}

#[test]
fn abstention_lasts_until_the_head_names_a_later_block() {
    let mut fixture = Fixture::new();
    for (abstention, head_height, is_voting) in [
        (Abstention::Through(5), 5, false),
        (Abstention::AwaitingHeight, 6, false),
        (Abstention::Through(5), 6, true),
    ] {
        fixture.abstention = Some(abstention);
        fixture.certify(&fixture.create_empty(head_height));
        fixture.start_seal();
        assert_eq!(fixture.can_report(), is_voting);
        (fixture.account_mut().generation, fixture.account_mut().seal) = (0, None);
        assert_eq!(fixture.endorse(&fixture.create_empty(HEIGHT)).is_ok(), is_voting);
    }
}

#[test]
fn abstainer_reports_only_after_a_quorum() {
    let mut fixture = Fixture::new();
    fixture.abstention = Some(Abstention::AwaitingHeight);
    fixture.start_seal();
    let membership = fixture.network.membership.clone();
    for reporter in membership
        .registry
        .accounts()
        .filter(|&it| it != MEMBER)
        .take(membership.committee.quorum_size())
    {
        assert!(!fixture.can_report());
        fixture.account_mut().seal.as_mut().unwrap().reporters.insert(reporter);
    }
    assert!(fixture.can_report());
}

#[test]
fn report_waits_until_the_ledger_has_the_head_and_every_lock() {
    let mut fixture = Fixture::new();
    assert!(!fixture.can_report());
    let mut digests = Vec::new();
    for _ in 0..2 {
        let batch = fixture.create_payments(&[1]);
        fixture.endorse(&batch).unwrap();
        digests.push(*batch.digest());
    }
    fixture.endorse(&fixture.create_skip(0)).unwrap();
    fixture.start_seal();
    for digest in digests {
        assert!(!fixture.can_report());
        fixture.account_mut().seal.as_mut().unwrap().candidates.push(digest);
    }
    assert!(fixture.can_report());
    fixture.account_mut().accepted_index -= 1;
    assert!(!fixture.can_report());
}

#[test]
fn report_on_a_frozen_key_claims_the_missing_locks_once_the_ledger_has_the_head() {
    let mut fixture = Fixture::new();
    let digests = [1, 2].map(|amount| {
        let batch = fixture.create_payments(&[amount]);
        fixture.endorse(&batch).unwrap();
        *batch.digest()
    });
    fixture.start_seal();
    fixture.account_mut().seal.as_mut().unwrap().candidates.push(digests[0]);
    let expiry = EvidenceExpiry { account: PAYER, generation: 1, height: None };
    Arc::make_mut(&mut fixture.view.governance).evidence_expiries.push(expiry);
    assert!(!fixture.can_report(), "format version 8 has no claims");
    Arc::make_mut(&mut fixture.view.governance).upgrade.active_version = 9;
    let permit = fixture.get_voter().permit_reports(MEMBER, &Default::default()).unwrap();
    let expected = ClaimReport { payer: PAYER, generation: 1, claims: vec![digests[1]] };
    assert_eq!(permit.into_transaction(), Transaction::ReportClaims(vec![expected]));
    fixture.account_mut().accepted_index -= 1;
    assert!(!fixture.can_report());
}

#[test]
fn report_after_a_fork_waits_until_the_reserve_covers_the_lock() {
    let mut fixture = Fixture::new();
    fixture.endorse(&fixture.create_payments(&[5])).unwrap();
    fixture.start_seal();
    for (index, outflow, expected) in [(2, 4, false), (1, 5, false), (2, 5, true)] {
        fixture.account_mut().reservation = Some(Reservation { index, outflow });
        assert_eq!(fixture.can_report(), expected);
    }
}

#[test]
fn contested_lock_is_neither_endorsed_nor_reported_alone() {
    let mut fixture = Fixture::new();
    let (skip, payment) = (fixture.create_skip(0), fixture.create_payments(&[1]));
    fixture.endorse(&skip).unwrap();
    fixture.chain_mut().contested_by = Some(payment.signed().clone());
    assert_eq!(fixture.endorse(&skip), create_objection(Some(&payment)));
    assert_eq!(fixture.endorse(&fixture.create_skip(0)), Err(Refusal::Behind));
    fixture.start_seal();
    assert!(!fixture.can_report());
    fixture.account_mut().seal.as_mut().unwrap().candidates.push(*payment.digest());
    assert!(fixture.can_report());
}

#[test]
fn leader_continues_only_its_own_session_and_only_once() {
    let mut fixture = Fixture::new();
    let [inherited, other] = [1, 2].map(|amount| fixture.create_payments(&[amount]));
    let mut session = Session::new(Some(inherited.header()));
    let mut is_permitted = |batch: &Batch| session.permit_header(batch.header()).is_some();
    assert!(is_permitted(&inherited) && !is_permitted(&other));
    fixture.certify(&inherited);
    let skip = fixture.create_skip(0);
    assert!(!is_permitted(&fixture.create_payments(&[1])) && is_permitted(&skip));
    fixture.certify(&skip);
    let [first, second] = [1, 2].map(|amount| fixture.create_payments(&[amount]));
    assert!(is_permitted(&first) && is_permitted(&first) && !is_permitted(&second));
}

#[test]
fn payer_with_an_audit_backlog_is_endorsed_only_while_a_quorum_is_connected() {
    let mut fixture = Fixture::new();
    let batch = fixture.create_payments(&[1]);
    let find_refusal = |fixture: &Fixture, has_quorum_connected| {
        request_permit(Voter { has_quorum_connected, ..fixture.get_voter() }, &batch).err()
    };
    assert_eq!(find_refusal(&fixture, false), None);
    fixture
        .released_headers
        .push_headers(4, &vec![batch.signed().clone(); 8 * MAX_LOCKED_HEADERS + 1]);
    assert_eq!(find_refusal(&fixture, false), Some(Refusal::Behind));
    assert_eq!(find_refusal(&fixture, true), None);
}
