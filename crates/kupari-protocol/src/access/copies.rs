//! Restores the tokens, approvals and releases in the copies of a lost sole writer.
//!
//! A copy may be older than a revocation, and may return after clients have made further changes. The log of failed ids
//! has every answered revocation from before the rollback, and `setting_keys` has the names of the later ones.

use std::collections::BTreeSet;

use super::Actor;
use super::actions::{find_changeable, iter_authorizers, suspend_request};
use super::record::AccessRecord;
use super::state::AccessState;
use super::tokens::{
    Revocations, compute_revocation, has_logged_revocation, has_recovered_revocation,
    record_revocation,
};
use crate::api::{
    ActionKind, AuditAction, Credential, PaymentAction, PaymentRequest, Token, TokenHash, TokenName,
};
use crate::feed::receipt_backup::{QueueCopy, TokenSource};
use crate::feed::record::FeedRecord;
use crate::feed::state::queue_copies::{Setting, compute_base_key};
use crate::payments::batch_builder::BatchBuilder;
use crate::payments::record::PaymentsRecord;
use crate::step::Step;

impl TokenSource for AccessState {
    fn select_tokens(&self, is_selected: impl Fn(&TokenName) -> bool) -> Vec<Token> {
        let selected = self.tokens.iter().filter(|(name, _)| is_selected(name));
        selected.map(|(_, state)| state.token.clone()).collect()
    }

    fn list_authorizers(&self, payments: &[PaymentRequest]) -> Vec<Credential> {
        let names = BTreeSet::from_iter(payments.iter().flat_map(iter_authorizers));
        let replicated = self.tokens.iter().map(|(name, it)| (name, it.token.hash, false));
        let configured = self.configured_tokens.iter().map(|(name, hash)| (name, *hash, true));
        (replicated.chain(configured))
            .filter(|(name, ..)| names.contains(name))
            .map(|(name, hash, is_configured)| Credential {
                name: name.clone(),
                hash,
                is_configured,
            })
            .collect()
    }
}

/// Keeps the copies that have yet to return from undoing a client's change of `setting`.
pub(crate) fn supersede_copies(step: &mut Step, setting: Setting) {
    let state = step.state();
    if state.queue_copies().progress.fetch_key.is_some() {
        let tip_index = state.cut().get_index(step.member) + state.outbox().pending().len() as u64;
        step.record(FeedRecord::SetSettingKey(setting, compute_base_key(tip_index + 1)));
    }
}

fn is_superseded(step: &Step, setting: &Setting, key: u64) -> bool {
    step.state().queue_copies().setting_keys.get(setting).is_some_and(|&latest| key <= latest)
}

/// Returns whether the copy with `key` has the latest known value of `setting`, and if so supersedes the earlier ones.
pub(crate) fn claim_setting(step: &mut Step, setting: Setting, key: u64) -> bool {
    let is_latest = !is_superseded(step, &setting, key);
    if is_latest {
        step.record(FeedRecord::SetSettingKey(setting, key));
    }
    is_latest
}

fn is_revoked(step: &Step, hash: &TokenHash) -> bool {
    has_recovered_revocation(step, hash) || has_logged_revocation(step, hash)
}

fn log_revocation(step: &mut Step, hash: &TokenHash) {
    if !is_revoked(step, hash) {
        step.record(PaymentsRecord::LogFailedId(compute_revocation(step, hash)));
    }
}

