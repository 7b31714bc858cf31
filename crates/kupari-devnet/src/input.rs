//! Trace, deposit, group and host files.

mod columns;

use std::path::Path;

use anyhow::{Context, ensure};

use crate::MemberGroup;
use crate::workload::{
    MAX_PAYMENT_COUNT, MAX_REFERENCE_BYTES, References, ScheduledPayment, Workload,
};
use columns::{Cell, visit_rows};

/// The largest `offset_ms` or `at_ms`: 30 days.
pub(crate) const MAX_OFFSET_MS: u64 = 30 * 24 * 60 * 60 * 1_000;

/// Reads a trace file for a network of `member_count` members.
pub fn read_trace(path: &Path, member_count: usize) -> anyhow::Result<Workload> {
    read_file(path, |text| parse_trace(text, member_count))
}

/// Reads the `(member, deposit)` pairs of a deposit file for `member_count` members.
pub fn read_deposits(path: &Path, member_count: usize) -> anyhow::Result<Vec<(u16, u64)>> {
    read_file(path, |text| parse_deposits(text, member_count))
}

/// Reads a group file for `member_count` members, and returns its groups in order of appearance.
pub fn read_groups(path: &Path, member_count: usize) -> anyhow::Result<Vec<MemberGroup>> {
    read_file(path, |text| parse_groups(text, member_count))
}

/// Reads a host file, and returns the hosts of each site in order of appearance.
pub fn read_sites(path: &Path) -> anyhow::Result<Vec<Vec<String>>> {
    read_file(path, parse_sites)
}

/// Passes the UTF-8 text of `path`, without a byte order mark, to `parse`.
pub(crate) fn read_file<T>(
    path: &Path,
    parse: impl FnOnce(&str) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
    text.and_then(|text| parse(text.trim_start_matches('\u{feff}')))
        .with_context(|| format!("cannot read {}", path.display()))
}

fn parse_trace(text: &str, member_count: usize) -> anyhow::Result<Workload> {
    let mut payments: Vec<ScheduledPayment> = Vec::new();
    let (mut references, mut boundaries) = (String::new(), vec![0]);
    let columns = ["offset_ms", "payer", "payee", "amount", "reference"];
    visit_rows(text, columns, |[offset, payer, payee, amount, reference]| {
        ensure!(payments.len() < MAX_PAYMENT_COUNT, "the limit is {MAX_PAYMENT_COUNT} payments");
        let payment = ScheduledPayment {
            offset_us: offset.parse_integer(0..=MAX_OFFSET_MS)? * 1_000,
            payer: parse_member(payer, member_count)?,
            payee: parse_member(payee, member_count)?,
            amount: amount.parse_integer(1..=u64::MAX)?,
        };
        ensure!(payment.payer != payment.payee, "payer and payee are both {}", payment.payer);
        let previous_us = payments.last().map_or(0, |previous| previous.offset_us);
        ensure!(
            payment.offset_us >= previous_us,
            "offset_ms is {} after {}; sort the rows by offset_ms",
            payment.offset_us / 1_000,
            previous_us / 1_000
        );
        ensure!(
            reference.text.len() <= MAX_REFERENCE_BYTES,
            "reference has {} bytes, but the limit is {MAX_REFERENCE_BYTES}",
            reference.text.len()
        );
        payments.push(payment);
        references.push_str(reference.text);
        boundaries.push(references.len());
        Ok(())
    })?;
    Ok(Workload { payments, references: References::Listed { text: references, boundaries } })
}

fn parse_sites(text: &str) -> anyhow::Result<Vec<Vec<String>>> {
    let sites = group_rows(text, ["host", "site"], |host| Ok(host.text.trim().to_lowercase()))?;
    Ok(sites.into_iter().map(|(_, hosts)| hosts).collect())
}

fn parse_groups(text: &str, member_count: usize) -> anyhow::Result<Vec<MemberGroup>> {
    let groups =
        group_rows(text, ["member", "group"], |member| parse_member(member, member_count))?;
    Ok(groups.into_iter().map(|(name, members)| MemberGroup { name, members }).collect())
}

