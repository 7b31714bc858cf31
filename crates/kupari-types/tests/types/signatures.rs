//! Malicious keys and edge-case points of both signature schemes.

use blst::min_sig as bls;
use kupari_types::crypto::{Endorsement, EndorsementKey, PublicKey, Signature, Signer};
use kupari_types::testing::TestNetwork;
use kupari_types::{
    AccountId, Certificate, CertificateError, Digest, Genesis, GenesisError, MemberSet, Membership,
};

use crate::fixture::{QUORUM, create_network, create_verifier};

const ROOT: Digest = Digest([9; 32]);
/// The order of the BLS12-381 subgroups, big-endian.
const BLS_GROUP_ORDER: &str = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001";
/// The order of the Ed25519 base point, little-endian.
const ED25519_GROUP_ORDER: &str =
    "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";
/// The y coordinates of the Ed25519 points of small order; the last two are non-canonical.
const SMALL_ORDER_COORDINATES: [&str; 7] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn iter_small_order_points() -> impl Iterator<Item = [u8; 32]> {
    SMALL_ORDER_COORDINATES.into_iter().flat_map(|coordinate| {
        [0, 0x80].map(|sign_bit| {
            let mut point: [u8; 32] = hex::decode(coordinate).unwrap().try_into().unwrap();
            point[31] |= sign_bit;
            point
        })
    })
}

/// Returns a compressed BLS point with the given flag byte and last byte.
fn encode_point<const N: usize>(flags: u8, x: u8) -> [u8; N] {
    let mut point = [0; N];
    (point[0], point[N - 1]) = (flags, x);
    point
}

fn create_infinity<const N: usize>() -> [u8; N] {
    encode_point(0xc0, 0)
}

fn negate_point<const N: usize>(mut point: [u8; N]) -> [u8; N] {
    point[0] ^= 0x20;
    point
}

/// Returns a point of the G1 curve whose order divides the cofactor. Adding it to a signature does
/// not change the result of a pairing, so only a subgroup check rejects the sum.
fn create_torsion_point() -> Endorsement {
    let point = (1..).find_map(|x| bls::Signature::uncompress(&encode_point::<48>(0x80, x)).ok());
    let infinity = bls::Signature::uncompress(&create_infinity::<48>()).unwrap();
    let mut product = bls::AggregateSignature::from_signature(&infinity);
    for byte in hex::decode(BLS_GROUP_ORDER).unwrap() {
        for bit_index in (0..8).rev() {
            product.add_signature(&product.to_signature(), false).unwrap();
            if byte >> bit_index & 1 == 1 {
                product.add_signature(&point.unwrap(), false).unwrap();
            }
        }
    }
    assert_ne!(product.to_signature().compress(), create_infinity());
    Endorsement(product.to_signature().compress())
}

fn create_share(network: &TestNetwork, signer: AccountId) -> Endorsement {
    let message = Certificate::get_endorsed_message(&network.membership, &ROOT);
    network.keys[signer.index()].endorse(&message)
}

fn add_shares(network: &TestNetwork, shares: &[Endorsement]) -> Endorsement {
    network.membership.registry.verifier().aggregate_endorsements(shares).unwrap()
}

fn create_certificate(network: &TestNetwork, signers: &[AccountId]) -> Certificate {
    let shares: Vec<_> = signers.iter().map(|&signer| create_share(network, signer)).collect();
    let aggregate = add_shares(network, &shares);
    Certificate::new(ROOT, signers.iter().copied().collect(), aggregate)
}

fn assert_first_key_is_rejected(genesis: Genesis) {
    let expected = GenesisError::InvalidKey { member: "member-0".to_owned() };
    assert_eq!(Membership::new(genesis).err(), Some(expected));
}

#[test]
fn rogue_key_would_forge_a_certificate_and_is_rejected() {
    let network = create_network();
    let mut genesis = network.membership.config.genesis().clone();
    let [own, second, third] = [0, 1, 2].map(|index| genesis.members[index].endorsement_key.0);
    let terms = [own, negate_point(second), negate_point(third)]
        .map(|key| bls::PublicKey::uncompress(&key).unwrap());
    let rogue = bls::AggregatePublicKey::aggregate(&terms.each_ref(), false).unwrap();
    genesis.members[0].endorsement_key = EndorsementKey(rogue.to_public_key().compress());

    let unchecked = Membership::from_verified_keys(genesis.clone()).unwrap();
    let aggregate = network.keys[0].endorse(&Certificate::get_endorsed_message(&unchecked, &ROOT));
    let forged = Certificate::new(ROOT, QUORUM.into_iter().collect(), aggregate);
    assert_eq!(forged.verify(&unchecked), Ok(()));
    assert_first_key_is_rejected(genesis);
}

