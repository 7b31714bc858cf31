//! Creates, checks and revokes tokens.
//!
//! # A restore revives no revoked token
//!
//! A revocation is an entry in the member's log of failed ids, and is answered only once a quorum of
//! other members has that entry. A recovery returns the log, and the leader revokes the token again
//! before it serves a request. If the log has dropped entries that the restored state lacks, any of
//! them may be a revocation, so every restored token is revoked.
//!
//! A light account lists a revocation with a header of its chain instead, and repeats it in a replay.

use super::Actor;
use super::actions::require_new_approvals;
use super::record::AccessRecord;
use super::state::Revocation;
use crate::api::{
    AccessError, AuditAction, Credential, Failure, MAX_TOKEN_COUNT, RequestError, Token, TokenHash,
    TokenList, TokenName, TokenPolicy,
};
use crate::message::FailedId;
use crate::payments::record::PaymentsRecord;
use crate::step::Step;

/// Returns the id under which the log of failed ids has a revocation. No payment's id has U+0000.
fn create_revocation_id(hash: &TokenHash) -> String {
    format!("\0{hash:?}")
}

fn compute_revocation(step: &Step, hash: &TokenHash) -> FailedId {
    step.working.failure_key.compute_failed_id(&create_revocation_id(hash), Failure::Cancelled)
}

fn has_recovered_revocation(step: &Step, hash: &TokenHash) -> bool {
    !step.state().recovered_failed_ids().is_empty()
        && step
            .working
            .failure_key
            .find_failure(step.state(), &create_revocation_id(hash))
            .is_some()
}

/// Repeats the revocations that a rollback has lost.
#[derive(Default)]
pub(crate) struct RevocationRecovery {
    /// The number of recovered failed ids at the latest check.
    checked_id_count: usize,
}

impl RevocationRecovery {
    pub fn revoke_restored_tokens(&mut self, step: &mut Step) {
        let state = step.state();
        let (id_count, has_gap) =
            (state.recovered_failed_ids().len(), state.has_forgotten_failures());
        if std::mem::replace(&mut self.checked_id_count, id_count) == id_count && !has_gap {
            return;
        }
        let tokens = state.access.tokens.values();
        let revoked = tokens.filter(|it| {
            has_gap && it.is_restored || has_recovered_revocation(step, &it.token.hash)
        });
        for name in Vec::from_iter(revoked.map(|state| state.token.name.clone())) {
            record_revocation(step, &Actor::default(), name, None);
        }
    }
}

pub(crate) fn authenticate(step: &Step, credential: Credential) -> Result<Actor, AccessError> {
    let (access, Credential { name, hash, is_configured }) = (&step.state().access, credential);
    let is_valid = match is_configured {
        true => !access.revoked_hashes.contains(&hash) && !has_recovered_revocation(step, &hash),
        false => access.tokens.get(&name).is_some_and(|state| {
            state.token.hash == hash && !state.token.policy.is_expired(step.get_timestamp_ms())
        }),
    };
    is_valid
        .then_some(Actor { name, is_replicated: !is_configured })
        .ok_or(AccessError::InvalidToken)
}

/// Returns the tokens, unless they have `known_version`.
pub(crate) fn list_tokens(
    step: &Step,
    known_version: Option<u64>,
    configured_hashes: Vec<TokenHash>,
) -> Option<TokenList> {
    let (state, now_ms) = (step.state(), step.get_timestamp_ms());
    let (access, mut revoked_hashes) = (&state.access, state.access.revoked_hashes.clone());
    revoked_hashes
        .extend(configured_hashes.into_iter().filter(|hash| has_recovered_revocation(step, hash)));
    let hashes = access.tokens.values().map(|state| &state.token.hash).chain(&revoked_hashes);
    // The hashes are random, so two sets have one sum only by chance.
    let version =
        hashes.map(|hash| u64::from_le_bytes(hash.as_chunks().0[0])).fold(0, u64::wrapping_add);
    (known_version != Some(version)).then(|| TokenList {
        version,
        tokens: (access.tokens.values())
            .map(|it| (it.token.clone(), it.sum_usage(state, now_ms)))
            .collect(),
        revoked_hashes,
    })
}

pub(crate) fn create_token(
    step: &mut Step,
    actor: &Actor,
    name: TokenName,
    hash: TokenHash,
    policy: TokenPolicy,
) -> Result<Token, AccessError> {
    let tokens = &step.state().access.tokens;
    match tokens.get(&name) {
        Some(state) if state.token.hash == hash => return Ok(state.token.clone()),
        Some(_) => return Err(AccessError::NameInUse(name)),
        None if tokens.len() >= MAX_TOKEN_COUNT => return Err(AccessError::TooManyTokens),
        // A delayed repeat must not undo the revocation.
        None if step
            .state()
            .get_failure_log(step.member)
            .ids
            .contains(&compute_revocation(step, &hash)) =>
        {
            return Err(AccessError::NameInUse(name));
        }
        None => {}
    }
    actor.log_action(step, AuditAction::CreateToken(name.clone(), policy.clone()));
    let (created_by, created_at_ms) = (actor.name.clone(), step.get_timestamp_ms());
    let token = Token { name, hash, policy, created_by, created_at_ms };
    step.record(AccessRecord::CreateToken(token.clone().into()));
    Ok(token)
}

/// Returns the new revocations. The answer must wait until a quorum has the member's log of failed ids.
pub(crate) fn revoke_token(
    step: &mut Step,
    actor: &Actor,
    name: TokenName,
    configured_hash: Option<TokenHash>,
) -> Result<Vec<Revocation>, RequestError> {
    let mut revocations = Vec::new();
    let access = &step.state().access;
    let replicated = access.tokens.get(&name).map(|state| (state.token.hash, false));
    let configured = configured_hash.filter(|hash| !access.revoked_hashes.contains(hash));
    let is_known =
        configured_hash.is_some() || replicated.is_some() || access.revoked_names.contains(&name);
    for (hash, is_configured) in replicated.into_iter().chain(configured.map(|hash| (hash, true))) {
        step.record(PaymentsRecord::LogFailedId(compute_revocation(step, &hash)));
        record_revocation(step, actor, name.clone(), is_configured.then_some(hash));
        revocations.push(Revocation { name: name.clone(), hash, is_configured });
    }
    is_known.then_some(revocations).ok_or(RequestError::NotFound)
}

/// Applies a `revocation` that a light account's chain lists, unless this disk has it.
pub(crate) fn repeat_revocation(step: &mut Step, revocation: &Revocation) {
    let (access, &Revocation { ref name, hash, is_configured }) =
        (&step.state().access, revocation);
    let is_valid = match is_configured {
        true => !access.revoked_hashes.contains(&hash),
        false => access.tokens.get(name).is_some_and(|state| state.token.hash == hash),
    };
    if is_valid {
        step.record(PaymentsRecord::LogFailedId(compute_revocation(step, &hash)));
        record_revocation(step, &Actor::default(), name.clone(), is_configured.then_some(hash));
    }
}

fn record_revocation(
    step: &mut Step,
    actor: &Actor,
    name: TokenName,
    configured_hash: Option<TokenHash>,
) {
    actor.log_action(step, AuditAction::RevokeToken(name.clone()));
    require_new_approvals(step, actor, &name);
    step.record(AccessRecord::RevokeToken(name, configured_hash));
}
