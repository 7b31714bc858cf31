//! Receipts of format 2 prove what was paid and nothing else.

use std::sync::Arc;

use kupari_types::encoding::{decode, encode};
use kupari_types::legacy::{
    GroupProof, PaymentChunk, RemittanceGroup, RemittanceLayout, SortedPayments,
};
use kupari_types::{
    AccountId, CertificateError, HeaderBody, MerkleTree, PaymentProof, Receipt, ReceiptError,
    Remittance, RemittanceProof,
};

use crate::fixture::{create_legacy_network, create_receipt, create_verifier};

type Modification = fn(&mut Receipt);

fn get_group(receipt: &mut Receipt) -> &mut RemittanceGroup {
    let Some(RemittanceProof::Legacy(proof)) = &mut receipt.remittances else { panic!("no group") };
    &mut proof.group
}

fn get_chunks(receipt: &mut Receipt) -> &mut Vec<PaymentChunk> {
    let PaymentProof::Legacy(chunks) = &mut receipt.payments else { panic!("no chunks") };
    chunks
}

#[test]
fn receipt_lists_the_payees_transfers_in_sequence_order() {
    let network = create_legacy_network();
    let (_, receipt) = create_receipt(&network);
    assert_eq!(receipt.verify(&mut create_verifier(&network)), Ok(()));
    let actual: Vec<_> = receipt
        .iter_transfers()
        .map(|transfer| {
            (transfer.sequence, transfer.amount, transfer.remittance.unwrap().id.clone())
        })
        .collect();
    let expected: Vec<_> = (1..210u64)
        .step_by(3)
        .map(|offset| (offset + 1, offset + 1, format!("id-{offset}")))
        .collect();
    assert_eq!(actual, expected);
    assert_eq!(
        receipt.compute_amount(),
        expected.iter().map(|transfer| u128::from(transfer.1)).sum::<u128>()
    );
    let withheld = Receipt { remittances: None, ..receipt };
    assert_eq!(withheld.verify(&mut create_verifier(&network)), Ok(()));
}

#[test]
fn each_modified_field_is_rejected() {
    use ReceiptError::{Empty, InvalidPayments, InvalidRemittances};
    let not_in_bundle = CertificateError::NotInBundle.into();
    let invalid_aggregate = CertificateError::InvalidAggregate.into();
    let cases: [(Modification, ReceiptError); 18] = [
        (|receipt| receipt.certified.header.payer = AccountId(1), not_in_bundle),
        (|receipt| receipt.certified.header.first_sequence += 1, not_in_bundle),
        (|receipt| receipt.certified.proof.leaf_count += 1, not_in_bundle),
        (|receipt| Arc::make_mut(&mut receipt.certified.certificate).root.0[0] ^= 1, not_in_bundle),
        (
            |receipt| Arc::make_mut(&mut receipt.certified.certificate).aggregate.0[9] ^= 1,
            invalid_aggregate,
        ),
        (|receipt| receipt.certified.header.body = HeaderBody::Skip { nonce: [0; 16] }, Empty),
        (|receipt| receipt.payee = AccountId(0), Empty),
        (|receipt| get_chunks(receipt).clear(), Empty),
        (
            |receipt| get_chunks(receipt)[0].payments = SortedPayments::new([(receipt.payee, 9)]),
            InvalidPayments,
        ),
        (|receipt| get_chunks(receipt).swap(0, 1), InvalidPayments),
        (
            |receipt| {
                let chunks = get_chunks(receipt);
                chunks.insert(0, chunks[0].clone())
            },
            InvalidPayments,
        ),
        (|receipt| drop(get_chunks(receipt).remove(1)), InvalidPayments),
        (|receipt| drop(get_chunks(receipt).remove(0)), InvalidRemittances),
        (|receipt| receipt.payee = AccountId(1), InvalidRemittances),
        (|receipt| get_group(receipt).salt[0] ^= 1, InvalidRemittances),
        (|receipt| get_group(receipt).remittances.swap(0, 1), InvalidRemittances),
        (|receipt| get_group(receipt).remittances[0].id.push('x'), InvalidRemittances),
        (|receipt| get_group(receipt).remittances[0].reference.clear(), InvalidRemittances),
    ];
    let network = create_legacy_network();
    let (_, receipt) = create_receipt(&network);
    let mut verifier = create_verifier(&network);
    assert_eq!(receipt.verify(&mut verifier), Ok(()));
    for (case_index, (modify, expected)) in cases.into_iter().enumerate() {
        let mut modified = receipt.clone();
        modify(&mut modified);
        assert_eq!(modified.verify(&mut verifier), Err(expected), "case {case_index}");
    }
}

