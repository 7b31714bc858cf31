//! Quorum arithmetic and genesis validation.

use kupari_types::crypto::{Endorsement, Signature, Verifier};
use kupari_types::{
    AccountId, Digest, Genesis, GenesisError, MAX_MEMBER_COUNT, MemberSet, Membership,
};

use crate::fixture::create_network;

struct RejectingVerifier;

impl Verifier for RejectingVerifier {
    fn with_directory(&self, _: &kupari_types::LightDirectory) -> Box<dyn Verifier> {
        Box::new(Self)
    }

    fn with_accounts(&self, _: &[Option<kupari_types::MemberRecord>]) -> Box<dyn Verifier> {
        Box::new(Self)
    }

    fn with_keys(&self, _: &[kupari_types::KeyChange]) -> Box<dyn Verifier> {
        Box::new(Self)
    }

    fn verify_signatures(&self, _: &[(AccountId, Digest, Signature)]) -> bool {
        false
    }

    fn verify_aggregate(&self, _: &MemberSet, _: &Digest, _: &Endorsement) -> bool {
        false
    }

    fn aggregate_endorsements(&self, _: &[Endorsement]) -> Option<Endorsement> {
        None
    }
}

fn create_membership(template: &Genesis, member_count: usize) -> Result<Membership, GenesisError> {
    let create_member = |index: usize| {
        let mut member = template.members[0].clone();
        member.name = format!("member-{index}");
        member.signing_key.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
        member.endorsement_key.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
        member
    };
    let members = (0..member_count).map(create_member).collect();
    Membership::with_verifier(Genesis { members, ..template.clone() }, Box::new(RejectingVerifier))
}

#[test]
fn quorum_is_the_smallest_safe_size_and_survives_f_failures() {
    let network = create_network();
    for n in 1..=MAX_MEMBER_COUNT {
        let membership = create_membership(network.membership.config.genesis(), n).unwrap();
        let (f, q) = (membership.committee.fault_tolerance(), membership.committee.quorum_size());
        assert!(3 * f < n && n <= 3 * (f + 1), "f = {f} is not maximal for n = {n}");
        assert!(2 * q > n + f, "two quorums of {q} share no honest member for n = {n}");
        assert!(2 * (q - 1) <= n + f, "q = {q} is not minimal for n = {n}");
        assert!(q <= n - f, "q = {q} needs a faulty member for n = {n}");
    }
}

#[test]
fn quorum_of_300_members_is_200() {
    let membership = create_membership(create_network().membership.config.genesis(), 300).unwrap();
    assert_eq!(
        (membership.committee.fault_tolerance(), membership.committee.quorum_size()),
        (99, 200)
    );
}

#[test]
fn genesis_rejects_each_invalid_field() {
    let genesis = create_network().membership.config.genesis().clone();
    let get_error = |modify: fn(&mut Genesis)| {
        let mut genesis = genesis.clone();
        modify(&mut genesis);
        Membership::new(genesis).err()
    };
    let duplicate = |name: &str| Some(GenesisError::Duplicate { member: name.to_owned() });
    let invalid_name = |name: &str| Some(GenesisError::InvalidName(name.to_owned()));
    assert_eq!(get_error(|_| ()), None);
    assert_eq!(
        get_error(|genesis| genesis.format_version = 0),
        Some(GenesisError::UnsupportedVersion(0))
    );
    assert_eq!(get_error(|genesis| genesis.members.clear()), Some(GenesisError::MemberCount(0)));
    assert_eq!(
        get_error(|genesis| genesis.parameters.closing_window_blocks = 0),
        Some(GenesisError::ZeroParameter)
    );
    assert_eq!(
        get_error(|genesis| genesis.members[1].name = "Ledger".into()),
        invalid_name("Ledger")
    );
    assert_eq!(get_error(|genesis| genesis.members[1].name = "a b".into()), invalid_name("a b"));
    assert_eq!(
        get_error(|genesis| genesis.members[1].name = "MEMBER-0".into()),
        duplicate("MEMBER-0")
    );
    assert_eq!(
        get_error(|genesis| genesis.members[1].signing_key = genesis.members[0].signing_key),
        duplicate("member-1")
    );
    // All zeros encode a point of order 4, for which ZIP 215 accepts a constant signature.
    assert_eq!(
        get_error(|genesis| genesis.ledger_key.0 = [0; 32]),
        Some(GenesisError::InvalidLedgerKey)
    );
    assert_eq!(
        get_error(|genesis| genesis.ledger_key = genesis.members[0].signing_key),
        Some(GenesisError::InvalidLedgerKey)
    );
    // A copied key comes with a valid proof of possession, and would count one vote twice.
    let copy_endorsement_key = |genesis: &mut Genesis| {
        genesis.members[1].endorsement_key = genesis.members[0].endorsement_key;
        genesis.members[1].proof_of_possession = genesis.members[0].proof_of_possession;
    };
    assert_eq!(get_error(copy_endorsement_key), duplicate("member-1"));
    assert_eq!(
        create_membership(&genesis, MAX_MEMBER_COUNT + 1).err(),
        Some(GenesisError::MemberCount(MAX_MEMBER_COUNT + 1))
    );
}
