//! What the current genesis version requires and forbids.

use kupari_types::GenesisError::*;
use kupari_types::crypto::SecretKeys;
use kupari_types::legacy::RemittanceLayout::{Indexed, Sorted};
use kupari_types::testing::TestNetwork;
use kupari_types::{Batch, CertificateError, Cut, Genesis, Header, Membership};

use crate::fixture::*;

#[test]
fn issuer_signature_is_required_and_covers_every_amount_and_term() {
    let network = create_network().with_current_genesis();
    let get_error = |modify: &dyn Fn(&mut Genesis)| {
        let mut genesis = network.membership.config.genesis().clone();
        modify(&mut genesis);
        let error = Membership::new(genesis.clone()).err();
        assert_eq!(Membership::from_verified_keys(genesis).err(), error);
        error
    };
    assert_eq!(get_error(&|_| ()), None);
    assert_eq!(get_error(&|genesis| genesis.issuer_signature = None), Some(Unconfirmed));
    assert_eq!(get_error(&|genesis| genesis.format_version = 1), Some(UnsupportedField));
    assert_eq!(get_error(&|genesis| genesis.min_bond_minor = None), Some(MissingMinBond));
    assert_eq!(get_error(&|genesis| genesis.min_bond_minor = Some(0)), Some(MissingMinBond));

    let issuer = TestNetwork::new(5, 0).ledger_keys;
    let replace_issuer = |genesis: &mut Genesis, signer: &SecretKeys| {
        genesis.issuer_key = Some(issuer.get_public_key());
        genesis.confirm(signer);
    };
    assert_eq!(get_error(&|genesis| replace_issuer(genesis, &issuer)), None);
    let modifications: [&dyn Fn(&mut Genesis); 7] = [
        &|genesis| genesis.members[3].deposit_minor += 1,
        &|genesis| genesis.members[3].bond_minor += 1,
        &|genesis| genesis.members.truncate(3),
        &|genesis| genesis.min_bond_minor = Some(1),
        &|genesis| genesis.parameters.block_interval_ms += 1,
        &|genesis| _ = genesis.confirm(network.keys[0].as_ref()),
        &|genesis| replace_issuer(genesis, &network.ledger_keys),
    ];
    for (index, modify) in modifications.into_iter().enumerate() {
        assert_eq!(get_error(modify), Some(InvalidIssuerSignature), "modification {index}");
    }
}

#[test]
fn bond_below_the_minimum_is_invalid_even_with_the_issuer_signature() {
    let network = create_network().with_current_genesis();
    let mut genesis = network.membership.config.genesis().clone();
    let (bond_minor, min_bond_minor) = (TestNetwork::BOND - 1, TestNetwork::BOND);
    genesis.members[3].bond_minor = bond_minor;
    genesis.confirm(network.ledger_keys.as_ref());
    let expected = InsufficientBond { member: "member-3".to_owned(), bond_minor, min_bond_minor };
    assert_eq!(Membership::new(genesis).err(), Some(expected));
}

#[test]
fn legacy_header_formats_verify_only_in_a_legacy_network() {
    for (network, is_legacy) in
        [(create_legacy_network(), true), (create_legacy_network().with_current_genesis(), false)]
    {
        let check_batch = |batch: &Batch, is_allowed: bool| {
            assert_eq!(batch.signed().verify(&network.membership), is_allowed);
            assert_eq!(Batch::verify_signatures(&network.membership, [batch]), is_allowed);
            let head = network.certify(batch, &QUORUM);
            let expected = is_allowed.then_some(()).ok_or(CertificateError::LegacyHeaderFormat);
            assert_eq!(create_verifier(&network).verify_head(&head), expected);
            assert_eq!(create_verifier(&network).verify_header(&head.certified), expected);
        };
        for (layout, is_allowed) in [(Indexed, true), (Sorted, is_legacy)] {
            let cut = create_opened_cut(&network);
            let (batch, receipt) = create_receipt_after(&network, &cut, layout);
            assert_eq!(batch.header().get_remittance_layout(), Some(layout));
            check_batch(&batch, is_allowed);
            assert_eq!(receipt.verify(&mut create_verifier(&network)).is_ok(), is_allowed);
        }
        let skip =
            network.get_tip(&Cut::new(&network.membership), PAYER).create_skip_header(0, [0; 16]);
        check_batch(&network.sign_batch(Header { session: None, ..skip }), is_legacy);
    }
}
