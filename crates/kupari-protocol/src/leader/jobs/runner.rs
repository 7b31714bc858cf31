//! Executes the queued jobs, and charges each peer for its answers.

use std::io;
use std::ops::ControlFlow;

use kupari_types::encoding::get_encoded_size;
use kupari_types::{AccountId, Receipt};

use super::meter::MeteredHistory;
use super::{HISTORY_BYTES_PER_COST, Job, JobQueue, PendingUpdate, STEP_BUDGET};
use crate::catch_up::audit::{
    AUDIT_BYTES_PER_HEADER, compare_head, compare_headers, import_receipt,
};
use crate::catch_up::cut_sync::create_update;
use crate::catch_up::handler::CatchUpJob;
use crate::catch_up::recovery::create_lock_report;
use crate::chain::Chain;
use crate::feed::ancestor_paths::create_ancestor_proof;
use crate::feed::backfill::{complete_receipts, create_receipt_page, list_queried_heads};
use crate::feed::handler::FeedJob;
use crate::feed::incoming::deliver_rest;
use crate::feed::page_check::CheckedPage;
use crate::feed::receipt_backup::create_copy_pages;
use crate::feed::record::FeedRecord;
use crate::feed::row_fetcher::{attach_unmatched, find_bare_receipts};
use crate::history::catch_damage;
use crate::history::forgotten::list_sealed_heads;
use crate::leader::Leader;
use crate::message::{CatchUpMessage, FeedMessage};
use crate::payments::failure_backup::{answer_log_query, store_signed_suffix, store_suffix};
use crate::payments::handler::PaymentsJob;
use crate::state::Committed;
use crate::step::Step;
use crate::step::invalid::InvalidData;

/// An audit continues in a later step once it has been charged this much.
const MAX_AUDIT_STEP_BYTES: usize = 16 << 20;
/// The charge for building the tree of one batch's rows, or for checking one receipt against remittances.
const ROW_TREE_BYTES: usize = 64 << 10;
/// Covers the hashes of a path within the latest run, which reads no history.
const MIN_ANCESTOR_QUERY_BYTES: usize = 32 << 10;
/// The charge for looking up the copies of one payee's receipts.
const COPY_LOOKUP_BYTES: usize = 1 << 10;

impl Leader {
    /// Takes the result of a check, which an earlier leader on this node may have started.
    pub fn handle_checked_page(&mut self, checked: CheckedPage) {
        self.jobs.running_check_count = self.jobs.running_check_count.saturating_sub(1);
        queue_page(&mut self.jobs, &mut self.step, checked);
    }

