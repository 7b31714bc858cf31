//! Keeps every saved batch of the member, encrypted, at its nearest successors.
//!
//! The copy that precedes `saved` may be the payee's alone, and a payee or a holder can leave, lose its disks or
//! be dishonest. So the payer also appends its batches to a copy at each of these successors, in the background.
//! A successor says where its copy ends, and the payer continues from there. That refills a successor that has lost
//! its disks, fills the one that replaces a former member, and covers the payments from before version 9.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;

use kupari_types::AccountId;

use super::cipher::encrypt_item;
use super::copy_store::iter_segment_holders;
use super::segment::{SegmentRead, read_segment};
use crate::chain::pacemaker::Pacemaker;
use crate::history::{HistoryBody, HistoryEntry, catch_damage};
use crate::message::Direction::Outgoing;
use crate::message::{EncryptedSegment, FeedMessage};
use crate::state::{Committed, MemberState};
use crate::step::Step;

/// The time between two checks of the successors, and the first delay for a holder that stores nothing.
const RETRY_INTERVAL_MS: u64 = 1_000;
/// The time between two segments of a busy payer, for a holder that lacks only new batches.
const SUSTAINED_INTERVAL_MS: u64 = 1_000;
/// The same interval is this much longer on a busy machine.
const BUSY_FACTOR: u64 = 10;
/// This many segments in a row wait only for the previous answer.
const BURST_COUNT: u64 = 10;
/// The least time between two segments for a holder that lacks several.
const BACKFILL_INTERVAL_MS: u64 = 50;
const ACK_TIMEOUT_MS: u64 = 5_000;
/// How often the delay for a holder that stores nothing doubles.
const MAX_BACKOFF_EXPONENT: u32 = 6;

/// What this leader knows about one holder's copy.
#[derive(Default)]
struct Progress {
    /// The end of the copy, unless an answer is outstanding.
    end_sequence: Option<u64>,
    /// The end of the latest segment that was sent.
    sent_sequence: u64,
    /// When the next segment is due if the holder has stored that one.
    ready_ms: u64,
    /// The time of the latest segment, and how long a whole burst then needed to be allowed again.
    charged_ms: u64,
    debt_ms: u64,
    next_send_ms: u64,
    refusal_count: u32,
    /// The messages that have no answer yet. Some may be lost.
    unanswered_count: u32,
    /// Whether the copy has every batch in the history.
    is_current: bool,
}

#[derive(Default)]
pub(crate) struct SegmentSender {
    holders: BTreeMap<AccountId, Progress>,
    next_scan_ms: u64,
}

/// The next segment after one sequence number, with whether more follow, or else whether there is none.
type NextSegment = Result<(EncryptedSegment, bool), bool>;

impl SegmentSender {
    /// Takes an entry that the history has appended.
    pub fn note_history_entry(&mut self, entry: &HistoryEntry) {
        if matches!(entry.body, HistoryBody::Sent(_)) || entry.is_recovered() {
            for progress in self.holders.values_mut() {
                progress.is_current = false;
                self.next_scan_ms = self.next_scan_ms.min(progress.next_send_ms);
            }
        }
    }

    /// `peer` may have lost its copy while the link was down.
    pub fn handle_connected(&mut self, peer: AccountId) {
        self.holders.remove(&peer);
        self.next_scan_ms = 0;
    }

    pub fn handle_ack(&mut self, step: &mut Step, holder: AccountId, end_sequence: u64) {
        let Some(progress) = self.holders.get_mut(&holder) else { return };
        progress.unanswered_count = progress.unanswered_count.saturating_sub(1);
        // After a timeout on a slow link, the answer to the question for the end precedes that to the next segment.
        if progress.end_sequence.is_some() {
            return;
        } else if progress.unanswered_count > 0 && end_sequence < progress.sent_sequence {
            return progress.back_off(progress.next_send_ms);
        }
        progress.unanswered_count =
            progress.unanswered_count.min(u32::from(progress.sent_sequence == 0));
        progress.end_sequence = Some(end_sequence);
        if end_sequence >= std::mem::take(&mut progress.sent_sequence) {
            (progress.next_send_ms, progress.refusal_count) = (progress.ready_ms, 0);
        } else {
            progress.back_off(step.now_ms());
        }
        self.next_scan_ms = self.next_scan_ms.min(progress.next_send_ms);
    }

    /// Sends nothing while the member's link is overloaded, because its payments need the bandwidth.
    pub fn advance(
        &mut self,
        step: &mut Step,
        committed: &mut Committed<'_>,
        pacemaker: &Pacemaker,
        is_busy: bool,
    ) -> io::Result<()> {
        if !step.is_version_9_active()
            || pacemaker.is_overloaded()
            || !step.poll_deadline(self.next_scan_ms)
        {
            return Ok(());
        }
        // The successors change without an input for this role.
        let now_ms = step.now_ms();
        self.next_scan_ms = now_ms + RETRY_INTERVAL_MS;
        let holders = iter_segment_holders(&step.membership, step.member);
        let holders = holders.take(step.tuning.receipt_backup_count);
        let holders = Vec::from_iter(holders.filter(|&it| step.peers.is_reachable(it, now_ms)));
        self.holders.retain(|holder, _| holders.contains(holder));
        let mut segments = BTreeMap::<u64, NextSegment>::new();
        for holder in holders {
            let progress = self.holders.entry(holder).or_default();
            if progress.is_current {
                continue;
            }
            if progress.next_send_ms <= now_ms && has_complete_batches(committed.state) {
                let next_segment = match progress.end_sequence.map(|it| segments.entry(it)) {
                    None => None,
                    Some(Entry::Occupied(entry)) => Some(entry.get().clone()),
                    Some(Entry::Vacant(entry)) => {
                        let next_segment = create_segment(step, committed, *entry.key())?;
                        Some(entry.insert(next_segment).clone())
                    }
                };
                match next_segment.transpose() {
                    Ok(segment) => progress.send_segment(step, is_busy, holder, segment),
                    Err(is_current) => progress.is_current = is_current,
                }
            }
            if progress.next_send_ms > now_ms {
                self.next_scan_ms = self.next_scan_ms.min(progress.next_send_ms);
            }
        }
        step.wake_at(self.next_scan_ms);
        Ok(())
    }
}

