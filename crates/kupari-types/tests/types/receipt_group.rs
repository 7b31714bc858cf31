//! The stored form of receipts reproduces them exactly.

use std::sync::Arc;

use kupari_types::crypto::Signer;
use kupari_types::encoding::{decode, encode};
use kupari_types::legacy::{MAX_BATCH_PAYMENTS, RemittanceLayout, SortedPayments};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Batch, Certificate, Cut, Head, HeaderBody, MerkleTree, PaymentProof, Receipt,
    ReceiptGroup, Remittance, RemittanceSet,
};
use sha2::{Digest, Sha256};

use crate::fixture::create_verifier;

const MEMBER_COUNT: u32 = 13;
const PAYEE: AccountId = AccountId(0);

fn create_network(has_legacy_headers: bool) -> TestNetwork {
    TestNetwork { has_legacy_headers, ..TestNetwork::new(MEMBER_COUNT as usize, 1_000_000) }
}

/// Returns the receipts of `PAYEE` from one bundle. Payer `i` sends `i * i` payments to up to three
/// payees, and payer 5 withholds its remittances.
fn create_receipts(network: &TestNetwork) -> Vec<Receipt> {
    create_receipts_with(network, |payer| payer % 4 > 0 || !network.has_legacy_headers)
}

/// Like [`create_receipts`]. The headers are of version 1 unless their payer `has_session`.
fn create_receipts_with(network: &TestNetwork, has_session: impl Fn(u32) -> bool) -> Vec<Receipt> {
    let mut cut = Cut::new(&network.membership);
    let create_batch = |payer: u32| {
        let payees = || {
            (0..payer * payer)
                .map(|index| AccountId([0, payer + 1, MEMBER_COUNT][index as usize % 3]))
        };
        let payments = network.create_list(payees().zip(1..));
        let remittances: Vec<_> = (0..payer * payer)
            .map(|offset| Remittance::new(format!("id-{offset}"), "leg".to_owned()))
            .collect();
        let is_indexed = has_session(payer) && !payer.is_multiple_of(3);
        let layout = if is_indexed { RemittanceLayout::Indexed } else { RemittanceLayout::Sorted };
        let (seed, texts) = ([payer as u8; 16], payees().zip(&remittances));
        let set = match network.has_legacy_headers {
            true => RemittanceSet::from_legacy_layout(layout, &seed, texts),
            false => {
                RemittanceSet::new(&seed, texts.zip(1..).map(|(it, amount)| (it.0, amount, it.1)))
            }
        };
        let mut skip = network.get_tip(&cut, AccountId(payer)).create_skip_header(0, [0; 16]);
        skip.session = skip.session.filter(|_| has_session(payer));
        let skip = network.sign_batch(skip);
        cut.apply_batch(&skip, network.certify(&skip, &[PAYEE]));
        let tip = network.get_tip(&cut, AccountId(payer));
        let mut header = tip.create_payment_header(&payments, set.root()).unwrap();
        if let HeaderBody::Payments { layout: named_layout, .. } = &mut header.body {
            *named_layout = layout;
        }
        let signed = header.sign(&network.membership, network.keys[payer as usize].as_ref());
        let proof = set.into_proofs().next().filter(|_| payer != 5).map(|(_, proof)| proof);
        let batch = Batch::new(signed, payments);
        tip.check_extension(&batch).unwrap();
        (batch, proof)
    };
    let batches: Vec<_> = (1..MEMBER_COUNT).map(create_batch).collect();
    let tree = MerkleTree::new(batches.iter().map(|(batch, _)| *batch.digest()).collect());
    let message = Certificate::get_endorsed_message(&network.membership, &tree.root());
    let shares: Vec<_> = network.keys.iter().map(|key| key.endorse(&message)).collect();
    let certificate = Arc::new(Certificate::new(
        tree.root(),
        network.membership.registry.accounts().collect(),
        network.membership.registry.verifier().aggregate_endorsements(&shares).unwrap(),
    ));
    let create_receipt = |(leaf_index, (batch, remittances)): (usize, (Batch, _))| {
        let head = Head::new(&batch, &certificate, &tree, leaf_index);
        Receipt { remittances, ..Receipt::new(head, &batch, PAYEE).unwrap() }
    };
    batches.into_iter().enumerate().map(create_receipt).collect()
}

fn create_group<'a>(mut receipts: impl Iterator<Item = &'a Receipt>) -> ReceiptGroup {
    let mut group = ReceiptGroup::new(receipts.next().unwrap().clone());
    assert!(receipts.all(|receipt| group.try_push(receipt)));
    group
}

#[test]
fn decoded_receipts_are_equal_and_verify() {
    for network in [false, true].map(create_network) {
        let receipts = create_receipts(&network);
        for (first_index, step) in (0..receipts.len()).flat_map(|a| (1..6).map(move |b| (a, b))) {
            let group = create_group(receipts[first_index..].iter().step_by(step));
            let decoded: ReceiptGroup = decode(&encode(&group)).unwrap();
            assert_eq!(decoded, group);
            assert_eq!(
                Receipt::verify_all(decoded.as_slice(), &mut create_verifier(&network)),
                Ok(())
            );
        }
    }
}

/// The history's checksums cover these bytes, so a change needs a new storage format version.
#[test]
fn encoding_is_unchanged_and_much_smaller_than_the_receipts() {
    let receipts = create_receipts_with(&create_network(true), |_| false);
    let bytes = encode(&create_group(receipts.iter()));
    assert!(bytes.len() < encode(&receipts).len() * 6 / 10);
    assert_eq!(
        hex::encode(Sha256::digest(&bytes)),
        "78034422f9bab53846acc36e46f82e82ef61817ea71985a7ecfeeecced5b1f62"
    );
}

#[test]
fn receipt_that_cannot_share_the_encoding_is_not_added() {
    let receipts = create_receipts(&create_network(true));
    let mut other_certificate = receipts[2].clone();
    Arc::make_mut(&mut other_certificate.certified.certificate).aggregate.0[9] ^= 1;
    let other_payee = Receipt { payee: AccountId(4), ..receipts[2].clone() };
    let chunks = SortedPayments::new([(PAYEE, 1); MAX_BATCH_PAYMENTS]).select_chunks(PAYEE);
    let full_batch = Receipt { payments: PaymentProof::Legacy(chunks), ..receipts[2].clone() };
    let mut group = ReceiptGroup::new(receipts[1].clone());
    for receipt in [&receipts[0], &receipts[1], &other_certificate, &other_payee, &full_batch] {
        assert!(!group.try_push(receipt));
    }
    assert_eq!(group.as_slice(), &receipts[1..2]);
}

#[test]
fn mutated_encoding_never_yields_other_valid_receipts() {
    for network in [false, true].map(create_network) {
        let group = create_group(create_receipts(&network)[2..5].iter());
        let (bytes, mut verifier) = (encode(&group), create_verifier(&network));
        let mut decoded_count = 0;
        for index in 0..bytes.len() {
            let mut modified = bytes.clone();
            modified[index] ^= 1 << (index % 8);
            let Ok(decoded) = decode::<ReceiptGroup>(&modified) else { continue };
            assert!(
                decoded == group || Receipt::verify_all(decoded.as_slice(), &mut verifier).is_err()
            );
            decoded_count += 1;
        }
        assert!(decoded_count > 100, "only {decoded_count} mutations were decoded");
    }
}
