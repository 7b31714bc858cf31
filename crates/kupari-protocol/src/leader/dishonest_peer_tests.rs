//! What one leader stores, serves and bans for the messages of a dishonest member, and for those that honest ones relay.

use std::sync::Arc;

use kupari_replication::{Entry, Payload, Snapshot, StoredLog};
use kupari_types::crypto::Signature;
use kupari_types::encoding::encode;
use kupari_types::ledger::FraudProof;
use kupari_types::legacy::{Payment, SortedPayments};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Batch, Certificate, Cut, Digest, Head, Header, HeaderBody, MemberSet, PaymentList,
    Row, SignedHeader,
};

use super::Leader;
use crate::catch_up::update::PendingUpdate;
use crate::chain::Chain;
use crate::chain::preverifier::run_verification;
use crate::chain::record::ChainRecord;
use crate::message::{
    AggregationMessage, Bundle, BundleNotice, CatchUpMessage, ChainMessage, CollectorGroup,
    CollectorPlan, CutUpdate, FeedMessage, PeerMessage, ShardLayout,
};
use crate::state::{MemberState, Record};
use crate::step::invalid::InvalidData;
use crate::step::{Step, StepOptions};

const HONEST: AccountId = AccountId(1);
const DISHONEST: AccountId = AccountId(3);
const UNKNOWN: AccountId = AccountId(7);

struct Fixture {
    network: TestNetwork,
    leader: Leader,
}

impl Fixture {
    fn new(network: TestNetwork) -> Self {
        let Step { membership, member, tuning, now, rng, .. } = Step::from_test_network(&network);
        let state = MemberState::new(&membership, member);
        let options =
            StepOptions { membership, member, tuning, state, uncommitted_entries: &[], rng, now };
        let mut leader = Leader::new(options, network.keys[0].clone(), Default::default(), 1);
        leader.chain = Chain::from_test_step(&leader.step);
        (1..4).for_each(|peer| leader.step.peers.set_connected(AccountId(peer), true));
        Self { network, leader }
    }

    fn deliver_message(&mut self, from: AccountId, message: impl Into<PeerMessage>) {
        self.leader.handle_peer_message(from, message.into());
        while let Some(verdict) = run_verification(&mut self.leader.step) {
            self.leader.handle_verdict(verdict);
        }
    }

    fn list_banned_members(&self) -> Vec<AccountId> {
        self.leader.iter_banned_members().collect()
    }

    /// Returns a certified skip that opens the chain of the dishonest member.
    fn create_skip(&self) -> (Batch, Arc<Head>) {
        let mut cut = Cut::new(&self.network.membership);
        let batch = self.network.pay(&mut cut, DISHONEST, &[]);
        (batch, cut.get_head(DISHONEST).unwrap().clone())
    }

    /// Has the dishonest aggregator send `batch`, and name the honest member as its collector.
    fn send_with_collector(&mut self, batch: Batch, is_delegated: bool) {
        let members = (0..4).map(AccountId).collect();
        let groups = vec![CollectorGroup { collectors: [Some(HONEST), None], members }];
        let plan = CollectorPlan { groups, is_delegated };
        self.deliver_message(DISHONEST, AggregationMessage::Collectors(plan.into()));
        self.deliver_message(DISHONEST, create_bundle_message(vec![batch]));
    }

    fn send_collected_certificate(&mut self, certificate: Arc<Certificate>) {
        let (aggregator, time_ms) = (DISHONEST, 0);
        let message = AggregationMessage::CollectedCertificate { aggregator, certificate, time_ms };
        self.deliver_message(HONEST, message);
    }
}

fn create_bundle(batches: Vec<Batch>) -> Arc<Bundle> {
    Arc::new(Bundle { batches: batches.into_iter().map(Arc::new).collect() })
}

fn create_bundle_message(batches: Vec<Batch>) -> AggregationMessage {
    AggregationMessage::Bundle(create_bundle(batches))
}

fn remove_signature(batch: &Batch) -> Batch {
    let signed = SignedHeader { signature: Signature([0; 64]), ..batch.signed().clone() };
    Batch::new(signed, batch.payments().clone())
}

