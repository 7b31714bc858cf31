//! Reduces a transcript to the history of those answers that must still hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::history::{
    Arrival, History, MemberHistory, MissingRange, Observation, Origin, Status, hash_reference,
};
use crate::transcript::{Answer, Call, Event, Item, PaymentTerms, Transcript};
use crate::workload::References;
use crate::{ScheduledPayment, Workload};

struct Projection<'a> {
    transcript: &'a Transcript,
    members: Vec<MemberHistory>,
    /// By payment: the variant that its payer accepted.
    variants: Vec<usize>,
    /// The amounts of the payments known to be saved, by payer, payee and sequence number.
    saved_amounts: BTreeMap<(u16, u16, u64), u64>,
}

pub(super) fn project_history(transcript: &Transcript) -> History {
    let is_complete = transcript.recovery_failures.is_empty();
    let initial_accounts = transcript.ledger_reads[0].clone();
    let members = transcript.members.iter().zip(&initial_accounts.data).map(|(member, account)| {
        MemberHistory {
            unexpected_responses: member.unexpected_responses.clone(),
            initial_balance: Some(account.settled_minor),
            final_balance: member.final_views.last().map(|view| view.balance.saved_minor as u128),
            is_available: is_complete,
            ..MemberHistory::default()
        }
    });
    let mut projection = Projection {
        transcript,
        members: members.collect(),
        variants: vec![0; transcript.payments.len()],
        saved_amounts: BTreeMap::new(),
    };
    transcript.calls.iter().for_each(|call| projection.add_call(call));
    for (member, index) in transcript.members.iter().zip(0..) {
        for (exchange, event) in member.feed_passes.iter().flat_map(|pass| &pass.events) {
            projection.add_saved_event(event, exchange.answered_ms);
        }
        member.get_final_events().iter().for_each(|event| projection.add_final_event(index, event));
    }
    projection.add_forgotten_amounts();
    History {
        workload: Arc::new(projection.create_workload()),
        members: projection.members,
        final_accounts: transcript.ledger_reads.last().unwrap_or(&initial_accounts).clone(),
        initial_accounts,
        is_settled: is_complete,
        has_ledger_stalled: false,
    }
}

/// Returns the status that `call` reported, unless a rollback excuses its member from it.
pub(super) fn get_binding_status(transcript: &Transcript, call: &Call) -> Option<Status> {
    let member = &transcript.members[usize::from(call.exchange.node.member)];
    let has_rolled_back = member.has_rollback_between(0, call.exchange.answered_ms);
    let status = match &call.answer {
        Answer::Payment(payment) if !(has_rolled_back && payment.is_in_doubt()) => payment.status?,
        Answer::NotFound => Status::NotFound,
        _ => return None,
    };
    match member.find_undoing_rollback(&call.exchange) {
        Some(_) if status.is_saved() => Some(Status::Saved),
        Some(_) => None,
        None => Some(status),
    }
}

