//! Header validation, totals and ancestors.

use std::collections::BTreeMap;

use kupari_types::encoding::{decode, encode};
use kupari_types::format3::ChainError::*;
use kupari_types::format3::*;
use kupari_types::testing::fuzz_decoder;
use kupari_types::{AccountId, MAX_GENERATION};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

fn get_rows_error(tip: &Tip, rows: &[Row], limits: &Limits) -> Option<ChainError> {
    tip.derive_child(Content::Rows { rows, details_root: NETWORK_ID }, 20, limits).err()
}

#[test]
fn random_chains_match_a_model_of_totals_and_ancestors() {
    for seed in 0..8 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut tip, mut tree) = (Tip::new(PAYER, NETWORK_ID), AncestorTree::default());
        let (mut totals, mut ancestors) = (BTreeMap::new(), Vec::new());
        for generation in 1..70 {
            let mut rows = Vec::new();
            let content = match rng.random_range(0..8) {
                0 => Content::Seal { generation },
                _ if tip.header().is_none_or(|header| header.session.is_none()) => SKIP,
                1 => Content::Empty,
                _ => {
                    let mut payee = 1;
                    for _ in 0..rng.random_range(0..40) {
                        payee += rng.random_range(1..50);
                        rows.push(create_row(
                            payee,
                            rng.random_range(1..9),
                            rng.random_range(9..99),
                        ));
                    }
                    Content::Rows { rows: &rows, details_root: NETWORK_ID }
                }
            };
            let child = extend_tip(&tip, content);
            let header = child.header().unwrap();
            let is_seal = matches!(content, Content::Seal { .. });
            let error = tip.check_extension(header, &rows, &LIMITS).err();
            assert_eq!(error, is_seal.then_some(UnexpectedSeal), "seed {seed}");
            rows.iter().for_each(|row| *totals.entry(row.payee).or_insert(0) += row.amount);
            let pairs: Vec<_> = totals.clone().into_iter().collect();
            assert_eq!(child.totals().list_pairs(), pairs, "seed {seed}");
            let rebuilt = TotalsTrie::default().with_pairs(&pairs).unwrap();
            tip = Tip::from_head(header.clone(), child.peaks().clone(), rebuilt).unwrap();
            assert_eq!(header.ancestor_count, ancestors.len() as u64, "seed {seed}");
            for (&ancestor, index) in ancestors.iter().zip(0..) {
                let proof = tree.create_proof(index, header.ancestor_count).unwrap();
                assert!(proof.verify(ancestor, header) && !proof.verify(NETWORK_ID, header));
            }
            if !is_seal {
                ancestors.push(header.compute_digest());
                tree.append_leaf(header.compute_digest());
            }
        }
    }
}

#[test]
fn smaller_totals_and_false_accumulators_are_rejected() {
    let parent = create_sample_batch(&open_session()).tip;
    let rows = [create_row(3, 1, 1)];
    let child = extend_tip(&parent, Content::Rows { rows: &rows, details_root: NETWORK_ID });
    let header = child.header().unwrap();
    // These totals have the correct `outflow` and `pair_count`.
    let totals = child.totals().with_pairs(&[(AccountId(2), 14), (AccountId(3), 2)]).unwrap();
    let peaks = AncestorPeaks { leaf_count: 2, digests: vec![NETWORK_ID] };
    for forged in [
        Header { totals_root: totals.root(), ..*header },
        Header { outflow: header.outflow - 1, ..*header },
        Header { ancestors_root: peaks.compute_root(), ..*header },
    ] {
        assert_eq!(parent.check_extension(&forged, &rows, &LIMITS).err(), Some(HeaderMismatch));
    }
    assert!(Tip::from_head(header.clone(), peaks, child.totals().clone()).is_err());
    assert!(Tip::from_head(header.clone(), child.peaks().clone(), totals).is_err());
}

#[test]
fn mutated_headers_are_valid_only_if_they_differ_in_chosen_fields() {
    let (parent, rows) = (open_session(), [create_row(3, 1, 1)]);
    let header = create_batch(&parent, &rows, &[create_details(&[1])]).header;
    assert!(decode::<kupari_types::Header>(&encode(&header)).is_err());
    let encode_derived_fields = |header: &Header| {
        let bytes = encode(&Header { block_height: 0, ..*header });
        bytes[..bytes.len() - 32].to_vec()
    };
    let decoded_count = fuzz_decoder(&header, |mutated| {
        let expected = mutated.block_height >= 20
            && encode_derived_fields(&mutated) == encode_derived_fields(&header);
        assert_eq!(parent.check_extension(&mutated, &rows, &LIMITS).is_ok(), expected);
    });
    assert!(decoded_count > 0);
}

