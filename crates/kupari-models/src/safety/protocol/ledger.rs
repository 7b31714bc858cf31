//! The rules of the ledger.

use super::*;

impl State {
    pub fn get_generation(&self, generation: u8) -> Generation {
        self.ledger.generations[usize::from(generation)]
    }

    pub fn get_start_height(&self, generation: u8) -> u8 {
        self.get_header(self.get_generation(generation).first_head).named_block
    }

    /// Returns the bit set of member indexes that satisfy `predicate`.
    pub fn select_members(&self, predicate: impl Fn(&Member) -> bool) -> u32 {
        (0..MAX_MEMBERS).map(|index| u32::from(predicate(&self.members[index])) << index).sum()
    }

    /// Returns the bit set of the honest members.
    pub fn get_committee(&self) -> u32 {
        (1 << self.member_count) - 1
    }

    pub fn get_voters(&self) -> u32 {
        self.get_committee() & self.select_members(|member| member.abstains_until.is_none())
    }

    pub fn get_reporters(&self) -> u32 {
        self.select_members(|member| member.report.is_some())
    }

    pub fn is_sealing(&self) -> bool {
        self.get_generation(self.ledger.generation).seal_height.is_some()
            && self.ledger.released.is_none()
    }

    pub fn start_seal(&mut self) {
        let ledger = &mut self.ledger;
        ledger.height += 1;
        ledger.generations[usize::from(ledger.generation)].seal_height = Some(ledger.height);
    }

    /// Merges the reports of the honest members in the bit set `reporters`.
    pub fn merge_reports(&self, config: &Config, reporters: u32) -> SealInput {
        let mut input = SealInput { head: self.ledger.head, headers: 0, funds: config.deposit };
        for report in
            iter_bits(reporters).filter_map(|index| self.members[usize::from(index)].report)
        {
            let tip = self.get_header(report.locked_tip);
            let is_higher = self.get_rank(config, report.head) > self.get_rank(config, input.head);
            if is_higher && config.has_rule(TakeHighestHead) {
                input.head = report.head;
            }
            if config.has_rule(ReportLocks) {
                input.headers |= tip.chain;
            }
            // A member's cut contains the incoming payment if its locked chain spends it.
            if tip.outflow > config.deposit && config.has_rule(ReportInflow) {
                input.funds = config.get_total_funds();
            }
        }
        input
    }

    /// Returns the funded headers that descend from `head` through payment headers only.
    pub fn get_executable(&self, config: &Config, head: HeaderId, funds: u8) -> HeaderSet {
        let mut executable = 0;
        for id in head + 1..self.header_count {
            let header = self.get_header(id);
            if (header.parent == head || has_bit(executable, header.parent))
                && (header.kind == Kind::Payment || !config.has_rule(DropOpenings))
                && (header.outflow <= funds || !config.has_rule(ExecuteOnlyFunded))
            {
                executable |= 1 << id;
            }
        }
        executable
    }

    pub fn decide_seal(&self, config: &Config, input: SealInput) -> SealOutcome {
        let candidates = input.headers & self.get_executable(config, input.head, input.funds);
        let Some(tip) = iter_bits(candidates).max_by_key(|&id| self.get_header(id).index) else {
            return SealOutcome::Execute { tip: input.head };
        };
        if !self.has_fork(candidates) || !config.has_rule(ReserveFork) {
            return SealOutcome::Execute { tip };
        }
        let reserved = if config.has_rule(ReserveLargestOutflow) { candidates } else { 1 << tip };
        let outflow = iter_bits(reserved).map(|id| self.get_header(id).outflow).fold(0, u8::max);
        SealOutcome::Slash(Reserve { sealed_head: input.head, outflow })
    }

    pub fn finish_seal(&mut self, config: &Config, outcome: SealOutcome, purpose: SealPurpose) {
        let (head, reserve) = match outcome {
            SealOutcome::Execute { tip } => (tip, None),
            SealOutcome::Slash(reserve) => (reserve.sealed_head, Some(reserve)),
        };
        self.ledger.head = head;
        self.ledger.reserve = reserve.or(self.ledger.reserve);
        if config.has_rule(MatchReportGeneration) {
            self.members.iter_mut().for_each(|member| member.report = None);
        }
        if purpose == SealPurpose::Close || reserve.is_some() && config.has_rule(CloseAfterFork) {
            // An incoming payment that the seal did not see is released when it appears.
            let retained = reserve.map_or(self.get_header(head).outflow, |reserve| reserve.outflow);
            self.ledger.released = Some(config.get_total_funds().saturating_sub(retained));
            if reserve.is_none() {
                // Closing signs a ledger head too. The block that shows it stops its generation.
                self.start_generation(config);
                let Ledger { generation, height, .. } = self.ledger;
                self.ledger.generations[usize::from(generation)].seal_height = Some(height);
            }
        } else {
            self.start_generation(config);
        }
    }

    fn start_generation(&mut self, config: &Config) {
        self.ledger.height += 1;
        self.ledger.generation += 1;
        let mut header = self.build_child(self.ledger.head, Kind::LedgerHead, config.seal_gap);
        header.named_block = self.ledger.height;
        header.session = header.session.filter(|_| !config.has_rule(OpenAfterSeal));
        self.ledger.head = self.add_header(header);
        self.ledger.generations[usize::from(self.ledger.generation)].first_head = self.ledger.head;
    }

    /// Returns whether a certificate for header `id` can claim the reserve.
    pub fn can_claim_reserve(&self, id: HeaderId) -> bool {
        self.ledger.reserve.is_some_and(|reserve| {
            let is_closed = self.ledger.released.is_some();
            let head = if is_closed { self.ledger.head } else { reserve.sealed_head };
            id != head
                && self.is_on_chain(head, id)
                && self.get_header(id).outflow <= reserve.outflow
        })
    }

    pub fn claim_reserve(&mut self, config: &Config, id: HeaderId) {
        self.ledger.head = id;
        if !config.has_rule(KeepReserveAfterClaim) {
            self.ledger.reserve = None;
            self.ledger.released = Some(config.get_total_funds() - self.get_header(id).outflow);
        }
    }
}