/// Groups the distinct items of the first of `columns` by the lower-case label in the second.
fn group_rows<T: PartialEq + std::fmt::Display>(
    text: &str,
    columns @ [item_column, label_column]: [&'static str; 2],
    parse_item: impl Fn(Cell<'_>) -> anyhow::Result<T>,
) -> anyhow::Result<Vec<(String, Vec<T>)>> {
    let mut groups: Vec<(String, Vec<T>)> = Vec::new();
    visit_rows(text, columns, |[item, label]| {
        let (item, label) = (parse_item(item)?, label.text.trim().to_lowercase());
        ensure!(!label.is_empty(), "{label_column} is empty; name it on every row");
        let is_new = groups.iter().all(|(_, items)| !items.contains(&item));
        ensure!(is_new, "{item_column} {item} is listed twice");
        match groups.iter_mut().find(|(name, _)| *name == label) {
            Some((_, items)) => items.push(item),
            None => groups.push((label, vec![item])),
        }
        Ok(())
    })?;
    Ok(groups)
}

fn parse_deposits(text: &str, member_count: usize) -> anyhow::Result<Vec<(u16, u64)>> {
    let mut deposits = std::collections::BTreeMap::new();
    visit_rows(text, ["member", "deposit"], |[member, deposit]| {
        let member = parse_member(member, member_count)?;
        let previous = deposits.insert(member, deposit.parse_integer(0..=u64::MAX)?);
        ensure!(previous.is_none(), "member {member} is listed twice");
        Ok(())
    })?;
    Ok(deposits.into_iter().collect())
}

fn parse_member(cell: Cell<'_>, member_count: usize) -> anyhow::Result<u16> {
    Ok(cell.parse_integer(0..=member_count.saturating_sub(1) as u64)? as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "offset_ms,payer,payee,amount,reference\n";

    #[test]
    fn spreadsheet_variants_equal_the_clean_trace() {
        let clean = parse_trace(&format!("{HEADER}0,0,1,1500,\"a, b\"\n7,1,0,2,\n"), 2).unwrap();
        assert_eq!(
            clean.payments[1],
            ScheduledPayment { offset_us: 7_000, payer: 1, payee: 0, amount: 2 }
        );
        assert_eq!([clean.get_reference(0), clean.get_reference(1)], ["a, b", ""]);
        for variant in [
            "Monday;;;;\r\n\r\nOffset MS;Payer;Payee;Amount;Reference\r\n0;0;1;1500;a, b\r\n;;;;\r\n7;1;0;2;",
            "note\treference\tamount\tpayee\tpayer\toffset_ms\nx\ta, b\t 1500 \t1\t0\t0\n\t\t2.0\t0\t1\t7\n",
            "0,0,1,1500,\"a, b\"\n7,1,0,2\n",
        ] {
            assert_eq!(parse_trace(variant, 2).unwrap(), clean, "{variant}");
        }
    }

    #[test]
    fn invalid_rows_are_refused_with_line_and_cause() {
        let long_reference = format!("0,0,1,5,{}", "ä".repeat(71));
        for (rows, expected) in [
            ("0,0,1,1.500,a", "line 2: amount is \"1.500\""),
            ("0,0,1,1.000,a", "line 2: amount is \"1.000\""),
            ("0,0,1,15.00,a", "line 2: amount is \"15.00\""),
            ("0,0,1,1,500,a", "line 2: the row has 6 fields"),
            ("0,0,1,0,a", "line 2: amount is \"0\""),
            ("0,0,2,5,a", "line 2: payee is \"2\""),
            ("0,1,1,5,a", "line 2: payer and payee are both 1"),
            ("9,0,1,5,a\n8,0,1,5,a", "line 3: offset_ms is 8 after 9"),
            ("0,0,1,5,\"a\n1,0,1,5,b", "line 2: a quoted field is not closed"),
            (&long_reference, "line 2: reference has 142 bytes"),
            ("", "no data row"),
        ] {
            let error = parse_trace(&format!("{HEADER}{rows}"), 2).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }

    #[test]
    fn deposits_need_one_row_per_member_at_most() {
        assert_eq!(parse_deposits("Member;Deposit\n1;0\n0;7", 2).unwrap(), [(0, 7), (1, 0)]);
        let error = parse_deposits("member,deposit\n1,5\n1,6", 2).unwrap_err();
        assert_eq!(format!("{error:#}"), "line 3: member 1 is listed twice");
        let error = parse_deposits("member,funds\n1,5", 2).unwrap_err();
        assert!(error.to_string().contains("no header row with the columns member,deposit"));
    }

    #[test]
    fn member_is_in_at_most_one_group() {
        let groups = parse_groups("Member;Group\n2;Far\n0;near\n1;far ", 4).unwrap();
        let rows = groups.iter().map(|group| (group.name.as_str(), group.members.clone()));
        assert_eq!(Vec::from_iter(rows), [("far", vec![2, 1]), ("near", vec![0])]);
        let error = parse_groups("member,group\n1,a\n1,b", 2).unwrap_err();
        assert_eq!(format!("{error:#}"), "line 3: member 1 is listed twice");
    }

    #[test]
    fn host_without_a_site_is_refused() {
        let error = parse_sites("host,site\na,east\nb,\n").unwrap_err();
        assert!(format!("{error:#}").starts_with("line 3: site is empty"), "{error:#}");
    }

    #[test]
    fn fuzz_trace_file() {
        let original = format!("{HEADER}0,0,1,1500,\"a, b\"\n7,1,0,2,\n");
        for text in kupari_types::testing::iter_text_mutations(&original) {
            let Ok(workload) = parse_trace(&text, 2) else { continue };
            for (index, payment) in workload.payments.iter().enumerate() {
                assert!(payment.payer + payment.payee == 1 && payment.amount > 0, "{text:?}");
                assert!(workload.get_reference(index).len() <= MAX_REFERENCE_BYTES);
            }
        }
    }
}
