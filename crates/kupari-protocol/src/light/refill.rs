//! Gives each home gateway the batches that it lacks, from the light node's own history.
//!
//! A payment waits for only some homes. The others may have been down, lost a disk or joined the committee since, or
//! the gateway may have dropped their copies. Every acknowledgement is signed, and lists what the archive holds. An
//! **audit** asks each home for one, and is due when a home has not confirmed a recent batch, after a new connection,
//! and every few minutes. If too few homes answer, the node changes its gateway.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use kupari_types::encoding::decode;
use kupari_types::{AccountId, Digest, get_first_index, get_generation};
use rand::RngExt;

use super::archive::get_quota;
use super::homes::list_homes;
use super::index_ranges::IndexRanges;
use super::message::{ChainItem, LightMessage, MAX_PAGE_LENGTH, StoreAck, StoreRequest};
use super::uplink::Uplink;
use crate::history::query::find_archive_item;
use crate::history::{HistoryStore, catch_damage};
use crate::state::Committed;
use crate::step::Step;

/// The time that a home gets for an answer.
const ACK_TIMEOUT_MS: u64 = 2_000;
/// The delay after an audit that a home has not answered doubles this often.
const MAX_BACKOFF_EXPONENT: u32 = 5;
const AUDIT_INTERVAL_MS: u64 = 300_000;
/// A page with several items stays below this size.
const PAGE_BYTES: usize = 256 << 10;
/// Less than what any item uses of a quota.
const MIN_ITEM_BYTES: u64 = 768;
/// The submissions whose late acknowledgements still count.
const MAX_SUBMISSION_COUNT: usize = 16;

#[derive(Default)]
struct Home {
    /// The archive has confirmed every batch up to this index.
    confirmed_index: u64,
    /// The nonce of the outstanding audit or page, and when that was sent.
    request: Option<(Digest, u64)>,
    /// The answer to it, until the next page has been read.
    ranges: Option<IndexRanges>,
    /// Where this audit's latest page has ended. A dishonest archive gets no page twice.
    sent_index: u64,
}

#[derive(Default)]
pub(super) struct Refiller {
    homes: BTreeMap<AccountId, Home>,
    /// The nonce, the anchor's index and the index of the latest submissions.
    submissions: VecDeque<(Digest, u64, u64)>,
    /// The highest anchor that an audit or a check has covered.
    checked_index: u64,
    /// When the homes must have confirmed the batches up to this index.
    check: Option<(u64, u64)>,
    /// When the answers to the running audit are counted.
    audit_deadline_ms: Option<u64>,
    audited_ms: u64,
    next_audit_ms: u64,
    /// The audits in a row that some home has not answered.
    failure_count: u32,
}

impl Refiller {
    /// Takes the `request` with which the payer submits a batch.
    pub fn note_submission(&mut self, request: &StoreRequest) {
        if self.submissions.len() == MAX_SUBMISSION_COUNT {
            self.submissions.pop_front();
        }
        let uploads = request.items.iter().map(|item| &item.upload);
        self.submissions
            .extend(uploads.map(|it| (request.nonce, it.anchor_index, it.batch.header().index)));
    }

    /// Takes a verified `ack` of the archive of `source`.
    pub fn handle_ack(&mut self, step: &Step, source: AccountId, ack: StoreAck) {
        let home = self.homes.entry(source).or_default();
        if home.request.take_if(|(nonce, _)| *nonce == ack.nonce).is_some() {
            home.ranges = Some(ack.ranges);
        } else if let Some(&(_, anchor_index, index)) =
            self.submissions.iter().find(|(nonce, ..)| *nonce == ack.nonce)
        {
            let end_index = ack.ranges.find_end(get_first_archived_index(step));
            // The archive adds this batch's certificate from its member's cut.
            home.confirmed_index = if end_index >= anchor_index { index } else { end_index };
        }
    }

    pub fn advance(
        &mut self,
        step: &mut Step,
        uplink: &mut Uplink,
        committed: &mut Committed<'_>,
    ) -> io::Result<()> {
        if uplink.gateway().is_none() || committed.state.cut().get_index(step.member) == 0 {
            return Ok(());
        }
        for (&member, home) in &mut self.homes {
            if let Some(ranges) = home.ranges.take() {
                // The next audit repeats a page that fails.
                _ = catch_damage(home.send_page(step, uplink, committed.history, member, &ranges))?;
            }
        }
        self.check_recent_batches(step, committed.state.anchor().index);
        if self.audit_deadline_ms.take_if(|it| step.poll_deadline(*it)).is_some() {
            self.finish_audit(step, uplink);
        }
        if self.failure_count == 0 && self.audited_ms < uplink.connected_ms() {
            // Other members may have restarted together with the gateway.
            self.next_audit_ms = self.next_audit_ms.min(uplink.connected_ms() + ACK_TIMEOUT_MS);
        }
        if self.audit_deadline_ms.is_none()
            && uplink.gateway().is_some()
            && step.poll_deadline(self.next_audit_ms)
        {
            self.start_audit(step, uplink);
        }
        Ok(())
    }

