//! Predicts which inputs read old parts of the history.

use kupari_types::AccountId;

use super::Node;
use crate::api::{
    AccessRequest, EventStart, FeedRequest, MAX_EVENT_LIMIT, Operation, QueueRequest, Request,
    RequestError,
};
use crate::history::query::{PAGE_BYTE_LIMIT, PAGE_SCAN_LIMIT};
use crate::history::{HistoryQuery, HistoryStore, ReadHint};
use crate::message::{Direction, FeedMessage, PeerMessage};
use crate::node_io::{Input, Origin, SiblingMessage};

impl<H: HistoryStore> Node<H> {
    /// Returns what handling `input` would read. Such an input may be delayed, and overtaken by others.
    pub fn get_read_hint<'a>(&self, input: &'a Input) -> Option<ReadHint<'a>> {
        self.leader.as_ref()?;
        let query = match input {
            Input::Request { request, .. }
            | Input::SiblingMessage { message: SiblingMessage::Request { request, .. }, .. } => {
                return create_request_hint(request);
            }
            Input::SiblingMessage {
                message: SiblingMessage::FetchHistory { start, position, .. },
                ..
            } if position.offset == 0 => HistoryQuery::Range {
                start: *start,
                byte_count: self.options.tuning.history_page_bytes,
            },
            Input::PeerMessage {
                from,
                message: PeerMessage::Feed(FeedMessage::ReceiptQuery(query)),
            } => HistoryQuery::Batches {
                payer: if query.direction == Direction::Incoming {
                    self.options.member
                } else {
                    *from
                },
                sequence: query.from_sequence,
                limit: PAGE_SCAN_LIMIT,
                byte_count: PAGE_BYTE_LIMIT,
            },
            _ => return None,
        };
        Some(ReadHint { query: Some(query), ..ReadHint::default() })
    }

    /// Takes an `input` whose reads would block. A request fails as waiting on `reason`, and the sender of anything else repeats it.
    pub fn refuse_input(&mut self, input: Input, reason: &str) {
        let origin = match input {
            Input::Request { id, .. } => Origin::Local(id),
            Input::SiblingMessage { from, message: SiblingMessage::Request { token, .. } } => {
                Origin::Sibling(from, token)
            }
            _ => return,
        };
        self.effects
            .push_back(origin.create_response(Err(RequestError::NotReady(reason.to_owned()))));
    }
}

fn create_request_hint(request: &Request) -> Option<ReadHint<'_>> {
    let query = match *request {
        Request::Queue(ref request)
        | Request::Access(AccessRequest::Execute(_, Operation::Queue(ref request))) => {
            return Some(ReadHint { ids: list_ids(request), query: find_refund_query(request) });
        }
        Request::Access(AccessRequest::Execute(_, Operation::CheckLimits(ref payments))) => {
            let ids = payments.iter().map(|payment| payment.remittance.id.as_str()).collect();
            return Some(ReadHint { ids, query: None });
        }
        Request::Access(
            AccessRequest::Execute(_, Operation::Approve { ref ids })
            | AccessRequest::ExecuteUnlessRevoked(_, Operation::Approve { ref ids }, _),
        ) => {
            return Some(ReadHint { ids: ids.iter().map(String::as_str).collect(), query: None });
        }
        Request::Access(AccessRequest::Execute(_, Operation::Release { ref id })) => {
            return Some(ReadHint { ids: vec![id], query: None });
        }
        Request::Feed(FeedRequest::ImportReceipt(ref receipt)) => {
            create_batch_query(receipt.payer(), receipt.certified.header.first_sequence)
        }
        Request::Feed(FeedRequest::GetEvents {
            after: EventStart::Cursor(cursor), limit, ..
        }) => HistoryQuery::Events { cursor, limit: limit.min(MAX_EVENT_LIMIT) as usize },
        Request::Feed(FeedRequest::GetReceipt { payer, sequence }) => {
            create_batch_query(payer, sequence)
        }
        _ => return None,
    };
    Some(ReadHint { query: Some(query), ..ReadHint::default() })
}

fn create_batch_query(payer: AccountId, sequence: u64) -> HistoryQuery {
    HistoryQuery::Batches { payer, sequence, limit: 1, byte_count: 0 }
}

/// Returns the query for the original of the first refund in `request`.
fn find_refund_query(request: &QueueRequest) -> Option<HistoryQuery> {
    let payments = match request {
        QueueRequest::Submit { payments, .. }
        | QueueRequest::SubmitCheckedBulk { payments, .. } => &payments[..],
        QueueRequest::SubmitChecked { payment, .. }
        | QueueRequest::SubmitWithQuotedKey { payment, .. } => std::slice::from_ref(&**payment),
        _ => &[],
    };
    payments
        .iter()
        .find_map(|it| Some(create_batch_query(it.payee, it.remittance.get_refunded_sequence()?)))
}

fn list_ids(request: &QueueRequest) -> Vec<&str> {
    match request {
        QueueRequest::Submit { payments, .. }
        | QueueRequest::SubmitCheckedBulk { payments, .. }
        | QueueRequest::Requeue { payments, .. } => {
            payments.iter().map(|payment| payment.remittance.id.as_str()).collect()
        }
        QueueRequest::SubmitChecked { payment, .. } => vec![&payment.remittance.id],
        QueueRequest::SubmitWithQuotedKey { payment, quoted_key, .. } => {
            vec![&payment.remittance.id, quoted_key]
        }
        QueueRequest::GetPayment { id }
        | QueueRequest::Cancel { id, .. }
        | QueueRequest::CancelExact { id, .. }
        | QueueRequest::Confirm { id } => vec![id],
        QueueRequest::FindIdFailures(ids) => ids.iter().map(String::as_str).collect(),
        QueueRequest::FindRowFailures(rows) => rows.iter().map(|(id, ..)| id.as_str()).collect(),
        _ => Vec::new(),
    }
}