/// Adds the tokens of `copy` that are not revoked, and suspends its payments that depend on any other.
pub(crate) fn restore_tokens(step: &mut Step, revocations: &mut Revocations, copy: &mut QueueCopy) {
    revocations.revoke_restored_tokens(step);
    let may_be_revoked = step.state().may_lack_failures_after(copy.failure_count);
    for token in copy.tokens.iter().filter(|_| !may_be_revoked) {
        restore_token(step, token, copy.key);
    }
    let (mut valid_names, mut revoked_names) = (BTreeSet::new(), BTreeSet::new());
    for credential @ Credential { name, hash, is_configured } in &copy.authorizers {
        if *is_configured && !is_superseded(step, &Setting::Token(name.clone()), copy.key) {
            revocations.register_token(step, credential);
        }
        let access = &step.state().access;
        let is_valid = match is_configured {
            true => access.configured_tokens.contains(&(name.clone(), *hash)),
            false => access.tokens.get(name).is_some_and(|it| it.token.hash == *hash),
        };
        if is_valid && !may_be_revoked { &mut valid_names } else { &mut revoked_names }
            .insert(name);
    }
    for request in &mut copy.payments {
        // A revocation from before the copy has suspended the payment already, unless that was pending.
        let was_suspended = find_action(request, ActionKind::RequireApproval).is_some();
        let is_invalid = |name: &TokenName| {
            revoked_names.contains(name)
                || !name.is_empty() && !valid_names.contains(name) && !was_suspended
        };
        if copy.is_key_replaced || iter_authorizers(request).any(is_invalid) {
            suspend_request(step, request);
        }
    }
}

/// A name has one token at a time, so of two tokens with one name the older one is revoked.
fn restore_token(step: &mut Step, token: &Token, key: u64) {
    // A restored log may have copied it again, under a later key than its replacement has.
    if is_revoked(step, &token.hash) {
        return;
    }
    let present_hash = step.state().access.tokens.get(&token.name).map(|it| it.token.hash);
    let is_latest = claim_setting(step, Setting::Token(token.name.clone()), key);
    if present_hash == Some(token.hash) {
        return;
    } else if !is_latest {
        return log_revocation(step, &token.hash);
    } else if let Some(hash) = present_hash {
        log_revocation(step, &hash);
        record_revocation(step, &Actor::default(), token.name.clone(), None);
    }
    let action = AuditAction::CreateToken(token.name.clone(), token.policy.clone());
    Actor::default().log_action(step, action);
    step.record(AccessRecord::RestoreToken(token.clone().into()));
}

fn find_action(request: &PaymentRequest, kind: ActionKind) -> Option<&PaymentAction> {
    request.options.controls()?.actions.iter().rfind(|action| action.kind == kind)
}

/// Applies the approval and the release of `copied`, which has passed [`restore_tokens`], to the queued payment
/// that has its id and its fields, and to the rest of that one's group.
pub(crate) fn restore_actions(
    step: &mut Step,
    batch_builder: &mut BatchBuilder,
    copied: &PaymentRequest,
) {
    let needs_approval = copied.options.test_controls(|it| it.needs_approval);
    if needs_approval && find_action(copied, ActionKind::RequireApproval).is_some() {
        return;
    }
    for kind in [ActionKind::Approve, ActionKind::Release] {
        let state = step.state();
        let Some(action) = find_action(copied, kind) else { continue };
        let Some(queue_index) = find_changeable(state, &copied.remittance.id) else { return };
        let options = &state.outbox().queue()[&queue_index].request.options;
        // The member's own suspension repeats a lost revocation, which `restore_tokens` has ordered with the copy.
        let is_later_suspension = |it: &PaymentAction| {
            it.kind == ActionKind::RequireApproval
                && !it.actor.is_empty()
                && it.time_ms >= action.time_ms
        };
        let is_missing = options.test_controls(|controls| match kind {
            ActionKind::Approve => {
                controls.needs_approval && !controls.actions.iter().any(is_later_suspension)
            }
            _ => controls.awaits_release(),
        });
        if is_missing
            && options.created_by == copied.options.created_by
            && options.get_group() == copied.options.get_group()
        {
            let queue_indexes = state.outbox().list_group_indexes(queue_index);
            for &index in &queue_indexes {
                batch_builder.handle_confirmation(state.outbox(), index);
            }
            step.record(AccessRecord::ReplaceAction(queue_indexes, action.clone()));
        }
    }
}
