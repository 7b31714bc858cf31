//! Header validation, totals and ancestors.

use std::collections::BTreeMap;
use std::sync::Arc;

use kupari_types::BatchError::*;
use kupari_types::encoding::{decode, encode};
use kupari_types::testing::{TestNetwork, fuzz_decoder};
use kupari_types::*;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[test]
fn random_chains_match_a_model_of_totals_and_ancestors() {
    for seed in 0..4 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut chain, mut tree) = (TestChain::new(), AncestorTree::default());
        let (mut totals, mut ancestors, mut has_session) = (BTreeMap::new(), Vec::new(), false);
        for generation in 1..70 {
            let header = match rng.random_range(0..8) {
                0 => chain.append_seal(generation),
                _ if !has_session => chain.append_skip(),
                1 => chain.append_empty(),
                _ => {
                    let (mut rows, mut payee) = (Vec::new(), 1);
                    for _ in 0..rng.random_range(0..40) {
                        payee += rng.random_range(1..20);
                        rows.push(create_row(
                            payee,
                            rng.random_range(1..9),
                            rng.random_range(9..99),
                        ));
                    }
                    rows.iter().for_each(|row| *totals.entry(row.payee).or_insert(0) += row.amount);
                    let batch = chain.create_rows_batch(&rows, NETWORK_ID).unwrap();
                    let compact: CompactBatch =
                        decode(&encode(&CompactBatch::new(&batch))).unwrap();
                    assert_eq!(compact.expand(&chain.0), batch, "seed {seed}");
                    let bytes = encode(&StoredBatch::new(&batch));
                    // A peer cannot supply trusted roots.
                    assert_eq!(decode::<CompactBatch>(&bytes).is_ok(), rows.len() < 4);
                    let stored =
                        decode::<StoredBatch>(&bytes).unwrap().expand_after(&chain.get_tip());
                    assert_eq!(stored, batch, "seed {seed}");
                    chain.append_batch(&stored)
                }
            };
            has_session = header.session.is_some();
            // Decoding builds the trie from its contents alone.
            let entry: CutEntry = decode(&encode(&chain.get_entry())).unwrap();
            assert!(entry.totals.iter().eq(totals.clone()), "seed {seed}");
            assert_eq!(entry.totals.compute_digest(), header.totals_digest, "seed {seed}");
            assert!(entry.peaks.matches_header(&header));
            let Commitments { ancestor_count, pair_count, .. } = header.commitments.unwrap();
            assert_eq!(
                (ancestor_count as usize, pair_count as usize),
                (ancestors.len(), totals.len())
            );
            for (&ancestor, index) in ancestors.iter().zip(0..) {
                let proof = tree.create_proof(index, ancestor_count).unwrap();
                assert!(proof.verify(ancestor, &header) && !proof.verify(NETWORK_ID, &header));
            }
            if !header.is_seal() {
                ancestors.push(header.compute_digest());
                tree.append_leaf(header.compute_digest());
            }
        }
    }
}

#[test]
fn smaller_totals_and_false_accumulators_are_rejected() {
    let mut chain = TestChain::from_old_format();
    chain.append_skip();
    let (mut other, parent) = (chain.clone(), chain.clone());
    chain.append_rows(&[create_row(0, 1, 1), create_row(3, 1, 2)]);
    // These totals have the correct `outflow` and `pair_count`.
    other.append_rows(&[create_row(0, 1, 2), create_row(3, 1, 1)]);
    let (header, totals) = (chain.get_header(), other.get_entry().totals);
    let peaks = Arc::new(AncestorPeaks { leaf_count: 2, digests: vec![NETWORK_ID] });
    let commitments =
        header.commitments.map(|it| Commitments { ancestors_root: peaks.compute_root(), ..it });
    for forged in [
        Header { totals_digest: totals.compute_digest(), ..header.clone() },
        Header { outflow: header.outflow - 1, ..header.clone() },
        Header { commitments, ..header },
    ] {
        let payments = PaymentList::new([(AccountId(0), 1), (AccountId(3), 2)]);
        assert_eq!(parent.0.check_extension(&create_batch(forged, payments)), Err(InvalidTotals));
    }
    let verifier = &mut CertificateVerifier::new(NETWORK.membership.clone(), 1);
    let entry = chain.get_entry();
    assert_eq!(entry.verify(&NETWORK.membership, verifier), Ok(()));
    for forged in [CutEntry { peaks, ..entry.clone() }, CutEntry { totals, ..entry }] {
        assert_eq!(
            forged.verify(&NETWORK.membership, verifier),
            Err(CutError::InvalidTotals(PAYER))
        );
    }
}

