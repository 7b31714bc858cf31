//! Search and statements on a random history, against a list of its payments.

use std::borrow::Cow;
use std::fs;
use std::time::Duration;

use kupari_client::api::{self as json, Direction, EntryKind, Order, Statement};
use kupari_protocol::api::{
    Failure, Listing, PaymentRequest, PaymentStatus, PaymentView, WaitingOn,
};
use kupari_protocol::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, SentBatch,
};
use kupari_types::crypto::Signature;
use kupari_types::ledger::{SettledAccount, SettledPair, Settlement, SettlementBlock};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    CertifiedHeader, Cut, Digest, HeaderBody, MemberId, MerkleTree, PaymentList, Receipt,
    ReceiptGroup, Remittance, RemittanceSet,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::search::PageBudget;
use super::*;
use crate::storage::{Identity, Storage};

const MEMBER: MemberId = MemberId(0);
const SIGNATURE: Signature = Signature([0; 64]);
const MEMBER_COUNT: u16 = 4;
const DEPOSIT: u64 = 1_000_000;

struct Fixture {
    network: TestNetwork,
    certified: CertifiedHeader,
    open_group: Option<(ReceiptGroup, Vec<Row<'static>>)>,
    storage: Storage,
    directory: TempDir,
    rng: StdRng,
    time_ms: u64,
    /// What a search without filters finds in the history, oldest first.
    rows: Vec<Row<'static>>,
    unfinished: Vec<(u64, PaymentView)>,
    /// The cut of everything so far, and the cut that is settled.
    pairs: Vec<SettledPair>,
    settled_pairs: Vec<SettledPair>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let (network, directory) =
            (TestNetwork::new(MEMBER_COUNT.into(), DEPOSIT), TempDir::new().unwrap());
        let batch = network.create_batch(&Cut::new(&network.committee), MEMBER, &[]);
        let identity = Identity { network_id: Digest::default(), member: MEMBER, replica: 0 };
        let pairs = vec![SettledPair::default(); usize::from(MEMBER_COUNT) + 1];
        Self {
            certified: network.certify(&batch, &[MEMBER]).certified.clone(),
            network,
            storage: Storage::open(directory.path(), identity).unwrap(),
            directory,
            rng: StdRng::seed_from_u64(seed),
            open_group: None,
            time_ms: 0,
            rows: Vec::new(),
            unfinished: Vec::new(),
            settled_pairs: pairs.clone(),
            pairs,
        }
    }

    fn open_reports(&self) -> Reports {
        let ledger = LedgerClient::new("http://unused.invalid", self.network.committee.clone());
        let reader = self.storage.history.create_reader();
        Reports {
            segment_bytes: 3_000,
            ..Reports::new(reader, self.directory.path(), ledger.unwrap())
        }
    }

