//! The coordinated restart that changes the header format.
//!
//! The rules are in `journal/decisions/format-migration.md`.

use super::actions::Step;
use super::headers::{CHAINS, PARENTS, get_index, is_prefix};
use super::properties::Violation::{self, *};
use super::rules::{Model, Rule::*};
use super::state::{MEMBER_COUNT, State};
use crate::search::{ensure, has_bit, require};

/// An honest payer has signed this header in the old format before the migration.
const PENDING_HEADER: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Payer {
    Honest,
    /// Is honest, but has lost its pending header in a rollback.
    RolledBack,
    Byzantine,
}

#[derive(Clone, Copy, Debug)]
pub struct Migration {
    /// The bit set of old-format headers. It has header 0 if the account is in the genesis file.
    pub old_format_set: u8,
    pub payer: Payer,
}

impl Model {
    pub fn is_old_format(&self, header: u8) -> bool {
        self.migration.is_some_and(|migration| has_bit(migration.old_format_set, header.into()))
    }

    fn has_old_parent(&self, header: u8) -> bool {
        self.is_old_format(PARENTS[usize::from(header)])
    }

    pub fn migrate_data(&self, state: &mut State) -> Option<()> {
        require(!std::mem::replace(&mut state.is_migrated, true))?;
        for member in &mut state.members {
            match self.rules.removed {
                Some(MigrationKeepsLocks) => member.tip = member.head,
                Some(MigrationKeepsAbstention) => member.abstains_until_epoch = 0,
                Some(MigrationKeepsSealStart) => member.has_seen_seal = false,
                Some(OldCertificateStaysValid) => member.shares.fill(0),
                _ => {}
            }
        }
        let rule =
            if state.has_seal_ended { MigrationKeepsReserve } else { MigrationKeepsCandidates };
        if !self.rules.contains(rule) {
            state.candidates = 0;
        }
        Some(())
    }

    /// Requires that the payer signs `last`, and that a member with the lock `tip` takes the format
    /// of `last` and of each unlocked ancestor in `epoch`.
    pub fn validate_formats(&self, state: &State, tip: u8, last: u8, epoch: u8) -> Option<()> {
        let Some(migration) = self.migration else { return Some(()) };
        let abandons_header = migration.payer == Payer::Honest && !is_prefix(PENDING_HEADER, last);
        self.rules.require(PayerFinishesOldHeader, !abandons_header)?;
        let header_set = CHAINS[usize::from(last)] & !CHAINS[usize::from(tip)] | 1 << last;
        for &header in self.headers.iter().filter(|&&header| has_bit(header_set, header.into())) {
            if !state.is_migrated {
                require(self.is_old_format(header) && self.has_old_parent(header))?;
            } else if self.is_old_format(header) {
                self.rules.require(OldHeaderNeedsOldParent, self.has_old_parent(header))?;
                require(epoch == 0 || self.rules.contains(OldHeaderIsValidInEveryEpoch))?;
                require(get_index(header) > 1 || self.rules.contains(EmptyChainIsOldFormat))?;
            }
        }
        Some(())
    }

    /// Returns whether the honest members alone can certify `header` in the current epoch.
    fn can_certify_header(&self, mut state: State, header: u8) -> bool {
        let epoch = state.epoch;
        state.is_byzantine_silent = true;
        for index in 0..MEMBER_COUNT {
            self.advance_view(&mut state, index, epoch);
            self.run_step(&mut state, index, Step::Sign { header, epoch });
        }
        self.has_certificate(&state, header, epoch)
    }

    pub fn check_migration(&self, state: &State) -> Result<(), Violation> {
        let Some(migration) = self.migration.filter(|_| state.is_migrated) else { return Ok(()) };
        let headers = self.headers.iter().copied();
        for header in headers.clone().filter(|&header| has_bit(state.saved, header.into())) {
            ensure(!self.is_old_format(header) || self.has_old_parent(header), FormatRegresses)?;
        }
        // A header that is no skip continues its parent's session, so two such siblings are fraud.
        let is_evidence = |header: u8| {
            let is_skip = !self.is_old_format(header) && self.rules.contains(FirstNewHeaderIsSkip);
            !is_skip && state.members.iter().any(|member| member.shares[usize::from(header)] != 0)
        };
        let is_slashed = is_evidence(1) && is_evidence(2);
        ensure(migration.payer == Payer::Byzantine || !is_slashed, HonestPayerSlashed)?;
        let mut new_headers = headers.filter(|&header| !self.is_old_format(header));
        ensure(
            migration.payer != Payer::Honest
                || new_headers.any(|header| self.can_certify_header(*state, header)),
            HonestPayerNeedsSeal,
        )
    }
}
