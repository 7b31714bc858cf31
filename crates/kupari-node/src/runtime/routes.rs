//! Joins a node's address book with the address records on the ledger.

use std::net::IpAddr;

use kupari_files::{Address, Routes};
use kupari_types::ledger::Governance;
use kupari_types::{AccountId, Membership};

/// Returns `routes` with the published addresses, and with an entry for every account of `membership`.
///
/// A record does not change the number of nodes of `local_member`, whose quorums depend on it.
pub(super) fn add_published_addresses(
    mut routes: Routes,
    membership: &Membership,
    governance: &Governance,
    local_member: AccountId,
    allows_private_addresses: bool,
) -> Routes {
    let account_count = membership.registry.account_count().max(routes.addresses.len());
    routes.addresses.resize(account_count, Vec::new());
    for (&member, record) in &governance.addresses {
        let published = record.addresses.iter().map(|text| text.parse::<Address>().ok());
        let published = published.collect::<Option<Vec<_>>>();
        if let Some((published, addresses)) =
            published.zip(routes.addresses.get_mut(member.index()))
            && published != *addresses
            && (member != local_member || published.len() == addresses.len())
        {
            *addresses = published;
            if member != local_member && !allows_private_addresses {
                routes.public_members.insert(member);
            }
        }
    }
    routes
}

/// Returns whether `address` is outside the ranges for loopback, private networks and single links.
pub(crate) fn is_public_address(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => {
            let [first, second, ..] = address.octets();
            let is_shared = first == 100 && second & 0xc0 == 64;
            !(first == 0
                || is_shared
                || address.is_loopback()
                || address.is_private()
                || address.is_link_local())
        }
        IpAddr::V6(address) => {
            !(address.is_unspecified()
                || address.is_loopback()
                || address.is_unique_local()
                || address.is_unicast_link_local())
        }
    }
}

#[cfg(test)]
mod tests {
    use kupari_types::ledger::AddressRecord;
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn record_replaces_addresses_unless_it_is_malformed_or_changes_the_own_node_count() {
        let (membership, mut governance) =
            (TestNetwork::new(3, 0).membership, Governance::default());
        let book = vec![vec!["old:1".parse().unwrap()]; 3];
        for (member, texts) in [(0, &["a:1", "a:2"][..]), (1, &["b:1", "b:2"]), (2, &["no port"])] {
            let addresses = texts.iter().map(|&text| text.to_owned()).collect();
            governance.addresses.insert(AccountId(member), AddressRecord { serial: 1, addresses });
        }
        let routes = Routes { addresses: book, ..Routes::default() };
        let routes = add_published_addresses(routes, &membership, &governance, AccountId(0), false);
        let first_addresses = routes.addresses.iter().map(|addresses| addresses[0].as_str());
        assert_eq!(Vec::from_iter(first_addresses), ["old:1", "b:1", "old:1"]);
        assert_eq!(Vec::from_iter(routes.public_members.iter()), [AccountId(1)]);
    }

    #[test]
    fn only_global_addresses_are_public() {
        let is_public = |text: &str| is_public_address(text.parse().unwrap());
        assert!(["192.0.2.1", "2001:db8::1", "100.128.0.1"].map(is_public) == [true; 3]);
        for text in [
            "127.0.0.1",
            "10.1.2.3",
            "169.254.0.1",
            "100.64.0.1",
            "0.0.0.0",
            "::1",
            "::ffff:10.0.0.1",
            "fd00::1",
        ] {
            assert!(!is_public(text), "{text}");
        }
    }
}
