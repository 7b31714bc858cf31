//! Joins a node's address book with the address records on the ledger.

use kupari_files::{Address, Routes};
use kupari_types::ledger::Governance;
use kupari_types::{AccountId, Membership};

/// The number of founders whose addresses show what kind of network this is.
const FOUNDER_SAMPLE_COUNT: usize = 7;

/// Returns `routes` with the published addresses, and with an entry for every account of `membership`.
///
/// A record does not change the number of nodes of `local_member`, whose quorums depend on it. Nor does it replace
/// that member's entry, which may name a network between its nodes.
pub(super) fn add_published_addresses(
    mut routes: Routes,
    membership: &Membership,
    governance: &Governance,
    local_member: AccountId,
    allow_private_addresses: Option<bool>,
) -> Routes {
    let is_unrestricted =
        allow_private_addresses.unwrap_or(membership.config.genesis().is_devnet());
    if allow_private_addresses.is_none() {
        let founders = routes.addresses.iter().take(membership.config.ledger_payee().index());
        let others = founders.enumerate().filter(|&(index, _)| index != local_member.index());
        let addresses = others.filter_map(|(_, addresses)| addresses.first().cloned());
        routes.founder_addresses = addresses.take(FOUNDER_SAMPLE_COUNT).collect();
    }
    let account_count = membership.registry.account_count().max(routes.addresses.len());
    routes.addresses.resize(account_count, Vec::new());
    for (&member, record) in &governance.addresses {
        let published = record.addresses.iter().map(|text| text.parse::<Address>().ok());
        let published = published.collect::<Option<Vec<_>>>();
        if let Some((published, addresses)) =
            published.zip(routes.addresses.get_mut(member.index()))
            && published != *addresses
        {
            if member != local_member {
                *addresses = published;
                if !is_unrestricted {
                    routes.public_members.insert(member);
                }
            } else if published.len() == addresses.len() {
                routes.published_siblings = published;
            }
        }
    }
    routes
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
        let routes =
            add_published_addresses(routes, &membership, &governance, AccountId(0), Some(false));
        let first_addresses = routes.addresses.iter().map(|addresses| addresses[0].as_str());
        assert_eq!(Vec::from_iter(first_addresses), ["old:1", "b:1", "old:1"]);
        assert_eq!(Vec::from_iter(routes.public_members.iter()), [AccountId(1)]);
        assert_eq!((routes.published_siblings, routes.founder_addresses), (vec![], vec![]));
    }
}