    pub(in crate::leader) fn run_jobs(&mut self, committed: &mut Committed<'_>) -> io::Result<()> {
        if self.step.is_backlogged() {
            return Ok(());
        }
        let (now_ms, mut cost) = (self.step.now_ms(), 0);
        while cost < STEP_BUDGET
            && let Some((peer, job)) = self.jobs.pop_job(now_ms)
        {
            cost += job.get_cost();
            let step = &mut self.step;
            let result = match job {
                Job::CatchUp(CatchUpJob::AnswerCutRequest(request)) => {
                    let mut update = create_update(step, &self.chain, &self.aggregation, &request);
                    let topology = &self.aggregation.ranking.topology;
                    self.catch_up.cut_sync.prepare_answer(step, topology, peer, &mut update);
                    self.jobs.charge_answer(now_ms, peer, get_encoded_size(&update));
                    step.send(peer, CatchUpMessage::CutReply(update));
                    Ok(())
                }
                Job::CatchUp(CatchUpJob::ApplyUpdate(update)) => PendingUpdate::new(step, update)
                    .and_then(|update| self.advance_update(peer, update, true)),
                Job::CatchUp(CatchUpJob::ContinueUpdate(update)) => {
                    self.advance_update(peer, update, false)
                }
                Job::SendBundle(answer) => {
                    self.jobs.charge_answer(now_ms, peer, get_encoded_size(&answer));
                    step.send(peer, answer);
                    Ok(())
                }
                Job::CatchUp(CatchUpJob::AnswerLockQuery { nonce, indexes, failure_end }) => {
                    let report = create_lock_report(step, peer, nonce, &indexes, failure_end);
                    self.jobs.charge_answer(now_ms, peer, get_encoded_size(&report));
                    step.send(peer, CatchUpMessage::LockReport(report));
                    Ok(())
                }
                Job::CatchUp(CatchUpJob::ApplyLockReport(report)) => {
                    match &mut self.catch_up.lock_recovery {
                        Some(recovery) => recovery.handle_report(
                            step,
                            &mut self.chain,
                            &mut self.payments.failure_backup,
                            peer,
                            report,
                        ),
                        None => Ok(()),
                    }
                }
                Job::Feed(FeedJob::AnswerReceiptQuery(query)) => {
                    let (result, read_bytes) = meter_reads(committed, &mut cost, |committed| {
                        for head in list_queried_heads(committed, peer, query)? {
                            step.send(peer, CatchUpMessage::AuditHead(head));
                        }
                        create_receipt_page(&step.membership, committed, peer, query)
                    });
                    let page = catch_damage(result)?.ok();
                    self.jobs.charge_answer(now_ms, peer, read_bytes.max(get_encoded_size(&page)));
                    if let Some(page) = page {
                        step.send(peer, FeedMessage::ReceiptPage(page));
                    }
                    Ok(())
                }
                Job::Feed(FeedJob::AnswerCopyQuery(query)) => {
                    let (result, read_bytes) = meter_reads(committed, &mut cost, |it| {
                        create_copy_pages(step.state(), it, peer, &query)
                    });
                    self.jobs.charge_answer(
                        now_ms,
                        peer,
                        read_bytes + query.len() * COPY_LOOKUP_BYTES,
                    );
                    if let Ok(pages) = catch_damage(result)? {
                        step.send(peer, FeedMessage::ReceiptCopyPages(pages));
                    }
                    Ok(())
                }
                Job::Feed(FeedJob::AnswerSealQuery { payer, index }) => {
                    let heads = catch_damage(list_sealed_heads(committed.history, payer, index))?
                        .unwrap_or_default();
                    self.jobs.charge_answer(
                        now_ms,
                        peer,
                        heads.len().max(1) * AUDIT_BYTES_PER_HEADER,
                    );
                    for head in heads {
                        step.send(peer, CatchUpMessage::AuditHead(head));
                    }
                    Ok(())
                }
                Job::Feed(FeedJob::AnswerRowQuery { payer, indexes }) => {
                    let (result, read_bytes) = meter_reads(committed, &mut cost, |committed| {
                        find_bare_receipts(committed.history, [payer, peer], &indexes)
                    });
                    let receipts = catch_damage(result)?.unwrap_or_default();
                    let work_bytes = receipts.len() * ROW_TREE_BYTES;
                    self.jobs.charge_answer(now_ms, peer, read_bytes.max(work_bytes));
                    if !receipts.is_empty() {
                        step.send(peer, FeedMessage::BareReceipts(receipts));
                    }
                    Ok(())
                }
                Job::Feed(FeedJob::MatchBareReceipts(receipts)) => {
                    let work_bytes = receipts.len() * ROW_TREE_BYTES;
                    let (result, read_bytes) = meter_reads(committed, &mut cost, |committed| {
                        import_bare_receipts(step, &mut self.chain, committed, receipts)
                    });
                    self.jobs.charge_answer(now_ms, peer, read_bytes.max(work_bytes));
                    catch_damage(result)?.unwrap_or_default();
                    Ok(())
                }
                Job::Feed(FeedJob::AnswerAncestorQuery(query)) => {
                    let (result, read_bytes) = meter_reads(committed, &mut cost, |committed| {
                        create_ancestor_proof(committed, query)
                    });
                    let proof = catch_damage(result)?.unwrap_or_default().map(Box::new);
                    self.jobs.charge_answer(now_ms, peer, read_bytes.max(MIN_ANCESTOR_QUERY_BYTES));
                    step.send(peer, FeedMessage::AncestorPath(query, proof));
                    Ok(())
                }
                Job::Payments(PaymentsJob::StoreFailedIds { suffix, is_urgent }) => {
                    store_suffix(step, &mut self.payments.failure_backup, peer, suffix, is_urgent)
                        .map(|byte_count| self.jobs.charge_answer(now_ms, peer, byte_count))
                }
                Job::Payments(PaymentsJob::StoreSignedFailedIds {
                    suffix,
                    is_urgent,
                    committee_version,
                }) => {
                    let backup = &mut self.payments.failure_backup;
                    store_signed_suffix(step, backup, peer, suffix, is_urgent, committee_version)
                        .map(|byte_count| self.jobs.charge_answer(now_ms, peer, byte_count))
                }
                Job::Payments(PaymentsJob::AnswerFailureLogQuery(ends)) => {
                    self.jobs.charge_answer(now_ms, peer, answer_log_query(step, peer, &ends));
                    Ok(())
                }
                Job::CatchUp(CatchUpJob::Audit(headers)) => {
                    let (mut remaining, mut byte_count) = (headers.as_slice(), 0);
                    while byte_count < MAX_AUDIT_STEP_BYTES
                        && let Some(header) = remaining.split_off(..1)
                    {
                        let (result, read_bytes) = meter_reads(committed, &mut cost, |committed| {
                            compare_headers(step, &mut self.chain, committed, peer, header)
                        });
                        byte_count += read_bytes.max(AUDIT_BYTES_PER_HEADER);
                        catch_damage(result)?.unwrap_or_default();
                    }
                    self.jobs.charge_answer(now_ms, peer, byte_count);
                    if !remaining.is_empty() {
                        self.jobs
                            .push(peer, Job::CatchUp(CatchUpJob::Audit(remaining.to_vec().into())));
                    }
                    Ok(())
                }
                Job::CatchUp(CatchUpJob::AuditHead(head)) => {
                    let (result, read_bytes) = meter_reads(committed, &mut cost, |committed| {
                        for receipt in complete_receipts(step, committed, &head)? {
                            if let Err(error) =
                                import_receipt(step, &mut self.chain, committed, &receipt)?
                            {
                                tracing::debug!(?error, "the stored remittances yield no receipt");
                                break;
                            }
                        }
                        compare_head(step, &mut self.chain, committed, peer, head)
                    });
                    self.jobs.charge_answer(now_ms, peer, read_bytes.max(AUDIT_BYTES_PER_HEADER));
                    catch_damage(result)?.unwrap_or(Ok(()))
                }
                Job::Feed(FeedJob::CheckReceiptPage(page))
                    if self.feed.backfill.is_expected(step, peer, page.query) =>
                {
                    let checked = self.feed.page_checker.start_check(
                        step,
                        &mut self.chain.verifier,
                        peer,
                        page,
                    );
                    self.jobs.running_check_count += usize::from(checked.is_none());
                    checked
                        .into_iter()
                        .for_each(|checked| queue_page(&mut self.jobs, step, checked));
                    Ok(())
                }
                Job::Feed(FeedJob::CheckReceiptPage(_)) => Ok(()),
                Job::Feed(FeedJob::ApplyReceiptPage(page)) => self.feed.backfill.handle_page(
                    step,
                    &mut self.chain.fetch_queue,
                    &mut self.payments.batch_builder,
                    committed,
                    peer,
                    page,
                )?,
            };
            if let Err(InvalidData(reason)) = result {
                self.step.ban(peer, reason);
            }
        }
        self.step.wake_at(self.jobs.get_deadline_ms());
        Ok(())
    }