#[test]
fn child_that_was_derived_from_a_parent_with_other_payments_is_rejected() {
    let chain = TestChain::open_session();
    let parent = chain.create_rows_batch(&[create_row(3, 1, 5)], NETWORK_ID).unwrap();
    let altered = Batch::new(parent.signed().clone(), PaymentList::new([(AccountId(2), 5)]));
    let wrong_tip = chain.get_tip().append_checked([&altered]);
    let child = create_batch(wrong_tip.create_empty_header(), PaymentList::default());
    let tip = chain.get_tip().check_extension(&parent).unwrap();
    for child in [&CompactBatch::new(&child).expand_after(&wrong_tip), &child] {
        assert!(wrong_tip.check_extension(child).is_ok());
        assert_eq!(tip.check_extension(child).err(), Some(InvalidTotals));
    }
}

#[test]
fn mutated_headers_are_valid_only_if_they_differ_in_chosen_fields() {
    let chain = TestChain::open_session();
    let batch = chain.create_rows_batch(&[create_row(3, 1, 1)], NETWORK_ID).unwrap();
    let encode_derived_fields = |header: &Header| {
        let bytes = encode(&Header { block_height: 0, ..header.clone() });
        bytes[..bytes.len() - 32].to_vec()
    };
    let decoded_count = fuzz_decoder(batch.header(), |header| {
        let expected = header.block_height >= 20
            && encode_derived_fields(&header) == encode_derived_fields(batch.header());
        let signed = SignedHeader { header, ..batch.signed().clone() };
        let mutated = Batch::new(signed, batch.payments().clone());
        assert_eq!(chain.0.check_extension(&mutated).is_ok(), expected);
    });
    assert!(decoded_count > 0);
}

#[test]
fn invalid_rows_are_rejected() {
    const MAX_PAYMENTS: u32 = MAX_BATCH_PAYMENTS as u32;
    let mut chain = TestChain::open_session();
    chain.append_sample();
    let template = chain.create_rows_batch(&[create_row(2, 1, 1)], NETWORK_ID).unwrap();
    let create_rows = |count| (0..count as u32).map(|index| (index + 2, 1, 1)).collect();
    for (rows, expected) in [
        (vec![(2, 0, 1)], Some(InvalidPayments)),
        (vec![(2, 2, 1)], Some(InvalidPayments)),
        (vec![(1, 1, 1)], Some(InvalidPayments)),
        (vec![(65_535, 1, 1)], Some(InvalidPayments)),
        (vec![(65_536 + (1 << 20), 1, 1)], Some(UnknownPayee)),
        (vec![(2, MAX_PAYMENTS, u64::MAX - 15)], None),
        (vec![(2, 1, u64::MAX - 14)], Some(InvalidTotals)),
        (vec![(2, MAX_PAYMENTS, 1 << 40), (3, 1, 1)], Some(InvalidPayments)),
        (vec![(2, 1, 1), (3, u32::MAX, 1 << 40)], Some(InvalidPayments)),
        (create_rows(MAX_BATCH_ROWS), None),
        (create_rows(MAX_BATCH_ROWS + 1), Some(InvalidPayments)),
    ] {
        let rows: Vec<_> = rows.iter().map(|row| create_row(row.0, row.1, row.2)).collect();
        let batch = chain.create_rows_batch(&rows, NETWORK_ID).unwrap_or_else(|| {
            Batch::new(template.signed().clone(), PaymentList::from_rows(rows.clone()))
        });
        assert_eq!(chain.0.check_extension(&batch).err(), expected, "{:?}", rows.last());
    }
}

