//! Proofs of payments and of failed ids, including those of a Byzantine payer.

use kupari_types::ReceiptError::InvalidRemittances;
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::fuzz_decoder;
use kupari_types::{BLOCK_PAYMENTS, Receipt, ReceiptGroup, Row, Secret};

use crate::fixture::*;

fn create_receipts(rows: &[Row], amounts: &[&[u64]]) -> Vec<Receipt> {
    let details = Vec::from_iter(amounts.iter().copied().map(create_details));
    TestChain::open_session().append_details(rows, &details).receipts
}

/// Asserts that `row` does not verify, whole or for any one payment, although its sum does.
fn assert_only_sum_verifies(row: &Receipt) {
    assert_eq!(verify_receipt(&Receipt { remittances: None, ..row.clone() }), Ok(()));
    for receipt in row.select_payments(|_| true).iter().chain([row]) {
        assert_eq!(verify_receipt(receipt), Err(InvalidRemittances));
    }
}

#[test]
fn each_payment_verifies_only_with_its_own_sequence_number() {
    for payment_count in 1..=17 {
        let amounts: Vec<u64> = (1..=payment_count.into()).collect();
        let rows = [create_row(0, 1, 7), create_row(2, payment_count, amounts.iter().sum())];
        let row = create_receipts(&rows, &[&[7], &amounts]).remove(1);
        assert_eq!(verify_receipt(&row), Ok(()));
        for (mut receipt, index) in row.select_payments(|_| true).into_iter().zip(0..) {
            assert_eq!(receipt.get_sequences(), 11 + index..12 + index);
            assert_eq!(receipt.get_total_before(), Some(amounts[..index as usize].iter().sum()));
            for first_index in 0..20 {
                get_details(&mut receipt).first_index = first_index;
                assert_eq!(verify_receipt(&receipt).is_ok(), index == u64::from(first_index));
            }
        }
    }
}

#[test]
fn receipt_of_one_payment_has_no_other_id_and_no_seed() {
    let mut row = create_receipts(&[create_row(2, 3, 600)], &[&[100, 200, 300]]).remove(0);
    let Secret::Seed(seed) = get_details(&mut row).secret else { panic!("no seed") };
    let bytes = encode(&row.select_payments(|sequence| sequence == 11).remove(0));
    let contains = |part: &[u8]| bytes.windows(part.len()).any(|window| window == part);
    let parts: [&[u8]; 4] = [b"id-100", b"id-200", b"id-300", &seed];
    assert_eq!(parts.map(contains), [false, true, false, false]);
}

#[test]
fn blocks_of_a_large_row_verify_and_survive_storage() {
    let amounts = Vec::from_iter(1..=2 * BLOCK_PAYMENTS as u64 + 3);
    let row = create_row(2, amounts.len() as u32, amounts.iter().sum());
    let whole = create_receipts(&[row], &[&amounts]).remove(0);
    let (blocks, mut total) = (whole.clone().split_into_blocks(), 0);
    assert_eq!(blocks.len(), 3);
    assert!(blocks.iter().flat_map(Receipt::iter_transfers).eq(whole.iter_transfers()));
    for block in blocks {
        assert_eq!((verify_receipt(&block), block.get_total_before()), (Ok(()), Some(total)));
        total += block.compute_amount() as u64;
        let is_last = |sequence| sequence + 1 == block.get_sequences().end;
        assert_eq!(block.select_payments(is_last), whole.select_payments(is_last));
        let group = ReceiptGroup::new(block);
        assert_eq!(decode::<ReceiptGroup>(&encode(&group)).unwrap(), group);
    }
}

#[test]
fn details_that_exceed_the_row_amount_do_not_verify() {
    let row = create_receipts(&[create_row(2, 2, 10)], &[&[9, 9]]).remove(0);
    assert_only_sum_verifies(&row);
    for mut receipt in row.select_payments(|_| true) {
        for sum in [1, u64::MAX] {
            get_details(&mut receipt).siblings[0].sum = sum;
            assert_eq!(verify_receipt(&receipt), Err(InvalidRemittances));
        }
    }
}

