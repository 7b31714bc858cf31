//! Measures the size of a full checkpoint, and the time to decode, authenticate and execute it.
//!
//! `cargo run --release -p kupari-contract --example checkpoint_cost [MEMBER_COUNT]`

use std::sync::Arc;
use std::time::Instant;

use kupari_contract::MemoryLedger;
use kupari_types::crypto::Signer;
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{SignedTransaction, Transaction};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, AncestorPeaks, Batch, Certificate, Commitments, CutEntry, Digest, Head, Header,
    HeaderBody, MerkleTree, PaymentList, Totals,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const SPARSE_PAYEE_COUNT: usize = 10;
const MAX_AMOUNT: u64 = 200_000;
/// Each head is in a bundle of this many headers.
const BUNDLE_SIZE: usize = 128;
const RUN_COUNT: usize = 5;
const THREAD_COUNT: usize = 8;

fn main() {
    let member_count =
        std::env::args().nth(1).map_or(300, |text| text.parse().expect("MEMBER_COUNT is a number"));
    let network = TestNetwork::new(member_count, u64::MAX);
    println!("| Payees per payer | Payments | Certificates | Bytes | Median ms | Worst ms |");
    println!("|---|---|---|---|---|---|");
    for payee_count in [SPARSE_PAYEE_COUNT, member_count - 1] {
        for payment_count in [216_000, 21_600_000, 216_000_000] {
            let totals = draw_totals(&network, payee_count, payment_count);
            for heads_per_certificate in [member_count.div_ceil(10).min(BUNDLE_SIZE), 1] {
                let entries = certify_totals(&network, &totals, heads_per_certificate);
                let (byte_count, times_ms) = measure_checkpoint(&network, entries);
                println!(
                    "| {payee_count} | {payment_count} | {} | {byte_count} | {:.0} | {:.0} |",
                    member_count.div_ceil(heads_per_certificate),
                    times_ms[RUN_COUNT / 2],
                    times_ms[RUN_COUNT - 1],
                );
            }
        }
    }
}

fn draw_totals(
    network: &TestNetwork,
    payee_count: usize,
    payment_count: usize,
) -> Vec<(AccountId, Totals)> {
    let membership = &network.membership;
    let mut rng = StdRng::seed_from_u64(1);
    let draw_payer_totals = |payer: AccountId| {
        let account_count = membership.registry.account_count();
        let payments = (0..payment_count / account_count).map(|_| {
            let payee = (payer.index() + rng.random_range(1..=payee_count)) % account_count;
            (AccountId(payee as u32), rng.random_range(1..=MAX_AMOUNT))
        });
        let totals = Totals::default().with_payments(&PaymentList::new(payments));
        let totals = totals.expect("no overflow");
        (payer, totals)
    };
    membership.registry.accounts().map(draw_payer_totals).collect()
}

fn certify_totals(
    network: &TestNetwork,
    totals: &[(AccountId, Totals)],
    heads_per_certificate: usize,
) -> Vec<CutEntry> {
    let bundles: Vec<_> = totals.chunks(heads_per_certificate).collect();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (bundles.chunks(bundles.len().div_ceil(THREAD_COUNT)))
            .map(|bundles| {
                scope.spawn(move || {
                    bundles
                        .iter()
                        .flat_map(|bundle| certify_bundle(network, bundle))
                        .collect::<Vec<_>>()
                })
            })
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("signing does not panic"))
            .collect()
    })
}

/// The ledger checks no chain links and no payments, so the heads have placeholders for those.
fn certify_bundle(network: &TestNetwork, payers: &[(AccountId, Totals)]) -> Vec<CutEntry> {
    let membership = &network.membership;
    // A chain of a million headers has ten peaks on average.
    let peaks = AncestorPeaks { leaf_count: 0x55555, digests: vec![Digest::default(); 10] };
    let create_batch = |(payer, totals): &(AccountId, Totals)| {
        let header = Header {
            payer: *payer,
            index: 2,
            first_sequence: 1,
            sequence_count: 1,
            session: Some(1),
            block_height: 0,
            previous: Digest::default(),
            totals_digest: totals.compute_digest(),
            outflow: totals.compute_outflow(),
            body: HeaderBody::Empty,
            commitments: Some(Commitments {
                ancestor_count: peaks.leaf_count,
                ancestors_root: peaks.compute_root(),
                pair_count: totals.iter().len() as u32,
            }),
        };
        Batch::new(
            header.sign(membership, network.keys[payer.index()].as_ref()),
            PaymentList::new([]),
        )
    };
    let batches: Vec<_> = payers.iter().map(create_batch).collect();
    let mut leaves: Vec<_> = batches.iter().map(|batch| *batch.digest()).collect();
    leaves.resize(BUNDLE_SIZE, Digest::default());
    let tree = MerkleTree::new(leaves);
    let message = Certificate::get_endorsed_message(membership, &tree.root());
    let quorum = &network.keys[..membership.committee.quorum_size()];
    let shares: Vec<_> = quorum.iter().map(|keys| keys.endorse(&message)).collect();
    let certificate = Arc::new(Certificate::new(
        tree.root(),
        membership.registry.accounts().take(quorum.len()).collect(),
        membership.registry.verifier().aggregate_endorsements(&shares).expect("valid shares"),
    ));
    let create_entry = |(index, batch)| CutEntry {
        head: Arc::new(Head::new(batch, &certificate, &tree, index)),
        totals: Arc::new(payers[index].1.clone()),
        peaks: Arc::new(peaks.clone()),
    };
    batches.iter().enumerate().map(create_entry).collect()
}

/// Returns the encoded size, and the sorted times on ledgers that have seen no certificate.
fn measure_checkpoint(network: &TestNetwork, entries: Vec<CutEntry>) -> (usize, [f64; RUN_COUNT]) {
    let checkpoint = Transaction::SubmitCheckpoint { entries, locks: Vec::new() };
    let keys = network.keys[0].as_ref();
    let bytes =
        encode(&SignedTransaction::sign(&network.membership, AccountId(0), keys, 0, checkpoint));
    let mut times_ms = [(); RUN_COUNT].map(|()| {
        let mut ledger = MemoryLedger::new(network.membership.clone(), network.ledger_keys.clone());
        let start = Instant::now();
        ledger.submit_transaction(decode(&bytes).expect("valid encoding")).expect("valid shape");
        assert_eq!(ledger.produce_block(0).view.checkpoint_height, 1);
        start.elapsed().as_secs_f64() * 1e3
    });
    times_ms.sort_by(f64::total_cmp);
    (bytes.len(), times_ms)
}
