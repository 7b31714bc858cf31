use kupari_types::Cut;
use kupari_types::ledger::FraudProof;
use kupari_types::testing::TestNetwork;

use super::*;
use crate::Effect;
use crate::chain::Chain;
use crate::chain::apply::apply_certified;
use crate::chain::kept_headers::keep_recent_headers;
use crate::chain::recent::RecentBatches;
use crate::chain::rules::endorse_bundle;
use crate::history::{HistoryBody, HistoryEntry, HistoryRecord, HistoryStore, MemoryHistory};
use crate::message::{CatchUpMessage, PeerMessage};
use crate::state::Committed;
use crate::state::Record;

const PAYER: AccountId = AccountId(3);
const PEER: AccountId = AccountId(1);

/// A member that is connected to everybody, and has applied the opening skip of [`PAYER`].
struct Fixture {
    network: TestNetwork,
    step: Step,
    chain: Chain,
    pacemaker: Pacemaker,
    auditor: Auditor,
    history: MemoryHistory,
    /// The payer's chain, as far as it is shown to this member.
    payer_cut: Cut,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::new(4, 1_000);
        let mut step = Step::from_test_network(&network);
        network
            .membership
            .registry
            .accounts()
            .for_each(|peer| step.peers.set_connected(peer, true));
        let (auditor, payer_cut) = (Auditor::default(), Cut::new(&network.membership));
        let chain = Chain::from_test_step(&step);
        let pacemaker = Pacemaker::new(&step.tuning, step.membership.registry.account_count());
        let mut fixture = Self {
            network,
            step,
            chain,
            pacemaker,
            auditor,
            history: Default::default(),
            payer_cut,
        };
        fixture.merge_skip();
        fixture
    }

    fn lock_payment(&mut self, amount: u64) -> Option<SignedHeader> {
        let batch = Arc::new(self.network.pay(&mut self.payer_cut, PAYER, &[(PEER, amount)]));
        let result =
            endorse_bundle(&mut self.step, &self.chain, PAYER, std::slice::from_ref(&batch));
        result.ok().map(|()| batch.signed().clone())
    }

    fn merge_skip(&mut self) {
        self.network.pay(&mut self.payer_cut, PAYER, &[]);
        let entries = Vec::from_iter(self.payer_cut.get_entry(PAYER));
        _ = apply_certified(&mut self.step, &mut self.chain, entries, Vec::new()).unwrap();
    }

    fn merge_seal(&mut self) {
        let entry = self.network.create_seal(&self.payer_cut.get_tip(PAYER), 1, 0);
        _ = apply_certified(&mut self.step, &mut self.chain, vec![entry], Vec::new()).unwrap();
    }

    /// Merges a skip at the index of the first lock.
    fn void_locks(&mut self) {
        self.payer_cut = self.step.state().cut().clone();
        self.merge_skip();
    }

    /// Runs the auditor for five minutes, and returns the headers that it shows to [`PEER`].
    fn run_audit(&mut self) -> Vec<SignedHeader> {
        let (state, history) = (&self.step.state().clone(), &mut self.history);
        let mut committed = Committed { state, applied_index: 0, history };
        for _ in 0..3_000 {
            self.step.now.monotonic_ms += PEER_SPACING_MS;
            self.auditor.advance(&mut self.step, &self.pacemaker, &mut committed).unwrap();
        }
        let pages = self.step.effects.drain(..).filter_map(|effect| match effect {
            Effect::SendPeer {
                to: PEER,
                message: PeerMessage::CatchUp(CatchUpMessage::Audit(page)),
            } => Some(page.to_vec()),
            _ => None,
        });
        pages.flatten().collect()
    }

    /// Compares `headers`, and returns whether the member then holds a valid proof of a double spend.
    fn finds_double_spend(&mut self, headers: &[SignedHeader]) -> bool {
        let (state, history) = (&self.step.state().clone(), &mut self.history);
        let (step, mut committed) =
            (&mut self.step, Committed { state, applied_index: 0, history });
        let chain = &mut Chain::from_test_step(step);
        compare_headers(step, chain, &mut committed, PEER, headers).unwrap();
        let proof = step.state().iter_evidence().next().cloned();
        let proof =
            proof.inspect(|proof| proof.verify(&step.membership, &mut chain.verifier).unwrap());
        matches!(proof, Some(FraudProof::DoubleSpend(_)))
    }
}