#[test]
fn every_byte_of_a_receipt_is_authenticated() {
    let network = create_legacy_network();
    let bytes = encode(&create_receipt(&network).1);
    let mut verifier = create_verifier(&network);
    for index in 0..bytes.len() {
        let mut modified = bytes.clone();
        modified[index] ^= 1 << (index % 8);
        let is_valid =
            decode(&modified).is_ok_and(|receipt: Receipt| receipt.verify(&mut verifier).is_ok());
        assert!(!is_valid, "byte {index} can be changed");
    }
}

/// The tree has two leaves for the payee, each with 32 remittances for its 64 payments. In the sorted
/// layout, only the first chunk shows which leaf is the payee's.
#[test]
fn indexed_layout_admits_one_leaf_and_one_range_of_chunks() {
    let (_, mut receipt) = create_receipt(&create_legacy_network());
    let chunks = SortedPayments::new([(receipt.payee, 1); 64]).select_chunks(receipt.payee);
    let groups = ["88", "99"].map(|id| RemittanceGroup {
        salt: [0; 16],
        remittances: vec![Remittance::new(id.to_owned(), String::new()); 32],
    });
    for (layout, expected_count) in [(RemittanceLayout::Sorted, 3), (RemittanceLayout::Indexed, 1)]
    {
        let leaves = groups.iter().map(|group| layout.hash_group(receipt.payee, 0, group));
        let tree = MerkleTree::new(leaves.collect());
        let (payments_root, remittance_root) = (Default::default(), tree.root());
        receipt.certified.header.body =
            HeaderBody::Payments { payments_root, remittance_root, layout };
        let mut match_count = 0;
        for (leaf_index, chunk_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            *get_chunks(&mut receipt) = vec![chunks[chunk_index].clone()];
            let (group, proof) = (groups[leaf_index].clone(), tree.create_proof(leaf_index));
            match_count += usize::from(
                receipt.matches_remittances(&RemittanceProof::Legacy(GroupProof { group, proof })),
            );
        }
        assert_eq!(match_count, expected_count, "{layout:?}");
    }
}

/// The payee has one payment, after 32 to a lower payee.
#[test]
#[should_panic(expected = "one payment has 2 remittances")]
fn sorted_layout_admits_one_leaf_beyond_the_first_chunk() {
    let (_, mut receipt) = create_receipt(&create_legacy_network());
    let (payee, layout) = (receipt.payee, RemittanceLayout::Sorted);
    let payments = SortedPayments::new([(AccountId(1), 1); 32].into_iter().chain([(payee, 1)]));
    *get_chunks(&mut receipt) = payments.select_chunks(payee);
    let groups = ["88", "99"].map(|id| RemittanceGroup {
        salt: [0; 16],
        remittances: vec![Remittance::new(id.to_owned(), String::new())],
    });
    let tree = MerkleTree::new(groups.iter().map(|it| layout.hash_group(payee, 1, it)).collect());
    let (payments_root, remittance_root) = (Default::default(), tree.root());
    receipt.certified.header.body = HeaderBody::Payments { payments_root, remittance_root, layout };
    let proofs = groups.into_iter().enumerate().map(|(index, group)| {
        RemittanceProof::Legacy(GroupProof { group, proof: tree.create_proof(index) })
    });
    let match_count = proofs.filter(|proof| receipt.matches_remittances(proof)).count();
    assert!(match_count <= 1, "one payment has {match_count} remittances");
}