impl Progress {
    /// Postpones the next message beyond `start_ms`, each time for twice as long.
    fn back_off(&mut self, start_ms: u64) {
        self.next_send_ms = start_ms + (RETRY_INTERVAL_MS << self.refusal_count);
        self.refusal_count = MAX_BACKOFF_EXPONENT.min(self.refusal_count + 1);
    }

    /// Without a `segment`, asks for the end of the copy.
    fn send_segment(
        &mut self,
        step: &mut Step,
        is_busy: bool,
        holder: AccountId,
        segment: Option<(EncryptedSegment, bool)>,
    ) {
        let ((segment, has_more), now_ms) = (segment.unzip(), step.now_ms());
        let factor = if is_busy { BUSY_FACTOR } else { 1 };
        (self.end_sequence, self.unanswered_count) =
            (None, self.unanswered_count.saturating_add(1));
        self.sent_sequence = segment.as_ref().map_or(0, |it| it.next_sequence);
        self.ready_ms = match has_more {
            None => now_ms,
            Some(true) => now_ms + BACKFILL_INTERVAL_MS,
            Some(false) => {
                let elapsed_ms = now_ms - std::mem::replace(&mut self.charged_ms, now_ms);
                self.debt_ms =
                    self.debt_ms.saturating_sub(elapsed_ms / factor) + SUSTAINED_INTERVAL_MS;
                now_ms + factor * self.debt_ms.saturating_sub(BURST_COUNT * SUSTAINED_INTERVAL_MS)
            }
        };
        self.next_send_ms = now_ms + ACK_TIMEOUT_MS;
        step.send(holder, FeedMessage::AppendSegment(segment));
    }
}

/// A copy only grows at its end, so it must not pass a payment that may still be recovered. A reconciliation ends that wait.
fn has_complete_batches(committed: &MemberState) -> bool {
    let is_awaited = |payee| {
        committed.get_uncovered_amount(Outgoing, payee) > 0
            && committed.get_reconciliation_index(payee).is_none()
    };
    committed.recovery().is_none()
        && (committed.sum_uncovered(Outgoing) == 0 || !committed.iter_payees().any(is_awaited))
}

fn create_segment(
    step: &mut Step,
    committed: &mut Committed<'_>,
    first_sequence: u64,
) -> io::Result<NextSegment> {
    Ok(match catch_damage(read_segment(committed, step.member, first_sequence))? {
        Ok(SegmentRead::Ready(segment, has_more)) => {
            let (next_sequence, ciphertext) = (segment.next_sequence, encrypt_item(step, &segment));
            let invoice_lists = Some(&segment.invoice_lists).filter(|it| !it.0.is_empty());
            let invoice_lists = invoice_lists.map(|lists| encrypt_item(step, lists));
            Ok((
                EncryptedSegment { first_sequence, next_sequence, ciphertext, invoice_lists },
                has_more,
            ))
        }
        Ok(SegmentRead::End) => Err(true),
        Ok(SegmentRead::Pending) | Err(_) => Err(false),
    })
}

#[cfg(test)]
mod tests {
    use kupari_types::testing::TestNetwork;

    use super::*;

    #[test]
    fn late_answer_to_an_earlier_message_does_not_repeat_a_segment() {
        let (step, holder) = (&mut Step::from_test_network(&TestNetwork::new(4, 0)), AccountId(1));
        let mut sender = SegmentSender::default();
        let send_segment = |sender: &mut SegmentSender, step: &mut Step, end: Option<u64>| {
            let ciphertext = Default::default();
            let segment = end.map(|next_sequence| {
                (
                    EncryptedSegment {
                        first_sequence: next_sequence - 10,
                        next_sequence,
                        ciphertext,
                        invoice_lists: None,
                    },
                    true,
                )
            });
            sender.holders.entry(holder).or_default().send_segment(step, false, holder, segment);
        };
        send_segment(&mut sender, step, Some(10));
        send_segment(&mut sender, step, None);
        sender.handle_ack(step, holder, 10);
        send_segment(&mut sender, step, Some(20));
        for (end_sequence, expected) in [(10, None), (20, Some(20))] {
            sender.handle_ack(step, holder, end_sequence);
            assert_eq!(sender.holders[&holder].end_sequence, expected);
        }
        send_segment(&mut sender, step, Some(30));
        sender.handle_ack(step, holder, 0);
        assert_eq!(sender.holders[&holder].end_sequence, Some(0), "the holder has lost its copy");
    }
}