impl Fixture {
    /// Applies `count` batches that pay another member, one per second. Returns how many headers that queues for the history.
    fn count_kept_headers(&mut self, count: usize, ends_link: bool) -> usize {
        let queued_count = self.chain.kept_headers.count_queued();
        for _ in 0..count {
            self.step.now.monotonic_ms += 1_000;
            let batch = Arc::new(self.network.pay(&mut self.payer_cut, PAYER, &[(PEER, 1)]));
            let batches = vec![(batch, self.payer_cut.get_head(PAYER).unwrap().clone())];
            _ = apply_certified(&mut self.step, &mut self.chain, Vec::new(), batches).unwrap();
        }
        if ends_link {
            keep_recent_headers(&mut self.step, &mut self.chain, PEER);
        }
        self.chain.kept_headers.count_queued() - queued_count
    }
}

#[test]
fn applied_header_goes_to_the_history_once_if_a_link_ends_or_is_missing() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.count_kept_headers(3, false), 0);
    fixture.step.peers.set_connected(PEER, false);
    assert_eq!(fixture.count_kept_headers(0, true), 3);
    assert_eq!(fixture.count_kept_headers(200, false), 200);
    assert_eq!(fixture.count_kept_headers(0, true), 0);
    fixture.step.peers.set_connected(PEER, true);
    assert_eq!(fixture.count_kept_headers(3, false), 0);
}

#[test]
fn peer_that_keeps_closing_its_link_adds_ever_fewer_headers_and_hides_none_from_another() {
    let mut fixture = Fixture::new();
    (0..10_000).for_each(|_| _ = fixture.count_kept_headers(0, true));
    let mut kept_count = 0;
    for _ in 0..100 {
        fixture.chain.recent = RecentBatches::new(4, usize::MAX / 8);
        kept_count += fixture.count_kept_headers(1, true);
    }
    assert!(kept_count < 10, "100 ends of a link have added {kept_count} headers");
    let queued_count = fixture.chain.kept_headers.count_queued();
    fixture.count_kept_headers(5, true);
    keep_recent_headers(&mut fixture.step, &mut fixture.chain, AccountId(2));
    assert!(fixture.chain.kept_headers.count_queued() >= queued_count + 5);
}

/// A known issue: the history cannot take every header for as long as a member is away.
#[test]
#[should_panic(expected = "of 50 headers are kept")]
fn every_header_is_kept_for_a_member_that_is_cut_off_for_hours() {
    let mut fixture = Fixture::new();
    fixture.step.peers.set_connected(PEER, false);
    fixture.count_kept_headers(20, true);
    for _ in 0..4 * 3_600 {
        fixture.step.now.monotonic_ms += 1_000;
        fixture.chain.kept_headers.add_batches(&mut fixture.step, &fixture.chain.recent, &[]);
    }
    let kept_count = fixture.count_kept_headers(50, false);
    assert!(kept_count == 50, "{kept_count} of 50 headers are kept");
}

#[test]
fn double_spend_above_a_common_lock_is_found_however_its_halves_are_released() {
    let releases: [fn(&mut Fixture); 4] =
        [Fixture::merge_skip, Fixture::merge_seal, Fixture::void_locks, |_| {}];
    for (sender_case, receiver_case) in
        (0..3).flat_map(|case| [0, 1, 2, 3].map(|other| (case, other)))
    {
        for (amount, expected) in [(2, false), (3, true)] {
            let [mut sender, mut receiver] =
                [(sender_case, 2), (receiver_case, amount)].map(|(case, amount)| {
                    let mut fixture = Fixture::new();
                    fixture.lock_payment(1).and(fixture.lock_payment(amount)).unwrap();
                    releases[case](&mut fixture);
                    fixture
                });
            let is_found = receiver.finds_double_spend(&sender.run_audit());
            assert_eq!(
                is_found, expected,
                "sender_case {sender_case}, receiver_case {receiver_case}"
            );
        }
    }
}