    fn create_row(
        &mut self,
        direction: Direction,
        counterparty: MemberId,
        status: PaymentStatus,
    ) -> Row<'static> {
        let [id, reference] =
            [300, 8].map(|count| format!("Text {}", self.rng.random_range(0..count)));
        let remittance = Some(Cow::Owned(Remittance::new(id, reference)));
        let amount = self.rng.random_range(1..100);
        Row {
            direction,
            counterparty,
            amount,
            remittance,
            options: Default::default(),
            status,
            time_ms: self.time_ms,
        }
    }

    /// Returns the next batch of `payer`, and the payments in it that concern the member.
    fn create_batch(&mut self, payer: MemberId) -> (CertifiedHeader, Vec<Row<'static>>) {
        let (count, mut certified) = (self.rng.random_range(1..6), self.certified.clone());
        let first_sequence = self.pairs[payer.index()].next_sequence;
        let leaves = vec![Digest::default(); MEMBER_COUNT.into()];
        certified.proof = MerkleTree::new(leaves).create_proof(payer.index());
        let header = &mut certified.header;
        header.body = HeaderBody::Payments {
            payments_root: Digest::default(),
            remittance_root: Digest::default(),
        };
        (header.payer, header.index) = (payer, first_sequence);
        (header.first_sequence, header.sequence_count) = (first_sequence, count);
        self.pairs[payer.index()].next_sequence = header.next_sequence();
        let create_row = |sequence| {
            let status = PaymentStatus::Saved { sequence };
            if payer == MEMBER {
                let payee = MemberId(self.rng.random_range(1..=MEMBER_COUNT));
                let row = self.create_row(Direction::Outgoing, payee, status);
                self.pairs[payee.index()].sent += row.amount;
                row
            } else {
                let row = self.create_row(Direction::Incoming, payer, status);
                self.pairs[payer.index()].received += row.amount;
                row
            }
        };
        let rows = (first_sequence..header.next_sequence()).map(create_row).collect();
        (certified, rows)
    }

    /// Adds `receipt` to the open group, or appends that and opens another.
    fn add_receipt(&mut self, receipt: Receipt, rows: Vec<Row<'static>>) {
        if let Some((group, group_rows)) = &mut self.open_group
            && group.try_push(&receipt)
        {
            return group_rows.extend(rows);
        }
        self.append_open_group();
        self.open_group = Some((ReceiptGroup::new(receipt), rows));
    }

    fn append_open_group(&mut self) {
        if let Some((group, rows)) = self.open_group.take() {
            self.append_entry(HistoryBody::Received(group), rows);
        }
    }

    fn append_entry(&mut self, body: HistoryBody, rows: Vec<Row<'static>>) {
        self.append_open_group();
        let time_ms = self.time_ms;
        self.rows.extend(rows.into_iter().map(|row| Row { time_ms, ..row }));
        self.storage.history.append(Arc::new(HistoryEntry { time_ms, body })).unwrap();
    }

    /// Appends `count` entries. Returns the sum of the payments whose details are late or missing.
    fn append_entries(&mut self, count: usize) -> u64 {
        let (mut late_batches, mut undetailed_amount) = (Vec::new(), 0);
        for _ in 0..count {
            self.time_ms += self.rng.random_range(0..3);
            let payer = MemberId(self.rng.random_range(0..MEMBER_COUNT));
            let (certified, mut rows) = self.create_batch(payer);
            if payer == MEMBER {
                let payments = rows.iter().map(create_payment).collect();
                self.append_entry(
                    HistoryBody::Sent(SentBatch {
                        certified,
                        signature: SIGNATURE,
                        salt_seed: [0; 16],
                        payments,
                    }),
                    rows,
                );
                let failures = [Failure::Cancelled, Failure::Expired, Failure::InsufficientFunds];
                let failure = *failures.choose(&mut self.rng).unwrap();
                let row = self.create_row(
                    Direction::Outgoing,
                    MemberId(1),
                    PaymentStatus::Failed(failure),
                );
                self.append_entry(HistoryBody::Failed(create_payment(&row), failure), vec![row]);
                continue;
            }
            let receipt = create_receipt(certified, &rows);
            let withheld = Receipt { remittances: None, ..receipt.clone() };
            match self.rng.random_range(0..10) {
                0 => {
                    rows.iter_mut().for_each(|row| row.remittance = None);
                    self.add_receipt(withheld, rows);
                }
                1 => {
                    self.add_receipt(withheld, Vec::new());
                    late_batches.push((receipt, rows));
                }
                2 => {
                    undetailed_amount += rows.iter().map(|row| row.amount).sum::<u64>();
                    late_batches.push((receipt, rows));
                }
                _ => self.add_receipt(receipt, rows),
            }
        }
        self.append_open_group();
        for (receipt, rows) in late_batches {
            self.append_entry(HistoryBody::ReceivedLate(receipt), rows);
        }
        undetailed_amount
    }

    fn queue_payments(&mut self, count: u64) {
        let status =
            PaymentStatus::Queued { waiting_on: WaitingOn::Funds, expires_at_ms: 0, shortfall: 1 };
        for ticket in 0..count {
            let row = self.create_row(Direction::Outgoing, MemberId(2), status);
            let remittance = Remittance::new(format!("queued {ticket}"), String::new());
            let (payee, amount, accepted_at_ms) = (row.counterparty, row.amount, row.time_ms);
            let view = PaymentView {
                remittance,
                payee,
                amount,
                options: Default::default(),
                accepted_at_ms,
                status,
            };
            self.unfinished.push((2 * ticket, view));
        }
    }

    fn create_listing(&self) -> Listing {
        Listing {
            unfinished: Vec::new(),
            history_end: self.storage.history.get_end(),
            settled_next_sequences: self.settled_pairs.iter().map(|it| it.next_sequence).collect(),
            received_totals: self.pairs.iter().map(|it| it.received).collect(),
            sent_totals: self.pairs.iter().map(|it| it.sent).collect(),
        }
    }

    fn read_page(
        &self,
        reports: &Reports,
        mut search: Search,
    ) -> Result<(Vec<Row<'static>>, Option<SearchCursor>), ReportError> {
        loop {
            let (query, mut unfinished) = (search.get_list_query(), self.unfinished.clone());
            unfinished.retain(|it| (it.0 < query.boundary_ticket) == query.is_descending);
            unfinished.sort_by_key(|it| it.0.abs_diff(query.boundary_ticket));
            unfinished.truncate(query.limit as usize);
            let listing = Listing { unfinished, ..self.create_listing() };
            if let Progress::Complete(cursor) = search.advance(reports, listing)? {
                return Ok((search.rows, cursor));
            }
        }
    }

    fn search_all(
        &self,
        reports: &Reports,
        filter: &Filter,
        order: Order,
        limit: usize,
    ) -> Result<Vec<Row<'static>>, ReportError> {
        let (mut rows, mut next_cursor) = (Vec::new(), Some(SearchCursor::new(order)));
        while let Some(cursor) = next_cursor {
            let mut search = Search::new(filter.clone(), cursor, limit);
            search.budget = PageBudget::new(Duration::MAX, 1);
            let page = self.read_page(reports, search)?;
            assert!(page.0.len() == limit || page.1.is_none());
            rows.extend(page.0);
            next_cursor = page.1;
        }
        Ok(rows)
    }

    fn list_expected(&self, filter: &Filter, order: Order) -> Vec<Row<'static>> {
        let mut rows = self.rows.clone();
        for row in &mut rows {
            let payer =
                if row.direction == Direction::Incoming { row.counterparty } else { MEMBER };
            if let PaymentStatus::Saved { sequence } = row.status
                && sequence < self.settled_pairs[payer.index()].next_sequence
            {
                row.status = PaymentStatus::Settled { sequence };
            }
        }
        rows.extend(self.unfinished.iter().map(|it| Row::from(it.1.clone())));
        rows.retain(|row| filter.matches(row));
        if order == Order::Newest {
            rows.reverse();
        }
        rows
    }

    #[track_caller]
    fn assert_complete(&self, reports: &Reports) {
        let (filter, order) = (Filter::default(), Order::Newest);
        assert_eq!(
            self.search_all(reports, &filter, order, 100).unwrap(),
            self.list_expected(&filter, order)
        );
    }

    fn settle(&mut self, number: u64) -> Settlement {
        self.settled_pairs = self.pairs.clone();
        let sum =
            |get: fn(&SettledPair) -> u64| u128::from(self.pairs.iter().map(get).sum::<u64>());
        let withdrawn = self.pairs[usize::from(MEMBER_COUNT)].sent.into();
        let account = SettledAccount {
            deposited: u128::from(DEPOSIT + 50 * number),
            received: sum(|it| it.received),
            sent: sum(|it| it.sent) - withdrawn,
            withdrawn,
            released: (7 * number).into(),
            ..SettledAccount::default()
        };
        let (time_ms, block_digest) = (self.time_ms, Digest::default());
        let block =
            SettlementBlock { number, height: number, time_ms, block_digest, checkpoint_height: 0 };
        Settlement { block, account, pairs: self.pairs.clone() }
    }
}

