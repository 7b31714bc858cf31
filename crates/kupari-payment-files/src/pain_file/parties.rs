//! The members that a file names as debtor and creditor.

use anyhow::{Context, Result, bail};
use kupari_types::MAX_ACCOUNT_ID_CHARS;
use roxmltree::Node;

use super::xml::{find_element, list_texts};
use crate::validate::Validator;

/// Returns the account id and then the names of the party `role`.
///
/// A text that may be a truncated name is replaced by the full name beside it. Without one, it is an error.
fn list_identifiers(element: Node, role: &str, validator: &Validator) -> Result<Vec<String>> {
    let paths = ["Acct/Id/Othr/Id", "Acct/Id/PrtryAcct/Id", "/Nm", "Acct/Nm"]
        .map(|path| format!("{role}{path}"));
    let mut identifiers = list_texts(element, &paths.each_ref().map(String::as_str))?;
    if let [account, names @ ..] = &mut identifiers[..]
        && account.len() == MAX_ACCOUNT_ID_CHARS
        && !list_texts(element, &[&paths[0], &paths[1]])?.is_empty()
        && let candidates @ [example, ..] = &validator.list_members_extending(account)[..]
    {
        let mut members = names.iter().filter_map(|text| validator.find_member(text));
        let name =
            members.find(|name| candidates.contains(name) || name.eq_ignore_ascii_case(account));
        // Only the payer can be debited, so its own truncated name is unambiguous.
        let payer = Some(&*validator.payer).filter(|payer| {
            role == "Dbtr" && (candidates.contains(payer) || payer.eq_ignore_ascii_case(account))
        });
        *account = name.or(payer).map(str::to_owned).with_context(|| {
            format!("the account id {account:?} may be the truncated name {example:?}; put the member's full name in {role}/Nm")
        })?;
    }
    Ok(identifiers)
}

/// Fails if the debtor of `group` is another member than the payer. Returns a warning if it is no
/// member, because the file may then have been written for an account at a bank.
pub fn check_debtor(group: Node, validator: &Validator) -> Result<Option<String>> {
    let (identifiers, payer) = (list_identifiers(group, "Dbtr", validator)?, &validator.payer);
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
    let mut identifiers = list_identifiers(transaction, "Cdtr", validator)?;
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
