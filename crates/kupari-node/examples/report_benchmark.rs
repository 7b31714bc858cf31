//! Measures search, through HTTP, and the export of a statement on a long history.
//!
//! Usage: `report_benchmark NEW_DIRECTORY PAYMENT_COUNT`. The member has 299 counterparties with
//! Zipf frequencies. It sent half of the payments, in batches of 200, and received the other half
//! in receipts of two. The last tenth is not settled. A task answers for the core. It reads `/proc`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kupari_client::api::{
    Direction, Order, PaymentQuery, PaymentStatus, StatementFormat, Timestamp,
};
use kupari_client::{LedgerClient, NodeClient};
use kupari_node::handle::NodeHandle;
use kupari_node::http::{ApiConfig, Scope, create_token, serve_listener};
use kupari_node::reports::{Period, ReportError, Reports, export_statement};
use kupari_node::storage::{DiskHistory, Identity, Storage};
use kupari_protocol::api::{Listing, PaymentRequest, Response, Statement};
use kupari_protocol::history::{
    AcceptedPayment, HistoryBody, HistoryEntry, HistoryStore, SentBatch,
};
use kupari_types::crypto::Signature;
use kupari_types::ledger::{SettledAccount, SettledPair, Settlement, SettlementBlock};
use kupari_types::legacy::{GroupProof, RemittanceGroup, RemittanceLayout, SortedPayments};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, CertifiedHeader, Cut, Digest, HeaderBody, MerkleTree, PaymentProof, Receipt,
    ReceiptGroup, Remittance, RemittanceProof,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

const MEMBER: AccountId = AccountId(0);
const SIGNATURE: Signature = Signature([0; 64]);
const MEMBER_COUNT: u16 = 300;
const BATCH_PAYMENTS: u64 = 200;
const RECEIPT_PAYMENTS: u64 = 2;
/// The payments of one sent batch and of as many received ones.
const ROUND_PAYMENTS: u64 = 2 * BATCH_PAYMENTS;
const AMOUNT: u64 = 125_050;
const DEPOSIT: u64 = 1 << 50;
/// Each query is repeated until it has taken this many pages.
const PAGE_COUNT: usize = 100;

struct Generator {
    certified: CertifiedHeader,
    rng: StdRng,
    payment_count: u64,
    pairs: Vec<SettledPair>,
}

fn create_remittance(index: u64) -> Remittance {
    Remittance::new(format!("payment-{index}"), format!("shipment {index}, leg 2"))
}

fn choose_counterparty(rng: &mut StdRng) -> AccountId {
    AccountId(f64::from(MEMBER_COUNT).powf(rng.random()) as u32)
}

impl Generator {
    fn create_remittance(&mut self) -> Remittance {
        self.payment_count += 1;
        create_remittance(self.payment_count - 1)
    }

    fn create_header(&mut self, payer: AccountId, count: u64) -> CertifiedHeader {
        let (mut certified, pair) = (self.certified.clone(), &mut self.pairs[payer.index()]);
        let header = &mut certified.header;
        (header.payer, header.first_sequence) = (payer, pair.next_sequence);
        header.sequence_count = count as u32;
        pair.next_sequence += count;
        certified
    }

    fn append_round(&mut self, history: &mut DiskHistory) -> io::Result<()> {
        let time_ms = self.payment_count;
        let create_payment = |_| {
            let payee = choose_counterparty(&mut self.rng);
            self.pairs[payee.index()].sent += AMOUNT;
            let request = PaymentRequest {
                remittance: self.create_remittance(),
                payee,
                amount: AMOUNT,
                options: Default::default(),
            };
            Arc::new(AcceptedPayment { request, accepted_at_ms: time_ms })
        };
        let payments = (0..BATCH_PAYMENTS).map(create_payment).collect();
        let certified = self.create_header(MEMBER, BATCH_PAYMENTS);
        let body = HistoryBody::Sent(SentBatch {
            certified,
            signature: SIGNATURE,
            salt_seed: [0; 16],
            payments,
            rows: Default::default(),
        });
        history.append(Arc::new(HistoryEntry { time_ms, body }))?;

        let payees = (0..16).map(|index| AccountId((index / RECEIPT_PAYMENTS) as u32));
        let chunks = SortedPayments::new(payees.map(|payee| (payee, AMOUNT))).select_chunks(MEMBER);
        let proof = MerkleTree::new(vec![Digest::default(); 8]).create_proof(0);
        let receipt_count = (BATCH_PAYMENTS / RECEIPT_PAYMENTS) as usize;
        let mut payers = BTreeSet::new();
        while payers.len() < receipt_count {
            payers.insert(choose_counterparty(&mut self.rng));
        }
        let bundle = MerkleTree::new(vec![Digest::default(); MEMBER_COUNT.into()]);
        let mut groups = Vec::<ReceiptGroup>::new();
        for payer in payers {
            self.pairs[payer.index()].received += RECEIPT_PAYMENTS * AMOUNT;
            let remittances = (0..RECEIPT_PAYMENTS).map(|_| self.create_remittance()).collect();
            let group = RemittanceGroup { salt: [0; 16], remittances };
            let certified = self.create_header(payer, 16);
            let receipt = Receipt {
                certified: CertifiedHeader {
                    proof: bundle.create_proof(payer.index()),
                    ..certified
                },
                signature: SIGNATURE,
                payee: MEMBER,
                payments: PaymentProof::Legacy(chunks.clone()),
                remittances: Some(RemittanceProof::Legacy(GroupProof {
                    group,
                    proof: proof.clone(),
                })),
            };
            if !groups.last_mut().is_some_and(|group| group.try_push(&receipt)) {
                groups.push(ReceiptGroup::new(receipt));
            }
        }
        for body in groups.into_iter().map(HistoryBody::Received) {
            history.append(Arc::new(HistoryEntry { time_ms, body }))?;
        }
        Ok(())
    }

