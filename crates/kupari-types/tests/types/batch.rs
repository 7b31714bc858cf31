//! The rules for extending a chain, and for conflicts between headers.

use kupari_types::encoding::{decode, encode};
use kupari_types::legacy::{self, Payment, SortedPayments};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Batch, BatchError, Cut, Digest, Head, Header, MAX_SKIPPED_SEQUENCES, PaymentList,
    SignedHeader,
};

use crate::fixture::{
    PAYEE, PAYER, QUORUM, create_both_networks, create_legacy_network, create_network,
    create_opened_cut, create_verifier,
};

type Modification = fn(&mut Header);

fn modify_header(batch: &Batch, modify: impl FnOnce(&mut Header)) -> Batch {
    let mut signed = batch.signed().clone();
    modify(&mut signed.header);
    Batch::new(signed, batch.payments().clone())
}

#[test]
fn each_modified_header_field_is_rejected() {
    for network in create_both_networks() {
        let cut = create_opened_cut(&network);
        let batch = network.create_batch(&cut, PAYER, &[(PAYEE, 5), (AccountId(1), 7)]);
        assert_eq!(cut.check_extension(&batch), Ok(()));
        assert!(Batch::verify_signatures(&network.membership, [&batch]));
        let cases: [(Modification, BatchError); 12] = [
            (|header| header.session = Some(1), BatchError::InvalidSession),
            (|header| header.session = None, BatchError::InvalidSession),
            (|header| header.payer = AccountId(4), BatchError::UnknownPayer),
            (|header| header.payer = AccountId(1), BatchError::NotNext),
            (|header| header.index = u64::MAX, BatchError::NotNext),
            (|header| header.first_sequence += 1, BatchError::NotNext),
            (|header| header.previous = Digest::default(), BatchError::NotNext),
            (|header| header.sequence_count = 0, BatchError::InvalidPayments),
            (|header| header.sequence_count = 1, BatchError::InvalidPayments),
            (|header| header.sequence_count = 3, BatchError::InvalidPayments),
            (|header| header.outflow -= 1, BatchError::InvalidTotals),
            (|header| header.totals_digest = Digest::default(), BatchError::InvalidTotals),
        ];
        for (modify, expected) in cases {
            let modified = modify_header(&batch, modify);
            assert_eq!(cut.check_extension(&modified), Err(expected));
            assert!(!Batch::verify_signatures(&network.membership, [&batch, &modified]));
        }
    }
}

#[test]
fn chain_must_open_with_a_skip() {
    for network in create_both_networks() {
        let cut = Cut::new(&network.membership);
        let batch = network.create_batch(&cut, PAYER, &[(PAYEE, 5)]);
        assert_eq!(cut.check_extension(&batch), Err(BatchError::InvalidSession));
    }
}

#[test]
fn header_without_a_session_follows_only_its_own_kind() {
    let network = create_legacy_network();
    let create_old_skip = |cut: &Cut| {
        network.sign_batch(Header {
            session: None,
            ..network.get_tip(cut, PAYER).create_skip_header(0, [1; 16])
        })
    };
    let mut cut = Cut::new(&network.membership);
    let old_skip = create_old_skip(&cut);
    cut.apply_batch(&old_skip, network.certify(&old_skip, &QUORUM));
    let old_payment = network.create_batch(&cut, PAYER, &[(PAYEE, 5)]);
    assert!(old_payment.header().is_version_1() && cut.check_extension(&old_payment).is_ok());
    let new_payment = modify_header(&old_payment, |header| header.session = Some(1));
    assert_eq!(cut.check_extension(&new_payment), Err(BatchError::InvalidSession));
    network.pay(&mut cut, PAYER, &[]);
    assert_eq!(cut.check_extension(&create_old_skip(&cut)), Err(BatchError::InvalidSession));
}

#[test]
fn seal_certifies_its_previous_header_and_is_followed_by_a_skip() {
    let network = create_network();
    let mut cut = create_opened_cut(&network);
    let batch = network.create_batch(&cut, PAYER, &[(PAYEE, 5)]);
    let tip = cut.get_tip(PAYER).check_extension(&batch).unwrap();
    let entry = network.create_seal(&tip, 1, 9);
    let sign_seal = |keys| Head::sign_seal(&network.membership, keys, entry.head.header().clone());
    let (seal, mut verifier) = (sign_seal(network.ledger_keys.as_ref()), create_verifier(&network));
    assert_eq!(decode::<Head>(&encode(&seal)).unwrap(), seal);
    assert_eq!(verifier.verify_head(&seal.certify_previous(batch.header()).unwrap()), Ok(()));
    assert!(verifier.verify_head(&sign_seal(network.keys[0].as_ref())).is_err());
    let endorsed_seal = network.sign_batch(seal.header().clone());
    assert!(verifier.verify_head(&network.certify(&endorsed_seal, &QUORUM)).is_err());

    assert_eq!(entry.verify(&network.membership, &mut verifier), Ok(()));
    assert!(cut.merge_entry(&entry));
    let payment = network.create_batch(&cut, PAYER, &[(PAYEE, 5)]);
    assert_eq!(cut.check_extension(&payment), Err(BatchError::InvalidSession));
    let skip = network.create_batch(&cut, PAYER, &[]);
    assert_eq!((cut.check_extension(&skip), skip.header().generation()), (Ok(()), 1));
    let earlier_skip = modify_header(&skip, |header| header.block_height = 8);
    assert_eq!(cut.check_extension(&earlier_skip), Err(BatchError::NotNext));
}

