//! Prints what each signature operation of one bundle costs a member, at 300 members.

use std::hint::black_box;
use std::time::{Duration, Instant};

use kupari_types::crypto::Signer;
use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, Batch, Cut, Digest};

const REPEAT_COUNT: usize = 200;

fn print_fastest_time(name: &str, operation: impl Fn() -> bool) {
    let measure_once = |_| {
        let start = Instant::now();
        assert!(black_box(operation()), "{name} failed");
        start.elapsed()
    };
    let fastest: Option<Duration> = (0..REPEAT_COUNT).map(measure_once).min();
    println!("{name}: {} us", fastest.unwrap_or_default().as_micros());
}

fn main() {
    let network = TestNetwork::new(300, 0);
    let (membership, cut) = (&network.membership, Cut::new(&network.membership));
    let batches: Vec<Batch> = membership
        .registry
        .accounts()
        .map(|payer| network.create_batch(&cut, payer, &[]))
        .collect();
    for count in [1, 10, 100, 170, 300] {
        print_fastest_time(&format!("verify {count} payer signatures"), || {
            Batch::verify_signatures(membership, &batches[..count])
        });
    }
    print_fastest_time("endorse", || network.keys[0].endorse(&Digest::default()).0[0] > 0);
    let signers: Vec<AccountId> =
        membership.registry.accounts().filter(|member| member.0 % 3 > 0).collect();
    let head = network.certify(&batches[0], &signers);
    let certificate = &head.certified.certificate;
    print_fastest_time("verify a certificate", || certificate.verify(membership).is_ok());
    let shares = vec![certificate.aggregate; signers.len()];
    print_fastest_time("add a quorum's shares", || {
        membership.registry.verifier().aggregate_endorsements(&shares).is_some()
    });
}