#[test]
fn indexes_and_sequence_numbers_do_not_overflow() {
    let chain = TestChain::open_session();
    let header = chain.get_header();
    for parent in [
        Header { index: (1 << 40) - 1, ..header.clone() },
        Header { index: u64::MAX, ..header.clone() },
        Header { index: 2, first_sequence: u64::MAX - 10, ..header },
    ] {
        let (mut chain, mut entry) = (chain.clone(), chain.get_entry());
        Arc::make_mut(&mut entry.head).certified.header = parent;
        assert!(chain.0.merge_entry(&entry));
        let skip =
            create_batch(chain.get_tip().create_skip_header(9, NONCE), PaymentList::default());
        assert_eq!(chain.0.check_extension(&skip), Err(NotNext));
    }
}

#[test]
fn old_format_chain_continues_with_a_skip_or_a_seal() {
    let unsealed = TestChain::from_old_format();
    let mut sealed = unsealed.clone();
    sealed.0.merge_entry(&NETWORK.create_seal(&unsealed.get_tip().with_legacy_child(), 1, 3));
    let last_payer_digest = *unsealed.0.get_head_digest(PAYER);
    for (parent, first_sequence) in [(unsealed, 3), (sealed, 3 + 8_912_896)] {
        let session = parent.get_header().session;
        let empty = Header { session, ..parent.get_tip().create_empty_header() };
        let rows = parent.create_rows_batch(&[], NETWORK_ID).unwrap();
        for batch in [create_batch(empty, PaymentList::default()), rows] {
            assert_eq!(parent.0.check_extension(&batch), Err(InvalidSession));
        }
        let (mut after_skip, mut after_seal) = (parent.clone(), parent);
        after_skip.append_skip();
        assert_eq!(after_seal.append_seal(2).body, HeaderBody::Seal { previous_index: 2 });
        for child in [after_skip, after_seal] {
            let header = child.get_header();
            assert_eq!(child.get_entry().peaks.digests, [last_payer_digest]);
            assert_eq!((header.commitments.unwrap().pair_count, header.outflow), (2, 35));
            assert_eq!(header.first_sequence, first_sequence);
        }
    }
}

#[test]
fn old_format_header_needs_an_old_format_parent() {
    let check_old_skip = |chain: &TestChain| {
        let header = chain.get_tip().with_legacy_child().create_skip_header(0, NONCE);
        chain.0.check_extension(&create_batch(header, PaymentList::default()))
    };
    let mut chain = TestChain::from_old_format();
    assert_eq!(check_old_skip(&chain), Ok(()));
    chain.append_skip();
    assert_eq!(check_old_skip(&chain), Err(ObsoleteFormat));
    // Only an account of the genesis file has an empty chain in the old format.
    assert_eq!(check_old_skip(&TestChain(Cut::new(&TestNetwork::new(4, 0).membership))), Ok(()));
    assert_eq!(check_old_skip(&TestChain::new()), Err(ObsoleteFormat));
}

#[test]
fn mutated_ancestor_proofs_do_not_verify() {
    let (mut chain, mut tree) = (TestChain::open_session(), AncestorTree::default());
    let ancestor = chain.get_header().compute_digest();
    for _ in 0..11 {
        tree.append_leaf(chain.get_header().compute_digest());
        chain.append_empty();
    }
    assert_eq!((tree.create_proof(11, 11), tree.create_proof(0, 12)), (None, None));
    let (proof, head) = (tree.create_proof(0, 11).unwrap(), chain.get_header());
    assert!(proof.verify(ancestor, &head));
    assert!(fuzz_decoder(&proof, |mutated| assert!(!mutated.verify(ancestor, &head))) > 0);
}

#[test]
fn account_ids_skip_the_withdrawal_payee_and_the_issuer() {
    for (id, expected) in [(2, Some(3)), (3, Some(5)), (65_534, Some(65_536)), (u32::MAX, None)] {
        assert_eq!(AccountId(id).find_successor(AccountId(4)), expected.map(AccountId));
    }
}