    fn check_recent_batches(&mut self, step: &mut Step, anchor_index: u64) {
        if let Some((_, index)) = self.check.take_if(|(due_ms, _)| step.poll_deadline(*due_ms)) {
            let lacks_batch =
                |member| self.homes.get(&member).is_none_or(|it| it.confirmed_index < index);
            if self.failure_count == 0
                && list_homes(&step.membership, step.member).into_iter().any(lacks_batch)
            {
                self.next_audit_ms = 0;
            }
        }
        if self.check.is_none() && self.checked_index < anchor_index {
            self.checked_index = anchor_index;
            self.check = Some((step.schedule(ACK_TIMEOUT_MS), anchor_index));
        }
    }

    fn start_audit(&mut self, step: &mut Step, uplink: &Uplink) {
        let (request, now_ms) = (StoreRequest::new(step, Vec::new()), step.now_ms());
        let mut archives = list_homes(&step.membership, step.member);
        self.homes.retain(|member, _| archives.contains(member));
        archives.retain(|&member| {
            let home = self.homes.entry(member).or_default();
            let is_refilling = home.is_awaited(now_ms);
            if !is_refilling {
                (home.request, home.sent_index) = (Some((request.nonce, now_ms)), 0);
            }
            !is_refilling
        });
        uplink.send_message(step, LightMessage::Store { request, archives });
        (self.audited_ms, self.next_audit_ms) = (now_ms, u64::MAX);
        self.audit_deadline_ms = Some(step.schedule(ACK_TIMEOUT_MS));
    }

    /// Ends the audit, unless a home is still being refilled.
    fn finish_audit(&mut self, step: &mut Step, uplink: &mut Uplink) {
        if self.homes.values().any(|home| home.is_awaited(step.now_ms())) {
            self.audit_deadline_ms = Some(step.schedule(ACK_TIMEOUT_MS));
            return;
        }
        let anchor_index = step.state().anchor().index;
        let is_silent =
            |home: &&Home| home.request.is_some() && home.confirmed_index < anchor_index;
        let silent_count = self.homes.values().filter(is_silent).count();
        let delay_ms = match silent_count {
            0 => AUDIT_INTERVAL_MS,
            _ => ACK_TIMEOUT_MS << self.failure_count.min(MAX_BACKOFF_EXPONENT),
        };
        self.failure_count = if silent_count == 0 { 0 } else { self.failure_count + 1 };
        let delay_ms = step.rng.random_range(delay_ms / 2..delay_ms);
        self.next_audit_ms = self.next_audit_ms.min(step.schedule(delay_ms));
        // One member that is down must not make all of its accounts reconnect at once.
        let is_suspect = silent_count > 1
            || self.failure_count > MAX_BACKOFF_EXPONENT && self.failure_count.is_power_of_two();
        let home_count = list_homes(&step.membership, step.member).len();
        let answer_count = home_count.saturating_sub(silent_count);
        // Otherwise an honest home has everything, whatever the gateway has dropped.
        if is_suspect && answer_count <= step.membership.committee.fault_tolerance() {
            uplink.change_gateway(step);
        }
    }
}

impl Home {
    fn is_awaited(&self, now_ms: u64) -> bool {
        self.request.is_some_and(|(_, sent_ms)| now_ms < sent_ms + ACK_TIMEOUT_MS)
    }

    /// Sends the archive of `member` the next items that are not in its `ranges`, if there are any.
    fn send_page(
        &mut self,
        step: &mut Step,
        uplink: &Uplink,
        history: &mut dyn HistoryStore,
        member: AccountId,
        ranges: &IndexRanges,
    ) -> io::Result<()> {
        let (mut items, mut byte_count) = (Vec::new(), 0);
        let mut end_index = self.sent_index.max(get_first_archived_index(step));
        while items.len() < MAX_PAGE_LENGTH {
            end_index = ranges.find_end(end_index);
            let Some((index, bytes)) = find_archive_item(history, end_index.saturating_add(1))?
            else {
                break;
            };
            if ranges.find_end(index - 1) < index {
                byte_count += bytes.len();
                if byte_count > PAGE_BYTES && !items.is_empty() {
                    break;
                }
                items.push(decode::<ChainItem>(&bytes)?);
            }
            end_index = index;
        }
        if items.is_empty() {
            self.confirmed_index = self.confirmed_index.max(end_index);
        } else {
            let request = StoreRequest::new(step, items);
            (self.request, self.sent_index) = (Some((request.nonce, step.now_ms())), end_index);
            uplink.send_message(step, LightMessage::Store { request, archives: vec![member] });
        }
        Ok(())
    }
}

/// Returns an index at and below which every batch would exceed the quota of an archive.
fn get_first_archived_index(step: &Step) -> u64 {
    let (membership, index) = (&step.membership, step.state().anchor().index);
    let quota = membership.registry.light().get(step.member).map(|it| get_quota(membership, it));
    let first_index = index.saturating_sub(quota.map_or(u64::MAX, |it| it / MIN_ITEM_BYTES));
    if first_index > get_first_index(get_generation(index)) { first_index } else { 0 }
}