impl Projection<'_> {
    fn add_call(&mut self, call: &Call) {
        let Some(status) = get_binding_status(self.transcript, call) else { return };
        let (requested_ms, answered_ms) = (call.exchange.requested_ms, call.exchange.answered_ms);
        match &call.answer {
            // An answer that was weakened is only a lower bound.
            Answer::Payment(payment) if payment.status != Some(status) => {
                self.add_status(payment, status, 0, answered_ms)
            }
            Answer::Payment(payment) => self.add_status(payment, status, requested_ms, answered_ms),
            _ => {
                let observation = Observation {
                    payment: call.payment,
                    status,
                    sequence: 0,
                    requested_ms,
                    answered_ms,
                };
                self.members[usize::from(call.exchange.node.member)].observations.push(observation);
            }
        }
    }

    fn add_status(&mut self, item: &Item, status: Status, requested_ms: u32, answered_ms: u32) {
        let Some((terms, variant)) = self.transcript.identify_item(item) else { return };
        let sequence = item.sequence.unwrap_or(0);
        self.variants[terms.index as usize] = variant;
        if status.is_saved() {
            self.saved_amounts
                .insert((terms.payer, terms.payees[variant], sequence), item.amount_minor);
        }
        let observation =
            Observation { payment: terms.index, status, sequence, requested_ms, answered_ms };
        self.members[usize::from(terms.payer)].observations.push(observation);
    }

    /// A payment in either party's feed stays saved, and its payer had signed it by `seen_ms`.
    fn add_saved_event(&mut self, event: &Event, seen_ms: u32) {
        if ["payment.saved", "payment.received", "payment.details_received"].contains(&&*event.kind)
        {
            self.add_status(&event.data, Status::Pending, 0, seen_ms);
            self.add_status(&event.data, Status::Saved, 0, u32::MAX);
        }
    }

    fn add_final_event(&mut self, member: u16, event: &Event) {
        self.add_saved_event(event, u32::MAX);
        let data = &event.data;
        // Nobody pays itself, so an unknown payer is reported as an altered payment.
        let payer = self.transcript.find_member(data.payer.as_ref()).unwrap_or(member);
        if let Some(status) = data.status.filter(|status| status.is_failed() && !data.is_in_doubt())
        {
            self.add_status(data, status, 0, u32::MAX);
        } else if event.kind == "payment.missing_range" {
            let sequences = data.first_sequence.unwrap_or(0)..=data.last_sequence.unwrap_or(0);
            self.members[usize::from(member)].missing_ranges.push(MissingRange {
                payer,
                sequences,
                amount: data.amount_minor,
            });
        } else if event.kind == "payment.received" {
            let terms = self.transcript.identify_item(data).map(|(terms, _)| terms);
            let origin = match (terms, &data.id) {
                (Some(_), None) => Origin::Anonymous,
                (Some(terms), Some(id)) if *id == terms.format_id() => {
                    Origin::Workload(terms.index)
                }
                _ => Origin::Unknown,
            };
            self.members[usize::from(member)].arrivals.push(Arrival {
                origin,
                payer,
                sequence: data.sequence.unwrap_or(0),
                amount: data.amount_minor,
                reference_hash: hash_reference(data.reference.as_deref().unwrap_or_default()),
                time_us: 0,
            });
        }
    }

    /// If the payer of a missing range lost its disks, no client may ever have seen which payments
    /// it holds. Their sum is then accepted, up to that of the ids that no client knows to be paid.
    fn add_forgotten_amounts(&mut self) {
        let mut unexplained_sums = self.sum_unexplained_amounts();
        for payee in 0..self.members.len() as u16 {
            for MissingRange { payer, sequences, amount } in
                self.members[usize::from(payee)].missing_ranges.clone()
            {
                if self.transcript.members[usize::from(payer)].rollbacks.is_empty()
                    || sequences.is_empty()
                {
                    continue;
                }
                let known = self
                    .saved_amounts
                    .range((payer, payee, *sequences.start())..=(payer, payee, *sequences.end()));
                let limit = unexplained_sums.entry((payer, payee)).or_default();
                let forgotten =
                    amount.saturating_sub(known.map(|(_, amount)| amount).sum()).min(*limit);
                *limit -= forgotten;
                let forgotten = i128::from(forgotten);
                for (member, change) in [(payer, -forgotten), (payee, forgotten)] {
                    let balance = &mut self.members[usize::from(member)].initial_balance;
                    *balance = balance.map(|balance| balance.saturating_add_signed(change));
                }
            }
        }
    }

    /// Returns, by payer and payee, the sum of the funded payments that are not known to be saved.
    fn sum_unexplained_amounts(&self) -> BTreeMap<(u16, u16), u64> {
        let saved_indexes = BTreeSet::from_iter(
            self.saved_amounts.values().map(|&amount| PaymentTerms::identify_amount(amount).0),
        );
        let mut sums = BTreeMap::new();
        for terms in &self.transcript.payments {
            if terms.is_funded && !saved_indexes.contains(&(terms.index as usize)) {
                for (variant, payee) in terms.payees.into_iter().enumerate() {
                    *sums.entry((terms.payer, payee)).or_default() += terms.get_amount(variant);
                }
            }
        }
        sums
    }

    fn create_workload(&self) -> Workload {
        let (mut payments, mut text, mut boundaries) = (Vec::new(), String::new(), vec![0]);
        for (terms, &variant) in self.transcript.payments.iter().zip(&self.variants) {
            let (payee, amount) = (terms.payees[variant], terms.get_amount(variant));
            payments.push(ScheduledPayment { offset_us: 0, payer: terms.payer, payee, amount });
            text += &terms.format_id();
            boundaries.push(text.len());
        }
        Workload { payments, references: References::Listed { text, boundaries } }
    }
}
