//! The state of the account. A node key is identified by its version.

use super::rules::{MAX_GENERATION_COUNT, Violation};

/// The phases of a node key, in order.
#[derive(Clone, Copy, Default, Hash, PartialEq, PartialOrd)]
pub enum KeyPhase {
    #[default]
    Unused,
    Active,
    /// The seal of its freeze runs.
    Frozen,
    Sealed,
    /// One closing window has followed that seal.
    Expired,
}

pub type KeyPhases = [KeyPhase; 8];

pub fn advance_phases(phases: &mut KeyPhases, from: KeyPhase, to: KeyPhase) {
    phases.iter_mut().filter(|phase| **phase == from).for_each(|phase| *phase = to);
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Account {
    /// Node key 0 is still the owner key.
    pub shares_owner_key: bool,
    pub key_version: u8,
    pub key_phases: KeyPhases,
    /// The count of seals that have started. A running seal ends the generation before this one.
    pub generation: u8,
    pub generation_keys: [Option<u8>; MAX_GENERATION_COUNT],
    pub is_sealing: bool,
    pub has_candidate: bool,
    pub is_request_rate_limited: bool,
    /// The account is closing or closed.
    pub is_closed: bool,
}

impl Account {
    pub fn get_active_key(&self) -> Option<u8> {
        (self.key_phases[usize::from(self.key_version)] == KeyPhase::Active)
            .then_some(self.key_version)
    }

    /// Returns the generation in which members endorse, or a seal takes candidates.
    pub fn get_paying_generation(&self) -> Option<u8> {
        (self.is_sealing || !self.is_closed).then(|| self.generation - u8::from(self.is_sealing))
    }
}

#[derive(Clone, Copy, Default, Hash)]
pub struct State {
    pub account: Account,
    pub stolen_key_set: u8,
    /// The sender of a transaction that waits in the mempool or in an upload.
    pub queued_sender: Option<u8>,
    /// The signer of a header whose certificate is hidden.
    pub saved_header_key: Option<u8>,
    pub has_report: bool,
    /// Specification only, like the next fields: the phases that follow from the owner's intent.
    pub expected_phases: KeyPhases,
    /// By key, the first generation that begins after its freeze.
    pub generation_limits: [Option<u8>; 8],
    /// The generation and key of the latest saved header, of which a rival may exist.
    pub last_payment: Option<(u8, u8)>,
    pub has_closed: bool,
    pub violation: Option<Violation>,
}