#[test]
fn invalid_rows_are_rejected() {
    let tip = create_sample_batch(&open_session()).tip;
    let create_rows = |count| (0..count).map(|index| (index + 2, 1, 1)).collect();
    for (rows, expected) in [
        (vec![(2, 0, 1)], Some(InvalidRows)),
        (vec![(2, 2, 1)], Some(InvalidRows)),
        (vec![(1, 1, 1)], Some(InvalidRows)),
        (vec![(65_535, 1, 1)], Some(InvalidRows)),
        (vec![(2, 1, 1), (2, 1, 1)], Some(InvalidRows)),
        (vec![(3, 1, 1), (2, 1, 1)], Some(InvalidRows)),
        (vec![(100_001, 1, 1)], Some(UnknownPayee(AccountId(100_001)))),
        (vec![(2, MAX_PAYMENTS, u64::MAX - 15)], None),
        (vec![(2, 1, u64::MAX - 14)], Some(LimitExceeded("total"))),
        (vec![(2, MAX_PAYMENTS, 1 << 40), (3, 1, 1)], Some(LimitExceeded("sequence_count"))),
        (vec![(2, 1, 1), (3, u32::MAX, 1 << 40)], Some(LimitExceeded("sequence_count"))),
        (create_rows(MAX_ROWS), None),
        (create_rows(MAX_ROWS + 1), Some(LimitExceeded("row_count"))),
    ] {
        let rows: Vec<_> = rows.iter().map(|row| create_row(row.0, row.1, row.2)).collect();
        assert_eq!(get_rows_error(&tip, &rows, &LIMITS), expected, "{:?}", rows.last());
    }
}

#[test]
fn payee_limit_excludes_withdrawals() {
    let limits =
        Limits { max_payee_count: 1, max_row_count: 2, max_account_id: AccountId(3), ..LIMITS };
    let rows = [2, 3, 4].map(|payee| create_row(payee, 1, 1));
    let tip = open_session();
    assert_eq!(get_rows_error(&tip, &rows[1..], &limits), None);
    assert_eq!(get_rows_error(&tip, &rows[..2], &limits), Some(LimitExceeded("pair_count")));
    assert_eq!(get_rows_error(&tip, &rows, &limits), Some(LimitExceeded("row_count")));
}

#[test]
fn indexes_and_sequence_numbers_do_not_overflow() {
    let tip = open_session();
    let header = tip.header().unwrap();
    let long_skip = Content::Skip { sequence_count: MAX_SKIPPED_SEQUENCES + 1, nonce: [0; 16] };
    let sequence_overflow = LimitExceeded("first_sequence + sequence_count");
    for (parent, content, expected) in [
        (Header { index: (1 << 40) - 1, ..*header }, SKIP, LimitExceeded("index")),
        (Header { index: u64::MAX, ..*header }, SKIP, LimitExceeded("index")),
        (Header { first_sequence: u64::MAX - 10, ..*header }, SKIP, sequence_overflow),
        (header.clone(), long_skip, LimitExceeded("sequence_count")),
        (header.clone(), Content::Seal { generation: 0 }, InvalidGeneration),
        (header.clone(), Content::Seal { generation: MAX_GENERATION + 1 }, InvalidGeneration),
    ] {
        let parent = Tip::from_head(parent, tip.peaks().clone(), tip.totals().clone()).unwrap();
        assert_eq!(parent.derive_child(content, 20, &LIMITS).err(), Some(expected));
    }
}

#[test]
fn old_format_chain_continues_with_a_skip_or_a_seal() {
    let (network, mut cut) = create_old_format_cut();
    let last_payer_digest = *cut.get_head_digest(AccountId(1));
    let unsealed = Tip::from_old_format(&cut.get_tip(AccountId(1)));
    let old_seal = network.sign_batch(cut.get_tip(AccountId(1)).create_seal_header(1, 3));
    cut.apply_batch(&old_seal, network.certify(&old_seal, &[AccountId(0)]));
    let sealed = Tip::from_old_format(&cut.get_tip(AccountId(1)));
    for (parent, first_sequence) in [(unsealed, 3), (sealed, 3 + 8_912_896)] {
        assert_eq!(get_rows_error(&parent, &[], &LIMITS), Some(MissingSession));
        assert_eq!(parent.derive_child(Content::Empty, 20, &LIMITS).err(), Some(MissingSession));
        let seal = extend_tip(&parent, Content::Seal { generation: 2 });
        assert_eq!(seal.header().unwrap().body, Body::Seal { previous_index: 2 });
        for child in [extend_tip(&parent, SKIP), seal] {
            let header = child.header().unwrap();
            assert_eq!(child.peaks().digests, [last_payer_digest]);
            assert_eq!((header.pair_count, header.outflow), (2, 35));
            assert_eq!(header.first_sequence, first_sequence);
        }
    }
}

#[test]
fn mutated_ancestor_proofs_do_not_verify() {
    let (mut tip, mut tree) = (open_session(), AncestorTree::default());
    let ancestor = tip.header().unwrap().compute_digest();
    for _ in 0..11 {
        tree.append_leaf(tip.header().unwrap().compute_digest());
        tip = extend_tip(&tip, Content::Empty);
    }
    assert_eq!((tree.create_proof(11, 11), tree.create_proof(0, 12)), (None, None));
    let (proof, head) = (tree.create_proof(0, 11).unwrap(), tip.header().unwrap());
    assert!(proof.verify(ancestor, head));
    assert!(fuzz_decoder(&proof, |mutated| assert!(!mutated.verify(ancestor, head))) > 0);
}

#[test]
fn account_ids_skip_the_withdrawal_payee_and_the_issuer() {
    for (id, expected) in [(2, Some(3)), (3, Some(5)), (65_534, Some(65_536)), (u32::MAX, None)] {
        assert_eq!(AccountId(id).find_successor(AccountId(4)), expected.map(AccountId));
    }
}
