//! The rules of an honest endorser.

use super::*;
use crate::safety::config::WINDOW;

impl State {
    pub fn get_view_generation(&self, member_index: usize) -> u8 {
        let view_height = self.members[member_index].view_height;
        (0..=self.ledger.generation)
            .rfind(|&generation| self.get_start_height(generation) <= view_height)
            .expect("generation 0 starts at height 0")
    }

    pub fn has_seen_seal(&self, member_index: usize, generation: u8) -> bool {
        let seal_height = self.get_generation(generation).seal_height;
        seal_height.is_some_and(|height| height <= self.members[member_index].view_height)
    }

    /// A chain of several new headers is endorsed one header at a time.
    pub fn can_endorse(&self, config: &Config, member_index: usize, header: &Header) -> bool {
        let member = &self.members[member_index];
        let satisfies_rule = |rule, condition: bool| condition || !config.has_rule(rule);
        let is_valid_payment = |session| {
            satisfies_rule(RequireCertifiedOpening, self.is_on_chain(session, member.head))
                && satisfies_rule(
                    RequireParentSession,
                    header.session == self.get_header(header.parent).session,
                )
                && header.last_sequence > member.sequence_floor
        };
        satisfies_rule(ExtendLockedChain, header.parent == member.locked_tip)
            && self.is_on_chain(member.head, header.parent)
            && self.is_on_chain(header.parent, member.locked_tip)
            && member.abstains_until.is_none()
            && satisfies_rule(
                RequireSeenGeneration,
                header.generation <= self.get_view_generation(member_index),
            )
            && satisfies_rule(StopOnSeal, !self.has_seen_seal(member_index, header.generation))
            && satisfies_rule(
                LimitWindow,
                header.index <= self.get_header(member.head).index + WINDOW,
            )
            && satisfies_rule(EndorseOnlyFunded, header.outflow <= config.get_total_funds())
            && satisfies_rule(RequireSeenBlock, header.named_block <= member.view_height)
            && (header.kind == Kind::Opening
                || header.kind == Kind::Payment && header.session.is_some_and(is_valid_payment))
    }

    pub fn endorse_header(&mut self, config: &Config, member_index: usize, id: HeaderId) {
        let header = *self.get_header(id);
        let member = &mut self.members[member_index];
        member.locked_tip = id;
        member.shares |= 1 << id;
        if config.has_sequence_floor && header.kind == Kind::Payment {
            member.sequence_floor = header.last_sequence;
        }
    }

    pub fn can_apply_head(&self, config: &Config, member_index: usize, id: HeaderId) -> bool {
        self.get_rank(config, id) > self.get_rank(config, self.members[member_index].head)
    }

    /// Applies the certified or ledger-signed header `id` if it is later than the member's head.
    pub fn apply_head(&mut self, config: &Config, member_index: usize, id: HeaderId) {
        if !self.can_apply_head(config, member_index, id) {
            return;
        }
        let header = *self.get_header(id);
        let is_locked = self.is_on_chain(id, self.members[member_index].locked_tip);
        let member = &mut self.members[member_index];
        member.head = id;
        if !is_locked || !config.has_rule(KeepDescendantLocks) {
            member.locked_tip = id;
        }
        let is_exempt = header.kind == Kind::LedgerHead && !config.has_rule(RequireLaterGeneration);
        if member.abstains_until.is_some_and(|height| header.named_block >= height || is_exempt) {
            member.abstains_until = None;
            self.send_report(config, member_index);
        }
    }

    pub fn advance_view(&mut self, config: &Config, member_index: usize, height: u8) {
        let had_seen_seal = self.has_seen_seal(member_index, self.ledger.generation);
        self.members[member_index].view_height = height;
        if config.has_rule(MergeLedgerHead) {
            let generation = self.get_generation(self.get_view_generation(member_index));
            self.apply_head(config, member_index, generation.first_head);
        }
        if !had_seen_seal {
            self.send_report(config, member_index);
        }
    }

    /// Records the member's report if it has seen the current seal and the ledger would count it.
    fn send_report(&mut self, config: &Config, member_index: usize) {
        let Member { head, locked_tip, abstains_until, .. } = self.members[member_index];
        if self.has_seen_seal(member_index, self.ledger.generation)
            && self.is_sealing()
            && (abstains_until.is_none() || !config.has_rule(IgnoreAbstainerReport))
        {
            self.members[member_index].report = Some(Report { head, locked_tip });
        }
    }

    /// Erases the member's disk and view. It learns the ledger's height; an empty block follows.
    pub fn lose_disk(&mut self, config: &Config, member_index: usize) {
        let required_height = self.ledger.height + u8::from(config.has_rule(RequireLaterBlock));
        let Member { shares, report, .. } = self.members[member_index];
        self.members[member_index] = Member {
            abstains_until: config.has_rule(AbstainAfterDiskLoss).then_some(required_height),
            shares,
            report,
            has_lost_disk: true,
            ..Member::default()
        };
        self.ledger.height += 1;
        self.ledger.recovery_heights |= 1 << self.ledger.height;
    }
}
