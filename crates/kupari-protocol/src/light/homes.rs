//! Chooses the members that archive a light account's batches.

use kupari_types::{AccountId, Membership};

/// With a third of the members dishonest, about one account in 700 has no honest home gateway.
const HOME_COUNT: usize = 6;

/// The finalizer of SplitMix64. The ledger assigns the ids, so no firm can choose its input.
fn compute_score(membership: &Membership, account: AccountId, member: AccountId) -> u64 {
    let seed = u64::from_le_bytes(membership.config.network_id().0.as_chunks().0[0]);
    let value = seed.wrapping_add(u64::from(account.0) << 32 | u64::from(member.0));
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Returns the home gateways of `account`. This is rendezvous hashing, so a member that joins or leaves
/// replaces at most one of them.
pub fn list_homes(membership: &Membership, account: AccountId) -> Vec<AccountId> {
    let members = membership.committee.members();
    let mut scores = Vec::from_iter(members.map(|it| (compute_score(membership, account, it), it)));
    if scores.len() > HOME_COUNT {
        scores.select_nth_unstable(HOME_COUNT);
        scores.truncate(HOME_COUNT);
    }
    scores.sort_unstable();
    scores.into_iter().map(|(_, member)| member).collect()
}

/// Returns whether [`list_homes`] has `member`. For most members, a few scores decide that.
pub(crate) fn is_home(membership: &Membership, account: AccountId, member: AccountId) -> bool {
    let score = compute_score(membership, account, member);
    let members = membership.committee.members();
    let mut better = members.filter(|&other| compute_score(membership, account, other) < score);
    better.nth(HOME_COUNT - 1).is_none() && membership.committee.contains(member)
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn every_member_is_the_home_of_a_similar_number_of_accounts() {
        let (membership, mut counts) = (TestNetwork::new(12, 0).membership, [0; 12]);
        for account in (0..2_000).map(AccountId::from_light_index) {
            let homes = list_homes(&membership, account);
            for member in membership.committee.members() {
                assert_eq!(is_home(&membership, account, member), homes.contains(&member));
                counts[member.index()] += usize::from(homes.contains(&member));
            }
        }
        assert!(counts.iter().all(|count| (900..1_100).contains(count)), "{counts:?}");
    }
}
