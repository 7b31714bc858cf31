//! Answers to clients, from committed state only.

use std::collections::HashMap;
use std::io;

use kupari_types::MemberId;

use crate::api::{
    Balance, ListQuery, Listing, MAX_LIST_LIMIT, PaymentError, PaymentRequest, PaymentStatus,
    PaymentView, Submission, WaitingOn,
};
use crate::history::query::{OwnPayment, find_payments};
use crate::leader::Committed;
use crate::message::Direction;
use crate::state::{MemberState, Stage};

pub(super) fn get_balance(state: &MemberState, member: MemberId) -> Balance {
    let (saved, account) = (state.get_saved_balance(), state.ledger().get_account(member));
    let pending = state.outbox().pending();
    let pending_out = pending.map_or(0, |it| it.header.outflow - state.cut().get_outflow(member));
    Balance {
        available: saved.saturating_sub(pending_out),
        pending_out,
        queued: state.outbox().queued_amount(),
        saved,
        settled: account.settled,
        bond: account.bond,
        ledger_height: state.ledger().height,
    }
}

pub(super) fn create_listing(
    committed: &Committed<'_>,
    member: MemberId,
    query: ListQuery,
) -> Listing {
    let (state, accounts) = (committed.state, &committed.state.ledger().accounts);
    let lookup = PaymentLookup { state, member, finished: HashMap::new() };
    let limit = query.limit.min(MAX_LIST_LIMIT) as usize;
    let payments = state.outbox().list_payments(query.boundary_ticket, query.is_descending, limit);
    let unfinished = payments.into_iter().filter_map(|(ticket, payment)| {
        Some((ticket, lookup.find(&payment.request.remittance.id)?.view))
    });
    let list_totals = |direction, count| {
        let counterparties = (0..).map(MemberId).take(count);
        counterparties.map(|it| state.get_coverage(direction, it).total).collect()
    };
    Listing {
        unfinished: unfinished.collect(),
        history_end: committed.history.get_end(),
        settled_next_sequences: accounts.iter().map(|it| it.settled_next_sequence).collect(),
        received_totals: list_totals(Direction::Incoming, accounts.len()),
        sent_totals: list_totals(Direction::Outgoing, accounts.len() + 1),
    }
}

/// Looks up the member's own payments, wherever each one is.
pub(super) struct PaymentLookup<'a> {
    state: &'a MemberState,
    member: MemberId,
    finished: HashMap<String, OwnPayment>,
}

impl<'a> PaymentLookup<'a> {
    pub fn new<'b>(
        committed: &mut Committed<'a>,
        member: MemberId,
        ids: impl Iterator<Item = &'b str>,
    ) -> io::Result<Self> {
        let state = committed.state;
        let finished =
            find_payments(committed.history, ids.filter(|id| !state.outbox().contains(id)))?;
        Ok(Self { state, member, finished })
    }

    pub fn find(&self, id: &str) -> Option<OwnPayment> {
        let Some((payment, stage)) = self.state.outbox().find(id) else {
            let mut payment = self.finished.get(id)?.clone();
            let settled_end = self.state.ledger().get_account(self.member).settled_next_sequence;
            if let PaymentStatus::Saved { sequence } = payment.view.status
                && sequence < settled_end
            {
                payment.view.status = PaymentStatus::Settled { sequence };
            }
            return Some(payment);
        };
        let status = match stage {
            Stage::Pending { sequence } => PaymentStatus::Pending { sequence },
            Stage::Queued(_) => PaymentStatus::Queued {
                waiting_on: self.get_waiting_on(&payment.request),
                expires_at_ms: payment.get_expiry_ms(),
            },
        };
        Some(OwnPayment::new(payment, status))
    }

    fn get_waiting_on(&self, request: &PaymentRequest) -> WaitingOn {
        if self.state.is_held_for_recovery(request) {
            WaitingOn::Recovery
        } else if u128::from(request.amount) > get_balance(self.state, self.member).available {
            WaitingOn::Funds
        } else {
            WaitingOn::EarlierPayment
        }
    }

    /// Returns the result for `request`, whose id is accepted, or `None` if it is not.
    pub fn create_submission(
        &self,
        request: &PaymentRequest,
        is_replay: bool,
    ) -> Option<Result<Submission, PaymentError>> {
        let OwnPayment { view, options } = self.find(&request.remittance.id)?;
        Some(match find_different_field(request, &view, options) {
            Some(field) => Err(PaymentError::IdConflict { field: field.to_owned() }),
            None => Ok(Submission { payment: view, is_replay }),
        })
    }
}

fn find_different_field(
    request: &PaymentRequest,
    view: &PaymentView,
    options: Option<(crate::api::FundsPolicy, Option<u64>)>,
) -> Option<&'static str> {
    let (policy, expires_at_ms) =
        options.unwrap_or((request.on_insufficient_funds, request.expires_at_ms));
    let differences = [
        ("payee", request.payee != view.payee),
        ("amount_minor", request.amount != view.amount),
        ("reference", request.remittance.reference != view.remittance.reference),
        ("on_insufficient_funds", request.on_insufficient_funds != policy),
        ("expires_at", request.expires_at_ms != expires_at_ms),
    ];
    differences.into_iter().find(|&(_, is_different)| is_different).map(|(field, _)| field)
}
