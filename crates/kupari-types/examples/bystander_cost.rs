//! Measures what one bundle costs a member that neither pays nor is paid, apart from signatures.
//!
//! 300 members pay each other with Zipf-distributed payers and payees, and each payer has one batch in
//! a bundle every 100 ms. The bystander decodes, expands and validates each batch, encodes it for its
//! log, and applies it to its working and its committed cut. A follower then applies that log.

use std::sync::Arc;

use kupari_types::encoding::{decode, encode};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Batch, CompactBatch, Cut, Digest, Head, PaymentList, SignedHeader, StoredBatch,
};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const MEMBER_COUNT: u32 = 300;
const BUNDLES_PER_SECOND: usize = 10;
const BUNDLE_COUNT: usize = 100;

/// The kernel updates this when the thread yields.
fn read_thread_cpu_ns() -> u64 {
    std::thread::yield_now();
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").expect("Linux has schedstat");
    text.split(' ').next().and_then(|field| field.parse().ok()).expect("a number of nanoseconds")
}

/// Returns encoded bundles that follow `cut`, and their number of batches.
fn create_bundles(mut cut: Cut, head: &Head, payments_per_second: usize) -> (Vec<Vec<u8>>, usize) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let members = WeightedIndex::new((1..=MEMBER_COUNT).map(|rank| 1.0 / f64::from(rank))).unwrap();
    let mut batch_count = 0;
    let create_bundle = |_| {
        let mut payments = vec![Vec::new(); MEMBER_COUNT as usize];
        for _ in 0..payments_per_second / BUNDLES_PER_SECOND {
            let payer = members.sample(&mut rng);
            let payee = (&members).sample_iter(&mut rng).find(|&payee| payee != payer).unwrap();
            payments[payer].push((AccountId(payee as u32), rng.random_range(1..200_000)));
        }
        let payers = (0..).map(AccountId).zip(payments).filter(|(_, it)| !it.is_empty());
        let batches = Vec::from_iter(payers.map(|(payer, payments)| {
            let list = PaymentList::new(payments);
            let header = cut.create_payment_header(payer, &list, Digest([1; 32])).unwrap();
            let batch = Batch::new(SignedHeader { header, signature: head.signature }, list);
            cut.apply_batch(&batch, create_head(head, &batch));
            CompactBatch::new(&batch)
        }));
        batch_count += batches.len();
        encode(&batches)
    };
    ((0..BUNDLE_COUNT).map(create_bundle).collect(), batch_count)
}

fn create_head(template: &Head, batch: &Batch) -> Arc<Head> {
    let mut head = template.clone();
    head.certified.header = batch.header().clone();
    Arc::new(head)
}

fn main() {
    let network = TestNetwork::new(MEMBER_COUNT as usize, 0);
    let mut cut = Cut::new(&network.membership);
    let template = network.certify(&network.create_batch(&cut, AccountId(0), &[]), &[AccountId(0)]);
    // Every pair has a total, and every chain has 682 ancestors and so five peaks.
    for payer in (0..MEMBER_COUNT).map(AccountId) {
        let payees = (0..MEMBER_COUNT).map(AccountId).filter(|&payee| payee != payer);
        let payments = Vec::from_iter(payees.map(|payee| (payee, 1)));
        for index in 0..682 {
            let (header, list) = match index {
                0 => (cut.create_skip_header(payer, 0, [0; 16]), PaymentList::default()),
                1 => {
                    let list = PaymentList::new(payments.iter().copied());
                    (cut.create_payment_header(payer, &list, Digest::default()).unwrap(), list)
                }
                _ => (cut.get_tip(payer).create_empty_header(), PaymentList::default()),
            };
            let batch = Batch::new(SignedHeader { header, signature: template.signature }, list);
            cut.apply_batch(&batch, create_head(&template, &batch));
        }
    }
    println!("payments/s [batches, wire bytes, log bytes, leader us, follower us] per bundle");
    for payments_per_second in [600, 6_000, 60_000, 250_000, 1_000_000, 4_000_000] {
        let (bundles, batch_count) = create_bundles(cut.clone(), &template, payments_per_second);
        let (mut working, mut committed) = (cut.clone(), cut.clone());
        let (mut follower, mut log) = (cut.clone(), Vec::new());
        let start_ns = read_thread_cpu_ns();
        for compact in bundles.iter().flat_map(|it| decode::<Vec<CompactBatch>>(it).unwrap()) {
            let batch = compact.expand(&working);
            working.check_extension(&batch).unwrap();
            log.push(encode(&StoredBatch::new(&batch)));
            let head = create_head(&template, &batch);
            working.apply_batch(&batch, head.clone());
            committed.apply_batch(&batch, head);
        }
        let follower_start_ns = read_thread_cpu_ns();
        for stored in log.iter().map(|bytes| decode::<StoredBatch>(bytes).unwrap()) {
            let batch = stored.expand_after(&follower.get_tip(stored.payer()));
            follower.apply_batch(&batch, create_head(&template, &batch));
        }
        let [leader_us, follower_us] =
            [follower_start_ns - start_ns, read_thread_cpu_ns() - follower_start_ns]
                .map(|time_ns| time_ns as usize / 1_000);
        let [bytes, log_bytes] = [&bundles, &log].map(|items| items.iter().map(Vec::len).sum());
        let sums = [batch_count, bytes, log_bytes, leader_us, follower_us];
        println!("{payments_per_second} {:?}", sums.map(|sum| sum / BUNDLE_COUNT));
    }
}
