//! Founding a network with no shared secret: each member publishes a signed [`Registration`], and
//! anyone assembles the same genesis file and address book from them.

use anyhow::{Context, Result, ensure};
use kupari_types::crypto::{PublicKey, SecretKeys, Signature, Signer};
use kupari_types::{Currency, Digest, Domain, Genesis, MemberRecord, Membership, Parameters};
use serde::{Deserialize, Serialize};

use crate::{Address, AddressBook};

/// A member's record and addresses, signed with its `signing_key`.
///
/// The signature shows that the key's owner chose these values. It does not show which firm owns
/// the key: members compare public keys over a channel that they trust.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Registration {
    /// The name of the network to join.
    pub network: String,
    /// The member's entry in the genesis file.
    pub member: MemberRecord,
    /// The peer addresses of its nodes, in replica order.
    pub addresses: Vec<Address>,
    /// Covers the other fields.
    pub signature: Signature,
}

/// The fields of a genesis file that no single member chooses.
#[derive(Clone, Debug)]
pub struct NetworkTerms {
    /// The name of the network.
    pub name: String,
    /// The unit of every amount.
    pub currency: Currency,
    /// The key that signs ledger blocks.
    pub ledger_key: PublicKey,
    /// The key that credits wallets. With `None` it is `ledger_key`.
    pub issuer_key: Option<PublicKey>,
    /// The lower bound of every bond. `None` reproduces a network of the legacy version.
    pub min_bond_minor: Option<u64>,
    /// Ledger timing.
    pub parameters: Parameters,
}

impl Registration {
    /// Signs the registration of `member`, whose keys are `keys`.
    pub fn sign(
        keys: &SecretKeys,
        network: String,
        member: MemberRecord,
        addresses: Vec<Address>,
    ) -> Self {
        let mut registration = Self { network, member, addresses, signature: Signature([0; 64]) };
        registration.signature = keys.sign(&registration.compute_digest());
        registration
    }

    fn compute_digest(&self) -> Digest {
        Digest::compute(Domain::Registration, &(&self.network, &self.member, &self.addresses))
    }
}

/// Parses the currency of a new network: an ISO 4217 code, in any letter case, with two decimal places.
pub fn parse_currency(text: &str) -> Result<Currency> {
    let code = text.to_ascii_uppercase();
    let entry = iso_currency::Currency::from_code(&code)
        .with_context(|| format!("{text:?} is not an ISO 4217 currency code, such as EUR"))?;
    ensure!(
        entry.exponent() == Some(2),
        "{code} does not have two decimal places, as every amount does"
    );
    Ok(code.parse()?)
}

/// Returns the symbol of `currency`, such as `€`.
pub fn find_currency_symbol(currency: Currency) -> Option<String> {
    iso_currency::Currency::from_code(currency.as_str()).map(|entry| entry.symbol().symbol)
}

/// Verifies `registrations` and orders them by name, so their input order does not matter. A
/// trailing number is compared by its length first, so `bank-2` precedes `bank-10`. The genesis
/// still needs [`Genesis::confirm`].
pub fn assemble_network(
    terms: NetworkTerms,
    mut registrations: Vec<Registration>,
) -> Result<(Genesis, AddressBook)> {
    registrations.sort_by_cached_key(|registration| {
        let name = &registration.member.name;
        (
            name.trim_end_matches(|character: char| character.is_ascii_digit()).to_owned(),
            name.len(),
            name.clone(),
        )
    });
    let mut address_book = AddressBook::default();
    let mut members = Vec::new();
    for registration in registrations {
        let Registration { network, member, signature, .. } = &registration;
        let name = &member.name;
        ensure!(
            member.signing_key.verify(&registration.compute_digest(), signature),
            "the record of member {name:?} has an invalid signature"
        );
        ensure!(
            *network == terms.name,
            "the record of member {name:?} is for network {network:?}, not {:?}",
            terms.name
        );
        address_book.0.insert(name.clone(), registration.addresses);
        members.push(registration.member);
    }
    let NetworkTerms { name, currency, ledger_key, issuer_key, min_bond_minor, parameters } = terms;
    let format_version = match min_bond_minor {
        Some(_) => Genesis::FORMAT_VERSION,
        None => Genesis::LEGACY_FORMAT_VERSION,
    };
    let membership = Membership::from_unconfirmed(Genesis {
        format_version,
        name,
        currency,
        ledger_key,
        issuer_key,
        issuer_signature: None,
        min_bond_minor,
        parameters,
        members,
    })?;
    address_book.clone().into_member_order(&membership)?;
    Ok((membership.config.genesis().clone(), address_book))
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    fn create_inputs() -> (NetworkTerms, Vec<Registration>) {
        let network = TestNetwork::new(12, 100);
        let Genesis { name, currency, ledger_key, parameters, members, .. } =
            network.membership.config.genesis().clone();
        let registrations = std::iter::zip(&network.keys, members).map(|(keys, member)| {
            let address = format!("{}.example.com:7100", member.name).parse().unwrap();
            Registration::sign(keys, name.clone(), member, vec![address])
        });
        let registrations = registrations.collect();
        let (issuer_key, min_bond_minor) = (None, Some(TestNetwork::BOND));
        let terms =
            NetworkTerms { name, currency, ledger_key, issuer_key, min_bond_minor, parameters };
        (terms, registrations)
    }

    #[test]
    fn new_network_requires_an_iso_currency_with_two_decimal_places() {
        assert_eq!(parse_currency("sek").unwrap().as_str(), "SEK");
        for (text, expected) in [
            ("EUE", "not an ISO 4217"),
            ("€", "not an ISO 4217"),
            ("JPY", "two decimal"),
            ("KWD", "two decimal"),
            ("XXX", "two decimal"),
        ] {
            let error = parse_currency(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }

    fn get_error(terms: NetworkTerms, registrations: Vec<Registration>) -> String {
        assemble_network(terms, registrations).unwrap_err().to_string()
    }

    #[test]
    fn order_of_registrations_does_not_change_the_result() {
        let (terms, mut registrations) = create_inputs();
        let forward = assemble_network(terms.clone(), registrations.clone()).unwrap();
        let names = forward.0.members.iter().map(|member| member.name.clone());
        assert!(names.eq((0..12).map(|index| format!("member-{index}"))));
        registrations.reverse();
        let backward = assemble_network(terms, registrations).unwrap();
        assert_eq!(forward, backward);
    }

    #[test]
    fn edited_registration_is_refused() {
        let edits: [fn(&mut Registration); 3] = [
            |registration| registration.member.deposit_minor += 1,
            |registration| registration.member.name.push('x'),
            |registration| registration.addresses[0] = "other.example.com:7100".parse().unwrap(),
        ];
        for edit in edits {
            let (terms, mut registrations) = create_inputs();
            edit(&mut registrations[2]);
            assert!(get_error(terms, registrations).contains("invalid signature"));
        }
    }

    #[test]
    fn duplicate_or_foreign_registration_is_refused() {
        let (terms, registrations) = create_inputs();
        let duplicated = [&registrations[..], &registrations[..1]].concat();
        assert!(get_error(terms.clone(), duplicated).contains("same name or key"));
        let other_terms = NetworkTerms { name: "other".to_owned(), ..terms };
        assert!(get_error(other_terms, registrations).contains(r#"is for network "test""#));
    }
}
