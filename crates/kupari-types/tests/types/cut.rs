//! The algebra of cuts, and the verification of their entries.

use std::sync::Arc;

use kupari_types::testing::TestNetwork;
use kupari_types::{AccountId, CertificateError, Cut, CutEntry, CutError, Head, Totals};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::{
    PAYEE, PAYER, create_both_networks, create_network, create_opened_cut, create_verifier,
};

const DEPOSIT: u64 = 10;
const MEMBER_COUNT: u32 = 5;

fn merge_cuts(left: &Cut, right: &Cut) -> Cut {
    let mut merged = left.clone();
    for entry in (0..MEMBER_COUNT).filter_map(|payer| right.get_entry(AccountId(payer))) {
        assert!(!merged.clone().merge_entry(&entry) || merged.is_monotonic(&entry));
        merged.merge_entry(&entry);
    }
    merged
}

fn get_balance(cut: &Cut, member: AccountId) -> Option<u128> {
    (u128::from(DEPOSIT) + cut.get_inflow(member)).checked_sub(cut.get_outflow(member))
}

/// Returns the cuts of members that pay from their own cut and occasionally merge another's.
fn generate_cuts(network: &TestNetwork, rng: &mut Xoshiro256PlusPlus) -> Vec<Cut> {
    let mut current = vec![Cut::new(&network.membership); MEMBER_COUNT as usize];
    let mut cuts = Vec::new();
    for _ in 0..120 {
        let payer = AccountId(rng.random_range(0..MEMBER_COUNT));
        let payee = AccountId((payer.0 + rng.random_range(1..=MEMBER_COUNT)) % (MEMBER_COUNT + 1));
        let mut cut = merge_cuts(&current[payer.index()], current.choose(rng).unwrap());
        let balance = get_balance(&cut, payer).unwrap() as u64;
        if balance > 0 {
            let amount = if payee.0 == MEMBER_COUNT { 1 } else { rng.random_range(1..=balance) };
            network.pay(&mut cut, payer, &[(payee, amount)]);
        }
        current[payer.index()] = cut.clone();
        cuts.push(cut);
    }
    cuts
}

#[test]
fn merge_is_a_semilattice_that_preserves_solvency_and_funds() {
    let network = TestNetwork::new(MEMBER_COUNT as usize, DEPOSIT);
    let (membership, rng) = (&network.membership, &mut Xoshiro256PlusPlus::seed_from_u64(1));
    let cuts = generate_cuts(&network, rng);
    for _ in 0..1_000 {
        let [a, b, c] = [(); 3].map(|()| cuts.choose(rng).unwrap());
        let merged = merge_cuts(a, b);
        assert_eq!(merged, merge_cuts(b, a));
        assert_eq!(merged, merge_cuts(&merged, a));
        assert_eq!(merge_cuts(&merged, c), merge_cuts(a, &merge_cuts(b, c)));
        // `merge_entry` and `apply_batch` maintain the same inflows.
        assert_eq!(&merge_cuts(&Cut::new(membership), a), a);
        let funds = membership.registry.accounts().map(|member| {
            let withdrawn = merged.get_totals(member).get(membership.config.ledger_payee());
            get_balance(&merged, member).expect("the merge is solvent") + u128::from(withdrawn)
        });
        assert_eq!(funds.sum::<u128>(), u128::from(DEPOSIT) * u128::from(MEMBER_COUNT));
    }
}

#[test]
fn entry_with_modified_totals_or_head_is_rejected() {
    for network in create_both_networks() {
        let mut cut = create_opened_cut(&network);
        network.pay(&mut cut, PAYER, &[(PAYEE, 5)]);
        let entry = cut.get_entry(PAYER).unwrap();
        let verify = |modify: &dyn Fn(&mut Head, &mut Totals)| {
            let CutEntry { mut head, mut totals, peaks } = entry.clone();
            modify(Arc::make_mut(&mut head), Arc::make_mut(&mut totals));
            CutEntry { head, totals, peaks }
                .verify(&network.membership, &mut create_verifier(&network))
        };
        let invalid_head = |error| Err(CutError::InvalidHead(PAYER, error));
        assert_eq!(verify(&|_, _| ()), Ok(()));
        assert_eq!(
            verify(&|head, _| head.certified.header.payer = AccountId(4)),
            Err(CutError::UnknownPayer(AccountId(4)))
        );
        let redirect_payment = |_: &mut Head, totals: &mut Totals| {
            let mut other = create_opened_cut(&network);
            network.pay(&mut other, PAYER, &[(AccountId(1), 5)]);
            *totals = other.get_totals(PAYER).clone();
        };
        assert_eq!(verify(&redirect_payment), Err(CutError::InvalidTotals(PAYER)));
        assert_eq!(
            verify(&|head, _| head.certified.header.index += 1),
            invalid_head(CertificateError::NotInBundle)
        );
        assert_eq!(
            verify(&|head, _| head.signature.0[0] ^= 1),
            invalid_head(CertificateError::InvalidPayerSignature)
        );
    }
}

#[test]
fn later_head_with_a_smaller_total_is_not_monotonic() {
    let network = create_network();
    let [mut cut, mut fork] = [(); 2].map(|()| create_opened_cut(&network));
    network.pay(&mut cut, PAYER, &[(PAYEE, 5)]);
    network.pay(&mut fork, PAYER, &[(PAYEE, 4)]);
    network.pay(&mut fork, PAYER, &[(AccountId(1), 9)]);
    assert!(!cut.is_monotonic(&fork.get_entry(PAYER).unwrap()));
}
