//! Converts what earlier releases stored.
//!
//! An old snapshot is converted once, when it is decoded. A field that it lacks keeps its value
//! from `MemberState::new`, so a new field needs no change here.

mod abstention;
pub(crate) mod failed_ids;
pub(crate) mod feed_correction;
pub(crate) mod record;
mod uncommitted_failures;
mod v2;
mod v3;
mod v7;

use std::io;

use borsh::BorshDeserialize;
use kupari_types::Membership;
use kupari_types::ledger::Lineage;

use crate::chain::released::keep_headers;
use crate::history::HistoryEntry;
use crate::migration::record::MigrationRecord;
use crate::state::MemberState;
use crate::step::Step;

/// Consumes the state in a snapshot of `version`, which is 2 to 7.
pub(crate) fn read_state(
    membership: &Membership,
    version: u32,
    bytes: &mut &[u8],
) -> io::Result<MemberState> {
    match version {
        2 => Ok(v2::State::deserialize(bytes)?.migrate(membership)),
        3 => Ok(v3::State::deserialize(bytes)?.migrate(membership)),
        _ => v7::read_state(membership, version, bytes),
    }
}

/// Records what an earlier release has left to its first successor. Each new leader calls it, with
/// the `uncommitted_entries` that its log adds to the history.
pub(crate) fn upgrade_state(step: &mut Step, uncommitted_entries: &[HistoryEntry]) {
    uncommitted_failures::reopen_failures(step, uncommitted_entries);
    if is_written_before_version_4(step.state()) {
        step.record_lazily(MigrationRecord::EnableOmittedPayments);
    }
    let chains =
        step.membership.registry.accounts().map(|payer| step.state().get_locked_chain(payer));
    let unaudited_locks = chains.filter_map(|chain| chain.overtaken.as_deref().cloned()).collect();
    keep_headers(step, unaudited_locks);
}

/// Returns whether no program after data version 3 has led the member.
fn is_written_before_version_4(state: &MemberState) -> bool {
    !state.omitted_payments().is_enabled
}

/// Returns whether `state` shows that release 0.1.0 founded the network.
fn is_founded_by_first_release(state: &MemberState) -> bool {
    state.ledger().lineage != Lineage::default() && state.may_lack_events()
}
