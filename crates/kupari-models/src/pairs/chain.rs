//! The member's payment chain, and what a leader may write and show.

use super::log::{Kind, Log, Position, Term};
use super::rules::{Model, Rule};
use super::state::{Node, Role};
use crate::search::require;

pub const HEADERS: [Kind; 2] = [Kind::EmptyHeader, Kind::PaymentHeader];

/// A non-opening header, identified by the log entry that built it.
#[derive(Clone, Copy, Default, Hash, PartialEq)]
pub struct Header {
    pub position: Position,
    pub is_paid: bool,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Chain {
    pub head: Header,
    pub session: Option<Term>,
    /// The latest header of `session`.
    pub signed: Option<Header>,
    /// A header that an opening header displaced. A seal that drops the latter may execute it.
    displaced: Option<Header>,
}

impl Chain {
    pub fn apply_header(&mut self, header: Header) {
        self.head = Header { is_paid: self.head.is_paid || header.is_paid, ..header };
        self.displaced = None;
    }

    pub fn seal(&mut self, executes_displaced: bool) -> Option<()> {
        if executes_displaced {
            self.apply_header(self.displaced?);
        }
        *self = Self { head: self.head, ..Self::default() };
        Some(())
    }
}

impl Model {
    /// A split opening header is this action not occurring before a seal.
    pub fn open_session(&self, node: &mut Node, chain: &mut Chain) -> Option<()> {
        require(node.is_leader() && !has_open_session(node, chain))?;
        let term = node.log.get_position().term;
        if self.lacks_head(node, chain) && node.log.get_last_kind()? != Kind::Rollback {
            node.log.push(term, Kind::Rollback);
        }
        let head = chain.head.position;
        let uncertified = chain.signed.take().filter(|header| header.position != head);
        chain.displaced = uncertified.or(chain.displaced);
        chain.session = Some(term);
        node.process.session = chain.session;
        Some(())
    }

    pub fn lacks_head(&self, node: &Node, chain: &Chain) -> bool {
        self.has_rule(Rule::ChainRevealsRollback)
            && !node.log.contains_position(chain.head.position)
    }

    pub fn may_write(&self, node: &Node, chain: &Chain, kind: Kind) -> bool {
        let lacks_all = |kinds: &[Kind]| node.log.find_last(kinds).length == 0;
        let is_queued = lacks_all(&[Kind::Cancellation, Kind::PaymentHeader]);
        match kind {
            Kind::Cancellation => is_queued,
            Kind::EmptyHeader => has_open_session(node, chain),
            Kind::PaymentHeader => {
                is_queued
                    && has_open_session(node, chain)
                    && self.check_rule(Rule::RollbackHoldsQueue, lacks_all(&[Kind::Rollback]))
            }
            Kind::LockX | Kind::LockY => {
                lacks_all(&[Kind::LockX, Kind::LockY])
                    && self.check_rule(Rule::RollbackAbstains, lacks_all(&[Kind::Rollback]))
            }
            _ => true,
        }
    }

    /// Returns whether the last entry of the committed `prefix` may leave the member.
    pub fn may_show(&self, node: &Node, chain: &Chain, prefix: &Log) -> bool {
        let head = chain.head.position;
        let is_certified = |length| node.log.contains_position(head) && length <= head.length;
        let recovery = node.log.find_last(&[Kind::Recovery, Kind::Rollback]);
        let is_recovered = recovery.length == 0 || is_certified(recovery.length);
        let is_paired = node.process.role == Role::PairedLeader;
        // After a detected rollback, the certified totals reveal a forgotten payment.
        let is_known_paid = node.log.has_kind(Kind::Rollback) && chain.head.is_paid;
        match prefix.get_last_kind() {
            Some(Kind::Event | Kind::LockX) => true,
            Some(Kind::Cancellation) if is_known_paid => false,
            Some(Kind::Acceptance | Kind::Cancellation) => {
                let is_protected = is_paired || is_certified(prefix.length);
                self.check_rule(Rule::SoleAnswerNeedsHeader, is_protected)
                    && self.check_rule(Rule::RecoveryAnswerNeedsHeader, is_recovered)
            }
            _ => false,
        }
    }
}

fn has_open_session(node: &Node, chain: &Chain) -> bool {
    chain.session.is_some() && node.process.session == chain.session
}

/// Returns the last committed header. A detected rollback voids the headers before it.
pub fn find_signable_header(node: &Node, chain: &Chain) -> Option<Header> {
    require(has_open_session(node, chain))?;
    let log = node.get_committed_log();
    let void_length = node.log.find_last(&[Kind::Rollback]).length;
    let position = log.find_last(&HEADERS);
    require(
        position.length > void_length && position > chain.signed.unwrap_or(chain.head).position,
    )?;
    Some(Header { position, is_paid: log.find_last(&[Kind::PaymentHeader]).length > void_length })
}