    fn advance_update(
        &mut self,
        peer: AccountId,
        update: PendingUpdate,
        is_new: bool,
    ) -> Result<(), InvalidData> {
        let cut_version = self.step.cut_version();
        let progress = update.advance(&mut self.step, &mut self.chain, peer)?;
        if is_new == progress.is_continue() {
            self.catch_up.cut_sync.set_verifying(self.step.now_ms(), is_new);
        }
        match progress {
            ControlFlow::Continue(rest) => {
                self.jobs.push(peer, Job::CatchUp(CatchUpJob::ContinueUpdate(rest)))
            }
            ControlFlow::Break(change) => {
                let is_useful = self.step.cut_version() != cut_version;
                self.catch_up.cut_sync.handle_update(self.step.now_ms(), is_useful);
                self.aggregation
                    .rejoin
                    .handle_update(self.step.now_ms(), change.merged_payers.len());
                self.handle_cut_change(change)
            }
        }
        Ok(())
    }
}

/// Imports those of the `receipts` that match unmatched remittances, up to the first one that is refused.
fn import_bare_receipts(
    step: &mut Step,
    chain: &mut Chain,
    committed: &mut Committed<'_>,
    receipts: Vec<Receipt>,
) -> io::Result<()> {
    for receipt in receipts {
        let Some(receipt) = attach_unmatched(step, receipt) else { continue };
        if let Err(error) = import_receipt(step, chain, committed, &receipt)? {
            tracing::debug!(?error, "the unmatched remittances yield no receipt");
            break;
        }
        // As with a payer's page. The importer would wait for proof that no seal has omitted the batch.
        deliver_rest(step, receipt.clone());
        if step.state().has_reported_receipt(&receipt) {
            let index = Some(receipt.certified.header.index);
            step.record(FeedRecord::DropUnmatchedRemittances(receipt.payer(), index));
        }
    }
    Ok(())
}

/// Returns the result of `operation` and the decoded size of the history that it read, which it also
/// adds to `step_cost`.
fn meter_reads<T>(
    committed: &mut Committed<'_>,
    step_cost: &mut u32,
    operation: impl FnOnce(&mut Committed<'_>) -> T,
) -> (T, usize) {
    let mut history = MeteredHistory::new(committed.history);
    let result = operation(&mut Committed { history: &mut history, ..*committed });
    *step_cost += (history.byte_count() / HISTORY_BYTES_PER_COST) as u32;
    (result, history.byte_count())
}

fn queue_page(jobs: &mut JobQueue, step: &mut Step, checked: CheckedPage) {
    match checked.into_parts() {
        (peer, Ok(page)) => jobs.push(peer, Job::Feed(FeedJob::ApplyReceiptPage(page))),
        (peer, Err(InvalidData(reason))) => step.ban(peer, reason),
    }
}
