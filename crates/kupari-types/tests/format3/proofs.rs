//! Proofs of payments and of failed ids, including those of a Byzantine payer.

use kupari_types::format3::ProofError::*;
use kupari_types::testing::fuzz_decoder;

use crate::fixture::*;

#[test]
fn each_payment_verifies_only_with_its_own_sequence_number() {
    for payment_count in 1..=33 {
        let amounts: Vec<u64> = (1..=payment_count.into()).collect();
        let rows = [create_row(0, 1, 7), create_row(2, payment_count, amounts.iter().sum())];
        let details = [create_details(&[7]), create_details(&amounts)];
        let TestBatch { header, proofs, .. } = create_batch(&open_session(), &rows, &details);
        assert_eq!(proofs[1].row.verify_details(&details[1], &header), Ok(()));
        for mut proof in proofs {
            let expected = proof.sequence;
            for sequence in 0..50 {
                proof.sequence = sequence;
                assert_eq!(proof.verify(&header).is_ok(), sequence == expected);
            }
        }
    }
}

#[test]
fn details_that_exceed_the_row_amount_do_not_verify() {
    let details = [create_details(&[9, 9])];
    let batch = create_batch(&open_session(), &[create_row(2, 2, 10)], &details);
    for mut proof in batch.proofs {
        assert_eq!(proof.row.verify_row(&batch.header), Ok(()));
        assert_eq!(proof.row.verify_details(&details[0], &batch.header), Err(InvalidSum));
        assert_eq!(proof.verify(&batch.header), Err(InvalidSum));
        for sum in [1, u64::MAX] {
            proof.siblings[0].sum = sum;
            assert_eq!(proof.verify(&batch.header), Err(InvalidDetails));
        }
    }
}

#[test]
fn details_that_reuse_sequence_numbers_of_another_row_do_not_verify() {
    let rows = [create_row(2, 2, 6), create_row(3, 1, 6)];
    let details = [create_details(&[1, 2, 3]), create_details(&[6])];
    let TestBatch { header, proofs, .. } = create_batch(&open_session(), &rows, &details);
    assert_eq!(proofs[2].sequence, proofs[3].sequence);
    let results: Vec<_> = proofs.iter().map(|proof| proof.verify(&header)).collect();
    assert_eq!(results, [Err(InvalidDetails), Err(InvalidDetails), Err(InvalidSequence), Ok(())]);
    assert_eq!(proofs[0].row.verify_details(&details[0], &header), Err(InvalidSequence));
}

#[test]
fn row_does_not_verify_with_the_sum_tree_of_another_row() {
    let rows = [create_row(2, 2, 10), create_row(3, 2, 10)];
    let details = [create_details(&[1, 9]), create_details(&[9, 1])];
    let TestBatch { header, proofs, .. } = create_batch(&open_session(), &rows, &details);
    let mut forged = proofs[2].clone();
    (forged.row.leaf, forged.sequence) = (proofs[0].row.leaf, proofs[0].sequence);
    forged.row.row_path = proofs[0].row.row_path.clone();
    assert_eq!(forged.verify(&header), Err(InvalidDetails));
}

#[test]
fn empty_zero_and_overflowing_details_have_no_tree() {
    for amounts in [&[][..], &[1, 0], &[u64::MAX, 2]] {
        assert!(create_details(amounts).build_tree().is_none());
    }
}

#[test]
fn mutated_payment_proofs_do_not_verify() {
    let TestBatch { header, proofs, .. } = create_sample_batch(&open_session());
    for proof in &proofs {
        assert_eq!(proof.verify(&header), Ok(()));
        assert!(fuzz_decoder(proof, |mutated| assert!(mutated.verify(&header).is_err())) > 0);
    }
}

#[test]
fn batches_with_and_without_rows_commit_to_one_list_of_failed_ids() {
    let (parent, mut failed_ids) = (open_session(), create_failed_ids());
    for batch in [create_batch(&parent, &[], &[]), create_sample_batch(&parent)] {
        let (path, header) = (&batch.failed_ids_path, &batch.header);
        assert!(failed_ids.verify(path, header));
        assert!(fuzz_decoder(&failed_ids, |mutated| assert!(!mutated.verify(path, header))) > 0);
        assert!(fuzz_decoder(path, |mutated| assert!(!failed_ids.verify(&mutated, header))) > 0);
    }
    let extra_leaf = create_batch(&parent, &[], &[create_details(&[1])]);
    assert!(!failed_ids.verify(&extra_leaf.failed_ids_path, &extra_leaf.header));
    failed_ids.entries[1].0 = "a".into();
    assert_eq!(failed_ids.compute_digest(), None);
}
