//! The member's tokens, and the audit entries of what they do.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use kupari_types::AccountId;

use super::{AccountRequest, ActionKind, BalanceAlert, PaymentError, PaymentRequest, QueueRequest};

/// The most tokens that a member may have at once.
pub const MAX_TOKEN_COUNT: usize = 1_000;

/// For this long, a revocation also covers the tokens with its name that nodes present for the first time.
/// A node needs less to notice a new token in its configuration file, and answers a revocation only later.
pub const REGISTRATION_GRACE_MS: u64 = 750;

/// The name of a token. A short one needs no allocation.
pub type TokenName = smol_str::SmolStr;
/// The SHA-256 hash of a token.
pub type TokenHash = [u8; 32];

/// A leader's term, and the number of revocations that it has been asked for.
pub type RevocationVersion = (kupari_replication::Term, u64);

/// What a token may do. `Admin` includes the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "internals/api.md documents the variants")]
pub enum Permission {
    Read,
    Pay,
    Approve,
    Withdraw,
    Admin,
}

/// The rules of a token. They never change, so a node may apply a cached copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenPolicy {
    /// The calls that it may make.
    pub permissions: BTreeSet<Permission>,
    /// The largest amount of one payment.
    pub max_payment: Option<u64>,
    /// The largest sum of the payments that it submits within 24 hours, except failed ones.
    pub max_daily: Option<u64>,
    /// A larger payment waits until another token approves it.
    pub approval_above: Option<u64>,
    /// The only payees, if any are set.
    pub payees: Option<BTreeSet<AccountId>>,
    /// The Unix time from which it is invalid.
    pub expires_at_ms: Option<u64>,
}

impl TokenPolicy {
    /// Returns whether it limits payments in any way.
    pub fn has_limits(&self) -> bool {
        self.max_payment.or(self.max_daily).or(self.approval_above).is_some()
            || self.payees.is_some()
    }

    /// Returns whether the token has expired at the Unix time `now_ms`.
    pub fn is_expired(&self, now_ms: u64) -> bool {
        self.expires_at_ms.is_some_and(|expiry_ms| expiry_ms <= now_ms)
    }

    /// Applies the limits that concern one payment alone.
    pub fn check_payment(&self, request: &PaymentRequest) -> Result<(), PaymentError> {
        if self.payees.as_ref().is_some_and(|payees| !payees.contains(&request.payee)) {
            return Err(PaymentError::PayeeNotAllowed);
        }
        match self.max_payment.filter(|&limit| request.amount > limit) {
            Some(limit) => Err(PaymentError::PaymentLimit { limit }),
            None => Ok(()),
        }
    }
}

/// A token that all of the member's nodes accept.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub struct Token {
    pub name: TokenName,
    pub hash: TokenHash,
    pub policy: TokenPolicy,
    pub created_by: TokenName,
    pub created_at_ms: u64,
}

/// The answer to [`AccessRequest::ListTokens`](super::AccessRequest::ListTokens).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenList {
    /// Identifies the set of tokens and revocations.
    pub version: u64,
    /// By name, each with the amount that counts toward its [`TokenPolicy::max_daily`].
    pub tokens: Vec<(Token, u128)>,
    /// The tokens of configuration files that are revoked for all nodes, and those of `tokens` that may
    /// have expired.
    pub revoked_hashes: BTreeSet<TokenHash>,
}

impl TokenList {
    /// Since format version 9: is in `revoked_hashes` while other members may be about to return tokens that a
    /// rollback has lost. No token has this hash.
    pub const INCOMPLETE_MARKER: TokenHash = [0xff; 32];
}

/// The token with which a node has authenticated a client. That node checks the permissions, and the
/// leader checks the limits and that the token is still valid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    /// What payments and audit entries record.
    pub name: TokenName,
    /// Distinguishes it from a revoked token with the same name.
    pub hash: TokenHash,
    /// Whether it is from that node's configuration file, and so has no limits.
    pub is_configured: bool,
}

/// A change that a [`Credential`] asks for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are self-describing")]
pub enum Operation {
    /// Answered like the request itself.
    Queue(QueueRequest),
    /// Answered like the request itself.
    Account(AccountRequest),
    /// Answered with [`Response::Token`](super::Response::Token). A repeat with the same `hash` changes nothing.
    CreateToken { name: TokenName, hash: TokenHash, policy: TokenPolicy },
    /// Revokes the token `name`, those with that name in any node's configuration file, and `configured_hash`.
    /// Answered with [`Response::Done`](super::Response::Done) once no rollback can undo that.
    RevokeToken { name: TokenName, configured_hash: Option<TokenHash> },
    /// Approves all of these payments that wait for it, or none. Answered with [`Response::Done`](super::Response::Done).
    /// Since format version 9, if `ids` has only a part of an atomic group, [`RequestError::AtomicRow`](super::RequestError::AtomicRow)
    /// has a [`PaymentError::IdConflict`] with an omitted id.
    Approve { ids: Vec<String> },
    /// Ends the hold of a payment and of its atomic group. Answered with [`Response::Done`](super::Response::Done).
    Release { id: String },
    /// Logs a deposit that the node is about to send. Answered with [`Response::Done`](super::Response::Done).
    LogDeposit { id: String, amount: u64 },
    /// Changes nothing. Answered with [`Response::LimitErrors`](super::Response::LimitErrors): for each
    /// payment, the error that it would get in a submission of all of them.
    CheckLimits(Vec<PaymentRequest>),
    /// Since format version 9: like [`Self::RevokeToken`] if the replicated token `name` has `expected_hash`, where
    /// `None` stands for no such token. Otherwise it fails with [`AccessError::NameInUse`].
    RevokeListedToken {
        name: TokenName,
        configured_hash: Option<TokenHash>,
        expected_hash: Option<TokenHash>,
    },
}

/// Why an [`Operation`] had no effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AccessError {
    #[error("the token is unknown, expired or revoked")]
    InvalidToken,
    #[error("a token named {0:?} exists; revoke it, or choose another name")]
    NameInUse(TokenName),
    #[error("the member has {MAX_TOKEN_COUNT} tokens; revoke one first")]
    TooManyTokens,
    #[error("this token submitted the payment {0:?}, so another must approve it")]
    OwnPayment(String),
    #[error("this member has no payment with the id {0:?}")]
    UnknownPayment(String),
    #[error("the payment {0:?} is beyond this token's limits: {1}")]
    BeyondLimits(String, PaymentError),
}

/// A change that no payment records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditEntry {
    /// The token that made it. It is empty if the member itself did, after a rollback.
    pub actor: TokenName,
    /// The change.
    pub action: AuditAction,
}

/// What an [`AuditEntry`] records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant is named after its request")]
pub enum AuditAction {
    CreateToken(TokenName, TokenPolicy),
    RevokeToken(TokenName),
    CancelUnusedId(String),
    Reconcile(AccountId),
    SetBalanceAlert(Option<BalanceAlert>),
    Settle,
    EndAbstention,
    Deposit {
        id: String,
        amount: u64,
    },
    /// Since format version 9: an action that the payment `id` no longer records, because it has a later one of that kind.
    ReplacedAction {
        id: String,
        payee: AccountId,
        amount: u64,
        kind: ActionKind,
        time_ms: u64,
    },
}