#[test]
fn genesis_rejects_infinity_and_off_subgroup_points() {
    let network = create_network();
    let member = &network.membership.config.genesis().members[0];
    let off_subgroup_key = (1..)
        .map(|x| encode_point::<96>(0x80, x))
        .find(|key| bls::PublicKey::uncompress(key).is_ok_and(|key| key.validate().is_err()));
    let off_subgroup_proof =
        add_shares(&network, &[member.proof_of_possession, create_torsion_point()]);
    for (key, proof) in [
        (create_infinity(), Endorsement(create_infinity())),
        (off_subgroup_key.unwrap(), member.proof_of_possession),
        (member.endorsement_key.0, off_subgroup_proof),
        (member.endorsement_key.0, Endorsement(create_infinity())),
        ([0xff; 96], member.proof_of_possession),
    ] {
        let mut genesis = network.membership.config.genesis().clone();
        genesis.members[0].endorsement_key = EndorsementKey(key);
        genesis.members[0].proof_of_possession = proof;
        assert_first_key_is_rejected(genesis);
    }
}

#[test]
fn certificate_rejects_infinity_and_off_subgroup_aggregates() {
    let network = create_network();
    let valid = create_certificate(&network, &QUORUM);
    let mut verifier = create_verifier(&network);
    // The valid certificate for the same root is cached first.
    assert_eq!(verifier.verify_certificate(&valid), Ok(()));
    let off_subgroup = add_shares(&network, &[valid.aggregate, create_torsion_point()]);
    for aggregate in [off_subgroup, Endorsement(create_infinity()), Endorsement([0xff; 48])] {
        let result = verifier.verify_certificate(&Certificate { aggregate, ..valid.clone() });
        assert_eq!(result, Err(CertificateError::InvalidAggregate));
    }
}

#[test]
fn certificate_needs_exactly_its_signers_and_a_quorum() {
    let network = create_network();
    assert_eq!(
        create_certificate(&network, &QUORUM[..2]).verify(&network.membership),
        Err(CertificateError::NoQuorum { signer_count: 2, quorum_size: 3 })
    );
    let valid = create_certificate(&network, &QUORUM);
    for signers in [&[0, 1, 3][..], &[0, 1, 2, 3], &[0, 1, 2, 4], &[0, 1, 1023]] {
        let signers: MemberSet = signers.iter().copied().map(AccountId).collect();
        let result = Certificate { signers, ..valid.clone() }.verify(&network.membership);
        assert_eq!(result, Err(CertificateError::InvalidAggregate));
    }
    let other_network = TestNetwork::new(4, 1);
    assert_eq!(valid.verify(&other_network.membership), Err(CertificateError::InvalidAggregate));
}

#[test]
fn cancelling_shares_are_invalid_alone_and_cannot_replace_a_signer() {
    let network = create_network();
    let [first, second, third] = QUORUM.map(|signer| create_share(&network, signer));
    let shifted = [add_shares(&network, &[first, third]), Endorsement(negate_point(third.0))];
    let shifted = [shifted[0], add_shares(&network, &[second, shifted[1]])];
    let message = Certificate::get_endorsed_message(&network.membership, &ROOT);
    let verify = |signers: &[AccountId], shares: &[Endorsement]| {
        let (signers, sum) = (signers.iter().copied().collect(), add_shares(&network, shares));
        network.membership.registry.verifier().verify_aggregate(&signers, &message, &sum)
    };
    assert!(!verify(&QUORUM[..1], &shifted[..1]));
    assert!(!verify(&QUORUM[1..2], &shifted[1..]));
    assert!(verify(&QUORUM[..2], &shifted));
    assert!(!verify(&QUORUM, &shifted));
    assert!(!verify(&QUORUM[..2], &[first, Endorsement(negate_point(first.0))]));
}

