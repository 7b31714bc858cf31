//! The log records that change the member's tokens, and record what those do to payments.

use super::state::{CancellationScope, TokenState};
use crate::api::{ActionKind, AuditAction, AuditEntry, PaymentAction, Token, TokenHash, TokenName};
use crate::feed::state::queue_copies::{Change, Setting};
use crate::formats::define_tagged_enum;
use crate::history::HistoryBody;
use crate::state::{HistorySink, MemberState, QueueIndex};

/// The revoked names that are remembered, so that a repeated revocation succeeds.
const MAX_REVOKED_NAMES: usize = 1_000;

define_tagged_enum! {
    /// One change to the [`AccessState`](super::state::AccessState).
    #[derive(Clone, Debug)]
    pub(crate) enum AccessRecord {
        /// Adds a token whose name is unused.
        CreateToken(Box<Token>) = 176,
        /// Removes the token with this name or, given a hash, refuses that token of a configuration file.
        RevokeToken(TokenName, Option<TokenHash>) = 177,
        /// Since format version 9: notes a token of a node's configuration file.
        RegisterToken(TokenName, TokenHash) = 178,
        /// Since format version 9: applies an action to these queued payments. Each keeps only its latest
        /// action of each kind, and the history gets the others.
        ReplaceAction(Vec<QueueIndex>, PaymentAction) = 179,
        /// Since format version 9: appends the scope of a limited token that cancels its first unused id.
        AddCancellationScope(CancellationScope) = 175,
        /// Since format version 9: a `CreateToken` of a token that a rollback has lost.
        RestoreToken(Box<Token>) = 174,
    }
}

impl MemberState {
    pub(crate) fn apply_access_record(
        &mut self,
        record: &AccessRecord,
        history: &mut HistorySink<'_>,
    ) {
        match record {
            AccessRecord::CreateToken(token) | AccessRecord::RestoreToken(token) => {
                let mut state =
                    TokenState::new(Token::clone(token), self.outbox().next_queue_index());
                if let AccessRecord::RestoreToken(_) = record {
                    state.count_recovered_amounts(&self.access.recovered_amounts);
                }
                self.access.tokens.insert(token.name.clone(), state);
                self.push_change(Change::Setting(Setting::Token(token.name.clone())));
            }
            AccessRecord::RevokeToken(name, configured_hash) => {
                match configured_hash {
                    Some(hash) => {
                        self.access.revoked_hashes.insert(*hash);
                        self.access.configured_tokens.retain(|(_, other)| other != hash);
                    }
                    None => _ = self.access.tokens.remove(name),
                }
                if self.access.revoked_names.len() == MAX_REVOKED_NAMES {
                    self.access.revoked_names.pop_front();
                }
                self.access.revoked_names.push_back(name.clone());
            }
            AccessRecord::RegisterToken(name, hash) => {
                self.access.configured_tokens.insert((name.clone(), *hash));
            }
            AccessRecord::AddCancellationScope(scope) => {
                self.access.cancellation_scopes.push(scope.clone());
            }
            AccessRecord::ReplaceAction(queue_indexes, action) => {
                queue_indexes.iter().for_each(|&index| self.replace_action(index, action, history));
                if let ActionKind::Approve | ActionKind::Release = action.kind {
                    self.push_change(Change::Payments(queue_indexes.clone()));
                }
            }
        }
    }

    fn replace_action(
        &mut self,
        queue_index: QueueIndex,
        action: &PaymentAction,
        history: &mut HistorySink<'_>,
    ) {
        let mut replaced = Vec::new();
        self.payments.outbox.update_controls(queue_index, |controls| {
            controls.apply_action(action.clone());
            controls.is_reserved &= !controls.needs_approval;
            replaced = controls.remove_replaced_actions(usize::MAX);
        });
        let request = &self.outbox().queue()[&queue_index].request;
        for PaymentAction { kind, actor, time_ms } in replaced {
            let (id, payee, amount) =
                (request.remittance.id.clone(), request.payee, request.amount);
            let action = AuditAction::ReplacedAction { id, payee, amount, kind, time_ms };
            history.push(self.time_ms, || HistoryBody::Audit(AuditEntry { actor, action }.into()));
        }
    }
}
