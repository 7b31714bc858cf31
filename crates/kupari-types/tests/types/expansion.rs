//! Whatever a peer's compact batch expands to is rejected, or survives encoding and decoding unchanged.

use kupari_types::encoding::{decode, encode};
use kupari_types::legacy::{Payment, RemittanceLayout, SortedPayments};
use kupari_types::testing::{TestNetwork, mutate_bytes};
use kupari_types::{
    AccountId, Batch, CompactBatch, Cut, Digest, Header, HeaderBody, PaymentList, SignedHeader,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::{PAYER, create_both_networks, create_opened_cut};

const CASE_COUNT: usize = 4_000;

fn list_bodies() -> [HeaderBody; 6] {
    let root = Digest::default();
    let create_payments =
        |layout| HeaderBody::Payments { payments_root: root, remittance_root: root, layout };
    [
        HeaderBody::Rows { row_count: 0, rows_root: root, details_root: root },
        create_payments(RemittanceLayout::Sorted),
        create_payments(RemittanceLayout::Indexed),
        HeaderBody::Skip { nonce: [1; 16] },
        HeaderBody::Empty,
        HeaderBody::Seal { previous_index: 1 },
    ]
}

/// Returns a list of either format. One of format 2 may be unsorted, and have any offsets and amounts.
fn create_random_list(rng: &mut Xoshiro256PlusPlus) -> PaymentList {
    let (count, min_amount) = (*[0, 1, 3, 200].choose(rng).unwrap(), rng.random_range(0..2));
    let create_payment = |offset| Payment {
        payee: AccountId(rng.random_range(1..4)),
        offset: if rng.random_ratio(1, 20) { rng.random() } else { offset },
        amount: rng.random_range(min_amount..2),
    };
    let mut payments = Vec::from_iter((0..count).map(create_payment));
    match rng.random_range(0..3) {
        0 => return PaymentList::new(payments.iter().map(|it| (it.payee, it.amount))),
        1 => payments.sort(),
        _ => {}
    }
    SortedPayments::from_rows(&payments).into()
}

/// Returns a batch in either format, with any kind of body and of payments.
fn create_random_batch(network: &TestNetwork, cut: &Cut, rng: &mut Xoshiro256PlusPlus) -> Batch {
    let (empty, payments) =
        (network.get_tip(cut, PAYER).create_empty_header(), create_random_list(rng));
    let body = list_bodies().choose(rng).unwrap().clone();
    let header = Header { body, sequence_count: payments.count_payments(), ..empty };
    let signature = network.create_batch(cut, PAYER, &[]).signed().signature;
    Batch::new(SignedHeader { header, signature }, payments)
}

#[test]
fn expanded_batch_has_a_decodable_header_and_round_trips_if_it_is_well_formed() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for network in create_both_networks() {
        let (cut, mut counts) = (create_opened_cut(&network), [0; 2]);
        for _ in 0..CASE_COUNT {
            let mut bytes =
                encode(&CompactBatch::new(&create_random_batch(&network, &cut, &mut rng)));
            if rng.random() {
                mutate_bytes(&mut bytes, &mut rng);
            }
            let Ok(compact) = decode::<CompactBatch>(&bytes) else { continue };
            let batch = compact.expand_after(&cut.get_tip(PAYER));
            assert_eq!(decode::<Header>(&encode(batch.header())).unwrap(), *batch.header());
            counts[usize::from(batch.is_well_formed())] += 1;
            if batch.is_well_formed() {
                assert_eq!(decode::<Batch>(&encode(&batch)).unwrap(), batch);
            }
            if cut.check_extension(&batch).is_ok() {
                let stored: CompactBatch = decode(&encode(&CompactBatch::new(&batch))).unwrap();
                assert_eq!(stored.expand(&cut), batch);
            }
        }
        assert!(counts.iter().all(|&count| count > 50), "{counts:?}");
    }
}

#[test]
fn signature_of_a_header_that_does_not_decode_is_invalid() {
    for network in create_both_networks() {
        let empty = network.get_tip(&create_opened_cut(&network), PAYER).create_empty_header();
        for body in list_bodies() {
            let batch = network.sign_batch(Header { body, ..empty.clone() });
            let expected = decode::<Header>(&encode(batch.header())).is_ok();
            assert_eq!(batch.signed().verify(&network.membership), expected);
            assert_eq!(Batch::verify_signatures(&network.membership, [&batch]), expected);
        }
    }
}

#[test]
fn payments_with_alternating_payees_have_no_totals() {
    let create_payment =
        |offset| Payment { payee: AccountId(1 + u32::from(offset % 2)), offset, amount: 1 };
    let payments = SortedPayments::from_rows(&Vec::from_iter((0..200).map(create_payment)));
    assert_eq!(kupari_types::Totals::default().with_payments(&payments.into()), None);
}
