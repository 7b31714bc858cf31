//! Seeded mutation fuzzing of the decoders and of the checks that run on decoded values.

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::{
    FraudProof, LedgerView, LightAccounts, SignedView, Transaction, UpdateQuery,
};
use kupari_types::legacy::MAX_BATCH_PAYMENTS;
use kupari_types::testing;
use kupari_types::{
    Batch, CompactBatch, CutEntry, MAX_LIGHT_ACCOUNT_COUNT, MAX_MEMBER_COUNT, MemberSet,
    PaymentList, PaymentProof, Receipt, Totals,
};

use crate::fixture::{
    PAYEE, PAYER, create_both_networks, create_network, create_opened_cut, create_receipt,
    create_verifier,
};

/// Fuzzes `value`, and asserts that `check` saw enough mutations to mean something.
fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>(value: &T, check: impl FnMut(T)) {
    let decoded_count = testing::fuzz_decoder(value, check);
    assert!(decoded_count > 100, "only {decoded_count} mutations were decoded");
}

#[test]
fn fuzz_batch() {
    for network in create_both_networks() {
        let cut = create_opened_cut(&network);
        fuzz_decoder(&create_receipt(&network).0, |batch: Batch| {
            PaymentProof::from_batch(&batch, PAYEE);
            let is_extension = cut.check_extension(&batch).is_ok();
            assert!(!(is_extension && Batch::verify_signatures(&network.membership, [&batch])));
        });
    }
}

#[test]
fn fuzz_receipt() {
    for network in create_both_networks() {
        let mut verifier = create_verifier(&network);
        fuzz_decoder(&create_receipt(&network).1, |receipt: Receipt| {
            let amounts = receipt.iter_transfers().map(|transfer| u128::from(transfer.amount));
            let amount = receipt.compute_amount();
            assert!(amounts.sum::<u128>() == amount || receipt.has_only_sum());
            _ = (receipt.get_sequences(), receipt.get_total_before());
            assert!(receipt.verify(&mut verifier).is_err());
        });
    }
}

#[test]
fn fuzz_cut_entry() {
    for network in create_both_networks() {
        let (mut cut, mut verifier) = (create_opened_cut(&network), create_verifier(&network));
        network.pay(&mut cut, PAYER, &[(PAYEE, 300)]);
        fuzz_decoder(&cut.get_entry(PAYER).unwrap(), |entry: CutEntry| {
            assert!(entry.verify(&network.membership, &mut verifier).is_err());
        });
    }
}

#[test]
fn fuzz_ledger_types() {
    let network = create_network();
    let entry = create_opened_cut(&network).get_entry(PAYER).unwrap();
    let locks = vec![entry.head.to_signed()];
    let proof = FraudProof::ShrunkTotals(Box::new([entry.clone(), entry.clone()]));
    fuzz_decoder(&Transaction::SubmitCheckpoint { entries: vec![entry], locks }, drop);
    fuzz_decoder(&Transaction::SubmitFraudProof(proof), drop);
    fuzz_decoder(
        &Transaction::Deposit { id: *network.membership.config.network_id(), amount: 5 },
        drop,
    );
    fuzz_decoder(&LedgerView::from_genesis(&network.membership), drop);
}

/// Asserts that generated values of `T` survive encoding and decoding, and passes them to `check`.
fn fuzz_generated_values<T: BorshSerialize + BorshDeserialize>(mut check: impl FnMut(T)) {
    let check_value = |(value, bytes): (T, Vec<u8>)| {
        assert_eq!(decode::<T>(&encode(&value)).map(|it| encode(&it)).unwrap(), encode(&value));
        assert!(decode::<T>(&bytes).is_ok());
        check(value)
    };
    let value_count = testing::iter_generated_values(&[], 3).map(check_value).count();
    assert!(value_count > 100, "only {value_count} values were generated");
}

#[test]
fn fuzz_generated_views() {
    let network = create_network();
    let earlier = LedgerView::from_genesis(&network.membership);
    fuzz_generated_values(|view: SignedView| {
        let signed = view.expand(Some(&earlier));
        assert!(signed.and_then(|it| it.verify(&network.membership)).is_none());
    });
    fuzz_generated_values(|accounts: LightAccounts| {
        assert!(accounts.count() <= MAX_LIGHT_ACCOUNT_COUNT);
    });
    fuzz_generated_values::<UpdateQuery>(drop);
}

#[test]
fn fuzz_generated_receipts_and_proofs() {
    let network = create_network();
    let mut verifier = create_verifier(&network);
    fuzz_generated_values(|receipt: Receipt| assert!(receipt.verify(&mut verifier).is_err()));
    fuzz_generated_values(|proof: FraudProof| {
        assert!(proof.verify(&network.membership, &mut verifier).is_err());
    });
}

#[test]
fn fuzz_compact_batch() {
    for network in create_both_networks() {
        let cut = create_opened_cut(&network);
        fuzz_decoder(&CompactBatch::new(&create_receipt(&network).0), |compact| {
            if network.membership.registry.contains(compact.payer()) {
                let _ = cut.check_extension(&compact.expand(&cut));
            }
        });
    }
}

#[test]
fn lists_are_accepted_up_to_their_limits_only() {
    fn is_decodable<T: BorshDeserialize>(byte_count: usize) -> bool {
        decode::<T>(&encode(&vec![1u8; byte_count])).is_ok()
    }
    assert!(is_decodable::<MemberSet>(MAX_MEMBER_COUNT / 8));
    assert!(!is_decodable::<MemberSet>(MAX_MEMBER_COUNT / 8 + 1));
    assert!(is_decodable::<Totals>(MAX_MEMBER_COUNT + 1));
    assert!(!is_decodable::<Totals>(MAX_MEMBER_COUNT + 2));
    // The widths of offset, payee and amount, the row count, and the rows.
    let decode_list = |widths: [u8; 3], count: usize, byte_count: usize| {
        decode::<PaymentList>(&[encode(&(widths, count as u16)), vec![1; byte_count]].concat())
    };
    assert!(decode_list([16, 16, 64], MAX_BATCH_PAYMENTS, 12 * MAX_BATCH_PAYMENTS).is_ok());
    assert!(decode_list([0, 0, 8], MAX_BATCH_PAYMENTS + 1, MAX_BATCH_PAYMENTS + 1).is_err());
    assert!(decode_list([0, 0, 8], 2, 1).is_err());
    assert!(decode_list([0, 0, 8], 0, 0).is_err());
    for (widths, row_bytes) in
        [([17, 0, 7], 3), ([0, 17, 7], 3), ([0, 7, 65], 9), ([0; 3], 0), ([255; 3], 96)]
    {
        assert!(decode_list(widths, 1, row_bytes).is_err(), "{widths:?}");
    }
    assert!(decode::<MemberSet>(&encode(&vec![1u8, 0])).is_err());
}