    fn create_settlement(&self) -> Settlement {
        let amount = u128::from(self.payment_count / 2 * AMOUNT);
        let account = SettledAccount {
            deposited: DEPOSIT.into(),
            received: amount,
            sent: amount,
            ..Default::default()
        };
        let block_digest = Digest::default();
        let block = SettlementBlock {
            number: 1,
            height: 2,
            time_ms: 0,
            block_digest,
            checkpoint_height: 1,
        };
        Settlement { block, account, pairs: self.pairs.clone().into() }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, payment_count] = &arguments[..] else {
        bail!("usage: NEW_DIRECTORY PAYMENT_COUNT")
    };
    let (directory, round_count) =
        (Path::new(directory), payment_count.parse::<u64>()? / ROUND_PAYMENTS);
    std::fs::create_dir(directory)?;
    let network = TestNetwork::new(MEMBER_COUNT.into(), DEPOSIT).with_legacy_headers();
    let membership = network.membership.clone();
    let batch = network.create_batch(&Cut::new(&membership), MEMBER, &[]);
    let mut certified = network.certify(&batch, &[MEMBER]).certified.clone();
    let (payments_root, remittance_root) = Default::default();
    certified.header.body =
        HeaderBody::Payments { payments_root, remittance_root, layout: RemittanceLayout::Indexed };
    certified.proof = MerkleTree::new(vec![Digest::default(); 128]).create_proof(0);
    let pairs = vec![SettledPair::default(); usize::from(MEMBER_COUNT) + 1];
    let mut generator =
        Generator { certified, rng: StdRng::seed_from_u64(1), payment_count: 0, pairs };

    let identity = Identity { network_id: Digest::default(), member: MEMBER, replica: 0 };
    let mut history = Storage::open(directory, identity)?.history;
    (0..round_count - round_count / 10).try_for_each(|_| generator.append_round(&mut history))?;
    let (settlement, settled_count) = (generator.create_settlement(), generator.payment_count);
    (0..round_count / 10).try_for_each(|_| generator.append_round(&mut history))?;
    let (history_end, payment_count) = (history.get_end(), generator.payment_count);
    println!(
        "history: {payment_count} payments, {} bytes each",
        history_end.offset / payment_count
    );

    let ledger = LedgerClient::new("http://unused.invalid", membership.clone())?;
    let open_reports =
        || Arc::new(Reports::new(history.create_reader(), directory, ledger.clone()));
    let (reports, stopwatch) = (open_reports(), Stopwatch::start());
    while let Err(ReportError::IndexIncomplete { .. }) = reports.open_view(history_end) {}
    let index_bytes = directory.join("search-index").metadata()?.len();
    println!(
        "index: {}, {} bytes per payment",
        stopwatch.describe_rate(payment_count),
        index_bytes / payment_count
    );
    let (start, start_kb, reports) = (Instant::now(), read_memory_kb("VmRSS:")?, open_reports());
    let view = reports.open_view(history_end)?;
    let added_kb = read_memory_kb("VmRSS:")?.saturating_sub(start_kb);
    println!("reopen: {:.1?}, {added_kb} KB of memory", start.elapsed());

