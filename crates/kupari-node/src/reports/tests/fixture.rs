//! A random history on disk, beside a list of its payments.

use std::borrow::Cow;
use std::time::Duration;

use kupari_client::api::{Direction, Order};
use kupari_protocol::api::{
    Failure, Listing, PaymentRequest, PaymentStatus, PaymentView, Statement, WaitingOn,
};
use kupari_protocol::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, SentBatch,
};
use kupari_types::crypto::Signature;
use kupari_types::ledger::{SettledAccount, SettledPair, Settlement, SettlementBlock};
use kupari_types::legacy::{RemittanceLayout, SortedPayments};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, CertifiedHeader, Cut, Digest, HeaderBody, MerkleTree, PaymentProof, Receipt,
    ReceiptGroup, Remittance, RemittanceSet,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use crate::reports::search::PageBudget;
use crate::reports::*;
use crate::storage::{Identity, Storage};

pub(super) const MEMBER: AccountId = AccountId(0);
const SIGNATURE: Signature = Signature([0; 64]);
pub(super) const MEMBER_COUNT: u32 = 4;
const DEPOSIT: u64 = 1_000_000;

pub(super) struct Fixture {
    pub network: TestNetwork,
    certified: CertifiedHeader,
    open_group: Option<(ReceiptGroup, Vec<Row<'static>>)>,
    pub storage: Storage,
    pub directory: TempDir,
    pub rng: StdRng,
    pub time_ms: u64,
    /// What a search without filters finds in the history, oldest first.
    pub rows: Vec<Row<'static>>,
    pub unfinished: Vec<(u64, PaymentView)>,
    /// The cut of everything so far, and the cut that is settled.
    pairs: Vec<SettledPair>,
    settled_pairs: Vec<SettledPair>,
    statements: Vec<Statement>,
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        let (network, directory) =
            (TestNetwork::new(MEMBER_COUNT as usize, DEPOSIT), TempDir::new().unwrap());
        let batch = network.create_batch(&Cut::new(&network.membership), MEMBER, &[]);
        let identity = Identity { network_id: Digest::default(), member: MEMBER, replica: 0 };
        let pairs = vec![SettledPair::default(); (MEMBER_COUNT as usize) + 1];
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
            statements: Vec::new(),
            pairs,
        }
    }

    pub fn open_reports(&self) -> Reports {
        let ledger = LedgerClient::new("http://unused.invalid", self.network.membership.clone());
        let reader = self.storage.history.create_reader();
        Reports {
            segment_bytes: 3_000,
            ..Reports::new(reader, self.directory.path(), ledger.unwrap())
        }
    }

    fn create_row(
        &mut self,
        direction: Direction,
        counterparty: AccountId,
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
            options: (direction == Direction::Outgoing).then(Default::default),
            status,
            time_ms: self.time_ms,
            accepted_at_ms: self.time_ms,
            recovered_metadata: Default::default(),
        }
    }

    /// Returns the next batch of `payer`, and the payments in it that concern the member.
    fn create_batch(&mut self, payer: AccountId) -> (CertifiedHeader, Vec<Row<'static>>) {
        let (count, mut certified) = (self.rng.random_range(1..6), self.certified.clone());
        let first_sequence = self.pairs[payer.index()].next_sequence;
        let leaves = vec![Digest::default(); MEMBER_COUNT as usize];
        certified.proof = MerkleTree::new(leaves).create_proof(payer.index());
        let header = &mut certified.header;
        header.commitments = None;
        header.body = HeaderBody::Payments {
            payments_root: Digest::default(),
            remittance_root: Digest::default(),
            layout: RemittanceLayout::Indexed,
        };
        (header.payer, header.index) = (payer, first_sequence);
        (header.first_sequence, header.sequence_count) = (first_sequence, count);
        self.pairs[payer.index()].next_sequence = header.next_sequence();
        let create_row = |sequence| {
            let status = PaymentStatus::Saved { sequence };
            if payer == MEMBER {
                let payee = AccountId(self.rng.random_range(1..=MEMBER_COUNT));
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

    pub fn append_entry(&mut self, body: HistoryBody, rows: Vec<Row<'static>>) {
        self.append_open_group();
        let time_ms = self.time_ms;
        self.rows.extend(rows.into_iter().map(|row| {
            let accepted_at_ms = if row.options.is_some() { 0 } else { time_ms };
            Row { time_ms, accepted_at_ms, ..row }
        }));
        self.storage.history.append(Arc::new(HistoryEntry { time_ms, body })).unwrap();
    }

    /// Appends `count` entries. Returns the sum of the payments whose details are late or missing.
    pub fn append_entries(&mut self, count: usize) -> u64 {
        let (mut late_batches, mut undetailed_amount) = (Vec::new(), 0);
        for _ in 0..count {
            self.time_ms += self.rng.random_range(0..3);
            let payer = AccountId(self.rng.random_range(0..MEMBER_COUNT));
            let (certified, mut rows) = self.create_batch(payer);
            if payer == MEMBER {
                let payments = rows.iter().map(|row| Arc::new(create_payment(row))).collect();
                self.append_entry(
                    HistoryBody::Sent(SentBatch {
                        certified,
                        signature: SIGNATURE,
                        salt_seed: [0; 16],
                        payments,
                        rows: Default::default(),
                    }),
                    rows,
                );
                let failures = [Failure::Cancelled, Failure::Expired, Failure::InsufficientFunds];
                let failure = *failures.choose(&mut self.rng).unwrap();
                let row = self.create_row(
                    Direction::Outgoing,
                    AccountId(1),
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
            self.append_entry(HistoryBody::DetailsReceived(receipt), rows);
        }
        undetailed_amount
    }

    /// Appends a batch that follows a seal, and then the details of the batch with the same index key.
    pub fn append_late_details_after_seal(&mut self) {
        let [(old, old_rows), (mut new, new_rows)] =
            [(); 2].map(|()| self.create_batch(AccountId(1)));
        new.header.index = old.header.index + (1 << 40);
        self.add_receipt(create_receipt(new, &new_rows), new_rows);
        self.append_entry(HistoryBody::DetailsReceived(create_receipt(old, &old_rows)), old_rows);
    }

    pub fn queue_payments(&mut self, count: u64) {
        let status = PaymentStatus::Queued {
            waiting_on: WaitingOn::Funds,
            expires_at_ms: Some(0),
            shortfall: 1,
        };
        for queue_index in 0..count {
            let row = self.create_row(Direction::Outgoing, AccountId(2), status);
            let remittance = Remittance::new(format!("queued {queue_index}"), String::new());
            let (payee, amount, accepted_at_ms) = (row.counterparty, row.amount, row.time_ms);
            let view = PaymentView {
                remittance,
                payee,
                amount,
                options: Default::default(),
                accepted_at_ms,
                status,
            };
            self.unfinished.push((2 * queue_index, view));
        }
    }

    pub fn create_listing(&self) -> Listing {
        Listing {
            history_end: self.storage.history.get_end(),
            settled_next_sequences: self
                .settled_pairs
                .iter()
                .map(|pair| pair.next_sequence)
                .collect::<Vec<_>>()
                .into(),
            received_totals: self.pairs.iter().map(|pair| pair.received).collect::<Vec<_>>().into(),
            sent_totals: self.pairs.iter().map(|pair| pair.sent).collect::<Vec<_>>().into(),
            ..Listing::default()
        }
    }

    pub fn read_page(
        &self,
        reports: &Reports,
        mut search: Search,
    ) -> Result<(Vec<Row<'static>>, Option<SearchCursor>), ReportError> {
        loop {
            let (query, mut unfinished) = (search.get_list_query(), self.unfinished.clone());
            unfinished
                .retain(|entry| (entry.0 < query.boundary_queue_index) == query.is_descending);
            unfinished.sort_by_key(|entry| entry.0.abs_diff(query.boundary_queue_index));
            unfinished.truncate(query.limit as usize);
            let listing = Listing { unfinished, ..self.create_listing() };
            if let Progress::Complete(cursor) = search.advance(reports, listing)? {
                return Ok((search.rows, cursor));
            }
        }
    }

    pub fn search_all(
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

    pub fn list_expected(&self, filter: &Filter, order: Order) -> Vec<Row<'static>> {
        let mut rows = self.rows.clone();
        for row in &mut rows {
            let payer =
                if row.direction == Direction::Incoming { row.counterparty } else { MEMBER };
            if let PaymentStatus::Saved { sequence } = row.status
                && sequence < self.settled_pairs[payer.index()].next_sequence
            {
                let mut statements = self.statements.iter();
                let statement =
                    statements.find(|statement| statement.get_sequences(payer).contains(&sequence));
                row.status = PaymentStatus::Settled {
                    sequence,
                    statement: Some(statement.unwrap().get_id()),
                };
            }
        }
        rows.extend(self.unfinished.iter().map(|entry| Row::from(entry.1.clone())));
        rows.retain(|row| filter.matches(row));
        if order == Order::Newest {
            rows.reverse();
        }
        rows
    }

    #[track_caller]
    pub fn assert_complete(&self, reports: &Reports) {
        let (filter, order) = (Filter::default(), Order::Newest);
        assert_eq!(
            self.search_all(reports, &filter, order, 100).unwrap(),
            self.list_expected(&filter, order)
        );
    }

    pub fn settle(&mut self, number: u64) -> Statement {
        self.settled_pairs = self.pairs.clone();
        let sum =
            |get: fn(&SettledPair) -> u64| u128::from(self.pairs.iter().map(get).sum::<u64>());
        let withdrawn = self.pairs[MEMBER_COUNT as usize].sent.into();
        let account = SettledAccount {
            deposited: u128::from(DEPOSIT + 50 * number),
            received: sum(|pair| pair.received),
            sent: sum(|pair| pair.sent) - withdrawn,
            withdrawn,
            released: (7 * number).into(),
            rewarded: (3 * number).into(),
            bond: if number < 2 { TestNetwork::BOND } else { 0 },
        };
        let (time_ms, block_digest) = (self.time_ms, Digest::default());
        let block =
            SettlementBlock { number, height: number, time_ms, block_digest, checkpoint_height: 0 };
        let closing = Settlement { block, account, pairs: self.pairs.clone().into() };
        let opening = self.statements.last().map(|previous| previous.closing.clone());
        let statement = Statement { member: MEMBER, opening, closing };
        self.append_entry(HistoryBody::Statement(Box::new(statement.clone())), Vec::new());
        self.statements.push(statement.clone());
        statement
    }
}

pub(super) fn create_payment(row: &Row<'_>) -> AcceptedPayment {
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
        SortedPayments::new(rows.iter().map(|row| (MEMBER, row.amount))).select_chunks(MEMBER);
    let remittances = rows.iter().map(|row| (MEMBER, row.remittance.as_deref().unwrap()));
    let remittances =
        RemittanceSet::from_legacy_layout(RemittanceLayout::Indexed, &[0; 16], remittances)
            .into_proofs()
            .next()
            .map(|proof| proof.1);
    Receipt {
        certified,
        signature: SIGNATURE,
        payee: MEMBER,
        payments: PaymentProof::Legacy(chunks),
        remittances,
    }
}
