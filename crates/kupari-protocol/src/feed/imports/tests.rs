use kupari_types::testing::TestNetwork;
use kupari_types::{Cut, Remittance};

use super::*;
use crate::Effect;
use crate::api::MissingRange;
use crate::catch_up::audit::import_receipt;
use crate::chain::Chain;
use crate::chain::apply::apply_certified;
use crate::feed::record::FeedRecord;
use crate::history::MemoryHistory;
use crate::message::{ChainMessage, PeerMessage};

const PAYER: AccountId = AccountId(1);

struct Fixture {
    network: TestNetwork,
    step: Step,
    chain: Chain,
    importer: Importer,
    /// The payer's cut, which the member gets only by [`Fixture::merge_cut`].
    payer_cut: Cut,
}

impl Fixture {
    fn new() -> Self {
        let network = TestNetwork::new(4, 100);
        let mut payer_cut = Cut::new(&network.membership);
        network.pay(&mut payer_cut, PAYER, &[]);
        let step = Step::from_test_network(&network);
        let chain = Chain::from_test_step(&step);
        Self { network, step, chain, importer: Importer::default(), payer_cut }
    }

    fn create_receipt(&mut self, amount: u64) -> Receipt {
        let payment = (self.step.member, amount, Remittance::new("id".into(), "".into()));
        self.network.pay_with_receipts(&mut self.payer_cut, PAYER, &[payment]).remove(0)
    }

    fn merge_cut(&mut self) {
        let entries = Vec::from_iter(self.payer_cut.get_entry(PAYER));
        _ = apply_certified(&mut self.step, &mut self.chain, entries, Vec::new()).unwrap();
    }

    fn import_receipt(&mut self, receipt: &Receipt) -> Result<(), RequestError> {
        let (state, history) = (&self.step.state().clone(), &mut MemoryHistory::default());
        let mut committed = Committed { state, applied_index: 0, history };
        import_receipt(&mut self.step, &mut self.chain, &mut committed, receipt).unwrap()
    }

    /// Advances the importer a minute later. Returns whether it broadcast a certificate.
    fn run_scan(&mut self) -> bool {
        let step = &mut self.step;
        step.now.monotonic_ms += 60_000;
        let (state, history) = (&step.state().clone(), &mut MemoryHistory::default());
        let (mut committed, mut feed) =
            (Committed { state, applied_index: 0, history }, Inboxes::new(step));
        self.importer.advance(step, &mut committed, &mut feed).unwrap();
        let mut effects = step.effects.drain(..);
        effects.any(|effect| {
            matches!(effect, Effect::Broadcast(PeerMessage::Chain(ChainMessage::Certified(_))))
        })
    }

    /// Returns the sum that the feed has reported, and the number of kept receipts.
    fn get_progress(&self) -> (u64, usize) {
        let state = self.step.state();
        (state.get_coverage(Incoming, PAYER).total, state.imported_receipts().len())
    }
}

#[test]
fn every_leader_repeats_the_certificate_until_the_payment_is_delivered() {
    let mut fixture = Fixture::new();
    let receipt = fixture.create_receipt(5);
    fixture.import_receipt(&receipt).unwrap();
    assert!(fixture.run_scan() && fixture.run_scan());
    fixture.importer = Importer::default();
    assert!(fixture.run_scan());
    fixture.merge_cut();
    assert!(!fixture.run_scan() && !fixture.run_scan());
    assert_eq!(fixture.get_progress(), (5, 0));
}

#[test]
fn receipt_behind_a_missing_payment_adds_its_details_after_the_range() {
    let mut fixture = Fixture::new();
    let [_, receipt] = [3, 5].map(|amount| fixture.create_receipt(amount));
    fixture.merge_cut();
    fixture.import_receipt(&receipt).unwrap();
    fixture.import_receipt(&Receipt { remittances: None, ..receipt }).unwrap();
    fixture.run_scan();
    assert_eq!(fixture.get_progress(), (0, 1));
    let range =
        MissingRange { counterparty: PAYER, first_sequence: 1, last_sequence: 2, amount: 8 };
    fixture.step.record(FeedRecord::ReportRange(Incoming, range));
    fixture.run_scan();
    assert_eq!((fixture.get_progress(), fixture.step.state().import_count()), ((8, 0), 1));
}

#[test]
fn receipt_that_a_seal_has_omitted_is_refused() {
    let mut fixture = Fixture::new();
    let seal = fixture.network.create_seal(&fixture.payer_cut.get_tip(PAYER), 1, 0);
    _ = apply_certified(&mut fixture.step, &mut fixture.chain, vec![seal], Vec::new()).unwrap();
    let receipt = fixture.create_receipt(5);
    assert!(matches!(fixture.import_receipt(&receipt), Err(RequestError::InvalidReceipt(_))));
}

#[test]
fn receipt_of_a_whole_row_delivers_the_payments_after_an_imported_one() {
    let mut fixture = Fixture::new();
    let payments =
        [1, 2, 4].map(|it| (fixture.step.member, it, Remittance::new(it.to_string(), "".into())));
    let row = fixture.network.pay_with_receipts(&mut fixture.payer_cut, PAYER, &payments).remove(0);
    fixture.merge_cut();
    for (receipt, expected) in [(row.select_payments(|_| true).remove(0), 1), (row, 7)] {
        fixture.import_receipt(&receipt).unwrap();
        fixture.run_scan();
        assert_eq!(fixture.get_progress().0, expected);
    }
}

#[test]
fn certificate_of_every_unapplied_receipt_is_broadcast_with_its_own_header() {
    let mut fixture = Fixture::new();
    let [first, second, third] = [1, 2, 3].map(|amount| fixture.create_receipt(amount));
    let head = third.to_head().certify_parent(&second.certified.header, second.signature).unwrap();
    for receipt in [&first, &Receipt { certified: head.certified, ..second }] {
        fixture.import_receipt(receipt).unwrap();
    }
    let payers = BTreeSet::from([PAYER]);
    for expected in [third.certified, first.certified] {
        fixture.importer.broadcast_certificate(&mut fixture.step, &payers);
        let Some(Effect::Broadcast(message)) = fixture.step.effects.pop() else { panic!() };
        assert_eq!(message, ChainMessage::Certified(expected.into()).into());
    }
}
