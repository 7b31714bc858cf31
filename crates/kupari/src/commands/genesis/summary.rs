//! The figures of a genesis file, which the firms and the issuer review.

use kupari_client::amount::format_decimal;
use kupari_types::{Genesis, MemberRecord};
use serde_json::{Value, json};

/// Returns the sum of the deposits and the sum of the bonds.
fn compute_totals(members: &[MemberRecord]) -> (u128, u128) {
    members.iter().fold((0, 0), |(deposits, bonds), member| {
        (deposits + u128::from(member.deposit_minor), bonds + u128::from(member.bond_minor))
    })
}

/// Returns the network id, the terms, and a table of every deposit and bond with their totals.
pub(crate) fn format_summary(genesis: &Genesis) -> String {
    let Genesis { name, currency, members, .. } = genesis;
    let (network_id, member_count) = (genesis.compute_network_id(), members.len());
    let mut lines = vec![
        format!("network {network_id} has {member_count} members and the currency {currency}"),
        format!("name: {name:?}"),
        format!("ledger key: {}", hex::encode(genesis.ledger_key.0)),
        format!("issuer key: {}", hex::encode(genesis.get_issuer_key().0)),
    ];
    if let Some(min_bond_minor) = genesis.min_bond_minor {
        lines.push(format!("minimum bond: {} {currency}", format_decimal(min_bond_minor)));
    }

    let (deposit_total, bond_total) = compute_totals(members);
    let mut rows = vec![["member", "deposit", "bond"].map(str::to_owned)];
    rows.extend(members.iter().map(|MemberRecord { name, deposit_minor, bond_minor, .. }| {
        [name.clone(), format_decimal(*deposit_minor), format_decimal(*bond_minor)]
    }));
    // No member name contains a space.
    rows.push([
        "all members".to_owned(),
        format_decimal(deposit_total),
        format_decimal(bond_total),
    ]);
    let [name_width, deposit_width, bond_width] =
        [0, 1, 2].map(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    lines.extend(rows.iter().map(|[name, deposit, bond]| {
        format!("{name:<name_width$}  {deposit:>deposit_width$}  {bond:>bond_width$}")
    }));
    let total = format_decimal(deposit_total + bond_total);
    lines.push(format!("total of deposits and bonds: {total} {currency}"));
    lines.join("\n")
}

/// Returns the figures of [`format_summary`], with amounts as strings of minor units.
pub(super) fn create_json_summary(genesis: &Genesis) -> Value {
    let (deposit_total, bond_total) = compute_totals(&genesis.members);
    let members = genesis.members.iter().map(|member| {
        json!({
            "name": member.name,
            "deposit_minor": member.deposit_minor.to_string(),
            "bond_minor": member.bond_minor.to_string(),
        })
    });
    json!({
        "network_id": genesis.compute_network_id(),
        "member_count": genesis.members.len(),
        "currency": genesis.currency,
        "min_bond_minor": genesis.min_bond_minor.map(|bond| bond.to_string()),
        "members": Vec::from_iter(members),
        "total_deposit_minor": deposit_total.to_string(),
        "total_bond_minor": bond_total.to_string(),
        "issuer_signature": genesis.issuer_signature,
    })
}
