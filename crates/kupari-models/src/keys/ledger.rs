//! The ledger's rules for keys, seals and evidence.

use super::rules::{Model, Rule::*};
use super::state::{Account, KeyPhase::*, advance_phases};
use crate::search::require;

impl Model {
    /// Returns `None` if the seal would exceed `generation_count`.
    pub fn start_seal(&self, account: &mut Account) -> Option<()> {
        if !account.is_sealing && !account.is_closed {
            account.generation += 1;
            require(account.generation < self.generation_count)?;
            account.generation_keys[usize::from(account.generation)] = account.get_active_key();
            account.is_sealing = true;
        }
        Some(())
    }

    pub fn finish_seal(&self, account: &mut Account) {
        (account.is_sealing, account.has_candidate) = (false, false);
        advance_phases(&mut account.key_phases, Frozen, Sealed);
        if !self.rules.contains(LaterSealKeepsExpiry) {
            advance_phases(&mut account.key_phases, Expired, Sealed);
        }
    }

    pub fn freeze_key(&self, account: &mut Account, key: u8) -> Option<()> {
        let active_key = account.get_active_key()?;
        self.rules.require(FreezeNamesKeyVersion, key == active_key)?;
        account.shares_owner_key &= !self.rules.contains(FreezeSeparatesOwnerKey);
        account.has_candidate &= self.rules.contains(FreezeKeepsRunningSeal);
        account.is_closed &= self.rules.contains(FreezeKeepsAccountClosed);
        let is_rate_limited =
            account.is_request_rate_limited && !self.rules.contains(FreezeIgnoresRequestInterval);
        if self.rules.contains(FreezeStartsSeal) && !is_rate_limited {
            self.start_seal(account)?;
        }
        account.key_phases[usize::from(active_key)] =
            if account.is_sealing { Frozen } else { Sealed };
        if account.is_sealing && self.rules.contains(FreezeUnbindsNextGeneration) {
            account.generation_keys[usize::from(account.generation)] = None;
        }
        Some(())
    }

    pub fn replace_key(&self, account: &mut Account, key: u8) -> Option<()> {
        self.rules.require(ReplacementNeedsFreeze, account.get_active_key().is_none())?;
        self.rules.require(ReplacementNamesKeyVersion, key == account.key_version + 1)?;
        (account.key_version, account.key_phases[usize::from(key)]) = (key, Active);
        if !account.is_closed {
            account.generation_keys[usize::from(account.generation)] = Some(key);
        }
        Some(())
    }

    /// Returns whether members or a seal take a header that `key` signs now.
    pub fn can_pay(&self, account: &Account, key: u8) -> bool {
        let Some(generation) = account.get_paying_generation() else { return false };
        match self.rules.removed {
            Some(HeaderNeedsKeyOfGeneration) => account.key_phases[usize::from(key)] != Unused,
            Some(SealTakesHeadersOfFrozenKey) if account.get_active_key() != Some(key) => false,
            _ => account.generation_keys[usize::from(generation)] == Some(key),
        }
    }

    /// Returns whether two conflicting headers of `generation` that `key` signs slash the account.
    pub fn is_evidence(&self, account: &Account, generation: u8, key: u8) -> bool {
        let is_bound = account.generation_keys[usize::from(generation)] == Some(key);
        (is_bound || !self.rules.contains(EvidenceNeedsKeyOfGeneration))
            && match account.key_phases[usize::from(key)] {
                Unused => false,
                Active | Frozen => true,
                Sealed => self.rules.contains(EvidenceOutlastsSeal),
                Expired => !self.rules.contains(EvidenceExpires),
            }
    }

    /// Returns whether `key` may vote, close the account, or replace a key.
    pub fn is_owner(&self, account: &Account, key: u8) -> bool {
        key == 0 && account.shares_owner_key
            || account.get_active_key() == Some(key)
                && !self.rules.contains(OnlyOwnerControlsAccount)
    }
}
