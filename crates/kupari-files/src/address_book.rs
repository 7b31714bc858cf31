//! Where each member's nodes listen. It is not part of the genesis file, so it can change.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};
use borsh::BorshSerialize;
use kupari_types::Membership;
use serde::{Deserialize, Serialize};

use crate::read_json;

/// The largest number of nodes of one member.
pub const MAX_REPLICA_COUNT: usize = 3;

/// A `HOST:PORT` pair. The host is an IP address, or a name that is resolved at each connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

impl Address {
    /// Returns `HOST:PORT`.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        let is_named = text.split_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && host.bytes().all(is_host_byte) && port.parse::<u16>().is_ok()
        });
        ensure!(
            is_named || text.parse::<SocketAddr>().is_ok(),
            "address {text:?} is not HOST:PORT"
        );
        Ok(Self(text.to_owned()))
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Maps a member's name to the peer addresses of its nodes, in replica order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressBook(pub BTreeMap<String, Vec<Address>>);

impl AddressBook {
    /// Reads the file at `path` and returns the addresses of all accounts, in order. Only founders need any.
    pub fn load(path: &Path, membership: &Membership) -> Result<Vec<Vec<Address>>> {
        read_json::<Self>(path)?
            .into_member_order(membership)
            .with_context(|| format!("invalid address book {}", path.display()))
    }

    pub(crate) fn into_member_order(
        mut self,
        membership: &Membership,
    ) -> Result<Vec<Vec<Address>>> {
        if let Some(name) =
            self.0.keys().find(|name| membership.registry.find_account(name).is_none())
        {
            anyhow::bail!("member {name:?} is not in the genesis file");
        }
        let take_addresses = |member| {
            let name = membership.registry.get_name(member);
            let addresses = self.0.remove(name).unwrap_or_default();
            ensure!(
                (1..=MAX_REPLICA_COUNT).contains(&addresses.len())
                    || addresses.is_empty() && member >= membership.config.ledger_payee(),
                "member {name:?} has {} addresses, but must have 1 to {MAX_REPLICA_COUNT}",
                addresses.len()
            );
            Ok(addresses)
        };
        membership.registry.accounts().map(take_addresses).collect()
    }
}

/// Adds the `addresses` of `member` to the address book at `path`.
pub fn add_addresses(path: &Path, member: &str, addresses: &[String]) -> Result<()> {
    let mut book: AddressBook = read_json(path)?;
    book.0.insert(member.to_owned(), addresses.iter().map(|it| it.parse()).collect::<Result<_>>()?);
    crate::rewrite_json(path, &book)
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn address_needs_a_host_and_a_port() {
        for text in ["127.0.0.1:7000", "[::1]:7000", "node-0.example.com:7000"] {
            assert_eq!(text.parse::<Address>().unwrap().as_str(), text);
        }
        for text in ["", "host", ":7000", "host:", "host:70000", "tcp://host:7000", "::1:7000"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }

    #[test]
    fn address_book_must_list_exactly_the_genesis_members() {
        let membership = TestNetwork::new(2, 0).membership;
        let parse_book = |json| {
            serde_json::from_str::<AddressBook>(json).unwrap().into_member_order(&membership)
        };
        let addresses = parse_book(r#"{"member-1": ["b:1", "b:2"], "member-0": ["a:1"]}"#).unwrap();
        assert_eq!(addresses.iter().map(Vec::len).collect::<Vec<_>>(), [1, 2]);
        let missing = parse_book(r#"{"member-0": ["a:1"]}"#).unwrap_err();
        assert!(missing.to_string().contains(r#""member-1" has 0 addresses"#));
        let unknown = parse_book(r#"{"member-2": ["a:1"]}"#).unwrap_err();
        assert!(unknown.to_string().contains("not in the genesis file"));
    }
}
