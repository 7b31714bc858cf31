//! The duplicates that a file's own rows hide from a check.
//!
//! A check returns one duplicate, and prefers one that is not a row of its request. That may still be
//! a row of the file, if the file needs several requests, or the row has the same leg.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use kupari_client::api::{
    Direction, ErrorCode, ListedPayment, NewPayment, PaymentCheck, PaymentPage, PaymentQuery,
    RefusalReason,
};
use kupari_client::{MemberClient, NodeError};
use kupari_node::reports::{Fingerprint, FingerprintSet};
use kupari_types::{MemberId, Remittance};

use super::Row;
use super::duplicates::has_moved_punctuation;
use super::submit::compute_chunk_row_count;

/// The payee of every fingerprint, because each payee is searched alone.
const PAYEE: MemberId = MemberId(0);
/// The largest `limit` of a search.
pub const SEARCH_LIMIT: u32 = 1_000;

/// Replaces each `duplicate_of` that is one of `rows` with a payment outside them, if
/// there is one. `chunks` has the indexes of the rows of each request.
pub async fn mark_hidden_duplicates(
    client: &MemberClient,
    rows: &[Row],
    chunks: &[Vec<usize>],
    checks: &mut [PaymentCheck],
) -> Result<()> {
    let get_id = |payment: &Option<Box<ListedPayment>>| payment.as_ref()?.id.clone();
    let submitted_rows: SubmittedRows = (rows.iter().zip(&*checks))
        .filter_map(|(row, check)| Some((get_id(&check.existing)?, &row.payment)))
        .collect();
    let mut indexes_by_payee = BTreeMap::<_, Vec<_>>::new();
    for chunk in chunks {
        let request_ids: HashSet<_> =
            chunk.iter().filter_map(|&index| get_id(&checks[index].existing)).collect();
        for &index in chunk {
            if let Some(id) = get_id(&checks[index].duplicate_of)
                && let Some(earlier) = submitted_rows.get(&id)
                && (!request_ids.contains(&id)
                    || has_moved_punctuation(earlier, &rows[index].payment))
            {
                indexes_by_payee.entry(&rows[index].payment.payee).or_default().push(index);
            }
        }
    }
    if indexes_by_payee.is_empty() {
        return Ok(());
    }
    let chunk_row_count = compute_chunk_row_count(rows);
    for indexes in indexes_by_payee.into_values() {
        let payments = Vec::from_iter(indexes.iter().map(|&index| &rows[index].payment));
        let matches =
            find_external_matches(client, &payments, chunk_row_count, &submitted_rows).await?;
        for index in indexes {
            if let Some(earlier) = find_match(&matches, &rows[index].payment) {
                checks[index].duplicate_of = Some(earlier.clone().into());
            }
        }
    }
    Ok(())
}

/// By the member's spelling of their ids.
type SubmittedRows<'a> = HashMap<String, &'a NewPayment>;
type Matches = HashMap<Fingerprint, ListedPayment>;

/// Returns a match outside `submitted_rows` for each of `payments` that has one. They have one payee.
async fn find_external_matches(
    client: &MemberClient,
    payments: &[&NewPayment],
    chunk_row_count: usize,
    submitted_rows: &SubmittedRows<'_>,
) -> Result<Matches> {
    let fingerprints: FingerprintSet =
        payments.iter().copied().flat_map(list_fingerprints).collect();
    // Only the file's rows have the `searched` fingerprints.
    let (mut matches, mut searched) = (Matches::new(), HashSet::new());
    for chunk in payments.chunks(chunk_row_count) {
        let (mut unmatched, mut cursor, mut has_next_page) = (chunk.to_vec(), None, true);
        loop {
            unmatched.retain(|payment| find_match(&matches, payment).is_none());
            if unmatched.is_empty() || !has_next_page {
                break;
            }
            let queries =
                Vec::from_iter(unmatched.iter().map(|payment| create_query(payment, &searched)));
            let page = fetch_candidates(client, &queries, cursor).await?;
            for earlier in page.data {
                if earlier.id.as_ref().is_some_and(|id| submitted_rows.contains_key(id)) {
                    continue;
                }
                let recorded = list_recorded_fingerprints(&earlier).into_iter();
                for fingerprint in recorded.flat_map(|key| fingerprints.iter_matches(key)) {
                    matches.entry(fingerprint).or_insert_with(|| earlier.clone());
                }
            }
            (has_next_page, cursor) = (page.next_cursor.is_some(), page.next_cursor);
        }
        searched.extend(unmatched.into_iter().flat_map(list_fingerprints));
    }
    Ok(matches)
}

/// Returns a page of the payments that `queries`, which have one payee, may repeat. A node of an
/// earlier version lacks that route, and lists all payments to the payee. Both use the same cursors.
async fn fetch_candidates(
    client: &MemberClient,
    queries: &[NewPayment],
    cursor: Option<String>,
) -> Result<PaymentPage, NodeError> {
    match client.call(|node| node.list_duplicates(queries, cursor.clone())).await {
        Err(error) if error.code() == Some(ErrorCode::UnknownRoute) => {}
        result => return result,
    }
    let query = PaymentQuery {
        counterparty: queries.first().map(|payment| payment.payee.clone()),
        direction: Some(Direction::Outgoing),
        cursor,
        limit: Some(SEARCH_LIMIT),
        ..PaymentQuery::default()
    };
    let mut page = client.call(|node| node.list_payments(&query)).await?;
    page.data.retain(|payment| {
        !payment.status.is_failed()
            || payment.refusal_reason == Some(RefusalReason::PossibleDuplicate)
    });
    Ok(page)
}

fn find_match<'a>(matches: &'a Matches, payment: &NewPayment) -> Option<&'a ListedPayment> {
    list_fingerprints(payment).iter().find_map(|fingerprint| matches.get(fingerprint))
}

/// Returns a row with the fingerprints of `payment` that are not `searched`, and with few others.
/// Otherwise each chunk would list all legs of the invoice again.
fn create_query(payment: &NewPayment, searched: &HashSet<Fingerprint>) -> NewPayment {
    let mut required = list_fingerprints(payment);
    required.retain(|fingerprint| !searched.contains(fingerprint));
    let reduced_rows = [String::new(), payment.invoice.clone()].map(|reference| NewPayment {
        reference,
        invoice: String::new(),
        ..payment.clone()
    });
    let is_sufficient = |row: &NewPayment| {
        let fingerprints = list_fingerprints(row);
        required.iter().all(|fingerprint| fingerprints.contains(fingerprint))
    };
    reduced_rows.into_iter().find(is_sufficient).unwrap_or_else(|| payment.clone())
}

fn list_fingerprints(payment: &NewPayment) -> Vec<Fingerprint> {
    let remittance = create_remittance(&payment.id, &payment.reference, "", &payment.invoice);
    Fingerprint::list_all(PAYEE, payment.amount_minor, &remittance)
}

fn list_recorded_fingerprints(payment: &ListedPayment) -> Vec<Fingerprint> {
    let ListedPayment { id, reference, details, private, .. } = payment;
    let [id, reference] = [id, reference].map(|text| text.as_deref().unwrap_or_default());
    let remittance = create_remittance(id, reference, &details.memo, &details.invoice);
    Fingerprint::list_recorded(PAYEE, payment.amount_minor, &remittance, &private.metadata)
}

fn create_remittance(id: &str, reference: &str, memo: &str, invoice: &str) -> Remittance {
    Remittance::from_texts(id.to_owned(), [reference, memo, invoice, "", ""].map(str::to_owned))
}