#[test]
fn malformed_copy_is_not_served_and_bans_only_the_member_that_announced_it() {
    let network = || TestNetwork::new(4, 10).with_legacy_headers();
    let mut cut = Cut::new(&network().membership);
    network().pay(&mut cut, DISHONEST, &[]);
    let valid = network().create_batch(&cut, DISHONEST, &[(HONEST, 1)]);
    let payment = Payment { payee: HONEST, offset: u16::MAX, amount: 1 };
    let wide_row =
        |payee| Row { payee: AccountId(payee), payment_count: u32::MAX, amount: u64::MAX };
    let wide_rows = PaymentList::from_rows((0..4_096).map(|it| wide_row(it << 7)).collect());
    for (payments, batch_count, is_valid) in [
        (valid.payments().clone(), 1, true),
        (SortedPayments::from_rows(&[payment]).into(), 1, false),
        (wide_rows, 63, false),
    ] {
        let mut fixture = Fixture::new(network());
        let bundle = create_bundle(vec![Batch::new(valid.signed().clone(), payments); batch_count]);
        let (root, digest) = (bundle.build_tree().root(), bundle.compute_digest());
        let layout = ShardLayout { root, payload_bytes: 100, data_count: 1, total_count: 2 };
        let notice = Arc::new(BundleNotice { root, digest, layout, sequence: 1 });
        fixture.deliver_message(DISHONEST, AggregationMessage::BundleNotice(notice, None));
        fixture.deliver_message(HONEST, AggregationMessage::RelayedBundle(bundle.clone()));
        assert!(!fixture.list_banned_members().contains(&HONEST));
        fixture.leader.handle_relayed_bundle(&bundle);
        assert_eq!(fixture.leader.find_relayed_bundle(&digest).is_some(), is_valid);
        assert_eq!(fixture.list_banned_members().is_empty(), is_valid);
    }
}

#[test]
fn invalid_signature_in_a_certified_bundle_bans_its_aggregator_and_not_the_collector() {
    for is_delegated in [false, true] {
        let mut fixture = Fixture::new(TestNetwork::new(4, 0));
        let (batch, head) = fixture.create_skip();
        fixture.send_with_collector(remove_signature(&batch), is_delegated);
        fixture.send_collected_certificate(head.certified.certificate.clone());
        assert_eq!(fixture.list_banned_members(), [DISHONEST]);
    }
}

#[test]
fn unverifiable_certificate_of_a_collector_leaves_the_bundle_held() {
    let mut fixture = Fixture::new(TestNetwork::new(4, 0));
    let (batch, head) = fixture.create_skip();
    let certificate = head.certified.certificate.clone();
    fixture.send_with_collector(batch.clone(), false);
    fixture.send_collected_certificate(Certificate { epoch: 9, ..(*certificate).clone() }.into());
    fixture.deliver_message(DISHONEST, AggregationMessage::Certificate { certificate, time_ms: 0 });
    assert!(fixture.leader.step.is_applied(&batch));
}

#[test]
fn message_that_another_roster_explains_bans_nobody() {
    let mut fixture = Fixture::new(TestNetwork::new(4, 10));
    let (skip, head) = fixture.create_skip();
    let header = Header { payer: UNKNOWN, ..skip.header().clone() };
    let of_unknown_payer = fixture.network.sign_batch(header);
    let mut cut = Cut::new(&fixture.network.membership);
    cut.add_accounts(UNKNOWN.index() + 1, &Digest::default());
    fixture.network.pay(&mut cut, DISHONEST, &[]);
    let to_unknown_payee = fixture.network.pay(&mut cut, DISHONEST, &[(UNKNOWN, 1)]);
    let group = CollectorGroup { collectors: [None; 2], members: MemberSet::from_iter([UNKNOWN]) };
    let plan = CollectorPlan { groups: vec![group], is_delegated: false };
    let messages: [PeerMessage; 8] = [
        create_bundle_message(vec![skip.clone()]).into(),
        AggregationMessage::Certificate {
            certificate: head.certified.certificate.clone(),
            time_ms: 0,
        }
        .into(),
        AggregationMessage::Submit(of_unknown_payer.clone().into()).into(),
        AggregationMessage::Submit(to_unknown_payee.clone().into()).into(),
        create_bundle_message(vec![to_unknown_payee]).into(),
        AggregationMessage::Collectors(plan.into()).into(),
        ChainMessage::Announce(vec![(UNKNOWN, 1)]).into(),
        CatchUpMessage::Audit(vec![of_unknown_payer.signed().clone(); 100].into()).into(),
    ];
    for message in messages.iter().cycle().take(2 * messages.len()) {
        fixture.leader.step.now.monotonic_ms += 5_000;
        fixture.deliver_message(HONEST, message.clone());
        let Leader { step, chain, aggregation, .. } = &mut fixture.leader;
        aggregation.advance_rounds(step, chain);
        assert_eq!(fixture.list_banned_members(), [], "{message:?}");
    }
    // A later key of the payer may have signed an earlier header again.
    let mut resigned = cut.get_entry(DISHONEST).unwrap();
    fixture.network.pay(&mut cut, HONEST, &[]);
    let with_unknown_payee = CutUpdate { entries: vec![resigned.clone()], ..CutUpdate::default() };
    resigned = cut.get_entry(HONEST).unwrap();
    Arc::make_mut(&mut resigned.head).signature = Signature([0; 64]);
    let batches = vec![(resigned.head.clone(), PaymentList::default())];
    for update in [
        with_unknown_payee,
        CutUpdate { entries: vec![resigned], ..CutUpdate::default() },
        CutUpdate { batches, ..CutUpdate::default() },
    ] {
        let Leader { step, chain, .. } = &mut fixture.leader;
        let result = PendingUpdate::new(step, update).unwrap().advance(step, chain, HONEST);
        assert!(result.is_err_and(|InvalidData(reason)| InvalidData::depends_on_roster(reason)));
        assert!(chain.fetch_queue.is_view_requested(step.now_ms()));
    }
}

