//! The rules of owner keys, the properties, and the bounds of one search.

use crate::mutations::RuleSet;

pub const MAX_GENERATION_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    // The owner's transactions.
    OnlyOwnerControlsAccount,
    FreezeSeparatesOwnerKey,
    FreezeNamesKeyVersion,
    ReplacementNamesKeyVersion,
    ReplacementNeedsFreeze,
    // The freeze.
    FreezeStartsSeal,
    FreezeIgnoresRequestInterval,
    FreezeKeepsRunningSeal,
    FreezeUnbindsNextGeneration,
    FreezeKeepsAccountClosed,
    SenderIsCheckedAtExecution,
    // Headers and evidence.
    HeaderNeedsKeyOfGeneration,
    SealTakesHeadersOfFrozenKey,
    EvidenceNeedsKeyOfGeneration,
    EvidenceOutlastsSeal,
    EvidenceExpires,
    LaterSealKeepsExpiry,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub enum Violation {
    /// The thief acts as the owner, with a node key that is frozen or was never the owner key.
    ThiefControlsAccount,
    /// The ledger executes a transaction of a frozen key.
    FrozenKeyTransacts,
    /// A key that the owner has revoked pays after the seal of its freeze, or without one.
    RevokedKeyPays,
    SavedPaymentOmitted,
    /// A key is evidence in a generation that began after its freeze, or after its expiry.
    HonestOwnerSlashed,
    /// A double spend stops being evidence before one closing window has followed its seal.
    FraudEscapesSlashing,
    /// The owner's current key cannot pay, although no seal runs and the account is open.
    OwnerCannotPay,
    ClosedAccountReopens,
}

#[derive(Clone, Copy, Debug)]
pub struct Model {
    /// At most 8.
    pub key_count: u8,
    /// At most `MAX_GENERATION_COUNT`.
    pub generation_count: u8,
    pub rules: RuleSet<Rule>,
}
