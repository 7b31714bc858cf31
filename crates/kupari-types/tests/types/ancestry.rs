//! A header that has only the certificate of a descendant.

use std::sync::Arc;

use kupari_types::encoding::{decode, encode};
use kupari_types::ledger::FraudProof;
use kupari_types::testing::TestNetwork;
use kupari_types::{Batch, CertificateError, CutEntry, CutError, Head, MemberSet};

use crate::fixture::{PAYEE, PAYER, create_network, create_opened_cut, create_verifier};

/// Returns the entry after a payment of `amount`, whose head has the certificate of its grandchild.
fn create_ancestor(network: &TestNetwork, amount: u64) -> CutEntry {
    let mut cut = create_opened_cut(network);
    let first = network.pay(&mut cut, PAYER, &[(PAYEE, amount)]);
    let entry = cut.get_entry(PAYER).unwrap();
    let second = network.pay(&mut cut, PAYER, &[(PAYEE, 1)]);
    network.pay(&mut cut, PAYER, &[(PAYEE, 1)]);
    let certify = |child: &Head, parent: &Batch| {
        child.certify_parent(parent.header(), parent.signed().signature)
    };
    let last = cut.get_head(PAYER).unwrap();
    assert_eq!(certify(last, &first), None);
    let head = certify(&certify(last, &second).unwrap(), &first).unwrap();
    CutEntry { head: head.into(), ..entry }
}

#[test]
fn header_verifies_only_through_linked_descendants() {
    let network = create_network();
    let (head, verifier) = (create_ancestor(&network, 5).head, &mut create_verifier(&network));
    assert_eq!(verifier.verify_head(&head), Ok(()));
    assert_eq!(decode::<Head>(&encode(&head)).unwrap(), *head);

    let mut without_link = Head::clone(&head);
    without_link.certified.descendants.remove(0);
    let mut other_branch = Head::clone(&create_ancestor(&network, 6).head);
    other_branch.certified.descendants = head.certified.descendants.clone();
    other_branch.certified.certificate = head.certified.certificate.clone();
    for forged in [without_link, other_branch] {
        assert_eq!(verifier.verify_head(&forged), Err(CertificateError::NotInBundle));
    }
}

#[test]
fn ancestor_is_no_head_of_a_cut() {
    let network = create_network();
    let result =
        create_ancestor(&network, 5).verify(&network.membership, &mut create_verifier(&network));
    assert_eq!(result, Err(CutError::AncestorHead(PAYER)));
}

/// An honest member endorses the descendants of a certified header after it has endorsed that header's sibling.
#[test]
fn conflict_through_descendants_slashes_no_endorser() {
    let network = create_network();
    let mut cut = create_opened_cut(&network);
    network.pay(&mut cut, PAYER, &[(PAYEE, 6)]);
    let sibling = Arc::clone(cut.get_head(PAYER).unwrap());
    let proof = FraudProof::ConflictingCertificates([create_ancestor(&network, 5).head, sibling]);
    assert!(proof.verify(&network.membership, &mut create_verifier(&network)).is_ok());
    assert_eq!(
        proof.get_offenders().into_iter().collect::<MemberSet>(),
        MemberSet::from_iter([PAYER])
    );
}
