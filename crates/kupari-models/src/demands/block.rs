//! One block: the honest parties react to the previous view, and the ledger executes.

use super::rules::Rule::*;
use super::rules::*;
use super::state::{Seal, State};

impl Model {
    /// Records a demand unless a pending one implies it.
    pub fn add_demand(&self, state: &mut State, index: u8) {
        if state.seal.is_some() || !state.is_in_handover() {
            return;
        }
        if !self.rules.contains(DemandKeepsItsDeadline) {
            state.demand_ages.iter_mut().flatten().for_each(|age| *age = 0);
        }
        if index > state.get_demanded_index() {
            let oldest_age = state.demand_ages.into_iter().flatten().max();
            let age = oldest_age.filter(|_| !self.rules.contains(DemandKeepsItsIndex));
            state.demand_ages[usize::from(index)] = Some(age.unwrap_or(0));
        }
    }

    /// Returns whether a quorum reports the seal.
    fn run_members(&self, state: &mut State) -> bool {
        let repeats_checkpoint = self.rules.contains(WatcherRepeatsCheckpoint);
        let mut report_count = 0;
        for member_index in 0..self.member_count {
            let member = &mut state.members[member_index];
            let has_waited = member.mark.is_some();
            member.mark = Some(match (member.mark, self.rules.removed) {
                (Some(0), _) => 0,
                (None, _) | (_, Some(MarkNeverRises)) => member.tip,
                (Some(mark), Some(ReleasedLocksLowerMark)) => mark,
                (Some(mark), _) => mark.min(member.tip),
            });
            let member = *member;
            if has_waited
                && member.mark > Some(0)
                && self.rules.contains(MemberDemandsUnreachedMark)
            {
                self.add_demand(state, member.tip);
            }
            let mut ages = state.demand_ages.into_iter().flatten();
            let is_triggered = ages.any(|age| age == 0 || repeats_checkpoint);
            if is_triggered && member.head > 0 && self.payer != Payer::Insolvent {
                let upload = state.upload.get_or_insert_default();
                upload.head = upload.head.max(member.head);
            }
            let Some(seal) = &mut state.seal else { continue };
            if self.payer != Payer::Insolvent {
                seal.last_candidate = seal.last_candidate.max(member.tip);
            }
            // Unfunded locks are no candidates, so only an unfunded head blocks a report.
            let has_insolvent_head = self.payer == Payer::Insolvent && member.head > 0;
            let ignores_insolvent_head = self.rules.contains(InsolventHeadDoesNotBlockReport)
                && (seal.age == CLOSING_WINDOW_BLOCKS
                    || !self.rules.contains(InsolventHeadDelaysReport));
            report_count += usize::from(!has_insolvent_head || ignores_insolvent_head);
        }
        report_count == state.members.len()
    }

    fn run_honest_payer(&self, state: &mut State) {
        if self.rules.contains(PayerPadsToDemandedIndex) {
            state.session_tip = state.session_tip.max(state.get_demanded_index().min(state.signed));
        }
        if state.session_tip > state.certified {
            state.certified = state.session_tip;
            for member in &mut state.members[..self.member_count] {
                (member.head, member.tip) = (state.certified, state.certified);
            }
        }
    }

    fn pass_demand_deadlines(&self, state: &mut State) {
        for age in state.demand_ages.iter_mut().flatten() {
            *age = DEMAND_TIMEOUT_BLOCKS.min(*age + 1);
        }
        let is_waiting = state.upload.is_some() && self.rules.contains(DemandWaitsForUploads);
        if !state.is_in_handover() {
            state.demand_ages = Default::default();
        } else if state.demand_ages.contains(&Some(DEMAND_TIMEOUT_BLOCKS)) && !is_waiting {
            self.start_demanded_seal(state);
        }
    }

    pub fn start_demanded_seal(&self, state: &mut State) {
        state.demand_ages = Default::default();
        if state.seal.is_some() && self.rules.contains(DemandKeepsRunningSeal) {
            return;
        }
        let has_deadline = !self.rules.contains(DemandedSealHasNoDeadline);
        let blocks_until_deadline = has_deadline.then_some(CLOSING_WINDOW_BLOCKS);
        state.seal = Some(Seal { blocks_until_deadline, ..Seal::default() });
        if self.payer == Payer::Honest && !state.has_had_outage {
            state.violation = Some(Violation::HonestPayerSealed);
        }
    }

    /// The payer requests a seal, closes, freezes its key or is slashed.
    pub fn request_seal(&self, state: &mut State) {
        state.request_age.get_or_insert(0);
        let is_running = state.seal.is_some();
        let seal = state.seal.get_or_insert_default();
        seal.blocks_until_deadline = match self.rules.removed {
            Some(RequestSetsDeadline) if is_running => seal.blocks_until_deadline,
            Some(WindowStartsAtRequest) => Some(CLOSING_WINDOW_BLOCKS - seal.age),
            Some(RepeatedRequestKeepsDeadline) => Some(CLOSING_WINDOW_BLOCKS),
            _ => seal.blocks_until_deadline.or(Some(CLOSING_WINDOW_BLOCKS)),
        };
    }

    fn advance_seal(&self, state: &mut State, has_quorum: bool) {
        let Some(seal) = &mut state.seal else { return };
        seal.age = CLOSING_WINDOW_BLOCKS.min(seal.age + 1);
        seal.blocks_until_deadline =
            seal.blocks_until_deadline.map(|count| count.saturating_sub(1));
        state.request_age = state.request_age.map(|age| CLOSING_WINDOW_BLOCKS.min(age + 1));
        if has_quorum || seal.blocks_until_deadline == Some(0) {
            // An insolvent payer has one closing window for the deposit that saves its payments.
            let is_omitted = match self.payer {
                Payer::Insolvent => {
                    seal.age < CLOSING_WINDOW_BLOCKS
                        && state.members.iter().any(|member| member.head > 0)
                }
                _ => seal.last_candidate < state.certified,
            };
            let violation =
                state.violation.or(is_omitted.then_some(Violation::SavedPaymentOmitted));
            *state = State { has_seal_ended: true, violation, ..State::default() };
        }
    }

    /// The order of the steps gives each honest reaction the longest latency.
    pub fn produce_block(&self, state: &mut State, is_offline: bool, delays_upload: bool) {
        state.has_had_outage |= is_offline;
        state.has_new_session = false;
        if let Some(mut upload) = state.upload.take() {
            upload.age += 1;
            match delays_upload && upload.age <= MAX_UPLOAD_DELAY_BLOCKS {
                true => state.upload = Some(upload),
                false => state.accept_head(upload.head),
            }
        }
        let has_quorum = !is_offline && self.run_members(state);
        if !is_offline && self.payer == Payer::Honest && state.seal.is_none() {
            self.run_honest_payer(state);
        }
        self.pass_demand_deadlines(state);
        self.advance_seal(state, has_quorum);
    }
}
