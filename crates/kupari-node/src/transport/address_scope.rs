//! Keeps a member from directing this node's connections into a network that the members do not share.

use std::net::IpAddr;

use futures_util::future::join_all;
use kupari_files::Address;

/// The kind of network that an IP address belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum AddressScope {
    Public,
    Private,
    Loopback,
    /// Unspecified, or valid on one link only.
    Link,
}

impl AddressScope {
    pub fn from_address(address: IpAddr) -> Self {
        let (is_private, is_link) = match address.to_canonical() {
            address if address.is_loopback() => return Self::Loopback,
            IpAddr::V4(address) => {
                let [first, second, ..] = address.octets();
                let is_shared = first == 100 && second & 0xc0 == 64;
                (address.is_private() || is_shared, first == 0 || address.is_link_local())
            }
            IpAddr::V6(address) => (
                address.is_unique_local(),
                address.is_unspecified() || address.is_unicast_link_local(),
            ),
        };
        match (is_private, is_link) {
            (true, _) => Self::Private,
            (_, true) => Self::Link,
            _ => Self::Public,
        }
    }
}

/// Returns the scope in which more than half of `addresses` lie. Each founder controls its own name only.
pub(super) async fn find_majority_scope(addresses: &[Address]) -> Option<AddressScope> {
    let resolve = async |address: &Address| {
        let resolved = kupari_client::resolve_address(address.as_str()).await.ok()?;
        Some(AddressScope::from_address(resolved.first()?.ip()))
    };
    let scopes = join_all(addresses.iter().map(resolve)).await;
    let is_majority = |&scope: &AddressScope| {
        2 * scopes.iter().filter(|&&it| it == Some(scope)).count() > scopes.len()
    };
    [AddressScope::Public, AddressScope::Private, AddressScope::Loopback]
        .into_iter()
        .find(is_majority)
}

#[cfg(test)]
mod tests {
    use super::AddressScope::{Link, Loopback, Private, Public};
    use super::*;

    #[test]
    fn only_global_addresses_are_public() {
        for (texts, expected) in [
            (&["192.0.2.1", "2001:db8::1", "100.128.0.1"][..], Public),
            (&["10.1.2.3", "100.64.0.1", "::ffff:10.0.0.1", "fd00::1"], Private),
            (&["127.0.0.1", "::1"], Loopback),
            (&["169.254.0.1", "0.0.0.0", "fe80::1"], Link),
        ] {
            for text in texts {
                assert_eq!(AddressScope::from_address(text.parse().unwrap()), expected, "{text}");
            }
        }
    }

    #[tokio::test]
    async fn scope_needs_a_majority_of_the_founders() {
        for (texts, expected) in [
            (&["10.0.0.1:1", "192.0.2.1:1", "10.0.0.2:1"][..], Some(Private)),
            (&["10.0.0.1:1", "192.0.2.1:1", "192.0.2.2:1"], Some(Public)),
            (&["10.0.0.1:1", "192.0.2.1:1"], None),
            (&["169.254.0.1:1"], None),
            (&[], None),
        ] {
            let addresses = Vec::from_iter(texts.iter().map(|text| text.parse().unwrap()));
            assert_eq!(find_majority_scope(&addresses).await, expected, "{texts:?}");
        }
    }
}
