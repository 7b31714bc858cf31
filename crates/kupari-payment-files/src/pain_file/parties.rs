//! The members that a file names as debtor and creditor.

use anyhow::{Context, Result, bail};
use roxmltree::Node;

use super::xml::{find_element, list_texts};
use crate::validate::Validator;

/// Returns the account id and then the names of the party `role`.
fn list_identifiers(element: Node, role: &str) -> Result<Vec<String>> {
    let paths = ["Acct/Id/Othr/Id", "Acct/Id/PrtryAcct/Id", "/Nm", "Acct/Nm"]
        .map(|path| format!("{role}{path}"));
    list_texts(element, &paths.each_ref().map(String::as_str))
}

/// Fails if the debtor of `group` is another member than the payer. Returns a warning if it is no
/// member, because the file may then have been written for an account at a bank.
pub fn check_debtor(group: Node, validator: &Validator) -> Result<Option<String>> {
    let (identifiers, payer) = (list_identifiers(group, "Dbtr")?, &validator.payer);
    let mut members = identifiers.iter().filter_map(|text| validator.find_member(text)).peekable();
    if members.peek().is_none() {
        return Ok(Some(format!("the debtor {identifiers:?} names no member; {payer} pays")));
    }
    match members.find(|name| name != payer) {
        Some(name) => bail!("the debtor is {name:?}, but the paying member is {payer:?}"),
        None => Ok(None),
    }
}

/// Returns the text that names the payee of `transaction`, for the validator to look up.
pub fn find_creditor(transaction: Node, validator: &Validator) -> Result<String> {
    let mut identifiers = list_identifiers(transaction, "Cdtr")?;
    let mut members = identifiers.iter().filter_map(|text| validator.find_member(text));
    if let Some(first) = members.next()
        && let Some(other) = members.find(|&name| name != first)
    {
        bail!("the creditor is both {first:?} and {other:?}");
    }
    // An account at a bank is ignored, like an IBAN. A misspelled member's name is not.
    let has_scheme = find_element(transaction, "CdtrAcct/Id/Othr/SchmeNm")?.is_some();
    if let [account, _, ..] = &identifiers[..]
        && validator.find_member(account).is_none()
        && (has_scheme
            || account.matches(char::is_numeric).count()
                > account.matches(char::is_alphabetic).count())
    {
        identifiers.remove(0);
    }
    identifiers
        .into_iter()
        .next()
        .context("the payee is missing; put its name in CdtrAcct/Id/Othr/Id")
}