    let (node, mut backend) = NodeHandle::new(membership.clone(), MEMBER, 0);
    backend.reports.send_replace(Some(reports));
    let listing = Listing {
        history_end,
        settled_next_sequences: settlement
            .pairs
            .members()
            .iter()
            .map(|pair| pair.next_sequence)
            .collect::<Vec<_>>()
            .into(),
        received_totals: generator
            .pairs
            .iter()
            .map(|pair| pair.received)
            .collect::<Vec<_>>()
            .into(),
        sent_totals: generator.pairs.iter().map(|pair| pair.sent).collect::<Vec<_>>().into(),
        ..Listing::default()
    };
    tokio::spawn(async move {
        while let Some(call) = backend.calls.recv().await {
            drop(call.responder.send(Ok(Response::Listing(listing.clone()))));
        }
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let (token, record) = create_token("benchmark", Scope::Read);
    let client = NodeClient::new(&format!("http://{}", listener.local_addr()?), &token)?;
    tokio::spawn(serve_listener(
        listener,
        ApiConfig { tokens: vec![record], ..Default::default() },
        node,
        Default::default(),
    ));
    measure_queries(&client, payment_count).await?;

    let period =
        Period::new(membership, Statement { member: MEMBER, opening: None, closing: settlement });
    for format in [StatementFormat::Csv, StatementFormat::Json, StatementFormat::Camt053] {
        // Resets the peak resident size.
        std::fs::write("/proc/self/clear_refs", "5")?;
        let (stopwatch, start_kb) = (Stopwatch::start(), read_memory_kb("VmRSS:")?);
        export_statement(&period, &view, format, &mut BufWriter::new(io::sink()))?;
        let added_kb = read_memory_kb("VmHWM:")?.saturating_sub(start_kb);
        println!("{format:?}: {}, {added_kb} KB of memory", stopwatch.describe_rate(settled_count));
    }
    Ok(())
}

async fn measure_queries(client: &NodeClient, payment_count: u64) -> Result<()> {
    fn name_member(index: u64) -> Option<String> {
        Some(format!("member-{index}"))
    }
    fn convert_time(time_ms: u64) -> Option<Timestamp> {
        Timestamp::from_millisecond(time_ms as i64).ok()
    }
    /// A name, the expected number of results, and the filters for a random payment's index.
    type Case = (&'static str, usize, fn(&mut PaymentQuery, u64));
    let cases: [Case; 13] = [
        ("id", 1, |query, index| query.id = Some(create_remittance(index).id)),
        ("reference", 1, |query, index| query.reference = Some(create_remittance(index).reference)),
        ("unknown reference", 0, |query, index| query.reference = Some(index.to_string())),
        ("reference_contains", 0, |query, _| query.reference_contains = Some("absent".into())),
        ("newest", 100, |_, _| {}),
        ("oldest", 100, |query, _| query.order = Some(Order::Oldest)),
        ("any counterparty", 100, |query, index| query.counterparty = name_member(1 + index % 299)),
        ("rarest counterparty, outgoing", 100, |query, _| {
            (query.counterparty, query.direction) = (name_member(299), Some(Direction::Outgoing));
        }),
        ("counterparty without payments", 0, |query, _| query.counterparty = name_member(0)),
        ("settled", 100, |query, _| query.status = Some(PaymentStatus::Settled)),
        ("refused, none", 0, |query, _| query.status = Some(PaymentStatus::Refused)),
        ("until a time", 100, |query, index| query.until = convert_time(index + 1)),
        ("limit 1,000", 1_000, |query, _| query.limit = Some(1_000)),
    ];
    let mut rng = StdRng::seed_from_u64(2);
    for (name, expected_count, set_filters) in cases {
        let (mut times, mut query_count) = (Vec::new(), 0);
        while times.len() < PAGE_COUNT {
            let (mut query, mut count) = (PaymentQuery::default(), 0);
            set_filters(&mut query, rng.random_range(0..payment_count));
            loop {
                let start = Instant::now();
                let page = client.list_payments(&query).await?;
                times.push(start.elapsed());
                (count, query.cursor) = (count + page.data.len(), page.next_cursor);
                if query.cursor.is_none() || count >= expected_count.max(1) {
                    break;
                }
                query.limit = Some(expected_count.saturating_sub(count).max(1) as u32);
            }
            ensure!(count == expected_count, "{query:?} has {count} results, not {expected_count}");
            query_count += 1;
        }
        times.sort_unstable();
        let [p50, p95, max] = [50, 95, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        let page_count = times.len() as f64 / f64::from(query_count);
        println!("{name}: p50 {p50:.1?}, p95 {p95:.1?}, max {max:.1?}; {page_count:.1} pages each");
    }
    Ok(())
}

/// The wall time and the thread's CPU time at its start.
struct Stopwatch(Instant, Duration);

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Stopwatch {
    fn start() -> Self {
        Self(Instant::now(), read_cpu_time())
    }

    fn describe_rate(&self, count: u64) -> String {
        let cpu_ns = (read_cpu_time() - self.1).as_nanos() / u128::from(count);
        let rate = count as f64 / self.0.elapsed().as_secs_f64();
        format!("{rate:.0} payments/s, {cpu_ns} ns of CPU each")
    }
}

fn read_memory_kb(label: &str) -> Result<u64> {
    let text = std::fs::read_to_string("/proc/self/status")?;
    let value = text.split_whitespace().skip_while(|word| *word != label).nth(1);
    Ok(value.with_context(|| format!("status has no {label}"))?.parse()?)
}
