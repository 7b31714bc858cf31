//! Chooses the members that archive a light account's batches.

use kupari_types::{AccountId, Membership};

/// With a third of the members dishonest, about one account in 700 has no honest home gateway.
pub(super) const HOME_COUNT: usize = 6;
/// The homes, and the **spares** that replace silent ones. With a third of the members silent, fewer than one
/// account in 100 million lacks [`MAX_ACK_COUNT`] that answer.
pub(super) const MAX_ARCHIVE_COUNT: usize = 24;
/// Leaves room for three silent homes.
const MAX_ACK_COUNT: usize = 3;
/// The most nodes of a member whose archives a reader asks.
const NODE_COUNT: u8 = 3;

/// The finalizer of SplitMix64. The ledger assigns the ids, so no firm can choose its input.
fn compute_score(membership: &Membership, account: AccountId, member: AccountId) -> u64 {
    let seed = u64::from_le_bytes(membership.config.network_id().0.as_chunks().0[0]);
    let value = seed.wrapping_add(u64::from(account.0) << 32 | u64::from(member.0));
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Returns the home gateways of `account`, and then its spares. This is rendezvous hashing, so a member that joins
/// or leaves replaces at most one of them.
pub(super) fn list_archives(membership: &Membership, account: AccountId) -> Vec<AccountId> {
    let members = membership.committee.members();
    let mut scores = Vec::from_iter(members.map(|it| (compute_score(membership, account, it), it)));
    if scores.len() > MAX_ARCHIVE_COUNT {
        scores.select_nth_unstable(MAX_ARCHIVE_COUNT);
        scores.truncate(MAX_ARCHIVE_COUNT);
    }
    scores.sort_unstable();
    scores.into_iter().map(|(_, member)| member).collect()
}

/// Returns the home gateways of `account`.
pub fn list_homes(membership: &Membership, account: AccountId) -> Vec<AccountId> {
    list_archives(membership, account).into_iter().take(HOME_COUNT).collect()
}

/// Returns whether [`list_archives`] has `member`.
pub(super) fn is_archive(membership: &Membership, account: AccountId, member: AccountId) -> bool {
    let score = compute_score(membership, account, member);
    let members = membership.committee.members();
    let mut better = members.filter(|&other| compute_score(membership, account, other) < score);
    better.nth(MAX_ARCHIVE_COUNT - 1).is_none() && membership.committee.contains(member)
}

/// Returns the number of archives that must have synced a batch before its payer reports it as saved.
pub(super) fn get_required_ack_count(membership: &Membership) -> usize {
    MAX_ACK_COUNT.min(membership.committee.fault_tolerance() + 1)
}

/// Returns every place that may hold a batch of `account`, as a member and a `node_offset`, most likely first.
/// `rotation` spreads readers over the homes.
pub(super) fn list_sources(
    membership: &Membership,
    account: AccountId,
    rotation: usize,
) -> Vec<(AccountId, u8)> {
    let mut archives = list_archives(membership, account);
    let home_count = HOME_COUNT.min(archives.len());
    archives[..home_count].rotate_left(rotation % home_count);
    let homes = &archives[..home_count];
    let siblings = (1..NODE_COUNT).flat_map(|offset| homes.iter().map(move |&it| (it, offset)));
    archives.iter().map(|&member| (member, 0)).chain(siblings).collect()
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn every_member_is_the_home_of_a_similar_number_of_accounts() {
        let (membership, mut counts) = (TestNetwork::new(30, 0).membership, [0; 30]);
        for account in (0..2_000).map(AccountId::from_light_index) {
            let archives = list_archives(&membership, account);
            for member in membership.committee.members() {
                assert_eq!(is_archive(&membership, account, member), archives.contains(&member));
            }
            list_homes(&membership, account).iter().for_each(|home| counts[home.index()] += 1);
        }
        assert!(counts.iter().all(|count| (340..460).contains(count)), "{counts:?}");
    }
}