#[test]
fn batch_of_aggregates_is_valid_only_if_each_is() {
    let network = create_network();
    let message = Certificate::get_endorsed_message(&network.membership, &ROOT);
    let [first, second] =
        [[0, 1, 2], [1, 2, 3]].map(|signers| create_certificate(&network, &signers.map(AccountId)));
    let verify = |aggregates: [Endorsement; 2]| {
        let items =
            [(&first.signers, message, aggregates[0]), (&second.signers, message, aggregates[1])];
        network.membership.registry.verifier().verify_aggregates(&items)
    };
    assert!(verify([first.aggregate, second.aggregate]));
    // The sum is unchanged, so only the random scalars reject this.
    assert!(!verify([second.aggregate, first.aggregate]));
    let with_torsion = add_shares(&network, &[second.aggregate, create_torsion_point()]);
    for invalid in [first.aggregate, with_torsion, Endorsement(create_infinity())] {
        assert!(!verify([first.aggregate, invalid]));
    }
}

#[test]
fn genesis_rejects_small_order_signing_keys() {
    let network = create_network();
    for point in iter_small_order_points() {
        let mut genesis = network.membership.config.genesis().clone();
        genesis.members[0].signing_key = PublicKey(point);
        assert_first_key_is_rejected(genesis);
    }
}

/// Returns the verdict on a signature by member 0, after checking that every method agrees on it.
fn get_common_verdict(
    network: &TestNetwork,
    membership: &Membership,
    signature: Signature,
) -> bool {
    let verdict = membership.config.genesis().members[0].signing_key.verify(&ROOT, &signature);
    let item = (AccountId(0), ROOT, signature);
    let valid_item = (AccountId(1), ROOT, network.keys[1].sign(&ROOT));
    // A verifier without the cofactor would give a random verdict on a batch, so repeat it.
    for items in [&[item][..], &[item, valid_item], &[valid_item, item], &[item, item, item]] {
        assert_eq!(
            membership.registry.verifier().verify_signatures(items),
            verdict,
            "{signature:?}"
        );
    }
    verdict
}

#[test]
fn single_and_batch_verification_agree_on_small_order_points() {
    let network = create_network();
    for key in iter_small_order_points() {
        let mut genesis = network.membership.config.genesis().clone();
        genesis.members[0].signing_key = PublicKey(key);
        let membership = Membership::from_verified_keys(genesis).unwrap();
        for commitment in iter_small_order_points() {
            let signature = Signature([commitment, [0; 32]].concat().try_into().unwrap());
            assert!(get_common_verdict(&network, &membership, signature));
            assert!(!get_common_verdict(&network, &network.membership, signature));
        }
    }
}

#[test]
fn single_and_batch_verification_reject_a_non_canonical_scalar() {
    let network = create_network();
    let mut signature = network.keys[0].sign(&ROOT);
    assert!(get_common_verdict(&network, &network.membership, signature));
    let mut carry = 0;
    for (byte, term) in signature.0[32..].iter_mut().zip(hex::decode(ED25519_GROUP_ORDER).unwrap())
    {
        [*byte, carry] = (u16::from(*byte) + u16::from(term) + u16::from(carry)).to_le_bytes();
    }
    assert!(!get_common_verdict(&network, &network.membership, signature));
}

#[test]
fn signature_of_an_unknown_member_is_invalid() {
    let network = create_network();
    let item = (AccountId(4), ROOT, network.ledger_keys.sign(&ROOT));
    assert!(!network.membership.registry.verifier().verify_signatures(&[item]));
    assert!(!network.membership.registry.verifier().verify_signatures(&[item, item]));
}

/// The key of a majority is computed by subtraction, and that of a minority by addition.
#[test]
fn aggregate_is_valid_only_for_the_exact_set_of_its_signers() {
    let network = create_network();
    let message = Certificate::get_endorsed_message(&network.membership, &ROOT);
    let verifier = network.membership.registry.verifier();
    let create_set = |mask: u32| -> MemberSet {
        (0..5).filter(|index| mask >> index & 1 == 1).map(AccountId).collect()
    };
    for signer_mask in 1..16 {
        let signers = create_set(signer_mask);
        let shares = Vec::from_iter(signers.iter().map(|signer| create_share(&network, signer)));
        let sum = add_shares(&network, &shares);
        // Bit 4 is an unknown account.
        for claimed_mask in 0..32 {
            let is_valid = verifier.verify_aggregate(&create_set(claimed_mask), &message, &sum);
            assert_eq!(is_valid, claimed_mask == signer_mask, "{claimed_mask} for {signer_mask}");
        }
    }
}
