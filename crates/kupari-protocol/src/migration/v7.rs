//! The state in snapshot versions 4 to 7, each of which appended fields to the previous one.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;
use kupari_types::crypto::Signature;
use kupari_types::{AccountId, CutEntry, Membership};

use super::v3;
use crate::api::Failure;
use crate::feed::state::deposits::Deposits;
use crate::feed::state::imports::ImportedReceipts;
use crate::feed::state::statements::Revisions;
use crate::payments::state::claims::TimedClaim;
use crate::payments::state::failures::Failures;
use crate::payments::state::omitted::OmittedPayments;
use crate::safety::ReleasedHeaders;
use crate::state::{MemberState, QueueIndex};

#[derive(BorshDeserialize)]
struct Version4Fields {
    imported_receipts: ImportedReceipts,
    released_headers: ReleasedHeaders,
    is_rollback_interrupted: bool,
    failures: Failures,
    revisions: Revisions,
    decided_failures: BTreeMap<QueueIndex, Failure>,
}

#[derive(BorshDeserialize, Default)]
struct Version5Fields {
    reconciliation_indexes: BTreeMap<AccountId, QueueIndex>,
    view_signature: Option<Signature>,
    repeatable_totals: Vec<u64>,
    sorted_layout_limits: BTreeMap<AccountId, u64>,
    backed_up_failure_count: u64,
    accepted_heads: BTreeMap<AccountId, CutEntry>,
    _unreported_outgoing: BTreeMap<AccountId, u64>,
}

#[derive(BorshDeserialize, Default)]
struct Version6Fields {
    is_feed_corrected: bool,
    omitted_payments: OmittedPayments,
    deposits: Deposits,
    payout_backlog: Option<[u128; 2]>,
    forgotten_index: Option<u64>,
    statement_gaps: Vec<(u64, u64)>,
}

#[derive(BorshDeserialize, Default)]
struct Version7Fields {
    claims: BTreeMap<QueueIndex, TimedClaim>,
}

/// Consumes the fields that a version appended if `is_present`, and otherwise returns their defaults.
fn read_fields<T: BorshDeserialize + Default>(
    bytes: &mut &[u8],
    is_present: bool,
) -> io::Result<T> {
    if is_present { T::deserialize(bytes) } else { Ok(T::default()) }
}

/// Consumes a state of `version`, which is 4 to 7.
pub(super) fn read_state(
    membership: &Membership,
    version: u32,
    bytes: &mut &[u8],
) -> io::Result<MemberState> {
    let mut state = v3::State::deserialize(bytes)?.migrate(membership);

    let fields = Version4Fields::deserialize(bytes)?;
    state.feed.imported_receipts = fields.imported_receipts;
    state.chain.released_headers = fields.released_headers;
    state.chain.is_rollback_interrupted = fields.is_rollback_interrupted;
    state.payments.failures = fields.failures;
    state.feed.revisions = fields.revisions;
    state.payments.decided_failures = fields.decided_failures;

    let fields: Version5Fields = read_fields(bytes, version >= 5)?;
    state.payments.reconciliation_indexes = fields.reconciliation_indexes;
    state.chain.view_signature = fields.view_signature;
    state.feed.repeatable_totals = fields.repeatable_totals.into();
    state.chain.sorted_layout_limits = fields.sorted_layout_limits;
    state.payments.backed_up_failure_count = fields.backed_up_failure_count;
    state.chain.accepted_heads = fields.accepted_heads;

    let fields: Version6Fields = read_fields(bytes, version >= 6)?;
    state.feed.is_feed_corrected = fields.is_feed_corrected;
    state.payments.omitted_payments = fields.omitted_payments;
    state.feed.deposits = fields.deposits;
    state.feed.payout_backlog = fields.payout_backlog;
    state.chain.forgotten_index = fields.forgotten_index;
    state.feed.statement_gaps = fields.statement_gaps;

    let fields: Version7Fields = read_fields(bytes, version >= 7)?;
    state.payments.claims = fields.claims;
    Ok(state)
}

#[cfg(test)]
mod tests {
    use kupari_replication::{Position, Snapshot};
    use kupari_types::encoding::encode;
    use kupari_types::testing::TestNetwork;

    use super::*;
    use crate::history::HistoryPosition;
    use crate::state::FundsClaim;

    fn encode_version_4(
        MemberState { member, time_ms, chain, payments, feed, .. }: &MemberState,
    ) -> Vec<u8> {
        [
            encode(&(member, time_ms, &chain.cut, &chain.locks, &chain.stored_remittances)),
            encode(&(chain.abstention, &payments.outbox, &chain.incoming, &chain.outgoing)),
            encode(&(&payments.unrecovered, &feed.gaps, feed.import_count, &payments.confirmed)),
            encode(&(&payments.reconciled_payees, &chain.ledger, &feed.statements)),
            encode(&(&chain.evidence, chain.recovery, chain.is_rollback_due)),
            encode(&(chain.is_rollback_reported, payments.balance_alert, &feed.imported_receipts)),
            encode(&(&chain.released_headers, chain.is_rollback_interrupted, &payments.failures)),
            encode(&(&feed.revisions, &payments.decided_failures)),
        ]
        .concat()
    }

    #[test]
    fn snapshots_of_versions_4_to_8_are_decoded_and_have_the_claims_from_version_7() {
        let (membership, member) = (TestNetwork::new(4, 0).membership, AccountId(2));
        let decode_state = |bytes: Vec<u8>| {
            let snapshot = Snapshot { position: Position::default(), state: bytes.into() };
            MemberState::from_snapshot(&membership, member, Some(&snapshot)).unwrap().1
        };
        let mut state = MemberState::new(&membership, member);
        state.payments.decided_failures.insert(3, Failure::Expired);
        let (history_end, version_4_fields) =
            (HistoryPosition::default(), encode_version_4(&state));
        let create_snapshot = |version: u32, zero_count| {
            let prefix = encode(&([0xff_u8; 8], version, history_end));
            [prefix, version_4_fields.clone(), vec![0; zero_count]].concat()
        };
        for (version, zero_count) in [(4, 0), (5, 29), (6, 114)] {
            assert_eq!(decode_state(create_snapshot(version, zero_count)), state);
        }
        state.payments.claims.insert(3, (FundsClaim::Reserved, 9));
        let version_7 = [create_snapshot(7, 114), encode(&state.payments.claims)].concat();
        assert_eq!(decode_state(version_7), state);
        assert_eq!(decode_state(state.encode_snapshot(history_end)), state);
    }
}