fn create_payment(row: &Row<'_>) -> AcceptedPayment {
    let request = PaymentRequest {
        remittance: row.remittance.clone().unwrap().into_owned(),
        payee: row.counterparty,
        amount: row.amount,
        options: Default::default(),
    };
    AcceptedPayment { request, accepted_at_ms: 0 }
}

fn create_receipt(certified: CertifiedHeader, rows: &[Row<'_>]) -> Receipt {
    let chunks =
        PaymentList::new(rows.iter().map(|row| (MEMBER, row.amount))).select_chunks(MEMBER);
    let remittances = rows.iter().map(|row| (MEMBER, row.remittance.as_deref().unwrap()));
    let remittances = RemittanceSet::new(&[0; 16], remittances).into_proofs().next().map(|it| it.1);
    Receipt { certified, signature: SIGNATURE, payee: MEMBER, chunks, remittances }
}

fn create_random_filter(rng: &mut StdRng, end_ms: u64) -> Filter {
    use json::PaymentStatus::*;
    let statuses = [Queued, Pending, Saved, Settled, Refused, Cancelled, Expired];
    let [a, b, c, d, e, f, g, h] = [(); 8].map(|()| rng.random_bool(0.2));
    Filter {
        counterparty: a.then(|| MemberId(rng.random_range(0..=MEMBER_COUNT))),
        direction: [Direction::Incoming, Direction::Outgoing].choose(rng).copied().filter(|_| b),
        status: statuses.choose(rng).copied().filter(|_| c),
        id: d.then(|| format!("Text {}", rng.random_range(0..300))),
        texts: [e.then(|| format!("Text {}", rng.random_range(0..9))), None, None, None, None],
        text_parts: [f.then(|| "text 3".to_owned()), None],
        since_ms: g.then(|| rng.random_range(0..end_ms)),
        until_ms: h.then(|| rng.random_range(0..end_ms)),
    }
}

#[test]
fn pages_equal_a_filtered_list_of_all_payments() {
    let (mut fixture, mut rng) = (Fixture::new(1), StdRng::seed_from_u64(2));
    fixture.queue_payments(25);
    for round in 0..3 {
        let reports = fixture.open_reports();
        fixture.settle(round);
        for _ in 0..20 {
            fixture.append_entries(5);
            for order in [Order::Newest, Order::Oldest].repeat(5) {
                let filter = create_random_filter(&mut rng, fixture.time_ms + 1);
                let rows = fixture.search_all(&reports, &filter, order, rng.random_range(1..40));
                assert_eq!(rows.unwrap(), fixture.list_expected(&filter, order), "{filter:?}");
            }
        }
    }
}

#[test]
fn pages_that_run_out_of_time_omit_and_repeat_nothing() {
    let (mut fixture, mut rng) = (Fixture::new(7), StdRng::seed_from_u64(8));
    fixture.queue_payments(25);
    fixture.append_entries(100);
    let (reports, mut short_page_count) = (fixture.open_reports(), 0);
    for order in [Order::Newest, Order::Oldest].repeat(100) {
        fixture.append_entries(1);
        let filter = create_random_filter(&mut rng, fixture.time_ms + 1);
        let (mut rows, mut next_cursor) = (Vec::new(), Some(SearchCursor::new(order)));
        while let Some(cursor) = next_cursor {
            let mut search = Search::new(filter.clone(), cursor, 10);
            search.budget = PageBudget::new(Duration::ZERO, rng.random_range(1..100));
            let page_rows;
            (page_rows, next_cursor) = fixture.read_page(&reports, search).unwrap();
            short_page_count += usize::from(page_rows.len() < 10 && next_cursor.is_some());
            rows.extend(page_rows);
        }
        assert_eq!(rows, fixture.list_expected(&filter, order), "{filter:?}");
    }
    assert!(short_page_count > 100, "{short_page_count}");
}

#[test]
fn segment_of_many_pages_finds_every_id() {
    let mut fixture = Fixture::new(3);
    fixture.append_entries(2_000);
    let reports = Reports { segment_bytes: 400_000, ..fixture.open_reports() };
    fixture.assert_complete(&reports);
    for index in 0..300 {
        let filter = Filter { id: Some(format!("Text {index}")), ..Filter::default() };
        let rows = fixture.search_all(&reports, &filter, Order::Oldest, 100).unwrap();
        assert_eq!(rows, fixture.list_expected(&filter, Order::Oldest));
    }
}

#[test]
fn payment_that_finishes_between_pages_is_not_left_out() {
    for order in [Order::Newest, Order::Oldest] {
        let mut fixture = Fixture::new(4);
        fixture.append_entries(3);
        fixture.queue_payments(40);
        let (reports, mut ids) = (fixture.open_reports(), Vec::new());
        let mut next_cursor = Some(SearchCursor::new(order));
        while let Some(cursor) = next_cursor {
            let page =
                fixture.read_page(&reports, Search::new(Filter::default(), cursor, 3)).unwrap();
            ids.extend(page.0.into_iter().filter_map(|row| Some(row.remittance?.id.clone())));
            next_cursor = page.1;
            if !fixture.unfinished.is_empty() {
                let index = fixture.rng.random_range(0..fixture.unfinished.len());
                let payment = create_payment(&fixture.unfinished.remove(index).1.into());
                fixture.append_entry(HistoryBody::Failed(payment, Failure::Expired), Vec::new());
            }
        }
        assert!((0..40).all(|ticket| ids.contains(&format!("queued {ticket}"))), "{ids:?}");
    }
}

#[test]
fn damaged_index_gives_at_most_one_error_and_is_rebuilt() {
    let mut fixture = Fixture::new(5);
    fixture.append_entries(60);
    fixture.assert_complete(&fixture.open_reports());
    let path = fixture.directory.path().join(SEARCH_INDEX_FILE);
    let intact_bytes = fs::read(&path).unwrap();
    let (filter, order) = (Filter::default(), Order::Newest);
    for index in (0..intact_bytes.len()).step_by(97) {
        let mut flipped_bytes = intact_bytes.clone();
        flipped_bytes[index] ^= 0x10;
        for bytes in [&flipped_bytes[..], &intact_bytes[..index]] {
            fs::write(&path, bytes).unwrap();
            let reports = fixture.open_reports();
            if let Ok(rows) = fixture.search_all(&reports, &filter, order, 100) {
                assert_eq!(rows, fixture.list_expected(&filter, order));
            }
            fixture.assert_complete(&reports);
        }
    }
}

#[test]
fn restored_history_rebuilds_the_index_and_refuses_old_cursors() {
    let mut fixture = Fixture::new(6);
    fixture.append_entries(30);
    let (backup_end, row_count) = (fixture.storage.history.get_end(), fixture.rows.len());
    fixture.append_entries(30);
    let reports = fixture.open_reports();
    let search = Search::new(Filter::default(), SearchCursor::new(Order::Newest), 1);
    let cursor = fixture.read_page(&reports, search).unwrap().1.unwrap();

    fixture.storage.history.truncate(backup_end).unwrap();
    fixture.rows.truncate(row_count);
    for added_count in [5, 60] {
        fixture.append_entries(added_count);
        fixture.assert_complete(&reports);
        let result = fixture.read_page(&reports, Search::new(Filter::default(), cursor, 1));
        assert!(matches!(result, Err(ReportError::UnknownCursor)));
    }
}

#[test]
fn statement_adds_up_and_does_not_change_as_the_history_grows() {
    let mut fixture = Fixture::new(7);
    let (reports, mut previous, mut exports) = (fixture.open_reports(), None, Vec::new());
    let export_json = |fixture: &Fixture, period: &Period| {
        period.check_complete(&fixture.create_listing()).unwrap();
        let (view, mut bytes) = (reports.open_view(fixture.storage.history.get_end()), Vec::new());
        export_statement(period, &view.unwrap(), &ExportFormat::Json, &mut bytes).unwrap();
        serde_json::from_slice::<Statement>(&bytes).unwrap()
    };
    for number in 1..=5 {
        let earlier_listing = fixture.create_listing();
        let undetailed_amount = fixture.append_entries(50);
        let settlement = fixture.settle(number);
        let period =
            Period::new(fixture.network.committee.clone(), MEMBER, &settlement, previous.as_ref());
        let result = period.check_complete(&earlier_listing);
        assert!(matches!(result, Err(ReportError::DetailsPending { .. })));

        let statement = export_json(&fixture, &period);
        let Statement { summary, entries, entry_count, .. } = &statement;
        let sum = |kind| {
            entries.iter().filter(|it| it.kind == kind).map(|it| it.amount_minor).sum::<u128>()
        };
        assert_eq!(sum(EntryKind::Undetailed), undetailed_amount.into());
        assert_eq!(
            sum(EntryKind::Payment) + sum(EntryKind::Undetailed),
            summary.received_minor + summary.sent_minor
        );
        assert_eq!(sum(EntryKind::Withdrawal), summary.withdrawn_minor);
        assert_eq!([EntryKind::Deposit, EntryKind::Release].map(sum), [50, 7]);
        assert_eq!(entries.last().unwrap().balance_minor, summary.closing_minor as i128);
        assert_eq!(*entry_count, entries.len() as u64);
        exports.push((period, statement));
        previous = Some(settlement);
    }
    for (period, statement) in &exports {
        assert_eq!(&export_json(&fixture, period), statement);
    }
}
