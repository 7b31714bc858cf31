//! The member's part in a change of the committee: it says that it is ready, reports on the handover, and
//! demands seals of the chains that keep it from reporting.
//!
//! The watcher of every node supplies the checkpoints that a report waits for. Nothing here is
//! replicated: a new leader takes later marks, which are as safe.

use kupari_types::ledger::{
    DEMAND_BLOCK_COUNT, MAX_DEMAND_COUNT, READY_BLOCK_COUNT, SignedRequest, Transaction,
};
use kupari_types::{AccountId, Epoch};

use crate::Effect;
use crate::chain::Chain;
use crate::chain::record::ChainRecord;
use crate::safety::{Marks, Voter};
use crate::step::Step;
use crate::step::gate::Action;

/// Each transaction is repeated after every block, until a view shows its effect.
#[derive(Default)]
pub(crate) struct Handover {
    /// The latest block that it has acted on.
    height: u64,
    marks: Option<Marks>,
    /// A joint epoch, and what the member's nodes held as a witness after they had seen it.
    pub witness_requests: Option<(Epoch, Vec<(AccountId, SignedRequest)>)>,
}

impl Handover {
    /// The member reports only once `are_backups_ready`: the new committee has what it stores for others.
    pub fn advance(&mut self, step: &mut Step, chain: &Chain, are_backups_ready: bool) {
        let view = step.state().ledger().clone();
        if std::mem::replace(&mut self.height, view.height) == view.height {
            return;
        }
        if chain.get_voter(step).is_abstention_retired() {
            step.record(ChainRecord::SetAbstention(None));
        }
        let (governance, voter) = (&view.governance, chain.get_voter(step));
        let epoch = governance.roster.epoch();
        self.marks.take_if(|marks| marks.epoch != epoch || !voter.is_ready());
        if is_ready_due(step, &voter) {
            return step.effects.push(Effect::SubmitTransaction(Transaction::Ready));
        }
        if !step.membership.get_current_committee().contains(step.member)
            || governance.reporters.contains(step.member)
        {
            return;
        }
        self.marks = self.marks.take().or_else(|| voter.create_marks());
        let Some(marks) = &self.marks else { return };
        let permit = (self.find_new_requests(step).filter(|_| are_backups_ready))
            .and_then(|requests| voter.permit_handover_report(marks, requests));
        if let Some(permit) = permit {
            step.after_commit(Action::Report(permit));
        } else if let Some(demand) = create_demand(step, &voter, marks) {
            step.effects.push(Effect::SubmitTransaction(demand));
        }
    }

    /// Returns the requests that the ledger lacks, once the witness gives no more complete replies.
    fn find_new_requests(&self, step: &Step) -> Option<Vec<(AccountId, SignedRequest)>> {
        let (view, [old, new]) = (step.state().ledger(), step.membership.get_latest_committees());
        if old == new {
            return Some(Vec::new());
        }
        let (_, requests) = self
            .witness_requests
            .as_ref()
            .filter(|(epoch, _)| *epoch == step.membership.epoch())?;
        let is_new = |&(pair, signed): &(AccountId, SignedRequest)| {
            let promised = view.governance.promised_ballots.get(&pair).copied().unwrap_or(0);
            view.accounts.get(pair.index()).is_some_and(|account| {
                signed.request.get_ballot() > promised
                    || signed.get_record() > Some(account.writer_record)
            })
        };
        Some(requests.iter().copied().filter(is_new).collect())
    }
}

/// Returns whether a handover waits, and the member's latest `Ready` is half expired.
fn is_ready_due(step: &Step, voter: &Voter<'_>) -> bool {
    let (governance, member) = (&voter.view.governance, step.member);
    let ready_height = governance.ready_heights.get(&member);
    // A loss of its disks is noticed only once the member has a chain.
    let is_arriving = governance.arrivals.contains(member)
        && !governance.roster.is_joint()
        && voter.cut.get_index(member) > 0;
    let is_awaited = is_arriving
        || step.membership.get_current_committee().contains(member)
            && governance.find_next_committee(&step.membership).is_some();
    is_awaited
        && ready_height.is_none_or(|height| height + READY_BLOCK_COUNT / 2 <= voter.view.height)
        && voter.is_ready()
}

/// Returns the demand for the overdue marks that neither a seal nor a pending demand covers.
fn create_demand(step: &Step, voter: &Voter<'_>, marks: &Marks) -> Option<Transaction> {
    let view = voter.view;
    if view.height < marks.height + DEMAND_BLOCK_COUNT {
        return None;
    }
    let payers = voter.iter_unreached_marks(marks).filter(|&(payer, index)| {
        view.get_account(payer).seal.is_none() && view.governance.get_demanded_index(payer) < index
    });
    let headers = payers.filter_map(|(payer, _)| step.state().find_latest_header(payer));
    let headers = Vec::from_iter(headers.take(MAX_DEMAND_COUNT));
    (!headers.is_empty()).then_some(Transaction::DemandSeals(headers))
}
