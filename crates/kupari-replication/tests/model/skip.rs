//! An honest payer whose disks can all be restored from a backup, among four members.
//!
//! The payer forgets its own locks, so it is the one fault that four members tolerate, and any two
//! of the three other members certify a header. A signed header may reach any endorser at any later
//! time, and a certificate may reach the payer at any later time or never, so both can be hidden.
//! A batch has one payment, which is also the most that a skip must cover.

use stateright::{Model, Property};

use crate::{SAFETY, assert_safe, assert_unsafe};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    /// After a recovery, payments wait for a certified skip.
    SkipAfterRecovery,
    /// That skip uses up the sequence numbers of the largest batch.
    SkipCoversLargestBatch,
    /// It was created after the recovery. A pending skip from the backup does not count.
    SkipIsFresh,
    /// A failover before that skip is certified does not end the recovery.
    RecoverySurvivesFailover,
    /// After an ordinary failover, payments wait for a certified skip too.
    SkipAfterFailover,
    /// A restored header is signed only if q - 1 reports show no other header at its index.
    ReportsBeforeSigning,
}

/// An index into [`State::headers`].
type HeaderId = usize;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Header {
    parent: HeaderId,
    index: u8,
    last_sequence: u8,
    is_payment: bool,
    is_signed: bool,
    endorsement_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Disk {
    head: HeaderId,
    pending: Option<HeaderId>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    /// Every header that was ever built. The first is the certified skip that opens the chain.
    headers: Vec<Header>,
    /// The highest header that each other member has endorsed, sorted because they are alike.
    locks: [HeaderId; 3],
    disk: Disk,
    backup: Disk,
    is_recovering: bool,
    awaits_reports: bool,
    /// The current leader has not had a skip of its own certified.
    awaits_skip: bool,
    is_pending_own: bool,
    restore_count: u8,
    failover_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Adds a header to the leader's log, uncommitted.
    Build,
    /// Commits the pending header, then signs it.
    Sign,
    Endorse {
        endorser: usize,
        header: HeaderId,
    },
    LearnCertificate(HeaderId),
    BackUp,
    Restore,
    CollectReports {
        silent_endorser: usize,
    },
    /// Elects a voter as leader, whose log may lack an uncommitted header.
    FailOver {
        drops_pending: bool,
    },
}

struct SkipModel {
    removed_guard: Option<Guard>,
    /// The number of honest endorsements in a certificate, besides the payer's.
    honest_endorser_count: u8,
}

const MAX_HEADERS: usize = 6;
const MAX_RESTORES: u8 = 2;
const MAX_FAILOVERS: u8 = 1;

impl State {
    fn iter_signed_payments(&self) -> impl Iterator<Item = &Header> {
        self.headers.iter().filter(|header| header.is_payment && header.is_signed)
    }

    fn is_slashable(&self) -> bool {
        self.iter_signed_payments().enumerate().any(|(count, first)| {
            (self.iter_signed_payments().take(count)).any(|second| {
                first.index == second.index || first.last_sequence == second.last_sequence
            })
        })
    }

    fn apply_certificate(&mut self, header: HeaderId) {
        if self.headers[header].index <= self.headers[self.disk.head].index {
            return;
        }
        if self.disk.pending == Some(header) && self.is_pending_own {
            (self.awaits_skip, self.is_recovering) = (false, false);
        }
        self.disk = Disk { head: header, pending: None };
        self.is_pending_own = false;
    }
}

impl SkipModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn is_certified(&self, state: &State, header: HeaderId) -> bool {
        header == 0 || state.headers[header].endorsement_count >= self.honest_endorser_count
    }

    fn build_header(&self, state: &mut State) -> Option<()> {
        (state.disk.pending.is_none()
            && !state.awaits_reports
            && state.headers.len() < MAX_HEADERS)
            .then_some(())?;
        let head = state.headers[state.disk.head];
        let is_payment = !state.awaits_skip;
        let uses_sequence =
            is_payment || (state.is_recovering && self.has_guard(Guard::SkipCoversLargestBatch));
        state.disk.pending = Some(state.headers.len());
        state.is_pending_own = true;
        state.headers.push(Header {
            parent: state.disk.head,
            index: head.index + 1,
            last_sequence: head.last_sequence + u8::from(uses_sequence),
            is_payment,
            ..Header::default()
        });
        Some(())
    }

    fn restore_backup(&self, state: &mut State) -> Option<()> {
        (state.restore_count < MAX_RESTORES).then(|| state.restore_count += 1)?;
        state.disk = state.backup;
        state.is_recovering = true;
        state.awaits_reports = self.has_guard(Guard::ReportsBeforeSigning);
        state.awaits_skip = self.has_guard(Guard::SkipAfterRecovery);
        let is_skip_pending =
            state.disk.pending.is_some_and(|header| !state.headers[header].is_payment);
        state.is_pending_own = is_skip_pending && !self.has_guard(Guard::SkipIsFresh);
        Some(())
    }

    /// Merges two members' cuts, and replaces the pending header by a different one that they hold.
    fn collect_reports(&self, state: &mut State, silent_endorser: usize) -> Option<()> {
        std::mem::take(&mut state.awaits_reports).then_some(())?;
        let reports = state
            .locks
            .into_iter()
            .enumerate()
            .filter(|&(endorser, _)| endorser != silent_endorser);
        let reports: Vec<_> = reports.map(|(_, lock)| lock).collect();
        reports.iter().for_each(|&lock| state.apply_certificate(state.headers[lock].parent));
        let is_other = |lock: HeaderId| {
            state.headers[lock].index > state.headers[state.disk.head].index
                && Some(lock) != state.disk.pending
        };
        if let Some(lock) = reports.into_iter().find(|&lock| is_other(lock)) {
            (state.disk.pending, state.is_pending_own) = (Some(lock), false);
        }
        Some(())
    }

    fn fail_over(&self, state: &mut State, drops_pending: bool) -> Option<()> {
        (state.failover_count < MAX_FAILOVERS).then(|| state.failover_count += 1)?;
        if drops_pending {
            let header = state.disk.pending.take()?;
            (state.is_pending_own && !state.headers[header].is_signed).then_some(())?;
        }
        state.is_pending_own = false;
        state.awaits_skip |= self.has_guard(Guard::SkipAfterFailover);
        state.is_recovering &= self.has_guard(Guard::RecoverySurvivesFailover);
        Some(())
    }
}

