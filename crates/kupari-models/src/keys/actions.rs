//! The transitions, and the properties that every state must have.

use super::rules::{Model, Rule::*, Violation, Violation::*};
use super::state::{KeyPhase::*, State, advance_phases};
use crate::search::{TransitionSystem, ensure, has_bit, require};

#[derive(Clone, Copy, Debug)]
pub enum Action {
    SeparateOwnerKey,
    FreezeKey(u8),
    ReplaceKey(u8),
    CloseAccount,
    StealKey(u8),
    ReplayFreeze(u8),
    ReplayReplacement(u8),
    /// A quorum certifies a header of this key.
    SaveHeader(u8),
    /// This key requests a seal. A deposit or a report is authenticated in the same way.
    QueueRequest(u8),
    ExecuteRequest,
    /// An honest endorser submits its lock and reports, which it does only once.
    ReportSeal,
    FinishSeal,
    PassClosingWindow,
}

use Action::*;

impl Model {
    fn check_key(&self, state: &State, key: u8) -> Result<(), Violation> {
        let (account, phase) = (&state.account, state.expected_phases[usize::from(key)]);
        let is_stolen = has_bit(state.stolen_key_set, key.into());
        let may_be_owner = key == 0 && phase == Active;
        ensure(!is_stolen || may_be_owner || !self.is_owner(account, key), ThiefControlsAccount)?;
        let can_pay = self.can_pay(account, key);
        ensure(!(is_stolen && phase >= Sealed && can_pay), RevokedKeyPays)?;
        ensure(
            phase != Active || account.is_sealing || account.is_closed || can_pay,
            OwnerCannotPay,
        )?;
        for generation in 0..self.generation_count {
            let is_later =
                state.generation_limits[usize::from(key)].is_some_and(|limit| generation >= limit);
            let is_evidence = self.is_evidence(account, generation, key);
            ensure(
                !(is_stolen && is_evidence && (is_later || phase == Expired)),
                HonestOwnerSlashed,
            )?;
            let has_paid = state.last_payment == Some((generation, key));
            ensure(!has_paid || phase == Expired || is_evidence, FraudEscapesSlashing)?;
        }
        Ok(())
    }
}

impl TransitionSystem for Model {
    type State = State;
    type Action = Action;
    type Violation = Violation;

    /// The account has just been migrated.
    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        (state.account.shares_owner_key, state.account.generation_keys[0]) = (true, Some(0));
        (state.account.key_phases[0], state.expected_phases[0]) = (Active, Active);
        state
    }

    fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for key in 0..self.key_count {
            match state.expected_phases[usize::from(key)] {
                Unused => {
                    actions.push(ReplaceKey(key));
                    break;
                }
                Active => actions.push(FreezeKey(key)),
                _ => actions.push(ReplayFreeze(key)),
            }
            actions.extend([StealKey(key), SaveHeader(key), QueueRequest(key)]);
            actions.extend((key > 0).then_some(ReplayReplacement(key)));
        }
        actions.extend([SeparateOwnerKey, CloseAccount, ExecuteRequest, PassClosingWindow]);
        if state.account.is_sealing {
            actions.push(if state.has_report { FinishSeal } else { ReportSeal });
        }
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let account = &mut state.account;
        match action {
            SeparateOwnerKey => account.shares_owner_key = false,
            FreezeKey(key) => {
                let limit = account.generation + u8::from(!account.is_sealing);
                state.generation_limits[usize::from(key)] = Some(limit);
                self.freeze_key(account, key)?;
                state.expected_phases[usize::from(key)] =
                    if account.is_sealing { Frozen } else { Sealed };
            }
            ReplaceKey(key) => {
                self.replace_key(account, key)?;
                state.expected_phases[usize::from(key)] = Active;
            }
            CloseAccount => {
                self.start_seal(account)?;
                (account.is_closed, state.has_closed) = (true, true);
            }
            StealKey(key) => state.stolen_key_set |= 1 << key,
            ReplayFreeze(key) => self.freeze_key(account, key)?,
            ReplayReplacement(key) => self.replace_key(account, key)?,
            SaveHeader(key) => {
                require(!state.has_report && self.can_pay(account, key))?;
                state.saved_header_key = Some(key);
                state.last_payment = Some((account.get_paying_generation()?, key));
            }
            QueueRequest(key) => {
                require(account.get_active_key() == Some(key))?;
                state.queued_sender = Some(key);
            }
            ExecuteRequest => {
                let key = state.queued_sender.take()?;
                self.rules
                    .require(SenderIsCheckedAtExecution, account.get_active_key() == Some(key))?;
                require(!std::mem::replace(&mut account.is_request_rate_limited, true))?;
                self.start_seal(account)?;
                state.violation = (state.expected_phases[usize::from(key)] != Active)
                    .then_some(FrozenKeyTransacts);
            }
            ReportSeal => {
                state.has_report = true;
                account.has_candidate =
                    state.saved_header_key.is_some_and(|key| self.can_pay(account, key));
            }
            FinishSeal => {
                let is_omitted = state.saved_header_key.take().is_some() && !account.has_candidate;
                (state.has_report, state.violation) =
                    (false, is_omitted.then_some(SavedPaymentOmitted));
                self.finish_seal(account);
                advance_phases(&mut state.expected_phases, Frozen, Sealed);
            }
            PassClosingWindow => {
                account.is_request_rate_limited = false;
                advance_phases(&mut account.key_phases, Sealed, Expired);
                advance_phases(&mut state.expected_phases, Sealed, Expired);
            }
        }
        Some(())
    }

    fn check_state(&self, state: &State) -> Result<(), Violation> {
        state.violation.map_or(Ok(()), Err)?;
        ensure(state.account.is_closed || !state.has_closed, ClosedAccountReopens)?;
        (0..self.key_count).try_for_each(|key| self.check_key(state, key))
    }
}