#[test]
fn released_lock_is_kept_until_an_absent_peer_has_been_shown_it_twice() {
    let mut fixture = Fixture::new();
    let lock = fixture.lock_payment(1).unwrap();
    fixture.merge_skip();
    for (is_connected, expected) in [(false, vec![]), (true, vec![lock; 2])] {
        fixture.step.peers.set_connected(PEER, is_connected);
        fixture.auditor = Auditor::default();
        assert_eq!(fixture.run_audit(), expected);
        assert_eq!(fixture.step.state().released_headers().is_empty(), is_connected);
    }
}

#[test]
fn payer_cannot_evict_a_released_lock_during_a_partition() {
    let mut fixture = Fixture::new();
    [PEER, AccountId(2)].into_iter().for_each(|peer| fixture.step.peers.set_connected(peer, false));
    let lock = fixture.lock_payment(1).unwrap();
    for _ in 0..300 {
        fixture.merge_skip();
        fixture.lock_payment(1);
    }
    fixture.merge_skip();
    fixture.step.peers.set_connected(PEER, true);
    assert!(fixture.lock_payment(1).is_some() && fixture.run_audit().contains(&lock));
}

#[test]
fn evicted_lock_is_shown_and_compared() {
    let mut fixture = Fixture::new();
    let mut locks = Vec::new();
    for _ in 0..300 {
        locks.push(fixture.lock_payment(1).unwrap());
        fixture.merge_skip();
    }
    for record in fixture.step.gate.iter_queued_records() {
        if let Record::History(HistoryRecord::AppendHistory(body)) = record {
            fixture.history.append(HistoryEntry { time_ms: 0, body: body.clone() }.into()).unwrap();
        }
    }
    assert_eq!(fixture.step.state().released_headers().iter_headers(PAYER).count(), 256);
    assert_eq!(fixture.run_audit(), [&locks[..], &locks[..]].concat());
    assert!(!fixture.finds_double_spend(&locks));
    assert!(fixture.finds_double_spend(&[Fixture::new().lock_payment(2).unwrap()]));
}

#[test]
fn released_lock_in_the_history_is_evidence() {
    let [stored, shown] = [1, 2].map(|amount| Fixture::new().lock_payment(amount).unwrap());
    let (mut fixture, body) = (Fixture::new(), HistoryBody::ReleasedLock(stored));
    fixture.history.append(HistoryEntry { time_ms: 0, body }.into()).unwrap();
    assert!(fixture.finds_double_spend(&[shown]));
}

/// The branches start with a payment and a skip, so only their first headers slash anybody.
#[test]
fn members_on_different_branches_find_the_first_conflicting_certificates() {
    for lengths in [[1, 1], [3, 3], [1, 4], [4, 2]] {
        let mut fixtures = [Fixture::new(), Fixture::new()];
        for (branch, Fixture { network, step, chain, payer_cut, .. }) in
            fixtures.iter_mut().enumerate()
        {
            for position in 0..lengths[branch] {
                let payment_count = usize::from(branch == 0 || position > 0);
                let batch = network.pay(payer_cut, PAYER, &[(PEER, 1)][..payment_count]).into();
                let head = payer_cut.get_head(PAYER).unwrap().clone();
                _ = apply_certified(step, chain, Vec::new(), vec![(batch, head)]).unwrap();
            }
        }
        let (mut gossips, mut heads) = (<[HeadGossip; 2]>::default(), Vec::new());
        for branch in [0, 1].repeat(8) {
            let Fixture { step, chain, history, .. } = &mut fixtures[branch];
            let mut committed =
                Committed { state: &step.state().clone(), applied_index: 0, history };
            for head in heads.drain(..) {
                compare_head(step, chain, &mut committed, PEER, head).unwrap().unwrap();
            }
            step.now.monotonic_ms += step.tuning.gossip_ms;
            gossips[branch].advance(step);
            heads.extend(step.effects.drain(..).filter_map(|effect| match effect {
                Effect::SendPeer {
                    message: PeerMessage::CatchUp(CatchUpMessage::AuditHead(head)),
                    ..
                } => Some(head),
                _ => None,
            }));
        }
        let mut proofs = fixtures.iter().flat_map(|fixture| fixture.step.state().iter_evidence());
        assert!(proofs.any(|proof| proof.get_offenders().contains(&PEER)), "lengths {lengths:?}");
    }
}
