//! An honest member starts new nodes with a new key, while its old nodes still run.
//!
//! Both vote as member 0. The rules are in `journal/decisions/owner-keys.md`.

use super::actions::{Action, Step};
use super::headers::{PARENTS, get_index};
use super::rules::{Model, Rule::*};
use super::state::{Member, State, get_first_live_epoch};
use crate::search::has_bit;

impl Model {
    pub fn list_key_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if let Some(Member { view_epoch, .. }) = state.old_nodes {
            for epoch in get_first_live_epoch(view_epoch)..=view_epoch {
                actions.extend(
                    self.headers.iter().map(|&header| Action::SignWithFrozenKey { header, epoch }),
                );
            }
        } else if self.has_key_replacement {
            for view_epoch in state.members[0].view_epoch..=state.epoch {
                actions.extend(
                    [1, 2]
                        .map(|min_fresh_index| Action::ReplaceKey { view_epoch, min_fresh_index }),
                );
            }
        }
    }

    pub fn replace_key(&self, state: &mut State, view_epoch: u8, min_fresh_index: u8) {
        self.advance_view(state, 0, view_epoch);
        let Member { has_stopped, head, tip, has_seen_seal, .. } = state.members[0];
        state.old_nodes =
            Some(Member { view_epoch, has_stopped, head, tip, has_seen_seal, ..Member::default() });
        self.roll_back_member(state, 0);
        let member = &mut state.members[0];
        for &header in self.headers.iter().filter(|&&header| get_index(header) < min_fresh_index) {
            member.fresh_headers &= !(1 << header);
        }
        state.headers_after_freeze = member.fresh_headers;
        if !self.rules.contains(NewKeyAbstains) {
            member.abstains_until_epoch = 0;
        }
    }

    /// A node endorses a header only once its view includes the block that the header names.
    pub fn sign_with_frozen_key(&self, state: &mut State, header: u8, epoch: u8) -> Option<()> {
        let is_after_freeze = |header: u8| has_bit(state.headers_after_freeze, header.into());
        let parent = PARENTS[usize::from(header)];
        let head_proves_block = !self.rules.contains(ViewIncludesNamedBlock)
            && is_after_freeze(parent)
            && self.is_certified(state, parent, state.old_nodes?.view_epoch);
        let has_seen_freeze = is_after_freeze(header) && !head_proves_block;
        self.rules.require(FrozenKeyStopsSigning, !has_seen_freeze)?;
        let new_nodes = std::mem::replace(&mut state.members[0], state.old_nodes?);
        self.run_step(state, 0, Step::Sign { header, epoch })?;
        let old_nodes = std::mem::replace(&mut state.members[0], new_nodes);
        state.old_nodes = Some(Member { shares: Default::default(), ..old_nodes });
        state.members[0].shares[usize::from(header)] |= 1 << epoch;
        Some(())
    }
}