#[test]
fn certificate_of_a_descendant_applies_the_locks_up_to_that_descendant() {
    let mut fixture = Fixture::new(TestNetwork::new(4, 10));
    let mut cut = Cut::new(&fixture.network.membership);
    let batches = [&[][..], &[(HONEST, 1)], &[(HONEST, 2)]]
        .map(|payments| Arc::new(fixture.network.pay(&mut cut, DISHONEST, payments)));
    fixture.leader.step.record(ChainRecord::create_lock(batches.clone()));
    let (head, parent) = (cut.get_head(DISHONEST).unwrap(), batches[1].signed());
    let certified = head.certify_parent(&parent.header, parent.signature).unwrap().certified;
    fixture.deliver_message(HONEST, ChainMessage::Certified(certified.into()));
    assert_eq!(fixture.leader.step.state().cut().get_head(DISHONEST), Some(head));
}

/// Returns a valid proof of a double spend, and one with a header of format 2 that has the body of format 3.
fn create_proofs(network: &TestNetwork) -> [FraudProof; 2] {
    let mut cut = Cut::new(&network.membership);
    network.pay(&mut cut, DISHONEST, &[]);
    let (lock, root) = (network.get_tip(&cut, DISHONEST).create_empty_header(), Digest::default());
    let rows = HeaderBody::Rows { row_count: 0, rows_root: root, details_root: root };
    [HeaderBody::Empty, rows].map(|body| {
        let headers = [lock.clone(), Header { body, block_height: 1, ..lock.clone() }];
        FraudProof::DoubleSpend(headers.map(|it| network.sign_batch(it).signed().clone()).into())
    })
}

fn create_log(bytes: Vec<u8>) -> StoredLog {
    let entry = Entry { term: Default::default(), payload: Payload::Data(bytes.into()) };
    StoredLog { entries: vec![entry], ..StoredLog::default() }
}

#[test]
fn log_and_snapshot_with_malformed_evidence_open_without_it() {
    let network = TestNetwork::new(4, 0).with_legacy_headers();
    let (membership, member) = (&network.membership, AccountId(0));
    for (proof, expected_count) in create_proofs(&network).into_iter().zip([1, 0]) {
        let log = create_log(encode(&vec![Record::from(ChainRecord::KeepEvidence(proof.clone()))]));
        let mut state = MemberState::new(membership, member);
        state.chain.evidence.push(proof);
        let state = state.encode_snapshot(Default::default()).into();
        let snapshot = Some(Snapshot { position: Default::default(), state });
        for stored in [log, StoredLog { snapshot, ..StoredLog::default() }] {
            MemberState::check_encoding(Some(membership), member, &stored).unwrap();
            let state = MemberState::from_stored_log(membership, member, &stored).unwrap();
            assert_eq!(state.iter_evidence().count(), expected_count);
        }
    }
}

#[test]
fn check_of_a_log_names_the_entry_that_does_not_decode() {
    let log = create_log(encode(&vec![u8::MAX]));
    let error = MemberState::check_encoding(None, AccountId(0), &log).unwrap_err();
    assert!(error.to_string().starts_with("log entry 1 does not decode"), "{error}");
}

#[test]
fn query_of_version_9_gets_no_job_before_the_activation() {
    let Fixture { mut leader, .. } = Fixture::new(TestNetwork::new(4, 0));
    for is_active in [false, true] {
        if is_active {
            leader.step.activate_version_9();
        }
        let query = FeedMessage::ReceiptCopyQuery(vec![(HONEST, 0)]);
        let pacemaker = &leader.aggregation.pacemaker;
        let job = leader.feed.handle_message(&mut leader.step, pacemaker, DISHONEST, query);
        assert_eq!(job.unwrap().is_some(), is_active);
    }
}