impl Model for SkipModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { headers: vec![Header::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Build, Action::Sign, Action::BackUp, Action::Restore]);
        actions.extend([false, true].map(|drops_pending| Action::FailOver { drops_pending }));
        actions.extend((0..3).map(|silent_endorser| Action::CollectReports { silent_endorser }));
        for header in (0..state.headers.len()).filter(|&header| state.headers[header].is_signed) {
            actions.extend((0..3).map(|endorser| Action::Endorse { endorser, header }));
            actions.extend(
                self.is_certified(state, header).then_some(Action::LearnCertificate(header)),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Build => self.build_header(&mut next)?,
            Action::Sign => next.headers[state.disk.pending?].is_signed |= !state.awaits_reports,
            Action::Endorse { endorser, header } => {
                (state.headers[header].index > state.headers[state.locks[endorser]].index)
                    .then_some(())?;
                next.locks[endorser] = header;
                next.locks.sort_unstable();
                let count = &mut next.headers[header].endorsement_count;
                *count = self.honest_endorser_count.min(*count + 1);
            }
            Action::LearnCertificate(header) => next.apply_certificate(header),
            Action::BackUp if state.restore_count < MAX_RESTORES => next.backup = state.disk,
            Action::BackUp => return None,
            Action::Restore => self.restore_backup(&mut next)?,
            Action::CollectReports { silent_endorser } => {
                self.collect_reports(&mut next, silent_endorser)?
            }
            Action::FailOver { drops_pending } => self.fail_over(&mut next, drops_pending)?,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.is_slashable()),
            Property::sometimes(
                "payments resume past a forgotten batch",
                |model: &Self, state: &State| {
                    let is_forgotten =
                        |header: &Header| header.endorsement_count < model.honest_endorser_count;
                    state.iter_signed_payments().next().is_some_and(is_forgotten)
                        && state.iter_signed_payments().any(|header| !is_forgotten(header))
                },
            ),
        ]
    }
}

fn create_payer(removed_guard: Option<Guard>) -> SkipModel {
    SkipModel { removed_guard, honest_endorser_count: 2 }
}

#[test]
fn restored_payer_is_never_slashable() {
    assert_safe(create_payer(None));
}

/// One member that endorses both branches, on top of the payer's forgotten locks, is one fault more
/// than four members tolerate.
#[test]
fn restored_payer_is_slashable_beyond_the_fault_bound() {
    assert_unsafe(SkipModel { removed_guard: None, honest_endorser_count: 1 });
}

#[test]
fn finds_bug_without_skip_after_recovery() {
    assert_unsafe(create_payer(Some(Guard::SkipAfterRecovery)));
}

#[test]
fn finds_bug_without_skip_covers_largest_batch() {
    assert_unsafe(create_payer(Some(Guard::SkipCoversLargestBatch)));
}

#[test]
fn finds_bug_without_skip_is_fresh() {
    assert_unsafe(create_payer(Some(Guard::SkipIsFresh)));
}

#[test]
fn finds_bug_without_recovery_survives_failover() {
    assert_unsafe(create_payer(Some(Guard::RecoverySurvivesFailover)));
}

#[test]
fn finds_bug_without_skip_after_failover() {
    assert_unsafe(create_payer(Some(Guard::SkipAfterFailover)));
}

#[test]
fn finds_bug_without_reports_before_signing() {
    assert_unsafe(create_payer(Some(Guard::ReportsBeforeSigning)));
}