#[test]
fn details_that_reuse_sequence_numbers_of_another_row_do_not_verify() {
    let rows = [create_row(2, 2, 6), create_row(3, 1, 6)];
    let receipts = create_receipts(&rows, &[&[1, 2, 3], &[6]]);
    assert_eq!(receipts[0].get_sequences().end, receipts[1].get_sequences().end);
    assert_only_sum_verifies(&receipts[0]);
    assert_eq!(verify_receipt(&receipts[1]), Ok(()));
}

#[test]
fn row_does_not_verify_with_the_sum_tree_of_another_row() {
    let rows = [create_row(2, 2, 10), create_row(3, 2, 10)];
    let mut receipts = create_receipts(&rows, &[&[1, 9], &[9, 1]]);
    receipts[0].remittances = receipts[1].remittances.take();
    assert_only_sum_verifies(&receipts[0]);
}

#[test]
fn empty_zero_and_overflowing_details_do_not_verify() {
    for amounts in [&[][..], &[2, 0], &[u64::MAX, 3]] {
        let row = create_receipts(&[create_row(2, 2, 2)], &[amounts]).remove(0);
        assert_eq!(verify_receipt(&row), Err(InvalidRemittances));
    }
}

#[test]
fn mutated_payment_proofs_do_not_verify() {
    let rows = TestChain::open_session().append_sample().receipts;
    for receipt in [&rows[0], &rows[0].select_payments(|_| true)[2], &rows[2]] {
        assert_eq!(verify_receipt(receipt), Ok(()));
        let proofs = (receipt.payments.clone(), receipt.remittances.clone().unwrap());
        let decoded_count = fuzz_decoder(&proofs, |(payments, remittances)| {
            let mutated = Receipt { payments, remittances: Some(remittances), ..receipt.clone() };
            assert!(verify_receipt(&mutated).is_err());
        });
        assert!(decoded_count > 0);
    }
}

#[test]
fn batches_with_and_without_rows_commit_to_one_list_of_failed_ids() {
    let (mut chain, failed_ids) = (TestChain::open_session(), create_failed_ids());
    for batch in [chain.append_details(&[], &[]), chain.append_sample()] {
        let (path, header) = (&batch.failed_ids_path, &batch.header);
        assert!(failed_ids.verify(path, header));
        assert!(fuzz_decoder(&failed_ids, |mutated| assert!(!mutated.verify(path, header))) > 0);
        assert!(fuzz_decoder(path, |mutated| assert!(!failed_ids.verify(&mutated, header))) > 0);
    }
    let extra_leaf = chain.append_details(&[], &[create_details(&[1])]);
    assert!(!failed_ids.verify(&extra_leaf.failed_ids_path, &extra_leaf.header));
}

#[test]
fn receipts_after_skipped_payments_verify_and_have_each_later_payment_once() {
    for payment_count in [1, 2, 3, 7, 8, 13, 2 * BLOCK_PAYMENTS as u64 + 3] {
        let amounts = Vec::from_iter(1..=payment_count);
        let row = create_row(2, payment_count as u32, amounts.iter().sum());
        let whole = create_receipts(&[row], &[&amounts]).remove(0);
        let skipped_counts = (0..14).chain([1_023, 1_024, 1_025, 2_049, 2_051, 1 << 40]);
        for skipped_count in skipped_counts {
            let parts = whole.clone().skip_payments(whole.get_sequences().start + skipped_count);
            assert!(parts.len() <= 12 && parts.iter().all(|part| verify_receipt(part).is_ok()));
            let expected = whole.iter_transfers().skip(skipped_count as usize);
            assert!(parts.iter().flat_map(Receipt::iter_transfers).eq(expected));
        }
    }
}
