//! Returns the unfinished payments of a discarded log to the member's queue.
//!
//! That log cannot be continued, because only its history had the ids that it has used. Its queue is as
//! safe as a backup's: each payment waits for a confirmation, and an id that the member knows changes nothing.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kupari_protocol::MemberState;
use kupari_protocol::api::{PaymentError, PaymentRequest, QueueRequest, Request, Response};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::{debug, error, info, warn};

use crate::Setup;
use crate::handle::NodeHandle;
use crate::storage::{read_discarded_log, remove_discarded_log};

const CHUNK_PAYMENT_COUNT: usize = 1_000;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Ends once the leader has answered for every payment. After an error, the next core tries again.
pub(super) async fn requeue_discarded_log(setup: Arc<Setup>, node: NodeHandle) {
    if let Err(error) = requeue_payments(setup, node).await {
        error!(error = format!("{error:#}"), "cannot requeue the payments of the discarded log");
    }
}

async fn requeue_payments(setup: Arc<Setup>, node: NodeHandle) -> Result<()> {
    let data_directory = setup.config.data_directory.clone();
    let (payments, failure_count) =
        spawn_blocking(move || read_unfinished_payments(&setup)).await??;
    let (mut rejected_count, mut last_error) = (0, None);
    for chunk in split_into_chunks(&payments) {
        let results = loop {
            let request = QueueRequest::Requeue { payments: chunk.to_vec(), failure_count };
            match node.call(Request::Queue(request)).await {
                Ok(Response::Submitted(results)) => break results,
                result => debug!(error = ?result.err(), "cannot requeue payments yet"),
            }
            sleep(RETRY_DELAY).await;
        };
        for error in results.into_iter().filter_map(Result::err) {
            match error {
                // The member has another payment with the id, which its client sees instead.
                PaymentError::IdConflict { id, .. } => {
                    warn!(id, "a payment of the discarded log has been replaced")
                }
                error => (rejected_count, last_error) = (rejected_count + 1, Some(error)),
            }
        }
    }
    if let Some(error) = last_error {
        anyhow::bail!("the member has rejected {rejected_count} of them: {error}");
    }
    info!(payment_count = payments.len(), "requeued the payments of the discarded log");
    Ok(spawn_blocking(move || remove_discarded_log(&data_directory)).await??)
}

/// Splits no atomic group, whose first part the member would refuse as incomplete.
fn split_into_chunks(payments: &[PaymentRequest]) -> impl Iterator<Item = &[PaymentRequest]> {
    let get_nonce = |payment: &PaymentRequest| Some(payment.options.get_group()?.nonce);
    let mut length = 0;
    payments.chunk_by(move |previous, next| {
        length += 1;
        let is_continued = length < CHUNK_PAYMENT_COUNT
            || get_nonce(next).is_some() && get_nonce(next) == get_nonce(previous);
        if !is_continued {
            length = 0;
        }
        is_continued
    })
}

/// Returns the discarded log's unfinished payments, and its number of failed ids.
fn read_unfinished_payments(setup: &Setup) -> Result<(Vec<PaymentRequest>, u64)> {
    let Some(stored) = read_discarded_log(&setup.config.data_directory, setup.into())? else {
        return Ok((Vec::new(), 0));
    };
    let state = MemberState::from_stored_log(&setup.membership, setup.member, &stored)?;
    Ok((state.list_unfinished_payments(), state.get_failure_count()))
}

#[cfg(test)]
mod tests {
    use kupari_protocol::api::AtomicGroup;
    use kupari_types::{AccountId, Remittance};

    use super::*;

    #[test]
    fn chunk_ends_only_after_an_atomic_group() {
        let payments = Vec::from_iter((0..2_500u32).map(|index| {
            let remittance = Remittance::new(index.to_string(), String::new());
            let mut request = PaymentRequest {
                remittance,
                payee: AccountId(1),
                amount: 1,
                options: <_>::default(),
            };
            request.options.controls_mut().group = (990..1_010).contains(&index).then(|| {
                AtomicGroup { nonce: 1, index: index - 990, payment_count: 20, total_amount: 20 }
            });
            request
        }));
        let lengths = Vec::from_iter(split_into_chunks(&payments).map(<[_]>::len));
        assert_eq!(lengths, [1_010, 1_000, 490]);
    }
}
