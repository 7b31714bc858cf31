//! The checks and the marks that make the rows of a bulk request one atomic group.

use std::collections::HashSet;

use kupari_client::api::{ErrorCode, Problem};
use kupari_protocol::api::{AtomicGroup, PaymentRequest};
use kupari_types::AccountId;
use kupari_types::text::normalize_text;

use super::error::ApiError;

/// Returns `error`, which the row at `index` has caused, as that of the whole request.
pub(super) fn reject_request(index: usize, ApiError(problem): ApiError) -> ApiError {
    let field = problem.field.as_ref().map_or(String::new(), |field| format!(".{field}"));
    let detail = format!("no payment was accepted, because of row {index}: {}", problem.detail);
    ApiError(Problem { detail, ..problem }.with_field(format!("payments[{index}]{field}")))
}

/// Makes `requests` one group, unless they differ in when they are paid or fail.
pub(super) fn form_group(
    requests: &mut [PaymentRequest],
    ledger_payee: AccountId,
) -> Result<(), ApiError> {
    let (mut ids, mut total_amount) = (HashSet::new(), 0u64);
    for (index, request) in requests.iter().enumerate() {
        let reject_row = |field, detail: &str| {
            reject_request(index, ApiError::new(ErrorCode::InvalidField, field, detail))
        };
        let (first, options) = (&requests[0].options, &request.options);
        let differences = [
            ("priority", first.priority != options.priority),
            ("process_after", first.process_after_ms != options.process_after_ms),
            ("expires_at", first.expires_at_ms != options.expires_at_ms),
            ("on_insufficient_funds", first.on_insufficient_funds != options.on_insufficient_funds),
            (
                "allow_closed_payee",
                first.test_controls(|it| it.allows_closed_payee)
                    != options.test_controls(|it| it.allows_closed_payee),
            ),
            ("hold", first.controls() != options.controls()),
        ];
        if let Some((field, _)) = differences.into_iter().find(|&(_, is_different)| is_different) {
            return Err(reject_row(field, &format!("{field} must be the same in every row")));
        } else if request.payee == ledger_payee {
            return Err(reject_row("payee", "a withdrawal cannot be part of an atomic request"));
        } else if !ids.insert(normalize_text(&request.remittance.id)) {
            return Err(reject_row("id", "an earlier row has the same id"));
        }
        total_amount = (total_amount.checked_add(request.amount))
            .ok_or_else(|| reject_row("amount_minor", "the sum of the rows exceeds 2^64 - 1"))?;
    }
    let (nonce, payment_count) = (rand::random(), requests.len() as u32);
    for (request, index) in requests.iter_mut().zip(0..) {
        let group = AtomicGroup { nonce, index, payment_count, total_amount };
        request.options.controls_mut().group = Some(group);
    }
    Ok(())
}