#[test]
fn skip_has_no_payments_and_a_bounded_sequence_count() {
    for network in create_both_networks() {
        let cut = create_opened_cut(&network);
        let skip = network.create_batch(&cut, PAYER, &[]);
        let with_count = |count| modify_header(&skip, |header| header.sequence_count = count);
        let max_count = if network.has_legacy_headers {
            legacy::MAX_SKIPPED_SEQUENCES
        } else {
            MAX_SKIPPED_SEQUENCES
        };
        assert_eq!(cut.check_extension(&with_count(max_count)), Ok(()));
        let with_payments =
            Batch::new(with_count(1).signed().clone(), PaymentList::new([(PAYEE, 1)]));
        for batch in [with_count(max_count + 1), with_payments] {
            assert_eq!(cut.check_extension(&batch), Err(BatchError::InvalidPayments));
        }
    }
}

#[test]
fn malformed_payment_lists_are_rejected_although_the_header_commits_to_them() {
    let network = create_legacy_network();
    let cut = create_opened_cut(&network);
    let signature = network.create_batch(&cut, PAYER, &[]).signed().signature;
    // Each payment is (payee, offset, amount).
    let check = |fields: &[u8]| {
        let rows = fields.chunks(3).map(|row| Payment {
            payee: AccountId(row[0].into()),
            offset: row[1].into(),
            amount: row[2].into(),
        });
        let payments: PaymentList =
            decode(&encode(&SortedPayments::from_rows(&rows.collect::<Vec<_>>()))).unwrap();
        let header =
            network.get_tip(&cut, PAYER).create_payment_header(&payments, Digest::default());
        let header = header.ok_or(BatchError::InvalidPayments)?;
        cut.check_extension(&Batch::new(SignedHeader { header, signature }, payments))
    };
    assert_eq!(check(&[1, 1, 5, 2, 0, 5]), Ok(()));
    let (unsorted, repeated_offset) = ([2, 0, 5, 1, 1, 5], [1, 0, 5, 2, 0, 5]);
    let (offset_gap, zero_amount) = ([1, 0, 5, 2, 2, 5], [1, 0, 5, 2, 1, 0]);
    for fields in [&unsorted[..], &repeated_offset, &offset_gap, &zero_amount, &[]] {
        assert_eq!(check(fields), Err(BatchError::InvalidPayments), "{fields:?}");
    }
}

#[test]
fn overflowing_total_and_unknown_payee_are_rejected() {
    for network in create_both_networks() {
        let opened = create_opened_cut(&network);
        let mut cut = opened.clone();
        network.pay(&mut cut, PAYER, &[(PAYEE, u64::MAX)]);
        let next = network.create_batch(&cut, PAYER, &[(AccountId(1), 1)]);
        let has_legacy_headers = network.has_legacy_headers;
        let larger = TestNetwork { has_legacy_headers, ..TestNetwork::new(6, 1) };
        // The dense totals of format 2 have no entry for another payee.
        let payee_error =
            if has_legacy_headers { BatchError::InvalidPayments } else { BatchError::UnknownPayee };
        for (payment, expected) in
            [((PAYEE, 1), BatchError::InvalidTotals), ((AccountId(5), 1), payee_error)]
        {
            let payments = network.create_list([payment]);
            assert_eq!(
                network.get_tip(&cut, PAYER).create_payment_header(&payments, Digest::default()),
                None
            );
            let valid = larger.create_batch(&create_opened_cut(&larger), PAYER, &[payment]);
            let modified = modify_header(&next, |header| header.body = valid.header().body.clone());
            let batch = Batch::new(modified.signed().clone(), payments);
            assert_eq!(cut.check_extension(&batch), Err(expected));
        }
    }
}

#[test]
fn only_conflicting_payment_headers_are_a_double_spend() {
    for network in create_both_networks() {
        let mut cut = create_opened_cut(&network);
        let create = |cut: &Cut, payments: &[_]| network.create_batch(cut, PAYER, payments);
        let (fork, skip) = (create(&cut, &[(PAYEE, 2)]), create(&cut, &[]));
        let first = network.pay(&mut cut, PAYER, &[(PAYEE, 1)]);
        let second = create(&cut, &[(PAYEE, 1)]);
        let overlapping = modify_header(&second, |header| header.first_sequence = 1);
        let other_payer = modify_header(&fork, |header| header.payer = PAYEE);
        for (other, is_conflict, is_double_spend) in [
            (&first, false, false),
            (&second, false, false),
            (&other_payer, false, false),
            (&skip, true, false),
            (&fork, true, true),
            (&overlapping, true, true),
        ] {
            for (left, right) in
                [(first.header(), other.header()), (other.header(), first.header())]
            {
                assert_eq!(left.conflicts_with(right), is_conflict);
                assert_eq!(left.is_double_spend_with(right), is_double_spend);
            }
        }
    }
}
