//! Ids that a client may regard as equal, because of a proxy or the syntax of a header.
//!
//! They are different ids, so a cancellation changes only the one that it names. But it does not
//! answer "never paid" while an alias has a payment that may be paid.

use std::collections::HashMap;
use std::io;

use super::views::get_payment;
use crate::api::{
    Failure, PaymentStatus, PaymentView, RequestError, iter_path_aliases, parse_quoted_key,
};
use crate::history::IdState;
use crate::leader::Committed;
use crate::leader::context::Context;

/// Returns a payment that may be paid and whose id is an alias of `id`, or else `NotFound`.
pub(super) fn find_alias_payment(
    context: &Context,
    committed: &mut Committed<'_>,
    id: &str,
) -> io::Result<Result<PaymentView, RequestError>> {
    for mut alias in iter_path_aliases(id).chain(parse_quoted_key(id)) {
        if context.ids.resolve_id(committed.history, &mut alias)? == IdState::Used
            && let Ok(payment) = get_payment(context, committed, &alias, HashMap::new())?
            && !matches!(payment.status, PaymentStatus::Failed(failure) if failure != Failure::PossibleDuplicate)
        {
            return Ok(Ok(payment));
        }
    }
    Ok(Err(RequestError::NotFound))
}

/// Replaces `id`, the content of `quoted_key`, by that key if only the key has been used or cancelled.
pub(super) fn resolve_quoted_key(
    context: &Context,
    committed: &mut Committed<'_>,
    id: &mut String,
    mut quoted_key: String,
) -> io::Result<()> {
    if context.ids.resolve_id(committed.history, id)? == IdState::Unused
        && (context.ids.resolve_id(committed.history, &mut quoted_key)? != IdState::Unused
            || context.failure_key.find_failure(context.state(), &quoted_key).is_some())
    {
        *id = quoted_key;
    }
    Ok(())
}
