//! Who has done what to a payment, and what it waits for until somebody acts.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{HoldReason, TokenName};

/// The state of a payment that most payments lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentControls {
    /// Whether the client asked to reserve the funds until a [`ActionKind::Release`].
    pub is_hold: bool,
    /// Whether the client knows that the payee's account may be closed.
    pub allows_closed_payee: bool,
    /// Whether no other payment may use its amount while it is queued.
    pub is_reserved: bool,
    /// Whether it waits for a [`ActionKind::Approve`].
    pub needs_approval: bool,
    /// Set if it is paid together with other payments, or not at all.
    pub group: Option<AtomicGroup>,
    /// Oldest first.
    pub actions: Vec<PaymentAction>,
}

/// A payment's place in a request whose payments are saved in one batch. They have consecutive queue
/// indexes, equal options apart from the metadata, and equal controls apart from `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AtomicGroup {
    /// Tells apart the remains of two groups after a rollback.
    pub nonce: u64,
    /// The number of earlier payments in the group.
    pub index: u32,
    /// The number of all its payments.
    pub payment_count: u32,
    /// Their sum.
    pub total_amount: u64,
}

impl AtomicGroup {
    /// Returns the `atomic_id` that clients see.
    pub fn format_id(&self) -> String {
        format!("{:016x}", self.nonce)
    }
}

/// What a token did to a queued payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub struct PaymentAction {
    pub kind: ActionKind,
    pub actor: TokenName,
    pub time_ms: u64,
}

/// The kinds of [`PaymentAction`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant is named after its request")]
pub enum ActionKind {
    Approve,
    Release,
    Confirm,
    Cancel,
    /// The revocation of the token that submitted or approved the payment.
    RequireApproval,
}

impl PaymentControls {
    /// Returns the token of the latest action of this `kind`.
    pub fn find_actor(&self, kind: ActionKind) -> Option<&TokenName> {
        self.actions.iter().rfind(|action| action.kind == kind).map(|action| &action.actor)
    }

    /// Returns whether the payment is a hold that nobody has released.
    pub fn awaits_release(&self) -> bool {
        self.is_hold && self.find_actor(ActionKind::Release).is_none()
    }

    /// A hold without its funds is not held yet, because it must first compete for them.
    pub(crate) fn find_hold_reason(&self) -> Option<HoldReason> {
        if self.needs_approval {
            Some(HoldReason::Approval)
        } else {
            (self.is_reserved && self.awaits_release()).then_some(HoldReason::Release)
        }
    }

    pub(crate) fn apply_action(&mut self, action: PaymentAction) {
        match action.kind {
            ActionKind::Approve => self.needs_approval = false,
            ActionKind::RequireApproval => self.needs_approval = true,
            ActionKind::Release | ActionKind::Confirm | ActionKind::Cancel => {}
        }
        self.actions.push(action);
    }

    /// Removes and returns up to `limit` of the oldest actions that have a later one of their kind.
    pub(crate) fn remove_replaced_actions(&mut self, limit: usize) -> Vec<PaymentAction> {
        let mut later_counts = [0; ActionKind::RequireApproval as usize + 1];
        self.actions.iter().for_each(|action| later_counts[action.kind as usize] += 1);
        let replaced = self.actions.extract_if(.., |action| {
            later_counts[action.kind as usize] -= 1;
            later_counts[action.kind as usize] > 0
        });
        replaced.take(limit).collect()
    }
}
